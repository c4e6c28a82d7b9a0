//! Bugs in a recovery that stores writes ahead of its first checkpoint.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "saving ahead",
    finder: Finder::Seeds { flags: "--cramped", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a partition that was saved ahead outlasts a view without a checkpoint",
        edits: &[("cluster/src/worker/replicas/save_ahead.rs", "it.view.number != view", "it.view.number > view")],
    },
    Mutant {
        bug: "a round that begins within an epoch skips an output",
        edits: &[("cluster/src/worker/recovery/redo.rs", "outputs: index }", "outputs: index + 1 }")],
    },
];
