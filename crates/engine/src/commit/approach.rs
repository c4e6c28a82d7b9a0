//! Whether an epoch begins with repair, or gathers its transactions at one worker straight away.
//!
//! Where transactions really depend on each other, as payments between nearly empty accounts do, a
//! larger epoch needs more rounds of repair, takes longer, and makes the next epoch larger still.
//! Gathering takes six steps at any size, but one worker does most of the work. Which is quicker
//! depends on the application and the network, so worker 0 tries both and times them.
//!
//! The approach in use is challenged now and then, for a few epochs. The worse a challenger does,
//! the longer it waits for its next turn, so that challenges cost a small, fixed share of the time.
//! It need not wait once epochs have become much longer, since the traffic may have changed.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Repair that takes no more steps than this is not challenged.
const FEW_STEPS: u32 = 8;
/// Gathering takes fewer only if no transaction needs a second worker.
const GATHER_STEPS: u32 = 6;
/// Gathering that takes more than a few may carry transactions over, so its time counts this many times.
const HANDICAP: u32 = 4;
/// How many of the holder's epochs make up what is usual. A challenge has as many, or ends
/// early with so many that are no quicker than that.
const WINDOW: usize = 5;
const LOSSES_TO_DISMISS: usize = 2;
/// A loser waits this many times as long as one of its epochs lost by.
const PENALTY: u32 = 1024;
const LEAST_WAIT: Duration = Duration::from_millis(100);
/// The most that it waits after each loss in a row. The first may well have been bad luck.
const MOST_WAIT_MILLIS: [u64; 4] = [250, 1_000, 4_000, 20_000];
/// The wait ends when the holder takes this many times its least since the last challenge.
const SLOWDOWN: u32 = 3;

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
    /// Gathering had something to do. Or repair took many steps, and not to find entities, which
    /// many workers do better than one.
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
    /// The challenger's epochs, during a challenge.
    challenge: Vec<Score>,
    next_challenge: Duration,
    /// The challenges that the holder has survived.
    defences: usize,
    /// The least that was usual since the last challenge.
    least: Duration,
    running: Option<Running>,
}

impl Contest {
    pub(crate) fn choose(&mut self, now: Duration) -> Approach {
        let is_due = now >= self.next_challenge || median(&self.recent) > self.least * SLOWDOWN;
        let is_tangled = self.recent.iter().filter(|score| score.tangled).count() > WINDOW / 2;
        if self.holder == Approach::Gather && !is_tangled {
            *self = Self::default();
        }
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
        let tangled = match approach {
            Approach::Repair => is_long && !explores,
            Approach::Gather => steps >= GATHER_STEPS,
        };
        let score = Score { time: (now - began) * handicap, tangled };
        if approach == self.holder {
            self.recent.rotate_left(1);
            self.recent[WINDOW - 1] = score;
            self.least = self.least.min(median(&self.recent));
            return;
        }
        self.challenge.push(score);
        let (typical, latest) = (median(&self.recent), self.recent[WINDOW - 1].time);
        let usual = match approach {
            Approach::Repair => typical,
            // Epochs grow while repair falls behind, so the latest says more, unless it stalled.
            Approach::Gather if latest < typical * SLOWDOWN => typical.max(latest),
            Approach::Gather => typical,
        };
        let losses = self.challenge.iter().map(|score| score.time).filter(|time| *time >= usual);
        // Repair that is both slower and still tangled has not just been unlucky.
        let is_clear = approach == Approach::Repair && score.tangled && score.time >= usual;
        if is_clear || losses.clone().count() == LOSSES_TO_DISMISS {
            self.end_challenge(now, losses.min().unwrap_or(usual));
            self.defences += 1;
        } else if let Ok(challenge) = self.challenge[..].try_into() {
            (self.holder, self.recent, self.defences) = (approach, challenge, 0);
            self.end_challenge(now, usual);
        }
    }

    fn end_challenge(&mut self, now: Duration, lost_with: Duration) {
        self.least = median(&self.recent);
        let wait = lost_with.saturating_sub(self.least).saturating_mul(PENALTY);
        let most = MOST_WAIT_MILLIS[self.defences.min(MOST_WAIT_MILLIS.len() - 1)];
        self.next_challenge = now + wait.clamp(LEAST_WAIT, Duration::from_millis(most));
        self.challenge.clear();
    }
}

/// So that one stall decides nothing.
fn median(scores: &[Score; WINDOW]) -> Duration {
    *scores.map(|score| score.time).select_nth_unstable(WINDOW / 2).1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Traffic {
        contest: Contest,
        now: Duration,
    }

    impl Traffic {
        /// Runs epochs in which each approach takes so many milliseconds and steps, but for a stall
        /// in every 97th. Counts those that gather.
        fn run(&mut self, epochs: usize, repair: (u64, u32), gather: (u64, u32)) -> usize {
            let gathers = |epoch: &usize| {
                let gathers = self.contest.choose(self.now) == Approach::Gather;
                let (millis, steps) = if gathers { gather } else { repair };
                self.now += Duration::from_millis(if epoch % 97 == 4 { 500 } else { millis });
                self.contest.score(self.now, steps);
                gathers
            };
            (0..epochs).filter(gathers).count()
        }
    }

    #[test]
    fn the_quicker_approach_gets_nearly_every_epoch_and_a_change_is_noticed() {
        let traffic = &mut Traffic::default();
        assert_eq!(traffic.run(1000, (8, 6), (4, 6)), 0, "short repair is left alone");
        assert!(traffic.run(1000, (20, 20), (10, 6)) > 990);
        assert!(traffic.run(1000, (8, 6), (40, 6)) < 10, "gathering became slower");
        assert!(traffic.run(10_000, (10, 12), (50, 6)) < 50);
        assert!(traffic.run(1000, (60, 20), (50, 6)) > 980, "repair became slower");
        assert!(traffic.run(1000, (5, 4), (50, 6)) < 220, "repair became quicker");
    }

    #[test]
    fn a_bad_loss_in_a_backlog_is_not_held_against_repair_once_the_traffic_has_changed() {
        let traffic = &mut Traffic::default();
        assert!(traffic.run(20, (400, 20), (60, 6)) > 10);
        assert!(traffic.run(20, (9, 10), (5, 6)) > 15);
        assert!(traffic.run(100, (6, 4), (120, 6)) < 5);
    }

    #[test]
    fn one_unlucky_challenge_is_soon_made_up_for() {
        let traffic = &mut Traffic::default();
        assert!(traffic.run(8, (30, 20), (90, 6)) > 0);
        assert!(traffic.run(50, (30, 20), (10, 6)) > 35);
    }

    #[test]
    fn gathering_ends_when_there_is_nothing_to_gather() {
        let traffic = &mut Traffic::default();
        assert!(traffic.run(1000, (20, 20), (10, 6)) > 990);
        assert_eq!(traffic.run(100, (2, 3), (1, 5)), 3);
    }

    #[test]
    fn gathering_in_many_rounds_must_win_by_far() {
        assert!(Traffic::default().run(10_000, (20, 20), (10, 12)) < 50);
    }
}
