//! The thread that writes one stream, and so turns concurrent appends into group commits.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

use super::folder::Folder;
use super::stream_files::{Confirmed, StreamFiles};
use crate::{LogError, MAX_PENDING_BYTES, Offset, Stream};

const MAX_GROUP: usize = 4096;

type Outcome<T> = oneshot::Sender<Result<T, LogError>>;

enum Job {
    Append(Bytes, Outcome<Offset>, OwnedSemaphorePermit),
    Trim(Offset, Outcome<Vec<PathBuf>>),
}

/// The handle of a stream's thread, which ends when this is dropped.
pub(super) struct Writer {
    jobs: mpsc::Sender<Job>,
    room: Arc<Semaphore>,
    pub(super) confirmed: watch::Receiver<Confirmed>,
}

impl Writer {
    pub(super) fn start(
        folder: Arc<Folder>,
        stream: Stream,
        files: StreamFiles,
    ) -> io::Result<(Writer, thread::JoinHandle<()>)> {
        let confirmed = files.subscribe();
        let (jobs, queue) = mpsc::channel(MAX_GROUP);
        let thread = thread::Builder::new().name(format!("log-{stream}")).spawn(move || {
            work(stream, files, queue);
            // The folder stays locked until the last write to it is over.
            drop(folder);
        })?;
        Ok((Writer { jobs, room: Arc::new(Semaphore::new(MAX_PENDING_BYTES)), confirmed }, thread))
    }

    /// Waits for room in the queue, and returns the future of the append's outcome.
    pub(super) async fn enqueue(
        &self,
        record: Bytes,
    ) -> impl Future<Output = Result<Offset, LogError>> + use<> {
        let (outcome, receiver) = oneshot::channel();
        if let Ok(room) = self.room.clone().acquire_many_owned(record.len() as u32).await {
            let _ = self.jobs.send(Job::Append(record, outcome, room)).await;
        }
        async { receiver.await.map_err(LogError::unavailable)? }
    }

    pub(super) async fn trim(&self, first: Offset) -> Result<(), LogError> {
        let (outcome, receiver) = oneshot::channel();
        let _ = self.jobs.send(Job::Trim(first, outcome)).await;
        // Deleting a large file is slow, so it is kept off the thread that appends.
        for path in receiver.await.map_err(LogError::unavailable)?? {
            tokio::fs::remove_file(path).await.map_err(LogError::unavailable)?;
        }
        Ok(())
    }
}

fn work(stream: Stream, mut files: StreamFiles, mut queue: mpsc::Receiver<Job>) {
    let mut jobs = Vec::new();
    let mut failing = false;
    while queue.blocking_recv_many(&mut jobs, MAX_GROUP) > 0 {
        let (mut records, mut waiters) = (Vec::new(), Vec::new());
        for job in jobs.drain(..) {
            match job {
                Job::Append(record, outcome, room) => {
                    records.push(record);
                    waiters.push((outcome, room));
                }
                Job::Trim(first, outcome) => {
                    let _ = outcome.send(files.trim(first).map_err(LogError::unavailable));
                }
            }
        }
        if records.is_empty() {
            continue;
        }
        let start = files.append(&records).map_err(LogError::unavailable);
        match &start {
            Err(error) if !failing => tracing::error!(%stream, %error, "cannot write to the disk"),
            Ok(_) if failing => tracing::info!(%stream, "the disk takes writes again"),
            _ => {}
        }
        failing = start.is_err();
        for (index, (outcome, _room)) in (0..).zip(waiters) {
            let _ = outcome.send(start.clone().map(|start| start + index));
        }
    }
}
