//! Bugs that a simulated cluster gets over by evicting a worker. They cost only time, so the transcripts
//! of the workers' protocol must find them. The first is here because seeds seldom reach its case.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "transcripts",
    finder: Finder::Tests("--package epochwright-cluster --test worker"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a hub confirms the late replies of a spoke, although their view has ended without their cut",
        edits: &[("cluster/src/worker/reactions.rs", "verdict(&attempt) == Some(true)", "verdict(&attempt).is_some()")],
    },
    Mutant {
        bug: "a lost report is never repeated",
        edits: &[("cluster/src/worker/epoch/recorder.rs", "self.reported.iter().take(SHARES_AHEAD)", "self.reported.iter().take(0)")],
    },
    Mutant {
        bug: "a new leader does not say that it lacks earlier parts",
        edits: &[("assembly/src/lib.rs", "if has_earlier {", "if has_earlier || true {")],
    },
    Mutant {
        bug: "nobody finds out that a new leader lacks the last epoch's parts",
        edits: &[("cluster/src/worker/epoch/part_writer.rs", "has_all.then_some(", "(has_all && false).then_some(")],
    },
    Mutant {
        bug: "a log that keeps failing is sent every part each time",
        edits: &[("cluster/src/worker/epoch/part_writer.rs", "*oldest != State::Taken => 1", "*oldest != State::Taken => 100")],
    },
];
