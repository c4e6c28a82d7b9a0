//! Limits connections that have not yet made a request with a token, or any request if none is needed.
//!
//! hyper keeps up to 400 KB of unfinished headers for each connection. Strangers share a small budget
//! for that, and are not read while it is used up. On a full port they also give up their places,
//! oldest first, so a flood of them cannot keep a client waiting in the listen backlog. So do the
//! connections that a token has beyond its share of the port, which are served until then.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use epochwright_link::Link;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::Port;
use super::endless::Takeover;
use super::open_requests::OpenRequests;
use crate::backpressure::{ANONYMOUS, Charge, Token, USERS};
use crate::tuning::TUNING;

/// hyper holds no more than this, however long a body that is being discarded.
const BUFFER_BYTES: usize = 512 << 10;

/// The connections of one port that have no place of their own.
#[derive(Default)]
pub(super) struct Strangers {
    next_number: AtomicU64,
    /// When each was accepted, and how to close it.
    by_number: Mutex<BTreeMap<u64, (Instant, oneshot::Sender<()>)>>,
}

impl Strangers {
    /// Closes the oldest, unless it has had no time to show a token. Returns when to try again.
    pub(super) fn dismiss_oldest(&self, connections: usize) -> Duration {
        let mut all = self.by_number.lock();
        // A few among many clients are no flood. If they were hurried, distant ones would only
        // displace each other in their handshakes.
        let grace = match all.len() * 10 < connections {
            true => TUNING.http.timeout_when_short,
            false => TUNING.http.stranger_grace,
        };
        let Some(oldest) = all.first_entry() else { return grace };
        let left = grace.saturating_sub(oldest.get().0.elapsed());
        if !left.is_zero() {
            return left;
        }
        let _ = oldest.remove().1.send(());
        grace
    }
}

/// The other end of one connection.
#[derive(Clone)]
pub(super) struct Visitor {
    /// `None` once it has shown one of the cluster's own tokens.
    stranger: Arc<Mutex<Option<Stranger>>>,
    place: Arc<Mutex<Place>>,
    pub(super) takeover: Takeover,
}

/// A connection's place on its port. It can lose that until the place is charged to a token.
struct Place {
    port: Arc<Port>,
    number: u64,
    /// How many connections the port takes.
    most: usize,
    charge: Option<Charge>,
}

struct Stranger {
    /// The bytes read since its last request began.
    read: usize,
    /// The most that this has been, since a buffer does not shrink.
    peak: usize,
    charge: Charge,
}

impl Drop for Place {
    fn drop(&mut self) {
        self.port.strangers.by_number.lock().remove(&self.number);
    }
}

impl Visitor {
    /// The receiver gets a message if the connection must give up its place.
    pub(super) fn new(port: Arc<Port>, most: usize) -> (Self, oneshot::Receiver<()>) {
        let (dismiss, dismissed) = oneshot::channel();
        let number = port.strangers.next_number.fetch_add(1, Ordering::Relaxed);
        port.strangers.by_number.lock().insert(number, (Instant::now(), dismiss));
        let charge = port.stranger_bytes.charge(0);
        let stranger = Stranger { read: 0, peak: 0, charge };
        let place = Arc::new(Mutex::new(Place { port, number, most, charge: None }));
        (
            Self {
                stranger: Arc::new(Mutex::new(Some(stranger))),
                place,
                takeover: Takeover::default(),
            },
            dismissed,
        )
    }

    /// `token` is `None` for a stranger's request.
    pub(super) fn begin_request(&self, token: Option<Token>) {
        let mut stranger = self.stranger.lock();
        stranger.iter_mut().for_each(|it| it.read = 0);
        let Some(token) = token else { return };
        // Anyone can be one of those, so their unfinished headers stay within the budget.
        if !matches!(token, USERS | ANONYMOUS) {
            *stranger = None;
        }
        let Place { port, number, most, charge } = &mut *self.place.lock();
        if charge.is_none()
            && let share = port.places.of(token)
            && share.may_grow(0, *most)
        {
            *charge = Some(share.charge(1));
            port.strangers.by_number.lock().remove(number);
        }
    }

    pub(super) fn meter(&self, socket: Link, requests: OpenRequests) -> Metered {
        Metered { socket: Some(socket), visitor: self.clone(), requests }
    }
}

pub(super) struct Metered {
    /// `None` only while it is dropped.
    socket: Option<Link>,
    visitor: Visitor,
    requests: OpenRequests,
}

fn pinned(socket: &mut Option<Link>) -> Pin<&mut Link> {
    Pin::new(socket.as_mut().expect("it is not being dropped"))
}

impl Drop for Metered {
    fn drop(&mut self) {
        self.visitor.takeover.return_socket(self.socket.take());
    }
}

impl AsyncRead for Metered {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { socket, visitor, requests } = self.get_mut();
        let mut read = || {
            let before = buffer.filled().len();
            let outcome = pinned(socket).poll_read(context, buffer);
            requests.see(&buffer.filled()[before..]);
            (outcome, buffer.filled().len() - before)
        };
        let mut stranger = visitor.stranger.lock();
        let Some(stranger) = &mut *stranger else { return read().0 };
        let uncounted = TUNING.http.uncounted_stranger_bytes;
        if stranger.read >= uncounted
            && stranger.charge.budget().used() >= TUNING.http.stranger_bytes
        {
            // The connection is polled again at its next check.
            return Poll::Pending;
        }
        let (outcome, bytes) = read();
        stranger.read += bytes;
        stranger.peak = stranger.peak.max(stranger.read.min(BUFFER_BYTES));
        stranger.charge.set(stranger.peak.saturating_sub(uncounted));
        outcome
    }
}

