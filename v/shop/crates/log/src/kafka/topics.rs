//! Creates the topics, and refuses existing ones that could lose an acknowledged record.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rdkafka::admin::{ConfigResource, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::error::RDKafkaErrorCode;
use rdkafka::types::RDKafkaRespErr::RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;

use super::admin::{Admin, Client};
use super::settings::{self, MAX_EVENT_BATCH_BYTES, MAX_MESSAGE_BYTES};
use crate::address::AttemptError;
use crate::tuning::TUNING;
use crate::{DEFAULT_RETENTION, DEFAULT_SHARDS, LogError};

const REPLICAS: usize = 3;

const ELSEWHERE: &str = "use the replicated embedded log, and `forward` its events to this Kafka";

/// As small as can be: a trim deletes whole segments, and a disk that discards them stalls meanwhile.
const SEGMENT_BYTES: usize = MAX_MESSAGE_BYTES;

/// A topic of events may hold a day of them, and Kafka keeps three files open for each segment.
const EVENT_SEGMENT_BYTES: usize = 128 << 20;

/// The settings of a new topic, besides the required ones.
struct TopicConfig {
    partitions: u16,
    /// Kafka syncs two indexes with every append, which is cheaper while they are unchanged. But a
    /// larger interval makes each read scan more records.
    index_interval_bytes: usize,
    /// For a topic that is trimmed by age.
    retention: Option<Duration>,
}

const CONTROL: TopicConfig =
    TopicConfig { partitions: 1, index_interval_bytes: 4 << 10, retention: None };
const INPUT: TopicConfig =
    TopicConfig { partitions: DEFAULT_SHARDS, index_interval_bytes: 128 << 10, retention: None };
/// Each worker appends to each partition that it has events for, and each append is a sync. So few
/// partitions are quicker than many, until one partition's disk is the limit.
const EVENTS: TopicConfig =
    TopicConfig { partitions: 4, retention: Some(DEFAULT_RETENTION), ..INPUT };

impl TopicConfig {
    fn required(&self) -> impl Iterator<Item = &'static RequiredSetting> + use<> {
        DURABLE.iter().chain(if self.retention.is_some() { &FOR_EVENTS[..] } else { &FOR_STREAMS })
    }
}

enum Requirement {
    Exactly(&'static str),
    AtLeast(usize),
}

/// A required setting, its required value, and the danger of any other value.
type RequiredSetting = (&'static str, Requirement, &'static str);

static DURABLE: [RequiredSetting; 4] = [
    ("min.insync.replicas", Requirement::AtLeast(2), "one lost disk can lose records"),
    ("flush.messages", Requirement::Exactly("1"), "a power cut can lose records"),
    ("unclean.leader.election.enable", Requirement::Exactly("false"), "a stale replica can lead"),
    ("cleanup.policy", Requirement::Exactly("delete"), "compaction can remove records"),
];
static FOR_EVENTS: [RequiredSetting; 1] = [(
    "max.message.bytes",
    Requirement::AtLeast(MAX_EVENT_BATCH_BYTES),
    "large events are refused",
)];
static FOR_STREAMS: [RequiredSetting; 3] = [
    ("retention.ms", Requirement::Exactly("-1"), "records that recovery needs can expire"),
    ("retention.bytes", Requirement::Exactly("-1"), "records that recovery needs can be deleted"),
    ("max.message.bytes", Requirement::AtLeast(MAX_MESSAGE_BYTES), "large batches are refused"),
];

impl Requirement {
    fn value(&self) -> String {
        match self {
            Requirement::Exactly(value) => (*value).to_owned(),
            Requirement::AtLeast(least) => least.to_string(),
        }
    }

