//! The quarantine: calls that are suspected of hanging or killing a worker.
//!
//! A first crash report proves nothing, since the call may have run on guessed state or on a faulty
//! machine. It only leads to an *isolated retry*: the call runs alone, on validated state, on
//! another worker. If it hangs or crashes that worker too, it is set aside.
//!
//! A worker that was killed cannot tell what killed it, so no number of kills sets a call aside. The
//! first changes nothing, and the second leads to an isolated retry. After several the call is *held*
//! for the first part of each view, for longer each time: it gets `retry`, and a timer stays due.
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
//! A worker that dies outside application code cannot name a call. [`Strikes`] handle that case,
//! and also open the breaker if they do not help.
//!
//! The quarantine is a function of the control log. A view's decisions are those of the quarantine
//! when the view was accepted, so its members agree on them without communicating. No answer
//! depends on a decision being kept: its effect on an epoch is in that epoch's plan, and a lost
//! decision is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{
    CoolDown, Epoch, FunctionId, QuarantineDecision, RequestHash, WorkerIndex,
};
use serde::{Deserialize, Serialize};

use crate::health::strikes::{ScreenedBatches, Strikes};
use crate::tuning::TUNING;
use crate::{SuspectState, View, ViewNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CrashKind {
    /// It ran or slept past the limit.
    Hung,
    /// It took more memory than the limit.
    OverMemoryLimit,
    /// It faulted, aborted or called `exit`.
    Crashed,
    /// The process vanished while the call ran, which may have had any cause.
    Killed,
}

/// One worker's report of how it ended. Any process may append it, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrashReport {
    pub request: RequestHash,
    pub function: Option<FunctionId>,
    pub crash_kind: CrashKind,
    pub is_isolated_retry: bool,
    /// The worker's name, and the view that it was in.
    pub worker: String,
    pub view: ViewNumber,
    /// See [`Monitor::reached`](epochwright_engine::Monitor::reached).
    pub reach: u32,
    /// See [`Monitor::predicted`](epochwright_engine::Monitor::predicted).
    #[serde(default)]
    pub was_predicted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Quarantine {
    suspects: BTreeMap<RequestHash, Suspect>,
    /// Former suspects that were set aside, oldest first. A repeated call starts to run before its
    /// ID is checked, so without this list each repeat would kill a worker again.
    set_aside: Vec<RequestHash>,
    /// This and `was_hang` come from the last crash report.
    breaker_until: Epoch,
    was_hang: bool,
    pub(crate) strikes: Strikes,
    /// See [`CoolDown::unpredicted`]. Each function has the first call that put it here.
    unpredicted: BTreeMap<FunctionId, RequestHash>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
struct Suspect {
    /// The worker and view of the last crash report. Only one is accepted from each view, so
    /// repeats have no effect.
    #[serde(rename = "_0")]
    reporter: String,
    #[serde(rename = "_1")]
    view: ViewNumber,
    #[serde(rename = "_2")]
    function: Option<FunctionId>,
    #[serde(rename = "_3")]
    ending: Ending,
    /// The kills since its first crash report.
    #[serde(rename = "_4")]
    further_kills: u8,
    #[serde(rename = "_5")]
    is_confirmed: bool,
    #[serde(rename = "_6")]
    expires: Epoch,
}

/// How a suspect last ended a worker.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Ending {
    #[default]
    Stopped,
    Killed,
    /// See [`CoolDown::safe_reach`].
    StoppedAt(u32),
}

impl Suspect {
    fn was_killed(&self) -> bool {
        self.ending == Ending::Killed
    }

    fn safe_reach(&self) -> Option<u32> {
        if let Ending::StoppedAt(reach) = self.ending { Some(reach) } else { None }
    }

    /// One kill is most likely from outside, and an isolated retry can be much slower than a usual run.
    fn needs_decision(&self) -> bool {
        !self.was_killed() || self.further_kills > 0
    }

    /// For how long it is kept out of each view.
    fn hold(&self) -> Duration {
        let repeats = self.further_kills.checked_sub(TUNING.quarantine.kills_to_hold);
        repeats.filter(|_| !self.is_confirmed).map_or(Duration::ZERO, |repeats| {
            (TUNING.quarantine.strike_delay * (1 << repeats.min(16)))
                .min(TUNING.quarantine.max_quarantine)
        })
    }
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
        let CrashReport {
            request,
            function,
            crash_kind,
            is_isolated_retry,
            worker,
            view,
            reach,
            ..
        } = crash_report;
        let earlier = self.suspects.get(request).map(|suspect| suspect.view);
        if earlier.map_or(self.suspects.len() >= TUNING.quarantine.max_suspects, |earlier| {
            earlier >= *view
        }) {
            return false;
        }
        let suspect = self.suspects.entry(*request).or_default();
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
        suspect.function = *function;
        suspect.ending = match (suspect.safe_reach(), *reach) {
            _ if is_kill => Ending::Killed,
            // It has done harm on guesses again, which must end after a few times.
            (Some(earlier), _) => Ending::StoppedAt((earlier / 8).min(*reach)),
            (None, 0) => Ending::Stopped,
            (None, _) => Ending::StoppedAt(*reach),
        };
        for waiting in self.suspects.values_mut().filter(|suspect| !suspect.is_confirmed) {
            waiting.expires = (waiting.expires + TUNING.quarantine.cool_down_epochs)
                .min(epoch + TUNING.quarantine.suspect_epochs)
                .max(waiting.expires);
        }
        self.breaker_until =
            if *is_isolated_retry { 0 } else { epoch + TUNING.quarantine.breaker_epochs };
        self.was_hang = *crash_kind == CrashKind::Hung;
        self.strikes.explain(crash_report);
        true
    }

    /// Gives a strike to the requests of the screened batches that are still open, unless a call is
    /// known to have ended the view, or the next view was planned or only adds members.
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
        let requests =
            open.values().flat_map(|it| it.requests.iter().map(|id| (*id, it.requests.len())));
        let suspects = requests.filter(|(id, _)| !self.suspects.get(id).is_some_and(is_of_view));
        let suspects = (!is_explained).then(|| suspects.collect());
        self.strikes.end_view(ended.number, suspects, lost_only_machines(ended, next));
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
        let open = self.suspects.iter().filter(|(_, it)| it.needs_decision()).map(|(id, it)| {
            let state = match it.is_confirmed {
                true => SuspectState::SetAside,
                false if it.hold().is_zero() => SuspectState::Isolated,
                false => SuspectState::Quarantined,
            };
            (*id, state, it.function)
        });
        let struck = self.strikes.quarantined().map(|id| (id, SuspectState::Quarantined, None));
        closed.chain(open).chain(struck)
    }

    /// The quarantine without the suspects that have expired by `epoch`.
    pub(crate) fn open_at(&self, epoch: Epoch) -> Self {
        let mut open = self.clone();
        let closed = open.suspects.extract_if(.., |_, suspect| epoch > suspect.expires);
        open.set_aside.extend(closed.filter(|(_, suspect)| suspect.is_confirmed).map(|(id, _)| id));
        open.set_aside
            .drain(..open.set_aside.len().saturating_sub(TUNING.quarantine.max_set_aside));
        open.strikes.expire();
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
        let holds = open.clone().map(|(id, suspect)| (*id, suspect.hold()));
        let holds = holds.filter(|(_, hold)| !hold.is_zero()).collect();
        let unconfirmed = open.clone().filter(|(_, suspect)| !suspect.is_confirmed);
        let safe_reach = unconfirmed.filter_map(|(id, it)| Some((*id, it.safe_reach()?))).collect();
        let open = open.map(|(id, suspect)| (*id, decision(suspect), expires(suspect)));
        let closed =
            self.set_aside.iter().map(|id| (*id, QuarantineDecision::SetAside, Epoch::MAX));
        let all = open.chain(closed).collect();
        let cool_down = match self.suspects.len() {
            ..=1 if self.strikes.sheds() => TUNING.quarantine.cool_down,
            ..=1 => Duration::ZERO,
            _ if self.was_hang => TUNING.quarantine.cool_down_after_hang,
            _ => TUNING.quarantine.cool_down,
        };
        let is_breaker_open =
            self.incidents() >= TUNING.quarantine.breaker_incidents && epoch < self.breaker_until;
        let shed_functions = match is_breaker_open {
            true => self.suspect_functions(),
            false if self.strikes.sheds() => vec![None],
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
        let incident =
            |(id, suspect): (_, &Suspect)| (suspect.view, (!suspect.was_killed()).then_some(id));
        BTreeSet::from_iter(self.suspects.iter().map(incident)).len()
    }

    fn suspect_functions(&self) -> Vec<Option<FunctionId>> {
        let named = self.suspects.values().map(|suspect| suspect.function).filter(Option::is_some);
        Vec::from_iter(BTreeSet::from_iter(named))
    }
}

/// Whether the workers that are gone made up whole machines of several workers, while others went on.
/// Bad input usually kills a process, and leaves that process's neighbours or its successor.
fn lost_only_machines(ended: &View, next: &View) -> bool {
    let on =
        |view: &View, machine| view.members.iter().filter(|it| it.machine() == machine).count();
    let gone = Vec::from_iter(ended.members.iter().filter(|it| !next.members.contains(it)));
    (1..ended.members.len()).contains(&gone.len())
        && gone.iter().all(|it| on(ended, it.machine()) > 1 && on(next, it.machine()) == 0)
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
