//! Noticing that the log's folder was replaced by an older copy.
//!
//! There is no second replica to ask, but the clients remember. Each says how far it has seen every
//! stream whenever it connects. If that is beyond the end, the log has lost records and is about to
//! put others at their offsets, so from then on it serves nobody.
//!
//! Left out: a copy that is put back while no client is running. That is a restore from a backup.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::folder::save;
use crate::{LogError, Offset, Stream};

pub(super) type Ends = BTreeMap<Stream, Offset>;

/// How far a client knows each stream to reach.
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

/// Kept in a file, because the clients that knew better stop, and are replaced by ones that do not.
pub(super) struct StaleCopyAlarm {
    file: PathBuf,
    pub(super) raised: CancellationToken,
}

impl StaleCopyAlarm {
    pub(super) fn open(dir: &Path) -> io::Result<StaleCopyAlarm> {
        let alarm =
            StaleCopyAlarm { file: dir.join("rolled-back"), raised: CancellationToken::new() };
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
