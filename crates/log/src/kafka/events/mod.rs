//! Topics of events on Kafka. The topic `tickets` is the ordinary Kafka topic
//! `PREFIX-events-tickets`, with one message for each event.
//!
//! As with the streams, no client is trusted to recover from an outage: a producer or a consumer that
//! fails is replaced.

pub(super) mod config;
mod earlier_drops;
mod erasure;
mod leaders;
pub(super) mod partitions;
mod publisher;
mod reader;
pub(super) mod requests;
mod tails;
mod turns;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use self::publisher::Publisher;
use self::reader::Purpose;
use super::admin::Admin;
use super::brokers::Brokers;
use super::{TopicPartition, ask_until_answered, election};
use crate::tuning::TUNING;
use crate::{LogError, Message, Offset, Start, TopicRecords, Topics};

pub(super) struct KafkaTopics {
    brokers: Brokers,
    /// What goes before a topic's name.
    prefix: String,
    identity: u64,
    /// Not the streams' own, whose questions must not wait behind those of readers.
    admin: Arc<Admin>,
    /// By topic, how many partitions take events, and when that last proved right.
    in_use: Mutex<BTreeMap<String, (u16, Instant)>>,
    /// All topics share them, one at a time, since each has threads and connections.
    idle: Mutex<Vec<(Publisher, Instant)>>,
    turns: Semaphore,
    tails: tails::Tails,
    /// The cluster's time, and when it was told.
    time: Mutex<Option<(Duration, Instant)>>,
}

impl KafkaTopics {
    pub(super) fn new(brokers: Brokers, prefix: &str, cluster_id: &str) -> Self {
        Self {
            identity: crc_fast::crc64_nvme(format!("{cluster_id}/{prefix}").as_bytes()),
            admin: Arc::new(Admin::new(brokers.clone(), None)),
            brokers,
            prefix: format!("{prefix}-events-"),
            in_use: Mutex::default(),
            idle: Mutex::default(),
            turns: Semaphore::new(TUNING.kafka.publishers),
            tails: tails::Tails::default(),
            time: Mutex::default(),
        }
    }

    fn kafka_name(&self, topic: &str) -> String {
        format!("{}{topic}", self.prefix)
    }

    pub(super) fn place(&self, topic: &str, partition: usize) -> TopicPartition {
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
        let is_recent = |used: &Instant| used.elapsed() < TUNING.kafka.idle_publisher;
        let (name, known) = (self.kafka_name(topic), self.in_use.lock().remove(topic));
        // Only a message would show that the topic has been deleted since.
        let partitions = match known.filter(|_| !messages.is_empty()) {
            Some((partitions, _)) => partitions,
            None => self.partitions_in_use(&name).await?,
        };
        // Topics that hang must not hold up the others for long, so one more producer starts then.
        let _turn = timeout(TUNING.kafka.late, self.turns.acquire()).await;
        let idle = self.idle.lock().pop();
        let publisher = match idle {
            Some((publisher, _)) => publisher,
            None => Publisher::start(&self.brokers, name.clone()).await?,
        };
        let time = self.time.lock().map(|(time, told)| time + told.elapsed());
        let ends = publisher.publish((&name, partitions.into()), messages, time).await?;
        let (mut idle, mut in_use) = (self.idle.lock(), self.in_use.lock());
        idle.retain(|(_, used)| is_recent(used));
        idle.truncate(TUNING.kafka.publishers - 1);
        idle.push((publisher, Instant::now()));
        in_use.retain(|_, (_, used)| is_recent(used));
        in_use.insert(topic.into(), (partitions, Instant::now()));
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
        self.tails.follow(&self.brokers, self.kafka_name(topic), from.to_vec())
    }

    fn peek(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        reader::start(&self.brokers, self.kafka_name(topic), from.to_vec(), Purpose::Peek).batches
    }

    async fn first_starts(
        &self,
        topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        self.noted_starts(topic, bounds).await
    }

    fn set_time(&self, now: Duration) {
        *self.time.lock() = Some((now, Instant::now()));
    }

    async fn retention(&self, topic: &str) -> Result<Option<Duration>, LogError> {
        self.lift_limits(&self.kafka_name(topic)).await
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        let admin = self.admin.clone();
        let all = ask_until_answered(move || admin.topics(None)).await?;
        Ok(all.keys().filter_map(|name| Some(name.strip_prefix(&self.prefix)?.into())).collect())
    }

    async fn trim(&self, topic: &str, firsts: &[Offset]) -> Result<(), LogError> {
        let bounds = self.confirmed_bounds(topic).await?;
        for (partition, (&first, kept)) in firsts.iter().zip(bounds).enumerate() {
            if first > kept.start {
                self.admin.trim(&self.place(topic, partition), first).await?;
            }
            if first == kept.end && first > 0 {
                self.append_filler(topic, partition).await?;
            }
        }
        Ok(())
    }

    async fn await_erasure(&self, topic: &str) -> Result<(), LogError> {
        self.await_deleted_segments(topic).await
    }
}
