//! A node's addresses.

use std::fmt;
use std::io;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use epochwright_local::launcher::KAFKA_PORTS;

use super::Password;

/// Where a node serves clients. Its other ports follow.
#[derive(Clone)]
pub struct Peer {
    host: String,
    port: u16,
    /// What each of its ports asks for.
    pub(super) password: Option<Password>,
}

impl PartialEq for Peer {
    fn eq(&self, other: &Peer) -> bool {
        (&self.host, self.port) == (&other.host, other.port)
    }
}

impl Peer {
    pub(crate) fn with_password(self, password: Option<Password>) -> Peer {
        Peer { password, ..self }
    }

    pub(super) fn controller(&self) -> Peer {
        Peer { port: self.port + 1, ..self.clone() }
    }

    pub(super) fn log_server(&self) -> Peer {
        Peer { port: self.port + 2, ..self.clone() }
    }

    pub(super) fn resolve(&self) -> io::Result<SocketAddr> {
        self.to_string().to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound.into())
    }

    /// The timeout also applies to each read.
    pub(super) fn connect(&self, timeout: Duration) -> io::Result<TcpStream> {
        let socket = TcpStream::connect_timeout(&self.resolve()?, timeout)?;
        socket.set_read_timeout(Some(timeout)).map(|()| socket)
    }
}

impl FromStr for Peer {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Peer> {
        let (host, port) = text.rsplit_once(':').context("write HOST:PORT")?;
        let port = port.parse()?;
        ensure!(
            u16::checked_add(port, KAFKA_PORTS - 1).is_some(),
            "a node needs two ports after {port}"
        );
        Ok(Peer { host: host.to_owned(), port, password: None })
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}
