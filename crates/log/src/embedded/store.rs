//! The files of every channel in one folder.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

use super::folder::{Folder, Kind};
use super::frame;
use super::service::{Channel, Form};
use super::settings::Settings;
use super::topics::TopicFiles;
use super::wire::Bounds;
use super::writer::Writer;
use crate::{LogError, Offset, Record, Stream};

pub(super) struct Store {
    pub(super) folder: Arc<Folder>,
    pub(super) topics: TopicFiles,
    pub(super) streams: BTreeMap<Stream, Arc<Writer>>,
    /// How far each channel has been erased since the start.
    erased: Mutex<BTreeMap<Channel, Offset>>,
}

impl Store {
    pub(super) fn open(settings: &Settings, kind: Kind) -> io::Result<Store> {
        let folder = Arc::new(Folder::open(&settings.dir, settings.shards, kind)?);
        let recovered: Vec<_> = Stream::all(folder.identity.shards)
            .map(|stream| Ok((stream, folder.recover(stream)?)))
            .collect::<io::Result<_>>()?;
        let mut streams = BTreeMap::new();
        for (stream, files) in recovered {
            streams.insert(stream, Writer::start(folder.clone(), stream.to_string(), files)?);
        }
        let topics = TopicFiles::new(folder.clone(), settings.event_retention, kind);
        Ok(Store { folder, topics, streams, erased: Mutex::default() })
    }

    pub(super) fn stream_ends(&self) -> BTreeMap<Stream, Offset> {
        self.streams.iter().map(|(&stream, writer)| (stream, writer.bounds().end)).collect()
    }

    /// Makes the channel if it is a new topic.
    pub(super) async fn writer(&self, channel: &Channel) -> Result<Arc<Writer>, LogError> {
        match channel {
            Channel::Stream(stream) => {
                self.streams.get(stream).cloned().ok_or_else(|| channel.missing())
            }
            Channel::Topic(topic) => self.topics.open(topic).await,
        }
    }

    pub(super) async fn existing(&self, channel: &Channel) -> Result<Arc<Writer>, LogError> {
        self.bounds(channel).await?.ok_or_else(|| channel.missing())?;
        self.writer(channel).await
    }

    pub(super) async fn bounds(&self, channel: &Channel) -> Result<Option<Bounds>, LogError> {
        match channel {
            Channel::Stream(stream) => Ok(self.streams.get(stream).map(|writer| writer.bounds())),
            Channel::Topic(topic) => self.topics.bounds(topic).await,
        }
    }

    /// Leaves none of the records before `first` on the disk. It costs nothing if that is done already.
    pub(super) async fn erase_before(
        &self,
        channel: &Channel,
        first: Offset,
    ) -> Result<(), LogError> {
        if self.erased.lock().get(channel).copied().unwrap_or_default() < first {
            self.existing(channel).await?.erase(first).await?;
            self.erased.lock().insert(channel.clone(), first);
        }
        Ok(())
    }

    /// Stores consecutive records that already have their offsets, and returns the offset after them.
    /// They may leave a gap only before `first`.
    pub(super) async fn copy_in(
        &self,
        channel: &Channel,
        first: Offset,
        records: Vec<Record>,
    ) -> Result<Offset, LogError> {
        let start =
            records.first().ok_or(LogError::unavailable("there is nothing to copy"))?.offset;
        let end = start + records.len() as u64;
        let records = records.into_iter().map(|record| record.bytes).collect();
        self.writer(channel).await?.copy_in(first, start, records).await.map(|()| end)
    }

    /// A batch of stored frames whose checksums are right, and the offset after it.
    pub(super) async fn read_checked(
        &self,
        channel: &Channel,
        from: Offset,
        form: Form,
    ) -> Result<(Bytes, Offset), LogError> {
        let lost = || LogError::Corrupt(format!("{channel} has lost a record from {from} on"));
        let writer = self.writer(channel).await?;
        if writer.bounds().end <= from {
            return Err(lost());
        }
        let (frames, next) = writer.read(from, form).await?;
        frame::decode_all(frames.clone(), from).map(|_| (frames, next)).ok_or_else(lost)
    }
}
