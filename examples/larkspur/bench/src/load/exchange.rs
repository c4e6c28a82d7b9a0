//! One HTTP request, carrying a batch or a single call, and its response.

use std::rc::Rc;

use anyhow::{Context, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HOST, HeaderName};
use hyper::{Method, Request, Response, StatusCode};

use super::gateways::Protocol;
use super::pool::Connection;
use super::send_loop::{Failure, Open, SendLoop};
use crate::history::{Reply, RequestKind};
use crate::wire::ParsedReply;

const IDEMPOTENCY_KEY: HeaderName = HeaderName::from_static("idempotency-key");
const RETRY: HeaderName = HeaderName::from_static("epochwright-retry");

pub(super) struct Exchange {
    send_loop: Rc<SendLoop>,
    route: usize,
    connection: Option<Connection>,
    /// The calls, sorted by ID. A call is removed when its reply has been read.
    calls: Vec<Option<Open>>,
    /// Their IDs again, so that a search touches little memory.
    ids: Vec<u64>,
    gateway_failed: bool,
}

impl Exchange {
    pub(super) fn new(send_loop: Rc<SendLoop>, mut calls: Vec<Open>) -> Self {
        let route = send_loop.gateways.take(send_loop.sender.clock.now());
        calls.sort_by_key(|open| open.task.id);
        let ids = calls.iter().map(|open| open.task.id).collect();
        let calls = calls.into_iter().map(Some).collect();
        Self { send_loop, route, connection: None, calls, ids, gateway_failed: false }
    }

    /// Sends the request. Every call is either settled, or returned to the send loop for another
    /// attempt.
    pub(super) async fn run(mut self, batched: bool) {
        let timeout = self.send_loop.sender.options.timeout;
        let (send_loop, gateway) = (self.send_loop.clone(), self.gateway());
        let attempt =
            async { if batched { Box::pin(self.batch()).await } else { self.single().await } };
        let attempt = async {
            send_loop
                .gateways
                .liveness
                .unless_silent(gateway, attempt)
                .await
                .context("the gateway is silent")?
        };
        let outcome = tokio::time::timeout(timeout, attempt).await.context("no reply in time");
        if let Err(error) = outcome.flatten() {
            let url = &self.send_loop.gateways.route(self.route).url;
            self.send_loop.complain(format!("{url}: {}", error.root_cause()));
            self.gateway_failed = true;
            self.retry_the_rest(Failure::Lost);
        } else if let Some(connection) = self.connection
            && let Some(pool) = self.send_loop.gateways.route(self.route).pool()
        {
            pool.give_back(connection);
        }
        self.send_loop.gateways.release(
            self.route,
            self.gateway_failed,
            self.send_loop.sender.clock.now(),
        );
    }

    fn gateway(&self) -> usize {
        self.send_loop.gateways.route(self.route).gateway
    }

    async fn batch(&mut self) -> anyhow::Result<()> {
        let mut lines = Vec::with_capacity(self.calls.len() * 128);
        for open in self.calls.iter().flatten() {
            self.send_loop.sender.wire.write_line(
                open.task.id,
                open.task.until,
                open.task.ask,
                &mut lines,
            );
        }
        let response = self.send(Method::POST, "/v1/batch".into(), None, lines).await?;
        let (status, mut body) = (response.status(), response.into_body());
        if status != StatusCode::OK {
            return self.handle_http_error(status, &body.collect().await?.to_bytes());
        }

        // Lines are timed as they arrive, which may be long before the response ends.
        let mut partial = Vec::new();
        while let Some(frame) = body.frame().await {
            let Ok(data) = frame?.into_data() else { continue };
            self.send_loop.gateways.liveness.heard(self.gateway());
            let mut start = 0;
            let now = self.send_loop.sender.clock.now();
            for end in memchr::memchr_iter(b'\n', &data) {
                if partial.is_empty() {
                    self.read_line(&data[start..end], now);
                } else {
                    partial.extend_from_slice(&data[start..end]);
                    self.read_line(&std::mem::take(&mut partial), now);
                }
                start = end + 1;
            }
            partial.extend_from_slice(&data[start..]);
        }
        self.read_line(&partial, self.send_loop.sender.clock.now());
        if self.calls.iter().any(Option::is_some) {
            self.settle_the_rest(Reply::Improper("no line in its batch's response".into()));
        }
        Ok(())
    }

    fn read_line(&mut self, line: &[u8], now: u64) {
        if line.is_empty() {
            return;
        }
        let matched = self.send_loop.sender.wire.read_reply(line).and_then(|(id, heard)| {
            let first = self.find(id);
            let calls = self.ids[first..].iter().zip(&mut self.calls[first..]);
            let mut same_id = calls.take_while(|(other, _)| **other == id);
            Some((same_id.find_map(|(_, open)| open.take())?, heard))
        });
        match matched {
            Some((open, heard)) => self.hear(open, heard, now),
            None => self.send_loop.record_stray_line(line),
        }
    }

