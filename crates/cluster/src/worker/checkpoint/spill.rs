//! Spills a long redo log to the input log, so that it survives the loss of every worker.
//!
//! While the store is down, commits continue and the [redo logs](super::redo_log) grow. Replaying
//! those epochs takes as long as running them did, and a redo about a sixth of that. The input log
//! must be up whenever anything commits. So a worker whose redo log has grown long appends it, from
//! its start, to one shard. If a recovery finds both the author and its backup gone, that shard's
//! reader looks for the entries there and sends them to the new owners.
//!
//! - Only entries of confirmed epochs are spilled. They lie after the checkpoint's input, and so
//!   are trimmed with the input and no sooner.
//! - One append is in flight at a time, and is repeated until it succeeds. So the first copies of
//!   the entries are in order.
//! - No answer depends on a spilled record. Readers of input skip it, and a redo checks its
//!   digests.
//! - Spills are about three times the bytes of the calls, and a log may have no room for them. So
//!   they give way while calls are late.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, WorkerIndex};
use xxhash_rust::xxh3::xxh3_64;

use super::redo_log::{Author, RedoEntry};
use crate::tuning::TUNING;
use crate::worker::{Context, Effect};

/// The first byte, where a record of calls has its format. A checksum of the rest follows.
const TAG: u8 = 0x80;
const HEADER_BYTES: usize = 1 + 8;

/// Writes spilled records, in one view.
#[derive(Default)]
pub(crate) struct Spiller {
    is_appending: bool,
    next_at: Duration,
    /// Since when the gateways' calls have been late.
    late_since: Option<Duration>,
    /// The runs of consecutive epochs that were spilled, each as its first and its last.
    spilled: VecDeque<[Epoch; 2]>,
}

impl Spiller {
    /// Needs no timer of its own, since even an idle cluster has epochs.
    pub(crate) fn advance(&mut self, cx: &mut Context, author: Author) {
        if self.is_appending || cx.now.elapsed < self.next_at || self.gives_way(cx.now.elapsed) {
            return;
        }
        let confirmed = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        let long = cx.settings.unsaved_time / TUNING.worker.spill_divisor;
        let entries =
            cx.redo_logs.take_unspilled(author, confirmed, long, TUNING.worker.spill_bytes);
        if entries.is_empty() {
            return;
        }
        let record = encode(author, &entries);
        // An entry that is too large leaves a gap, and a recovery replays from there.
        if record.len() <= cx.settings.record_bytes {
            self.is_appending = true;
            for RedoEntry { epoch, .. } in entries {
                match self.spilled.back_mut() {
                    Some([_, last]) if *last + 1 == *epoch => *last = *epoch,
                    _ => self.spilled.push_back([*epoch; 2]),
                }
            }
            while self.spilled.pop_front_if(|[_, last]| *last < cx.history.base()).is_some() {}
            let (view, shard) = (author.0, shard_of(cx, author.1));
            cx.effects.push_back(Effect::Spill { view, shard, record });
        }
    }

    /// The last epoch that a recovery could redo from the log, starting at the checkpoint `base`. It
    /// would have to replay all later ones.
    pub(crate) fn covers(&self, base: Epoch) -> Epoch {
        let run = self.spilled.iter().find(|[first, last]| (*first..=*last).contains(&(base + 1)));
        run.map_or(base, |[_, last]| *last)
    }

    /// Takes the longest wait of a call, if any gateway has reported one.
    pub(crate) fn note_wait(&mut self, wait: Option<Duration>, late: Duration, now: Duration) {
        if let Some(wait) = wait {
            self.late_since = (wait > late).then(|| self.late_since.unwrap_or(now));
        }
    }

    /// Calls that stay late without spills are late for another reason, so spills get a turn then.
    fn gives_way(&self, now: Duration) -> bool {
        let [rest, turn] = TUNING.worker.late_spill_turns.map(|time| time.as_millis());
        self.late_since.is_some_and(|since| (now - since).as_millis() % (rest + turn) < rest)
    }

    pub(crate) fn appended(&mut self, now: Duration) {
        (self.is_appending, self.next_at) = (false, now + TUNING.worker.spill_pause);
    }
}

pub(crate) fn shard_of(cx: &Context, author: WorkerIndex) -> u16 {
    author % cx.identity.shards
}

fn encode(author: Author, entries: &[&RedoEntry]) -> Bytes {
    let mut record = vec![TAG; HEADER_BYTES];
    postcard::to_io(&(author, entries), &mut record).expect("a vector takes any write");
    let checksum = xxh3_64(&record[HEADER_BYTES..]);
    record[1..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
    record.into()
}

/// `None` for a record of calls, and for a damaged record of either kind.
pub(crate) fn body(record: &[u8]) -> Option<&[u8]> {
    let ([TAG, checksum @ ..], body) = record.split_first_chunk::<HEADER_BYTES>()? else {
        return None;
    };
    (*checksum == xxh3_64(body).to_le_bytes()).then_some(body)
}

pub(crate) fn decode(record: &[u8]) -> Option<(Author, Vec<RedoEntry>)> {
    postcard::from_bytes(body(record)?).ok()
}
