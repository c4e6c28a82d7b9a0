//! The cluster's time: the median of the machines' clocks, and never less than in the previous
//! epoch.
//!
//! In an epoch's first step every worker sends its clock to all the others. A machine's time is the
//! median of its workers' clocks, so a machine has one vote however many workers it runs. While
//! most machines are right, the median lies between two right clocks.
//!
//! A worker may begin an epoch long after the others, with calls that have come meanwhile. It says so,
//! and the epoch then has one more step, in which all send their clocks again. No worker takes that step
//! before all have begun. So an epoch's time is never much older than any of its calls.
//!
//! Of two middle values the earlier is used. A time that is behind catches up, but one that has
//! jumped ahead has expired request IDs permanently.

use std::collections::BTreeMap;

use epochwright_engine::WorkerIndex;

use crate::Member;

/// `clocks` are in microseconds since 1970. A replay has none.
pub(crate) fn agreed_time(members: &[Member], clocks: &[(WorkerIndex, u64)]) -> Option<u64> {
    let mut machines: BTreeMap<&str, Vec<u64>> = BTreeMap::new();
    for &(worker, clock) in clocks {
        machines.entry(members[usize::from(worker)].machine()).or_default().push(clock);
    }
    median(machines.into_values().filter_map(median).collect())
}

fn median(mut times: Vec<u64>) -> Option<u64> {
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn time(workers: &[(&str, u64)]) -> Option<u64> {
        let member =
            |(host, _): &(&str, u64)| Member { address: format!("{host}:1"), ..Member::default() };
        let clocks = Vec::from_iter((0..).zip(workers.iter().map(|(_, clock)| *clock)));
        agreed_time(&Vec::from_iter(workers.iter().map(member)), &clocks)
    }

    #[test]
    fn one_machine_cannot_move_the_time_however_many_workers_it_has() {
        for wrong in [0, 999] {
            let big = [("a", wrong); 5];
            let found = time(&[&big[..], &[("b", 50), ("c", 51)]].concat());
            assert!(matches!(found, Some(50..=51)));
        }
    }

    #[test]
    fn of_two_machines_neither_can_move_it_ahead() {
        assert_eq!(time(&[("a", 999), ("a", 999), ("b", 50)]), Some(50));
        assert_eq!(time(&[("a", 999), ("a", 50), ("a", 51)]), Some(51));
        assert_eq!(time(&[]), None);
    }
}
