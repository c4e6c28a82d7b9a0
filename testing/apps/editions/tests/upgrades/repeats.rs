//! Commands that meet something twice: a restore its own record, and a purge an event.

use std::process::Command;
use std::time::Duration;

use epochwright_local::http_client;
use epochwright_log::Message;
use serde_json::Value;

use crate::rig::{Rig, eventually};

#[test]
fn a_restore_can_be_run_again_until_a_node_has_used_its_log() {
    let (mut rig, scratch) = (Rig::start(), tempfile::tempdir().unwrap());
    let [backups, store] =
        ["backups", "store"].map(|it| scratch.path().join(it).display().to_string());
    for id in ["1", "2"] {
        rig.client.add(id, "ada");
        rig.run("first", &["backup", "--to", &backups]).unwrap();
    }
    let log = rig.process("worker-0").option("--log").unwrap().to_owned();
    rig.cluster.kill_everything().unwrap();
    rig.cluster.wipe("log-0").unwrap();
    rig.cluster.revive("log-0").unwrap();
    let program = rig.program("first");
    let restore = |backup: &str| {
        let mut command = Command::new(&program);
        command.args(["restore", "--from", &backups, "--backup", backup]);
        let output = command.args(["--log", &log, "--store", &store]).output().unwrap();
        let [said, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        if output.status.success() { Ok(said) } else { Err(error) }
    };
    let position = restore("1").unwrap();
    assert_eq!(restore("1"), Ok(position));
    assert!(restore("2").unwrap_err().contains("never used"));
    for node in ["coordinator-0", "worker-0", "worker-1"] {
        rig.cluster.revive(node).unwrap();
    }
    assert!(eventually("a view in the log", || restore("1").err()).contains("never used"));
}

/// Publishes as a worker would, in epoch 1.
fn publish(rig: &Rig, numbers: &[u32]) {
    let address = rig.process("worker-0").option("--log").unwrap().parse().unwrap();
    let messages = Vec::from_iter(numbers.iter().map(|n| {
        let event = format!(
            r#"{{"position":[1,{n}],"index":0,"entity":"counter","key":"{n}","value":{n}}}"#
        );
        Message { group: 0, value: event.into() }
    }));
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let log = epochwright_log::connect_over(&Default::default(), &address).await.unwrap();
        log.topics().publish("notes", &messages).await.unwrap();
    });
}

fn get(rig: &Rig, path: &str) -> Vec<Value> {
    let url = format!("{}{path}", rig.cluster.manifest().gateways[0]);
    let read = || http_client(Duration::from_secs(60)).get(&url).send()?.error_for_status()?.text();
    eventually("an answer", || read().ok()).lines().map(|it| it.parse().unwrap()).collect()
}

fn events(rig: &Rig) -> Vec<Value> {
    get(rig, "/v1/events/notes?follow=false")
}

fn purge(rig: &Rig, cursor: &Value) -> Result<String, String> {
    rig.run("first", &["purge", "--events", &format!("notes={}", cursor.as_str().unwrap())])
}

#[test]
fn a_purge_refuses_a_cursor_between_two_copies_of_an_event() {
    let rig = &Rig::start();
    publish(rig, &[0, 1, 2, 1, 3]);
    let before = events(rig);
    let purge = |last: usize| purge(rig, &before[last]["cursor"]);
    purge(0).unwrap();
    for last in [1, 2] {
        assert!(purge(last).unwrap_err().contains("repeated after the cursor"));
        assert_eq!(events(rig), before[1..]);
    }
    purge(3).unwrap();
    assert_eq!(events(rig), before[4..]);
}

#[test]
fn a_purge_fails_for_as_long_as_a_late_repeat_of_a_dropped_event_is_stored() {
    let rig = &Rig::start();
    publish(rig, &[0, 1]);
    let before = events(rig);
    purge(rig, &before[0]["cursor"]).unwrap();
    publish(rig, &[1]);
    purge(rig, &before[0]["cursor"]).expect("that event is kept anyway");
    publish(rig, &[0]);
    for _ in 0..2 {
        assert!(purge(rig, &before[0]["cursor"]).unwrap_err().contains("their bytes stay"));
        assert_eq!(events(rig), before[1..]);
    }
    purge(rig, &get(rig, "/v1/topics/notes")[0]["end"]).unwrap();
}
