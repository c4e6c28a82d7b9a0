//! Timers fill a log of 64 MiB while the store is away, or write more than it has room for.
//! See K28 and H105 in journal/bugs.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use epochwright_infra::Lease;
use serde_json::json;

use crate::outputs::fickle;
use crate::rig::{Rig, Started, eventually};

/// Starts the rig's nodes anew, on a new log whose servers each have a disk of that size.
fn on_small_disks(rig: &Rig, ports: Range<u16>) -> Vec<Started> {
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "../../../crates/log/tests/log/bad_machine.c", "-o"]);
    assert!(compiler.arg(rig.path("faults.so")).status().unwrap().success());
    let processes = &rig.cluster.manifest().processes;
    processes.iter().for_each(|it| rig.cluster.kill(&it.name).unwrap());
    fs::rename(rig.path("store"), rig.path("first-store")).unwrap();

    let addresses = Vec::from_iter(ports.map(|port| format!("127.0.0.1:{port}")));
    let mut nodes = Vec::from_iter(addresses.iter().enumerate().map(|(number, address)| {
        let disk = rig.path(&format!("disk-{number}"));
        fs::create_dir_all(&disk).and_then(|()| fs::write(disk.join("small-disk"), "")).unwrap();
        let mut log = Command::new(env!("CARGO_BIN_EXE_rogue"));
        log.args(["log", "--listen", address, "--dir"]).arg(disk.join("log"));
        log.args((addresses.len() > 1).then(|| format!("--replicas={}", addresses.join(","))));
        Started::by(log.env("LD_PRELOAD", rig.path("faults.so")).env("FAULTS", disk))
    }));
    let new = format!("embedded://{}", addresses.join(","));
    for (process, old) in processes.iter().filter_map(|it| Some((it, it.option("--log").ok()?))) {
        let mut words = process.command.iter().map(|word| word.replace(old, &new));
        nodes.push(Started::by(Command::new(words.next().unwrap()).args(words)));
    }
    nodes
}

/// This stands for the idle cuts of a long outage. A replica may still be freeing what was trimmed before it.
/// Returns whether it is done. The log counts such cuts as they come, so this takes at most 4 MiB between its looks.
fn leave_13_mib(log: &Path) -> bool {
    let usage = String::from_utf8(Command::new("du").arg("-sb").arg(log).output().unwrap().stdout);
    let used: usize = usage.unwrap().split('\t').next().unwrap().parse().unwrap();
    assert!(used < 60 << 20, "the log has taken its reserve");
    let mut ballast = File::options().create(true).append(true).open(log.join("ballast")).unwrap();
    let missing = (51_usize << 20).saturating_sub(used);
    ballast.write_all(&vec![0; missing.min(4 << 20)]).unwrap();
    missing <= 4 << 20
}

#[test]
fn a_cluster_stops_before_it_has_filled_its_log_and_goes_on_when_the_store_is_back() {
    outlast_an_outage(3);
}

#[test]
fn so_does_one_with_a_lone_log() {
    outlast_an_outage(1);
}

fn outlast_an_outage(servers: u16) {
    let (rig, ports) = (Rig::start(2), Lease::acquire().unwrap());
    let _nodes = on_small_disks(&rig, ports.first..ports.first + servers);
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

    let epoch = || rig.client.status()?["epoch"].as_u64();
    eventually("epochs to stop", || {
        let disks = (0..servers).map(|number| rig.path(&format!("disk-{number}/log")));
        let unfinished = disks.filter(|log| !leave_13_mib(log)).count();
        let before = epoch();
        sleep(Duration::from_secs(3));
        (unfinished == 0 && epoch()? == before?).then_some(())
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

#[test]
fn a_timer_that_writes_more_than_the_log_has_room_for_ends_no_view_and_runs_once_it_fits() {
    let (rig, ports) = (Rig::start(2), Lease::acquire().unwrap());
    let (other_file, runs) = (rig.path("disk-0/other"), rig.path("runs"));
    fs::create_dir(rig.path("disk-0")).unwrap();
    // It leaves 12 MiB from the start, so no report of the log has more.
    File::create(&other_file).unwrap().set_len(52 << 20).unwrap();
    let _nodes = on_small_disks(&rig, ports.first..ports.first + 1);
    rig.await_checkpoint();
    let args = json!({"runs": runs, "others": 16});
    let reply = rig.client.insist(&[fickle("set", "a", "fill_others_later", args)]).remove(0);
    assert_eq!(reply["outcome"], "committed");

    let has_refused = || {
        let logs = rig.log("worker-0") + &rig.log("worker-1");
        logs.contains("the log has no room for an epoch")
    };
    let commits = || {
        let id = format!("{:?}", Instant::now());
        rig.client.insist(&[fickle(&id, "a", "balance", json!({}))])[0]["result"].as_i64().unwrap()
    };
    let fills = || fs::metadata(&runs).map_or(0, |it| it.len());
    for round in 1..=3 {
        let before = fills();
        eventually("the timer to be tried", || {
            assert!(!has_refused(), "the timer ended a view");
            (fills() >= before + 16).then_some(())
        });
        assert_eq!(rig.client.call(&format!("add {round}"), "", "add")["result"], round);
    }
    assert_eq!(commits(), 0);

    fs::remove_file(other_file).unwrap();
    assert_eq!(eventually("the timer to commit", || Some(commits()).filter(|it| *it > 0)), 1);
    assert!(!has_refused(), "the timer ended a view");
}
