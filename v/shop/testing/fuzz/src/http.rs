//! A real gateway for Larkspur, on a real socket. It has no log, so a good call gets `retry`.
//!
//! The first byte says what the rest is: a whole connection, a call's body, or a batch's.

use std::future::pending;
use std::net::SocketAddr;
use std::sync::Arc;

use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::{Builder, Runtime};

const CALL: &str = "/v1/call/order/o%2F1/place";
const ARGUMENTS: &str = r#"{"seats": ["A-1", "\u00e9\ud83c\udf9f"], "fan": "ada"}"#;

thread_local! {
    static GATEWAY: (Runtime, SocketAddr) = {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
        let address = listener.local_addr().unwrap();
        let (application, access, links) = (Arc::new(larkspur::application()), Default::default(), Default::default());
        runtime.spawn(epochwright_gateway::serve(listener, application, pending(), access, links));
        (runtime, address)
    };
}

pub(crate) fn run(input: &[u8]) -> bool {
    let Some((kind, bytes)) = input.split_first() else { return false };
    let path = match kind % 3 {
        0 => return !exchange(bytes).is_empty(),
        1 => CALL,
        _ => "/v1/batch",
    };
    // HTTP/1.0 keeps the response's body in one piece.
    let head = format!("POST {path} HTTP/1.0\r\ncontent-length: {}\r\n\r\n", bytes.len());
    let response = String::from_utf8(exchange(&[head.as_bytes(), bytes].concat())).unwrap();
    let (_, body) = response.split_once("\r\n\r\n").expect("every request gets a response");
    let replies = body.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    replies.filter(|reply| reply["outcome"].as_str().unwrap() == "retry").count() > 0
}

fn exchange(request: &[u8]) -> Vec<u8> {
    GATEWAY.with(|(runtime, address)| {
        runtime.block_on(async {
            let (mut socket, mut response) =
                (TcpStream::connect(address).await.unwrap(), Vec::new());
            // The gateway may hang up at any point.
            let _ = socket.write_all(request).await;
            let _ = socket.shutdown().await;
            let _ = socket.read_to_end(&mut response).await;
            response
        })
    })
}

pub(crate) fn seeds() -> Vec<Vec<u8>> {
    let line = format!(
        r#"{{"id":"r1","entity":"order","key":"o","function":"place","args":{ARGUMENTS}}}"#
    );
    let deposit = r#"{"entity":"wallet","key":"a","function":"deposit","args":{"amount":1.50e2}}"#;
    let texts = [
        format!("\x01{ARGUMENTS}"),
        format!("\x02{line}\r\n\n{deposit}"),
        format!(
            "\0POST {CALL} HTTP/1.1\r\nidempotency-key: a\r\ntransfer-encoding: chunked\r\n\r\n\
             {:x}\r\n{ARGUMENTS}\r\n0\r\n\r\nGET /v1/requests/%61 HTTP/1.1\r\n\r\n",
            ARGUMENTS.len()
        ),
        "\0GET /v1/status HTTP/1.1\r\nhost: [::1]:1\r\norigin: http://[::1]:1\r\n\
         sec-fetch-site: same-origin\r\n\r\n"
            .to_owned(),
    ];
    let http2 = b"\0PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0\
                  \0\0\x0d\x01\x04\0\0\0\x01\x83\x86\x04\x09/v1/batch\0\0\x02\0\x01\0\0\0\x01{}";
    texts.map(String::into_bytes).into_iter().chain([http2.to_vec()]).collect()
}
