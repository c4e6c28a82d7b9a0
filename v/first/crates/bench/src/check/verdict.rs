//! What the checker found.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

const EXAMPLES_OF_EACH_KIND: u64 = 3;

#[derive(Clone, Debug, Serialize)]
pub struct Verdict {
    pub passed: bool,
    /// Distinct requests replayed through the model, with the set-up and the closing reads.
    pub replayed: u64,
    /// Further replies to those requests, each compared with the first.
    pub duplicates: u64,
    pub violations: BTreeMap<Violation, u64>,
    /// The first few of each kind, in position order. Later ones often just follow from the first.
    pub examples: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A reply differs from that of a serial run in position order.
    WrongReply,
    /// Two requests have one position.
    SharedPosition,
    /// A request is placed before one that was answered before it was sent.
    RealTimeOrder,
    /// One ID got different final replies.
    DuplicateDiffers,
    /// One ID was accepted for two calls, or `id_reused` was said without cause.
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
}

impl Verdict {
    pub(super) fn new() -> Self {
        let (violations, examples) = Default::default();
        Self { passed: true, replayed: 0, duplicates: 0, violations, examples }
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
            return write!(
                f,
                "passed: {replayed} requests replayed, {duplicates} duplicates agree"
            );
        }
        write!(f, "FAILED: {violations:?}")?;
        self.examples.iter().try_for_each(|example| write!(f, "\n  {example}"))
    }
}
