//! Evidence, from outside the disk, that a replica has forgotten nothing.
//!
//! A disk that went back in time looks like one that only crashed. So before a replica acknowledges a
//! vote or an entry, it notes it in the machine's memory. A disk that is as new as that note needs
//! no [guard](super::guard), and two such replicas go on while the third is away. After a reboot, in
//! a copied folder, or without `/dev/shm`, there is no note, and the replica asks both peers.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::guard::{Promises, has_kept};
use crate::embedded::frame;

pub(super) struct Witness {
    path: PathBuf,
    /// Tells this folder from others that have had its path.
    nonce: u64,
    file: Option<File>,
}

/// Where the note of the replica in `folder` is kept.
pub fn witness_path(folder: &Path) -> PathBuf {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.to_owned());
    let hash = xxhash_rust::xxh3::xxh3_64(folder.as_os_str().as_encoded_bytes());
    format!("/dev/shm/epochwright-log-{hash:016x}").into()
}

impl Witness {
    pub(super) fn new(folder: &Path, nonce: u64) -> Witness {
        Witness { path: witness_path(folder), nonce, file: None }
    }

    /// Whether a disk with these promises has all that it ever made. Only then do the notes go on.
    pub(super) fn confirms(&mut self, disk: Promises) -> bool {
        let note = fs::read(&self.path).ok().and_then(|note| frame::decode(&mut note.into()));
        let note = note.filter(|note| note.offset == self.nonce);
        let noted = note.and_then(|note| postcard::from_bytes::<Promises>(&note.bytes).ok());
        let is_whole = noted.is_some_and(|noted| has_kept(disk, noted));
        if is_whole {
            self.begin(disk)
        } else {
            self.resign()
        }
        is_whole
    }

    /// Begins to take notes, for a replica that is known to lack nothing.
    pub(super) fn begin(&mut self, promises: Promises) {
        self.resign();
        self.file = File::options().write(true).create_new(true).mode(0o600).open(&self.path).ok();
        self.note(promises);
    }

    pub(super) fn note(&mut self, promises: Promises) {
        let Some(file) = &self.file else { return };
        let mut note = Vec::new();
        let promises = postcard::to_stdvec(&promises).expect("they are only numbers");
        frame::encode(self.nonce, &promises, &mut note);
        if file.write_all_at(&note, 0).is_err() {
            self.resign();
        }
    }

    fn resign(&mut self) {
        self.file = None;
        fs::remove_file(&self.path).ok();
    }
}
