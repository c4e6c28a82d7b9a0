//! Bugs in a handover among the members.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "owners",
    finder: Finder::Seeds { flags: "--owners", first: 0 },
    mutants: MUTANTS,
};

/// No seed of the first 300 finds these.
#[rustfmt::skip]
pub(super) const SEARCHES: Area = Area {
    name: "searches through a handover",
    finder: Finder::Tests("--package epochwright-engine --lib --test serializable"),
    mutants: &[
        Mutant {
            bug: "an ID stays cleared while another worker owns its partition",
            edits: &[("engine/src/epoch/reply_lookup.rs", "|_, partition| stays(*partition)", "|_, _| true")],
        },
        Mutant {
            bug: "a deferred call that a handover brings back does not overtake the search for its ID",
            edits: &[("engine/src/epoch/reply_lookup.rs", "|it| it.is_overtaken = true", "|_| ()")],
        },
    ],
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a standby that becomes a keeper leaves out what an abandoned checkpoint had",
        edits: &[("engine/src/state/partition/standby.rs", "self.partition.join_unannounced();\n        self.partition.checkpoint(epoch, time)", "self.partition.checkpoint(epoch, time)")],
    },
    Mutant {
        bug: "a view with first owners goes on with the snapshots of the home view before it",
        edits: &[("cluster/src/worker/reactions.rs", "it.number < log.view_number()", "it.number < log.view_number() || log.is_handed_over()")],
    },
    Mutant {
        bug: "a hole in a standby is filled with nothing",
        edits: &[("cluster/src/worker/replicas/holes.rs", "parts.get(&(id, epoch))", "parts.get(&(id, 0))")],
    },
    Mutant {
        bug: "a checkpoint is announced before the members that own nothing have stored their parts",
        edits: &[("cluster/src/worker/checkpoint/keeper.rs", "!is_first || ", "true || !is_first || ")],
    },
    Mutant {
        bug: "a report of an earlier checkpoint counts for the one in flight",
        edits: &[("cluster/src/worker/checkpoint/keeper.rs", "it.saved == Some(epoch)", "it.saved.is_some()")],
    },
    Mutant {
        bug: "a keeper stores its part before its standbys have added theirs",
        edits: &[("cluster/src/worker/checkpoint/keeper.rs", "changes.len() == self.partitions.len()", "changes.len() >= self.partitions.len().min(1)")],
    },
    Mutant {
        bug: "a former owner takes back the checkpoint in flight",
        edits: &[("engine/src/state/partition/rewind.rs", "self.take_back_checkpoints(epoch);", "self.take_back_checkpoints(0);")],
    },
    Mutant {
        bug: "an heir goes on reading the checkpoint that was the newest at the handover",
        edits: &[("snapshot/src/reader.rs", "Scope { checkpoint, partitions });", "Scope { checkpoint: (checkpoint, newest.checkpoint.clone()).1, partitions });")],
    },
    Mutant {
        bug: "a search for an old ID clears it although another worker has owned its partition meanwhile",
        edits: &[("engine/src/epoch/reply_lookup.rs", "it.is_overtaken |= !stays(it.partition)", "it.is_overtaken |= false")],
    },
    Mutant {
        bug: "an heir does not open the manifests of partitions that it gains between two checkpoints",
        edits: &[("snapshot/src/reader.rs", "self.partitions.len() >= other.partitions.len()", "true")],
    },
    Mutant {
        bug: "a reader that starts at a checkpoint's cut misses the handover",
        edits: &[("cluster/src/control/mod.rs", "handover.and_then(|it| it.view(&checkpoint.view))", "handover.and(None)")],
    },
    Mutant {
        bug: "the owners' clocks decide the time by themselves",
        edits: &[("cluster/src/time/mod.rs", "before.machines.max(present)", "if walls.len() < present.into() { walls.len() as u16 } else { before.machines.max(present) }")],
    },
];
