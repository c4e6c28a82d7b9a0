//! What one transaction asked of one entity, and all that the entity said.
//!
//! A trace is a list of encoded [`TraceEntry`] values in program order. It breaks off where the run
//! first stopped, but for further calls to the entity that it lacked. It begins with the caller, unless that is the usual one.

use serde::{Deserialize, Serialize};

use crate::model::encoding::{append, read_all};
use crate::{Caller, FunctionId, Json, Stop};

/// The function with which a trace begins.
pub(crate) fn first_function(trace: &[u8]) -> FunctionId {
    let (_enter, function): (u8, _) = postcard::from_bytes(open(trace).1).expect("a trace");
    function
}

/// Whether the caller of that function has used its result.
pub(crate) fn uses_result(trace: &[u8]) -> bool {
    let first = postcard::from_bytes(open(trace).1).expect("a trace");
    matches!(first, TraceEntry::Enter { result_used: true, .. })
}

/// The caller, and the functions with their arguments that began while no other of the entity was running.
pub(super) fn outer_calls(trace: &[u8]) -> (Caller<'_>, impl Iterator<Item = (FunctionId, &[u8])>) {
    let ((caller, entries), mut running) = (open(trace), 0u32);
    let calls = read_all(entries).filter_map(move |entry| match entry {
        TraceEntry::Enter { function, arguments, .. } => {
            running += 1;
            (running == 1).then_some((function, arguments))
        }
        TraceEntry::Return(_) | TraceEntry::Abort { .. } => {
            running = running.saturating_sub(1);
            None
        }
        _ => None,
    });
    (caller, calls)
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
