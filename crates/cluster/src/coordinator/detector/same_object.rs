//! Tells a worker that has lost the store from a store that has lost some objects.
//!
//! Each worker saves, loads and tests objects of its own. If a share of all names hang, some workers
//! fail throughout and the others never do, so `witnesses` cannot tell. So the suspects are asked to write
//! and read the one object that another member has just written. They go only if all of them fail there
//! too. One that passes shows that objects hang, and then the tests of the rest may only have queued.
//!
//! Many suspects make small tests, which pass if only large uploads hang. So one that has passed on each machine
//! then tries the full size, one machine at a time. If it fails, the passes of its machine no longer count.
//! Nor do those of the other members, since the store may have become busy. So another of them must pass next.
//!
//! A worker can also have a fault that no test shows. So suspects that hold up a recovery go without a test
//! if they are alone, or alone with their machine. Otherwise the store gets the benefit of the doubt, unless
//! another member has *surveyed* many names and found none slow. Then they go, and so does a minority on
//! several machines. If some names are slow, they go once a checkpoint is far later than that explains. All are
//! guesses. Until a checkpoint shows that one has helped, or those workers have ended, the next must wait, and twice
//! as long each time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Case;
use super::symptom::Evidence;
use super::testers::{Testers, share_of_budget, with_large_test};
use crate::coordinator::heartbeats::{ClusterHealth, Entry};
use crate::tuning::TUNING;
use crate::{Member, StoreTest, View};

/// How long a checkpoint waits for workers that pass their tests, if some names are slow. A view's first takes three requests in a
/// row, and a slow part of a store can take 40 s for each.
const UNEXPLAINED_SAVE: Duration = Duration::from_secs(150);
/// The same for workers of several machines, if no name is slow. Commits may have stopped, and must resume
/// within 30 s.
const UNEXPLAINED_WAIT: Duration = Duration::from_secs(20);
/// The pause after a first guess. An object that hangs would otherwise take its heirs in turn.
const GUESS_PAUSE: Duration = TUNING.detection.memory;
/// The same if calls wait for a checkpoint. The next view's parts have new names, so it is likely to help.
const URGENT_GUESS_PAUSE: Duration = TUNING.detection.calm;

