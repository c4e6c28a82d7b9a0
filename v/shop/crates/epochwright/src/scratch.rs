//! Buffers for encoding, which are used again and again.
//!
//! The allocator hands out all of a page's free blocks before any that was just freed. So a new
//! buffer for each field, argument and result would be a cache miss each time.

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

use epochwright_engine::Json;

/// A buffer that has grown beyond this is not kept.
const MAX_KEPT_BYTES: usize = 4 << 10;

thread_local! {
    /// At most one for each level of calls.
    static UNUSED: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// It starts empty.
pub(crate) struct Scratch(Vec<u8>);

impl Scratch {
    /// Copies a buffer that will be used again, and gives away one that is too large for that.
    #[inline]
    pub(crate) fn into_json(mut self) -> Json {
        match self.0.len() <= MAX_KEPT_BYTES {
            true => Json::from_slice(&self.0),
            false => Json::from_vec(std::mem::take(&mut self.0)),
        }
    }
}

impl Default for Scratch {
    #[inline]
    fn default() -> Self {
        Self(UNUSED.with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}

impl Drop for Scratch {
    #[inline]
    fn drop(&mut self) {
        if self.0.capacity() <= MAX_KEPT_BYTES {
            self.0.clear();
            UNUSED.with_borrow_mut(|unused| unused.push(std::mem::take(&mut self.0)));
        }
    }
}

impl Deref for Scratch {
    type Target = Vec<u8>;

    #[inline]
    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Scratch {
    #[inline]
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}
