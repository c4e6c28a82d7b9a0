//! Decides when a worker tests the store with a write, which costs more than the usual probe.
//!
//! A member begins to test once an epoch or a checkpoint is late, and goes on until a test passes,
//! even as a spare. So coordinators can tell an outage of the store from one worker's fault, and do
//! not admit a worker that still cannot write.
//!
//! A coordinator may also ask for a test that is as large as a late part, and writes the same object on every
//! worker. A member runs one of those for each checkpoint or recovery. After a pass, only a larger one can follow.
//! A member that is not late itself then also *surveys* many names, to see whether a part of the store is slow.
//!
//! A survey misses a store with very few slow names. So a late member also reports a slow name if its request
//! stays open while others for such names succeed. It does so only while calls go on: a new view gives the
//! parts new names, so in such a store an eviction is the quickest end of a pause.

use std::time::Duration;

use epochwright_engine::Epoch;

use crate::tuning::TUNING;
use crate::{Activity, Condition, StoreTest, ViewNumber, Wait};

/// The time until a failed test with a large object may be repeated. Such tests make a slow store slower.
const LARGE_TEST_PAUSE: Duration = Duration::from_secs(100);
/// For how long a member's own slow name counts. The next request of the same save may be slow too.
const SLOW_NAME_MEMORY: Duration = Duration::from_secs(15);

/// The time between the tests of a member that has saved its part, and is only a witness. A checkpoint that is long late
/// would otherwise cause many times more writes than it has.
const WITNESS_PAUSE: Duration = Duration::from_secs(4);

#[derive(Debug, Default)]
pub(super) struct StoreTests {
    /// The last finished epoch and the checkpoint in flight, each with the time when it changed.
    epoch: (Option<Epoch>, Duration),
    checkpoint: (Option<Epoch>, Duration),
    pub(super) is_needed: bool,
    /// When the last test began, and the pause that follows it.
    began: Option<Duration>,
    pause: Duration,
    /// The start of the first test since the last that passed.
    unanswered_since: Option<Duration>,
    /// Whether the last test passed, and when it ended.
    last: Option<(bool, Duration)>,
    /// The last large test, and the view and the checkpoint, if any, during which it began.
    large: Option<(StoreTest, (ViewNumber, Option<Epoch>))>,
    large_bytes: u64,
    /// The survey that began with that test.
    survey: StoreTest,
    /// When a request of this member was last seen to be late only for its name.
    pub(super) slow_name_found: Option<Duration>,
    /// When a failure of the large test is forgotten, so that a coordinator can ask for another.
    large_failure_expires: Option<Duration>,
    /// The size of the large test that a coordinator has asked for since the last tick.
    pub(super) wanted_bytes: Option<u64>,
}

impl StoreTests {
    /// Returns whether to begin a test now.
    pub(super) fn begin(&mut self, now: Duration, condition: Condition) -> bool {
        self.expire_large_failure(now);
        let is_late = |seen: &mut (Option<Epoch>, Duration), epoch: Option<Epoch>| {
            if seen.0 != epoch {
                *seen = (epoch, now);
            }
            epoch.is_some() && now - seen.1 >= TUNING.detection.overdue
        };
        let stands_by =
            (condition.activity, condition.epoch, condition.step) == (Activity::Running, 0, 0);
        let has_epochs = condition.activity != Activity::Spare && !stands_by;
        let is_stalled = is_late(&mut self.epoch, has_epochs.then_some(condition.epoch));
        self.is_needed |=
            is_stalled | is_late(&mut self.checkpoint, condition.checkpoint.map(|it| it.epoch));
        let is_witness = !is_stalled && condition.checkpoint.is_some_and(|it| it.is_saved);
        self.pause = if is_witness { WITNESS_PAUSE } else { TUNING.detection.standstill };
        let is_due = self.is_needed && self.began.is_none_or(|at| now >= at + self.pause);
        if is_due {
            self.unanswered_since.get_or_insert(now);
            self.began = Some(now);
        }
        is_due
    }

    pub(super) fn finish(&mut self, now: Duration, has_passed: bool) {
        (self.last, self.is_needed) = (Some((has_passed, now)), !has_passed);
        self.unanswered_since.take_if(|_| has_passed);
    }

