//! The `chaos` command. It exits with an error if the cluster breaks a promise.

use std::process::{Command, Stdio};

use serde_json::Value;

use crate::{LARKSPUR, TOOLS};

fn chaos(options: &str) -> Value {
    let mut command = Command::new(TOOLS);
    command
        .args(["chaos", "--program", *LARKSPUR, "--rate", "500", "--workers", "3"])
        .args(options.split(' '));
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success(), "chaos {options} failed");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
#[ignore = "slow: Ceph, under faults for half a minute"]
fn random_faults_break_no_promise() {
    let line = chaos("--replicated --duration 30s --seed 1");
    assert_ne!(line["figures"]["rounds"][0], Value::Null);
}

#[test]
#[ignore = "slow: holds a fault for eight seconds, with load before and after"]
fn a_trial_sees_a_frozen_worker_go_and_return() {
    let trial = &chaos("--fault freeze-worker")["figures"]["trials"][0];
    assert!(trial["evicted"].as_array().unwrap().contains(&"worker-0".into()), "{trial}");
    assert!(trial["resumed_ms"].is_u64() && trial["whole_again_ms"].is_u64(), "{trial}");
}

/// A gateway says `retry` for a call whose reply has not come in five seconds.
#[test]
#[ignore = "slow: holds a fault for twelve seconds, with load before and after"]
fn a_worker_that_no_gateway_reaches_still_answers() {
    let line = chaos("--fault cut-worker-from-gateways");
    if line["network_faults"] == true {
        let trial = &line["figures"]["trials"][0];
        assert_eq!((&trial["load"]["refused"], &trial["views"]), (&0.into(), &0.into()));
    }
}

/// Each node in turn, since only the leader matters. The cut lasts until commits
/// have resumed, or the promise is broken.
#[test]
#[ignore = "slow: Ceph, and three faults with load before and after"]
fn a_log_replica_that_nobody_can_reach_hands_over() {
    chaos("--replicated --fault cut-log-inbound --repeat 3 --hold 1s");
}

#[test]
#[ignore = "slow: under faults for twenty seconds"]
fn random_faults_lose_no_timer_and_no_event() {
    let line = chaos("--workload hold --duration 20s --seed 2");
    let promises = line["promises"].as_array().unwrap();
    assert!(promises.iter().any(|it| it["promise"].as_str().unwrap().contains("timer")), "{line}");
}

#[test]
#[ignore = "slow: under faults for twenty seconds"]
fn deletions_and_purges_under_random_faults_break_no_promise() {
    let line = chaos("--workload closings --read-rate 200 --purge --duration 20s --seed 1");
    assert_ne!(line["figures"]["rounds"][0], Value::Null);
}
