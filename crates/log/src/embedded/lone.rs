//! A log with one replica. It has nobody to agree with, so a record is committed once it is synced,
//! and goes straight to its channel's files.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::cuts::Cuts;
use super::intake::Intake;
use super::room::{Gauge, Room};
use super::service::{Appended, AppendedToShards, Channel, Form, Service};
use super::stale_copy::Starts;
use super::store::Store;
use super::topics::Replicas;
use super::wire::Bounds;
use crate::tuning::TUNING;
use crate::{Digest, LogError, Offset, Stream};

pub(super) struct Lone {
    pub(super) store: Arc<Store>,
    starts: Starts,
    room: Gauge,
    cuts: Cuts,
    intake: Intake,
}

impl Lone {
    pub(super) fn new(store: Store) -> Lone {
        let starts = Starts::add(&store.folder.file("starts"), store.stream_ends());
        let room = Gauge::new(Room::measure(&store.folder));
        Lone {
            store: Arc::new(store),
            starts,
            room,
            cuts: Cuts::default(),
            intake: Intake::default(),
        }
    }

    pub(super) async fn watch_room(self: Arc<Self>) {
        loop {
            sleep(TUNING.embedded.heartbeat).await;
            let room = Room::of(&self.store.folder).await;
            if room.is_short() {
                tracing::warn!(free = room.free, "the log's disk is nearly full");
            }
            self.room.set(room);
        }
    }
}

#[async_trait]
impl Service for Lone {
    fn starts(&self) -> &Starts {
        &self.starts
    }

    fn room(&self) -> &Gauge {
        &self.room
    }

    fn cuts(&self) -> &Cuts {
        &self.cuts
    }

    fn intake(&self) -> &Intake {
        &self.intake
    }

    fn end(&self) -> CancellationToken {
        CancellationToken::new()
    }

    async fn confirm(&self) -> Result<(), LogError> {
        Ok(())
    }

    async fn append(&self, channel: &Channel, records: Vec<Bytes>) -> Result<Appended, LogError> {
        Ok(self.store.writer(channel).await?.enqueue(records).await.boxed())
    }

    async fn append_to_shards(
        &self,
        shards: Vec<u16>,
        records: Vec<Bytes>,
    ) -> Result<AppendedToShards, LogError> {
        let mut appends = Vec::new();
        for (shard, record) in shards.into_iter().zip(records) {
            appends.push(self.append(&Channel::Stream(Stream::Shard(shard)), vec![record]).await?);
        }
        Ok(try_join_all(appends).boxed())
    }

    fn read(
        self: Arc<Self>,
        channel: Channel,
        from: Offset,
        form: Form,
    ) -> BoxStream<'static, Result<(Bytes, Offset), LogError>> {
        let open = async move {
            let start = (self.store.existing(&channel).await?, self, channel, from);
            Ok(stream::try_unfold(start, move |(writer, lone, channel, from)| async move {
                let (frames, next) = match (writer.read(from, form).await, &channel) {
                    (Err(lost @ LogError::Corrupt(_)), Channel::Topic(topic)) => {
                        lone.store.topics.stand_ins(topic, from).await?.ok_or(lost)?
                    }
                    (read, _) => read?,
                };
                Ok(Some(((frames, next), (writer, lone, channel, next))))
            }))
        };
        stream::once(open).try_flatten().boxed()
    }

    async fn bounds(&self, channel: &Channel) -> Result<Option<Bounds>, LogError> {
        self.store.bounds(channel).await
    }

    fn control_bounds(&self) -> Result<Bounds, LogError> {
        Ok(self.store.streams[&Stream::Control].bounds())
    }

    async fn trim(&self, channel: &Channel, first: Offset) -> Result<(), LogError> {
        let writer = self.store.existing(channel).await?;
        match channel {
            Channel::Stream(_) => {
                // The newest file is never deleted, and those of all streams could keep a small disk full.
                if self.room.is_short() {
                    writer.roll().await.ok();
                }
                writer.trim(first).await
            }
            Channel::Topic(_) => writer.erase(first).await,
        }
    }

    async fn roll(&self, stream: Stream) -> Result<(), LogError> {
        self.store.writer(&Channel::Stream(stream)).await?.roll().await
    }

    /// A trim may have failed to delete its files.
    async fn erase_trimmed(&self, _: Replicas) -> Result<(), LogError> {
        for writer in self.store.streams.values() {
            writer.trim(writer.bounds().start).await?;
        }
        Ok(())
    }

    async fn topics(&self) -> Result<Vec<String>, LogError> {
        self.store.topics.names().map_err(LogError::unavailable)
    }

    async fn incarnation(&self, topic: &str) -> Result<Option<u64>, LogError> {
        self.store.topics.incarnation(topic).await
    }

    async fn accept_gaps(&self, topic: &str) -> Result<u64, LogError> {
        self.store.topics.accept_gaps(topic).await
    }

    async fn last_dropped(&self, topic: &str, offset: Offset) -> Result<Option<Digest>, LogError> {
        self.store.topics.last_dropped(topic, offset).await
    }
}
