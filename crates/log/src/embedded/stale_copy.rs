//! Detects that the log's folder was replaced by an older copy.
//!
//! There is no second replica to compare with, but the clients remember. Whenever a client
//! connects, it reports how far it has seen every stream. If that is beyond the end, the log has
//! lost records and would reuse their offsets, so it refuses all requests from then on.
//!
//! A copy that is put back while no client is running is not detected. That is a restore from a
//! backup.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::folder::save;
use super::log_path::LogPath;
use crate::{LogError, Offset, Stream};

pub(super) type Ends = BTreeMap<Stream, Offset>;

/// The end of each stream, as far as one client has seen it.
#[derive(Clone, Default)]
pub(super) struct SeenOffsets(Arc<Mutex<Ends>>);

impl SeenOffsets {
    pub(super) fn record(&self, stream: Stream, offset: Offset) {
        let mut ends = self.0.lock();
        let end = ends.entry(stream).or_default();
        *end = (*end).max(offset + 1);
    }

    pub(super) fn ends(&self) -> Ends {
        self.0.lock().clone()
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

    pub(super) fn raise(&self, stream: Stream, seen: Offset) {
        if !self.raised.is_cancelled() {
            self.raised.cancel();
            let saved = save(&self.file, &(stream, seen));
            tracing::error!(%stream, seen, ?saved, "{}", self.error());
        }
    }

    pub(super) fn error(&self) -> LogError {
        LogError::Corrupt(format!(
            "its folder is an old copy that lacks acknowledged records; put the newer one back, or \
             stop every node and delete {} to go on without them",
            self.file.display()
        ))
    }
}
