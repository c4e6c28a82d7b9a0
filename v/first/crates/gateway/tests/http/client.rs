//! An HTTP client that makes a connection for each request.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::client::conn::{http1, http2};
use hyper::{HeaderMap, Request};
use hyper_util::rt::{TokioExecutor, TokioIo};
use serde_json::{Value, json};
use tokio::net::TcpStream;

#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub(crate) gateway: SocketAddr,
    pub(crate) http2: bool,
}

pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    pub(crate) text: String,
}

impl Response {
    pub(crate) fn json(&self) -> Value {
        serde_json::from_str(&self.text).unwrap()
    }

    pub(crate) fn lines(&self) -> Vec<Value> {
        assert_eq!(self.status, 200, "{}", self.text);
        self.text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// The status, the outcome and any error code, such as `400 rejected bad_request`.
    pub(crate) fn summary(&self) -> String {
        assert_eq!(self.status == 503, self.headers.contains_key("retry-after"));
        format!("{} {}", self.status, summary(&self.json()))
    }
}

pub(crate) fn summary(reply: &Value) -> String {
    let parts = [&reply["outcome"], &reply["error"]["code"]];
    parts.into_iter().filter_map(Value::as_str).collect::<Vec<_>>().join(" ")
}

/// A good line of a batch, with its newline.
pub(crate) fn line(id: impl ToString, key: &str) -> String {
    format!("{}\n", json!({"id": id.to_string(), "entity": "echo", "key": key, "function": "say"}))
}

impl Client {
    pub(crate) fn new(gateway: SocketAddr) -> Self {
        Self { gateway, http2: false }
    }

    pub(crate) fn both(gateway: SocketAddr) -> [Self; 2] {
        [false, true].map(|http2| Self { gateway, http2 })
    }

    /// Returns once the response has begun.
    pub(crate) async fn begin(
        self,
        method: &str,
        path: &str,
        headers: &[(&str, &[u8])],
        body: impl Into<Bytes>,
    ) -> hyper::Response<Incoming> {
        let origin = if self.http2 { "http://gateway" } else { "" };
        let request = Request::builder().method(method).uri(format!("{origin}{path}"));
        let request = headers.iter().fold(request, |all, (name, value)| all.header(*name, *value));
        let request = request.body(Full::new(body.into())).unwrap();
        let socket = TokioIo::new(TcpStream::connect(self.gateway).await.unwrap());
        if self.http2 {
            let (mut sender, driver) =
                http2::handshake(TokioExecutor::new(), socket).await.unwrap();
            tokio::spawn(driver);
            sender.send_request(request).await.unwrap()
        } else {
            let (mut sender, driver) = http1::handshake(socket).await.unwrap();
            tokio::spawn(driver);
            sender.send_request(request).await.unwrap()
        }
    }

    pub(crate) async fn send(
        self,
        method: &str,
        path: &str,
        headers: &[(&str, &[u8])],
        body: impl Into<Bytes>,
    ) -> Response {
        let (head, body) = self.begin(method, path, headers, body).await.into_parts();
        let text = String::from_utf8(body.collect().await.unwrap().to_bytes().into()).unwrap();
        Response { status: head.status.as_u16(), headers: head.headers, text }
    }

    pub(crate) async fn get(self, path: &str) -> Response {
        self.send("GET", path, &[], "").await
    }

    /// `target` is `entity/key/function`.
    pub(crate) async fn call(self, id: &str, target: &str, body: impl Into<Bytes>) -> Response {
        let path = format!("/v1/call/{target}");
        self.send("POST", &path, &[("idempotency-key", id.as_bytes())], body).await
    }

    pub(crate) async fn batch(self, body: impl Into<Bytes>) -> Response {
        self.send("POST", "/v1/batch", &[], body).await
    }

    /// The value of one of the gateway's metrics, named without their prefix.
    pub(crate) async fn metric(self, name: &str) -> u64 {
        let (text, name) =
            (self.get("/metrics").await.text, format!("epochwright_gateway_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&name)).unwrap().parse().unwrap()
    }
}

pub(crate) async fn eventually(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), wait).await.expect("it never came true");
}