    fn is_met_by(&self, actual: &str) -> bool {
        match self {
            Requirement::Exactly(value) => actual == *value,
            Requirement::AtLeast(least) => {
                actual.parse().is_ok_and(|actual: usize| actual >= *least)
            }
        }
    }
}

/// Makes sure that both topics exist and are safe, and returns the number of shards.
pub(super) async fn prepare(
    admin: &Arc<Client>,
    control: &str,
    input: &str,
) -> Result<u16, AttemptError> {
    let (_, shards) =
        tokio::try_join!(prepare_one(admin, control, CONTROL), prepare_one(admin, input, INPUT))?;
    Ok(shards)
}

/// The same for a topic of events. Returns the number of its partitions.
pub(super) async fn prepare_events(admin: &Admin, topic: &str) -> Result<u16, LogError> {
    let prepared = prepare_one(&admin.client()?, topic, EVENTS).await;
    admin.note(
        prepared
            .map_err(|(AttemptError::Transient(reason) | AttemptError::Permanent(reason))| reason),
    )
}

async fn prepare_one(
    admin: &Arc<Client>,
    topic: &str,
    if_new: TopicConfig,
) -> Result<u16, AttemptError> {
    let Some(replicas) = count_replicas(admin, topic).await? else {
        create(admin, topic, if_new).await?;
        return Err(transient(format!("the topic {topic} is being created")));
    };
    let resources = [ResourceSpecifier::Topic(topic)];
    let described = admin.describe_configs(&resources, &settings::admin_options());
    let config = described.await.map_err(transient)?.remove(0).map_err(transient)?;
    let mut faults = Vec::new();
    if replicas.iter().any(|&count| count < REPLICAS) {
        faults.push(format!("give every partition {REPLICAS} replicas"));
    }
    // A broker that does not know a new topic yet describes it with no settings.
    if config.entries.is_empty() {
        return Err(transient(format!("cannot read the settings of {topic}")));
    }
    faults.extend(if_new.required().filter_map(|required| fault(&config, required)));
    if !faults.is_empty() {
        return Err(AttemptError::Permanent(format!(
            "the Kafka topic {topic} is not safe to use: {}. Or use a new prefix \
             (kafka://BROKERS/PREFIX), whose topics will be created with these settings",
            faults.join("; ")
        )));
    }
    let too_many =
        |_| AttemptError::Permanent(format!("the Kafka topic {topic} has too many partitions"));
    replicas.len().try_into().map_err(too_many)
}

fn fault(config: &ConfigResource, (name, need, danger): &RequiredSetting) -> Option<String> {
    match super::deletion::text(config, name) {
        Some(actual) if need.is_met_by(actual) => None,
        Some(actual) => Some(format!("set {name}={} (with {actual}, {danger})", need.value())),
        None => Some(format!("its brokers ignore {name}, without which {danger}; {ELSEWHERE}")),
    }
}

/// How many replicas each partition has, if the topic exists.
async fn count_replicas(
    admin: &Arc<Client>,
    topic: &str,
) -> Result<Option<Vec<usize>>, AttemptError> {
    let (admin, name) = (admin.clone(), topic.to_owned());
    let fetch = move || admin.inner().fetch_metadata(Some(&name), 2 * TUNING.kafka.request_timeout);
    let metadata =
        tokio::task::spawn_blocking(fetch).await.map_err(transient)?.map_err(transient)?;
    let found = metadata.topics().first().ok_or_else(|| transient("Kafka described no topic"))?;
    match found.error() {
        None => Ok(Some(found.partitions().iter().map(|p| p.replicas().len()).collect())),
        Some(RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART) => Ok(None),
        Some(error) => Err(transient(RDKafkaErrorCode::from(error))),
    }
}

async fn create(admin: &Client, topic: &str, shape: TopicConfig) -> Result<(), AttemptError> {
    let mut config: BTreeMap<_, _> =
        shape.required().map(|(name, need, _)| (*name, need.value())).collect();
    config.insert("max.message.bytes", MAX_MESSAGE_BYTES.to_string());
    if let Some(retention) = shape.retention {
        config.extend(super::events::config::topic_settings(retention));
        config.extend([super::events::partitions::topic_setting(shape.partitions)]);
        // Kafka takes trimmed events off its disks only with their whole segment.
        config.insert("segment.ms", (retention / 24).as_millis().to_string());
        config.insert("segment.bytes", EVENT_SEGMENT_BYTES.to_string());
    } else {
        config.insert("segment.bytes", SEGMENT_BYTES.to_string());
        config.extend(super::deletion::topic_settings());
    }
    config.insert("index.interval.bytes", shape.index_interval_bytes.to_string());
    let new =
        NewTopic::new(topic, shape.partitions.into(), TopicReplication::Fixed(REPLICAS as i32));
    let new = config.iter().fold(new, |new, (name, value)| new.set(name, value));
    let created = admin.create_topics([&new], &settings::admin_options());
    match created.await.map_err(transient)?.remove(0) {
        Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists)) => Ok(()),
        Err((_, RDKafkaErrorCode::InvalidReplicationFactor)) => {
            Err(transient(format!("creating the topic {topic} needs {REPLICAS} running brokers")))
        }
        Err((_, code @ (RDKafkaErrorCode::InvalidConfig | RDKafkaErrorCode::PolicyViolation))) => {
            Err(AttemptError::Permanent(format!(
                "Kafka refuses to create the topic {topic} with the settings {config:?}: {code}. \
                 Allow them, or {ELSEWHERE}"
            )))
        }
        Err((_, code)) => Err(transient(format!("cannot create the topic {topic}: {code}"))),
    }
}

fn transient(reason: impl ToString) -> AttemptError {
    AttemptError::Transient(reason.to_string())
}

#[cfg(test)]
mod tests {
    use rdkafka::admin::OwnedResourceSpecifier;

    use super::*;

    #[test]
    fn a_setting_that_the_brokers_do_not_report_is_a_fault() {
        let specifier = OwnedResourceSpecifier::Topic("a".into());
        let fault = fault(&ConfigResource { specifier, entries: Vec::new() }, &DURABLE[1]);
        assert!(fault.unwrap().contains("ignore flush.messages"));
    }
}
