//! Bugs of a cluster that has long been idle.

use super::{Area, Finder, Mutant};

#[rustfmt::skip]
pub(super) const AREA: Area = Area {
    name: "rest",
    finder: Finder::Tests("--package epochwright-sim --lib rest::"),
    mutants: &[
        Mutant {
            bug: "a worker that rests is a witness that the store is well",
            edits: &[("cluster/src/coordinator/detector/witnesses.rs", "history.rested = now", "_ = history")],
        },
        Mutant {
            bug: "a missed probe of the store wakes no other worker",
            edits: &[("cluster/src/health/liveness.rs", "&& now >= self.probes_store_until", "")],
        },
    ],
};
