//! How a function stops early.

use std::fmt;

use epochwright_engine::Stop;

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
                // Ask for the other answers too. An abort among them is not yet known to be the
                // first, so it only ends the asking.
                calls.find(|call| matches!(call, Err(Error(Stop::Abort(_)))));
                return Err(Error(Stop::Pending));
            }
            Err(aborted) => return Err(aborted),
        }
    }
    Ok(results)
}
