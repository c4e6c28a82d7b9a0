//! HTTP/1.1 and HTTP/2 on one port, with or without TLS.

mod access;
mod batch;
mod batcher;
mod body;
pub(crate) mod cors;
mod cross_site;
mod delivery;
mod metrics_port;
mod response;
mod routes;
mod strangers;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::ControlLog;
use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use nix::sys::resource::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use access::Access;
pub(crate) use batcher::Batcher;
pub use metrics_port::serve_metrics;

use self::delivery::Deliveries;
use self::response::Response;
use self::strangers::{Strangers, Visitor};
use crate::backpressure::{Backpressure, Budget};
use crate::console::Console;
use crate::events::Events;
use crate::metrics::Metrics;
use crate::submission::Submission;
use crate::tuning::TUNING;
use crate::validate::Catalog;

/// The state that the connections of one thread share.
pub(crate) struct Frontend {
    pub(crate) catalog: Catalog,
    pub(crate) openapi: Bytes,
    pub(crate) access: Arc<Access>,
    pub(crate) backpressure: Arc<Backpressure>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) control: watch::Receiver<ControlLog>,
    /// The workers have run this gateway's version of the application, if only in the past.
    pub(crate) has_seen_version: Arc<AtomicBool>,
    pub(crate) console: Arc<Console>,
    pub(crate) browser: Arc<crate::console::browser::Browser>,
    pub(crate) events: Arc<Events>,
    pub(crate) batcher: Arc<Batcher>,
    pub(crate) submit: mpsc::Sender<Submission>,
    /// The batcher and the queue for reads.
    pub(crate) read_batcher: Arc<Batcher>,
    pub(crate) submit_reads: mpsc::Sender<Submission>,
}

/// Handles the requests of one port.
pub(crate) trait Handler: Send + Sync + 'static {
    fn access(&self) -> &Access;
    fn respond(&self, request: Request<Incoming>) -> impl Future<Output = Response> + Send;

    /// Whether unread responses are about to get other clients refused.
    fn is_short_of_memory(&self) -> bool {
        false
    }
}

/// As many connections as the limit on open files allows, leaving some files for the log and the
/// workers.
pub(crate) fn max_connections() -> usize {
    let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(now, _)| now as usize);
    TUNING.http.max_connections.min(files - TUNING.http.reserved_files.min(files / 2))
}

/// What the connections of one port share.
#[derive(Default)]
struct Port {
    unread_responses: Budget,
    /// The connections whose clients get more than the usual time to read.
    extensions: Budget,
    /// The bytes that are held for connections which have shown no token.
    stranger_bytes: Budget,
    strangers: Strangers,
}

/// Accepts connections and assigns them to the threads in turn.
pub(crate) async fn accept(listener: TcpListener, threads: &[(Handle, Arc<impl Handler>)]) {
    accept_at_most(max_connections(), listener, threads).await;
}

/// On a full port, each further connection takes the place of the oldest stranger, or waits for one.
async fn accept_at_most(
    most: usize,
    listener: TcpListener,
    threads: &[(Handle, Arc<impl Handler>)],
) {
    let (mut connections, mut turn, port) = (JoinSet::new(), 0, Arc::new(Port::default()));
    loop {
        let accepted = tokio::select! {
            biased;
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted.and_then(|(socket, _)| socket.into_std()),
        };
        let socket = match accepted {
            Ok(socket) => socket,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; see `ulimit -n`");
                sleep(TUNING.links.redial_pause).await;
                continue;
            }
        };
        while connections.len() >= most {
            let wait = port.strangers.dismiss_oldest(most);
            let _ = timeout(wait, connections.join_next()).await;
        }
        turn = (turn + 1) % threads.len();
        let (thread, frontend) = &threads[turn];
        let (visitor, dismissed) = Visitor::new(port.clone());
        let serving = serve_connection(socket, frontend.clone(), port.clone(), visitor);
        let until_dismissed = async move {
            tokio::select! {
                biased;
                () = serving => {}
                Ok(()) = dismissed => {}
            }
        };
        connections.spawn_on(until_dismissed, thread);
    }
}

/// Serves one connection. It is closed once a response is overdue, or once no request has begun and no
/// stream has moved for a long time, which covers headers that never finish.
async fn serve_connection(
    socket: std::net::TcpStream,
    frontend: Arc<impl Handler>,
    port: Arc<Port>,
    visitor: Visitor,
) {
    delivery::report_small_steps(&socket);
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    let Ok(socket) = frontend.access().acceptor.accept(socket).await else { return };
    let (deliveries, unwelcome) = (Deliveries::new(&port.unread_responses), Notify::new());
    let is_crowded = || port.unread_responses.used() >= TUNING.http.max_unread_responses;
    let service = service_fn(|request: Request<Incoming>| {
        visitor.begin_request(|| frontend.access().is_stranger(request.headers()));
        // Requests can come much faster than the checks, and a stranger needs no time to read.
        let is_unwelcome = deliveries.begin_request()
            && is_crowded()
            && frontend.access().is_stranger(request.headers());
        if is_unwelcome {
            unwelcome.notify_one();
        }
        let (frontend, deliveries) = (frontend.clone(), deliveries.clone());
        async move {
            if is_unwelcome {
                return Err("too many responses are unread");
            }
            let origin = frontend.access().allowed_origin(request.headers()).cloned();
            let mut response = match origin.is_some() && request.method() == Method::OPTIONS {
                true => cors::preflight(),
                false => frontend.respond(request).await,
            };
            if let Some(origin) = origin {
                cors::share(&mut response, origin);
            }
            Ok(deliveries.follow(response))
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // A client may shut down its sending side as soon as it has sent its request.
    builder.http1().half_close(true);
    builder.http2().max_concurrent_streams(TUNING.http.streams_per_connection);
    let socket = TokioIo::new(visitor.meter(socket));
    let mut connection = pin!(builder.serve_connection(socket, service));
    let mut idle = Duration::ZERO;
    while idle < TUNING.http.idle_timeout {
        tokio::select! {
            _ = &mut connection => return,
            () = unwelcome.notified() => return,
            () = sleep(TUNING.http.delivery_check_interval) => {}
        }
        if deliveries.check(&port.extensions, || is_crowded() || frontend.is_short_of_memory()) {
            return;
        }
        idle += TUNING.http.delivery_check_interval;
        if deliveries.take_activity() {
            idle = Duration::ZERO;
        }
    }
    connection.as_mut().graceful_shutdown();
    let _ = timeout(TUNING.replies.deadline, connection).await;
}
