//! One round: inject faults, keep them in place, heal them, and record when each step happened.

use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use epochwright_local::Role;
use larkspur_bench::Report;

use crate::injection::{Damage, Injection};
use crate::load::Load;
use crate::observer::Status;
use crate::testbed::{Moment, Testbed, time_of_day};

/// The promise: commits resume within this time.
pub(crate) const PROMISED: Duration = Duration::from_secs(30);
/// The time for every worker to own partitions again. Probation can take 30 seconds of it.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(90);
/// The time for a cluster that placed by load to notice that it is idle, and to return to equal
/// partition counts.
const EVENING_TIMEOUT: Duration = Duration::from_secs(60);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(300);

pub(crate) struct Round {
    pub injections: Vec<Injection>,
    pub is_survivable: bool,
    pub stops_the_log: bool,
    pub first_harm: Moment,
    pub last_harm: Moment,
    /// When the last timed step began, if it left enough of the cluster for commits to resume.
    pub enough_since: Option<Moment>,
    pub healing: Moment,
    /// The status before the first fault, and before the healing.
    pub status_before: Status,
    pub status_during: Status,
    pub rejoin: Rejoin,
}

/// Whether every worker came to own partitions again.
#[derive(Clone, Copy)]
pub(crate) enum Rejoin {
    NotAwaited,
    Whole { after: Duration, is_fair: bool },
    Never,
}

impl Round {
    /// Keeps the faults in place for at least `hold`, heals them, and waits for a commit.
    pub(crate) fn play(
        testbed: &mut Testbed,
        load: &Load,
        mut injections: Vec<Injection>,
        hold: Duration,
    ) -> anyhow::Result<Self> {
        injections.sort_by_key(|injection| injection.after);
        let damage = Damage::of(&injections, testbed.manifest());
        let (is_survivable, stops_the_log) = (damage.is_survivable(), damage.stops_the_log());
        let leaves_enough = damage.is_survivable_in_the_end();
        let (status_before, start) = (testbed.observer.status(), Instant::now());
        let mut steps: Vec<_> =
            injections.iter().map(|injection| (injection.after, false, injection)).collect();
        steps.extend(
            injections.iter().filter_map(|injection| {
                Some((injection.after + injection.lasts?, true, injection))
            }),
        );
        steps.sort_by_key(|&(at, heals, _)| (at, heals));
        let (mut moments, mut last_step) = (Vec::new(), None);
        for (at, heals, injection) in steps {
            testbed.sleep(at.saturating_sub(start.elapsed()))?;
            let before = SystemTime::now();
            if heals {
                testbed.heal(injection)?
            } else {
                moments.push(testbed.inject(injection)?)
            }
            last_step = Some(Moment { before, after: SystemTime::now() });
        }
        let now = Moment { before: SystemTime::now(), after: SystemTime::now() };
        let [first_harm, last_harm] = [moments.first(), moments.last()].map(|m| *m.unwrap_or(&now));

        testbed.sleep(hold)?;
        if leaves_enough {
            await_commits(testbed, load, PROMISED.saturating_sub(hold))?;
        }
        let (status_during, before) = (testbed.observer.status(), SystemTime::now());
        injections
            .iter()
            .filter(|injection| injection.lasts.is_none())
            .try_for_each(|injection| testbed.heal(injection))?;
        let healing = Moment { before, after: SystemTime::now() };
        testbed.say(format_args!("healed, in view {}", status_during.view));
        await_commits(testbed, load, PROMISED)?;
        testbed.revive_the_dead()?;
        Ok(Self {
            injections,
            is_survivable,
            stops_the_log,
            first_harm,
            last_harm,
            enough_since: last_step.filter(|_| leaves_enough),
            healing,
            status_before,
            status_during,
            rejoin: Rejoin::NotAwaited,
        })
    }

    pub(crate) fn await_workers(&mut self, testbed: &Testbed) -> anyhow::Result<()> {
        let workers = testbed.manifest().with_role(Role::Worker).count();
        let is_whole = || testbed.observer.status().workers.len() == workers;
        self.rejoin = if testbed.wait_until(REJOIN_TIMEOUT, is_whole)? {
            let after = self.healing.after.elapsed().unwrap_or_default();
            Rejoin::Whole { after, is_fair: testbed.observer.shares_are_fair() }
        } else {
            testbed.say("not every worker has come back");
            Rejoin::Never
        };
        Ok(())
    }

    /// Waits for equal partition counts, which are required once the load has ended.
    pub(crate) fn await_even_shares(&mut self, testbed: &Testbed) -> anyhow::Result<()> {
        let workers = testbed.manifest().with_role(Role::Worker).count();
        let is_even = || testbed.observer.status().is_even_among(workers);
        if let Rejoin::Whole { is_fair, .. } = &mut self.rejoin
            && !testbed.wait_until(EVENING_TIMEOUT, is_even)?
        {
            testbed.say("the load has ended, and the shares have stayed uneven");
            *is_fair = false;
        }
        Ok(())
    }

    /// Waits for the replicas to catch up. Until then, a fault in another replica would exceed what
    /// is promised.
    pub(crate) fn await_replicas(&self, testbed: &Testbed) -> anyhow::Result<()> {
        if Damage::of(&self.injections, testbed.manifest()).touches_replicas() {
            let caught_up =
                testbed.wait_until(CATCH_UP_TIMEOUT, || testbed.replicas_caught_up())?;
            anyhow::ensure!(caught_up, "the replicas did not catch up in {CATCH_UP_TIMEOUT:?}");
            testbed.say("the replicas have caught up");
        }
        Ok(())
    }

    /// The longest that commits took to resume while they should have. `None` means that they never
    /// did.
    pub(crate) fn worst_wait(&self, report: &Report) -> Option<Duration> {
        let after_healing = resumed(report, self.healing)?;
        if !self.is_survivable {
            let after_enough =
                self.enough_since.map_or(Some(Duration::ZERO), |it| resumed(report, it));
            return Some(after_healing.max(after_enough?));
        }
        let gap = report.longest_gap_between(self.first_harm.before, self.healing.after);
        Some(after_healing.max(resumed(report, self.last_harm)?).max(gap))
    }

    /// Whether a call that was first sent after the last fault committed before the healing.
    pub(crate) fn committed_meanwhile(&self, report: &Report) -> bool {
        let first = report.resumed_after(self.last_harm.after);
        first.is_some_and(|first| self.last_harm.after + first < self.healing.before)
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [began, healed] = [self.first_harm.before, self.healing.after].map(time_of_day);
        write!(f, "the round from {began} to its healing at {healed}")?;
        self.injections.iter().try_for_each(|injection| write!(f, "; {injection}"))
    }
}

/// The time from a moment to the first commit of a call first sent after it. Any uncertainty makes
/// the result longer.
pub(crate) fn resumed(report: &Report, moment: Moment) -> Option<Duration> {
    let doubt = moment.after.duration_since(moment.before).unwrap_or_default();
    Some(doubt + report.resumed_after(moment.after)?)
}

/// Commits are seen some time after they arrive, so those in the first moments do not count.
fn await_commits(testbed: &Testbed, load: &Load, timeout: Duration) -> anyhow::Result<()> {
    let fresh = Instant::now() + Duration::from_millis(300);
    testbed.wait_until(timeout, || load.has_committed_since(fresh)).map(drop)
}
