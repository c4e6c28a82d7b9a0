//! Decides which version of the application the next view runs. See [`crate::control::upgrade`].

use std::time::Duration;

use epochwright_engine::is_source_version;

use super::change::Change;
use super::heartbeats::ClusterHealth;
use super::{Coordinator, Reason};
use crate::tuning::TUNING;
use crate::{Activity, Member, Upgrade};

impl Coordinator {
    /// The version of a view that has only spares to start from. The cluster's own comes first,
    /// since only it can replay every epoch.
    pub(super) fn version_to_start(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
    ) -> Option<u64> {
        let count = |version: &u64| health.spares_of(*version).count();
        let requested =
            self.requested(now).find(|it| it.is_stopped && count(&it.to) > 0).map(|it| it.to);
        let allows_any = self.log.version().is_none_or(is_source_version)
            || (self.settings.starts_any_version && !self.has_seen_live_cut);
        let commonest = health.spares.iter().map(|spare| spare.member.version).max_by_key(count);
        let candidates = [self.log.version(), requested, commonest.filter(|_| allows_any)];
        candidates.into_iter().flatten().find(|version| count(version) > 0)
    }

    /// A view of the first requested version of which enough workers are `ready` to join.
    pub(super) fn upgrade(
        &self,
        now: Duration,
        health: &ClusterHealth<'_>,
        ready: &[&Member],
    ) -> Option<Change> {
        self.requested(now).filter(|_| self.is_settled()).find_map(
            |Upgrade { to, workers, .. }| {
                let members =
                    Vec::from_iter(ready.iter().copied().filter(|it| it.version == to).cloned());
                let wanted = workers.map_or(health.members.len(), usize::from).max(1);
                (members.len() >= wanted).then_some(Change {
                    members,
                    reason: Reason::Upgrade,
                    delay: TUNING.views.resize_delay,
                })
            },
        )
    }

    /// Returns to the old workers if the view of a new version fails before its first cut. They
    /// have their partitions, while the new version's other workers would have to load and check.
    pub(super) fn failed_upgrade(
        &self,
        health: &ClusterHealth<'_>,
        has_faults: bool,
    ) -> Option<Change> {
        let old = self.log.version().filter(|old| *old != health.version)?;
        let members = Vec::from_iter(health.spares_of(old).cloned());
        let has_failed = has_faults
            || health.any_is(Activity::NeedsView)
            || health.any_is(Activity::OutOfMemory)
            || (health.heard.is_empty() && health.members.iter().any(|it| health.is_refused(it)));
        (has_failed && !members.is_empty()).then_some(Change {
            members,
            reason: Reason::FailedUpgrade,
            delay: TUNING.views.eviction_delay,
        })
    }

    /// Several commands may repeat their requests at once, so one never displaces another's.
    pub(super) fn read_request(&mut self, now: Duration, upgrade: Upgrade) {
        self.upgrades.retain(|(_, read)| now - *read < TUNING.views.request_ttl);
        let is_same = |it: Upgrade| Upgrade { is_stopped: upgrade.is_stopped, ..it } == upgrade;
        match self.upgrades.iter_mut().find(|(it, _)| is_same(*it)) {
            Some(known) => *known = (upgrade, now),
            None => self.upgrades.push((upgrade, now)),
        }
    }

    fn requested(&self, now: Duration) -> impl Iterator<Item = Upgrade> {
        self.upgrades.iter().filter_map(move |&(upgrade, read)| {
            let applies = self.log.version() == Some(upgrade.from) && upgrade.from != upgrade.to;
            (applies && now - read < TUNING.views.request_ttl).then_some(upgrade)
        })
    }
}
