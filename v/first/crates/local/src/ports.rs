//! Handing out a cluster's ports.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::ErrorKind;
use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;

use crate::readiness::wait_until;

/// A cluster uses at most this many ports, counted from its first.
const SPAN: u16 = 1000;

/// How long a process that was just killed may take to let go of its ports.
const RELEASE_PATIENCE: Duration = Duration::from_secs(3);

/// Gives out ports in rising order, passing over those that other programs have.
pub(crate) struct Ports {
    unused: Range<u16>,
    reserved: BTreeSet<u16>,
}

impl Ports {
    pub(crate) fn from(first: u16) -> Self {
        Self { unused: first..first.saturating_add(SPAN), reserved: BTreeSet::new() }
    }

    pub(crate) fn spans(&self, port: u16) -> bool {
        self.unused.contains(&port)
    }

    /// Insists on one particular port. False if it is in use.
    pub(crate) fn reserve(&mut self, port: u16) -> bool {
        self.reserved.insert(port) && wait_until(RELEASE_PATIENCE, || is_free(port))
    }

    /// The first of `count` free ports in a row.
    pub(crate) fn take(&mut self, count: u16) -> anyhow::Result<u16> {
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

/// A range of ports that no other test or demo on this machine gets while the lease is held.
///
/// That a port is free now is not enough: it is also free while its node is dead.
pub(crate) struct Lease {
    pub first: u16,
    _lock: File,
}

impl Lease {
    /// Below the ports that Linux picks for outgoing connections.
    const POOL: Range<u16> = 13_000..16_000;
    const SIZE: u16 = 100;

    pub(crate) fn acquire() -> anyhow::Result<Self> {
        let try_lease = |first: u16| {
            let file = std::env::temp_dir().join(format!("epochwright-ports-{first}.lock"));
            let lock = File::create(file).ok()?;
            lock.try_lock().ok()?;
            (first..first + Self::SIZE).all(is_free).then_some(Self { first, _lock: lock })
        };
        let lease = Self::POOL.step_by(Self::SIZE.into()).find_map(try_lease);
        lease.with_context(|| {
            format!("no {} ports in a row are free in {:?}", Self::SIZE, Self::POOL)
        })
    }
}

fn is_free(port: u16) -> bool {
    let bound = TcpListener::bind((Ipv4Addr::LOCALHOST, port));
    !bound.is_err_and(|error| error.kind() == ErrorKind::AddrInUse)
}
