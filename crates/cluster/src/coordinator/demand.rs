//! Estimates how many owners the load needs.
//!
//! The engines' busy time says how large the load is, but not how much of it the owners can take. Their network or
//! their hubs may give out while the engines are idle for two thirds of the time. So the limit is learned: it is how
//! busy the owners were when they were last *strained*, whatever the cause. That is when several epochs in a row
//!
//! - leave calls waiting, or shed them; or
//! - take much longer than their steps' round trips explain, with a good part of that time spent on calls.
//!
//! A late owner makes epochs long too, but its round trips explain that. And the backlog of a pause does not count
//! for as long again as the pause lasted.

use std::collections::VecDeque;
use std::time::Duration;

use crate::tuning::TUNING;
use crate::{Cut, Pace, overload};

/// So many epochs in a row show strain.
const EPOCHS: usize = 5;
/// Owners that are less busy than this wait for something that more owners would not hasten, such as the log or one
/// hot key. Long epochs alone are weaker evidence, and need twice as much.
const LEAST_LIMIT: f32 = 0.125;
/// While calls pile up, the load is taken to be this many times what gets done.
const UNSEEN: f32 = 1.5;
/// A limit is forgotten once the peak is below this part of the load that showed it, since other calls have other limits.
const EBB: f32 = 0.7;
/// The peak falls with this time constant. It can be short, since the owners widen quickly.
const PEAK_MEMORY: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Strain {
    at: Duration,
    /// The work of all owners together, and that of the largest.
    busy: f32,
    limit: f32,
}

#[derive(Debug, Default)]
pub(super) struct Demand {
    /// The last cuts, each with the time since the one before.
    recent: VecDeque<(Duration, Pace)>,
    last_cut: Duration,
    last_pace: Pace,
    /// Until then the owners may be catching up.
    excused_until: Duration,
    /// The work of all owners together, in workers: now, and the most lately.
    busy: f32,
    peak: f32,
    /// The largest owner's part of the partitions.
    share: f32,
    strain: Option<Strain>,
    is_strained: bool,
    updated: Duration,
}

impl Demand {
    pub(super) fn cut(&mut self, now: Duration, cut: &Cut) {
        let gap = now - std::mem::replace(&mut self.last_cut, now);
        self.busy = cut.busy_permille as f32 / 1000.0;
        let before = std::mem::replace(&mut self.last_pace, cut.pace);
        if before.work_micros > 0 && gap > TUNING.detection.stall + 3 * before.took() {
            self.excused_until = now + gap.min(TUNING.detection.standstill);
        } else if now >= self.excused_until {
            self.recent.push_back((gap, cut.pace));
            self.recent.drain(..self.recent.len().saturating_sub(EPOCHS));
        }
    }

    /// The epochs so far say nothing about the new owners. Another coordinator may have seen the strain first.
    pub(super) fn owners_changed(&mut self, now: Duration, is_for_load: bool) {
        if is_for_load && !self.recent.is_empty() {
            self.note_strain(now);
        }
        self.recent.clear();
    }

    /// Takes the largest share of the partitions that an owner has, and the latest owner's round trip in seconds.
    pub(super) fn examine(&mut self, now: Duration, share: f32, round_trip: f32) {
        let elapsed = now - std::mem::replace(&mut self.updated, now);
        self.peak = self.busy.max(self.peak * PEAK_MEMORY.div_duration_f32(PEAK_MEMORY + elapsed));
        self.strain
            .take_if(|it| self.peak < EBB * it.busy || now - it.at > TUNING.detection.memory);
        self.share = share;

        let is_long = |(_, it): &(_, Pace)| {
            let crossings = Duration::from_secs_f32(2.0 * f32::from(it.steps) * round_trip);
            it.took() > overload::Tuning::DEFAULT.min_work + crossings
        };
        let largest = if self.recent.len() == EPOCHS { self.recent_busy() * share } else { 0.0 };
        self.is_strained = (largest >= LEAST_LIMIT && self.piles_up())
            || (largest >= 2.0 * LEAST_LIMIT && self.recent.iter().all(is_long));
        if self.is_strained {
            self.note_strain(now);
        }
    }

    fn note_strain(&mut self, now: Duration) {
        let busy = self.recent_busy();
        let limit = self.limit().min(busy * self.share).max(LEAST_LIMIT);
        self.strain = Some(Strain { at: now, busy, limit });
        self.peak = self.peak.max(if self.piles_up() { UNSEEN * busy } else { busy });
    }

    fn recent_busy(&self) -> f32 {
        let span = self.recent.iter().map(|(gap, it)| it.took().max(*gap)).sum::<Duration>();
        let work = self.recent.iter().map(|(_, it)| it.work_micros as f32 / 1e6).sum::<f32>();
        work / span.as_secs_f32().max(f32::EPSILON)
    }

    fn piles_up(&self) -> bool {
        self.recent.iter().all(|(_, it)| it.is_backlogged)
    }

    /// Whether the load has lately been more than one worker could do.
    pub(super) fn is_heavy(&self) -> bool {
        self.peak > 1.0
    }

    /// Whether the owners have too much to do, if the largest has this share.
    pub(super) fn is_too_much(&self, share: f32) -> bool {
        self.is_strained || self.busy * share > TUNING.placement.busy as f32
    }

    /// Whether owners of which the largest has this share could carry so many times the recent peak.
    pub(super) fn fits(&self, times: f32, share: f32) -> bool {
        // At the limit itself, rounding must not decide.
        times * self.peak * share <= 1.01 * self.limit()
    }

    fn limit(&self) -> f32 {
        self.strain.as_ref().map_or(TUNING.placement.busy as f32, |it| it.limit)
    }
}