    pub(super) fn has_missed_one(&self, now: Duration) -> bool {
        self.unanswered_since.is_some_and(|since| now - since > TUNING.detection.standstill / 2)
    }

    /// Returns the size of the large test to begin now, if any.
    pub(super) fn begin_large(&mut self, condition: Condition) -> Option<u64> {
        let (bytes, checkpoint) = (self.wanted_bytes.take()?, checkpoint_of(condition));
        let is_needless = |(test, during)| match test {
            StoreTest::Open => true,
            StoreTest::Passed if bytes > self.large_bytes => false,
            _ => during == checkpoint,
        };
        if self.large.is_some_and(is_needless) {
            return None;
        }
        (self.large, self.large_bytes) = (Some((StoreTest::Open, checkpoint)), bytes);
        Some(bytes)
    }

    pub(super) fn finish_large(&mut self, has_passed: bool) {
        if let Some((test, _)) = &mut self.large {
            *test = if has_passed { StoreTest::Passed } else { StoreTest::Failed };
        }
    }

    /// Returns whether a survey goes with the large test that has just begun.
    pub(super) fn begin_survey(&mut self, condition: Condition) -> bool {
        let is_late =
            condition.wait == Wait::Store || condition.checkpoint.is_some_and(|it| !it.is_saved);
        self.survey = if is_late { StoreTest::NotNeeded } else { StoreTest::Open };
        !is_late
    }

    pub(super) fn finish_survey(&mut self, has_passed: bool) {
        self.survey = if has_passed { StoreTest::Passed } else { StoreTest::Failed };
    }

    pub(super) fn survey_result(&self, now: Duration, condition: Condition) -> StoreTest {
        let has_slow_name = self.slow_name_found.is_some_and(|at| now < at + SLOW_NAME_MEMORY)
            && condition.checkpoint.is_some_and(|it| !it.is_saved);
        match self.large_result(condition) {
            _ if has_slow_name && !condition.is_input_stopped => StoreTest::Failed,
            StoreTest::NotNeeded => StoreTest::NotNeeded,
            _ => self.survey,
        }
    }

    fn expire_large_failure(&mut self, now: Duration) {
        let expires = self.large_failure_expires.take().unwrap_or(now + LARGE_TEST_PAUSE);
        if matches!(self.large, Some((StoreTest::Failed, _))) {
            self.large_failure_expires = Some(expires).filter(|it| now < *it);
            self.large.take_if(|_| now >= expires);
        }
    }

    pub(super) fn large_result(&self, condition: Condition) -> StoreTest {
        let current = self.large.filter(|(_, during)| *during == checkpoint_of(condition));
        current.map_or(StoreTest::NotNeeded, |(test, _)| test)
    }

    pub(super) fn result(&self, now: Duration) -> StoreTest {
        let max_age = self.pause + TUNING.detection.overdue;
        match self.last.filter(|(_, at)| now - *at <= max_age) {
            Some((true, _)) => StoreTest::Passed,
            Some((false, _)) => StoreTest::Failed,
            None if self.is_needed => StoreTest::Open,
            None => StoreTest::NotNeeded,
        }
    }
}

fn checkpoint_of(condition: Condition) -> (ViewNumber, Option<Epoch>) {
    // A checkpoint outlasts handovers.
    condition.checkpoint.map_or((condition.view, None), |it| (0, Some(it.epoch)))
}

#[test]
fn a_member_that_stands_by_tests_only_for_a_late_checkpoint_and_seldom_once_it_has_saved() {
    let tests_in_a_minute = |is_saved: Option<bool>| {
        let part = |is_saved| crate::CheckpointPart { epoch: 1, bytes: 0, is_saved };
        let (activity, checkpoint) = (Activity::Running, is_saved.map(part));
        let (condition, mut tests) =
            (Condition { activity, checkpoint, ..Condition::default() }, StoreTests::default());
        let begins = |now: &Duration| {
            let begins = tests.begin(*now, condition);
            if begins {
                tests.finish(*now, true);
            }
            assert!(
                now.as_secs() < 2 || is_saved.is_none() || tests.result(*now) == StoreTest::Passed
            );
            begins
        };
        (0..600).map(|it| it * Duration::from_millis(100)).filter(begins).count()
    };
    assert_eq!([None, Some(true), Some(false)].map(tests_in_a_minute), [0, 15, 58]);
}
