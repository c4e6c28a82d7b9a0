//! A zone is lost in mid-sale, with its replica of the log and its coordinator, while the store hangs.
//!
//! Both faults stay until commits have resumed. So a failover that needs the store fails these tests on any machine.

use std::ops::ControlFlow;
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant, SystemTime};

use epochwright_infra::{Cluster, get};
use epochwright_local::{Role, processes, wait_until};
use larkspur_bench::{Options, Phase, Report, Workload};
use serde_json::Value;

use crate::client::{Client, eventually};
use crate::start;

const WORKERS: usize = 6;
const RATE: u64 = 1000;
/// Less than the time after which a cluster without a store takes no more calls.
const PATIENCE: Duration = Duration::from_secs(15);

/// A node's zone follows from the number in its name.
fn zone_of(node: &str) -> usize {
    node.rsplit_once('-').unwrap().1.parse::<usize>().unwrap() % 3
}

/// Starts the workers again, each on a machine of its own.
fn spread_over_zones(cluster: &Cluster) -> Vec<Child> {
    let workers = || cluster.manifest().with_role(Role::Worker).cloned();
    workers().for_each(|worker| cluster.kill(&worker.name).unwrap());
    let spread = workers().map(|mut worker| {
        let place =
            [format!("--zone={}", zone_of(&worker.name)), format!("--machine={}", worker.name)];
        worker.command.extend(place);
        worker.spawn().unwrap()
    });
    spread.collect()
}

fn members(cluster: &Cluster) -> Vec<String> {
    let status = Client::of(cluster, 0).get("/v1/status").body;
    status["workers"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["name"].as_str().unwrap().into())
        .collect()
}

/// One value for each worker.
fn gauge(cluster: &Cluster, name: &str) -> Option<Vec<f64>> {
    let start = format!("epochwright_worker_{name} ");
    let values = cluster.manifest().with_role(Role::Worker).map(|worker| {
        let metrics = get(worker.metrics.as_ref()?, Duration::from_secs(1)).ok()?;
        metrics.lines().find_map(|it| it.strip_prefix(&start))?.parse().ok()
    });
    values.collect()
}

fn await_standbys(cluster: &Cluster) {
    eventually("all standbys", || {
        let shares = Client::of(cluster, 0).shares();
        let ready = gauge(cluster, "standbys_ready")?.iter().sum::<f64>() as u64;
        (shares.len() == WORKERS && ready == shares.iter().sum::<u64>()).then_some(())
    });
}

/// Stops a worker for two thirds of the time, until `watch` returns.
fn while_slow<T: Send>(pid: u32, watch: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let watch = scope.spawn(watch);
        while !watch.is_finished() {
            for (signal, millis) in [("SIGSTOP", 12), ("SIGCONT", 6)] {
                processes::signal(pid, signal.parse().unwrap());
                sleep(Duration::from_millis(millis));
            }
        }
        watch.join().unwrap()
    })
}

/// Slows a worker until it has handed its partitions over. A busy host can prolong one stop until the worker is
/// evicted as silent, and it is then slowed again once it is back.
fn hand_over(cluster: &Cluster, worker: &str) {
    let has_left = || {
        let status = Client::of(cluster, 0).get("/v1/status").body;
        let lists =
            |key: &str| status[key].as_array().unwrap().iter().any(|it| it["name"] == worker);
        (!lists("workers")).then(|| lists("members"))
    };
    eventually("a handover", || {
        let pid = cluster.pid(worker).unwrap();
        if while_slow(pid, || eventually("the slow worker to leave the steps", has_left)) {
            return Some(());
        }
        await_standbys(cluster);
        None
    });
}

/// A sale that goes on until it is finished.
struct Sale {
    committed: Arc<AtomicU64>,
    is_over: Arc<AtomicBool>,
    thread: JoinHandle<Report>,
}

impl Sale {
    /// Returns after the set-up, which takes as long as the machine needs, and gives up by itself.
    fn start(cluster: &Cluster) -> Self {
        let (committed, is_over) = (Arc::<AtomicU64>::default(), Arc::<AtomicBool>::default());
        let thread = thread::spawn({
            let (committed, is_over) = (committed.clone(), is_over.clone());
            let mut options = Options::new(cluster.manifest().gateways.clone());
            (options.rate, options.duration) = (RATE, Duration::from_secs(600));
            options.scale.fans = Some(20_000);
            move || {
                let report = larkspur_bench::run(Workload::Sale, &options, move |progress| {
                    if progress.phase == Phase::Load {
                        committed.store(progress.committed, Relaxed);
                    }
                    if is_over.load(Relaxed) {
                        ControlFlow::Break(())
                    } else {
                        ControlFlow::Continue(())
                    }
                });
                report.unwrap()
            }
        });
        while committed.load(Relaxed) == 0 && !thread.is_finished() {
            sleep(Duration::from_millis(50));
        }
        Self { committed, is_over, thread }
    }

    fn sells(&self, tickets: u64, timeout: Duration) -> bool {
        let goal = self.committed.load(Relaxed) + tickets;
        wait_until(timeout, || self.committed.load(Relaxed) >= goal)
    }

    fn finish(self) -> Report {
        self.is_over.store(true, Relaxed);
        self.thread.join().unwrap()
    }
}

