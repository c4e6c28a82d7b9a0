//! The HTTP front door: it puts calls in the log, and hands the workers' replies back.
//!
//! ```text
//! connection ─ validate ─▶ dispatcher ─ append ─▶ a shard of the log ─▶ workers
//!      ▲                    │  ▲   ▲                                       │
//!      └─── reply lines ────┘  │   └──────────── links ◀───────────────────┘
//!                         control log: who the workers are, what has been executed
//! ```
//!
//! A connection's task checks its calls and packs them into *submissions*. One dispatcher task
//! keeps the ledger of submissions: it gathers them into records, appends those, and turns the
//! workers' replies into response text. Tasks, channels and allocations are spent on submissions,
//! never on calls.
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

mod admission;
mod canonical;
mod command;
mod control;
mod dispatch;
mod http;
mod ledger;
mod limits;
mod links;
mod metrics;
mod outcome;
mod shards;
mod submission;
mod validate;

use std::sync::Arc;

use epochwright_engine::{Application, GatewayId};
use epochwright_log::Log;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

pub use command::Args;
pub use http::Token;

use crate::admission::Admission;
use crate::dispatch::Dispatcher;
use crate::ledger::Ledger;
use crate::metrics::Metrics;

/// Serves until it is dropped. Until `log` is ready, calls are answered with `retry`.
pub async fn serve(
    listener: TcpListener,
    application: Arc<dyn Application>,
    log: impl Future<Output = Arc<dyn Log>>,
    token: Option<Token>,
) {
    let gateway = GatewayId(rand::random());
    let admission = Arc::new(Admission::new());
    let metrics = Arc::new(Metrics::new());
    let (submit, mut submissions) = mpsc::channel(limits::QUEUED_SUBMISSIONS);
    let (publish, control) = watch::channel(Default::default());
    let front = http::Front {
        catalog: validate::Catalog::new(application.clone()),
        token,
        admission: admission.clone(),
        metrics: metrics.clone(),
        control: control.clone(),
        submit,
    };

    let mut tasks = JoinSet::new();
    tasks.spawn(http::accept(listener, Arc::new(front)));
    let log = dispatch::refuse_until(log, &mut submissions, &metrics).await;

    let (announce, view) = watch::channel(Vec::new());
    let (report, links) = mpsc::channel(limits::QUEUED_FRAMES);
    let now = std::time::Instant::now();
    let ledger = Ledger::new(gateway, application, log.shards(), admission, metrics.clone(), now);
    tasks.spawn(control::follow(log.clone(), publish, announce));
    tasks.spawn(links::maintain(gateway, view, report));
    tasks.spawn(Dispatcher { ledger, log, submissions, links, control, metrics }.run());

    // None of them ends by itself, and a gateway that lacks one must not look healthy.
    if let Some(Err(failure)) = tasks.join_next().await {
        std::panic::resume_unwind(failure.into_panic());
    }
}
