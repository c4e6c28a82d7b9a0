//! Copies a log's records into another, from wherever an earlier attempt has stopped, and compares them.

use std::collections::BTreeMap;
use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

use super::Filler;
use super::notes::TopicOrigin;
use crate::tuning::TUNING;
use crate::{Log, LogError, Offset, Record, Stream, TopicRecords, Topics, attach};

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
            topics.insert(topic.clone(), log.topics().bounds(&topic).await?);
        }
        Ok(Contents { streams, topics })
    }

    pub(super) fn was_never_used(&self) -> bool {
        self.streams.values().chain(self.topics.values().flatten()).all(|kept| kept.end == 0)
    }

    /// A hash of these records in `log`, for each stream and each partition.
    pub(super) async fn hashes(&self, log: &dyn Log) -> Result<Vec<u128>, LogError> {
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
            each_record(log, stream, kept.clone(), add_one).await?;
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
    (to, filler): (&dyn Log, &dyn Filler),
    stream: Stream,
    kept: Range<Offset>,
) -> Result<(), LogError> {
    let mut at = to.bounds(stream).await?.end;
    let missing = kept.start + at..kept.end;
    let (mut batch, mut bytes) = (Vec::new(), 0);
    let take = async |record: Record| {
        bytes += record.bytes.len() + RECORD_OVERHEAD;
        batch.push(record.bytes);
        if bytes > BATCH_BYTES || record.offset + 1 == kept.end {
            let count = batch.len() as u64;
            filler.stream(stream, at, std::mem::take(&mut batch)).await?;
            (at, bytes) = (at + count, 0);
        }
        Ok(())
    };
    each_record(from, stream, missing, take).await
}

/// `origin` names the topic's parts in `to`.
pub(super) async fn topic(
    (from, to): (&dyn Topics, &dyn Filler),
    (topic, origin): (&str, &TopicOrigin),
    missing: Vec<Range<Offset>>,
) -> Result<(), LogError> {
    let publish = async |batch: TopicRecords| {
        let fills = origin.parts.iter().filter_map(|part| {
            let partition = part.partitions.start;
            let mut own = batch.iter().filter(|it| it.0 == partition).peekable();
            let at = own.peek()?.1.offset - origin.firsts[partition];
            Some(to.topic(&part.name, at, own.map(|it| it.1.bytes.clone()).collect()))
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
    stream: Stream,
    wanted: Range<Offset>,
    mut take: impl AsyncFnMut(Record) -> Result<(), LogError>,
) -> Result<(), LogError> {
    let mut records = log.read(stream, wanted.start);
    if stream == Stream::Control {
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
    let mut batches = topics.read(topic, &Vec::from_iter(wanted.iter().map(|it| it.start)));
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
