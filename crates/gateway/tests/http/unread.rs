//! Clients that leave their responses unread, and what a rejection may repeat.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use epochwright_gateway::{Access, serve};
use epochwright_link::{Insecure, SecurityArgs, Tokens};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{advance, timeout};

use crate::client::{Client, eventually};
use crate::cluster::{Cluster, Echo};

async fn gateway_without_log(access: Access) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, Echo::new(), pending(), access, Default::default()));
    address
}

const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;

/// An HTTP/2 connection that gives each response a window of no bytes.
struct Deaf {
    socket: TcpStream,
    next_stream: u32,
}

impl Deaf {
    async fn connect(gateway: SocketAddr) -> Self {
        let socket = TcpStream::connect(gateway).await.unwrap();
        socket.set_nodelay(true).unwrap();
        let mut deaf = Self { socket, next_stream: 1 };
        deaf.socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
        deaf.send(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]).await;
        deaf
    }

    async fn send(&mut self, kind: u8, flags: u8, stream: u32, payload: &[u8]) {
        let length = (payload.len() as u32).to_be_bytes();
        let frame = [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat();
        let _ = self.socket.write_all(&frame).await;
    }

    /// Returns the stream's number.
    async fn get(&mut self, path: &str) -> u32 {
        self.ask("GET", path, &[]).await
    }

    /// The body of a POST never comes.
    async fn ask(&mut self, method: &str, path: &str, headers: &[(&str, &str)]) -> u32 {
        let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let fields = [
            (":method", method),
            (":scheme", "http"),
            (":path", path),
            (":authority", "localhost"),
        ];
        let fields = fields.iter().chain(headers);
        let block = fields.flat_map(|(name, value)| [vec![0], literal(name), literal(value)]);
        let stream = self.next_stream;
        self.next_stream += 2;
        let flags = if method == "GET" { 5 } else { 4 };
        self.send(HEADERS, flags, stream, &Vec::from_iter(block.flatten())).await;
        stream
    }

    /// Takes frames until this many have had this type. Returns false if the gateway hangs up first.
    async fn hears(&mut self, kind: u8, mut count: usize) -> bool {
        while count > 0 {
            let mut head = [0; 9];
            let Ok(_) = self.socket.read_exact(&mut head).await else { return false };
            let mut payload = vec![0; usize::from(head[1]) << 8 | usize::from(head[2])];
            let Ok(_) = self.socket.read_exact(&mut payload).await else { return false };
            count -= usize::from(head[3] == kind);
        }
        true
    }

    /// Widens a stream's window by `bytes` each second, and keeps the connection in use. Returns
    /// after how many seconds the gateway hung up, if it did within 100. The clock must be paused.
    async fn outstay(&mut self, stream: u32, bytes: u32) -> Option<u64> {
        for seconds in 0..100 {
            if bytes > 0 {
                self.send(WINDOW_UPDATE, 0, stream, &bytes.to_be_bytes()).await;
            }
            let other = self.get("/healthz").await;
            self.send(WINDOW_UPDATE, 0, other, &1000u32.to_be_bytes()).await;
            if !self.hears(HEADERS, 1 + usize::from(seconds == 0)).await {
                return Some(seconds);
            }
            advance(Duration::from_secs(1)).await;
        }
        None
    }
}

/// A blocking task keeps a paused clock from advancing by itself, until this is dropped.
fn hold_clock() -> impl Sized {
    let (running, ended) = std::sync::mpsc::channel::<()>();
    tokio::task::spawn_blocking(move || ended.recv());
    running
}

#[tokio::test(start_paused = true)]
async fn each_response_has_a_deadline_however_busy_its_connection_is() {
    let (gateway, _held) = (gateway_without_log(Access::default()).await, hold_clock());
    for (bytes_a_second, is_cut_off) in [(0, true), (1, true), (4000, false)] {
        let mut deaf = Deaf::connect(gateway).await;
        let stream = deaf.get("/console/overview.js").await;
        let seconds = deaf.outstay(stream, bytes_a_second).await;
        assert_eq!(seconds.is_some(), is_cut_off, "at {bytes_a_second} bytes a second");
        assert!(seconds.is_none_or(|seconds| (30..=40).contains(&seconds)), "{seconds:?} s");
    }
}

