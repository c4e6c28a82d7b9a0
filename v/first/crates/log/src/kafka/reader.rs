//! Follows one partition with a consumer and a thread of its own, so that opening, dropping or
//! neglecting one reader never blocks the caller or another reader.

use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::executor::block_on;
use futures::stream::BoxStream;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message, TopicPartitionList};

use super::Place;
use super::settings::{self, Diagnostics, REQUEST_TIMEOUT, RETRY_PAUSE};
use crate::feed::{BATCH_BYTES, Feed};
use crate::{LogError, Offset, Record, Stream};

/// How long an idle thread takes to notice that its reader was dropped.
const IDLE_WAIT: Duration = Duration::from_millis(500);

const MAX_BATCH_RECORDS: usize = 1024;

pub(super) fn start(
    place: Place,
    stream: Stream,
    from: Offset,
) -> BoxStream<'static, Result<Record, LogError>> {
    let (mut feed, records) = Feed::open(stream, from);
    let work = move || {
        while !feed.is_abandoned() {
            match follow(&place, &mut feed) {
                Ok(()) => {}
                Err(LogError::Unavailable(reason)) => {
                    tracing::warn!(%stream, reason, "replacing a consumer that gave up");
                    thread::sleep(REQUEST_TIMEOUT);
                }
                Err(error) => return block_on(feed.fail(error)),
            }
        }
    };
    thread::Builder::new().name(format!("read-{stream}")).spawn(work).expect("spawning a thread");
    records
}

fn follow(place: &Place, feed: &mut Feed) -> Result<(), LogError> {
    let consumer: BaseConsumer<Diagnostics> = settings::consumer(&place.brokers)
        .create_with_context(Diagnostics)
        .map_err(LogError::unavailable)?;
    assign(&consumer, place, feed.next())?;
    while !feed.is_abandoned() {
        let (records, error) = gather(&consumer, feed.next());
        block_on(feed.deliver(records))?;
        match error {
            Some(KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset)) => {
                reposition(&consumer, place, feed)?;
            }
            Some(KafkaError::MessageConsumption(RDKafkaErrorCode::BadMessage)) => {
                let (stream, offset) = (feed.stream(), feed.next());
                let message = format!("record {offset} of {stream} fails its checksum");
                return Err(LogError::Corrupt(message));
            }
            Some(error @ KafkaError::MessageConsumptionFatal(_)) => {
                return Err(LogError::unavailable(error));
            }
            // librdkafka retries all others by itself.
            _ => {}
        }
    }
    Ok(())
}

/// Waits for one record from `wanted` on, and takes those that came with it.
fn gather(
    consumer: &BaseConsumer<Diagnostics>,
    wanted: Offset,
) -> (Vec<Record>, Option<KafkaError>) {
    let (mut records, mut size) = (Vec::new(), 0);
    while size < BATCH_BYTES && records.len() < MAX_BATCH_RECORDS {
        match consumer.poll(if records.is_empty() { IDLE_WAIT } else { Duration::ZERO }) {
            Some(Ok(message)) if (message.offset() as Offset) < wanted => break,
            Some(Ok(message)) => {
                let bytes = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                size += bytes.len();
                records.push(Record { offset: message.offset() as Offset, bytes });
            }
            Some(Err(error)) => return (records, Some(error)),
            None => break,
        }
    }
    (records, None)
}

/// Kafka says only that the offset is out of range. Either it was trimmed, or it is yet to come:
/// then the consumer waits at the end, and `gather` skips what precedes it.
fn reposition(
    consumer: &BaseConsumer<Diagnostics>,
    place: &Place,
    feed: &Feed,
) -> Result<(), LogError> {
    let wanted = feed.next();
    while !feed.is_abandoned() {
        match consumer.fetch_watermarks(&place.topic, place.partition, REQUEST_TIMEOUT) {
            Ok((first, _)) if wanted < first as Offset => {
                return Err(LogError::Trimmed { wanted, first: first as Offset });
            }
            Ok((_, end)) => return assign(consumer, place, wanted.min(end as Offset)),
            Err(_) => thread::sleep(RETRY_PAUSE),
        }
    }
    Ok(())
}

fn assign(
    consumer: &BaseConsumer<Diagnostics>,
    place: &Place,
    from: Offset,
) -> Result<(), LogError> {
    let mut assignment = TopicPartitionList::new();
    let from = rdkafka::Offset::Offset(from.try_into().unwrap_or(i64::MAX));
    assignment
        .add_partition_offset(&place.topic, place.partition, from)
        .and_then(|()| consumer.assign(&assignment))
        .map_err(LogError::unavailable)
}
