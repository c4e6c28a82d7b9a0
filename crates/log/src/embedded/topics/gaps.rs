//! Lets readers past the events that a lone log has lost, once an operator has given them up.
//!
//! The file `gaps` lists their offsets. Each such event is read as an empty record.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use tokio::task::spawn_blocking;

use super::TopicFiles;
use crate::embedded::log_path::LogPath;
use crate::embedded::{folder, frame};
use crate::tuning::TUNING;
use crate::{LogError, Offset};

const GAPS: &str = "gaps";
/// An earlier release noted only the end of the last gap, in this file.
const LAST_GAP: &str = "given-up";

impl TopicFiles {
    /// Returns how many lost events had not been given up before.
    pub(in crate::embedded) async fn accept_gaps(&self, topic: &str) -> Result<u64, LogError> {
        if self.bounds(topic).await?.is_none() {
            return Ok(0);
        }
        let gaps = self.open(topic).await?.confirmed.borrow().gaps();
        let (path, turn) = (self.path(topic), self.slot(topic).lock_owned().await);
        let accept = move || {
            let (_turn, before) = (turn, given_up(&path)?);
            let new_in = |gap: &Range<Offset>| {
                let known = before
                    .iter()
                    .map(|it| it.end.min(gap.end).saturating_sub(it.start.max(gap.start)));
                gap.end - gap.start - known.sum::<u64>()
            };
            if !gaps.is_empty() {
                folder::save(&path.child(GAPS), &gaps)?;
            }
            Ok(gaps.iter().map(new_in).sum())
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
        let path = self.path(topic);
        let known = spawn_blocking(move || given_up(&path)).await.map_err(LogError::unavailable)?;
        let known = known.map_err(LogError::unavailable)?.into_iter().find(|it| it.contains(&from));
        let offsets = from..known.map_or(from, |it| it.end.min(gap.end));
        let empty = Bytes::new();
        let records = offsets.clone().take(TUNING.embedded.max_group).map(|at| (at, &empty));
        Ok((!offsets.is_empty()).then(|| frame::encode_batch(from, records)))
    }
}

/// If the file is missing or damaged, nothing counts as given up.
fn given_up(topic: &LogPath) -> io::Result<Vec<Range<Offset>>> {
    let loaded = match topic.child(GAPS).try_exists()? {
        true => folder::load(&topic.child(GAPS)),
        false => folder::load(&topic.child(LAST_GAP)).map(|end| Vec::from_iter(Some(0..end))),
    };
    match loaded {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(Vec::new()),
        loaded => loaded,
    }
}
