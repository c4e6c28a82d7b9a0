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
//! A worker that is far behind in either is evicted. One that loses a good part of its time, and whose
//! CPU probes confirm that, is only [relieved](crate::coordinator::relief) of its work.

use std::time::Duration;

use crate::coordinator::heartbeats::ClusterHealth;
use crate::coordinator::lateness::SEVERE;
use crate::tuning::TUNING;
use crate::{Heartbeat, Member};

/// The median member's measures.
pub(in crate::coordinator) struct Baseline<'a> {
    health: &'a ClusterHealth<'a>,
    lag: Option<Duration>,
    round_trip: Option<Duration>,
    slowdown: Option<f32>,
    pub(crate) lost_time: f32,
}

impl<'a> Baseline<'a> {
    pub(in crate::coordinator) fn of(health: &'a ClusterHealth<'a>) -> Self {
        let self_check = || health.heard.iter().map(|member| member.self_check);
        Self {
            health,
            lag: median(health.members.iter().map(|member| lag(health, member))),
            round_trip: median(self_check().map(|it| it.round_trip)),
            slowdown: median(self_check().map(|it| it.cpu_probe_slowdown)),
            lost_time: median(self_check().map(|it| Some(it.lost_time))).unwrap_or_default(),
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
        let factor = TUNING.detection.held_back;
        self.loses_time(member)
            && self.slowdown.is_some_and(|usual| {
                usual < factor && member.self_check.cpu_probe_slowdown > Some(usual * factor)
            })
    }

    /// The seconds that it loses for each second of work, if that stands out.
    pub(crate) fn lost_time_cost(&self, member: &Heartbeat) -> f32 {
        let lost = member.self_check.lost_time.min(1.0);
        if self.loses_time(member) { (lost - self.lost_time) / (1.0 - lost) } else { 0.0 }
    }

    /// The same by its CPU probes, if they show that its machine is the cause.
    pub(crate) fn probe_cost(&self, member: &Heartbeat) -> f32 {
        let probes = member.self_check.cpu_probe_slowdown.zip(self.slowdown);
        probes.filter(|_| self.is_held_back(member)).map_or(0.0, |(own, usual)| own / usual - 1.0)
    }

    /// The same, if its probes take over twice the usual time and it loses clearly more time than is usual. A
    /// process that is often stopped sees only a part of its loss, which need not be twice the usual one.
    ///
    /// While most probes are slow, they show no more than that it has not recovered.
    pub(crate) fn severe_probe_cost(&self, member: &Heartbeat) -> Option<f32> {
        let usual = self.slowdown?;
        let cost = member.self_check.cpu_probe_slowdown? / usual - 1.0;
        let loses_more = member.self_check.lost_time > TUNING.detection.lost_time + self.lost_time;
        (loses_more && cost > SEVERE).then_some(if usual < TUNING.detection.held_back {
            cost
        } else {
            SEVERE
        })
    }

    /// Whether at least half of a machine's members lose much time.
    pub(crate) fn is_crowded(&self, machine: &[&Member]) -> bool {
        let heard = machine.iter().filter_map(|it| self.health.heard_from(it));
        let losers = heard.filter(|it| it.self_check.lost_time > TUNING.detection.lost_time);
        2 * losers.count() >= machine.len()
    }

    /// Whether a relieved worker is at most half as far behind as would get it relieved again.
    pub(crate) fn has_recovered(&self, spare: &Heartbeat) -> bool {
        let limit = self.slowdown.unwrap_or(1.0) * TUNING.detection.held_back.midpoint(1.0);
        spare.self_check.cpu_probe_slowdown <= Some(limit)
    }

    /// Whether most of these members have CPU probes with which they would not be let back in.
    pub(crate) fn are_probes_slow(&self, machine: &[&Member]) -> bool {
        let heard = machine.iter().filter_map(|it| self.health.heard_from(it));
        2 * heard.filter(|it| !self.has_recovered(it)).count() > machine.len()
    }

    /// Whether most of a machine's members get clearly less CPU time than is usual. A host that wakes its
    /// guest late does not slow a probe, so lost time counts too, if too many lose it for work to explain.
    pub(crate) fn lacks_cpu(&self, machine: &[&Member]) -> bool {
        let limit = TUNING.detection.held_back * self.lost_time + TUNING.detection.late / 2.0;
        let heard = machine.iter().filter_map(|it| self.health.heard_from(it));
        let losers = heard.filter(|it| it.self_check.lost_time > limit).count();
        self.are_probes_slow(machine) || (losers > 2 && 2 * losers > machine.len())
    }

    /// Probes take CPU time from the calls, so they are run only when some member stands out.
    pub(super) fn wants_cpu_probes(&self) -> bool {
        let limit = self.slowdown.unwrap_or(1.0) * TUNING.detection.slowdown;
        let mut members = self.health.heard.iter();
        members.any(|it| {
            self.loses_time(it)
                || self.severe_probe_cost(it).is_some()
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
