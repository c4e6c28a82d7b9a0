//! A blocking connection to one broker, for the requests that librdkafka does not have.
//!
//! It is secured by the same settings as librdkafka's connections, and with the same OpenSSL. If a
//! setting is not understood here, no connection is made.

mod sasl;
mod tls;

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use kafka_protocol::messages::{ApiVersionsRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use openssl::ssl::SslConnector;
use rdkafka::ClientConfig;

use super::brokers::Brokers;
use crate::tuning::TUNING;

const MAX_RESPONSE_BYTES: u32 = 16 << 20;

#[derive(Clone)]
pub(super) struct Connector {
    config: ClientConfig,
    tls: Option<SslConnector>,
    has_sasl: bool,
    timeout: Duration,
}

impl Connector {
    pub(super) fn new(brokers: &Brokers) -> anyhow::Result<Self> {
        let config = brokers.config();
        let protocol = config.get("security.protocol").unwrap_or_default().to_ascii_lowercase();
        let tls = protocol.ends_with("ssl").then(|| tls::connector(&config)).transpose()?;
        let (has_sasl, timeout) = (protocol.starts_with("sasl"), TUNING.kafka.request_timeout);
        Ok(Self { config, tls, has_sasl, timeout })
    }

    pub(super) fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// False for a mechanism that only librdkafka knows.
    pub(super) fn can_log_in(&self) -> bool {
        !self.has_sasl || sasl::mechanism(&self.config).is_ok()
    }

    /// Connects to the first of the configured brokers that answers. Each has a head start on the
    /// next, so a silent one costs little time.
    pub(super) fn reach_any(&self) -> anyhow::Result<Connection> {
        let (sender, connections) = mpsc::channel();
        for address in self.config.get("bootstrap.servers").unwrap_or_default().split(',') {
            let (host, port) = address.rsplit_once(':').unwrap_or((address, "9092"));
            let (host, port) = (host.trim_matches(['[', ']']).to_owned(), port.parse()?);
            let (connector, sender) = (self.clone(), sender.clone());
            thread::spawn(move || drop(sender.send(connector.reach(&host, port))));
            if let Ok(Ok(connection)) = connections.recv_timeout(TUNING.kafka.metadata_timeout) {
                return Ok(connection);
            }
        }
        drop(sender);
        connections.into_iter().flatten().next().context("no broker answers")
    }

    /// Connects to a broker, and checks that it answers.
    pub(super) fn reach(&self, host: &str, port: u16) -> anyhow::Result<Connection> {
        let timeout = self.timeout;
        let mut addresses = (host, port).to_socket_addrs()?;
        let socket = addresses.find_map(|it| TcpStream::connect_timeout(&it, timeout).ok());
        let socket = socket.context("cannot connect")?;
        socket.set_read_timeout(Some(timeout))?;
        socket.set_write_timeout(Some(timeout))?;
        socket.set_nodelay(true)?;
        let mut connection = Connection(match &self.tls {
            Some(tls) => Box::new(tls::connect(tls, &self.config, host, socket)?),
            None => Box::new(socket),
        });
        connection.call(0, ApiVersionsRequest::default())?;
        if self.has_sasl {
            sasl::authenticate(&mut connection, &self.config)?;
        }
        Ok(connection)
    }
}

trait Socket: Read + Write + Send {}

impl<T: Read + Write + Send> Socket for T {}

pub(super) struct Connection(Box<dyn Socket>);

impl Connection {
    pub(super) fn call<R: Request>(
        &mut self,
        version: i16,
        request: R,
    ) -> anyhow::Result<R::Response> {
        let mut message = Vec::new();
        let header = RequestHeader::default().with_request_api_key(R::KEY);
        header
            .with_request_api_version(version)
            .encode(&mut message, R::header_version(version))?;
        request.encode(&mut message, version)?;
        self.0.write_all(&[&(message.len() as u32).to_be_bytes()[..], &message].concat())?;

        let mut length = [0; 4];
        self.0.read_exact(&mut length)?;
        let length = u32::from_be_bytes(length);
        ensure!(length <= MAX_RESPONSE_BYTES, "that is not Kafka");
        let mut response = vec![0; length as usize];
        self.0.read_exact(&mut response)?;
        let mut response = Bytes::from(response);
        ResponseHeader::decode(&mut response, R::Response::header_version(version))?;
        R::Response::decode(&mut response, version)
    }
}
