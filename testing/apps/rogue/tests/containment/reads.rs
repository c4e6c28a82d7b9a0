//! Reads that hang or kill their worker. The log never has them, and they have no ID.

use std::time::{Duration, Instant};

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually, get, line};

const PROMISED: Duration = Duration::from_secs(30);

fn read(label: &str, key: &str, vice: &str) -> Value {
    let mut line = line(label, key, "look", json!({"vice": vice}));
    line["read"] = true.into();
    line
}

fn is_set_aside(workers: usize, vice: &str) {
    let rig = Rig::without_helpers(workers);
    rig.client.call("first", "0", "add");
    let began = Instant::now();
    let lines =
        [read("bad", "0", vice), read("good", "0", "none"), line("c", "1", "add", json!({}))];
    let replies = rig.client.insist(&lines);
    assert!(began.elapsed() < PROMISED);
    assert_eq!(replies[0]["error"]["code"], "set_aside", "{replies:?}");
    assert_eq!([&replies[1]["result"], &replies[2]["result"]], [1, 1], "{replies:?}");

    rig.client.await_workers(workers);
    let again = rig.client.insist(&[read("another label", "0", vice)]);
    assert_eq!(again[0]["error"]["code"], "set_aside");
}

#[test]
fn a_read_that_spins() {
    is_set_aside(3, "spin");
}

#[test]
fn a_read_that_aborts_the_only_worker() {
    is_set_aside(1, "abort");
}

#[test]
fn a_read_that_panics_is_aborted() {
    let replies = Rig::start(1).client.insist(&[read("bad", "0", "unheard of")]);
    assert_eq!(replies[0]["outcome"], "aborted", "{replies:?}");
}

#[test]
fn a_read_that_kills_workers_after_it_has_run_is_quarantined() {
    let mut rig = Rig::without_helpers(3);
    rig.cluster.stop().unwrap();
    rig.cluster.start_again(&["--workers", "3"]).unwrap();
    let innocent = Vec::from_iter((0..50).map(|n| read(&format!("{n}"), &format!("{n}"), "none")));
    let batch = [&innocent[..25], &[read("bad", "bad", "poison")], &innocent[25..]].concat();
    let quarantines = || {
        let workers = rig.cluster.manifest().with_role(Role::Worker);
        let logs = String::from_iter(workers.map(|worker| rig.log(&worker.name)));
        Vec::from_iter(logs.lines().filter(|it| it.contains("quarantined a")).map(String::from))
    };
    eventually("a quarantine", || {
        assert_eq!(rig.client.attempt(&batch), None);
        quarantines().pop()
    });
    assert!(
        quarantines().iter().all(|line| line.contains("rogue/kbad/look")),
        "{:?}",
        quarantines()
    );
    assert!(rig.client.insist(&innocent).iter().all(|reply| reply["result"] == 0));
    assert_eq!(rig.client.call("after", "bad", "add")["result"], 1);
}

#[test]
fn browsing_a_deeply_nested_value_does_not_overflow_the_gateways_stack() {
    let rig = Rig::start(1);
    for (id, links) in [("build", 900), ("read back", 1)] {
        let mut call = line(id, "", "lengthen", json!({"links": links}));
        call["entity"] = "chain".into();
        assert_eq!(rig.client.insist(&[call])[0]["outcome"], "committed");
    }
    rig.await_checkpoint();
    let page = get(&format!("{}/v1/entities/chain", rig.cluster.manifest().gateways[0]));
    assert_eq!(page.expect("the gateway answers").matches(r#""data":"#).count(), 902);
}
