//! Workers that join and leave on purpose.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use epochwright_infra::Cluster;
use epochwright_local::Role;
use larkspur_bench::{Options, Phase, Workload};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

/// Runs `scale`, and checks everything that must hold when it returns.
fn scale(cluster: &mut Cluster, workers: u16) {
    assert!(cluster.scale(workers).unwrap().wait().unwrap().success());
    let shares = Client::of(cluster, 1).shares_of(workers.into(), cluster);
    assert_eq!((shares.len(), shares.iter().sum::<u64>()), (workers.into(), 1024));
    let manifest = cluster.reread().unwrap().clone();
    assert_eq!(manifest.with_role(Role::Worker).count(), usize::from(workers));
    for worker in manifest.with_role(Role::Worker) {
        assert_eq!(cluster.pid(&worker.name).unwrap(), worker.pid);
    }
}

fn times_logged(cluster: &Cluster, node: &str, words: &str) -> usize {
    let log = std::fs::read_to_string(cluster.dir().join(format!("logs/{node}.log")));
    log.unwrap_or_default().matches(words).count()
}

/// Does `work` during a sale, and then checks every reply of the sale.
fn during_a_sale(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) {
    let mut options = Options::new(cluster.manifest().gateways.clone());
    options.rate = 200;
    options.duration = Duration::from_secs(150);
    let began = Arc::new(std::sync::OnceLock::new());
    let watched = Arc::downgrade(&began);
    let sale = std::thread::spawn(move || {
        larkspur_bench::run(Workload::Sale, &options, move |progress| {
            match (progress.phase, watched.upgrade()) {
                (Phase::Load, Some(began)) => drop(began.set(())),
                (Phase::Load, None) => return ControlFlow::Break(()),
                _ => {}
            }
            ControlFlow::Continue(())
        })
    });
    eventually("the sale", || began.get().copied());
    work(cluster);
    drop(began);
    let report = sale.join().unwrap().unwrap();
    assert!(report.passed(), "{report}");
}

#[test]
fn a_sale_stays_right_while_the_cluster_grows_and_shrinks() {
    let (_dir, mut cluster) = start(&["--workers", "2"]);
    during_a_sale(&mut cluster, |cluster| {
        for workers in [4, 4, 1, 3] {
            scale(cluster, workers);
        }
    });
    assert!(times_logged(&cluster, "worker-3", "preparing a move") > 0);
    for coordinator in ["coordinator-0", "coordinator-1"] {
        assert_eq!(times_logged(&cluster, coordinator, "(Dead)"), 0, "a worker left too soon");
    }
    cluster.stop().unwrap();
}

#[test]
fn a_move_and_a_failover_load_nothing_during_their_pause() {
    let (_dir, mut cluster) = start(&["--workers", "1"]);
    during_a_sale(&mut cluster, |cluster| {
        scale(cluster, 2);
        cluster.kill("worker-1").unwrap();
        for worker in ["worker-1", "worker-0"] {
            let has_swapped = || times_logged(cluster, worker, "partitions=0 promoted=512") > 0;
            eventually("a swap", || has_swapped().then_some(()));
        }
    });
    assert_eq!(times_logged(&cluster, "worker-0", "panicked"), 0);
}

#[test]
fn a_sale_stays_right_when_either_side_of_a_move_crashes() {
    let (_dir, mut cluster) = start(&["--workers", "2"]);
    during_a_sale(&mut cluster, |cluster| {
        // The new size, the worker that takes partitions, and the worker that crashes once the move
        // has begun.
        for (workers, taker, victim) in [
            (3, "worker-2", "worker-2"),
            (4, "worker-3", "worker-0"),
            (3, "worker-1", "worker-3"),
            (2, "worker-1", "worker-1"),
        ] {
            let before = times_logged(cluster, taker, "preparing a move");
            let mut scaling = cluster.scale(workers).unwrap();
            let has_begun = || times_logged(cluster, taker, "preparing a move") > before;
            eventually("a move", || has_begun().then_some(()));
            if cluster.manifest().process(victim).is_err() {
                cluster.reread().unwrap();
            }
            cluster.kill(victim).unwrap();
            assert!(scaling.wait().unwrap().success());
            scale(cluster, workers);
        }
    });
}

#[test]
fn a_leaving_worker_that_fails_is_started_again_if_the_rest_cannot_take_over() {
    let (_dir, mut cluster) = start(&["--workers", "2"]);
    cluster.freeze("worker-0").unwrap();
    let leaving = cluster.pid("worker-1").unwrap();
    let mut scaling = cluster.scale(1).unwrap();
    // It may be started again between two looks.
    eventually("its end", || (cluster.pid("worker-1").ok() != Some(leaving)).then_some(()));
    let client = Client::of(&cluster, 0);
    let has_committed =
        || client.call_once("after", "wallet/ada/get", "").is_some_and(|it| it.status == 200);
    eventually("a commit", || has_committed().then_some(()));

    cluster.thaw("worker-0").unwrap();
    assert!(scaling.wait().unwrap().success());
    assert_eq!(cluster.reread().unwrap().with_role(Role::Worker).count(), 1);
}

#[test]
fn the_last_worker_stops_when_told_to_though_nobody_takes_over() {
    let (_dir, cluster) = start(&["--workers", "1", "--no-restart"]);
    cluster.terminate("worker-0").unwrap();
    eventually("its end", || cluster.pid("worker-0").err());
}

#[test]
fn scaling_replaces_a_worker_that_was_left_dead_and_takes_it_back_if_it_returns() {
    let (_dir, mut cluster) = start(&["--workers", "2", "--no-restart"]);
    let dead = cluster.manifest().process("worker-0").unwrap().command.clone();
    cluster.kill("worker-0").unwrap();
    scale(&mut cluster, 3);
    assert!(cluster.manifest().process("worker-0").is_err());

    let mut revived = std::process::Command::new(&dead[0]).args(&dead[1..]).spawn().unwrap();
    eventually("its return", || cluster.reread().unwrap().process("worker-0").ok().map(drop));
    scale(&mut cluster, 2);
    cluster.stop().unwrap();
    revived.wait().unwrap();
}

#[test]
fn scale_says_so_when_no_cluster_is_running() {
    let dir = tempfile::tempdir().unwrap();
    let mut scale = std::process::Command::new(*LARKSPUR);
    let output = scale.args(["scale", "--workers", "2", "--dir"]).arg(dir.path()).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("no cluster is running"));
}
