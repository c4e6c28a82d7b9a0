//! The log's folder: its lock, its identity, and small files that change atomically.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use bytes::Bytes;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::log_path::LogPath;
use super::stream_files::StreamFiles;
use super::{frame, upgrade};
use crate::{LogError, Stream};

/// The format of every file in the folder. It is stored in a file of its own, whose layout never
/// changes.
const FORMAT: u8 = 2;

/// It differs only in that its files are not bound to the file `nonce`. Such a log is upgraded.
const UNBOUND_FORMAT: u8 = 1;

/// That of a log during its upgrade, so that an earlier build does not take it for a damaged one.
const HALF_BOUND_FORMAT: u8 = 101;

/// That of a replica. Its files are the same, but its newest records are in one more stream, the
/// journal, so no build may serve it as a lone log.
const REPLICA_FORMAT: u8 = 3;

/// That of a replica whose journal may have an append to several shards, which commit b852ea0f would take for damage.
/// A folder gets it only with the first such entry, since that build may yet have to recover from its own crash.
const SEVERAL_SHARDS_FORMAT: u8 = 4;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    Lone,
    Replica,
}

/// The values that are fixed when a log is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Identity {
    /// Distinguishes this log from any other that has used the same address.
    pub(super) nonce: u64,
    pub(super) shards: u16,
}

/// A log's folder, locked for as long as this value lives.
pub(super) struct Folder {
    path: LogPath,
    /// That of a replica's folder is not the log's, on which the replicas agree.
    pub(super) identity: Identity,
    _lock: Lock,
}

impl Folder {
    /// Opens the log in `path`, or creates one with `shards` shards.
    pub(super) fn open(path: &Path, shards: u16, kind: Kind) -> io::Result<Folder> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let _lock = Lock::take(path)?;
        let path = LogPath::root(path);
        let identity_path = path.child("identity");
        // The identity is written last, so a creation that was interrupted is simply done again.
        let is_new = !identity_path.try_exists()?;
        let format_path = path.child("format");
        let newest = if kind == Kind::Lone { FORMAT } else { REPLICA_FORMAT };
        let format = if is_new { load_or_save(&format_path, newest) } else { load(&format_path) }?;
        check_format(format, kind).map_err(|it| io::Error::new(ErrorKind::Unsupported, it))?;
        let nonce_path = path.child("nonce");
        if is_new {
            let path = match format {
                FORMAT | REPLICA_FORMAT => path.of_log(load_or_save(&nonce_path, rand::random())?),
                _ => path.clone(),
            };
            for stream in Stream::all(shards) {
                StreamFiles::create(&path.child(&stream.to_string()))?;
            }
            sync_parent(&identity_path)?;
            sync_parent(&path.canonicalize()?)?;
            save(&identity_path, &Identity { nonce: rand::random(), shards })?;
        } else {
            // The last server may have died before it had synced the identity's name.
            sync_parent(&identity_path)?;
        }
        if format != newest && kind == Kind::Lone {
            upgrade_format(&path, format)?;
        }
        Ok(Folder { path: path.of_log(load(&nonce_path)?), identity: load(&identity_path)?, _lock })
    }

    /// Makes builds refuse this replica that cannot read an append to several shards. It takes no space.
    pub(super) fn allow_several_shards(&self) -> io::Result<()> {
        overwrite(&LogPath::root(self.root()).child("format"), &SEVERAL_SHARDS_FORMAT)
    }

    pub(super) fn recover(&self, stream: Stream) -> io::Result<StreamFiles> {
        StreamFiles::recover(self.path.child(&stream.to_string()))
    }

    pub(super) fn root(&self) -> &Path {
        &self.path
    }

    pub(super) fn file(&self, name: &str) -> LogPath {
        self.path.child(name)
    }

    /// It has a note of each topic's end.
    pub(super) fn topic_ends(&self) -> LogPath {
        self.path.child("topic-ends")
    }

    /// It has a folder for each topic.
    pub(super) fn topics(&self) -> LogPath {
        self.path.child("topics")
    }
}

fn check_format(format: u8, kind: Kind) -> Result<(), String> {
    let found = match format {
        UNBOUND_FORMAT | HALF_BOUND_FORMAT | FORMAT => Kind::Lone,
        REPLICA_FORMAT | SEVERAL_SHARDS_FORMAT => Kind::Replica,
        _ => {
            return Err(format!(
                "it has format {format}, and this version reads up to format {SEVERAL_SHARDS_FORMAT}"
            ));
        }
    };
    match (found, kind) {
        (Kind::Replica, Kind::Lone) => Err("it is one of three replicas; add --replicas".into()),
        (Kind::Lone, Kind::Replica) => {
            Err("it is a log without replicas; leave out --replicas, or choose an empty folder"
                .into())
        }
        _ => Ok(()),
    }
}

/// Takes a log from format 1 to the present one.
fn upgrade_format(root: &LogPath, format: u8) -> io::Result<()> {
    let Identity { nonce, shards } = load(&root.child("identity"))?;
    let streams = Vec::from_iter(Stream::all(shards).map(|it| root.child(&it.to_string())));
    if format == UNBOUND_FORMAT {
        // Damage is reported first, while a copy of the damaged file would still be accepted.
        streams.iter().try_for_each(|stream| StreamFiles::recover(stream.clone()).map(drop))?;
    }
    save(&root.child("format"), &HALF_BOUND_FORMAT)?;
    // All copies of one log get the same nonce.
    save(&root.child("nonce"), &nonce)?;
    for path in streams.into_iter().chain([root.child("topics")]) {
        upgrade::bind(&path, nonce)?;
    }
    save(&root.child("format"), &FORMAT)
}

