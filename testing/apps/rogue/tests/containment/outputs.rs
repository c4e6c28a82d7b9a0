//! Functions that are not deterministic neither stop a recovery nor change a reply.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::rig::{Rig, Started, eventually, get};

const SOURCES: [&str; 7] =
    ["hasher", "clock", "environment", "file", "counter", "process", "address"];

pub(crate) fn fickle(id: &str, key: &str, function: &str, args: Value) -> Value {
    json!({"id": id, "entity": "fickle", "key": key, "function": function, "args": args})
}

/// Starts a worker that takes only the first checkpoint of each view, so that a recovery has work to do.
fn start(rig: &Rig, number: usize, mood: &str) -> Started {
    let mut worker = rig.command(&format!("worker-{number}"));
    Started::by(worker.env("ROGUE_MOOD", mood).args(["--checkpoint-gap", "1h"]))
}

fn replace_workers(rig: &Rig) -> Vec<Started> {
    (0..3).for_each(|n| rig.cluster.kill(&format!("worker-{n}")).unwrap());
    let workers = Vec::from_iter((0..3).map(|n| start(rig, n, &format!("mood {n}"))));
    rig.client.call("first", "", "add");
    rig.client.await_workers(3);
    workers
}

/// Makes calls that each use a source on three entities, and returns requests with the replies that
/// they must have from now on.
fn use_sources(rig: &Rig, round: &str, each: usize) -> Vec<(Value, Value)> {
    let keys =
        SOURCES.iter().flat_map(|it| (0..each).map(move |n| (it, format!("{round}-{it}-{n}"))));
    let calls = Vec::from_iter(keys.map(|(source, key)| {
        let with = [format!("{key}-a"), format!("{key}-b")];
        fickle(&key, &key, "share", json!({"source": source, "with": with}))
    }));
    let replies = rig.client.insist(&calls);
    assert!(replies.iter().all(|reply| reply["outcome"] == "committed"), "{replies:?}");
    calls.into_iter().zip(replies).collect()
}

fn assert_kept(rig: &Rig, round: &str, told: &[(Value, Value)]) {
    let (calls, replies): (Vec<_>, Vec<_>) = told.iter().cloned().unzip();
    assert_eq!(rig.client.insist(&calls), replies);
    let (mut recalls, mut expected) = (Vec::new(), Vec::new());
    for (call, reply) in told {
        let (key, result) = (call["key"].as_str().unwrap(), reply["result"].as_str().unwrap());
        for (suffix, seen) in
            ["", "-a", "-b"].into_iter().zip([result].into_iter().chain(result.split('|')))
        {
            let key = format!("{key}{suffix}");
            recalls.push(fickle(&format!("{key} after {round}"), &key, "recall", json!({})));
            expected.push(json!(seen));
        }
    }
    let stored = Vec::from_iter(rig.client.insist(&recalls).iter().map(|it| it["result"].clone()));
    assert_eq!(stored, expected);
}

#[test]
fn replies_and_state_survive_the_loss_of_one_worker_and_of_all() {
    let rig = Rig::start(3);
    let mut workers = replace_workers(&rig);

    // So many calls do not fit in a cut.
    let mut told = use_sources(&rig, "many", 60);
    told.extend(use_sources(&rig, "few", 1));
    workers.pop();
    assert_kept(&rig, "one", &told);

    told.extend(use_sources(&rig, "more", 60));
    told.extend(use_sources(&rig, "last", 1));
    workers.clear();
    let _heir = start(&rig, 2, "another mood");
    assert_kept(&rig, "all", &told);
}

#[test]
fn a_hash_map_passes_between_entities() {
    let rig = Rig::start(3);
    let counts = Value::from_iter((0..20).map(|n| (n.to_string(), n)));
    let calls = Vec::from_iter((0..20).map(|n| {
        let args = json!({"to": format!("to {n}"), "counts": counts});
        fickle(&n.to_string(), &n.to_string(), "relay", args)
    }));
    rig.client
        .insist(&calls)
        .iter()
        .for_each(|reply| assert_eq!(reply["result"], counts, "{reply}"));
}

#[test]
fn a_call_that_picks_a_new_key_in_each_run_aborts_or_commits_one_run() {
    let rig = Rig::start(3);
    let calls = Vec::from_iter((0..20).map(|n| fickle(&n.to_string(), "a", "scatter", json!({}))));
    for reply in rig.client.insist(&calls) {
        let Some(key) = reply["result"][0].as_str() else {
            assert_eq!(reply["error"]["code"], "not_deterministic", "{reply}");
            continue;
        };
        let recalled = rig.client.insist(&[fickle(key, key, "recall", json!({}))]);
        assert_eq!(recalled[0]["result"], reply["result"][1]);
    }
}

