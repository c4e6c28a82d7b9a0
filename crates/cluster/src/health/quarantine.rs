//! The quarantine: requests that are suspected of hanging or killing a worker.
//!
//! A request that was running when a worker failed is a [`Suspect`], and is retried apart from the
//! others. If its own code fails again when it runs alone, it is set aside. If workers only keep dying,
//! which may have any cause, it is *held*: it gets `retry`, for twice as long each time.
//!
//! Usually the worker names the request in a [`CrashReport`]. The first proves nothing, since the call
//! may have run on guessed state or on a faulty machine. It only leads to an *isolated retry*: the call
//! runs alone, on validated state, on another worker.
//!
//! A worker that dies outside application code names nobody. After a [`Streak`] of such failures,
//! readers list their input in a [`ScreenedBatch`] before they run it. The requests of a batch that is
//! open at the next failure are all suspects. They are retried in ever smaller groups, and finally alone.
//!
//! Each crash stops the cluster for a moment. So when there are several suspects, a view begins
//! with a *cool-down* without isolated retries. After several incidents more bad calls are probably
//! waiting in the input, and a *circuit breaker* opens: during the cool-down, calls of the
//! suspects' functions get `retry`, as do calls that visit them on another worker, except for a random fraction that doubles repeatedly. No call
//! is blamed for that, and however many bad calls there are, other calls commit before the next one
//! runs.
//!
//! If the first crash was on a predicted row, the function's next call would probably crash too. So
//! that function gets no more predictions in this version, unless the isolated retry fails as well.
//!
//! The quarantine is a function of the control log. A view's decisions are those of the quarantine
//! when the view was accepted, so its members agree on them without communicating. No answer
//! depends on a decision being kept: its effect on an epoch is in that epoch's plan, and a lost
//! decision is made again.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{
    CoolDown, Epoch, FunctionId, QuarantineDecision, RequestHash, WorkerIndex,
};
use serde::{Deserialize, Serialize};

use super::reports::ScreenedBatches;
use super::streak::{Loss, Streak};
use super::suspect::{Ending, Suspect};
use crate::tuning::TUNING;
use crate::{CrashKind, CrashReport, ScreenedBatch, SuspectState, View, ViewNumber};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Quarantine {
    suspects: BTreeMap<RequestHash, Suspect>,
    /// Former suspects that were set aside, oldest first. A repeated call starts to run before its
    /// ID is checked, so without this list each repeat would kill a worker again.
    set_aside: Vec<RequestHash>,
    /// This and the next two come from the last crash report.
    breaker_until: Epoch,
    was_hang: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    was_starved: bool,
    #[serde(rename = "strikes")]
    pub(crate) streak: Streak,
    /// See [`CoolDown::unpredicted`]. Each function has the first call that put it here.
    unpredicted: BTreeMap<FunctionId, RequestHash>,
}

/// The quarantine's decisions for one view.
#[derive(Clone, Debug, Default)]
pub struct QuarantineDecisions {
    view: ViewNumber,
    /// The last epoch before the view.
    epoch: Epoch,
    /// Each decision, with the last epoch in which it applies.
    all: Vec<(RequestHash, QuarantineDecision, Epoch)>,
    holds: Vec<(RequestHash, Duration)>,
    safe_reach: BTreeMap<RequestHash, u32>,
    unpredicted: BTreeSet<FunctionId>,
    cool_down: Duration,
    shed_functions: Vec<Option<FunctionId>>,
}

