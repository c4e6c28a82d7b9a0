//! Copies a log's records into another, from wherever an earlier attempt has stopped, and compares them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use super::notes::{Part, TopicOrigin};
use super::{Filler, KeyOf, START_OVER};
use crate::tuning::TUNING;
use crate::{Log, LogError, Message, Offset, Record, Stream, TopicRecords, Topics, attach};

/// How much of a stream or a topic is sent at a time, each record counted with some overhead.
const BATCH_BYTES: usize = 1 << 20;
const RECORD_OVERHEAD: usize = 256;

/// The offsets that a log holds.
#[derive(Clone, PartialEq)]
pub(super) struct Contents {
    pub(super) streams: BTreeMap<Stream, Range<Offset>>,
    pub(super) topics: BTreeMap<String, Vec<Range<Offset>>>,
}

impl Contents {
    pub(super) async fn of(log: &dyn Log) -> Result<Contents, LogError> {
        let (mut streams, mut topics) = (BTreeMap::new(), BTreeMap::new());
        for stream in Stream::all(log.shards()) {
            streams.insert(stream, log.bounds(stream).await?);
        }
        for topic in super::of_applications(log.topics().names().await?) {
            topics.insert(topic.clone(), log.topics().confirmed_bounds(&topic).await?);
        }
        Ok(Contents { streams, topics })
    }

    pub(super) fn was_never_used(&self) -> bool {
        self.streams.values().chain(self.topics.values().flatten()).all(|kept| kept.end == 0)
    }

    /// A hash of these records in `log`, for each stream and each partition.
    pub(super) async fn hashes(
        &self,
        log: &dyn Log,
        with_attachments: bool,
    ) -> Result<Vec<u128>, LogError> {
        let add = |hash: &mut Xxh3, record: &Record| {
            hash.update(&record.bytes.len().to_le_bytes());
            hash.update(&record.bytes);
        };
        let mut hashes = Vec::new();
        for (&stream, kept) in &self.streams {
            let hash = hashes.push_mut(Xxh3::new());
            let add_one = async |record| {
                add(hash, &record);
                Ok(())
            };
            each_record(log, (stream, with_attachments), kept.clone(), add_one).await?;
        }
        for (topic, kept) in &self.topics {
            let lowest = hashes.len();
            hashes.resize(lowest + kept.len(), Xxh3::new());
            let add_all = async |batch: TopicRecords| {
                batch.iter().for_each(|(at, record)| add(&mut hashes[lowest + at], record));
                Ok(())
            };
            each_batch(&*log.topics(), topic, kept.clone(), add_all).await?;
        }
        Ok(hashes.iter().map(Xxh3::digest128).collect())
    }
}

/// Copies the records of `kept` that `to` lacks. It counts offsets from the start of those.
pub(super) async fn stream(
    from: &dyn Log,
    to: &dyn Log,
    stream: Stream,
    kept: Range<Offset>,
) -> Result<(), LogError> {
    let mut at = to.bounds(stream).await?.end;
    let (missing, filler) = (kept.start + at..kept.end, to.filler());
    let (mut batch, mut bytes) = (Vec::new(), 0);
    let take = async |record: Record| {
        bytes += record.bytes.len() + RECORD_OVERHEAD;
        batch.push(record.bytes);
        if bytes > BATCH_BYTES || record.offset + 1 == kept.end {
            let count = batch.len() as u64;
            append_at((to, filler), stream, at, std::mem::take(&mut batch)).await?;
            (at, bytes) = (at + count, 0);
        }
        Ok(())
    };
    each_record(from, (stream, to.takes_attachments()), missing, take).await
}

async fn append_at(
    (log, filler): (&dyn Log, Option<&dyn Filler>),
    stream: Stream,
    at: Offset,
    records: Vec<Bytes>,
) -> Result<(), LogError> {
    if let Some(filler) = filler {
        return filler.stream(stream, at, records).await;
    }
    // This log takes any append, so a misplaced one can only be noticed.
    let appends = Vec::from_iter(records.into_iter().map(|record| log.append(stream, record)));
    for (expected, append) in (at..).zip(appends) {
        if append.await? != expected {
            return Err(LogError::Refused(format!("the copy of {stream} is spoilt. {START_OVER}")));
        }
    }
    Ok(())
}

