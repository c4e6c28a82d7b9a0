//! What one transaction asked of one entity, and all that the entity said.
//!
//! A trace is a list of encoded [`TraceEntry`] values in program order. It breaks off where the run
//! first stopped. It begins with the caller, unless that is the usual one.

use serde::{Deserialize, Serialize};

use crate::model::encoding::append;
use crate::{Caller, FunctionId, Json, Stop};

/// The function with which a trace begins.
pub(crate) fn first_function(trace: &[u8]) -> FunctionId {
    let (_enter, function): (u8, _) = postcard::from_bytes(open(trace).1).expect("a trace");
    function
}

/// No entry begins with this byte.
const CALLER: u8 = u8::MAX;

#[cold]
pub(super) fn begin(trace: &mut Vec<u8>, caller: Caller) {
    append(trace, &(CALLER, caller));
}

/// The caller, and the entries.
#[inline]
pub(super) fn open(trace: &[u8]) -> (Caller<'_>, &[u8]) {
    match trace {
        [CALLER, rest @ ..] => postcard::take_from_bytes(rest).expect("a trace"),
        entries => (Caller::Token, entries),
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum TraceEntry<'a> {
    /// One of its functions begins. After a `Call`, this is re-entry.
    Enter {
        function: FunctionId,
        #[serde(with = "serde_bytes")]
        arguments: &'a [u8],
        result_used: bool,
        /// The place in program order, for [diagnostics](crate::model::diagnostic).
        tick: u32,
    },
    Call(#[serde(borrow)] crate::Invocation<'a>),
    /// What the last call returned, and the tick at which it did.
    Answer(#[serde(with = "serde_bytes")] &'a [u8], u32),
    Return(#[serde(with = "serde_bytes")] &'a [u8]),
    Abort {
        code: &'a str,
        message: &'a str,
    },
    Emit {
        topic: &'a str,
        #[serde(with = "serde_bytes")]
        value: &'a [u8],
    },
}

impl<'a> TraceEntry<'a> {
    /// How a function ended, unless it is still waiting.
    pub(super) fn exit(returned: &'a Result<Json, Stop>) -> Option<Self> {
        match returned {
            Ok(result) => Some(Self::Return(result)),
            Err(Stop::Abort(abort)) => {
                Some(Self::Abort { code: &abort.code, message: &abort.message })
            }
            Err(Stop::Pending) => None,
        }
    }

    pub(super) fn record(&self, trace: &mut Vec<u8>) {
        append(trace, self);
    }
}
