//! Outputs that reach the followers straight from the workers.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::piece;
use epochwright_log::{CutName, Log, Offset, Part, Stage, Stream, detach};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::bad_machine::eventually;
use crate::conformance::noise;
use crate::replicas::Replicas;

/// The size of each machine's outputs. The second is too small for a copy.
const OUTPUTS: [usize; 3] = [20_000, 100, 40_000];

/// What was confirmed, and where: a cut's attachment, or a piece.
type Confirmed = Arc<Mutex<Vec<(Stream, Offset, Bytes)>>>;

/// Machines that send parts and pieces without end.
struct Machines {
    log: Arc<dyn Log>,
    confirmed: Confirmed,
    task: JoinHandle<()>,
}

fn parts(view: u64) -> Vec<Part> {
    let part = |(number, bytes)| Part {
        cut: CutName { view, epoch: 1 },
        number,
        count: OUTPUTS.len() as u16,
        record: "label".into(),
        attachment: vec![noise(bytes / 2), noise(bytes / 2)],
        ..Part::default()
    };
    (0..).zip(OUTPUTS).map(part).collect()
}

/// Each view has one cut. Parts are repeated, and the last of every fifth view comes after the next view's.
async fn send(machines: Vec<Arc<dyn Log>>, confirmed: Confirmed) {
    let mut late = None;
    for view in 1.. {
        let (mut parts, piece) = (parts(view), piece::encode(&noise(30_000)));
        let whole = Vec::from_iter(parts.iter().flat_map(|it| it.attachment.clone())).concat();
        let evicted = std::mem::replace(&mut late, parts.pop_if(|_| view % 5 == 0));
        let sent = [parts[0].clone()].into_iter().chain(parts).chain(evicted);
        let sent = sent.map(|it| machines[usize::from(it.number)].append_part(it, Offset::MAX));
        let (outcomes, stored) =
            tokio::join!(join_all(sent), machines[1].append(Stream::Shard(0), piece.clone()));
        let cuts = outcomes.into_iter().flatten().flat_map(|it| it.stored);
        confirmed.lock().extend(cuts.map(|(_, at)| (Stream::Control, at, whole.clone().into())));
        confirmed.lock().extend(stored.map(|at| (Stream::Shard(0), at, piece)));
        sleep(Duration::from_millis(10)).await;
    }
}

impl Machines {
    async fn start(replicas: &Replicas) -> Machines {
        let machines = join_all(OUTPUTS.map(|_| replicas.client())).await;
        let (log, confirmed) = (machines[0].clone(), Confirmed::default());
        Machines { log, task: tokio::spawn(send(machines, confirmed.clone())), confirmed }
    }

    async fn await_cuts(&self) {
        let cuts = || self.confirmed.lock().iter().filter(|it| it.0 == Stream::Control).count();
        let before = cuts();
        eventually("more cuts", async || cuts() > before + 2).await;
    }

    async fn check(self) {
        self.await_cuts().await;
        self.task.abort();
        let confirmed = std::mem::take(&mut *self.confirmed.lock());
        for (stream, records) in [
            (Stream::Control, self.log.read_whole(0)),
            (Stream::Shard(0), self.log.read(Stream::Shard(0), 0)),
        ] {
            let confirmed = Vec::from_iter(confirmed.iter().filter(|it| it.0 == stream));
            let count = confirmed.iter().map(|it| it.1 as usize + 1).max().unwrap();
            let records = timeout(Duration::from_secs(60), records.take(count).try_collect());
            let records: Vec<_> = records.await.expect("all confirmed records").unwrap();
            for (_, offset, bytes) in confirmed {
                let (record, attachment) = detach(&records[*offset as usize].bytes);
                let stored = if stream == Stream::Control { attachment } else { record };
                assert!(stored == bytes, "{stream} has another record at {offset}");
            }
        }
    }
}

/// Waits until so many followers have passed through `stage` anew.
async fn await_stage(log: &dyn Log, stage: Stage, followers: usize) {
    let passes = || {
        Vec::from_iter(log.replicas().iter().map(|it| it.stages.get(&stage).map_or(0, |it| it.0)))
    };
    let before = passes();
    eventually(stage.name(), async || {
        passes().iter().zip(&before).filter(|(now, then)| now > then).count() >= followers
    })
    .await;
}

#[tokio::test]
async fn what_followers_have_restored_outlasts_leaders_and_power_cuts() {
    let mut replicas = Replicas::stopped();
    for number in 0..3 {
        replicas.set(number, "write-cache", true);
        replicas.run(number);
    }
    let machines = Machines::start(&replicas).await;
    for fault in ["stop", "freeze", "lost disk", "power cut"] {
        await_stage(&*machines.log, Stage::CopyWait, 2).await;
        let [leader, ..] = replicas.await_health().await;
        match fault {
            "stop" => {
                replicas.signal(leader, SIGTERM);
                replicas.servers[leader].take().unwrap().wait().await.unwrap();
            }
            "freeze" => {
                replicas.signal(leader, SIGSTOP);
                machines.await_cuts().await;
                replicas.signal(leader, SIGCONT);
            }
            "lost disk" => replicas.lose_disk(leader).await,
            _ => {
                for number in 0..3 {
                    replicas.switch_off(number).await;
                }
            }
        }
        for number in 0..3 {
            if replicas.servers[number].is_none() {
                replicas.run(number);
            }
        }
        machines.await_cuts().await;
        replicas.await_health().await;
    }
    machines.check().await;
}

#[tokio::test]
async fn the_leader_makes_up_for_lost_copies() {
    let mut replicas = Replicas::start().await;
    let machines = Machines::start(&replicas).await;
    // A busy machine may change the leader, which must not stay deaf.
    eventually("cuts although both followers miss their copies", async || {
        await_stage(&*machines.log, Stage::CopyWait, 2).await;
        let [_, followers @ ..] = replicas.await_health().await;
        followers.iter().for_each(|&it| replicas.set(it, "deaf", true));
        let go_on = async {
            await_stage(&*machines.log, Stage::CopyMiss, 2).await;
            machines.await_cuts().await;
        };
        let has_gone_on = timeout(Duration::from_secs(10), go_on).await.is_ok();
        followers.iter().for_each(|&it| replicas.set(it, "deaf", false));
        has_gone_on
    })
    .await;
    await_stage(&*machines.log, Stage::CopyWait, 2).await;
    let [leader, ..] = replicas.await_health().await;
    replicas.lose_disk(leader).await;
    machines.check().await;
}

#[tokio::test]
async fn a_copy_confirms_nothing_until_a_follower_has_synced_its_cut() {
    let replicas = Replicas::start().await;
    let machines = Machines::start(&replicas).await;
    await_stage(&*machines.log, Stage::CopyWait, 2).await;
    machines.task.abort();
    let [_, followers @ ..] = replicas.await_health().await;
    followers.iter().for_each(|&it| replicas.set(it, "hung-sync", true));
    let parts = parts(u64::MAX).into_iter().map(|it| machines.log.append_part(it, Offset::MAX));
    let outcomes = timeout(Duration::from_millis(500), try_join_all(parts)).await;
    assert!(!outcomes.is_ok_and(|it| it.is_ok_and(|it| it.iter().any(|it| !it.stored.is_empty()))));
}
