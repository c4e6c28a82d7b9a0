//! Tells a gateway what a read's answer depends on. The worker keeps nothing of it.

use crate::model::encoding::append;
use crate::model::waiter::Waiter;
use crate::run::Run;
use crate::{Answer, Request, SourceId, Sources};

/// The [`Sources`] of a run, which outlive it.
pub(super) struct RunSources {
    entities: Vec<u8>,
    time: bool,
    caller: bool,
}

impl RunSources {
    /// `None` if the run is unfinished, or its gateway needs none.
    pub(super) fn of(run: &Run, waiter: Waiter) -> Option<Self> {
        let (is_watched, caller) = (waiter.ticket & Request::WATCHED != 0, run.used_caller);
        (run.outcome.is_some() && (is_watched || caller)).then(|| {
            let keys = run.touches.iter().take_while(|_| is_watched);
            let ids = keys.flat_map(|(key, _)| SourceId::of(key.bytes()).0.to_le_bytes());
            Self { entities: ids.collect(), time: run.used_time, caller }
        })
    }

    pub(super) fn attach<'a>(&'a self, answer: &Answer, buffer: &'a mut Vec<u8>) -> Answer<'a> {
        append(buffer, answer);
        let sources = Sources { entities: &self.entities, time: self.time, caller: self.caller };
        Answer::Sourced { sources, answer: buffer }
    }
}
