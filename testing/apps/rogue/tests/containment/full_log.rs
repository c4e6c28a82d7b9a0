//! Timers fill a log of 64 MiB while the store is away. See journal/bugs/K28.md.

use std::fs;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::json;

use crate::outputs::fickle;
use crate::rig::{Rig, Started, eventually};

/// Restarts the log on a disk of that size, which also holds the other files of its folder.
fn on_a_small_disk(rig: &Rig) -> Started {
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "../../../crates/log/tests/log/bad_machine.c", "-o"]);
    assert!(compiler.arg(rig.path("faults.so")).status().unwrap().success());
    rig.cluster.kill("log-0").unwrap();
    fs::write(rig.path("log-0/small-disk"), "").unwrap();
    let mut log = rig.command("log-0");
    Started::by(log.env("LD_PRELOAD", rig.path("faults.so")).env("FAULTS", rig.path("log-0")))
}

#[test]
fn a_cluster_stops_before_it_has_filled_its_log_and_goes_on_when_the_store_is_back() {
    let rig = Rig::start(2);
    let _log = on_a_small_disk(&rig);
    rig.await_checkpoint();
    fs::rename(rig.path("store"), rig.path("away")).unwrap();
    eventually("the folder to give way", || {
        fs::remove_dir_all(rig.path("store")).ok();
        fs::write(rig.path("store"), "").ok()
    });
    let start = |key| fickle(key, key, "keep_filling", json!({"bytes": 500_000}));
    rig.client.insist(&["a", "b", "c", "d"].map(start));
    let has_said = |words| rig.log("worker-0").contains(words).then_some(());
    eventually("timers to stop", || has_said("no calls or timers start"));

    // This stands for the idle cuts of a long outage.
    fs::write(rig.path("log-0/ballast"), vec![0; 8 << 20]).unwrap();
    let epoch = || rig.client.status()?["epoch"].as_u64();
    eventually("epochs to stop", || {
        let before = epoch()?;
        sleep(Duration::from_secs(3));
        (epoch()? == before).then_some(())
    });

    fs::remove_file(rig.path("store")).unwrap();
    fs::rename(rig.path("away"), rig.path("store")).unwrap();
    let back = Instant::now();
    let rounds = || {
        let id = format!("{:?}", Instant::now());
        rig.client.insist(&[fickle(&id, "a", "balance", json!({}))])[0]["result"].as_i64().unwrap()
    };
    let first = rounds();
    assert!(back.elapsed() < Duration::from_secs(30), "it took {:?}", back.elapsed());
    eventually("timers to go on", || (rounds() > first).then_some(()));
}