pub(super) struct Lock(File);

impl Lock {
    /// Waits for the threads of this process that still hold the folder.
    pub(super) fn await_release(path: &Path) -> io::Result<Lock> {
        let file = File::open(path)?;
        file.lock().map(|()| Lock(file))
    }

    fn take(path: &Path) -> io::Result<Lock> {
        let file = File::open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another log server is using this folder"),
            TryLockError::Error(error) => error,
        })?;
        Ok(Lock(file))
    }
}

impl Drop for Lock {
    /// Unlock explicitly: a child process that another thread is starting shares the file until its
    /// exec.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Replaces the file at `path`, atomically and durably.
pub(super) fn save(path: &LogPath, value: &impl Serialize) -> io::Result<()> {
    save_draft(path, value)?;
    adopt_draft(path)
}

/// The first half of [`save`]. It leaves the file at `path` as it is, even if it fails.
pub(super) fn save_draft(path: &LogPath, value: &impl Serialize) -> io::Result<()> {
    let mut file = File::create(path.with_extension("draft"))?;
    file.write_all(&encode(path, value)?)?;
    file.sync_all()
}

/// Like [`save`], for a file that exists. If it fits in a sector, it takes one sync, and no new space.
pub(super) fn overwrite(path: &LogPath, value: &impl Serialize) -> io::Result<()> {
    const SECTOR_BYTES: usize = 512;
    let contents = encode(path, value)?;
    if contents.len() > SECTOR_BYTES {
        return save(path, value);
    }
    let file = File::options().write(true).open(path)?;
    // A write that lengthens the file could reach the disk without the new length.
    if file.metadata()?.len() < SECTOR_BYTES as u64 {
        file.set_len(SECTOR_BYTES as u64).and_then(|()| file.sync_all())?;
    }
    file.write_all_at(&contents, 0)?;
    file.sync_data()
}

/// Writes in place, without a sync. After a power cut the file may be older, or fail its checksum.
pub(super) fn jot(path: &LogPath, value: &impl Serialize) -> io::Result<()> {
    let mut file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all(&encode(path, value)?)
}

fn encode(path: &LogPath, value: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut contents = Vec::new();
    frame::encode(0, &postcard::to_stdvec(value).map_err(io::Error::other)?, &mut contents);
    path.toggle_binding(&mut contents);
    Ok(contents)
}

/// The second half. If it fails, a restart may find either the old file or the new one.
pub(super) fn adopt_draft(path: &LogPath) -> io::Result<()> {
    fs::rename(path.with_extension("draft"), path)?;
    sync_parent(path)
}

pub(super) fn load<T: DeserializeOwned>(path: &LogPath) -> io::Result<T> {
    let mut contents = fs::read(path).map_err(|error| read_failure(path, error))?;
    path.toggle_binding(&mut contents);
    frame::decode(&mut Bytes::from(contents))
        .and_then(|record| postcard::from_bytes(&record.bytes).ok())
        .ok_or_else(|| damage(path, "its checksum is wrong, or is that of another file or log"))
}

/// Has the next read of this file come from the disk, which the page cache would hide.
pub(super) fn uncache(path: &Path) {
    if let Ok(file) = File::open(path) {
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED).ok();
    }
}

pub(super) fn load_or_save<T: Serialize + DeserializeOwned>(
    path: &LogPath,
    value: T,
) -> io::Result<T> {
    if path.try_exists()? { load(path) } else { save(path, &value).map(|()| value) }
}

/// Makes the name `path` durable, which syncing the file itself does not.
pub(super) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
}

pub(super) fn to_log_error(error: io::Error) -> LogError {
    match error.kind() {
        ErrorKind::InvalidData => LogError::Corrupt(error.to_string()),
        _ => LogError::unavailable(error),
    }
}

/// A failed read is damage only if it says something about the file, and not about this process.
pub(super) fn read_failure(path: &Path, error: io::Error) -> io::Error {
    use Errno::{EBADMSG, EIO, EISDIR, ENOENT, ENOTDIR, EUCLEAN};
    match error.raw_os_error().map(Errno::from_raw) {
        Some(ENOENT | EISDIR | ENOTDIR | EIO | EBADMSG | EUCLEAN) => damage(path, error),
        None if error.kind() == ErrorKind::UnexpectedEof => damage(path, error),
        _ if may_pass(&error) => error,
        _ => io::Error::new(error.kind(), format!("cannot read {}: {error}", path.display())),
    }
}

/// Whether the disk is full or failing, or the process lacks memory or file descriptors.
pub(super) fn may_pass(error: &io::Error) -> bool {
    use Errno::{EAGAIN, EDQUOT, EIO, EMFILE, ENFILE, ENOMEM, ENOSPC};
    let errno = error.raw_os_error().map(Errno::from_raw);
    matches!(errno, Some(ENOSPC | EDQUOT | EIO | EMFILE | ENFILE | ENOMEM | EAGAIN))
}

pub(super) fn damage(path: &Path, what: impl std::fmt::Display) -> io::Error {
    let path = path.display();
    let message = format!("{path} is damaged: {what}. Restore it from a copy; it was not changed");
    io::Error::new(ErrorKind::InvalidData, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_opened_for_now_is_not_damaged() {
        let dir = tempfile::tempdir().unwrap();
        let file = LogPath::root(dir.path()).child("vote");
        let is_damage = || load::<u8>(&file).unwrap_err().kind() == ErrorKind::InvalidData;
        assert!(is_damage());
        std::os::unix::fs::symlink(&file, &file).unwrap();
        assert!(!is_damage());
        assert!(may_pass(&read_failure(&file, Errno::EMFILE.into())));
    }
}
