//! One send loop's connections, and its choice of a gateway for each HTTP request.

use std::cell::Cell;
use std::convert::Infallible;

use bytes::Bytes;
use epochwright_client::Liveness;
use http_body_util::Full;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;

use super::pool::Pool;
use crate::history::Micros;
use crate::options::Transport;
use crate::target::{Connector, Target};

/// How long a gateway is skipped after it fails.
const AVOID_FOR: Micros = 200_000;
/// Servers limit the streams of one HTTP/2 connection, often to 200.
const HTTP2_CONNECTIONS: usize = 8;

pub(super) struct Gateways {
    pub liveness: Liveness,
    /// For each gateway, a connection for probes.
    probes: Vec<Pool>,
    routes: Vec<Route>,
    turn: Cell<usize>,
    max_connections: usize,
}

pub(super) enum Protocol {
    Http1(Pool),
    /// One connection.
    Http2(Box<Client<Connector, Full<Bytes>>>),
}

pub(super) struct Route {
    pub gateway: usize,
    pub url: String,
    pub protocol: Protocol,
    in_flight: Cell<usize>,
    avoid_until: Cell<Micros>,
}

impl Route {
    pub(super) fn pool(&self) -> Option<&Pool> {
        if let Protocol::Http1(pool) = &self.protocol { Some(pool) } else { None }
    }
}

impl Gateways {
    pub(super) fn new(target: &Target, transport: Transport, max_connections: usize) -> Self {
        let http2 = transport == Transport::Http2;
        let protocol = |url| {
            if !http2 {
                return Protocol::Http1(Pool::new(url, target.http1.clone()));
            }
            let mut client = Client::builder(TokioExecutor::new());
            Protocol::Http2(client.http2_only(true).build(target.http2.clone()).into())
        };
        let urls = &target.urls;
        let each = if http2 { HTTP2_CONNECTIONS } else { 1 };
        let routes = (0..each).flat_map(|_| urls.iter().enumerate()).map(|(gateway, url)| Route {
            gateway,
            url: url.clone(),
            protocol: protocol(url),
            in_flight: Cell::new(0),
            avoid_until: Cell::new(0),
        });
        Self {
            liveness: Liveness::new(urls.len()),
            probes: urls.iter().map(|url| Pool::new(url, target.http1.clone())).collect(),
            routes: routes.collect(),
            turn: Cell::new(0),
            max_connections,
        }
    }

    pub(super) async fn watch(&self) -> Infallible {
        self.liveness.watch(async |gateway| self.probes[gateway].probe().await.is_ok()).await
    }

    /// Opens this many HTTP/1.1 connections, spread over all gateways.
    pub(super) async fn open(&self, connections: usize) {
        for pool in self.routes.iter().filter_map(Route::pool) {
            pool.open(connections.min(self.max_connections) / self.routes.len()).await;
        }
    }

    /// Takes the least busy route that is not silent, has not just failed and is not slow.
    pub(super) fn take(&self, now: Micros) -> usize {
        self.liveness.count_request();
        let first = self.turn.replace((self.turn.get() + 1) % self.routes.len());
        let cost = |route: &Route| {
            (
                self.liveness.is_silent(route.gateway),
                route.avoid_until.get() > now,
                self.liveness.is_slow(route.gateway) && !*BLIND,
                route.in_flight.get(),
            )
        };
        let in_turn = (first..self.routes.len()).chain(0..first);
        let best = in_turn.min_by_key(|&index| cost(&self.routes[index])).unwrap_or(first);
        self.routes[best].in_flight.update(|count| count + 1);
        if self.routes[best].pool().is_some_and(|pool| pool.idle() == 0) {
            self.make_room();
        }
        best
    }

    /// Closes an idle connection to another gateway, if a new connection would exceed the limit.
    fn make_room(&self) {
        let mut pools = self.routes.iter().filter_map(Route::pool);
        if self.in_flight() + pools.clone().map(Pool::idle).sum::<usize>() > self.max_connections {
            drop(pools.find_map(Pool::take_idle));
        }
    }

    pub(super) fn route(&self, index: usize) -> &Route {
        &self.routes[index]
    }

    pub(super) fn release(&self, index: usize, failed: bool, now: Micros) {
        self.routes[index].in_flight.update(|count| count - 1);
        if failed {
            self.routes[index].avoid_until.set(now + AVOID_FOR);
        }
    }

    pub(super) fn in_flight(&self) -> usize {
        self.routes.iter().map(|route| route.in_flight.get()).sum()
    }
}
static BLIND: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var("BLIND").is_ok());
