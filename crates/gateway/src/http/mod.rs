//! HTTP/1.1 and HTTP/2 on one port, with or without TLS.

mod access;
mod actions;
mod batch;
mod batcher;
mod body;
mod cors;
mod cross_site;
mod delivery;
mod endless;
mod imports;
mod metrics_port;
mod open_requests;
mod request_id;
mod response;
mod routes;
mod strangers;
mod streams;
mod suspects;
mod watches;

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::ControlLog;
use futures::stream::FuturesUnordered;
use hyper::body::Incoming;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::service::service_fn;
use hyper::{HeaderMap, Method, Request, Version};
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::Builder;
use nix::sys::resource::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use access::Access;
pub(crate) use batcher::Batcher;
pub use metrics_port::MetricsPort;

use self::access::Identified;
use self::delivery::Deliveries;
use self::endless::Endless;
use self::open_requests::{OpenRequest, OpenRequests};
use self::response::Response;
use self::strangers::{Strangers, Visitor};
use self::streams::NewStreams;
use crate::backpressure::{Backpressure, Budget, Shares, Token};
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
    pub(crate) watches: Arc<crate::watches::Hub>,
}

/// Handles the requests of one port.
pub(crate) trait Handler: Send + Sync + 'static {
    fn access(&self) -> &Access;
    fn respond(
        &self,
        request: Request<Incoming>,
        identity: Identified,
        open: &OpenRequest,
    ) -> impl Future<Output = Response> + Send;

    /// Whether this token's unread responses are about to get other clients refused.
    fn is_short_of_memory(&self, _: Token) -> bool {
        false
    }
}

/// As many connections as the limit on open files allows, leaving some files for the log and the
/// workers.
pub(crate) fn max_connections() -> usize {
    TUNING.http.max_connections.min(files_for_clients())
}

fn files_for_clients() -> usize {
    let files = getrlimit(Resource::RLIMIT_NOFILE).map_or(usize::MAX, |(now, _)| now as usize);
    files - TUNING.http.reserved_files.min(files / 2)
}

/// What the connections of one port share.
#[derive(Default)]
struct Port {
    /// The connections that keep their places on a full port.
    places: Shares,
    unread_responses: Shares,
    /// The connections whose clients get more than the usual time to read.
    extensions: Budget,
    /// The bytes that are held for connections which have shown no token.
    stranger_bytes: Budget,
    /// The memory of the open requests on all other connections.
    request_bytes: Shares,
    strangers: Strangers,
    /// The port is closed, and each connection is to end once its requests are answered.
    is_draining: AtomicBool,
    /// The connections of watchers that have given up their places.
    watchers: Budget,
}

/// Accepts connections and assigns them to the threads in turn. After `stop`, it returns once they have ended.
pub(crate) async fn accept(
    listener: TcpListener,
    threads: &[(Handle, Arc<impl Handler>)],
    stop: impl Future<Output = ()>,
) {
    accept_at_most(max_connections(), listener, threads, stop).await;
}

/// On a full port, each further connection takes the place of the oldest stranger, or waits for one.
async fn accept_at_most(
    most: usize,
    listener: TcpListener,
    threads: &[(Handle, Arc<impl Handler>)],
    stop: impl Future<Output = ()>,
) {
    let (mut connections, mut turn, port) = (JoinSet::new(), 0, Arc::new(Port::default()));
    let spare_files = files_for_clients().saturating_sub(most);
    let mut stop = pin!(stop);
    'open: loop {
        let accepted = tokio::select! {
            biased;
            Some(_) = connections.join_next() => continue,
            accepted = listener.accept() => accepted.and_then(|(socket, _)| socket.into_std()),
            () = &mut stop => break,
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
            tokio::select! {
                _ = timeout(wait, connections.join_next()) => {}
                () = &mut stop => break 'open,
            }
        }
        turn = (turn + 1) % threads.len();
        let (thread, frontend) = &threads[turn];
        let (visitor, dismissed) = Visitor::new(port.clone(), most);
        let serving = serve_visitor(socket, frontend.clone(), port.clone(), visitor, spare_files);
        let until_dismissed = async move {
            tokio::select! {
                biased;
                () = serving => {}
                Ok(()) = dismissed => {}
            }
        };
        connections.spawn_on(until_dismissed, thread);
    }
    port.is_draining.store(true, Relaxed);
    drop(listener);
    let limit = 2 * TUNING.http.delivery_check_interval + TUNING.replies.deadline;
    let _ = timeout(limit, async { while connections.join_next().await.is_some() {} }).await;
}

/// A connection that only watches takes little memory. So it gives up its place, if the files allow that.
async fn serve_visitor(
    socket: std::net::TcpStream,
    frontend: Arc<impl Handler>,
    port: Arc<Port>,
    visitor: Visitor,
    spare_files: usize,
) {
    Box::pin(serve_connection(socket, frontend, port.clone(), visitor.clone())).await;
    let file = port.watchers.charge(1);
    let is_over = move || port.is_draining.load(Relaxed);
    let Some(watching) = visitor.takeover.finish(is_over).map(Box::pin) else { return };
    if file.budget().used() <= spare_files {
        tokio::spawn(async move { (watching.await, file) });
    } else {
        drop(file);
        let _ = watching.await;
    }
}

/// `headers` are those of a connection's first request.
fn idle_timeout_after(headers: &HeaderMap) -> Duration {
    match ["x-forwarded-for", "forwarded", "via"].iter().any(|name| headers.contains_key(*name)) {
        true => TUNING.http.proxy_idle_timeout,
        false => TUNING.http.idle_timeout,
    }
}

