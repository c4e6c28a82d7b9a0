//! What workers tell gateways about time, so that a gateway can say where each call's time went.
//! Nothing else depends on it, and any of it may be lost.

use std::time::Duration;

use epochwright_engine::{Epoch, Malformed};
use serde::{Deserialize, Serialize};

/// No frame of replies begins with these bytes, because a ticket's encoding ends within ten bytes.
const MARK: [u8; 10] = [0xff; 10];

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
    /// The log acknowledged an epoch's cut.
    CutAppended { epoch: Epoch, at: T },
    /// The next frame has replies from this epoch.
    Replies(EpochTimes<T>),
    /// The functions of a traced call, in program order. Its reply follows.
    Functions { ticket: u64, spans: Vec<FunctionSpan> },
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
    /// When the worker had read the cut and released the replies.
    pub confirmed: T,
}

impl TimingFrame {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, MARK.to_vec()).expect("a vector takes any write")
    }

    /// `None` for a frame of replies.
    pub fn decode(frame: &[u8]) -> Option<Result<Self, Malformed>> {
        Some(postcard::from_bytes(frame.strip_prefix(&MARK)?).map_err(|_| Malformed("timing")))
    }
}

impl<T> Timing<T> {
    /// The same, on another clock.
    pub fn map<U>(self, convert: impl Fn(T) -> U) -> Timing<U> {
        match self {
            Self::Taken { epoch, at, records } => {
                let records = records.into_iter().map(|(ticket, read)| (ticket, convert(read)));
                Timing::Taken { epoch, at: convert(at), records: records.collect() }
            }
            Self::CutAppended { epoch, at } => Timing::CutAppended { epoch, at: convert(at) },
            Self::Functions { ticket, spans } => Timing::Functions { ticket, spans },
            Self::Replies(EpochTimes { epoch, began, steps, applied, confirmed }) => {
                let [began, applied, confirmed] = [began, applied, confirmed].map(&convert);
                let steps = steps.into_iter().map(convert).collect();
                Timing::Replies(EpochTimes { epoch, began, steps, applied, confirmed })
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::Reply;

    use super::*;

    #[test]
    fn the_reply_with_the_longest_ticket_is_not_taken_for_timing() {
        let mut frame = Vec::new();
        Reply::OUT_OF_MEMORY.write(&mut frame);
        assert!(TimingFrame::decode(&frame).is_none());
    }
}
