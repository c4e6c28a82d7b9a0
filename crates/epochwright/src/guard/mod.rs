//! Notices a function that uses the clock, the environment, IO or a random hasher.
//!
//! It refuses nothing. Once it has noticed one, the cluster records the outputs of every epoch, even under
//! heavy load, so that no recovery runs an answered call again. That lasts, since the function may have
//! left what it saw in a static variable. A false alarm only costs speed.

#[cfg(all(target_os = "linux", target_env = "gnu", not(target_feature = "crt-static")))]
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
mod libc_calls;

use std::cell::Cell;
use std::hash::RandomState;
use std::hint::black_box;
use std::sync::LazyLock;
use std::time::Instant;

use epochwright_node::impurity;

thread_local! {
    static HAS_NOTICED: Cell<bool> = const { Cell::new(false) };
}

/// Whether the guard sees each kind of use in this program. Where it is blind, it vouches for nothing.
static WORKS: LazyLock<bool> = LazyLock::new(|| {
    let is_seen = |action: fn()| {
        let before = impurity::count();
        black_box(action)();
        impurity::count() != before
    };
    is_seen(|| _ = black_box(RandomState::new()))
        && is_seen(|| _ = black_box(Instant::now()))
        && is_seen(|| _ = black_box(std::env::var_os("PATH")))
        && is_seen(|| _ = black_box(std::fs::File::open("")))
        && !is_seen(|| {})
});

/// Watches from its start until it is dropped, so a function that unwinds is watched too.
pub(crate) struct Watch(u64);

impl Watch {
    #[inline]
    pub(crate) fn start() -> Self {
        Self(impurity::count())
    }
}

impl Drop for Watch {
    #[inline]
    fn drop(&mut self) {
        if impurity::count() != self.0 {
            HAS_NOTICED.set(true);
        }
    }
}

/// Whether every function that has run on this thread was watched, and used none of those.
pub(crate) fn vouches() -> bool {
    *WORKS && !HAS_NOTICED.get()
}
