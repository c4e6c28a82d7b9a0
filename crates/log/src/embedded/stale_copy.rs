//! Detects that the log's folder was replaced by an older copy.
//!
//! There may be no replica to compare with that is any newer, but the clients remember. Whenever a client
//! connects, it reports how far it has seen every stream, and in which [`Run`] of the server. If the
//! next run began with less than that, the log has lost records and reuses their offsets. So it refuses
//! all requests from then on. Its present ends would not show that, since it may have grown back.
//!
//! A copy that is put back while no client is running is not detected. That is a restore from a
//! backup.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio_util::sync::CancellationToken;

use super::folder::{load, save};
use super::log_path::LogPath;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Stream};

/// The life of one lone server, or one leader's time in office.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Run {
    /// It grows with each start. An old copy uses numbers again.
    pub(super) number: u64,
    pub(super) nonce: u64,
}

/// The end of each stream as far as a client has seen it, and the run in which it saw that.
pub(super) type Ends = BTreeMap<Stream, (Offset, Run)>;

#[derive(Clone, Default)]
pub(super) struct SeenOffsets(Arc<Mutex<Ends>>);

impl SeenOffsets {
    pub(super) fn record(&self, stream: Stream, offset: Offset, run: Run) {
        let mut ends = self.0.lock();
        if ends.get(&stream).is_none_or(|(end, _)| *end <= offset) {
            ends.insert(stream, (offset + 1, run));
        }
    }

    pub(super) fn ends(&self) -> Ends {
        self.0.lock().clone()
    }
}

pub(super) type Start = (Run, BTreeMap<Stream, Offset>);

/// The ends of the streams at the start of each run.
pub(super) struct Starts {
    /// The oldest is first.
    earlier: Vec<Start>,
    present: Start,
}

impl Starts {
    /// Begins a run. Any later start holds all that a client may have seen before, so a file that
    /// is lost or cannot be saved only weakens the check, and does not stop the log.
    pub(super) fn add(file: &LogPath, ends: BTreeMap<Stream, Offset>) -> Starts {
        let mut earlier: Vec<Start> = load(file).unwrap_or_default();
        earlier.drain(..earlier.len().saturating_sub(TUNING.embedded.max_starts));
        let number = earlier.last().map_or(0, |(run, _)| run.number + 1);
        let mut present = (Run { number, nonce: rand::random() }, ends);
        if let Err(error) = save(file, &Vec::from_iter(earlier.iter().chain([&present]))) {
            tracing::warn!(%error, "cannot note this start in {}", file.display());
            // No start in the file may be taken for a later one.
            present.0.number = u64::MAX;
        }
        Starts { earlier, present }
    }

    /// The last of `starts` is the present one.
    pub(super) fn of(mut starts: Vec<Start>) -> Option<Starts> {
        starts.pop().map(|present| Starts { earlier: starts, present })
    }

    pub(super) fn present(&self) -> Run {
        self.present.0
    }

    /// The end of `stream` at the first known start after `run`, unless that run is the present one.
    pub(super) fn end_after(&self, run: Run, stream: Stream) -> Option<Offset> {
        let is_later = |(other, _): &&Start| *other != run && other.number >= run.number;
        let (_, ends) = self.earlier.iter().find(is_later).unwrap_or(&self.present);
        ends.get(&stream).copied().filter(|_| run != self.present())
    }
}

/// The alarm is stored in a file, because the clients that saw the lost records stop, and their
/// replacements know nothing of them.
pub(super) struct StaleCopyAlarm {
    file: LogPath,
    pub(super) raised: CancellationToken,
}

impl StaleCopyAlarm {
    pub(super) fn open(dir: &Path) -> io::Result<StaleCopyAlarm> {
        let alarm = StaleCopyAlarm {
            file: LogPath::root(dir).child("rolled-back"),
            raised: CancellationToken::new(),
        };
        if alarm.file.try_exists()? {
            tracing::error!("{}", alarm.error());
            alarm.raised.cancel();
        }
        Ok(alarm)
    }

    /// `lost` is a stream and how far it was seen, unless another replica has found the loss.
    pub(super) fn raise(&self, lost: Option<(Stream, Offset)>) {
        if !self.raised.is_cancelled() {
            self.raised.cancel();
            let saved = save(&self.file, &lost);
            tracing::error!(?lost, ?saved, "{}", self.error());
        }
    }

    pub(super) fn error(&self) -> LogError {
        LogError::Corrupt(format!(
            "its folder is an old copy that lacks acknowledged records; put the newer one back, or \
             stop every node and delete {} to go on without them (on each replica that has it)",
            self.file.display()
        ))
    }
}
