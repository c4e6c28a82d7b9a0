//! Recording what a visit does to its entity, so that the entity's owner need not run it.
//!
//! A visit *commutes* if it only reads some fields, adds to others, and sets or removes entries of sorted
//! maps that it does not read. Many such visits are validated at once: see `commit::groups`.
//!
//! A function that reads nothing can even run without its entity, which is called running *blind*.
//! It is not known beforehand whether a function will read, and stopping it is slow. So a function
//! that could not run blind is tried less and less often.

use serde_bytes::Bytes;

use super::decoded::Decoded;
use super::operations::{Operation, Operations, Seen};
use super::slow::{self, Host, SlowRuns};
use crate::model::encoding::append;
use crate::model::row::Row;
use crate::model::timer::TIMERS;
use crate::tuning::TUNING;
use crate::{
    Application, Caller, Entries, FieldId, IntegerField, Invocation, Json, Level, RequestHash,
    Scope, Span, Stamp, Stop, Stored, limits,
};

/// A visit's additions, each with its amount.
pub(crate) type Addition = (IntegerField, i64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    #[default]
    OnlyAdds,
    Commutes,
    Recorded,
    /// It has done what no [`Operation`] describes, or nobody knows what it does.
    Unknown,
}

#[derive(Debug, Default)]
pub(crate) struct Accesses {
    kind: Kind,
    /// Empty while it only adds, which is the commonest case and needs nothing but `additions`.
    operations: Vec<u8>,
    has_puts: bool,
    /// The length of those when a caller last got a result that it uses.
    answered: u32,
    /// The rest is complete only while it commutes. The mask has a bit for each field that was read.
    reads: u8,
    read_mask: u8,
    additions: Vec<Addition>,
}

/// Whether they are known depends on the backoff, which differs between two runs.
impl PartialEq for Accesses {
    fn eq(&self, other: &Self) -> bool {
        self.recorded().zip(other.recorded()).is_none_or(|(mine, theirs)| mine == theirs)
            && (!self.commutes() || !other.commutes() || self.additions == other.additions)
    }
}

