//! Bugs in keeping rows on the local disk.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "rows on disk",
    finder: Finder::Seeds { flags: "--disks", first: 0 },
    mutants: MUTANTS,
};

pub(super) const SLOW_AREA: Area = Area {
    name: "slow disks",
    finder: Finder::Seeds { flags: "--disks", first: 1 << 25 },
    mutants: PARKING,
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

#[rustfmt::skip]
const PARKING: &[Mutant] = &[
    Mutant {
        bug: "a visit whose row is slow to come is left out, but not announced",
        edits: &[("engine/src/commit/optimistic.rs", "cx.outbox.summary.failures.push(failure);", "")],
    },
    Mutant {
        bug: "a run counts although it took a slow row for another worker's",
        edits: &[("engine/src/commit/optimistic.rs", "if cold.is_empty() {", "if cold.is_empty() || run.is_some() {")],
    },
    Mutant {
        bug: "the plan leaves out a parked call",
        edits: &[("engine/src/epoch/closing.rs", "Status::Shed | Status::Parked => Some(", "Status::Shed => Some(")],
    },
    Mutant {
        bug: "a merge takes a run that the disk is slow to give for an empty one",
        edits: &[("engine/src/state/spill/mod.rs", "old.collect::<Option<Vec<_>>>().ok_or(DiskError::Busy)?", "Vec::from_iter(old.flatten())")],
    },
];
