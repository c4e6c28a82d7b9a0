//! Follows all partitions of a topic, with a consumer and a thread of its own.
//!
//! A gateway may have hundreds of these. A consumer holds whatever it has fetched, uncompressed, so it
//! fetches little at a time, is closed while its reader does not read, and takes `turns` with the
//! others while it is behind.

use std::ffi::CString;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use rdkafka::bindings::rd_kafka_get_watermark_offsets;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, TopicPartitionList};
use tokio::sync::mpsc;

use super::turns::{Ends, Turn};
use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::brokers::Brokers;
use crate::kafka::replicas::ReplicaChoice;
use crate::kafka::settings::{self, LoggingContext};
use crate::kafka::{bad_checksum, leader_search};
use crate::tuning::TUNING;
use crate::{LogError, Offset, Record, TopicRecords};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    Follow,
    /// It takes no turns. See [`crate::Topics::peek`].
    Peek,
}

pub(super) struct Fetched {
    pub(super) batches: BoxStream<'static, Result<TopicRecords, LogError>>,
    /// Whether the newest batch reached the end of every partition.
    pub(super) is_at_end: Arc<AtomicBool>,
}

pub(super) fn start(
    brokers: &Brokers,
    topic: String,
    next: Vec<Offset>,
    purpose: Purpose,
) -> Fetched {
    let ((batches, mut receiver), (take, taken)) = (mpsc::channel(1), channel());
    let (brokers, choice) = (brokers.clone(), ReplicaChoice::default());
    let is_at_end = Arc::<AtomicBool>::default();
    Fetcher { brokers, choice, topic, next, purpose, batches, taken, is_at_end: is_at_end.clone() }
        .spawn(None);
    let batches = stream::poll_fn(move |context| receiver.poll_recv(context));
    Fetched { batches: batches.inspect(move |_| _ = take.send(())).boxed(), is_at_end }
}

struct Fetcher {
    brokers: Brokers,
    choice: ReplicaChoice,
    topic: String,
    next: Vec<Offset>,
    purpose: Purpose,
    batches: mpsc::Sender<Result<TopicRecords, LogError>>,
    /// It gets a message for each batch that the reader has taken.
    taken: Receiver<()>,
    is_at_end: Arc<AtomicBool>,
}

/// Why a consumer was closed.
enum Closed {
    TurnIsOver,
    ReaderIsSlow,
    ReaderIsGone,
}

impl Fetcher {
    /// Each consumer has a new thread, because the allocator keeps megabytes for a thread that has
    /// made large batches, until that thread ends.
    fn spawn(mut self, last: Option<Closed>) {
        let batches = self.batches.clone();
        let work = move || {
            if matches!(last, Some(Closed::ReaderIsSlow)) && self.taken.recv().is_err() {
                return;
            }
            match self.follow_any_replica(last.is_none()) {
                Ok(Closed::ReaderIsGone) => {}
                Ok(closed) => self.spawn(Some(closed)),
                Err(error) => drop(self.batches.blocking_send(Err(error))),
            }
        };
        if let Err(error) = thread::Builder::new().name("read-topic".into()).spawn(work) {
            // If a batch is in the way, the reader's stream just ends.
            let _ = batches.try_send(Err(LogError::unavailable(error)));
        }
    }

    fn follow_any_replica(&mut self, is_new: bool) -> Result<Closed, LogError> {
        loop {
            let outcome = self.follow(is_new);
            let position = self.next.iter().fold(0, |sum: Offset, it| sum.wrapping_add(*it));
            match &outcome {
                Err(error @ LogError::Corrupt(_))
                    if self.choice.try_another(&self.brokers, (&self.topic, None), position) =>
                {
                    tracing::warn!(%error, "asking another replica");
                }
                _ => return outcome,
            }
        }
    }

