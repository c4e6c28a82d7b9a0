//! Spills a long redo log to the input log, so that it survives the loss of every worker.
//!
//! While the store is down, commits continue and the [redo logs](super::redo_log) grow. Replaying
//! those epochs takes as long as running them did, and a redo about a sixth of that. The input log
//! must be up whenever anything commits. So a worker whose redo log has grown long appends it, from
//! its start, to one shard. If a recovery finds both the author and its backup gone, that shard's
//! reader looks for the entries there and sends them to the new owners.
//!
//! - An entry is spilled only once the epoch before it is confirmed. It then lies after the input of
//!   every checkpoint that needs it, and so is trimmed with the input and no sooner.
//! - An entry that is too large for one record is spilled in [pieces](Piece).
//! - One append is in flight at a time, and is repeated until it succeeds. So the first copies of
//!   the entries are in order.
//! - No answer depends on a spilled record. Readers of input skip it, and a redo checks its
//!   digests.
//! - Spills are about three times the bytes of the calls, and a log may have no room for them. So
//!   they give way while calls are late. The exception is a backlog of slow calls, whose writes are few
//!   and whose replay is long. That makes a spill *urgent*.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::redo_log::{Author, RedoEntry};
use crate::tuning::TUNING;
use crate::worker::{Context, Effect, Wake};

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
    /// An encoded entry that is being spilled in pieces, with its epoch and the bytes sent so far.
    oversized: Option<(Epoch, Vec<u8>, usize)>,
}

/// Part of an encoded entry. It follows an empty list of entries, in a record of its own.
#[derive(Serialize, Deserialize)]
struct Piece<'a> {
    epoch: Epoch,
    start: usize,
    is_last: bool,
    #[serde(with = "serde_bytes")]
    bytes: &'a [u8],
}

impl Spiller {
    /// Returns when its pause ends. Only an urgent spill needs that, since even an idle cluster has epochs.
    pub(crate) fn advance(&mut self, cx: &mut Context, author: Author, is_urgent: bool) -> Wake {
        if self.is_appending || !is_urgent && self.gives_way(cx.now.elapsed) {
            return None;
        }
        if cx.now.elapsed < self.next_at {
            return Some(self.next_at);
        }
        self.oversized.take_if(|(epoch, ..)| *epoch <= cx.history.base());
        let record = match self.oversized {
            Some(_) => self.next_piece(cx, author),
            None => self.next_entries(cx, author, is_urgent),
        }?;
        self.is_appending = true;
        while self.spilled.pop_front_if(|[_, last]| *last < cx.history.base()).is_some() {}
        let (view, shard) = (author.0, shard_of(cx, author.1));
        cx.effects.push_back(Effect::Spill { view, shard, record });
        None
    }

    fn next_entries(&mut self, cx: &mut Context, author: Author, is_urgent: bool) -> Option<Bytes> {
        let confirmed = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        // An urgent entry goes to the log beside its cut.
        let (last, long) = match is_urgent {
            true => (confirmed + 1, Duration::ZERO),
            false => (confirmed, cx.settings.unsaved_time / TUNING.worker.spill_divisor),
        };
        let room = piece_bytes(cx);
        let entries = cx.redo_logs.take_unspilled(author, last, long, room);
        let record = encode(&(author, Some(&entries).filter(|it| !it.is_empty())?));
        if let [entry] = entries[..]
            && record.len() > cx.settings.shard_record_bytes
        {
            drop(record);
            let encoded = postcard::to_stdvec(entry).expect("a vector takes any write");
            self.oversized = Some((entry.epoch, encoded, 0));
            return self.next_piece(cx, author);
        }
        entries.iter().for_each(|entry| self.note_spilled(entry.epoch));
        Some(record)
    }

    fn next_piece(&mut self, cx: &Context, author: Author) -> Option<Bytes> {
        let (epoch, encoded, sent) = self.oversized.as_mut()?;
        let (epoch, start) = (*epoch, *sent);
        *sent = encoded.len().min(start + piece_bytes(cx));
        let is_last = *sent == encoded.len();
        let piece = Piece { epoch, start, is_last, bytes: &encoded[start..*sent] };
        let record = encode(&(author, Vec::<RedoEntry>::new(), piece));
        if is_last {
            self.oversized = None;
            self.note_spilled(epoch);
        }
        Some(record)
    }

    fn note_spilled(&mut self, epoch: Epoch) {
        match self.spilled.back_mut() {
            Some([_, last]) if *last + 1 == epoch => *last = epoch,
            _ => self.spilled.push_back([epoch; 2]),
        }
    }

