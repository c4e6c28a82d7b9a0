//! A log that an earlier release kept on Kafka, as far as a [move](crate::Move) out of it needs one.
//!
//! | Kafka's topic | what it holds |
//! |---|---|
//! | `PREFIX-control` | The control log, in one partition. |
//! | `PREFIX-input` | One shard in each partition. |
//! | `PREFIX-events-NAME` | The topic `NAME`, with one message for each event. |
//!
//! The log's offsets are Kafka's own. A move writes only what closes the log to the nodes of those releases: a last
//! control record, and a note. It changes no setting and deletes nothing.

mod earlier_drops;
mod leaders;
mod reader;
mod topic_settings;
mod writer;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};

use super::admin::Admin;
use super::brokers::Brokers;
use super::requests::{self, ANY_BROKER};
use crate::address::AttemptError;
use crate::tuning::TUNING;
use crate::{Log, LogError, Message, Offset, Record, Start, Stream, TopicRecords, Topics};

#[derive(Clone)]
struct OldLog {
    brokers: Brokers,
    admin: Arc<Admin>,
    prefix: String,
    shards: u16,
    identity: u64,
}

pub(crate) async fn connect(
    brokers: &[String],
    prefix: &str,
    security: Option<&Path>,
) -> Result<Arc<dyn Log>, AttemptError> {
    let brokers = Brokers::new(brokers, security).map_err(AttemptError::Permanent)?;
    let admin = Arc::new(Admin::new(brokers.clone()).map_err(AttemptError::Permanent)?);
    let mut log = OldLog { brokers, admin, prefix: prefix.into(), shards: 0, identity: 0 };
    let (input, _) = log.place(Stream::Shard(0));
    let survey = log.ask(move |admin| {
        let client = admin.client()?;
        let shards = leaders::confirmed(&client, &input).map_err(LogError::unavailable)?.len();
        let id = client.inner().fetch_cluster_id(TUNING.kafka.request_timeout);
        Ok((shards, id.ok_or(LogError::unavailable("Kafka does not give its cluster's ID"))?))
    });
    let (shards, cluster_id) = match survey.await {
        Ok(found) => found,
        Err(error) => {
            let cause = log.brokers.auth_error().await.unwrap_or(error.to_string());
            return Err(AttemptError::Transient(cause));
        }
    };
    log.shards = u16::try_from(shards).ok().filter(|it| *it > 0).ok_or_else(|| {
        AttemptError::Permanent(format!("this Kafka has no log with the prefix `{prefix}`"))
    })?;
    log.identity = crc_fast::crc64_nvme(format!("{cluster_id}/{prefix}").as_bytes());
    Ok(Arc::new(log))
}

impl OldLog {
    /// Kafka's topic and partition.
    fn place(&self, stream: Stream) -> (String, usize) {
        match stream {
            Stream::Control => (format!("{}-control", self.prefix), 0),
            Stream::Shard(shard) => (format!("{}-input", self.prefix), shard.into()),
        }
    }

    fn kafka_name(&self, topic: &str) -> String {
        format!("{}-events-{topic}", self.prefix)
    }

    /// Asks a question that blocks.
    async fn ask<T: Send + 'static>(
        &self,
        question: impl FnOnce(&Admin) -> Result<T, LogError> + Send + 'static,
    ) -> Result<T, LogError> {
        let admin = self.admin.clone();
        let answer = tokio::task::spawn_blocking(move || admin.note(question(&admin)));
        answer.await.map_err(LogError::unavailable)?
    }

    async fn bounds_of(&self, name: String) -> Result<Vec<Range<Offset>>, LogError> {
        self.ask(move |it| leaders::bounds(&*it.client()?, &name).map_err(LogError::unavailable))
            .await
    }
}

fn only_for_moving<T>() -> Result<T, LogError> {
    Err(LogError::Refused("a log on Kafka can only be moved".into()))
}

#[async_trait]
impl Log for OldLog {
    fn shards(&self) -> u16 {
        self.shards
    }

