//! Creating the topics, and refusing ones that could lose an acknowledged record.

use std::sync::Arc;

use rdkafka::admin::{NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::types::RDKafkaRespErr::RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;

use super::Admin;
use super::settings::{self, MAX_MESSAGE_BYTES, REQUEST_TIMEOUT};
use crate::DEFAULT_SHARDS;
use crate::address::Setback;

const REPLICAS: usize = 3;

/// A trim frees whole segments only, and a restart after a crash rereads the newest one.
const SEGMENT_BYTES: usize = 128 << 20;

enum Need {
    Exactly(&'static str),
    AtLeast(usize),
}

/// Each setting, what it must be, and what happens otherwise.
const REQUIRED: [(&str, Need, &str); 7] = [
    ("min.insync.replicas", Need::AtLeast(2), "one lost disk can lose records"),
    ("flush.messages", Need::Exactly("1"), "a power cut can lose records"),
    ("unclean.leader.election.enable", Need::Exactly("false"), "a stale replica can lead"),
    ("retention.ms", Need::Exactly("-1"), "records that recovery needs can expire"),
    ("retention.bytes", Need::Exactly("-1"), "records that recovery needs can be deleted"),
    ("cleanup.policy", Need::Exactly("delete"), "compaction can remove records"),
    ("max.message.bytes", Need::AtLeast(MAX_MESSAGE_BYTES), "large batches are refused"),
];

impl Need {
    fn value(&self) -> String {
        match self {
            Need::Exactly(value) => (*value).to_owned(),
            Need::AtLeast(least) => least.to_string(),
        }
    }

    fn is_met_by(&self, actual: &str) -> bool {
        match self {
            Need::Exactly(value) => actual == *value,
            Need::AtLeast(least) => actual.parse().is_ok_and(|actual: usize| actual >= *least),
        }
    }
}

/// Makes sure that both topics exist and are safe, and returns the number of shards.
pub(super) async fn prepare(
    admin: &Arc<Admin>,
    control: &str,
    input: &str,
) -> Result<u16, Setback> {
    let (_, shards) = tokio::try_join!(
        prepare_one(admin, control, 1),
        prepare_one(admin, input, DEFAULT_SHARDS)
    )?;
    Ok(shards)
}

async fn prepare_one(admin: &Arc<Admin>, topic: &str, if_new: u16) -> Result<u16, Setback> {
    let Some(replicas) = count_replicas(admin, topic).await? else {
        create(admin, topic, if_new).await?;
        return Err(not_yet(format!("the topic {topic} is being created")));
    };
    let resources = [ResourceSpecifier::Topic(topic)];
    let described = admin.describe_configs(&resources, &settings::admin_options());
    let config = described.await.map_err(not_yet)?.remove(0).map_err(not_yet)?;
    let mut faults = Vec::new();
    if replicas.iter().any(|&count| count < REPLICAS) {
        faults.push(format!("give every partition {REPLICAS} replicas"));
    }
    for (name, need, danger) in &REQUIRED {
        // A broker that has not heard of a new topic yet describes it with no settings.
        let actual = config.get(name).and_then(|entry| entry.value.as_deref());
        let actual = actual.ok_or_else(|| not_yet(format!("cannot read {name} of {topic}")))?;
        if !need.is_met_by(actual) {
            faults.push(format!("set {name}={} (with {actual}, {danger})", need.value()));
        }
    }
    if !faults.is_empty() {
        return Err(Setback::Never(format!(
            "the Kafka topic {topic} is not safe to use: {}. Or use a new prefix \
             (kafka://BROKERS/PREFIX), whose topics will be created with these settings",
            faults.join("; ")
        )));
    }
    let too_many = |_| Setback::Never(format!("the Kafka topic {topic} has too many partitions"));
    replicas.len().try_into().map_err(too_many)
}

/// How many replicas each partition has, if the topic exists.
async fn count_replicas(admin: &Arc<Admin>, topic: &str) -> Result<Option<Vec<usize>>, Setback> {
    let (admin, name) = (admin.clone(), topic.to_owned());
    let fetch = move || admin.inner().fetch_metadata(Some(&name), 2 * REQUEST_TIMEOUT);
    let metadata = tokio::task::spawn_blocking(fetch).await.map_err(not_yet)?.map_err(not_yet)?;
    let found = metadata.topics().first().ok_or_else(|| not_yet("Kafka described no topic"))?;
    match found.error() {
        None => Ok(Some(found.partitions().iter().map(|p| p.replicas().len()).collect())),
        Some(RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART) => Ok(None),
        Some(error) => Err(not_yet(RDKafkaErrorCode::from(error))),
    }
}

async fn create(admin: &Admin, topic: &str, partitions: u16) -> Result<(), Setback> {
    let mut config: Vec<_> = REQUIRED.iter().map(|(name, need, _)| (*name, need.value())).collect();
    config.push(("segment.bytes", SEGMENT_BYTES.to_string()));
    // Nothing reads Kafka's timestamps, so a client's wrong clock must not get a record refused.
    config.push(("message.timestamp.after.max.ms", i64::MAX.to_string()));
    let new = NewTopic::new(topic, partitions.into(), TopicReplication::Fixed(REPLICAS as i32));
    let new = config.iter().fold(new, |new, (name, value)| new.set(name, value));
    let created = admin.create_topics([&new], &settings::admin_options());
    match created.await.map_err(not_yet)?.remove(0) {
        Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => Ok(()),
        Err((_, RDKafkaErrorCode::InvalidReplicationFactor)) => {
            Err(not_yet(format!("creating the topic {topic} needs {REPLICAS} running brokers")))
        }
        Err((_, code)) => Err(not_yet(format!("cannot create the topic {topic}: {code}"))),
    }
}

fn not_yet(reason: impl ToString) -> Setback {
    Setback::NotYet(reason.to_string())
}
