//! Waiting launchers announce their disks to each other, by UDP on their daemons' ports.

use std::collections::BTreeMap;
use std::net::{ToSocketAddrs, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::daemon::Lifetime;

const INTERVAL: Duration = Duration::from_millis(50);

/// An announcement expires after this long.
const FRESH: Duration = Duration::from_millis(500);

pub(crate) struct DiskAnnouncer<'a, Disk> {
    others: &'a [usize],
    socket: &'a UdpSocket,
    heard: BTreeMap<usize, (Instant, Disk)>,
}

impl<Disk: Copy + Serialize + DeserializeOwned> DiskAnnouncer<'_, Disk> {
    /// Announces `disk` as that of `nodes[me]` for as long as `work` runs.
    pub(crate) fn hold<T>(
        nodes: &[impl ToString],
        me: usize,
        disk: Disk,
        work: impl FnOnce(&mut DiskAnnouncer<Disk>) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let nodes: Vec<_> = nodes.iter().map(ToString::to_string).collect();
        let others: Vec<_> = (0..nodes.len()).filter(|&node| node != me).collect();
        let socket = UdpSocket::bind(&nodes[me])
            .with_context(|| format!("cannot listen on {}", nodes[me]))?;
        socket.set_nonblocking(true)?;
        let announcement = serde_json::to_vec(&(me, disk))?;
        let announce = |lifetime: &Lifetime| {
            while lifetime.lasts() {
                let names = others.iter().flat_map(|&node| nodes[node].to_socket_addrs());
                names.flatten().for_each(|peer| _ = socket.send_to(&announcement, peer));
                thread::sleep(INTERVAL);
            }
        };
        let mut announcer =
            DiskAnnouncer { others: &others, socket: &socket, heard: BTreeMap::new() };
        Lifetime::during(announce, || work(&mut announcer))
    }

    /// Listens for a moment, and returns the disks of the other nodes that are waiting.
    pub(crate) fn listen(&mut self) -> BTreeMap<usize, Disk> {
        thread::sleep(2 * INTERVAL);
        let mut datagram = [0; 512];
        while let Ok(size) = self.socket.recv(&mut datagram) {
            if let Ok((node, disk)) = serde_json::from_slice(&datagram[..size])
                && self.others.contains(&node)
            {
                self.heard.insert(node, (Instant::now(), disk));
            }
        }
        self.heard.retain(|_, (when, _)| when.elapsed() < FRESH);
        self.heard.iter().map(|(&node, &(_, disk))| (node, disk)).collect()
    }
}
