//! Kafka's [`Filler`]. An append cannot name its offset there, but it can name its sequence number.
//!
//! A broker takes an idempotent producer's batch only if it follows that producer's last. So every move acts as
//! one and the same producer, and numbers each record by its offset. librdkafka would choose both by itself.

use std::collections::VecDeque;
use std::time::SystemTime;

use anyhow::Context;
use async_trait::async_trait;
use bytes::{Bytes, BytesMut};
use kafka_protocol::error::ParseResponseErrorCode;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, TopicName};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use super::election::Kafka;
use super::wire::{Connection, Connector};
use super::{KafkaLog, TopicPartition};
use crate::tuning::TUNING;
use crate::{Filler, LogError, Message, Offset, Stream};

/// Kafka hands out its own from 0 up, and never gets this far.
const PRODUCER_ID: i64 = 0x4550_5752 << 32;
/// A batch of several records stays below Kafka's default limit for a topic.
const BATCH_BYTES: usize = 900_000;
const RECORD_OVERHEAD: usize = 32;
const MAX_IDLE_CONNECTIONS: usize = 64;

type KeyAndValue = (Option<Bytes>, Bytes);

/// The connections to the leaders of the partitions that were filled last, by topic and partition.
#[derive(Default)]
pub(super) struct Leaders(Mutex<VecDeque<((String, i32), Connection)>>);

#[async_trait]
impl Filler for KafkaLog {
    async fn stream(
        &self,
        stream: Stream,
        at: Offset,
        records: Vec<Bytes>,
    ) -> Result<(), LogError> {
        let records = Vec::from_iter(records.into_iter().map(|value| (None, value)));
        self.filled.append(&self.streams[&stream].0, at, &records).await
    }

    async fn topic(
        &self,
        topic: &str,
        partition: usize,
        at: Offset,
        messages: Vec<Message>,
    ) -> Result<(), LogError> {
        let records = Vec::from_iter(messages.into_iter().map(|it| (Some(it.key), it.value)));
        self.filled.append(&self.topics.place(topic, partition), at, &records).await
    }
}

impl Leaders {
    async fn append(
        &self,
        place: &TopicPartition,
        at: Offset,
        records: &[KeyAndValue],
    ) -> Result<(), LogError> {
        let (place, name) = (place.clone(), (place.topic.clone(), place.partition));
        let (batches, known) = (encode(at, records), self.take(&name));
        let send = move || {
            let mut leader = known.map_or_else(|| reach_leader(&place), Ok)?;
            batches?.into_iter().try_for_each(|batch| produce(&mut leader, &place, batch))?;
            anyhow::Ok(leader)
        };
        let sent = spawn_blocking(send).await.map_err(LogError::unavailable)?;
        let leader = sent.map_err(|error| LogError::unavailable(format!("{error:#}")))?;
        let mut idle = self.0.lock();
        idle.push_front((name, leader));
        idle.truncate(MAX_IDLE_CONNECTIONS);
        Ok(())
    }

    fn take(&self, name: &(String, i32)) -> Option<Connection> {
        let mut idle = self.0.lock();
        let at = idle.iter().position(|(other, _)| other == name)?;
        idle.remove(at).map(|(_, leader)| leader)
    }
}

fn encode(at: Offset, records: &[KeyAndValue]) -> anyhow::Result<Vec<Bytes>> {
    let timestamp = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64;
    let (mut batches, mut bytes) = (Vec::<Vec<Record>>::new(), BATCH_BYTES);
    for (offset, (key, value)) in (at..).zip(records) {
        let size = RECORD_OVERHEAD + key.as_ref().map_or(0, Bytes::len) + value.len();
        let sequence = offset as i32 & i32::MAX;
        bytes += size;
        if bytes > BATCH_BYTES || sequence == 0 {
            batches.push(Vec::new());
            bytes = size;
        }
        let batch = batches.last_mut().expect("the first record begins one");
        batch.push(Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: -1,
            producer_id: PRODUCER_ID,
            producer_epoch: 0,
            timestamp_type: TimestampType::Creation,
            offset: batch.len() as i64,
            sequence,
            timestamp,
            key: key.clone(),
            value: Some(value.clone()),
            headers: Default::default(),
        });
    }
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    let encoded = batches.iter().map(|batch| {
        let mut encoded = BytesMut::new();
        RecordBatchEncoder::encode(&mut encoded, batch, &options).map(|()| encoded.freeze())
    });
    encoded.collect()
}

/// This call blocks.
fn reach_leader(place: &TopicPartition) -> anyhow::Result<Connection> {
    let connector = Connector::new(&place.brokers)?.with_timeout(TUNING.timeout);
    let metadata = Kafka(connector.reach_any()?).describe([place.topic.clone()])?;
    let mut partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
    let leader = partitions.find(|it| it.partition_index == place.partition).map(|it| it.leader_id);
    let broker = metadata.brokers.iter().find(|it| Some(it.node_id) == leader);
    let broker = broker.context("the partition has no leader")?;
    connector.reach(&broker.host, broker.port as u16)
}

/// This call blocks.
fn produce(leader: &mut Connection, place: &TopicPartition, batch: Bytes) -> anyhow::Result<()> {
    let partition = PartitionProduceData::default().with_index(place.partition);
    let topic = TopicProduceData::default()
        .with_name(TopicName(place.topic.clone().into()))
        .with_partition_data(vec![partition.with_records(Some(batch))]);
    let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
    let answer = leader.call(7, request.with_timeout_ms(TUNING.timeout.as_millis() as i32))?;
    let mut outcomes = answer.responses.iter().flat_map(|topic| &topic.partition_responses);
    let code = outcomes.next().context("the answer is empty")?.error_code;
    code.err().map_or(Ok(()), |error| Err(error.into()))
}
