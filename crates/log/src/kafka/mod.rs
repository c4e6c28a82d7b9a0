//! The log on Kafka. The control stream is a topic with one partition, and the input is a topic
//! with one partition for each shard. The log's offsets are Kafka's own.
//!
//! Invariants:
//! - A topic is used only if its settings make an acknowledged record durable on two replicas.
//! - Each stream has its own idempotent producer. So retries neither reorder nor repeat a record,
//!   and a stream whose leader is down delays no other stream.
//! - Each reader has its own consumer, which is given its offset and never resets it.
//! - No client is trusted to recover from an outage. A client that makes no progress is replaced,
//!   and at once if its stream has a new leader.
//!
//! Consumer groups are not used. Nor are Kafka transactions, whose markers would leave gaps in the
//! offsets.

mod admin;
mod appender;
mod background_drop;
mod brokers;
mod cursor;
mod deletion;
mod election;
mod events;
mod filler;
mod follower;
mod forwarder;
mod leader_search;
mod reader;
mod replicas;
mod settings;
#[cfg(test)]
mod tests;
mod topics;
mod wire;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;

use crate::address::AttemptError;
use crate::tuning::TUNING;
use crate::{Filler, Log, LogError, Offset, Record, Roll, Stream, Topics};
use admin::Admin;
use appender::Appender;
use brokers::Brokers;
pub use cursor::KafkaCursor;
use events::KafkaTopics;
pub use follower::{KafkaFollower, KafkaMessage};
pub use forwarder::KafkaForwarder;
use leader_search::LeaderCache;

/// The Kafka partition that holds a stream.
#[derive(Clone)]
struct TopicPartition {
    brokers: Brokers,
    topic: String,
    partition: i32,
    leaders: LeaderCache,
}

struct KafkaLog {
    shards: u16,
    streams: BTreeMap<Stream, (TopicPartition, Appender)>,
    admin: Arc<Admin>,
    /// Trims have their own client. A trim waits for every replica's disk, and a broker serves a
    /// connection's requests in order, so `bounds` would time out behind one and the log would seem
    /// unreachable.
    trimmer: Admin,
    topics: Arc<KafkaTopics>,
    filled: filler::Leaders,
}

pub(crate) async fn connect(
    brokers: &[String],
    prefix: &str,
    security: Option<&Path>,
) -> Result<Arc<dyn Log>, AttemptError> {
    let brokers = Brokers::new(brokers, security).map_err(AttemptError::Permanent)?;
    let client = admin::create(&brokers).map_err(AttemptError::Permanent)?;
    let (control, input) = (format!("{prefix}-control"), format!("{prefix}-input"));
    let shards = match topics::prepare(&client, &control, &input).await {
        Err(AttemptError::Transient(_)) if let Some(auth_error) = brokers.auth_error().await => {
            Err(AttemptError::Transient(auth_error))
        }
        prepared => prepared,
    }?;
    let input_leaders = LeaderCache::default();
    let streams: BTreeMap<_, _> = Stream::all(shards)
        .map(|stream| {
            let (topic, partition, leaders) = match stream {
                Stream::Control => (control.clone(), 0, LeaderCache::default()),
                Stream::Shard(shard) => (input.clone(), shard.into(), input_leaders.clone()),
            };
            let place = TopicPartition { brokers: brokers.clone(), topic, partition, leaders };
            (stream, (place.clone(), Appender::new(place)))
        })
        .collect();
    let topics =
        Arc::new(KafkaTopics::new(brokers.clone(), prefix, &admin::cluster_id(&client).await?));
    let admin = Arc::new(Admin::new(brokers.clone(), Some(client)));
    let (trimmer, filled) = (Admin::new(brokers, None), Default::default());
    Ok(Arc::new(KafkaLog { shards, streams, admin, trimmer, topics, filled }))
}

#[async_trait]
impl Log for KafkaLog {
    fn shards(&self) -> u16 {
        self.shards
    }

    fn append(
        &self,
        stream: Stream,
        record: Bytes,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        self.streams[&stream].1.append(record)
    }

    fn expect_appends(&self, stream: Stream) {
        self.streams[&stream].1.connect();
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        let place = self.streams[&stream].0.clone();
        let config = settings::consumer(&place.brokers);
        reader::start(place, config, self.admin.clone(), stream, from)
    }

    fn read_slowly(
        &self,
        stream: Stream,
        from: Offset,
    ) -> BoxStream<'static, Result<Record, LogError>> {
        let place = self.streams[&stream].0.clone();
        let config = settings::slow_consumer(&place.brokers);
        reader::start(place, config, self.admin.clone(), stream, from)
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        let (admin, place) = (self.admin.clone(), self.streams[&stream].0.clone());
        ask_until_answered(move || {
            let bounds = admin.bounds(&place, TUNING.kafka.request_timeout);
            bounds.inspect_err(|_| election::doubt(&place.brokers, &place.topic))
        })
        .await
    }

    async fn probe(&self) -> Result<(), LogError> {
        let places = Vec::from_iter(self.streams.values().map(|(place, _)| place.clone()));
        let admin = self.admin.clone();
        ask_until_answered(move || {
            let outcome = admin.probe(&places, TUNING.kafka.request_timeout);
            outcome.inspect_err(|_| {
                places.iter().for_each(|it| election::doubt(&it.brokers, &it.topic))
            })
        })
        .await
    }

    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError> {
        self.trimmer.trim(&self.streams[&stream].0, first).await
    }

    fn filler(&self) -> Option<&dyn Filler> {
        let connector = wire::Connector::new(&self.streams[&Stream::Control].0.brokers).ok()?;
        connector.can_log_in().then_some(self)
    }

    fn topics(&self) -> Arc<dyn Topics> {
        self.topics.clone()
    }

    async fn roll(&self, stream: Stream) -> Result<Roll, LogError> {
        deletion::waits(self.trimmer.client()?, &self.streams[&stream].0.topic).await
    }

    async fn confirm_deletion(&self) -> Result<(), LogError> {
        let admin = self.trimmer.client()?;
        let confirm = |stream| deletion::await_replicas(&admin, &self.streams[&stream].0.topic);
        tokio::try_join!(confirm(Stream::Control), confirm(Stream::Shard(0))).map(drop)
    }
}

/// No replica that the reader could ask has served the record intact.
fn bad_checksum(record: std::fmt::Arguments) -> LogError {
    LogError::Corrupt(format!(
        "{record} fails its checksum. The other brokers may have it intact; see \"One broker serves \
         a damaged record\" in docs/operations/troubleshooting.md"
    ))
}

/// Retries a blocking query for a few seconds.
async fn ask_until_answered<T: Send + 'static>(
    question: impl Fn() -> Result<T, LogError> + Send + 'static,
) -> Result<T, LogError> {
    let ask = move || {
        let deadline = Instant::now() + TUNING.timeout - TUNING.kafka.request_timeout;
        loop {
            match question() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(TUNING.kafka.retry_pause),
                outcome => return outcome,
            }
        }
    };
    tokio::task::spawn_blocking(ask).await.map_err(LogError::unavailable)?
}
