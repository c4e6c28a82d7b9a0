//! Bugs in keeping rows on the local disk.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "rows on disk",
    finder: Finder::Seeds { flags: "--disks", first: 0 },
    mutants: MUTANTS,
};

const ENTITIES: &str = "engine/src/state/entities/mod.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a block from the disk is used without its checksum",
        edits: &[("engine/src/state/spill/run.rs", "xxh3_64(bytes) == block.checksum", "xxh3_64(bytes) == block.checksum || true")],
    },
    Mutant {
        bug: "a write leaves the old row on the disk",
        edits: &[(ENTITIES, "if self.spilled.is_some() {", "if false {")],
    },
    Mutant {
        bug: "a redo patches an empty row in place of one on the disk",
        edits: &[(ENTITIES, "Some(found) => return *row = found,", "Some(_) => Default::default(),")],
    },
    Mutant {
        bug: "a page leaves memory although the disk did not take it",
        edits: &[("engine/src/state/entities/spilling.rs", "spilled.add(disk, rows, urgency)?;", "_ = spilled.add(disk, rows, urgency);")],
    },
];
