//! Bugs in epochs that have no opening.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "openings",
    finder: Finder::Seeds { flags: "--streams", first: 0 },
    mutants: MUTANTS,
};

/// It needs a link that breaks at just that step.
pub(super) const EXCHANGE: Area = Area {
    name: "hand-outs",
    finder: Finder::Tests("--package epochwright-cluster --lib"),
    mutants: &[Mutant {
        bug: "a hand-out counts among the two steps whose frames are kept",
        edits: &[(
            "cluster/src/exchange/mod.rs",
            "let is_near = |(to, _)",
            "self.last_barrier = step; let is_near = |(to, _)",
        )],
    }],
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "an epoch without an opening takes calls for other machines",
        edits: &[("cluster/src/worker/epoch/opening.rs", "!(self.is_skipped && (is_hindered", "!(false && (is_hindered")],
    },
    Mutant {
        bug: "an epoch without an opening takes calls long after the vote on its time",
        edits: &[("cluster/src/worker/epoch/opening.rs", " || membership.is_vote_old(cx.now)", "")],
    },
    Mutant {
        bug: "an epoch without an opening keeps the time of the last opening",
        edits: &[("engine/src/epoch/opening.rs", "self.stamp.time.max(last.time)", "last.time")],
    },
    Mutant {
        bug: "the time of an epoch without an opening can go back",
        edits: &[("engine/src/epoch/opening.rs", "self.stamp.time.max(last.time)", "self.stamp.time")],
    },
    Mutant {
        bug: "a root does not keep its deferred calls",
        edits: &[("engine/src/engine.rs", "self.staying = closing::staying(commit, stamp.time);", "")],
    },
    Mutant {
        bug: "the serial lane gets no opening",
        edits: &[("engine/src/epoch/closing.rs", "outbox.summary.wants_opening = commit.wants_opening();", "")],
    },
];