impl Quarantine {
    /// Returns whether the crash report is accepted. `epoch` is that of the last cut.
    pub(crate) fn accept(&mut self, crash_report: &CrashReport, epoch: Epoch) -> bool {
        let CrashReport { request, function, crash_kind, view, reach, .. } = crash_report;
        let CrashReport { is_isolated_retry, worker, .. } = crash_report;
        let earlier = self.suspects.get(request).filter(|it| it.is_reported()).map(|it| it.view);
        let is_full = self.reported().count() >= TUNING.quarantine.max_reported;
        if earlier.map_or(is_full, |earlier| earlier >= *view) {
            return false;
        }
        let suspect = self.suspects.entry(*request).or_default();
        suspect.forget_batches();
        let is_kill = *crash_kind == CrashKind::Killed;
        if earlier.is_some() {
            suspect.further_kills = suspect.further_kills.saturating_add(is_kill.into());
            suspect.is_confirmed |= *is_isolated_retry && !is_kill;
        }
        if suspect.is_confirmed {
            self.unpredicted.retain(|_, first| first != request);
        } else if let Some(function) = function.filter(|_| crash_report.was_predicted) {
            self.unpredicted.entry(function).or_insert(*request);
        }
        // Epochs are at least two milliseconds apart, so it outlasts its hold several times over.
        let lifetime = TUNING.quarantine.suspect_epochs + 2 * suspect.hold().as_millis() as Epoch;
        // At worst, an isolated retry finds one more entity in each epoch.
        let expires = (epoch + lifetime + Epoch::from(*reach)).max(suspect.expires);
        (suspect.reporter, suspect.view, suspect.expires) = (worker.clone(), *view, expires);
        (suspect.function, suspect.since) = (*function, None);
        suspect.ending = match (suspect.safe_reach(), *reach) {
            _ if is_kill => Ending::Killed,
            // It has done harm on guesses again, which must end after a few times.
            (Some(earlier), _) if crash_report.was_looking_ahead => {
                Ending::StoppedAt((earlier / 8).min(*reach))
            }
            // Its view began before the first report had come, so this was another usual run.
            (Some(earlier), 0) => Ending::StoppedAt(earlier),
            (Some(earlier), _) => Ending::StoppedAt(earlier.min(*reach)),
            (None, 0) => Ending::Stopped,
            (None, _) => Ending::StoppedAt(*reach),
        };
        for waiting in self.suspects.values_mut().filter(|it| it.is_reported() && !it.is_confirmed)
        {
            waiting.expires = (waiting.expires + TUNING.quarantine.cool_down_epochs)
                .min(epoch + TUNING.quarantine.suspect_epochs)
                .max(waiting.expires);
        }
        self.breaker_until =
            if *is_isolated_retry { 0 } else { epoch + TUNING.quarantine.breaker_epochs };
        self.was_hang = *crash_kind == CrashKind::Hung;
        self.was_starved = *crash_kind == CrashKind::Starved;
        // A report that is more than a guess explains the failures so far.
        if !is_kill || *is_isolated_retry {
            self.streak.forget_failures();
            let others = self.suspects.values_mut().filter(|it| it.batch_view == *view);
            others.for_each(Suspect::take_back);
        }
        true
    }

    /// Returns whether the screened batch is accepted. Only one worker at a time may run a request
    /// alone, or a harmless one would share its failure. Such requests are removed from other batches.
    pub(crate) fn accept_batch(
        &mut self,
        batch: &ScreenedBatch,
        open: &mut ScreenedBatches,
    ) -> bool {
        if open.get(&batch.worker).is_some_and(|last| last.number >= batch.number) {
            return false;
        }
        for request in open.remove(&batch.worker).into_iter().flat_map(|last| last.requests) {
            match self.suspects.get_mut(&request) {
                // The same read is sent again and again, and so would be in a batch at every later failure.
                Some(suspect) if request.is_of_read() => suspect.forget_batches(),
                Some(suspect) => suspect.pass(),
                None => {}
            }
        }
        let runs_alone = |id: &RequestHash| self.screened(id).is_some_and(|it| it.group == 1);
        let mut batch = batch.clone();
        if batch.requests.iter().any(runs_alone)
            && open.values().flat_map(|other| &other.requests).any(runs_alone)
        {
            batch.requests.retain(|request| !runs_alone(request));
        }
        open.insert(batch.worker, batch);
        true
    }

    /// `starts_holds` is for a view's first cut, and for one that has replaced the quarantine.
    pub(crate) fn cut(&mut self, time: u64, starts_holds: bool) {
        // A clock that jumps ahead must not end every hold.
        let max_gap = TUNING.quarantine.batch_memory.as_micros() as u64;
        let jump = time.saturating_sub(self.streak.last_cut).saturating_sub(max_gap);
        if starts_holds || jump > 0 {
            for suspect in self.suspects.values_mut() {
                suspect.since = Some(suspect.since.map_or(time, |since| since + jump));
            }
        }
        self.streak.cut(time);
    }

