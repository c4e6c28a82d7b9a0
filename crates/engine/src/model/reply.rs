//! What workers send back to gateways.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Malformed, Sources};

/// A transaction's place in the one serial order. Clients see `[epoch, rank]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub rank: i64,
}

impl Position {
    /// The position of a read: after all of the epoch's transactions, and still exact as a JSON
    /// number.
    pub fn after(epoch: Epoch) -> Self {
        Self { epoch, rank: 1 << 52 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer<'a> {
    Committed {
        position: Position,
        /// JSON text.
        #[serde(with = "serde_bytes")]
        result: &'a [u8],
    },
    Aborted {
        position: Position,
        #[serde(deserialize_with = "crate::model::text::deserialize")]
        code: &'a str,
        #[serde(deserialize_with = "crate::model::text::deserialize")]
        message: &'a str,
    },
    /// The ID belongs to a different call.
    IdReused,
    /// To a lookup, or a check of an ID: there is no such request.
    NotFound,
    /// To a lookup: it has not finished yet.
    Unfinished,
    /// It was dropped without effect, because its entity has more work than it can do.
    Shed,
    /// It was dropped without effect, because a worker is near its memory limit.
    ShortOfMemory,
    /// Only for the gateway: the call was dropped before it could run, or there was no memory
    /// for its reply. The gateway should send it again.
    SendAgain,
    /// It was dropped without effect, because workers keep failing and it may be the cause.
    Quarantined,
    /// The cluster's time has passed the ID's second. It may have taken effect, but cannot any more.
    IdExpired,
    /// To a read: it would have changed something.
    NotReadOnly,
    /// It was dropped without effect, because this flow, which is its function or its entity, has
    /// more calls than the cluster can run.
    Overloaded(u32),
    /// It was dropped without effect, because it emits to a topic that takes no events now.
    TopicBlocked,
    /// It was dropped without effect. A gateway of another version let it in, and the workers'
    /// version lacks the function, does not take those arguments, or has other marks for the public.
    OtherVersion,
    /// It was dropped without effect, because it reads the time or sets a timer, and the cluster's
    /// time stands still.
    TimeStandsStill,
    /// It was dropped without effect, because it needs an index that is still being built.
    IndexBuilding,
    /// To a read that is watched or has looked at its caller: another answer, and what that depends on.
    /// They are one reply, so that no gateway can get the one without the other.
    Sourced {
        #[serde(borrow)]
        sources: Sources<'a>,
        #[serde(with = "serde_bytes")]
        answer: &'a [u8],
    },
    /// Only for the gateway: what this call has waited for has come. The gateway should send it again, and no other.
    Ready,
}

/// The code of a call that hung or killed workers.
pub(crate) const SET_ASIDE: &str = "set_aside";

/// The JSON text of a result, or an abort's code and message.
pub(crate) type Ending<'a> = Result<&'a [u8], (&'a str, &'a str)>;

impl<'a> Answer<'a> {
    /// For a transaction whose first function has returned `result`.
    pub(crate) fn committed(position: Position, result: &'a [u8]) -> Self {
        let result = result.strip_suffix(&[crate::ONLY_FOR_CLIENTS]).unwrap_or(result);
        Self::Committed { position, result }
    }

    /// Takes a read's answer apart, if it has sources.
    pub fn without_sources(self) -> Result<(Self, Option<Sources<'a>>), Malformed> {
        let Self::Sourced { sources, answer } = self else { return Ok((self, None)) };
        match postcard::from_bytes(answer) {
            Ok(Self::Sourced { .. }) | Err(_) => Err(Malformed("answer to a read")),
            Ok(answer) => Ok((answer, Some(sources))),
        }
    }

    /// Whether the function was stopped or never ran, so that nobody knows what it would have looked at.
    pub fn is_set_aside(self) -> bool {
        matches!(self, Self::Aborted { code: SET_ASIDE, .. })
    }

    /// Decodes the answer that the engine has given to a finished transaction.
    pub(crate) fn decode_finished(answer: &[u8]) -> (Position, Ending<'_>) {
        match postcard::from_bytes(answer).expect("an engine's answer") {
            Answer::Committed { position, result } => (position, Ok(result)),
            Answer::Aborted { position, code, message } => (position, Err((code, message))),
            _ => unreachable!("a transaction commits or aborts"),
        }
    }

    /// The replay of an earlier release's epoch must give the reply that its client has had.
    pub(crate) fn set_aside(position: Position, is_from_earlier_release: bool) -> Self {
        let message = if is_from_earlier_release {
            "this call hung or killed a worker, and did so again when run alone on another"
        } else {
            "this call took too long, crashed a worker, or was cancelled by an operator, and had no \
             effect. Split long work into short calls, with a job (`for_each`) or timers, or fix the \
             function, and send it with a new ID. The workers' logs have the cause"
        };
        Self::Aborted { position, code: SET_ASIDE, message }
    }
}

/// In a frame, this byte in place of an answer repeats the answer before it.
pub(crate) const SAME_ANSWER: u8 = u8::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply<'a> {
    /// The ticket of the [`Request`](crate::Request) that this answers.
    pub ticket: u64,
    #[serde(borrow)]
    pub answer: Answer<'a>,
}

impl<'a> Reply<'a> {
    pub fn write(&self, replies: &mut Vec<u8>) {
        postcard::to_io(self, replies).expect("a vector takes any write");
    }

    /// Reads replies that were written one after another. Repeats of an answer borrow the same bytes.
    pub fn read_all(mut replies: &'a [u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        let mut last = None;
        std::iter::from_fn(move || {
            let frame = Some(std::mem::take(&mut replies)).filter(|frame| !frame.is_empty())?;
            let taken = postcard::take_from_bytes(frame).ok().and_then(|(ticket, rest)| {
                let answer;
                (answer, replies) = match rest {
                    [SAME_ANSWER, rest @ ..] => (last?, rest),
                    _ => postcard::take_from_bytes(rest).ok()?,
                };
                last = Some(answer);
                Some(Self { ticket, answer })
            });
            Some(taken.ok_or(Malformed("reply")))
        })
    }
}
