//! The cluster's time, which moves only on evidence and never goes back.
//!
//! 1. The time is what the clocks of most of the cluster's machines agree on.
//! 2. Failing that, it is what the workers and coordinators have [carried](CarriedTime) forward from
//!    such a time on their monotonic clocks.
//! 3. Failing that too, it stands still. It also stands still rather than go back, or jump by over
//!    seven days. It moves again when the evidence returns, or an operator
//!    [confirms](TimeConfirmation) the clocks.
//!
//! Each cut [records](TimeRecord) how many machines the cluster has. It counts them and does not name
//! them, so a new machine simply takes the place of an old one. The number rises with each view. It
//! falls once a smaller cluster's clocks have been right for ten minutes.
//!
//! In an epoch's first step every worker sends its [`Reading`] to all the others, and worker 0 adds what
//! the last epoch left. Every worker then comes to the same [`Verdict`].

mod carried;
mod now;
mod record;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::WorkerIndex;
use serde::{Deserialize, Serialize};

use self::carried::MAX_SKEW;
pub use self::carried::{CarriedTime, LastSends, TimeNews};
pub use self::now::Now;
pub(crate) use self::now::SteadyRun;
pub use self::record::{Date, Standstill, TimeConfirmation, TimeRecord};
use crate::Member;

/// A longer jump needs an operator. A stop over a long weekend does not.
const MAX_JUMP: Duration = Duration::from_secs(7 * 86_400);
/// Machines that have left count until the others' clocks have been right for this long.
const MACHINE_MEMORY: Duration = Duration::from_secs(600);

const TOLERANCE: u64 = micros(MAX_SKEW);

/// One worker's wall clock and carried time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub(crate) worker: WorkerIndex,
    pub(crate) wall: u64,
    /// For how long the wall clock has run without being set, as far as this counts.
    pub(crate) steady_millis: u16,
    pub(crate) carried: Option<u64>,
}

/// What an epoch goes on from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Previous {
    /// The last epoch's time, which is 0 in a new cluster.
    pub(crate) time: u64,
    pub(crate) record: TimeRecord,
    pub(crate) confirmation: Option<TimeConfirmation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Verdict {
    /// The epoch's time, unless it stands still. The engine keeps the last one if that is a little later.
    pub(crate) time: Option<u64>,
    /// The time that the workers should carry on. A minority's clocks have no part in it, or they could
    /// drag the time along, a little in each epoch.
    pub(crate) proven: Option<u64>,
    /// Whether most machines' clocks, or confirmed ones, have had their say.
    pub(crate) is_shown: bool,
    pub(crate) record: TimeRecord,
}

/// Applies the rule to one epoch of a view with these members. Those that own nothing have no reading, and
/// count as machines all the same. So a few owners carry the time on, and their clocks cannot move it.
pub(crate) fn decide(previous: Previous, members: &[Member], readings: &[Reading]) -> Verdict {
    let Previous { time: last, record: before, confirmation } = previous;
    let walls = by_machine(members, readings, |it| Some(it.wall));
    let carriers = by_machine(members, readings, |it| it.carried);
    let present = BTreeSet::from_iter(members.iter().map(Member::machine)).len() as u16;
    let machines = before.machines.max(present);
    let (clocks, carried) = (agreed(&walls, walls.len()), agreed(&carriers, carriers.len()));

    let confirmed = confirmation.filter(|_| before.standstill.is_some()).and_then(|word| {
        let unset = by_machine(members, readings, |it| word.vouches_for(it).then_some(it.wall));
        agreed(&unset, walls.len())
    });
    let confirmation = confirmed.and(confirmation);
    let shown = confirmed.or(agreed(&walls, machines.into()));
    let evidence = shown.or(carried);
    let is_behind = |time: u64| time + 2 * TOLERANCE < last;
    let is_far = |time: u64| last > 0 && time > last + micros(MAX_JUMP);
    let runs_ahead = (before.runs_ahead || confirmation.is_some_and(|it| it.may_run_ahead))
        && shown.is_none_or(is_behind);

    let proven = match evidence {
        Some(time) if is_behind(time) => {
            runs_ahead.then(|| carried.filter(|it| !is_far(*it)).unwrap_or(last).max(last))
        }
        Some(time) if is_far(time) => confirmation.and(evidence),
        _ => evidence,
    };
    // A carried time lags a little, so clocks that it bears out are more exact.
    let right_clocks = clocks.filter(|clocks| proven.is_some_and(|it| is_close(it, *clocks)));
    let time = right_clocks.or(proven);
    let standstill = time.is_none().then_some(match clocks {
        None => Standstill::ClocksDisagree,
        Some(clocks) if is_behind(clocks) && !runs_ahead => Standstill::ClocksBehind { clocks },
        Some(clocks) if is_far(clocks) => Standstill::ClocksFarAhead { clocks },
        Some(clocks) => Standstill::TooFewMachines { clocks },
    });

    let is_sound = right_clocks.is_some() || runs_ahead && clocks.is_some();
    let fewer_since = (time.filter(|_| present < machines && is_sound))
        .map(|time| before.fewer_since.filter(|_| before.present == present).unwrap_or(time));
    let mut record = TimeRecord { machines, present, fewer_since, runs_ahead, standstill };
    if fewer_since.is_some_and(|since| last >= since + micros(MACHINE_MEMORY)) {
        (record.machines, record.fewer_since) = (present, None);
    }
    Verdict { time, proven, is_shown: shown.is_some(), record }
}

/// The median of these times, if more than half of all `voters` are close to it.
fn agreed(times: &[u64], voters: usize) -> Option<u64> {
    let is_agreed =
        |it: &u64| 2 * times.iter().filter(|time| is_close(**time, *it)).count() > voters;
    median(times.to_vec()).filter(is_agreed)
}

/// The median of each machine's workers, so that a machine has one vote however many it runs.
fn by_machine(
    members: &[Member],
    readings: &[Reading],
    time: impl Fn(&Reading) -> Option<u64>,
) -> Vec<u64> {
    let mut machines: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for reading in readings {
        let machine = members[usize::from(reading.worker)].machine();
        machines.entry(machine).or_default().extend(time(reading));
    }
    machines.into_values().filter_map(median).collect()
}

/// Of two middle values this is the earlier, since a time that is behind can still catch up.
fn median(mut times: Vec<u64>) -> Option<u64> {
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

pub(crate) fn is_close(one: u64, other: u64) -> bool {
    one.abs_diff(other) <= TOLERANCE
}

const fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
