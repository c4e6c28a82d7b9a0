//! A planned view change, as a worker sees it.
//!
//! It ends in the same recovery as any other view change, in which every partition is swapped:
//!
//! 1. A coordinator appends an [`Intent`]. The old view keeps running, and postpones cleaning the
//!    store.
//! 2. Future members load all that they will hold, as owners or as standbys, unless they have it already.
//!    Nobody drops anything before the view, so no partition is ever without a standby because of it.
//! 3. When all have reported that, the coordinator marks the intent ready.
//! 4. Worker 0 appends the view behind one of its cuts. It keeps the owners that a handover has chosen, if it can.
//!
//! A failure at any point causes its own view, and the intent is forgotten. It outlasts a [handover](crate::Handover).
//!
//! No version takes over epochs of another that are not in a checkpoint. So in an
//! [upgrade](crate::control::upgrade), worker 0 takes checkpoints in quick succession at the last step. The
//! members drain after a quick one, and the view follows once they have quiesced.

use std::time::Duration;

use epochwright_engine::{PartitionId, WorkerIndex};

use crate::tuning::TUNING;
use crate::worker::Context;
use crate::{Intent, View};

/// How long a worker keeps the standbys for an intent after its last repeat. They are expensive, so they
/// outlast a coordinator's hesitation.
const PLANNED_VIEW_TTL: Duration = TUNING.views.repeat_interval.saturating_mul(10);
/// Worker 0 appends a planned view this long after it is ready, and tries again as often.
const HANDOVER_DELAY: Duration = Duration::from_millis(100);
/// Each second of waiting for a recent checkpoint raises the acceptable age by this many
/// seconds, so that the wait ends.
const HANDOVER_RELAXATION: f64 = 0.1;
/// An upgrade waits until the second newest checkpoint is at most this old.
const HANDOVER_SPAN: Duration = Duration::from_millis(70);

pub(crate) struct PlannedView {
    view: View,
    pub(crate) fingerprint: u64,
    /// The partitions that this worker would gain.
    pub(crate) gains: Vec<PartitionId>,
    /// Those of which it would keep standbys, apart from the ones that it owns now.
    pub(crate) standbys: Vec<PartitionId>,
    /// The view runs another version than the present one.
    pub(crate) is_upgrade: bool,
    last_read: Duration,
    ready_since: Option<Duration>,
    /// On worker 0: the upgrade waits only for the members to quiesce.
    is_draining: bool,
    /// On worker 0: when it last attached the view to a cut.
    handed_over: Option<Duration>,
}

impl PlannedView {
    /// `known` is what the last intent planned.
    pub(crate) fn read(cx: &Context, known: Option<Self>, intent: Intent) -> Self {
        let (now, me, fingerprint) = (cx.now.elapsed, &cx.identity.member, intent.fingerprint());
        let owned = |view: &View| {
            Vec::from_iter(view.index_of(me).into_iter().flat_map(|me| view.placement.owned_by(me)))
        };
        let held = cx.history.view().map(owned).unwrap_or_default();
        let mut gains = owned(&intent.view);
        gains.retain(|partition| held.binary_search(partition).is_err());

        let same = known.filter(|known| known.fingerprint == fingerprint);
        if same.is_none() && !gains.is_empty() {
            tracing::info!(view = intent.view.number, partitions = gains.len(), "preparing a move");
        }
        let is_draining = same.as_ref().is_some_and(|known| known.is_draining);
        let is_upgrade = cx.history.view().is_some_and(|it| it.version() != intent.view.version());
        // An upgrade's pause would include the check of every standby.
        let standbys = intent.view.standbys_of(me).filter(|_| !is_upgrade);
        let standbys = Vec::from_iter(standbys.filter(|it| held.binary_search(it).is_err()));
        let handed_over = same.as_ref().and_then(|known| known.handed_over);
        let ready_since = same.and_then(|known| known.ready_since).or(intent.ready.then_some(now));
        let view = intent.view;
        Self {
            view,
            fingerprint,
            gains,
            standbys,
            is_upgrade,
            last_read: now,
            ready_since,
            is_draining,
            handed_over,
        }
    }

    /// The same plan, after a handover has changed what this worker owns and has taken the plan's number.
    pub(crate) fn renumbered(self, cx: &Context) -> Self {
        let view = View { number: cx.history.view_number() + 1, ..self.view.clone() };
        let (intent, last_read) =
            (Intent { view, ready: self.ready_since.is_some() }, self.last_read);
        Self { last_read, ..Self::read(cx, Some(self), intent) }
    }

    pub(crate) fn is_forgotten(&self, now: Duration) -> bool {
        now - self.last_read >= PLANNED_VIEW_TTL
    }

    /// For how long the view has been waiting only for worker 0.
    pub(crate) fn ready_for(&self, now: Duration) -> Option<Duration> {
        self.ready_since
            .filter(|_| now - self.last_read < TUNING.views.intent_ttl)
            .map(|since| now - since)
    }

    pub(crate) fn wants_drain(&self, now: Duration) -> bool {
        self.is_draining && self.ready_for(now).is_some()
    }

    /// The view to append behind a cut, if any. If the cut announces a checkpoint, `span` is the time
    /// since the previous one was taken. An upgrade's drain takes about as long.
    pub(crate) fn due(
        &mut self,
        cx: &Context,
        span: Option<Duration>,
        quiesced: bool,
    ) -> Option<View> {
        let quarantine = cx.history.log().quarantine();
        let seeks_bad_input = quarantine.streak.screens() || quarantine.screens_some();
        let now = cx.now.elapsed;
        let waited = self.ready_for(now)?;
        let is_due = if self.is_upgrade {
            let quick = HANDOVER_SPAN + waited.mul_f64(HANDOVER_RELAXATION);
            self.is_draining |=
                span.is_some_and(|span| span <= quick || waited >= TUNING.views.ready_timeout / 2);
            quiesced
        } else if seeks_bad_input && waited < TUNING.views.ready_timeout / 2 {
            // Every view makes gateways repeat their calls, and screening begin again. If each worker that
            // bad input has killed came back at once, there would be twice as many views.
            false
        } else {
            self.handed_over.map_or(waited, |at| now - at) >= HANDOVER_DELAY
        };
        self.handed_over = is_due.then_some(now).or(self.handed_over);
        let first_owners = || self.first_owners(cx).unwrap_or_default();
        is_due.then(|| View { first_owners: first_owners(), ..self.view.clone() })
    }

    /// The present owners, if they are few. So a machine that returns to its team joins no step. A partition that changes
    /// its team goes to an owner there.
    fn first_owners(&self, cx: &Context) -> Option<Vec<WorkerIndex>> {
        let (view, next) = (cx.history.view()?, &self.view);
        let places = Vec::from_iter(view.members.iter().map(|it| next.index_of(it)));
        let owners = (0..).zip(&view.placement.owners).map(|(id, owner)| {
            let present = next.holders(id).find(|it| Some(*it) == places[usize::from(*owner)]);
            present.or_else(|| next.holders(id).find(|it| places.contains(&Some(*it))))
        });
        let are_few = !next.teams.is_empty() && !view.has_owners_of(cx.history.home());
        (are_few && !self.is_upgrade).then(|| owners.collect())?
    }
}
