//! HTTP/1.1 and HTTP/2 on one port.

mod batch;
mod body;
mod response;
mod routes;
mod token;

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use epochwright_cluster::ControlLog;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use token::Token;

use crate::admission::Admission;
use crate::limits;
use crate::metrics::Metrics;
use crate::submission::Submission;
use crate::validate::Catalog;

/// What every connection shares.
pub(crate) struct Front {
    pub(crate) catalog: Catalog,
    pub(crate) token: Option<Token>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) metrics: Arc<Metrics>,
    pub(crate) control: watch::Receiver<ControlLog>,
    pub(crate) submit: mpsc::Sender<Submission>,
}

pub(crate) async fn accept(listener: TcpListener, front: Arc<Front>) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < limits::CONNECTIONS => {
                match accepted {
                    Ok((socket, _)) => {
                        // This fails only on a connection that is already dead.
                        let _ = socket.set_nodelay(true);
                        connections.spawn(converse(socket, front.clone()));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection; see `ulimit -n`");
                        sleep(limits::REDIAL).await;
                    }
                }
            }
        }
    }
}

/// Serves one connection until no request has begun for a long time. That one rule ends idle
/// connections, headers that never finish, and clients that never read.
async fn converse(socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, front: Arc<Front>) {
    let active = AtomicBool::new(false);
    let service = service_fn(|request| {
        active.store(true, Relaxed);
        let front = front.clone();
        async move { Ok::<_, Infallible>(front.respond(request).await) }
    });
    let mut builder = Builder::new(TokioExecutor::new());
    // A client may close its half as soon as it has sent its request.
    builder.http1().half_close(true);
    builder.http2().max_concurrent_streams(limits::STREAMS_PER_CONNECTION);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    while timeout(limits::IDLE_CONNECTION, &mut connection).await.is_err() {
        if !active.swap(false, Relaxed) {
            connection.as_mut().graceful_shutdown();
            let _ = timeout(limits::DEADLINE, connection).await;
            return;
        }
    }
}
