//! Keeps large tests of the store within one budget, however many workers there are.
//!
//! They are wanted just when the store may be overloaded, and make it slower. A test that may convict
//! another worker needs its full size, so few members make one. A test that can only acquit its own worker
//! may be smaller, so all suspects share the bytes of one.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use crate::StoreTest;
use crate::coordinator::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;

/// How many tests of full size may be open, or have failed lately.
const BUDGET: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Testers {
    /// When each member was last seen with a failed test.
    failed: BTreeMap<u64, Duration>,
}

impl Testers {
    pub(super) fn observe(&mut self, now: Duration, health: &ClusterHealth<'_>) {
        let failed = health.heard.iter().filter(|it| it.self_check.large_test == StoreTest::Failed);
        self.failed.extend(failed.map(|it| (it.member.incarnation, now)));
        self.failed.retain(|worker, _| health.member(*worker).is_some());
    }

    /// The incarnations of those of `members` to ask now. One tries first. If it fails, it may have the
    /// suspect's fault, so the rest of the budget goes to as many machines as possible. Members take turns,
    /// so one that can write is found in the end.
    pub(super) fn choose(&self, members: &[&Entry]) -> Vec<u64> {
        let count = |result| with_large_test(members, result).count();
        let (open, failed) = (count(StoreTest::Open), count(StoreTest::Failed));
        let allowed = if failed == 0 { 1 } else { BUDGET };
        let turn = |it: &Entry| {
            let is_saving = it.heartbeat.condition.checkpoint.is_some_and(|part| !part.is_saved);
            (self.failed.get(&it.heartbeat.member.incarnation), is_saving)
        };
        let mut ranked = members.to_vec();
        ranked.sort_by_key(|it| {
            let is_idle = it.large_test() == StoreTest::NotNeeded;
            (is_idle, turn(it), Reverse((it.part_bytes(), it.heartbeat.member.incarnation)))
        });
        let (mut on_machine, mut ready) = (BTreeMap::new(), Vec::new());
        for entry in ranked {
            let member = &entry.heartbeat.member;
            let place = *on_machine.entry(member.machine()).and_modify(|it| *it += 1).or_insert(0);
            if entry.large_test() == StoreTest::NotNeeded && entry.has_passed_store_test() {
                ready.push(((turn(entry), place), member.incarnation));
            }
        }
        ready.sort_by_key(|(order, _)| *order);
        ready.into_iter().map(|it| it.1).take(allowed.saturating_sub(open + failed)).collect()
    }
}

/// The most that each of so many suspects writes. A peer has shown only that the store has room for one test.
pub(super) fn share_of_budget(suspects: usize) -> u64 {
    let (full_size, _) = TUNING.detection.large_test(u64::MAX);
    full_size / suspects as u64
}

pub(super) fn with_large_test<'a>(
    members: &'a [&'a Entry],
    result: StoreTest,
) -> impl Iterator<Item = &'a Entry> {
    members.iter().copied().filter(move |it| it.large_test() == result)
}
