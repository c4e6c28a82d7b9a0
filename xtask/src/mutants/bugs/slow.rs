//! Bugs in running slow functions in helpers.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "slow functions",
    finder: Finder::Seeds { flags: "--slow", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a slow function's work counts although its entity has changed",
        edits: &[("engine/src/run/slow/invoke.rs", "if earlier == reply", "if earlier == reply || subject == Subject::Entity")],
    },
    Mutant {
        bug: "a slow function's work counts although a callee answers differently",
        edits: &[("engine/src/run/slow/invoke.rs", "if earlier == reply", "if earlier == reply || subject == Subject::Callee")],
    },
    Mutant {
        bug: "a slow function keeps an earlier epoch's time and random numbers",
        edits: &[("engine/src/run/slow/invoke.rs", "if earlier == reply", "if earlier == reply || subject == Subject::Stamp")],
    },
    Mutant {
        bug: "a slow function takes the dialogue of one with other arguments",
        edits: &[("engine/src/run/slow/dialogue.rs", "|it| it.start == start", "|it| it.start[..2] == start[..2]")],
    },
    Mutant {
        bug: "a helper's addition is lost where its scope takes none",
        edits: &[("engine/src/run/slow/messages.rs", ".filter(|_| fits)", ".filter(|_| false)")],
    },
    Mutant {
        bug: "a read that waits for its helper is answered at a later position than its state",
        edits: &[("engine/src/reads/mod.rs", "Position::after(snapshot.epoch)", "Position::after(if cx.runner.slow.time.is_some() { present } else { snapshot }.epoch)")],
    },
    Mutant {
        bug: "a visit is valid while its function is still computing",
        edits: &[("engine/src/commit/pass.rs", "=> VisitResult::Fails(detour.into())", "=> { _ = detour; self.mark_valid(visit, copy.row) }")],
    },
];
