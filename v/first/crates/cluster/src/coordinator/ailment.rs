//! Members that their peers can reach, and that still hold everyone up.
//!
//! A symptom counts only while some other worker is free of it, since an outage of the log or the
//! store is nobody's fault, and only once it has lasted.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Fault;
use super::roll::Standing;
use super::slowness::Pace;
use crate::{Activity, Heartbeat, Member, ViewNumber};

/// Workers find a new leader of the log, or another gateway of the store, at different times.
const LOG_GRACE: Duration = Duration::from_millis(1500);
const STORE_GRACE: Duration = Duration::from_secs(3);
const SLOWNESS_GRACE: Duration = Duration::from_secs(3);
const LOADING_GRACE: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Symptom {
    incarnation: u64,
    fault: Fault,
    /// A new value makes it a new symptom.
    progress: Option<(ViewNumber, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Ailments {
    since: BTreeMap<Symptom, Duration>,
}

impl Ailments {
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        standing: &Standing<'a>,
    ) -> Vec<(&'a Member, Fault)> {
        let before = std::mem::take(&mut self.since);
        let mut ailing: Vec<(&Member, Fault)> = Vec::new();
        for (member, fault, grace) in symptoms(standing) {
            let progress = standing.heard_from(member).filter(|_| fault == Fault::StuckLoading);
            let progress = progress.map(|heard| (heard.condition.view, heard.condition.loaded));
            let symptom = Symptom { incarnation: member.incarnation, fault, progress };
            let since = before.get(&symptom).copied().unwrap_or(now);
            self.since.insert(symptom, since);
            if now - since >= grace && ailing.iter().all(|(other, _)| *other != member) {
                ailing.push((member, fault));
            }
        }
        ailing
    }
}

fn symptoms<'a>(standing: &Standing<'a>) -> Vec<(&'a Member, Fault, Duration)> {
    let has_log = |w: &Heartbeat| w.vitals.reaches_log && w.condition.view == standing.number;
    let has_store = |w: &Heartbeat| w.vitals.reaches_store;
    let is_not_loading = |w: &Heartbeat| w.condition.activity != Activity::Loading || !has_store(w);
    let mut symptoms = Vec::new();
    let mut check = |is_well: &dyn Fn(&Heartbeat) -> bool, fault, grace| {
        if standing.any_worker(is_well) {
            let unwell = standing.heard.iter().filter(|heard| !is_well(heard));
            symptoms.extend(unwell.map(|heard| (&heard.member, fault, grace)));
        }
    };
    check(&has_log, Fault::CutFromLog, LOG_GRACE);
    check(&has_store, Fault::CutFromStore, STORE_GRACE);
    check(&is_not_loading, Fault::StuckLoading, LOADING_GRACE);
    let pace = Pace::of(standing);
    symptoms.extend(pace.slow_members().map(|member| (member, Fault::Slow, SLOWNESS_GRACE)));
    symptoms
}
