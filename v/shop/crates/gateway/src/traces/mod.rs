//! OpenTelemetry traces of sampled calls.
//!
//! Only gateways sample and export. A traced call has one bit set in its ticket, and no trace ID goes
//! into the log. Workers time the functions of such a call, and send those times just before its reply.
//! The gateway then makes all the call's spans, with the stages that [`latency`](crate::latency) knows.
//!
//! Without the Cargo feature `otlp`, a [`Trace`] cannot exist, and the compiler removes all of this.

#[cfg(not(feature = "otlp"))]
mod disabled;
#[cfg(feature = "otlp")]
mod otlp;

#[cfg(not(feature = "otlp"))]
use self::disabled as exporter;
pub(crate) use self::exporter::{Parent, Trace};
#[cfg(feature = "otlp")]
use self::otlp as exporter;

/// Starts exporting if the standard variables name a receiver. Calls matter more than traces, so a
/// mistake in those variables only leaves a warning. Call it outside any async runtime.
pub(crate) fn start() {
    let is_wanted = otlp_setting("ENDPOINT").is_some()
        && !variable("OTEL_SDK_DISABLED").is_some_and(|value| value.eq_ignore_ascii_case("true"))
        && variable("OTEL_TRACES_EXPORTER").is_none_or(|names| names.contains("otlp"));
    match is_wanted.then(exporter::start) {
        Some(Ok(())) => tracing::info!("exporting traces by OTLP"),
        Some(Err(error)) => tracing::warn!("no traces will be exported: {error:#}"),
        None => {}
    }
}

fn otlp_setting(name: &str) -> Option<String> {
    let of_traces = variable(&format!("OTEL_EXPORTER_OTLP_TRACES_{name}"));
    of_traces.or_else(|| variable(&format!("OTEL_EXPORTER_OTLP_{name}")))
}

/// The specification treats an empty variable as unset.
fn variable(name: &str) -> Option<String> {
    std::env::var(name).ok().filter(|value| !value.is_empty())
}
