//! Reads partitions of one topic, with a consumer and a thread of its own.
//!
//! It ends at its first error. A move then starts another reader, as it does when one makes no progress.

use std::collections::BTreeMap;
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, TopicPartitionList};
use tokio::sync::mpsc;

use crate::kafka::brokers::Brokers;
use crate::kafka::settings::{self, LoggingContext};
use crate::tuning::TUNING;
use crate::{LogError, Offset, Record, TopicRecords};

/// The next offset of each partition that is read.
type Next = BTreeMap<usize, Offset>;

pub(super) fn start(
    brokers: &Brokers,
    topic: String,
    mut next: Next,
) -> BoxStream<'static, Result<TopicRecords, LogError>> {
    let (config, (batches, mut receiver)) = (settings::consumer(brokers), mpsc::channel(1));
    thread::spawn(move || {
        let consumer = match connect(&config, &topic, &next) {
            Ok(consumer) => consumer,
            Err(error) => return drop(batches.blocking_send(Err(LogError::unavailable(error)))),
        };
        loop {
            let batch = gather(&consumer, &topic, &mut next);
            let has_failed = batch.is_err();
            if batches.blocking_send(batch).is_err() || has_failed {
                return;
            }
        }
    });
    stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()
}

fn connect(
    config: &ClientConfig,
    topic: &str,
    next: &Next,
) -> Result<BaseConsumer<LoggingContext>, KafkaError> {
    let mut assignment = TopicPartitionList::new();
    for (&partition, &from) in next {
        let from = rdkafka::Offset::Offset(from.try_into().unwrap_or(i64::MAX));
        assignment.add_partition_offset(topic, partition as i32, from)?;
    }
    let consumer: BaseConsumer<_> = config.create_with_context(LoggingContext)?;
    consumer.assign(&assignment).map(|()| consumer)
}

/// Waits a moment for the next record, and takes those that came with it.
fn gather(
    consumer: &BaseConsumer<LoggingContext>,
    topic: &str,
    next: &mut Next,
) -> Result<TopicRecords, LogError> {
    let (mut records, mut size) = (Vec::new(), 0);
    while size < TUNING.read_batch_bytes {
        let wait = if records.is_empty() { TUNING.kafka.request_timeout } else { Duration::ZERO };
        match consumer.poll(wait) {
            Some(Ok(message)) => {
                let (partition, offset) =
                    (message.partition() as usize, message.offset() as Offset);
                let expected = next.get_mut(&partition).expect("it was assigned");
                if offset != *expected {
                    return Err(damage(topic, format!("offset {offset} in place of {expected}")));
                }
                *expected += 1;
                let bytes = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                size += size_of::<Record>() + bytes.len();
                records.push((partition, Record { offset, bytes }));
            }
            Some(Err(KafkaError::MessageConsumption(RDKafkaErrorCode::BadMessage))) => {
                return Err(damage(topic, "a record that fails its checksum".into()));
            }
            Some(Err(
                error @ (KafkaError::MessageConsumptionFatal(_)
                | KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset)),
            )) => return Err(LogError::unavailable(error)),
            // librdkafka retries all other errors by itself.
            Some(Err(_)) | None => break,
        }
    }
    Ok(records)
}

fn damage(topic: &str, what: String) -> LogError {
    LogError::Corrupt(format!(
        "a leader of {topic} serves {what}. Another replica may be intact: have it elected \
         as the leader, and run this again"
    ))
}