impl Accesses {
    /// `None` if it only adds, too.
    pub(crate) fn recorded(&self) -> Option<Operations<'_>> {
        let is_listed =
            self.kind < Kind::Unknown && (!self.only_adds() || self.additions.is_empty());
        is_listed.then_some(Operations(&self.operations))
    }

    pub(super) fn is_known(&self) -> bool {
        self.kind < Kind::Unknown
    }

    pub(crate) fn only_reads(&self) -> bool {
        self.commutes() && self.additions.is_empty() && !self.has_puts
    }

    pub(crate) fn commutes(&self) -> bool {
        self.kind <= Kind::Commutes
    }

    pub(crate) fn only_adds(&self) -> bool {
        self.kind == Kind::OnlyAdds
    }

    /// Those of a visit that commutes.
    pub(crate) fn additions(&self) -> &[Addition] {
        &self.additions
    }

    /// Whether it commutes, but could not have run blind.
    pub(crate) fn commutes_with_a_copy(&self) -> bool {
        self.commutes() && self.reads > 0
    }

    /// The operations whose reads must find the same again, if a kept copy is to be of use.
    pub(super) fn relied_on(&self, is_read: bool) -> Option<Operations<'_>> {
        match self.commutes_with_a_copy() {
            true => self.recorded(),
            false => is_read.then(|| Operations(&self.operations[..self.answered as usize])),
        }
    }

    pub(super) fn reset(&mut self, is_known: bool) {
        self.operations.clear();
        self.additions.clear();
        (self.reads, self.read_mask, self.has_puts) = (0, 0, false);
        (self.kind, self.answered) = (if is_known { Kind::OnlyAdds } else { Kind::Unknown }, 0);
    }

    /// The memory that it keeps when it is reset.
    pub(super) fn capacity(&self) -> usize {
        self.operations.capacity() + self.additions.capacity() * size_of::<Addition>()
    }

    pub(super) fn give_up(&mut self) {
        self.kind = Kind::Unknown;
    }

    pub(super) fn note_answer(&mut self) {
        self.answered = self.operations.len() as u32;
    }

    #[inline]
    pub(super) fn note_read(&mut self, field: FieldId, row: &Row) {
        if self.kind == Kind::Unknown || self.commutes() && self.has_read(field) {
            return;
        }
        match Seen::of(field, row) {
            Some(seen) => self.note(Operation::Read(field, seen)),
            None => self.give_up(),
        }
    }

    #[inline]
    pub(super) fn note_add(&mut self, field: IntegerField, amount: i64) {
        match self.only_adds() && self.additions.len() < TUNING.run.max_accesses {
            true => self.additions.push((field, amount)),
            false => self.note(Operation::Add(field, amount)),
        }
    }

    #[inline]
    pub(super) fn note_put(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) {
        self.has_puts = true;
        self.note(Operation::Put(field, Bytes::new(key), value.map(Bytes::new)));
    }

    #[inline(always)]
    pub(super) fn note(&mut self, operation: Operation) {
        if self.kind != Kind::Unknown {
            self.record(operation);
        }
    }

    fn has_read(&self, field: FieldId) -> bool {
        let is_it = |it| matches!(it, Operation::Read(read, _) if read == field);
        self.read_mask >> (field.0 % 8) & 1 == 1 && Operations(&self.operations).iter().any(is_it)
    }

    #[inline(never)]
    fn record(&mut self, operation: Operation) {
        if self.only_adds() {
            for &(field, amount) in &self.additions {
                append(&mut self.operations, &Operation::Add(field, amount));
            }
        }
        let has_room = usize::from(self.reads) + self.additions.len() < TUNING.run.max_accesses;
        let kind = match operation {
            Operation::Scan(_, bytes)
            | Operation::Write(_, bytes)
            | Operation::Put(_, _, Some(bytes))
                if bytes.len() > TUNING.run.max_operation_bytes =>
            {
                return self.give_up();
            }
            _ if self.operations.len() > TUNING.run.max_operation_bytes => return self.give_up(),
            Operation::Read(field, _)
                if has_room && self.additions.iter().all(|(added, _)| added.id() != field) =>
            {
                self.reads += 1;
                self.read_mask |= 1 << (field.0 % 8);
                Kind::Commutes
            }
            Operation::Add(field, amount)
                if has_room && self.commutes() && !self.has_read(field.id()) =>
            {
                self.additions.push((field, amount));
                Kind::Commutes
            }
            // Setting a timer fails if the entity has too many.
            Operation::Put(field, _, value) if field != TIMERS || value.is_none() => Kind::Commutes,
            _ => Kind::Recorded,
        };
        self.kind = self.kind.max(kind);
        append(&mut self.operations, &operation);
    }
}

/// The row that these additions leave, if each fits.
pub(crate) fn add_all(row: &Row, additions: &[Addition]) -> Option<Row> {
    let mut row = row.clone();
    additions.iter().all(|&(field, amount)| field.add(&mut row, amount.into())).then_some(row)
}

/// How one function's blind runs have gone.
#[derive(Clone, Copy, Default)]
pub(super) struct Backoff {
    /// How many calls to skip before the next try.
    left: u32,
    span: u32,
}

impl Backoff {
    /// Tries to learn the accesses of a call whose entity is not here, and whose result is not used.
    pub(super) fn run_blind(
        &mut self,
        application: &dyn Application,
        invocation: Invocation,
        mut scope: Blind,
    ) {
        if self.left > 0 || scope.accesses.kind == Kind::Unknown {
            self.left = self.left.saturating_sub(1);
            return scope.accesses.give_up();
        }
        if slow::invoke(application, invocation, &mut scope).is_err() {
            scope.accesses.give_up();
        }
        if scope.accesses.kind == Kind::Unknown {
            self.span = (self.span * 2).clamp(1, TUNING.run.max_blind_backoff);
            self.left = self.span;
        } else {
            self.span = self.span.saturating_sub(1);
        }
    }
}

