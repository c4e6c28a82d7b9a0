//! The symptoms that pings and probes show. They are found quickly, and on spares too.
//!
//! None relies only on what the coordinator itself hears. Nor is one zone quickly believed against another.

use std::time::Duration;

use super::slowness::Baseline;
use super::symptom::{Evidence, Fault, Finding};
use crate::coordinator::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{Member, ProbeReport};

pub(super) fn examine<'a>(
    now: Duration,
    health: &ClusterHealth<'a>,
    baseline: &Baseline<'_>,
) -> Vec<Finding<'a>> {
    let dead = dead(health);
    let mut found =
        Vec::from_iter(dead.iter().map(|it| Finding::new(it, Fault::Dead, Evidence::Refusal)));
    let silent = |member, evidence, lasted| Finding {
        began: Some(now.saturating_sub(lasted)),
        ..Finding::new(member, Fault::Silent, evidence)
    };
    for (member, evidence, lasted) in ends_of_broken_links(health, dead) {
        found.push(silent(member, evidence, lasted));
    }
    // Evicting a member in mid-recovery only makes another start the same work again.
    let failed = |member, fault, evidence| {
        Finding::new(member, fault, evidence).not_before(health.progressed(member))
    };
    for member in health.members {
        found.extend(silence(health, member).map(|it| silent(member, Evidence::Silence, it)));
        if baseline.is_slow(member) {
            found.push(failed(member, Fault::Slow, Evidence::Probe));
        }
    }
    for &heard in &health.heard {
        if !heard.self_check.reaches_store {
            let fault = heard.recovery().map_or(Fault::STORE_WRITES, |_| Fault::STORE_READS);
            found.push(failed(&heard.member, fault, Evidence::Probe));
        }
        // Without the log, a recovery may be for a view that is over, so its progress is no excuse.
        if !heard.self_check.reaches_log || heard.condition.view != health.number {
            found.push(Finding::new(&heard.member, Fault::LOG, Evidence::Probe));
        }
    }
    found
}

/// The members whose peers' connections were refused. In a large view, all of a member's probers
/// may have died with it.
fn dead<'a>(health: &ClusterHealth<'a>) -> Vec<&'a Member> {
    let is_refused = |member| health.reports_on(member).any(|(_, report)| report.refused);
    let unheard = || health.members.iter().filter(|member| !health.is_heard(member));
    let has_died_unseen =
        |member| health.has_hung_up(member) && health.reports_on(member).next().is_none();
    let anyone_died = unheard().any(is_refused);
    unheard().filter(|it| is_refused(it) || (anyone_died && has_died_unseen(it))).collect()
}

/// Whether the `peers` that have lost a member are all in one other zone, although the view has a third.
///
/// While a zone is being cut off, that holds for every healthy member. Its own members soon lose two zones.
fn is_disputed<'a>(
    health: &ClusterHealth<'_>,
    member: &Member,
    mut peers: impl Iterator<Item = &'a Member>,
) -> bool {
    peers.next().is_some_and(|first| {
        first.zone != member.zone
            && peers.all(|peer| peer.zone == first.zone)
            && health.members.iter().any(|it| it.zone != member.zone && it.zone != first.zone)
    })
}

/// For how long no process has heard from a running member.
///
/// One lost packet silences a connection for up to 200 ms, so two probers must have gone unanswered. A
/// prober that is itself silent may have heard the member more recently. A coordinator that hears
/// less than half of the view may itself be the one that is disconnected.
fn silence(health: &ClusterHealth<'_>, member: &Member) -> Option<Duration> {
    let mut lasted = health.running_but_unheard_for(member)?;
    let mut silences = Vec::new();
    for (prober, report) in health.reports_on(member).filter(|it| it.1.round_trip.is_some()) {
        lasted = lasted.min(report.silence + health.unheard_for(prober));
        silences.push(report.silence);
    }
    silences.sort_unstable();
    let lasted =
        lasted.min(*silences.iter().nth_back(1).filter(|it| **it >= TUNING.detection.stall)?);
    let unanswered = health.reports_on(member).filter(|it| it.1.silence >= TUNING.detection.stall);
    if is_disputed(health, member, unanswered.map(|(prober, _)| prober)) {
        return None;
    }
    let audible = health.members.iter().filter(|other| health.unheard_for(other) < lasted);
    (2 * audible.count() >= health.members.len()).then_some(lasted)
}

/// The members to evict so that the rest all reach each other, each with its longest silence.
///
/// A ping needs both directions, so a one-way failure is simply a broken link. The end that the
/// coordinator cannot hear is evicted first. Next is one that no prober reaches, since gateways would
/// not reach it either. Then come an end that is not [disputed](is_disputed), the end with the most
/// broken links, and the later one in the view.
fn ends_of_broken_links<'a>(
    health: &ClusterHealth<'a>,
    mut gone: Vec<&'a Member>,
) -> Vec<(&'a Member, Evidence, Duration)> {
    let mut links = Vec::new();
    for member in health.members {
        // One network failure silences many links, whose timers expire one by one. Waiting for each
        // could blame the wrong end of the first.
        let broken =
            health.reports_on(member).filter(|it| it.1.silence >= TUNING.detection.broken_link / 2);
        links.extend(broken.map(|(prober, report)| ([prober, member], report.silence)));
    }
    let is_unreachable = |member: &Member| {
        let is_broken = |it: &ProbeReport| it.silence >= TUNING.detection.broken_link / 2;
        let mut reports = health.reports_on(member).peekable();
        reports.peek().is_some() && reports.all(|(_, report)| is_broken(report))
    };
    let mut ends = Vec::new();
    loop {
        links.retain(|(ends, _)| !gone.iter().any(|member| ends.contains(member)));
        let of = |member| links.iter().filter(move |(ends, _)| ends.contains(&member));
        let is_disputed = |member| {
            let peers = of(member).flat_map(|(ends, _)| *ends).filter(|end| *end != member);
            is_disputed(health, member, peers)
        };
        let worst = (health.members.iter().filter(|member| of(member).next().is_some()))
            .max_by_key(|member| {
                (
                    !health.is_heard(member),
                    is_unreachable(member),
                    !is_disputed(member),
                    of(member).count(),
                )
            });
        let Some(worst) = worst else { return ends };
        let evidence =
            if is_disputed(worst) { Evidence::DisputedLink } else { Evidence::BrokenLink };
        ends.extend(of(worst).map(|(_, silence)| (worst, evidence, *silence)).max());
        gone = vec![worst];
    }
}
