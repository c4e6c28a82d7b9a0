//! The HTTP gateway: it appends calls to the log, and returns the workers' replies to the clients.
//!
//! ```text
//! connection ─ validate ─▶ dispatcher ─ append ─▶ a shard of the log ─▶ workers
//!      ▲                    │  ▲   ▲                                       │
//!      └─── reply lines ────┘  │   └──────────── links ◀───────────────────┘
//!                         control log: who the workers are, what has been executed
//! ```
//!
//! A connection's task validates its calls and packs them into *submissions*. A batch request gets
//! submissions of its own, while single calls share those of their thread's batcher. One
//! dispatcher, on a thread without clients, keeps the table of in-flight submissions. It packs them
//! into records, appends the records, and turns the workers' replies into response text. Threads
//! exchange whole submissions, never single calls.
//!
//! Reads are validated and packed in the same way, but then go straight to the workers (`reads`). The task that
//! sends them also runs watches, whose values go back to the connections' threads (`watches`).
//! Topics of events are served from the log (`events`).
//!
//! Invariants:
//!
//! - A call is rejected either before it can reach the log, or by a worker. Once a call may be in
//!   the log, the only answer that the gateway itself gives is `retry`.
//! - No reply of a worker is passed on before the cut of its epoch is known to be accepted (`held`).
//! - Every call gets exactly one reply, by its deadline.
//! - Workers run an ID once, so appending a call again is always safe. The gateway does so whenever
//!   it is in doubt: after a failed or slow append, for a shard that nobody reads, and for a lost
//!   reply.
//! - All memory that is held for clients is charged to a budget.
//!
//! The gateway stores no IDs and no replies, so it has nothing to recover after a crash.

mod backpressure;
mod caller;
mod command;
mod console;
mod control;
mod dispatch;
mod events;
mod held;
mod http;
mod in_flight;
mod latency;
mod line;
mod links;
mod metrics;
mod mix;
mod openapi;
mod outcome;
mod previews;
mod public;
mod reads;
mod refusals;
mod reply_writer;
mod routing;
mod shards;
mod slow_checks;
mod submission;
mod threads;
mod throttle;
mod traces;
mod tuning;
mod validate;
mod waiting_room;
mod watches;

use std::future::pending;
use std::sync::Arc;

use epochwright_cluster::version_hash;
use epochwright_engine::{Application, GatewayId};
use epochwright_link::Links;
use epochwright_log::Log;
use epochwright_snapshot::StoreAddress;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

pub use command::Args;
pub use control::follow_control;
use epochwright_api::limits;
pub use events::{cursor_offsets, epoch_of};
pub use http::{Access, MetricsPort};
pub use openapi::openapi;
pub use public::Public;

use crate::backpressure::Backpressure;
use crate::dispatch::Dispatcher;
use crate::held::Held;
use crate::in_flight::InFlight;
use crate::metrics::Metrics;
use crate::tuning::TUNING;

/// Serves on the caller's runtime until it is dropped. Until `log` is ready, calls get `retry`.
pub async fn serve(
    listener: TcpListener,
    application: Arc<dyn Application>,
    log: impl Future<Output = Arc<dyn Log>>,
    access: Access,
    workers: Links,
) {
    let (threads, port) = ((vec![Handle::current()], Handle::current()), (listener, pending()));
    serve_on(threads, port, application, log, None, access, workers).await;
}

