//! Chooses the shard for the next record, and the time to append it.
//!
//! Each shard has at most one of this gateway's appends in flight. So a slow log leads to larger
//! records instead of more records, and a frozen shard blocks one record and is then skipped. If no
//! append is in flight, a record leaves at once. Otherwise appends are spaced just enough that some
//! shard is always idle.
//!
//! All shards share the log's disks, so a slow or failed append says nothing about its shard. It is
//! repeated only once it has failed, or a later one has overtaken it.

use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_engine::Epoch;
use epochwright_log::Offset;

use crate::tuning::TUNING;

/// Where a record is in the log, and when it was appended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordLocation {
    shard: u16,
    offset: Offset,
    since: EpochInstant,
}

#[derive(Clone, Copy, Debug)]
struct EpochInstant {
    time: Instant,
    epoch: Epoch,
}

pub(crate) enum RecordStatus {
    Waiting,
    Executed,
    /// Epochs keep running, but take nothing from the record's shard.
    Skipped,
}

struct Append {
    submissions: Vec<u64>,
    began: Instant,
    stalled: bool,
}

struct Shard {
    append: Option<Append>,
    unhealthy_at: Option<Instant>,
    /// When an append last failed.
    failed_at: Option<Instant>,
    /// The offset after the last executed record, and when an epoch last took input from this
    /// shard.
    end: Offset,
    advanced: EpochInstant,
    /// The offset after this gateway's last append, or `None` if there was none or it failed.
    appended: Option<Offset>,
}

impl Shard {
    fn has_cooled_down(&self, rest: Duration, now: Instant) -> bool {
        self.unhealthy_at.is_none_or(|at| now - at >= rest)
            && self.failed_at.is_none_or(|at| now - at >= TUNING.append.retry_pause)
    }

    fn is_healthy(&self, now: Instant) -> bool {
        self.has_cooled_down(TUNING.append.unhealthy_for, now)
            && !self.append.as_ref().is_some_and(|append| append.stalled)
    }
}

pub(crate) struct Shards {
    shards: Vec<Shard>,
    /// When the newest append that has succeeded began.
    newest_success: Instant,
    turn: usize,
    last_append: Instant,
    usual_latency: Duration,
    epoch: Epoch,
}

impl Shards {
    pub(crate) fn new(count: u16, turn: usize, now: Instant) -> Self {
        let advanced = EpochInstant { time: now, epoch: 0 };
        let shards = (0..count).map(|_| Shard {
            append: None,
            unhealthy_at: None,
            failed_at: None,
            end: 0,
            advanced,
            appended: None,
        });
        let (shards, turn) = (shards.collect(), turn % usize::from(count));
        Self {
            shards,
            newest_success: now,
            turn,
            last_append: now,
            usual_latency: Duration::ZERO,
            epoch: 0,
        }
    }

    pub(crate) fn count(&self) -> usize {
        self.shards.len()
    }

    /// The earliest time at which a record that is not full may be appended, if that is in the
    /// future.
    pub(crate) fn spaced_until(&self, now: Instant) -> Option<Instant> {
        // Leave a quarter of the shards idle, for the appends that take longer than usual.
        let parts = (self.count() as u32 * 3 / 4).max(2);
        let spacing = (self.usual_latency / parts)
            .clamp(TUNING.append.min_spacing, TUNING.append.max_spacing);
        let until = self.last_append + spacing;
        (now < until && self.shards.iter().any(|shard| shard.append.is_some())).then_some(until)
    }

    /// The next idle shard. An unhealthy shard is chosen only if all are unhealthy or stalled.
    pub(crate) fn choose(&self, now: Instant) -> Option<u16> {
        let any_healthy = self.shards.iter().any(|shard| shard.is_healthy(now));
        let rest = if any_healthy { TUNING.append.unhealthy_for } else { TUNING.append.min_stall };
        let mut in_turn = (self.turn..self.shards.len()).chain(0..self.turn);
        let ready = |shard: &Shard| shard.append.is_none() && shard.has_cooled_down(rest, now);
        in_turn.find(|index| ready(&self.shards[*index])).map(|index| index as u16)
    }

    pub(crate) fn begin(&mut self, shard: u16, submissions: Vec<u64>, now: Instant) {
        let index = usize::from(shard);
        self.shards[index].append = Some(Append { submissions, began: now, stalled: false });
        self.turn = (index + 1) % self.shards.len();
        self.last_append = now;
    }

    /// The lowest offset that the shard's next record can get, or `None` if it should not be
    /// previewed. All replies of an epoch wait for a previewed record, so previews stop while any
    /// shard is unhealthy or the log is slow. A late record would also be copied into a cut, and
    /// go from there to every reader of cuts.
    pub(crate) fn earliest_for_preview(&self, shard: u16, now: Instant) -> Option<Offset> {
        let Shard { appended, end, .. } = &self.shards[usize::from(shard)];
        let is_healthy = self.shards.iter().all(|shard| shard.is_healthy(now));
        let limit = TUNING.append.max_preview_latency;
        let mut in_flight = self.shards.iter().filter_map(|shard| shard.append.as_ref());
        let is_quick = self.usual_latency < limit && in_flight.all(|it| now - it.began < limit);
        appended.filter(|_| is_healthy && is_quick).map(|appended| appended.max(*end))
    }

