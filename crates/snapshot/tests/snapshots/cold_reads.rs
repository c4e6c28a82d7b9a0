//! What cold reads cost the store after handovers, and what they cost checkpoints when it is busy.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Absent, Changes, Placement, ReplyLookup};
use epochwright_snapshot::{
    Error, HintAnswer, HintRequest, InlineSpawner, Listed, ObjectStore, Part, Reader, Snapshots,
    Tuning, Writer,
};
use futures::executor::block_on;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, NO_PARITY, retry};
use crate::unreliable::CallOutcome;
use crate::values::{absent, key};

/// As many as a partition of the whole sale has. Each holds one value.
const SEGMENTS: u32 = 200;

fn value(entity: u32) -> Vec<u8> {
    entity.to_le_bytes().repeat(100)
}

fn wanted(entity: u32) -> Absent {
    absent(entity, &value(entity))
}

fn add_segment(cluster: &mut Cluster, entity: u32) {
    cluster.write(0, key("f", entity), Some(value(entity)));
    cluster.checkpoint();
}

fn loaded() -> Cluster {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
    (0..SEGMENTS).for_each(|entity| add_segment(&mut cluster, entity));
    cluster
}

fn newest(cluster: &Cluster) -> epochwright_cluster::Checkpoint {
    cluster.announced.last().unwrap().clone()
}

/// A reader in another process than the one that wrote the values.
fn heir(cluster: &Cluster) -> Reader {
    let snapshots = Snapshots::new(cluster.store.clone(), Arc::new(InlineSpawner), NO_PARITY);
    snapshots.reader_from(newest(cluster), vec![0])
}

/// The successful requests that it takes to read these values.
fn requests(cluster: &Cluster, reader: &Reader, entities: impl IntoIterator<Item = u32>) -> u64 {
    let before = cluster.store.traffic.lock().gets;
    for wanted in entities.into_iter().map(wanted) {
        assert!(wanted.matches(&retry(|| reader.fetch_value(&wanted, false)).unwrap()[0]));
    }
    cluster.store.traffic.lock().gets - before
}

#[test]
fn a_worker_reads_no_index_of_what_it_has_stored_itself_after_a_handover() {
    let cluster = loaded();
    let reader = cluster.snapshots.reader_from(newest(&cluster), vec![0]);
    assert_eq!(requests(&cluster, &reader, [0]), 2, "the manifest and the value");
}

#[test]
fn an_heir_reads_indexes_only_until_it_finds_the_value_and_each_only_once() {
    let cluster = loaded();
    let reader = heir(&cluster);
    assert_eq!(requests(&cluster, &reader, [SEGMENTS - 1]), 1 + 32 + 1);
    assert_eq!(requests(&cluster, &reader, [SEGMENTS - 2]), 1);
    assert_eq!(requests(&cluster, &reader, [0]), u64::from(SEGMENTS) - 32 + 1);
    assert_eq!(requests(&cluster, &reader, 0..SEGMENTS), u64::from(SEGMENTS));
}

#[test]
fn an_heir_keeps_the_indexes_that_it_has_read_when_a_request_fails() {
    let cluster = loaded();
    let outcome = |n| if n % 50 == 49 { CallOutcome::Lost } else { CallOutcome::Succeeds };
    *cluster.store.outcomes.lock() = (0..5000).map(outcome).collect();
    assert!(requests(&cluster, &heir(&cluster), [0]) <= 1 + u64::from(SEGMENTS) + 1);
}

#[test]
fn a_new_checkpoint_makes_no_index_be_read_twice_at_once() {
    let mut cluster = loaded();
    let (reader, wanted) = (heir(&cluster), [wanted(0), wanted(1)]);
    requests(&cluster, &reader, [SEGMENTS - 1]);
    let before = cluster.store.traffic.lock().gets;
    let (open, gate) = futures::channel::oneshot::channel();
    *cluster.store.gate.lock() = Some(gate);
    let mut fetches = wanted.each_ref().map(|it| Box::pin(reader.fetch_value(it, false)));
    assert!(futures::FutureExt::now_or_never(fetches[0].as_mut()).is_none());
    cluster.checkpoint();
    reader.follow(newest(&cluster), &[]);
    assert!(futures::FutureExt::now_or_never(fetches[1].as_mut()).is_none());
    drop(open);
    assert!(block_on(join_all(fetches)).iter().all(Result::is_ok));
    assert_eq!(cluster.store.traffic.lock().gets - before, u64::from(SEGMENTS) - 32 + 1 + 2);
}

