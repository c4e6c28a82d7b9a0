//! Whatever happens, the last two announced checkpoints load as exactly what was written.
//!
//! Views end at any moment, in mid-checkpoint and mid-compaction. The workers of old views are not
//! stopped: they go on storing, compacting and cleaning.

use epochwright_engine::Placement;
use epochwright_snapshot::{Compaction, Error, Listed, ObjectStore, Part, Staged, Tuning, Writer};
use futures::executor::block_on;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::cluster::{Cluster, MIRRORED, Map};
use crate::mirror::check_mirrors;
use crate::repair::read;
use crate::unreliable::CallOutcome;

const PARTITIONS: usize = 4;

#[derive(Clone, Debug)]
enum Event {
    /// Partition, kind, key, and the value's length unless it is deleted.
    Write(Vec<(usize, u8, u8, Option<usize>)>),
    /// Stages a checkpoint, or tries one of its PUTs, or announces it.
    AdvanceCheckpoint,
    Checkpoint,
    Plan(Index),
    Step(Index, usize),
    Abandon(Index),
    /// With the newest checkpoint but one, or with any before that.
    Clean(Option<Index>),
    ChangeView(Placement),
    EvictedWorkerStores(Index),
    Misfortune(Vec<CallOutcome>),
    LateCallsArrive,
}

fn event() -> impl Strategy<Value = Event> {
    let length = prop_oneof![4 => 0..12usize, 1 => 0..400usize];
    let write =
        (0..PARTITIONS, select(&b"eefpr"[..]), 0..48u8, prop::option::weighted(0.8, length));
    let placement = (1..4u16).prop_flat_map(|workers| {
        vec(0..workers, PARTITIONS).prop_map(move |owners| Placement { workers, owners })
    });
    let call_outcome = select(
        &[CallOutcome::Succeeds, CallOutcome::Lost, CallOutcome::AnswerLost, CallOutcome::Late][..],
    );
    prop_oneof![
        12 => prop_oneof![vec(write.clone(), 1..6), vec(write, 1..120)].prop_map(Event::Write),
        10 => Just(Event::AdvanceCheckpoint),
        10 => Just(Event::Checkpoint),
        12 => any::<Index>().prop_map(Event::Plan),
        16 => (any::<Index>(), 1..8usize).prop_map(|(job, steps)| Event::Step(job, steps)),
        1 => any::<Index>().prop_map(Event::Abandon),
        8 => prop::option::weighted(0.3, any::<Index>()).prop_map(Event::Clean),
        2 => placement.prop_map(Event::ChangeView),
        1 => any::<Index>().prop_map(Event::EvictedWorkerStores),
        5 => vec(call_outcome, 1..10).prop_map(Event::Misfortune),
        2 => Just(Event::LateCallsArrive),
    ]
}

struct World {
    cluster: Cluster,
    /// What each announced checkpoint holds.
    expected: Vec<Vec<Map>>,
    /// The checkpoint in flight: its state, and the objects that are not yet known to be stored.
    in_flight: Option<(Vec<Map>, Vec<Staged>)>,
    /// Each with the number of its view.
    writers: Vec<(u64, Writer)>,
    compactions: Vec<(u64, Compaction)>,
    evicted_checkpoints: Vec<Staged>,
    writes: u8,
    has_mirrors: bool,
}

impl World {
    fn run(tuning: Tuning, events: Vec<Event>) {
        let mut world = Self::new(tuning);
        for event in events {
            world.apply(event);
            world.check();
        }
        world.finish();
    }

    fn new(tuning: Tuning) -> Self {
        let cluster = Cluster::new(tuning, Placement::even(PARTITIONS as u32, 2));
        Self {
            writers: cluster.writers.iter().map(|writer| (1, writer.clone())).collect(),
            cluster,
            expected: Vec::new(),
            in_flight: None,
            compactions: Vec::new(),
            evicted_checkpoints: Vec::new(),
            writes: 0,
            has_mirrors: tuning.writes_mirrors,
        }
    }

    fn apply(&mut self, event: Event) {
        match event {
            Event::Write(writes) => {
                for (partition, kind, key, length) in writes {
                    self.writes = self.writes.wrapping_add(1);
                    let value = length.map(|length| vec![self.writes; length]);
                    self.cluster.write(partition, vec![kind, key], value);
                }
            }
            Event::AdvanceCheckpoint => self.advance_checkpoint(),
            Event::Checkpoint => self.checkpoint(),
            Event::Plan(writer) => {
                let recent = &self.writers[self.writers.len().saturating_sub(4)..];
                let (view, writer) = writer.get(recent);
                self.compactions.extend(writer.compaction().map(|job| (*view, job)));
            }
            Event::Step(job, steps) if !self.compactions.is_empty() => {
                self.step(job.index(self.compactions.len()), steps);
            }
            Event::Abandon(job) if !self.compactions.is_empty() => {
                self.compactions.remove(job.index(self.compactions.len()));
            }
            Event::Clean(which) if self.expected.len() >= 2 => {
                let allowed = &self.cluster.announced[..self.expected.len() - 1];
                let oldest = which.map_or(allowed.last().unwrap(), |index| index.get(allowed));
                block_on(self.cluster.snapshots.clean(oldest)).ok();
            }
            Event::ChangeView(placement) => self.change_view(placement),
            Event::EvictedWorkerStores(which) if !self.evicted_checkpoints.is_empty() => {
                block_on(which.get(&self.evicted_checkpoints).store()).ok();
            }
            Event::Misfortune(outcomes) => self.cluster.store.outcomes.lock().extend(outcomes),
            Event::LateCallsArrive => block_on(self.cluster.store.deliver_late_calls()),
            _ => {}
        }
    }

