//! Machine faults that a test can turn on for one process, without privileges.
//!
//! SIGUSR1 sets the wall clock back by a year, and SIGUSR2 sets it forward. `ROGUE_DAYS_AHEAD` makes it
//! wrong from the start. A limit on file sizes makes writes fail, as on a full disk. A function can also
//! arrange for the process to be killed, or to hang, after it returns.

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicI64, Ordering};

use nix::libc;

const YEAR_SECONDS: i64 = 365 * 24 * 3600;

static SHIFT_SECONDS: AtomicI64 = AtomicI64::new(0);

thread_local! {
    static FATE: Cell<Option<fn()>> = const { Cell::new(None) };
}

/// Has this thread repeat `fate` for ever when it next reads the wall clock, which the engine thread does
/// between steps.
pub(crate) fn doom(fate: fn()) {
    FATE.set(Some(fate));
}

pub(crate) fn die() {
    _ = nix::sys::signal::raise(nix::sys::signal::SIGKILL);
}

/// Stands for a bug in the runtime: one of its threads crashes with a lock that the caller then needs.
pub(crate) fn crash_main_thread_with_a_lock() {
    static HAS_LOCK: OnceLock<()> = OnceLock::new();
    extern "C" fn crash(_: c_int) {
        let _held = std::io::stdout().lock();
        HAS_LOCK.get_or_init(|| ());
        std::process::abort();
    }
    // SAFETY: none. This is meant to crash.
    unsafe {
        libc::signal(libc::SIGURG, crash as *const () as libc::sighandler_t);
        libc::syscall(libc::SYS_tgkill, libc::getpid(), libc::getpid(), libc::SIGURG);
    }
    HAS_LOCK.wait();
    drop(std::io::stdout().lock());
}

pub(crate) fn rig() {
    extern "C" fn jump(signal: c_int) {
        let direction = if signal == libc::SIGUSR1 { -1 } else { 1 };
        SHIFT_SECONDS.fetch_add(direction * YEAR_SECONDS, Ordering::Relaxed);
    }
    let days: i64 = std::env::var("ROGUE_DAYS_AHEAD").map_or(0, |days| days.parse().unwrap());
    SHIFT_SECONDS.store(days * 24 * 3600, Ordering::Relaxed);
    // SAFETY: the handler only adds to an atomic.
    unsafe {
        libc::signal(libc::SIGUSR1, jump as *const () as libc::sighandler_t);
        libc::signal(libc::SIGUSR2, jump as *const () as libc::sighandler_t);
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
    }
}

/// Replaces the C library's function for the whole program.
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: libc::clockid_t, time: *mut libc::timespec) -> c_int {
    // SAFETY: the caller passes a place to write the time.
    unsafe {
        while let Some(fate) = FATE.get().filter(|_| clock == libc::CLOCK_REALTIME) {
            fate();
        }
        let status = libc::syscall(libc::SYS_clock_gettime, clock, time);
        if status == 0 && clock == libc::CLOCK_REALTIME {
            (*time).tv_sec += SHIFT_SECONDS.load(Ordering::Relaxed);
        }
        status as c_int
    }
}
