//! Times one function of a traced call.

use std::time::Duration;

use crate::{Detail, Diagnostic, Invocation, Monitor};

pub(super) struct OpenSpan {
    tick: u32,
    unix_micros: u64,
    began: Duration,
}

impl OpenSpan {
    #[cold]
    pub(super) fn begin(tick: u32, monitor: &dyn Monitor) -> Self {
        Self { tick, unix_micros: monitor.unix_micros(), began: monitor.elapsed() }
    }

    /// `returned_at` is the tick at which the function returned a result, if it did. Otherwise the
    /// transaction ended inside it.
    #[cold]
    pub(super) fn end(
        self,
        invocation: Invocation,
        returned_at: Option<u32>,
        monitor: &dyn Monitor,
    ) -> Diagnostic {
        let Self { tick, unix_micros, began } = self;
        let (took, last_tick) = (monitor.elapsed() - began, returned_at.unwrap_or(u32::MAX));
        let span = Detail::Span { unix_micros, took, last_tick };
        Diagnostic::new(tick, invocation.function, invocation.key, span)
    }
}
