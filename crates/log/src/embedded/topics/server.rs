//! The server's side of topics: opening them, answering requests, and dropping old events.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, io, thread};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::task::spawn_blocking;

use super::TopicRequest;
use super::retention::{self, Ages};
use crate::LogError;
use crate::embedded::folder::{self, Folder};
use crate::embedded::log_path::LogPath;
use crate::embedded::server::send_records;
use crate::embedded::stream_files::StreamFiles;
use crate::embedded::wire::{Incoming, Outgoing};
use crate::embedded::writer::Writer;

pub(in crate::embedded) type Threads = Arc<Mutex<Vec<thread::JoinHandle<()>>>>;

pub(in crate::embedded) struct TopicServer {
    folder: Arc<Folder>,
    open: Mutex<BTreeMap<String, Arc<OnceCell<Arc<Writer>>>>>,
    /// Those of all writers, for the server to join when it stops.
    threads: Threads,
}

impl TopicServer {
    pub(in crate::embedded) fn new(folder: Arc<Folder>, threads: Threads) -> Self {
        Self { folder, open: Mutex::default(), threads }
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
            TopicRequest::Publish(topic) => {
                let writer = self.open(&topic).await?;
                loop {
                    let records: Vec<_> = incoming.receive().await?;
                    let count = records.len() as u64;
                    let start = writer.enqueue(records).await.await?;
                    outgoing.answer(Ok(start + count)).await?;
                }
            }
            TopicRequest::Read(topic, from) => {
                let writer = self.existing(&topic).await?.ok_or_else(missing)?;
                send_records(&writer, from, outgoing).await
            }
            TopicRequest::Bounds(topic) => {
                let writer = self.existing(&topic).await?;
                outgoing.answer(Ok(writer.map(|it| it.confirmed.borrow().bounds()))).await
            }
            TopicRequest::Trim(topic, first) => {
                let writer = self.existing(&topic).await?.ok_or_else(missing)?;
                outgoing.answer(writer.erase(first).await).await
            }
        }
    }

    /// Drops each topic's events as they reach this age.
    pub(in crate::embedded) async fn expire(&self, retention: Duration) -> Infallible {
        loop {
            for topic in self.names().unwrap_or_default() {
                if let Err(error) = self.expire_topic(&topic, retention).await {
                    tracing::warn!(topic, %error, "cannot drop old events for now");
                }
            }
            tokio::time::sleep(retention::interval(retention)).await;
        }
    }

    async fn expire_topic(&self, topic: &str, retention: Duration) -> Result<(), LogError> {
        let (writer, file) = (self.open(topic).await?, self.path(topic)?.child("ages"));
        let bounds = writer.confirmed.borrow().bounds();
        let note = move || {
            // Without its notes, a topic only keeps its events for longer.
            let known: Ages = folder::load(&file).unwrap_or_default();
            let (mut ages, now) = (known.clone(), SystemTime::UNIX_EPOCH.elapsed());
            let first =
                ages.advance(now.unwrap_or_default(), (bounds.start, bounds.end), retention);
            // A full disk takes no note, and is the one that most needs its trim.
            (first, if ages == known { Ok(()) } else { folder::save(&file, &ages) })
        };
        let (first, saved) = spawn_blocking(note).await.map_err(LogError::unavailable)?;
        if let Some(first) = first {
            writer.erase(first).await?;
        }
        saved.map_err(LogError::unavailable)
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

    /// Creates the topic if it is new.
    async fn open(&self, topic: &str) -> Result<Arc<Writer>, LogError> {
        let (path, folder, threads) =
            (self.path(topic)?, self.folder.clone(), self.threads.clone());
        let cell = self.open.lock().entry(topic.into()).or_default().clone();
        let name = format!("topic-{topic}");
        let start = move || {
            StreamFiles::create(&path)?;
            path.ancestors().take(2).try_for_each(folder::sync_parent)?;
            let (writer, thread) = Writer::start(folder, name, StreamFiles::recover(path)?)?;
            threads.lock().push(thread);
            io::Result::Ok(Arc::new(writer))
        };
        let opened = cell.get_or_try_init(async || spawn_blocking(start).await?).await;
        opened.cloned().map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => LogError::Corrupt(error.to_string()),
            _ => LogError::unavailable(error),
        })
    }
}
