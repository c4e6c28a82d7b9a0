//! The file that holds the rows for which a worker's memory has no room.
//!
//! It has no name, so the kernel removes it when the process ends in any way, and no later process can find it.
//! It is never synced. The kernel's cache writes it behind the engine's back and fetches a batch of blocks
//! side by side, so it needs no threads.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_engine::{BLOCK_BYTES, Device, Disk};
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};

use super::guard::CallGuard;

/// The file does not grow into this last fraction of its file system. A log may need it, and Kubernetes
/// evicts pods at a tenth.
const RESERVE_DIVISOR: u64 = 8;

struct RowFile {
    file: File,
    length: AtomicU64,
    guard: Arc<CallGuard>,
}

/// Without a disk, all rows stay in memory.
pub(super) fn open(folder: &Path, guard: Arc<CallGuard>) -> Option<Arc<Disk>> {
    let file = create(folder).inspect_err(|error| {
        tracing::warn!(%error, "--data-dir cannot hold rows, so all of them must fit in memory");
    });
    Some(Disk::new(RowFile { file: file.ok()?, length: 0.into(), guard }))
}

fn create(folder: &Path) -> io::Result<File> {
    std::fs::create_dir_all(folder)?;
    let file = tempfile::tempfile_in(folder)?;
    if fstatfs(&file)?.filesystem_type() == TMPFS_MAGIC {
        return Err(io::Error::other("it is in memory itself"));
    }
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    Ok(file)
}

fn offset(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

impl RowFile {
    fn may_grow(&self) -> bool {
        fstatfs(&self.file).is_ok_and(|it| it.blocks_available() > it.blocks() / RESERVE_DIVISOR)
    }
}

impl Device for RowFile {
    fn write(&self, first: u32, bytes: &[u8]) -> bool {
        let end = offset(first) + bytes.len() as u64;
        let is_written = (end <= self.length.load(Relaxed) || self.may_grow())
            && self.file.write_all_at(bytes, offset(first)).is_ok();
        if is_written && self.length.fetch_max(end, Relaxed) == 0 {
            tracing::info!(
                "rows have outgrown the memory, so some now go to the disk of --data-dir"
            );
        }
        is_written
    }

    fn prefetch(&self, block: u32) {
        let (start, length) = (offset(block) as i64, BLOCK_BYTES as i64);
        _ = posix_fadvise(&self.file, start, length, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }

    fn read(&self, first: u32, bytes: &mut [u8]) -> bool {
        let read = self.file.read_exact_at(bytes, offset(first));
        read.inspect_err(|error| tracing::warn!(%error, "cannot read rows from --data-dir")).is_ok()
    }

    fn give_up(&self, block: u32) -> ! {
        tracing::error!(
            block,
            "the disk of --data-dir has lost or damaged some rows, so this worker restarts and takes \
             them from other copies"
        );
        self.guard.restart_without_blame()
    }
}
