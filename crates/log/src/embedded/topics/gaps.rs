//! Lets readers past the events that a lone log has lost, once an operator has given them up.
//!
//! The file `given-up` has the offset before which that is so. Each such event is read as an empty record.

use std::io;

use bytes::Bytes;
use tokio::task::spawn_blocking;

use super::TopicFiles;
use crate::embedded::log_path::LogPath;
use crate::embedded::{folder, frame};
use crate::tuning::TUNING;
use crate::{LogError, Offset};

const GIVEN_UP: &str = "given-up";

impl TopicFiles {
    /// Returns how many lost events had not been given up before.
    pub(in crate::embedded) async fn accept_gaps(&self, topic: &str) -> Result<u64, LogError> {
        if self.bounds(topic).await?.is_none() {
            return Ok(0);
        }
        let gaps = self.open(topic).await?.confirmed.borrow().gaps();
        let (file, turn) = (self.path(topic).child(GIVEN_UP), self.slot(topic).lock_owned().await);
        let accept = move || {
            let (_turn, before) = (turn, given_up(&file)?);
            let new = Vec::from_iter(gaps.into_iter().filter(|gap| gap.end > before));
            new.last().map_or(Ok(()), |last| folder::save(&file, &last.end))?;
            Ok(new.iter().map(|gap| gap.end - gap.start.max(before)).sum())
        };
        spawn_blocking(accept).await.map_err(LogError::unavailable)?.map_err(folder::to_log_error)
    }

    /// If the event at `from` was given up, a batch of frames from there, and the offset after it.
    pub(in crate::embedded) async fn stand_ins(
        &self,
        topic: &str,
        from: Offset,
    ) -> Result<Option<(Bytes, Offset)>, LogError> {
        let gaps = self.open(topic).await?.confirmed.borrow().gaps();
        let Some(gap) = gaps.into_iter().find(|gap| gap.contains(&from)) else { return Ok(None) };
        let file = self.path(topic).child(GIVEN_UP);
        let end = spawn_blocking(move || given_up(&file)).await.map_err(LogError::unavailable)?;
        let offsets = from..gap.end.min(end.map_err(LogError::unavailable)?);
        let empty = Bytes::new();
        let records = offsets.clone().take(TUNING.embedded.max_group).map(|at| (at, &empty));
        Ok((!offsets.is_empty()).then(|| frame::encode_batch(from, records)))
    }
}

/// If the file is missing or damaged, nothing counts as given up.
fn given_up(file: &LogPath) -> io::Result<Offset> {
    match folder::load(file) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(0),
        loaded => loaded,
    }
}
