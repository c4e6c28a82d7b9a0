//! `epochwright-load`, which knows nothing about Larkspur, on the templates in `load/`.

use clap::Parser;
use epochwright_infra::Cluster;
use epochwright_load::Load;

#[test]
fn a_template_runs_through_faults_and_a_file_of_calls_runs_once() {
    let dir = tempfile::tempdir().unwrap();
    let options = ["--workers", "3", "--gateways", "2", "--partitions", "24"];
    let _cluster = Cluster::start(env!("CARGO_BIN_EXE_larkspur"), dir.path(), &options).unwrap();
    let folder = dir.path().display();
    let run = |options: String| {
        Load::parse_from(format!("load --dir {folder} {options}").split_whitespace()).run().unwrap()
    };

    let report = run(format!(
        "--setup load/setup.ndjson --template load/transfers.ndjson --rate 500 --duration 6s \
         --faults worker,gateway --fault-gap 500ms --chart {folder}/chart.svg"
    ));
    assert!(report.violations.is_empty() && !report.faults.is_empty(), "{report}");
    assert_eq!(report.all.count, 3000);
    assert!(std::fs::read_to_string(dir.path().join("chart.svg")).unwrap().contains("kill worker"));

    let calls = r#"{"id": "ignored", "entity": "wallet", "key": "${n}", "function": "get"}
        {"entity": "wallet", "key": "ada", "function": "no_such_function"}"#;
    std::fs::write(dir.path().join("calls"), calls).unwrap();
    let report = run(format!("--calls {folder}/calls"));
    assert_eq!(report.all.count, 1);
    assert!(report.to_string().contains("FAILED: Rejected, 1 times"), "{report}");
}
