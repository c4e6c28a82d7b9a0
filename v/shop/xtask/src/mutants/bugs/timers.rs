//! Bugs in timers.

use super::{Area, Finder, Mutant};

pub(super) const AREA: Area = Area {
    name: "timers",
    finder: Finder::Seeds { flags: "--timers", first: 0 },
    mutants: MUTANTS,
};

#[rustfmt::skip]
const MUTANTS: &[Mutant] = &[
    Mutant {
        bug: "a timer is started a millisecond early",
        edits: &[("engine/src/epoch/timers.rs", "(&*cx.state, cx.runner.stamp.time);", "(&*cx.state, cx.runner.stamp.time + 1000);")],
    },
    Mutant {
        bug: "a timer that aborts is not removed",
        edits: &[("engine/src/epoch/timers.rs", "finished.push((timer, answer));", "if matches!(postcard::from_bytes(answer), Ok(Answer::Committed { .. })) { finished.push((timer, answer)); }")],
    },
    Mutant {
        bug: "a timer that has run removes the one that replaced it",
        edits: &[("engine/src/epoch/timers.rs", "if old.timer(name) == Some(stored) {", "if !stored.is_empty() {")],
    },
    Mutant {
        bug: "a timer runs though an earlier call in its epoch has cancelled it",
        edits: &[("engine/src/run/execution/timer.rs", "Some(false) => return Ok(Json::from_slice(CANCELLED)),", "Some(false) => {}")],
    },
    Mutant {
        bug: "a timer runs though an earlier call in its epoch has replaced it",
        edits: &[("engine/src/run/execution/timer.rs", "any(|(_, value)| value == stored)", "any(|_| true)")],
    },
    Mutant {
        bug: "a deferred timer is started again",
        edits: &[("engine/src/epoch/timers.rs", "is_it && !self.deferred.contains(&id)", "is_it")],
    },
    Mutant {
        bug: "a replay starts every timer that is due",
        edits: &[("engine/src/epoch/timers.rs", ".take(count)", ".take(count.max(1000))")],
    },
    Mutant {
        bug: "a replay starts the oldest timers, though the first run passed over shed ones",
        edits: &[("engine/src/epoch/timers.rs", "self.of(queue, after, partition)", "self.of(queue, TimerRef(&[]), partition)")],
    },
    Mutant {
        bug: "a timer that is shed is removed",
        edits: &[("engine/src/epoch/timers.rs", "=> spent.shed += 1,", "=> finished.push((timer, &[][..])),")],
    },
    Mutant {
        bug: "a loaded timer is left out of the index",
        edits: &[("engine/src/state/partition/maps.rs", "note_entry(&mut self.timers, &entity, field, Change { key, old: None, new: Some(value) });", "")],
    },
    Mutant {
        bug: "a rollback leaves the index as it was",
        edits: &[("engine/src/state/partition/maps.rs", "note_entry(&mut partition.timers, entity, field, change);", "_ = (field, change);")],
    },
    Mutant {
        bug: "a timer that aborts is not reported",
        edits: &[("engine/src/epoch/closing.rs", "if order.is_timer() {", "if false {")],
    },
];
