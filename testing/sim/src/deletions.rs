//! The usual run with an application that deletes entities, and an operator who runs commands.
//!
//! The operator pins checkpoints, as `export` and `backup` do, and purges the store. Its leases cross
//! the faulty network, and it often pauses. It reads the control log and the store directly.
//!
//! - A pinned checkpoint must load unchanged for as long as its lease stands.
//! - After a purge, every object is decoded. No entry may be left that was dead when it began.
//! - A purge that begins after the faults must end in a time that fits the size of the store.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{Checkpoint, ControlRecord, Lease, Purpose, TUNING};
use epochwright_engine::kind::{EXPIRING_MARKS, MARKS};
use epochwright_engine::testing::RandomApplication;
use epochwright_engine::{Epoch, Malformed, PartitionId, Secret};
use epochwright_snapshot::{Error, ObjectStore, ReplacedObjects, Sink, StoredEntry, decode_object};
use futures::future::join3;

use crate::log::Stream;
use crate::network::Node;
use crate::store::at_once;
use crate::world::World;
use crate::{Run, scenario};

/// Runs one seed. `trace` prints what happens.
pub fn deletions(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| match crate::application_seed(seed) {
        crate::MAP_SEEDS.. => crate::timers::add_timers(world, seed),
        _ => world.application = Arc::new(RandomApplication::with_deletions(seed)),
    };
    let play = async |world: Rc<World>| {
        let pins = async {
            while world.is_fault_period() {
                world.sleep_random(0..1000).await;
                Command::new(&world).pin().await;
            }
        };
        let purges = async {
            while world.is_fault_period() {
                world.sleep_random(0..3000).await;
                Command::new(&world).purge().await;
            }
        };
        let last_purge = async {
            let purge = Command::new(&world).purge();
            if world.scheduler.timeout(time_to_purge(&world), purge).await.is_none() {
                world.fail("a purge without faults took too long".into());
            }
        };
        join3(scenario::play_and_then(Rc::clone(&world), last_purge), pins, purges).await;
    };
    crate::simulate(seed, trace, reshape, play)
}

/// Time for a few checkpoints and clean-ups, and for one worker to rewrite the store twice: a merge
/// that is under way has to end first. Each step of a merge makes two round trips, and then pauses.
fn time_to_purge(world: &World) -> Duration {
    let listed = at_once(world.objects.present.list()).expect("it is in memory");
    let bytes: u64 = listed.iter().map(|object| object.bytes).sum();
    let steps = 2 * bytes.div_ceil(world.config.snapshots.slice_bytes / 4) as u32;
    Duration::from_secs(20) + steps * (4 * world.config.store_latency + Duration::from_millis(10))
}

pub(crate) struct Command<'a> {
    world: &'a Rc<World>,
    id: u64,
}

impl<'a> Command<'a> {
    pub(crate) fn new(world: &'a Rc<World>) -> Self {
        Self { world, id: world.below(usize::MAX) as u64 }
    }

    /// Returns whether the lease is known to be in the log.
    pub(crate) async fn lease(&self, purpose: Purpose) -> bool {
        let record = ControlRecord::Lease(Lease { id: self.id, purpose }).encode();
        self.world.append(Node::Coordinator(0), Stream::Control, record.into()).await.is_some()
    }

    pub(crate) fn newest(&self) -> Option<Checkpoint> {
        self.world.log.borrow().control.checkpoint().cloned()
    }

    pub(crate) fn last_cut(&self) -> (Epoch, u64) {
        self.world.log.borrow().control.last_cut().map_or((0, 0), |cut| (cut.epoch, cut.stamp.time))
    }

    /// Repeats the lease until there is a checkpoint of `epoch` or a later one.
    pub(crate) async fn checkpoint_from(&self, epoch: Epoch, purpose: &Purpose) -> Checkpoint {
        loop {
            self.lease(purpose.clone()).await;
            self.world.sleep_random(0..200).await;
            if let Some(checkpoint) = self.newest().filter(|it| it.epoch >= epoch) {
                return checkpoint;
            }
        }
    }

    async fn pin(self) {
        let checkpoint = self.checkpoint_from(self.last_cut().0, &Purpose::Checkpoints).await;
        let (world, purpose) = (self.world, Purpose::Pin(checkpoint.clone()));
        let (before, (_, pinned_at)) = (load(world, &checkpoint).ok(), self.last_cut());
        if self.lease(purpose.clone()).await && self.newest().as_ref() == Some(&checkpoint) {
            for _ in 0..=world.below(3) {
                world.sleep_random(0..4000).await;
                // Clocks jump, so the lease may have expired.
                if self.last_cut().1 - pinned_at >= TUNING.views.lease_ttl.as_micros() as u64 {
                    break;
                }
                if before.is_none() || load(world, &checkpoint).ok() != before {
                    return world.fail(format!("pinned checkpoint {} was lost", checkpoint.epoch));
                }
                world.count("reads of a pinned checkpoint");
                self.lease(purpose.clone()).await;
            }
        }
        while !self.lease(Purpose::Released).await {}
    }

