//! One worker's part in [the cluster's time](crate::time). It outlives views.

use std::sync::Arc;

use epochwright_engine::WorkerIndex;

use crate::time::{CarriedTime, Reading, Standstill, SteadyRun, Verdict, is_close};
use crate::worker::Now;

#[derive(Default)]
pub(crate) struct Clock {
    pub(crate) steady: SteadyRun,
    carried: CarriedTime,
    pub(crate) coordinators: Arc<[CarriedTime]>,
    /// The cause of a standstill that it has logged.
    logged: Option<&'static str>,
}

impl Clock {
    pub(crate) fn read(&self, worker: WorkerIndex, now: Now) -> Reading {
        let carried = self.carried.with(&self.coordinators, now);
        let steady_millis = { self.steady }.measure(now).as_millis().try_into().unwrap_or(u16::MAX);
        Reading { worker, wall: now.unix_micros, steady_millis, carried }
    }

    pub(crate) fn news(&self) -> CarriedTime {
        self.carried
    }

    /// Whether its wall clock does not bear out the time that it and the coordinators carry.
    pub(crate) fn doubts_time(&self, now: Now) -> bool {
        self.read(0, now).carried.is_none_or(|it| !is_close(it, now.unix_micros))
    }

    /// `last` is the time of the epoch before, and `is_fresh` means that the readings were taken a moment ago.
    pub(crate) fn follow(&mut self, verdict: Verdict, last: u64, is_fresh: bool, now: Now) {
        if let Some(time) = verdict.proven.filter(|_| is_fresh) {
            self.carried.learn(time, now);
            self.carried.is_shown = verdict.is_shown;
        }
        let cause = verdict.record.standstill.map(Standstill::code);
        if std::mem::replace(&mut self.logged, cause) != cause {
            match verdict.record.advice(last) {
                Some(advice) => tracing::warn!("{advice}"),
                None => tracing::info!("the cluster's time moves again"),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Member;
    use crate::time::{LastSends, Previous, TimeConfirmation, TimeRecord, decide};

    const START: u64 = 1_800_000_000_000_000;

    /// Nine machines run for a second. Then so many are members for a minute, and three of them owners. From then on, both
    /// of the first one's clocks run at this speed. Returns the time's greatest error, in microseconds.
    fn worst_error(staying: usize, coordinators: usize, percent: u64) -> u64 {
        let member = |n| Member { address: format!("{n}:1"), ..Member::default() };
        let members = Vec::from_iter((0..9).map(member));
        let mut clocks: [Clock; 9] = Default::default();
        let mut coordinators =
            vec![(CarriedTime::default(), [LastSends::default(); 9]); coordinators];
        let (mut previous, mut worst) = (Previous::default(), 0);
        let at =
            |micros| Now { elapsed: Duration::from_micros(micros), unix_micros: START + micros };
        for micros in (0..61_000_000_u64).step_by(100_000) {
            let since = micros.saturating_sub(1_000_000);
            let now = |n| at(if n == 0 { micros - since + since * percent / 100 } else { micros });
            for (n, clock) in clocks.iter_mut().enumerate() {
                let news = clock.news().news(now(n));
                let answers = coordinators.iter_mut().map(|(time, sends)| {
                    let mut answer = CarriedTime::default();
                    answer.take_answer(
                        time.answer(news, &mut sends[n], at(micros)),
                        now(n),
                        now(n),
                    );
                    answer
                });
                clock.coordinators = answers.collect();
            }
            let owners = 0..if since == 0 { 9 } else { 3 };
            let readings = Vec::from_iter(owners.clone().map(|n| clocks[n].read(n as u16, now(n))));
            let verdict = decide(previous, &members[..owners.end.max(staying)], &readings);
            owners.for_each(|n| clocks[n].follow(verdict, previous.time, true, now(n)));
            previous.time = previous.time.max(verdict.time.expect("the time moves"));
            previous.record = verdict.record;
            worst = worst.max(previous.time.abs_diff(START + micros));
        }
        worst
    }

    /// One of three machines runs for this many seconds, and its clock is confirmed after 100. It is set at the
    /// given seconds, to be wrong by so many milliseconds. Returns the error of the last epoch's time, if it has one.
    fn error_after_confirmation(seconds: u64, settings: &[(u64, i64)]) -> Option<i64> {
        let mut clock = Clock::default();
        let at = |second: u64| {
            let error = settings.iter().rfind(|it| it.0 <= second).map_or(0, |it| it.1);
            let unix_micros = (START + second * 1_000_000).saturating_add_signed(error * 1000);
            Now { elapsed: Duration::from_secs(second), unix_micros }
        };
        (0..seconds).for_each(|second| _ = clock.steady.measure(at(second)));
        let clocks = at(100).unix_micros;
        let standstill = Some(Standstill::TooFewMachines { clocks });
        let previous = Previous {
            time: START,
            record: TimeRecord { machines: 3, standstill, ..TimeRecord::default() },
            confirmation: Some(TimeConfirmation { clocks, may_run_ahead: false }),
        };
        let verdict = decide(previous, &[Member::default()], &[clock.read(0, at(seconds))]);
        verdict.time.map(|time| (time as i64 - (START + seconds * 1_000_000) as i64) / 1000)
    }

    #[test]
    fn a_confirmation_counts_only_for_a_clock_that_has_not_been_set_since() {
        assert_eq!(error_after_confirmation(125, &[]), Some(0));
        assert_eq!(error_after_confirmation(135, &[]), None);
        assert_eq!(error_after_confirmation(110, &[(0, 3_600_000), (100, 0)]), Some(0));
        assert_eq!(error_after_confirmation(110, &[(105, 400)]), Some(400));
        for error in [-2_200, 1_100, 2_200, 15_000] {
            assert_eq!(error_after_confirmation(110, &[(105, error)]), None, "{error}");
            assert_eq!(error_after_confirmation(110, &[(110, error)]), None, "{error}");
        }
        let creeping = Vec::from_iter((1..10).map(|n| (100 + n, 400 * n as i64)));
        assert_eq!(error_after_confirmation(110, &creeping), None);
    }

    fn assert_no_drag(staying: usize) {
        for coordinators in 0..=3 {
            for percent in [50, 110, 200] {
                let error = worst_error(staying, coordinators, percent);
                assert!(error <= 1_000_000, "{error} with {coordinators} at {percent}%");
            }
        }
    }

    #[test]
    fn one_owner_whose_clocks_run_fast_or_slow_does_not_drag_the_time_along() {
        assert_no_drag(9);
    }

    #[test]
    fn nor_does_it_while_most_machines_are_away() {
        assert_no_drag(3);
    }
}
