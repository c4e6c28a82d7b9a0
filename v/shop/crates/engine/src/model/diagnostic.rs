//! What a run reports besides its outcome: log lines, spans, and that it was slow.
//!
//! A transaction has no single run that counted. Its root may have run several times, and the owner
//! of each other entity may have run that visit again on a newer state. So the diagnostics that count
//! are, for each entity, those of the last run or check on that entity's owner.
//!
//! 1. A run counts the calls that it makes and the answers that it gets. That count is its *tick*.
//!    Visits carry their ticks, so every diagnostic has a place in program order, wherever it was made.
//! 2. Each worker keeps the latest diagnostics of each of its visits (`commit::diagnostics`).
//! 3. The step that closes the epoch takes them to the owner of the request's ID. That worker sorts them,
//!    and drops those after an abort, which a serial run would not have reached (`epoch::reports`).
//!
//! None of this is part of the state, the digest or the plan, and a replay reports nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::tuning::TUNING;
use crate::{FunctionId, GatewayId, Position, WorkerIndex};

/// How important a log line is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Level {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

/// One thing that is known about one function of a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Diagnostic {
    /// Its place in the transaction's program order.
    pub tick: u32,
    pub function: FunctionId,
    /// The start of the entity's key.
    pub key: String,
    pub detail: Detail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Detail {
    Line(Level, String),
    /// The function ran in a traced call. The functions that it called have ticks up to `last_tick`.
    Span {
        unix_micros: u64,
        took: Duration,
        last_tick: u32,
    },
    /// One run or check took this long, whether or not it counted.
    Slow(Duration),
    /// Some lines or spans are missing, because there were too many.
    Truncated,
    /// An owner found that the transaction aborts here. No report has one.
    Aborted,
}

impl Diagnostic {
    pub(crate) fn new(tick: u32, function: FunctionId, key: &str, detail: Detail) -> Self {
        let key = key[..key.floor_char_boundary(TUNING.diagnostics.key_bytes)].into();
        Self { tick, function, key, detail }
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        let text = if let Detail::Line(_, text) = &self.detail { text.len() } else { 0 };
        size_of::<Self>() + self.key.len() + text
    }
}

impl Detail {
    pub(crate) fn line(level: Level, text: &str) -> Self {
        Self::Line(level, text[..text.floor_char_boundary(crate::limits::LINE_BYTES)].into())
    }
}

/// Drops lines and spans once they exceed a size, and marks the place of the first.
pub(crate) struct SizeLimit(Option<usize>);

impl SizeLimit {
    pub(crate) fn new(bytes: usize) -> Self {
        Self(Some(bytes))
    }

    /// What to keep of the next diagnostic.
    pub(crate) fn apply(&mut self, diagnostic: Diagnostic) -> Option<Diagnostic> {
        if matches!(diagnostic.detail, Detail::Slow(_)) {
            return Some(diagnostic);
        }
        let room = self.0?.checked_sub(diagnostic.bytes());
        self.0 = room.filter(|_| diagnostic.detail != Detail::Truncated);
        Some(if room.is_some() {
            diagnostic
        } else {
            Diagnostic { detail: Detail::Truncated, ..diagnostic }
        })
    }
}

/// The diagnostics of one run or check, each with the hash of its entity's key. Most have none.
#[derive(Default)]
pub(crate) struct Recording(Option<Box<Recorded>>);

struct Recorded {
    diagnostics: Vec<(u64, Diagnostic)>,
    limit: SizeLimit,
}

impl Recording {
    #[cold]
    pub(crate) fn push(&mut self, entity: u64, diagnostic: Diagnostic) {
        let Recorded { diagnostics, limit } = &mut **self.0.get_or_insert_with(|| {
            let limit = SizeLimit::new(crate::limits::DIAGNOSTIC_BYTES);
            Box::new(Recorded { diagnostics: Vec::new(), limit })
        });
        diagnostics.extend(limit.apply(diagnostic).map(|kept| (entity, kept)));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(crate) fn take(&mut self) -> Vec<(u64, Diagnostic)> {
        self.0.take().map_or_else(Vec::new, |recorded| recorded.diagnostics)
    }
}

/// Two runs that differ only in their diagnostics are equal.
impl PartialEq for Recording {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl std::fmt::Debug for Recording {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_list().entries(self.0.iter().flat_map(|it| &it.diagnostics)).finish()
    }
}

/// What started a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// A call, with its request ID.
    Request(String),
    Read,
    Timer,
}

/// All the diagnostics of one transaction in one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CallReport {
    pub origin: Origin,
    /// `None` if it has not finished. The report then only says that it was slow.
    pub position: Option<Position>,
    pub abort_code: Option<String>,
    /// The gateways that trace it, each with its ticket.
    pub tracers: Vec<(GatewayId, u64)>,
    /// In program order, each with the worker that made it.
    pub diagnostics: Vec<(WorkerIndex, Diagnostic)>,
}
