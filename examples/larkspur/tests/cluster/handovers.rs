//! Work that must go on although the owners change several times a second.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_cluster::{ControlLog, ControlRecord, Handover, View};
use epochwright_infra::Cluster;
use epochwright_local::Role;
use epochwright_log::{LogAddress, Stream};
use futures::StreamExt;
use larkspur_bench::{Options, Workload};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::client::{Client, eventually};
use crate::slow_store::Site;
use crate::start;

/// Hands over for as long as it lives. Each view gets `gap`, and at least one cut.
struct Handovers {
    /// Those that have had a cut.
    count: Arc<AtomicU64>,
    _runtime: Runtime,
}

impl Handovers {
    fn start(cluster: &Cluster, gap: Duration) -> Self {
        let worker = cluster.manifest().process("worker-0").unwrap();
        let (runtime, count) = (Runtime::new().unwrap(), Arc::<AtomicU64>::default());
        runtime.spawn(hand_over(
            worker.option("--log").unwrap().parse().unwrap(),
            gap,
            count.clone(),
        ));
        Self { count, _runtime: runtime }
    }

    fn await_more(&self, more: u64) {
        let wanted = self.count.load(Relaxed) + more;
        eventually("handovers", || (self.count.load(Relaxed) >= wanted).then_some(()));
    }
}

async fn hand_over(address: LogAddress, gap: Duration, count: Arc<AtomicU64>) {
    let log = epochwright_log::connect(&address).await.unwrap();
    let (mut due, mut ended, mut settling) = (Instant::now(), 0, Duration::from_millis(500));
    let mut settled = 0;
    // A reader that falls behind a trim begins again.
    loop {
        let Ok(bounds) = log.bounds(Stream::Control).await else { continue };
        let (mut control, mut records) =
            (ControlLog::default(), log.read(Stream::Control, bounds.start));
        while let Some(Ok(record)) = records.next().await {
            control.accept(record.offset, &ControlRecord::decode(&record.bytes).unwrap());
            let (view, Some((home, cut))) =
                (control.view_number(), control.home().zip(control.last_cut()))
            else {
                continue;
            };
            // A home view loads its standbys after its first checkpoint. Too early a handover brings another.
            if !control.has_saved_home() {
                continue;
            }
            if std::mem::replace(&mut settled, home.number) != home.number {
                (due, settling) =
                    (Instant::now() + settling, (2 * settling).min(Duration::from_secs(4)));
            }
            if record.offset >= bounds.end
                && cut.view == view
                && view > ended
                && Instant::now() >= due
            {
                count.fetch_add(control.is_handed_over().into(), Relaxed);
                let handover = ControlRecord::Handover(without_one(home, view + 1));
                if log.append(Stream::Control, handover.encode().into()).await.is_ok() {
                    (due, ended) = (Instant::now() + gap, view);
                }
            }
        }
    }
}

/// The members take turns at leaving their partitions to their standbys.
fn without_one(home: &View, number: u64) -> Handover {
    let resting = (number % home.members.len() as u64) as u16;
    let owner = |id| home.holders(id).find(|it| *it != resting).unwrap_or(resting);
    Handover { number, owners: home.partitions().map(owner).collect(), reason: "a test".into() }
}

