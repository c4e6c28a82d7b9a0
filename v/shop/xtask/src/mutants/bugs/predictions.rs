//! Bugs in visits that an owner applies without running them, and whose rows may be only predicted.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "predictions",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "operations are applied although a field has another value",
        edits: &[("engine/src/run/operations.rs", "_ if !operation.holds(&copy.row)", "Operation::Scan(..) | Operation::Count(..) if !operation.holds(&copy.row)")],
    },
    Mutant {
        bug: "any two large values count as the same",
        edits: &[("engine/src/run/operations.rs", "Some(Self::Large(large.value_id()))", "large.value().and(Some(Self::Unwritten))")],
    },
    Mutant {
        bug: "operations are applied although a range has other entries",
        edits: &[("engine/src/run/operations.rs", "scan.entries.packed() == &found[..]", "scan.entries.packed().starts_with(found)")],
    },
    Mutant {
        bug: "operations are applied although a map has another length",
        edits: &[("engine/src/run/operations.rs", "row.maps().len(field) == count", "row.maps().len(field) >= count")],
    },
    Mutant {
        bug: "an addition that does not fit is skipped",
        edits: &[("engine/src/run/operations.rs", ".then_some(0)?", ".then_some(0).unwrap_or(0)")],
    },
    Mutant {
        bug: "applied operations may pass their allowance",
        edits: &[("engine/src/commit/pass.rs", "&& size >> header.allowance == 0", "&& size < usize::MAX")],
    },
    Mutant {
        bug: "a deletion is left out of the operations",
        edits: &[("engine/src/run/execution.rs", "copy.has_removed = true;\n        accesses.give_up();", "copy.has_removed = true; _ = accesses;")],
    },
    Mutant {
        bug: "the entries of a group do not count towards its allowance",
        edits: &[("engine/src/commit/groups.rs", "room = left;", "room = room.max(left);")],
    },
    Mutant {
        bug: "groups write their entries one group after another",
        edits: &[("engine/src/commit/groups.rs", "due_puts.sort_by_key(|(order, _)| *order);", "")],
    },
    Mutant {
        bug: "the entries of a failed transaction are written",
        edits: &[("engine/src/commit/groups.rs", "rest.len();\n                if failures.against(order, chain).is_none()", "rest.len(); if true")],
    },
    Mutant {
        bug: "a second pass skips the entries that the first has written",
        edits: &[("engine/src/commit/groups.rs", "(group.amounts.start, group.puts.start)", "(group.amounts.start, group.next_puts)")],
    },
    Mutant {
        bug: "a visit's first additions are left out of its operations",
        edits: &[("engine/src/run/access.rs", "if self.only_adds() {", "if false {")],
    },
    Mutant {
        bug: "a visit that also writes entries is kept in escrow",
        edits: &[("engine/src/commit/optimistic.rs", "accesses.only_adds() && escrow", "escrow")],
    },
];
