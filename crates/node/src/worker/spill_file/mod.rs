//! The file that holds what a worker's memory has no room for.
//!
//! It has no name, so the kernel removes it when the process ends in any way, and it is never synced. Each write is
//! [encrypted](cipher) with a key of its own, which only memory has. So the disk never holds anything that a purge
//! would have to remove.
//!
//! One thread [writes](queue). Reads need none: the kernel's cache fetches a batch of blocks side by side, and tells a
//! reader that will not wait whether a block has come.

mod cipher;
mod delay;
mod queue;

use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_engine::{BLOCK_BYTES, Device, Disk, DiskError, Urgency, WriteKey};
use nix::fcntl::{FallocateFlags, PosixFadviseAdvice, fallocate, posix_fadvise};
use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use self::delay::Delay;
use self::queue::WriteQueue;
use super::guard::CallGuard;

/// Rows do not make the file grow into this last fraction of its file system. A log may need it, and Kubernetes
/// evicts pods at a tenth.
const RESERVE_DIVISOR: u64 = 8;
/// While less than this fraction is free, optional writes end, and give their space back.
const OPTIONAL_DIVISOR: u64 = 2;
/// How often a reader looks for a block while it waits. An SSD takes about this long.
const POLL_GAP: Duration = Duration::from_micros(50);
/// A worker that restarts for its disk tells the next process in this variable how often that has happened.
const LOSSES: &str = "EPOCHWRIGHT_DISK_LOSSES";
/// After so many it does without the disk, or it might restart for ever.
const MAX_LOSSES: u32 = 3;
/// A disk that has worked for this long has its earlier losses forgiven.
const PROBATION: Duration = Duration::from_secs(3600);

struct SpillFile {
    file: Arc<File>,
    /// Writes below this need no new space.
    length: AtomicU64,
    is_space_short: AtomicBool,
    has_holes: AtomicBool,
    queue: Arc<WriteQueue>,
    delay: Option<Delay>,
    /// Ends the process.
    on_loss: Box<dyn Fn() + Send + Sync>,
}

/// Without a disk, all rows stay in memory.
pub(super) fn open(
    folder: &Path,
    delay: Option<Duration>,
    guard: Arc<CallGuard>,
) -> Option<Arc<Disk>> {
    let losses = std::env::var(LOSSES).ok().and_then(|it| it.parse().ok()).unwrap_or(0);
    let opened = Instant::now();
    let on_loss = move || {
        let losses: u32 = if opened.elapsed() < PROBATION { losses + 1 } else { 1 };
        guard.restart_without_blame(&[(LOSSES, &losses.to_string())])
    };
    let file = match losses < MAX_LOSSES {
        true => SpillFile::create(folder, delay, Box::new(on_loss)),
        false => Err(io::Error::other("it keeps losing them")),
    };
    let file = file.inspect_err(|error| {
        tracing::warn!(%error, "--data-dir cannot hold rows, so all of them must fit in memory");
    });
    file.ok().map(Disk::new)
}

