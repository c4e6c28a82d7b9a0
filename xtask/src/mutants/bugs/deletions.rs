//! Bugs in deletions, purges and pins.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "deletions",
    finder: Finder::Seeds { flags: "--deletions", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a visit that deletes its entity is taken for one that only reads and adds",
        edits: &[("engine/src/run/access.rs", "fn delete(&mut self) {", "fn delete(&mut self) { if true { return; }")],
    },
    Mutant {
        bug: "an entity's owner ignores a deletion when it checks a visit",
        edits: &[("engine/src/run/check.rs", "self.copy.delete();", "")],
    },
    Mutant {
        bug: "a checkpoint has no tombstone for a deleted entity",
        edits: &[("engine/src/state/changes.rs", "take(&key, (!row.is_empty()).then_some(&row));", "if !row.is_empty() { take(&key, Some(&row)) }")],
    },
    Mutant {
        bug: "a merge counts as clean though older segments lie below it",
        edits: &[("snapshot/src/policy.rs", "_ if !bottom => 0,", "")],
    },
    Mutant {
        bug: "a merge counts as clean though newer segments overwrite it",
        edits: &[("snapshot/src/policy.rs", "=> next.clean_through,", "=> self.epoch,")],
    },
    Mutant {
        bug: "an object counts as clean if any of its segments is",
        edits: &[("snapshot/src/compaction.rs", "task.clean_through).min()", "task.clean_through).max()")],
    },
    Mutant {
        bug: "a purge leaves the tombstones of its own checkpoint",
        edits: &[("snapshot/src/writer.rs", "self.state.lock().policy.epoch;", "epoch;")],
    },
    Mutant {
        bug: "a purge ends before the replaced objects are deleted",
        edits: &[("snapshot/src/purge.rs", "!used.contains(original_of(name))", "used.is_empty()")],
    },
    Mutant {
        bug: "clean-up ignores pins",
        edits: &[("snapshot/src/clean.rs", "named.extend(manifest.objects.into_keys());", "drop(manifest);")],
    },
    Mutant {
        bug: "a late lease replaces a command's newer one",
        edits: &[("cluster/src/control/lease.rs", "it.lease != lease }", "it.lease.id != lease.id }")],
    },
    Mutant {
        bug: "the control log is trimmed past a pin",
        edits: &[("cluster/src/control/lease.rs", ".then_some(offset);", ".then_some(u64::MAX);")],
    },
];
