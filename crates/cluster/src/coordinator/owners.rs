//! Chooses which members own the partitions, among those that have copies of them.
//!
//! Every step waits for every owner. So the rule is: **hand over if the latest owner is clearly later than the
//! latest of the best choice would be.** That choice leaves machines out, from the latest on, for as long as
//! each partition keeps a holder and the others can carry the load. A machine that has stopped is simply very late.
//!
//! Machines that are not late are left out too, since any owner may be the next to turn slow. For that the others
//! must be able to carry twice the recent peak. The owners widen when they get busy, and every member owns its
//! share again once nobody has been late for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_engine::WorkerIndex;

use super::detector::median;
use super::echoes::{Echoes, Lateness};
use super::heartbeats::ClusterHealth;
use super::{Proposal, Reason};
use crate::tuning::TUNING;
use crate::{Activity, ControlLog, ControlRecord, Handover, Member, View};

/// One round trip is clearly longer than another if it exceeds this many times that, and `MARGIN` seconds more.
const FACTOR: f32 = 2.0;

#[derive(Debug, Default)]
pub(super) struct Owners {
    echoes: Echoes,
    /// When some member was last clearly later than the usual one, or the view changed.
    troubled: Duration,
    /// The most that the owners have lately been busy, in workers, and when that was brought up to date.
    peak: (f32, Duration),
    /// Until then, its last proposal may be on its way.
    quiet_until: Duration,
    pub(super) chosen_at: Duration,
    logged: Duration,
}

impl Owners {
    pub(super) fn view_changed(&mut self, now: Duration) {
        (self.troubled, self.quiet_until) = (now, now);
    }

    pub(super) fn examine(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        log: &ControlLog,
        has_plan: bool,
        may_propose: bool,
    ) -> Option<Proposal> {
        let (home, newest) = health.view.zip(health.newest)?;
        let lateness = self.echoes.examine(now, health)?;
        let busy = log.last_cut()?.busy_permille as f32 / 1000.0;
        let kept =
            TUNING.detection.calm.div_duration_f32(TUNING.detection.calm + now - self.peak.1);
        self.peak = (busy.max(self.peak.0 * kept), now);
        let usual = median(lateness.iter().map(|it| Some(it.machine)))?;
        let is_anyone_late = lateness.iter().any(|it| is_clearly_later(it.worst(), usual));
        if is_anyone_late {
            self.troubled = now;
        }
        let knobs = super::premise::get();
        let scores = || {
            let firsts = (0..home.members.len()).filter(|at| *at == 0 || home.members[at - 1].machine() != home.members[*at].machine());
            let each = firsts.map(|at| {
                let it = &home.members[at];
                let lost = health.heard_from(it).map_or(1.0, |it| it.self_check.lost_time);
                let owns = if newest.members.contains(it) { "*" } else { "" };
                format!("{}/t{}{owns}={:.2}ms,lost{:.0}%", it.machine(), home.teams.get(at).unwrap_or(&0), lateness[at].machine * 1e3, lost * 100.0)
            });
            Vec::from_iter(each).join(" ")
        };
        let age = (now - self.chosen_at).as_millis();
        if now - self.logged >= Duration::from_millis(250) {
            self.logged = now;
            let missing = home.partitions().flat_map(|id| home.holders(id).map(move |it| (id, it))).filter(|(id, it)| !health.holds(&home.members[usize::from(*it)], *id)).count();
            tracing::info!("premise scores mode={} view={} age_ms={age} owners={} busy={busy:.1} missing_copies={missing} {}", knobs.mode, newest.number, newest.members.len(), scores());
        }
        let hears_most = 2 * health.heard.len() > health.members.len();
        if !(may_propose && hears_most && now >= self.quiet_until && log.has_saved_home()) {
            return None;
        }
        let is_calm = now - self.troubled >= TUNING.detection.calm;
        let (owners, reason) = match why_home(health, log, has_plan, is_calm && knobs.mode == "rule").or((knobs.mode == "off").then_some("the policy is off")) {
            Some(why) => {
                // A member that has stopped would stop every step.
                let is_everyone_there = health.members.iter().all(|it| is_ready(health, it));
                let is_due = !health.is_at_home() && is_everyone_there;
                is_due.then(|| (home.placement.owners.clone(), Reason::Home(why)))?
            }
            None if (age as f32) < knobs.gap_ms => return None,
            None if knobs.mode != "rule" => (Choice::new(health, home, newest, &lateness).of_each_team(home, &knobs.mode)?, Reason::Lateness(Vec::new())),
            None if health.is_at_home() && !is_anyone_late => return None,
            None => Choice::new(health, home, newest, &lateness).improvement(
                busy,
                self.peak.0,
                usual,
            )?,
        };
        self.chosen_at = now;
        let chosen = BTreeSet::from_iter(owners.iter().map(|it| home.members[usize::from(*it)].machine()));
        tracing::info!("premise choice mode={} view={} previous_age_ms={age} chosen={} {}", knobs.mode, newest.number + 1, Vec::from_iter(chosen).join(","), scores());
        self.quiet_until = now + TUNING.views.proposal_timeout;
        let record = ControlRecord::Handover(Handover { number: newest.number + 1, owners });
        Some(Proposal { record, reason, evidence: Vec::new() })
    }
}

