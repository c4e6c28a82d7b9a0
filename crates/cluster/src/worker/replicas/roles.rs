//! Which partitions a worker should hold, and what it gives up when they do not fit.
//!
//! It must hold those that it owns or stores, and those that a planned view would give it. Standbys get the memory
//! for state that is left: first those of this view, with third copies last, then those of the planned one. A worker that is no member
//! keeps what it has as standbys, and copies again from peers what it had as a member. So one that was evicted by
//! mistake, or was cut off for long, gets its partitions back without the store.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Partition, PartitionId, Standby};

use super::replica::{Contents, Replica, Role};
use super::{Replicas, discard};
use crate::View;
use crate::worker::Context;

/// A new standby must leave this fraction of the memory for state free, or it would soon go again.
const HEADROOM_DIVISOR: usize = 16;
/// For so long, a standby that did not fit is taken to have kept its size. Judged by the average, it
/// would be loaded and dropped again at every checkpoint.
const KNOWN_SIZE_TTL: Duration = Duration::from_secs(300);

/// What the worker's memory allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Allowance {
    pub(crate) loads: bool,
    pub(crate) heirs: bool,
    pub(crate) standbys: bool,
    /// Rows can go to the disk.
    pub(crate) disk: bool,
}

impl Default for Allowance {
    fn default() -> Self {
        Self { loads: true, heirs: true, standbys: true, disk: false }
    }
}

impl Replicas {
    pub(crate) fn allow(&mut self, cx: &mut Context, allowance: Allowance) {
        if std::mem::replace(&mut self.allowance, allowance) != allowance {
            self.assign_roles(cx);
        }
    }

    /// Call it whenever the planned view has changed.
    pub(crate) fn assign_roles(&mut self, cx: &mut Context) {
        let schema = cx.schema_to_check();
        // The first write or checkpoint of a version changes the schema.
        if schema.is_some() && schema != self.checks.schema {
            self.drop_all(cx);
        }
        self.checks.schema = schema;
        for (owner, fed) in self.sweep.take_early() {
            self.fed(cx, owner, fed);
        }
        let Some(view) = cx.history.view() else { return };
        let roles = self.roles(cx, view);
        let unwanted = self.all.extract_if(.., |id, _| !roles.contains_key(id));
        let mut unwanted = Vec::from_iter(unwanted.map(|(_, replica)| replica));

        let (history, base) = (&cx.history, cx.history.base());
        // Earlier owners may be gone, so only a checkpoint of this view is worth loading.
        let is_recent = history.checkpoint().is_none() || history.log().has_saved_home();
        let mut first_unread = history.last_epoch();
        for (id, role) in roles {
            if let Some(replica) = self.all.get_mut(&id) {
                replica.extend_reach(cx);
                // The log may have dropped what is before the checkpoint.
                let can_recover =
                    if replica.is_held() { replica.reach >= base } else { replica.at == base };
                if role != Role::Owner || can_recover {
                    let is_promotion = role == Role::Owner && replica.role != role;
                    self.promoted += usize::from(is_promotion && replica.is_held());
                    if is_promotion {
                        replica.recall();
                    }
                    replica.role = role;
                    replica.is_loaded_as_owner &= role == Role::Owner;
                    continue;
                }
            }
            let at = if role == Role::Owner || is_recent { base } else { history.last_epoch() };
            let mut replica = Replica::new(id, role, at, history);
            if history.checkpoint().is_none() {
                let empty = Partition::empty(id, view.secret);
                let standby = Standby::new(empty, 0, view.placement.owners.len());
                replica.contents = Contents::Held(Box::new(standby));
            }
            first_unread = first_unread.min(at);
            unwanted.extend(self.all.insert(id, replica));
        }
        self.read_cuts_after(history, first_unread);
        discard(cx, unwanted.iter_mut().filter_map(Replica::take_standby));
        self.cancel_unwanted_load(cx);
        self.cancel_unwanted_copies(cx);
        self.sweep.wake_by(cx.now.elapsed);
    }

