//! What a topic holds: what the log shows, without what the cluster's record says was dropped.

use std::ops::Range;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, TopicRecord};
use epochwright_log::{LogError, Offset, Record, TopicRecords, Topics, records_at};
use futures::StreamExt;
use futures::stream::BoxStream;
use hyper::StatusCode;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use super::UNAVAILABLE;
use super::cursor::{Cursor, Mark};
use super::reader::epoch_of;
use crate::outcome::Refusal;
use crate::tuning::TUNING;

/// What the log says of a topic.
pub(super) struct Shown {
    pub(super) incarnation: Option<u64>,
    pub(super) bounds: Vec<Range<Offset>>,
}

pub(super) struct Kept {
    pub(super) incarnation: Option<u64>,
    pub(super) bounds: Vec<Range<Offset>>,
    /// For each partition, the mark of the record before its start, if that is known.
    last_dropped: Vec<Option<Mark>>,
    record: TopicRecord,
}

impl Shown {
    /// The incarnation is no newer than the `bounds`. If the topic is made again in between, the
    /// reader's next check then fails.
    pub(super) async fn ask(
        topics: &dyn Topics,
        topic: &str,
        bounds: impl Future<Output = Result<Vec<Range<Offset>>, LogError>>,
    ) -> Result<Self, LogError> {
        let (mut incarnation, bounds) = (topics.incarnation(topic).await?, bounds.await?);
        if incarnation.is_none() && !bounds.is_empty() {
            let unknown = || LogError::Unavailable("the topic is being created or deleted".into());
            incarnation = Some(topics.incarnation(topic).await?.ok_or_else(unknown)?);
        }
        Ok(Self { incarnation, bounds })
    }

    pub(super) async fn without_dropped(
        self,
        topics: &dyn Topics,
        control: &watch::Receiver<ControlLog>,
        topic: &str,
    ) -> Result<Kept, LogError> {
        let Self { incarnation, mut bounds } = self;
        let mut last_dropped = vec![None; bounds.len()];
        let record = control.borrow().topics().get(topic).cloned();
        let record = record.filter(|it| Some(it.incarnation) == incarnation);
        let starts = match &record {
            Some(record) => record.starts.clone(),
            None => topics.first_starts(topic, &bounds).await?,
        };
        for ((kept, mark), (start, digest)) in bounds.iter_mut().zip(&mut last_dropped).zip(starts)
        {
            if start >= kept.start {
                (*kept, *mark) = (start..kept.end.max(start), digest.map(Mark::from_digest));
            }
        }
        Ok(Kept { incarnation, bounds, last_dropped, record: record.unwrap_or_default() })
    }
}

impl Kept {
    pub(super) fn ends(&self) -> Vec<Offset> {
        self.bounds.iter().map(|kept| kept.end).collect()
    }

    /// Puts the cursor before the oldest kept event.
    pub(super) fn rewind(&self, cursor: &mut Cursor) {
        let place = |(kept, mark): (&Range<Offset>, &Option<Mark>)| {
            (kept.start, mark.or((kept.start > 0).then_some(Mark::UNSEEN)))
        };
        (cursor.next, cursor.marks) = self.bounds.iter().zip(&self.last_dropped).map(place).unzip();
    }

    /// Fails unless the records that the cursor's reader had last are those of this topic.
    pub(super) async fn check_marks(
        &self,
        topics: &dyn Topics,
        topic: &str,
        cursor: &Cursor,
    ) -> Result<(), Refusal> {
        self.check_dropped_marks(cursor)?;
        let marked = cursor.marked(&self.bounds);
        let found = self.read(topics, topic, marked.clone()).await?;
        for (partition, record) in found.iter().enumerate() {
            cursor.check_mark(partition, record.as_deref().map(Mark::of))?;
        }
        let is_unread = marked.iter().zip(found).any(|(at, found)| at.is_some() && found.is_none());
        if is_unread { Err(UNCHECKED) } else { Ok(()) }
    }

    /// The same for those of them that have been dropped.
    pub(super) fn check_dropped_marks(&self, cursor: &Cursor) -> Result<(), Refusal> {
        let mut at_start =
            (0..self.bounds.len()).filter(|at| cursor.at(*at) == self.bounds[*at].start);
        at_start.clone().try_for_each(|at| cursor.check_mark(at, self.last_dropped[at]))?;
        let is_unknown = |at: usize| {
            self.last_dropped[at].is_none() && cursor.mark(at).is_some_and(|it| it != Mark::UNSEEN)
        };
        if at_start.any(is_unknown) { Err(UNCHECKED) } else { Ok(()) }
    }

