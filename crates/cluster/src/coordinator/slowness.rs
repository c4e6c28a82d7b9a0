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

use super::Fault;
use super::roll::Standing;
use crate::Heartbeat;
use crate::liveness::LOW_SHARE;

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
    members: Vec<(&'a Heartbeat, Option<Duration>)>,
}

impl<'a> Pace<'a> {
    pub(super) fn of(standing: &Standing<'a>) -> Self {
        let members = standing.heard.iter().map(|member| {
            let testimony = standing.heard.iter().filter_map(|w| w.testimony_on(&member.member));
            (*member, median(testimony.filter_map(|testimony| testimony.round_trip)))
        });
        Self { members: members.collect() }
    }

    pub(super) fn slow_members(&self) -> impl Iterator<Item = (&'a Heartbeat, Fault)> {
        self.members.iter().filter_map(|&(member, lag)| {
            let share = member.vitals.sprint_share.filter(|_| member.vitals.starved);
            let usual_share =
                median(self.others(member).filter_map(|(o, _)| o.vitals.sprint_share));
            if share.zip(usual_share).is_some_and(|(share, usual)| share * SHARE_FACTOR < usual) {
                return Some((member, Fault::SlowProcessor));
            }
            let lag = lag.filter(|lag| *lag > LAG_MARGIN)?;
            // Two members see the same round trip. The way to the coordinators shows whose it is.
            let is_slow = is_far_above(Some(lag), self.usual_lag(member))
                || is_far_above(member.vitals.round_trip, self.usual_round_trip(member));
            is_slow.then_some((member, Fault::SlowNetwork))
        })
    }

    /// A spare must do clearly better than what gets a member evicted, or it would come and go.
    pub(super) fn keeps_up(&self, spare: &Heartbeat) -> bool {
        let lag = median(spare.peers.iter().filter_map(|testimony| testimony.round_trip));
        let usual_lag = self.usual_lag(spare).max(self.usual_round_trip(spare));
        let usual_share = median(self.others(spare).filter_map(|(o, _)| o.vitals.sprint_share));
        let enough = usual_share.map_or(LOW_SHARE, |usual| LOW_SHARE.min(usual / 2.0));
        !is_far_above(lag.map(|lag| 2 * lag), usual_lag)
            && spare.vitals.sprint_share.is_some_and(|share| share >= enough)
    }

    fn others(&self, worker: &Heartbeat) -> impl Iterator<Item = (&Heartbeat, Option<Duration>)> {
        let incarnation = worker.member.incarnation;
        self.members.iter().copied().filter(move |(o, _)| o.member.incarnation != incarnation)
    }

    fn usual_lag(&self, worker: &Heartbeat) -> Option<Duration> {
        median(self.others(worker).filter_map(|(_, lag)| lag))
    }

    fn usual_round_trip(&self, worker: &Heartbeat) -> Option<Duration> {
        median(self.others(worker).filter_map(|(other, _)| other.vitals.round_trip))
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
