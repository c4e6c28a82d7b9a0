//! The HTTP front door: it puts calls in the log, and hands the workers' replies back.
//!
//! ```text
//! connection ─ validate ─▶ dispatcher ─ append ─▶ a shard of the log ─▶ workers
//!      ▲                    │  ▲   ▲                                       │
//!      └─── reply lines ────┘  │   └──────────── links ◀───────────────────┘
//!                         control log: who the workers are, what has been executed
//! ```
//!
//! A connection's task checks its calls and packs them into *submissions*: a batch into its own, and
//! single calls into those of its thread's *collector*. One dispatcher, on a thread without clients, keeps
//! the ledger of submissions: it packs them into records, appends those, and turns the workers'
//! replies into response text. Only submissions pass between threads, never calls.
//!
//! Reads are checked and packed in the same way, but then go straight to the workers (`reads`).
//!
//! Invariants:
//!
//! - A call is rejected before it can reach the log, or by a worker. Once it may be in the log, the
//!   gateway itself says nothing but `retry`.
//! - Every call gets exactly one reply, by its deadline.
//! - Workers run an ID once, so appending a call again is always safe, and is the cure for every
//!   doubt: a failed or slow append, a shard that nobody reads, a reply that was lost.
//! - All that is held for clients is charged to a budget.
//!
//! Left out: the gateway remembers no IDs and no replies, and so has nothing to recover.

mod backpressure;
mod canonical;
mod command;
mod console;
mod control;
mod dispatch;
mod http;
mod in_flight;
mod latency;
mod limits;
mod links;
mod metrics;
mod openapi;
mod outcome;
mod previews;
mod reads;
mod shards;
mod submission;
mod threads;
mod throttle;
mod validate;

use std::sync::Arc;

use epochwright_engine::{Application, GatewayId};
use epochwright_link::Links;
use epochwright_log::Log;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

pub use command::Args;
pub use control::follow_control;
pub use http::{Access, serve_metrics};
pub use openapi::openapi;

use crate::backpressure::Backpressure;
use crate::dispatch::Dispatcher;
use crate::in_flight::InFlight;
use crate::metrics::Metrics;

/// Serves on the caller's runtime until it is dropped. Until `log` is ready, calls get `retry`.
pub async fn serve(
    listener: TcpListener,
    application: Arc<dyn Application>,
    log: impl Future<Output = Arc<dyn Log>>,
    access: Access,
    workers: Links,
) {
    let threads = (vec![Handle::current()], Handle::current());
    serve_on(threads, listener, application, log, access, workers).await;
}

/// The same, with the clients' connections spread over `threads`, and a thread for reads.
async fn serve_on(
    (threads, read_thread): (Vec<Handle>, Handle),
    listener: TcpListener,
    application: Arc<dyn Application>,
    log: impl Future<Output = Arc<dyn Log>>,
    access: Access,
    workers: Links,
) {
    let gateway = GatewayId(rand::random());
    let backpressure = Arc::new(Backpressure::new(std::time::Instant::now()));
    let metrics = Arc::new(Metrics::new());
    let (submit, mut submissions) = mpsc::channel(limits::QUEUED_SUBMISSIONS);
    let (submit_reads, reads) = mpsc::channel(limits::QUEUED_SUBMISSIONS);
    let (announce, view) = watch::channel(Vec::new());
    let (publish, control) = watch::channel(Default::default());
    let (access, console) = (Arc::new(access), Arc::new(console::Console::new(workers.clone())));
    let openapi = bytes::Bytes::from(openapi(&*application));

    let mut tasks = JoinSet::new();
    let frontends = Vec::from_iter(threads.into_iter().map(|thread| {
        let (batcher, work) = http::Batcher::open(backpressure.clone(), submit.clone());
        tasks.spawn_on(work, &thread);
        let (read_batcher, work) = http::Batcher::open(backpressure.clone(), submit_reads.clone());
        tasks.spawn_on(work, &thread);
        let frontend = http::Frontend {
            catalog: validate::Catalog::new(application.clone()),
            openapi: openapi.clone(),
            access: access.clone(),
            backpressure: backpressure.clone(),
            metrics: metrics.clone(),
            control: control.clone(),
            console: console.clone(),
            batcher,
            submit: submit.clone(),
            read_batcher,
            submit_reads: submit_reads.clone(),
        };
        (thread, Arc::new(frontend))
    }));
    tasks.spawn(async move { http::accept(listener, &frontends).await });
    let reader = reads::Reads {
        application: application.clone(),
        backpressure: backpressure.clone(),
        metrics: metrics.clone(),
        workers: workers.clone(),
        control: control.clone(),
    };
    tasks.spawn_on(reader.run(reads, view.clone()), &read_thread);
    let log = dispatch::refuse_until(log, &mut submissions, &metrics).await;

    let (report, links) = mpsc::channel(limits::QUEUED_FRAMES);
    let now = std::time::Instant::now();
    let in_flight =
        InFlight::new(gateway, application, log.shards(), backpressure, metrics.clone(), now);
    tasks.spawn(control::follow(log.clone(), publish, announce));
    let previews = previews::Previews::start(&mut tasks, &workers, &view, log.shards());
    tasks.spawn(links::maintain(workers, gateway, view, report));
    tasks
        .spawn(Dispatcher { in_flight, log, previews, submissions, links, control, metrics }.run());

    // None of them ends by itself, and a gateway that lacks one must not look healthy.
    if let Some(Err(failure)) = tasks.join_next().await {
        std::panic::resume_unwind(failure.into_panic());
    }
}
