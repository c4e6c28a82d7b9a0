//! Counts for how long, and by how much, each member has been too late.
//!
//! A handover delays many calls. So a late owner stays until it has cost about as much time as one takes. It owes the
//! time by which the epochs overrun, as far as its pings explain that, and all the time for which it is silent.
//! Lateness that no epoch shows counts far less, since most spells of noise end within a second.

use std::collections::BTreeMap;
use std::time::Duration;

use super::choice::{FACTOR, MARGIN, tolerated};
use super::demand::Demand;
use super::echoes::{Lateness, pause};
use crate::Member;
use crate::tuning::TUNING;

/// A handover is worth so many seconds of being twice too late, and so many usual round trips more.
const SECONDS: f32 = 0.05;
const ROUND_TRIPS: f32 = 100.0;

#[derive(Debug, Default)]
pub(super) struct Debts {
    /// By incarnation, in handovers.
    debts: BTreeMap<u64, f32>,
    updated: Duration,
}

impl Debts {
    /// Takes each member with its lateness and that of its heirs. Those that stand by are charged too, since a new home
    /// view can make them owners.
    pub(super) fn charge<'a>(
        &mut self,
        now: Duration,
        members: impl Iterator<Item = (&'a Member, &'a Lateness, f32)>,
        usual: f32,
        demand: &Demand,
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let elapsed = elapsed.min(TUNING.detection.stall).as_secs_f32();
        let weight = elapsed / (SECONDS + ROUND_TRIPS * usual);
        let debts = members.map(|(member, lateness, heirs)| {
            let debt = self.debts.get(&member.incarnation).copied().unwrap_or(0.0);
            let debt = if lateness.has_stopped(usual) { 2.0 } else { debt };
            let (limit, latest) = (FACTOR * heirs + MARGIN, lateness.sudden.max(lateness.last));
            let lost = demand.overrun(now, usual, latest - tolerated(heirs));
            let more = elapsed * lost / pause(usual) + weight * (lateness.last / limit - 1.0);
            (member.incarnation, (debt + more).clamp(0.0, 2.0))
        });
        self.debts = debts.collect();
    }

    pub(super) fn is_due(&self, member: &Member) -> bool {
        self.debts.get(&member.incarnation) >= Some(&1.0)
    }
}