    /// Makes suspects of the requests of the screened batches that are still open, unless a call or an outage
    /// is known to have ended the view, or the next view was planned or only adds members.
    pub(crate) fn end_view(
        &mut self,
        ended: &View,
        next: &View,
        is_planned: bool,
        open: ScreenedBatches,
    ) {
        if next.version() != ended.version() {
            self.unpredicted.clear();
        }
        let is_of_view = |suspect: &Suspect| suspect.view == ended.number;
        let is_explained = is_planned
            || self
                .suspects
                .values()
                .any(|suspect| is_of_view(suspect) && suspect.needs_decision())
            || next.members.len() > ended.members.len()
                && ended.members.iter().all(|member| next.members.contains(member));
        if is_explained {
            return;
        }
        // A killed worker reports only once it has restarted. Until then its call must not kill the next.
        let named = self.suspects.values_mut().filter(|it| it.needs_decision());
        named.for_each(|suspect| suspect.since = None);
        let loss = loss(ended, next);
        if self.streak.excuses_rest_of_machine(loss) {
            return;
        }
        if next.follows_outage && self.streak.excuses_outage() {
            return;
        }
        self.streak.fail(loss);
        let requests =
            open.values().flat_map(|it| it.requests.iter().map(|id| (*id, it.requests.len())));
        for (request, size) in BTreeMap::from_iter(requests) {
            let suspect = self.suspects.entry(request).or_default();
            if !is_of_view(suspect) {
                suspect.fail_in_batch(ended.number, size);
            }
        }
        let mut all = Vec::from_iter(std::mem::take(&mut self.suspects));
        all.sort_by_key(|(_, it)| (Reverse((it.is_reported(), it.failed_batches)), self.age(it)));
        self.suspects = all.into_iter().take(TUNING.quarantine.max_suspects).collect();
    }

    fn reported(&self) -> impl Iterator<Item = (&RequestHash, &Suspect)> {
        self.suspects.iter().filter(|(_, suspect)| suspect.is_reported())
    }

    /// A suspect that may run only in a screened batch, since one has failed with it.
    pub(crate) fn screened(&self, request: &RequestHash) -> Option<&Suspect> {
        self.suspects.get(request).filter(|suspect| suspect.failed_batches > 0)
    }

    pub(crate) fn screens_some(&self) -> bool {
        self.suspects.values().any(|suspect| suspect.failed_batches > 0)
    }

    /// A function is held only once two batches in a row have failed with it. One may be a coincidence.
    pub(crate) fn suspect_function(&self, function: &RequestHash) -> Option<&Suspect> {
        self.screened(function).filter(|it| it.failed_batches > 1)
    }

    /// The worker's own measure, `waited`, can also end a hold, since the cluster's time can stand still.
    pub(crate) fn holds(&self, suspect: &Suspect, waited: Duration) -> bool {
        self.age(suspect).max(waited) < suspect.hold()
    }

    /// This hold never grows, since kills from outside make a suspect of whichever function is busy.
    pub(crate) fn holds_function(&self, suspect: &Suspect, waited: Duration) -> bool {
        self.age(suspect).max(waited) < TUNING.quarantine.min_hold
    }

    fn age(&self, suspect: &Suspect) -> Duration {
        suspect.age(self.streak.last_cut)
    }

    /// Sets a request aside at an operator's wish.
    pub(crate) fn cancel(&mut self, request: RequestHash) {
        self.suspects.remove(&request);
        self.set_aside.retain(|it| *it != request);
        self.set_aside.push(request);
    }

    /// Restores a cancellation that a checkpoint cut lacks, and returns whether it did. A suspect stays
    /// one too, since a reader that starts at that cut must agree on the isolated retries.
    pub(crate) fn keep_aside(&mut self, request: RequestHash) -> bool {
        let is_missing = !self.set_aside.contains(&request);
        self.set_aside.extend(is_missing.then_some(request));
        is_missing
    }

