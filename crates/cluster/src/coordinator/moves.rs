//! Carries out a planned view change: announces it, repeats it, and marks it ready.
//!
//! Coordinators need not agree. One that wants the same members as the current intent adopts it,
//! whoever proposed it. One that wants all of its changes and more replaces it. So does one that has seen a
//! newcomer drop out, and nobody puts that newcomer back while others keep dropping out. A move so shrinks to the steady newcomers, and the
//! others join in a later one. Any other coordinator waits for the intent to happen or to expire.
//!
//! A worker is *prepared* once it holds all that it gains, and the view is then a swap. That includes its new
//! standbys, as far as they fit, so a failure just after the view needs no load either. Only being prepared
//! shows that a view fits in memory. So a view that releases a member is never forced before it is ready,
//! however long that takes. One that only adds workers makes more room, and is forced in the end, since a
//! standby may never catch up. That does not hold for a newcomer with less memory for each partition than
//! any member.
//!
//! No load holds up the other changes for ever. A newcomer that is stuck, or is small and overdue,
//! drops out and tries again later. A member that is stuck still commits, and the rest may have no room
//! for its partitions. So it is not evicted. The move is planned again, and gives it nothing new.

use std::collections::BTreeSet;
use std::time::Duration;

use epochwright_engine::WorkerIndex;

use super::heartbeats::ClusterHealth;
use crate::control::placement::farthest;
use crate::tuning::TUNING;
use crate::{ControlRecord, Intent, Member, View};

/// A newcomer whose load has made no progress for this long lets the other changes go ahead.
const STUCK_NEWCOMER: Duration = Duration::from_secs(45);
/// A member whose load has made none for this long leaves its gains to the others. That is
/// sooner, since a mistake costs only some balance.
const STUCK_MEMBER: Duration = Duration::from_secs(20);
/// A move that has lost no newcomer for this long takes the lost ones back. They could otherwise wait for ever behind
/// one that is stuck.
const STEADY_MOVE: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(super) struct Moves {
    current: Option<SeenIntent>,
    /// Until then, the last record that this coordinator proposed may be on its way.
    quiet_until: Duration,
    /// The fingerprint of the last intent that may avoid stuck members, whoever has proposed it.
    detour: Option<u64>,
    /// The incarnations of the newcomers that earlier intents of the current move had, and have lost.
    left_out: BTreeSet<u64>,
    left_out_until: Duration,
    /// Whether the next intent may follow others that the log has dropped.
    pub(super) has_gap: bool,
}

#[derive(Debug)]
struct SeenIntent {
    intent: Intent,
    fingerprint: u64,
    /// Since when it has been ready, and no worker has reported a reason not to force it.
    ready_since: Option<Duration>,
    /// When it was first read, or when a worker last reported such a reason.
    first_read: Duration,
    last_read: Duration,
}

impl Moves {
    pub(super) fn read(&mut self, now: Duration, intent: &Intent, view: Option<&View>) {
        let fingerprint = intent.fingerprint();
        let before = self.current.as_ref().zip(view);
        if std::mem::take(&mut self.has_gap)
            || before.is_some_and(|(it, view)| is_detour(view, &it.intent.view, &intent.view))
        {
            self.detour = Some(fingerprint);
        }
        self.left_out.retain(|_| now < self.left_out_until);
        let planned = self.seen(now).into_iter().flat_map(|it| &it.intent.view.members);
        let lost = planned.filter(|it| !intent.view.members.contains(it));
        for incarnation in Vec::from_iter(lost.map(|it| it.incarnation)) {
            self.left_out.insert(incarnation);
            self.left_out_until = now + STEADY_MOVE;
        }
        let same = self.seen(now).filter(|seen| seen.fingerprint == fingerprint);
        let ready_since = same.and_then(|it| it.ready_since).or(intent.ready.then_some(now));
        let first_read = same.map_or(now, |seen| seen.first_read);
        let seen = SeenIntent {
            intent: intent.clone(),
            fingerprint,
            ready_since,
            first_read,
            last_read: now,
        };
        (self.current, self.quiet_until) = (Some(seen), now);
    }

    /// Whether this spare has dropped out of the move that is under way.
    pub(super) fn has_left_out(&self, now: Duration, spare: &Member) -> bool {
        now < self.left_out_until
            && self.left_out.contains(&spare.incarnation)
            && self.seen(now).is_some_and(|it| !it.intent.view.members.contains(spare))
    }

