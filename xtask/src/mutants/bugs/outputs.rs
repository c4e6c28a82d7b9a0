//! Bugs in recording what epochs write. The application is not deterministic, so no replay can hide one.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "outputs",
    finder: Finder::Seeds { flags: "--fickle", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a cut does not wait for the last member's output",
        edits: &[("cluster/src/worker/epoch/cut_writer.rs", "(0..self.workers).find(lacks)", "(0..self.workers - 1).find(lacks)")],
    },
    Mutant {
        bug: "a recovery runs an epoch again although it has outputs",
        edits: &[("cluster/src/worker/recovery/redo.rs", "cut.application == cx.application ||", "cut.application == cx.application && cut.epoch % 4 > 0 ||")],
    },
    Mutant {
        bug: "a trim takes the outputs of epochs after the checkpoint",
        edits: &[("cluster/src/worker/checkpoint/history.rs", "offset.min(shards[", "offset.max(shards[")],
    },
];
