//! A node's addresses.

use std::fmt;
use std::io;
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};

/// Where a node serves clients. Its controller has the next port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    host: String,
    port: u16,
}

impl Peer {
    pub(super) fn controller(&self) -> Peer {
        Peer { host: self.host.clone(), port: self.port + 1 }
    }

    pub(super) fn resolve(&self) -> io::Result<SocketAddr> {
        self.to_string().to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound.into())
    }

    /// Whether the node's process exists, be it starting, serving or frozen.
    pub(super) fn is_listening(&self) -> bool {
        let connect = |address| TcpStream::connect_timeout(&address, Duration::from_secs(1));
        self.controller().resolve().and_then(connect).is_ok()
    }
}

impl FromStr for Peer {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Peer> {
        let (host, port) = text.rsplit_once(':').context("write HOST:PORT")?;
        let port = port.parse()?;
        ensure!(port < u16::MAX, "the controller needs the port after {port}");
        Ok(Peer { host: host.to_owned(), port })
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.host, self.port)
    }
}
