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
        bug: "nobody reads the attachment of a round's last cut",
        edits: &[("cluster/src/worker/recovery/output_reader.rs", "/ (last + 1 - first)", "/ (last - first).max(1)")],
    },
    Mutant {
        bug: "a redo does not wait for attachments",
        edits: &[("cluster/src/worker/recovery/output_reader.rs", "self.wait().is_none().then(", "self.lacking.is_empty().then(")],
    },
    Mutant {
        bug: "a standby goes past an attached output that it was not fed",
        edits: &[("cluster/src/worker/replicas/replica.rs", "|(_, seal)| history.may_have_written(", "|(at, seal)| matches!(at, crate::control::output::Location::Pieces(_)) && history.may_have_written(")],
    },
    Mutant {
        bug: "a recovery runs an epoch again although it has outputs",
        edits: &[("cluster/src/worker/context.rs", "cut.application != self.application() &&", "(cut.application != self.application() || cut.epoch % 4 == 0) &&")],
    },
    Mutant {
        bug: "a trim takes the outputs of epochs after the checkpoint",
        edits: &[("cluster/src/worker/checkpoint/history.rs", "offset.min(shards[", "offset.max(shards[")],
    },
    Mutant {
        bug: "an output leaves out the replies in all chunks but one",
        edits: &[("engine/src/state/replies.rs", "let start = std::mem::replace(&mut self.taken, self.end.bytes);", "let start = std::mem::replace(&mut self.taken, self.end.bytes).max(self.chunks.back().map_or(0, |it| it.start.bytes));")],
    },
    Mutant {
        bug: "a redone patch is kept beside the wrong before-image",
        edits: &[("engine/src/state/partition/redo.rs", "push_row(key.bytes(), &old.small, patch)", "push_row(key.bytes(), &new.small, patch)")],
    },
    Mutant {
        bug: "a snapshot has the first write of a key, and not the last",
        edits: &[("engine/src/state/changes.rs", "tied.iter().max()", "tied.iter().min()")],
    },
];

/// Only these runs divide an output into several pieces.
pub(super) const PIECES: Area = Area {
    name: "pieces",
    finder: Finder::Seeds { flags: "--pieces", first: 0 },
    mutants: PIECE_MUTANTS,
};

#[rustfmt::skip]
const PIECE_MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a report does not wait for the last piece of its output",
        edits: &[("cluster/src/worker/epoch/recorder.rs", "pieces.iter().map(Piece::place).collect::<Option<_>>()?", "pieces.iter().map(|it| it.place().or(pieces[0].place())).collect::<Option<_>>()?")],
    },
];
