//! What an operator can learn about functions: their log lines, their costs and their slow calls.

use std::process::Command;

use serde_json::{Value, json};

use crate::bad_calls::evictions;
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

fn has_evicted_a_live_worker(rig: &Rig) -> bool {
    WORKERS.iter().any(|worker| !evictions(rig, worker).is_empty())
}

/// Waits for this many lines that contain `text`. Returns `None` if an eviction may have lost some.
fn await_lines(rig: &Rig, text: &str, count: usize) -> Option<Vec<String>> {
    eventually(text, || match logged(rig, text) {
        lines if lines.len() >= count => Some(Some(lines)),
        _ => has_evicted_a_live_worker(rig).then_some(None),
    })
}

/// A worker that a busy machine gets evicted rightly loses the lines and counts of its last epochs.
/// That shows nothing, so `test` then returns `None`, and gets a new cluster.
fn without_evictions(test: fn(&Rig) -> Option<()>) {
    eventually("a cluster that keeps its workers", || test(&Rig::start(3)));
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
    without_evictions(check_lines);
}

fn check_lines(rig: &Rig) -> Option<()> {
    let replies = pass(rig, 0..30, 20);
    let before = await_lines(rig, " function: ", 80)?;

    // The workers that remain recover these calls.
    signal(rig.process("worker-1").pid, "SIGKILL");
    assert_eq!(pass(rig, 0..30, 20), replies);
    pass(rig, 30..31, 99);
    // On a busy machine, a warning that it was slow may name that call too.
    let after = await_lines(rig, " function: ", before.len() + 3)?;
    assert_eq!(after.iter().filter(|line| line.contains(r#"request="r30""#)).count(), 3);
    assert_eq!(logged(rig, " function: ").len(), before.len() + 3);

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
        let found = logged(rig, &format!("request={id} "));
        let found = found.iter().filter(|line| line.contains(" function: "));
        let without_time = found.map(|line| line.split_once(' ').unwrap().1.trim_start());
        assert_eq!(Vec::from_iter(without_time), expected);
    }
    Some(())
}

#[test]
fn a_slow_function_shows_in_the_log_in_status_and_in_the_metrics() {
    without_evictions(check_slow_function);
}

fn check_slow_function(rig: &Rig) -> Option<()> {
    pass(rig, 0..30, 20);
    let dawdle =
        |id: &str, millis| rig.client.insist(&[line(id, "k", "dawdle", json!({"millis": millis}))]);
    dawdle("first-slow", 60);
    let warning = await_lines(rig, r#"request="first-slow""#, 1)?.pop()?;
    assert!(warning.contains("a slow function") && warning.contains(r#"function="chatty.dawdle""#));
    (0..4).for_each(|n| _ = dawdle(&format!("slow-{n}"), 60));
    (0..20).for_each(|n| _ = dawdle(&format!("quick-{n}"), 0));

    let (all, table) = (status(rig, &["--json"]), status(rig, &[]));
    let metric = |url: &str, series: &str| {
        let text = get(&format!("{url}/metrics")).unwrap();
        text.lines().find_map(|line| line.strip_prefix(series)?.trim().parse().ok()).unwrap_or(0)
    };
    let latencies = r#"epochwright_gateway_function_seconds_count{function="chatty.pass"}"#;
    let latencies = metric(&rig.cluster.manifest().gateways[0], latencies);
    let aborts = WORKERS.map(|worker| {
        let command = &rig.process(worker).command;
        let address = command.iter().skip_while(|word| *word != "--metrics-listen").nth(1).unwrap();
        let series =
            r#"epochwright_worker_function_aborts_total{function="chatty.pass",code="full"}"#;
        metric(&format!("http://{address}"), series)
    });
    if has_evicted_a_live_worker(rig) {
        return None;
    }

    assert!(logged(rig, r#"function="chatty.dawdle""#).len() < 5, "the warnings are not limited");
    let all: Value = all.parse().unwrap();
    let function =
        |name| all["functions"].as_array().unwrap().iter().find(|it| it["name"] == name).unwrap();
    assert_eq!(function("chatty.pass")["calls"], 30);
    assert_eq!(function("chatty.pass")["aborts"], json!({"full": 10}));
    assert!(function("chatty.dawdle")["cpu_seconds_per_call"].as_f64().unwrap() >= 0.012);
    assert!(function("chatty.dawdle")["p99_seconds"].as_f64().unwrap() >= 0.06);
    assert!(table.contains("aborts: full 10") && table.contains("hint: Each run takes"), "{table}");
    assert!(latencies >= 30);
    assert_eq!(aborts.iter().sum::<u64>(), 10);
    Some(())
}
