//! The flash sale, with every reply checked against a serial model.

use std::ops::ControlFlow;
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

use epochwright_infra::Cluster;
use epochwright_local::Role;
use larkspur_bench::{Options, Phase, Report, Workload};

use crate::client::Client;
use crate::start;

const RATE: u64 = 500;
const SECONDS: u64 = 6;

/// Runs a sale, and `disturb` and `mend` once it is well under way. It lasts for `SECONDS`, and for at least a second
/// after `disturb`.
fn sell(
    cluster: &mut Cluster,
    disturb: impl FnOnce(&mut Cluster),
    mend: impl FnOnce(&mut Cluster),
) -> Report {
    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = RATE;
    options.duration = Duration::from_secs(4 * SECONDS);
    // Calls wait for a restart, and a small machine takes its time over Ceph.
    options.give_up_after = Duration::from_secs(300);

    let (under_way, reached) = mpsc::sync_channel(1);
    let (done, is_done) = mpsc::channel();
    let sale = std::thread::spawn(move || {
        let mut end = Duration::MAX;
        larkspur_bench::run(Workload::Sale, &options, move |progress| {
            if progress.phase == Phase::Load && progress.committed >= RATE * SECONDS / 6 {
                let _ = under_way.try_send(());
                if is_done.try_recv().is_ok() {
                    let later = progress.elapsed + Duration::from_secs(1);
                    end = later.max(Duration::from_secs(SECONDS));
                }
                if progress.elapsed >= end
                    && progress.committed + progress.aborted >= RATE * SECONDS
                {
                    return ControlFlow::Break(());
                }
            }
            ControlFlow::Continue(())
        })
    });
    let disturbed = reached.recv().map(|()| {
        disturb(cluster);
        let _ = done.send(());
        mend(cluster);
    });
    let report = sale.join().unwrap().unwrap();
    println!("{report}");
    assert!(report.passed() && disturbed.is_ok(), "{report}");
    report
}

/// Kills every process in mid-sale, loses the workers' disks, and starts `workers` new ones.
fn sell_through_a_crash(cluster: &mut Cluster, workers: usize) {
    let calls = [
        ("fund", "wallet/ada/deposit", r#"{"amount": 5}"#),
        ("overdraw", "wallet/ada/transfer", r#"{"to": "bo", "amount": 6}"#),
    ];
    let client = Client::of(cluster, 0);
    let send = |tag| calls.map(|(id, path, args)| client.call(&format!("{id}-{tag}"), path, args));
    let early = send("early");
    assert_eq!(early.each_ref().map(|reply| reply.status), [200, 409]);

    let mut crash = None;
    let kill = |cluster: &mut Cluster| {
        let late = send("late");
        cluster.kill_everything().unwrap();
        crash = Some((SystemTime::now(), late));
    };
    let report = sell(cluster, kill, |cluster| {
        for worker in cluster.manifest().with_role(Role::Worker) {
            cluster.wipe(&worker.name).unwrap();
        }
        cluster.start_again(&["--workers", &workers.to_string()]).unwrap();
    });
    let (killed, late) = crash.unwrap();
    assert!(report.resumed_after(killed).is_some(), "the sale was over before the crash");
    assert_eq!(client.shares_of(workers, cluster).len(), workers);
    assert_eq!((send("early"), send("late")), (early, late));
    assert_eq!(client.commit("read", "wallet/ada/get", "")["balance"], 4);
}

#[test]
fn on_the_embedded_log_and_store() {
    let (_dir, mut cluster) = start(&["--workers", "3"]);
    sell(&mut cluster, |_| {}, |_| {});
    cluster.stop().unwrap();
}

/// Only lower bounds are asserted, so a slow machine cannot fail this.
#[test]
fn a_delay_on_each_step_shows_in_the_breakdown() {
    let (_dir, cluster) = start(&["--workers", "3", "--step-delay", "10ms"]);
    let mut options = Options::new(cluster.manifest().gateways.clone());
    (options.rate, options.duration) = (RATE, Duration::from_secs(2));
    let report = larkspur_bench::run(Workload::AllBuy, &options, |_| ControlFlow::Continue(()));
    let report = report.unwrap();
    assert!(report.passed(), "{report}");

    let breakdown = report.breakdown.as_ref().unwrap();
    let stage = |name| breakdown.stages.iter().find(|stage| stage.name == name).unwrap();
    for name in ["gateway", "input_append", "epoch_wait", "cut_append", "reply"] {
        assert!(stage(name).mean_ms > 0.0, "{name}: {report}");
    }
    for name in ["step_2", "step_3"] {
        assert!(stage(name).mean_ms > 4.0, "{name}: {report}");
    }
    assert!(breakdown.stages.iter().any(|stage| !stage.stragglers.is_empty()), "{report}");
    assert!(!breakdown.epochs.as_ref().unwrap().by_steps.is_empty(), "{report}");
}

#[test]
fn on_the_embedded_log_and_store_through_a_crash_of_everything() {
    let (_dir, mut cluster) = start(&["--workers", "3"]);
    sell_through_a_crash(&mut cluster, 5);
}

#[test]
#[ignore = "slow: runs Ceph"]
fn on_replicas_and_ceph_and_then_through_a_crash_of_everything() {
    let (_dir, mut cluster) = start(&["--replicated", "--workers", "8", "--no-restart"]);
    let replicas = [Role::Log, Role::Store].map(|role| cluster.manifest().with_role(role).count());
    assert_eq!(replicas, [3, 3]);
    sell(&mut cluster, |_| {}, |_| {});

    // These may still be catching up at the crash, and `up` is not ready without all replicas.
    for name in ["log-0", "store-0", "store-monitor-0", "store-gateway-0"] {
        cluster.kill(name).unwrap();
        cluster.wipe(name).unwrap();
        cluster.revive(name).unwrap();
    }
    sell_through_a_crash(&mut cluster, 5);
    cluster.stop().unwrap();
}

#[test]
#[ignore = "slow: runs Ceph"]
fn on_replicas_and_ceph_through_a_killed_sidecar_a_lost_disk_and_a_crash_of_everything() {
    let (_dir, mut cluster) = start(&["--replicated", "--workers", "2", "--no-restart"]);
    let kill = |cluster: &mut Cluster| cluster.kill_sidecar("store-1").unwrap();
    sell(&mut cluster, kill, |cluster| {
        let deadline = Instant::now() + Duration::from_secs(30);
        while cluster.pid("store-1").is_ok() {
            assert!(Instant::now() < deadline, "the daemon outlived its sidecar");
            std::thread::sleep(Duration::from_millis(20));
        }
        cluster.revive("store-1").unwrap();
    });
    cluster.pid("store-1").unwrap();

    cluster.kill("log-0").unwrap();
    cluster.wipe("log-0").unwrap();
    cluster.revive("log-0").unwrap();
    sell_through_a_crash(&mut cluster, 5);
    cluster.stop().unwrap();
}
