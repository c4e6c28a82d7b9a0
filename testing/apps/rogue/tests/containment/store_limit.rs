//! Tiny calls that write much, into a store that has little room.

use std::fs;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::club::{self, line};
use crate::rig::{Rig, Started, eventually};

const LIMIT_MIB: u64 = 128;

/// Rewrites `keys` values of so many bytes for 40 s, while `faults` runs.
fn rewrite(keys: usize, bytes: usize, batch: usize, faults: fn(&Rig) -> Vec<Started>) {
    let rig = club::start(&[("EPOCHWRIGHT_STORE_LIMIT", &LIMIT_MIB.to_string())]);
    let scribble = |n: usize| {
        line(&n.to_string(), &(n % keys).to_string(), "scribble", json!({"bytes": bytes}))
    };
    let (began, mut most) = (Instant::now(), 0);
    let (client, store) = (rig.client.clone(), rig.path("store"));
    scope(|scope| {
        let _new_workers = scope.spawn(|| faults(&rig));
        let writing = scope.spawn(|| {
            let mut calls = (0..).map(scribble);
            while began.elapsed() < Duration::from_secs(40) {
                client.attempt(&Vec::from_iter(calls.by_ref().take(batch)));
            }
            calls.take(3).for_each(|call| drop(client.insist(&[call])));
        });
        while !writing.is_finished() {
            let objects = fs::read_dir(&store).unwrap();
            let bytes: u64 = objects.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum();
            most = most.max(bytes >> 20);
            sleep(Duration::from_millis(20));
        }
    });
    println!("the store held up to {most} MiB");
    assert!(most < LIMIT_MIB);
}

/// Each batch rewrites all live data, which is 30% of the limit, 25 times.
#[test]
#[ignore = "slow: rewrites for 40 s"]
fn no_epoch_takes_the_store_past_its_limit() {
    rewrite(40, 1_000_000, 1000, |_| Vec::new());
}

#[test]
#[ignore = "slow: rewrites for 40 s"]
fn no_change_of_view_takes_the_store_past_its_limit() {
    rewrite(300, 100_000, 30, |rig| {
        let restart = |name| {
            sleep(Duration::from_secs(5));
            rig.cluster.kill(name).unwrap();
            Started::by(rig.command(name).arg(format!("--store-limit={LIMIT_MIB}")))
        };
        ["worker-0", "worker-1"].repeat(3).into_iter().map(restart).collect()
    });
}

/// As after an upgrade from a release without mirrors, with other files in place of a large state.
#[test]
fn the_scrub_adds_no_mirror_to_a_store_that_lacks_room() {
    let rig = club::start(&[]);
    rig.client.insist(&[club::join("ada", "a", "bo")]);
    club::run(&rig, &["export", "--entity", "member"]);
    let names = ["worker-0", "worker-1"];
    names.iter().for_each(|name| rig.cluster.freeze(name).unwrap());
    names.iter().for_each(|name| rig.cluster.kill(name).unwrap());
    let mirrors = || {
        let objects = fs::read_dir(rig.path("store")).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(objects.filter(|it| it.to_str().unwrap().contains("/mirror-v")))
    };
    let old = mirrors();
    old.iter().for_each(|path| fs::remove_file(path).unwrap());
    let other = fs::File::create(rig.path("store").join("other")).unwrap();
    other.set_len((LIMIT_MIB << 20) / 10 * 7).unwrap();
    let limit = format!("--store-limit={LIMIT_MIB}");
    let _workers =
        names.map(|name| Started::by(rig.command(name).args([&limit, "--compaction-rate=0"])));
    // A view's scrub begins with its first checkpoint.
    club::run(&rig, &["export", "--entity", "member"]);
    eventually("a scrub", || {
        let has_passed = names.iter().any(|name| rig.log(name).contains("the store lacks room"));
        assert!(mirrors().iter().all(|path| !old.contains(path)), "a mirror was added");
        has_passed.then_some(())
    });
}
