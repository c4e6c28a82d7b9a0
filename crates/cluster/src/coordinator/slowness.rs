//! Telling a slow worker from a busy one.
//!
//! How long a worker takes says nothing, since a hot key makes it long too. So both measures are of
//! work that is the same everywhere, and both are held against the median member, so that a cluster
//! that is slow all over keeps everyone.
//!
//! - Lag: how long it takes to answer a ping, on a thread that does little else. This finds a slow
//!   network, and a process that is stopped or throttled for most of the time.
//! - Sprint: its share of a CPU while it spins briefly, which it does when it seems starved. Seeming so
//!   is not enough, because a crowded machine's scheduler favours threads that sleep often, and so starves
//!   exactly the worker that has the hot key. A slow sprint makes the others sprint too.

use std::time::Duration;

use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{Heartbeat, Member};

/// The median member's measures.
pub(super) struct Baseline<'a> {
    health: &'a ClusterHealth<'a>,
    lag: Option<Duration>,
    round_trip: Option<Duration>,
    slowdown: Option<f32>,
}

impl<'a> Baseline<'a> {
    pub(super) fn of(health: &'a ClusterHealth<'a>) -> Self {
        let self_check = || health.heard.iter().map(|member| member.self_check);
        Self {
            health,
            lag: median(health.members.iter().map(|member| lag(health, member))),
            round_trip: median(self_check().map(|it| it.round_trip)),
            slowdown: median(self_check().map(|it| it.cpu_probe_slowdown)),
        }
    }

    pub(super) fn is_slow(&self, member: &Member) -> bool {
        let lag = lag(self.health, member);
        let own = self.health.heard_from(member).map(|it| it.self_check).unwrap_or_default();
        // Two members see the same lag. The way to the coordinators shows whose it is.
        is_far_above(lag, self.lag)
            || (is_far_above(own.round_trip, self.round_trip)
                && lag > Some(TUNING.detection.lag_margin))
            || (own.starved
                && own.cpu_probe_slowdown > self.slowdown.map(|it| it * TUNING.detection.slowdown))
    }

    /// A spare must do clearly better than what gets a member evicted, or it would come and go.
    pub(super) fn keeps_up(&self, spare: &Heartbeat) -> bool {
        let lag = median(spare.peers.iter().map(|report| report.round_trip));
        let limit = TUNING.detection.slowdown.max(2.0 * self.slowdown.unwrap_or_default());
        !is_far_above(lag.map(|lag| 2 * lag), self.lag.max(self.round_trip))
            && spare.self_check.cpu_probe_slowdown.is_some_and(|slowdown| slowdown <= limit)
    }
}

fn lag(health: &ClusterHealth<'_>, member: &Member) -> Option<Duration> {
    median(health.reports_on(member).map(|(_, report)| report.round_trip))
}

fn is_far_above(time: Option<Duration>, usual: Option<Duration>) -> bool {
    usual.is_some_and(|usual| {
        time > Some(TUNING.detection.lag_margin + TUNING.detection.lag_factor * usual)
    })
}

/// The lower one of two, so that a slow prober cannot accuse a healthy peer.
fn median<T: Copy + PartialOrd>(values: impl Iterator<Item = Option<T>>) -> Option<T> {
    let mut values: Vec<T> = values.flatten().collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    values.get(values.len().checked_sub(1)? / 2).copied()
}