#[tokio::test]
async fn a_stream_of_events_that_nobody_reads_gives_up_its_place() {
    let (_cluster, gateway) = Cluster::start().await;
    let (client, mut deaf) = (Client::new(gateway), Deaf::connect(gateway).await);
    let stream = deaf.get("/v1/events/tickets?heartbeat=true").await;
    eventually(async || client.metric("event_readers").await == 1).await;
    let _held = hold_clock();
    tokio::time::pause();
    assert!(deaf.outstay(stream, 0).await.is_some(), "the gateway never hung up");
    tokio::time::resume();
    eventually(async || client.metric("event_readers").await == 0).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_slow_reader_that_keeps_reading_is_not_cut_off() {
    let (cluster, gateway) = Cluster::start().await;
    let event =
        bytes::Bytes::from(format!(r#"{{"position":[1,0],"value":"{}"}}"#, "a".repeat(50_000)));
    cluster.change(|state| state.events = vec![event; 400]);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    let mut socket = socket.connect(gateway).await.unwrap();
    socket.write_all(b"GET /v1/events/tickets HTTP/1.1\r\n\r\n").await.unwrap();
    socket.read_exact(&mut [0; 1000]).await.unwrap();
    let _held = hold_clock();
    tokio::time::pause();
    for _ in 0..80 {
        socket.read_exact(&mut [0; 16 << 10]).await.unwrap();
        // The runtime looks at its sockets only when a task yields.
        tokio::task::yield_now().await;
        advance(Duration::from_secs(1)).await;
    }
    tokio::time::resume();
    socket.read_exact(&mut vec![0; 16 << 20]).await.expect("the gateway hung up");
}

#[tokio::test(start_paused = true)]
async fn strangers_can_leave_only_so_many_responses_unread() {
    let _no_deadline_helps = hold_clock();
    let security = SecurityArgs { credentials: None, insecure: Insecure { insecure: false } };
    let tokens = Tokens { call: Some("sesame".into()), admin: None };
    let access = Access::new("127.0.0.1:1".parse().unwrap(), &security, &tokens).unwrap();
    let gateway = gateway_without_log(access).await;
    let mut open = Vec::new();
    for _ in 0..40 {
        let mut deaf = Deaf::connect(gateway).await;
        for _ in 0..1000 {
            deaf.get("/v1/requests/a").await;
        }
        if deaf.hears(HEADERS, 1000).await {
            open.push(deaf);
        }
    }
    assert!((1..40).contains(&open.len()), "{} connections are open", open.len());
    assert_eq!(Client::new(gateway).get("/healthz").await.status, 200);
}

pub(crate) fn heavy_and_light() -> Access {
    let security = SecurityArgs { credentials: None, insecure: Insecure { insecure: false } };
    let tokens = Tokens { call: Some("heavy".into()), admin: Some("light".into()) };
    Access::new("127.0.0.1:1".parse().unwrap(), &security, &tokens).unwrap()
}

/// Opens a thousand streams on each of so many connections, and returns those that stay open.
async fn open_streams(
    gateway: SocketAddr,
    connections: usize,
    method: &str,
    headers: &[(&str, &str)],
) -> Vec<Deaf> {
    let mut open = Vec::new();
    for _ in 0..connections {
        let mut deaf = Deaf::connect(gateway).await;
        for _ in 0..1000 {
            deaf.ask(method, "/healthz", headers).await;
        }
        // The first may be answered before the requests have been looked at.
        let mut is_open = true;
        for _ in 0..2 {
            deaf.send(PING, 0, 0, &[0; 8]).await;
            is_open &= deaf.hears(PING, 1).await;
        }
        open.extend(is_open.then_some(deaf));
    }
    open
}

#[tokio::test(start_paused = true)]
async fn open_streams_and_their_headers_take_only_their_clients_share() {
    let _no_deadline_helps = hold_clock();
    let gateway = gateway_without_log(heavy_and_light()).await;
    let strangers = open_streams(gateway, 10, "GET", &[]).await;
    assert!((1..5).contains(&strangers.len()), "{} connections are open", strangers.len());

    // These are malformed, so hyper resets them by itself.
    assert!(open_streams(gateway, 40, "GET", &[("connection", "close")]).await.len() < 40);

    let mut headers = vec![("authorization", "Bearer heavy")];
    let ordinary = open_streams(gateway, 40, "POST", &headers).await;
    assert_eq!(ordinary.len(), 40);
    headers.extend([("a", ""); 300]);
    let swollen = open_streams(gateway, 3, "POST", &headers).await;
    assert!(swollen.len() < 3);

    let others = open_streams(gateway, 2, "POST", &[("authorization", "Bearer light")]).await;
    assert_eq!(others.len(), 2);
    assert_eq!(Client::new(gateway).get("/healthz").await.status, 200);
}

#[tokio::test]
async fn one_tokens_unread_rejections_leave_room_for_the_calls_and_large_replies_of_others() {
    let cluster = Cluster::default();
    let gateway = cluster.start_gateway(heavy_and_light()).await;
    cluster.replace_worker().await;
    let (client, light) = (Client::new(gateway), [("authorization", &b"Bearer light"[..])]);
    let _no_deadline_helps = hold_clock();
    tokio::time::pause();
    let junk = "x\n".repeat(10_000);
    let head = "POST /v1/batch HTTP/1.1\r\nauthorization: Bearer heavy\r\ncontent-length: 20000";
    let mut unread = Vec::new();
    // Twenty at a time, until one is refused.
    loop {
        let (first, mut is_refused) = (unread.len(), false);
        for _ in 0..20 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_recv_buffer_size(4096).unwrap();
            let mut socket = socket.connect(gateway).await.unwrap();
            socket.write_all(format!("{head}\r\n\r\n{junk}").as_bytes()).await.unwrap();
            unread.push(socket);
        }
        for socket in &mut unread[first..] {
            let mut status = [0; 12];
            let _ = socket.read_exact(&mut status).await;
            is_refused |= !status.ends_with(b"200");
        }
        if is_refused {
            break;
        }
    }
    // Appends need the clock. The junk then keeps its memory for two more seconds.
    tokio::time::resume();
    for path in ["/v1/call/echo/k/say", "/v1/call/echo/large/say"] {
        assert_eq!(client.send("POST", path, &light, "").await.status, 200, "{path}");
    }
}

#[tokio::test]
async fn a_rejection_repeats_no_long_id() {
    let client = Client::new(Cluster::start().await.1);
    let lookup = client.get(&format!("/v1/requests/{}", "%01".repeat(5000))).await;
    assert_eq!(lookup.summary(), "400 rejected bad_request");
    assert_eq!(lookup.json()["id"], json!(null));
    for bytes in [2000, 2 << 20] {
        let replies = client.batch(json!({"id": "i".repeat(bytes)}).to_string()).await;
        assert!(replies.text.len() < 1000, "{} bytes", replies.text.len());
        assert_eq!(replies.lines()[0]["outcome"], "rejected");
    }
}

#[tokio::test]
async fn unread_rejections_do_not_keep_other_clients_out() {
    let client = Client::new(Cluster::start().await.1);
    // The rejection of each line has over 2 KB.
    let line = json!({"id": "\u{1}".repeat(150), "\u{1}".repeat(200): 1}).to_string() + "\n";
    let (body, mut unread) = (bytes::Bytes::from(line.repeat(10_000)), Vec::new());
    while client.metric("unread_bytes").await < 512 << 20 && unread.len() < 30 {
        unread.push(client.begin("POST", "/v1/batch", &[], body.clone()).await);
    }
    let commits = async || client.call("other", "echo/k/say", "").await.status == 200;
    let soon = timeout(Duration::from_secs(15), eventually(commits)).await;
    soon.expect("the unread rejections locked the gateway");
}

#[tokio::test]
async fn bodies_that_never_end_do_not_keep_other_clients_out() {
    let gateway = Cluster::start().await.1;
    let (client, mut unfinished) = (Client::new(gateway), Vec::new());
    let head = format!("POST /v1/batch HTTP/1.1\r\ncontent-length: {}\r\n\r\n", 64 << 20);
    let start = [head.as_bytes(), &vec![b' '; (64 << 20) - 1]].concat();
    for _ in 0..4 {
        let mut socket = TcpStream::connect(gateway).await.unwrap();
        let _ = socket.write_all(&start).await;
        unfinished.push(socket);
    }
    let is_taken = async || client.batch(" ".repeat(4 << 20)).await.status == 200;
    let soon = timeout(Duration::from_secs(15), eventually(is_taken)).await;
    soon.expect("the unfinished bodies locked the gateway");
}

/// Sends batches of this size that lack their last byte, until they would take 384 MiB.
async fn crowd(gateway: SocketAddr, token: &str, bytes: usize) -> Vec<TcpStream> {
    let head = format!(
        "POST /v1/batch HTTP/1.1\r\nauthorization: Bearer {token}\r\ncontent-length: {bytes}\r\n\r\n"
    );
    let (start, mut unfinished) = ([head.as_bytes(), &vec![b' '; bytes - 1]].concat(), Vec::new());
    for _ in 0..(384 << 20) / bytes {
        let mut socket = TcpStream::connect(gateway).await.unwrap();
        let _ = socket.write_all(&start).await;
        unfinished.push(socket);
    }
    unfinished
}

#[tokio::test(start_paused = true)]
async fn a_heavy_client_leaves_room_for_smaller_requests_and_for_other_tokens() {
    let _no_deadline_helps = hold_clock();
    let security = SecurityArgs { credentials: None, insecure: Insecure { insecure: false } };
    let tokens = Tokens { call: Some("heavy".into()), admin: Some("light".into()) };
    for (heavy_bytes, token, bytes) in [(64 << 20, "heavy", 4 << 20), (2 << 20, "light", 16 << 20)]
    {
        let access = Access::new("127.0.0.1:1".parse().unwrap(), &security, &tokens).unwrap();
        let gateway = gateway_without_log(access).await;
        let _unfinished = crowd(gateway, "heavy", heavy_bytes).await;
        let header = format!("Bearer {token}");
        let headers = [("authorization", header.as_bytes())];
        let sent =
            Client::new(gateway).send("POST", "/v1/batch", &headers, " ".repeat(bytes)).await;
        assert_eq!(sent.status, 200, "beside bodies of {heavy_bytes} bytes: {}", sent.text);
    }
}

#[tokio::test]
async fn large_batches_leave_room_in_the_backlog_for_a_small_call() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.unread = (0..crate::cluster::SHARDS).collect());
    let args = json!({"text": "a".repeat(500_000)});
    let line = json!({"entity": "echo", "key": "k", "function": "say", "args": args});
    let body = bytes::Bytes::from(format!("{line}\n").repeat(60));
    for _ in 0..10 {
        let before = client.metric("backlog_bytes").await;
        let sent = tokio::spawn(client.begin("POST", "/v1/batch", &[], body.clone()));
        eventually(async || {
            let bytes = client.metric("backlog_bytes").await;
            assert!(bytes < 253 << 20, "the backlog has {bytes} bytes");
            sent.is_finished() || bytes >= before + body.len() as u64 * 9 / 10
        })
        .await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_few_very_slow_readers_get_more_time_but_not_for_ever() {
    let (cluster, gateway) = Cluster::start().await;
    let event = format!(r#"{{"position":[1,0],"value":"{}"}}"#, "a".repeat(50_000));
    cluster.change(|state| state.events = vec![event.into(); 100]);
    let (client, mut sockets) = (Client::new(gateway), Vec::new());
    for _ in 0..20 {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut socket = socket.connect(gateway).await.unwrap();
        socket.write_all(b"GET /v1/events/tickets HTTP/1.1\r\n\r\n").await.unwrap();
        socket.read_exact(&mut [0; 20_000]).await.unwrap();
        sockets.push(socket);
    }
    // The sockets fill up in real time.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let _held = hold_clock();
    for (seconds, readers) in [(90, 16), (150, 0)] {
        tokio::time::pause();
        for _ in 0..seconds {
            tokio::task::yield_now().await;
            advance(Duration::from_secs(1)).await;
        }
        tokio::time::resume();
        eventually(async || client.metric("event_readers").await == readers).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_token_without_room_closes_no_connection_that_it_shares_with_others() {
    let _no_deadline_helps = hold_clock();
    let gateway = gateway_without_log(heavy_and_light()).await;
    let [heavy, light] = ["Bearer heavy", "Bearer light"].map(|it| vec![("authorization", it)]);
    let swollen = [&heavy[..], &[("a", ""); 300]].concat();
    let mut proxy = Vec::new();
    // 5,600 such requests take more than a token's share.
    for _ in 0..8 {
        let mut connection = Deaf::connect(gateway).await;
        for headers in [&heavy, &light].into_iter().chain([&swollen; 700]).chain([&light]) {
            connection.ask("GET", "/healthz", headers).await;
        }
        assert!(connection.hears(HEADERS, 703).await);
        proxy.push(connection);
    }
}
