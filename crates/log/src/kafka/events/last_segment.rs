//! Closes the newest segment of a partition that gets no more events, so that a trim can delete it.
//!
//! Only an append closes a segment, and an append would take an offset. But a leader closes the segment
//! before it checks the batch's producer, so a batch that it then refuses does as well. Followers never
//! see that batch, so each replica must lead for a moment.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::BytesMut;
use kafka_protocol::ResponseError::{InvalidProducerEpoch, InvalidTimestamp, NotLeaderOrFollower};
use kafka_protocol::messages::describe_log_dirs_request::DescribableLogDirTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{BrokerId, DescribeLogDirsRequest, ProduceRequest, TopicName};
use kafka_protocol::records::{
    Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType,
};

use crate::Offset;
use crate::kafka::TopicPartition;
use crate::kafka::election::Kafka;
use crate::kafka::wire::{Connection, Connector};
use crate::tuning::TUNING;

/// The partition's end, and the batch's time.
pub(super) type Attempt = (Offset, Duration);

/// `time` must be over `segment.ms` after the segment's first event. Blocks.
pub(super) fn close(place: &TopicPartition, time: Duration) -> anyhow::Result<()> {
    let connector = Connector::new(&place.brokers)?;
    let mut kafka = Kafka(connector.reach_any()?);
    let mut metadata = kafka.describe([place.topic.clone()])?;
    let mut topic = metadata.topics.pop().unwrap_or_default();
    topic.partitions.retain(|it| it.partition_index == place.partition);
    let partition = topic.partitions.first().context("Kafka does not know the partition")?;
    ensure!(partition.isr_nodes.len() == partition.replica_nodes.len(), "a replica is not in sync");
    let reach = |id: BrokerId| {
        let broker = metadata.brokers.iter().find(|it| it.node_id == id).context("one is down")?;
        connector.reach(&broker.host, broker.port as u16)
    };
    let mut followers = Vec::new();
    for &id in partition.replica_nodes.iter().filter(|id| **id != partition.leader_id) {
        let mut follower = reach(id)?;
        if has_bytes(&mut follower, place)? {
            followers.push((id, follower));
        }
    }
    let mut leader = reach(partition.leader_id)?;
    if followers.is_empty() && !has_bytes(&mut leader, place)? {
        return Ok(());
    }
    // Nothing moves unless Kafka refuses the batch for the right reason.
    offer_refusable_batch(&mut leader, place, time)?;
    if followers.is_empty() {
        return Ok(());
    }
    let mut elect =
        |id| kafka.elect(vec![topic.clone()], "has dropped events to erase", |_, it| it != id);
    let closed = followers.into_iter().try_for_each(|(id, mut follower)| {
        elect(id)?;
        offer_refusable_batch(&mut follower, place, time)
    });
    closed.and(elect(partition.leader_id))
}

/// Without the right to describe the cluster, the answer is empty.
fn has_bytes(broker: &mut Connection, place: &TopicPartition) -> anyhow::Result<bool> {
    let topic = DescribableLogDirTopic::default()
        .with_topic(TopicName(place.topic.clone().into()))
        .with_partitions(vec![place.partition]);
    let found = broker.call(1, DescribeLogDirsRequest::default().with_topics(Some(vec![topic])))?;
    let partitions = found.results.iter().flat_map(|it| &it.topics).flat_map(|it| &it.partitions);
    let size = partitions.map(|it| it.partition_size).max();
    Ok(size.context("a broker does not tell the partition's size")? > 0)
}

fn offer_refusable_batch(
    broker: &mut Connection,
    place: &TopicPartition,
    time: Duration,
) -> anyhow::Result<()> {
    let record = Record {
        transactional: false,
        control: false,
        delete_horizon: false,
        partition_leader_epoch: -1,
        producer_id: i64::MAX,
        // Even an unknown producer's epoch, -1, is later.
        producer_epoch: -2,
        timestamp_type: TimestampType::Creation,
        offset: 0,
        sequence: 0,
        timestamp: time.as_millis() as i64,
        key: None,
        value: None,
        headers: Default::default(),
    };
    let mut batch = BytesMut::new();
    let options = RecordEncodeOptions { version: 2, compression: Compression::None };
    RecordBatchEncoder::encode(&mut batch, [&record], &options)?;
    let batch = PartitionProduceData::default()
        .with_index(place.partition)
        .with_records(Some(batch.freeze()));
    let topic = TopicProduceData::default()
        .with_name(TopicName(place.topic.clone().into()))
        .with_partition_data(vec![batch]);
    let request = ProduceRequest::default().with_acks(1).with_topic_data(vec![topic]);
    let began = Instant::now();
    loop {
        let answer = broker.call(3, request.clone())?.responses.pop().unwrap_or_default();
        let code = answer.partition_responses.first().context("the answer is empty")?.error_code;
        if code != NotLeaderOrFollower.code() || began.elapsed() > TUNING.timeout {
            ensure!(code != InvalidTimestamp.code(), "raise its message.timestamp.after.max.ms");
            ensure!(code == InvalidProducerEpoch.code(), "Kafka answers with code {code}");
            return Ok(());
        }
        thread::sleep(TUNING.kafka.retry_pause);
    }
}
