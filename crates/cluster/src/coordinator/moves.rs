//! Carries out a planned view change: announces it, repeats it, and marks it ready.
//!
//! Coordinators need not agree. One that wants the same members as the current intent adopts it,
//! whoever proposed it. One that wants all of its changes and more replaces it. Any other waits for
//! the intent to happen or to expire.
//!
//! Only a finished preload shows that a view fits in memory, and will load in time. So a view that
//! is not ready is never forced, however long that takes.

use std::time::Duration;

use super::heartbeats::ClusterHealth;
use crate::tuning::TUNING;
use crate::{ControlRecord, Intent, Member, View};

#[derive(Debug, Default)]
pub(super) struct Moves {
    current: Option<SeenIntent>,
    /// Until then, the last record that this coordinator proposed may be on its way.
    quiet_until: Duration,
}

#[derive(Debug)]
struct SeenIntent {
    intent: Intent,
    fingerprint: u64,
    /// Since when it has been ready, and no worker has reported a reason not to force it.
    ready_since: Option<Duration>,
    last_read: Duration,
}

impl Moves {
    pub(super) fn read(&mut self, now: Duration, intent: &Intent) {
        let fingerprint = intent.fingerprint();
        let same = self.seen(now).filter(|seen| seen.fingerprint == fingerprint);
        let ready_since = same.and_then(|it| it.ready_since).or(intent.ready.then_some(now));
        let seen = SeenIntent { intent: intent.clone(), fingerprint, ready_since, last_read: now };
        *self = Self { current: Some(seen), quiet_until: now };
    }

    /// What to append now, if anything, on the way to a view with these members.
    pub(super) fn next_record(
        &mut self,
        now: Duration,
        health: &ClusterHealth<'_>,
        members: &[Member],
        plan: impl FnOnce() -> View,
    ) -> Option<ControlRecord> {
        // A view that does not fit, or cannot be loaded, would stop all commits. It is never forced.
        let is_unsafe =
            health.any_worker(|it| it.condition.lacks_memory) || health.misses_checkpoint();
        if let Some(seen) = &mut self.current
            && is_unsafe
        {
            seen.ready_since = None;
        }
        if now < self.quiet_until {
            return None;
        }
        let record = match self.seen(now) {
            Some(seen) if !includes_changes(health, members, &seen.intent.view.members) => None,
            Some(seen) if includes_changes(health, &seen.intent.view.members, members) => {
                seen.follow_up(now, health)
            }
            _ => Some(ControlRecord::Intent(Intent { view: plan(), ready: false })),
        }?;
        self.quiet_until = now + TUNING.views.proposal_timeout;
        Some(record)
    }

    fn seen(&self, now: Duration) -> Option<&SeenIntent> {
        self.current.as_ref().filter(|seen| now - seen.last_read < TUNING.views.intent_ttl)
    }
}

impl SeenIntent {
    fn follow_up(&self, now: Duration, health: &ClusterHealth<'_>) -> Option<ControlRecord> {
        let view = &self.intent.view;
        let has_been_ready = |time| self.ready_since.is_some_and(|since| now - since >= time);
        let is_overdue = has_been_ready(TUNING.views.ready_timeout);
        let is_prepared = |member: &Member| {
            health.any_worker(|worker| {
                worker.member == *member && worker.condition.prepared == Some(self.fingerprint)
            })
        };
        let has_waited = (is_overdue && view.adds_to(health.members))
            || has_been_ready(TUNING.views.intent_timeout);
        // Only worker 0 knows when another version can take over.
        if has_waited && view.version() == health.version {
            return Some(ControlRecord::View(view.clone()));
        }
        let fits = !health.any_worker(|worker| worker.condition.lacks_memory);
        let ready = (self.intent.ready && fits) || view.members.iter().all(is_prepared);
        (ready != self.intent.ready || now - self.last_read >= TUNING.views.intent_interval)
            .then(|| ControlRecord::Intent(Intent { view: view.clone(), ready }))
    }
}

/// Whether `these` admit everyone whom `those` admit, and release everyone whom `those` release.
fn includes_changes(health: &ClusterHealth<'_>, these: &[Member], those: &[Member]) -> bool {
    let mut admitted = those.iter().filter(|member| !health.members.contains(member));
    let mut released = health.members.iter().filter(|member| !those.contains(member));
    admitted.all(|member| these.contains(member)) && released.all(|member| !these.contains(member))
}
