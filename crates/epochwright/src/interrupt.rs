//! Stopping a function that does not end on a guess.
//!
//! A thread cannot be stopped from outside, so `#[functions]` puts a check in each loop and each closure.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_engine::Stop;

use crate::error::unwind;
use crate::frame::Frame;

/// Only a hint, which keeps the check cheap. The scope decides.
static IS_REQUESTED: AtomicBool = AtomicBool::new(false);

pub(crate) fn request() {
    IS_REQUESTED.store(true, Relaxed);
}

/// Unwinds if the run has been interrupted.
#[inline]
pub fn check_interrupt() {
    if IS_REQUESTED.load(Relaxed) {
        ask_scope();
    }
}

#[cold]
fn ask_scope() {
    IS_REQUESTED.store(false, Relaxed);
    if Frame::if_running(|frame| frame.scope.is_interrupted()) == Some(true)
        && !std::thread::panicking()
    {
        unwind(Stop::Pending);
    }
}