    /// Where the first call with this ID is, or would be. IDs are mostly evenly spaced.
    fn find(&self, id: u64) -> usize {
        if let [first, second, ..] = self.ids[..]
            && let Some(guess) = id.saturating_sub(first).checked_div(second - first)
            && let guess = guess as usize
            && self.ids.get(guess) == Some(&id)
            && (guess == 0 || self.ids[guess - 1] < id)
        {
            return guess;
        }
        self.ids.partition_point(|&other| other < id)
    }

    async fn single(&mut self) -> anyhow::Result<()> {
        let task = self.calls[0].as_ref().expect("the call has no reply yet").task;
        let send_loop = self.send_loop.clone();
        let wire = &send_loop.sender.wire;
        let id = wire.request_id(task.id, task.until);
        let response = match task.ask {
            RequestKind::Event { .. } => unreachable!("events are read, not sent"),
            RequestKind::Lookup => {
                self.send(Method::GET, format!("/v1/requests/{id}"), None, Vec::new()).await?
            }
            RequestKind::Call(call) | RequestKind::Read(call) => {
                let mut arguments = Vec::with_capacity(64);
                wire.write_arguments(call, &mut arguments);
                self.send(
                    Method::POST,
                    wire.path(call, matches!(task.ask, RequestKind::Read(_))),
                    Some(id),
                    arguments,
                )
                .await?
            }
        };
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        if task.ask == RequestKind::Lookup && status == StatusCode::NOT_FOUND {
            self.settle_the_rest(Reply::NotFound);
            return Ok(());
        }
        match wire.read_reply(&body) {
            Some((id, heard))
                if id == task.id && heard.status().is_none_or(|due| due == status) =>
            {
                let open = self.calls[0].take().expect("the call has no reply yet");
                self.hear(open, heard, self.send_loop.sender.clock.now());
                Ok(())
            }
            _ => self.handle_http_error(status, &body),
        }
    }

    async fn send(
        &mut self,
        method: Method,
        path: String,
        id: Option<String>,
        body: Vec<u8>,
    ) -> anyhow::Result<Response<Incoming>> {
        let route = self.send_loop.gateways.route(self.route);
        let mut request = Request::builder().method(method);
        if let Some(id) = id {
            request = request.header(IDEMPOTENCY_KEY, id);
        }
        if self.calls.iter().flatten().all(Open::is_retry) {
            request = request.header(RETRY, "1");
        }
        if let Some(token) = &self.send_loop.sender.target.token {
            request = request.header(AUTHORIZATION, format!("Bearer {token}"));
        }
        let body = Full::new(Bytes::from(body));
        Ok(match &route.protocol {
            Protocol::Http1(pool) => {
                let request = request.uri(path).header(HOST, &pool.host).body(body)?;
                self.connection.insert(pool.take().await?).send_request(request).await?
            }
            Protocol::Http2(client) => {
                client.request(request.uri([&*route.url, &path].concat()).body(body)?).await?
            }
        })
    }

    fn hear(&mut self, open: Open, heard: ParsedReply, now: u64) {
        match heard {
            ParsedReply::Settled(reply) => self.send_loop.settle(open, reply, now),
            ParsedReply::Retry { overloaded } => {
                self.gateway_failed |= !overloaded;
                self.send_loop.retry(open, Failure::Refused { overloaded }, now);
            }
        }
    }

    /// Handles a response that applies to the whole HTTP request.
    fn handle_http_error(&mut self, status: StatusCode, body: &[u8]) -> anyhow::Result<()> {
        let response = format!("{status} {}", Reply::excerpt(body));
        match status {
            StatusCode::SERVICE_UNAVAILABLE => {
                self.send_loop.complain(response);
                // The other gateways are as full, and would only get this one's calls too.
                let overloaded = memchr::memmem::find(body, br#""overloaded""#).is_some();
                self.gateway_failed = !overloaded;
                self.retry_the_rest(Failure::Refused { overloaded });
            }
            // A proxy reports a broken connection or a timeout with these.
            StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT => bail!(response),
            _ => self.settle_the_rest(Reply::Improper(response.into())),
        }
        Ok(())
    }

    fn settle_the_rest(&mut self, reply: Reply) {
        let now = self.send_loop.sender.clock.now();
        for open in self.calls.drain(..).flatten() {
            self.send_loop.settle(open, reply.clone(), now);
        }
    }

    fn retry_the_rest(&mut self, failure: Failure) {
        let now = self.send_loop.sender.clock.now();
        for open in self.calls.drain(..).flatten() {
            self.send_loop.retry(open, failure, now);
        }
    }
}
