//! What goes into an epoch, what passes between its steps, and what comes out.

pub(crate) mod allocation;
pub(crate) mod directives;
pub(crate) mod escrow;
pub(crate) mod failure;
pub(crate) mod outbox;
pub(crate) mod pins;
pub(crate) mod plan;
pub(crate) mod sublanes;

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::model::stamp::{Epoch, Stamp};
use crate::model::transaction::Order;
use crate::state::Unmarked;
use crate::step::allocation::Allocation;
use crate::step::escrow::{Grant, Totals};
use crate::step::failure::Failure;
use crate::step::pins::Pins;
use crate::{
    Batch, CallReport, CoolDown, EventChunk, FunctionId, GatewayId, Plan, QuarantineDecision,
    Refusals, RequestHash, Sample, StatsByFunction, WorkerIndex,
};

/// One worker's part of an epoch's input.
#[derive(Debug, Default)]
pub struct EpochInput {
    pub epoch: Epoch,
    /// The same on every worker. The last epoch must not have [wanted](EpochReport::wants_opening) one, and the
    /// first outbox then goes only to the [owners of the calls' roots](crate::Engine::root_owner).
    pub skips_opening: bool,
    /// Given by worker 0 alone, and passed on by the engine.
    pub stamp: Option<Stamp>,
    /// The records of each of this worker's readers, in order. A reader's number is on one worker only,
    /// is below 256, and gives an epoch at most 32 MiB.
    pub shards: Vec<(u16, Vec<Batch>)>,
    /// Those of the shards' requests that are to be dropped. Empty in a replay.
    pub refusals: Refusals,
    /// This replay drops every request that its first run did not admit, without an answer, and
    /// runs none that it defers.
    pub skips_repeats: bool,
    /// This replays an epoch of commit cd38d0cb or earlier, so a failed timer is reported as it was
    /// then, without its target and arguments. Events are part of the digest.
    pub is_from_earlier_release: bool,
    /// About how long this worker may spend on new timers. A replay ignores it.
    pub timer_budget: Duration,
    /// More such time, for timers that are late. The limits that keep an epoch short give way to it.
    pub late_timer_budget: Duration,
    /// The logged plan, on every worker, if this is a replay.
    pub replay: Option<Plan>,
    /// The same on every worker. In a replay they only keep requests from running on guessed state.
    pub decisions: Vec<(RequestHash, QuarantineDecision)>,
    /// A replay ignores it.
    pub cool_down: CoolDown,
    /// How long recent epochs waited for the network and the log. It only scales time budgets.
    pub wait: Duration,
    /// Epochs follow each other so quickly that this one does not count as a wait for the store.
    pub is_early: bool,
    /// Its new calls have waited at their readers, and mostly came with those of the epoch before.
    pub continues_burst: bool,
    /// Some worker holds too much that no checkpoint has yet, so large changes wait. A replay ignores it.
    pub is_full: bool,
    /// This worker takes only one transaction that writes more. A replay ignores it.
    pub huge_write_bytes: Option<usize>,
    /// A transaction that writes more is shed, since the log would refuse its epoch. A replay ignores this.
    pub log_room: Option<usize>,
}

