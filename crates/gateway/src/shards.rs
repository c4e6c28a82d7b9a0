//! Chooses the shard for the next record, and the time to append it.
//!
//! Each shard has at most one of this gateway's appends in flight. So a slow log leads to larger
//! records instead of more records, and a frozen shard blocks one record and is then skipped. If no
//! append is in flight, a record leaves at once. Otherwise appends are spaced by half of the usual
//! append latency, because each costs the log an fsync, and a log with slow fsyncs should get
//! fewer.
//!
//! That suits a lone log, which syncs each shard by itself.
//! Replicas keep one queue for all shards, so a slow or failed append says
//! nothing about its shard. It is repeated only once it has failed, or a later one has overtaken it.
//! Such a log also shares one fsync among all waiting appends. So they are spaced only enough that
//! some shard is always idle. While all are healthy, an append is only made in that shard's name, and its calls are
//! [divided](crate::routing) among several. Each record wakes its reader twice and costs the log's leader some messages,
//! so more records are followed by a longer pause.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_engine::Epoch;
use epochwright_log::Offset;

use crate::tuning::TUNING;

/// An append with more records than this is followed by no longer a pause, since calls wait for half of it.
const SPACED_RECORDS: usize = 5;

/// Where a record is in the log, and when it was appended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RecordLocation {
    /// The [reader](epochwright_cluster::Readers) that should take it.
    reader: u16,
    offset: Offset,
    since: EpochInstant,
}

#[derive(Clone, Copy, Debug)]
struct EpochInstant {
    time: Instant,
    epoch: Epoch,
}

/// Of several records, the last in this order counts.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RecordStatus {
    Executed,
    Waiting,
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
    /// When an append last failed, in a log with one queue.
    failed_at: Option<Instant>,
    /// The offset after the last executed record, and when that last moved.
    end: Offset,
    advanced: EpochInstant,
    /// The offset after this gateway's last append, or `None` if there was none or it failed.
    appended: Option<Offset>,
}

impl Shard {
    fn has_cooled_down(&self, rest: Duration, now: Instant) -> bool {
        self.unhealthy_at.is_none_or(|at| now - at >= rest)
            && self.failed_at.is_none_or(|at| now - at >= TUNING.append.min_spacing)
    }

    fn is_healthy(&self, now: Instant) -> bool {
        self.has_cooled_down(TUNING.append.unhealthy_for, now)
            && !self.append.as_ref().is_some_and(|append| append.stalled)
    }
}

pub(crate) struct Shards {
    shards: Vec<Shard>,
    /// When an epoch last took input from each reader.
    gave: BTreeMap<u16, EpochInstant>,
    pub(crate) has_one_queue: bool,
    /// When the newest append that has succeeded began.
    newest_success: Instant,
    turn: usize,
    last_append: Instant,
    /// How many records that had.
    last_records: usize,
    usual_latency: Duration,
    epoch: Epoch,
}

