//! When this worker's timers need an epoch, and how much of it they get.

use std::time::Duration;

use crate::tuning::TUNING;
use crate::worker::Wake;

pub(crate) struct TimerBudget {
    /// When an epoch could start the next timer.
    pub(crate) due: Wake,
    /// The time that the next epoch gives to timers.
    pub(crate) time: Duration,
    last_finish: Duration,
}

impl TimerBudget {
    pub(crate) fn new(due: Wake, now: Duration) -> Self {
        Self { due, time: TUNING.worker.min_timer_budget, last_finish: now }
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
        let share = if calls_queue { 0.0 } else { TUNING.worker.timer_share };
        self.time = ((now - since).mul_f64(share).min(2 * self.time))
            .clamp(TUNING.worker.min_timer_budget, TUNING.worker.max_timer_budget);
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
    fn timers_get_no_more_if_they_have_not_waited_or_calls_queue() {
        assert_eq!([budget_in_millis(64, false), budget_in_millis(0, true)], [2, 2]);
    }
}
