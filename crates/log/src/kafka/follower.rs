//! Reads an ordinary topic, of which it asks no setting. It is no part of the log.
//!
//! A topic that is deleted and made again uses its offsets again, and a fetched message does not say which of
//! the two it is from. So the topic's ID is asked for before and after each read, and the messages count only
//! if it has stayed the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::{Message, Offset, TopicPartitionList};
use serde::{Deserialize, Serialize};

use super::admin::Admin;
use super::background_drop::BackgroundDrop;
use super::brokers::Brokers;
use super::events::requests;
use super::settings::{self, LoggingContext};
use crate::KafkaAddress;

/// How long a read waits for its first message, and the pause after a failure.
const WAIT: Duration = Duration::from_millis(500);
/// The least time between two warnings.
const QUIET: Duration = Duration::from_secs(10);

/// A message of someone else's topic.
pub struct KafkaMessage {
    /// It differs between two topics that have had the same name.
    pub topic_id: u64,
    pub partition: i32,
    pub offset: i64,
    pub key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
}

/// A place in a topic. The default is before its oldest kept messages.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct KafkaCursor {
    topic_id: u64,
    /// The next offset of each partition that has been read.
    offsets: BTreeMap<i32, i64>,
}

impl KafkaCursor {
    /// Moves it behind this message.
    pub fn pass(&mut self, message: &KafkaMessage) {
        self.enter(message.topic_id);
        self.offsets.insert(message.partition, message.offset + 1);
    }

    fn enter(&mut self, topic_id: u64) {
        if self.topic_id != topic_id {
            *self = Self { topic_id, offsets: BTreeMap::new() };
        }
    }
}

/// A topic's ID, and its number of partitions.
type Identity = (u64, usize);

/// Reads all partitions of one topic, without the messages of aborted Kafka transactions.
pub struct KafkaFollower {
    brokers: Brokers,
    admin: Arc<Admin>,
    topic: String,
    cursor: KafkaCursor,
    /// It is dropped together with any messages that do not count.
    consumer: Option<(Identity, BackgroundDrop<BaseConsumer<LoggingContext>>)>,
    warned: Option<Instant>,
}

impl KafkaFollower {
    /// Fails only if the settings are unusable. It does not wait for the brokers.
    pub fn new(address: &KafkaAddress, cursor: KafkaCursor) -> anyhow::Result<Self> {
        let KafkaAddress { brokers, topic, security } = address;
        let brokers = Brokers::new(brokers, security.as_deref()).map_err(anyhow::Error::msg)?;
        let client = super::admin::create(&brokers).map_err(anyhow::Error::msg)?;
        let admin = Arc::new(Admin::new(brokers.clone(), Some(client)));
        Ok(Self { brokers, admin, topic: topic.clone(), cursor, consumer: None, warned: None })
    }

    /// The next messages, up to about these limits. This call blocks for a moment, and returns none while
    /// Kafka is away. It fails if messages were deleted before they were read.
    pub fn read(&mut self, count: usize, bytes: usize) -> anyhow::Result<Vec<KafkaMessage>> {
        let (identity, consumer) = match self.consumer.take() {
            Some(open) => open,
            None => match self.identify() {
                Ok(identity) => (identity, self.open(identity)?),
                Err(error) => return Ok(self.wait(&error)),
            },
        };
        let (mut messages, mut size, mut failure) = (Vec::new(), 0, None);
        while messages.len() < count && size < bytes && failure.is_none() {
            match consumer.poll(if messages.is_empty() { WAIT } else { Duration::from_millis(1) }) {
                None => break,
                Some(Err(error)) => failure = Some(error),
                Some(Ok(message)) => {
                    size += message.key_len() + message.payload_len();
                    messages.push(KafkaMessage {
                        topic_id: identity.0,
                        partition: message.partition(),
                        offset: message.offset(),
                        key: message.key().map(<[u8]>::to_vec),
                        value: message.payload().map(<[u8]>::to_vec),
                    });
                }
            }
        }
        match self.identify() {
            Ok(now) if now == identity => {}
            Ok(_) => return Ok(Vec::new()),
            Err(error) => return Ok(self.wait(&error)),
        }
        messages.iter().for_each(|message| self.cursor.pass(message));
        match failure.as_ref().map(|error| (error, error.rdkafka_error_code())) {
            // One dead broker of several is no reason to start again.
            None | Some((_, Some(RDKafkaErrorCode::BrokerTransportFailure))) => {
                self.consumer = Some((identity, consumer));
            }
            Some((_, Some(RDKafkaErrorCode::AutoOffsetReset))) => bail!(
                "{} no longer has the messages at the cursor, so some may have been deleted unread. \
                 To go on from the oldest that it has, remove the cursor file",
                self.topic
            ),
            Some((error, _)) => drop(self.wait(&anyhow!("{error}"))),
        }
        Ok(messages)
    }

    /// Any broker may be behind, so the leaders, which serve the messages, must agree with it.
    fn identify(&self) -> anyhow::Result<Identity> {
        let client = self.admin.client()?;
        let ask = |brokers: &[i32]| {
            let answers = requests::describe(&client, &self.topic, brokers);
            let answers =
                self.admin.note(answers.and_then(Iterator::collect::<Result<Vec<_>, _>>))?;
            answers.into_iter().collect::<Option<Vec<_>>>().ok_or(anyhow!("there is no such topic"))
        };
        let topic = ask(&[requests::ANY_BROKER])?.remove(0);
        let mut leaders = Vec::from_iter(topic.leaders.iter().flatten().copied());
        leaders.sort_unstable();
        leaders.dedup();
        ensure!(ask(&leaders)?.iter().all(|it| it.id == topic.id), "it is being made again");
        Ok((topic.id, topic.leaders.len()))
    }

    fn open(
        &mut self,
        (id, partitions): Identity,
    ) -> anyhow::Result<BackgroundDrop<BaseConsumer<LoggingContext>>> {
        ensure!(id != 0, "this Kafka gives its topics no IDs; it must be version 2.8 or later");
        if ![0, id].contains(&self.cursor.topic_id) {
            tracing::warn!(
                topic = self.topic,
                "this is a new topic; reading it from its beginning"
            );
        }
        self.cursor.enter(id);
        let mut config = settings::consumer(&self.brokers);
        config.set("isolation.level", "read_committed");
        let consumer: BaseConsumer<_> = config.create_with_context(LoggingContext)?;
        let mut places = TopicPartitionList::new();
        for partition in 0..partitions as i32 {
            let next = self.cursor.offsets.get(&partition);
            let offset = next.map_or(Offset::Beginning, |it| Offset::Offset(*it));
            places.add_partition_offset(&self.topic, partition, offset)?;
        }
        consumer.assign(&places)?;
        Ok(BackgroundDrop::new(consumer))
    }

    fn wait(&mut self, error: &anyhow::Error) -> Vec<KafkaMessage> {
        if self.warned.is_none_or(|it| it.elapsed() >= QUIET) {
            self.warned = Some(Instant::now());
            tracing::warn!(topic = self.topic, %error, "cannot read the topic; trying again");
        }
        std::thread::sleep(WAIT);
        Vec::new()
    }
}