#[test]
fn a_call_or_a_read_that_picks_new_entries_of_a_map_in_each_run_is_answered() {
    let rig = Rig::start(3);
    let keys = ["a", "b", "c", "d"];
    for key in keys {
        rig.client.insist(&[fickle(key, key, "open_tally", json!({"entries": 20_000}))]);
    }
    let reply = rig.client.insist(&[fickle("walk", "e", "walk_in", json!({"others": keys}))]);
    let is_refused = reply[0]["error"]["code"] == "not_deterministic";
    assert!(is_refused || reply[0]["outcome"] == "committed", "{reply:?}");

    let mut read = fickle("look", "e", "walk_in", json!({"others": keys}));
    read["read"] = true.into();
    assert_eq!(rig.client.insist(&[read])[0]["error"]["code"], "not_deterministic");
}

/// Such a call runs at its root, in checks and repairs, and in the serial lane, each time with other sums.
#[test]
fn the_debit_credits_reply_and_event_of_a_random_payment_agree_while_workers_are_killed() {
    const ACCOUNTS: usize = 30;
    let rig = Rig::start(3);
    let mut workers = replace_workers(&rig);
    let payment = |n: usize| {
        let to = [n / 7, n / 3 + 1, n % 2].map(|to| (to % ACCOUNTS).to_string());
        let args = json!({"to": to, "asks": n % 7 == 3, "later": u8::from(n % 7 == 4)});
        fickle(&format!("pay {n}"), &(n % ACCOUNTS).to_string(), "pay", args)
    };
    let batches =
        Vec::from_iter((0..12).map(|at| Vec::from_iter((at * 100..at * 100 + 100).map(payment))));
    let mut replies = Vec::new();
    for (round, batches) in batches.chunks(4).enumerate() {
        let (client, batches) = (rig.client.clone(), batches.to_vec());
        replies.extend(client.insist(&batches[0]));
        let rest = std::thread::spawn(move || client.insist(&batches[1..].concat()));
        rig.client.call(&format!("round {round}"), "", "add");
        workers.remove(0);
        workers.push(start(&rig, round, ""));
        replies.extend(rest.join().unwrap());
        rig.client.await_workers(3);
    }
    assert_eq!(rig.client.insist(&batches.concat()), replies);

    let timers = batches.iter().flatten().filter(|call| call["args"]["later"] == 1).count();
    replies.retain(|reply| reply["error"]["code"] != "moody");
    replies.iter().for_each(|reply| assert_eq!(reply["outcome"], "committed", "{reply}"));
    let url = format!("{}/v1/events/payments?follow=false", rig.cluster.manifest().gateways[0]);
    let events = eventually("the timers' events", || {
        let mut events = BTreeMap::new();
        for line in get(&url)?.lines() {
            let mut event: Value = line.parse().unwrap();
            event["cursor"].take();
            assert_eq!(
                *events.entry(event["position"].to_string()).or_insert(event.clone()),
                event
            );
        }
        (events.len() >= replies.len() + timers).then_some(events)
    });
    assert_eq!(events.len(), replies.len() + timers);
    for reply in replies {
        assert_eq!(events[&reply["position"].to_string()]["value"], reply["result"]);
    }
    let (mut balances, account) =
        ([0; ACCOUNTS], |key: &Value| key.as_str()?.parse::<usize>().ok());
    for event in events.values() {
        for paid in event["value"].as_array().unwrap() {
            balances[account(&event["key"]).unwrap()] -= paid[1].as_i64().unwrap();
            balances[account(&paid[0]).unwrap()] += paid[1].as_i64().unwrap();
        }
    }
    let asks =
        (0..ACCOUNTS).map(|n| fickle(&format!("ask {n}"), &n.to_string(), "balance", json!({})));
    let stored = rig.client.insist(&Vec::from_iter(asks));
    assert_eq!(Vec::from_iter(stored.iter().map(|it| it["result"].clone())), balances);
}

/// So a recovery takes no longer for slow functions, or on fewer workers. See journal/bugs/H38.md.
#[test]
fn one_worker_recovers_outputs_larger_than_a_record_and_runs_nothing() {
    let rig = Rig::start(3);
    let workers = replace_workers(&rig);
    let args = json!({"runs": rig.path("runs"), "bytes": 9_000_000});
    let reply = rig.client.insist(&[fickle("fill", "large", "fill", args)]);
    assert_eq!(reply[0]["outcome"], "committed", "{reply:?}");
    let length =
        |id| rig.client.insist(&[fickle(id, "large", "length", json!({}))])[0]["result"].clone();
    let before = length("before");
    drop(workers);

    let runs = std::fs::read(rig.path("runs")).unwrap();
    let _heir = start(&rig, 0, "another mood");
    assert_eq!(length("after"), before);
    assert_eq!(std::fs::read(rig.path("runs")).unwrap(), runs);
}
