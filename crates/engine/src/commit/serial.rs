//! The serial phase: one worker runs the transactions that repair left, one after another.
//!
//! It works in rounds. A transaction that finds all that it needs finishes. One that does not asks
//! for copies and waits, and its writes so far go on a scratch pad, so that those behind it on the
//! same entities ask for what they will need once it has finished. Others overtake it, except in a
//! replay, where the order is given.

use std::time::Duration;

use bytes::Bytes;

use super::{Copies, MOST_EPOCHS_WAITING, MOST_TOUCHES_IN_VAIN, Message, Settled, copies};
use crate::closing::Ending;
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap};
use crate::plan::Hints;
use crate::post::messages;
use crate::row::Row;
use crate::run::{Footprint, Manner, Need, Rations, Run};
use crate::state::State;
use crate::transaction::{AFTER_ALL, Route, Transaction};

/// The phase has at least this many rounds, and more while it is within both limits below.
const LEAST_ROUNDS: u32 = 3;
const MOST_ROUNDS: u32 = 32;
const TIME_LIMIT: Duration = Duration::from_millis(5);
/// The limits double each time that the oldest transaction has been carried this often, so that it
/// finishes in the end even if its entities keep changing between epochs.
const PATIENCE_EPOCHS: u32 = 256;
/// Where epochs are slow that takes too long, so it also gets one more round for this many of them.
const EPOCHS_FOR_A_ROUND: u32 = 16;
/// More than this many unfinished transactions are shed, the youngest first.
const MOST_CARRIED: usize = 4096;
/// A transaction that has lacked something in this many runs is probably in a loop.
const RUNS_BEFORE_GUESSING: u32 = 1;

struct Queued {
    transaction: Transaction,
    runs: u32,
    /// Of the last of them.
    footprint: Footprint,
    /// It is waiting for an earlier transaction, and maybe for nothing else.
    blocked: bool,
}

pub(super) struct Serial {
    steps: u32,
    /// The owned entities that have been copied to the serial worker.
    lent: KeyMap<Need>,
    // The rest is used on the serial worker alone.
    queue: Vec<Queued>,
    copies: Copies,
    finished: i64,
    began: Duration,
    has_rescued: bool,
    pub(super) hints: Hints,
}

impl Serial {
    /// Sends the withdrawn transactions to the serial worker, and has their entities follow.
    pub(super) fn start(withdrawn: Vec<(Transaction, Footprint)>, context: &mut Context) -> Self {
        let Context { state, post, directions, experience, .. } = context;
        let mut fetch = |key: &EntityKey, need| {
            let owner = state.owner(key.hash());
            if owner != directions.serial_worker {
                post.send(owner, &Message::Fetch(key.as_ref(), need));
            }
        };
        for footprint in std::mem::take(&mut experience.footprints) {
            footprint.uses().for_each(|(key, need)| fetch(&key, need));
        }
        if state.me == directions.serial_worker {
            directions.hints.uses().for_each(|(key, need)| fetch(&key, need));
        }
        for (transaction, footprint) in &withdrawn {
            if footprint.is_empty() {
                fetch(&transaction.root, Need::Row);
            }
            footprint.uses().for_each(|(key, need)| fetch(&key, need));
        }
        for (transaction, _) in &withdrawn {
            post.send(directions.serial_worker, &Message::Withdrawn(transaction.pack()));
        }
        post.unsettled(AFTER_ALL);
        // Or the runs that were withdrawn could use up what these need, and nobody would finish.
        context.runner.rations = Rations::default();
        let (lent, queue, copies, began, hints) = Default::default();
        Self { steps: 0, lent, queue, copies, finished: 0, began, has_rescued: false, hints }
    }

    pub(super) fn step(
        &mut self,
        parcels: &[Bytes],
        entities: &mut KeyMap<Settled>,
        context: &mut Context,
    ) {
        for (_, message) in messages(parcels) {
            match message {
                Message::Withdrawn(packed) => {
                    let transaction = packed.unpack();
                    self.queue.push(Queued {
                        transaction,
                        runs: 0,
                        footprint: Footprint::default(),
                        blocked: false,
                    });
                }
                Message::Fetch(key, need) => {
                    let key = key.to_key();
                    if self.lent.get(&key) < Some(&need) {
                        self.lent.set(&key, need);
                        let copy = copies::copy(&key, need, owned(&key, entities, context.state));
                        context.post.send(context.directions.serial_worker, &copy);
                    }
                }
                Message::Copy(key, need, row) => self.copies.receive(key, need, &row),
                Message::Return(key, returned) => {
                    let row = owned(&key.to_key(), entities, context.state);
                    *row = returned.unpack().filled_from(row);
                }
                _ => unreachable!("not a message of the serial phase"),
            }
        }
        self.steps += 1;
        if self.queue.is_empty() {
            return;
        }
        // Owners answer in the odd steps.
        if self.steps == 1 {
            self.queue.sort_by_cached_key(|q| (q.transaction.rank, q.transaction.identity.order));
        } else if self.steps.is_multiple_of(2) {
            let is_last = self.is_last_round(context);
            self.round(is_last, entities, context);
            if is_last || self.queue.is_empty() {
                return self.finish(context);
            }
            if self.steps == 2 {
                self.began = context.runner.monitor.elapsed();
            }
        }
        context.post.unsettled(AFTER_ALL);
    }

