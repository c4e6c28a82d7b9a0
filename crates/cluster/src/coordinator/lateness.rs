//! Counts the time that each member costs the others, and finds those that have cost more than a move would.
//!
//! Only what a move would save is counted. Where slowness wanders, steps would wait for the next slowest
//! instead, so the noise is deducted: what the usual member loses, and what steps have lately lost to members
//! that are now well, or out. A member is a severe case if it is worth a move however noisy the others are.
//!
//! Being late proves nothing, since the owner of a hot key is late too, and its heir would be next. So the
//! member must also be shown to lack CPU time, which its work cannot cause.

use std::collections::BTreeMap;
use std::time::Duration;

use super::detector::{Baseline, median};
use super::heartbeats::ClusterHealth;
use crate::Member;
use crate::tuning::TUNING;

/// The seconds that the views of a relief and of the return cost together.
const MOVE: f32 = 1.0;
/// A cost is the seconds lost for each second of work. Noise never excuses more than this one.
const MAX_NOISE: f32 = 0.85;
/// Noise excuses this many times its average, since its peaks pass before a move has paid.
const MARGIN: f32 = 4.0;
/// The cost of a member that runs for half of the time.
pub(super) const SEVERE: f32 = 1.0;
/// A greater cost counts as this one, so that a single pause is not worth a move.
const MAX_COST: f32 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Severity {
    Mild,
    Severe,
}

#[derive(Debug, Default)]
struct Account {
    cost: f32,
    /// As much of it as CPU probes show. While those are in doubt, it leaves the severe debt as it is.
    proven: f32,
    /// Its part in the moving average of the worst member's cost.
    part: f32,
    /// The seconds that it has cost beyond the present noise, and beyond `SEVERE`.
    debt: f32,
    severe_debt: f32,
}

#[derive(Debug, Default)]
pub(super) struct Lateness {
    /// By incarnation.
    accounts: BTreeMap<u64, Account>,
    updated: Duration,
    pub(super) wants_cpu_probes: bool,
}

impl Lateness {
    /// The members that are worth a move. The detector has found that the `held_back` ones lack CPU time.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'a>,
        held_back: &[&Member],
    ) -> Vec<(&'a Member, Severity)> {
        let tuning = &TUNING.detection;
        let (baseline, waits) = (Baseline::of(health), waits(health));
        let waited = |member: &Member| waits.get(&member.incarnation).copied().unwrap_or(0.0);
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).min(tuning.fresh);
        let charge = |debt: &mut f32, cost: f32| {
            *debt = (*debt + cost * elapsed.as_secs_f32()).clamp(0.0, MOVE);
        };

        self.accounts.values_mut().for_each(|it| (it.cost, it.proven) = (0.0, 0.0));
        for heard in &health.heard {
            let account = self.accounts.entry(heard.member.incarnation).or_default();
            account.proven = baseline.probe_cost(heard).min(MAX_COST);
            let seen = baseline.lost_time_cost(heard).max(waited(&heard.member));
            account.cost = seen.max(account.proven).min(MAX_COST);
            if let Some(cost) = baseline.severe_probe_cost(heard) {
                account.proven = cost.min(MAX_COST);
            }
        }
        let noise = (MARGIN * (baseline.lost_time + self.noise(elapsed)))
            .clamp(tuning.late / 2.0, MAX_NOISE);
        for account in self.accounts.values_mut() {
            charge(&mut account.debt, account.cost - noise);
            charge(&mut account.severe_debt, account.proven - SEVERE);
        }
        self.accounts.retain(|_, it| it.debt + it.severe_debt > 0.0 || it.part > f32::EPSILON);

        self.wants_cpu_probes = false;
        let mut found = Vec::new();
        for member in health.members {
            let Some(account) = self.accounts.get(&member.incarnation) else { continue };
            if account.severe_debt >= MOVE {
                found.push((member, Severity::Severe));
            } else if account.debt >= MOVE && held_back.contains(&member) {
                found.push((member, Severity::Mild));
            } else if account.debt >= MOVE && waited(member) > tuning.late {
                // Once in each calm period costs the members little.
                self.wants_cpu_probes = now.as_secs().is_multiple_of(tuning.calm.as_secs());
                let machine = health.machine_of(member);
                if baseline.lacks_cpu(&machine) {
                    found.extend(machine.into_iter().map(|it| (it, Severity::Mild)));
                }
            }
        }
        found
    }

    /// What steps have lately lost to members that now cost at most half as much as the worst.
    fn noise(&mut self, elapsed: Duration) -> f32 {
        let weight = elapsed.div_duration_f32(TUNING.detection.calm);
        self.accounts.values_mut().for_each(|it| it.part *= 1.0 - weight);
        let worst = self.accounts.values_mut().max_by(|a, b| a.cost.total_cmp(&b.cost));
        let Some(worst) = worst else { return 0.0 };
        worst.part += weight * worst.cost;
        let limit = worst.cost / 2.0;
        self.accounts.values().filter(|it| it.cost <= limit).map(|it| it.part).sum::<f32>()
    }
}

/// By a hub's incarnation, the share of their time for which the other hubs wait for it alone.
fn waits(health: &ClusterHealth<'_>) -> BTreeMap<u64, f32> {
    let mut reports = BTreeMap::<u64, Vec<f32>>::new();
    let loads = health.heard.iter().map(|it| &it.load).filter(|it| it.view == health.number);
    for (hub, share) in loads.flat_map(|load| &load.waits) {
        reports.entry(*hub).or_default().push(*share);
    }
    // One slow link is not the machine's fault.
    let reports = reports.into_iter().filter(|(_, shares)| shares.len() > 1);
    reports.filter_map(|(hub, shares)| Some((hub, median(shares.into_iter().map(Some))?))).collect()
}
