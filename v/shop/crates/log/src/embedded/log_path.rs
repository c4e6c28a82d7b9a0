//! Binds each file to its log, and to its name in the log's folder.
//!
//! All files are made of the same frames, so one that is copied over another would pass for it, and
//! a stream would silently lose its records. So the checksum of a file's first frame is combined
//! with a checksum of the file's name, such as `shard-0/extent`, and with the log's nonce, since
//! every log has the same names. The folder as a whole can be moved.

use std::ops::Deref;
use std::path::{Path, PathBuf};

/// A file or folder of the log.
#[derive(Clone)]
pub(super) struct LogPath {
    path: PathBuf,
    /// The part of the path that is inside the log's folder.
    name: PathBuf,
    /// Zero for the files that are read before the nonce is known.
    nonce: u32,
}

impl LogPath {
    pub(super) fn root(path: &Path) -> LogPath {
        LogPath { path: path.to_owned(), name: PathBuf::new(), nonce: 0 }
    }

    /// The same path in the log with this nonce.
    pub(super) fn of_log(&self, nonce: u64) -> LogPath {
        LogPath { nonce: nonce as u32, ..self.clone() }
    }

    pub(super) fn child(&self, name: &str) -> LogPath {
        LogPath { path: self.path.join(name), name: self.name.join(name), nonce: self.nonce }
    }

    /// Binds the first frame of `contents` to this name, or undoes that if it was bound.
    pub(super) fn toggle_binding(&self, contents: &mut [u8]) {
        let name = crc_fast::crc32_iso_hdlc(self.name.as_os_str().as_encoded_bytes());
        let mask = (name ^ self.nonce).to_be_bytes();
        contents.iter_mut().zip(mask).for_each(|(checksum, mask)| *checksum ^= mask);
    }
}

impl Deref for LogPath {
    type Target = Path;

    fn deref(&self) -> &Path {
        &self.path
    }
}

impl AsRef<Path> for LogPath {
    fn as_ref(&self) -> &Path {
        &self.path
    }
}
