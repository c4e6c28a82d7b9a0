//! Bugs in sorted maps. The first seed is the simulator's `MAP_SEEDS`.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "maps",
    finder: Finder::Seeds { flags: "--additions", first: 1 << 34 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a range takes a gap in an excerpt for the end of the map",
        edits: &[("engine/src/model/map/mod.rs", "missing.filter(|_| limit > 0)", "missing.filter(|_| limit == span.limit)")],
    },
    Mutant {
        bug: "a descending range reads past the start of an excerpt",
        edits: &[("engine/src/model/map/excerpt.rs", "span.is_descending && **low > *span.low", "false")],
    },
    Mutant {
        bug: "the serial lane does not return the removal of an entry that it never had",
        edits: &[("engine/src/model/map/excerpt.rs", "append(&mut contents, &(Bytes::new(key), None::<&Bytes>));", "")],
    },
    Mutant {
        bug: "the serial lane clears only the entries that it has",
        edits: &[("engine/src/model/map/excerpt.rs", "old.is_some() && new.is_none()", "old.is_some() && false")],
    },
    Mutant {
        bug: "entries that arrive late overwrite the serial lane's writes",
        edits: &[("engine/src/model/map/excerpt.rs", "if excerpt.blind_writes.get(key).is_none() {", "if true {")],
    },
    Mutant {
        bug: "an excerpt counts a blind write as a new entry",
        edits: &[("engine/src/run/execution/scope.rs", "self.guess_entries().map(|()| len)", "Ok(len)")],
    },
    Mutant {
        bug: "a run that guessed an entry finishes",
        edits: &[("engine/src/run/execution/scope.rs", "if has_gap { self.guess_entries() } else { Ok(()) }", "Ok::<(), Stop>(())")],
    },
    Mutant {
        bug: "a visit that reads a range goes in a group, and so misses phantoms",
        edits: &[("engine/src/run/execution/scope.rs", "accesses.note(Operation::Scan(span, Bytes::new(scan.entries.packed())));", "_ = accesses;")],
    },
    Mutant {
        bug: "rows are equal if their maps have the same size",
        edits: &[("engine/src/model/map/diff.rs", "&& changes(Some(self), Some(other)).next().is_none()", "")],
    },
    Mutant {
        bug: "a checkpoint and an output miss removed entries",
        edits: &[("engine/src/state/partition/maps.rs", "push_entry(change.key, change.new);", "push_entry(change.key, change.new.or(change.old));")],
    },
    Mutant {
        bug: "a rollback undoes the writes of entries oldest first",
        edits: &[("engine/src/state/partition/undo.rs", "entries.into_iter().rev()", "entries")],
    },
    Mutant {
        bug: "a rollback of an entity's fields drops its maps",
        edits: &[("engine/src/state/partition/undo.rs", "row.small.clear();", "row.small.clear(); row.edit_maps(|maps| *maps = Default::default());")],
    },
    Mutant {
        bug: "redone entries do not reach the next checkpoint",
        edits: &[("engine/src/state/partition/redo.rs", "self.redo_entries(entries);", "self.set_entries(entries);")],
    },
];
