//! Bugs that need more timers than an epoch starts, or many workers while the time stands still. The
//! engine's own tests must find them.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "timer_queues",
    finder: Finder::Tests("--package epochwright-engine --test timers"),
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "every epoch starts the oldest timers, though they are shed again and again",
        edits: &[("engine/src/epoch/timer_quota.rs", "if shed > 0 ||", "if false ||")],
    },
    Mutant {
        bug: "a sweep never returns to the timers that it has passed",
        edits: &[("engine/src/epoch/timer_quota.rs", "drop(self.sweeps.remove(&queue))", "()")],
    },
    Mutant {
        bug: "a slow timer that is shed runs in vain in most epochs",
        edits: &[("engine/src/epoch/timer_quota.rs", ".wasted += run * shed", ".wasted *= shed")],
    },
    Mutant {
        bug: "a function that runs only at its entity's owner gets the time while that stands still",
        edits: &[("engine/src/run/check.rs", "if self.time_stands_still {", "if self.time_stands_still && false {")],
    },
];