/// What every worker must know after a step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StepSummary {
    pub(crate) stamp: Option<Stamp>,
    /// Each worker sets this in the merged summary.
    #[serde(skip)]
    pub(crate) time_stands_still: bool,
    /// New calls were sent to their roots.
    pub(crate) has_new_calls: bool,
    /// Until when any partition has IDs that no root would [recognize](crate::epoch::repeats).
    pub(crate) unmarked: Unmarked,
    /// Some read has lost its state before, so the epoch waits another step before it runs anything.
    pub(crate) waits_for_read: bool,
    /// The entities that this epoch has in escrow.
    pub(crate) grants: Vec<Grant>,
    /// The calls that were not admitted.
    pub(crate) cancelled: Vec<Order>,
    /// The transactions with invalid visits.
    pub(crate) failures: Vec<Failure>,
    /// The functions that failed late.
    pub(crate) late_failures: Vec<FunctionId>,
    pub(crate) allocations: Vec<Allocation>,
    /// The functions that have stalled a step, each with the trips to [helpers](crate::run::slow) that it has earned.
    pub(crate) slow_functions: Vec<(FunctionId, u32)>,
    /// The first transaction that the optimistic lanes cannot finish, in a replay or after a broken grant.
    pub(crate) end: Option<Order>,
    /// The serial lane is waiting for copies.
    pub(crate) serial_busy: bool,
    /// Some worker is near its memory limit.
    pub(crate) short_of_memory: bool,
    /// The store has not been answering some worker's requests for large values.
    pub(crate) store_is_late: bool,
    /// The epochs whose state some read still needs.
    pub(crate) pins: Pins,
    /// The next epoch needs an [opening](crate::epoch::opening), if this step is the last.
    pub(crate) wants_opening: bool,
    /// How many workers were idle. The remaining fields summarize their offers.
    pub(crate) quiet: u16,
    /// It lacks the entities in escrow, whose final rows follow from `totals`.
    pub(crate) digest: u64,
    pub(crate) totals: Totals,
    pub(crate) finished: u64,
    pub(crate) deferred: u64,
    pub(crate) max_epochs: u32,
    /// What the next epoch's serial lane will touch. Every worker divides the lane in the same way
    /// from this.
    pub(crate) serial_footprints: Vec<Bytes>,
}

impl StepSummary {
    /// Moves the epoch's time forward to `time`, on every worker alike, after the first step. An epoch
    /// without an opening has run by then, so the time is that of the next.
    ///
    /// Without a time it stands still: no timer starts, and a transaction that reads the time or sets a
    /// timer is shed. The plan records both, so a replay need not know.
    pub fn set_time(&mut self, time: Option<u64>) {
        self.time_stands_still = time.is_none();
        if let Some((stamp, time)) = self.stamp.as_mut().zip(time) {
            stamp.time = stamp.time.max(time);
        }
    }

    /// Asks for an opening in the next epoch, in case this step is the last.
    pub fn want_opening(&mut self) {
        self.wants_opening = true;
    }

    /// Order and grouping do not matter, but each worker's summary must be merged exactly once.
    pub fn merge(&mut self, other: &Self) {
        self.stamp = self.stamp.or(other.stamp);
        self.has_new_calls |= other.has_new_calls;
        self.unmarked = self.unmarked.max(other.unmarked);
        self.waits_for_read |= other.waits_for_read;
        self.grants.extend_from_slice(&other.grants);
        self.cancelled.extend(&other.cancelled);
        self.failures.extend(&other.failures);
        self.late_failures.extend(&other.late_failures);
        self.allocations.extend(&other.allocations);
        self.slow_functions.extend(&other.slow_functions);
        self.end = self.end.into_iter().chain(other.end).min();
        self.serial_busy |= other.serial_busy;
        self.short_of_memory |= other.short_of_memory;
        self.store_is_late |= other.store_is_late;
        self.wants_opening |= other.wants_opening;
        self.pins.merge(other.pins);
        self.quiet += other.quiet;
        self.serial_footprints.extend_from_slice(&other.serial_footprints);
        self.digest = self.digest.wrapping_add(other.digest);
        self.totals.merge(&other.totals);
        self.finished += other.finished;
        self.deferred += other.deferred;
        self.max_epochs = self.max_epochs.max(other.max_epochs);
    }
}

/// The messages of one step to or from one worker. It is never empty.
pub type PeerBatch = (WorkerIndex, Bytes);

/// Everything that a worker sends in one step.
#[derive(Debug)]
pub struct Outbox {
    /// In order of receiver, which may be this worker too.
    pub message_batches: Vec<PeerBatch>,
    pub summary: StepSummary,
}

/// Everything that a worker receives in one step.
#[derive(Debug)]
pub struct Inbox {
    /// In order of sender.
    pub message_batches: Vec<PeerBatch>,
    /// Every worker's summary, merged.
    pub summary: StepSummary,
}

impl Inbox {
    /// What each worker receives, if these are all workers' outboxes.
    pub fn of_each(outboxes: Vec<Outbox>) -> impl Iterator<Item = Self> {
        let (mut received, mut summary) =
            (vec![Vec::new(); outboxes.len()], StepSummary::default());
        for (from, outbox) in (0..).zip(outboxes) {
            summary.merge(&outbox.summary);
            for (to, message_batch) in outbox.message_batches {
                received[usize::from(to)].push((from, message_batch));
            }
        }
        (received.into_iter())
            .map(move |message_batches| Self { message_batches, summary: summary.clone() })
    }
}

