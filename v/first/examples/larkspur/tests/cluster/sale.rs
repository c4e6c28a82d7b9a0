//! The flash sale, with every reply checked against a serial model.

use std::ops::ControlFlow;
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use epochwright_bench::{Options, Phase, Report, Workload};
use epochwright_local::{Cluster, Role};

use crate::client::Client;
use crate::start;

const RATE: u64 = 500;
const SECONDS: u64 = 6;

/// Runs a sale, and `disturb` once it is well under way.
fn sell(cluster: &mut Cluster, disturb: impl FnOnce(&mut Cluster)) -> Report {
    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = RATE;
    options.duration = Duration::from_secs(SECONDS);
    // Calls wait for a restart, and a small machine takes its time over Kafka and Ceph.
    options.patience = Duration::from_secs(300);

    let (under_way, reached) = mpsc::sync_channel(1);
    let sale = std::thread::spawn(move || {
        epochwright_bench::run(Workload::Sale, &options, move |progress| {
            if progress.phase == Phase::Load && progress.committed >= RATE * SECONDS / 6 {
                let _ = under_way.try_send(());
            }
            ControlFlow::Continue(())
        })
    });
    let disturbed = reached.recv().map(|()| disturb(cluster));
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
    let report = sell(cluster, |cluster| {
        let late = send("late");
        cluster.kill_everything().unwrap();
        crash = Some((SystemTime::now(), late));
        for worker in cluster.manifest().with_role(Role::Worker) {
            cluster.wipe(&worker.name).unwrap();
        }
        cluster.start_again(&["--workers", &workers.to_string()]).unwrap();
    });
    let (killed, late) = crash.unwrap();
    assert!(report.resumed_after(killed).is_some(), "the sale was over before the crash");
    assert_eq!(client.shares().len(), workers);
    assert_eq!((send("early"), send("late")), (early, late));
    assert_eq!(client.commit("read", "wallet/ada/get", "")["balance"], 4);
}

#[test]
fn on_the_embedded_log_and_store() {
    let (_dir, mut cluster) = start(&["--workers", "3"]);
    sell(&mut cluster, |_| {});
    cluster.stop().unwrap();
}

#[test]
fn on_the_embedded_log_and_store_through_a_crash_of_everything() {
    let (_dir, mut cluster) = start(&["--workers", "3"]);
    sell_through_a_crash(&mut cluster, 5);
}

#[test]
#[ignore = "slow: runs Kafka and Ceph"]
fn on_kafka_and_ceph_and_then_through_a_crash_of_everything() {
    let (_dir, mut cluster) = start(&["--replicated", "--workers", "8"]);
    let replicas = [Role::Log, Role::Store].map(|role| cluster.manifest().with_role(role).count());
    assert_eq!(replicas, [3, 3]);
    sell(&mut cluster, |_| {});
    sell_through_a_crash(&mut cluster, 5);
    cluster.stop().unwrap();
}
