//! Bounds the accepted connections that have not finished their handshake.
//!
//! Anyone can open such a connection, and each takes one of the process's open files. Refusing new
//! ones would let a stranger keep the cluster's own nodes out. So the oldest is closed instead: a
//! node finishes its handshake within milliseconds, and dials again if it is cut off.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::tuning::TUNING;

#[derive(Default)]
pub(crate) struct Handshakes(Mutex<Unfinished>);

#[derive(Default)]
struct Unfinished {
    next_number: u64,
    /// Dropping a sender ends its handshake.
    by_number: BTreeMap<u64, oneshot::Sender<()>>,
}

/// Removes a handshake when it ends, also if its future is dropped.
struct Entry<'a>(&'a Handshakes, u64);

impl Handshakes {
    /// Runs `handshake`, unless too many newer ones begin before it has finished.
    pub(crate) async fn run<T>(
        &self,
        handshake: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let (sender, displaced) = oneshot::channel();
        let _entry = self.add(sender);
        tokio::select! {
            biased;
            outcome = handshake => outcome,
            _ = displaced => Err(io::Error::other("too many connections are in their handshakes")),
        }
    }

    fn add(&self, sender: oneshot::Sender<()>) -> Entry<'_> {
        let Unfinished { next_number, by_number } = &mut *self.0.lock();
        *next_number += 1;
        by_number.insert(*next_number, sender);
        if by_number.len() > TUNING.max_handshakes {
            by_number.pop_first();
        }
        Entry(self, *next_number)
    }
}

impl Drop for Entry<'_> {
    fn drop(&mut self) {
        self.0.0.lock().by_number.remove(&self.1);
    }
}