/// Serves one connection. It is closed once a response is overdue, or once no request has begun and no
/// stream has moved for a long time, which covers headers that never finish.
///
/// Closing a busy connection of HTTP/1 between two requests would lose the second. So in a drain it first gets
/// time to learn of that from a response.
async fn serve_connection(
    socket: std::net::TcpStream,
    frontend: Arc<impl Handler>,
    port: Arc<Port>,
    visitor: Visitor,
) {
    delivery::report_small_steps(&socket);
    let Ok(peer) = socket.peer_addr().map(|address| address.ip()) else { return };
    let Ok(socket) = TcpStream::from_std(socket) else { return };
    let Ok(socket) = frontend.access().acceptor.accept(socket).await else { return };
    let (deliveries, streams) =
        (Deliveries::new(&port.unread_responses.of(None)), NewStreams::new());
    let requests = OpenRequests::of_stranger(&port);
    let is_short_of_room = || {
        let unread = port.unread_responses.of(requests.token());
        !unread.may_take(0, TUNING.http.max_unread_responses)
            || frontend.is_short_of_memory(requests.token())
    };
    let count_against = Arc::new({
        let (visitor, requests) = (visitor.clone(), requests.clone());
        let (deliveries, port) = (deliveries.clone(), port.clone());
        move |token: Option<Token>| {
            visitor.begin_request(token);
            if token.is_some_and(|token| requests.show(token, &port)) {
                deliveries.assign_to(&port.unread_responses.of(requests.token()));
            }
        }
    });
    let has_failed = Arc::new(AtomicBool::new(false));
    let idle_timeout = OnceLock::new();
    let service = service_fn(|request: Request<Incoming>| {
        idle_timeout.get_or_init(|| idle_timeout_after(request.headers()));
        let known = frontend.access().known(request.headers(), peer);
        let token = known.as_ref().map(|(_, caller)| caller.token);
        count_against(token);
        let known = known.ok_or_else(|| (count_against.clone(), has_failed.clone()));
        deliveries.begin_request();
        let open = requests.open(&request, token.flatten(), &port);
        if open.is_none() {
            streams.close();
        }
        let (frontend, deliveries) = (frontend.clone(), deliveries.clone());
        let http1_port = (request.version() < Version::HTTP_2).then(|| port.clone());
        let may_be_endless =
            request.version() == Version::HTTP_11 && request.method() != Method::HEAD;
        let takeover = may_be_endless.then(|| visitor.takeover.clone());
        async move {
            let Some(open) = open else { return Err("too many requests are open") };
            let identity = match known {
                Ok(identity) => Ok(identity),
                Err((count_against, has_failed)) => {
                    let checked = Box::pin(frontend.access().check_user(
                        request.headers(),
                        peer,
                        &has_failed,
                    ));
                    checked.await.inspect(|(_, caller)| count_against(Some(caller.token)))
                }
            };
            let origin = frontend.access().allowed_origin(request.headers()).cloned();
            let mut response = match origin.is_some() && request.method() == Method::OPTIONS {
                true => cors::preflight(request.headers()),
                false => frontend.respond(request, identity, &open).await,
            };
            if frontend.access().has_origins() {
                cors::share(&mut response, origin);
            }
            if let Some(takeover) = takeover
                && response.extensions().get::<Endless>().is_some()
                && deliveries.are_done()
            {
                takeover.begin(response);
                return std::future::pending().await;
            }
            if http1_port.is_some_and(|it| it.is_draining.load(Relaxed)) {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok(deliveries.follow(response, open))
        }
    });
    let mut builder = Builder::new(streams.executor());
    // A client may shut down its sending side as soon as it has sent its request.
    builder.http1().half_close(true);
    // By default, 21 requests that a proxy's clients cancel at once would end those of all its others.
    let most = TUNING.http.streams_per_connection;
    builder.http2().max_concurrent_streams(most).max_pending_accept_reset_streams(most as usize);
    let socket = TokioIo::new(visitor.meter(socket, requests.clone()));
    let mut connection = pin!(builder.serve_connection(socket, service));
    let mut running = FuturesUnordered::new();
    let mut serve = |connection: Pin<&mut _>, context: &mut Context<'_>| {
        let goes_on = Future::poll(connection, context).is_pending()
            && !visitor.takeover.has_begun()
            && requests.settle()
            && streams.run(&mut running, context);
        if goes_on { Poll::Pending } else { Poll::Ready(()) }
    };
    let (mut idle, mut is_leaving) = (Duration::ZERO, false);
    while idle < *idle_timeout.get().unwrap_or(&TUNING.http.idle_timeout) && !is_leaving {
        is_leaving = port.is_draining.load(Relaxed);
        let serving = poll_fn(|context| serve(connection.as_mut(), context));
        if timeout(TUNING.http.delivery_check_interval, serving).await.is_ok() {
            return;
        }
        if deliveries.check(&port.extensions, is_short_of_room) {
            return;
        }
        idle += TUNING.http.delivery_check_interval;
        if deliveries.take_activity() {
            idle = Duration::ZERO;
        } else {
            is_leaving = port.is_draining.load(Relaxed);
        }
    }
    connection.as_mut().graceful_shutdown();
    let serving = poll_fn(|context| serve(connection.as_mut(), context));
    let _ = timeout(TUNING.replies.deadline, serving).await;
}
