//! The processes in which slow functions run, as the engine and as such a process see each other.
//!
//! The engine makes and reads all their messages: see `run::slow`.

use std::time::Duration;

use crate::FunctionId;

/// One worker's helper processes.
pub trait Helpers: Send {
    /// One that is idle, to run this function. It never blocks.
    fn take(&mut self, function: FunctionId) -> Result<Box<dyn Helper>, NoHelper>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoHelper {
    /// One will be idle later.
    Busy,
    /// None can be started.
    Broken,
}

/// Dropping it abandons whatever it runs.
pub trait Helper: Send {
    /// Each message gets one in return.
    fn send(&mut self, message: &[u8]);

    /// Waits for that one, for about `patience` from when the helper got a CPU.
    fn receive(&mut self, patience: Duration) -> Heard;

    /// Gives it back, once its functions have all ended.
    fn finish(self: Box<Self>);
}

#[derive(Debug)]
pub enum Heard {
    /// With the time for which the function has computed or slept since the last message.
    Message(Vec<u8>, Duration),
    Nothing,
    /// The function has passed the limit on time or on memory, and the helper has ended.
    OverLimit,
    /// The helper has ended for any other cause, which may or may not be the function.
    Lost,
}

/// A helper's end of the link.
pub trait Line {
    /// Sends a message and waits for the engine's, or returns `None` once the engine has abandoned the run.
    fn ask(&mut self, message: &[u8]) -> Option<Vec<u8>>;
}
