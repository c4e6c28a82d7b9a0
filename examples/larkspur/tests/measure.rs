//! `epochwright-measure`, on a real cluster.

use clap::Parser;
use epochwright_infra::Cluster;
use epochwright_measure::Command;

#[test]
fn one_command_shows_where_the_time_goes_beside_the_limit() {
    let (larkspur, dir) = (env!("CARGO_BIN_EXE_larkspur"), tempfile::tempdir().unwrap());
    let options = ["--workers", "3", "--partitions", "24"];
    let _cluster = Cluster::start(larkspur, dir.path(), &options).unwrap();
    let run = |line: String| Command::parse_from(line.split_whitespace()).run().unwrap();

    let dir = dir.path().display();
    let tables = run(format!(
        "measure run --dir {dir} --rate 500 --duration 2s --limit-for 200ms --save {dir}/recording \
         -- {larkspur} bench sale --dir {dir} --seats 2000"
    ));
    let first_figure = |row: &str| -> f64 {
        let rest = tables.lines().find_map(|line| line.strip_prefix(&format!("| {row}")));
        let cell = rest.and_then(|rest| rest.split('|').nth(1));
        let figure = cell.and_then(|cell| cell.trim().trim_end_matches('%').parse().ok());
        figure.unwrap_or_else(|| panic!("no figure for {row} in {tables}"))
    };
    for row in [
        "**committed calls**",
        "the limit, before",
        "the limit, after",
        "total",
        "computing",
        "worker-2",
    ] {
        assert!(first_figure(row) > 0.0, "{row} in {tables}");
    }
    let phases =
        ["begun", "step 1 sent", "step 1 delivered", "applied", "cut read"].map(first_figure);
    assert!(phases.is_sorted() && phases[0] < phases[4], "{tables}");
    assert!(tables.contains("The check passed."), "{tables}");
    assert!(tables.contains("### The slowest moments"), "{tables}");
    assert_eq!(run(format!("measure report {dir}/recording")), tables);
    let epochs = run(format!("measure report {dir}/recording --epochs"));
    assert!(epochs.lines().any(|it| it.starts_with("| 0.000 |") && it.contains("worker-")));
}
