//! Ports for a cluster that shares the machine with others.

use std::fs::File;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use epochwright_local::ports::is_free;
use epochwright_local::wait_until;

/// A range of ports that no other test or demo on this machine gets while the lease is held.
///
/// Checking that a port is free is not enough, because a port is also free while its node is dead.
pub struct Lease {
    pub first: u16,
    _lock: File,
}

impl Lease {
    /// Below the ports that Linux picks for outgoing connections.
    const POOL: Range<u16> = 13_000..18_000;
    const SIZE: u16 = 100;
    /// How long to wait while other tests hold the whole pool.
    const TIMEOUT: Duration = Duration::from_secs(120);

    pub fn acquire() -> anyhow::Result<Self> {
        Self::acquire_in(Self::POOL)
    }

    pub fn acquire_in(pool: Range<u16>) -> anyhow::Result<Self> {
        let try_lease = |first: u16| {
            let file = std::env::temp_dir().join(format!("epochwright-ports-{first}.lock"));
            let lock = File::create(file).ok()?;
            lock.try_lock().ok()?;
            (first..first + Self::SIZE).all(is_free).then_some(Self { first, _lock: lock })
        };
        let mut lease = None;
        wait_until(Self::TIMEOUT, || {
            lease = pool.clone().step_by(Self::SIZE.into()).find_map(try_lease);
            lease.is_some()
        });
        lease.with_context(|| format!("no {} ports in a row are free in {pool:?}", Self::SIZE))
    }
}