/// `origin` names the topic's parts in `to`.
pub(super) async fn topic(
    (from, to): (&dyn Topics, &dyn Log),
    (topic, origin): (&str, &TopicOrigin),
    missing: Vec<Range<Offset>>,
    key_of: KeyOf,
) -> Result<(), LogError> {
    let filler = to.filler();
    let publish = async |batch: TopicRecords| {
        let message = |(partition, record): &(usize, Record)| Message {
            group: *partition as u32,
            key: key_of(&record.bytes),
            value: record.bytes.clone(),
        };
        let Some(filler) = filler else {
            let messages = Vec::from_iter(batch.iter().map(message));
            return origin
                .publish(&*to.topics(), messages.into_iter(), Offset::MAX)
                .await
                .map(drop);
        };
        let places = origin.parts.iter().flat_map(|Part { name, partitions, .. }| {
            partitions.clone().enumerate().map(move |(place, partition)| (name, place, partition))
        });
        let fills = places.filter_map(|(name, place, partition)| {
            let mut own = batch.iter().filter(|it| it.0 == partition).peekable();
            let at = own.peek()?.1.offset - origin.firsts[partition];
            Some(filler.topic(name, place, at, own.map(message).collect()))
        });
        try_join_all(Vec::from_iter(fills)).await?;
        Ok(())
    };
    let divide = async |records: TopicRecords| {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let mut records = records.into_iter().peekable();
        while let Some(record) = records.next() {
            bytes += record.1.bytes.len() + RECORD_OVERHEAD;
            batch.push(record);
            if bytes > BATCH_BYTES || records.peek().is_none() {
                publish(std::mem::take(&mut batch)).await?;
                bytes = 0;
            }
        }
        Ok(())
    };
    each_batch(from, topic, missing, divide).await
}

pub(super) async fn each_record(
    log: &dyn Log,
    (stream, with_attachments): (Stream, bool),
    wanted: Range<Offset>,
    mut take: impl AsyncFnMut(Record) -> Result<(), LogError>,
) -> Result<(), LogError> {
    let mut records = log.read(stream, wanted.start);
    if with_attachments && stream == Stream::Control && log.takes_attachments() {
        let join = |(record, attachment): (Result<Record, _>, Result<Record, LogError>)| {
            let (Record { offset, bytes }, attachment) = (record?, attachment?.bytes);
            let parts = Vec::from_iter((!attachment.is_empty()).then_some(attachment));
            Ok(Record { offset, bytes: attach(bytes, &parts) })
        };
        records = records.zip(log.read_attachments(wanted.start)).map(join).boxed();
    }
    for _ in wanted {
        let record = timeout(TUNING.timeout, records.try_next()).await;
        take(record.map_err(LogError::unavailable)??.ok_or_else(ended)?).await?;
    }
    Ok(())
}

async fn each_batch(
    topics: &dyn Topics,
    topic: &str,
    mut wanted: Vec<Range<Offset>>,
    mut take: impl AsyncFnMut(TopicRecords) -> Result<(), LogError>,
) -> Result<(), LogError> {
    let mut batches = topics.peek(topic, &Vec::from_iter(wanted.iter().map(|it| it.start)));
    while !wanted.iter().all(Range::is_empty) {
        let next = async {
            loop {
                let mut batch = batches.try_next().await?.ok_or_else(ended)?;
                batch.retain(|(at, _)| wanted[*at].next().is_some());
                if !batch.is_empty() {
                    return Ok::<_, LogError>(batch);
                }
            }
        };
        take(timeout(TUNING.timeout, next).await.map_err(LogError::unavailable)??).await?;
    }
    Ok(())
}

fn ended() -> LogError {
    LogError::unavailable("a reader has ended")
}
