//! What a worker does as its memory runs out.
//!
//! Standbys, and then the large values that are safely in the store, may use only the part of
//! [`Settings::state_bytes`](super::Settings) that rows and replies leave free. That part is
//! calculated, because the process's size shrinks late or never when a value is dropped. The
//! measured size is a second line of defence.
//!
//! A worker with a disk [moves rows there](super::spiller) first. Only what must stay in memory then counts against
//! its standbys.
//!
//! If the worker died, its partitions would go to the others, which would then die too. So as the
//! process nears its limit, the worker first drops its standbys and every value that is not in use, and
//! then refuses calls. If its own state is the cause, it is *crowded*, and refuses only those that would add to that.
//! Otherwise, or if it goes on growing, it makes every worker refuse all new calls. If memory still grows, for example because a view gives it
//! more rows than it can hold, it cancels its loads. The view cannot start then, and the worker reports
//! that it is [out of memory](crate::Activity::OutOfMemory) until more workers join, or a later
//! attempt fits. A planned move never gets that far: a worker that cannot hold what it would gain
//! reports that, and the move waits.

use std::time::Duration;

use epochwright_engine::{Crowded, Partition};

use super::replicas::{Allowance, Replicas};
use super::spiller::Spiller;
use super::{Context, Effect, Observation, Wake};

/// Standbys that did not fit wait this many times as long as a load, since they are not urgent and
/// each attempt may get calls refused for a moment.
const PAUSE_FACTOR: u32 = 6;
/// Large values get at least this fraction of the memory for state, however large the rows are,
/// so that calls can still read them.
pub(crate) const MIN_VALUE_DIVISOR: usize = 8;

/// How near the process is to its memory limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pressure {
    #[default]
    Low,
    /// It keeps no standbys, and only the large values that are in use.
    High,
    /// New calls are refused.
    Short,
    /// Loads are given up.
    Full,
}

#[derive(Default)]
pub(super) struct MemoryGuard {
    pub(super) pressure: Pressure,
    is_crowded: bool,
    spiller: Spiller,
    /// The memory that the partitions outside the engine take.
    standby_bytes: usize,
    /// Cancelling a load frees memory, which does not mean that the load would now fit. So loads
    /// pause.
    loads_paused_until: Option<Duration>,
    standbys_paused_until: Option<Duration>,
    /// The intent whose partitions did not fit, by its fingerprint, and when to try it again.
    too_large: Option<(u64, Duration)>,
}

impl MemoryGuard {
    pub(super) fn note_pressure(&mut self, cx: &mut Context, pressure: Pressure) {
        let fixed: usize = cx.engine.partitions().map(Partition::fixed_bytes).sum();
        self.pressure = pressure;
        self.is_crowded = pressure == Pressure::Short && fixed > cx.settings.crowding_bytes;
        cx.engine.set_short_of_memory(pressure >= Pressure::Short);
    }

    pub(super) fn crowded(&self, cx: &Context) -> Option<Crowded> {
        let kind =
            || if self.spiller.has_room(cx) { Crowded::Memory } else { Crowded::MemoryAndDisk };
        self.is_crowded.then(kind)
    }

    pub(super) fn is_intent_too_large(&self, replicas: &Replicas) -> bool {
        let both = self.too_large.zip(replicas.planned_view.as_ref());
        both.is_some_and(|((fingerprint, _), planned)| fingerprint == planned.fingerprint)
    }

    /// `is_settled` says that the worker is a member, or is ready to become one.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        is_settled: bool,
        replicas: &mut Replicas,
    ) -> Wake {
        let now = cx.now.elapsed;
        let long_pause = cx.settings.load_pause * PAUSE_FACTOR;
        // A member that is short of memory makes every worker refuse calls. A spare may be short for
        // as long as its loads need buffers.
        let is_short = self.pressure >= Pressure::Short && is_settled;
        self.too_large.take_if(|(_, until)| *until <= now);
        if (is_short || self.pressure == Pressure::Full)
            && !self.is_intent_too_large(replicas)
            && let Some(planned_view) =
                replicas.planned_view.as_ref().filter(|it| !it.gains.is_empty())
        {
            tracing::warn!(
                partitions = planned_view.gains.len(),
                "too little memory for the partitions of a planned move, so they stay where they \
                 are; add workers, or give them more memory"
            );
            self.too_large = Some((planned_view.fingerprint, now + long_pause));
        }
        self.standbys_paused_until.take_if(|until| *until <= now);
        if self.pressure >= Pressure::High
            && self.standbys_paused_until.replace(now + long_pause).is_none()
            && replicas.bytes() > 0
        {
            tracing::warn!(
                "too little memory for standbys, so a failover has to load from the store"
            );
        }
        self.loads_paused_until.take_if(|until| *until <= now);
        if self.pressure == Pressure::Full {
            if replicas.is_loading() && replicas.lacking() > 0 {
                tracing::warn!(
                    partitions = replicas.lacking(),
                    "too little memory for this view's partitions, so nothing can commit; \
                     add workers, or give them more memory"
                );
            }
            self.loads_paused_until = Some(now + cx.settings.load_pause);
        }
        let loads = self.loads_paused_until.is_none();
        let heirs = loads && !self.is_intent_too_large(replicas);
        let (standbys, disk) = (self.standbys_paused_until.is_none(), self.spiller.has_room(cx));
        replicas.allow(cx, Allowance { loads, heirs, standbys, disk });
        self.standby_bytes = replicas.bytes();
        self.loads_paused_until
    }

    /// Moves some of the rows that exceed their memory limit to the disk.
    pub(super) fn spill_rows(
        &mut self,
        cx: &mut Context,
        replicas: &mut Replicas,
        is_idle: bool,
    ) -> Wake {
        self.spiller.advance(cx, replicas, self.pressure, is_idle)
    }

    /// The memory that droppable large values may use.
    fn room_for_values(&self, cx: &Context) -> usize {
        if self.pressure > Pressure::Low {
            return 0;
        }
        let fixed: usize = cx.engine.partitions().map(Partition::fixed_bytes).sum();
        cx.settings
            .state_bytes
            .saturating_sub(fixed + self.standby_bytes)
            .max(cx.settings.state_bytes / MIN_VALUE_DIVISOR)
    }

    /// Whether values that nobody requested can be cached without evicting others. They may not use the
    /// last tenth, or each eviction would make space for more of them.
    pub(super) fn has_room_for_values(&self, cx: &Context) -> bool {
        cx.engine.cached_bytes() < self.room_for_values(cx) / 10 * 9
    }

    /// Drops some of the values that exceed their memory limit.
    pub(super) fn drop_values(&self, cx: &mut Context, is_loading: bool) -> Wake {
        let before = cx.engine.cached_bytes();
        if !cx.engine.can_drop_values() {
            return None;
        }
        // No epoch runs during a load, so a value that was kept as recently used would stay until the
        // load ends.
        let spares_used = !is_loading && self.pressure < Pressure::Short;
        let has_more = cx.engine.drop_values(self.room_for_values(cx), spares_used);
        let bytes = before.saturating_sub(cx.engine.cached_bytes());
        if bytes > 0 {
            cx.effects.push_back(Effect::Observe(Observation::Dropped { bytes }));
        }
        has_more.then_some(cx.now.elapsed)
    }
}
