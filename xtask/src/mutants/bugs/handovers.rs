//! Bugs in the handover to another version.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "handovers",
    finder: Finder::Seeds { flags: "--handovers", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a new version does not check what changed after its load began",
        edits: &[("cluster/src/worker/replicas/checks.rs", "!it.is_empty()", "it.is_empty()")],
    },
    Mutant {
        bug: "a new version does not check large values",
        edits: &[("engine/src/run/schema_check.rs", "FIELD, ENTRY, OUTBOX];", "ENTRY, ENTRY, OUTBOX];")],
    },
    Mutant {
        bug: "a new version does not check the entries of sorted maps",
        edits: &[("engine/src/run/schema_check.rs", "FIELD, ENTRY, OUTBOX];", "FIELD, FIELD, OUTBOX];")],
    },
    Mutant {
        bug: "a new version does not check what it loads during the pause",
        edits: &[("cluster/src/worker/replicas/loads.rs", "self.checks.schema.clone()", "self.checks.schema.clone().filter(|_| !is_urgent)")],
    },
    Mutant {
        bug: "worker 0 hands over as soon as the drain begins",
        edits: &[("cluster/src/worker/recovery/planned_view.rs", "    quiesced\n", "    quiesced || self.is_draining\n")],
    },
    Mutant {
        bug: "the members go on taking calls in a handover",
        edits: &[("cluster/src/worker/epoch/running/finish.rs", "self.is_handing_over = status.hands_over;", "")],
    },
    Mutant {
        bug: "old workers go on draining after a failed handover",
        edits: &[("cluster/src/worker/epoch/running/finish.rs", "self.is_handing_over = status.hands_over;", "if status.hands_over { parts.carryover.draining_until = Duration::MAX; }")],
    },
    Mutant {
        bug: "a view may have workers of two versions",
        edits: &[("cluster/src/control/mod.rs", " && view.has_one_version()", "")],
    },
];
