//! Whether workers keep failing for no known reason, so that input must be screened.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::ViewNumber;
use crate::control::encoding::is_default;
use crate::tuning::TUNING;

/// The unexplained failures since the cluster was last *calm*.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Streak {
    #[serde(rename = "short_views")]
    recurrences: u8,
    /// How many more were not counted, because they came late or after commits, or ended all the workers of a machine.
    #[serde(skip_serializing_if = "is_default")]
    excused: u8,
    /// How many views a worker has reported as hung, modulo 256, and the last of them.
    #[serde(skip_serializing_if = "is_default")]
    hangs: Option<(u8, ViewNumber)>,
    /// The cuts since the last failure: how many, and the cluster's time at the first and the last.
    cuts: u32,
    first_cut: u64,
    pub(super) last_cut: u64,
    /// One of those cuts had input. Bad input that waits in the log seldom lets that happen.
    #[serde(skip_serializing_if = "is_default")]
    pub(crate) has_committed: bool,
    /// The outages in a row with no calm between them, and the time of the first cut since.
    #[serde(skip_serializing_if = "is_default")]
    outages: u8,
    #[serde(skip_serializing_if = "is_default")]
    resumed: Option<u64>,
    /// The recurrences when a machine first lost some of its workers, if no cut has come since.
    /// A checkpoint comes with a cut, so this is never stored.
    #[serde(skip)]
    at_partial_loss: Option<u8>,
}

/// Which workers a view has lost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Loss {
    /// Some of them have left a neighbour or a successor on their machine, or nobody went on.
    Partial,
    /// Their machines have no workers left, but one of them had only one.
    LastWorkers,
    /// Whole machines of several workers. Bad input usually kills only a process.
    Machines,
}

impl Streak {
    pub(super) fn cut(&mut self, time: u64) {
        self.at_partial_loss = None;
        if self.cuts == 0 {
            self.first_cut = time;
        }
        (self.cuts, self.last_cut) = (self.cuts.saturating_add(1), time);
        if self.outages > 0 {
            let since = time.saturating_sub(*self.resumed.get_or_insert(time));
            if Duration::from_micros(since) >= TUNING.quarantine.calm {
                (self.outages, self.resumed) = (0, None);
            }
        }
    }

    /// Counts an outage. Only a few in a row are believed, since input can also freeze a process, fill
    /// its memory or break its links.
    pub(super) fn excuses_outage(&mut self) -> bool {
        (self.outages, self.resumed) = (self.outages.saturating_add(1), None);
        self.outages <= TUNING.quarantine.max_excused
    }

    /// A dying machine's workers can be evicted one by one. Once the last has gone with no cut
    /// between them, those views count as one failure.
    pub(super) fn excuses_rest_of_machine(&mut self, loss: Loss) -> bool {
        if loss != Loss::Partial
            && self.excused < TUNING.quarantine.max_excused
            && let Some(recurrences) = self.at_partial_loss.take()
        {
            self.recurrences = self.recurrences.min(recurrences);
            self.excused += 1;
            return true;
        }
        false
    }

    pub(super) fn fail(&mut self, loss: Loss) {
        let lost_machines = loss == Loss::Machines;
        let is_late =
            !self.screens() && (self.has_committed || self.has_run_for(TUNING.quarantine.soon));
        self.has_committed = false;
        if self.is_calm() {
            self.forget_failures();
        } else if (lost_machines || is_late) && self.excused < TUNING.quarantine.max_excused {
            self.excused += 1;
        } else {
            self.recurrences = self.recurrences.saturating_add(1);
        }
        self.cuts = 0;
        if loss == Loss::Partial {
            self.at_partial_loss.get_or_insert(self.recurrences);
        }
    }

    /// A hang stops commits for far longer than a crash, so the first one starts screening.
    pub(crate) fn hang(&mut self, view: ViewNumber) {
        if self.is_calm() {
            self.forget_failures();
        }
        let (count, last) = self.hangs.unwrap_or_default();
        if view > last {
            self.hangs = Some((count.wrapping_add(1), view));
            self.recurrences = self.recurrences.max(TUNING.quarantine.recurrences_to_screen);
            self.cuts = 0;
        }
    }

