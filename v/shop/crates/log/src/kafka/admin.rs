//! The Kafka client for metadata queries and trims. It is replaced after a long period of failures.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rdkafka::TopicPartitionList;
use rdkafka::admin::AdminClient;
use rdkafka::bindings::rd_kafka_offsets_for_times;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::types::RDKafkaRespErr::RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART;

use super::TopicPartition;
use super::background_drop::BackgroundDrop;
use super::brokers::{self, Brokers};
use super::settings::{self, LoggingContext};
use crate::address::AttemptError;
use crate::tuning::TUNING;
use crate::{LogError, Offset};

pub(super) type Client = BackgroundDrop<AdminClient<LoggingContext>>;

pub(super) struct Admin {
    brokers: Brokers,
    state: Mutex<State>,
}

struct State {
    client: Option<Arc<Client>>,
    failing_since: Option<Instant>,
}

pub(super) fn create(brokers: &Brokers) -> Result<Arc<Client>, String> {
    let client = settings::client(brokers).create_with_context(LoggingContext);
    Ok(Arc::new(BackgroundDrop::new(client.map_err(|error| brokers::explain(&error))?)))
}

pub(super) async fn cluster_id(client: &Arc<Client>) -> Result<String, AttemptError> {
    let client = client.clone();
    let ask = move || client.inner().fetch_cluster_id(TUNING.kafka.request_timeout);
    let id = tokio::task::spawn_blocking(ask).await.ok().flatten();
    id.ok_or_else(|| AttemptError::Transient("Kafka does not give its cluster's ID".into()))
}

impl Admin {
    /// If `client` is `None`, one is created on first use.
    pub(super) fn new(brokers: Brokers, client: Option<Arc<Client>>) -> Self {
        Self { brokers, state: Mutex::new(State { client, failing_since: None }) }
    }

    /// The offsets that a partition holds. This call blocks.
    pub(super) fn bounds(
        &self,
        place: &TopicPartition,
        wait: Duration,
    ) -> Result<Range<Offset>, LogError> {
        let marks = self.client()?.inner().fetch_watermarks(&place.topic, place.partition, wait);
        self.note(marks).map(|(first, end)| first as Offset..end as Offset)
    }

    /// How many partitions each topic has, or only the one that is named, if it exists. Blocks.
    pub(super) fn topics(&self, name: Option<&str>) -> Result<BTreeMap<String, usize>, LogError> {
        let metadata =
            self.note(self.client()?.inner().fetch_metadata(name, TUNING.kafka.request_timeout))?;
        let described = metadata.topics().iter().filter_map(|topic| match topic.error() {
            None => Some(Ok((topic.name().into(), topic.partitions().len()))),
            Some(RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART) => None,
            Some(error) => Some(Err(LogError::unavailable(RDKafkaErrorCode::from(error)))),
        });
        described.collect()
    }

    /// Queries the end offsets of all `places`, with one request to each leader. This call blocks.
    #[allow(unsafe_code, reason = "the rdkafka crate offers this call only on a consumer")]
    pub(super) fn probe(&self, places: &[TopicPartition], wait: Duration) -> Result<(), LogError> {
        let (client, mut ends) = (self.client()?, TopicPartitionList::new());
        for place in places {
            ends.add_partition_offset(&place.topic, place.partition, rdkafka::Offset::End)
                .map_err(LogError::unavailable)?;
        }
        let (handle, millis) = (client.inner().native_ptr(), wait.as_millis() as i32);
        // SAFETY: The client and the list outlive the call, which keeps neither pointer.
        let code = unsafe { rd_kafka_offsets_for_times(handle, ends.ptr(), millis) };
        self.note(match RDKafkaErrorCode::from(code) {
            RDKafkaErrorCode::NoError => ends.elements().iter().try_for_each(|end| end.error()),
            code => Err(KafkaError::MetadataFetch(code)),
        })
    }

    pub(super) async fn trim(&self, place: &TopicPartition, first: Offset) -> Result<(), LogError> {
        let mut cut = TopicPartitionList::new();
        let offset = rdkafka::Offset::Offset(first.try_into().map_err(LogError::unavailable)?);
        cut.add_partition_offset(&place.topic, place.partition, offset)
            .map_err(LogError::unavailable)?;
        let client = self.client()?;
        let request = client.delete_records(&cut, &settings::admin_options());
        let outcome =
            self.note(tokio::time::timeout(TUNING.timeout, request).await.map_or_else(
                |late| Err(late.to_string()),
                |outcome| outcome.map_err(|error| error.to_string()),
            ))?;
        outcome.elements().iter().try_for_each(|cut| cut.error()).map_err(LogError::unavailable)
    }

    pub(super) fn client(&self) -> Result<Arc<Client>, LogError> {
        let state = &mut *self.state.lock();
        if state.failing_since.take_if(|since| since.elapsed() > TUNING.timeout).is_some() {
            state.client = None;
        }
        let client = match &mut state.client {
            Some(client) => client,
            none => none.insert(create(&self.brokers).map_err(LogError::Unavailable)?),
        };
        Ok(Arc::clone(client))
    }

    pub(super) fn note<T>(&self, outcome: Result<T, impl ToString>) -> Result<T, LogError> {
        let since = &mut self.state.lock().failing_since;
        *since = outcome.is_err().then(|| since.unwrap_or_else(Instant::now));
        outcome.map_err(|error| LogError::Unavailable(error.to_string()))
    }
}
