//! Allocates a cluster's ports.
//!
//! A port is also free before its node has started, and while that is dead. If two clusters took it then,
//! one's nodes would join the other's log. So each port is also *claimed*, by binding an abstract socket
//! that is named after it. Only one process can, and the name is free again when that process ends.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use anyhow::Context;
use tokio::net::TcpSocket;

use crate::readiness::wait_until;
use crate::tuning::TUNING;

/// A cluster uses at most this many ports, counted from its first.
const SPAN: u16 = 1000;

/// Allocates ports in ascending order, skipping those that other programs use. It claims them until it
/// is dropped.
pub struct Ports {
    unused: Range<u16>,
    reserved: BTreeSet<u16>,
    claims: Vec<UnixDatagram>,
}

impl Ports {
    /// The ports of a cluster that starts at `first`.
    pub fn from(first: u16) -> Self {
        Self {
            unused: first..first.saturating_add(SPAN),
            reserved: BTreeSet::new(),
            claims: Vec::new(),
        }
    }

    pub(crate) fn spans(&self, port: u16) -> bool {
        self.unused.contains(&port)
    }

    /// Reserves one particular port. Returns false if it is in use.
    pub(crate) fn reserve(&mut self, port: u16) -> bool {
        self.reserved.insert(port)
            && wait_until(TUNING.startup.port_release_timeout, || self.claim(port..=port))
    }

    /// Claims all of these ports or none, and returns which.
    fn claim(&mut self, ports: impl Iterator<Item = u16>) -> bool {
        let claim = |port| {
            let name = SocketAddr::from_abstract_name(format!("epochwright-port-{port}")).ok()?;
            UnixDatagram::bind_addr(&name).ok().filter(|_| is_free(port))
        };
        let claims: Option<Vec<_>> = ports.map(claim).collect();
        claims.map(|claims| self.claims.extend(claims)).is_some()
    }

    /// Allocates `count` consecutive free ports, and returns the first.
    pub fn take(&mut self, count: u16) -> anyhow::Result<u16> {
        let first = (self.unused.start..=self.unused.end.saturating_sub(count))
            .find(|&first| { let ports = first..first + count; self.reserved.range(ports.clone()).next().is_none() && self.claim(ports) })
            .with_context(|| {
                format!(
                    "there are too few free ports below {}; choose another --port or fewer --workers",
                    self.unused.end
                )
            })?;
        self.unused.start = first + count;
        Ok(first)
    }
}

/// Whether nothing listens on this port of the loopback address.
pub fn is_free(port: u16) -> bool {
    // It must not listen: a child that another thread is starting would keep the port until its `exec`.
    let bound = TcpSocket::new_v4().and_then(|socket| {
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, port).into())
    });
    !bound.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_clusters_never_get_one_port_although_nothing_listens_yet() {
        let (mut one, mut other) = (Ports::from(12_900), Ports::from(12_900));
        let first = one.take(3).unwrap();
        assert!(is_free(first));
        assert!(other.take(1).unwrap() >= first + 3);
        assert!(!other.reserve(first));
        drop(one);
        assert!(other.reserve(first + 1));
    }
}