    /// Delivers batches with one consumer.
    fn follow(&mut self, is_new: bool) -> Result<Closed, LogError> {
        let Self { brokers, choice, topic, next, purpose, batches, taken, is_at_end } = self;
        let config = choice.apply(&settings::event_consumer(brokers, next.len()));
        let consumer = connect(&config, topic)?;
        let mut turn = None;
        if *purpose == Purpose::Follow {
            let ends = ask_for_ends(&consumer, topic, next.len());
            turn = Turn::wait(next, ends, is_new, batches.closed());
            if turn.is_none() {
                return Ok(Closed::ReaderIsGone);
            }
        }
        assign(&consumer, topic, next)?;
        // What was gathered before an error is fetched again.
        let mut gathered = next.clone();
        loop {
            let records = gather(&consumer, topic, &mut gathered)?;
            let ends = fetched_ends(&consumer, topic, next.len());
            is_at_end.store(ends.into_iter().eq(gathered.iter().copied().map(Some)), Relaxed);
            let _ = batches.blocking_send(Ok(records));
            next.copy_from_slice(&gathered);
            let pause = turn.as_ref().map_or(TUNING.kafka.slow_topic_reader, Turn::max_pause);
            let ends = || fetched_ends(&consumer, topic, next.len());
            match taken.recv_timeout(pause) {
                Ok(()) if turn.as_mut().is_none_or(|turn| turn.goes_on(next, ends())) => {}
                Ok(()) => return Ok(Closed::TurnIsOver),
                Err(RecvTimeoutError::Timeout) => return Ok(Closed::ReaderIsSlow),
                Err(RecvTimeoutError::Disconnected) => return Ok(Closed::ReaderIsGone),
            }
        }
    }
}

type EventConsumer = BaseConsumer<LoggingContext>;

fn connect(config: &ClientConfig, topic: &str) -> Result<BackgroundDrop<EventConsumer>, LogError> {
    let consumer = config.create_with_context(LoggingContext).map_err(LogError::unavailable)?;
    let consumer: BackgroundDrop<EventConsumer> = BackgroundDrop::new(consumer);
    leader_search::warm_up(consumer.client(), topic);
    Ok(consumer)
}

/// It gives up at the first partition whose leader is slow to answer.
fn ask_for_ends(consumer: &EventConsumer, topic: &str, partitions: usize) -> Ends {
    let ask = |partition| consumer.fetch_watermarks(topic, partition, TUNING.kafka.late).ok();
    let found = (0..partitions as i32).map_while(ask).map(|(_, end)| end.try_into().ok());
    found.chain(std::iter::repeat(None)).take(partitions).collect()
}

/// The ends that came with the last fetches.
#[allow(unsafe_code, reason = "the rdkafka crate does not offer this call")]
fn fetched_ends(consumer: &EventConsumer, topic: &str, partitions: usize) -> Ends {
    let (handle, topic) = (consumer.client().native_ptr(), CString::new(topic).unwrap_or_default());
    let end = |partition| {
        let (mut first, mut end) = (-1, -1);
        // SAFETY: The consumer, the name and both numbers outlive the call, which keeps no pointer.
        unsafe {
            rd_kafka_get_watermark_offsets(
                handle,
                topic.as_ptr(),
                partition,
                &raw mut first,
                &raw mut end,
            )
        };
        end.try_into().ok()
    };
    (0..partitions as i32).map(end).collect()
}

/// The consumer fetches from here on.
fn assign(consumer: &EventConsumer, topic: &str, next: &[Offset]) -> Result<(), LogError> {
    let mut assignment = TopicPartitionList::new();
    for (partition, from) in (0..).zip(next) {
        let from = rdkafka::Offset::Offset((*from).try_into().unwrap_or(i64::MAX));
        assignment.add_partition_offset(topic, partition, from).map_err(LogError::unavailable)?;
    }
    consumer.assign(&assignment).map_err(LogError::unavailable)
}

/// Waits for the next record, and takes those that came with it.
fn gather(
    consumer: &EventConsumer,
    topic: &str,
    next: &mut [Offset],
) -> Result<TopicRecords, LogError> {
    let (mut records, mut size) = (Vec::new(), 0);
    while size < TUNING.kafka.topic_batch_bytes && records.len() < TUNING.kafka.max_batch_records {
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
