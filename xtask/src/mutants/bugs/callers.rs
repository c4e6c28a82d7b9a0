//! Bugs that show a function another caller than the one who began its transaction.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "callers",
    // The simulator's `CALLER_SEEDS`.
    finder: Finder::Seeds { flags: "--timers", first: 1 << 26 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a trace lacks its caller",
        edits: &[("engine/src/run/execution.rs", "trace::begin(trace, self.caller);", "trace::begin(trace, Caller::Token);")],
    },
    Mutant {
        bug: "a timer is not the system's",
        edits: &[("engine/src/model/transaction.rs", "return Caller::System;", "return Caller::Token;")],
    },
];
