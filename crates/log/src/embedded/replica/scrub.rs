//! Reads all of a replica's files again and again, so that damage is mended while the others have a copy.
//!
//! It reads a channel's files by their names, and so keeps no topic open. A trim may change them meanwhile,
//! so only a failure that repeats is damage. Each file is first dropped from the page cache.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Replica;
use super::command::{Index, weight_of};
use crate::LogError;
use crate::embedded::folder;
use crate::embedded::log_path::LogPath;
use crate::embedded::segment::Segment;
use crate::embedded::service::Channel;
use crate::embedded::stream_files::StreamFiles;
use crate::tuning::TUNING;

impl Replica {
    pub(super) async fn scrub(&self) -> anyhow::Result<Infallible> {
        loop {
            sleep(TUNING.replica.scrub_pause).await;
            if let Err(error) = self.scrub_once().await.map_err(|error| self.health.absorb(error)) {
                tracing::warn!(%error, "cannot check all files");
            }
        }
    }

    async fn scrub_once(&self) -> Result<(), LogError> {
        let folder = &self.store().folder;
        let unbound =
            ["format", "identity", "nonce"].map(|it| LogPath::root(folder.root()).child(it));
        let bound = ["seats", "summary", "vote"].map(|name| folder.file(name));
        for file in unbound.into_iter().chain(bound).chain([folder.file("journal").child("extent")])
        {
            check(move || {
                folder::uncache(&file);
                folder::load::<()>(&file)
            })
            .await?;
        }
        let channels = Vec::from_iter(self.archive.ledger.lock().channels.keys().cloned());
        for channel in channels {
            self.scrub_channel(&channel).await?;
        }
        for segment in self.archive.journal.segments() {
            let (path, base) = (folder.file("journal"), segment.start);
            let header = check(move || Segment::verify_header(&path, base)).await;
            if self.archive.journal.segments().iter().any(|it| it.start == base) {
                header?;
                self.scrub_journal(segment).await.map_err(LogError::unavailable)?;
            }
        }
        Ok(())
    }

    async fn scrub_channel(&self, channel: &Channel) -> Result<(), LogError> {
        let path = match channel {
            Channel::Stream(stream) => self.store().folder.file(&stream.to_string()),
            Channel::Topic(name) => self.store().folder.topics().child(name),
        };
        let mut left = self.store().bounds(channel).await?.unwrap_or_default();
        while !left.is_empty() {
            let (path, wanted) = (path.clone(), left.clone());
            let (next, bytes) = check(move || StreamFiles::verify(&path, wanted.clone())).await?;
            left.start = next;
            rest_after(bytes).await;
        }
        Ok(())
    }

    /// Only committed entries stay where they are.
    async fn scrub_journal(&self, mut left: Range<Index>) -> io::Result<()> {
        left.end = left.end.min(self.archive.ledger.lock().head.applied.next_index());
        loop {
            let entries = self.archive.journal.read_older(vec![left.clone()]).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            left.start = last.log_id.index + 1;
            rest_after(entries.iter().map(weight_of).sum()).await;
        }
    }
}

async fn rest_after(bytes: usize) {
    sleep(Duration::from_secs_f64(bytes as f64 / TUNING.replica.scrub_bytes_per_second)).await;
}

async fn check<T: Send + 'static>(
    read: impl Fn() -> io::Result<T> + Send + 'static,
) -> Result<T, LogError> {
    let insist = move || {
        let again = |error: io::Error| match error.kind() {
            ErrorKind::InvalidData => {
                std::thread::sleep(TUNING.embedded.reconnect_pause);
                read()
            }
            _ => Err(error),
        };
        read().or_else(again).or_else(again)
    };
    spawn_blocking(insist).await.map_err(LogError::unavailable)?.map_err(folder::to_log_error)
}