    fn append(
        &self,
        stream: Stream,
        record: Bytes,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        let log = self.clone();
        let append = async move {
            match stream {
                Stream::Control => log.write(&log.place(stream).0, &record).await,
                Stream::Shard(_) => only_for_moving(),
            }
        };
        append.boxed()
    }

    fn read(&self, stream: Stream, from: Offset) -> BoxStream<'static, Result<Record, LogError>> {
        let (name, partition) = self.place(stream);
        let records = |batch: TopicRecords| stream::iter(batch.into_iter().map(|it| Ok(it.1)));
        let batches = reader::start(&self.brokers, name, [(partition, from)].into());
        batches.map_ok(records).try_flatten().boxed()
    }

    async fn bounds(&self, stream: Stream) -> Result<Range<Offset>, LogError> {
        let (name, partition) = self.place(stream);
        let missing = LogError::Corrupt(format!("Kafka lacks partition {partition} of {name}"));
        self.bounds_of(name).await?.get(partition).cloned().ok_or(missing)
    }

    async fn trim(&self, _: Stream, _: Offset) -> Result<(), LogError> {
        only_for_moving()
    }

    fn topics(&self) -> Arc<dyn Topics> {
        Arc::new(self.clone())
    }

    async fn roll(&self, _: Stream) -> Result<Duration, LogError> {
        only_for_moving()
    }
}

#[async_trait]
impl Topics for OldLog {
    fn identity(&self) -> u64 {
        self.identity
    }

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        let name = self.kafka_name(topic);
        self.ask(move |admin| {
            let client = admin.client()?;
            let answers = requests::describe(&client, &name, &[ANY_BROKER]);
            let answer = answers.and_then(|mut it| it.next().expect("one broker was asked"));
            Ok(answer.map_err(LogError::unavailable)?.map(|description| description.id))
        })
        .await
    }

    /// A move publishes its note, or else nothing, which tells it how many partitions take events.
    async fn publish(&self, topic: &str, messages: &[Message]) -> Result<Vec<Offset>, LogError> {
        let name = self.kafka_name(topic);
        match messages {
            [] => {
                let bounds = self.bounds_of(name.clone()).await?;
                let in_use = self.settings(&name).await?.partitions_in_use(bounds.len())?;
                Ok(bounds[..in_use].iter().map(|kept| kept.end).collect())
            }
            [note] if topic.starts_with('_') => {
                self.create(&name).await?;
                Ok(vec![self.write(&name, &note.value).await? + 1])
            }
            _ => only_for_moving(),
        }
    }

    async fn bounds(&self, topic: &str) -> Result<Vec<Range<Offset>>, LogError> {
        self.bounds_of(self.kafka_name(topic)).await
    }

    fn read(
        &self,
        topic: &str,
        from: &[Offset],
    ) -> BoxStream<'static, Result<TopicRecords, LogError>> {
        let next = from.iter().copied().enumerate().collect();
        reader::start(&self.brokers, self.kafka_name(topic), next)
    }

    async fn first_starts(
        &self,
        topic: &str,
        bounds: &[Range<Offset>],
    ) -> Result<Vec<Start>, LogError> {
        self.noted_starts(topic, bounds).await
    }

    async fn retention(&self, topic: &str) -> Result<Option<Duration>, LogError> {
        Ok(self.settings(&self.kafka_name(topic)).await?.retention())
    }

    async fn names(&self) -> Result<Vec<String>, LogError> {
        let (all, prefix) = (self.ask(Admin::topics).await?, self.kafka_name(""));
        Ok(all.iter().filter_map(|name| Some(name.strip_prefix(&prefix)?.into())).collect())
    }

    async fn trim(&self, _: &str, _: &[Offset]) -> Result<(), LogError> {
        only_for_moving()
    }

    async fn await_erasure(&self, _: &str) -> Result<(), LogError> {
        only_for_moving()
    }
}