#[derive(Debug, Default)]
pub(super) struct SameObject {
    /// By incarnation, the members that are asked for a large test of the store, and its size.
    pub(super) large_tests: BTreeMap<u64, u64>,
    /// The suspects, unless they have all failed at an object that works for others.
    unproved: Vec<u64>,
    /// The workers that were evicted on a guess since the last checkpoint.
    guessed: BTreeSet<u64>,
    /// The times of those views.
    guesses: Vec<Duration>,
    /// The suspect that has passed a test, and is asked for one of full size.
    retested: Option<u64>,
    /// The machines on which such a test has failed.
    failed_in_full: BTreeSet<String>,
    /// The other members whose tests began before the last such failure.
    outdated: BTreeSet<u64>,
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
            self.forget_retests();
            return false;
        }
        // Symptoms differ in their timeouts, so the first to fall due may not be alone.
        let is_old = |since| now >= since + TUNING.detection.blocking / 2;
        let cases = since.iter().filter(|it| is_old(*it.1) || due_soon.contains_key(it.0));
        let own = cases.filter(|((_, symptom), _)| symptom.is_about_own_objects());
        let own = BTreeSet::from_iter(own.map(|((worker, _), _)| *worker));
        let (suspects, others): (Vec<_>, Vec<_>) =
            health.members.iter().partition(|it| own.contains(&it.incarnation));
        // All workers probe the same names, so a suspect whose probes keep failing needs no test. A busy store
        // fails a few of anyone's.
        let probes = since.iter().filter(|((_, it), since)| {
            it.evidence == Evidence::Probe && it.fault.is_about_store() && is_old(**since)
        });
        let cut_off = BTreeSet::from_iter(probes.map(|((worker, _), _)| *worker));
        let heard =
            |members: &[&Member]| Vec::from_iter(members.iter().filter_map(|it| health.lately(it)));
        let (mut tried, mut peers) = (heard(&suspects), heard(&others));
        tried.retain(|it| {
            it.heartbeat.self_check.reaches_store
                || it.large_test() == StoreTest::Passed
                || !cut_off.contains(&it.heartbeat.member.incarnation)
        });
        peers.retain(|it| it.heartbeat.self_check.reaches_store);
        let has_failed = |it: &Entry| it.large_test() == StoreTest::Failed;
        let retested =
            tried.iter().find(|it| Some(it.heartbeat.member.incarnation) == self.retested);
        if let Some(suspect) = retested.filter(|it| has_failed(it))
            && self.failed_in_full.insert(suspect.heartbeat.member.machine().into())
        {
            let earlier = peers
                .iter()
                .filter(|it| matches!(it.large_test(), StoreTest::Open | StoreTest::Passed));
            self.outdated.extend(earlier.map(|it| it.heartbeat.member.incarnation));
        }
        peers.retain(|it| !self.outdated.contains(&it.heartbeat.member.incarnation));
        let works = peers.iter().any(|it| it.large_test() == StoreTest::Passed);
        let mut in_doubt = tried.clone();
        in_doubt.retain(|it| {
            !(works
                && (has_failed(it) || self.failed_in_full.contains(it.heartbeat.member.machine())))
        });
        if in_doubt.is_empty() {
            return true;
        }

        self.unproved.extend(&own);
        let machine = suspects[0].machine();
        let is_alone = suspects.iter().all(|it| it.machine() == machine)
            && (suspects.len() == 1 || health.any_worker(|it| it.member.machine() != machine));
        let mut cases = since.iter().filter(|((_, symptom), _)| symptom.is_about_own_objects());
        let surveyed = |result| health.heard.iter().any(|it| it.self_check.survey == result);
        let is_store_prompt = surveyed(StoreTest::Passed) && !surveyed(StoreTest::Failed);
        // A busy store makes many workers late, and may still be prompt with small objects.
        let is_store_idle = is_store_prompt
            && health.heard.iter().all(|it| it.self_check.large_test != StoreTest::Failed);
        let bytes = tried.iter().map(|it| it.part_bytes()).max().unwrap_or(0);
        let wait = UNEXPLAINED_WAIT + 3 * TUNING.detection.save_allowance(bytes);
        let may_guess = (is_alone || suspects.len() <= others.len())
            && cases.any(|((_, symptom), since)| match symptom.lets_epochs_run() {
                _ if is_store_idle && now >= *since + wait => true,
                true => (is_alone && is_store_prompt) || now >= *since + UNEXPLAINED_SAVE,
                false => is_alone,
            });
        if may_guess && self.may_guess_again(now, health) {
            return true;
        }
        if works {
            self.ask(&in_doubt, share_of_budget(tried.len()));
        } else if let Some(largest) = tried.iter().map(|it| test_size(it)).max() {
            self.large_tests.extend(testers.choose(&peers).into_iter().map(|it| (it, largest)));
        }
        false
    }

    fn may_guess_again(&self, now: Duration, health: &ClusterHealth<'_>) -> bool {
        let Some((last, earlier)) = self.guesses.split_last() else { return true };
        let mut conditions = health.heard.iter().map(|it| it.condition);
        let is_urgent = conditions.all(|it| it.is_input_stopped && it.checkpoint.is_some());
        let pause = if is_urgent { URGENT_GUESS_PAUSE } else { GUESS_PAUSE };
        let lately = now.saturating_sub(TUNING.detection.blocking);
        now - *last >= pause.saturating_mul(2_u32.saturating_pow(earlier.len() as u32))
            || !self.guessed.iter().any(|it| health.was_heard_after(*it, lately))
    }

    /// Asks each suspect for at most `share` bytes. Once all have passed, asks the largest part's owner for its size.
    fn ask(&mut self, suspects: &[&Entry], share: u64) {
        let case = |it: &Entry| (test_size(it), it.heartbeat.member.incarnation);
        let untested = with_large_test(suspects, StoreTest::NotNeeded).map(case);
        self.large_tests.extend(untested.map(|(bytes, suspect)| (suspect, bytes.min(share))));
        if suspects.iter().all(|it| it.large_test() == StoreTest::Passed)
            && let Some((bytes, suspect)) = suspects.iter().copied().map(case).max()
        {
            self.large_tests.insert(suspect, bytes);
            self.retested = Some(suspect);
        }
    }

    pub(super) fn is_guessing(&self) -> bool {
        !self.unproved.is_empty()
    }

    fn forget_retests(&mut self) {
        (self.retested, self.failed_in_full, self.outdated) = Default::default();
    }

    pub(super) fn view_changed(&mut self, now: Duration, view: &View) {
        self.forget_retests();
        let is_evicted = |worker: &u64| view.members.iter().all(|it| it.incarnation != *worker);
        self.guesses.extend(self.unproved.iter().any(is_evicted).then_some(now));
        self.guessed.extend(self.unproved.drain(..).filter(is_evicted));
    }

    pub(super) fn checkpoint_announced(&mut self) {
        (self.guessed, self.guesses) = Default::default();
    }
}

/// Only a test that is larger than the small ones writes the object that all workers share.
fn test_size(suspect: &Entry) -> u64 {
    suspect.part_bytes().max(TUNING.detection.test_bytes as u64 + 1)
}