    /// What to append now, if anything, on the way to a view with these members.
    pub(super) fn next_record(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        members: &[Member],
        has_dropped_out: impl Fn(&Member) -> bool,
        plan: impl Fn() -> View,
    ) -> Option<ControlRecord> {
        // A view that does not fit, or cannot be loaded, would stop all commits. It is never forced.
        let lacks_memory = health.any_worker(|it| it.condition.lacks_memory);
        let is_unsafe = lacks_memory || health.misses_checkpoint();
        if let Some(seen) = &mut self.current
            && is_unsafe
        {
            (seen.first_read, seen.ready_since) = (now, None);
        }
        if now < self.quiet_until {
            return None;
        }
        // If the others have no room for a stuck member's gains, that member gets another chance.
        let is_dead_end = |seen: &SeenIntent| {
            lacks_memory && self.detour == Some(seen.fingerprint) && plan() != seen.intent.view
        };
        let steady = |seen: &SeenIntent| {
            let mut steady = seen.intent.view.members.clone();
            steady.retain(|it| health.members.contains(it) || !has_dropped_out(it));
            steady
        };
        let record = match self.seen(now) {
            Some(seen) if !includes_changes(health, members, &steady(seen)) => None,
            Some(seen)
                if includes_changes(health, &seen.intent.view.members, members)
                    && includes_changes(health, members, &seen.intent.view.members)
                    && !is_dead_end(seen) =>
            {
                let detour = seen.around_stuck_members(now, health);
                detour.map(ControlRecord::Intent).or_else(|| seen.follow_up(now, health))
            }
            _ => Some(ControlRecord::Intent(Intent { view: plan(), ready: false })),
        }?;
        self.quiet_until = now + TUNING.views.proposal_timeout;
        Some(record)
    }

    /// The incarnations of the newcomers whose loads are stuck, if other changes wait only for them.
    pub(super) fn stuck_newcomers(&self, now: Duration, health: &ClusterHealth<'_>) -> Vec<u64> {
        let is_resize = |seen: &&SeenIntent| seen.intent.view.version() == health.version;
        let Some(seen) = self.seen(now).filter(is_resize) else { return Vec::new() };
        let (stuck, others): (Vec<_>, Vec<_>) =
            seen.intent.view.members.iter().partition(|it| seen.is_stuck_newcomer(now, it, health));
        let others_wait = !others.is_empty()
            && (others.len() != health.members.len()
                || others.iter().any(|it| !health.members.contains(it)))
            && others.iter().all(|member| seen.is_prepared(member, health));
        stuck.iter().filter(|_| others_wait).map(|member| member.incarnation).collect()
    }

    /// The plan outlasts a handover, which has taken its number.
    pub(super) fn handed_over(&mut self, now: Duration) {
        self.current.iter_mut().for_each(|seen| seen.intent.view.number += 1);
        self.quiet_until = now;
    }

    pub(super) fn is_upgrading(&self, now: Duration, health: &ClusterHealth<'_>) -> bool {
        self.seen(now).is_some_and(|seen| seen.intent.view.version() != health.version)
    }

    fn seen(&self, now: Duration) -> Option<&SeenIntent> {
        self.current.as_ref().filter(|seen| now - seen.last_read < TUNING.views.intent_ttl)
    }
}

impl SeenIntent {
    fn is_prepared(&self, member: &Member, health: &ClusterHealth<'_>) -> bool {
        health.any_worker(|worker| {
            worker.member == *member && worker.condition.prepared == Some(self.fingerprint)
        })
    }

    fn is_stuck_newcomer(
        &self,
        now: Duration,
        member: &Member,
        health: &ClusterHealth<'_>,
    ) -> bool {
        let advanced = health.lately(member).map_or(now, |it| it.advanced);
        !health.members.contains(member)
            && !self.is_prepared(member, health)
            && (now - advanced.max(self.first_read) >= STUCK_NEWCOMER
                || self.is_overdue(now, health) && self.may_not_fit(member, health))
    }

    /// Whether it would have less memory for each partition than any member has now.
    fn may_not_fit(&self, member: &Member, health: &ClusterHealth<'_>) -> bool {
        let room = |view: &View, member: &Member| {
            let partitions = view.placement.owned_by(view.index_of(member)?).count();
            Some(health.lately(member)?.heartbeat.condition.state_bytes as f64 / partitions as f64)
        };
        let present = health.members.iter().filter_map(|it| room(health.view?, it));
        room(&self.intent.view, member) < present.reduce(f64::min)
    }

