//! Functions that are not deterministic neither stop a recovery nor change a reply.

use serde_json::{Value, json};

use crate::rig::{Rig, Started};

const SOURCES: [&str; 7] =
    ["hasher", "clock", "environment", "file", "counter", "process", "address"];

fn fickle(id: &str, key: &str, function: &str, args: Value) -> Value {
    json!({"id": id, "entity": "fickle", "key": key, "function": function, "args": args})
}

/// Starts a worker that takes only the first checkpoint of each view, so that a recovery has work to do.
fn start(rig: &Rig, number: usize, mood: &str) -> Started {
    let mut worker = rig.command(&format!("worker-{number}"));
    Started::by(worker.env("ROGUE_MOOD", mood).args(["--checkpoint-gap", "1h"]))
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
    (0..3).for_each(|n| rig.cluster.kill(&format!("worker-{n}")).unwrap());
    let mut workers = Vec::from_iter((0..3).map(|n| start(&rig, n, &format!("mood {n}"))));
    rig.client.call("first", "", "add");
    rig.client.await_workers(3);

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