    /// A request may come twice, and then its first state holds.
    pub(crate) fn list(
        &self,
    ) -> impl Iterator<Item = (RequestHash, SuspectState, Option<FunctionId>)> {
        let closed = self.set_aside.iter().rev().map(|id| (*id, SuspectState::SetAside, None));
        closed.chain(
            self.suspects.iter().filter_map(|(id, it)| Some((*id, it.state()?, it.function))),
        )
    }

    /// The quarantine without the suspects that have expired by `epoch`.
    pub(crate) fn open_at(&self, epoch: Epoch) -> Self {
        let mut open = self.clone();
        let closed = open.suspects.extract_if(.., |_, it| {
            let memory = 4 * it.hold() + TUNING.quarantine.batch_memory;
            epoch > it.expires && (it.failed_batches == 0 || self.age(it) >= memory)
        });
        open.set_aside.extend(closed.filter(|(_, suspect)| suspect.is_confirmed).map(|(id, _)| id));
        open.set_aside
            .drain(..open.set_aside.len().saturating_sub(TUNING.quarantine.max_set_aside));
        open
    }

    /// The decisions for a view that follows the cut of `epoch`.
    pub(crate) fn decisions(&self, view: &View, epoch: Epoch) -> QuarantineDecisions {
        let decision = |suspect: &Suspect| {
            // The last worker runs the serial lane anyway.
            let other = view.members.iter().rposition(|member| member.name != suspect.reporter);
            let isolated_retry =
                QuarantineDecision::IsolatedRetry(other.unwrap_or(0) as WorkerIndex);
            if suspect.is_confirmed { QuarantineDecision::SetAside } else { isolated_retry }
        };
        let expires =
            |suspect: &Suspect| if suspect.is_confirmed { Epoch::MAX } else { suspect.expires };
        let open = self.suspects.iter().filter(|(_, suspect)| suspect.needs_decision());
        let unconfirmed = open.clone().filter(|(_, suspect)| !suspect.is_confirmed);
        let holds =
            unconfirmed.clone().map(|(id, it)| (*id, it.hold().saturating_sub(self.age(it))));
        let holds = holds.filter(|(_, hold)| !hold.is_zero()).collect();
        let safe_reach = unconfirmed.filter_map(|(id, it)| Some((*id, it.safe_reach()?))).collect();
        let open = open.map(|(id, suspect)| (*id, decision(suspect), expires(suspect)));
        let closed =
            self.set_aside.iter().map(|id| (*id, QuarantineDecision::SetAside, Epoch::MAX));
        let all = open.chain(closed).collect();
        let cool_down = match self.reported().count() {
            count if count > 0 && self.was_starved => TUNING.quarantine.cool_down_after_hang,
            ..=1 if self.streak.sheds() => TUNING.quarantine.cool_down,
            ..=1 => Duration::ZERO,
            _ if self.was_hang => TUNING.quarantine.cool_down_after_hang,
            _ => TUNING.quarantine.cool_down,
        };
        let is_breaker_open =
            self.incidents() >= TUNING.quarantine.breaker_incidents && epoch < self.breaker_until;
        let shed_functions = match is_breaker_open {
            true => self.reported_functions(),
            false if self.streak.sheds() => vec![None],
            false => Vec::new(),
        };
        QuarantineDecisions {
            view: view.number,
            epoch,
            all,
            holds,
            safe_reach,
            unpredicted: self.unpredicted.keys().copied().collect(),
            cool_down,
            shed_functions,
        }
    }

    /// Workers that were killed in one view were probably killed together, and by none of their calls.
    fn incidents(&self) -> usize {
        let incident = |(id, suspect): (_, &Suspect)| {
            (suspect.view, (suspect.ending != Ending::Killed).then_some(id))
        };
        BTreeSet::from_iter(self.reported().map(incident)).len()
    }

    fn reported_functions(&self) -> Vec<Option<FunctionId>> {
        let named = self.suspects.values().map(|suspect| suspect.function).filter(Option::is_some);
        Vec::from_iter(BTreeSet::from_iter(named))
    }
}

