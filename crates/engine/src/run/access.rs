//! A visit's field accesses, if it only reads some fields and adds to others.
//!
//! Such a visit is valid on any row in which the fields that it read have the same values and its
//! sums fit. So the entity's owner need not run it: see `commit::groups`.
//!
//! A function that reads nothing can even run without its entity, which is called running *blind*.
//! It is not known beforehand whether a function will read, and stopping it is slow. So a function
//! that could not run blind is tried less and less often.

use super::decoded::Decoded;
use crate::model::row::Row;
use crate::tuning::TUNING;
use crate::{
    Application, Entries, FieldId, IntegerField, Invocation, Json, Level, RequestHash, Scope, Span,
    Stamp, Stop, Stored,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    Read(FieldId),
    Add(IntegerField, i64),
}

#[derive(Debug, Default)]
pub(crate) struct Accesses {
    list: Vec<Access>,
    /// The visit has done something else too, or nobody knows what it does.
    is_unknown: bool,
}

/// Whether they are known depends on the backoff, which differs between two runs.
impl PartialEq for Accesses {
    fn eq(&self, other: &Self) -> bool {
        self.known().zip(other.known()).is_none_or(|(mine, theirs)| mine == theirs)
    }
}

impl Accesses {
    pub(crate) fn known(&self) -> Option<&[Access]> {
        (!self.is_unknown).then_some(&self.list)
    }

    pub(super) fn reset(&mut self, is_known: bool) {
        self.list.clear();
        self.is_unknown = !is_known;
    }

    pub(super) fn give_up(&mut self) {
        self.is_unknown = true;
    }

    #[inline]
    pub(super) fn note(&mut self, access: Access) {
        if self.is_unknown || matches!(access, Access::Read(_)) && self.list.contains(&access) {
            return;
        }
        let is_both = self.list.iter().any(|earlier| match (*earlier, access) {
            (Access::Read(read), Access::Add(added, _))
            | (Access::Add(added, _), Access::Read(read)) => read == added.id(),
            _ => false,
        });
        self.is_unknown = is_both || self.list.len() == TUNING.run.max_accesses;
        self.list.push(access);
    }
}

/// The row that these additions leave, if each fits.
pub(crate) fn add_all(row: &Row, additions: &[Access]) -> Option<Row> {
    let mut row = row.clone();
    let add = |access: &Access| match *access {
        Access::Add(field, amount) => field.add(&mut row, amount.into()),
        Access::Read(_) => false,
    };
    additions.iter().all(add).then_some(row)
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
        if self.left > 0 || scope.accesses.is_unknown {
            self.left = self.left.saturating_sub(1);
            return scope.accesses.give_up();
        }
        if super::invoke(application, invocation, &mut scope).is_err() {
            scope.accesses.give_up();
        }
        if scope.accesses.is_unknown {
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
    pub(super) stamp: Stamp,
    pub(super) time_stands_still: bool,
    pub(super) request: RequestHash,
    /// The hash of its key.
    pub(super) entity: u64,
    pub(super) draws: u64,
    pub(super) stack_factor: usize,
}

impl Blind<'_> {
    fn needs_entity<T>(&mut self) -> Result<T, Stop> {
        self.accesses.give_up();
        Err(Stop::Pending)
    }
}

impl Scope for Blind<'_> {
    fn read(&mut self, _: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.needs_entity()
    }

    fn read_entries(&mut self, _: Span<'_>) -> Result<Entries, Stop> {
        self.needs_entity()
    }

    fn count_entries(&mut self, _: FieldId) -> Result<usize, Stop> {
        self.needs_entity()
    }

    fn put_entry(&mut self, _: FieldId, _: &[u8], _: Option<&[u8]>) -> Result<(), Stop> {
        self.needs_entity()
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
        self.accesses.note(Access::Add(field, amount));
        // A loop of additions may end only by overflowing, so it is made to read.
        !self.accesses.is_unknown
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