#[test]
fn later_checkpoints_cost_an_heir_nothing_until_a_value_has_moved() {
    let mut cluster = loaded();
    let reader = heir(&cluster);
    requests(&cluster, &reader, [0]);
    for entity in 0..20 {
        add_segment(&mut cluster, SEGMENTS + entity);
        reader.follow(newest(&cluster), &[]);
        assert_eq!(requests(&cluster, &reader, [entity]), 1);
    }
    assert_eq!(requests(&cluster, &reader, [SEGMENTS]), 1 + 20 + 1);

    cluster.write(0, key("f", 7), Some(value(8)));
    cluster.checkpoint();
    reader.follow(newest(&cluster), &[]);
    let rewritten = absent(7, &value(8));
    assert!(rewritten.matches(&block_on(reader.fetch_value(&rewritten, false)).unwrap()[0]));

    cluster.compact();
    (0..2).for_each(|_| cluster.checkpoint());
    cluster.clean();
    reader.follow(newest(&cluster), &[]);
    requests(&cluster, &reader, [9]);
    assert_eq!(requests(&cluster, &reader, 10..30), 20);
}

/// A process that has asked `keeper` for hints, as its messages arrive after `damage`.
fn standby(cluster: &Cluster, keeper: &Writer, damage: impl Fn(&mut [u8])) -> Snapshots {
    let snapshots = Snapshots::new(cluster.store.clone(), Arc::new(InlineSpawner), NO_PARITY);
    let mut answer = ask(&snapshots, keeper);
    damage(&mut answer);
    HintAnswer::decode(&answer).into_iter().for_each(|it| snapshots.take_hints(it));
    snapshots
}

fn ask(snapshots: &Snapshots, keeper: &Writer) -> Vec<u8> {
    keeper.hints(&HintRequest::decode(&snapshots.hint_request(&[0]).encode()).unwrap()).encode()
}

/// The writer with which this process would keep the partition in the next view.
fn next_keeper(cluster: &Cluster, snapshots: &Snapshots) -> Writer {
    let view = epochwright_cluster::View { number: 2, ..cluster.view.clone() };
    block_on(snapshots.resume(&view, 0, Some(&newest(cluster)))).unwrap()
}

#[test]
fn with_hints_each_value_costs_an_heir_one_request_and_only_new_indexes_are_sent() {
    let mut cluster = loaded();
    let heir = standby(&cluster, &cluster.writers[0], |_| ());
    let reader = heir.reader_from(newest(&cluster), vec![0]);
    assert_eq!(requests(&cluster, &reader, 0..SEGMENTS), u64::from(SEGMENTS));

    add_segment(&mut cluster, SEGMENTS);
    reader.follow(newest(&cluster), &[]);
    let answer = ask(&heir, &cluster.writers[0]);
    assert!(answer.len() < 10 * SEGMENTS as usize, "{} bytes", answer.len());
    heir.take_hints(HintAnswer::decode(&answer).unwrap());
    assert_eq!(requests(&cluster, &reader, [0, SEGMENTS]), 2);

    heir.forget_hints(0);
    assert!(requests(&cluster, &reader, [0]) > u64::from(SEGMENTS));
}

#[test]
fn after_a_restart_only_the_keeper_reads_indexes_and_its_successor_reads_none() {
    let cluster = loaded();
    let restarted = Snapshots::new(cluster.store.clone(), Arc::new(InlineSpawner), NO_PARITY);
    let keeper = next_keeper(&cluster, &restarted);
    let is_partial = || HintAnswer::decode(&ask(&restarted, &keeper)).unwrap().is_partial();
    let cost_of_learning = |writer: &Writer| {
        let before = cluster.store.traffic.lock().gets;
        block_on(writer.learn_value_indexes()).unwrap();
        cluster.store.traffic.lock().gets - before
    };
    assert!(is_partial());
    assert_eq!(cost_of_learning(&keeper), u64::from(SEGMENTS));
    assert!(!is_partial());

    let successor = next_keeper(&cluster, &standby(&cluster, &keeper, |_| ()));
    assert_eq!(cost_of_learning(&successor), 0);
    assert_eq!(requests(&cluster, &successor.reader(), [0, 100]), 2);
}

#[test]
fn old_hints_cost_only_time() {
    let mut cluster = loaded();
    let heir = standby(&cluster, &cluster.writers[0], |_| ());
    cluster.write(0, key("f", 7), Some(value(8)));
    cluster.checkpoint();
    let (reader, rewritten) = (heir.reader_from(newest(&cluster), vec![0]), absent(7, &value(8)));
    assert!(rewritten.matches(&block_on(reader.fetch_value(&rewritten, false)).unwrap()[0]));

    cluster.compact();
    (0..2).for_each(|_| cluster.checkpoint());
    cluster.clean();
    reader.follow(newest(&cluster), &[]);
    requests(&cluster, &reader, 10..30);
}

#[test]
fn hints_with_any_wrong_byte_cost_only_time() {
    let mut cluster = Cluster::new(NO_PARITY, Placement::even(1, 1));
    cluster.write(0, key("f", 0), Some(value(9)));
    add_segment(&mut cluster, 1);
    cluster.write(0, key("f", 0), Some(value(0)));
    add_segment(&mut cluster, 2);
    let keeper = &cluster.writers[0];
    for at in 0..ask(&cluster.snapshots, keeper).len() {
        for bit in [1, 0x10, 0x80] {
            let heir = standby(&cluster, keeper, |answer| answer[at] ^= bit);
            let owner = heir.reader_from(newest(&cluster), vec![0]);
            for reader in [owner, next_keeper(&cluster, &heir).reader()] {
                for (entity, with_neighbours) in [(0, false), (1, true), (2, true)] {
                    let wanted = wanted(entity);
                    let found = block_on(reader.fetch_value(&wanted, with_neighbours)).unwrap();
                    assert!(found.iter().any(|it| wanted.matches(it)));
                }
            }
        }
    }
}

