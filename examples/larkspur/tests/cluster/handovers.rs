//! Work that must go on although the owners change several times a second.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_cluster::{ControlLog, ControlRecord, Handover, View};
use epochwright_infra::Cluster;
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
                (due, settling) = (Instant::now() + settling, 2 * settling);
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

fn checkpoint(client: &Client) -> u64 {
    client.get("/v1/status").body["checkpoint_epoch"].as_u64().unwrap()
}

/// Holds have timers and events. The sale has escrow, and deferred calls for its best seats.
#[test]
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
    let epoch = client.call("last", "wallet/ada/deposit", r#"{"amount": 1}"#).position()[0] as u64;
    eventually("a checkpoint", || (checkpoint(&client) >= epoch).then_some(()));
    handovers.await_more(3);
}

#[test]
fn old_ids_and_large_values_come_from_a_store_that_is_slower_than_a_view_lasts() {
    let mut site = Site::start();
    let client = Client::of(&site.cluster, 0);
    let profile = |n: usize| n.to_string().repeat(2000);
    let send = |function: &str, arguments: &dyn Fn(usize) -> Value| {
        let line = |n| json!({"id": format!("{function}-{n:02}"), "entity": "wallet", "key": format!("w{n}"), "function": function, "args": arguments(n)});
        let mut replies =
            client.batch(&String::from_iter((0..40).map(|n| format!("{}\n", line(n)))));
        replies.sort_by_key(|reply| reply["id"].to_string());
        replies
    };
    let write = || send("set_profile", &|n| json!({"profile": profile(n)}));
    let first = write();
    site.deposit_until_saved();
    site.kill_workers();
    site.start_workers();
    site.deposit_until_saved();

    let handovers = Handovers::start(&site.cluster, Duration::from_millis(150));
    handovers.await_more(8);
    site.s3.delay(Some(|_, name| Duration::from_millis(400) * u32::from(name.contains('.'))));
    assert_eq!(write(), first);
    for (n, reply) in send("profile", &|_| json!({})).iter().enumerate() {
        assert!(reply["result"]["profile"] == profile(n), "wallet {n} has another profile");
    }
    handovers.await_more(3);
}
