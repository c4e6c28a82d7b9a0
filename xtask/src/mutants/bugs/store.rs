//! Bugs that need a store that gives a wrong answer with a right checksum, or that holds one read through a
//! whole compaction. The simulated one does neither, so the snapshots' own tests must find them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "store",
    finder: Finder::Tests("--package epochwright-snapshot --test snapshots"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a large value is taken without a look at its hash",
        edits: &[("snapshot/src/values.rs", "wanted.matches(found)", "found.key == wanted.key")],
    },
    Mutant {
        bug: "a fetch gives up when its segment has been merged and deleted",
        edits: &[("snapshot/src/values.rs", "if !self.names_all(&stack)", "if false")],
    },
];