    pub(crate) fn hang_patience(&self) -> u32 {
        match self.hangs.filter(|_| !self.is_calm()) {
            None => TUNING.quarantine.hang_patience,
            Some((count, _)) if count % TUNING.quarantine.hangs_to_doubt > 0 => 1,
            Some(_) => TUNING.quarantine.max_hang_patience,
        }
    }

    pub(crate) fn forget_failures(&mut self) {
        (self.recurrences, self.excused, self.hangs) = (0, 0, None);
    }

    fn has_run_for(&self, time: Duration) -> bool {
        self.cuts > 0 && Duration::from_micros(self.last_cut.saturating_sub(self.first_cut)) >= time
    }

    fn is_calm(&self) -> bool {
        self.has_run_for(TUNING.quarantine.calm) || self.cuts >= TUNING.quarantine.calm_cuts
    }

    pub(crate) fn screens(&self) -> bool {
        self.recurrences >= TUNING.quarantine.recurrences_to_screen && !self.is_calm()
    }

    pub(crate) fn sheds(&self) -> bool {
        self.recurrences >= TUNING.quarantine.recurrences_to_shed && !self.is_calm()
    }
}

#[test]
fn failures_that_come_seconds_apart_start_screening_later() {
    let failures_until_screening = |gap: u64| {
        let (mut streak, mut time) = (Streak::default(), 0);
        (1..).find(|&view| {
            // The first failure follows a calm.
            streak.cut(time);
            time += if view == 1 { 20_000_000 } else { gap };
            streak.cut(time);
            streak.fail(Loss::Partial);
            streak.screens()
        })
    };
    assert_eq!(failures_until_screening(1_900_000), Some(3));
    assert_eq!(failures_until_screening(2_000_000), Some(7));
}

#[test]
fn one_hang_starts_screening_and_shortens_the_next_ones_until_a_calm() {
    let mut streak = Streak::default();
    [0, 20_000_000].into_iter().for_each(|time| streak.cut(time));
    for view in 1..=17 {
        (0..3).for_each(|_| streak.hang(view));
        streak.fail(Loss::Partial);
        assert!(streak.screens());
        assert_eq!(streak.hang_patience(), if view == 16 { 10 } else { 1 });
    }
    [30_000_000, 40_000_000].into_iter().for_each(|time| streak.cut(time));
    assert_eq!((streak.screens(), streak.hang_patience()), (false, 5));
}

#[cfg(test)]
fn screens_after_kills(kills: u64) -> bool {
    let mut streak = Streak::default();
    streak.cut(0);
    for kill in 0..kills {
        streak.cut(20_000_000 + kill);
        streak.has_committed = true;
        streak.fail(Loss::Partial);
    }
    streak.screens()
}

/// The most crashes after a calm until screening starts, if each of the first ten may follow a cut with input
/// or may not. Also the most in a row without such a cut. One more crash then holds the input back.
#[cfg(test)]
fn most_crashes_until_screening() -> (u32, u32) {
    let crashes = |follows_input: u32| {
        let (mut streak, mut in_a_row) = (Streak::default(), 0);
        [0, 20_000_000].into_iter().for_each(|time| streak.cut(time));
        let last = (0..32).find(|crash| {
            if follows_input >> crash & 1 == 1 {
                streak.cut(20_000_000);
                (streak.has_committed, in_a_row) = (true, 0);
            }
            streak.fail(Loss::Partial);
            in_a_row += 1;
            streak.screens()
        });
        (last.expect("screening starts") + 1, in_a_row)
    };
    (0..1 << 10).map(crashes).fold((0, 0), |most, it| (most.0.max(it.0), most.1.max(it.1)))
}

#[test]
fn screening_starts_by_the_seventh_crash_and_by_the_third_without_a_commit() {
    assert_eq!(most_crashes_until_screening(), (7, 3));
}

/// A known issue: see `journal/bugs/K49.md`.
#[test]
#[should_panic(expected = "it takes more workers")]
fn input_that_kills_after_its_cut_is_screened_after_three_crashes() {
    assert!(most_crashes_until_screening().0 <= 3, "it takes more workers");
}

#[test]
fn a_few_quick_kills_with_commits_between_them_start_no_screening() {
    assert_eq!([6, 7].map(screens_after_kills), [false, true]);
}
