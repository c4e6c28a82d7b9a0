//! HTTP/1.1 and HTTP/2 on one port, with or without TLS.

mod access;
mod batch;
mod batcher;
mod body;
pub(crate) mod cors;
mod cross_site;
mod metrics_port;
mod response;
mod routes;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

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
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use access::Access;
pub(crate) use batcher::Batcher;
pub use metrics_port::serve_metrics;

use self::response::Response;
use crate::backpressure::Backpressure;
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
}

/// As many connections as the limit on open files allows, leaving some files for the log and the
/// workers.
pub(crate) fn max_connections() -> usize {
    let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(now, _)| now as usize);
    TUNING.http.max_connections.min(files - TUNING.http.reserved_files.min(files / 2))
}

/// Accepts connections and assigns them to the threads in turn.
pub(crate) async fn accept(listener: TcpListener, threads: &[(Handle, Arc<impl Handler>)]) {
    let (mut connections, most) = (JoinSet::new(), max_connections());
    let mut turn = 0;
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < most => {
                match accepted.and_then(|(socket, _)| socket.into_std()) {
                    Ok(socket) => {
                        turn = (turn + 1) % threads.len();
                        let (thread, frontend) = &threads[turn];
                        connections.spawn_on(serve_connection(socket, frontend.clone()), thread);
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection; see `ulimit -n`");
                        sleep(TUNING.links.redial_pause).await;
                    }
                }
            }
        }
    }
}

/// Serves one connection, and closes it once no request has begun and no stream has moved for a
/// long time. This one rule covers idle connections, headers that never finish, and clients that
/// never read.
async fn serve_connection(socket: std::net::TcpStream, frontend: Arc<impl Handler>) {
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    let Ok(socket) = frontend.access().acceptor.accept(socket).await else { return };
    let active = Arc::new(AtomicBool::new(false));
    let service = service_fn(|request: Request<Incoming>| {
        active.store(true, Relaxed);
        let (frontend, active) = (frontend.clone(), active.clone());
        async move {
            let origin = frontend.access().allowed_origin(request.headers()).cloned();
            let mut response = match origin.is_some() && request.method() == Method::OPTIONS {
                true => cors::preflight(),
                false => frontend.respond(request).await,
            };
            if let Some(origin) = origin {
                cors::share(&mut response, origin);
            }
            Ok::<_, Infallible>(response::noting_frames(response, active))
        }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // A client may shut down its sending side as soon as it has sent its request.
    builder.http1().half_close(true);
    builder.http2().max_concurrent_streams(TUNING.http.streams_per_connection);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    while timeout(TUNING.http.idle_timeout, &mut connection).await.is_err() {
        if !active.swap(false, Relaxed) {
            connection.as_mut().graceful_shutdown();
            let _ = timeout(TUNING.replies.deadline, connection).await;
            return;
        }
    }
}
