//! Gets trimmed events off the brokers' disks.
//!
//! Kafka deletes only whole segments, and never the newest. So a partition that has become empty gets a
//! [filler](crate::is_filler), dated more than `segment.ms` after all its records. Every replica begins
//! a new segment for it. Trimmed events that share a segment with kept ones stay until those go too.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use kafka_protocol::messages::describe_log_dirs_request::DescribableLogDirTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::{BrokerId, DescribeLogDirsRequest, ListOffsetsRequest, TopicName};
use tokio::time::sleep;

use super::KafkaTopics;
use super::publisher::Publisher;
use crate::kafka::deletion::{self, Delays};
use crate::kafka::election::Kafka;
use crate::kafka::wire::{Connection, Connector};
use crate::kafka::{TopicPartition, ask_until_answered};
use crate::topics::filler;
use crate::tuning::TUNING;
use crate::{LogError, Message, Offset, Topics, is_filler, records_at};

/// Enough for the batch of a filler, and not for that of an event as well.
const FILLER_BYTES: i64 = 160;

/// Asks for the offset of the record with the latest timestamp.
const MAX_TIMESTAMP: i64 = -3;

impl KafkaTopics {
    /// Does nothing if the partition has no bytes.
    pub(super) async fn append_filler(
        &self,
        topic: &str,
        partition: usize,
    ) -> Result<(), LogError> {
        let place = self.place(topic, partition);
        let name = place.topic.clone();
        let latest = ask_until_answered(move || latest_time(&place).map_err(LogError::unavailable));
        let Some(latest) = latest.await? else { return Ok(()) };
        let time = latest + self.accept_any_time(&name).await? + TUNING.deletion_margin;
        let message = Message { group: partition as u32, key: "".into(), value: filler() };
        let publisher = Publisher::start(&self.brokers, name.clone()).await?;
        publisher.publish((&name, partition + 1), &[message], Some(time)).await.map(drop)
    }

    pub(super) async fn await_deleted_segments(&self, topic: &str) -> Result<(), LogError> {
        let (name, bounds) = (self.kafka_name(topic), self.confirmed_bounds(topic).await?);
        let first = |kept: &Range<Offset>| kept.clone().next().filter(|first| *first > 0);
        let firsts = records_at(self, topic, &bounds, bounds.iter().map(first).collect()).await?;
        let is_shared = |at: &usize| {
            first(&bounds[*at]).is_some() && !firsts[*at].as_deref().is_some_and(is_filler)
        };
        if let Some(partition) = (0..bounds.len()).find(is_shared) {
            return Err(LogError::Refused(format!(
                "Kafka deletes only whole segments, and partition {partition} of {name} still has \
                 later events. The bytes go when those are dropped too"
            )));
        }
        let Delays { check, delete } = deletion::delays(&self.admin.client()?, &name).await?;
        let deadline = Instant::now() + check + TUNING.kafka.late_deletion;
        for (at, kept) in bounds.iter().enumerate().filter(|(_, kept)| kept.start > 0) {
            self.await_lone_filler(topic, at, kept.start, deadline).await?;
        }
        sleep(delete + TUNING.deletion_margin).await;
        Ok(())
    }

    /// Only a partition with nothing but its filler shows by its size that the rest has gone.
    async fn await_lone_filler(
        &self,
        topic: &str,
        partition: usize,
        filler: Offset,
        deadline: Instant,
    ) -> Result<(), LogError> {
        let cause = loop {
            let place = self.place(topic, partition);
            let ask = move || largest_replica(&place).map_err(LogError::unavailable);
            match ask_until_answered(ask).await? {
                Some(..=FILLER_BYTES) => return Ok(()),
                Some(_) => {}
                None => {
                    break "one does not tell its size, which needs the right to describe the cluster";
                }
            }
            if self.bounds(topic).await?.get(partition).is_some_and(|it| it.end > filler + 1) {
                break "new events have arrived; pause the calls that emit them";
            } else if Instant::now() > deadline {
                break "one takes longer than its settings say";
            }
            sleep(TUNING.kafka.request_timeout).await;
        };
        Err(LogError::Refused(format!(
            "the brokers were not seen to delete the old segments of {}, because {cause}",
            self.kafka_name(topic)
        )))
    }
}

/// Connects to the partition's leader, or to all its replicas. This call blocks.
fn reach(place: &TopicPartition, only_leader: bool) -> anyhow::Result<Vec<Connection>> {
    let connector = Connector::new(&place.brokers)?;
    let metadata = Kafka(connector.reach_any()?).describe([place.topic.clone()])?;
    let mut partitions = metadata.topics.iter().flat_map(|topic| &topic.partitions);
    let partition = partitions.find(|it| it.partition_index == place.partition);
    let partition = partition.context("Kafka does not know the partition")?;
    let wanted = if only_leader { &[partition.leader_id] } else { &partition.replica_nodes[..] };
    let connect = |id: &BrokerId| {
        let broker = metadata.brokers.iter().find(|it| it.node_id == *id);
        let broker = broker.with_context(|| format!("broker {} is not running", id.0))?;
        connector.reach(&broker.host, broker.port as u16)
    };
    wanted.iter().map(connect).collect()
}

/// That of any record in the leader's segments, trimmed or not. This call blocks.
fn latest_time(place: &TopicPartition) -> anyhow::Result<Option<Duration>> {
    let partition = ListOffsetsPartition::default().with_partition_index(place.partition);
    let topic = ListOffsetsTopic::default()
        .with_name(TopicName(place.topic.clone().into()))
        .with_partitions(vec![partition.with_timestamp(MAX_TIMESTAMP)]);
    let request = ListOffsetsRequest::default().with_replica_id((-1).into());
    let mut leader = reach(place, true)?.pop().context("the partition has no leader")?;
    let answer = leader.call(7, request.with_topics(vec![topic]))?.topics.pop().unwrap_or_default();
    let found = answer.partitions.first().context("the answer is empty")?;
    ensure!(found.error_code == 0, "Kafka answers with code {}", found.error_code);
    Ok(found.timestamp.try_into().ok().map(Duration::from_millis))
}

/// Its size in bytes, unless some broker does not tell it. This call blocks.
fn largest_replica(place: &TopicPartition) -> anyhow::Result<Option<i64>> {
    let topic = DescribableLogDirTopic::default()
        .with_topic(TopicName(place.topic.clone().into()))
        .with_partitions(vec![place.partition]);
    let request = DescribeLogDirsRequest::default().with_topics(Some(vec![topic]));
    reach(place, false)?.into_iter().try_fold(Some(0), |largest, mut broker| {
        let topics = broker.call(1, request.clone())?.results.into_iter().flat_map(|it| it.topics);
        let size = topics.flat_map(|it| it.partitions).map(|it| it.partition_size).max();
        Ok(largest.zip(size).map(|(largest, size)| size.max(largest)))
    })
}
