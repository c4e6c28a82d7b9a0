//! One HTTP request, carrying a batch or a single call, and its response.

use std::rc::Rc;

use anyhow::{Context, bail};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request, Response, StatusCode};

use super::lane::{Failure, Lane, Open};
use crate::history::{Ask, Reply};
use crate::wire::Heard;

pub(super) struct Exchange {
    lane: Rc<Lane>,
    route: usize,
    /// Sorted by ID. A call is taken out when its reply has been read.
    calls: Vec<(u64, Option<Open>)>,
    gateway_failed: bool,
}

impl Exchange {
    pub(super) fn new(lane: Rc<Lane>, calls: impl IntoIterator<Item = Open>) -> Self {
        let route = lane.gateways.take(lane.sender.clock.now());
        let mut calls: Vec<_> = calls.into_iter().map(|open| (open.task.id, Some(open))).collect();
        calls.sort_by_key(|&(id, _)| id);
        Self { lane, route, calls, gateway_failed: false }
    }

    /// Every call ends up settled, or back with the lane for another attempt.
    pub(super) async fn run(mut self, batched: bool) {
        let timeout = self.lane.sender.options.timeout;
        let attempt = async { if batched { self.batch().await } else { self.single().await } };
        let outcome = tokio::time::timeout(timeout, attempt).await.context("no reply in time");
        if let Err(error) = outcome.flatten() {
            let url = &self.lane.gateways.route(self.route).url;
            self.lane.complain(format!("{url}: {}", error.root_cause()));
            self.gateway_failed = true;
            self.retry_the_rest(Failure::Lost);
        }
        self.lane.gateways.release(self.route, self.gateway_failed, self.lane.sender.clock.now());
    }

    async fn batch(&mut self) -> anyhow::Result<()> {
        let mut lines = Vec::with_capacity(self.calls.len() * 128);
        for open in self.calls.iter().filter_map(|(_, open)| open.as_ref()) {
            if let Ask::Call(call) = open.task.ask {
                self.lane.sender.wire.write_line(open.task.id, call, &mut lines);
            }
        }
        let response = self.send(Method::POST, "/v1/batch", None, lines).await?;
        let (status, mut body) = (response.status(), response.into_body());
        if status != StatusCode::OK {
            return self.turned_away(status, &body.collect().await?.to_bytes());
        }

        // Lines are timed as they arrive, which may be long before the response ends.
        let mut partial = Vec::new();
        while let Some(frame) = body.frame().await {
            let Ok(data) = frame?.into_data() else { continue };
            let mut start = 0;
            let now = self.lane.sender.clock.now();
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
        self.read_line(&partial, self.lane.sender.clock.now());
        if self.calls.iter().any(|(_, open)| open.is_some()) {
            self.settle_the_rest(Reply::Improper("no line in its batch's response".into()));
        }
        Ok(())
    }

    fn read_line(&mut self, line: &[u8], now: u64) {
        if line.is_empty() {
            return;
        }
        let matched = self.lane.sender.wire.read_reply(line).and_then(|(id, heard)| {
            let first = self.calls.partition_point(|&(other, _)| other < id);
            let mut same_id = self.calls[first..].iter_mut().take_while(|(other, _)| *other == id);
            Some((same_id.find_map(|(_, open)| open.take())?, heard))
        });
        match matched {
            Some((open, heard)) => self.hear(open, heard, now),
            None => self.lane.record_stray_line(line),
        }
    }

    async fn single(&mut self) -> anyhow::Result<()> {
        let task = self.calls[0].1.as_ref().expect("the call has no reply yet").task;
        let wire = &self.lane.sender.wire;
        let id = wire.request_id(task.id);
        let response = match task.ask {
            Ask::Lookup => {
                self.send(Method::GET, &format!("/v1/requests/{id}"), None, Vec::new()).await?
            }
            Ask::Call(call) => {
                let mut arguments = Vec::with_capacity(64);
                wire.write_arguments(call, &mut arguments);
                self.send(Method::POST, &wire.path(call), Some(id), arguments).await?
            }
        };
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        if task.ask == Ask::Lookup && status == StatusCode::NOT_FOUND {
            self.settle_the_rest(Reply::NotFound);
            return Ok(());
        }
        match wire.read_reply(&body) {
            Some((id, heard))
                if id == task.id && heard.status().is_none_or(|due| due == status) =>
            {
                let open = self.calls[0].1.take().expect("the call has no reply yet");
                self.hear(open, heard, self.lane.sender.clock.now());
                Ok(())
            }
            _ => self.turned_away(status, &body),
        }
    }

    async fn send(
        &self,
        method: Method,
        path: &str,
        id: Option<String>,
        body: Vec<u8>,
    ) -> anyhow::Result<Response<Incoming>> {
        let route = self.lane.gateways.route(self.route);
        let mut request = Request::builder().method(method).uri([&route.url, path].concat());
        if let Some(id) = id {
            request = request.header("idempotency-key", id);
        }
        if let Some(token) = &self.lane.sender.options.token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        Ok(route.client.request(request.body(Full::new(Bytes::from(body)))?).await?)
    }

    fn hear(&mut self, open: Open, heard: Heard, now: u64) {
        match heard {
            Heard::Settled(reply) => self.lane.settle(open, reply, now),
            Heard::Retry { overloaded } => {
                self.gateway_failed |= !overloaded;
                self.lane.retry(open, Failure::Refused, now);
            }
        }
    }

    /// Handles a response that speaks of the HTTP request as a whole.
    fn turned_away(&mut self, status: StatusCode, body: &[u8]) -> anyhow::Result<()> {
        let response = format!("{status} {}", Reply::excerpt(body));
        match status {
            StatusCode::SERVICE_UNAVAILABLE => {
                self.lane.complain(response);
                self.gateway_failed = true;
                self.retry_the_rest(Failure::Refused);
            }
            // How a proxy reports a broken connection or a timeout.
            StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT => bail!(response),
            _ => self.settle_the_rest(Reply::Improper(response.into())),
        }
        Ok(())
    }

    fn settle_the_rest(&mut self, reply: Reply) {
        let now = self.lane.sender.clock.now();
        for open in self.calls.drain(..).filter_map(|(_, open)| open) {
            self.lane.settle(open, reply.clone(), now);
        }
    }

    fn retry_the_rest(&mut self, failure: Failure) {
        let now = self.lane.sender.clock.now();
        for open in self.calls.drain(..).filter_map(|(_, open)| open) {
            self.lane.retry(open, failure, now);
        }
    }
}
