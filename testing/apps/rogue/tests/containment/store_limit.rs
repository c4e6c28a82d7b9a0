//! Tiny calls that write much, into a store that has little room.

use std::fs;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::club::{self, line};

const LIMIT_MIB: u64 = 128;

/// Each batch rewrites all live data, which is 30% of the limit, 25 times.
#[test]
#[ignore = "slow: rewrites for 40 s"]
fn no_epoch_takes_the_store_past_its_limit() {
    let rig = club::start(&[("EPOCHWRIGHT_STORE_LIMIT", &LIMIT_MIB.to_string())]);
    let scribble = |n: u32| line(&n.to_string(), &(n % 40).to_string(), "scribble", json!({}));
    let (began, mut most) = (Instant::now(), 0);
    std::thread::scope(|scope| {
        let writing = scope.spawn(|| {
            let mut calls = (0..).map(scribble);
            while began.elapsed() < Duration::from_secs(40) {
                rig.client.attempt(&Vec::from_iter(calls.by_ref().take(1000)));
            }
            calls.take(3).for_each(|call| drop(rig.client.insist(&[call])));
        });
        while !writing.is_finished() {
            let objects = fs::read_dir(rig.path("store")).unwrap();
            let bytes: u64 = objects.filter_map(|it| Some(it.ok()?.metadata().ok()?.len())).sum();
            most = most.max(bytes >> 20);
            std::thread::sleep(Duration::from_millis(20));
        }
    });
    println!("the store held up to {most} MiB");
    assert!(most < LIMIT_MIB);
}
