//! Allocates a cluster's ports.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

use anyhow::Context;

use crate::readiness::wait_until;
use crate::tuning::TUNING;

/// A cluster uses at most this many ports, counted from its first.
const SPAN: u16 = 1000;

/// Allocates ports in ascending order, skipping those that other programs use.
pub struct Ports {
    unused: Range<u16>,
    reserved: BTreeSet<u16>,
}

impl Ports {
    /// The ports of a cluster that starts at `first`.
    pub fn from(first: u16) -> Self {
        Self { unused: first..first.saturating_add(SPAN), reserved: BTreeSet::new() }
    }

    pub(crate) fn spans(&self, port: u16) -> bool {
        self.unused.contains(&port)
    }

    /// Reserves one particular port. Returns false if it is in use.
    pub(crate) fn reserve(&mut self, port: u16) -> bool {
        self.reserved.insert(port)
            && wait_until(TUNING.startup.port_release_timeout, || is_free(port))
    }

    /// Allocates `count` consecutive free ports, and returns the first.
    pub fn take(&mut self, count: u16) -> anyhow::Result<u16> {
        let usable = |port| !self.reserved.contains(&port) && is_free(port);
        let first = (self.unused.start..=self.unused.end.saturating_sub(count))
            .find(|&first| (first..first + count).all(usable))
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
    let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    !bound.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}
