//! The commit rule: repair, and a serial phase for what repair leaves.
//!
//! The goal is the outcome of running the epoch's transactions one at a time, in order.
//!
//! **Repair.** Each transaction runs at the owner of its root, optimistically, and sends every other
//! entity's owner a trace of its visit there. An owner keeps a timeline of each entity's visits, in
//! order, and runs each again on the state that the one before left. It does not ask whether the
//! state differs from what the transaction saw, only whether the entity would have *said* anything
//! different. If not, the visit stands, with its new state: a thousand credits to one account pass
//! in one local loop (see [`crowd`]). If so, the transaction is sent the right state and runs
//! again.
//!
//! When a step sends nothing, every visit stands, and by induction over the order the outcome is the
//! serial one. More generally, it is so for all transactions before the first unsettled one.
//!
//! **Draining.** A truly serial chain advances only one transaction a round. So after a few rounds,
//! a transaction that would need another one withdraws instead, and after a few more, everything
//! from the first unsettled transaction on is withdrawn at once. That bounds repair's steps.
//!
//! **The serial phase.** One worker gets the withdrawn transactions and copies of their entities,
//! runs them after all the others at the speed of memory, and sends the entities back. Only a
//! transaction that keeps needing more entities is carried to the next epoch.
//!
//! **Gathering.** Where repair keeps taking many rounds, an epoch may skip it: every transaction that
//! needs a second worker goes to the serial phase after its first run. See [`approach`].
//!
//! **Absent values.** A run that lacks a large value fetches it from its owner, even if that is its
//! own worker. If the answer lacks it too, it is still in the store, and the transaction is carried.
//!
//! Everything here but the order is a heuristic, and may depend on placement and clocks: who was
//! moved in the order goes into the [`Plan`](crate::Plan).

mod approach;
mod attempt;
mod copies;
mod crowd;
mod queue;
mod repair;
mod serial;
mod timelines;

pub(crate) use approach::Approach;
use approach::Contest;
use bytes::Bytes;
use copies::Copies;
use queue::Queue;
use repair::{Repair, Stage};
use serde::{Deserialize, Serialize};
use serial::Serial;
use timelines::Timelines;

use crate::closing::{Ending, close, report_hints};
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::post::{Post, messages};
use crate::row::{PackedRow, Row};
use crate::run::{Footprint, Need, Outcome, Refusal};
use crate::transaction::{Identity, Order, PackedTransaction, Route, Transaction};
use crate::{Epoch, Facts, WorkerIndex};

/// A round is two steps: visits out, corrections back.
const REPAIR_STEPS: u32 = 12;
const DRAIN_STEPS: u32 = 6;

/// When a long run is given up, each transaction behind it may make the same run, also in vain, as
/// all do that scan from one cursor. After this many entities, the rest give up without running.
const MOST_TOUCHES_IN_VAIN: usize = 2 << 10;

/// The most transactions and entities that a worker goes through in an epoch to make offers. With
/// more than this, a step costs less than an offer that is made in vain.
const OFFER_BUDGET: usize = 6 << 10;

/// An epoch with more calls, as in a large cluster's backlog, always begins with repair. For one
/// worker to run them all, even once as a challenge, would stop everyone for seconds.
const MOST_TO_GATHER: usize = 32_000;

/// The most epochs that a transaction waits behind others before it is shed.
const MOST_EPOCHS_WAITING: u32 = 128;
/// Longer than a full backlog takes to clear, at one ration an epoch.
const EPOCHS_BEFORE_RESCUE: u32 = 48;
/// The most epochs that a transaction waits for the store before it is shed: a second or more.
const MOST_EPOCHS_FOR_STORE: u32 = 512;