    /// Moves the cursor to the end, and returns how many events it has passed.
    pub(super) async fn skip_all(
        &self,
        topics: &dyn Topics,
        topic: &str,
        cursor: &mut Cursor,
    ) -> Result<u64, Refusal> {
        let partitions = 0..self.bounds.len();
        cursor.next.resize(partitions.end, 0);
        cursor.marks.resize(partitions.end, None);
        let unread = |cursor: &Cursor, at: usize| cursor.next[at]..self.bounds[at].end;
        let mut events = 0;
        if cursor.distance_to(&self.ends()) > 0 {
            events = in_turn(self.count_first(|from| topics.read(topic, from), cursor)).await?;
        }
        let lasts = partitions.map(|at| unread(cursor, at).next_back()).collect();
        events += cursor.distance_to(&self.ends());
        for (at, last) in self.read(topics, topic, lasts).await?.into_iter().enumerate() {
            if !unread(cursor, at).is_empty() {
                cursor.marks[at] = last.as_deref().map(Mark::of);
            }
        }
        cursor.next = self.ends();
        Ok(events)
    }

    /// Moves the cursor over each partition's next records, and returns how many of them a reader would get.
    /// Fillers and hidden repeats come soon after a drop, so it need not read far.
    async fn count_first(
        &self,
        peek: impl Fn(&[Offset]) -> BoxStream<'static, Result<TopicRecords, LogError>>,
        cursor: &mut Cursor,
    ) -> Result<u64, LogError> {
        let (ends, limit) = (self.ends(), TUNING.events.counted_bytes);
        let (mut batches, mut next_reader) = (peek(&cursor.next), limit);
        let (mut events, mut read) = (0, vec![0; ends.len()]);
        loop {
            let total: usize = read.iter().sum();
            let has_had_share = |at: usize| total >= limit && read[at] >= limit / ends.len();
            let next = |at: usize| if has_had_share(at) { ends[at] } else { cursor.next[at] };
            if (0..ends.len()).all(|at| next(at) >= ends[at]) {
                break;
            } else if total >= next_reader {
                // A new reader leaves out the partitions that would crowd out the others.
                batches = peek(&Vec::from_iter((0..ends.len()).map(next)));
                next_reader = total + limit;
            }
            let records = match batches.next().await {
                None | Some(Err(LogError::Corrupt(_))) => break,
                Some(records) => records?,
            };
            for (at, Record { offset, bytes }) in records {
                read[at] += bytes.len();
                if offset < ends[at] {
                    (cursor.next[at], cursor.marks[at]) = (offset + 1, Some(Mark::of(&bytes)));
                    let fence = self.record.fence_at(at, offset).unwrap_or(0);
                    events += u64::from(epoch_of(&bytes) >= Some(fence));
                }
            }
        }
        Ok(events)
    }

    /// For each partition, the record at its `wanted` offset, unless damage hides it.
    async fn read(
        &self,
        topics: &dyn Topics,
        topic: &str,
        wanted: Vec<Option<Offset>>,
    ) -> Result<Vec<Option<Bytes>>, Refusal> {
        if wanted.iter().all(Option::is_none) {
            return Ok(vec![None; wanted.len()]);
        }
        in_turn(records_at(topics, topic, &self.bounds, wanted)).await
    }
}

/// Limits how many short reads of topics run at once, and for how long.
async fn in_turn<T>(read: impl Future<Output = Result<T, LogError>>) -> Result<T, Refusal> {
    static PLACES: Semaphore = Semaphore::const_new(TUNING.events.max_mark_readers);
    let read = async {
        let _place = PLACES.acquire().await;
        read.await.ok()
    };
    timeout(TUNING.replies.deadline, read).await.ok().flatten().ok_or(UNAVAILABLE)
}

const UNCHECKED: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "this cursor cannot be checked, because the log has lost or damaged its event; if this lasts, \
     repair the log, or remove each `.` and its eight digits from the cursor to go on unchecked",
);

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_filler_is_not_counted_although_another_partition_gives_megabytes_first() {
        let event =
            Bytes::from(format!(r#"{{"position":[1,2],"value":"{}"}}"#, "x".repeat(1 << 20)));
        let partitions = [vec![event.clone(); 1000], vec![r#"{"filler":1}"#.into(), event]];
        let peek = |from: &[Offset]| {
            let records = partitions.iter().enumerate().flat_map(|(at, records)| {
                let records = (0..).zip(records.clone()).skip(from[at] as usize).take(10);
                records.map(move |(offset, bytes)| Ok(vec![(at, Record { offset, bytes })]))
            });
            futures::stream::iter(Vec::from_iter(records)).boxed()
        };
        let (incarnation, last_dropped, record) = Default::default();
        let kept = Kept { incarnation, bounds: vec![0..1000, 0..2], last_dropped, record };
        let mut cursor = Cursor::new("a", 0, vec![0; 2]);
        cursor.marks = vec![None; 2];
        let counted = kept.count_first(peek, &mut cursor).await.unwrap();
        assert_eq!(counted + cursor.distance_to(&kept.ends()), 1001);
    }
}