fn loss(ended: &View, next: &View) -> Loss {
    let on =
        |view: &View, machine| view.members.iter().filter(|it| it.machine() == machine).count();
    let gone = Vec::from_iter(ended.members.iter().filter(|it| !next.members.contains(it)));
    if !(1..ended.members.len()).contains(&gone.len())
        || gone.iter().any(|it| on(next, it.machine()) > 0)
    {
        Loss::Partial
    } else if gone.iter().all(|it| on(ended, it.machine()) > 1) {
        Loss::Machines
    } else {
        Loss::LastWorkers
    }
}

impl QuarantineDecisions {
    /// This one decision takes effect within the view, since only the worker that has the request acts on
    /// it. An isolated retry stays listed before it, since members must agree on who runs the serial lane.
    pub(crate) fn cancel(&mut self, request: RequestHash) {
        self.holds.retain(|(held, _)| *held != request);
        let decision = (request, QuarantineDecision::SetAside, Epoch::MAX);
        if !self.all.contains(&decision) {
            self.all.push(decision);
        }
    }

    pub fn in_force(&self, epoch: Epoch) -> Vec<(RequestHash, QuarantineDecision)> {
        let current = self.all.iter().filter(|(.., expires)| epoch <= *expires);
        current.map(|&(request, decision, _)| (request, decision)).collect()
    }

    pub(crate) fn has_isolated_retries(&self) -> bool {
        self.all
            .iter()
            .any(|(_, decision, _)| matches!(decision, QuarantineDecision::IsolatedRetry(_)))
    }

    /// The part of the cool-down that also holds in a replay.
    pub(crate) fn for_replay(&self) -> CoolDown {
        CoolDown { unpredicted: self.unpredicted.clone(), ..CoolDown::default() }
    }

