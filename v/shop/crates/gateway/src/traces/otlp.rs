//! Makes spans with the OpenTelemetry SDK, which exports them from a thread of its own.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant, SystemTime};

use epochwright_cluster::FunctionSpan;
use epochwright_engine::{Answer, Position};
use opentelemetry::propagation::TextMapPropagator;
use opentelemetry::trace::{Span as _, SpanKind, Status, TraceContextExt, Tracer, TracerProvider};
use opentelemetry::{Context, KeyValue};
use opentelemetry_otlp::SpanExporter;
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{
    BatchConfigBuilder, BatchSpanProcessor, SdkTracer, SdkTracerProvider, Span,
};

use super::{otlp_setting, variable};
use crate::latency::EPOCH_SPAN;
use crate::tuning::TUNING;
use crate::validate::Unchecked;

static EXPORTER: OnceLock<Exporter> = OnceLock::new();

struct Exporter {
    tracer: SdkTracer,
    started: Instant,
    /// For calls without a parent, and for those with one, so that the former cannot displace the
    /// latter. Each is the time in microseconds up to which the allowed rate has been used.
    used_until: [AtomicU64; 2],
}

/// The SDK itself reads the variables for the endpoint, the headers, the sampler and the batches.
pub(super) fn start() -> anyhow::Result<()> {
    if let Some(other) = otlp_setting("PROTOCOL").filter(|name| name != "http/protobuf") {
        anyhow::bail!("the OTLP protocol is `{other}`, and only `http/protobuf` is supported");
    }
    let mut batches = BatchConfigBuilder::default();
    if variable("OTEL_BSP_MAX_QUEUE_SIZE").is_none() {
        batches = batches.with_max_queue_size(TUNING.traces.queued_spans);
    }
    let exporter = SpanExporter::builder().with_http().build()?;
    let processor = BatchSpanProcessor::builder(exporter).with_batch_config(batches.build());
    let is_named = variable("OTEL_SERVICE_NAME").is_some()
        || variable("OTEL_RESOURCE_ATTRIBUTES").is_some_and(|it| it.contains("service.name"));
    let resource = Resource::builder();
    let resource = if is_named { resource } else { resource.with_service_name("epochwright") };
    let provider = SdkTracerProvider::builder()
        .with_span_processor(processor.build())
        .with_resource(resource.build())
        .build();
    // The tracer keeps its provider alive.
    let (tracer, started) = (provider.tracer("epochwright"), Instant::now());
    EXPORTER.get_or_init(|| Exporter { tracer, started, used_until: Default::default() });
    Ok(())
}

/// The caller's span, if it sent a valid `traceparent` and traces are being exported.
#[derive(Default)]
pub(crate) struct Parent(Option<Context>);

impl Parent {
    #[inline]
    pub(crate) fn parse(traceparent: Option<&str>) -> Self {
        let context = traceparent.filter(|_| EXPORTER.get().is_some()).map(|text| {
            let headers = HashMap::from([("traceparent".to_owned(), text.to_owned())]);
            TraceContextPropagator::new().extract_with_context(&Context::new(), &headers)
        });
        Self(context.filter(TraceContextExt::has_active_span))
    }
}

/// The open span of one sampled call.
pub(crate) struct Trace {
    tracer: &'static SdkTracer,
    span: Box<Span>,
    functions: Vec<FunctionSpan>,
}

impl Trace {
    /// Returns `None` unless the call is sampled.
    #[inline]
    pub(crate) fn begin(parent: &Parent, call: &Unchecked<'_>) -> Option<Self> {
        Self::sample(EXPORTER.get()?, parent, call)
    }

