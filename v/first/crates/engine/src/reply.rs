//! What workers send back to gateways.

use serde::{Deserialize, Serialize};

use crate::{Epoch, Malformed};

/// A transaction's place in the one serial order. Clients see `[epoch, rank]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub rank: i64,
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
        code: &'a str,
        message: &'a str,
    },
    /// The ID belongs to a different call.
    IdReused,
    /// To a lookup: there is no such request.
    NotFound,
    /// To a lookup: it has not finished yet.
    Unfinished,
    /// It was dropped without effect, because its entity has more work than it can do.
    Shed,
}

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

    /// Reads replies that were written one after another.
    pub fn read_all(mut replies: &'a [u8]) -> impl Iterator<Item = Result<Self, Malformed>> {
        std::iter::from_fn(move || {
            if replies.is_empty() {
                return None;
            }
            let taken = postcard::take_from_bytes(std::mem::take(&mut replies));
            Some(taken.map_err(|_| Malformed("reply")).map(|(reply, rest)| {
                replies = rest;
                reply
            }))
        })
    }
}
