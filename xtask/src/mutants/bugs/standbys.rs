//! Bugs in standbys, their promotion, and an owner's rewind.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "standbys",
    finder: Finder::Seeds { flags: "--standbys", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a standby that is behind passes for up to date",
        edits: &[("cluster/src/worker/replicas/replica.rs", "may_be_replayed || self.lacks_writes(history, cut)", "may_be_replayed || self.lacks_writes(history, cut) && !self.is_held()")],
    },
    Mutant {
        bug: "a standby applies writes whose cut was not accepted",
        edits: &[("cluster/src/worker/replicas/replica.rs", "name == (cut.epoch, cut.view)", "name.0 == cut.epoch")],
    },
    Mutant {
        bug: "after a second failure, a partition gets only what its last owner wrote",
        edits: &[("cluster/src/worker/checkpoint/history.rs", "self.view_numbered(cut.view)", "self.view_numbered(self.last_cut().unwrap_or(cut).view)")],
    },
    Mutant {
        bug: "a partition whose owner and standby are both lost misses the first epoch of its gap",
        edits: &[("cluster/src/worker/recovery/redo.rs", "|gap| gap.contains(epoch)", "|gap| gap.contains(epoch) && !(epoch == gap.start() && *epoch == cx.history.base() + 1)")],
    },
    Mutant {
        bug: "a promoted standby leaves out the changes of a checkpoint that was never announced",
        edits: &[("engine/src/state/partition/standby.rs", "self.undo.len() > 1", "self.undo.is_empty()")],
    },
    Mutant {
        bug: "a standby drops large values that the store does not have yet",
        edits: &[("cluster/src/worker/replicas/replica.rs", "standby.checkpoint(last.epoch, last.stamp.time)", "(standby.checkpoint(last.epoch, last.stamp.time), standby.release(last.epoch)).0")],
    },
    Mutant {
        bug: "a rewind keeps the large values that it should take back",
        edits: &[("engine/src/state/partition/rewind.rs", "|it| &it.values", "|it| &it.values[..0]")],
    },
    Mutant {
        bug: "a rewind keeps the events that it should take back",
        edits: &[("engine/src/state/event_outbox.rs", "id.epoch <= epoch", "id.epoch <= epoch + 1")],
    },
    Mutant {
        bug: "a rewind loses the deferred calls",
        edits: &[("engine/src/state/partition/rewind.rs", "match &deferred[..]", "match &deferred[..0]")],
    },
];