#[derive(Serialize, Deserialize)]
enum Message<'a> {
    /// To an entity's owner. It replaces the transaction's earlier visit there.
    Visit(#[serde(borrow)] KeyRef<'a>, #[serde(borrow)] timelines::PackedVisit<'a>),
    Retract(KeyRef<'a>, Order),
    /// To a transaction whose visit does not stand: the row that it should have found.
    Correction(KeyRef<'a>, u32, PackedRow<'a>),
    /// To a transaction whose visit was turned away.
    Refused(u32, Refusal),
    /// To an entity's owner: asks for a copy of it, as the phase found it.
    Fetch(KeyRef<'a>, Need),
    Copy(KeyRef<'a>, Need, PackedRow<'a>),
    /// A parcel of the closing step, sent early.
    Offer(#[serde(with = "serde_bytes")] &'a [u8]),
    /// To the serial worker.
    Withdrawn(PackedTransaction<'a>),
    /// From the serial worker: an entity as it leaves it.
    Return(KeyRef<'a>, PackedRow<'a>),
}

/// The entities whose large values these parcels ask for.
pub(crate) fn large_fetches(parcels: &[Bytes]) -> impl Iterator<Item = EntityKey> {
    messages(parcels).filter_map(|(_, message)| match message {
        Message::Fetch(key, Need::LargeFields) => Some(key.to_key()),
        _ => None,
    })
}

/// Has worker 0 tell the others how to commit, in the step before they start.
/// `admitted` is its own share of the epoch's calls.
pub(crate) fn choose_approach(admitted: usize, context: &mut Context) {
    let calls = admitted * usize::from(context.state.placement.workers);
    if context.state.me == 0 && !context.directions.is_replay() && calls <= MOST_TO_GATHER {
        let now = context.runner.monitor.elapsed();
        context.post.facts.approach = context.experience.contest.choose(now);
    }
}

pub(crate) fn send_offer(to: WorkerIndex, parcel: &[u8], post: &mut Post) {
    post.send(to, &Message::Offer(parcel));
}

/// The closing step's parcels, out of a step in which every worker made an offer.
pub(crate) fn offered(parcels: &[Bytes]) -> Vec<Bytes> {
    let offers = messages(parcels).filter_map(|(from, message)| match message {
        Message::Offer(parcel) => Some(parcels[usize::from(from)].slice_ref(parcel)),
        _ => None,
    });
    offers.collect()
}

/// One worker's part of the outcome, should repair end now.
pub(crate) struct Forecast<'a> {
    pub(crate) outcomes: Vec<(&'a Identity, &'a Outcome)>,
    /// Of its entities.
    pub(crate) digest: u64,
}

fn wait_for_store(identity: &Identity, context: &Context) -> Ending {
    assert!(!context.directions.is_replay(), "a replay took a step before its values had arrived");
    match identity.age() {
        ..MOST_EPOCHS_FOR_STORE => Ending::Carried(Route::Ordinary),
        _ => Ending::Shed,
    }
}

/// What becomes of a transaction that came to an entity after it had had its ration.
///
/// A ration can go to runs that are turned away elsewhere, so that nobody finishes. So the oldest
/// of a worker's is rescued: it goes straight to the next serial phase, and is not rationed there.
fn turn_away(identity: &Identity, refusal: Refusal, has_rescued: &mut bool) -> Ending {
    match (identity.age(), refusal) {
        (EPOCHS_BEFORE_RESCUE.., _) if !std::mem::replace(has_rescued, true) => {
            Ending::Carried(Route::Serial)
        }
        (..MOST_EPOCHS_WAITING, Refusal::Wait) => Ending::Carried(Route::Ordinary),
        _ => Ending::Shed,
    }
}

/// An entity that this worker owns and the epoch has touched.
struct Settled {
    /// As the epoch found it.
    base: Row,
    row: Row,
}

/// What one epoch's commit leaves to the next. It is only ever used for guessing.
#[derive(Default)]
pub(crate) struct Experience {
    /// What each transaction that was carried over had touched, so that one round can fetch it all.
    footprints: Vec<Footprint>,
    /// The first round made corrections.
    corrected: bool,
    pub(crate) contest: Contest,
}

pub(crate) struct Commit {
    epoch: Epoch,
    phase: Phase,
    offer_budget: usize,
}

enum Phase {
    Repair { repair: Repair, steps: u32 },
    Serial { serial: Serial, entities: KeyMap<Settled> },
}

impl Phase {
    /// Starts from the entities as the transactions before `end` leave them.
    fn serial(
        timelines: &Timelines,
        end: Order,
        withdrawn: Vec<(Transaction, Footprint)>,
        context: &mut Context,
    ) -> Self {
        let mut entities = KeyMap::with_capacity(2 * timelines.len());
        for (key, base, row) in timelines.rows(end) {
            entities.push(key.clone(), Settled { base: base.clone(), row: row.clone() });
        }
        Self::Serial { serial: Serial::start(withdrawn, context), entities }
    }
}

impl Commit {
    /// Takes the transactions whose roots this worker owns, and runs them for the first time.
    pub(crate) fn start(
        epoch: Epoch,
        parcels: &[Bytes],
        facts: &Facts,
        context: &mut Context,
    ) -> Self {
        let mut repair = Repair::new(parcels, context.state);
        let phase = match facts.approach {
            Approach::Repair => {
                repair.step(&[], 0, Self::stage(0, context), context);
                Phase::Repair { repair, steps: 1 }
            }
            // No worker sends a visit, so each knows by itself that repair is over.
            Approach::Gather => {
                repair.step(&[], 0, Stage::Draining, context);
                let (timelines, withdrawn) = repair.settle(None, context);
                context.tally.gathered = true;
                Phase::serial(&timelines, Order::MAX, withdrawn, context)
            }
        };
        let offer_budget = if context.state.placement.workers > 1 { OFFER_BUDGET } else { 0 };
        Self { epoch, phase, offer_budget }
    }

    /// Returns whether it has closed the epoch.
    pub(crate) fn step(&mut self, parcels: &[Bytes], facts: &Facts, context: &mut Context) -> bool {
        match &mut self.phase {
            Phase::Repair { repair, steps } => {
                if *steps == 2 {
                    context.experience.corrected = facts.corrected;
                }
                if *steps > 1 && facts.fetched {
                    context.experience.contest.note_exploring();
                }
                if facts.unsettled.is_some() && *steps < REPAIR_STEPS + DRAIN_STEPS {
                    repair.step(parcels, *steps, Self::stage(*steps, context), context);
                    *steps += 1;
                    return false;
                }
                let (timelines, withdrawn) =
                    std::mem::take(repair).settle(facts.unsettled, context);
                let end = facts.unsettled.unwrap_or(Order::MAX);
                if facts.unsettled.is_none() && !facts.serial {
                    close(self.epoch, timelines.rows(end), facts, context);
                    return true;
                }
                self.phase = Phase::serial(&timelines, end, withdrawn, context);
                false
            }
            Phase::Serial { serial, entities } => {
                serial.step(parcels, entities, context);
                if facts.unsettled.is_none() {
                    let rows = entities.iter().map(|(key, Settled { base, row })| (key, base, row));
                    close(self.epoch, rows, facts, context);
                    report_hints(std::mem::take(&mut serial.hints), context.post);
                }
                facts.unsettled.is_none()
            }
        }
    }

    /// `said` is this worker's part of the step. There is no forecast if that keeps repair going.
    pub(crate) fn forecast(&mut self, said: &Facts) -> Option<Forecast<'_>> {
        let Phase::Repair { repair, .. } = &self.phase else { return None };
        if said.unsettled.is_some() || said.serial {
            return None;
        }
        self.offer_budget = self.offer_budget.checked_sub(repair.size().max(1))?;
        repair.forecast()
    }

    fn stage(steps: u32, context: &Context) -> Stage {
        match steps {
            _ if context.directions.is_replay() => Stage::Replaying,
            // Visits arrive in step 1, their corrections in step 2, and retractions in step 3.
            1 | 2 if context.experience.corrected => Stage::Postponing,
            ..REPAIR_STEPS => Stage::Repairing,
            _ => Stage::Draining,
        }
    }
}
