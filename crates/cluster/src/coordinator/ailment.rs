//! Members that their peers can reach, and that still hold everyone up.
//!
//! A symptom counts only while some other worker is free of it, since an outage of the log or the
//! store is nobody's fault, and only once it has lasted: for longer, if others have had one lately
//! (`wariness`). Evicting a member in mid-recovery only makes another start the same work again, so
//! its symptoms begin anew whenever that work makes progress.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Fault;
use super::roll::Standing;
use super::slowness::Pace;
use super::wariness::Wariness;
use crate::{Activity, Heartbeat, Member, ViewNumber};

/// Workers find a new leader of the log, or another gateway of the store, at different times.
const LOG_GRACE: Duration = Duration::from_millis(1500);
/// After an outage of the whole log their clients have backed off, and come back further apart.
const STRAGGLER_GRACE: Duration = Duration::from_secs(5);
/// No checkpoint completes meanwhile, so all of this time will be replayed.
const STORE_GRACE: Duration = Duration::from_millis(1500);
/// An overloaded store answers some workers and not others, and every new view adds to its load.
const SHARED_STORE_GRACE: Duration = Duration::from_secs(30);
const SLOWNESS_GRACE: Duration = Duration::from_secs(3);
const LOADING_GRACE: Duration = Duration::from_secs(30);
/// A symptom is more than chance after two thirds of its grace, or after this long.
const NOTABLE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Symptom {
    incarnation: u64,
    fault: Fault,
    /// A new value of this or of `progress` makes it a new symptom.
    grace: Duration,
    progress: Option<(ViewNumber, u64)>,
}

#[derive(Debug, Default)]
pub(super) struct Ailments {
    since: BTreeMap<Symptom, Duration>,
    /// The incarnations that have been without the log ever since all were.
    stragglers: BTreeSet<u64>,
    pub(super) wariness: Wariness,
}

impl Ailments {
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        standing: &Standing<'a>,
    ) -> Vec<(&'a Member, Fault)> {
        let is_outage = !standing.any_worker(|worker| worker.vitals.reaches_log);
        let without_log = standing.heard.iter().filter(|heard| !has_log(heard, standing));
        self.stragglers = (without_log.map(|heard| heard.member.incarnation))
            .filter(|incarnation| is_outage || self.stragglers.contains(incarnation))
            .collect();

        let before = std::mem::take(&mut self.since);
        let mut lasting = Vec::new();
        for (member, fault, grace) in symptoms(standing) {
            let straggles =
                fault == Fault::CutFromLog && self.stragglers.contains(&member.incarnation);
            let grace = if straggles { STRAGGLER_GRACE } else { grace };
            // Without the log, its recovery may be for a view that is over.
            let heard = standing.heard_from(member).filter(|_| fault != Fault::CutFromLog);
            let progress = heard.and_then(recovery_progress);
            let symptom = Symptom { incarnation: member.incarnation, fault, grace, progress };
            let since = before.get(&symptom).copied().unwrap_or(now);
            self.since.insert(symptom, since);
            if now - since >= NOTABLE.min(grace * 2 / 3) {
                lasting.push((member, fault, now - since, grace));
            }
        }
        self.wariness.observe(lasting.iter().map(|(member, ..)| member.incarnation).collect());

        let mut ailing: Vec<(&Member, Fault)> = Vec::new();
        for (member, fault, lasted, grace) in lasting {
            if lasted >= self.wariness.stretch(grace, member.incarnation)
                && ailing.iter().all(|(other, _)| *other != member)
            {
                ailing.push((member, fault));
            }
        }
        ailing
    }
}

fn recovery_progress(worker: &Heartbeat) -> Option<(ViewNumber, u64)> {
    let is_recovering =
        matches!(worker.condition.activity, Activity::Loading | Activity::Replaying);
    is_recovering.then_some((worker.condition.view, worker.vitals.progress))
}

fn has_log(worker: &Heartbeat, standing: &Standing) -> bool {
    worker.vitals.reaches_log && worker.condition.view == standing.number
}

fn symptoms<'a>(standing: &Standing<'a>) -> Vec<(&'a Member, Fault, Duration)> {
    let has_store = |w: &Heartbeat| w.vitals.reaches_store;
    let is_not_loading = |w: &Heartbeat| w.condition.activity != Activity::Loading || !has_store(w);
    let mut symptoms = Vec::new();
    let mut check = |is_well: &dyn Fn(&Heartbeat) -> bool, fault, grace| {
        if standing.any_worker(is_well) {
            let unwell = standing.heard.iter().filter(|heard| !is_well(heard));
            symptoms.extend(unwell.map(|heard| (&heard.member, fault, grace)));
        }
    };
    check(&|worker| has_log(worker, standing), Fault::CutFromLog, LOG_GRACE);
    let without_store = standing.heard.iter().filter(|heard| !has_store(heard)).count();
    let is_shared = without_store > (standing.heard.len() / 16).max(2);
    check(
        &has_store,
        Fault::CutFromStore,
        if is_shared { SHARED_STORE_GRACE } else { STORE_GRACE },
    );
    check(&is_not_loading, Fault::StuckLoading, LOADING_GRACE);
    let pace = Pace::of(standing);
    symptoms.extend(pace.slow_members().map(|member| (member, Fault::Slow, SLOWNESS_GRACE)));
    symptoms
}
