//! The cases against calls that hung or killed a worker.
//!
//! A first accusation proves nothing: the call may have run on guessed state, or on a sick machine.
//! It only sends the call to trial, where it runs alone, on validated state, on another worker. The
//! call is set aside if that worker sees it offend too. A worker that was killed cannot tell by
//! whom, so it takes several such trials.
//!
//! The docket is a function of the control log, and a view's rulings are those of the docket when
//! the view counted, so its members agree on them without talking. No answer depends on a ruling
//! being kept: what an epoch did with it is in that epoch's plan, and a lost one is made again.

use std::collections::BTreeMap;

use epochwright_engine::{Epoch, RequestHash, Ruling, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::{View, ViewNumber};

/// How long a case stays open after its last accusation. Few epochs pass while a call holds the
/// cluster up, so this need only outlast the epochs that a rollback takes back.
const TERM: Epoch = 4096;
/// Each trial may stop the cluster again. So if there are several, a view first gives this many
/// epochs to everyone else.
const RESPITE: Epoch = 16;
const KILLS_TO_CONVICT: u8 = 3;
/// More than the lines of a batch, and few enough for a cut.
const MOST_CASES: usize = 16_384;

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
    pub offence: Offence,
    pub on_trial: bool,
    /// The worker's name, and the view that it was in.
    pub worker: String,
    pub view: ViewNumber,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docket(BTreeMap<RequestHash, Case>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Case {
    /// Of the last accusation. Each view can bring one, so a repeat adds no weight.
    accuser: String,
    view: ViewNumber,
    kills_on_trial: u8,
    is_proven: bool,
    expires: Epoch,
}

/// One view's rulings.
#[derive(Clone, Debug, Default)]
pub struct Rulings {
    /// Each with its last epoch.
    all: Vec<(RequestHash, Ruling, Epoch)>,
    first_trial: Epoch,
}

impl Docket {
    /// Says whether the accusation counts. `epoch` is that of the last cut.
    pub(crate) fn hear(&mut self, accusation: &Accusation, epoch: Epoch) -> bool {
        let Accusation { request, offence, on_trial, worker, view } = accusation;
        let earlier = self.0.get(request).map(|case| case.view);
        if earlier.map_or(self.0.len() >= MOST_CASES, |earlier| earlier >= *view) {
            return false;
        }
        let case = self.0.entry(*request).or_default();
        if *on_trial && earlier.is_some() && !case.is_proven {
            case.kills_on_trial += u8::from(*offence == Offence::Killed);
            case.is_proven = *offence != Offence::Killed || case.kills_on_trial == KILLS_TO_CONVICT;
        }
        (case.accuser, case.view, case.expires) = (worker.clone(), *view, epoch + TERM);
        true
    }

    /// The cases that are still open at `epoch`.
    pub(crate) fn open_at(&self, epoch: Epoch) -> Self {
        let mut open = self.clone();
        open.0.retain(|_, case| epoch <= case.expires);
        open
    }

    /// For a view that follows the cut of `epoch`.
    pub(crate) fn rulings(&self, view: &View, epoch: Epoch) -> Rulings {
        let ruling = |case: &Case| {
            // The last worker runs the serial phase anyway.
            let other = view.members.iter().rposition(|member| member.name != case.accuser);
            let trial = Ruling::Trial(other.unwrap_or(0) as WorkerIndex);
            if case.is_proven { Ruling::SetAside } else { trial }
        };
        let all = self.0.iter().map(|(id, case)| (*id, ruling(case), case.expires)).collect();
        let trials = self.0.values().filter(|case| !case.is_proven).count();
        Rulings { all, first_trial: epoch + 1 + if trials > 1 { RESPITE } else { 0 } }
    }
}

impl Rulings {
    pub fn in_force(&self, epoch: Epoch) -> Vec<(RequestHash, Ruling)> {
        let current = self.all.iter().filter(|(.., expires)| epoch <= *expires);
        let rulings = current.map(|&(request, ruling, _)| match ruling {
            Ruling::Trial(_) if epoch < self.first_trial => (request, Ruling::Adjourned),
            _ => (request, ruling),
        });
        rulings.collect()
    }
}
