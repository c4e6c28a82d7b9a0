//! Objects that are lost while no worker has their rows, indexes, timers and request IDs in memory.

use std::collections::BTreeSet;
use std::fs;

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::club::{self, join, line, run};
use crate::rig::{Rig, eventually};

#[test]
fn a_cluster_recovers_without_its_objects_and_then_without_its_mirrors() {
    let mut rig = club::start(&[]);
    let export = |rig: &Rig| {
        let lines = run(rig, &["export", "--entity=member"]);
        BTreeSet::from_iter(lines.lines().filter(|it| it.contains("fields")).map(String::from))
    };
    for loses_mirrors in [false, true] {
        let keys = Vec::from_iter((0..40).map(|n| format!("{loses_mirrors}-{n}")));
        let joins = Vec::from_iter(keys.iter().map(|key| join(key, key, "ada")));
        assert!(rig.client.insist(&joins).iter().all(|reply| reply["result"] == 1));
        let before = export(&rig);
        rig.cluster.kill_everything().unwrap();
        for object in fs::read_dir(rig.path("store")).unwrap().map(Result::unwrap) {
            if object.file_name().to_str().unwrap().starts_with("mirror-") == loses_mirrors {
                fs::remove_file(object.path()).unwrap();
            }
        }
        rig.cluster.start_again(&[&club::OPTIONS[..], &["--workers", "3"]].concat()).unwrap();

        let twins = Vec::from_iter(keys.iter().map(|key| join("twin", key, "ada")));
        assert!(rig.client.insist(&twins).iter().all(|it| it["error"]["code"] == "duplicate"));
        // Their replies may be lost, but they must not run again.
        rig.client.attempt(&joins);
        assert_eq!(export(&rig), before);
        eventually("an audit to find that only replies are lost", || {
            export(&rig);
            let logs = String::from_iter((0..3).map(|n| rig.log(&format!("worker-{n}"))));
            logs.contains("old replies are lost").then_some(())
        });
        assert_eq!(export(&rig), before);
    }
}

/// Crashes a cluster that has members with addresses of this length, and removes all objects but the mirrors.
fn lose_objects(address_bytes: usize) -> Rig {
    let rig = club::start(&[]);
    let joins = ["a", "b", "c"].map(|key| {
        line(key, key, "join", json!({"email": key.repeat(address_bytes), "friend": "bo"}))
    });
    assert!(rig.client.insist(&joins).iter().all(|reply| reply["result"] == 1));
    restart_with_only_mirrors(rig)
}

fn restart_with_only_mirrors(mut rig: Rig) -> Rig {
    run(&rig, &["export", "--entity=member"]);
    rig.cluster.kill_everything().unwrap();
    let objects = fs::read_dir(rig.path("store")).unwrap().map(Result::unwrap);
    let objects = objects.filter(|it| it.file_name().to_str().unwrap().starts_with('v'));
    objects.for_each(|it| fs::remove_file(it.path()).unwrap());
    rig.cluster.start_again(&club::OPTIONS).unwrap();
    rig.client.insist(&[line("first", "new", "visit", json!({}))]);
    rig
}

/// Sends a call until it has its reply, or has none although a worker has already missed a large value.
fn waits_for_a_lost_value(rig: &Rig, call: Value) -> bool {
    eventually("a reply or a complaint", || {
        let mut workers = rig.cluster.manifest().with_role(Role::Worker);
        let has_complained = workers.any(|it| {
            let is_complaint =
                |line: &str| line.contains("cannot read a large value") && line.contains("missing");
            rig.log(&it.name).lines().any(is_complaint)
        });
        let waits = rig.client.attempt(std::slice::from_ref(&call)).is_none();
        (has_complained || !waits).then_some(waits)
    })
}

/// The field is small, but the entity's note of its index entry is too long for a row.
#[test]
fn an_entity_whose_index_note_is_lost_can_be_exported_changed_and_deleted() {
    let rig = lose_objects(250);
    let exported = run(&rig, &["export", "--entity=member"]);
    assert!(["a", "b", "c"].iter().all(|key| exported.contains(&key.repeat(250))));
    let outcome = |id: &str, key, function, args| {
        rig.client.insist(&[line(id, key, function, args)]).remove(0)["outcome"].take()
    };
    let address = |of: &str| json!({"email": of.repeat(250), "friend": "bo"});
    assert_eq!(outcome("visit", "a", "visit", json!({})), "committed");
    assert_eq!(outcome("change", "b", "join", address("z")), "committed");
    assert_eq!(outcome("delete", "c", "leave", json!({})), "committed");
    let claims = ["a", "b", "c"].map(|of| outcome(&of.repeat(2), "new", "join", address(of)));
    assert_eq!(claims, ["aborted", "committed", "committed"]);
}

#[test]
fn an_entity_whose_indexed_value_is_lost_can_be_deleted() {
    let delete = line("delete", "a", "leave", json!({}));
    let rig = lose_objects(300);
    assert!(!waits_for_a_lost_value(&rig, delete), "it cannot be deleted");
    let claim = |key: &str| {
        let address = json!({"email": key.repeat(300), "friend": "bo"});
        line(&format!("claim {key}"), &format!("new {key}"), "join", address)
    };
    let replies = rig.client.insist(&["a", "b"].map(claim));
    assert_eq!([&replies[0]["outcome"], &replies[1]["outcome"]], ["committed", "aborted"]);
}

#[test]
fn an_upgrades_check_needs_no_lost_index_note() {
    run(&lose_objects(250), &["upgrade", "--check"]);
}

#[test]
fn an_imports_notes_outlive_a_lost_object() {
    let page = |function, args| {
        let mut call = line(function, "march:0", function, args);
        call["entity"] = "$imports".into();
        call
    };
    let rig = club::start(&[]);
    let written = rig.client.insist(&[page("write", json!({"text": "7= ".repeat(100)}))]);
    assert_eq!(written[0]["result"], true);
    let rig = restart_with_only_mirrors(rig);
    assert!(!waits_for_a_lost_value(&rig, page("read", json!({}))), "the notes cannot be read");
    assert_eq!(rig.client.insist(&[page("read", json!({}))])[0]["result"], "7= ".repeat(100));
}