    /// The cool-down for a worker that has been running new epochs in this view for `running_for`.
    pub fn cool_down(&self, epoch: Epoch, running_for: Duration) -> CoolDown {
        let epochs = epoch - self.epoch;
        let held = self.holds.iter().filter(|(_, hold)| running_for < *hold);
        let held = held.map(|(request, _)| *request).collect();
        if running_for >= self.cool_down || epochs >= TUNING.quarantine.cool_down_epochs {
            return CoolDown { held, safe_reach: self.safe_reach.clone(), ..self.for_replay() };
        }
        let by_time = running_for.div_duration_f64(self.cool_down);
        let passed = by_time.max(epochs as f64 / TUNING.quarantine.cool_down_epochs as f64);
        let shed_exponent = (TUNING.quarantine.max_shed_exponent * (1.0 - passed)) as u32;
        CoolDown {
            sheds_writers: false,
            held,
            safe_reach: BTreeMap::new(),
            unpredicted: self.unpredicted.clone(),
            postpones_retries: true,
            shed_functions: self.shed_functions.clone(),
            shed_exponent,
            seed: self.view,
            timers: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::{Placement, Secret};

    use super::*;

    const CALL: RequestHash = RequestHash(8);

    /// Each of so many views has ended while the call was listed.
    fn after(views: ViewNumber) -> Quarantine {
        let mut suspect = Suspect::default();
        (1..=views).for_each(|view| suspect.fail_in_batch(view, 1));
        Quarantine { suspects: [(CALL, suspect)].into(), ..Quarantine::default() }
    }

    #[test]
    fn a_suspect_outlasts_a_jump_of_the_clock_and_then_expires() {
        let mut quarantine = after(1);
        for (seconds, remembered) in [(1, 1), (1_000_000, 1), (1_000_030, 0)] {
            quarantine.cut(seconds * 1_000_000, seconds == 1);
            assert_eq!(quarantine.open_at(1).suspects.len(), remembered);
        }
    }

    #[test]
    fn the_hold_of_a_request_that_fails_alone_doubles_from_ten_seconds() {
        let holds = (1..10).map(|views| after(views).suspects[&CALL].hold().as_secs());
        assert_eq!(Vec::from_iter(holds), [2, 2, 2, 10, 20, 40, 80, 160, 160]);
    }

    #[test]
    fn late_crash_reports_take_back_one_failure_of_a_request_that_ran_alone() {
        for (views, hold) in [(4, None), (5, Some(10)), (6, Some(20))] {
            let mut quarantine = after(views);
            for request in [2, 4].map(RequestHash) {
                let report = CrashReport {
                    request,
                    function: None,
                    crash_kind: CrashKind::Crashed,
                    is_isolated_retry: false,
                    worker: "a".into(),
                    view: views,
                    reach: 0,
                    was_predicted: false,
                    was_looking_ahead: false,
                };
                assert!(quarantine.accept(&report, 0));
            }
            assert_eq!(quarantine.screened(&CALL).map(|it| it.hold().as_secs()), hold);
        }
    }

    fn view(number: ViewNumber, follows_outage: bool) -> View {
        let (placement, secret) = (Placement::even(1, 1), Secret::PUBLIC);
        View { follows_outage, ..View::without_standbys(number, vec![], placement, secret) }
    }

    #[test]
    fn outages_that_keep_ending_views_at_once_start_screening() {
        let views_until_screening = |seconds: u64| {
            let mut quarantine = Quarantine::default();
            (1..100).find(|&number| {
                quarantine.cut(number * 30_000_000, true);
                quarantine.cut(number * 30_000_000 + seconds * 1_000_000, false);
                let (ended, next) = (view(number, true), view(number + 1, true));
                quarantine.end_view(&ended, &next, false, ScreenedBatches::new());
                quarantine.streak.screens()
            })
        };
        assert_eq!([0, 10].map(views_until_screening), [Some(7), None]);
    }

    /// Whether input is screened after views with these numbers of workers, eight on each machine.
    fn screens_after(sizes: &[u8], has_cuts_between: bool) -> bool {
        let member = |n: u8| crate::Member {
            name: n.to_string(),
            machine: Some((n / 8).to_string()),
            ..crate::Member::default()
        };
        let sized =
            |number, size| View { members: (0..size).map(member).collect(), ..view(number, false) };
        let mut quarantine = Quarantine::default();
        quarantine.cut(0, true);
        for (number, pair) in (1..).zip(sizes.windows(2)) {
            if number == 1 || has_cuts_between {
                quarantine.cut(20_000_000 + number, number > 1);
            }
            let (ended, next) = (sized(number, pair[0]), sized(number + 1, pair[1]));
            quarantine.end_view(&ended, &next, false, ScreenedBatches::new());
        }
        quarantine.streak.screens()
    }

    #[test]
    fn a_machine_that_is_evicted_in_parts_is_one_failure() {
        assert!(!screens_after(&[96, 95, 89, 88], false));
        assert!(!screens_after(&[96, 95, 94, 93, 92, 91, 90, 89, 88], false));
        assert!(screens_after(&[96, 95, 90, 89], false));
        assert!(screens_after(&[96, 95, 89, 88], true));
        assert!(screens_after(&[96, 95, 88, 87, 80, 79, 72], false));
    }

    #[test]
    fn a_call_that_keeps_killing_is_held_again_before_its_report_has_come() {
        for is_planned in [false, true] {
            let mut quarantine = Quarantine::default();
            for view in 1..=4 {
                let report = CrashReport {
                    request: CALL,
                    function: None,
                    crash_kind: CrashKind::Killed,
                    is_isolated_retry: view > 2,
                    worker: "a".into(),
                    view,
                    reach: 0,
                    was_predicted: false,
                    was_looking_ahead: false,
                };
                assert!(quarantine.accept(&report, 0));
            }
            quarantine.cut(1_000_000, true);
            quarantine.cut(4_000_000, false);
            let next = view(6, false);
            quarantine.end_view(&view(5, false), &next, is_planned, ScreenedBatches::new());
            let held = quarantine.decisions(&next, 2).cool_down(3, Duration::ZERO).held;
            assert_eq!(held.is_empty(), is_planned);
        }
    }

    #[test]
    fn repeated_kills_refuse_a_function_only_briefly() {
        let quarantine = after(8);
        let suspect = quarantine.suspect_function(&CALL).unwrap();
        let holds = |seconds| quarantine.holds_function(suspect, Duration::from_secs(seconds));
        assert_eq!([2, 3].map(holds), [true, false]);
    }
}
