//! The cases against calls that hung or killed a worker.
//!
//! A first accusation proves nothing: the call may have run on guessed state, or on a sick machine.
//! It only sends the call to trial, where it runs alone, on validated state, on another worker. The
//! call is set aside if that worker sees it offend too. A worker that was killed cannot tell by
//! whom, so it takes several such trials.
//!
//! Each accusation and each trial stops the cluster. So with several cases, a view begins with a
//! *respite*, in which nobody is tried. In a *storm* more bad calls are probably waiting in the input,
//! so during the respite the functions of the accused are *doubted*: their calls get `retry`, but
//! for a random share that doubles again and again. That blames nobody, and whatever the number of
//! bad calls, others commit before the next one runs.
//!
//! A worker that dies outside application code can accuse no call. That is left to the docket's
//! [`Strikes`], which start a storm too if they do not help.
//!
//! The docket is a function of the control log, and a view's rulings are those of the docket when
//! the view counted, so its members agree on them without talking. No answer depends on a ruling
//! being kept: what an epoch did with it is in that epoch's plan, and a lost one is made again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use epochwright_engine::{Caution, Epoch, FunctionId, RequestHash, Ruling, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::health::strikes::{Attempts, Strikes};
use crate::{View, ViewNumber};

/// How long a case stays open after its last accusation. Few epochs pass while a call holds the
/// cluster up, so this need only outlast the epochs that a rollback takes back.
const TERM: Epoch = 4096;
/// Each is about as long as the stop that it follows.
const RESPITE: Duration = Duration::from_millis(250);
const RESPITE_AFTER_HANG: Duration = Duration::from_secs(2);
/// A respite ends early after this many, which do not count against the cases that wait for a trial.
const RESPITE_EPOCHS: Epoch = 1024;
/// This many incidents make a storm. If they are in as many functions, every function is doubted.
const STORM: usize = 3;
/// A storm lasts until a trial, or until this many epochs have brought no accusation.
const ALARM: Epoch = 512;
/// At first, one call in two to the power of this is let through.
const LONGEST_ODDS: f64 = 20.0;
const KILLS_TO_CONVICT: u8 = 3;
/// More than the lines of a batch, and few enough for a cut.
const MOST_CASES: usize = 16_384;
const MAX_CONVICTED: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Offence {
    /// It ran or slept past the limit.
    Hung,
    /// It took more memory than the limit.
    Hoarded,
    /// It faulted, aborted or called `exit`.
    Crashed,
    /// The process vanished while it ran, which may have been anyone's doing.
    Killed,
}

