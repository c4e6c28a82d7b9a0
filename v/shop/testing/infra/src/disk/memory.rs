//! A folder in memory for each node's notes about its disk, which a rollback of that disk cannot take back.
//!
//! The notes only have to last for one boot, because after a reboot a disk needs both peers anyway.

use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::libc::geteuid;
use xxhash_rust::xxh3::xxh3_64;

/// The notes are in the first of these that can be used. `TMPDIR` may differ between two starts.
const PLACES: [&str; 2] = ["/dev/shm", "/tmp"];

/// A link to the node's own folder.
const NODE: &str = "node";

/// How long unchanged notes are kept once that folder is gone. It may only be hidden from this process.
const KEEP_FOR: Duration = Duration::from_secs(3600);

/// The folder for the notes of the node in `dir`. Making a new one removes those that are abandoned.
pub(crate) fn folder(dir: &Path) -> io::Result<PathBuf> {
    // Nodes in different mount namespaces may have the same path.
    let (all, dir, inode) = (private_folder()?, dir.canonicalize()?, dir.metadata()?);
    let name = format!("{} {} {}", dir.display(), inode.dev(), inode.ino());
    let folder = all.join(format!("{:016x}", xxh3_64(name.as_bytes())));
    match fs::create_dir(&folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(folder),
        made => made.and_then(|()| symlink(dir, folder.join(NODE)))?,
    }
    for other in fs::read_dir(all)?.flatten().map(|entry| entry.path()) {
        if is_abandoned(&other).unwrap_or(false) {
            let _ = fs::remove_dir_all(other);
        }
    }
    Ok(folder)
}

#[allow(unsafe_code)]
fn private_folder() -> io::Result<PathBuf> {
    // SAFETY: it takes no argument, and cannot fail.
    let user = unsafe { geteuid() };
    let is_private = |folder: &PathBuf| {
        let _ = DirBuilder::new().mode(0o700).create(folder);
        let found = folder.symlink_metadata();
        found.is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o077 == 0)
    };
    let folders = PLACES.map(|place| Path::new(place).join(format!("epochwright-replicas-{user}")));
    folders.into_iter().find(is_private).ok_or(io::Error::other("cannot write to /dev/shm"))
}

fn is_abandoned(folder: &Path) -> io::Result<bool> {
    let is_old = |it: &fs::Metadata| {
        it.modified().is_ok_and(|time| time.elapsed().is_ok_and(|age| age > KEEP_FOR))
    };
    Ok(is_old(&folder.metadata()?)
        && !folder.join(NODE).try_exists()?
        && fs::read_dir(folder)?.flatten().flat_map(|note| note.metadata()).all(|it| is_old(&it)))
}
