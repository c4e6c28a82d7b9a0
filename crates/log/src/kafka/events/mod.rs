//! Topics of events on Kafka. The topic `tickets` is the ordinary Kafka topic
//! `PREFIX-events-tickets`, with one message for each event.
//!
//! The cluster drops old events itself (`expiry`). As with the streams, no client is
//! trusted to recover from an outage: a producer or a consumer that fails is replaced.

pub(super) mod expiry;
mod last_dropped;
mod last_segment;
mod leaders;
pub(super) mod partitions;
mod publisher;
mod reader;
mod requests;
mod turns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::time::timeout;

use self::publisher::Publisher;
use self::reader::Purpose;
use super::admin::Admin;
use super::brokers::Brokers;
use super::{TopicPartition, ask_until_answered, election};
use crate::tuning::TUNING;
use crate::{Digest, LogError, Message, Offset, TopicRecords, Topics};

/// Those of each partition.
type Bounds = Vec<Range<Offset>>;

pub(super) struct KafkaTopics {
    brokers: Brokers,
    /// What goes before a topic's name.
    prefix: String,
    identity: u64,
    /// Not the streams' own, whose questions must not wait behind those of readers.
    admin: Arc<Admin>,
    /// By topic, each with the time when it was last used.
    idle: Mutex<BTreeMap<String, (Publisher, Instant)>>,
    /// The cluster's time, and when it was told.
    time: Mutex<Option<(Duration, Instant)>>,
    /// By empty topic, its bounds and the cluster's time when they were first seen.
    empty: Mutex<BTreeMap<String, (Bounds, Duration)>>,
    group: Mutex<Option<last_dropped::GroupClient>>,
    renewals: Mutex<BTreeMap<String, last_dropped::Renewal>>,
    /// By topic and partition, the end and the time of the last attempt to close its newest segment.
    closed: Mutex<BTreeMap<(String, usize), last_segment::Attempt>>,
}

impl KafkaTopics {
    pub(super) fn new(brokers: Brokers, prefix: &str, cluster_id: &str) -> Self {
        Self {
            identity: crc_fast::crc64_nvme(format!("{cluster_id}/{prefix}").as_bytes()),
            admin: Arc::new(Admin::new(brokers.clone(), None)),
            brokers,
            prefix: format!("{prefix}-events-"),
            idle: Mutex::default(),
            time: Mutex::default(),
            empty: Mutex::default(),
            group: Mutex::default(),
            renewals: Mutex::default(),
            closed: Mutex::default(),
        }
    }

    fn kafka_name(&self, topic: &str) -> String {
        format!("{}{topic}", self.prefix)
    }

    fn place(&self, topic: &str, partition: usize) -> TopicPartition {
        let (brokers, topic) = (self.brokers.clone(), self.kafka_name(topic));
        TopicPartition { brokers, topic, partition: partition as i32, leaders: Default::default() }
    }

    async fn topic_id(&self, name: String) -> Result<Option<u64>, LogError> {
        let admin = self.admin.clone();
        ask_until_answered(move || {
            let client = admin.client()?;
            let answers = requests::describe(&client, &name, &[requests::ANY_BROKER]);
            let answer = answers.and_then(|mut it| it.next().expect("one broker was asked"));
            Ok(admin.note(answer)?.map(|description| description.id))
        })
        .await
    }

    async fn send(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError> {
        let idle = self.idle.lock().remove(topic);
        let is_busy = idle.as_ref().is_some_and(|it| it.1.elapsed() < TUNING.kafka.quiet_topic);
        let publisher = match idle {
            Some((publisher, _)) => publisher,
            None => {
                let name = self.kafka_name(topic);
                let partitions = self.partitions_in_use(&name).await?;
                Publisher::start(&self.brokers, name, partitions.into()).await?
            }
        };
        if !is_busy {
            self.take_back(&self.kafka_name(topic)).await?;
        }
        let time = self.time.lock().map(|(time, told)| time + told.elapsed());
        let ends = publisher.publish(messages, time).await?;
        let mut idle = self.idle.lock();
        idle.retain(|_, (_, used)| used.elapsed() < TUNING.kafka.idle_publisher);
        idle.insert(topic.into(), (publisher, Instant::now()));
        Ok(ends)
    }
}

#[async_trait]
impl Topics for KafkaTopics {
    fn identity(&self) -> u64 {
        self.identity
    }

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        self.topic_id(self.kafka_name(topic)).await
    }

    async fn publish(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError> {
        let mut attempt = pin!(self.send(topic, messages));
        loop {
            match timeout(TUNING.kafka.late, &mut attempt).await {
                Ok(outcome) => return outcome,
                Err(_) => election::doubt(&self.brokers, &self.kafka_name(topic)),
            }
        }
    }

    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError> {
        let (admin, first) = (self.admin.clone(), self.place(topic, 0));
        ask_until_answered(move || {
            let partitions = admin.topics(Some(&first.topic))?.into_values().sum::<usize>() as i32;
            let places =
                (0..partitions).map(|partition| TopicPartition { partition, ..first.clone() });
            places.map(|place| admin.bounds(&place, TUNING.kafka.request_timeout)).collect()
        })
        .await
    }

    async fn confirmed_bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError> {
        let (admin, name) = (self.admin.clone(), self.kafka_name(topic));
        ask_until_answered(move || admin.note(leaders::bounds(&*admin.client()?, &name))).await
    }

    fn read(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        reader::start(&self.brokers, self.kafka_name(topic), from.to_vec(), Purpose::Follow)
    }

    fn peek(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        reader::start(&self.brokers, self.kafka_name(topic), from.to_vec(), Purpose::Peek)
    }

    async fn last_dropped(
        &self,
        topic: &str,
        partition: usize,
        first: Offset,
    ) -> Result<Option<Digest>, LogError> {
        self.find_dropped(topic, partition, first).await
    }

    async fn without_dropped(&self, topic: &str, bounds: Bounds) -> Result<Bounds, LogError> {
        self.skip_forgotten_trims(topic, bounds).await
    }

    fn set_time(&self, now: Duration) {
        *self.time.lock() = Some((now, Instant::now()));
    }

    async fn expire(&self, now: Duration) -> Result<(), LogError> {
        let (mut outcome, mut expired) = (Ok(()), Vec::new());
        for topic in self.names().await? {
            match self.expire_topic(&topic, now).await {
                Ok(is_ours) => expired.push((topic, is_ours)),
                Err(error) => outcome = outcome.and(Err(error)),
            }
        }
        // Dropping events matters more, so this comes last.
        for (topic, is_ours) in expired {
            if let Err(error) = self.trim_again(&topic).await {
                tracing::warn!(topic, %error, "cannot make sure that dropped events stay dropped");
            }
            if let Err(error) = self.renew_notes(&topic, is_ours, now).await {
                tracing::warn!(topic, %error, "cannot renew the notes of dropped events");
            }
        }
        outcome
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        let admin = self.admin.clone();
        let all = ask_until_answered(move || admin.topics(None)).await?;
        Ok(all.keys().filter_map(|name| Some(name.strip_prefix(&self.prefix)?.into())).collect())
    }

    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError> {
        for (partition, first) in firsts.iter().enumerate() {
            self.erase(topic, partition, *first).await?;
        }
        Ok(())
    }
}