impl Shards {
    pub(crate) fn new(count: u16, has_one_queue: bool, turn: usize, now: Instant) -> Self {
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
            gave: BTreeMap::new(),
            has_one_queue,
            newest_success: now,
            turn,
            last_append: now,
            last_records: 1,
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
        let for_records =
            TUNING.append.record_spacing * self.last_records.min(SPACED_RECORDS) as u32;
        use epochwright_cluster::flip;
        let for_records = if flip::on(flip::ALL) { for_records * (1 + u32::from(flip::on(flip::WIDE))) } else { Duration::from_micros(500) };
        let (parts, least) = match self.has_one_queue {
            // Leave a quarter of the shards idle, for the appends that take longer than usual.
            true => ((self.count() as u32 * 3 / 4).max(2), for_records),
            false => (2, TUNING.append.min_spacing),
        };
        let spacing = (self.usual_latency / parts).clamp(least, TUNING.append.max_spacing);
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

    pub(crate) fn begin(
        &mut self,
        shard: u16,
        submissions: Vec<u64>,
        records: usize,
        now: Instant,
    ) {
        let index = usize::from(shard);
        self.shards[index].append = Some(Append { submissions, began: now, stalled: false });
        self.turn = (index + 1) % self.shards.len();
        (self.last_append, self.last_records) = (now, records);
    }

    /// Whether an append may have a record for every shard. Each would otherwise cost an fsync, or be
    /// held up by one shard that is in trouble.
    pub(crate) fn may_divide(&self, now: Instant) -> bool {
        self.has_one_queue && self.are_healthy(now)
    }

    fn are_healthy(&self, now: Instant) -> bool {
        self.shards.iter().all(|shard| shard.is_healthy(now))
    }

    /// The lowest offset that the shard's next record can get, or `None` if it should not be
    /// previewed. All replies of an epoch wait for a previewed record, so previews stop while any
    /// shard is unhealthy or the log is slow. A late record would also be copied into a cut, and
    /// go from there to every reader of cuts.
    pub(crate) fn earliest_for_preview(&self, shard: u16, now: Instant) -> Option<Offset> {
        let Shard { appended, end, .. } = &self.shards[usize::from(shard)];
        let limit = TUNING.append.max_preview_latency;
        let mut in_flight = self.shards.iter().filter_map(|shard| shard.append.as_ref());
        let is_quick = self.usual_latency < limit && in_flight.all(|it| now - it.began < limit);
        appended.filter(|_| self.are_healthy(now) && is_quick).map(|appended| appended.max(*end))
    }

    /// Ends an append. Returns its submissions, and its records' locations if it succeeded.
    pub(crate) fn finish(
        &mut self,
        shard: u16,
        offsets: Option<&[(u16, Offset)]>,
        now: Instant,
    ) -> (Vec<u64>, Option<Arc<[RecordLocation]>>) {
        let stall = self.stall();
        let state = &mut self.shards[usize::from(shard)];
        let append = state.append.take().expect("only an append that began can finish");
        match offsets {
            // Cap the sample, so that one outage does not delay the detection of the next.
            Some(_) => {
                self.usual_latency = (self.usual_latency * 7 + stall.min(now - append.began)) / 8;
                self.newest_success = self.newest_success.max(append.began);
            }
            None if self.has_one_queue => (state.failed_at, state.appended) = (Some(now), None),
            None => (state.unhealthy_at, state.appended) = (Some(now), None),
        }
        let since = EpochInstant { time: now, epoch: self.epoch };
        let locate = |&(reader, offset): &(u16, Offset)| {
            let appended = &mut self.read_by(reader).appended;
            *appended = Some(offset + 1).max(*appended);
            RecordLocation { reader, offset, since }
        };
        (append.submissions, offsets.map(|offsets| offsets.iter().map(locate).collect()))
    }

    fn read_by(&mut self, reader: u16) -> &mut Shard {
        let count = self.count();
        &mut self.shards[usize::from(reader) % count]
    }

    fn stall(&self) -> Duration {
        (self.usual_latency * TUNING.append.stall_factor)
            .clamp(TUNING.append.min_stall, TUNING.append.unhealthy_for)
    }

    /// Returns the submissions of the appends that have stalled since the last call.
    pub(crate) fn newly_stalled(&mut self, now: Instant) -> Vec<u64> {
        let (stall, mut submissions) = (self.stall(), Vec::new());
        for append in self.shards.iter_mut().filter_map(|shard| shard.append.as_mut()) {
            let may_gain = !self.has_one_queue || append.began < self.newest_success;
            if !append.stalled && now - append.began >= stall && may_gain {
                append.stalled = true;
                submissions.extend(&append.submissions);
            }
        }
        submissions
    }

    pub(crate) fn observe(&mut self, cut: &Cut, now: Instant) {
        self.epoch = cut.epoch;
        let moment = EpochInstant { time: now, epoch: cut.epoch };
        for (shard, end) in
            self.shards.iter_mut().zip(&cut.ends).filter(|(it, end)| it.end != **end)
        {
            (shard.end, shard.advanced) = (*end, moment);
        }
        // An epoch may have taken only a part of a record.
        self.gave.extend(cut.inputs.iter().map(|(reader, _)| (*reader, moment)));
    }

    /// Returns the status of an append. A shard that epochs are skipping is marked as unhealthy.
    pub(crate) fn status(&mut self, places: &[RecordLocation], now: Instant) -> RecordStatus {
        let all = places.iter().map(|place| self.record_status(*place, now));
        all.max().expect("an append has a record")
    }

    /// Whether epochs have taken all of an append's records.
    pub(crate) fn has_run(&self, places: &[RecordLocation]) -> bool {
        places
            .iter()
            .all(|place| place.offset < self.shards[usize::from(place.reader) % self.count()].end)
    }

    fn record_status(&mut self, place: RecordLocation, now: Instant) -> RecordStatus {
        let (epoch, gave) = (self.epoch, self.gave.get(&place.reader).copied());
        let shard = self.read_by(place.reader);
        let long_ago = |moment: EpochInstant| {
            now - moment.time >= TUNING.append.skipped_after
                && epoch > moment.epoch + TUNING.append.epochs_under_way
        };
        if place.offset < shard.end {
            RecordStatus::Executed
        } else if long_ago(place.since) && long_ago(shard.advanced) && gave.is_none_or(long_ago) {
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
    fn with_one_queue_a_slow_append_is_repeated_only_once_it_is_overtaken() {
        let start = Instant::now();
        let at = |ms| start + Duration::from_millis(ms);
        let mut shards = Shards::new(2, true, 0, start);
        shards.begin(0, vec![1], 1, at(1));
        shards.begin(1, vec![2], 1, at(2));
        assert!(shards.newly_stalled(at(2000)).is_empty());
        shards.finish(1, Some(&[(1, 0)]), at(2000));
        assert_eq!(shards.earliest_for_preview(1, at(2000)), None);
        assert_eq!(shards.newly_stalled(at(2000)), [1]);

        shards.finish(0, None, at(2000));
        assert_eq!(shards.choose(at(2000) + TUNING.append.min_spacing), Some(0));
    }

    #[test]
    fn with_one_queue_records_leave_three_times_as_often_and_still_find_a_shard() {
        let records = |has_one_queue| {
            let start = Instant::now();
            let mut shards = Shards::new(8, has_one_queue, 0, start);
            let (mut appends, mut left) = (std::collections::VecDeque::new(), 0);
            for tick in 0..20_000 {
                let now = start + Duration::from_micros(100 * tick);
                while let Some((shard, _)) = appends.pop_front_if(|(_, ends)| *ends <= now) {
                    shards.finish(shard, Some(&[(shard, 0)]), now);
                }
                let is_measured = tick >= 10_000;
                match shards.choose(now) {
                    _ if shards.spaced_until(now).is_some() => {}
                    Some(shard) => {
                        shards.begin(shard, Vec::new(), 1, now);
                        appends.push_back((shard, now + Duration::from_millis(12)));
                        left += u32::from(is_measured);
                    }
                    None => assert!(!is_measured, "a record had to wait for a shard"),
                }
            }
            left
        };
        assert_eq!([false, true].map(|it| (records(it) + 5) / 10), [17, 50]);
    }

    #[test]
    fn records_are_previewed_only_while_every_shard_takes_appends() {
        let now = Instant::now();
        let mut shards = Shards::new(2, false, 0, now);
        assert_eq!(shards.earliest_for_preview(0, now), None);
        shards.begin(0, Vec::new(), 1, now);
        shards.finish(0, Some(&[(0, 6)]), now);
        assert_eq!(shards.earliest_for_preview(0, now), Some(7));

        shards.begin(1, Vec::new(), 1, now);
        let stalled = now + TUNING.append.min_stall;
        shards.newly_stalled(stalled);
        assert_eq!(shards.earliest_for_preview(0, stalled), None);
        shards.finish(1, None, stalled);
        assert_eq!(shards.earliest_for_preview(0, stalled), None);
        let rested = stalled + TUNING.append.unhealthy_for;
        assert_eq!([0, 1].map(|shard| shards.earliest_for_preview(shard, rested)), [Some(7), None]);
    }
}
