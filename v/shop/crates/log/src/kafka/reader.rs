//! Follows one partition with its own consumer and thread. So opening a reader, dropping it or not
//! polling it never blocks the caller or another reader.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::executor::block_on;
use futures::stream::BoxStream;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message, TopicPartitionList};

use super::TopicPartition;
use super::admin::Admin;
use super::background_drop::BackgroundDrop;
use super::leader_search::LeaderSearch;
use super::replicas::ReplicaChoice;
use super::settings::LoggingContext;
use crate::feed::Feed;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Record, Stream};

pub(super) fn start(
    place: TopicPartition,
    config: ClientConfig,
    admin: Arc<Admin>,
    stream: Stream,
    from: Offset,
) -> BoxStream<'static, Result<Record, LogError>> {
    let (mut feed, records) = Feed::open(stream, from);
    let work = move || {
        let (mut choice, source) =
            (ReplicaChoice::default(), (&*place.topic, Some(place.partition)));
        while !feed.is_abandoned() {
            match follow(&place, &choice.apply(&config), &admin, &mut feed, &choice) {
                Ok(None) => {}
                Ok(Some(error)) if choice.try_another(&place.brokers, source, feed.next()) => {
                    tracing::warn!(%stream, %error, "asking another replica");
                }
                Ok(Some(LogError::Unavailable(reason))) | Err(LogError::Unavailable(reason)) => {
                    tracing::warn!(%stream, reason, "replacing a failed consumer");
                    thread::sleep(TUNING.kafka.request_timeout);
                }
                Ok(Some(error)) | Err(error) => return block_on(feed.fail(error)),
            }
        }
    };
    thread::Builder::new().name(format!("read-{stream}")).spawn(work).expect("spawning a thread");
    records
}

/// Returns the failure, if any, that another replica may not have.
fn follow(
    place: &TopicPartition,
    config: &ClientConfig,
    admin: &Admin,
    feed: &mut Feed,
    choice: &ReplicaChoice,
) -> Result<Option<LogError>, LogError> {
    let consumer = config.create_with_context(LoggingContext);
    let consumer: BackgroundDrop<BaseConsumer<_>> =
        BackgroundDrop::new(consumer.map_err(LogError::unavailable)?);
    let (mut silence, leader_search) = (IdlePeriod::begin(None), LeaderSearch::default());
    leader_search.start(consumer.client(), place);
    let from = feed.next();
    assign(&consumer, place, from)?;
    while !feed.is_abandoned() {
        let silent = silence.since.elapsed();
        let suspects_leader = leader_search.has_lost_a_broker() || silence.is_unusual();
        if suspects_leader && silent > TUNING.kafka.late {
            place.leaders.want(place);
            if leader_search.has_successor(place) {
                break;
            }
        }
        let wait =
            if suspects_leader { TUNING.kafka.search_interval } else { TUNING.kafka.idle_poll };
        let (records, error) = gather(&consumer, feed, wait)?;
        if records.is_empty() {
            if let Err(stalled) = silence.check(place, admin, feed.next()) {
                // A damaged header keeps the broker from serving a record at all. A consumer that
                // has fetched before is more likely stuck after an outage.
                return if feed.next() == from { Ok(Some(stalled)) } else { Err(stalled) };
            }
        } else {
            let busy_at = silence.end();
            if let Err(gap) = block_on(feed.deliver(records)) {
                return Ok(Some(gap));
            }
            if choice.has_expired() {
                break;
            }
            silence = IdlePeriod::begin(busy_at);
        }
        match error {
            Some(KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset)) => {
                reposition(&consumer, place, admin, feed)?;
            }
            Some(KafkaError::MessageConsumption(RDKafkaErrorCode::BadMessage)) => {
                let (stream, offset) = (feed.stream(), feed.next());
                return Ok(Some(super::bad_checksum(format_args!("record {offset} of {stream}"))));
            }
            Some(error @ KafkaError::MessageConsumptionFatal(_)) => {
                return Err(LogError::unavailable(error));
            }
            // librdkafka retries all other errors by itself.
            Some(error) => leader_search.note(&error),
            None => {}
        }
    }
    Ok(None)
}

/// A period in which a consumer has fetched nothing.
struct IdlePeriod {
    since: Instant,
    /// When a short idle period last ended, which shows that the stream was busy.
    busy_at: Option<Instant>,
    ask_at: Instant,
    is_behind: bool,
}

impl IdlePeriod {
    fn begin(busy_at: Option<Instant>) -> Self {
        let since = Instant::now();
        Self { since, busy_at, ask_at: since + TUNING.kafka.idle_check_after, is_behind: false }
    }

    /// Returns `busy_at` for the next idle period.
    fn end(&self) -> Option<Instant> {
        (self.since.elapsed() < TUNING.kafka.late).then(Instant::now).or(self.busy_at)
    }

