//! What workers tell gateways about time, so that a gateway can say where each call's time went.
//! Nothing else depends on it, and any of it may be lost.

use std::time::Duration;

use epochwright_engine::{Epoch, GatewayId};
use serde::{Deserialize, Serialize};

/// A frame from a worker to a gateway. Its times are from the worker's monotonic clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimingFrame {
    pub sent: Duration,
    pub timing: Timing<Duration>,
}

/// `T` is a moment on some clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Timing<T> {
    /// An epoch took these records of the gateway. Each has its first ticket, and when it was read.
    Taken { epoch: Epoch, at: T, records: Vec<(u64, T)> },
    /// The next frame of replies is from this epoch.
    Replies(EpochTimes<T>),
    /// The functions of a traced call, in program order. They are held with the next frame of replies.
    Functions { ticket: u64, spans: Vec<FunctionSpan> },
}

/// A record of the input log that an epoch took. It names no moment, so that another worker can pass it on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TakenRecord {
    pub gateway: GatewayId,
    pub first_ticket: u64,
    /// How long before the epoch began it had been read.
    pub waited: Duration,
}

/// One function of a traced call, in the run that counted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionSpan {
    /// As in `wallet.debit`.
    pub function: String,
    pub key: String,
    pub worker: String,
    /// 0 for the function that the client called. A function's caller is the last span before it
    /// with a lower depth.
    pub depth: u32,
    /// When it began, on that worker's wall clock.
    pub unix_micros: u64,
    pub took: Duration,
}

/// An epoch, as one worker went through it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochTimes<T> {
    pub epoch: Epoch,
    pub began: T,
    /// When each step was delivered.
    pub steps: Vec<T>,
    /// When the engine had finished with the last step's messages.
    pub applied: T,
}

impl<T> Timing<T> {
    /// The same, on another clock.
    pub fn map<U>(self, convert: impl Fn(T) -> U) -> Timing<U> {
        match self {
            Self::Taken { epoch, at, records } => {
                let records = records.into_iter().map(|(ticket, read)| (ticket, convert(read)));
                Timing::Taken { epoch, at: convert(at), records: records.collect() }
            }
            Self::Functions { ticket, spans } => Timing::Functions { ticket, spans },
            Self::Replies(EpochTimes { epoch, began, steps, applied }) => {
                let [began, applied] = [began, applied].map(&convert);
                let steps = steps.into_iter().map(convert).collect();
                Timing::Replies(EpochTimes { epoch, began, steps, applied })
            }
        }
    }
}
