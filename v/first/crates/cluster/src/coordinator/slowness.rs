//! Telling a slow worker from a busy one.
//!
//! How long a worker takes says nothing, since a hot key makes it long too. So both measures are of
//! work that is the same everywhere, and both are held against the other members, so that a cluster
//! that is slow all over keeps everyone.
//!
//! - Lag: how long it takes to answer a ping, on a thread that does little else. This finds a slow
//!   network, and a process that is stopped or throttled for most of the time.
//! - Sprint: its share of a processor while it spins briefly. Workers sprint only when one of them
//!   reports a starved engine. That report alone would not do, because a crowded machine's scheduler
//!   favours threads that sleep often, and so starves exactly the worker that has the hot key.

use std::time::Duration;

use super::roll::Standing;
use crate::liveness::LOW_SHARE;
use crate::{Heartbeat, Member, Vitals};

/// Lag counts if it is this much more than four times the others'.
const LAG_MARGIN: Duration = Duration::from_millis(20);
const LAG_FACTOR: u32 = 4;
/// A sprint counts if the others get this many times its share.
const SHARE_FACTOR: f32 = 3.0;

pub(super) fn may_be_starved(worker: &Heartbeat) -> bool {
    worker.vitals.starved || worker.vitals.sprint_share.is_some_and(|share| share < LOW_SHARE)
}

/// The members' measures, to compare a worker with.
pub(super) struct Pace<'a> {
    members: Vec<Measures<'a>>,
}

struct Measures<'a> {
    member: &'a Member,
    lag: Option<Duration>,
    /// Empty if it cannot be heard, as one that is stopped for long stretches often cannot.
    vitals: Vitals,
}

impl<'a> Pace<'a> {
    pub(super) fn of(standing: &Standing<'a>) -> Self {
        let members = standing.members.iter().map(|member| {
            let testimony =
                standing.heard.iter().filter_map(|witness| witness.testimony_on(member));
            let lag = median(testimony.filter_map(|testimony| testimony.round_trip));
            let vitals = standing.heard_from(member).map(|heartbeat| heartbeat.vitals);
            Measures { member, lag, vitals: vitals.unwrap_or_default() }
        });
        Self { members: members.collect() }
    }

    pub(super) fn slow_members(&self) -> impl Iterator<Item = &'a Member> {
        let slow = self.members.iter().filter(|own| self.lags(own) || self.is_starved(own));
        slow.map(|own| own.member)
    }

    /// A spare must do clearly better than what gets a member evicted, or it would come and go.
    pub(super) fn keeps_up(&self, spare: &Heartbeat) -> bool {
        let lag = median(spare.peers.iter().filter_map(|testimony| testimony.round_trip));
        let usual_lag = self.usual(&spare.member, |other| other.lag.max(other.vitals.round_trip));
        let usual_share = self.usual(&spare.member, |other| other.vitals.sprint_share);
        let enough = usual_share.map_or(LOW_SHARE, |usual| LOW_SHARE.min(usual / 2.0));
        !is_far_above(lag.map(|lag| 2 * lag), usual_lag)
            && spare.vitals.sprint_share.is_some_and(|share| share >= enough)
    }

    fn lags(&self, own: &Measures<'_>) -> bool {
        let stands_out = |measure: fn(&Measures<'_>) -> Option<Duration>| {
            is_far_above(measure(own), self.usual(own.member, measure))
        };
        // Two members see the same round trip. The way to the coordinators shows whose it is.
        own.lag > Some(LAG_MARGIN) && (stands_out(|m| m.lag) || stands_out(|m| m.vitals.round_trip))
    }

    fn is_starved(&self, own: &Measures<'_>) -> bool {
        own.vitals.sprint_share.filter(|_| own.vitals.starved).is_some_and(|share| {
            self.usual(own.member, |other| other.vitals.sprint_share) > Some(share * SHARE_FACTOR)
        })
    }

    /// Among the members other than `worker`.
    fn usual<T: Copy + PartialOrd>(
        &self,
        worker: &Member,
        measure: fn(&Measures<'_>) -> Option<T>,
    ) -> Option<T> {
        median(self.members.iter().filter(|other| other.member != worker).filter_map(measure))
    }
}

fn is_far_above(time: Option<Duration>, usual: Option<Duration>) -> bool {
    time.zip(usual).is_some_and(|(time, usual)| time > LAG_MARGIN + LAG_FACTOR * usual)
}

/// The lower one of two, so that a slow witness cannot accuse a healthy peer.
fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    values.get(values.len().checked_sub(1)? / 2).copied()
}
