//! Bugs that let a repeat run, or that give a reused ID an effect.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "repeats",
    finder: Finder::Seeds { flags: "--additions", first: 0 },
    mutants: IN_CLUSTERS,
};

/// These need the state of an earlier release, or a count of the runs.
pub(super) const COUNTED: Area = Area {
    name: "counted repeats",
    finder: Finder::Tests("--package epochwright-engine --test repeats"),
    mutants: IN_ENGINES,
};

#[rustfmt::skip]
const IN_CLUSTERS: &[Mutant] = &[
    Mutant {
        bug: "a root does not look for a call's mark",
        edits: &[("engine/src/epoch/repeats.rs", ".has_mark(mark(call));", ".has_mark(mark(call)) && false;")],
    },
    Mutant {
        bug: "a redo leaves out the marks",
        edits: &[("engine/src/state/partition/redo.rs", "Record::Mark(mark) => marks.push(mark),", "Record::Mark(mark) => marks.extend(Some(mark).filter(|_| false)),")],
    },
    Mutant {
        bug: "a checkpoint leaves out the marks",
        edits: &[("engine/src/state/changes.rs", "lists.put_marks(marks.into_iter());", "")],
    },
    Mutant {
        bug: "marks are not saved again",
        edits: &[("engine/src/state/partition/save_again.rs", "piece.changes.put_marks(list.into_iter());", "")],
    },
    Mutant {
        bug: "the visits of a call with a reused ID count",
        edits: &[("engine/src/commit/optimistic.rs", "self.failures.note_alone(order, Cause::Conflict);", "")],
    },
];

#[rustfmt::skip]
const IN_ENGINES: &[Mutant] = &[
    Mutant {
        bug: "a repeat runs in the epoch of its first attempt",
        edits: &[("engine/src/epoch/repeats.rs", "Entry::Occupied(_) => return false,", "Entry::Occupied(_) => {}")],
    },
    Mutant {
        bug: "a root does not hear of its calls in the serial lane",
        edits: &[("engine/src/epoch/repeats.rs", ".chain(in_serial_lane);", ";")],
    },
    Mutant {
        bug: "an expired ID runs once its mark is forgotten",
        edits: &[("engine/src/epoch/repeats.rs", "expiry::has_passed(second, time)", "expiry::has_passed(second, 0)")],
    },
    Mutant {
        bug: "a rollback leaves the marks",
        edits: &[("engine/src/state/partition/undo.rs", "Write::Mark(mark) => self.marks.remove(mark),", "Write::Mark(_) => {}")],
    },
    Mutant {
        bug: "a partition forgets the IDs of an earlier release when it gets a new one",
        edits: &[("engine/src/state/partition/marking.rs", "self.record_unmarked(self.unmarked());", "self.record_unmarked(None);")],
    },
    Mutant {
        bug: "the expiring IDs of an earlier release count as marked",
        edits: &[("engine/src/state/partition/marking.rs", ".max(self.expiring.last_second())", "")],
    },
    Mutant {
        bug: "only one worker's unmarked IDs count",
        edits: &[("engine/src/step/mod.rs", "self.unmarked.max(other.unmarked)", "other.unmarked")],
    },
];
