//! A log that a cluster has moved into, shown with the offsets and the identity of the one it left.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{BoxFuture, ready, try_join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};

use super::Filler;
use super::notes::{Origin, Part, TopicOrigin};
use crate::{
    DEFAULT_RETENTION, Log, LogError, Message, Offset, PartOutcome, Rank, Record, ReplicaStatus,
    SpaceReport, Start, Stream, TopicRecords, Topics,
};

pub(super) struct Moved {
    log: Arc<dyn Log>,
    topics: Arc<MovedTopics>,
}

/// A topic that was first used after the move is the new log's own.
struct MovedTopics {
    topics: Arc<dyn Topics>,
    origin: Origin,
}

impl Moved {
    pub(super) fn over(log: Arc<dyn Log>, origin: Origin) -> Arc<dyn Log> {
        Arc::new(Moved { topics: Arc::new(MovedTopics { topics: log.topics(), origin }), log })
    }

    fn first(&self, stream: Stream) -> Offset {
        self.topics.origin.streams[&stream]
    }

    fn follow(
        &self,
        stream: Stream,
        from: Offset,
        read: impl FnOnce(Offset) -> BoxStream<'static, Result<Record, LogError>>,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        let first = self.first(stream);
        let shift = move |read: Result<Record, LogError>| match read {
            Ok(record) => Ok(Record { offset: record.offset + first, ..record }),
            Err(error) => Err(shift_error(error, first)),
        };
        match from.checked_sub(first) {
            Some(from) => read(from).map(shift).boxed(),
            None => trimmed(from, first),
        }
    }
}

fn trimmed<T: Send + 'static>(
    wanted: Offset,
    first: Offset,
) -> BoxStream<'static, Result<T, LogError>> {
    stream::once(ready(Err(LogError::Trimmed { wanted, first }))).boxed()
}

fn shift_error(error: LogError, by: Offset) -> LogError {
    match error {
        LogError::Trimmed { wanted, first } => {
            LogError::Trimmed { wanted: wanted + by, first: first + by }
        }
        other => other,
    }
}

// A default method would hide what the log underneath can do.
#[deny(clippy::missing_trait_methods)]
#[async_trait]
impl Log for Moved {
    fn shards(&self) -> u16 {
        (self.topics.origin.streams.len() - 1) as u16
    }

    fn append(
        &self,
        stream: Stream,
        record: Bytes,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        let first = self.first(stream);
        self.log.append(stream, record).map(move |offset| Ok(offset? + first)).boxed()
    }

    fn append_as(
        &self,
        rank: Rank,
        stream: Stream,
        record: Bytes,
        read: Offset,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        let first = self.first(stream);
        let read = read.saturating_sub(self.first(Stream::Control));
        self.log
            .append_as(rank, stream, record, read)
            .map(move |offset| Ok(offset? + first))
            .boxed()
    }