    /// Ends an append. Returns its submissions, and the record's location if it succeeded.
    pub(crate) fn finish(
        &mut self,
        shard: u16,
        offset: Option<Offset>,
        now: Instant,
    ) -> (Vec<u64>, Option<RecordLocation>) {
        let stall = self.stall();
        let state = &mut self.shards[usize::from(shard)];
        let append = state.append.take().expect("only an append that began can finish");
        state.appended = offset.map(|offset| offset + 1);
        match offset {
            // Cap the sample, so that one outage does not delay the detection of the next.
            Some(_) => {
                self.usual_latency = (self.usual_latency * 7 + stall.min(now - append.began)) / 8;
                self.newest_success = self.newest_success.max(append.began);
            }
            None => state.failed_at = Some(now),
        }
        let since = EpochInstant { time: now, epoch: self.epoch };
        (append.submissions, offset.map(|offset| RecordLocation { shard, offset, since }))
    }

    fn stall(&self) -> Duration {
        (self.usual_latency * TUNING.append.stall_factor)
            .clamp(TUNING.append.min_stall, TUNING.append.unhealthy_for)
    }

    /// Returns the submissions of the appends that have stalled since the last call.
    pub(crate) fn newly_stalled(&mut self, now: Instant) -> Vec<u64> {
        let (stall, mut submissions) = (self.stall(), Vec::new());
        for append in self.shards.iter_mut().filter_map(|shard| shard.append.as_mut()) {
            let is_overtaken = append.began < self.newest_success;
            if !append.stalled && now - append.began >= stall && is_overtaken {
                append.stalled = true;
                submissions.extend(&append.submissions);
            }
        }
        submissions
    }

    pub(crate) fn observe(&mut self, cut: &Cut, now: Instant) {
        self.epoch = cut.epoch;
        for ((number, shard), end) in (0..).zip(&mut self.shards).zip(&cut.ends) {
            // An epoch may have taken only a part of a record.
            if shard.end != *end || cut.inputs.iter().any(|(gave, _)| *gave == number) {
                (shard.end, shard.advanced) = (*end, EpochInstant { time: now, epoch: cut.epoch });
            }
        }
    }

    /// Returns the status of a record. A shard that epochs are skipping is marked as unhealthy.
    pub(crate) fn record_status(&mut self, place: RecordLocation, now: Instant) -> RecordStatus {
        let shard = &mut self.shards[usize::from(place.shard)];
        let long_ago = |moment: EpochInstant| {
            now - moment.time >= TUNING.append.skipped_after
                && self.epoch > moment.epoch + TUNING.append.epochs_under_way
        };
        if place.offset < shard.end {
            RecordStatus::Executed
        } else if long_ago(place.since) && long_ago(shard.advanced) {
            shard.unhealthy_at = Some(now);
            RecordStatus::Skipped
        } else {
            RecordStatus::Waiting
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_append_is_repeated_only_once_it_is_overtaken() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut shards = Shards::new(2, 0, start);
        shards.begin(0, vec![1], at(1));
        shards.begin(1, vec![2], at(2));
        assert!(shards.newly_stalled(at(2000)).is_empty());
        shards.finish(1, Some(0), at(2000));
        assert_eq!(shards.earliest_for_preview(1, at(2000)), None);
        assert_eq!(shards.newly_stalled(at(2000)), [1]);

        shards.finish(0, None, at(2000));
        assert_eq!(shards.choose(at(2000) + TUNING.append.retry_pause), Some(0));
    }

    #[test]
    fn records_leave_six_times_in_each_append_and_still_find_a_shard() {
        let records = {
            let start = Instant::now();
            let mut shards = Shards::new(8, 0, start);
            let (mut appends, mut left) = (std::collections::VecDeque::new(), 0);
            for tick in 0..20_000 {
                let now = start + Duration::from_micros(100 * tick);
                while let Some((shard, _)) = appends.pop_front_if(|(_, ends)| *ends <= now) {
                    shards.finish(shard, Some(0), now);
                }
                let is_measured = tick >= 10_000;
                match shards.choose(now) {
                    _ if shards.spaced_until(now).is_some() => {}
                    Some(shard) => {
                        shards.begin(shard, Vec::new(), now);
                        appends.push_back((shard, now + Duration::from_millis(12)));
                        left += u32::from(is_measured);
                    }
                    None => assert!(!is_measured, "a record had to wait for a shard"),
                }
            }
            left
        };
        assert_eq!((records + 5) / 10, 50);
    }

    #[test]
    fn records_are_previewed_only_while_every_shard_takes_appends() {
        let now = Instant::now();
        let mut shards = Shards::new(2, 0, now);
        assert_eq!(shards.earliest_for_preview(0, now), None);
        shards.begin(0, Vec::new(), now);
        shards.finish(0, Some(6), now);
        assert_eq!(shards.earliest_for_preview(0, now), Some(7));

        shards.begin(1, Vec::new(), now);
        shards.begin(0, Vec::new(), now + Duration::from_millis(1));
        shards.finish(0, Some(7), now + Duration::from_millis(2));
        assert_eq!(shards.earliest_for_preview(0, now), Some(8));
        let stalled = now + TUNING.append.min_stall;
        shards.newly_stalled(stalled);
        assert_eq!(shards.earliest_for_preview(0, stalled), None);
        shards.finish(1, None, stalled);
        assert_eq!(shards.earliest_for_preview(0, stalled), None);
        let rested = stalled + TUNING.append.retry_pause;
        assert_eq!([0, 1].map(|shard| shards.earliest_for_preview(shard, rested)), [Some(8), None]);
    }
}
