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

pub(crate) struct TimerBudget {
    /// When an epoch could start the next timer.
    pub(crate) due: Wake,
    /// The time that the next epoch gives to timers.
    pub(crate) time: Duration,
    /// What it gives them beyond that, because they are late.
    pub(crate) late_time: Duration,
    /// How late the timers that finished most recently were, while more are due.
    lateness: Duration,
    last_finish: Duration,
}

impl TimerBudget {
    pub(crate) fn new(due: Wake, now: Duration) -> Self {
        let (late_time, lateness) = Default::default();
        Self { due, time: MIN_TIMER_BUDGET, late_time, lateness, last_finish: now }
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
    fn timers_get_no_more_if_they_have_not_waited_or_calls_queue() {
        assert_eq!([budget_in_millis(64, false), budget_in_millis(0, true)], [2, 2]);
    }
}
