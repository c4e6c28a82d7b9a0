//! Estimates how many owners the load needs.
//!
//! The engines' busy time does not say. The owners' network or hubs may give out while the engines are idle for two
//! thirds of the time. And much of that time goes to the steps themselves, so it grows with the number of owners.
//!
//! So the limit is learned: it is the rate of calls for each owner when they were last *strained*, whatever the cause.
//! That is when all epochs of half a second
//!
//! - leave many calls waiting, or shed them; or
//! - take much longer than their steps' round trips explain, with a good part of that time spent on work.
//!
//! A late owner makes epochs long too, but its round trips explain that. And the backlog of a pause does not count.
//! If the owners then do clearly more, the limit was one of other calls. What they do takes its place, unless they do it with ease.

use std::collections::VecDeque;
use std::time::Duration;

use super::choice::tolerated;
use crate::tuning::TUNING;
use crate::{Cut, Pace, overload};

/// So many epochs in a row show strain, if they span this time. A load that starts at once meets cold caches and
/// connections, and leaves a backlog for a few tenths of a second.
const EPOCHS: usize = 5;
const SPAN: Duration = TUNING.detection.pulse.saturating_mul(2);
/// Owners that are less busy than this wait for something that more owners would not hasten, such as the log or one
/// hot key. Long epochs alone are weaker evidence, and need twice as much.
const LEAST_BUSY: f32 = 0.125;
/// A limit is forgotten soon after the rate has fallen below this part of the one that showed it, since other calls
/// have other limits.
const EBB: f32 = 0.7;
/// Busy time counts as load up to this many times what the calls' own runs take.
const OVERHEAD: f32 = 3.0;

#[derive(Debug)]
struct Strain {
    at: Duration,
    /// When the rate was last about as high.
    confirmed: Duration,
    /// The calls a second, and the largest owner's part of them.
    rate: f32,
    limit: f32,
    /// That of the latest owner, in seconds.
    round_trip: f32,
}

#[derive(Debug, Default)]
pub(super) struct Demand {
    /// The last cuts, each with the time since the one before.
    recent: VecDeque<(Duration, Pace)>,
    /// The time that those took.
    span: Duration,
    last_cut: Duration,
    last_gap: Duration,
    last_pace: Pace,
    owners_changed: Duration,
    cuts_in_view: usize,
    /// Until then the owners may be catching up.
    excused_until: Duration,
    /// The work of all owners together, in workers.
    busy: f32,
    /// Moving averages of the calls a second, and of the workers that their runs would keep busy.
    rate: f32,
    running: f32,
    /// The same for the last epoch alone.
    last_running: f32,
    /// The largest owner's part of the partitions.
    share: f32,
    round_trip: f32,
    strain: Option<Strain>,
    is_strained: bool,
}

impl Demand {
    pub(super) fn cut(&mut self, now: Duration, cut: &Cut) {
        let gap = now - std::mem::replace(&mut self.last_cut, now);
        (self.last_gap, self.busy) = (gap, cut.busy_permille as f32 / 1000.0);
        let (memory, seconds) = (TUNING.detection.standstill.as_secs_f32(), gap.as_secs_f32());
        self.rate = (memory * self.rate + cut.pace.calls as f32) / (memory + seconds);
        self.running =
            (memory * self.running + cut.pace.run_micros as f32 / 1e6) / (memory + seconds);
        self.last_running =
            cut.pace.run_micros as f32 / cut.pace.took().max(gap).as_micros().max(1) as f32;

        self.cuts_in_view += 1;
        let before = std::mem::replace(&mut self.last_pace, cut.pace);
        if before.calls > 0 && gap > TUNING.detection.stall + 3 * before.took() {
            self.excused_until = self.excused_until.max(now + gap.min(TUNING.detection.standstill));
        } else if now >= self.excused_until {
            self.recent.push_back((gap, cut.pace));
            self.span += cut.pace.took().max(gap);
            while let Some((gap, oldest)) =
                self.recent.front().filter(|_| self.recent.len() > EPOCHS)
                && self.span >= SPAN + oldest.took().max(*gap)
            {
                self.span -= oldest.took().max(*gap);
                self.recent.pop_front();
            }
        }
    }

    /// The epochs so far say nothing about the new owners. Another coordinator may have seen the strain first.
    pub(super) fn owners_changed(&mut self, now: Duration, is_for_load: bool) {
        if is_for_load && !self.recent.is_empty() {
            self.note_strain(now);
        }
        self.recent.clear();
        (self.span, self.cuts_in_view) = (Duration::ZERO, 0);
        (self.owners_changed, self.excused_until) = (now, now + TUNING.detection.standstill);
    }

