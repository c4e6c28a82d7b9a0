//! Reads an ordinary topic. It is no part of the log.
//!
//! A topic that is deleted and made again uses its offsets again, and a fetched message does not say which of
//! the two it is from. So the topic's ID is asked for before and after each read, and the messages count only
//! if it has stayed the same.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use futures::executor::block_on;
use rdkafka::admin::ResourceSpecifier;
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
/// How long the partitions' leaders may take to say where they begin.
const PATIENCE: Duration = Duration::from_secs(10);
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
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct KafkaCursor {
    topic_id: u64,
    /// The next offset of each partition. One that was added later is at 0.
    offsets: BTreeMap<i32, i64>,
}

impl KafkaCursor {
    fn advance(&mut self, places: &TopicPartitionList) {
        for place in places.elements() {
            if let Offset::Offset(offset) = place.offset() {
                self.offsets.insert(place.partition(), offset);
            }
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
    allows_compaction: bool,
    /// It is dropped together with any messages that do not count.
    consumer: Option<(Identity, BackgroundDrop<BaseConsumer<LoggingContext>>)>,
    warned: Option<Instant>,
}

impl KafkaFollower {
    /// Fails only if the settings are unusable. It does not wait for the brokers.
    pub fn new(
        address: &KafkaAddress,
        cursor: KafkaCursor,
        allows_compaction: bool,
    ) -> anyhow::Result<Self> {
        let KafkaAddress { brokers, topic, security } = address;
        let brokers = Brokers::new(brokers, security.as_deref()).map_err(anyhow::Error::msg)?;
        let client = super::admin::create(&brokers).map_err(anyhow::Error::msg)?;
        let admin = Arc::new(Admin::new(brokers.clone(), Some(client)));
        Ok(Self {
            brokers,
            admin,
            topic: topic.clone(),
            cursor,
            allows_compaction,
            consumer: None,
            warned: None,
        })
    }

    /// The place behind all that has been read.
    pub fn cursor(&self) -> &KafkaCursor {
        &self.cursor
    }

    /// The next messages, up to about these limits. This call blocks for a moment, and returns none while
    /// Kafka is away. It fails if messages were deleted before they were read.
    pub fn read(&mut self, count: usize, bytes: usize) -> anyhow::Result<Vec<KafkaMessage>> {
        let (identity, consumer) = match self.consumer.take() {
            Some(open) => open,
            None => match self.identify() {
                Ok(identity) => {
                    match (!self.allows_compaction).then(|| self.is_compacted()) {
                        Some(Ok(true)) => bail!(
                            "{} is compacted, so Kafka may drop messages unread. If each message \
                             replaces its key's earlier ones, give --allow-compacted",
                            self.topic
                        ),
                        Some(Err(error)) => return Ok(self.wait(&error)),
                        _ => {}
                    }
                    let consumer = self.connect(identity)?;
                    if let Err(error) = self.assign(&consumer, identity) {
                        return Ok(self.wait(&error));
                    }
                    (identity, consumer)
                }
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
        // This is also behind transactions' markers, whose deletion would otherwise look like a gap.
        self.cursor.advance(&consumer.position()?);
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

    /// Compaction leaves the same holes among the offsets as transactions do, so only the setting tells.
    fn is_compacted(&self) -> anyhow::Result<bool> {
        let (client, topic) = (self.admin.client()?, [ResourceSpecifier::Topic(&self.topic)]);
        let configs = block_on(client.describe_configs(&topic, &settings::admin_options()))?.pop();
        let policy = configs.and_then(|it| it.ok()?.get("cleanup.policy")?.value.clone());
        let advice =
            "cannot read its cleanup.policy; allow DescribeConfigs, or give --allow-compacted";
        Ok(policy.ok_or(anyhow!(advice))?.contains("compact"))
    }

    fn connect(
        &self,
        (id, _): Identity,
    ) -> anyhow::Result<BackgroundDrop<BaseConsumer<LoggingContext>>> {
        ensure!(id != 0, "this Kafka gives its topics no IDs; it must be version 2.8 or later");
        let mut config = settings::consumer(&self.brokers);
        config.set("isolation.level", "read_committed");
        Ok(BackgroundDrop::new(config.create_with_context(LoggingContext)?))
    }

    /// Each partition gets a definite offset, so a gap is noticed also in one that has had no message yet.
    fn assign(
        &mut self,
        consumer: &BaseConsumer<LoggingContext>,
        (topic_id, partitions): Identity,
    ) -> anyhow::Result<()> {
        let places = |offset: &dyn Fn(i32) -> Offset| {
            let mut places = TopicPartitionList::new();
            for partition in 0..partitions as i32 {
                places.add_partition_offset(&self.topic, partition, offset(partition))?;
            }
            anyhow::Ok(places)
        };
        if self.cursor.topic_id != topic_id {
            let oldest = consumer.offsets_for_times(places(&|_| Offset::Beginning)?, PATIENCE)?;
            oldest.elements().iter().try_for_each(|it| it.error())?;
            ensure!(self.identify()?.0 == topic_id, "it is being made again");
            if self.cursor.topic_id != 0 {
                tracing::warn!(
                    topic = self.topic,
                    "this is a new topic; reading it from its beginning"
                );
            }
            self.cursor = KafkaCursor { topic_id, offsets: BTreeMap::new() };
            self.cursor.advance(&oldest);
        }
        let next = |partition| self.cursor.offsets.get(&partition).copied().unwrap_or(0);
        Ok(consumer.assign(&places(&|partition| Offset::Offset(next(partition)))?)?)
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
