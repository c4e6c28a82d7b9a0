//! What every role of a worker works with: who and when it is, the control log, the engine, its
//! part of the checkpoint in flight, and the effects that it has asked for.
//!
//! All other state belongs to one role. A function that needs another role's state takes it as an argument.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{Disk, Engine, Epoch, SchemaHistory};

use super::checkpoint::history::History;
use super::checkpoint::keeper::Keeper;
use super::{Effect, Now, Settings};
use crate::{Cut, Member, TakenRecord};

/// What stays the same for the life of a worker's process.
#[derive(Clone, Debug)]
pub struct Identity {
    pub member: Member,
    pub application_version: String,
    /// How many shards the input log has.
    pub shards: u16,
    /// Only then do gateways divide their appends among the [readers](crate::Readers).
    pub is_log_replicated: bool,
    /// Random. The seeds of the epochs that this worker stamps derive from it.
    pub seed: u64,
}

/// When a role next has something to do, unless an event comes first.
pub(super) type Wake = Option<Duration>;

pub(super) struct Context {
    pub(super) identity: Identity,
    pub(super) settings: Settings,
    pub(super) now: Now,
    pub(super) history: History,
    pub(super) engine: Engine,
    /// For the rows that do not fit in memory.
    pub(super) disk: Option<Arc<Disk>>,
    pub(super) keeper: Keeper,
    /// Handovers are likely, and the cache of large values had room at the last checkpoint.
    pub(super) standbys_keep_values: bool,
    /// When it last read a view, or a cut with input or writes.
    pub(super) worked_at: Duration,
    pub(super) effects: VecDeque<Effect>,
    /// What the running epoch has taken here. That goes to the gateways with its replies.
    pub(super) taken: Vec<TakenRecord>,
}

impl Context {
    /// For how long the cluster has had no work. After a while it spares the store.
    pub(super) fn idle_time(&self) -> Duration {
        self.now.elapsed.saturating_sub(self.worked_at)
    }

    pub(super) fn new(identity: Identity, settings: Settings, mut engine: Engine) -> Self {
        engine.retain(settings.retention);
        let effects = VecDeque::from([Effect::OpenControl]);
        Self {
            identity,
            settings,
            now: Now::default(),
            history: History::default(),
            engine,
            disk: None,
            keeper: Keeper::default(),
            standbys_keep_values: false,
            worked_at: Duration::ZERO,
            effects,
            taken: Vec::new(),
        }
    }

    /// The hash of the application's version.
    pub(super) fn application(&self) -> u64 {
        self.identity.member.version
    }

    /// Where each shard ended after `epoch`, unless its cut has been trimmed.
    pub(super) fn ends_after(&self, epoch: Epoch) -> Option<Vec<u64>> {
        let logged = self.history.accepted(epoch).map(|accepted| accepted.cut().ends.clone());
        logged.or_else(|| (epoch == 0).then(|| vec![0; self.identity.shards.into()]))
    }

    /// Whether another version of the application took the newest checkpoint.
    pub(super) fn inherits(&self) -> bool {
        let taken = self.history.accepted(self.history.base());
        taken.is_some_and(|accepted| accepted.cut().application != self.application())
    }

    /// Whether the operator has let any version recover `epoch`, and accepted whatever a replay of it gives.
    pub(super) fn is_waived(&self, epoch: Epoch) -> bool {
        self.settings.accept_replay_through >= Some(epoch)
    }

    /// Whether the next epoch's positions may have been given out before the log went back.
    pub(super) fn repeats_lost_epochs(&self) -> bool {
        self.history.last_epoch() < self.settings.accept_loss_through
    }

    /// Whether a recovery takes the epoch's outputs, and does not replay it. Another version's must be
    /// checked first, against its types, which earlier releases recorded only with a checkpoint. They also need the
    /// operator's consent, of which a later cut of this version is proof.
    pub(super) fn can_redo(&self, cut: &Cut) -> bool {
        let may_inherit = || {
            (self.is_waived(cut.epoch) || self.is_clusters_version())
                && self.history.log().has_types_of(cut.application)
        };
        cut.outputs.is_some() && (!self.is_foreign(cut) || may_inherit())
    }

    /// Whether no epoch since the checkpoint would have to run again.
    pub(super) fn can_redo_all(&self) -> bool {
        self.history.cuts(self.history.base() + 1..=Epoch::MAX).all(|cut| self.can_redo(cut))
    }

    /// Whether the operator accepts any result of an epoch since the checkpoint that some version would run again.
    pub(super) fn may_have_diverged(&self) -> bool {
        let lacks_types =
            |cut: &Cut| cut.binds_version() && !self.history.log().has_types_of(cut.application);
        let last = self.settings.accept_replay_through.unwrap_or(0);
        let mut waived = self.history.cuts(self.history.base() + 1..=last);
        waived.any(|cut| cut.outputs.is_none() || lacks_types(cut))
    }

    fn is_foreign(&self, cut: &Cut) -> bool {
        cut.application != self.application() && cut.binds_version()
    }

    /// Whether a recovery takes writes that another version has made since the newest checkpoint.
    pub(super) fn inherits_writes(&self) -> bool {
        let last = self.settings.accept_replay_through.unwrap_or(0);
        let mut waived = self.history.cuts(self.history.base() + 1..=last);
        waived.any(|cut| self.is_foreign(cut) && self.can_redo(cut))
    }

    pub(super) fn is_clusters_version(&self) -> bool {
        self.history.log().version() == Some(self.application())
    }

    /// The schema to check against when reading the newest checkpoint and later writes, if another version made any.
    /// A cut needs every member, so a later cut of this version shows that all of it has passed.
    pub(super) fn schema_to_check(&self) -> Option<SchemaHistory> {
        ((self.inherits() || self.inherits_writes()) && !self.is_clusters_version())
            .then(|| self.history.log().newest_schema().clone())
    }
}
