//! Bugs that a simulated cluster gets over by evicting a worker. They cost only time, so the transcripts
//! of the workers' protocol must find them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "transcripts",
    finder: Finder::Tests("--package epochwright-cluster --test worker"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a reader's lost report is never sent again",
        edits: &[("cluster/src/worker/epoch/input_reader.rs", "now + cx.settings.retry_pause", "now + cx.settings.retry_pause * 100_000")],
    },
    Mutant {
        bug: "a lost report with an attachment is never repeated",
        edits: &[("cluster/src/worker/epoch/recorder.rs", "Some(_) => REPEATED_REPORTS / 2", "Some(_) => 0")],
    },
];
