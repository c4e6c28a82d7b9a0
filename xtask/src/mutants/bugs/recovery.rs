//! Bugs in rollbacks, redos and the quarantine.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "recovery", finder: Finder::Seeds { flags: "", first: 0 }, mutants: MUTANTS };

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a call is set aside without an isolated retry",
        edits: &[
            ("cluster/src/health/quarantine.rs", "if earlier.is_some() {", "if earlier.is_some() || !is_kill {"),
            ("cluster/src/health/quarantine.rs", "|= *is_isolated_retry && !is_kill;", "|= !is_kill || *is_isolated_retry && false;"),
        ],
    },
    Mutant {
        bug: "a kill sets a call aside",
        edits: &[("cluster/src/health/quarantine.rs", "suspect.is_confirmed |= *is_isolated_retry && !is_kill;", "suspect.is_confirmed |= *is_isolated_retry;")],
    },
    Mutant {
        bug: "survivors do not roll back",
        edits: &[("engine/src/engine.rs", "Standby::from_owned(owned, epoch)", "Standby::from_owned(owned, Epoch::MAX)")],
    },
    Mutant {
        bug: "a redo forgets the deferred calls",
        edits: &[("engine/src/state/partition/redo.rs", "deferred = Some(calls)", "deferred = Some(calls).and(None)")],
    },
    Mutant {
        bug: "a piece of an output is taken for input",
        edits: &[("cluster/src/worker/epoch/shard.rs", "piece::body(&bytes).is_some()", "false")],
    },
    Mutant {
        bug: "damaged writes are redone",
        edits: &[("cluster/src/worker/recovery/redo.rs", "if cancel_out(&received)", "if cancel_out(&[])")],
    },
];
