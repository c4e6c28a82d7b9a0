//! Reads an ordinary topic.
//!
//! A topic that is deleted and made again uses its offsets again, and a fetched message does not say which of
//! the two it is from. So the topic's ID is asked for before and after each read, and the messages count only
//! if it has stayed the same.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{anyhow, bail, ensure};
use futures::executor::block_on;
use rdkafka::admin::ResourceSpecifier;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::{Message, Offset, TopicPartitionList};

use super::admin::Admin;
use super::background_drop::BackgroundDrop;
use super::brokers::Brokers;
use super::cursor::{Fetched, KafkaCursor, hash};
use super::requests;
use super::settings::{self, LoggingContext};
use crate::KafkaAddress;

/// How long a read waits for its first message, and the pause after a failure.
const WAIT: Duration = Duration::from_millis(500);
/// How long the partitions' leaders may take to say where they begin, and may lack the cursor's offset.
const PATIENCE: Duration = Duration::from_secs(10);
/// The least time between two warnings.
const QUIET: Duration = Duration::from_secs(10);

const GONE_BACK: &str = "has lost messages that were read, and new ones may have their offsets. \
                         docs/operations/import.md says how to go on";

/// A message of someone else's topic.
pub struct KafkaMessage {
    /// It differs between two topics that have had the same name.
    pub topic_id: u64,
    pub partition: i32,
    pub offset: i64,
    /// Of its time, its key and its value. It tells two messages apart that have had the same offset.
    pub hash: u64,
    pub key: Option<Vec<u8>>,
    pub value: Option<Vec<u8>>,
}

/// A topic's ID, and its number of partitions.
type Identity = (u64, usize);

