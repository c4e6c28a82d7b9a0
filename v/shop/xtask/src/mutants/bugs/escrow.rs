//! Bugs in the escrow of hot entities. Most need a field near the end of its range.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "escrow",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an entity in escrow gets the amounts of a failed transaction",
        edits: &[("engine/src/commit/escrow.rs", "failures.against(it.order, it.chain).is_none()", "true")],
    },
    Mutant {
        bug: "an entity in escrow gets the amounts of a transaction that aborted when it ran",
        edits: &[("engine/src/commit/escrow.rs", "is_valid && !header.aborted", "is_valid")],
    },
    Mutant {
        bug: "a worker adds more than its share",
        edits: &[("engine/src/commit/escrow.rs", "used.up <= it.up", "true")],
    },
    Mutant {
        bug: "a worker subtracts more than its share",
        edits: &[("engine/src/commit/escrow.rs", "used.down >= it.down", "true")],
    },
    Mutant {
        bug: "a kept visit may pass its allowance",
        edits: &[("engine/src/commit/escrow.rs", "grant.size as usize <= room", "true")],
    },
    Mutant {
        bug: "a function sees an entity in escrow",
        edits: &[("engine/src/commit/escrow.rs", "spend(&mut Vec::new(), additions, &grant.share)", "true")],
    },
    Mutant {
        bug: "an owner's additions use up the other workers' shares",
        edits: &[("engine/src/commit/escrow.rs", "grant.holds(entities.row(entities[entity].current), self.workers)", "true")],
    },
    Mutant {
        bug: "a grant outlives the room that it promised",
        edits: &[("engine/src/commit/escrow.rs", "!grant.holds(row, self.workers)", "false")],
    },
    Mutant {
        bug: "the digest lacks the large fields of an entity in escrow",
        edits: &[("engine/src/commit/escrow.rs", "has_large_changes(base, row)", "false")],
    },
    Mutant {
        bug: "a grant holds if one worker's share fits",
        edits: &[("engine/src/step/escrow.rs", "share * i128::from(workers)", "share")],
    },
    Mutant {
        bug: "a group stays packed at an entity in escrow",
        edits: &[("engine/src/commit/groups.rs", "!entities[self.entity].is_in_escrow", "true")],
    },
    Mutant {
        bug: "a repaired transaction sees an entity in escrow",
        edits: &[("engine/src/commit/pass.rs", "!arena.visits[local.visits.clone()].iter().all(is_admitted)", "false")],
    },
    Mutant {
        bug: "an epoch with a grant ends without a pass",
        edits: &[("engine/src/commit/mod.rs", "commit.optimistic.escrow.own().next().is_some()", "false")],
    },
    Mutant {
        bug: "the digest has an entity in escrow twice",
        edits: &[("engine/src/commit/entities.rs", "!it.is_in_escrow", "true")],
    },
    Mutant {
        bug: "a replay makes grants",
        edits: &[("engine/src/engine.rs", "if !directives.is_replay() {", "if true {")],
    },
];
