//! Memory that two processes have mapped: a few atomic words, and then bytes.

#![allow(unsafe_code, reason = "another process writes this memory, so no slice may refer to it")]

use std::fs::File;
use std::io::{self, ErrorKind};
use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::ptr::NonNull;
use std::sync::atomic::AtomicU64;

use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MapFlags, ProtFlags, mmap, munmap};
use nix::sys::resource::{Resource, getrlimit};

type Words = [AtomicU64; 16];

pub(super) struct Memory {
    start: NonNull<Words>,
    capacity: usize,
}

// SAFETY: It owns its mapping. Through a shared reference, this process writes only atomic words.
unsafe impl Send for Memory {}
// SAFETY: The same.
unsafe impl Sync for Memory {}

impl Memory {
    /// A file of zeros, with no name. It takes memory only where it is touched, and none of `/dev/shm`.
    pub(super) fn create(capacity: usize) -> io::Result<OwnedFd> {
        // The limit on files applies to it, and exceeding that raises a signal.
        if getrlimit(Resource::RLIMIT_FSIZE)?.0 < length(capacity).get() as u64 {
            return Err(ErrorKind::FileTooLarge.into());
        }
        let flags = MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING;
        let file = File::from(memfd_create("epochwright", flags)?);
        file.set_len(length(capacity).get() as u64)?;
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_SHRINK))?;
        Ok(file.into())
    }

    /// Refuses a file that is or could become too short, since touching it would raise a signal.
    pub(super) fn map(file: &OwnedFd, capacity: usize) -> io::Result<Self> {
        let seals = SealFlag::from_bits_retain(fcntl(file, FcntlArg::F_GET_SEALS)?);
        let bytes = nix::sys::stat::fstat(file)?.st_size as usize;
        if !seals.contains(SealFlag::F_SEAL_SHRINK) || bytes != length(capacity).get() {
            return Err(ErrorKind::InvalidData.into());
        }
        let access = ProtFlags::PROT_READ | ProtFlags::PROT_WRITE;
        // SAFETY: The kernel chooses an address that is not in use.
        let start = unsafe { mmap(None, length(capacity), access, MapFlags::MAP_SHARED, file, 0)? };
        Ok(Self { start: start.cast(), capacity })
    }

    pub(super) fn word(&self, index: usize) -> &AtomicU64 {
        // SAFETY: The mapping is aligned to a page and outlives the reference. Any bits are valid.
        unsafe { &self.start.as_ref()[index] }
    }

    pub(super) fn read(&self, at: usize, into: &mut [u8]) {
        // SAFETY: `bytes` checks the range, and no slice overlaps it.
        unsafe { self.bytes(at, into.len()).copy_to_nonoverlapping(into.as_mut_ptr(), into.len()) }
    }

    pub(super) fn write(&mut self, at: usize, from: &[u8]) {
        // SAFETY: `bytes` checks the range, and no slice overlaps it.
        unsafe { self.bytes(at, from.len()).copy_from_nonoverlapping(from.as_ptr(), from.len()) }
    }

    fn bytes(&self, at: usize, count: usize) -> *mut u8 {
        assert!(at <= self.capacity && count <= self.capacity - at);
        self.start.as_ptr().wrapping_add(1).cast::<u8>().wrapping_add(at)
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        // SAFETY: This is the whole mapping, and no reference to it is left.
        let _ = unsafe { munmap(self.start.cast(), length(self.capacity).get()) };
    }
}

fn length(capacity: usize) -> NonZero<usize> {
    NonZero::new(size_of::<Words>() + capacity).expect("the words take room")
}
