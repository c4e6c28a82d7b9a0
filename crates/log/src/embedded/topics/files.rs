//! The files of a folder's topics: opening them when they are needed, and closing them.
//!
//! Opening a topic repairs its files, so it must not overlap with another opening or with a writer. Any
//! caller may stop waiting. So the thread that opens a topic owns the slot's lock, and the slot
//! remembers a writer that has not ended yet.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, watch};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::embedded::end_note::EndNote;
use crate::embedded::folder::{self, Folder, Kind};
use crate::embedded::log_path::LogPath;
use crate::embedded::segment::{Gaps, Segment};
use crate::embedded::stream_files::{Confirmed, StreamFiles};
use crate::embedded::wire::Bounds;
use crate::embedded::writer::Writer;
use crate::tuning::TUNING;
use crate::{Digest, LogError, Offset};

pub(in crate::embedded) struct TopicFiles {
    folder: Arc<Folder>,
    slots: Mutex<BTreeMap<String, Arc<tokio::sync::Mutex<Slot>>>>,
    retention: Duration,
    kind: Kind,
}

#[derive(Default)]
pub(super) struct Slot {
    writer: Option<Arc<Writer>>,
    /// Its sender is dropped when the last writer has finished its last write.
    closing: Option<watch::Receiver<Confirmed>>,
    /// The bounds of a topic that has been closed, so that asking for them does not open it.
    closed_with: Option<Bounds>,
    was_used: bool,
}

impl Slot {
    async fn finish_closing(&mut self) {
        if let Some(confirmed) = &mut self.closing {
            while confirmed.changed().await.is_ok() {}
            self.closed_with = Some(confirmed.borrow().bounds());
            self.closing = None;
        }
    }
}

impl TopicFiles {
    pub(in crate::embedded) fn new(folder: Arc<Folder>, retention: Duration, kind: Kind) -> Self {
        Self { folder, slots: Mutex::default(), retention, kind }
    }

    pub(in crate::embedded) async fn incarnation(
        &self,
        topic: &str,
    ) -> Result<Option<u64>, LogError> {
        let exists = self.bounds(topic).await?.is_some();
        let file = self.path(topic).child("incarnation");
        let load = move || exists.then(|| folder::load::<u64>(&file)).transpose();
        spawn_blocking(load).await.map_err(LogError::unavailable)?.map_err(LogError::unavailable)
    }

    /// An earlier release kept the digests of a topic's last dropped records in this file.
    pub(in crate::embedded) async fn last_dropped(
        &self,
        topic: &str,
        offset: Offset,
    ) -> Result<Option<Digest>, LogError> {
        let file = self.path(topic).child("dropped");
        let load = move || file.try_exists()?.then(|| folder::load(&file)).transpose();
        let notes: Option<BTreeMap<Offset, Digest>> =
            match spawn_blocking(load).await.map_err(LogError::unavailable)? {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => None,
                loaded => loaded.map_err(LogError::unavailable)?,
            };
        Ok(notes.and_then(|notes| notes.get(&offset).copied()))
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
    pub(in crate::embedded) async fn bounds(
        &self,
        topic: &str,
    ) -> Result<Option<Bounds>, LogError> {
        if !self.path(topic).try_exists().map_err(LogError::unavailable)? {
            return Ok(None);
        }
        let slot = self.slot(topic).lock_owned().await;
        Ok(Some(match slot.closed_with.clone() {
            Some(bounds) => bounds,
            None => self.writer(topic, slot).await?.bounds(),
        }))
    }

    /// Ends the topic's thread and closes its files, unless a client has used it since the last call.
    async fn close_if_unused(&self, topic: &str) {
        let slot = self.slot(topic);
        let mut slot = slot.lock().await;
        let was_used = std::mem::take(&mut slot.was_used);
        if let Some(writer) = slot.writer.take_if(|it| !was_used && Arc::strong_count(it) == 1) {
            slot.closing = Some(writer.confirmed.clone());
        }
        slot.finish_closing().await;
    }

    pub(in crate::embedded) fn names(&self) -> io::Result<Vec<String>> {
        let entries = match fs::read_dir(self.folder.topics()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    pub(super) fn path(&self, topic: &str) -> LogPath {
        self.folder.topics().child(topic)
    }

    pub(super) fn slot(&self, topic: &str) -> Arc<tokio::sync::Mutex<Slot>> {
        self.slots.lock().entry(topic.into()).or_default().clone()
    }

    /// Opens the topic for a client, and creates it if it is new.
    pub(in crate::embedded) async fn open(&self, topic: &str) -> Result<Arc<Writer>, LogError> {
        let mut slot = self.slot(topic).lock_owned().await;
        slot.was_used = true;
        self.writer(topic, slot).await
    }

    async fn writer(
        &self,
        topic: &str,
        mut slot: OwnedMutexGuard<Slot>,
    ) -> Result<Arc<Writer>, LogError> {
        if let Some(writer) = &slot.writer {
            return Ok(writer.clone());
        }
        slot.finish_closing().await;
        let (path, folder, kind) = (self.path(topic), self.folder.clone(), self.kind);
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
            let gaps = match kind {
                Kind::Lone => Gaps::Kept(EndNote::read(&end_note)?),
                // It gets lost records back from the others.
                Kind::Replica => Gaps::Refused,
            };
            let files = StreamFiles::recover_with(path, gaps)?.with_end_note(end_note)?;
            let writer = Writer::start(folder, name, files)?;
            slot.closed_with = None;
            Ok(slot.writer.insert(writer).clone())
        };
        let opened = spawn_blocking(start).await.map_err(LogError::unavailable)?;
        opened.map_err(folder::to_log_error)
    }
}

/// A topic gets a new number whenever it starts from nothing, or has lost its number. That only expires
/// cursors, where an old number could make them skip events.
fn name_incarnation(topic: &LogPath) -> io::Result<()> {
    let file = topic.child("incarnation");
    if StreamFiles::exists(topic)? && file.try_exists()? {
        // An error of the disk may pass, and is no reason to give up the number.
        fs::read(&file)?;
        match folder::load::<u64>(&file) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
            loaded => return loaded.map(drop),
        }
    }
    folder::save(&file, &rand::random::<u64>())
}