    async fn purge(self) {
        let (world, snapshots) = (self.world, self.world.direct_snapshots());
        let mut checkpoint = self.checkpoint_from(self.last_cut().0, &Purpose::Checkpoints).await;
        let (through, purpose) = (checkpoint.epoch, Purpose::Purge(checkpoint.epoch));
        let live = load(world, &checkpoint).expect("the newest checkpoint is whole");
        world.trace(format_args!("a purge through epoch {through} begins"));

        while let bytes @ 1.. =
            at_once(snapshots.unpurged_bytes(&checkpoint, through)).expect("it is the newest")
        {
            world.trace(format_args!("the purge through epoch {through} has {bytes} bytes left"));
            checkpoint = self.checkpoint_from(checkpoint.epoch + 1, &purpose).await;
        }
        // An evicted worker may yet store an object, which the next clean-up deletes.
        let known = stored_names(world);
        let unused = |checkpoint: &_| {
            at_once(snapshots.unused_objects(checkpoint)).expect("it is the newest")
        };
        let mut replaced = ReplacedObjects::default();
        while replaced.count_left(&unused(&checkpoint)) > 0 {
            checkpoint = self.checkpoint_from(checkpoint.epoch + 1, &purpose).await;
        }
        world.count("purges");
        audit(world, through, live, &(&known & &stored_names(world)));
        self.lease(Purpose::Released).await;
    }
}

/// These objects may have only what was live at the checkpoint of `through`, or was written later.
fn audit(world: &World, through: Epoch, live: BTreeSet<StoredEntry>, names: &BTreeSet<String>) {
    let ever = world.objects.ever.lock();
    let mut allowed = BTreeSet::from_iter(live.into_iter().flat_map(with_marks_apart));
    let decode = |name: &String| {
        let entries = decode_object(name, &ever[name]).expect("nothing damages objects");
        Vec::from_iter(entries.into_iter().flat_map(with_marks_apart))
    };
    let epoch_of = |name: &str| name.strip_suffix(".checkpoint")?.rsplit_once('e')?.1.parse().ok();
    let ahead = world.objects.ahead.lock();
    let is_later =
        |name: &&String| epoch_of(name) > Some(through) || ahead.get(*name) >= Some(&through);
    allowed.extend(ever.keys().filter(is_later).flat_map(decode));
    for name in names {
        if let Some(entry) = decode(name).iter().find(|entry| !allowed.contains(entry)) {
            return world
                .fail(format!("after a purge through epoch {through}, {name} has {entry:?}"));
        }
    }
    let mut deleted = ever.keys().filter(|name| !names.contains(*name)).flat_map(decode);
    if deleted.any(|entry| entry.1.is_none() && !allowed.contains(&entry)) {
        world.count("purges after a deletion");
    }
}

/// Marks that are saved again come in other lists, so each counts as an entry of its own.
fn with_marks_apart((key, value): StoredEntry) -> Vec<StoredEntry> {
    let (head, mark_bytes, list) = match (&key[..], &value) {
        ([MARKS, _, ..], Some(list)) => (&key[..1], 5, list),
        ([EXPIRING_MARKS, ..], Some(list)) => (&key[..5], 4, list),
        _ => return vec![(key, value)],
    };
    list.chunks(mark_bytes).map(|mark| (head.to_vec(), Some(mark.to_vec()))).collect()
}

fn stored_names(world: &World) -> BTreeSet<String> {
    let listed = at_once(world.objects.present.list()).expect("it is in memory");
    listed.into_iter().map(|object| object.name).collect()
}

pub(crate) fn load(world: &World, checkpoint: &Checkpoint) -> Result<BTreeSet<StoredEntry>, Error> {
    let partitions = Vec::from_iter(0..world.config.partitions);
    let loaded = at_once(world.direct_snapshots().load::<Entries>(checkpoint, &partitions))?;
    Ok(loaded.into_iter().flat_map(|Entries(entries)| entries).collect())
}

struct Entries(Vec<StoredEntry>);

impl Sink for Entries {
    const TAKES_REPLIES: bool = true;

    fn empty(_: PartitionId, _: Secret) -> Self {
        Self(Vec::new())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        self.0.push((key.to_vec(), Some(value.to_vec())));
        Ok(())
    }
}