/// Why every member should own what it stores, however late it is.
fn why_home(
    health: &ClusterHealth<'_>,
    log: &ControlLog,
    has_plan: bool,
    is_calm: bool,
) -> Option<&'static str> {
    let conditions = || health.heard.iter().map(|it| (it.member.machine(), it.condition));
    let doubters = BTreeSet::from_iter(conditions().filter(|it| it.1.doubts_time).map(|it| it.0));
    let quarantine = log.quarantine();
    let reasons = [
        (has_plan, "partitions are about to move"),
        (
            conditions().any(|(_, it)| it.needs_its_share || it.misses_checkpoint),
            "a member has trouble with the store",
        ),
        (
            2 * doubters.len() >= health.view?.machines().into() || log.time().standstill.is_some(),
            "all clocks must vote on the time",
        ),
        // Every view begins the search again.
        (
            quarantine.streak.screens()
                || quarantine.screens_some()
                || log.decisions().has_isolated_retries(),
            "some input may be harming workers",
        ),
        (is_calm, "nobody is late any more"),
    ];
    reasons.into_iter().find_map(|(applies, why)| applies.then_some(why))
}

fn is_ready(health: &ClusterHealth<'_>, member: &Member) -> bool {
    health.heard_from(member).is_some_and(|it| {
        it.condition.view == health.number
            && matches!(it.condition.activity, Activity::Running | Activity::Replaying)
    })
}

fn is_clearly_later(one: f32, other: f32) -> bool {
    let knobs = super::premise::get();
    one > knobs.factor * other + knobs.margin_ms / 1e3
}

impl Lateness {
    /// A single worker's figure rests on few pings, so it counts for less.
    fn worst(&self) -> f32 {
        self.machine.max(self.own / FACTOR)
    }
}

/// What a choice of owners is made from. Members are named by their places in the home view.
struct Choice<'a> {
    members: &'a [Member],
    lateness: &'a [Lateness],
    /// By partition.
    present: Vec<WorkerIndex>,
    holders: Vec<Vec<WorkerIndex>>,
}

impl<'a> Choice<'a> {
    fn new(
        health: &ClusterHealth<'_>,
        home: &'a View,
        newest: &View,
        lateness: &'a [Lateness],
    ) -> Self {
        let places = Vec::from_iter(newest.members.iter().filter_map(|it| home.index_of(it)));
        let present =
            Vec::from_iter(newest.placement.owners.iter().map(|it| places[usize::from(*it)]));
        let ready = Vec::from_iter(home.members.iter().map(|it| is_ready(health, it)));
        let holders = home.partitions().zip(&present).map(|(id, owner)| {
            let holds = |at: usize| ready[at] && health.holds(&home.members[at], id);
            let others = home.holders(id).filter(|it| it == owner || holds(usize::from(*it)));
            Some(Vec::from_iter(others)).filter(|it| !it.is_empty()).unwrap_or(vec![*owner])
        });
        Self { members: &home.members, lateness, holders: holders.collect(), present }
    }