    /// The same change of members, in which those whose loads are stuck have nothing to load. There is
    /// none until the other loads are ready, which shows that the store works.
    fn around_stuck_members(&self, now: Duration, health: &ClusterHealth<'_>) -> Option<Intent> {
        let (old, planned) = (health.view?, &self.intent.view);
        let is_stuck = |member: &Member| {
            let standbys_advanced = health.lately(member).map_or(now, |it| it.standbys_advanced);
            old.members.contains(member)
                && now - standbys_advanced.max(self.first_read) >= STUCK_MEMBER
        };
        let is_resize = planned.version() == old.version()
            && (planned.adds_to(&old.members) || old.adds_to(&planned.members));
        let (takers, late): (Vec<_>, Vec<_>) =
            (0..).zip(&planned.members).partition(|(_, it)| self.is_prepared(it, health));
        if !is_resize
            || takers.is_empty()
            || late.is_empty()
            || !late.iter().all(|(_, it)| is_stuck(it) || self.is_stuck_newcomer(now, it, health))
        {
            return None;
        }
        let count = |(index, _): &(WorkerIndex, _)| planned.placement.owned_by(*index).count();
        let mut counts = Vec::from_iter(takers.iter().map(|taker| (count(taker), taker.0)));
        let mut view = planned.clone();
        for (owner, before) in view.placement.owners.iter_mut().zip(&old.placement.owners) {
            let (new, before) =
                (&planned.members[usize::from(*owner)], &old.members[usize::from(*before)]);
            if new != before && late.contains(&(*owner, new)) && is_stuck(new) {
                *owner = planned.index_of(before).or_else(|| {
                    let (count, taker) = counts.iter_mut().min()?;
                    *count += 1;
                    Some(*taker)
                })?;
            }
        }
        let takers = Vec::from_iter(takers.into_iter().map(|(index, _)| index));
        for (id, standby) in (0..).zip(&mut view.standbys) {
            let (member, owner) =
                (&planned.members[usize::from(*standby)], view.placement.owners[id as usize]);
            // Its present standbys may be missing too.
            let holds_it = old.owner_of(id) == Some(member);
            let is_lost = late.contains(&(*standby, member)) && is_stuck(member) && !holds_it;
            if is_lost || owner != planned.placement.owners[id as usize] {
                *standby = farthest(&planned.members, owner, &takers, id);
            }
        }
        for (id, second) in view.second_standbys.iter_mut().enumerate() {
            if !takers.contains(second) || view.placement.owners[id] != planned.placement.owners[id]
            {
                *second = view.placement.owners[id];
            }
        }
        (view != *planned).then_some(Intent { view, ready: false })
    }

    /// Whether the loads have had the time to fill their workers' memory.
    fn is_overdue(&self, now: Duration, health: &ClusterHealth<'_>) -> bool {
        let loading = self.intent.view.members.iter().filter(|it| !self.is_prepared(it, health));
        let memory =
            loading.filter_map(|it| Some(health.lately(it)?.heartbeat.condition.state_bytes));
        // The first test spares most polls the second.
        now - self.first_read >= TUNING.views.intent_timeout
            && now - self.first_read >= TUNING.views.load_timeout(memory.max().unwrap_or(0))
    }

    /// Whether it only adds workers, and need not wait for their loads any longer.
    fn is_overdue_growth(&self, now: Duration, health: &ClusterHealth<'_>) -> bool {
        let view = &self.intent.view;
        view.adds_to(health.members)
            && health.members.iter().all(|member| view.members.contains(member))
            && self.is_overdue(now, health)
            && !view.members.iter().any(|member| self.is_stuck_newcomer(now, member, health))
    }

    fn follow_up(&self, now: Duration, health: &ClusterHealth<'_>) -> Option<ControlRecord> {
        let view = &self.intent.view;
        let has_been_ready = |time| self.ready_since.is_some_and(|since| now - since >= time);
        let is_overdue = has_been_ready(TUNING.views.ready_timeout);
        let is_prepared = |member| self.is_prepared(member, health);
        let has_waited = (is_overdue && view.adds_to(health.members))
            || has_been_ready(TUNING.views.intent_timeout)
            || self.is_overdue_growth(now, health);
        // Only worker 0 knows when another version can take over.
        if has_waited && view.version() == health.version {
            return Some(ControlRecord::View(view.clone()));
        }
        let fits = !health.any_worker(|worker| worker.condition.lacks_memory);
        // Copies from peers do not show that the store is whole, and the members may yet repair it.
        let ready = !health.misses_checkpoint()
            && ((self.intent.ready && fits) || view.members.iter().all(is_prepared));
        (ready != self.intent.ready || now - self.last_read >= TUNING.views.repeat_interval)
            .then(|| ControlRecord::Intent(Intent { view: view.clone(), ready }))
    }
}

/// Whether `new` differs from the plan `before` only in that some members of `view` lose all their gains.
fn is_detour(view: &View, before: &View, new: &View) -> bool {
    let gains = |worker: WorkerIndex| {
        let old = view.index_of(&new.members[usize::from(worker)]);
        new.placement
            .owned_by(worker)
            .any(|id| view.placement.owners.get(id as usize) != old.as_ref())
    };
    let owners = before.placement.owners.iter().zip(&new.placement.owners);
    let losers = BTreeSet::from_iter(owners.filter(|(a, b)| a != b).map(|(before, _)| *before));
    before.members == new.members && !losers.is_empty() && !losers.into_iter().any(gains)
}

/// Whether `these` admit everyone whom `those` admit, and release everyone whom `those` release.
fn includes_changes(health: &ClusterHealth<'_>, these: &[Member], those: &[Member]) -> bool {
    let mut admitted = those.iter().filter(|member| !health.members.contains(member));
    let mut released = health.members.iter().filter(|member| !those.contains(member));
    admitted.all(|member| these.contains(member)) && released.all(|member| !these.contains(member))
}
