//! Input that kills workers outside application code, where no worker can name the call.
//!
//! Such input stays in the log, so it kills each new view soon after the recovery. The control log
//! shows this, whatever the cause and even if every disk is lost: one failure follows another
//! with no *calm* between them. Until the next calm, all input is then *screened*. Views that begin
//! for other reasons, as when a worker rejoins, neither start nor end that search. Each reader of the input log lists the requests
//! that it is about to run in a [`ScreenedBatch`], reads that record back, and closes it once they
//! have run.
//!
//! If a view ends while a screened batch is open, each of its requests gets a *strike*. Those
//! requests are refused for a while, so that others commit. They are then retried in smaller
//! groups, and finally alone. Harmless requests finish along the way, and their groups grow again,
//! so that their repeats do not hold up the rest. A request that gets a strike while running alone
//! is *quarantined*, for longer each time.
//!
//! A strike is never final, because the worker may have died of something else. It only delays a
//! request that no accepted cut covers, and the client gets `retry`. Readers need not agree on
//! strikes, since the epoch's plan records which calls were not admitted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{RequestHash, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::tuning::TUNING;
use crate::{CrashKind, CrashReport, ViewNumber};

/// The requests that one worker is about to run. It replaces that worker's previous screened batch,
/// so an empty one closes that. It may be appended any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScreenedBatch {
    pub view: ViewNumber,
    pub worker: WorkerIndex,
    /// From 1 in each view.
    pub number: u32,
    pub requests: BTreeSet<RequestHash>,
}

/// Each member's newest screened batch.
pub(crate) type ScreenedBatches = BTreeMap<WorkerIndex, ScreenedBatch>;

/// Times are the cluster's, in microseconds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Strikes {
    struck: BTreeMap<RequestHash, Struck>,
    /// How many unexplained failures in a row came before the cluster was calm again.
    #[serde(rename = "short_views")]
    recurrences: u8,
    /// How many more of them were not counted, because they came late or whole machines were lost.
    #[serde(skip_serializing_if = "is_zero")]
    excused: u8,
    /// The cuts since the last of those failures: how many, and the times of the first and the last.
    cuts: u32,
    first_cut: u64,
    last_cut: u64,
}

