//! How a function stops early.

use std::any::Any;
use std::fmt;

use epochwright_engine::Stop;

use crate::frame::Frame;

/// What a function that can abort returns.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Ends the transaction. Pass it on with `?`.
///
/// It cannot be inspected or recovered from: once a call has failed, the transaction is over,
/// whatever its caller goes on to do.
pub struct Error(pub(crate) Stop);

impl Error {
    /// An abort, for `ok_or_else` and `map_err`. See [`abort`].
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self(Stop::abort(code, message))
    }
}

impl fmt::Debug for Error {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Undoes the whole transaction. The client gets the `code`, for programs, and the `message`, for
/// people.
pub fn abort<T>(code: impl Into<String>, message: impl Into<String>) -> Result<T> {
    Err(Error::new(code, message))
}

/// Ends the running function. The engine takes the payload as its outcome.
///
/// An abort that the engine has not seen must go this way: a function could ignore an [`Error`].
pub(crate) fn unwind(stop: Stop) -> ! {
    std::panic::resume_unwind(Box::new(stop))
}

/// Notes that a method of the running entity begins. Returns whether another of its methods has called it.
#[inline]
pub fn begin_method() -> bool {
    Frame::if_running(|frame| std::mem::replace(&mut frame.has_begun, true)).unwrap_or(false)
}

/// Runs the body of a method that can abort. Only the engine gets that abort, so no method can ignore it.
#[inline]
pub fn fallible_method<T, E: 'static>(body: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let is_nested = begin_method();
    body().inspect_err(|error| {
        if is_nested && let Some(Error(abort @ Stop::Abort(_))) = (error as &dyn Any).downcast_ref()
        {
            unwind(abort.clone());
        }
    })
}

/// What a helper has returned, under a name that does not show whether it can abort.
pub struct Returned<R>(R);

impl<R> Returned<R> {
    /// Runs the helper's body.
    #[inline]
    pub fn of(body: impl FnOnce() -> R) -> Self {
        Self(body())
    }
}

impl<T> Returned<Result<T>> {
    /// Ends the transaction if this is an abort.
    #[inline]
    pub fn unless_aborted(self) -> Result<T> {
        fallible_method(|| self.0)
    }
}

/// The method of that name for any other type.
pub trait CannotAbort<R> {
    /// Gives the value back.
    fn unless_aborted(self) -> R;
}

impl<R> CannotAbort<R> for Returned<R> {
    #[inline]
    fn unless_aborted(self) -> R {
        self.0
    }
}

/// Collects the results of many calls, or fails with the first error.
///
/// It means the same as a loop with `?`, but the calls travel together, so a thousand of them take
/// about as long as one.
pub fn all<T>(calls: impl IntoIterator<Item = Result<T>>) -> Result<Vec<T>> {
    let mut calls = calls.into_iter();
    let mut results = Vec::new();
    while let Some(call) = calls.next() {
        match call {
            Ok(result) => results.push(result),
            Err(Error(Stop::Pending)) => {
                // Request the other results too. An abort among them may not be the first in
                // program order, so it only ends this loop.
                calls.find(|call| matches!(call, Err(Error(Stop::Abort(_)))));
                return Err(Error(Stop::Pending));
            }
            Err(aborted) => return Err(aborted),
        }
    }
    Ok(results)
}