/// Every worker finishes an epoch after the same step.
#[derive(Debug)]
pub enum Progress {
    Continue(Outbox),
    Finished(EpochReport),
}

#[derive(Debug)]
pub struct EpochReport {
    pub stamp: Stamp,
    /// Covers the whole cluster's outcomes and writes, and is the same on every worker.
    pub digest: u64,
    /// Complete only on worker 0.
    pub plan: Plan,
    /// Transactions, in the whole cluster, that got their final reply.
    pub finished: u64,
    /// Transactions, in the whole cluster, that need another epoch even if no input comes.
    pub deferred: u64,
    /// The most epochs that a transaction finished in this one took, in the whole cluster.
    pub max_epochs: u32,
    /// The next epoch must not skip its opening. It is the same on every worker.
    pub wants_opening: bool,
    /// Encoded [`Reply`](crate::Reply)s. They must not be sent before the epoch's cut is accepted.
    pub replies: Vec<(GatewayId, Bytes)>,
    /// Those that this worker's entities emitted. The same holds for them.
    pub events: Vec<EventChunk>,
    /// The log lines and spans of the calls whose IDs this worker owns, and of its reads. The same
    /// holds for them. A replay has none.
    pub calls: Vec<CallReport>,
    pub stats: EpochStats,
}

/// What one worker counted in one epoch, for metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochStats {
    /// Those across machines, so without a hand-out.
    pub steps: u32,
    pub skipped_opening: bool,
    pub committed: u64,
    pub aborted: u64,
    pub duplicates: u64,
    /// Reads that got an answer of any kind.
    pub reads: u64,
    pub shed: u64,
    /// Requests that had to wait for the store, because their ID may be old.
    pub cold_lookups: u64,
    /// Runs of whole transactions, the discarded ones included.
    pub runs: u64,
    /// Runs of one entity's part of a transaction, by its owner.
    pub checks: u64,
    /// Visits to this worker's entities that reached it only as a sum.
    pub summed: u64,
    /// Visits to this worker's entities that it ran ahead of their transactions.
    pub forecasts: u64,
    /// Transactions that finished in the serial lane.
    pub serial: u64,
    /// How many transactions took 1, 2, ... epochs. The last entry also counts all longer ones.
    pub epochs_to_finish: [u64; 8],
    /// The time of the runs and checks of calls, as opposed to timers.
    pub call_time: Duration,
    pub timers: Box<TimerStats>,
    pub samples: Vec<Sample>,
    /// By the function that the client called.
    pub costs: Vec<(FunctionId, Cost)>,
    pub functions: StatsByFunction,
}

/// Of the timers whose entities one worker owns. The counts of calls leave them out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TimerStats {
    pub started: u64,
    /// For each that committed or aborted, how long it had been due at the epoch's time.
    pub lateness: Vec<Duration>,
    pub aborted: u64,
    /// The calls of jobs that committed, and those that aborted. The two above leave them out.
    pub job_calls: [u64; 2],
    /// The indexes that timers are building or dropping. Only one worker counts them.
    pub index_builds: u64,
    /// Those that stay due, because they emit to a topic that takes no events now.
    pub topic_blocked: u64,
    /// Those that this worker has deferred until they are [screened](crate::TimerScreen).
    pub unscreened: Vec<RequestHash>,
    /// Those that have yet to run, and how long the oldest has been due.
    pub pending: u64,
    pub overdue: Duration,
    /// How long after the epoch's time another epoch could start one.
    pub next_in: Option<Duration>,
}

impl EpochStats {
    pub(crate) fn cost(&mut self, function: FunctionId) -> &mut Cost {
        let at = self.costs.iter().position(|(known, _)| *known == function).unwrap_or_else(|| {
            self.costs.push((function, Cost::default()));
            self.costs.len() - 1
        });
        &mut self.costs[at].1
    }
}

/// The time that one function's transactions ran for, the discarded runs included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cost {
    pub time: Duration,
    pub runs: u32,
    pub finished: u32,
    /// What those runs took in or put out, beyond the little that any call has.
    pub bytes: u64,
}
