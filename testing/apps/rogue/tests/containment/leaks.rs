//! Leaked memory, which is not state and is never freed.

use serde_json::json;

use crate::rig::{Rig, Started, eventually, line};

#[test]
fn a_worker_that_a_leak_keeps_short_of_memory_restarts_and_takes_calls_again() {
    let rig = Rig::without_helpers(1);
    rig.cluster.kill("worker-0").unwrap();
    let _worker =
        Started::by(rig.command("worker-0").args(["--memory-limit", "512", "--helpers", "0"]));
    rig.client.insist(&[line("leak", "", "commit", json!({"vice": "leak"}))]);
    let mut calls = (0..).map(|n| line(&format!("call-{n}"), "", "time", json!({})));
    eventually("a refusal", || rig.client.attempt(&[calls.next()?]).is_none().then_some(()));

    assert_eq!(rig.client.call("after", "", "add")["result"], 2);
    assert_eq!(rig.log("worker-0").matches("so this worker restarts").count(), 1);
}
