//! Launchers that wait tell each other what their disks hold, by UDP on their client ports.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};

use super::KafkaArgs;

const INTERVAL: Duration = Duration::from_millis(50);

/// An announcement says nothing about its sender after this long.
const FRESH: Duration = Duration::from_millis(500);

/// Ordered from the least data to the most.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Disk {
    /// With the name that Kafka will know the disk by, if it founds the cluster.
    Empty {
        directory_id: String,
    },
    Used {
        progress: i64,
    },
}

impl Disk {
    /// The name is random, so that a new disk never inherits a vote.
    pub(super) fn empty() -> Disk {
        // 128 bits in base64, of which the last digit holds only two.
        let directory_id = format!("{:021x}A", rand::random::<u128>() >> 44 | 1 << 83);
        Disk::Empty { directory_id }
    }
}

pub(super) struct RollCall<'a> {
    args: &'a KafkaArgs,
    socket: &'a UdpSocket,
    heard: BTreeMap<usize, (Instant, Disk)>,
}

impl RollCall<'_> {
    /// Announces `disk` for as long as `work` runs.
    pub(super) fn hold<T>(
        args: &KafkaArgs,
        disk: &Disk,
        work: impl FnOnce(&mut RollCall) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let socket = (args.me().resolve().and_then(UdpSocket::bind))
            .with_context(|| format!("cannot listen on {}", args.me()))?;
        socket.set_nonblocking(true)?;
        let announcement = serde_json::to_vec(&(args.node_id, disk))?;
        let over = AtomicBool::new(false);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !over.load(Ordering::Relaxed) {
                    for (_, peer) in args.others() {
                        let _ = peer.resolve().and_then(|peer| socket.send_to(&announcement, peer));
                    }
                    thread::sleep(INTERVAL);
                }
            });
            let outcome = work(&mut RollCall { args, socket: &socket, heard: BTreeMap::new() });
            over.store(true, Ordering::Relaxed);
            outcome
        })
    }

    /// Listens for a moment, and returns the disks of the other nodes that are waiting.
    pub(super) fn listen(&mut self) -> BTreeMap<usize, Disk> {
        thread::sleep(2 * INTERVAL);
        let mut datagram = [0; 512];
        while let Ok(size) = self.socket.recv(&mut datagram) {
            if let Ok((node_id, disk)) = serde_json::from_slice(&datagram[..size])
                && self.args.others().any(|(other, _)| other == node_id)
            {
                self.heard.insert(node_id, (Instant::now(), disk));
            }
        }
        self.heard.retain(|_, (when, _)| when.elapsed() < FRESH);
        self.heard.iter().map(|(&node_id, (_, disk))| (node_id, disk.clone())).collect()
    }
}
