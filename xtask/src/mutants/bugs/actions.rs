//! Bugs in the queues of actions.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "action_queues",
    finder: Finder::Seeds { flags: "--actions", first: 0 },
    mutants: MUTANTS,
};

const QUEUE: &str = "engine/src/actions/queue.rs";

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an action's refusal counts as sure after an attempt that timed out",
        edits: &[(QUEUE, "record.is_in_doubt |= matches!(ending", "record.is_in_doubt = matches!(ending")],
    },
    Mutant {
        bug: "an attempt whose lease ran out is taken to have had no effect",
        edits: &[(QUEUE, "Ending::Unknown(lost)", "Ending::TryLater(lost)")],
    },
    Mutant {
        bug: "an action's lease never runs out",
        edits: &[(QUEUE, "store::due(self.scope, RUNNING, CLAIM_ACTIONS)?", "store::due(self.scope, RUNNING, 0)?")],
    },
    Mutant {
        bug: "a report counts although its lease is another runner's",
        edits: &[(QUEUE, "if held == lease)", "if held == lease || true)")],
    },
    Mutant {
        bug: "an action's result is dropped if it comes late",
        edits: &[(QUEUE, "if matches!(ending, Ending::Done(_)) && record.is_in_doubt && !has_result(&record) {", "if false {")],
    },
    Mutant {
        bug: "an action stays in its queue after its continuation",
        edits: &[(QUEUE, "if reported != Reported::Finished {", "if true {")],
    },
    Mutant {
        bug: "an action is dropped when its continuation aborts",
        edits: &[(QUEUE, "_ => Reported::Stuck,", "_ => Reported::Finished,")],
    },
    Mutant {
        bug: "an unknown outcome is dropped if the action's entity was deleted",
        edits: &[(QUEUE, "if it.refused && abort.code", "if (it.refused || true) && abort.code")],
    },
    Mutant {
        bug: "an action that is given up while it runs is called refused",
        edits: &[(QUEUE, "record.is_in_doubt = true;", "")],
    },
    Mutant {
        bug: "running attempts do not count towards an action's concurrency",
        edits: &[(QUEUE, "count_entries(RUNNING)? as u32", "count_entries(RUNNING)? as u32 * 0")],
    },
    Mutant {
        bug: "a continuation runs on an entity that was deleted meanwhile",
        edits: &[("engine/src/actions/continuation.rs", "runs == Runs::UnlessDeleted {", "false {")],
    },
];
