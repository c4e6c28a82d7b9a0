//! Clients that are slow, or send too much. The sockets are real, and the clock mostly is not.

use std::future::pending;
use std::net::SocketAddr;
use std::time::Duration;

use epochwright_gateway::serve;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Instant, sleep, timeout};

use crate::client::{Client, eventually, summary};
use crate::cluster::Echo;

const CALL: &str = "POST /v1/call/echo/k/say HTTP/1.1\r\n";

/// The gateway has no log, and so no dispatcher, which would use the real clock.
pub(crate) async fn gateway() -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(serve(listener, Echo::new(), pending(), Default::default(), Default::default()));
    address
}

/// Sends `start`, and then `drip` every second. Returns what the gateway sent before it closed the
/// connection, and after how many seconds it did.
async fn outstay(start: &[u8], drip: &[u8]) -> (String, u64) {
    let (mut incoming, mut outgoing) =
        TcpStream::connect(gateway().await).await.unwrap().into_split();
    let (began, mut answer) = (Instant::now(), Vec::new());
    let talk = async {
        let _ = outgoing.write_all(start).await;
        loop {
            sleep(Duration::from_secs(1)).await;
            let _ = outgoing.write_all(drip).await;
        }
    };
    tokio::select! {
        () = talk => {}
        ended = timeout(Duration::from_secs(300), incoming.read_to_end(&mut answer)) => {
            assert!(ended.is_ok(), "the gateway never hung up");
        }
    }
    (String::from_utf8_lossy(&answer).into(), began.elapsed().as_secs())
}

#[tokio::test(start_paused = true)]
async fn a_connection_on_which_no_request_begins_is_closed() {
    let unfinished = format!("{CALL}x-padding: ");
    let http2 = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let ping = b"\0\0\x08\x06\0\0\0\0\0pingping";
    for (start, drip) in [(&b""[..], &b""[..]), (unfinished.as_bytes(), b"x"), (http2, ping)] {
        let (_, seconds) = outstay(start, drip).await;
        assert!((60..=66).contains(&seconds), "{seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_body_that_trickles_is_given_up() {
    for (header, drip) in
        [("content-length: 9999", " "), ("transfer-encoding: chunked", "1\r\n \r\n")]
    {
        let (answer, seconds) =
            outstay(format!("{CALL}{header}\r\n\r\n").as_bytes(), drip.as_bytes()).await;
        assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("too slowly"), "{answer}");
        assert!((30..=62).contains(&seconds), "{seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_never_reads_is_dropped() {
    let mut socket = TcpStream::connect(gateway().await).await.unwrap();
    let requests = "GET /console/overview.js HTTP/1.1\r\n\r\n".repeat(1000);
    let sending = async { while socket.write_all(requests.as_bytes()).await.is_ok() {} };
    timeout(Duration::from_secs(200), sending).await.expect("the gateway never hung up");
}

#[tokio::test(start_paused = true)]
async fn what_is_too_large_or_not_http_is_refused() {
    let chunk = format!("200000\r\n{}\r\n0\r\n\r\n", " ".repeat(0x20_0000));
    for (request, status) in [
        (format!("{CALL}x-padding: {}", "x".repeat(1 << 20)), 431),
        (format!("{CALL}{}\r\n", "x-padding: x\r\n".repeat(1000)), 431),
        (format!("GET /{} HTTP/1.1\r\n\r\n", "x".repeat(70_000)), 414),
        (format!("{CALL}content-length: 999999999999\r\n\r\n"), 413),
        (format!("{CALL}transfer-encoding: chunked\r\n\r\n{chunk}"), 413),
        (format!("{CALL}content-length: 1\r\ncontent-length: 2\r\n\r\n{{}}"), 400),
        ("\x16\x03\x01 a TLS client\r\n\r\n".to_owned(), 400),
    ] {
        let (answer, _) = outstay(request.as_bytes(), b"").await;
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{status}: {answer}");
    }
}

/// No read is ever answered here.
#[tokio::test]
async fn too_many_reads_are_refused_without_parsing_them_and_calls_are_still_taken() {
    let client = Client::new(gateway().await);
    let call = "{\"entity\": \"echo\", \"key\": \"k\", \"function\": \"say\"}\n";
    let read = call.replace('}', r#", "read": true}"#);
    let holds =
        async |calls| eventually(async || client.metric("backlog_calls").await == calls).await;
    for batches in 1..=20 {
        tokio::spawn(client.batch(read.repeat(10_000 - usize::from(batches == 20))));
        holds((batches * 10_000).min(199_999)).await;
    }
    let single = || client.send("POST", "/v1/read/echo/k/say", &[], "");
    tokio::spawn(single());
    holds(200_000).await;

    assert_eq!(single().await.summary(), "503 retry overloaded");
    assert_eq!(client.batch(read.repeat(10)).await.summary(), "503 retry overloaded");
    // The call passes, and gets `unavailable` because there is no log.
    let mixed = client.batch(read + call).await.lines();
    let mut summaries = Vec::from_iter(mixed.iter().map(summary));
    summaries.sort();
    assert_eq!(summaries, ["retry overloaded", "retry unavailable"]);
}
