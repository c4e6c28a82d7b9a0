//! Bugs in checkpoints, compaction and stored replies.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "checkpoints", finder: Finder::Seeds { flags: "", first: 0 }, mutants: MUTANTS };

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an evicted worker deletes the snapshots of newer views",
        edits: &[("snapshot/src/clean.rs", "name.view < oldest.view", "true")],
    },
    Mutant {
        bug: "a checkpoint is announced before every part is stored",
        edits: &[("cluster/src/worker/checkpoint/schedule.rs", "saved == workers", "saved > workers / 2")],
    },
    Mutant {
        bug: "a view quiesces before its last checkpoint is announced",
        edits: &[("cluster/src/worker/checkpoint/schedule.rs", " && self.flight.is_none()", "")],
    },
    Mutant {
        bug: "the input is trimmed past the checkpoint",
        edits: &[(
            "cluster/src/worker/checkpoint/history.rs",
            "self.accepted(checkpoint.epoch)?",
            "self.accepted(self.last_epoch())?",
        )],
    },
    Mutant {
        bug: "clean-up deletes the output of a running compaction",
        edits: &[("snapshot/src/clean.rs", " && !manifest.jobs_open.contains(&job)", "")],
    },
    Mutant {
        bug: "a partial merge forgets deletions",
        edits: &[("snapshot/src/compaction.rs", " || !bottom[slice.stack]", "")],
    },
    Mutant {
        bug: "a reply is evicted before its checkpoint is announced",
        edits: &[("engine/src/state/partition/mod.rs", "front().expect(\"an installed partition\").replies", "back().unwrap().replies")],
    },
    Mutant {
        bug: "the plan does not say which calls were dropped",
        edits: &[("engine/src/epoch/dedup.rs", "{ directives.drops(order) }", "{ maybe_old }")],
    },
    Mutant {
        bug: "an ID stays cleared after its call has run",
        edits: &[("engine/src/epoch/dedup.rs", "options.lookups.end_clearance(id);", "")],
    },
];
