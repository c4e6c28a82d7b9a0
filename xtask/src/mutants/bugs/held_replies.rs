//! Bugs in the rule by which gateways hold replies, and in what workers tell them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area =
    Area { name: "held replies", finder: Finder::Seeds { flags: "", first: 0 }, mutants: MUTANTS };

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a gateway releases replies whose cut it knows nothing of",
        edits: &[("cluster/src/held_replies.rs", "if verdict == Some(true) {", "if verdict != Some(false) {")],
    },
    Mutant {
        bug: "the replies of a view that has ended are released, not dropped",
        edits: &[("cluster/src/control/mod.rs", "is_too_late.then_some(false)", "is_too_late.then_some(true)")],
    },
    Mutant {
        bug: "the next view's cut of the same epoch releases replies that were rolled back",
        edits: &[("cluster/src/control/attempts.rs", "accepted == attempt", "accepted.epoch == attempt.epoch")],
    },
    Mutant {
        bug: "a view that follows a cut drops that cut's replies",
        edits: &[(
            "cluster/src/control/mod.rs",
            "self.accepted_attempts.verdict(attempt).or(",
            "(attempt.view < self.view_number()).then_some(false).or(self.accepted_attempts.verdict(attempt)).or(",
        )],
    },
    Mutant {
        bug: "the replies of a view that has ended are held for ever",
        edits: &[("cluster/src/control/mod.rs", "is_too_late.then_some(false)", "is_too_late.then_some(false).and(None)")],
    },
    Mutant {
        bug: "replies that come after the next cut find theirs forgotten",
        edits: &[("cluster/src/control/attempts.rs", "REMEMBERED: usize = 256", "REMEMBERED: usize = 1")],
    },
    Mutant {
        bug: "a gateway that lags drops the replies of a view that it has not read yet",
        edits: &[("cluster/src/control/mod.rs", "attempt.view < self.view_number() &&", "attempt.view != self.view_number() &&")],
    },
    Mutant {
        bug: "a gateway that has restarted drops old replies whose cuts it has not read",
        edits: &[("cluster/src/control/mod.rs", " && attempt.epoch > self.last_epoch()", "")],
    },
    Mutant {
        bug: "a worker's word for one attempt releases all that come before it",
        edits: &[(
            "cluster/src/held_replies.rs",
            "self.held.remove(&attempt).unwrap_or_default()",
            "self.held.extract_if(..=attempt, |_, _| true).flat_map(|(_, it)| it).collect()",
        )],
    },
    Mutant {
        bug: "workers confirm nothing, so a gateway that has lost the log never answers",
        edits: &[("cluster/src/worker/epoch/reply_route.rs", "if !gateways.is_empty() {", "if false {")],
    },
    Mutant {
        bug: "a hub confirms the late replies of a spoke, although their view has ended without their cut",
        edits: &[("cluster/src/worker/reactions.rs", "verdict(&attempt) == Some(true)", "verdict(&attempt).is_some()")],
    },
    Mutant {
        bug: "a hub sends the replies of its spokes under the name of an earlier epoch",
        edits: &[(
            "cluster/src/worker/epoch/reply_route.rs",
            "let gathered = self.unconfirmed.entry(attempt).or_default();",
            "let attempt = self.unconfirmed.keys().next().map_or(attempt, |oldest| attempt.min(*oldest));
             let gathered = self.unconfirmed.entry(attempt).or_default();",
        )],
    },
];