    fn is_last_round(&self, context: &Context) -> bool {
        let age = self.queue[0].transaction.identity.age();
        let patience = 1 << (age / PATIENCE_EPOCHS).min(20);
        let earned = (LEAST_ROUNDS + age / EPOCHS_FOR_A_ROUND).min(MOST_ROUNDS);
        let (round, elapsed) = (self.steps / 2, context.runner.monitor.elapsed() - self.began);
        // A call on trial may not guess, so each round finds it only one more entity.
        let has_time =
            elapsed <= TIME_LIMIT * patience || self.queue.iter().any(|q| q.transaction.suspect);
        let rounds = if has_time { MOST_ROUNDS } else { LEAST_ROUNDS } * patience;
        !context.directions.is_replay() && round >= rounds.max(earned)
    }

    fn round(&mut self, is_last: bool, entities: &mut KeyMap<Settled>, context: &mut Context) {
        let is_replay = context.directions.is_replay();
        let mut scratch = KeyMap::<Row>::default();
        let mut touches_in_vain = 0;
        context.runner.start_clock();
        for mut queued in std::mem::take(&mut self.queue) {
            let Queued { transaction, runs, .. } = &queued;
            let mut blocked = is_replay && !self.queue.is_empty();
            // Behind a long transaction, scouting again and again would find nothing new.
            if blocked && (transaction.suspect || self.queue[0].runs > MOST_ROUNDS)
                || queued.blocked && touches_in_vain > MOST_TOUCHES_IN_VAIN
            {
                self.queue.push(queued);
                continue;
            }
            let manner = match runs + transaction.identity.age() {
                _ if transaction.suspect => Manner::Careful,
                ..RUNS_BEFORE_GUESSING => Manner::Scouting,
                _ => Manner::Guessing,
            };
            let (state, on_trial) = (&*context.state, transaction.suspect && !is_replay);
            context.tally.runs += 1;
            let is_rationed = transaction.route == Route::Ordinary && *runs == 0 && !is_replay;
            let mut refused = None;
            let run = context.runner.run(transaction, manner, on_trial, |key, rations| {
                if is_rationed && rations.is_exhausted(key) {
                    refused = refused.or_else(|| rations.refuse(key));
                    return None;
                }
                let guess = scratch.get(key).filter(|_| !transaction.suspect);
                blocked |= guess.is_some();
                if state.owns(key) {
                    Some(guess.unwrap_or_else(|| owned(key, entities, state)).clone())
                } else {
                    self.copies.read(key, guess)
                }
            });

            if let Some(refusal) = refused {
                let ending =
                    super::turn_away(&transaction.identity, refusal, &mut self.has_rescued);
                context.endings.push((transaction.identity, ending));
                continue;
            }
            if run.outcome.is_some() && !blocked {
                self.commit(transaction, run, entities, context);
                continue;
            }
            if self.copies.awaits_store(&run) {
                let ending = super::wait_for_store(&transaction.identity, context);
                context.endings.push((transaction.identity, ending));
                continue;
            }
            if !is_last {
                run.needs().for_each(|(key, need)| self.copies.fetch(key, need, context));
                run.writes().for_each(|(key, row)| scratch.set(key, row.clone()));
            } else if queued.blocked {
                touches_in_vain += run.touches.len();
            }
            (queued.runs, queued.footprint) = (queued.runs + 1, context.runner.retire(run).0);
            queued.blocked = if is_last { queued.blocked } else { blocked };
            self.queue.push(queued);
        }
    }

    fn commit(
        &mut self,
        transaction: &Transaction,
        run: Run,
        entities: &mut KeyMap<Settled>,
        context: &mut Context,
    ) {
        for (key, row) in run.writes() {
            if context.state.owns(key) {
                *owned(key, entities, context.state) = row.clone();
            } else {
                self.copies.write(key, row);
            }
        }
        let rank = transaction.rank.unwrap_or(AFTER_ALL + self.finished);
        let outcome = if transaction.identity.age() > 0 && !context.directions.is_replay() {
            let (footprint, outcome) = context.runner.retire(run);
            self.hints.add(&footprint);
            outcome
        } else {
            context.runner.discard(run)
        };
        let outcome = outcome.expect("it ran to its end");
        context.endings.push((transaction.identity, Ending::Finished { rank, outcome }));
        context.tally.serial += 1;
        self.finished += 1;
    }

    /// Sends the entities back, and carries over what has not finished.
    fn finish(&mut self, context: &mut Context) {
        self.copies.give_back(context);
        for (place, Queued { transaction, footprint, blocked, .. }) in
            self.queue.drain(..).enumerate()
        {
            let identity = transaction.identity;
            if place >= MOST_CARRIED || blocked && identity.age() >= MOST_EPOCHS_WAITING {
                context.endings.push((identity, Ending::Shed));
            } else {
                context.experience.footprints.push(footprint);
                context.endings.push((identity, Ending::Carried(Route::Serial)));
            }
        }
    }
}

/// An entity that this worker owns, as the epoch has left it so far.
fn owned<'a>(key: &EntityKey, entities: &'a mut KeyMap<Settled>, state: &State) -> &'a mut Row {
    let at = entities.find_or_push(key, || {
        let base = state.read(key);
        Settled { row: base.clone(), base }
    });
    &mut entities[at].row
}
