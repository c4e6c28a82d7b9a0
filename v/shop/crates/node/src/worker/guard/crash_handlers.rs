//! Suspends a thread on which application code is about to end the process.
//!
//! A signal handler may do almost nothing, so it leaves a note and sleeps, and the watchdog does the
//! rest.
//!
//! The running call is reported if the thread is the application's. That only leads to an isolated
//! retry, whose own report is final. So a retry is reported only for the engine's thread, and for
//! threads that it has started. An older thread, such as one of a library's pool, may have crashed on
//! another call's job. Then the process ends as if it had been killed, as it always does for a thread
//! of the runtime.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Instant;

use nix::errno::Errno;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use super::monitor::IN_APPLICATION;
use super::{CallGuard, threads};
use crate::tuning::TUNING;

const FATAL: [Signal; 6] = {
    use Signal::*;
    [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT]
};

/// These end the process too, unless it has a use for them.
const FATAL_BY_DEFAULT: [Signal; 12] = {
    use Signal::*;
    [
        SIGHUP, SIGINT, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGXCPU, SIGVTALRM, SIGPROF,
        SIGIO, SIGPWR,
    ]
};

static GUARD: OnceLock<Arc<CallGuard>> = OnceLock::new();
/// The run that is to blame for the crash, or 0.
static BLAMED: AtomicU64 = AtomicU64::new(0);
/// A process that a function has forked has another ID, and no watchdog.
static PROCESS: AtomicI32 = AtomicI32::new(0);

pub(super) fn blames(run: u64) -> bool {
    BLAMED.load(Ordering::Acquire) == run
}

/// Must be called on the engine thread. Its handlers get their own stack, in case its stack has
/// overflowed.
pub(super) fn set(guard: Arc<CallGuard>) -> nix::Result<()> {
    let _ = GUARD.set(guard);
    let memory = vec![0u8; TUNING.guard.handler_stack_bytes].leak();
    let stack =
        libc::stack_t { ss_sp: memory.as_mut_ptr().cast(), ss_flags: 0, ss_size: memory.len() };
    let action =
        SigAction::new(SigHandler::SigAction(on_signal), SaFlags::SA_ONSTACK, SigSet::empty());
    PROCESS.store(nix::unistd::getpid().as_raw(), Ordering::Relaxed);
    // SAFETY: the stack is never freed, and both handlers are safe to run inside a signal.
    unsafe {
        Errno::result(libc::sigaltstack(&stack, std::ptr::null_mut()))?;
        for signal in FATAL {
            sigaction(signal, &action)?;
        }
        Errno::result(libc::atexit(hold)).map(drop)
    }
}

/// For an isolated retry, by when the program has set its own handlers. Returns all the signals
/// that count as a crash.
pub(super) fn catch_other_signals() -> nix::Result<Vec<Signal>> {
    let mut caught = Vec::from(FATAL);
    let action = SigAction::new(
        SigHandler::SigAction(on_other_signal),
        SaFlags::SA_ONSTACK,
        SigSet::empty(),
    );
    for signal in FATAL_BY_DEFAULT {
        // SAFETY: the first call only reads, and the handler is safe to run inside a signal.
        unsafe {
            let mut old = std::mem::zeroed::<libc::sigaction>();
            Errno::result(libc::sigaction(signal as c_int, std::ptr::null(), &raw mut old))?;
            if old.sa_sigaction == libc::SIG_DFL {
                sigaction(signal, &action)?;
                caught.push(signal);
            }
        }
    }
    Ok(caught)
}

/// The kernel sends these for causes outside the call, such as a terminal that has closed.
extern "C" fn on_other_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: as in `on_signal`.
    unsafe {
        if (*info).si_code <= 0 && (*info).si_pid() == libc::getpid() {
            hold();
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

extern "C" fn on_signal(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`, which has a sender if its code is not positive.
    // The calls are all async-signal-safe.
    unsafe {
        // A signal from another process is not the call's fault.
        if (*info).si_code > 0 || (*info).si_pid() == libc::getpid() {
            hold();
        }
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Returns when the process should end in the usual way.
pub(super) extern "C" fn hold() {
    let is_worker = nix::unistd::getpid().as_raw() == PROCESS.load(Ordering::Relaxed);
    let Some(guard) = GUARD.get().filter(|_| is_worker) else { return };
    let Some((run, running)) = guard.slot.read() else { return };
    let is_of_call = |mark| match running.is_isolated_retry {
        true => mark == guard.retry_mark.load(Ordering::Relaxed),
        false => mark != threads::RUNTIME,
    };
    if !IN_APPLICATION.get() && !threads::own_mark().is_some_and(is_of_call) {
        return;
    }
    BLAMED.store(run, Ordering::Release);
    // The call may have finished just before it was blamed.
    let began = Instant::now();
    while guard.slot.read() == Some((run, running)) && began.elapsed() < TUNING.guard.suspension {
        thread::sleep(TUNING.guard.watchdog_tick);
    }
}
