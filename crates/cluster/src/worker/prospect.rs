//! A planned change of view, as a worker sees it.
//!
//! It ends in the same recovery as any other change. What makes it short is that there is little to
//! load and little to repeat:
//!
//! 1. A coordinator logs an [`Intent`]. The old view runs on, and puts off cleaning the store.
//! 2. Future owners `preload` their partitions, and follow each later checkpoint.
//! 3. When all have said so, the coordinator marks the intent ready. Members-to-be open their shards.
//! 4. Worker 0 takes a checkpoint, gives the preloads a moment to follow it, and appends the view.
//!
//! So the pause is a short rollback and redo. Where so many leave that a trail goes with them, it
//! has a replay instead. Worker 0 then takes checkpoints in quick succession, and appends the view
//! right behind the cut that announces a young one.
//!
//! A failure at any point brings its own view, and the intent is forgotten.

use std::time::Duration;

use epochwright_engine::PartitionId;

use super::{Context, Effect, Wake, intake, redo};
use crate::{Intent, View};

/// Preloads are dear, so they outlast a coordinator's hesitation.
const FORGOTTEN: Duration = Duration::from_secs(10);
/// Each second of waiting for a young checkpoint makes one count as young for this much longer.
const LENIENCE: f64 = 0.1;

pub(super) struct Prospect {
    view: View,
    pub(super) fingerprint: u64,
    /// The partitions that this worker would gain.
    pub(super) gains: Vec<PartitionId>,
    last_read: Duration,
    ready_since: Option<Duration>,
    is_redoable: bool,
    /// When to append a view that can redo, once its checkpoint has been announced.
    due_at: Option<Duration>,
}

impl Prospect {
    pub(super) fn read(cx: &mut Context, intent: Intent) {
        let (now, me, fingerprint) = (cx.now.elapsed, &cx.identity.member, intent.fingerprint());
        let owned = |view: &View| {
            Vec::from_iter(view.index_of(me).into_iter().flat_map(|me| view.placement.owned_by(me)))
        };
        let held = cx.history.view().map(owned).unwrap_or_default();
        let mut gains = owned(&intent.view);
        gains.retain(|partition| held.binary_search(partition).is_err());

        let same = cx.prospect.take().filter(|known| known.fingerprint == fingerprint);
        let due_at = same.as_ref().and_then(|known| known.due_at);
        let ready_since = same.and_then(|known| known.ready_since).or(intent.ready.then_some(now));
        let view = intent.view;
        if let Some(me) = view.index_of(me).filter(|_| intent.ready)
            && let Some(base) = cx.history.counted(cx.history.base())
        {
            let shards = intake::shards_of(&view, me, &base.cut().ends);
            cx.effects.push_back(Effect::ExpectShards(shards));
        }
        let is_redoable = cx.history.view().and_then(|old| redo::suppliers(old, &view)).is_some();
        let last_read = now;
        cx.prospect =
            Some(Self { view, fingerprint, gains, last_read, ready_since, is_redoable, due_at });
    }

    pub(super) fn announced(cx: &mut Context) {
        let now = cx.now.elapsed;
        if let Some(it) = cx.prospect.as_mut().filter(|it| it.is_redoable && it.is_hurried(now)) {
            it.due_at = Some(now + cx.settings.handover_lead);
        }
    }

    /// Whether only a checkpoint is missing.
    pub(super) fn is_hurried(&self, now: Duration) -> bool {
        self.ready_for(now).is_some() && self.due_at.is_none()
    }

    /// The view to append now, if it can redo, and when to ask again, in case that append fails.
    pub(super) fn due(cx: &mut Context) -> (Option<View>, Wake) {
        let now = cx.now.elapsed;
        let prospect = cx.prospect.as_mut().filter(|it| it.ready_for(now).is_some());
        let Some(Self { view, due_at: Some(due_at), .. }) = prospect else { return (None, None) };
        let next = (*due_at <= now).then(|| {
            *due_at = now + Intent::REPEAT;
            view.clone()
        });
        (next, Some(*due_at))
    }

    pub(super) fn is_forgotten(&self, now: Duration) -> bool {
        now - self.last_read >= FORGOTTEN
    }

    fn ready_for(&self, now: Duration) -> Option<Duration> {
        self.ready_since.filter(|_| now - self.last_read < Intent::LAPSE).map(|since| now - since)
    }

    /// Any other view, to append behind an announcement, given the time since the checkpoint before it was
    /// taken: what changed in that time is either loaded or replayed in the pause.
    pub(super) fn due_behind(cx: &Context, span: Duration) -> Option<View> {
        let prospect = cx.prospect.as_ref().filter(|it| !it.is_redoable)?;
        let waited = prospect.ready_for(cx.now.elapsed)?;
        let is_young = span <= cx.settings.handover_span + waited.mul_f64(LENIENCE);
        is_young.then(|| prospect.view.clone())
    }
}