    fn append_to_shards(
        &self,
        records: Vec<(u16, Bytes)>,
    ) -> BoxFuture<'static, Result<Vec<Offset>, LogError>> {
        let firsts = Vec::from_iter(records.iter().map(|it| self.first(Stream::Shard(it.0))));
        let shift =
            |offsets: Vec<_>| offsets.iter().zip(firsts).map(|(it, first)| it + first).collect();
        self.log.append_to_shards(records).map(|it| it.map(shift)).boxed()
    }

    fn append_part(
        &self,
        part: crate::Part,
        read: Offset,
    ) -> BoxFuture<'static, Result<PartOutcome, LogError>> {
        let first = self.first(Stream::Control);
        let shift = move |mut outcome: PartOutcome| {
            outcome.stored.iter_mut().for_each(|(_, offset)| *offset += first);
            outcome
        };
        self.log.append_part(part, read.saturating_sub(first)).map(move |it| it.map(shift)).boxed()
    }

    fn watch_space(&self) -> BoxStream<'static, SpaceReport> {
        self.log.watch_space()
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.follow(stream, from, |from| self.log.read(stream, from))
    }

    fn read_input(&self, shard: u16, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.follow(Stream::Shard(shard), from, |from| self.log.read_input(shard, from))
    }

    fn read_control(
        &self,
        from: Offset,
        pace: crate::Pace,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        self.follow(Stream::Control, from, |from| self.log.read_control(from, pace))
    }

    fn open_ahead(&self, connections: usize) {
        self.log.open_ahead(connections);
    }

    fn read_whole(&self, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.follow(Stream::Control, from, |from| self.log.read_whole(from))
    }

    fn read_attachments(&self, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        self.follow(Stream::Control, from, |from| self.log.read_attachments(from))
    }

    async fn probe(&self) -> Result<(), LogError> {
        self.log.probe().await
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        let (kept, first) = (self.log.bounds(stream).await?, self.first(stream));
        Ok(kept.start + first..kept.end + first)
    }

    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError> {
        self.log.trim(stream, first.saturating_sub(self.first(stream))).await
    }

    /// A cluster moves only into a log that was never used.
    fn filler(&self) -> Option<&dyn Filler> {
        None
    }

    fn replicas(&self) -> Vec<ReplicaStatus> {
        self.log.replicas()
    }

    fn topics(&self) -> Arc<dyn Topics> {
        self.topics.clone()
    }

    async fn roll(&self, stream: Stream) -> Result<Duration, LogError> {
        self.log.roll(stream).await
    }

    async fn confirm_deletion(&self) -> Result<(), LogError> {
        self.log.confirm_deletion().await
    }
}

type Batches = BoxStream<'static, Result<TopicRecords, LogError>>;

impl TopicOrigin {
    /// Deals one offset for each partition out to the parts, as those count them.
    fn split(&self, offsets: &[Offset]) -> impl Iterator<Item = (&Part, Vec<Offset>)> {
        let parts = self.parts.iter().filter(|part| part.partitions.start < offsets.len());
        parts.map(|part| {
            let own = |at: usize| Some(offsets.get(at)?.saturating_sub(self.firsts[at]));
            (part, part.partitions.clone().map_while(own).collect())
        })
    }

    /// Makes one list of the parts' answers for their partitions.
    fn join<T>(&self, answers: Vec<Vec<T>>) -> Result<Vec<T>, LogError> {
        let used = answers.into_iter().zip(&self.parts);
        let all =
            Vec::from_iter(used.flat_map(|(it, part)| it.into_iter().take(part.partitions.len())));
        let too_few =
            || LogError::unavailable("a moved topic was made again with fewer partitions");
        (all.len() == self.firsts.len()).then_some(all).ok_or_else(too_few)
    }

    /// Publishes each message in the partition that is its group. Returns the ends of all partitions.
    async fn publish(
        &self,
        topics: &dyn Topics,
        messages: impl Iterator<Item = Message> + Clone,
        read: Offset,
        reached: &[Offset],
    ) -> Result<Vec<Offset>, LogError> {
        let publish = |Part { name, partitions, .. }: &'_ Part| {
            let own = messages.clone().filter(|it| partitions.contains(&(it.group as usize)));
            let own = own.map(|it| Message { group: it.group - partitions.start as u32, ..it });
            let (name, own) = (name.clone(), Vec::from_iter(own));
            let reached =
                reached.iter().zip(&self.firsts).take(partitions.end).skip(partitions.start);
            let reached = Vec::from_iter(reached.map(|(end, first)| end.saturating_sub(*first)));
            async move { topics.publish_fenced(&name, &own, read, &reached).await }
        };
        let publications = Vec::from_iter(self.parts.iter().map(publish));
        let ends = self.join(try_join_all(publications).await?)?;
        Ok(ends.iter().zip(&self.firsts).map(|(end, first)| end + first).collect())
    }
}

