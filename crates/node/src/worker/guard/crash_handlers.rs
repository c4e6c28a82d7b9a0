//! Suspends the engine thread when application code is about to end the process.
//!
//! A signal handler may do almost nothing, so it sets a flag and sleeps, and the watchdog does the
//! rest.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};

use nix::errno::Errno;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use super::monitor::IN_APPLICATION;
use crate::tuning::TUNING;

const FATAL: [Signal; 6] = {
    use Signal::*;
    [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT]
};

/// These end the process too, unless it has a use for them.
const FATAL_BY_DEFAULT: [Signal; 11] = {
    use Signal::*;
    [
        SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGXCPU, SIGVTALRM, SIGPROF, SIGIO,
        SIGPWR,
    ]
};

static CRASHED: AtomicBool = AtomicBool::new(false);
/// A process that a function has forked has another ID, and no watchdog.
static PROCESS: AtomicI32 = AtomicI32::new(0);

pub(super) fn has_crashed() -> bool {
    CRASHED.load(Ordering::Acquire)
}

/// Must be called on the engine thread. Its handlers get their own stack, in case its stack has
/// overflowed.
pub(super) fn set() -> nix::Result<()> {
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

/// For an isolated retry, by when the program has set its own handlers.
pub(super) fn catch_other_signals() -> nix::Result<()> {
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
            }
        }
    }
    Ok(())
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

pub(super) extern "C" fn hold() {
    if IN_APPLICATION.get() && nix::unistd::getpid().as_raw() == PROCESS.load(Ordering::Relaxed) {
        CRASHED.store(true, Ordering::Release);
        nix::unistd::sleep(TUNING.guard.suspend_seconds);
    }
}
