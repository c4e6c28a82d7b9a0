//! Bugs in when the cluster's time stands still, and in what happens meanwhile.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "clocks",
    finder: Finder::Seeds { flags: "--full-stops", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "after a full stop, the first machine's clock is believed",
        edits: &[("cluster/src/time/mod.rs", "shown.or(carried)", "shown.or(carried).or(clocks)")],
    },
    Mutant {
        bug: "a monotonic clock that jumps moves the time",
        edits: &[("cluster/src/time/carried.rs", "is_close(after(then.unix_micros), now.unix_micros).then(|| after(time))", "Some(after(time))")],
    },
    Mutant {
        bug: "the time stands still although a coordinator has carried it",
        edits: &[("cluster/src/worker/epoch/clock.rs", "with(&self.coordinators, now)", "with(&self.coordinators[..0], now)")],
    },
    Mutant {
        bug: "a function gets the time while that stands still",
        edits: &[("engine/src/run/execution/scope.rs", "if self.runner.time_stands_still {", "if false {")],
    },
];
