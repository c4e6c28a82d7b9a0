//! The server's side of topics: opening them, answering requests, and closing them.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io, thread};

use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::TopicRequest;
use crate::LogError;
use crate::embedded::end_note::EndNote;
use crate::embedded::folder::{self, Folder};
use crate::embedded::log_path::LogPath;
use crate::embedded::segment::Segment;
use crate::embedded::server::send_records;
use crate::embedded::stream_files::StreamFiles;
use crate::embedded::wire::{Bounds, Incoming, Outgoing};
use crate::embedded::writer::Writer;
use crate::tuning::TUNING;

pub(in crate::embedded) type Threads = Arc<Mutex<Vec<thread::JoinHandle<()>>>>;

pub(in crate::embedded) struct TopicServer {
    folder: Arc<Folder>,
    slots: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Slot>>>>,
    /// Those of all writers, for the server to join when it stops.
    threads: Threads,
    /// The operator's setting, which the cluster asks for and applies.
    retention: Duration,
    /// Held during a trim, so that none is answered while another is still deleting its files.
    erasing: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Slot {
    writer: Option<Arc<Writer>>,
    /// The bounds of a topic that has been closed, so that asking for them does not open it.
    closed_with: Option<Bounds>,
    was_used: bool,
}

impl TopicServer {
    pub(in crate::embedded) fn new(
        folder: Arc<Folder>,
        threads: Threads,
        retention: Duration,
    ) -> Self {
        Self { folder, slots: Mutex::default(), threads, retention, erasing: Default::default() }
    }

    /// Serves one connection. An error is for the client, if it is still there.
    pub(in crate::embedded) async fn serve(
        &self,
        request: TopicRequest,
        mut incoming: Incoming,
        outgoing: &mut Outgoing,
    ) -> Result<(), LogError> {
        let missing = || LogError::unavailable("there is no such topic");
        match request {
            TopicRequest::Names => {
                outgoing.answer(self.names().map_err(LogError::unavailable)).await
            }
            TopicRequest::Publish(topic) => loop {
                let records: Vec<_> = incoming.receive().await?;
                let writer = self.open(&topic).await?;
                let count = records.len() as u64;
                let start = writer.enqueue(records).await.await?;
                outgoing.answer(Ok(start + count)).await?;
            },
            TopicRequest::Read(topic, from) => {
                let writer = self.existing(&topic).await?.ok_or_else(missing)?;
                send_records(&writer, from, outgoing).await
            }
            TopicRequest::Bounds(topic) => outgoing.answer(self.bounds(&topic).await).await,
            TopicRequest::Trim(topic, first) => {
                let writer = self.existing(&topic).await?.ok_or_else(missing)?;
                let _turn = self.erasing.lock().await;
                outgoing.answer(writer.erase(first).await).await
            }
            TopicRequest::Retention => outgoing.answer(Ok(self.retention)).await,
            TopicRequest::Incarnation(topic) => {
                let exists = self.bounds(&topic).await?.is_some();
                let file = self.path(&topic)?.child("incarnation");
                let load = move || exists.then(|| folder::load::<u64>(&file)).transpose();
                let incarnation = spawn_blocking(load).await.map_err(LogError::unavailable)?;
                outgoing.answer(incarnation.map_err(LogError::unavailable)).await
            }
        }
    }

    /// Opening a topic reads all of it, so one with a longer retention stays open for longer.
    pub(in crate::embedded) async fn close_unused(&self) -> Infallible {
        let interval = self.retention / TUNING.embedded.idle_checks_per_retention;
        loop {
            sleep(interval.max(TUNING.embedded.heartbeat)).await;
            for topic in self.names().unwrap_or_default() {
                self.close_if_unused(&topic).await;
            }
        }
    }

    /// Those of a topic that exists. The cluster keeps asking, so this does not count as a use.
    async fn bounds(&self, topic: &str) -> Result<Option<Bounds>, LogError> {
        if !self.path(topic)?.try_exists().map_err(LogError::unavailable)? {
            return Ok(None);
        }
        Ok(Some(match &mut *self.slot(topic).lock().await {
            Slot { closed_with: Some(bounds), .. } => bounds.clone(),
            slot => self.writer(topic, slot).await?.confirmed.borrow().bounds(),
        }))
    }

