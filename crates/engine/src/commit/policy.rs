//! Every guess that the commit rule makes. None of them can change an outcome.
//!
//! **Strict functions.** A visit may stand only thanks to an earlier transaction that then fails,
//! as a debit does after a deposit. It fails a pass late, and can take others with it. A function
//! whose visits do that is treated *strictly* for a while: its visit is deferred in the first pass
//! if an unsettled transaction wrote the entity before it. That is Aria's rule, which never fails
//! late. A function that takes no notice of the state, such as a credit, never becomes strict.

use std::collections::{BTreeMap, BTreeSet};

use super::Status;
use super::loans::Lent;
use crate::model::key::EntityKey;
use crate::model::transaction::{Lane, Order, Transaction};
use crate::step::failure::Cause;
use crate::{Epoch, FunctionId, RequestHash};

/// A function that fails late again within this many epochs is strict for twice as long as before.
/// So at most about one epoch in this many pays a step for it.
const CALM_EPOCHS: Epoch = 64;
const MAX_STRICT_EPOCHS: Epoch = 512;
/// An entity with this many visits keeps every worker waiting, so it is worth checking only once.
pub(super) const HOT_VISITS: u32 = 64;
/// A copy that so many transactions read in one epoch is asked for again.
pub(super) const POPULAR_READERS: u32 = 2;
/// After so many stalls a transaction moves to the serial lane. It gets a round there, and one more
/// for each further stall. Otherwise one whose keys change from epoch to epoch would never have them all.
const MAX_STALLS: u32 = 2;
/// A round cannot fetch what another share writes, so after so many stalls the lane is not divided.
const MAX_STALLS_IN_A_SUBLANE: u32 = 4;
/// The epoch of a transaction in which it gets more rounds in any case, and how many.
const LAST_USUAL_EPOCH: u32 = 4;
const LAST_USUAL_ROUNDS: u32 = 1;
/// Calls follow their root to the serial lane, which keeps the root there. So now and then they stay
/// behind until the lane has let go of it, in case the conflicts that brought it there are over. Each
/// time that they are not, calls follow for four times as long.
const MIN_FOLLOWING_EPOCHS: Epoch = 48;
const MAX_FOLLOWING_EPOCHS: Epoch = 3072;
const STAYING_EPOCHS: Epoch = 8;
/// After so many, only one in as many new calls of a function fetches copies for a second look.
const MAX_USELESS_PEEKS: u64 = 16;
/// A call on trial may not guess, so each round finds it only one more entity.
const ISOLATED_RETRY_ROUNDS: u32 = 32;
/// The most epochs that a transaction waits for a time budget before it is shed.
const MAX_WAITS: u32 = 128;
/// The same for the store: a second or more.
const MAX_WAITS_FOR_STORE: u32 = 512;
/// Each transaction that waits for the store runs again in every epoch. So that this delays no other,
/// a worker sheds those beyond this number, the youngest first.
const MAX_WAITING_FOR_STORE: u32 = 1024;
/// What one worker defers beyond this is shed, the youngest first.
const MAX_DEFERRED_BYTES: usize = 8 << 20;
/// How many requests a worker remembers as slow.
const MAX_SLOW: usize = 4096;
/// A replay would need many rounds to find more entities than this, so the plan names them.
const REACH_FOR_HINTS: u32 = 16;

/// Why a transaction does not finish in this epoch.
#[derive(Clone, Copy, Debug)]
pub(super) enum DeferReason {
    /// It lacks copies, and had so many entities.
    Lacks {
        reach: u32,
    },
    /// It needed no other worker at first, and does on the state that it now finds.
    Spreads,
    /// It lacks a large value that is still in the store.
    AwaitsStore,
    /// It may be over the limit, which only an exact run can tell.
    TooLarge,
    Failed(Cause),
}

/// What a worker has learned from earlier epochs.
#[derive(Default)]
pub(crate) struct Policy {
    epoch: Epoch,
    /// The last epoch in which a first pass did not settle everything.
    last_failure: Option<Epoch>,
    strict: BTreeMap<FunctionId, Strictness>,
    /// By hash, the roots that the serial lane has had lately.
    followed: BTreeMap<u64, Following>,
    /// By function, how many second looks in a row have found nothing.
    useless_peeks: BTreeMap<FunctionId, u64>,
    /// Requests of which one run here took a whole time budget.
    slow: BTreeSet<RequestHash>,
    /// How many more transactions may wait for the store in this epoch.
    room_to_wait: u32,
}

#[derive(Clone, Copy, Default)]
struct Strictness {
    through: Epoch,
    span: Epoch,
}

struct Following {
    last: Epoch,
    through: Epoch,
    span: Epoch,
}

impl Policy {
    pub(crate) fn begin_epoch(&mut self) {
        self.epoch += 1;
        self.strict.retain(|_, it| self.epoch <= it.through + CALM_EPOCHS);
        self.followed.retain(|_, it| self.epoch <= it.last + 2 * STAYING_EPOCHS);
    }

    /// Says, in each epoch, whether the store has stopped answering. Nothing waits for it then.
    pub(crate) fn note_store(&mut self, is_late: bool) {
        self.room_to_wait = if is_late { 0 } else { MAX_WAITING_FOR_STORE };
    }

    /// Makes strict the functions that have failed late, on any worker.
    pub(super) fn note_late_failures(&mut self, functions: &[FunctionId]) {
        for function in functions {
            let strictness = self.strict.entry(*function).or_default();
            if strictness.through < self.epoch {
                let span = (strictness.span * 2).clamp(1, MAX_STRICT_EPOCHS);
                *strictness = Strictness { through: self.epoch + span, span };
            }
        }
    }

