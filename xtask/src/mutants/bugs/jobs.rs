//! Bugs in jobs.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "bulk_jobs",
    finder: Finder::Seeds { flags: "--jobs", first: 0 },
    mutants: MUTANTS,
};

const JOB: &str = "engine/src/jobs/job.rs";
const LANE: &str = "engine/src/jobs/lane.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a job ends once it has read its source, before its calls have run",
        edits: &[(JOB, "progress.counts.done() == progress.found", "progress.counts.done() <= progress.found")],
    },
    Mutant {
        bug: "a job ends after its first page",
        edits: &[(JOB, "gap) = (rest, 0);", "gap) = (rest.filter(|_| false), 0);")],
    },
    Mutant {
        bug: "a job calls an entity as often as its source lists it",
        edits: &[(LANE, "entry(self.scope, SEEN, &seen)?.is_some()", "entry(self.scope, SEEN, &seen)?.is_some() && false")],
    },
    Mutant {
        bug: "a cancelled job's waiting calls still run",
        edits: &[(LANE, "self.scope.clear_entries(TIMERS)", "self.scope.put_entry(TIMERS, b\"none\", None)")],
    },
    Mutant {
        bug: "a job counts a call that was cancelled in its own epoch",
        edits: &[("engine/src/epoch/timers.rs", "if ending != Ok(CANCELLED) {", "if true {")],
    },
    Mutant {
        bug: "a job counts an aborted call as committed",
        edits: &[("engine/src/model/job.rs", "if abort.is_some() { ABORTED }", "if false { ABORTED }")],
    },
    Mutant {
        bug: "a job's continuation runs on an entity that was deleted meanwhile",
        edits: &[(JOB, "(function, Runs::IfNotDeleted,", "(function, Runs::Always,")],
    },
];
