//! The log's folder: its lock, its identity, and small files that change atomically.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::frame;
use super::stream_files::StreamFiles;
use crate::Stream;

/// What is fixed when a log is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    /// Tells this log from any other that has had its address.
    nonce: u64,
    pub(super) shards: u16,
}

/// A log's folder, locked for as long as this value lives.
pub(super) struct Folder {
    path: PathBuf,
    pub(super) identity: Identity,
    _lock: File,
}

impl Folder {
    /// Opens the log in `path`, or creates one with `shards` shards.
    pub(super) fn open(path: &Path, shards: u16) -> io::Result<Folder> {
        fs::create_dir_all(path)?;
        let lock = File::open(path)?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another log server is using this folder"),
            TryLockError::Error(error) => error,
        })?;
        let identity_path = path.join("identity");
        // The identity is written last, so a creation that was interrupted is simply done again.
        if !identity_path.try_exists()? {
            for stream in Stream::all(shards) {
                StreamFiles::create(&path.join(stream.to_string()))?;
            }
            sync_parent(&path.canonicalize()?)?;
            sync_parent(&identity_path)?;
            save(&identity_path, &Identity { nonce: rand::random(), shards })?;
        }
        Ok(Folder { path: path.to_owned(), identity: load(&identity_path)?, _lock: lock })
    }

    pub(super) fn recover(&self, stream: Stream) -> io::Result<StreamFiles> {
        StreamFiles::recover(self.path.join(stream.to_string()))
    }
}

/// Replaces the file at `path`, atomically and durably.
pub(super) fn save(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut contents = Vec::new();
    frame::encode(0, &postcard::to_stdvec(value).map_err(io::Error::other)?, &mut contents);
    let draft = path.with_extension("draft");
    let mut file = File::create(&draft)?;
    file.write_all(&contents)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    sync_parent(path)
}

pub(super) fn load<T: DeserializeOwned>(path: &Path) -> io::Result<T> {
    let mut contents = Bytes::from(fs::read(path).map_err(|error| damage(path, error))?);
    frame::decode(&mut contents)
        .and_then(|record| postcard::from_bytes(&record.bytes).ok())
        .ok_or_else(|| damage(path, "its checksum is wrong"))
}

/// Makes the name `path` durable, which syncing the file itself does not.
pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

pub(super) fn damage(path: &Path, what: impl std::fmt::Display) -> io::Error {
    let path = path.display();
    let message = format!("{path} is damaged: {what}. Restore it from a copy; it was not changed");
    io::Error::new(ErrorKind::InvalidData, message)
}
