//! When a spare may join.
//!
//! It must reach every member that it watches, the log and the store, and keep up with the members.
//! One that was evicted must do so without a break for a while, which doubles each time it is
//! evicted soon after it returns. Evictions are read from the control log, so all coordinators count
//! them alike.
//!
//! Each change in who may join restarts every preload. So one that has passed need no longer keep
//! up, since its own preload may slow it, and one that drops out again waits ever longer too.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::failure::SUSPICION;
use super::roll::Standing;
use super::slowness::Pace;
use crate::watchlist::sample;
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
    /// Those that may join.
    passed: BTreeSet<u64>,
    /// When a spare last dropped out of those, and how often it has in this view.
    lapses: BTreeMap<u64, (Duration, u32)>,
}

impl Probation {
    /// A view that is not news was read while catching up, so its time is unknown.
    pub(super) fn view_changed(&mut self, now: Duration, view: &View, is_news: bool) {
        (self.passed, self.lapses) = Default::default();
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
        let passed = std::mem::take(&mut self.passed);
        let pace = LazyCell::new(|| Pace::of(standing));
        let mut ready = Vec::new();
        for spare in &standing.spares {
            let incarnation = spare.member.incarnation;
            let has_passed = passed.contains(&incarnation);
            if !reaches_all(spare, standing) || !(has_passed || pace.keeps_up(spare)) {
                continue;
            }
            let since = before.get(&incarnation).copied().unwrap_or(now);
            self.well_since.insert(incarnation, since);
            if now - since >= self.term(incarnation) {
                self.passed.insert(incarnation);
                ready.push(&spare.member);
            }
        }
        self.lapses.retain(|_, (at, _)| now - *at < FORGIVEN);
        for &incarnation in passed.difference(&self.passed) {
            let (at, lapses) = self.lapses.entry(incarnation).or_default();
            (*at, *lapses) = (now, *lapses + 1);
        }
        ready
    }

    fn term(&self, incarnation: u64) -> Duration {
        let relapses = self.evictions.get(&incarnation).map(|eviction| eviction.relapses);
        let lapses = self.lapses.get(&incarnation).map(|(_, lapses)| lapses - 1);
        let doublings = relapses.max(lapses);
        doublings.map_or(Duration::ZERO, |count| FIRST_TERM * (1 << count.min(MOST_DOUBLINGS)))
    }
}

fn reaches_all(spare: &Heartbeat, standing: &Standing<'_>) -> bool {
    let testimony = |member| spare.testimony_on(member);
    sample(standing.members, &spare.member).all(|member| testimony(member).is_some())
        && standing.members.iter().filter_map(testimony).all(|testimony| {
            testimony.round_trip.is_some() && !testimony.refused && testimony.silence < SUSPICION
        })
}