    /// Whether the stream was busy a moment ago. If so, its leader may be frozen, or slow and
    /// already replaced.
    fn is_unusual(&self) -> bool {
        self.busy_at.is_some_and(|at| at.elapsed() < TUNING.kafka.search_duration)
    }

    /// Fails if record `next` already existed at the last check, and has still not been fetched.
    fn check(
        &mut self,
        place: &TopicPartition,
        admin: &Admin,
        next: Offset,
    ) -> Result<(), LogError> {
        if Instant::now() < self.ask_at {
            return Ok(());
        }
        if self.is_behind {
            return Err(LogError::unavailable(format!(
                "the consumer does not fetch record {next}"
            )));
        }
        self.is_behind = admin
            .bounds(place, TUNING.kafka.idle_check_timeout)
            .is_ok_and(|bounds| bounds.end > next);
        self.ask_at = Instant::now() + TUNING.kafka.idle_check_after;
        Ok(())
    }
}

/// Waits for the next record, and also takes those that arrived with it.
fn gather(
    consumer: &BaseConsumer<LoggingContext>,
    feed: &Feed,
    wait: Duration,
) -> Result<(Vec<Record>, Option<KafkaError>), LogError> {
    let (mut records, mut size) = (Vec::new(), 0);
    while size < TUNING.read_batch_bytes && records.len() < TUNING.kafka.max_batch_records {
        match consumer.poll(if records.is_empty() { wait } else { Duration::ZERO }) {
            Some(Ok(message)) if (message.offset() as Offset) < feed.next() => {
                feed.check_refetched(
                    message.offset() as Offset,
                    message.payload().unwrap_or_default(),
                )?;
                break;
            }
            Some(Ok(message)) => {
                let bytes = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                size += bytes.len();
                records.push(Record { offset: message.offset() as Offset, bytes });
            }
            Some(Err(error)) => return Ok((records, Some(error))),
            None => break,
        }
    }
    Ok((records, None))
}

/// Handles Kafka's "offset out of range", which has three causes. The offset may have been trimmed.
/// It may not exist yet: then the consumer waits at the end, and `gather` skips the records before
/// it.
///
/// Or the log is shorter than what was already read. A deposed leader that is cut off also reports
/// that, but its log does not grow. So records count as lost only if the short log grows, or if the
/// last record that was read has changed once the log is long enough.
fn reposition(
    consumer: &BaseConsumer<LoggingContext>,
    place: &TopicPartition,
    admin: &Admin,
    feed: &Feed,
) -> Result<(), LogError> {
    let (wanted, mut short_ends) = (feed.next(), BTreeSet::new());
    while !feed.is_abandoned() {
        match admin
            .bounds(place, TUNING.kafka.request_timeout)
            .map(|bounds| (bounds.start, bounds.end))
        {
            Ok((first, _)) if wanted < first => {
                return Err(LogError::Trimmed { wanted, first });
            }
            Ok((_, end)) if feed.has_passed(end) => {
                let news = format!("{} ends at {end}, but was read up to {wanted}", feed.stream());
                if short_ends.insert(end) {
                    tracing::warn!("{news}; waiting for a broker that has the rest");
                }
                if short_ends.len() > TUNING.kafka.max_deposed_leaders {
                    return Err(LogError::Corrupt(format!("Kafka lost records: {news}")));
                }
                thread::sleep(TUNING.kafka.retry_pause);
            }
            Ok((first, _)) if feed.has_passed(first) => {
                return assign(consumer, place, wanted - 1);
            }
            Ok((_, end)) => return assign(consumer, place, wanted.min(end)),
            Err(_) => thread::sleep(TUNING.kafka.retry_pause),
        }
    }
    Ok(())
}

fn assign(
    consumer: &BaseConsumer<LoggingContext>,
    place: &TopicPartition,
    from: Offset,
) -> Result<(), LogError> {
    let mut assignment = TopicPartitionList::new();
    let from = rdkafka::Offset::Offset(from.try_into().unwrap_or(i64::MAX));
    assignment
        .add_partition_offset(&place.topic, place.partition, from)
        .and_then(|()| consumer.assign(&assignment))
        .map_err(LogError::unavailable)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A leader on a slow disk delivers a late record or two before it is replaced.
    #[test]
    fn a_late_record_does_not_make_a_busy_stream_seem_idle() {
        let late = |busy_at| IdlePeriod {
            since: Instant::now() - TUNING.kafka.late,
            ..IdlePeriod::begin(busy_at)
        };
        assert!(IdlePeriod::begin(late(Some(Instant::now())).end()).is_unusual());
        assert!(!IdlePeriod::begin(late(None).end()).is_unusual());
    }
}
