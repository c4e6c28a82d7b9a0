//! The log on Kafka: a topic with one partition for the control stream, and a topic with one
//! partition for each shard. Our offsets are Kafka's own.
//!
//! Invariants:
//! - A topic is used only if its settings make an acknowledged record durable on two replicas.
//! - Each stream has its own idempotent producer, so retries neither reorder nor repeat a record,
//!   and a stream whose leader is away holds up no other.
//! - Each reader has its own consumer, which is told its offset and never picks another.
//!
//! Left out: consumer groups, transactions (their markers would leave gaps), TLS and SASL.

mod appender;
mod reader;
mod settings;
mod topics;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use rdkafka::TopicPartitionList;
use rdkafka::admin::AdminClient;

use crate::address::Setback;
use crate::{Log, LogError, Offset, PATIENCE, Record, Stream};
use appender::Appender;
use settings::{Diagnostics, REQUEST_TIMEOUT, RETRY_PAUSE};

type Admin = AdminClient<Diagnostics>;

/// Where a stream lives.
#[derive(Clone)]
struct Place {
    brokers: String,
    topic: String,
    partition: i32,
}

struct KafkaLog {
    shards: u16,
    streams: BTreeMap<Stream, (Place, Appender)>,
    admin: Arc<Admin>,
}

pub(crate) async fn connect(brokers: &[String], prefix: &str) -> Result<Arc<dyn Log>, Setback> {
    let brokers = brokers.join(",");
    let admin = settings::client(&brokers).create_with_context(Diagnostics);
    let admin = Arc::new(admin.map_err(|error| Setback::Never(error.to_string()))?);
    let (control, input) = (format!("{prefix}-control"), format!("{prefix}-input"));
    let shards = topics::prepare(&admin, &control, &input).await?;
    let streams: BTreeMap<_, _> = Stream::all(shards)
        .map(|stream| {
            let (topic, partition) = match stream {
                Stream::Control => (control.clone(), 0),
                Stream::Shard(shard) => (input.clone(), shard.into()),
            };
            let place = Place { brokers: brokers.clone(), topic, partition };
            (stream, (place.clone(), Appender::new(place)))
        })
        .collect();
    Ok(Arc::new(KafkaLog { shards, streams, admin }))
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
        self.streams[&stream].1.append(&record)
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        reader::start(self.streams[&stream].0.clone(), stream, from)
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        let (admin, place) = (self.admin.clone(), self.streams[&stream].0.clone());
        let ask = move || {
            let deadline = Instant::now() + PATIENCE - REQUEST_TIMEOUT;
            loop {
                match admin.inner().fetch_watermarks(&place.topic, place.partition, REQUEST_TIMEOUT)
                {
                    Ok((first, end)) => return Ok(first as Offset..end as Offset),
                    Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_PAUSE),
                    Err(error) => return Err(LogError::unavailable(error)),
                }
            }
        };
        tokio::task::spawn_blocking(ask).await.map_err(LogError::unavailable)?
    }

    async fn trim(&self, stream: Stream, first: Offset) -> Result<(), LogError> {
        let Place { topic, partition, .. } = &self.streams[&stream].0;
        let mut cut = TopicPartitionList::new();
        let offset = rdkafka::Offset::Offset(first.try_into().map_err(LogError::unavailable)?);
        cut.add_partition_offset(topic, *partition, offset).map_err(LogError::unavailable)?;
        let outcome = self.admin.delete_records(&cut, &settings::admin_options());
        let outcome = outcome.await.map_err(LogError::unavailable)?;
        outcome.elements().iter().try_for_each(|cut| cut.error()).map_err(LogError::unavailable)
    }
}
