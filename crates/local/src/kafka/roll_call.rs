//! How a node with an empty folder learns whether the cluster is new or its own disk is.
//!
//! The folder cannot say, so the peers must. Empty nodes announce themselves to each other, by UDP
//! on their client ports. The cluster is new only if all of them are empty at once. It exists if
//! any peer runs a controller. Silence proves nothing, so a node that hears neither keeps waiting.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing::info;

use super::KafkaArgs;

const INTERVAL: Duration = Duration::from_millis(50);

/// An announcement says nothing about its sender after this long.
const FRESH: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Announcement {
    node_id: usize,
    /// Kafka's name for the sender's disk. It is random, so a new disk never inherits a vote.
    directory_id: String,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Role {
    /// With every node's directory ID.
    Founder(Vec<String>),
    Newcomer,
}

/// Finds this node's role, and has `format` act on it. The announcements go on meanwhile, for the
/// peers that have not heard everyone yet.
pub(super) fn hold(
    args: &KafkaArgs,
    format: impl FnOnce(Role) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let socket = UdpSocket::bind(args.me().resolve()?)
        .with_context(|| format!("cannot listen on {}", args.me()))?;
    socket.set_nonblocking(true)?;
    // 128 bits in base64, of which the last digit holds only two.
    let directory_id = format!("{:021x}A", rand::random::<u128>() >> 44 | 1 << 83);
    let announcement = serde_json::to_vec(&Announcement { node_id: args.node_id, directory_id })?;
    let over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !over.load(Ordering::Relaxed) {
                for peer in &args.peers {
                    let _ = peer.resolve().and_then(|peer| socket.send_to(&announcement, peer));
                }
                thread::sleep(INTERVAL);
            }
        });
        let outcome = format(listen(args, &socket));
        over.store(true, Ordering::Relaxed);
        outcome
    })
}

fn listen(args: &KafkaArgs, socket: &UdpSocket) -> Role {
    info!("the folder is empty; asking the other nodes whether the cluster exists");
    let mut empty = BTreeMap::new();
    let mut datagram = [0; 512];
    loop {
        while let Ok(size) = socket.recv(&mut datagram) {
            if let Ok(Announcement { node_id, directory_id }) =
                serde_json::from_slice(&datagram[..size])
            {
                empty.insert(node_id, (Instant::now(), directory_id));
            }
        }
        empty.retain(|&node_id, (heard, _)| node_id < args.peers.len() && heard.elapsed() < FRESH);
        if empty.len() == args.peers.len() {
            return Role::Founder(empty.into_values().map(|(_, directory)| directory).collect());
        }
        if args.others().any(|(_, peer)| peer.controller().connect().is_ok()) {
            return Role::Newcomer;
        }
        thread::sleep(INTERVAL);
    }
}
