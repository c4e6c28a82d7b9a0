//! Follows all partitions of a topic, with a consumer and a thread of its own.
//!
//! A gateway has hundreds of these. A consumer holds whatever it has fetched, uncompressed, so it
//! fetches little at a time, and is closed while its reader does not read.

use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, TopicPartitionList};
use tokio::sync::mpsc;

use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::brokers::Brokers;
use crate::kafka::replicas::ReplicaChoice;
use crate::kafka::settings::{self, LoggingContext};
use crate::kafka::{bad_checksum, leader_search};
use crate::tuning::TUNING;
use crate::{LogError, Offset, Record, TopicRecords};

type Batches = mpsc::Sender<Result<TopicRecords, LogError>>;

pub(super) fn start(
    brokers: &Brokers,
    topic: String,
    mut next: Vec<Offset>,
) -> BoxStream<'static, Result<TopicRecords, LogError>> {
    let ((batches, mut receiver), config) = (mpsc::channel(1), settings::event_consumer(brokers));
    let (brokers, mut choice) = (brokers.clone(), ReplicaChoice::default());
    let (take, taken) = channel();
    let work = move || {
        while let Err(error) = follow(&choice.apply(&config), &topic, &mut next, &batches, &taken) {
            let position = next.iter().fold(0, |sum: Offset, it| sum.wrapping_add(*it));
            if !(matches!(error, LogError::Corrupt(_))
                && choice.try_another(&brokers, (&topic, None), position))
            {
                return drop(batches.blocking_send(Err(error)));
            }
            tracing::warn!(%error, "asking another replica");
        }
    };
    let batches = stream::poll_fn(move |context| receiver.poll_recv(context));
    match thread::Builder::new().name("read-topic".into()).spawn(work) {
        Ok(_) => batches.inspect(move |_| _ = take.send(())).boxed(),
        Err(error) => stream::iter([Err(LogError::unavailable(error))]).boxed(),
    }
}

/// `taken` gets a message for each batch that the reader has taken.
fn follow(
    config: &ClientConfig,
    topic: &str,
    next: &mut [Offset],
    batches: &Batches,
    taken: &Receiver<()>,
) -> Result<(), LogError> {
    // What was gathered before an error is fetched again.
    let (mut idle, mut gathered) = (None, next.to_vec());
    loop {
        let consumer = idle.take().map_or_else(|| connect(config, topic, next), Ok)?;
        let _ = batches.blocking_send(Ok(gather(&consumer, topic, &mut gathered)?));
        next.copy_from_slice(&gathered);
        match taken.recv_timeout(TUNING.kafka.slow_topic_reader) {
            Ok(()) => idle = Some(consumer),
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            Err(RecvTimeoutError::Timeout) => {
                drop(consumer);
                let Ok(()) = taken.recv() else { return Ok(()) };
            }
        }
    }
}

fn connect(
    config: &ClientConfig,
    topic: &str,
    next: &[Offset],
) -> Result<BackgroundDrop<BaseConsumer<LoggingContext>>, LogError> {
    let consumer = config.create_with_context(LoggingContext).map_err(LogError::unavailable)?;
    let consumer: BackgroundDrop<BaseConsumer<_>> = BackgroundDrop::new(consumer);
    leader_search::warm_up(consumer.client(), topic);
    let mut assignment = TopicPartitionList::new();
    for (partition, from) in (0..).zip(next) {
        let from = rdkafka::Offset::Offset((*from).try_into().unwrap_or(i64::MAX));
        assignment.add_partition_offset(topic, partition, from).map_err(LogError::unavailable)?;
    }
    consumer.assign(&assignment).map_err(LogError::unavailable)?;
    Ok(consumer)
}

/// Waits for the next record, and takes those that came with it.
fn gather(
    consumer: &BaseConsumer<LoggingContext>,
    topic: &str,
    next: &mut [Offset],
) -> Result<TopicRecords, LogError> {
    let (mut records, mut size) = (Vec::new(), 0);
    while size < TUNING.kafka.topic_batch_bytes {
        match consumer.poll(if records.is_empty() {
            TUNING.kafka.topic_idle_poll
        } else {
            Duration::ZERO
        }) {
            Some(Ok(message)) => {
                let (partition, offset) =
                    (message.partition() as usize, message.offset() as Offset);
                if offset != next[partition] {
                    let gap = format!("offset {offset} came in place of {}", next[partition]);
                    return Err(LogError::unavailable(gap));
                }
                next[partition] += 1;
                let bytes = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                size += bytes.len();
                records.push((partition, Record { offset, bytes }));
            }
            // The error does not say which partition it is from.
            Some(Err(KafkaError::MessageConsumption(RDKafkaErrorCode::BadMessage))) => {
                return Err(bad_checksum(format_args!("a record of the topic {topic}")));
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