    /// `busy` and `peak` are the work of all owners together, and `usual` is the median lateness.
    fn improvement(&self, busy: f32, peak: f32, usual: f32) -> Option<(Vec<WorkerIndex>, Reason)> {
        let best = self.best(peak, usual);
        let limit = TUNING.placement.busy as f32;
        if busy * self.largest_share(&self.present) > limit
            && self.largest_share(&best) < self.largest_share(&self.present)
        {
            return Some((best, Reason::Load));
        }
        let of = |owner: &WorkerIndex| self.lateness[usize::from(*owner)].worst();
        let latest = best.iter().map(of).fold(usual / FACTOR, f32::max);
        let late =
            BTreeSet::from_iter(self.present.iter().filter(|it| is_clearly_later(of(it), latest)));
        let names = late
            .iter()
            .map(|it| format!("{} ({:.1} ms)", self.members[usize::from(**it)].name, of(it) * 1e3));
        (!late.is_empty()).then(|| (best, Reason::Lateness(names.collect())))
    }

    fn of_each_team(&self, home: &View, mode: &str) -> Option<Vec<WorkerIndex>> {
        let keep = if mode.ends_with('2') { 2 } else { 1 };
        let mut is_in = vec![false; self.members.len()];
        let owning = BTreeSet::from_iter(self.present.iter().map(|it| self.members[usize::from(*it)].machine()));
        let knobs = super::premise::get();
        for team in BTreeSet::from_iter(&home.teams) {
            let workers = Vec::from_iter((0..is_in.len()).filter(|at| home.teams[*at] == *team));
            let mut machines = Vec::from_iter(workers.chunk_by(|a, b| self.members[*a].machine() == self.members[*b].machine()));
            let score = |it: &[usize]| {
                let late = self.lateness[it[0]].machine;
                match owning.contains(self.members[it[0]].machine()) {
                    _ if mode.starts_with("fixed") => it[0] as f32,
                    true => late,
                    false => late * knobs.factor + knobs.margin_ms / 1e3,
                }
            };
            machines.sort_by(|a, b| score(a).total_cmp(&score(b)));
            machines.iter().take(keep).copied().flatten().for_each(|at| is_in[*at] = true);
        }
        let owners = self.deal(&is_in)?;
        (BTreeSet::from_iter(&owners) != BTreeSet::from_iter(&self.present)).then_some(owners)
    }

    fn best(&self, peak: f32, usual: f32) -> Vec<WorkerIndex> {
        let all = Vec::from_iter(0..self.members.len());
        let machine = |at: &usize| self.members[*at].machine();
        let machines = all.chunk_by(|one, other| machine(one) == machine(other));
        let machines = machines.filter(|it| it.len() < all.len());
        let machines = machines.map(|it| (self.lateness[it[0]].machine, it));
        let workers = all.chunks(1).map(|it| (self.lateness[it[0]].worst(), it));
        let workers = workers.filter(|(lateness, _)| is_clearly_later(*lateness, usual));
        // A machine stays before a single worker of it does.
        let mut groups = Vec::from_iter(machines.chain(workers));
        groups.sort_by(|one, other| other.0.total_cmp(&one.0));

        let mut is_in = vec![true; all.len()];
        let mut best = self.deal(&is_in).expect("every partition has a holder");
        for (lateness, group) in groups {
            let mut without = is_in.clone();
            group.iter().for_each(|at| without[*at] = false);
            let work = if is_clearly_later(lateness, usual) { peak } else { 2.0 * peak };
            let fits = |it: &Vec<_>| work * self.largest_share(it) <= TUNING.placement.busy as f32;
            if let Some(owners) = self.deal(&without).filter(fits) {
                (is_in, best) = (without, owners);
            }
        }
        best
    }

    /// Gives each partition to the member that stores it, or else to its holder that has the fewest.
    fn deal(&self, is_in: &[bool]) -> Option<Vec<WorkerIndex>> {
        let mut counts = vec![0; is_in.len()];
        self.holders.iter().for_each(|it| counts[usize::from(it[0])] += 1);
        let owners = self.holders.iter().map(|holders| {
            if is_in[usize::from(holders[0])] {
                return Some(holders[0]);
            }
            let others = holders.iter().map(|it| usize::from(*it)).filter(|it| is_in[*it]);
            let owner = others.min_by_key(|it| counts[*it])?;
            counts[owner] += 1;
            Some(owner as WorkerIndex)
        });
        owners.collect()
    }

    fn largest_share(&self, owners: &[WorkerIndex]) -> f32 {
        let mut counts = vec![0_u32; self.members.len()];
        owners.iter().for_each(|it| counts[usize::from(*it)] += 1);
        counts.into_iter().max().unwrap_or(0) as f32 / owners.len() as f32
    }
}