/// It works on so many requests at a time, in order. An upload takes eight turns.
struct Busy {
    store: Arc<dyn ObjectStore>,
    places: Arc<Semaphore>,
    time: Duration,
}

impl Busy {
    async fn take_turn(&self) {
        let _place = self.places.acquire().await.unwrap();
        sleep(self.time).await;
    }
}

#[async_trait::async_trait]
impl ObjectStore for Busy {
    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.take_turn().await;
        self.store.get(name, part).await
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        for _ in 0..8 {
            self.take_turn().await;
        }
        self.store.put(name, bytes).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}

const REPLIES: u32 = 100;

async fn read_value(writer: &Writer, _: u32) {
    writer.fetch_value(&wanted(0), false).await.unwrap();
}

async fn read_reply(writer: &Writer, number: u32) {
    let id = key("r", number % REPLIES)[1..].to_vec();
    let found = writer.look_up_replies(vec![ReplyLookup { id, ..ReplyLookup::default() }]).await;
    assert_eq!(found.unwrap()[0].reply, Some(value(number % REPLIES)));
}

/// Workers share a store, and each saves checkpoints while it has 512 cold reads open, for half a minute.
/// Returns the longest checkpoint, and the reads a second.
fn flood(
    (workers, places, time): (usize, usize, Duration),
    yields: bool,
    read: impl AsyncFn(&Writer, u32),
) -> (Duration, usize) {
    const SECONDS: usize = 30;
    // Its cache has room for only a few replies.
    let (places, tuning) = (
        Arc::new(Semaphore::new(places)),
        Tuning { block_bytes: 48, slice_bytes: 2048, ..NO_PARITY },
    );
    let clusters = Vec::from_iter((0..workers).map(|_| {
        let mut cluster = Cluster::new(tuning, Placement::even(1, 1));
        (0..REPLIES).for_each(|n| cluster.write(0, key("r", n), Some(value(n))));
        add_segment(&mut cluster, 0);
        cluster
    }));
    let work = async |cluster: &Cluster| {
        let busy = cluster.snapshots.through(|store| Busy { store, places: places.clone(), time });
        let snapshots = if yields { busy.saving_first() } else { busy };
        let view = epochwright_cluster::View { number: 2, ..cluster.view.clone() };
        let writer = snapshots.resume(&view, 0, Some(&newest(cluster))).await.unwrap();
        let end = Instant::now() + Duration::from_secs(SECONDS as u64);
        let reads = stream::iter(0..).map(|number| read(&writer, number));
        let reads = reads.buffer_unordered(512).take_until(tokio::time::sleep_until(end));
        let saves = async {
            let (mut epoch, mut longest) = (1, Duration::ZERO);
            while Instant::now() < end {
                epoch += 1;
                let staged = writer.stage(epoch, vec![(0, Changes::default())]).await;
                let began = Instant::now();
                staged.store().await.unwrap();
                longest = longest.max(began.elapsed());
                sleep(Duration::from_millis(500)).await;
            }
            longest
        };
        tokio::join!(saves, reads.count())
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    let all = runtime.block_on(join_all(clusters.iter().map(work)));
    let reads: usize = all.iter().map(|(_, reads)| reads).sum();
    (all.iter().map(|(longest, _)| *longest).max().unwrap(), reads / SECONDS)
}

/// The store takes 400 requests a second, which is the whole sale's share for four owners.
const BUSY: (usize, usize, Duration) = (4, 4, Duration::from_millis(10));

#[test]
fn cold_reads_yield_to_checkpoints_and_still_get_the_rest_of_a_busy_store() {
    let [without, with] = [false, true].map(|it| flood(BUSY, it, read_value));
    println!("{without:?} without yielding, and {with:?} with it");
    assert!(without.0 > Duration::from_secs(20));
    assert!(with.0 < Duration::from_secs(2) && with.1 > 300);
}

#[test]
fn lookups_of_old_ids_yield_to_checkpoints_too() {
    let [without, with] = [false, true].map(|it| flood(BUSY, it, read_reply));
    println!("{without:?} without yielding, and {with:?} with it");
    assert!(without.0 > Duration::from_secs(20));
    assert!(with.0 < Duration::from_secs(2) && with.1 > 100);
}

#[test]
fn a_distant_store_gets_many_cold_reads_at_once() {
    let (_, reads) = flood((1, 10_000, Duration::from_millis(200)), true, read_value);
    println!("{reads} a second");
    assert!(reads > 1000);
}