    fn roles(&mut self, cx: &Context, view: &View) -> BTreeMap<PartitionId, Role> {
        let me = &cx.identity.member;
        let held = |id: &PartitionId| Some(self.all.get(id)?.standby()?.partition());
        let all_held = || self.all.keys().copied().filter(|id| held(id).is_some());
        // If another version fails before its first cut, the partitions come back here.
        if view.version() != cx.application() && cx.is_clusters_version() {
            return all_held().map(|id| (id, Role::Standby)).collect();
        }
        let index = view.index_of(me);
        let owned = index.into_iter().flat_map(|me| view.placement.owned_by(me));
        let is_promoted = cx.engine.partitions().next().is_some();
        let mut roles =
            BTreeMap::from_iter(owned.filter(|_| !is_promoted).map(|id| (id, Role::Owner)));
        let can_follow = cx.history.can_be_followed();
        let planned = self.planned_view.iter().filter(|_| self.allowance.heirs && can_follow);
        roles.extend(planned.clone().flat_map(|it| &it.gains).map(|id| (*id, Role::Heir)));

        for id in cx.keeper.partitions().iter().filter(|id| view.owner_of(**id) != Some(me)) {
            roles.entry(*id).or_insert(Role::Standby);
        }

        let home = cx.history.home();
        let is_third_copy =
            |id: PartitionId| home.index_of(me).is_some() && home.standby_of(id) != Some(me);
        let mut standbys = match home.index_of(me) {
            Some(index) => {
                let is_holder = |id: &PartitionId| home.holders(*id).any(|it| it == index);
                self.assigned = home.partitions().filter(is_holder).collect();
                cx.history.standbys_of(me)
            }
            None if cx.is_clusters_version() => {
                self.assigned.union(&all_held().collect()).copied().collect()
            }
            None => Vec::new(),
        };
        standbys.retain(|id| !roles.contains_key(id));
        self.too_large.retain(|_, (_, until)| *until > cx.now.elapsed);
        let known = |id: &PartitionId| self.too_large.get(id).map(|(bytes, _)| *bytes);
        standbys.sort_by_key(|id| (is_third_copy(*id), held(id).is_none(), known(id)));
        let needed =
            if self.allowance.disk { Partition::least_bytes } else { Partition::fixed_bytes };
        let (usual, limit) = (self.usual_bytes(cx, needed).unwrap_or(0), cx.settings.state_bytes);
        let bytes = |id: &PartitionId| held(id).map(needed).or(known(id)).unwrap_or(usual);
        let mut used: usize =
            cx.engine.partitions().map(needed).chain(roles.keys().map(bytes)).sum();
        let mut has_room = cx.settings.keeps_standbys && self.allowance.standbys && can_follow;
        let mut fits = |id: PartitionId| {
            let headroom = held(&id).map_or(limit / HEADROOM_DIVISOR, |_| 0);
            used += bytes(&id);
            used < limit - headroom
        };
        let (mut too_large, mut keeps_standbys) = (Vec::new(), has_room);
        for id in standbys {
            if !fits(id) {
                has_room = false;
                keeps_standbys &= is_third_copy(id);
                let size = (bytes(&id), cx.now.elapsed + KNOWN_SIZE_TTL);
                too_large.extend(held(&id).map(|_| (id, size)));
            }
            roles.extend(has_room.then_some((id, Role::Standby)));
        }
        for &id in planned.flat_map(|it| &it.standbys) {
            if roles.contains_key(&id) || (has_room && fits(id)) {
                roles.insert(id, Role::NextStandby);
            }
        }
        self.too_large.extend(too_large);
        self.has_room = keeps_standbys;
        self.has_next_standbys = roles.values().any(|role| *role == Role::NextStandby);
        roles
    }

    /// The memory that a partition takes on average once it is loaded, if this worker holds any.
    pub(super) fn usual_bytes(&self, cx: &Context, each: fn(&Partition) -> usize) -> Option<usize> {
        let held = || cx.engine.partitions().chain(self.partitions());
        let bytes: usize = held().map(|it| each(it) - it.reply_bytes()).sum();
        bytes.checked_div(held().count())
    }
}
