//! Bugs that show a function another caller than the one who began its transaction, or that let in a caller whom its marks do not.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "callers",
    // The simulator's `CALLER_SEEDS`.
    finder: Finder::Seeds { flags: "--timers", first: 1 << 26 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
pub(super) const MARKS: Area = Area {
    name: "other-marks",
    finder: Finder::Tests("--package epochwright-engine --test limits marks"),
    mutants: &[
        Mutant {
            bug: "a user's call runs under other marks than its gateway has checked",
            edits: &[("engine/src/run/catalog.rs", "found.filter(is_open)", "found.filter(|it| is_open(it) || true)")],
        },
        Mutant {
            bug: "a repeat at a gateway with other marks is another call",
            edits: &[("engine/src/model/fingerprint.rs", "AllowHash::split(call.arguments).0", "call.arguments")],
        },
    ],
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
