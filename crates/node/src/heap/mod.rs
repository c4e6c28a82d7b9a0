//! Keeps page faults off the threads that serve calls.
//!
//! The first touch of a page is slow, especially in a virtual machine, whose host must allocate the
//! memory first. A worker's state grows all the time, and a page fault on one worker stalls every
//! worker. So:
//!
//! - A background thread keeps a reserve, by touching the memory that the allocator will hand out
//!   next. The reserve covers what an idle process needs when it suddenly becomes busy.
//! - Freed memory is kept, unless a burst has left far more than the state needs, or the state has shrunk.
//!
//! Both cost memory, so both stop well below the process's limit. Near the limit, free memory is
//! returned to the system at once. Each thread has to release its own pages, because no other
//! thread can. The [`Allocator`] has to help too, because most free memory lies between blocks that
//! are in use.

#![allow(unsafe_code, reason = "the allocator and the kernel have only C interfaces for this")]

mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use libmimalloc_sys::{mi_collect, mi_free, mi_malloc, mi_option_set_default, mi_option_t};
use mimalloc::MiMalloc;
use nix::libc::{
    MADV_DONTNEED, MADV_POPULATE_WRITE, PR_SET_THP_DISABLE, c_ulong, c_void, madvise, mincore,
    prctl,
};
use nix::time::{ClockId, clock_gettime};

use self::recent::Class;
pub(crate) use self::recent::keep_freed_blocks;
use crate::tuning::TUNING;

const PAGE_BYTES: usize = 4 << 10;
/// The reserve is touched in pieces of one huge page.
const PIECE_BYTES: usize = 2 << 20;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: mi_option_t = 15;
const A_MINUTE_IN_MILLIS: std::ffi::c_long = 60_000;
const A_DAY_IN_MILLIS: std::ffi::c_long = 86_400_000;

/// The process's memory limit.
static LIMIT: AtomicU64 = AtomicU64::new(u64::MAX);

/// The most memory that the process's state is expected to take.
static EXPECTED: AtomicUsize = AtomicUsize::new(usize::MAX);

/// Whether the process is near its limit.
static IS_TIGHT: AtomicBool = AtomicBool::new(false);

/// Whether the state has just become much smaller.
static HAS_SHRUNK: AtomicBool = AtomicBool::new(false);

static IS_PAUSED: AtomicBool = AtomicBool::new(false);

/// Blocks of these sizes span several kernel pages, and share one mimalloc page of up to 4 MB.
const HOLE_BYTES: RangeInclusive<usize> = 16 << 10..=512 << 10;

/// A block of over this fraction of the limit is always returned when it is freed. A few of those would take
/// the process past its limit between two looks at its size.
const HUGE_DIVISOR: u64 = 64;

/// mimalloc, except that near the memory limit a large block is returned to the system when it is
/// freed. mimalloc only returns its own pages whole, so one live block would keep up to 4 MB. The
/// engine's thread also gets back first the small blocks that it has just freed.
pub struct Allocator;

fn should_give_back(layout: Layout) -> bool {
    match layout.size() {
        bytes if bytes > *HOLE_BYTES.end() => bytes as u64 > LIMIT.load(Relaxed) / HUGE_DIVISOR,
        bytes => HOLE_BYTES.contains(&bytes) && IS_TIGHT.load(Relaxed),
    }
}

fn rounded(layout: Layout) -> Layout {
    let bytes = Class::of(layout).map_or(layout.size(), |class| class.bytes);
    Layout::from_size_align(bytes, layout.align()).unwrap_or(layout)
}

