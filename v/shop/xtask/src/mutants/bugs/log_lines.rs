//! Bugs in the lines that functions log.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "log_lines",
    finder: Finder::Tests("--package epochwright-engine --test diagnostics"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "lines after another worker's abort are reported",
        edits: &[("engine/src/epoch/reports.rs", "diagnostic.tick <= last_tick", "last_tick > 0")],
    },
    Mutant {
        bug: "the lines of a visit that was left out are reported",
        edits: &[(
            "engine/src/commit/diagnostics.rs",
            "is_left_out(*order, chain)",
            "is_left_out(*order, chain) && false",
        )],
    },
    Mutant {
        bug: "a visit that logs is accepted without a run",
        edits: &[(
            "engine/src/run/access.rs",
            "_: Level, _: &str) {\n        self.accesses.give_up();",
            "_: Level, _: &str) {",
        )],
    },
    Mutant {
        bug: "a replay reports its lines",
        edits: &[(
            "engine/src/epoch/closing.rs",
            "(cx.diagnostics).filter(|_| is_free)",
            "(cx.diagnostics)",
        )],
    },
];