    /// Whether it has more to spill.
    pub(crate) fn is_behind(&self, cx: &Context, author: Author) -> bool {
        self.oversized.is_some() || cx.redo_logs.has_unspilled(author)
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

fn piece_bytes(cx: &Context) -> usize {
    TUNING.worker.spill_bytes.min(cx.settings.shard_record_bytes / 2)
}

fn encode(body: &impl Serialize) -> Bytes {
    let mut record = vec![TAG; HEADER_BYTES];
    postcard::to_io(body, &mut record).expect("a vector takes any write");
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

/// Reads spilled records, in the order of their shards.
#[derive(Default)]
pub(crate) struct SpillReader {
    /// The pieces so far of each author's latest oversized entry.
    partial: BTreeMap<Author, (Epoch, Vec<u8>)>,
}

impl SpillReader {
    /// The entries that this record completes, if it is from one of `authors`.
    pub(crate) fn read(
        &mut self,
        record: &[u8],
        authors: &[Author],
    ) -> Option<(Author, Vec<RedoEntry>)> {
        let (author, rest) = postcard::take_from_bytes(body(record)?).ok()?;
        let rest = authors.contains(&author).then_some(rest)?;
        let (entries, rest) = postcard::take_from_bytes(rest).ok()?;
        if rest.is_empty() {
            return Some((author, entries));
        }
        let Piece { epoch, start, is_last, bytes } = postcard::from_bytes(rest).ok()?;
        let (latest, encoded) = self.partial.entry(author).or_default();
        if epoch > *latest {
            (*latest, *encoded) = (epoch, Vec::new());
        }
        // A repeated append leaves a copy of a piece, at any later place.
        if (epoch, start) != (*latest, encoded.len()) {
            return None;
        }
        encoded.extend_from_slice(bytes);
        let whole = is_last.then(|| std::mem::take(encoded))?;
        Some((author, vec![postcard::from_bytes(&whole).ok()?]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AUTHORS: [Author; 3] = [(1, 0), (1, 1), (2, 0)];

    fn pieces(author: Author, epoch: Epoch) -> Vec<Bytes> {
        let digest = xxh3_64(format!("{author:?} {epoch}").as_bytes());
        let entry = RedoEntry { epoch, writes: Default::default(), digest, took: Duration::ZERO };
        let encoded = postcard::to_stdvec(&entry).unwrap();
        let size = encoded.len().div_ceil(3);
        Vec::from_iter(encoded.chunks(size).enumerate().map(|(n, bytes)| {
            let piece = Piece { epoch, start: n * size, is_last: n == 2, bytes };
            encode(&(author, Vec::<RedoEntry>::new(), piece))
        }))
    }

    fn read<'a>(records: impl IntoIterator<Item = &'a Bytes>) -> Vec<(Author, Epoch)> {
        let (mut reader, mut found) = (SpillReader::default(), Vec::new());
        for (author, entries) in records.into_iter().filter_map(|it| reader.read(it, &AUTHORS)) {
            for RedoEntry { epoch, digest, .. } in entries {
                assert_eq!(digest, xxh3_64(format!("{author:?} {epoch}").as_bytes()));
                found.push((author, epoch));
            }
        }
        found.dedup();
        found
    }

    #[test]
    fn a_copy_of_a_piece_changes_nothing_at_any_later_place() {
        let all = [pieces(AUTHORS[0], 5), pieces(AUTHORS[0], 6)].concat();
        for (copied, place) in (0..6).flat_map(|n| (n + 1..=6).map(move |place| (n, place))) {
            let mut records = all.clone();
            records.insert(place, all[copied].clone());
            assert_eq!(read(&records), [(AUTHORS[0], 5), (AUTHORS[0], 6)]);
        }
    }

    #[test]
    fn a_missing_piece_loses_only_its_entry() {
        for missing in 0..3 {
            let mut records = [pieces(AUTHORS[0], 5), pieces(AUTHORS[0], 6)].concat();
            records.remove(missing);
            assert_eq!(read(&records), [(AUTHORS[0], 6)]);
        }
    }

    #[test]
    fn the_pieces_of_other_workers_and_views_may_lie_between() {
        let all = [AUTHORS[0], AUTHORS[1], (3, 0), AUTHORS[2]].map(|author| pieces(author, 5));
        let records = (0..3).flat_map(|n| all.iter().map(move |pieces| &pieces[n]));
        assert_eq!(read(records), AUTHORS.map(|author| (author, 5)));
    }
}
