//! An operator who changes the application's version, either by a handover to new workers or by
//! draining and restarting the cluster.
//!
//! All versions behave alike, so that one oracle can check them, but some refuse a few stored
//! values. The promises here are that a version has checked every stored field before its first
//! cut, that a quiesced cut leaves nothing to replay, and that a failed upgrade can be taken back.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::worker::Halt;
use epochwright_cluster::{
    ControlLog, ControlRecord, Cut, Drain, Upgrade, ViewNumber, version_hash,
};
use epochwright_engine::testing::RandomApplication;
use epochwright_engine::{Epoch, Malformed, PartitionId, Secret, Unreadable, kind};
use epochwright_snapshot::{Check, Sink};
use futures::future::join;
use parking_lot::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::log::Stream;
use crate::nemesis::resize;
use crate::network::Node;
use crate::store::at_once;
use crate::worker::Process;
use crate::world::World;
use crate::{Run, events, scenario, timers};

/// A handover without faults must be over after this long, not counting each new process's first
/// load. With tiny slices and a slow store, that can take ten thousand requests.
const CALM_HANDOVER_MILLIS: usize = 30_000;

/// Runs one seed with many handovers among its faults, and with one afterwards that must succeed.
pub fn handovers(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| {
        world.releases.has_handovers = true;
        match seed % 3 {
            0 => {}
            1 => world.application = Arc::new(RandomApplication::with_maps(seed)),
            _ => timers::add_timers(world, seed),
        }
    };
    let play = async |world: Rc<World>| {
        let last = async {
            let limit = world.scheduler.now() + Duration::from_secs(2);
            let client = world.act_as_client(world.config.clients, limit);
            join(hand_over(&world, Luck::Good), client).await;
            scenario::settle(&world).await;
            scenario::audit(&world).await;
        };
        let limited = async {
            if world.scheduler.timeout(Duration::from_secs(180), last).await.is_none() {
                world.fail("no progress after the last handover".into());
            }
        };
        join(scenario::play_and_then(Rc::clone(&world), limited), events::refuse_topics(&world))
            .await;
    };
    crate::simulate(seed, trace, reshape, play)
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Luck {
    Good,
    /// The version may be flawed, the command may die, and a new worker may crash.
    Bad,
}

#[derive(Default)]
pub(crate) struct Releases {
    /// Half of this run's faults are handovers.
    pub(crate) has_handovers: bool,
    running: Cell<u32>,
    newest: Cell<u32>,
    /// During a handover: the machines from this one on run this release.
    incoming: Cell<Option<(usize, u32)>>,
    was_refused: Cell<bool>,
    /// The version that cannot read some entries, and the time from which it meets them.
    flawed: Cell<Option<(u64, Duration)>>,
    /// Each version, with the hash of each entry that it has checked.
    checked: Arc<Mutex<BTreeSet<(u64, u64)>>>,
    /// The version of the last cut.
    ran: Cell<Option<u64>>,
    /// The version that took the newest checkpoint.
    stored_by: Cell<u64>,
    /// Each view's last quiesced cut. No later view may halt on any cut up to it.
    quiesced: RefCell<BTreeMap<ViewNumber, Epoch>>,
    is_watched: Cell<bool>,
}

impl Releases {
    pub(crate) fn on_machine(&self, index: usize) -> String {
        let incoming = self.incoming.get().filter(|(first, _)| index >= *first);
        incoming.map_or(self.running.get(), |(_, release)| release).to_string()
    }

    fn next(&self) -> u32 {
        self.newest.update(|newest| newest + 1);
        self.newest.get()
    }
}

fn hash(release: u32) -> u64 {
    version_hash(&release.to_string())
}

fn entry_hash(key: &[u8], value: &[u8]) -> u64 {
    xxh3_64_with_seed(value, xxh3_64(key))
}

fn append(world: &Rc<World>, record: &ControlRecord) {
    drop(world.append(Node::Coordinator(0), Stream::Control, record.encode().into()));
}

/// The release that made the last cut.
fn established(world: &World) -> Option<u32> {
    let ran = world.log.borrow().control.version();
    (0..=world.releases.newest.get()).find(|&release| Some(hash(release)) == ran)
}

/// Starts new workers beside the old ones, asks for a handover, and later replaces the losers.
pub(crate) async fn hand_over(world: &Rc<World>, luck: Luck) {
    let (releases, is_unlucky) =
        (&world.releases, |chances| luck == Luck::Bad && world.one_in(chances));
    let Some(old) = established(world).filter(|_| releases.incoming.get().is_none()) else {
        return;
    };
    watch(world);
    // Sometimes it is a return to a version that has run.
    let next = if old > 0 && world.one_in(4) { old - 1 } else { releases.next() };
    let (size, count) = (world.size.get(), 1 + world.below(4));
    releases.incoming.set(Some((size, next)));
    releases.was_refused.set(false);
    let flawed_from = world.scheduler.now() + world.millis(0..1500);
    releases.flawed.set(is_unlucky(5).then_some((hash(next), flawed_from)));
    (size..size + count).for_each(|index| world.start_worker(index));
    world.size.set(size + count);

    let workers = Some(1 + world.below(count) as u16);
    let request = Upgrade { from: hash(old), to: hash(next), workers, is_stopped: false };
    let lifetime = match luck {
        Luck::Good => CALM_HANDOVER_MILLIS..CALM_HANDOVER_MILLIS + 1,
        Luck::Bad if world.one_in(5) => 0..1500,
        Luck::Bad => 4000..10_000,
    };
    let (mut dies, mut may_crash) = (world.scheduler.now() + world.millis(lifetime), is_unlucky(3));
    while established(world) == Some(old)
        && !releases.was_refused.get()
        && world.scheduler.now() < dies
    {
        append(world, &ControlRecord::Upgrade(request));
        for _ in 0..20 {
            let pause = world.millis(0..10);
            world.scheduler.sleep(pause).await;
            let mut workers = (size..size + count).filter_map(|index| world.live_worker(index));
            if luck == Luck::Good && workers.any(|worker| worker.is_in_first_load.get()) {
                dies += pause;
            }
            // Chance alone would seldom hit the moments before the new version's first cut.
            let view = world.log.borrow().control.view().map(|view| view.version());
            if view == Some(request.to) && std::mem::take(&mut may_crash) {
                let victim = size + world.below(count);
                world.kill_worker(victim, !world.one_in(4));
                if victim < world.size.get() {
                    world.start_worker(victim);
                }
            }
        }
    }
    // The losers stay for a while, and other faults restart them.
    world.sleep_random(0..2000).await;
    let winner = established(world).expect("there was a cut");
    if luck == Luck::Good && winner != next {
        world.fail("a handover failed without any fault".into());
    }
    world.count(if winner == next { "handovers" } else { "handovers given up" });
    releases.incoming.set(None);
    releases.flawed.set(None);
    releases.running.set(winner);
    let machines = Vec::from_iter(world.workers.borrow().keys().copied());
    for index in machines {
        if world.live_worker(index).is_some_and(|it| it.member.version != hash(winner)) {
            world.kill_worker(index, true);
        }
    }
    resize(world, world.size.get());
}

/// Drains the cluster, and restarts all workers with another version.
pub(crate) async fn upgrade(world: &Rc<World>) {
    watch(world);
    let next = world.releases.next();
    let is_quiesced = || world.log.borrow().control.last_cut().is_some_and(|cut| cut.quiesced);

    let dies = world.scheduler.now() + world.millis(0..if world.one_in(3) { 200 } else { 4000 });
    loop {
        let version = hash(established(world).unwrap_or(0));
        append(world, &ControlRecord::Drain(Drain { version }));
        world.sleep_random(0..200).await;
        if is_quiesced() {
            break;
        } else if world.scheduler.now() > dies {
            return world.count("upgrades given up");
        }
    }
    if !world.one_in(4) {
        // Usually for so long that the drain request expires, and sometimes just as it does.
        world.sleep_random(1900..4000).await;
    }
    world.count("upgrades");
    switch(world, next);
}

/// From now on, whenever all workers run another version than the cluster's, asks for theirs.
pub(crate) fn watch(world: &Rc<World>) {
    if world.releases.is_watched.replace(true) {
        return;
    }
    let (world, scheduler) = (Rc::clone(world), &world.scheduler);
    scheduler.spawn(async move {
        loop {
            let (from, to) =
                (world.log.borrow().control.version(), hash(world.releases.running.get()));
            if let Some(from) =
                from.filter(|from| *from != to && world.releases.incoming.get().is_none())
            {
                let request = Upgrade { from, to, workers: None, is_stopped: true };
                append(&world, &ControlRecord::Upgrade(request));
            }
            world.scheduler.sleep(Duration::from_millis(200)).await;
        }
    });
}

/// Follows the advice of a worker that cannot take over.
pub(crate) fn refuse(world: &Rc<World>, process: &Process, view: ViewNumber, halt: &Halt) {
    let releases = &world.releases;
    if let Halt::ReplayOfOtherVersion { epoch, .. } = halt
        && releases.quiesced.borrow().range(..view).any(|(_, quiesced)| epoch <= quiesced)
    {
        return world.fail(format!("epoch {epoch} must be replayed, though the view had quiesced"));
    }
    if releases.incoming.get().is_some() {
        world.count("handovers refused");
        releases.was_refused.set(true);
        return world.restart(process);
    }
    world.count("upgrades taken back");
    switch(world, established(world).expect("some release made the last cut"));
}

fn switch(world: &Rc<World>, release: u32) {
    let size = world.size.get();
    resize(world, 0);
    world.releases.running.set(release);
    resize(world, size);
}

impl World {
    /// The check of a worker of this version.
    pub(crate) fn check_of(&self, version: u64) -> Check {
        let checked = Arc::clone(&self.releases.checked);
        let flawed = self.releases.flawed.get();
        let is_flawed =
            flawed.is_some_and(|(it, from)| it == version && from <= self.scheduler.now());
        Arc::new(move |key, value| {
            let entry = entry_hash(key, value);
            if is_flawed && entry.is_multiple_of(4) {
                let (entity, key, problem) = Default::default();
                return Err(Unreadable { entity, key, problem });
            }
            checked.lock().insert((version, entry));
            Ok(())
        })
    }

    /// Takes each accepted cut.
    pub(crate) fn check_version(&self, control: &ControlLog, cut: &Cut) {
        let (releases, version) = (&self.releases, cut.application);
        if cut.quiesced {
            releases.quiesced.borrow_mut().insert(cut.view, cut.epoch);
        }
        if cut.checkpoint.is_some() {
            releases.stored_by.set(version);
        }
        let is_first = releases.ran.replace(Some(version)) != Some(version);
        let inherited =
            control.checkpoint().filter(|_| is_first && releases.stored_by.get() != version);
        let Some(checkpoint) = inherited else { return };
        let partitions = Vec::from_iter(0..self.config.partitions);
        let stored = at_once(self.direct_snapshots().load::<Fields>(checkpoint, &partitions));
        let mut entries = stored.expect("the newest checkpoint").into_iter().flat_map(|it| it.0);
        if entries.any(|entry| !releases.checked.lock().contains(&(version, entry))) {
            self.fail(format!("the version of view {} has not checked every field", cut.view));
        }
    }
}

/// The hashes of a partition's entries that hold the application's data.
struct Fields(Vec<u64>);

impl Sink for Fields {
    fn empty(_: PartitionId, _: Secret) -> Self {
        Self(Vec::new())
    }

    fn restore(&mut self, key: &[u8], value: &[u8]) -> Result<(), Malformed> {
        let is_data = matches!(key[0], kind::ENTITY | kind::FIELD | kind::ENTRY);
        self.0.extend(is_data.then(|| entry_hash(key, value)));
        Ok(())
    }
}
