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
pub(super) const READERS: Area = Area {
    name: "extra readers",
    finder: Finder::Seeds { flags: "--streams", first: 1 << 27 },
    mutants: &[
        Mutant {
            bug: "a shard ends where its own reader does",
            edits: &[("cluster/src/control/encoding/parts.rs", "*end = extra.min(*end);", "let _ = (end, extra);")],
        },
        Mutant {
            bug: "a replay leaves out the input of extra readers",
            edits: &[("cluster/src/worker/epoch/input_reader.rs", "reader % cut.ends.len() as u16 == shard", "*reader == shard")],
        },
        Mutant {
            bug: "a replay puts an extra reader's calls in the order of the shard's own",
            edits: &[("cluster/src/worker/epoch/input_reader.rs", "input.push((*reader,", "input.push((reader % cut.ends.len() as u16,")],
        },
        Mutant {
            bug: "a record for an extra reader is left to it although it does not read",
            edits: &[("cluster/src/worker/epoch/shard.rs", "readers.taker(self.number, root) == self.reader", "readers.taker(self.number, root) == self.reader && self.reader == self.number")],
        },
    ],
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
