//! The blocks that the engine's thread has just freed, which it gets back first.
//!
//! mimalloc hands out all of a page's free blocks before any that was just freed. So a block that lives
//! for one call or one step is a cache miss each time, and pushes something else out of the CPU's cache.
//!
//! Every thread rounds its sizes up to a *class*, as mimalloc would, so any block can serve its whole class.

use std::alloc::Layout;
use std::cell::Cell;
use std::ptr::null_mut;

use libmimalloc_sys::{mi_free, mi_malloc};

const MAX_BYTES: usize = 14 << 10;
/// Classes are this far apart at least. From four times as much on, each doubling has four.
const STEP_BITS: u32 = 4;
const CLASSES: usize = Class::of_size(MAX_BYTES).number + 1;
/// The blocks that are kept in each class. Together they take under 3 MB.
const DEPTH: usize = 32;

/// A stack of free blocks, each of which begins with the address of the next.
struct Stack {
    top: Cell<*mut u8>,
    /// How many more it may take. A thread that keeps none has no room, and so nothing to free at its end.
    room: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; CLASSES] =
        const { [const { Stack { top: Cell::new(null_mut()), room: Cell::new(0) } }; CLASSES] };
}

#[derive(Clone, Copy)]
pub(super) struct Class {
    number: usize,
    pub(super) bytes: usize,
}

impl Class {
    /// `None` for a block that is large, or needs more alignment than every block has.
    #[inline]
    pub(super) fn of(layout: Layout) -> Option<Self> {
        let fits = layout.size() <= MAX_BYTES && layout.align() <= align_of::<usize>();
        fits.then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last = size.saturating_sub(1);
        let step_bits = (last | 4 << STEP_BITS).ilog2() - 2;
        let steps = last >> step_bits;
        Self {
            number: 4 * (step_bits - STEP_BITS) as usize + steps,
            bytes: (steps + 1) << step_bits,
        }
    }

    #[inline]
    pub(super) fn allocate(self) -> *mut u8 {
        // SAFETY: It takes any size.
        let new = || unsafe { mi_malloc(self.bytes).cast() };
        STACKS.with(|stacks| stacks[self.number].pop()).unwrap_or_else(new)
    }

    /// # Safety
    ///
    /// `block` must be mimalloc's, have this class's size, and not be used again.
    #[inline]
    pub(super) unsafe fn free(self, block: *mut u8) {
        STACKS.with(|stacks| {
            let Stack { top, room } = &stacks[self.number];
            // SAFETY: The caller gives the block up. The smallest has room for an address.
            unsafe {
                let Some(less) = room.get().checked_sub(1) else { return mi_free(block.cast()) };
                block.cast::<*mut u8>().write(top.replace(block));
                room.set(less);
            }
        });
    }
}

impl Stack {
    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `free` has put the next block's address there, and nobody has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.update(|room| room + 1);
        Some(block)
    }
}

/// Makes this thread keep the blocks that it frees. It should last as long as its process.
pub(crate) fn keep_freed_blocks() {
    release();
    STACKS.with(|stacks| stacks.iter().for_each(|stack| stack.room.set(DEPTH)));
}

/// Frees this thread's blocks, each of which may hold a whole page.
pub(super) fn release() {
    STACKS.with(|stacks| {
        for block in stacks.iter().flat_map(|stack| std::iter::from_fn(|| stack.pop())) {
            // SAFETY: It is mimalloc's, and was only in the stack.
            unsafe { mi_free(block.cast()) };
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_class_has_one_size_which_holds_all_its_blocks() {
        let mut sizes = [None; CLASSES];
        for size in 1..=MAX_BYTES {
            let Class { number, bytes } = Class::of_size(size);
            assert!((size..=size + 15.max(size / 4)).contains(&bytes), "{size} takes {bytes}");
            assert_eq!(*sizes[number].get_or_insert(bytes), bytes);
        }
    }

    #[test]
    fn the_last_blocks_that_were_kept_come_back_first() {
        keep_freed_blocks();
        let class = Class::of_size(100);
        let blocks = Vec::from_iter((0..2 * DEPTH).map(|_| class.allocate()));
        // SAFETY: Each was allocated in this class, and is freed once.
        let free = |blocks: &[*mut u8]| blocks.iter().for_each(|it| unsafe { class.free(*it) });
        free(&blocks);
        let again = Vec::from_iter((0..DEPTH).map(|_| class.allocate()));
        assert!(again.iter().eq(blocks[..DEPTH].iter().rev()));
        free(&again);
        release();
        assert!(STACKS.with(|stacks| stacks.iter().all(|it| it.room.get() == DEPTH)));
    }
}
