//! Writes functions' log lines, reports slow calls, and makes spans for the gateways that trace them.
//!
//! A thread of its own writes the lines, so that a slow disk or a full pipe delays no epoch. If that
//! thread falls too far behind, lines are dropped and counted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use epochwright_cluster::{FunctionSpan, Timing, View};
use epochwright_engine::{
    Application, CallReport, Detail, Diagnostic, FunctionId, GatewayId, Level, Origin,
};

use super::gateways::Frame;
use super::metrics::Metrics;
use super::timing;
use crate::logging::FUNCTION_TARGET;
use crate::tuning::TUNING;

pub(super) struct CallReporter {
    shared: Arc<Shared>,
    /// The workers' names, by index.
    workers: Vec<String>,
    queue: Option<Sender<Vec<CallReport>>>,
    /// It closes when the writer has ended.
    ended: Receiver<()>,
}

struct Shared {
    /// By function ID.
    names: Vec<String>,
    metrics: Metrics,
    queued_bytes: AtomicUsize,
}

impl Shared {
    fn name(&self, function: FunctionId) -> &str {
        self.names.get(usize::from(function.0)).map_or("unknown", String::as_str)
    }
}

impl CallReporter {
    pub(super) fn start(application: &dyn Application, metrics: Metrics) -> std::io::Result<Self> {
        let names = application.functions().iter().map(ToString::to_string).collect();
        let shared = Arc::new(Shared { names, metrics, queued_bytes: AtomicUsize::new(0) });
        let ((queue, queued), (running, ended)) = (channel::<Vec<CallReport>>(), channel());
        let mut writer = Writer { shared: shared.clone(), warned: BTreeMap::new() };
        std::thread::Builder::new().name("function-log".into()).spawn(move || {
            for calls in queued {
                calls.iter().for_each(|call| writer.write(call));
                writer.shared.queued_bytes.fetch_sub(bytes(&calls), Relaxed);
            }
            drop(running);
        })?;
        Ok(Self { shared, workers: Vec::new(), queue: Some(queue), ended })
    }

    /// An epoch's reports come before any later view.
    pub(super) fn set_view(&mut self, view: &View) {
        self.workers = view.members.iter().map(|member| member.name.clone()).collect();
    }

    pub(super) fn spans_for_gateways<'a>(
        &self,
        call: &'a CallReport,
    ) -> impl Iterator<Item = (GatewayId, Frame)> + use<'a> {
        let spans = self.spans(call);
        call.tracers.iter().map(move |&(gateway, ticket)| {
            (gateway, timing::frame(Timing::Functions { ticket, spans: spans.clone() }))
        })
    }

    pub(super) fn report(&self, calls: Vec<CallReport>) {
        let Shared { queued_bytes, metrics, .. } = &*self.shared;
        if queued_bytes.load(Relaxed) > TUNING.functions.queued_log_bytes {
            return metrics.dropped_lines(calls.len());
        }
        queued_bytes.fetch_add(bytes(&calls), Relaxed);
        self.queue.iter().zip([calls]).for_each(|(queue, calls)| _ = queue.send(calls));
    }

    fn spans(&self, call: &CallReport) -> Vec<FunctionSpan> {
        // The last tick of each function that has yet to return.
        let mut open = Vec::new();
        let spans = call.diagnostics.iter().filter_map(|(worker, diagnostic)| {
            let Detail::Span { unix_micros, took, last_tick } = diagnostic.detail else {
                return None;
            };
            open.retain(|last| diagnostic.tick <= *last);
            open.push(last_tick);
            Some(FunctionSpan {
                function: self.shared.name(diagnostic.function).into(),
                key: diagnostic.key.clone(),
                worker: self.workers.get(usize::from(*worker)).cloned().unwrap_or_default(),
                depth: open.len() as u32 - 1,
                unix_micros,
                took,
            })
        });
        spans.collect()
    }
}

/// A worker that stops in good order first writes the lines that it has.
impl Drop for CallReporter {
    fn drop(&mut self) {
        self.queue = None;
        let _ = self.ended.recv_timeout(TUNING.functions.flush_timeout);
    }
}

fn bytes(calls: &[CallReport]) -> usize {
    let diagnostics = calls.iter().flat_map(|call| &call.diagnostics);
    size_of_val(calls) + diagnostics.map(|(_, diagnostic)| diagnostic.bytes()).sum::<usize>()
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Warning {
    Slow,
    Truncated,
}

struct Writer {
    shared: Arc<Shared>,
    /// When each warning was last written for each function, and how many were left out since.
    warned: BTreeMap<(FunctionId, Warning), (Instant, u64)>,
}

impl Writer {
    fn write(&mut self, call: &CallReport) {
        let (request, origin) = match &call.origin {
            Origin::Request(id) => (Some(id.as_str()), None),
            Origin::Read => (None, Some("read")),
            Origin::Timer => (None, Some("timer")),
        };
        let (aborted, shared) = (call.abort_code.as_deref(), self.shared.clone());
        let position = call.position.map(|it| tracing::field::debug([it.epoch as i64, it.rank]));
        for (_, Diagnostic { function: id, key, detail, .. }) in &call.diagnostics {
            let (function, key) = (shared.name(*id), key.as_str());
            macro_rules! write_line {
                ($target:expr, $level:ident, $($rest:tt)+) => {
                    tracing::event!(
                        target: $target,
                        tracing::Level::$level,
                        request, origin, function, key, position, aborted, $($rest)+
                    )
                };
            }
            match detail {
                Detail::Line(level, text) => {
                    // Each gets the request ID, so that a search finds it and none can pose as the runtime's.
                    for line in text.trim_end().split('\n') {
                        match level {
                            Level::Error => write_line!(FUNCTION_TARGET, ERROR, "{line}"),
                            Level::Warn => write_line!(FUNCTION_TARGET, WARN, "{line}"),
                            Level::Info => write_line!(FUNCTION_TARGET, INFO, "{line}"),
                            Level::Debug => write_line!(FUNCTION_TARGET, DEBUG, "{line}"),
                            Level::Trace => write_line!(FUNCTION_TARGET, TRACE, "{line}"),
                        }
                    }
                }
                Detail::Slow(took) => {
                    if let Some(unreported) = self.is_due(*id, Warning::Slow) {
                        let took = Duration::from_millis(took.as_millis() as u64);
                        write_line!(module_path!(), WARN, ?took, unreported, "a slow function ran");
                    }
                }
                Detail::Truncated => {
                    shared.metrics.dropped_lines(1);
                    if let Some(unreported) = self.is_due(*id, Warning::Truncated) {
                        write_line!(
                            module_path!(),
                            WARN,
                            unreported,
                            "a function's log lines or spans were dropped, because there were too many"
                        );
                    }
                }
                Detail::Span { .. } | Detail::Aborted => {}
            }
        }
    }

    /// If the warning should be written now, returns how many were left out before it.
    fn is_due(&mut self, function: FunctionId, warning: Warning) -> Option<u64> {
        let key = (function, warning);
        match self.warned.get_mut(&key) {
            Some((at, left_out)) if at.elapsed() < TUNING.functions.warning_interval => {
                *left_out += 1;
                None
            }
            _ => Some(self.warned.insert(key, (Instant::now(), 0)).map_or(0, |(_, count)| count)),
        }
    }
}
