//! Tells a worker that has lost the store from a store that has lost some objects.
//!
//! Each worker saves, loads and tests objects of its own. If a share of all names hang, some workers
//! fail throughout and the others never do, so `witnesses` cannot tell. So the suspects are asked to write
//! and read the one object that another member has just written. They go only if all of them fail there
//! too. One that passes shows that objects hang, and then the tests of the rest may only have queued.
//!
//! A worker can also have a fault that no test shows. So suspects that are alone, or alone with their machine,
//! go without a test. That is a guess. Until a checkpoint shows that it has helped, or those
//! workers have ended, there is no second guess.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Case;
use super::testers::{Testers, share_of_budget};
use crate::coordinator::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;
use crate::{Member, StoreTest, View};

#[derive(Debug, Default)]
pub(super) struct SameObject {
    /// By incarnation, the members that are asked for a large test of the store, and its size.
    pub(super) large_tests: BTreeMap<u64, u64>,
    /// The suspects, unless they have all failed at an object that works for others.
    unproved: Vec<u64>,
    /// The workers that were evicted on a guess since the last checkpoint.
    guessed: BTreeSet<u64>,
}

impl SameObject {
    /// Returns whether members may be evicted for what has happened to their own objects.
    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        since: &BTreeMap<Case, Duration>,
        due_soon: &BTreeMap<Case, Duration>,
        testers: &Testers,
    ) -> bool {
        self.large_tests.clear();
        self.unproved.clear();
        if !due_soon.keys().any(|(_, symptom)| symptom.is_about_own_objects()) {
            return false;
        }
        // Symptoms differ in their timeouts, so the first to fall due may not be alone.
        let is_old = |since| now >= since + TUNING.detection.blocking / 2;
        let cases = since.iter().filter(|it| is_old(*it.1) || due_soon.contains_key(it.0));
        let own = cases.filter(|((_, symptom), _)| symptom.is_about_own_objects());
        let own = BTreeSet::from_iter(own.map(|((worker, _), _)| *worker));
        let (suspects, others): (Vec<_>, Vec<_>) =
            health.members.iter().partition(|it| own.contains(&it.incarnation));
        // All workers probe one name, so a suspect whose probes fail needs no test.
        let testable = |members: &[&Member]| {
            let heard = members.iter().filter_map(|it| health.lately(it));
            Vec::from_iter(heard.filter(|it| it.heartbeat.self_check.reaches_store))
        };
        let (tried, peers) = (testable(&suspects), testable(&others));
        let works = peers.iter().any(|it| it.large_test() == StoreTest::Passed);
        if tried.iter().all(|it| works && it.large_test() == StoreTest::Failed) {
            return true;
        }

        self.unproved.extend(&own);
        let machine = suspects[0].machine();
        let is_alone = suspects.iter().all(|it| it.machine() == machine)
            && (suspects.len() == 1 || health.any_worker(|it| it.member.machine() != machine));
        let lately = now.saturating_sub(TUNING.detection.blocking);
        if is_alone && !self.guessed.iter().any(|it| health.was_heard_after(*it, lately)) {
            return true;
        }
        let sizes = tried.iter().map(|it| (it.heartbeat.member.incarnation, test_size(it)));
        if works {
            let share = share_of_budget(tried.len());
            self.large_tests.extend(sizes.map(|(suspect, bytes)| (suspect, bytes.min(share))));
        } else if let Some(largest) = sizes.map(|(_, bytes)| bytes).max() {
            self.large_tests.extend(testers.choose(&peers).into_iter().map(|it| (it, largest)));
        }
        false
    }

    pub(super) fn view_changed(&mut self, view: &View) {
        let is_evicted = |worker: &u64| view.members.iter().all(|it| it.incarnation != *worker);
        self.guessed.extend(self.unproved.drain(..).filter(is_evicted));
    }

    pub(super) fn checkpoint_announced(&mut self) {
        self.guessed.clear();
    }
}

/// Only a test that is larger than the small ones writes the object that all workers share.
fn test_size(suspect: &Entry) -> u64 {
    suspect.part_bytes().max(TUNING.detection.test_bytes as u64 + 1)
}
