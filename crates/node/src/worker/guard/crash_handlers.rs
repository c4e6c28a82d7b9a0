//! Suspends the engine thread when application code is about to end the process.
//!
//! A signal handler may do almost nothing, so it sets a flag and sleeps, and the watchdog does the
//! rest.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering};

use nix::errno::Errno;
use nix::libc;
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use super::monitor::IN_APPLICATION;
use crate::tuning::TUNING;

const FATAL: [Signal; 6] = {
    use Signal::*;
    [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGABRT]
};

static CRASHED: AtomicBool = AtomicBool::new(false);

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
    // SAFETY: the stack is never freed, and both handlers are safe to run inside a signal.
    unsafe {
        Errno::result(libc::sigaltstack(&stack, std::ptr::null_mut()))?;
        for signal in FATAL {
            sigaction(signal, &action)?;
        }
        Errno::result(libc::atexit(hold)).map(drop)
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

extern "C" fn hold() {
    if IN_APPLICATION.get() {
        CRASHED.store(true, Ordering::Release);
        nix::unistd::sleep(TUNING.guard.suspend_seconds);
    }
}
