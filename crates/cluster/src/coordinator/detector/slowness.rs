//! Distinguishes a slow worker from a busy one.
//!
//! The time that a worker takes for a step proves nothing, since a hot key makes it long too. So
//! both measures use work that is the same on every worker. Both are compared with the median
//! member, so a cluster that is slow everywhere evicts nobody.
//!
//! - Lag is the time to answer a ping, on a thread that does little else. It finds a slow network,
//!   and a process that is stopped or throttled for most of the time.
//! - A CPU probe measures a worker's share of a CPU during a short busy loop. A worker runs one
//!   when it appears starved. Appearing starved is not enough: the scheduler of a crowded machine
//!   favours threads that sleep often, and so starves exactly the worker with the hot key. A slow
//!   probe makes the other workers run one too.
//!
//! A worker that is far behind in either is evicted, unless others have its partitions. One that loses a good part of
//! its time, and whose CPU probes confirm that, never is. Both are [laggards](crate::coordinator::laggards).

use std::time::Duration;

use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{Heartbeat, Member};

/// The median member's measures.
pub(in crate::coordinator) struct Baseline<'a> {
    health: &'a ClusterHealth<'a>,
    lag: Option<Duration>,
    round_trip: Option<Duration>,
    slowdown: Option<f32>,
    /// That of the owners, since the others have little to lose.
    lost_time: f32,
}

impl<'a> Baseline<'a> {
    pub(in crate::coordinator) fn of(health: &'a ClusterHealth<'a>) -> Self {
        let self_check = || health.heard.iter().map(|member| member.self_check);
        let owners = health.heard.iter().filter(|it| health.is_in_steps(&it.member));
        Self {
            health,
            lag: median(health.members.iter().map(|member| lag(health, member))),
            round_trip: median(self_check().map(|it| it.round_trip)),
            slowdown: median(self_check().map(|it| it.cpu_probe_slowdown)),
            lost_time: median(owners.map(|it| Some(it.self_check.lost_time))).unwrap_or_default(),
        }
    }

    pub(super) fn is_slow(&self, member: &Member) -> bool {
        let lag = lag(self.health, member);
        let own = self.health.heard_from(member).map(|it| it.self_check).unwrap_or_default();
        // Both ends of a link see the same lag. The round trip to the coordinators shows which end
        // causes it.
        is_far_above(lag, self.lag)
            || (is_far_above(own.round_trip, self.round_trip)
                && lag > Some(TUNING.detection.lag_margin))
            || (own.starved
                && own.cpu_probe_slowdown > self.slowdown.map(|it| it * TUNING.detection.slowdown))
    }

    /// Whether its machine makes it late, while most members get a CPU when they need one.
    pub(super) fn is_held_back(&self, member: &Heartbeat) -> bool {
        self.slowdown.is_some_and(|usual| usual < TUNING.detection.held_back)
            && (self.seems_stopped(member)
                || (self.loses_time(member)
                    && self.slowdown_of(&member.member) > TUNING.detection.held_back))
    }

    /// A process that is often stopped sees only a part of its loss, which need not be twice the usual one.
    fn seems_stopped(&self, member: &Heartbeat) -> bool {
        member.self_check.lost_time > TUNING.detection.lost_time + self.lost_time
            && self.slowdown_of(&member.member) > 2.0
    }

    /// How many times longer than the usual one its last CPU probe took.
    pub(crate) fn slowdown_of(&self, member: &Member) -> f32 {
        let own = self.health.heard_from(member).and_then(|it| it.self_check.cpu_probe_slowdown);
        own.zip(self.slowdown).map_or(1.0, |(own, usual)| own / usual)
    }

    /// Whether a laggard is at most half as far behind as would make it one.
    pub(crate) fn has_recovered(&self, member: &Member) -> bool {
        self.slowdown_of(member) <= TUNING.detection.held_back.midpoint(1.0)
    }

    /// Whether at least half of a machine's members lose much time, or most have slow probes.
    pub(crate) fn is_crowded(&self, machine: &[&Member]) -> bool {
        let heard = machine.iter().filter_map(|it| self.health.heard_from(it));
        let losers = heard.filter(|it| it.self_check.lost_time > TUNING.detection.lost_time);
        let slow = machine.iter().filter(|it| !self.has_recovered(it));
        2 * losers.count() >= machine.len() || 2 * slow.count() > machine.len()
    }

    /// Probes take CPU time from the calls, so they are run only when some member stands out.
    pub(super) fn wants_cpu_probes(&self) -> bool {
        let limit = self.slowdown.unwrap_or(1.0) * TUNING.detection.slowdown;
        let mut members = self.health.heard.iter();
        members.any(|it| {
            self.loses_time(it)
                || self.seems_stopped(it)
                || it.self_check.cpu_probe_slowdown > Some(limit)
        })
    }

    fn loses_time(&self, member: &Heartbeat) -> bool {
        member.self_check.lost_time > TUNING.detection.lost_time + 2.0 * self.lost_time
    }

    /// A spare must do clearly better than the eviction threshold, or it would join and be evicted
    /// repeatedly.
    pub(crate) fn keeps_up(&self, spare: &Heartbeat) -> bool {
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

/// Takes the lower of two middle values, so that a slow prober cannot make a healthy peer look
/// slow.
pub(in crate::coordinator) fn median<T: Copy + PartialOrd>(
    values: impl Iterator<Item = Option<T>>,
) -> Option<T> {
    let mut values: Vec<T> = values.flatten().collect();
    values.sort_by(|a, b| a.partial_cmp(b).unwrap_or(std::cmp::Ordering::Equal));
    values.get(values.len().checked_sub(1)? / 2).copied()
}
