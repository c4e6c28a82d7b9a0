//! The invocation that is running on this thread.
//!
//! A field has to reach the engine from inside `Deref`, which takes no arguments, and an entity
//! type has no lifetime to hold a reference with. So the running invocation is a thread-local.

use std::cell::{Cell, OnceCell};
use std::ptr::NonNull;

use epochwright_engine::Scope;

use crate::{Application, stack};

pub(crate) struct Frame<'a> {
    pub(crate) application: &'a Application,
    pub(crate) key: &'a str,
    pub(crate) scope: &'a mut dyn Scope,
    pub(crate) stack_limit: stack::Limit,
    /// Its function has begun, so any further method is called through `self`.
    pub(crate) has_begun: bool,
    /// In the next [event](crate::event), no `null` stands for two values.
    pub(crate) has_clear_nulls: bool,
}

type Erased = Option<NonNull<Frame<'static>>>;

thread_local! {
    static RUNNING: Cell<Erased> = const { Cell::new(None) };
}

/// Puts back what was running before, on return and on unwinding alike.
struct Restore(Erased);

impl Drop for Restore {
    #[inline]
    fn drop(&mut self) {
        RUNNING.set(self.0);
    }
}

impl Frame<'_> {
    /// Makes this the running frame until `run` ends.
    pub(crate) fn enter<T>(&mut self, run: impl FnOnce() -> T) -> T {
        let _outer = Restore(RUNNING.replace(Some(NonNull::from(self).cast())));
        run()
    }

    #[inline]
    pub(crate) fn with<T>(use_frame: impl FnOnce(&mut Frame<'_>) -> T) -> T {
        let checked = |frame: &mut Frame<'_>| {
            frame.stack_limit.check(frame.scope);
            use_frame(frame)
        };
        Self::if_running(checked).expect("an entity exists only while one of its functions runs")
    }

    /// Such a run must commit what that release committed.
    pub(crate) fn replays_earlier_release() -> bool {
        Self::if_running(|frame| frame.scope.passes_only_json()).unwrap_or(false)
    }

    /// Unlike [`with`](Self::with), this never ends the function.
    #[allow(unsafe_code)]
    #[inline]
    pub(crate) fn if_running<T>(use_frame: impl FnOnce(&mut Frame<'_>) -> T) -> Option<T> {
        let taken = Restore(RUNNING.take());
        let mut frame = taken.0?;
        // SAFETY: the pointer is there only while `enter` is on this thread's stack, holding the
        // frame's exclusive borrow. It is taken out while in use, so this reference is the only
        // one. `use_frame` must accept any lifetime, so it can neither keep a part of the frame
        // nor put something shorter-lived into it.
        Some(use_frame(unsafe { frame.as_mut() }))
    }
}

/// The part of an entity that is not its fields. See [`Entity`](crate::Entity) for the methods.
#[derive(Default)]
pub struct Context {
    key: OnceCell<Box<str>>,
}

impl Context {
    pub fn key(&self) -> &str {
        self.key.get_or_init(|| Frame::with(|frame| frame.key.into()))
    }

    pub fn now(&self) -> u64 {
        Frame::with(|frame| frame.scope.now())
    }

    pub fn random(&self) -> u64 {
        Frame::with(|frame| frame.scope.random())
    }
}