/// Like [`serve`], with client connections spread over `threads`, and a separate thread for reads.
/// After `stop`, it answers the requests that it has and returns.
async fn serve_on(
    (threads, read_thread): (Vec<Handle>, Handle),
    (listener, stop): (TcpListener, impl Future<Output = ()> + Send + 'static),
    application: Arc<dyn Application>,
    log: impl Future<Output = Arc<dyn Log>>,
    store: Option<StoreAddress>,
    access: Access,
    workers: Links,
) {
    let gateway = GatewayId(rand::random());
    let backpressure = Arc::new(Backpressure::new(std::time::Instant::now()));
    let metrics = Arc::new(Metrics::new(application.functions()));
    let (submit, mut submissions) = mpsc::channel(TUNING.backlog.queued_submissions);
    let (submit_reads, reads) = mpsc::channel(TUNING.backlog.queued_submissions);
    let (announce, view) = watch::channel(Vec::new());
    let (publish, control) = watch::channel(Default::default());
    let access = Arc::new(access);
    let console = Arc::new(console::Console::new(workers.clone(), metrics.functions.clone()));
    let browser = Arc::new(console::browser::Browser::new(application.clone(), store));
    let events = Arc::new(events::Events::new(control.clone()));
    let openapi = bytes::Bytes::from(openapi(&*application));

    let mut tasks = JoinSet::new();
    tasks.spawn(metrics.functions.clone().turn_windows());
    let (has_seen_version, version) = (Arc::default(), version_hash(application.version()));
    tasks.spawn(control::await_version(control.clone(), version, Arc::clone(&has_seen_version)));
    let (command_watches, watch_commands) = mpsc::unbounded_channel();
    let mut publisher = watches::Publisher::new(command_watches);
    let frontends = Vec::from_iter(threads.into_iter().map(|thread| {
        let (watches, work) = publisher.add_hub();
        tasks.spawn_on(work, &thread);
        let (batcher, work) = http::Batcher::open(backpressure.clone(), submit.clone(), false);
        tasks.spawn_on(work, &thread);
        let (read_batcher, work) =
            http::Batcher::open(backpressure.clone(), submit_reads.clone(), true);
        tasks.spawn_on(work, &thread);
        let frontend = http::Frontend {
            catalog: validate::Catalog::new(application.clone()),
            openapi: openapi.clone(),
            access: access.clone(),
            backpressure: backpressure.clone(),
            metrics: metrics.clone(),
            control: control.clone(),
            has_seen_version: has_seen_version.clone(),
            console: console.clone(),
            browser: browser.clone(),
            events: events.clone(),
            batcher,
            submit: submit.clone(),
            read_batcher,
            submit_reads: submit_reads.clone(),
            watches,
        };
        (thread, Arc::new(frontend))
    }));
    let (drained, mut is_drained) = tokio::sync::oneshot::channel();
    tasks.spawn(async move {
        http::accept(listener, &frontends, stop).await;
        _ = drained.send(());
        pending().await
    });
    let log_for_reads = Arc::new(std::sync::OnceLock::new());
    let reader = reads::Reads {
        log: log_for_reads.clone(),
        publisher,
        application: application.clone(),
        metrics: metrics.clone(),
        backpressure: backpressure.clone(),
        workers: workers.clone(),
        control: control.clone(),
        held: Held::new(backpressure.held_bytes.clone()),
    };
    tasks.spawn_on(reader.run(reads, watch_commands, view.clone()), &read_thread);
    let log = tokio::select! {
        log = dispatch::refuse_until(log, &mut submissions, &metrics) => log,
        _ = &mut is_drained => return,
    };
    log_for_reads.get_or_init(|| log.clone());
    events.log.get_or_init(|| log.clone());
    browser.log.get_or_init(|| log.clone());

    let (report, links) = mpsc::channel(TUNING.backlog.queued_frames);
    let now = std::time::Instant::now();
    let shards =
        shards::Shards::new(log.shards(), !log.replicas().is_empty(), gateway.0 as usize, now);
    let held = Held::new(backpressure.held_bytes.clone());
    let in_flight = InFlight::new(gateway, application, shards, backpressure, metrics.clone(), now);
    tasks.spawn(control::follow(log.clone(), publish, announce));
    let previews = previews::Previews::new(workers.clone(), log.shards());
    tasks.spawn(links::maintain(workers, gateway, view, control.clone(), report));
    tasks.spawn(
        Dispatcher {
            in_flight,
            held,
            log,
            previews,
            submissions,
            links,
            control,
            has_seen_version,
            metrics,
        }
        .run(),
    );

    // No task ends normally. If one panics, the gateway must stop instead of looking healthy.
    tokio::select! {
        ended = tasks.join_next() => if let Some(Err(failure)) = ended {
            std::panic::resume_unwind(failure.into_panic());
        },
        Ok(()) = is_drained => {}
    }
}
