//! Which shard takes the next record, and when.
//!
//! A shard has at most one of this gateway's appends in flight. So a slow log makes records larger,
//! not more, and a frozen shard traps one record and is then passed over. With nothing in flight a
//! record leaves at once; otherwise appends are spaced, because each costs the log an fsync.

use std::time::{Duration, Instant};

use epochwright_cluster::Cut;
use epochwright_engine::Epoch;
use epochwright_log::Offset;

use crate::limits;

/// An append has stalled when it has taken this many times as long as is usual.
const STALL_FACTOR: u32 = 4;
/// Cuts that were under way when a record was appended cannot be blamed for leaving it out.
const EPOCHS_UNDER_WAY: Epoch = 3;

/// Where a record is in the log, and since when.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place {
    shard: u16,
    offset: Offset,
    since: Moment,
}

#[derive(Clone, Copy, Debug)]
struct Moment {
    time: Instant,
    epoch: Epoch,
}

pub(crate) enum Fate {
    Waiting,
    Executed,
    /// Epochs go by, and take nothing from its shard.
    PassedOver,
}

struct Append {
    submissions: Vec<u64>,
    began: Instant,
    stalled: bool,
}

struct Shard {
    append: Option<Append>,
    sick_at: Option<Instant>,
    /// The offset after the last record that was executed, and when it last grew.
    end: Offset,
    advanced: Moment,
}

pub(crate) struct Shards {
    shards: Vec<Shard>,
    turn: usize,
    last_append: Instant,
    usual_latency: Duration,
    epoch: Epoch,
}

impl Shards {
    pub(crate) fn new(count: u16, turn: usize, now: Instant) -> Self {
        let advanced = Moment { time: now, epoch: 0 };
        let shards = (0..count).map(|_| Shard { append: None, sick_at: None, end: 0, advanced });
        let (shards, turn) = (shards.collect(), turn % usize::from(count));
        Self { shards, turn, last_append: now, usual_latency: Duration::ZERO, epoch: 0 }
    }

    /// When a record that is not full may leave, if that is not yet.
    pub(crate) fn spaced_until(&self, now: Instant) -> Option<Instant> {
        let until = self.last_append + limits::APPEND_SPACING;
        (now < until && self.shards.iter().any(|shard| shard.append.is_some())).then_some(until)
    }

    /// The next idle shard. A sick one is taken only when all are sick or stalled.
    pub(crate) fn choose(&self, now: Instant) -> Option<u16> {
        let rested = |shard: &Shard, rest| shard.sick_at.is_none_or(|at| now - at >= rest);
        let well = |shard: &Shard| {
            rested(shard, limits::SICK_SHARD)
                && !shard.append.as_ref().is_some_and(|append| append.stalled)
        };
        let any_well = self.shards.iter().any(well);
        let rest = if any_well { limits::SICK_SHARD } else { limits::LEAST_STALL };
        let mut in_turn = (self.turn..self.shards.len()).chain(0..self.turn);
        let ready = |shard: &Shard| shard.append.is_none() && rested(shard, rest);
        in_turn.find(|index| ready(&self.shards[*index])).map(|index| index as u16)
    }

    pub(crate) fn begin(&mut self, shard: u16, submissions: Vec<u64>, now: Instant) {
        let index = usize::from(shard);
        self.shards[index].append = Some(Append { submissions, began: now, stalled: false });
        self.turn = (index + 1) % self.shards.len();
        self.last_append = now;
    }

    /// Ends an append. Returns its submissions, and their place if it succeeded.
    pub(crate) fn finish(
        &mut self,
        shard: u16,
        offset: Option<Offset>,
        now: Instant,
    ) -> (Vec<u64>, Option<Place>) {
        let stall = self.stall();
        let state = &mut self.shards[usize::from(shard)];
        let append = state.append.take().expect("only an append that began can finish");
        match offset {
            // Capped, so that one outage does not blunt the sense for the next.
            Some(_) => {
                self.usual_latency = (self.usual_latency * 7 + stall.min(now - append.began)) / 8;
            }
            None => state.sick_at = Some(now),
        }
        let since = Moment { time: now, epoch: self.epoch };
        (append.submissions, offset.map(|offset| Place { shard, offset, since }))
    }

    fn stall(&self) -> Duration {
        (self.usual_latency * STALL_FACTOR).clamp(limits::LEAST_STALL, limits::SICK_SHARD)
    }

    /// The submissions of the appends that have stalled since this was last asked.
    pub(crate) fn newly_stalled(&mut self, now: Instant) -> Vec<u64> {
        let (stall, mut submissions) = (self.stall(), Vec::new());
        for append in self.shards.iter_mut().filter_map(|shard| shard.append.as_mut()) {
            if !append.stalled && now - append.began >= stall {
                append.stalled = true;
                submissions.extend(&append.submissions);
            }
        }
        submissions
    }

    pub(crate) fn observe(&mut self, cut: &Cut, now: Instant) {
        self.epoch = cut.epoch;
        for (shard, end) in self.shards.iter_mut().zip(&cut.ends) {
            if shard.end != *end {
                (shard.end, shard.advanced) = (*end, Moment { time: now, epoch: cut.epoch });
            }
        }
    }

    /// What has become of a record. A shard that is being passed over is avoided from now on.
    pub(crate) fn fate(&mut self, place: Place, now: Instant) -> Fate {
        let shard = &mut self.shards[usize::from(place.shard)];
        let long_ago = |moment: Moment| {
            now - moment.time >= limits::UNREAD_SHARD
                && self.epoch > moment.epoch + EPOCHS_UNDER_WAY
        };
        if place.offset < shard.end {
            Fate::Executed
        } else if long_ago(place.since) && long_ago(shard.advanced) {
            shard.sick_at = Some(now);
            Fate::PassedOver
        } else {
            Fate::Waiting
        }
    }
}
