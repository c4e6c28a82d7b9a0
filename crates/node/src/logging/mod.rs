//! Sets up a process's log, and diverts what a running function logs to the engine.
//!
//! A function may run many times for one call. The engine keeps the lines of the run that counted, and
//! the worker writes them under [`FUNCTION_TARGET`] once their epoch has committed.

mod output;

use std::fmt::{self, Write};
use std::io::IsTerminal;
use std::sync::Arc;

use epochwright_engine::{Application, Level};
pub(crate) use output::flush;
use tracing::field::{Field, Visit};
use tracing::{Event, Subscriber};
use tracing_subscriber::fmt::writer::{BoxMakeWriter, MakeWriterExt};
use tracing_subscriber::layer::{Context, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;
use tracing_subscriber::{EnvFilter, Layer};

pub(crate) const FUNCTION_TARGET: &str = "function";
/// The runtime's own reports, such as that of a panic, are written at once.
const OWN_TARGETS: [&str; 2] = ["epochwright_node", "epochwright_python"];

/// A process that `may_fork` writes its lines directly, since its child would have no thread for them.
pub(crate) fn start(
    application: Arc<dyn Application>,
    as_json: bool,
    may_fork: bool,
) -> std::io::Result<()> {
    // Functions' lines have their own thread and limit, so they cannot crowd out the runtime's.
    let of_functions = std::io::stderr.with_filter(|line| line.target() == FUNCTION_TARGET);
    let of_runtime = match may_fork {
        true => BoxMakeWriter::new(std::io::stderr),
        false => BoxMakeWriter::new(output::Output::start()?),
    };
    let logger = tracing_subscriber::fmt()
        .with_env_filter(filter())
        .with_ansi(std::io::stderr().is_terminal())
        .with_writer(of_functions.or_else(of_runtime))
        // Reporting a failed write, for example on a full disk, would panic.
        .log_internal_errors(false);
    let diversion = FunctionLines(application);
    if as_json {
        logger.json().flatten_event(true).finish().with(diversion).init();
    } else {
        logger.finish().with(diversion).init();
    }
    Ok(())
}

/// A function's line has passed the filter under its own target, so by default it passes again.
fn filter() -> EnvFilter {
    let mut filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    let chosen = filter.to_string();
    let is_chosen = |target| chosen.split(',').any(|it| it.split('=').next() == Some(target));
    // It reports each failed message to a dead replica, and the log has its own lines for what matters.
    if !is_chosen("openraft") {
        filter = filter.add_directive("openraft=off".parse().expect("a valid directive"));
    }
    match filter.max_level_hint().filter(|_| !is_chosen(FUNCTION_TARGET)) {
        Some(level) => filter.add_directive(
            format!("{FUNCTION_TARGET}={level}").parse().expect("a valid directive"),
        ),
        None => filter,
    }
}

struct FunctionLines(Arc<dyn Application>);

impl<S: Subscriber> Layer<S> for FunctionLines {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let target = event.metadata().target();
        if target == FUNCTION_TARGET || OWN_TARGETS.iter().any(|own| target.starts_with(own)) {
            return true;
        }
        let level = match *event.metadata().level() {
            tracing::Level::ERROR => Level::Error,
            tracing::Level::WARN => Level::Warn,
            tracing::Level::INFO => Level::Info,
            tracing::Level::DEBUG => Level::Debug,
            tracing::Level::TRACE => Level::Trace,
        };
        let mut text = Text::default();
        event.record(&mut text);
        !self.0.log(level, (text.message + &text.fields).trim_start())
    }
}

#[derive(Default)]
struct Text {
    message: String,
    fields: String,
}

impl Visit for Text {
    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        // A value that fails to format is no reason to end the function.
        let _ = match field.name() {
            "message" => write!(self.message, "{value:?}"),
            // These give the source of a line from the `log` crate.
            name if name.starts_with("log.") => Ok(()),
            name => write!(self.fields, " {name}={value:?}"),
        };
    }
}