/// One worker's word on how it ended. Anyone may append it, any number of times.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    pub request: RequestHash,
    pub function: Option<FunctionId>,
    pub offence: Offence,
    pub on_trial: bool,
    /// The worker's name, and the view that it was in.
    pub worker: String,
    pub view: ViewNumber,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docket {
    cases: BTreeMap<RequestHash, Case>,
    /// The closed cases that were proven, oldest first. A repeat starts to run before its ID is
    /// checked, so without a ruling each would kill a worker again.
    convicted: Vec<RequestHash>,
    /// Both are of the last accusation.
    alarm_until: Epoch,
    was_hang: bool,
    pub(crate) strikes: Strikes,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Case {
    /// Of the last accusation. Each view can bring one, so a repeat adds no weight.
    accuser: String,
    view: ViewNumber,
    function: Option<FunctionId>,
    was_killed: bool,
    kills_on_trial: u8,
    is_proven: bool,
    expires: Epoch,
}

/// One view's rulings.
#[derive(Clone, Debug, Default)]
pub struct Rulings {
    view: ViewNumber,
    /// The last one before the view.
    epoch: Epoch,
    /// Each with its last epoch.
    all: Vec<(RequestHash, Ruling, Epoch)>,
    respite: Duration,
    doubted: Vec<Option<FunctionId>>,
}

impl Docket {
    /// Says whether the accusation counts. `epoch` is that of the last cut.
    pub(crate) fn hear(&mut self, accusation: &Accusation, epoch: Epoch) -> bool {
        let Accusation { request, function, offence, on_trial, worker, view } = accusation;
        let earlier = self.cases.get(request).map(|case| case.view);
        if earlier.map_or(self.cases.len() >= MOST_CASES, |earlier| earlier >= *view) {
            return false;
        }
        let case = self.cases.entry(*request).or_default();
        if *on_trial && earlier.is_some() && !case.is_proven {
            case.kills_on_trial += u8::from(*offence == Offence::Killed);
            case.is_proven = *offence != Offence::Killed || case.kills_on_trial == KILLS_TO_CONVICT;
        }
        (case.accuser, case.view, case.expires) = (worker.clone(), *view, epoch + TERM);
        (case.function, case.was_killed) = (*function, *offence == Offence::Killed);
        for waiting in self.cases.values_mut().filter(|case| !case.is_proven) {
            waiting.expires = (waiting.expires + RESPITE_EPOCHS).min(epoch + TERM);
        }
        self.alarm_until = if *on_trial { 0 } else { epoch + ALARM };
        self.was_hang = *offence == Offence::Hung;
        self.strikes.explain(accusation);
        true
    }

    /// Strikes the requests of the attempts that are still open, unless a call is known to have
    /// ended the view, or the next one only adds members.
    pub(crate) fn end_view(&mut self, ended: &View, next: &View, open: Attempts) {
        let is_of_view = |case: &Case| case.view == ended.number;
        let is_certain = |case: &Case| !case.was_killed || case.kills_on_trial > 0;
        let is_explained = self.cases.values().any(|case| is_of_view(case) && is_certain(case))
            || next.members.len() > ended.members.len()
                && ended.members.iter().all(|member| next.members.contains(member));
        let requests =
            open.values().flat_map(|it| it.requests.iter().map(|id| (*id, it.requests.len())));
        let suspects = requests.filter(|(id, _)| !self.cases.get(id).is_some_and(is_of_view));
        self.strikes.end_view(ended.number, (!is_explained).then(|| suspects.collect()));
    }

    /// The cases that are still open at `epoch`.
    pub(crate) fn open_at(&self, epoch: Epoch) -> Self {
        let mut open = self.clone();
        let closed = open.cases.extract_if(.., |_, case| epoch > case.expires);
        open.convicted.extend(closed.filter(|(_, case)| case.is_proven).map(|(id, _)| id));
        open.convicted.drain(..open.convicted.len().saturating_sub(MAX_CONVICTED));
        open.strikes.expire();
        open
    }

    /// For a view that follows the cut of `epoch`.
    pub(crate) fn rulings(&self, view: &View, epoch: Epoch) -> Rulings {
        let ruling = |case: &Case| {
            // The last worker runs the serial lane anyway.
            let other = view.members.iter().rposition(|member| member.name != case.accuser);
            let trial = Ruling::Trial(other.unwrap_or(0) as WorkerIndex);
            if case.is_proven { Ruling::SetAside } else { trial }
        };
        let expires = |case: &Case| if case.is_proven { Epoch::MAX } else { case.expires };
        let open = self.cases.iter().map(|(id, case)| (*id, ruling(case), expires(case)));
        let closed = self.convicted.iter().map(|id| (*id, Ruling::SetAside, Epoch::MAX));
        let all = open.chain(closed).collect();
        let respite = match self.cases.len() {
            ..=1 if self.strikes.sheds() => RESPITE,
            ..=1 => Duration::ZERO,
            _ if self.was_hang => RESPITE_AFTER_HANG,
            _ => RESPITE,
        };
        let is_storm = self.incidents() >= STORM && epoch < self.alarm_until;
        let doubted = match is_storm {
            true => self.accused_functions(),
            false if self.strikes.sheds() => vec![None],
            false => Vec::new(),
        };
        Rulings { view: view.number, epoch, all, respite, doubted }
    }

    /// Workers that were killed in one view were probably killed together, and by none of their calls.
    fn incidents(&self) -> usize {
        let incident = |(id, case): (_, &Case)| (case.view, (!case.was_killed).then_some(id));
        BTreeSet::from_iter(self.cases.iter().map(incident)).len()
    }

    fn accused_functions(&self) -> Vec<Option<FunctionId>> {
        let functions = BTreeSet::from_iter(self.cases.values().map(|case| case.function));
        if functions.len() >= STORM { vec![None] } else { Vec::from_iter(functions) }
    }
}

impl Rulings {
    pub fn in_force(&self, epoch: Epoch) -> Vec<(RequestHash, Ruling)> {
        let current = self.all.iter().filter(|(.., expires)| epoch <= *expires);
        current.map(|&(request, ruling, _)| (request, ruling)).collect()
    }

    pub fn has_trials(&self) -> bool {
        self.all.iter().any(|(_, ruling, _)| matches!(ruling, Ruling::Trial(_)))
    }

    /// For a worker that has been running new epochs in this view for so long.
    pub fn caution(&self, epoch: Epoch, running_for: Duration) -> Caution {
        let epochs = epoch - self.epoch;
        if running_for >= self.respite || epochs >= RESPITE_EPOCHS {
            return Caution::default();
        }
        let by_time = running_for.div_duration_f64(self.respite);
        let passed = by_time.max(epochs as f64 / RESPITE_EPOCHS as f64);
        let odds = (LONGEST_ODDS * (1.0 - passed)) as u32;
        Caution { adjourns: true, doubted: self.doubted.clone(), odds, seed: self.view }
    }
}
