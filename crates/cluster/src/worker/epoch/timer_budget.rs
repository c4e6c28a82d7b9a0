//! When this worker's timers need an epoch, and how much of it they get.

use std::time::Duration;

use epochwright_engine::TimerStats;

use crate::worker::Wake;

/// A worker spends about this share of an epoch's time on its timers, and of the time for which
/// they had waited for it. Calls then wait about a third longer while timers have a backlog.
const TIMER_SHARE: f64 = 0.25;
/// The least that it may spend, which is what a backlog gets where epochs are short or calls queue.
const MIN_TIMER_BUDGET: Duration = Duration::from_millis(2);
/// The most, so that the epoch after a stall is not a long one too.
const MAX_TIMER_BUDGET: Duration = Duration::from_millis(20);
/// Timers that are later than this get more. At twice this they get as much time as calls take.
const USUAL_TIMER_LATENESS: Duration = Duration::from_secs(3);
/// They get at most this many times as much, so that timers that multiply do not stop calls.
const MAX_LATE_TIMER_FACTOR: f64 = 3.0;
/// The most in one epoch. One call may take as long.
const MAX_LATE_TIMER_BUDGET: Duration = Duration::from_secs(2);

/// The engine knows only what a timer's own run costs. With its visits to other workers and its misses of the
/// cache, it may take up to this many times as long.
const MAX_HIDDEN_COST: f64 = 16.0;
/// Timers must run within 30 s. Once they are later than the first of these, that cost counts only as far as all
/// that are pending could still run by the second.
const DEADLINE: (Duration, Duration) = (Duration::from_millis(500), Duration::from_secs(26));

pub(crate) struct TimerBudget {
    /// When an epoch could start the next timer.
    pub(crate) due: Wake,
    /// The time that timers may take in the next epoch.
    time: Duration,
    /// What it gives them beyond that, because they are late.
    late_time: Duration,
    /// How many times longer they have lately taken than the engine expected.
    hidden_cost: f64,
    /// How late the timers that finished most recently were, while more are due.
    lateness: Duration,
    last_finish: Duration,
}

impl TimerBudget {
    pub(crate) fn new(due: Wake, now: Duration) -> Self {
        let (late_time, lateness) = Default::default();
        Self {
            due,
            time: MIN_TIMER_BUDGET,
            late_time,
            hidden_cost: 1.0,
            lateness,
            last_finish: now,
        }
    }

    /// The usual time and the late time for the next epoch, in the engine's own measure.
    pub(crate) fn for_engine(&self) -> [Duration; 2] {
        [self.time, self.late_time].map(|time| time.div_f64(self.hidden_cost))
    }

    /// Takes the busiest worker's time on an epoch's background work, or `None` if that delays no calls.
    /// Call it before [`Self::epoch_finished`].
    pub(crate) fn note_work(&mut self, work: Option<Duration>, stats: &TimerStats, now: Duration) {
        let mut excess = work.map_or(0.0, |it| it.div_duration_f64(self.time + self.late_time));
        if self.lateness > DEADLINE.0 {
            let left = DEADLINE.1.saturating_sub(self.lateness);
            let epochs = left.div_duration_f64(now - self.last_finish);
            excess = excess.min(epochs * stats.lateness.len() as f64 / stats.pending as f64);
        }
        // The report is two epochs old, so larger corrections would overshoot.
        self.hidden_cost =
            (self.hidden_cost * excess.clamp(0.5, 2.0).powf(0.25)).clamp(1.0, MAX_HIDDEN_COST);
    }

    /// The later timers are, the more they get for each second that calls take. `call_time` is that of
    /// the busiest worker in one epoch. Only timers that finish count, so blocked ones earn nothing.
    pub(crate) fn note_lateness(&mut self, stats: &TimerStats, call_time: Duration) {
        let newest = stats.lateness.iter().max().copied();
        self.lateness = newest.unwrap_or(self.lateness / 2).min(stats.overdue);
        let excess = self.lateness.saturating_sub(USUAL_TIMER_LATENESS);
        let factor = excess.div_duration_f64(USUAL_TIMER_LATENESS);
        self.late_time =
            (call_time.mul_f64(factor.min(MAX_LATE_TIMER_FACTOR))).min(MAX_LATE_TIMER_BUDGET);
    }