    fn sample(
        exporter: &'static Exporter,
        Parent(parent): &Parent,
        call: &Unchecked<'_>,
    ) -> Option<Self> {
        let Exporter { tracer, started, used_until } = exporter;
        let (used_until, now) =
            (&used_until[usize::from(parent.is_some())], started.elapsed().as_micros() as u64);
        if used_until.load(Relaxed) > now + 1_000_000 {
            return None;
        }
        let builder = tracer.span_builder("call").with_kind(SpanKind::Server);
        let mut span =
            builder.start_with_context(tracer, parent.as_ref().unwrap_or(&Context::new()));
        if !span.is_recording() {
            return None;
        }
        used_until.fetch_max(now, Relaxed);
        used_until.fetch_add(1_000_000 / TUNING.traces.per_second, Relaxed);
        let kind = if call.is_read { "read" } else { "call" };
        span.update_name(format!("{kind} {}.{}", call.entity, call.function));
        span.set_attribute(KeyValue::new("epochwright.request_id", call.id.to_owned()));
        span.set_attribute(KeyValue::new("epochwright.key", call.key.to_owned()));
        Some(Self { tracer, span: Box::new(span), functions: Vec::new() })
    }

    pub(crate) fn set_functions(&mut self, functions: &[FunctionSpan]) {
        self.functions = functions.to_vec();
    }

    pub(crate) fn finish(mut self, answer: &Answer, stages: &[(&'static str, Range<Instant>)]) {
        let call = context_of(&self.span);
        // The span that a function at each depth belongs to.
        let mut callers = vec![call.clone()];
        let (now, wall_clock) = (Instant::now(), SystemTime::now());
        for (name, times) in stages {
            let [start, end] = [times.start, times.end].map(|moment| wall_clock - (now - moment));
            let stage = self.child(&call, (*name).into(), start..end, Vec::new());
            if *name == EPOCH_SPAN {
                callers[0] = stage;
            }
        }
        for FunctionSpan { function, key, worker, depth, unix_micros, took } in
            std::mem::take(&mut self.functions)
        {
            let start = SystemTime::UNIX_EPOCH + Duration::from_micros(unix_micros);
            let end = start.checked_add(took).unwrap_or(start);
            let attributes = vec![
                KeyValue::new("epochwright.key", key),
                KeyValue::new("epochwright.worker", worker),
            ];
            callers.truncate(depth as usize + 1);
            let caller = callers.last().expect("the call itself stays");
            callers.push(self.child(caller, function, start..end, attributes));
        }
        match *answer {
            Answer::Committed { position, .. } => self.end("committed", Some(position)),
            Answer::Aborted { position, code, .. } => {
                self.span.set_attribute(KeyValue::new("epochwright.abort_code", code.to_owned()));
                self.end("aborted", Some(position));
            }
            Answer::IdReused | Answer::IdExpired | Answer::NotReadOnly => {
                self.end("rejected", None)
            }
            // Dropping it says `retry`.
            _ => {}
        }
    }

    fn child(
        &self,
        parent: &Context,
        name: String,
        times: Range<SystemTime>,
        attributes: Vec<KeyValue>,
    ) -> Context {
        let builder = self.tracer.span_builder(name).with_start_time(times.start);
        let mut span = builder.with_attributes(attributes).start_with_context(self.tracer, parent);
        span.end_with_timestamp(times.end);
        context_of(&span)
    }

    fn end(&mut self, outcome: &'static str, position: Option<Position>) {
        self.span.set_attribute(KeyValue::new("epochwright.outcome", outcome));
        if let Some(Position { epoch, rank }) = position {
            self.span
                .set_attribute(KeyValue::new("epochwright.position", format!("[{epoch}, {rank}]")));
        }
        self.span.end();
    }
}

/// A call that was shed, timed out or lost its client has no final reply.
impl Drop for Trace {
    fn drop(&mut self) {
        if self.span.is_recording() {
            self.span.set_status(Status::error("the call got no final reply"));
            self.end("retry", None);
        }
    }
}

fn context_of(span: &Span) -> Context {
    Context::new().with_remote_span_context(span.span_context().clone())
}
