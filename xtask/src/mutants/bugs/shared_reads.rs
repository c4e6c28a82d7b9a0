//! Bugs in the reads of the store that a lost worker's successors share.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "shared_reads",
    finder: Finder::Seeds { flags: "--shared-reads", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a wanted part is counted from the start of its object, not of its span",
        edits: &[("snapshot/src/sharing.rs", "start - span.start..end - span.start", "*start..*end")],
    },
    Mutant {
        bug: "a mirror answers from the start of the span",
        edits: &[("snapshot/src/mirror.rs", "(span.start + wanted.start,", "(span.start,")],
    },
    Mutant {
        bug: "a mirror gives its manifest for any object",
        edits: &[("snapshot/src/mirror.rs", "(*name == object)", "(*name == object || true)")],
    },
    Mutant {
        bug: "a part is asked of a span that holds only its start",
        edits: &[("snapshot/src/sharing.rs", "*end <= it.end", "*start < it.end")],
    },
    Mutant {
        bug: "a block from another worker is taken without a look at its checksum",
        edits: &[("snapshot/src/block.rs", "== self.checksum(body, offset)", "== self.checksum(body, offset) || true")],
    },
];
