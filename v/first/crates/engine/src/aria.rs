//! The commit rule: Aria's optimistic pass with reordering, then ordered locks for the losers.
//!
//! 1. Every transaction runs on the state that the epoch began with. One that aborts is final.
//! 2. The others reserve what they read and wrote, at the owners.
//! 3. One commits unless an earlier one wrote what it writes, or it has both a read-after-write
//!    and a write-after-read conflict.
//! 4. The losers queue, in order, for every entity of their first run, and run again once they are
//!    first in all those queues. One that then needs another entity is carried to the next epoch.
//!
//! The serial order is: the aborted; the winners that read an earlier one's write, backwards; the
//! other winners; the losers.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::engine::{Context, Ending};
use crate::key::{EntityKey, KeyMap};
use crate::post::messages;
use crate::row::{PackedRow, Row};
use crate::run::Run;
use crate::transaction::{Handle, Order, PackedTransaction, Transaction};

/// Leaves room between the four groups of the serial order for any transaction's own order.
const GROUP: i64 = 1 << 50;

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    Fetch(#[serde(borrow)] &'a serde_bytes::Bytes),
    Fetched(&'a serde_bytes::Bytes, PackedRow<'a>),
    Reserve { key: &'a serde_bytes::Bytes, order: Order, index: u32, writes: bool },
    Conflict { index: u32, conflicts: Conflicts },
    Write(&'a serde_bytes::Bytes, PackedRow<'a>),
    Lock { key: &'a serde_bytes::Bytes, order: Order, index: u32 },
    Granted { key: &'a serde_bytes::Bytes, index: u32, row: PackedRow<'a> },
    Unlock(&'a serde_bytes::Bytes),
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Conflicts {
    write_after_write: bool,
    read_after_write: bool,
    write_after_read: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Running,
    Reserving,
    Deciding,
    Locking,
}

/// A transaction that runs here.
struct Attempt {
    transaction: Transaction,
    run: Option<Run>,
    conflicts: Conflicts,
    granted: KeyMap<Row>,
}

/// An entity that is owned here and has been written or locked.
struct Entity {
    before: Row,
    row: Row,
    queue: VecDeque<Handle>,
}

pub(crate) struct Aria {
    phase: Phase,
    attempts: Vec<Attempt>,
    /// Other workers' entities as the epoch found them, or `None` while on their way.
    fetched: KeyMap<Option<Row>>,
    entities: KeyMap<Entity>,
    pub(crate) endings: Vec<Ending>,
}

fn wire(key: &EntityKey) -> &serde_bytes::Bytes {
    serde_bytes::Bytes::new(key.bytes())
}

impl Aria {
    pub(crate) fn start(parcels: &[Bytes], context: &mut Context) -> Self {
        let attempts = messages::<PackedTransaction>(parcels).map(|(_, packed)| Attempt {
            transaction: packed.unpack(),
            run: None,
            conflicts: Conflicts::default(),
            granted: KeyMap::default(),
        });
        let mut aria = Self {
            phase: Phase::Running,
            attempts: attempts.collect(),
            fetched: KeyMap::default(),
            entities: KeyMap::default(),
            endings: Vec::new(),
        };
        aria.run_optimistically(context);
        aria
    }

    /// Returns whether the epoch's outcome is known. `quiet` says that the last step was empty.
    pub(crate) fn step(&mut self, parcels: &[Bytes], quiet: bool, context: &mut Context) -> bool {
        if self.phase == Phase::Locking && quiet {
            return true;
        }
        let fetched = self.receive(parcels, context);
        match self.phase {
            Phase::Running if quiet => {
                self.reserve(context);
                self.phase = Phase::Reserving;
            }
            Phase::Running if fetched => self.run_optimistically(context),
            Phase::Reserving => self.phase = Phase::Deciding,
            Phase::Deciding => {
                self.decide(context);
                self.phase = Phase::Locking;
            }
            Phase::Running | Phase::Locking => {}
        }
        false
    }

    /// Each entity that may have changed, as it was and as it is.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&EntityKey, &Row, &Row)> {
        self.entities.iter().map(|(key, entity)| (key, &entity.before, &entity.row))
    }

    /// Returns whether any entity was fetched.
    fn receive(&mut self, parcels: &[Bytes], context: &mut Context) -> bool {
        let (mut fetched, mut reservations, mut locks) = (false, Vec::new(), Vec::new());
        for (worker, message) in messages(parcels) {
            match message {
                Message::Fetch(key) => {
                    let row = context.state.read(&EntityKey::from_bytes(key));
                    context.post.send(worker, &Message::Fetched(key, row.pack(true)));
                }
                Message::Fetched(key, row) => {
                    self.fetched
                        .set(&EntityKey::from_bytes(key), Some(row.unpack(&Row::default())));
                    fetched = true;
                }
                Message::Reserve { key, order, index, writes } => {
                    reservations.push((key, order, Handle { worker, index }, writes));
                }
                Message::Conflict { index, conflicts } => {
                    let known = &mut self.attempts[index as usize].conflicts;
                    known.write_after_write |= conflicts.write_after_write;
                    known.read_after_write |= conflicts.read_after_write;
                    known.write_after_read |= conflicts.write_after_read;
                }
                Message::Write(key, row) => {
                    let entity = self.entity(key, context);
                    entity.row = row.unpack(&entity.row);
                }
                Message::Lock { key, order, index } => {
                    locks.push((order, key, Handle { worker, index }))
                }
                Message::Granted { key, index, row } => {
                    let attempt = &mut self.attempts[index as usize];
                    attempt.granted.push(EntityKey::from_bytes(key), row.unpack(&Row::default()));
                    self.endings.extend(attempt.run_if_granted(context));
                }
                Message::Unlock(key) => {
                    let entity = self.entity(key, context);
                    entity.queue.pop_front();
                    entity.grant(key, context);
                }
            }
        }

        reservations.sort_unstable_by_key(|&(key, order, ..)| (key, order));
        for of_one_entity in reservations.chunk_by(|a, b| a.0 == b.0) {
            let mut written = false;
            for (earlier, &(.., by, writes)) in of_one_entity.iter().enumerate() {
                let conflicts = Conflicts {
                    write_after_write: writes && written,
                    read_after_write: written,
                    write_after_read: writes && earlier > 0,
                };
                if conflicts != Conflicts::default() {
                    context.post.send(by.worker, &Message::Conflict { index: by.index, conflicts });
                }
                written |= writes;
            }
        }

        locks.sort_unstable_by_key(|&(order, ..)| order);
        for (_, key, by) in locks {
            let entity = self.entity(key, context);
            entity.queue.push_back(by);
            if entity.queue.len() == 1 {
                entity.grant(key, context);
            }
        }
        fetched
    }

    fn run_optimistically(&mut self, context: &mut Context) {
        let Context { state, runner, post, .. } = context;
        for attempt in self.attempts.iter_mut().filter(|attempt| attempt.run.is_none()) {
            let run = runner.run(&attempt.transaction, &mut |key: &EntityKey| {
                if state.owns(key) {
                    return Some(state.read(key));
                }
                let at = self.fetched.find_or_push(key, || {
                    post.send(state.owner(key.hash()), &Message::Fetch(wire(key)));
                    None
                });
                self.fetched[at].clone()
            });
            attempt.run = run.outcome.is_some().then_some(run);
        }
    }

    fn reserve(&mut self, context: &mut Context) {
        for (index, attempt) in (0..).zip(&mut self.attempts) {
            let identity = attempt.transaction.identity;
            if let Some(run) = attempt.run.take_if(|run| matches!(run.outcome, Some(Err(_)))) {
                self.endings.push(Ending::new(identity, identity.order - 2 * GROUP, run.outcome));
            }
            for (key, touch) in attempt.run.iter().flat_map(|run| run.touches.iter()) {
                let (order, writes) = (identity.order, touch.revision > 0);
                let message = Message::Reserve { key: wire(key), order, index, writes };
                context.post.send(context.state.owner(key.hash()), &message);
            }
        }
    }

    fn decide(&mut self, context: &mut Context) {
        for (index, attempt) in (0..).zip(&mut self.attempts) {
            let (identity, conflicts) = (attempt.transaction.identity, attempt.conflicts);
            let (order, reordered) = (identity.order, conflicts.read_after_write);
            let wins = !(conflicts.write_after_write || reordered && conflicts.write_after_read);
            if let Some(run) = attempt.run.take_if(|_| wins) {
                write(&run, context);
                let rank = if reordered { -GROUP - order } else { order };
                self.endings.push(Ending::new(identity, rank, run.outcome));
            }
            for (key, _) in attempt.run.iter().flat_map(|run| run.touches.iter()) {
                let message = Message::Lock { key: wire(key), order, index };
                context.post.send(context.state.owner(key.hash()), &message);
            }
        }
    }

    fn entity(&mut self, key: &[u8], context: &Context) -> &mut Entity {
        let key = EntityKey::from_bytes(key);
        let at = self.entities.find_or_push(&key, || {
            let row = context.state.read(&key);
            Entity { before: row.clone(), row, queue: VecDeque::new() }
        });
        &mut self.entities[at]
    }
}

impl Attempt {
    fn run_if_granted(&mut self, context: &mut Context) -> Option<Ending> {
        self.run.take_if(|first| first.touches.iter().count() == self.granted.iter().count())?;
        context.tally.serial += 1;
        let run = (context.runner)
            .run(&self.transaction, &mut |key: &EntityKey| self.granted.get(key).cloned());
        if let Some(Ok(_)) = run.outcome {
            write(&run, context);
        }
        for (key, _) in self.granted.iter() {
            context.post.send(context.state.owner(key.hash()), &Message::Unlock(wire(key)));
        }
        let identity = self.transaction.identity;
        Some(Ending::new(identity, GROUP + identity.order, run.outcome))
    }
}

impl Entity {
    fn grant(&self, key: &serde_bytes::Bytes, context: &mut Context) {
        if let Some(&Handle { worker, index }) = self.queue.front() {
            context.post.send(worker, &Message::Granted { key, index, row: self.row.pack(true) });
        }
    }
}

fn write(run: &Run, context: &mut Context) {
    for (key, touch) in run.touches.iter().filter(|(_, touch)| touch.revision > 0) {
        let row = touch.row.as_ref().expect("a finished run had all its entities");
        context
            .post
            .send(context.state.owner(key.hash()), &Message::Write(wire(key), row.pack(true)));
    }
}
