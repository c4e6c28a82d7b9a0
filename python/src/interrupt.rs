//! Stopping a function that does not end on a guess, by raising [`Pending`] in its thread.
//!
//! All of this happens under the interpreter's lock. So the exception is set only while a function of the
//! interrupted run is under way, and is withdrawn before its thread runs anything else.

use std::ffi::c_long;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicI64};

use pyo3::prelude::*;
use pyo3::{PyTypeInfo, ffi};

use crate::frame::Pending;

/// The thread that may be interrupted, or 0. A worker has only one that runs functions.
static TARGET: AtomicI64 = AtomicI64::new(0);
static IS_SET: AtomicBool = AtomicBool::new(false);

#[allow(unsafe_code)]
unsafe extern "C" {
    safe fn PyThread_get_thread_ident() -> c_long;
}

/// While it lives, it decides whether this thread may be interrupted.
pub(crate) struct Interruptible<'py> {
    py: Python<'py>,
    outer: c_long,
}

impl<'py> Interruptible<'py> {
    pub(crate) fn begin(py: Python<'py>, is_allowed: bool) -> Self {
        withdraw(py);
        let target = if is_allowed { PyThread_get_thread_ident() } else { 0 };
        Self { py, outer: TARGET.swap(target, Relaxed) }
    }
}

impl Drop for Interruptible<'_> {
    fn drop(&mut self) {
        withdraw(self.py);
        TARGET.store(self.outer, Relaxed);
    }
}

#[allow(unsafe_code)]
fn withdraw(_: Python<'_>) {
    if IS_SET.swap(false, Relaxed) {
        // SAFETY: this thread is attached, and null stands for no exception.
        unsafe { ffi::PyThreadState_SetAsyncExc(TARGET.load(Relaxed), std::ptr::null_mut()) };
    }
}

#[allow(unsafe_code)]
pub(crate) fn raise(py: Python<'_>, is_due: &dyn Fn() -> bool) {
    let target = TARGET.load(Relaxed);
    if target != 0 && is_due() {
        IS_SET.store(true, Relaxed);
        // SAFETY: this thread is attached, and the class lives as long as the interpreter.
        unsafe { ffi::PyThreadState_SetAsyncExc(target, Pending::type_object_raw(py).cast()) };
    }
}
