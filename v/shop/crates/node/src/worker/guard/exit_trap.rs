//! Catches an isolated retry that ends the process in a way that no handler sees.
//!
//! After SIGKILL or `_exit`, the next start cannot tell the call's doing from a kill from outside. So
//! before its first isolated retry the engine thread gets a seccomp filter, which turns its own system
//! calls for those into SIGSYS. That is evidence against the call, which no other process can forge.
//! The same goes for any fatal signal to the whole process, which the kernel gives to another thread.
//!
//! A filter cannot be removed, and outlasts `exec`. So it matches only system calls made from this
//! process's copy of the C library, which another program has at another address.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_long, c_void};
use std::ops::Range;

use anyhow::Context;
use nix::errno::Errno;
use nix::libc::{self, sock_filter};
use nix::sys::signal::{SaFlags, SigAction, SigHandler, SigSet, Signal, sigaction};

use super::crash_handlers;

/// The filter lets a system call through that has this as its sixth argument, which none of them uses.
const PASS: u32 = 0x4550_5752;
/// What the handler is told of a signal is this plus its number. Of an exit it is told the status, which is less.
const KILL: u32 = 256;

/// Offsets into the kernel's `seccomp_data`, of the low halves on a little-endian machine.
const NUMBER: u32 = 0;
const ADDRESS: u32 = 8;
const fn argument(index: u32) -> u32 {
    16 + 8 * index
}

/// Must be called on the engine thread.
pub(super) fn set() -> anyhow::Result<()> {
    let fatal = crash_handlers::catch_other_signals()?;
    let mut filter = filter(c_library().context("cannot find the C library")?, &fatal);
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    let action =
        SigAction::new(SigHandler::SigAction(on_trap), SaFlags::SA_ONSTACK, SigSet::empty());
    // SAFETY: the handler is safe to run inside a signal, and the kernel copies the filter.
    unsafe {
        sigaction(Signal::SIGSYS, &action)?;
        Errno::result(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize))?;
        let mode = libc::SECCOMP_MODE_FILTER as usize;
        Errno::result(libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const program))?;
    }
    Ok(())
}

/// The addresses of its code.
fn c_library() -> Option<Range<u64>> {
    let inside = libc::_exit as *const () as u64;
    let maps = std::fs::read_to_string("/proc/self/maps").ok()?;
    let range = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        Some(u64::from_str_radix(start, 16).ok()?..u64::from_str_radix(end, 16).ok()?)
    };
    maps.lines().filter_map(range).find(|range| range.contains(&inside))
}

fn filter(code: Range<u64>, fatal: &[Signal]) -> Vec<sock_filter> {
    use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_AND, BPF_JEQ, BPF_JGT, BPF_JMP, BPF_LD, BPF_OR};
    use libc::{BPF_RET, BPF_SUB, SECCOMP_RET_ALLOW, SECCOMP_RET_TRAP};

    let plain = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
    let load = |offset| plain(BPF_LD | BPF_ABS, offset);
    let skip = |test: u32, k, jt, jf| sock_filter { code: (BPF_JMP | test) as u16, jt, jf, k };
    let only_if = |offset, value, then: Vec<sock_filter>| {
        [vec![load(offset), skip(BPF_JEQ, value, 0, then.len() as u8)], then].concat()
    };
    let allow = plain(BPF_RET, SECCOMP_RET_ALLOW);
    let kill = |call: c_long, target: u32, signal_at, others: &[Signal]| {
        let traps = [Signal::SIGKILL].iter().chain(others).flat_map(|signal| {
            let trap = vec![plain(BPF_RET, SECCOMP_RET_TRAP | KILL | *signal as u32)];
            only_if(argument(signal_at), *signal as u32, trap)
        });
        only_if(NUMBER, call as u32, only_if(argument(0), target, traps.collect()))
    };
    let exit = vec![
        load(argument(0)),
        plain(BPF_ALU | BPF_AND, KILL - 1),
        plain(BPF_ALU | BPF_OR, SECCOMP_RET_TRAP),
        plain(BPF_RET | BPF_A, 0),
    ];
    let (process, thread) = (std::process::id(), nix::unistd::gettid().as_raw() as u32);
    let traps = [
        vec![
            load(ADDRESS),
            plain(BPF_ALU | BPF_SUB, code.start as u32),
            skip(BPF_JGT, (code.end - code.start) as u32, 0, 1),
            allow,
        ],
        only_if(argument(5), PASS, vec![allow]),
        only_if(NUMBER, libc::SYS_exit_group as u32, exit),
        kill(libc::SYS_kill, process, 1, fatal),
        kill(libc::SYS_tkill, thread, 1, &[]),
        kill(libc::SYS_tgkill, process, 2, &[]),
    ];
    [only_if(ADDRESS + 4, (code.start >> 32) as u32, traps.concat()), vec![allow]].concat()
}

/// Outside application code, and in a child process, it does what was asked for.
extern "C" fn on_trap(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    /// The `si_code` of a trapped system call.
    const SYS_SECCOMP: c_int = 1;
    // SAFETY: the kernel passes a valid `info`. The calls are all async-signal-safe.
    unsafe {
        let is_trap = (*info).si_code == SYS_SECCOMP;
        if is_trap || (*info).si_pid() == libc::getpid() {
            crash_handlers::hold();
        }
        let (status, pass) = (c_long::from((*info).si_errno), c_long::from(PASS));
        if is_trap && status < KILL.into() {
            libc::syscall(libc::SYS_exit_group, status, 0, 0, 0, 0, pass);
        }
        let signal = if is_trap { status - c_long::from(KILL) } else { libc::SIGKILL.into() };
        libc::syscall(libc::SYS_kill, libc::getpid(), signal, 0, 0, 0, pass);
    }
}
