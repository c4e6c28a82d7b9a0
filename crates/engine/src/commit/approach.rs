//! Whether an epoch begins with repair, or gathers its transactions at one worker straight away.
//!
//! Where transactions really depend on each other, as payments between nearly empty accounts do, a
//! larger epoch needs more rounds of repair, takes longer, and makes the next epoch larger still.
//! Gathering takes six steps at any size, but one worker does most of the work. Which is quicker
//! depends on the application and the network, so worker 0 tries both and times them.
//!
//! The approach in use is challenged now and then, for a few epochs. The worse a challenger does,
//! the longer it waits for its next turn, so that trials cost a small, fixed share of the time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Repair that takes no more steps than this is not challenged.
const FEW_STEPS: u32 = 8;
/// Gathering that takes more may carry transactions over, so its time counts this many times.
const HANDICAP: u32 = 4;
/// How many of the holder's epochs make up what is usual. A trial has as many, or ends
/// early with so many that are no quicker than that.
const WINDOW: usize = 5;
const LOSSES_TO_DISMISS: usize = 2;
/// The epochs that a challenger waits for having taken twice the usual time.
const PENALTY_EPOCHS: f64 = 1024.0;
const LEAST_WAIT_EPOCHS: u32 = 16;
const MOST_WAIT_EPOCHS: u32 = 4096;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Approach {
    #[default]
    Repair,
    /// Every transaction that needs a second worker withdraws after its first run.
    Gather,
}

#[derive(Clone, Copy, Debug, Default)]
struct Score {
    time: Duration,
    /// It took many steps, and not to find entities, which many workers do better than one.
    tangled: bool,
}

struct Running {
    approach: Approach,
    began: Duration,
    explores: bool,
}

#[derive(Default)]
pub(crate) struct Contest {
    holder: Approach,
    /// The holder's latest epochs.
    recent: [Score; WINDOW],
    /// The challenger's epochs, during a trial.
    trial: Vec<Score>,
    /// The time with which it last lost. It need not wait once the holder takes longer.
    lost_with: Duration,
    wait_epochs: u32,
    running: Option<Running>,
}

impl Contest {
    pub(crate) fn choose(&mut self, now: Duration) -> Approach {
        let is_due = self.wait_epochs == 0 || median(&self.recent) > self.lost_with;
        let is_tangled = self.recent.iter().filter(|score| score.tangled).count() > WINDOW / 2;
        let approach = match self.holder {
            Approach::Repair if is_due && is_tangled => Approach::Gather,
            Approach::Gather if is_due => Approach::Repair,
            holder => holder,
        };
        self.running = Some(Running { approach, began: now, explores: false });
        approach
    }

    /// Notes that transactions in this epoch learn from one entity which they need next.
    pub(crate) fn note_exploring(&mut self) {
        self.running.iter_mut().for_each(|running| running.explores = true);
    }

    /// Forgets an epoch that was abandoned.
    pub(crate) fn abandon(&mut self) {
        self.running = None;
    }

    /// Ends an epoch. It counts only if its approach was chosen here.
    pub(crate) fn score(&mut self, now: Duration, steps: u32) {
        let Some(Running { approach, began, explores }) = self.running.take() else { return };
        let is_long = steps > FEW_STEPS;
        let handicap = if is_long && approach == Approach::Gather { HANDICAP } else { 1 };
        let score = Score { time: (now - began) * handicap, tangled: is_long && !explores };
        if approach == self.holder {
            self.recent.rotate_left(1);
            self.recent[WINDOW - 1] = score;
            self.wait_epochs = self.wait_epochs.saturating_sub(1);
            return;
        }
        self.trial.push(score);
        let usual = median(&self.recent);
        let losses = self.trial.iter().map(|score| score.time).filter(|time| *time >= usual);
        if losses.clone().count() == LOSSES_TO_DISMISS {
            self.end_trial(losses.min().unwrap_or(usual));
        } else if let Ok(trial) = self.trial[..].try_into() {
            (self.holder, self.recent) = (approach, trial);
            self.end_trial(usual);
        }
    }

    fn end_trial(&mut self, lost_with: Duration) {
        let excess = lost_with.div_duration_f64(median(&self.recent)) - 1.0;
        self.wait_epochs =
            ((excess * PENALTY_EPOCHS) as u32).clamp(LEAST_WAIT_EPOCHS, MOST_WAIT_EPOCHS);
        self.lost_with = lost_with;
        self.trial.clear();
    }
}

/// So that one stall decides nothing.
fn median(scores: &[Score; WINDOW]) -> Duration {
    *scores.map(|score| score.time).select_nth_unstable(WINDOW / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs epochs in which each approach takes so many milliseconds and steps, but for a stall in
    /// every seventh. Counts those that gather.
    fn run(contest: &mut Contest, epochs: usize, repair: (u64, u32), gather: (u64, u32)) -> usize {
        let gathers = |epoch: &usize| {
            let gathers = contest.choose(Duration::ZERO) == Approach::Gather;
            let (millis, steps) = if gathers { gather } else { repair };
            contest.score(Duration::from_millis(if epoch % 7 == 6 { 500 } else { millis }), steps);
            gathers
        };
        (0..epochs).filter(gathers).count()
    }

    #[test]
    fn the_quicker_approach_gets_nearly_every_epoch_and_a_change_is_noticed() {
        let contest = &mut Contest::default();
        assert_eq!(run(contest, 1000, (8, 6), (4, 6)), 0, "short repair is left alone");
        assert!(run(contest, 1000, (20, 20), (10, 6)) > 990);
        assert!(run(contest, 1000, (8, 6), (30, 6)) < 10, "gathering became slower");
        assert!(run(contest, 10_000, (10, 12), (50, 6)) < 10);
        assert!(run(contest, 1000, (60, 20), (50, 6)) > 970, "repair became slower");
        assert!(run(contest, 1000, (5, 4), (50, 6)) < 220, "repair became quicker");
    }

    #[test]
    fn gathering_in_many_rounds_must_win_by_far() {
        assert!(run(&mut Contest::default(), 10_000, (20, 20), (10, 12)) < 30);
    }
}
