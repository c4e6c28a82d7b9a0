//! Reads the notes in which an earlier release recorded what it dropped.
//!
//! They are the metadata of the offsets of a consumer group without members. Each is `OFFSET:DIGEST`,
//! with the digest of the record before that offset. A trim's note also has half the topic's incarnation.

use std::ops::Range;
use std::time::Duration;

use rdkafka::TopicPartitionList;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use tokio::task::spawn_blocking;

use super::OldLog;
use crate::kafka::background_drop::BackgroundDrop;
use crate::kafka::brokers::Brokers;
use crate::kafka::requests;
use crate::kafka::settings::{self, LoggingContext};
use crate::tuning::TUNING;
use crate::{Digest, LogError, Offset, Start, Topics, digest, records_at};

/// Where Kafka keeps the groups' offsets. Asking for a group makes it, which fails while a broker is down.
const GROUPS_TOPIC: &str = "__consumer_offsets";

struct Note {
    at: Offset,
    digest: Digest,
    trimmed_in: Option<u32>,
}

impl Note {
    fn parse(text: &str) -> Option<Note> {
        let mut parts = text.split(':');
        let (at, digest) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        Some(Note { at, digest, trimmed_in: parts.next().and_then(|it| it.parse().ok()) })
    }
}

impl OldLog {
    /// A trim that the brokers have forgotten counts, unless the topic or its record there is another.
    pub(super) async fn noted_starts(
        &self,
        topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        let mut starts = Vec::from_iter(bounds.iter().map(|kept| (kept.start, None)));
        if bounds.iter().all(|kept| kept.end == 0) || !self.may_have_groups().await? {
            return Ok(starts);
        }
        let (brokers, group) = (self.brokers.clone(), self.kafka_name("dropped"));
        let (name, partitions) = (self.kafka_name(topic), bounds.len() as i32);
        let notes = spawn_blocking(move || load(&brokers, &group, &name, partitions)).await;
        let notes = notes.map_err(LogError::unavailable)?.map_err(LogError::unavailable)?;
        let Some(incarnation) = self.incarnation(topic).await? else { return Ok(starts) };
        let mut forgotten = Vec::new();
        for ((start, kept), notes) in starts.iter_mut().zip(bounds).zip(&notes) {
            start.1 = notes.iter().find(|note| note.at == kept.start).map(|note| note.digest);
            let trims = notes.iter().filter(|note| note.trimmed_in == Some(incarnation as u32));
            let shown = trims.filter(|note| kept.start < note.at && note.at <= kept.end);
            forgotten.push(shown.max_by_key(|note| note.at));
        }
        let wanted = forgotten.iter().map(|note| note.map(|note| note.at - 1)).collect();
        let lasts = records_at(self, topic, bounds, wanted).await?;
        for ((start, note), last) in starts.iter_mut().zip(forgotten).zip(lasts) {
            if let Some(note) = note.filter(|it| last.is_none_or(|last| digest(&last) == it.digest))
            {
                *start = (note.at, Some(note.digest));
            }
        }
        Ok(starts)
    }

    async fn may_have_groups(&self) -> Result<bool, LogError> {
        self.ask(|admin| {
            let client = admin.client()?;
            let answers = requests::describe(&client, GROUPS_TOPIC, &[requests::ANY_BROKER]);
            match answers.and_then(|mut it| it.next().expect("one broker was asked")) {
                Err(RDKafkaErrorCode::TopicAuthorizationFailed) => Ok(true),
                answer => Ok(answer.map_err(LogError::unavailable)?.is_some()),
            }
        })
        .await
    }
}

/// Each partition's notes. Nodes without the right to the group have made none. This call blocks.
fn load(
    brokers: &Brokers,
    group: &str,
    name: &str,
    partitions: i32,
) -> KafkaResult<Vec<Vec<Note>>> {
    let consumer: BaseConsumer<_> =
        settings::consumer(brokers).set("group.id", group).create_with_context(LoggingContext)?;
    let (consumer, mut wanted) = (BackgroundDrop::new(consumer), TopicPartitionList::new());
    wanted.add_partition_range(name, 0, partitions - 1);
    let parse = |text: &str| text.split(' ').filter_map(Note::parse).collect();
    let notes = consumer.committed_offsets(wanted, TUNING.timeout / 2).and_then(|found| {
        let mut entries = found.elements();
        entries.sort_by_key(|entry| entry.partition());
        entries.iter().map(|entry| entry.error().map(|()| parse(entry.metadata()))).collect()
    });
    // A refusal to find the group's coordinator shows only among the client's queued errors.
    notes.or_else(|error| {
        let is_refusal = |error: &KafkaError| {
            error.rdkafka_error_code() == Some(RDKafkaErrorCode::GroupAuthorizationFailed)
        };
        let queued = std::iter::from_fn(|| consumer.poll(Duration::from_millis(1)));
        let is_refused =
            is_refusal(&error) || queued.filter_map(Result::err).any(|it| is_refusal(&it));
        if is_refused { Ok(Vec::new()) } else { Err(error) }
    })
}