    /// Takes the largest share of the partitions that an owner has, and the latest owner's round trip in seconds.
    pub(super) fn examine(&mut self, now: Duration, share: f32, round_trip: f32) {
        (self.share, self.round_trip) = (share, round_trip);
        self.strain.take_if(|it| {
            if self.rate >= EBB * it.rate {
                it.confirmed = now;
            }
            now - it.confirmed > TUNING.detection.overdue || now - it.at > TUNING.detection.memory
        });
        let is_long = |(_, it): &(_, Pace)| {
            let crossings = Duration::from_secs_f32(2.0 * f32::from(it.steps) * round_trip);
            it.took() > overload::Tuning::DEFAULT.min_work + crossings
        };
        let busy = share * self.recent_rate(|it| it.work_micros) / 1e6;
        let is_complete = self.recent.len() >= EPOCHS && self.span >= SPAN;
        self.is_strained = is_complete
            && ((busy >= LEAST_BUSY && self.recent.iter().all(|(_, it)| it.is_backlogged))
                || (busy >= 2.0 * LEAST_BUSY && self.recent.iter().all(is_long)));
        let carried = share * self.recent_rate(|it| it.calls);
        let was_wrong = self.strain.take_if(|it| is_complete && EBB * carried > it.limit).is_some();
        let is_hard = || self.recent.iter().any(|it| it.1.is_backlogged || is_long(it));
        if self.is_strained || (was_wrong && is_hard()) {
            self.note_strain(now);
        }
    }

    fn note_strain(&mut self, now: Duration) {
        let (rate, round_trip) = (self.recent_rate(|it| it.calls), self.round_trip);
        let limit = rate * self.share;
        self.strain = Some(Strain { at: now, confirmed: now, rate, limit, round_trip });
    }

    /// How much of this the recent epochs had for each second.
    fn recent_rate(&self, of: fn(&Pace) -> u32) -> f32 {
        self.recent.iter().map(|(_, it)| of(it) as f32).sum::<f32>()
            / self.span.as_secs_f32().max(f32::EPSILON)
    }

    /// The workers that the calls would keep busy if the owners were few.
    fn load(&self) -> f32 {
        self.busy.min(OVERHEAD * self.running.max(self.last_running))
    }

    /// The part of the time that an owner has lately cost, whose round trips are `excess` too long. That is what neither
    /// work nor steps with the usual round trip explain of the epochs, as far as this excess does.
    ///
    /// A cut tells of the epoch before its own. Under load epochs follow each other at once, so the gaps between cuts
    /// tell sooner. The first epochs of a view have a backlog, and say nothing.
    pub(super) fn overrun(&self, now: Duration, usual: f32, excess: f32) -> f32 {
        let pace = self.last_pace;
        if pace.calls == 0 || self.cuts_in_view < EPOCHS {
            return 0.0;
        }
        let gap = self.last_gap.max(now - self.last_cut) * u32::from(self.is_heavy());
        let length = pace.took().max(gap).as_secs_f32().max(f32::EPSILON);
        let (work, crossings) =
            (self.share * pace.work_micros as f32 / 1e6, 2.0 * f32::from(pace.steps));
        (length - work - crossings * usual).min(crossings * excess).max(0.0) / length
    }

    /// Whether the load is more than one worker could do.
    pub(super) fn is_heavy(&self) -> bool {
        self.load() > 1.0
    }

    /// Whether the owners have too much to do.
    pub(super) fn is_too_much(&self) -> bool {
        self.is_strained || !self.can_carry(self.share)
    }

    /// Whether the owners have run for a while, and no strain is remembered.
    pub(super) fn is_relaxed(&self, now: Duration) -> bool {
        self.strain.is_none() && now - self.owners_changed >= TUNING.detection.overdue
    }

    /// Whether the engines could do the work if the largest owner had this share. That is reason enough to leave a
    /// late machine out, since it would slow all the others.
    pub(super) fn can_carry(&self, share: f32) -> bool {
        self.load() * share <= TUNING.placement.busy as f32
    }

    /// Whether owners that were about as late as this have been strained. Their own lateness may be why, and a machine
    /// that is no worse still takes half of one's load. One that may have stopped does not.
    pub(super) fn needs_even(&self, lateness: f32) -> bool {
        lateness < TUNING.detection.stall.as_secs_f32()
            && self.strain.as_ref().is_some_and(|it| lateness <= tolerated(it.round_trip))
    }

    /// Whether they would then have room for twice the load, in every respect.
    pub(super) fn has_headroom(&self, share: f32) -> bool {
        // At the limit itself, rounding must not decide.
        let fits = |it: &Strain| 2.0 * self.rate.max(it.rate) * share <= 1.01 * it.limit;
        self.can_carry(2.0 * share) && self.strain.as_ref().is_none_or(fits)
    }
}
