//! How many calls an epoch takes from a shard, and which are shed when there are too many.
//!
//! Calls queue at their shard's reader, so that is where they are metered and shed. It needs no
//! estimate of the network's or the log's latency, and it sees the calls of every gateway.
//!
//! **[`EpochSizer`].** The calls in progress, new and deferred, are limited to what the cluster has lately
//! finished in a fixed time of its busiest worker. That is a bandwidth-delay product, as in BBR
//! (Cardwell et al., 2016). Where larger epochs conflict more, the rate falls and so does the size,
//! so a backlog cannot make epochs less efficient.
//!
//! **Overload**, for each shard's [`Shedder`]. A long queue alone is not overload: after a burst or
//! a pause it drains. It is overload if calls still arrive faster than they are taken, and the
//! cluster has been working at full size for most of the time that the oldest call has waited.
//!
//! **Shedding.** An epoch then also takes every record that has waited too long, and refuses the
//! calls beyond its size. They come from the largest [flows](flows). Each reply names its flow, and
//! the gateway then refuses most of that flow's excess before it reaches the log.
//!
//! **Floods.** If one flow is refused most of its calls while others lose none, it has little to
//! lose. Epochs are then kept short and nothing waits, so that it hardly delays the others.
//!
//! What is shed goes into the epoch's plan, so a replay needs none of this.

mod flows;
mod size;
mod usage;

use std::time::Duration;

pub use crate::tuning::overload::Tuning;
use epochwright_engine::Batch;
use flows::Demand;
pub use flows::{Flow, Flows};
pub use size::EpochSizer;
pub use usage::Usage;

/// How much of an average is left after one more epoch.
const KEPT: f64 = 0.875;

/// A record that waits for an epoch, or what is left of it.
#[derive(Clone)]
pub struct Waiting {
    pub batch: Batch,
    pub read_at: Duration,
    requests: usize,
}

impl Waiting {
    pub fn new(batch: Batch, read_at: Duration) -> Self {
        Self { requests: batch.requests().count(), batch, read_at }
    }

    /// Keeps the first so many requests, and returns any others.
    pub fn split_off(&mut self, requests: usize) -> Option<Self> {
        let others = self.requests.checked_sub(requests).filter(|others| *others > 0)?;
        self.requests = requests;
        Some(Self { batch: self.batch.split_off(requests), requests: others, ..*self })
    }
}

/// What a shard gives one epoch.
pub struct Selection {
    /// How many records from the front of the queue, and how many requests of the last one.
    pub records: usize,
    pub last_requests: usize,
    /// The index among all those requests of each call that is shed, in order.
    pub shed: Vec<(usize, Flow)>,
}

/// Decides on one shard's queue.
#[derive(Default)]
pub struct Shedder {
    /// Since the queue was last empty: the cluster's working time at the start, and the calls taken.
    busy: Option<(Duration, usize)>,
    shedding_until: Duration,
    demand: Demand,
    /// The quota that it has not used in a flood, and the epochs that this covers.
    unused: (usize, u64),
}

impl Shedder {
    /// Decides on the next epoch's share of `queue`, and adds it to `usage`.
    pub fn take(
        &mut self,
        queue: &[&Waiting],
        max_bytes: usize,
        size: &EpochSizer,
        now: Duration,
        usage: &mut Usage,
    ) -> Selection {
        let queue_wait = size.tuning.queue_wait;
        // Overload ends soon after the queue does, so that the next burst may wait. Beside a flood
        // there is no queue.
        let hold = if size.has_overloaded_flow(now) {
            size.hold()
        } else {
            queue_wait + 2 * size.last_epoch
        };
        if self.is_overloaded(queue, size, now) {
            self.shedding_until = now + hold;
        }
        let is_shedding = now < self.shedding_until;
        let has_overloaded_flow = is_shedding && size.has_overloaded_flow(now);
        let mut quota = size.quota(has_overloaded_flow);
        if has_overloaded_flow {
            // Nothing waits, and so short an epoch finds records in only a few shards.
            let (unused, epochs) = self.unused;
            let most = quota * size.shards as usize;
            quota = most.min(unused + quota * (size.epochs - epochs).min(256) as usize);
        }

        let (mut requests, mut bytes, mut records, mut last_requests) = (0, 0, 0, 0);
        for record in queue {
            // By the next epoch it would have waited too long.
            let is_late = is_shedding && now - record.read_at + size.last_epoch > queue_wait
                || has_overloaded_flow;
            bytes += record.batch.bytes();
            if records > 0 && (bytes > max_bytes || requests >= quota && !is_late) {
                break;
            }
            last_requests =
                if is_late { record.requests } else { record.requests.min(quota - requests) };
            usage.refused += u64::from(record.batch.backlog().throttled);
            (records, requests) = (records + 1, requests + last_requests);
        }
        let leaves_some = requests < queue.iter().map(|record| record.requests).sum();
        let (since, taken) = self.busy.unwrap_or((size.working_time, 0));
        self.busy = (leaves_some && !is_shedding).then_some((since, taken + requests));
        if !is_shedding {
            self.demand = Demand::default();
            usage.metered += requests as u64;
            return Selection { records, last_requests, shed: Vec::new() };
        }
        let share = queue.iter().flat_map(|record| record.batch.requests()).take(requests);
        let metered = usage.metered;
        let shed = self.demand.shed(share, quota, now - queue[0].read_at, size, now, usage);
        let unused =
            if has_overloaded_flow { quota - (usage.metered - metered) as usize } else { 0 };
        self.unused = (unused, size.epochs);
        if leaves_some || !shed.is_empty() {
            self.shedding_until = now + hold;
        }
        Selection { records, last_requests, shed }
    }

    fn is_overloaded(&self, queue: &[&Waiting], size: &EpochSizer, now: Duration) -> bool {
        let waited = now - queue[0].read_at;
        let Some((since, taken)) = self.busy.filter(|_| waited > size.tuning.overload_wait) else {
            return false;
        };
        // A pause of the log, or a recovery, shows only in the ages that gateways report.
        let age = queue.iter().map(|record| record.batch.backlog().age).fold(waited, Duration::max);
        let (time, window) = (size.working_time - since, waited / 2);
        let is_recent = |it: &&&Waiting| now - it.read_at + it.batch.backlog().held < window;
        let arrived: usize = queue.iter().filter(is_recent).map(|record| record.requests).sum();
        // The quota is the better guide while epochs are still growing.
        let epoch = size.last_epoch.max(size.tuning.min_work);
        let rate =
            (taken as f64 / time.as_secs_f64()).max(size.quota(false) as f64 / epoch.as_secs_f64());
        // With a margin, since calls come unevenly.
        let grows =
            arrived as f64 > rate * (window + epoch.min(2 * size.tuning.min_work)).as_secs_f64();
        age > size.tuning.hopeless_wait || grows && 3 * time > 2 * age
    }
}