/// Reads all partitions of one topic, without the messages of aborted Kafka transactions.
pub struct KafkaFollower {
    brokers: Brokers,
    admin: Admin,
    topic: String,
    cursor: KafkaCursor,
    allows_compaction: bool,
    /// It is dropped together with any messages that do not count.
    consumer: Option<(Identity, BackgroundDrop<BaseConsumer<LoggingContext>>)>,
    /// The partitions from which that consumer has fetched a message.
    begun: HashSet<i32>,
    /// When Kafka first and last said that an offset does not exist, in a row.
    out_of_range: Option<(Instant, Instant)>,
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
        let admin = Admin::new(brokers.clone()).map_err(anyhow::Error::msg)?;
        Ok(Self {
            brokers,
            admin,
            topic: topic.clone(),
            cursor,
            allows_compaction,
            consumer: None,
            begun: HashSet::new(),
            out_of_range: None,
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
                    if !self.rules_out_compaction()? {
                        return Ok(Vec::new());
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
        let (mut cursor, mut gone_back) = (self.cursor.clone(), None);
        while messages.len() < count && size < bytes && failure.is_none() {
            match consumer.poll(if messages.is_empty() { WAIT } else { Duration::from_millis(1) }) {
                None => break,
                Some(Err(error)) => failure = Some(error),
                Some(Ok(message)) => {
                    match cursor.pass(&message, self.begun.insert(message.partition())) {
                        Fetched::Known => continue,
                        Fetched::New => {}
                        Fetched::PastTheLast if self.allows_compaction => {}
                        Fetched::PastTheLast | Fetched::Replacement => {
                            gone_back = Some(message.partition());
                            break;
                        }
                    }
                    size += message.key_len() + message.payload_len();
                    messages.push(KafkaMessage {
                        topic_id: identity.0,
                        partition: message.partition(),
                        offset: message.offset(),
                        hash: hash(&message),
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
        cursor.advance(&consumer.position()?);
        if cursor != self.cursor && !self.rules_out_compaction()? {
            return Ok(Vec::new());
        }
        if let Some(partition) = gone_back {
            bail!("partition {partition} of {} {GONE_BACK}", self.topic);
        }
        self.cursor = cursor;
        match failure.as_ref().map(|error| (error, error.rdkafka_error_code())) {
            // One dead broker of several is no reason to start again.
            None | Some((_, Some(RDKafkaErrorCode::BrokerTransportFailure))) => {
                self.consumer = Some((identity, consumer));
            }
            Some((_, Some(RDKafkaErrorCode::AutoOffsetReset))) => {
                self.check_range(&consumer, identity)?
            }
            Some((error, _)) => drop(self.wait(&anyhow!("{error}"))),
        }
        Ok(messages)
    }

    /// Kafka lacks an offset. That is harmless if it has deleted a message that was read, or if a deposed
    /// leader says so for a moment.
    fn check_range(
        &mut self,
        consumer: &BaseConsumer<LoggingContext>,
        identity: Identity,
    ) -> anyhow::Result<()> {
        let before = self.cursor.clone();
        match self.oldest(consumer, identity) {
            Ok(oldest) if self.cursor.forget_before(&oldest) => bail!(
                "{} no longer has the messages at the cursor, so some may have been deleted unread. \
                 To go on from the oldest that it has, remove the cursor file",
                self.topic
            ),
            Ok(_) if self.cursor != before => {}
            Ok(_) => {
                let (now, recent) = (Instant::now(), self.out_of_range);
                let first = recent.filter(|it| now - it.1 < PATIENCE).map_or(now, |it| it.0);
                ensure!(now - first < PATIENCE, "a partition of {} {GONE_BACK}", self.topic);
                self.out_of_range = Some((first, now));
                self.wait(&anyhow!("a partition ends before the cursor"));
            }
            Err(error) => drop(self.wait(&error)),
        }
        Ok(())
    }

    /// Returns false if Kafka does not say.
    fn rules_out_compaction(&mut self) -> anyhow::Result<bool> {
        match (!self.allows_compaction).then(|| self.is_compacted()) {
            Some(Ok(true)) => bail!(
                "{} is compacted, so Kafka may drop messages unread. If each message \
                 replaces its key's earlier ones, give --allow-compacted",
                self.topic
            ),
            Some(Err(error)) => {
                self.wait(&error);
                Ok(false)
            }
            _ => Ok(true),
        }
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
        let config = settings::follower(&self.brokers);
        Ok(BackgroundDrop::new(config.create_with_context(LoggingContext)?))
    }

    /// Each partition gets a definite offset, so a gap is noticed also in one that has had no message yet.
    fn assign(
        &mut self,
        consumer: &BaseConsumer<LoggingContext>,
        (topic_id, partitions): Identity,
    ) -> anyhow::Result<()> {
        if self.cursor.topic_id == 0 {
            let oldest = self.oldest(consumer, (topic_id, partitions))?;
            self.cursor = KafkaCursor::at_zero(topic_id);
            self.cursor.advance(&oldest);
        } else if self.cursor.topic_id != topic_id {
            tracing::warn!(
                topic = self.topic,
                "this is a new topic; reading it from its beginning"
            );
            self.cursor = KafkaCursor::at_zero(topic_id);
        }
        self.begun.clear();
        let start = |partition| Offset::Offset(self.cursor.start(partition));
        Ok(consumer.assign(&self.places(partitions, start)?)?)
    }

    fn oldest(
        &self,
        consumer: &BaseConsumer<LoggingContext>,
        (topic_id, partitions): Identity,
    ) -> anyhow::Result<TopicPartitionList> {
        let beginnings = self.places(partitions, |_| Offset::Beginning)?;
        let oldest = consumer.offsets_for_times(beginnings, PATIENCE)?;
        oldest.elements().iter().try_for_each(|it| it.error())?;
        ensure!(self.identify()?.0 == topic_id, "it is being made again");
        Ok(oldest)
    }

    fn places(
        &self,
        partitions: usize,
        offset: impl Fn(i32) -> Offset,
    ) -> anyhow::Result<TopicPartitionList> {
        let mut places = TopicPartitionList::new();
        for partition in 0..partitions as i32 {
            places.add_partition_offset(&self.topic, partition, offset(partition))?;
        }
        Ok(places)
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