#[deny(clippy::missing_trait_methods)]
#[async_trait]
impl Topics for MovedTopics {
    fn identity(&self) -> u64 {
        self.origin.identity
    }

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.incarnation(topic).await;
        };
        let mut incarnation = origin.incarnation;
        for part in &origin.parts {
            let Some(present) = self.topics.incarnation(&part.name).await? else { return Ok(None) };
            // It changes only if a part has been made again.
            incarnation ^= present ^ part.incarnation;
        }
        Ok(Some(incarnation))
    }

    async fn publish(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError> {
        self.publish_fenced(topic, messages, Offset::MAX, &[]).await
    }

    async fn publish_fenced(
        &self,
        topic: &str,
        messages: &[Message],
        read: Offset,
        reached: &[Offset],
    ) -> Result<Vec<Offset>, LogError> {
        let read = read.saturating_sub(self.origin.streams[&Stream::Control]);
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.publish_fenced(topic, messages, read, reached).await;
        };
        let place = |it: &Message| Message { group: it.group % origin.in_use as u32, ..it.clone() };
        let placed = Vec::from_iter(messages.iter().map(place));
        let mut ends = origin.publish(&*self.topics, placed.iter().cloned(), read, reached).await?;
        ends.truncate(origin.in_use);
        Ok(ends)
    }

    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.bounds(topic).await;
        };
        let parts =
            try_join_all(origin.parts.iter().map(|part| self.topics.bounds(&part.name))).await?;
        if parts.iter().any(Vec::is_empty) {
            return Ok(Vec::new());
        }
        let shift = |(kept, first): (Range<Offset>, &Offset)| kept.start + first..kept.end + first;
        Ok(origin.join(parts)?.into_iter().zip(&origin.firsts).map(shift).collect())
    }

    fn read(&self, topic: &str, from: &[Offset]) -> Batches {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.read(topic, from);
        };
        if let Some((&wanted, &first)) = from.iter().zip(&origin.firsts).find(|(at, it)| at < it) {
            return trimmed(wanted, first);
        }
        let parts = origin.split(from).map(|(part, from)| {
            let (lowest, firsts) = (part.partitions.start, origin.firsts.clone());
            self.topics.read(&part.name, &from).map(move |batch| {
                let mut batch = batch.map_err(|error| shift_error(error, firsts[lowest]))?;
                for (partition, record) in &mut batch {
                    *partition += lowest;
                    record.offset += firsts[*partition];
                }
                Ok(batch)
            })
        });
        let until_error = |has_failed: &mut bool, batch: Result<_, _>| {
            ready((!std::mem::replace(has_failed, batch.is_err())).then_some(batch))
        };
        stream::select_all(parts).scan(false, until_error).boxed()
    }

    async fn first_starts(
        &self,
        topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.first_starts(topic, bounds).await;
        };
        let start = |(kept, noted): (&Range<Offset>, &Start)| {
            if (kept.start..=kept.end).contains(&noted.0) { *noted } else { (kept.start, None) }
        };
        Ok(bounds.iter().zip(&origin.first_starts).map(start).collect())
    }

    async fn accept_gaps(&self, topic: &str) -> Result<u64, LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.accept_gaps(topic).await;
        };
        let parts = origin.parts.iter().map(|part| self.topics.accept_gaps(&part.name));
        Ok(try_join_all(parts).await?.into_iter().sum())
    }

    /// A move shortens no retention by itself: the old one holds while the new log has the default.
    async fn retention(&self, topic: &str) -> Result<Option<Duration>, LogError> {
        let present = self.topics.retention(topic).await?;
        let origin = self.origin.topics.get(topic).filter(|_| present == Some(DEFAULT_RETENTION));
        Ok(origin.map_or(present, |origin| origin.retention))
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        Ok(super::of_applications(self.topics.names().await?))
    }

    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.trim(topic, firsts).await;
        };
        for (part, firsts) in Vec::from_iter(origin.split(firsts)) {
            self.topics.trim(&part.name, &firsts).await?;
        }
        Ok(())
    }

    async fn await_erasure(&self, topic: &str) -> Result<(), LogError> {
        let Some(origin) = self.origin.topics.get(topic) else {
            return self.topics.await_erasure(topic).await;
        };
        for part in &origin.parts {
            self.topics.await_erasure(&part.name).await?;
        }
        Ok(())
    }
}
