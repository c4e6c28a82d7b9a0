//! When a spare may join.
//!
//! It must reach every member, the log and the store, and keep up with the members. One that was
//! evicted must do so without a break for a while, which doubles each time it is evicted soon after
//! it returns. Evictions are read from the control log, so all coordinators count them alike.

use std::collections::BTreeMap;
use std::time::Duration;

use super::failure::SUSPICION;
use super::roll::Standing;
use super::slowness::Pace;
use crate::{Heartbeat, Member, View};

const FIRST_TERM: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 5;
/// An eviction this soon after an admission suggests that the admission was a mistake.
const RELAPSE: Duration = Duration::from_secs(10);
const FORGIVEN: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct Eviction {
    at: Duration,
    relapses: u32,
}

/// All by incarnation.
#[derive(Debug, Default)]
pub(super) struct Probation {
    admitted: BTreeMap<u64, Duration>,
    evictions: BTreeMap<u64, Eviction>,
    well_since: BTreeMap<u64, Duration>,
}

impl Probation {
    /// A view that is not news was read while catching up, so its time is unknown.
    pub(super) fn view_changed(&mut self, now: Duration, view: &View, is_news: bool) {
        let mut before = std::mem::take(&mut self.admitted);
        for Member { incarnation, .. } in &view.members {
            self.admitted.insert(*incarnation, before.remove(incarnation).unwrap_or(now));
        }
        self.evictions.retain(|_, eviction| now - eviction.at < FORGIVEN);
        for (incarnation, admitted) in before {
            let earlier = self.evictions.get(&incarnation);
            let earlier = earlier.filter(|_| is_news && now - admitted < RELAPSE);
            let relapses = earlier.map_or(0, |eviction| eviction.relapses + 1);
            self.evictions.insert(incarnation, Eviction { at: now, relapses });
        }
    }

    pub(super) fn was_evicted(&self, member: &Member) -> bool {
        self.evictions.contains_key(&member.incarnation)
    }

    /// Returns the spares that may join now.
    pub(super) fn examine<'a>(
        &mut self,
        now: Duration,
        standing: &Standing<'a>,
    ) -> Vec<&'a Member> {
        let before = std::mem::take(&mut self.well_since);
        if standing.spares.is_empty() {
            return Vec::new();
        }
        let pace = Pace::of(standing);
        let is_well = |spare: &Heartbeat| reaches_all(spare, standing) && pace.keeps_up(spare);
        let mut ready = Vec::new();
        for spare in standing.spares.iter().filter(|spare| is_well(spare)) {
            let incarnation = spare.member.incarnation;
            let since = before.get(&incarnation).copied().unwrap_or(now);
            self.well_since.insert(incarnation, since);
            let term = self.evictions.get(&incarnation).map_or(Duration::ZERO, |eviction| {
                FIRST_TERM * (1 << eviction.relapses.min(MOST_DOUBLINGS))
            });
            if now - since >= term {
                ready.push(&spare.member);
            }
        }
        ready
    }
}

fn reaches_all(spare: &Heartbeat, standing: &Standing<'_>) -> bool {
    standing.members.iter().all(|member| {
        spare.testimony_on(member).is_some_and(|testimony| {
            testimony.round_trip.is_some() && !testimony.refused && testimony.silence < SUSPICION
        })
    })
}
