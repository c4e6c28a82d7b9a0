//! The health checks that heartbeats can fail. `suspicion` decides how long a failure must last.
//!
//! No check relies only on what the coordinator itself hears, and none blames one member for a
//! problem that all members have.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Fault;
use super::heartbeats::ClusterHealth;
use super::slowness::Baseline;
use crate::tuning::TUNING;
use crate::{Activity, Heartbeat, Member, ProbeReport};

/// Tells one worker's loss of the store from the store's own trouble.
///
/// An overloaded store answers some workers and not others, and every new view adds to its load. So
/// does a store that is back from an outage, until it has taken the checkpoint that waited for it and
/// the large one that follows. A member that holds those up is left to `stalls`.
#[derive(Debug, Default)]
pub(super) struct StoreTrouble {
    late_checkpoints: u8,
}

impl StoreTrouble {
    pub(super) fn checkpoint_announced(&mut self) {
        self.late_checkpoints = self.late_checkpoints.saturating_sub(1);
    }

    fn is_shared(&mut self, health: &ClusterHealth<'_>) -> bool {
        let without = health.heard.iter().filter(|it| !it.self_check.reaches_store).count();
        let is_shared = without > (health.heard.len() / 16).max(2)
            || (without > 0 && !health.any_worker(|it| it.self_check.reaches_store));
        if is_shared {
            self.late_checkpoints = 2;
        }
        let is_saving = health.heard.iter().any(|it| it.condition.checkpoint.is_some());
        is_shared || (is_saving && self.late_checkpoints > 0)
    }
}

/// Returns since when each member, by its incarnation, has failed each check.
pub(super) fn run(
    now: Duration,
    health: &ClusterHealth<'_>,
    before: &BTreeMap<(u64, Fault), Duration>,
    store: &mut StoreTrouble,
) -> BTreeMap<(u64, Fault), Duration> {
    let mut failed = BTreeMap::new();
    let mut timed_by_probers = |member: &Member, fault, lasted| {
        failed.insert((member.incarnation, fault), now.saturating_sub(lasted));
    };
    let dead = dead(health);
    dead.iter().for_each(|member| timed_by_probers(member, Fault::Dead, Duration::ZERO));
    for member in health.members {
        silence(health, member).inspect(|it| timed_by_probers(member, Fault::Silent, *it));
    }
    for (member, lasted) in ends_of_broken_links(health, dead) {
        timed_by_probers(member, Fault::LostPeer, lasted);
    }

    let anyone_reaches_log = health.any_worker(|it| it.self_check.reaches_log);
    let mut fail = |members: Vec<&Member>, fault| {
        for member in members {
            // Evicting a member in mid-recovery only makes another start the same work again. But
            // without the log, a recovery may be for a view that is over.
            let not_before = match fault {
                Fault::LostLog if anyone_reaches_log => Duration::ZERO,
                Fault::LostLog => now + TUNING.detection.after_outage,
                _ => health.progressed(member),
            };
            let key = (member.incarnation, fault);
            failed.insert(key, not_before.max(*before.get(&key).unwrap_or(&now)));
        }
    };
    let failing = |passes: &dyn Fn(&Heartbeat) -> bool| {
        let anyone_passes = health.any_worker(passes);
        let failing = health.heard.iter().filter(|heard| anyone_passes && !passes(heard));
        Vec::from_iter(failing.map(|heard| &heard.member))
    };
    let baseline = Baseline::of(health);
    fail(health.members.iter().filter(|it| baseline.is_slow(it)).collect(), Fault::Slow);
    let fault = if store.is_shared(health) { Fault::ManyLostStore } else { Fault::LostStore };
    fail(failing(&|it| it.self_check.reaches_store), fault);
    let is_not_loading = |it: &Heartbeat| it.condition.activity != Activity::Loading;
    fail(failing(&|it| is_not_loading(it) || !it.self_check.reaches_store), Fault::StuckLoading);
    let behind = failing(&|it| it.self_check.reaches_log && it.condition.view == health.number);
    let without_log = if anyone_reaches_log { behind } else { health.members.iter().collect() };
    fail(without_log, Fault::LostLog);
    failed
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
    let audible = health.members.iter().filter(|other| health.unheard_for(other) < lasted);
    (2 * audible.count() >= health.members.len()).then_some(lasted)
}

/// The members to evict so that the rest all reach each other, each with its longest silence.
///
/// A ping needs both directions, so a one-way failure is simply a broken link. The end that the
/// coordinator cannot hear is evicted first. Next is one that no prober reaches, since gateways would
/// not reach it either. Then come the end with the most broken links, and the later one in the view.
fn ends_of_broken_links<'a>(
    health: &ClusterHealth<'a>,
    mut gone: Vec<&'a Member>,
) -> Vec<(&'a Member, Duration)> {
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
        let worst = (health.members.iter().filter(|member| of(member).next().is_some()))
            .max_by_key(|member| {
                (!health.is_heard(member), is_unreachable(member), of(member).count())
            });
        let Some(worst) = worst else { return ends };
        ends.extend(of(worst).map(|(_, silence)| (worst, *silence)).max());
        gone = vec![worst];
    }
}
