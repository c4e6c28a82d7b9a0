//! Bugs in the commit rule. They need large epochs at few entities, so the engine's own tests must find them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "commit",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an entity that one sublane may write is lent to another",
        edits: &[(
            "engine/src/commit/loans.rs",
            "writer != to => return None",
            "writer != to => Holder::Writer(to)",
        )],
    },
    Mutant {
        bug: "a sublane writes a copy that it may only read",
        edits: &[(
            "engine/src/commit/copies.rs",
            "self.table[at].right == Right::Write",
            "self.table[at].right >= Right::Read",
        )],
    },
    Mutant {
        bug: "the amounts of a failed transaction are added",
        edits: &[(
            "engine/src/commit/groups.rs",
            "stride;\n                if failures.against(order, chain).is_none()",
            "stride; if true",
        )],
    },
    Mutant {
        bug: "the amounts of a transaction that aborted when it ran are added",
        edits: &[(
            "engine/src/commit/groups.rs",
            "filter(|group| !group.aborted)",
            "filter(|_| true)",
        )],
    },
    Mutant {
        bug: "only the net sum of a field's amounts must fit",
        edits: &[(
            "engine/src/commit/groups.rs",
            "range.contains(&(value + sum.up)) && range.contains(&(value + sum.down))",
            "range.contains(&(value + sum.up + sum.down))",
        )],
    },
    Mutant {
        bug: "an unpacked visit's amounts are added too",
        edits: &[("engine/src/commit/groups.rs", "order.min(group.end)", "order")],
    },
    Mutant {
        bug: "a group stays packed although a field that it read has changed",
        edits: &[("engine/src/commit/groups.rs", "read.holds(row) && ", "")],
    },
    Mutant {
        bug: "a group reads a field that another adds to",
        edits: &[(
            "engine/src/commit/groups.rs",
            "!self.sums.iter().any(is_added_to)",
            "self.sums.iter().any(is_added_to) | true",
        )],
    },
    Mutant {
        bug: "a group is validated by the values that another has read",
        edits: &[("engine/src/commit/groups.rs", "self.bytes[it.clone()] == *packed.heading.reads.0", "it.len() == packed.heading.reads.0.len()")],
    },
    Mutant {
        bug: "a write does not disturb the groups behind it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.guard(visit.entity, order, self.entities, unpack);",
            "",
        )],
    },
    Mutant {
        bug: "a visit finds none of the amounts before it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.catch_up(visit.entity, header.order, self.entities, self.failures);",
            "",
        )],
    },
    Mutant {
        bug: "a rerun finds none of the amounts before it",
        edits: &[(
            "engine/src/commit/pass.rs",
            "self.groups.catch_up(entity, order, self.entities, self.failures);",
            "",
        )],
    },
    Mutant {
        bug: "a blind run that aborts is taken for one that returns",
        edits: &[(
            "engine/src/run/access.rs",
            "&mut scope).is_err()",
            "&mut scope).is_err() && false",
        )],
    },
    Mutant {
        bug: "equal rows get new numbers in each pass",
        edits: &[("engine/src/commit/groups.rs", "self.found.insert(order, current);", "")],
    },
    Mutant {
        bug: "a rollback restores the last before-image of a large value",
        edits: &[("engine/src/state/partition/entries.rs", "kept.or_insert_with(|| old.large(field).cloned());", "*kept.or_default() = old.large(field).cloned();")],
    },
];