fn offset(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

impl SpillFile {
    fn create(
        folder: &Path,
        delay: Option<Duration>,
        on_loss: Box<dyn Fn() + Send + Sync>,
    ) -> io::Result<Self> {
        std::fs::create_dir_all(folder)?;
        let file = Arc::new(tempfile::tempfile_in(folder)?);
        if fstatfs(&file)?.filesystem_type() == TMPFS_MAGIC {
            return Err(io::Error::other("it is in memory itself"));
        }
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
        let written = Arc::clone(&file);
        let queue = WriteQueue::start(move |key, Range { start: first, end }, bytes| {
            if bytes.is_empty() {
                let hole =
                    FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
                _ = fallocate(&written, hole, offset(first) as i64, offset(end - first) as i64);
                return Ok(());
            }
            // The kernel would read the rest of a block first.
            let mut blocks = vec![0; bytes.len().next_multiple_of(BLOCK_BYTES)];
            blocks[..bytes.len()].copy_from_slice(bytes);
            cipher::apply(key, first, &mut blocks);
            written.write_all_at(&blocks, offset(first))
        })?;
        let (length, is_space_short, has_holes) = Default::default();
        Ok(Self {
            file,
            length,
            is_space_short,
            has_holes,
            queue,
            delay: delay.map(Delay::new),
            on_loss,
        })
    }

    /// Whether more than this fraction of the file system is free, as `df` counts it.
    fn has_free(&self, divisor: u64) -> bool {
        fstatfs(&self.file).is_ok_and(|it| {
            let (used, free) = (it.blocks() - it.blocks_free(), it.blocks_available());
            free > (used + free) / divisor
        })
    }

    /// Returns false if the kernel's cache lacks some of the bytes. The kernel then fetches those.
    fn read_cached(&self, first: u32, bytes: &mut [u8]) -> io::Result<bool> {
        if self.delay.as_ref().is_some_and(|delay| !delay.left(first).is_zero()) {
            return Ok(false);
        }
        let buffers = &mut [IoSliceMut::new(bytes)];
        match preadv2(&self.file, buffers, offset(first), ReadWriteFlags::NOWAIT) {
            Ok(read) if read == bytes.len() => Ok(true),
            Err(Errno::AGAIN) => Ok(false),
            Ok(_) if self.file.metadata()?.len() >= offset(first) + bytes.len() as u64 => Ok(false),
            // Some file systems cannot tell. Any other error will come again.
            _ => self.read_waiting(first, bytes),
        }
    }

    fn read_waiting(&self, first: u32, bytes: &mut [u8]) -> io::Result<bool> {
        self.delay.iter().for_each(|delay| std::thread::sleep(delay.left(first)));
        self.file.read_exact_at(bytes, offset(first)).map(|()| true)
    }

    fn read_within(
        &self,
        first: u32,
        bytes: &mut [u8],
        patience: &mut Duration,
    ) -> io::Result<bool> {
        while !self.read_cached(first, bytes)? {
            if patience.is_zero() {
                return Ok(false);
            }
            let began = Instant::now();
            std::thread::sleep(POLL_GAP);
            *patience = patience.saturating_sub(began.elapsed());
        }
        Ok(true)
    }
}

impl Device for SpillFile {
    fn is_ready(&self, urgency: Urgency) -> Result<(), DiskError> {
        if urgency == Urgency::Optional {
            let is_short = !self.has_free(OPTIONAL_DIVISOR);
            self.is_space_short.store(is_short, Relaxed);
            if is_short {
                return Err(DiskError::Failed);
            }
        }
        self.queue.is_ready(urgency)
    }

    fn write(&self, first: u32, bytes: Bytes) -> Result<WriteKey, DiskError> {
        let end = offset(first) + bytes.len() as u64;
        let may_grow = end > self.length.load(Relaxed) || self.has_holes.load(Relaxed);
        if may_grow && !self.has_free(RESERVE_DIVISOR) {
            return Err(DiskError::Failed);
        }
        if self.length.fetch_max(end, Relaxed) == 0 {
            tracing::info!("the state has outgrown the memory, so some now goes to --data-dir");
        }
        let key = rand::random();
        self.queue.push(key, first..first + bytes.len().div_ceil(BLOCK_BYTES) as u32, bytes);
        Ok(key)
    }

    fn forget(&self, key: &WriteKey, blocks: Range<u32>) {
        self.queue.remove(key);
        if self.is_space_short.load(Relaxed) {
            self.has_holes.store(true, Relaxed);
            self.queue.push(rand::random(), blocks, Bytes::new());
        }
    }

    fn prefetch(&self, blocks: Range<u32>) {
        self.delay.iter().for_each(|delay| _ = delay.left(blocks.start));
        let (start, length) = (offset(blocks.start) as i64, (blocks.len() * BLOCK_BYTES) as i64);
        _ = posix_fadvise(&self.file, start, length, PosixFadviseAdvice::POSIX_FADV_WILLNEED);
    }

    fn read(
        &self,
        key: &WriteKey,
        first: u32,
        bytes: &mut [u8],
        patience: Option<&mut Duration>,
    ) -> Result<(), DiskError> {
        if let Some((Range { start, .. }, unwritten)) = self.queue.get(key) {
            bytes.copy_from_slice(&unwritten[offset(first - start) as usize..][..bytes.len()]);
            return Ok(());
        }
        let read = match patience {
            Some(patience) => self.read_within(first, bytes, patience),
            None => self.read_waiting(first, bytes),
        };
        let read = read.inspect_err(|error| tracing::warn!(%error, "cannot read from --data-dir"));
        if !read.map_err(|_| DiskError::Failed)? {
            return Err(DiskError::Busy);
        }
        cipher::apply(key, first, bytes);
        Ok(())
    }

    fn give_up(&self, block: u32) -> ! {
        tracing::error!(
            block,
            "the disk of --data-dir has lost or damaged some rows, so this worker restarts and takes \
             them from other copies"
        );
        (self.on_loss)();
        unreachable!("the process has ended")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Beside the test's program, since the usual folder may be in memory.
    fn create(delay: Option<Duration>) -> SpillFile {
        let program = std::env::current_exe().unwrap();
        let file = SpillFile::create(program.parent().unwrap(), delay, Box::new(|| ())).unwrap();
        // However full this machine's disk is.
        file.length.store(u64::MAX, Relaxed);
        file
    }

    fn write(file: &SpillFile, first: u32, bytes: &[u8]) -> WriteKey {
        let key = file.write(first, Bytes::copy_from_slice(bytes)).unwrap();
        while file.queue.get(&key).is_some() {
            std::thread::sleep(POLL_GAP);
        }
        key
    }

    #[test]
    fn the_file_shows_nothing_without_the_key_of_its_write() {
        let (file, text) = (create(None), b"12 Mill Lane".repeat(1000));
        let keys = [1, 4].map(|first| write(&file, first, &text));
        let mut stored = vec![0; 7 * BLOCK_BYTES];
        file.file.read_exact_at(&mut stored, 0).unwrap();
        assert!(!stored.windows(9).any(|it| it == b"Mill Lane"));
        let mut read = vec![0; text.len() - BLOCK_BYTES];
        for (key, is_its_own) in keys.iter().zip([true, false]) {
            file.read(key, 2, &mut read, None).unwrap();
            assert_eq!(read == text[BLOCK_BYTES..], is_its_own);
        }
    }

    #[test]
    fn a_slow_block_is_late_and_a_missing_one_is_a_failure() {
        let (mut read, mut patience) = ([0; BLOCK_BYTES], POLL_GAP);
        let slow = create(Some(PROBATION));
        let key = write(&slow, 0, &[7; BLOCK_BYTES]);
        assert_eq!(slow.read(&key, 0, &mut read, Some(&mut patience)), Err(DiskError::Busy));
        assert!(patience.is_zero());

        let cut = create(None);
        let key = write(&cut, 0, &[7; BLOCK_BYTES]);
        cut.file.set_len(100).unwrap();
        patience = PROBATION;
        assert_eq!(cut.read(&key, 0, &mut read, Some(&mut patience)), Err(DiskError::Failed));
    }
}