// SAFETY: mimalloc allocates and frees every block. Only bytes of a block that is being freed are
// discarded. A block whose layout has a class is always allocated with that class's size.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's promises are passed on.
        Class::of(layout).map_or_else(|| unsafe { MiMalloc.alloc(layout) }, Class::allocate)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: The caller's promises are passed on.
        unsafe { MiMalloc.alloc_zeroed(rounded(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: The range lies within the block, which is still ours and will not be read again.
        unsafe {
            if let Some(class) = Class::of(layout) {
                return class.free(block);
            }
            if should_give_back(layout) {
                let skipped = block.addr().next_multiple_of(PAGE_BYTES) - block.addr();
                let length = (layout.size() - skipped) / PAGE_BYTES * PAGE_BYTES;
                madvise(block.add(skipped).cast(), length, MADV_DONTNEED);
            }
            MiMalloc.dealloc(block, layout);
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: The caller promises that the block has this layout, and that the new size is valid.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, layout.align());
            match (Class::of(layout), Class::of(new)) {
                (Some(old), Some(new)) if old.bytes == new.bytes => return block,
                (None, None) if !should_give_back(layout) => {
                    return MiMalloc.realloc(block, layout, size);
                }
                _ => {}
            }
            let moved = self.alloc(new);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, size.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }
}

/// Stops the reserve from growing while the watchdog charges the process's growth to a slow call.
pub(crate) fn pause_reserve(is_paused: bool) {
    IS_PAUSED.store(is_paused, Relaxed);
}

pub(crate) fn set_expected_bytes(bytes: usize) {
    EXPECTED.store(bytes, Relaxed);
}

pub(crate) fn set_limit(limit: u64) {
    LIMIT.store(limit, Relaxed);
}

/// Frees this thread's empty pages, if the process is near its limit or its state has shrunk. Until
/// then, blocks that other threads have freed still count as used.
/// Every long-lived thread calls this before it waits.
pub(crate) fn release_own_pages() {
    thread_local! {
        static MAY_RELEASE_AT: Cell<Option<Instant>> = const { Cell::new(None) };
    }
    let is_wanted = IS_TIGHT.load(Relaxed) || HAS_SHRUNK.load(Relaxed);
    if is_wanted && MAY_RELEASE_AT.get().is_none_or(|at| at <= Instant::now()) {
        recent::release();
        // SAFETY: Any thread may call it at any time.
        unsafe { mi_collect(false) };
        MAY_RELEASE_AT.set(Some(Instant::now() + TUNING.heap.tick));
    }
}

/// For a process whose memory is bounded, but turns over quickly. By default, mimalloc returns its free pages
/// every second, and each is then faulted in again. Call it before any thread is started.
pub(crate) fn keep_freed_pages_awhile() {
    // SAFETY: It sets one integer, and no other thread has been started yet.
    unsafe { mi_option_set_default(PURGE_DELAY, A_MINUTE_IN_MILLIS) };
}

/// Starts the thread that keeps the reserve and returns free memory to the system.
pub(crate) fn start_maintenance(reserve_bytes: u64) -> io::Result<()> {
    // SAFETY: It sets one integer, and no other thread has been started yet.
    unsafe { mi_option_set_default(PURGE_DELAY, A_DAY_IN_MILLIS) };
    let work = move || {
        let (mut may_trim_at, mut may_trim_c_at) = (Instant::now(), Instant::now());
        let mut shrinkage = Shrinkage::default();
        // In the process's CPU time.
        let mut renew_at = Duration::ZERO;
        loop {
            let limit = LIMIT.load(Relaxed);
            thread::sleep(if resident_bytes() as u64 > limit / 2 {
                TUNING.heap.tick_near_limit
            } else {
                TUNING.heap.tick
            });
            let used = resident_bytes();
            let is_bloated = used.saturating_sub(EXPECTED.load(Relaxed)) > TUNING.heap.slack_bytes;
            let is_tight = used as u64 > limit / 3 * 2;
            if !IS_TIGHT.swap(is_tight, Relaxed) && is_tight {
                forgo_huge_pages();
            }
            if is_tight && may_trim_c_at <= Instant::now() {
                give_back_c_heap();
                may_trim_c_at = Instant::now() + TUNING.heap.c_trim_interval;
            }
            let has_shrunk = shrinkage.is_due(EXPECTED.load(Relaxed), Instant::now());
            HAS_SHRUNK.store(shrinkage.since.is_some(), Relaxed);
            if is_tight || has_shrunk || is_bloated && may_trim_at <= Instant::now() {
                give_back();
                renew_at = Duration::ZERO;
                may_trim_at = Instant::now() + TUNING.heap.trim_interval;
            } else if used as u64 <= limit / 2 && cpu_time() >= renew_at {
                touch_ahead(reserve_bytes.min(limit / TUNING.heap.reserve_divisor) as usize);
                renew_at = cpu_time() + TUNING.heap.renewal_cpu_time;
            }
        }
    };
    thread::Builder::new().name("heap".into()).spawn(work).map(drop)
}

/// Notices that the state has become much smaller, as it does when many entities are deleted.
#[derive(Default)]
struct Shrinkage {
    /// The largest state since memory was last returned for this reason.
    peak: usize,
    /// When it noticed. The other threads release their own pages from then on.
    since: Option<Instant>,
}

impl Shrinkage {
    /// Takes the state's expected size, and returns whether to return memory now.
    fn is_due(&mut self, bytes: usize, now: Instant) -> bool {
        let bytes = if bytes == usize::MAX { 0 } else { bytes };
        self.peak = self.peak.max(bytes);
        if bytes + TUNING.heap.min_shrinkage_bytes < self.peak / 2 {
            self.since.get_or_insert(now);
        }
        let is_due =
            self.since.take_if(|since| now - *since >= TUNING.heap.shrinkage_delay).is_some();
        if is_due {
            self.peak = bytes;
        }
        is_due
    }
}

/// Touches the memory that will be allocated next. It finds that memory by allocating it, and frees
/// it before touching it, so that other threads do not allocate beyond it meanwhile.
fn touch_ahead(bytes: usize) {
    let count = bytes / TUNING.heap.probe_bytes;
    // SAFETY: Each block is freed once, and never read or written. Populating a range changes
    // none of its contents, whoever owns it by then, and fails harmlessly if it is not mapped.
    unsafe {
        let probes = Vec::from_iter((0..count).map(|_| mi_malloc(TUNING.heap.probe_bytes)));
        probes.iter().for_each(|&probe| mi_free(probe));
        for probe in probes {
            let page = probe.map_addr(|address| address - address % PAGE_BYTES);
            // Populate in pieces, because the kernel blocks changes to the address space meanwhile.
            let offsets = (0..TUNING.heap.probe_bytes).step_by(PIECE_BYTES);
            let pieces = offsets.map(|offset| page.wrapping_byte_add(offset));
            for piece in pieces.take_while(|_| !IS_PAUSED.load(Relaxed)) {
                if !is_resident(piece) {
                    madvise(piece, PIECE_BYTES, MADV_POPULATE_WRITE);
                }
            }
        }
    }
}

/// Most of the reserve is there from the last time. Without huge pages, populating it again takes far longer than asking.
fn is_resident(piece: *mut c_void) -> bool {
    let mut pages = [0; PIECE_BYTES / PAGE_BYTES];
    // SAFETY: It writes one byte for each page, and no system has smaller ones. It reads none of the piece.
    let is_known = unsafe { mincore(piece, PIECE_BYTES, pages.as_mut_ptr()) } == 0;
    is_known && pages.iter().all(|page| page & 1 == 1)
}

#[test]
fn a_piece_is_resident_only_while_all_its_pages_are() {
    use nix::sys::mman::{MapFlags, ProtFlags, mmap_anonymous};
    let (bytes, access) =
        (PIECE_BYTES.try_into().unwrap(), ProtFlags::PROT_READ | ProtFlags::PROT_WRITE);
    // SAFETY: The mapping is new, and only this test uses it.
    unsafe {
        let piece = mmap_anonymous(None, bytes, access, MapFlags::MAP_PRIVATE).unwrap().as_ptr();
        piece.cast::<u8>().write_bytes(1, PIECE_BYTES);
        assert!(is_resident(piece));
        madvise(piece, PIECE_BYTES, nix::libc::MADV_NOHUGEPAGE);
        madvise(piece.byte_add(PIECE_BYTES / 2), PAGE_BYTES, MADV_DONTNEED);
        assert!(!is_resident(piece));
    }
}

/// Turns huge pages off. With them, one touch takes 2 MB, and the kernel refills the gaps that were
/// returned. They stay off, because a process that was near its limit once is likely to be again.
fn forgo_huge_pages() {
    // SAFETY: It sets one flag of this process.
    unsafe { prctl(PR_SET_THP_DISABLE, 1 as c_ulong, 0 as c_ulong, 0 as c_ulong, 0 as c_ulong) };
}

/// Returns all free memory to the system.
fn give_back() {
    // SAFETY: Any thread may call it at any time.
    unsafe { mi_collect(true) };
}

/// Returns the free memory of the C library's allocator, which libraries in C use.
fn give_back_c_heap() {
    #[cfg(target_env = "gnu")]
    // SAFETY: Any thread may call it at any time.
    unsafe {
        nix::libc::malloc_trim(0);
    }
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_PROCESS_CPUTIME_ID).expect("Linux has this clock").into()
}

fn resident_bytes() -> usize {
    let sizes = fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * PAGE_BYTES
}
