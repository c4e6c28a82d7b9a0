//! Counts for how long, and by how much, each member has been too late.
//!
//! A handover delays many calls, and most spells of noise end within a second. So a late owner stays until it has cost
//! about what a handover would. One that has been silent for as long as a handover takes owes that at once.
//! Pings understate the cost under load, so it also owes the time by which the epochs overrun.

use std::collections::BTreeMap;
use std::time::Duration;

use super::echoes::Lateness;
use crate::Member;
use crate::tuning::TUNING;

/// A handover is worth so many seconds of being twice too late, and so many usual round trips more.
const SECONDS: f32 = 0.05;
const ROUND_TRIPS: f32 = 100.0;
/// Its pause takes those seconds, and so many usual round trips.
const PAUSE_ROUND_TRIPS: f32 = 10.0;

#[derive(Debug, Default)]
pub(super) struct Debts {
    /// By incarnation, in handovers.
    debts: BTreeMap<u64, f32>,
    updated: Duration,
}

impl Debts {
    /// A member is too late if its round trips exceed `limit`. Those that stand by are charged too, since a new home view
    /// makes them owners. `overrun` is the part of the epochs' time that prompt owners would not need.
    pub(super) fn charge(
        &mut self,
        now: Duration,
        members: &[Member],
        lateness: &[Lateness],
        [limit, usual, overrun]: [f32; 3],
    ) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        let elapsed = elapsed.min(TUNING.detection.stall).as_secs_f32();
        let weight = elapsed / (SECONDS + ROUND_TRIPS * usual);
        let lost = elapsed * overrun / (SECONDS + PAUSE_ROUND_TRIPS * usual);
        let debts = members.iter().zip(lateness).map(|(member, lateness)| {
            let debt = self.debts.get(&member.incarnation).copied().unwrap_or(0.0);
            let debt = if lateness.has_stopped(usual) { 2.0 } else { debt };
            let debt = if lateness.last > limit { debt + lost } else { debt };
            (member.incarnation, (debt + weight * (lateness.last / limit - 1.0)).clamp(0.0, 2.0))
        });
        self.debts = debts.collect();
    }

    pub(super) fn is_due(&self, member: &Member) -> bool {
        self.debts.get(&member.incarnation) >= Some(&1.0)
    }
}