    /// Takes the times of an epoch, and when the next timer is `due` after it.
    pub(crate) fn epoch_finished(
        &mut self,
        [start, now]: [Duration; 2],
        due: Wake,
        calls_queue: bool,
    ) {
        // Timers that were due have also waited between the epochs, perhaps for the log.
        let since = self.due.map_or(start, |due| due.max(self.last_finish).min(start));
        // Timers give way while calls queue, since a late timer only waits and a late call is refused.
        let share = if calls_queue { 0.0 } else { TIMER_SHARE };
        self.time = ((now - since).mul_f64(share).min(2 * self.time))
            .clamp(MIN_TIMER_BUDGET, MAX_TIMER_BUDGET);
        (self.due, self.last_finish) = (due, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The budget after ten epochs of 4 ms, one every 64 ms.
    fn budget_in_millis(due_after_start: u64, calls_queue: bool) -> u128 {
        let mut budget = TimerBudget::new(None, Duration::ZERO);
        for start in (1..=10).map(|epoch| 64 * epoch) {
            let [start, now, due] =
                [start, start + 4, start + due_after_start].map(Duration::from_millis);
            budget.epoch_finished([start, now], Some(due), calls_queue);
        }
        budget.time.as_millis()
    }

    #[test]
    fn overdue_timers_get_their_share_of_the_time_between_epochs() {
        assert_eq!(budget_in_millis(0, false), 16);
    }

    #[test]
    fn timers_gain_on_calls_with_their_lateness() {
        let late_millis = |ran: &[u64], overdue| {
            let lateness = ran.iter().copied().map(Duration::from_secs).collect();
            let stats = TimerStats {
                lateness,
                overdue: Duration::from_secs(overdue),
                ..TimerStats::default()
            };
            let mut budget = TimerBudget::new(None, Duration::ZERO);
            budget.note_lateness(&stats, Duration::from_millis(500));
            budget.late_time.as_millis()
        };
        assert_eq!([1, 6, 9, 60].map(|late| late_millis(&[late], late)), [0, 500, 1000, 1500]);
        assert_eq!(late_millis(&[60], 0), 0, "no more are due");
        assert_eq!(
            [late_millis(&[], 60), late_millis(&[0], 60)],
            [0, 0],
            "the old ones are blocked"
        );
    }

    #[test]
    fn timers_that_cost_more_than_the_engine_knows_keep_to_their_time_unless_they_would_be_late() {
        // Each takes 10 µs where the engine expects 2, and an epoch has 2 ms besides.
        let millis_taken = |pending, delays_calls: bool| {
            let (mut budget, mut taken) =
                (TimerBudget::new(None, Duration::ZERO), [Duration::ZERO; 2]);
            budget.lateness = Duration::from_secs(1);
            for _ in 0..500 {
                let lateness = vec![budget.lateness; taken[1].as_micros() as usize / 10];
                let stats = TimerStats { pending, lateness, ..TimerStats::default() };
                let now = taken[1] + Duration::from_millis(2);
                budget.note_work(delays_calls.then_some(taken[0]), &stats, now);
                taken = [taken[1], 5 * budget.for_engine()[0]];
            }
            (taken[1].as_micros() + 500) / 1000
        };
        let cases = [(100_000, true), (1_875_000, true), (3_000_000, true), (100_000, false)];
        assert_eq!(cases.map(|it| millis_taken(it.0, it.1)), [2, 6, 10, 10]);
    }

    #[test]
    fn timers_get_no_more_if_they_have_not_waited_or_calls_queue() {
        assert_eq!([budget_in_millis(64, false), budget_in_millis(0, true)], [2, 2]);
    }
}
