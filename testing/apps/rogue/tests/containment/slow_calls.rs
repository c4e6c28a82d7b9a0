//! Calls and reads that are slow, but within the limit on one run.

use std::process::Command;
use std::thread;

use serde_json::{Value, json};

use crate::rig::{Client, Rig, eventually, line};

/// Starts a cluster with a chain of entities, and returns a call that needs hundreds of slow runs for it.
fn with_long_walk() -> (Rig, [Value; 1]) {
    (with_chain(&[]), [walk("walk", "doze")])
}

fn walk(id: &str, vice: &str) -> Value {
    line(id, "walker", "wander", json!({"from": "k0", "vice": vice}))
}

/// The reply to a walk over several workers. One that evictions have left alone has the whole chain,
/// and rightly commits the walk in one run.
fn walk_apart(rig: &Rig, vice: &str) -> Value {
    let lone_views = || {
        let logs = String::from_iter((0..3).map(|n| rig.log(&format!("worker-{n}"))));
        logs.matches(" workers=1 ").count()
    };
    let mut ids = (0..3).map(|n| format!("{vice}-{n}"));
    eventually("a walk over several workers", || {
        let before = lone_views();
        eventually("workers", || rig.client.status()?["workers"].get(1).map(drop));
        let id = ids.next().expect("three walks in a row have left a worker alone");
        let reply = rig.client.insist(&[walk(&id, vice)]).remove(0);
        (reply["outcome"] != "committed" || lone_views() == before).then_some(reply)
    })
}

fn with_chain(environment: &[(&str, &str)]) -> Rig {
    let rig = Rig::start_program(env!("CARGO_BIN_EXE_rogue"), 3, &[], environment);
    let link = |n| {
        line(&format!("link-{n}"), &format!("{n}"), "keep", json!({"text": format!("k{}", n + 1)}))
    };
    rig.client.insist(&Vec::from_iter((0..2000).map(link)));
    rig
}

fn suspects(rig: &Rig, words: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_rogue"));
    let gateway = &rig.cluster.manifest().gateways[0];
    let output =
        command.arg("suspects").args(words).args(["--gateways", gateway]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn listed(rig: &Rig, state: &str) -> Value {
    eventually(state, || {
        let first: Value = suspects(rig, &["list"]).lines().next()?.parse().unwrap();
        (first["state"] == state).then_some(first)
    })
}

#[test]
fn a_call_whose_runs_add_up_to_too_long_is_set_aside_with_advice() {
    let error = &walk_apart(&with_chain(&[]), "doze")["error"];
    assert_eq!(error["code"], "set_aside");
    assert!(error["message"].as_str().unwrap().contains("Split long work"), "{error}");
}

/// Each would need over a thousand runs, and the watchdog sees none of those twice.
#[test]
fn runs_add_up_however_short_they_are() {
    let rig = with_chain(&[("EPOCHWRIGHT_CALL_TIME", "200ms")]);
    for vice in ["ponder", "nod"] {
        assert_eq!(walk_apart(&rig, vice)["error"]["code"], "set_aside", "{vice}");
    }
}

#[test]
fn an_operator_sees_a_slow_call_and_cancels_it() {
    let (rig, walk) = with_long_walk();
    assert_eq!(rig.client.attempt(&walk), None);
    let slow = listed(&rig, "slow");
    assert_eq!([&slow["entity"], &slow["key"], &slow["function"]], ["rogue", "kwalker", "wander"]);
    suspects(&rig, &["cancel", slow["id"].as_str().unwrap()]);
    assert_eq!(listed(&rig, "set_aside")["id"], slow["id"]);
    assert_eq!(rig.client.insist(&walk)[0]["error"]["code"], "set_aside");
}

#[test]
fn cancelling_an_id_stops_a_call_that_has_not_finished_and_changes_no_reply() {
    let rig = Rig::start(2);
    let first = rig.client.call("early", "a", "add");
    let like_a_hash = &format!("hash:{:032x}", 7);
    suspects(&rig, &["cancel", "early", "late/1", like_a_hash]);
    // Workers have read the cancellations once they have read a later cut.
    rig.client.call("between", "b", "add");
    assert_eq!(rig.client.call("early", "a", "add"), first);
    assert_eq!(rig.client.call("late/1", "a", "add")["error"]["code"], "set_aside");
    assert_eq!(rig.client.call(like_a_hash, "a", "add")["error"]["code"], "set_aside");
    assert_eq!(rig.client.call("last", "a", "add")["result"], 2);
}

/// Each of the lines has a client of its own, which gives up after 2 s and tries again.
fn insist_apart(client: &Client, lines: Vec<Value>) -> Vec<Value> {
    thread::scope(|scope| {
        let clients =
            lines.into_iter().map(|it| scope.spawn(move || client.insist(&[it]).remove(0)));
        Vec::from_iter(clients).into_iter().map(|it| it.join().unwrap()).collect()
    })
}

#[test]
fn slow_calls_that_conflict_all_commit() {
    let rig = Rig::start(4);
    let call = |n| line(&format!("slow-{n}"), &format!("{n}"), "consult", json!({"vice": "doze"}));
    let replies = rig.client.insist(&Vec::from_iter((0..8).map(call)));
    let mut results = Vec::from_iter(replies.iter().map(|it| it["result"].as_i64()));
    results.sort();
    assert_eq!(results, Vec::from_iter((1..=8).map(Some)));
}

#[test]
fn abandoned_reads_do_not_starve_their_retries() {
    let rig = Rig::start(1);
    let read = |n| {
        let mut read = line("label", &format!("{n}"), "look", json!({"vice": "doze"}));
        read["read"] = true.into();
        read
    };
    let replies = insist_apart(&rig.client, (0..12).map(read).collect());
    assert!(replies.iter().all(|it| it["outcome"] == "committed"), "{replies:?}");
}
