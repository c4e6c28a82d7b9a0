//! What proxies do to a connection that carries the requests of many clients.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::abuse::gateway;

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
/// `GET /healthz`, in HPACK.
const HEALTH: &[u8] = b"\x82\x86\x04\x08/healthz";

#[tokio::test(start_paused = true)]
async fn a_proxy_is_the_first_to_close_an_idle_connection() {
    let address = gateway().await;
    for (header, seconds, is_open) in [
        ("x-forwarded-for: 10.0.0.1", 901, true),
        ("via: 1.1 google", 601, true),
        ("x-forwarded-for: 10.0.0.1", 1000, false),
        ("accept: */*", 70, false),
    ] {
        let mut socket = TcpStream::connect(address).await.unwrap();
        let mut ask = async || {
            _ = socket
                .write_all(format!("GET /healthz HTTP/1.1\r\n{header}\r\n\r\n").as_bytes())
                .await;
            socket.read(&mut [0; 1000]).await.is_ok_and(|bytes| bytes > 0)
        };
        assert!(ask().await);
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(ask().await, is_open, "{header} after {seconds} s");
    }
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Sends `frames` over HTTP/2, and then an ordinary request. Returns whether that gets its response.
async fn survives(frames: &[u8]) -> bool {
    const LAST: u32 = 100_001;
    let mut socket = TcpStream::connect(gateway().await).await.unwrap();
    let start = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
    let last = frame(HEADERS, END_STREAM | END_HEADERS, LAST, HEALTH);
    socket.write_all(&[start, frames, &last].concat()).await.unwrap();
    let mut head = [0; 9];
    while socket.read_exact(&mut head).await.is_ok() && head[3] != GOAWAY {
        if head[3] == DATA && head[5..] == LAST.to_be_bytes() {
            return true;
        }
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        socket.read_exact(&mut vec![0; length as usize]).await.unwrap();
    }
    false
}

#[tokio::test]
async fn many_clients_that_give_up_at_once_end_no_other_request() {
    let cancelled = |number: u32| {
        let (stream, cancel) = (2 * number + 1, 8_u32.to_be_bytes());
        [frame(HEADERS, END_HEADERS, stream, HEALTH), frame(RESET, 0, stream, &cancel)].concat()
    };
    assert!(survives(&Vec::from_iter((0..500).flat_map(cancelled))).await);
}

#[tokio::test]
async fn the_largest_headers_that_proxies_pass_end_no_other_request() {
    // A cookie of 60,000 bytes.
    let block = [HEALTH, b"\x0f\x11\x7f\xe1\xd3\x03", &[b'a'; 60_000]].concat();
    let frames = block.chunks(16_000).enumerate().flat_map(|(at, part)| match at {
        0 => frame(HEADERS, END_STREAM, 1, part),
        _ => frame(CONTINUATION, if at == 3 { END_HEADERS } else { 0 }, 1, part),
    });
    assert!(survives(&Vec::from_iter(frames)).await);
}
