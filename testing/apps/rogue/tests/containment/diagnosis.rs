//! What an operator can learn about functions: their log lines, their costs and their slow calls.

use std::process::Command;

use serde_json::{Value, json};

use crate::rig::{Rig, eventually, get, signal};

const WORKERS: [&str; 3] = ["worker-0", "worker-1", "worker-2"];

fn line(id: &str, key: &str, function: &str, args: Value) -> Value {
    json!({"id": id, "entity": "chatty", "key": key, "function": function, "args": args})
}

/// The lines of all workers that contain `text`.
fn logged(rig: &Rig, text: &str) -> Vec<String> {
    let log = WORKERS.map(|worker| rig.log(worker)).concat();
    log.lines().filter(|line| line.contains(text)).map(Into::into).collect()
}

/// Calls from many entities to one, which takes the first `limit` of all its calls.
fn pass(rig: &Rig, numbers: std::ops::Range<u32>, limit: u32) -> Vec<Value> {
    let call =
        |n| line(&format!("r{n}"), &format!("k{n}"), "pass", json!({"to": "hot", "limit": limit}));
    let mut replies = rig.client.insist(&Vec::from_iter(numbers.map(call)));
    replies.sort_by_key(|reply| [0, 1].map(|part| reply["position"][part].as_i64()));
    replies
}

fn status(rig: &Rig, more: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rogue"));
    command.args(["status", "--gateways", &rig.cluster.manifest().gateways[0]]).args(more);
    String::from_utf8(command.output().unwrap().stdout).unwrap()
}

#[test]
fn a_line_is_written_once_from_the_run_that_counted() {
    let rig = Rig::start(3);
    let replies = pass(&rig, 0..30, 20);
    eventually("the lines", || (logged(&rig, " function: ").len() >= 80).then_some(()));

    // The workers that remain run these calls again, unless they have a checkpoint or a redo log.
    let before = logged(&rig, " function: ");
    signal(rig.process("worker-1").pid, "SIGKILL");
    assert_eq!(pass(&rig, 0..30, 20), replies);
    pass(&rig, 30..31, 99);
    eventually("a later call's lines", || {
        (logged(&rig, r#"request="r30""#).len() == 3).then_some(())
    });
    assert_eq!(logged(&rig, " function: ").len(), before.len() + 3);

    for (nth, reply) in replies.iter().enumerate() {
        let (id, position) = (&reply["id"], reply["position"].to_string().replace(',', ", "));
        let (key, aborted) =
            (id.to_string().replace('r', "k"), if nth < 20 { "" } else { r#" aborted="full""# });
        let from = |function, key: &str| {
            format!(
                r#"request={id} function="chatty.{function}" key={key} position={position}{aborted}"#
            )
        };
        let mut expected = vec![
            format!(r#"INFO function: passing to="hot" {}"#, from("pass", &key)),
            format!("INFO function: found {} {}", nth.min(20), from("take", r#""hot""#)),
        ];
        expected
            .extend((nth < 20).then(|| format!("WARN function: passed {}", from("pass", &key))));
        let found = logged(&rig, &format!("request={id} "));
        let found = found.iter().filter(|line| line.contains(" function: "));
        let without_time = found.map(|line| line.split_once(' ').unwrap().1.trim_start());
        assert_eq!(Vec::from_iter(without_time), expected);
    }
}

#[test]
fn a_slow_function_shows_in_the_log_in_status_and_in_the_metrics() {
    let rig = Rig::start(3);
    pass(&rig, 0..30, 20);
    let dawdle =
        |id: &str, millis| rig.client.insist(&[line(id, "k", "dawdle", json!({"millis": millis}))]);
    dawdle("first-slow", 60);
    let warning = eventually("a warning", || logged(&rig, r#"request="first-slow""#).pop());
    assert!(warning.contains("a slow function") && warning.contains(r#"function="chatty.dawdle""#));
    (0..4).for_each(|n| _ = dawdle(&format!("slow-{n}"), 60));
    (0..20).for_each(|n| _ = dawdle(&format!("quick-{n}"), 0));
    assert!(logged(&rig, r#"function="chatty.dawdle""#).len() < 5, "the warnings are not limited");

    let all: Value = status(&rig, &["--json"]).parse().unwrap();
    let function =
        |name| all["functions"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    assert_eq!(function("chatty.pass")["calls"], 30);
    assert_eq!(function("chatty.pass")["aborts"], json!({"full": 10}));
    assert!(function("chatty.dawdle")["cpu_seconds_per_call"].as_f64().unwrap() >= 0.012);
    assert!(function("chatty.dawdle")["p99_seconds"].as_f64().unwrap() >= 0.06);
    let table = status(&rig, &[]);
    assert!(table.contains("aborts: full 10") && table.contains("hint: Each run takes"), "{table}");

    let metric = |url: &str, series: &str| {
        let text = get(&format!("{url}/metrics")).unwrap();
        text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap_or(0)
    };
    let latencies = r#"epochwright_gateway_function_seconds_count{function="chatty.pass"}"#;
    assert!(metric(&rig.cluster.manifest().gateways[0], latencies) >= 30);
    let aborts = WORKERS.map(|worker| {
        let command = &rig.process(worker).command;
        let address = command.iter().skip_while(|word| *word != "--metrics-listen").nth(1).unwrap();
        let series =
            r#"epochwright_worker_function_aborts_total{function="chatty.pass",code="full"}"#;
        metric(&format!("http://{address}"), series)
    });
    assert_eq!(aborts.iter().sum::<u64>(), 10);
}
