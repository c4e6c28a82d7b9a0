//! Bugs by which a forecast, which is only a prediction, would be taken for the real row.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "forecasts",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an epoch ends without a pass, and keeps what was only forecast",
        edits: &[("engine/src/commit/mod.rs", "has_granted || has_forecast;", "has_granted; _ = has_forecast;")],
    },
    Mutant {
        bug: "a pass begins with the row that the last forecast leaves",
        edits: &[("engine/src/commit/forecasts.rs", "entities[entity].current = entities.add(row.clone());", "entities[entity].current = entities.add(row.clone()); entities[entity].start = entities[entity].current;")],
    },
    Mutant {
        bug: "the serial lane gets the row that the last forecast leaves",
        edits: &[
            ("engine/src/commit/loans.rs", "Self::lend_copies(self.copies, cx, &send_copy);", ""),
            ("engine/src/commit/loans.rs", "Self::lend_copies(retries, cx, &send_copy);", "Self::lend_copies(self.copies, cx, &send_copy); Self::lend_copies(retries, cx, &send_copy);"),
        ],
    },
    Mutant {
        bug: "a transaction with a forecast sends no visit to that entity's owner",
        edits: &[("engine/src/commit/optimistic.rs", "if !is_grouped {", "if !is_grouped && !cx.policy.allocators.is_reserved(key.hash()) {")],
    },
];