    pub(super) fn is_strict(&self, function: FunctionId) -> bool {
        self.strict.get(&function).is_some_and(|it| self.epoch <= it.through)
    }

    pub(super) fn note_slow(&mut self, request: RequestHash) {
        if self.slow.len() >= MAX_SLOW {
            self.slow.pop_first();
        }
        self.slow.insert(request);
    }

    /// Whether a new call is to wait until its ID has been checked. Running a repeat is a waste, and
    /// a client that gives up sooner than its call runs would never get the reply.
    pub(super) fn is_slow_repeat(&self, transaction: &Transaction) -> bool {
        transaction.order.lane() == Lane::New && self.slow.contains(&transaction.request)
    }

    pub(super) fn note_failures(&mut self) {
        self.last_failure = Some(self.epoch);
    }

    /// Whether this epoch will probably need a second pass anyway.
    pub(super) fn expects_failures(&self) -> bool {
        self.last_failure == Some(self.epoch - 1)
    }

    /// Whether a transaction fetches what it lacks, to scout a second time in its epoch. Most new
    /// calls need only one look, but in the serial lane others would wait while it scouts.
    pub(super) fn peeks(&self, transaction: &Transaction, lane: Lane) -> bool {
        let useless = self.useless_peeks.get(&transaction.function).copied().unwrap_or(0);
        let may_gain = useless < MAX_USELESS_PEEKS
            || transaction.request.short().is_multiple_of(MAX_USELESS_PEEKS);
        transaction.order.age() > 0 || (lane == Lane::Serial && may_gain)
    }

    /// `has_gained` says that the second look needed the result of an entity that the first had not.
    pub(super) fn note_peek(&mut self, function: FunctionId, has_gained: bool) {
        let useless = self.useless_peeks.entry(function).or_default();
        *useless = if has_gained { 0 } else { *useless + 1 };
    }

    /// Defers or sheds a transaction, and adds the setback to its record.
    pub(super) fn decide(
        &mut self,
        transaction: &mut Transaction,
        reason: DeferReason,
        lent: &Lent,
    ) -> Status {
        let is_root_lent = lent.has_root_of(transaction);
        let Transaction { order, function, ref root, ref mut history, .. } = *transaction;
        let (lane, is_strict) = (order.lane(), self.is_strict(function));
        let is_serial = match reason {
            DeferReason::Failed(Cause::Overloaded) => return Status::Shed,
            DeferReason::Failed(Cause::Busy) if history.waits >= MAX_WAITS => return Status::Shed,
            DeferReason::AwaitsStore if self.room_to_wait == 0 => return Status::Shed,
            DeferReason::AwaitsStore if history.waits >= MAX_WAITS_FOR_STORE => {
                return Status::Shed;
            }
            DeferReason::Failed(Cause::Busy) | DeferReason::AwaitsStore => {
                self.room_to_wait -= u32::from(matches!(reason, DeferReason::AwaitsStore));
                history.waits += 1;
                false
            }
            DeferReason::TooLarge | DeferReason::Failed(Cause::TooLong) => true,
            _ if is_root_lent => is_strict || !self.stays(root),
            DeferReason::Lacks { reach } => {
                history.stalls += u32::from(reach <= history.reach);
                history.reach = history.reach.max(reach);
                history.stalls >= MAX_STALLS
            }
            DeferReason::Spreads => is_strict || order.age() >= MAX_STALLS,
            DeferReason::Failed(Cause::Exposed) => true,
            // Its chain has become shorter, which is progress.
            DeferReason::Failed(Cause::Behind) => is_strict,
            // A new call may only have lacked copies.
            DeferReason::Failed(Cause::Aborts | Cause::Conflict) => {
                is_strict || lane == Lane::Retry
            }
        };
        defer(order, if is_serial || lane == Lane::Serial { Lane::Serial } else { Lane::Retry })
    }

    /// Whether a transaction is to stay at its root, which the serial lane has in this epoch.
    fn stays(&mut self, root: &EntityKey) -> bool {
        let (now, span) = (self.epoch, MIN_FOLLOWING_EPOCHS);
        let first = Following { last: now, through: now + span, span };
        let root = self.followed.entry(root.hash()).or_insert(first);
        root.last = now;
        if now > root.through + STAYING_EPOCHS {
            root.span = MAX_FOLLOWING_EPOCHS.min(root.span * 4);
            root.through = now + root.span;
        }
        now > root.through
    }

    /// Says, for each deferred transaction of one worker in turn, whether there is room for it.
    pub(crate) fn room() -> impl FnMut(&Transaction) -> bool {
        let mut bytes = 0;
        move |transaction| {
            bytes += transaction.bytes();
            bytes <= MAX_DEFERRED_BYTES
        }
    }
}

pub(super) fn defer(order: Order, lane: Lane) -> Status {
    if order.age() < Order::MAX_AGE { Status::Deferred(lane) } else { Status::Shed }
}

/// How often in one epoch the serial lane waits for copies that this transaction lacks.
pub(super) fn extra_rounds(transaction: &Transaction, is_suspect: bool) -> u32 {
    let earned = transaction.history.stalls.saturating_sub(MAX_STALLS - 1);
    match transaction.order.age() + 1 {
        _ if is_suspect => earned.max(ISOLATED_RETRY_ROUNDS),
        LAST_USUAL_EPOCH => earned.max(LAST_USUAL_ROUNDS),
        _ => earned,
    }
}

pub(super) fn needs_whole_lane(transaction: &Transaction) -> bool {
    transaction.history.stalls >= MAX_STALLS_IN_A_SUBLANE
}

pub(super) fn needs_hints(transaction: &Transaction) -> bool {
    transaction.history.reach > REACH_FOR_HINTS
}