/// Loses each zone in turn, and so the log's leader and the writer of cuts too. The store hangs from the moment
/// at which `prepare` returns.
fn lose_each_zone(prepare: impl Fn(&Cluster, usize)) {
    let workers = WORKERS.to_string();
    let (_dir, mut cluster) = start(&["--replicated", "--no-restart", "--workers", &workers]);
    let workers = spread_over_zones(&cluster);
    let sale = Sale::start(&cluster);

    let outages = [0, 1, 2].map(|zone| {
        assert!(sale.sells(RATE, 6 * PATIENCE), "the sale is not under way");
        eventually("all replicas", || cluster.replicas_caught_up().then_some(()));
        await_standbys(&cluster);
        let began = Instant::now();
        let lost = cluster.manifest().processes.iter().filter(|node| match node.role {
            Role::Worker | Role::Coordinator | Role::Log => zone_of(&node.name) == zone,
            _ => node.name.starts_with("store-gateway"),
        });
        let lost = Vec::from_iter(lost.map(|node| cluster.pid(&node.name).unwrap()));
        let signal =
            |name: &str| lost.iter().for_each(|it| processes::signal(*it, name.parse().unwrap()));
        prepare(&cluster, zone);
        println!("zone {zone} is lost after {:?}", began.elapsed());
        let from = SystemTime::now();
        signal("SIGSTOP");
        assert!(sale.sells(3 * RATE, PATIENCE), "without zone {zone}, commits wait for the store");
        let to = SystemTime::now();
        signal("SIGCONT");
        (from, to)
    });
    let report = sale.finish();
    println!(
        "{report}\npauses: {:?}",
        outages.map(|(from, to)| report.longest_gap_between(from, to))
    );
    assert!(report.passed(), "{report}");
    cluster.kill_everything().unwrap();
    workers.into_iter().for_each(|mut worker| _ = worker.wait());
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_settled_cluster_sells_without_a_zone_and_the_store() {
    lose_each_zone(|_, _| {});
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_cluster_sells_without_a_zone_and_the_store_just_after_a_handover() {
    lose_each_zone(|cluster, zone| hand_over(cluster, &format!("worker-{}", zone + 1)));
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_cluster_sells_without_the_store_if_a_zone_goes_in_two_views_after_a_handover() {
    lose_each_zone(|cluster, zone| {
        hand_over(cluster, &format!("worker-{}", zone + 1));
        let first = format!("worker-{zone}");
        for node in &cluster.manifest().processes {
            if node.name == first || node.name.starts_with("store-gateway") {
                processes::signal(cluster.pid(&node.name).unwrap(), "SIGSTOP".parse().unwrap());
            }
        }
        eventually("the first view", || (!members(cluster).contains(&first)).then_some(()));
    });
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_cluster_sells_without_a_zone_and_the_store_just_after_an_eviction() {
    lose_each_zone(|cluster, zone| {
        let worker = format!("worker-{}", zone + 1);
        let signal = |node: &str, name: &str| {
            processes::signal(cluster.pid(node).unwrap(), name.parse().unwrap())
        };
        for node in &cluster.manifest().processes {
            if node.name == worker || node.name.starts_with("store-gateway") {
                signal(&node.name, "SIGSTOP");
            }
        }
        eventually("the eviction", || (!members(cluster).contains(&worker)).then_some(()));
        signal(&worker, "SIGCONT");
    });
}

#[test]
#[ignore = "slow: nine machines"]
fn a_team_sells_and_takes_checkpoints_without_its_slow_machine() {
    // Teams need nine machines, and a busy host can get some evicted.
    let (_dir, mut cluster) = start(&["--no-restart", "--workers", "12"]);
    let tell_coordinators = |signal: &str| {
        for node in cluster.manifest().with_role(Role::Coordinator) {
            processes::signal(cluster.pid(&node.name).unwrap(), signal.parse().unwrap());
        }
    };
    // A view for each kill would have input screened, and there are no handovers meanwhile.
    tell_coordinators("SIGSTOP");
    let mut workers = spread_over_zones(&cluster);
    tell_coordinators("SIGCONT");
    let (sale, status) = (Sale::start(&cluster), || Client::of(&cluster, 0).get("/v1/status").body);
    let stands_by = |worker: &str| {
        let status = status();
        let is_idle = |it: &Value| it["name"] == worker && it["partitions"] == 0;
        let is_member = status["members"].as_array()?.iter().any(is_idle);
        (is_member && status["handover"].is_string()).then(|| status["epoch"].as_u64())?
    };
    let mut slow = String::new();
    for _ in 0..3 {
        eventually("three copies", || {
            let ready = gauge(&cluster, "standbys_ready")?.iter().sum::<f64>();
            let has_teams = status()["members"].as_array()?.len() >= 9;
            (has_teams && ready >= 2.0 * status()["partitions"].as_f64()?).then_some(())
        });
        slow = members(&cluster).remove(0);
        // It also wrote the cuts. Every checkpoint still needs its part.
        while_slow(cluster.pid(&slow).unwrap(), || {
            let epoch = eventually("a handover", || stands_by(&slow));
            let has_saved = || status()["checkpoint_epoch"].as_u64() > Some(epoch);
            eventually("a later checkpoint", || stands_by(&slow).filter(|_| has_saved()));
        });
        assert!(sale.sells(RATE, PATIENCE), "commits have stopped");
    }
    // No memory is left of what the standbys have stored.
    println!("restarting all workers, just after {slow} stood by");
    workers.extend(spread_over_zones(&cluster));
    assert!(sale.sells(RATE, 4 * PATIENCE), "the cluster has not recovered");
    let report = sale.finish();
    assert!(report.passed(), "{report}");
    cluster.kill_everything().unwrap();
    workers.into_iter().for_each(|mut worker| _ = worker.wait());
}
