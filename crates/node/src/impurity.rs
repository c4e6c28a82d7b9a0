//! Counts a thread's uses of what differs between two runs: the clock, the environment, IO and random hashers.
//!
//! A Rust application's guard reports the first three here, and compares the count before and after each
//! function. The runtime also uses them while a function runs, and [excuses](excused) that.

use std::cell::Cell;
use std::hash::RandomState;

thread_local! {
    static USES: Cell<u64> = const { Cell::new(0) };
}

/// Counts one use. It is safe in a signal handler, and in the allocator.
#[inline]
pub fn note() {
    USES.set(USES.get().wrapping_add(1));
}

/// A number that changes with each use.
///
/// The standard library adds one to a thread's keys for each hasher that it makes, so they count the
/// hashers. It does not promise that, and a guard must test it.
#[inline]
pub fn count() -> u64 {
    // SAFETY: a `RandomState` is two keys of 64 bits, in either order. Any other size does not compile.
    #[allow(unsafe_code, reason = "the keys are private")]
    let [one, other]: [u64; 2] = unsafe { std::mem::transmute(RandomState::new()) };
    USES.set(USES.get().wrapping_sub(1));
    USES.get().wrapping_add(one).wrapping_add(other)
}

/// Runs code of the runtime whose uses reach no function. It must make no hasher.
#[inline]
pub(crate) fn excused<T>(run: impl FnOnce() -> T) -> T {
    let before = USES.get();
    let result = run();
    USES.set(before);
    result
}