    /// Ends the topic's thread and closes its files, unless a client has used it since the last call.
    async fn close_if_unused(&self, topic: &str) {
        let slot = self.slot(topic);
        let mut slot = slot.lock().await;
        let was_used = std::mem::take(&mut slot.was_used);
        if let Some(writer) = slot.writer.take_if(|it| !was_used && Arc::strong_count(it) == 1) {
            let mut confirmed = writer.confirmed.clone();
            drop(writer);
            // The topic must not be opened again before its last write has finished.
            while confirmed.changed().await.is_ok() {}
            slot.closed_with = Some(confirmed.borrow().bounds());
        }
        self.threads.lock().retain(|thread| !thread.is_finished());
    }

    fn names(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.folder.topics()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn path(&self, topic: &str) -> Result<LogPath, LogError> {
        let is_legal = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let is_name = topic.starts_with(char::is_alphanumeric) && topic.bytes().all(is_legal);
        let path = is_name.then(|| self.folder.topics().child(topic));
        path.ok_or_else(|| LogError::unavailable("that is not a topic's name"))
    }

    async fn existing(&self, topic: &str) -> Result<Option<Arc<Writer>>, LogError> {
        match self.path(topic)?.try_exists().map_err(LogError::unavailable)? {
            true => self.open(topic).await.map(Some),
            false => Ok(None),
        }
    }

    fn slot(&self, topic: &str) -> Arc<tokio::sync::Mutex<Slot>> {
        self.slots.lock().entry(topic.into()).or_default().clone()
    }

    /// Opens the topic for a client, and creates it if it is new.
    async fn open(&self, topic: &str) -> Result<Arc<Writer>, LogError> {
        self.path(topic)?;
        let slot = self.slot(topic);
        let mut slot = slot.lock().await;
        slot.was_used = true;
        self.writer(topic, &mut slot).await
    }

    async fn writer(&self, topic: &str, slot: &mut Slot) -> Result<Arc<Writer>, LogError> {
        if let Some(writer) = &slot.writer {
            return Ok(writer.clone());
        }
        let (path, folder, threads) =
            (self.path(topic)?, self.folder.clone(), self.threads.clone());
        let (name, end_note) = (format!("topic-{topic}"), folder.topic_ends().child(topic));
        let start = move || {
            // This comes first, so that no crash leaves a new stream with an old number.
            fs::create_dir_all(&path)?;
            name_incarnation(&path)?;
            if !StreamFiles::exists(&path)? && Segment::list(&path)?.is_empty() {
                EndNote::remove(&end_note)?;
            }
            StreamFiles::create(&path)?;
            path.ancestors().take(2).try_for_each(folder::sync_parent)?;
            let files = StreamFiles::recover(path)?.with_end_note(end_note)?;
            let (writer, thread) = Writer::start(folder, name, files)?;
            threads.lock().push(thread);
            io::Result::Ok(Arc::new(writer))
        };
        let opened = spawn_blocking(start).await.map_err(LogError::unavailable)?;
        let writer = opened.map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => LogError::Corrupt(error.to_string()),
            _ => LogError::unavailable(error),
        })?;
        slot.closed_with = None;
        Ok(slot.writer.insert(writer).clone())
    }
}

/// A topic gets a new number whenever it starts from nothing, or has lost its number. That only expires
/// cursors, where an old number could make them skip events.
fn name_incarnation(topic: &LogPath) -> io::Result<()> {
    let file = topic.child("incarnation");
    if StreamFiles::exists(topic)? && file.try_exists()? {
        // An error of the disk may pass, and is no reason to give up the number.
        fs::read(&file)?;
        if folder::load::<u64>(&file).is_ok() {
            return Ok(());
        }
    }
    folder::save(&file, &rand::random::<u64>())
}