fn await_checkpoint(client: &Client, id: &str) {
    let epoch = client.call(id, "wallet/ada/deposit", r#"{"amount": 1}"#).position()[0] as u64;
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
    eventually("a checkpoint", || checkpoint().filter(|it| *it >= epoch));
}

/// Calls forty wallets, with IDs that begin with `name`.
fn send(
    client: &Client,
    name: &str,
    function: &str,
    arguments: impl Fn(usize) -> Value,
) -> Vec<Value> {
    let line = |n| {
        let (id, key, args) = (format!("{name}-{n:02}"), format!("w{n}"), arguments(n));
        json!({"id": id, "entity": "wallet", "key": key, "function": function, "args": args})
    };
    let mut replies = client.batch(&String::from_iter((0..40).map(|n| format!("{}\n", line(n)))));
    replies.sort_by_key(|reply| reply["id"].to_string());
    replies
}

fn profile(round: usize, wallet: usize) -> String {
    format!("{round}-{wallet} ").repeat(1000)
}

fn write_profiles(client: &Client, round: usize) -> Vec<Value> {
    send(
        client,
        &format!("write-{round}"),
        "set_profile",
        |n| json!({"profile": profile(round, n)}),
    )
}

fn check_profiles(client: &Client, round: usize, turn: usize) {
    let replies = send(client, &format!("read-{round}-{turn}"), "profile", |_| json!({}));
    for (n, reply) in replies.iter().enumerate() {
        assert!(reply["result"]["profile"] == profile(round, n), "wallet {n} has another profile");
    }
}

/// Holds have timers and events. The sale has escrow, and deferred calls for its best seats.
#[test]
#[ignore = "slow: runs Ceph"]
fn calls_reads_timers_events_and_checkpoints_go_on() {
    let (_dir, cluster) = start(&["--workers", "3", "--replicated"]);
    let client = Client::of(&cluster, 0);
    let handovers = Handovers::start(&cluster, Duration::from_millis(200));
    handovers.await_more(3);
    for workload in [Workload::Hold, Workload::Sale, Workload::BestAvailable] {
        let mut options = Options::new(cluster.manifest().gateways.clone());
        (options.rate, options.read_rate, options.duration) = (600, 100, Duration::from_secs(3));
        (options.scale.hold_seconds, options.seed) = (1, None);
        let report =
            larkspur_bench::run(workload, &options, |_| ControlFlow::Continue(())).unwrap();
        assert!(report.passed(), "{report}");
    }
    await_checkpoint(&client, "last");
    handovers.await_more(3);
}

#[test]
fn old_ids_and_large_values_come_from_a_store_that_is_slower_than_a_view_lasts() {
    let mut site = Site::start();
    let client = Client::of(&site.cluster, 0);
    let write = || write_profiles(&client, 0);
    let first = write();
    site.deposit_until_saved();
    site.kill_workers();
    site.start_workers();
    site.deposit_until_saved();

    let handovers = Handovers::start(&site.cluster, Duration::from_millis(150));
    handovers.await_more(8);
    site.s3.delay(Some(|_, name| Duration::from_millis(400) * u32::from(name.contains('.'))));
    assert_eq!(write(), first);
    check_profiles(&client, 0, 0);
    handovers.await_more(3);
}

#[test]
fn after_a_restart_heirs_find_cold_values_without_reading_an_index() {
    let mut site = Site::start();
    let (client, rounds) = (Client::of(&site.cluster, 0), 0..10);
    let send = |round: usize, function: &str, arguments: fn(usize, usize) -> Value| {
        let lines = (0..40).map(|n| {
            let (id, key) = (format!("{function}-{round}-{n}"), format!("w{round}-{n}"));
            let args = arguments(round, n);
            let call = json!({"id": id, "entity": "wallet", "key": key, "function": function, "args": args});
            format!("{call}\n")
        });
        let replies = client.batch(&String::from_iter(lines));
        assert!(replies.iter().all(|it| it["outcome"] == "committed"), "{replies:?}");
    };
    for round in rounds.clone() {
        send(round, "set_profile", |round, n| json!({"profile": profile(round, n)}));
    }
    site.deposit_until_saved();
    site.kill_workers();
    site.start_workers();
    site.deposit_until_saved();

    // Nearly every wallet has a segment to itself, whose index is shorter than any value. On a busy machine
    // the hints may be late, or a worker may be evicted and load again, so it tries other wallets then.
    let handovers = Handovers::start(&site.cluster, Duration::from_millis(200));
    let reads_only_values = |round| {
        site.deposit_until_saved();
        handovers.await_more(2);
        site.s3.take_ranges();
        send(round, "profile", |_, _| json!({}));
        let ranges = site.s3.take_ranges();
        ranges.len() >= 20 && ranges.iter().all(|bytes| *bytes > 100)
    };
    assert!(rounds.into_iter().any(reads_only_values));
}

#[test]
fn heirs_have_the_large_values_that_were_written() {
    let (_dir, cluster) = start(&["--workers", "3"]);
    let (client, mut rounds) = (Client::of(&cluster, 0), 0..);
    let fetched = || {
        let pages = cluster.manifest().with_role(Role::Worker).map(|worker| {
            let url = format!("http://{}/metrics", worker.option("--metrics-listen").unwrap());
            eventually("metrics", || epochwright_infra::get(&url, Duration::from_secs(10)).ok())
        });
        let is_count = |it: &&str| it.starts_with("epochwright_worker_values_fetched_bytes_total");
        Vec::from_iter(pages.map(|page| page.lines().find(is_count).unwrap().to_owned()))
    };
    let handovers = Handovers::start(&cluster, Duration::from_millis(200));
    handovers.await_more(3);
    // On a busy machine a worker may be evicted meanwhile, and then loads its partitions without values.
    eventually("a round without a fetch", || {
        let (round, before) = (rounds.next().unwrap(), fetched());
        write_profiles(&client, round);
        await_checkpoint(&client, &format!("saved-{round}"));
        for turn in 0..3 {
            handovers.await_more(1);
            check_profiles(&client, round, turn);
        }
        (fetched() == before).then_some(())
    });
}
