//! The thread that writes one stream. It combines concurrent appends into group commits.

use std::sync::Arc;
use std::{fs, io, thread};

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::folder::{Folder, to_log_error};
use super::frame;
use super::log_path::LogPath;
use super::service::Form;
use super::stream_files::{Confirmed, StreamFiles};
use super::wire::Bounds;
use crate::tuning::TUNING;
use crate::{LogError, Offset};

type Outcome<T> = oneshot::Sender<Result<T, LogError>>;

enum Job {
    /// Records that are stored together or not at all. The outcome is the offset of the first.
    Append(Vec<Bytes>, Outcome<Offset>, OwnedSemaphorePermit),
    /// The arguments of [`StreamFiles::copy_in`].
    CopyIn(Offset, Offset, Vec<Bytes>, Outcome<()>),
    Trim(Offset, Outcome<Vec<LogPath>>),
    EraseTrimmed(Outcome<Vec<LogPath>>),
    Roll(Outcome<()>),
}

/// The handle of a stream's thread, which ends when this is dropped.
pub(super) struct Writer {
    folder: Arc<Folder>,
    jobs: mpsc::Sender<Job>,
    permits: Arc<Semaphore>,
    pub(super) confirmed: watch::Receiver<Confirmed>,
    /// Held during an erasure, so that none is answered while another is still deleting its files.
    erasing: tokio::sync::Mutex<()>,
}

impl Writer {
    pub(super) fn start(
        folder: Arc<Folder>,
        stream: String,
        files: StreamFiles,
    ) -> io::Result<Arc<Writer>> {
        let (confirmed, locked) = (files.subscribe(), folder.clone());
        let (jobs, queue) = mpsc::channel(TUNING.embedded.max_group);
        thread::Builder::new().name(format!("log-{stream}")).spawn(move || {
            work(&stream, files, queue);
            // The folder stays locked until the last write has finished.
            drop(locked);
        })?;
        let permits = Arc::new(Semaphore::new(TUNING.max_pending_bytes));
        Ok(Arc::new(Writer { folder, jobs, permits, confirmed, erasing: Default::default() }))
    }

    pub(super) fn bounds(&self) -> Bounds {
        self.confirmed.borrow().bounds()
    }

    /// Waits for the record at `from`. Returns a batch of frames, and the offset after it.
    pub(super) async fn read(&self, from: Offset, form: Form) -> Result<(Bytes, Offset), LogError> {
        let mut confirmed = self.confirmed.clone();
        let read = {
            let news = confirmed.wait_for(|confirmed| confirmed.bounds().end > from);
            let news = news.await.map_err(LogError::unavailable)?;
            let bare = (form == Form::Bare).then(|| news.bare_records(from));
            let mut bare = bare.into_iter().flatten().peekable();
            match bare.peek().map_or(Offset::MAX, |(offset, _)| *offset) {
                end if end > from => news.plan_read(from..end)?,
                _ => return Ok(frame::encode_batch(from, bare)),
            }
        };
        let read = spawn_blocking(read).await.map_err(LogError::unavailable)?;
        read.map_err(|error| LogError::Corrupt(format!("cannot read offset {from}: {error}")))
    }

    pub(super) async fn copy_in(
        &self,
        first: Offset,
        start: Offset,
        records: Vec<Bytes>,
    ) -> Result<(), LogError> {
        let (outcome, receiver) = oneshot::channel();
        let _ = self.jobs.send(Job::CopyIn(first, start, records, outcome)).await;
        receiver.await.map_err(LogError::unavailable)?
    }

    /// Waits until the queue has space, and returns a future for the append's outcome.
    pub(super) async fn enqueue(
        &self,
        records: Vec<Bytes>,
    ) -> impl Future<Output = Result<Offset, LogError>> + use<> {
        let (outcome, receiver) = oneshot::channel();
        let bytes: usize = records.iter().map(Bytes::len).sum();
        if let Ok(permits) = self.permits.clone().acquire_many_owned(bytes as u32).await {
            let _ = self.jobs.send(Job::Append(records, outcome, permits)).await;
        }
        async { receiver.await.map_err(LogError::unavailable)? }
    }

    pub(super) async fn roll(&self) -> Result<(), LogError> {
        let (outcome, receiver) = oneshot::channel();
        let _ = self.jobs.send(Job::Roll(outcome)).await;
        receiver.await.map_err(LogError::unavailable)?
    }

    pub(super) async fn trim(&self, first: Offset) -> Result<(), LogError> {
        self.retire(|outcome| Job::Trim(first, outcome)).await
    }

    /// Trims, and leaves none of the trimmed records on the disk.
    pub(super) async fn erase(&self, first: Offset) -> Result<(), LogError> {
        let _turn = self.erasing.lock().await;
        // On a full disk only the trim succeeds, and it is what frees space.
        self.trim(first).await?;
        self.retire(Job::EraseTrimmed).await
    }

    async fn retire(&self, job: impl FnOnce(Outcome<Vec<LogPath>>) -> Job) -> Result<(), LogError> {
        let (outcome, receiver) = oneshot::channel();
        let _ = self.jobs.send(job(outcome)).await;
        // Deleting a large file is slow, so it is kept off the thread that appends.
        let paths = receiver.await.map_err(LogError::unavailable)??;
        let folder = self.folder.clone();
        let delete = move || {
            let _locked = folder;
            paths.iter().try_for_each(|path| match fs::remove_file(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                removed => removed,
            })
        };
        spawn_blocking(delete).await.map_err(LogError::unavailable)?.map_err(LogError::unavailable)
    }
}

fn work(stream: &str, mut files: StreamFiles, mut queue: mpsc::Receiver<Job>) {
    let mut jobs = Vec::new();
    let mut failing = false;
    while queue.blocking_recv_many(&mut jobs, TUNING.embedded.max_group) > 0 {
        let (mut records, mut waiters) = (Vec::new(), Vec::new());
        for job in jobs.drain(..) {
            match job {
                Job::Append(more, outcome, permits) => {
                    waiters.push((records.len() as u64, outcome, permits));
                    records.extend(more);
                }
                Job::CopyIn(first, start, records, outcome) => {
                    let _ =
                        outcome.send(files.copy_in(first, start, &records).map_err(to_log_error));
                }
                Job::EraseTrimmed(outcome) => {
                    let _ = outcome.send(files.erase_trimmed().map_err(to_log_error));
                }
                Job::Roll(outcome) => {
                    let _ = outcome.send(files.roll().map_err(LogError::unavailable));
                }
                Job::Trim(first, outcome) => {
                    let _ = outcome.send(files.trim(first).map_err(LogError::unavailable));
                }
            }
        }
        if waiters.is_empty() {
            continue;
        }
        let start = files.append(&records).map_err(LogError::unavailable);
        match &start {
            Err(error) if !failing => tracing::error!(%stream, %error, "cannot write to the disk"),
            Ok(_) if failing => tracing::info!(%stream, "the disk accepts writes again"),
            _ => {}
        }
        failing = start.is_err();
        for (index, outcome, _permit) in waiters {
            let _ = outcome.send(start.clone().map(|start| start + index));
        }
    }
}
