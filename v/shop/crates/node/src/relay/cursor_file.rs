//! The file in which a webhook, a forwarder or a feeder keeps its place.

use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};

pub(crate) struct CursorFile {
    path: PathBuf,
    /// Two processes with one file would post each event twice, and out of order.
    _lock: File,
}

impl CursorFile {
    pub(crate) fn lock(path: &Path) -> anyhow::Result<Self> {
        let unusable = || format!("cannot keep a cursor in {}", path.display());
        let lock = File::create(path.with_added_extension("lock")).with_context(unusable)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => {
                bail!("another webhook, forwarder or feeder is using {}", path.display())
            }
            locked => locked.with_context(unusable)?,
        }
        Ok(Self { path: path.into(), _lock: lock })
    }

    pub(crate) fn load(&self) -> anyhow::Result<Option<String>> {
        match epochwright_disk::read_text(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            text => {
                let text = text.with_context(|| format!("cannot read {}", self.path.display()))?;
                Ok(Some(text.trim().into()))
            }
        }
    }

    /// This call blocks.
    pub(crate) fn save(&self, cursor: &str) -> anyhow::Result<()> {
        epochwright_disk::replace(
            &self.path,
            format!("{cursor}\n").as_bytes(),
            epochwright_disk::PUBLIC,
        )
        .with_context(|| format!("cannot save the cursor in {}", self.path.display()))
    }
}