    fn advance_checkpoint(&mut self) {
        match &mut self.in_flight {
            None => self.in_flight = Some((self.cluster.state.clone(), self.cluster.stage())),
            Some((state, unstored)) if unstored.is_empty() => {
                self.expected.push(std::mem::take(state));
                self.cluster.announce();
                self.in_flight = None;
            }
            Some((_, unstored)) => {
                unstored.pop_if(|staged| block_on(staged.store()).is_ok());
            }
        }
    }

    fn checkpoint(&mut self) {
        self.advance_checkpoint();
        while self.in_flight.is_some() {
            self.advance_checkpoint();
        }
    }

    fn step(&mut self, job: usize, steps: usize) {
        let (view, compaction) = &mut self.compactions[job];
        for _ in 0..steps {
            match block_on(compaction.step()) {
                Ok(Some(_)) | Err(Error::Unavailable { .. }) => continue,
                Ok(None) => {}
                Err(Error::Missing { .. }) if *view < self.cluster.view.number => {}
                Err(error) => panic!("a compaction failed: {error}"),
            }
            self.compactions.remove(job);
            return;
        }
    }

    fn change_view(&mut self, placement: Placement) {
        self.evicted_checkpoints.extend(self.in_flight.take().into_iter().flat_map(|(_, s)| s));
        self.cluster.change_view(placement);
        let empty = vec![Map::default(); PARTITIONS];
        self.cluster.state = self.expected.last().cloned().unwrap_or(empty);
        let view = self.cluster.view.number;
        self.writers.extend(self.cluster.writers.iter().map(|writer| (view, writer.clone())));
    }

    fn check(&self) {
        // The queued failures are meant for the next event.
        let outcomes = std::mem::take(&mut *self.cluster.store.outcomes.lock());
        for (checkpoint, expected) in
            self.cluster.announced.iter().zip(&self.expected).rev().take(2)
        {
            assert_eq!(&self.cluster.load(checkpoint).unwrap(), expected);
        }
        *self.cluster.store.outcomes.lock() = outcomes;
    }

    /// Once the faults are over, one clean-up leaves only objects that a restore needs: in the view
    /// that had the faults, and in the next.
    fn finish(mut self) {
        self.cluster.store.outcomes.lock().clear();
        block_on(self.cluster.store.deliver_late_calls());
        self.compactions.clear();
        self.check_no_orphans();
        self.change_view(Placement::even(PARTITIONS as u32, 1));
        self.check_no_orphans();
    }

    fn check_no_orphans(&mut self) {
        let store = self.cluster.store.clone();
        self.checkpoint();
        self.cluster.compact();
        self.checkpoint();
        let clean =
            || block_on(self.cluster.snapshots.clean(self.cluster.announced.last().unwrap()));
        clean().unwrap();
        assert_eq!(self.cluster.load_newest().unwrap(), self.cluster.state);

        let mut objects = block_on(store.list()).unwrap();
        let mut mirrors = Vec::new();
        if self.has_mirrors {
            check_mirrors(&self.cluster);
            for Listed { name, .. } in objects.extract_if(.., |it| it.name.starts_with("mirror-")) {
                mirrors.push((read(&*store, &name), name.clone()));
                block_on(store.delete(&name)).unwrap();
            }
        }
        for Listed { name, bytes } in objects {
            let object = block_on(store.get(&name, Part::Last(bytes))).unwrap();
            block_on(store.delete(&name)).unwrap();
            // The manifest of a worker with no partitions is read by clean-up alone.
            let is_needed = self.cluster.load_newest().is_err() || clean().is_err();
            assert!(is_needed, "{name} is an orphan");
            block_on(store.put(&name, object)).unwrap();
        }
        mirrors.into_iter().for_each(|(bytes, name)| block_on(store.put(&name, bytes)).unwrap());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn announced_checkpoints_stay_restorable(events in vec(event(), 1..300)) {
        World::run(Tuning::TINY, events);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::with_cases(48) })]

    #[test]
    fn announced_checkpoints_stay_restorable_from_their_mirrors(events in vec(event(), 1..300)) {
        World::run(MIRRORED, events);
    }
}
