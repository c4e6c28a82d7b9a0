//! One lane's connections, and its choice of a gateway for each HTTP request.

use std::cell::Cell;

use bytes::Bytes;
use http_body_util::Full;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;

use crate::history::Micros;
use crate::options::Transport;

/// How long a gateway is passed over after it fails.
const SHUNNED: Micros = 200_000;
/// Servers limit the streams of one HTTP/2 connection, often to 200.
const HTTP2_CONNECTIONS: usize = 8;

pub(super) struct Gateways {
    routes: Vec<Route>,
    turn: Cell<usize>,
}

/// A pool of HTTP/1.1 connections to one gateway, or one HTTP/2 connection.
pub(super) struct Route {
    pub url: String,
    pub client: Client<HttpConnector, Full<Bytes>>,
    in_flight: Cell<usize>,
    shunned_until: Cell<Micros>,
}

impl Gateways {
    pub(super) fn new(urls: &[String], transport: Transport) -> Self {
        let http2 = transport == Transport::Http2;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let routes =
            (0..if http2 { HTTP2_CONNECTIONS } else { 1 }).flat_map(|_| urls).map(|url| Route {
                url: url.clone(),
                client: Client::builder(TokioExecutor::new())
                    .http2_only(http2)
                    .build(connector.clone()),
                in_flight: Cell::new(0),
                shunned_until: Cell::new(0),
            });
        Self { routes: routes.collect(), turn: Cell::new(0) }
    }

    /// Takes the least busy route that has not just failed, so a frozen gateway soon gets nothing.
    pub(super) fn take(&self, now: Micros) -> usize {
        let first = self.turn.replace((self.turn.get() + 1) % self.routes.len());
        let cost = |route: &Route| (route.shunned_until.get() > now, route.in_flight.get());
        let in_turn = (first..self.routes.len()).chain(0..first);
        let best = in_turn.min_by_key(|&index| cost(&self.routes[index])).unwrap_or(first);
        self.routes[best].in_flight.update(|count| count + 1);
        best
    }

    pub(super) fn route(&self, index: usize) -> &Route {
        &self.routes[index]
    }

    pub(super) fn release(&self, index: usize, failed: bool, now: Micros) {
        self.routes[index].in_flight.update(|count| count - 1);
        if failed {
            self.routes[index].shunned_until.set(now + SHUNNED);
        }
    }

    pub(super) fn in_flight(&self) -> usize {
        self.routes.iter().map(|route| route.in_flight.get()).sum()
    }
}
