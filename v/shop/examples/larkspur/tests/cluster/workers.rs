//! Workers that die, freeze and return, and the data corruption that stops them.

use std::fs;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use larkspur_bench::{Options, Phase, Workload};

use crate::client::{Client, eventually};
use crate::start;

#[test]
fn a_sale_stays_right_while_workers_die_freeze_and_return() {
    let (_dir, mut cluster) = start(&["--workers", "4", "--no-restart"]);
    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = 200;
    options.duration = Duration::from_secs(150);

    // The sale runs for as long as the test holds the other end of this.
    let committed = Arc::new(AtomicU64::new(0));
    let watched = Arc::downgrade(&committed);
    let sale = std::thread::spawn(move || {
        larkspur_bench::run(Workload::Sale, &options, move |progress| {
            match (progress.phase, watched.upgrade()) {
                (Phase::Load, Some(count)) => count.store(progress.committed, Ordering::Relaxed),
                (Phase::Load, None) => return ControlFlow::Break(()),
                _ => {}
            }
            ControlFlow::Continue(())
        })
    });
    let client = Client::of(&cluster, 0);
    let sells_on = |workers: usize| {
        eventually("the new view", || (client.shares().len() == workers).then_some(()));
        let before = committed.load(Ordering::Relaxed);
        eventually("commits", || (committed.load(Ordering::Relaxed) > before + 50).then_some(()));
    };
    sells_on(4);

    // The first worker is the one that appends cuts.
    cluster.kill("worker-0").unwrap();
    sells_on(3);

    cluster.freeze("worker-1").unwrap();
    cluster.kill("worker-2").unwrap();
    sells_on(1);

    cluster.thaw("worker-1").unwrap();
    cluster.wipe("worker-0").unwrap();
    cluster.revive("worker-0").unwrap();
    cluster.revive("worker-2").unwrap();
    sells_on(4);

    drop(committed);
    let report = sale.join().unwrap().unwrap();
    assert!(report.passed(), "{report}");
}

#[test]
fn workers_share_memory_within_their_machine_and_only_while_they_are_linked() {
    let (_dir, cluster) =
        start(&["--workers", "4", "--no-restart", "--host", "worker-3=127.0.0.2"]);
    let pids = [0, 1, 2, 3].map(|worker| cluster.pid(&format!("worker-{worker}")).unwrap());
    // Each has its own doorbell, and for each shared link two rings and the peer's doorbell.
    let mappings = |pids: &[u32]| {
        let maps = pids.iter().map(|pid| fs::read_to_string(format!("/proc/{pid}/maps")).unwrap());
        String::from_iter(maps).matches("/memfd:epochwright").count()
    };
    let client = Client::of(&cluster, 0);
    client.commit("first", "wallet/ada/deposit", r#"{"amount": 5}"#);
    eventually("a hub with two spokes", || (mappings(&pids[..3]) == 3 + 4 * 3).then_some(()));
    assert_eq!(mappings(&pids[3..]), 1);

    cluster.kill("worker-0").unwrap();
    eventually("a hub with one spoke", || (mappings(&pids[1..3]) == 2 + 2 * 3).then_some(()));
    client.commit("second", "wallet/ada/deposit", r#"{"amount": 5}"#);
}

#[test]
fn a_worker_that_finds_its_checkpoint_gone_stops_and_says_so() {
    let (dir, mut cluster) = start(&["--workers", "1", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    client.commit("fund", "wallet/ada/deposit", r#"{"amount": 5}"#);
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
    eventually("a checkpoint", || checkpoint().filter(|&epoch| epoch > 0));

    cluster.kill("worker-0").unwrap();
    let store = dir.path().join("store");
    fs::rename(&store, dir.path().join("lost")).unwrap();
    fs::create_dir(&store).unwrap();
    cluster.revive("worker-0").unwrap();

    let log = &cluster.manifest().process("worker-0").unwrap().log_file;
    let has_stopped = |log: &String| log.contains("error: the newest checkpoint cannot be read");
    eventually("the error", || fs::read_to_string(log).ok().filter(has_stopped));
}
