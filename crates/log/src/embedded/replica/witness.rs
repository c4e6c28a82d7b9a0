//! Evidence, from outside the disk, that a replica has forgotten nothing.
//!
//! A disk that went back in time looks like one that only crashed. So before a replica acknowledges a
//! vote, an entry or a seat, it notes it in the machine's memory. A disk as new as that note needs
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
    promises: Promises,
    /// The sum of the seats' generations.
    generations: u64,
}

/// Where the note of the replica in `folder` is kept.
pub fn witness_path(folder: &Path) -> PathBuf {
    let folder = folder.canonicalize().unwrap_or_else(|_| folder.to_owned());
    let hash = xxhash_rust::xxh3::xxh3_64(folder.as_os_str().as_encoded_bytes());
    format!("/dev/shm/epochwright-log-{hash:016x}").into()
}

impl Witness {
    pub(super) fn new(folder: &Path, nonce: u64) -> Witness {
        Witness {
            path: witness_path(folder),
            nonce,
            file: None,
            promises: (None, None),
            generations: 0,
        }
    }

    /// Whether a disk with these promises has all that it ever made. Only then do the notes go on.
    pub(super) fn confirms(&mut self, disk: Promises) -> bool {
        let note = fs::read(&self.path).ok().and_then(|note| frame::decode(&mut note.into()));
        let note = note.filter(|note| note.offset == self.nonce);
        let noted = note.and_then(|note| postcard::from_bytes::<(Promises, u64)>(&note.bytes).ok());
        let is_whole = noted.is_some_and(|(noted, _)| has_kept(disk, noted));
        self.generations = noted.map_or(0, |(_, generations)| generations);
        if is_whole {
            self.begin(disk)
        } else {
            self.resign()
        }
        is_whole
    }

    /// Begins to take notes, for a replica that is known to lack nothing. An earlier note stays until the
    /// first one replaces it, since a replica that is killed without one waits for both peers.
    pub(super) fn begin(&mut self, promises: Promises) {
        let draft = self.path.with_extension("draft");
        fs::remove_file(&draft).ok();
        self.file = File::options().write(true).create_new(true).mode(0o600).open(&draft).ok();
        self.note(promises);
        if self.file.is_none() || fs::rename(&draft, &self.path).is_err() {
            fs::remove_file(&draft).ok();
            self.resign();
        }
    }

    /// Returns false, and takes no more notes, if the disk has forgotten who holds a seat.
    pub(super) fn note_seats(&mut self, generations: u64) -> bool {
        let has_kept = generations >= std::mem::replace(&mut self.generations, generations);
        if has_kept {
            self.note(self.promises)
        } else {
            self.resign()
        }
        has_kept
    }

    pub(super) fn note(&mut self, promises: Promises) {
        self.promises = promises;
        let Some(file) = &self.file else { return };
        let mut note = Vec::new();
        let noted =
            postcard::to_stdvec(&(promises, self.generations)).expect("they are only numbers");
        frame::encode(self.nonce, &noted, &mut note);
        if file.write_all_at(&note, 0).is_err() {
            self.resign();
        }
    }

    pub(super) fn resign(&mut self) {
        self.file = None;
        fs::remove_file(&self.path).ok();
    }
}

#[test]
fn a_replica_that_starts_has_its_note_at_every_moment() {
    let dir = tempfile::tempdir().unwrap();
    let (witness, path) = (|| Witness::new(dir.path(), 1), witness_path(dir.path()));
    witness().begin((None, None));
    // Without shared memory there are no notes.
    let note = fs::read(&path).ok();
    let was_always_there = std::thread::scope(|scope| {
        let starts = scope.spawn(|| (0..2000).for_each(|_| _ = witness().confirms((None, None))));
        let mut looks = (0..).take_while(|_| !starts.is_finished());
        looks.all(|_: u64| fs::read(&path).ok() == note)
    });
    witness().resign();
    assert!(was_always_there);
}
