//! One send loop's HTTP/1.1 connections to one gateway.
//!
//! A general-purpose pool parses and hashes a URL, and takes a lock, for every request. With one
//! call in each request, that was much of the generator's work.

use std::cell::RefCell;

use anyhow::anyhow;
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::header::{HOST, HeaderValue};
use hyper::{Request, Uri};
use tokio::task::spawn_local;
use tower_service::Service;

use crate::target::Connector;

pub(super) type Connection = SendRequest<Full<Bytes>>;

pub(super) struct Pool {
    pub host: HeaderValue,
    address: Uri,
    connector: Connector,
    /// The idle connections. The newest is used first, because it is most likely to be in the CPU
    /// cache.
    idle: RefCell<Vec<Connection>>,
}

impl Pool {
    pub(super) fn new(url: &str, connector: Connector) -> Self {
        let address: Uri = url.parse().expect("the target's addresses were checked");
        let host = address.authority().map_or("", |host| host.as_str());
        let host = host.parse().expect("a host can be a header");
        Self { host, address, connector, idle: RefCell::default() }
    }

    /// Takes an idle connection or opens a new one. Waiting for a busy one would make the load
    /// closed-loop.
    pub(super) async fn take(&self) -> anyhow::Result<Connection> {
        while let Some(mut connection) = self.take_idle() {
            if connection.ready().await.is_ok() {
                return Ok(connection);
            }
        }
        Box::pin(self.connect()).await
    }

    /// Opens connections ahead of time. Errors are ignored, because the calls will report them.
    pub(super) async fn open(&self, connections: usize) {
        while self.idle() < connections
            && let Ok(connection) = self.connect().await
        {
            self.give_back(connection);
        }
    }

    pub(super) async fn probe(&self) -> anyhow::Result<()> {
        let request = Request::get("/healthz").header(HOST, &self.host).body(Full::default())?;
        let mut connection = self.take().await?;
        connection.send_request(request).await?.into_body().collect().await?;
        self.give_back(connection);
        Ok(())
    }

    pub(super) fn take_idle(&self) -> Option<Connection> {
        self.idle.borrow_mut().pop()
    }

    /// Returns a connection to the pool. Its last response must have been read to the end.
    pub(super) fn give_back(&self, connection: Connection) {
        self.idle.borrow_mut().push(connection);
    }

    pub(super) fn idle(&self) -> usize {
        self.idle.borrow().len()
    }

    async fn connect(&self) -> anyhow::Result<Connection> {
        let socket = self.connector.clone().call(self.address.clone());
        let (connection, work) = handshake(socket.await.map_err(|error| anyhow!(error))?).await?;
        spawn_local(work);
        Ok(connection)
    }
}
