//! A planned view change, as a worker sees it.
//!
//! It ends in the same recovery as any other view change. That recovery is short because there is
//! little to load and little to redo:
//!
//! 1. A coordinator appends an [`Intent`]. The old view keeps running, and postpones cleaning the
//!    store.
//! 2. Future owners `preload` their partitions, and apply each later checkpoint.
//! 3. When all have reported that, the coordinator marks the intent ready. Future members open
//!    their shards.
//! 4. Worker 0 takes checkpoints in quick succession. It appends the view just after a cut that
//!    announces a recent one. A view that adds workers soon stops waiting for a recent checkpoint.
//!    It is then appended just before an announcement, when the preloads have had longest to catch
//!    up, and the redo is longer instead. If no checkpoint completes at all, a coordinator appends
//!    the view.
//!
//! So the pause consists of loading one small delta, and a redo of about the time that it takes to
//! store one. A failure at any point causes its own view, and the intent is forgotten.
//!
//! Another version can neither redo nor replay. So in an [upgrade](crate::control::upgrade) the
//! members drain at the point where the view would be appended, and the view follows once they have
//! quiesced.

use std::time::Duration;

use epochwright_engine::PartitionId;

use crate::tuning::TUNING;
use crate::worker::epoch::input_reader;
use crate::worker::{Context, Effect};
use crate::{Intent, View};

pub(crate) struct PlannedView {
    view: View,
    pub(crate) fingerprint: u64,
    /// The partitions that this worker would gain.
    pub(crate) gains: Vec<PartitionId>,
    /// The view runs another version than the present one.
    pub(crate) is_upgrade: bool,
    last_read: Duration,
    ready_since: Option<Duration>,
    /// On worker 0: the upgrade waits only for the members to quiesce.
    is_draining: bool,
}

/// A planned view, and where it goes in relation to the cut that announces a checkpoint.
pub(crate) enum Handover {
    /// The view goes first, so that cut is not accepted unless the view's append fails.
    Ahead(View),
    Behind(View),
}

impl PlannedView {
    pub(crate) fn read(cx: &mut Context, intent: Intent) {
        let (now, me, fingerprint) = (cx.now.elapsed, &cx.identity.member, intent.fingerprint());
        let owned = |view: &View| {
            Vec::from_iter(view.index_of(me).into_iter().flat_map(|me| view.placement.owned_by(me)))
        };
        let held = cx.history.view().map(owned).unwrap_or_default();
        let mut gains = owned(&intent.view);
        gains.retain(|partition| held.binary_search(partition).is_err());

        let same = cx.planned_view.take().filter(|known| known.fingerprint == fingerprint);
        let is_draining = same.as_ref().is_some_and(|known| known.is_draining);
        let is_upgrade = cx.history.view().is_some_and(|it| it.version() != intent.view.version());
        let ready_since = same.and_then(|known| known.ready_since).or(intent.ready.then_some(now));
        let view = intent.view;
        if let Some(me) = view.index_of(me).filter(|_| intent.ready)
            && let Some(base) = cx.history.accepted(cx.history.base())
        {
            let shards = input_reader::shards_of(&view, me, &base.cut().ends);
            cx.effects.push_back(Effect::ExpectShards(shards));
        }
        cx.planned_view = Some(Self {
            view,
            fingerprint,
            gains,
            is_upgrade,
            last_read: now,
            ready_since,
            is_draining,
        });
    }

    pub(crate) fn is_forgotten(&self, now: Duration) -> bool {
        now - self.last_read >= TUNING.views.planned_view_ttl
    }

    /// For how long the view has been waiting only for a recent checkpoint.
    pub(crate) fn ready_for(&self, now: Duration) -> Option<Duration> {
        self.ready_since
            .filter(|_| now - self.last_read < TUNING.views.intent_ttl)
            .map(|since| now - since)
    }

    pub(crate) fn wants_drain(&self, now: Duration) -> bool {
        self.is_draining && self.ready_for(now).is_some()
    }

    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    /// The view to append with a cut, if any. If the cut announces a checkpoint, `span` is the time
    /// since the previous one was taken. The changes of that time must be loaded or replayed during
    /// the pause.
    pub(crate) fn due(
        cx: &mut Context,
        span: Option<Duration>,
        quiesced: bool,
    ) -> Option<Handover> {
        let planned_view = cx.planned_view.as_mut()?;
        let waited = planned_view.ready_for(cx.now.elapsed)?;
        if planned_view.is_upgrade && quiesced {
            return Some(Handover::Behind(planned_view.view.clone()));
        }
        let is_recent =
            span? <= cx.settings.handover_span + waited.mul_f64(TUNING.views.handover_relaxation);
        let is_growth = planned_view.view.adds_to(&cx.history.view()?.members);
        let is_due = is_recent || (is_growth && waited >= TUNING.views.ready_timeout / 2);
        if planned_view.is_upgrade {
            planned_view.is_draining |= is_due;
            return None;
        }
        // A view leaves a checkpoint of its own, or each of a series of moves would redo more.
        let has_checkpoint =
            cx.history.checkpoint().is_some_and(|it| it.view.number == cx.history.view_number());
        let handover =
            if has_checkpoint && !is_recent { Handover::Ahead } else { Handover::Behind };
        is_due.then(|| handover(planned_view.view.clone()))
    }
}