impl AsyncWrite for Metered {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        pinned(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        pinned(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.as_ref().is_some_and(Link::is_write_vectored)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        pinned(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        pinned(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use epochwright_link::{Insecure, SecurityArgs, Tokens};
    use hyper::Request;
    use hyper::body::Incoming;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::runtime::Handle;
    use tokio::time::timeout;

    use super::*;
    use crate::http::response::{Response, healthy};
    use crate::http::{Access, Handler, Identified, OpenRequest, accept_at_most, serve_connection};

    impl Handler for Access {
        fn access(&self) -> &Access {
            self
        }

        async fn respond(&self, _: Request<Incoming>, _: Identified, _: &OpenRequest) -> Response {
            healthy()
        }
    }

    async fn connect(port: &Arc<Port>) -> TcpStream {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let socket = listener.accept().await.unwrap().0.into_std().unwrap();
        let (visitor, _) = Visitor::new(port.clone(), 256);
        tokio::spawn(serve_connection(socket, Arc::new(Access::default()), port.clone(), visitor));
        client
    }

    async fn ask(socket: &mut TcpStream, header_bytes: usize) {
        let request = format!("GET / HTTP/1.1\r\na: {}\r\n\r\n", "a".repeat(header_bytes));
        socket.write_all(request.as_bytes()).await.unwrap();
    }

    async fn is_answered(socket: &mut TcpStream) -> bool {
        socket.read(&mut [0; 1000]).await.is_ok_and(|bytes| bytes > 0)
    }

    async fn port_for(most: usize, access: Access) -> std::net::SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let threads = [(Handle::current(), Arc::new(access))];
        tokio::spawn(async move {
            accept_at_most(most, listener, &threads, std::future::pending()).await
        });
        address
    }

    #[tokio::test]
    async fn a_full_port_closes_only_the_connections_of_strangers() {
        let address = port_for(2, Access::default()).await;
        let connect = async || TcpStream::connect(address).await.unwrap();
        let mut known = connect().await;
        ask(&mut known, 1).await;
        assert!(is_answered(&mut known).await);
        let mut stranger = connect().await;
        stranger.write_all(b"GET / HTTP/1.1\r\n").await.unwrap();
        let _waiting = connect().await;
        let answered = timeout(TUNING.http.idle_timeout / 2, is_answered(&mut stranger)).await;
        assert_eq!(answered, Ok(false));
        ask(&mut known, 1).await;
        assert!(is_answered(&mut known).await);
    }

    #[tokio::test]
    async fn one_tokens_connections_leave_places_for_those_of_another() {
        let security = SecurityArgs { credentials: None, insecure: Insecure { insecure: false } };
        let tokens = Tokens { call: Some("heavy".into()), admin: Some("light".into()) };
        let access = Access::new("127.0.0.1:1".parse().unwrap(), &security, &tokens).unwrap();
        let (address, mut open) = (port_for(20, access).await, Vec::new());
        for token in [&["heavy"; 20][..], &["light"], &["heavy"; 10]].concat() {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let request = format!("GET / HTTP/1.1\r\nauthorization: Bearer {token}\r\n\r\n");
            socket.write_all(request.as_bytes()).await.unwrap();
            let answered = timeout(TUNING.http.idle_timeout / 2, is_answered(&mut socket)).await;
            assert_eq!(answered, Ok(true), "{token}");
            open.push(socket);
        }
        for kept in (0..16).chain([20]) {
            ask(&mut open[kept], 1).await;
            assert!(is_answered(&mut open[kept]).await, "{kept}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_newcomer_among_many_clients_gets_time_for_its_handshake() {
        let port = Arc::new(Port::default());
        let (_newcomer, mut dismissed) = Visitor::new(port.clone(), 256);
        for (milliseconds, is_dismissed) in [(1500, false), (1000, true)] {
            tokio::time::advance(Duration::from_millis(milliseconds)).await;
            port.strangers.dismiss_oldest(256);
            assert_eq!(dismissed.try_recv().is_ok(), is_dismissed);
        }
    }

    /// The flood is six times what the port takes.
    #[tokio::test]
    async fn a_flood_of_silent_connections_does_not_keep_a_client_waiting() {
        let (address, mut flood) = (port_for(16, Access::default()).await, Vec::new());
        for _ in 0..96 {
            flood.push(TcpStream::connect(address).await.unwrap());
        }
        let mut client = TcpStream::connect(address).await.unwrap();
        ask(&mut client, 1).await;
        assert_eq!(timeout(Duration::from_secs(6), is_answered(&mut client)).await, Ok(true));
    }

    #[tokio::test]
    async fn long_headers_of_strangers_wait_for_room() {
        let port = Arc::new(Port::default());
        let others = port.stranger_bytes.charge(TUNING.http.stranger_bytes);
        let (mut known, mut stranger) = (connect(&port).await, connect(&port).await);
        ask(&mut stranger, 40_000).await;
        for header_bytes in [1000, 40_000] {
            ask(&mut known, header_bytes).await;
            assert!(is_answered(&mut known).await);
        }
        assert!(timeout(Duration::from_millis(300), is_answered(&mut stranger)).await.is_err());
        drop(others);
        assert!(is_answered(&mut stranger).await);
        assert_eq!(port.stranger_bytes.used(), 0);
    }
}
