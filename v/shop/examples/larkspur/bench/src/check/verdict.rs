//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::HoldFigures;

const EXAMPLES_OF_EACH_KIND: u64 = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub passed: bool,
    /// Distinct requests replayed through the model, with the set-up and the closing reads.
    pub replayed: u64,
    /// Further replies to those requests, each compared with the first.
    pub duplicates: u64,
    /// Reads, each compared with the model at its position.
    pub reads: u64,
    /// Further uses of IDs that correctly got `id_expired`.
    pub expired: u64,
    /// If the run placed any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holds: Option<HoldFigures>,
    pub violations: BTreeMap<Violation, u64>,
    /// The first few violations of each kind, in position order. Later ones often just follow from
    /// the first.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A reply differs from that of a serial run in position order.
    WrongReply,
    /// A read's reply does not match the state at its position.
    WrongRead,
    /// Two requests have one position.
    SharedPosition,
    /// A request is placed before one that was answered before it was sent.
    RealTimeOrder,
    /// One ID got different final replies.
    DuplicateDiffers,
    /// One ID was accepted for two different calls, or got `id_reused` without cause.
    IdReuse,
    /// A lookup did not find a request that had been answered.
    ForgottenRequest,
    SoldTwice,
    MoneyNotConserved,
    /// Tickets and charges do not pair up.
    TicketMismatch,
    /// A valid call was rejected, or a response was malformed.
    ImproperReply,
    /// A call never got a final reply. It may have taken effect, so the replay proves nothing.
    Unanswered,
    /// A timer never ran, or its event is missing.
    LostTimer,
    /// A timer ran before its time.
    EarlyTimer,
    /// A timer had not run 30 s after its time, although calls were committing.
    LateTimer,
    /// A timer ran a second time, or after it was cancelled.
    StrayTimer,
    /// A committed transaction's event never appeared.
    MissingEvent,
    /// No committed transaction emitted this event, or it came out of order.
    WrongEvent,
}

impl Verdict {
    pub(super) fn new() -> Self {
        let (violations, examples) = Default::default();
        Self {
            passed: true,
            replayed: 0,
            duplicates: 0,
            reads: 0,
            expired: 0,
            holds: None,
            violations,
            examples,
        }
    }

    pub(super) fn flag(&mut self, violation: Violation, details: fmt::Arguments) {
        self.passed = false;
        let count = self.violations.entry(violation).or_default();
        *count += 1;
        if *count <= EXAMPLES_OF_EACH_KIND {
            self.examples.push(format!("{violation:?}: {details}"));
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { replayed, duplicates, violations, .. } = self;
        if self.passed {
            write!(f, "passed: {replayed} requests replayed, {duplicates} duplicates agree")?;
            return if self.reads > 0 { write!(f, ", as do {} reads", self.reads) } else { Ok(()) };
        }
        write!(f, "FAILED: {violations:?}")?;
        self.examples.iter().try_for_each(|example| write!(f, "\n  {example}"))
    }
}