fn is_zero(count: &u8) -> bool {
    *count == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Struck {
    #[serde(rename = "_0")]
    pub(crate) strikes: u8,
    #[serde(rename = "_1")]
    strikes_alone: u8,
    /// How many such requests one screened batch may hold.
    #[serde(rename = "_2")]
    pub(crate) group: usize,
    /// The view whose end caused the last strike, or 0 if that strike was taken back.
    #[serde(rename = "_3")]
    pub(crate) view: ViewNumber,
    /// The time of the first cut after the last strike, so that the delay excludes the recovery.
    #[serde(rename = "_4")]
    since: Option<u64>,
}

impl Struck {
    /// Adds a strike. The request was in a screened batch of `size` requests that `view` left open.
    fn strike(&mut self, view: ViewNumber, size: usize) {
        self.strikes_alone = self.strikes_alone.saturating_add(self.runs_alone().into());
        let size = if self.strikes == 0 { size } else { size.min(self.group) };
        let least = TUNING.quarantine.min_groups.get(usize::from(self.strikes)).unwrap_or(&1);
        (self.group, self.strikes) = (
            size.div_ceil(TUNING.quarantine.group_split).max(*least),
            self.strikes.saturating_add(1),
        );
        (self.view, self.since) = (view, None);
    }

    /// Undoes one split, since the request's screened batch was closed. Each further strike lowers
    /// the limit on that, so a batch that kills only as a whole soon stays split up.
    fn pass(&mut self) {
        let (max_group, split) = (TUNING.quarantine.max_group, TUNING.quarantine.group_split);
        let limit = max_group / split.saturating_pow(self.strikes.saturating_sub(1).into());
        self.group = (self.group * split).min(limit).max(self.group);
    }

    /// Takes back the last strike, and returns whether the request is quarantined even so.
    fn take_back(&mut self) -> bool {
        self.strikes_alone = self.strikes_alone.saturating_sub(1);
        (self.strikes, self.view) = (self.strikes - 1, 0);
        self.is_quarantined()
    }

    pub(crate) fn delay(&self) -> Duration {
        let Some(repeats) = self.strikes_alone.checked_sub(1) else {
            return TUNING.quarantine.strike_delay;
        };
        (TUNING.quarantine.min_quarantine * (1 << repeats.min(16)))
            .min(TUNING.quarantine.max_quarantine)
    }

    fn runs_alone(&self) -> bool {
        self.group == 1
    }

    pub(crate) fn is_quarantined(&self) -> bool {
        self.strikes_alone > 0
    }

    fn age(&self, now: u64) -> Duration {
        Duration::from_micros(self.since.map_or(0, |since| now.saturating_sub(since)))
    }
}

impl Strikes {
    /// Returns whether the screened batch is accepted. Only one worker at a time may run a request
    /// alone, or a harmless request would share its strike. Such requests are removed from other
    /// workers' batches.
    pub(crate) fn accept(&mut self, screened: &ScreenedBatch, open: &mut ScreenedBatches) -> bool {
        if open.get(&screened.worker).is_some_and(|last| last.number >= screened.number) {
            return false;
        }
        // A call runs once, but the same read is sent again and again. Its strikes must be cleared,
        // or it would be in a screened batch at every later failure.
        for request in open.remove(&screened.worker).into_iter().flat_map(|last| last.requests) {
            if request.is_of_read() {
                self.struck.remove(&request);
            } else if let Some(struck) = self.struck.get_mut(&request) {
                struck.pass();
            }
        }
        let runs_alone = |request: &RequestHash| self.of(request).is_some_and(Struck::runs_alone);
        let mut screened = screened.clone();
        if screened.requests.iter().any(runs_alone)
            && open.values().flat_map(|other| &other.requests).any(runs_alone)
        {
            screened.requests.retain(|request| !runs_alone(request));
        }
        open.insert(screened.worker, screened);
        true
    }

    pub(crate) fn cut(&mut self, time: u64) {
        // A clock that jumps ahead must not end every quarantine.
        let max_gap = TUNING.quarantine.strike_memory.as_micros() as u64;
        if let jump @ 1.. = time.saturating_sub(self.last_cut).saturating_sub(max_gap) {
            self.struck.values_mut().flat_map(|it| &mut it.since).for_each(|since| *since += jump);
        }
        if self.cuts == 0 {
            self.first_cut = time;
            self.struck.values_mut().for_each(|it| it.since = it.since.or(Some(time)));
        }
        (self.cuts, self.last_cut) = (self.cuts.saturating_add(1), time);
    }

    /// `suspects` were in open screened batches of the given sizes. It is `None` if the view ended
    /// for a known reason.
    pub(crate) fn end_view(
        &mut self,
        view: ViewNumber,
        suspects: Option<BTreeMap<RequestHash, usize>>,
        lost_machines: bool,
    ) {
        let Some(suspects) = suspects else { return };
        let is_late = !self.screens() && self.has_run_for(TUNING.quarantine.soon);
        if self.is_calm() {
            self.forget_failures();
        } else if (lost_machines || is_late) && self.excused < TUNING.quarantine.max_excused {
            self.excused += 1;
        } else {
            self.recurrences = self.recurrences.saturating_add(1);
        }
        self.cuts = 0;
        for (request, size) in suspects {
            self.struck.entry(request).or_default().strike(view, size);
        }
        if self.struck.len() > TUNING.quarantine.max_struck {
            let mut all = Vec::from_iter(std::mem::take(&mut self.struck));
            all.sort_by_key(|(_, it)| (Reverse(it.strikes), it.age(self.last_cut)));
            self.struck = all.into_iter().take(TUNING.quarantine.max_struck).collect();
        }
    }

    /// Takes a crash report. If the report is more than a guess, it explains the views that ended
    /// early.
    pub(crate) fn explain(&mut self, crash_report: &CrashReport) {
        self.struck.remove(&crash_report.request);
        if crash_report.crash_kind != CrashKind::Killed || crash_report.is_isolated_retry {
            self.forget_failures();
            self.struck.retain(|_, it| it.view != crash_report.view || it.take_back());
        }
    }

    /// A view that has drained, for a stop or an upgrade, has not failed, however short it was.
    pub(crate) fn forget_failures(&mut self) {
        (self.recurrences, self.excused) = (0, 0);
    }

    pub(crate) fn expire(&mut self) {
        self.struck.retain(|_, it| {
            it.age(self.last_cut) < 4 * it.delay() + TUNING.quarantine.strike_memory
        });
    }

    pub(crate) fn of(&self, request: &RequestHash) -> Option<&Struck> {
        self.struck.get(request)
    }

    /// Whether the request must still be refused. The worker's own measure, `waited`, can also end
    /// the delay, since the cluster's time can stand still.
    pub(crate) fn refuses(&self, struck: &Struck, waited: Duration) -> bool {
        struck.age(self.last_cut).max(waited) < struck.delay()
    }

    /// A function's strikes, if it has enough to be a suspect. One may well be a coincidence.
    pub(crate) fn of_suspect(&self, function: &RequestHash) -> Option<&Struck> {
        self.of(function).filter(|it| it.strikes > 1)
    }

    /// Whether a suspect's new requests must still be refused. The delay never grows, since kills from
    /// outside make a suspect of whichever function is busy.
    pub(crate) fn refuses_new(&self, suspect: &Struck, waited: Duration) -> bool {
        suspect.age(self.last_cut).max(waited) < TUNING.quarantine.strike_delay
    }

    pub(crate) fn len(&self) -> usize {
        self.struck.len()
    }

    pub(crate) fn quarantined(&self) -> impl Iterator<Item = RequestHash> {
        self.struck.iter().filter(|(_, it)| it.is_quarantined()).map(|(request, _)| *request)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failures_that_come_seconds_apart_start_screening_later() {
        let failures_until_screening = |gap: u64| {
            let (mut strikes, mut time) = (Strikes::default(), 0);
            (1..).find(|&view| {
                // The first failure follows a calm.
                strikes.cut(time);
                time += if view == 1 { 20_000_000 } else { gap };
                strikes.cut(time);
                strikes.end_view(view, Some(BTreeMap::new()), false);
                strikes.screens()
            })
        };
        assert_eq!(failures_until_screening(1_900_000), Some(3));
        assert_eq!(failures_until_screening(2_000_000), Some(7));
    }

    #[test]
    fn strikes_outlast_a_jump_of_the_clock_and_then_expire() {
        const SECOND: u64 = 1_000_000;
        let mut strikes = Strikes::default();
        strikes.end_view(1, Some([(RequestHash(7), 1)].into()), false);
        for (seconds, remembered) in [(1, 1), (1_000_000, 1), (1_000_030, 0)] {
            strikes.cut(seconds * SECOND);
            strikes.expire();
            assert_eq!(strikes.len(), remembered);
        }
    }

    const CALL: RequestHash = RequestHash(8);

    /// Ends `view` while the call is in a screened batch of `size`.
    fn strike(strikes: &mut Strikes, view: ViewNumber, size: usize) -> Struck {
        strikes.end_view(view, Some([(CALL, size)].into()), false);
        strikes.struck[&CALL]
    }

    /// Lists the call, and closes that batch.
    fn pass(strikes: &mut Strikes) -> Struck {
        let open = &mut ScreenedBatches::new();
        for (number, requests) in [(1, [CALL].into()), (2, [].into())] {
            assert!(strikes.accept(&ScreenedBatch { view: 0, worker: 0, number, requests }, open));
        }
        strikes.struck[&CALL]
    }

    #[test]
    fn a_group_grows_when_it_passes_but_stays_split_if_the_whole_kills_again() {
        let strikes = &mut Strikes::default();
        assert_eq!([strike(strikes, 1, 1000).group, pass(strikes).group], [125, 1000]);
        assert_eq!(strike(strikes, 2, 1000).group, 125);
        assert_eq!([(); 3].map(|()| pass(strikes).group), [512; 3]);
    }

    #[test]
    fn a_quarantine_doubles_from_ten_seconds() {
        let strikes = &mut Strikes::default();
        let delays = Vec::from_iter((1..10).map(|view| strike(strikes, view, 1).delay().as_secs()));
        assert_eq!(delays, [2, 2, 2, 10, 20, 40, 80, 160, 160]);
    }

    #[test]
    fn late_crash_reports_take_back_one_strike_of_a_request_that_ran_alone() {
        for (views, delay) in [(4, None), (5, Some(10)), (6, Some(20))] {
            let strikes = &mut Strikes::default();
            (1..=views).for_each(|view| _ = strike(strikes, view, 1));
            for request in [2, 4].map(RequestHash) {
                strikes.explain(&CrashReport {
                    request,
                    function: None,
                    crash_kind: CrashKind::Crashed,
                    is_isolated_retry: false,
                    worker: "a".into(),
                    view: views,
                    reach: 0,
                    was_predicted: false,
                });
            }
            assert_eq!(strikes.of(&CALL).map(|it| it.delay().as_secs()), delay);
        }
    }

    #[test]
    fn repeated_kills_refuse_a_function_only_briefly() {
        let mut strikes = Strikes::default();
        (1..=8).for_each(|view| strikes.end_view(view, Some([(CALL, 2)].into()), false));
        let suspect = strikes.of_suspect(&CALL).unwrap();
        assert!(strikes.refuses_new(suspect, Duration::from_secs(2)));
        assert!(!strikes.refuses_new(suspect, Duration::from_secs(3)));
    }
}
