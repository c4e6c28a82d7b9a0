//! Tiny calls that write much, into a store that has little room.

use std::fs;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use serde_json::json;

use crate::club::{self, line};
use crate::rig::{Rig, Started};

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