/// The scope of a function that runs without its entity.
pub(super) struct Blind<'a> {
    pub(super) accesses: &'a mut Accesses,
    pub(super) slow: &'a mut SlowRuns,
    pub(super) stamp: Stamp,
    pub(super) time_stands_still: bool,
    pub(super) request: RequestHash,
    pub(super) caller: Caller<'a>,
    /// The hash of its key.
    pub(super) entity: u64,
    pub(super) draws: u64,
    pub(super) monitor: &'a dyn crate::Monitor,
    pub(super) stack_factor: usize,
}

impl Blind<'_> {
    fn needs_entity<T>(&mut self) -> Result<T, Stop> {
        self.accesses.give_up();
        Err(Stop::Pending)
    }
}

impl Host for Blind<'_> {
    const IS_OPTIONAL: bool = true;

    #[inline(always)]
    fn slow_runs(&mut self) -> &mut SlowRuns {
        self.slow
    }

    fn entity(&self) -> u64 {
        self.entity
    }

    fn has_come_back(&self) -> bool {
        false
    }

    fn is_guessing(&self) -> bool {
        true
    }

    fn takes_additions(&self) -> bool {
        true
    }

    fn halt(&mut self) {
        self.accesses.give_up();
    }
}

impl Scope for Blind<'_> {
    fn is_interrupted(&self) -> bool {
        self.monitor.is_interrupted()
    }

    fn read(&mut self, _: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.needs_entity()
    }

    fn read_entries(&mut self, _: Span<'_>) -> Result<Entries, Stop> {
        self.needs_entity()
    }

    fn count_entries(&mut self, _: FieldId) -> Result<usize, Stop> {
        self.needs_entity()
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.accesses.note_put(field, key, value);
        let is_valid = self.accesses.commutes() && key.len() <= limits::ENTRY_KEY_BYTES;
        if is_valid { Ok(()) } else { self.needs_entity() }
    }

    fn schedule(&mut self, _: Option<&str>, _: u64, _: Invocation<'_>) -> Result<(), Stop> {
        self.needs_entity()
    }

    fn clear_entries(&mut self, _: FieldId) -> Result<(), Stop> {
        self.needs_entity()
    }

    fn remember(&mut self, _: FieldId, _: Decoded) {}

    fn write(&mut self, _: FieldId, _: &[u8]) {
        self.accesses.give_up();
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        self.accesses.note_add(field, amount);
        // A loop of additions may end only by overflowing, so it is made to read.
        self.accesses.kind != Kind::Unknown
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        self.needs_entity()
    }

    fn delete(&mut self) {
        self.accesses.give_up();
    }

    fn call(&mut self, _: Invocation<'_>) -> Result<Json, Stop> {
        self.accesses.give_up();
        Err(Stop::Pending)
    }

    fn emit(&mut self, _: &str, _: &[u8]) {
        self.accesses.give_up();
    }

    /// Only the entity's owner knows whether the line counts.
    fn log(&mut self, _: Level, _: &str) {
        self.accesses.give_up();
    }

    fn revision(&self) -> u32 {
        0
    }

    fn now(&mut self) -> u64 {
        if self.time_stands_still {
            self.accesses.give_up();
        }
        self.stamp.time
    }

    fn caller(&mut self) -> Caller<'_> {
        self.caller
    }

    /// The number is the real one only in the visit's first call.
    fn random(&mut self) -> u64 {
        self.accesses.give_up();
        self.draws += 1;
        super::random(self.stamp, self.request, self.entity, self.draws)
    }

    fn stack_factor(&self) -> usize {
        self.stack_factor
    }

    fn note_out_of_stack(&mut self) {
        self.accesses.give_up();
    }
}
