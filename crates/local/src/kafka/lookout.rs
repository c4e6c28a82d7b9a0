//! A chore beside each node, for faults that Kafka finds late or never.
//!
//! Kafka judges a broker only by the heartbeats that it sends, and an append waits for every broker
//! that is in sync. So each lookout keeps trying the other two brokers and its own disk, and keeps
//! asking the other lookouts, by UDP, what they find. It has a broker fenced that is:
//!
//! - dead, since it begins to refuse connections, or frozen, since it falls silent to both peers.
//!   Kafka would wait a second, and before that another if it was the active controller.
//! - out of everyone's reach. It still sends heartbeats, and would lead its partitions for ever.
//! - on a disk that is much slower than the other two. It would slow every append for ever.
//!
//! A fenced broker that is alive returns at once as a follower, and is in sync once it has caught up.
//!
//! Invariants:
//! - A lookout never chooses a leader (`controller`). Without it, Kafka is only slower.
//! - A broker that may only be slow is fenced only while both others answer and are in sync.
//!
//! Left out: a broker that only its clients cannot reach.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::{IpAddr, TcpStream, UdpSocket};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Context;
use kafka_protocol::messages::ApiVersionsRequest;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::broker::{Broker, Partition, call};
use super::controller::Controller;
use super::{Peer, registration};

const INTERVAL: Duration = Duration::from_millis(100);
/// To connect, and then to answer. It outlasts one lost packet.
const TIMEOUT: Duration = Duration::from_millis(300);
/// For how long a broker must be out of reach before it is fenced.
const GRACE: Duration = Duration::from_secs(1);
/// A slow disk takes at least this long over an fsync, and `SLOW_FACTOR` times as long as the others.
const SLOW_FSYNC: Duration = Duration::from_millis(20);
const SLOW_FACTOR: u32 = 4;
/// By how many the polls that find it slow must outnumber the others.
const SLOW_POLLS: i32 = 10;
/// After this long, Kafka's own timeouts have had their turn.
const FENCING_PATIENCE: Duration = Duration::from_secs(3);
const FENCING_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Reach {
    Answers,
    /// Its kernel takes a connection.
    Silent,
    Unreachable,
    #[default]
    Refuses,
}

/// What one lookout knows. It is both the question to another lookout and the answer.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Report {
    node: usize,
    registrations: [Option<u64>; 3],
    brokers: [Reach; 3],
    /// The time that the last fsync took, or that the present one has taken if that is more.
    fsync: Duration,
}

struct Lookout<'a> {
    me: usize,
    peers: &'a [Peer],
    ip: IpAddr,
    /// And when the present fsync began.
    known: Mutex<(Report, Option<Instant>)>,
}

pub(super) fn keep(me: usize, peers: &[Peer], dir: &Path) -> anyhow::Result<Infallible> {
    let address = peers[me].controller();
    let socket = UdpSocket::bind(address.to_string())
        .with_context(|| format!("the lookout cannot listen on {address}"))?;
    let (ip, file) = (socket.local_addr()?.ip(), tempfile::tempfile_in(dir)?);
    let known = Mutex::new((Report { node: me, ..Report::default() }, None));
    let lookout = &Lookout { me, peers, ip, known };
    thread::scope(|scope| {
        for node in all_but(me) {
            scope.spawn(move || lookout.watch_peer(node));
        }
        scope.spawn(|| lookout.answer(&socket));
        scope.spawn(|| {
            loop {
                let start = lookout.note(|(_, began)| *began.insert(Instant::now()));
                _ = file.write_at(&[0], 0).and_then(|_| file.sync_all());
                lookout.note(|(report, began)| (report.fsync, *began) = (start.elapsed(), None));
                sleep(INTERVAL);
            }
        });
        lookout.watch_self(dir)
    })
}

impl Lookout<'_> {
    fn watch_peer(&self, node: usize) -> ! {
        let third = 3 - self.me - node;
        // A node that is starting refuses connections too, but has not yet answered.
        let mut serving = None;
        loop {
            let reach = knock(&self.peers[node]);
            self.note(|(report, _)| report.brokers[node] = reach);
            let is_frozen = || {
                let theirs = self.ask(third).filter(|it| it.brokers[node] != Reach::Answers);
                theirs.is_some() && self.can_spare(node)
            };
            if reach == Reach::Answers {
                serving = self.report().registrations[node];
            } else if let Some(it) = serving.take_if(|_| reach == Reach::Refuses || is_frozen()) {
                warn!(node, "a Kafka node has stopped answering; having the others take over");
                self.fence(node, it, Duration::ZERO);
            }
            sleep(INTERVAL);
        }
    }

    fn watch_self(&self, dir: &Path) -> ! {
        let (mut was_reached, mut slow_polls) = (Instant::now(), 0);
        loop {
            let registration = registration::last(dir);
            self.note(|(report, _)| report.registrations[self.me] = registration);
            let others = Vec::from_iter(all_but(self.me).filter_map(|node| self.ask(node)));
            if others.is_empty()
                || others.iter().any(|it| it.brokers[self.me] != Reach::Unreachable)
            {
                was_reached = Instant::now();
            }
            let usual = others.iter().map(|it| it.fsync * SLOW_FACTOR).fold(SLOW_FSYNC, Ord::max);
            let is_slow = others.len() == 2 && self.report().fsync > usual;
            slow_polls = (slow_polls + if is_slow { 1 } else { -1 }).clamp(0, SLOW_POLLS + 2);
            match registration {
                Some(it) if slow_polls >= SLOW_POLLS && self.can_spare(self.me) => {
                    warn!("this Kafka node's disk is slow; having the others go on without it");
                    self.fence(self.me, it, GRACE);
                }
                Some(it) if was_reached.elapsed() > GRACE => {
                    was_reached = Instant::now();
                    if self.brokers_but(self.me).any(|peer| peer.sees_lead(self.me)) {
                        warn!(
                            "no peer can connect to this Kafka node; having the others take over"
                        );
                        self.fence(self.me, it, Duration::ZERO);
                    }
                }
                _ => sleep(INTERVAL),
            }
        }
    }

    fn answer(&self, socket: &UdpSocket) -> ! {
        let mut datagram = [0; 512];
        loop {
            if let Ok((size, asker)) = socket.recv_from(&mut datagram)
                && let Ok(Report { node, registrations, .. }) =
                    serde_json::from_slice(&datagram[..size])
                && node < self.peers.len()
            {
                self.note(|(report, _)| report.registrations[node] = registrations[node]);
                _ = socket.send_to(&self.report().encode(), asker);
            }
        }
    }

    /// From a port of its own, so that a firewall takes the answer for a reply.
    fn ask(&self, node: usize) -> Option<Report> {
        let (socket, mut datagram) = (UdpSocket::bind((self.ip, 0)).ok()?, [0; 512]);
        socket.set_read_timeout(Some(INTERVAL)).ok()?;
        socket.send_to(&self.report().encode(), self.peers[node].controller().to_string()).ok()?;
        let size = socket.recv(&mut datagram).ok()?;
        serde_json::from_slice(&datagram[..size]).ok()
    }

    /// Whether both other brokers answer, and could go on without `node`.
    fn can_spare(&self, node: usize) -> bool {
        let is_held = |it: &Partition| all_but(node).all(|other| it.in_sync.contains(&other));
        all_but(node).all(|other| knock(&self.peers[other]) == Reach::Answers)
            && self.brokers_but(node).next().is_some_and(|it| it.partitions.iter().all(is_held))
    }

    /// Keeps trying, since the controllers may be holding an election. Then it repeats itself for
    /// the time of `hold`, since each of a live broker's heartbeats lets it back in.
    fn fence(&self, node: usize, registration: u64, hold: Duration) {
        let (start, successors) = (Instant::now(), Vec::from_iter(all_but(node)));
        self.controllers_but(node).for_each(|(_, it)| _ = it.depose(node, &successors));
        while start.elapsed() < FENCING_PATIENCE {
            if let Some((_, active)) = self.controllers_but(node).find(|(id, it)| it.follows(*id))
                && active.fence(node, registration).is_ok()
            {
                info!(node, took = ?start.elapsed(), "Kafka has fenced the node");
                while start.elapsed() < hold && active.fence(node, registration).is_ok() {
                    sleep(FENCING_PAUSE);
                }
                return;
            }
            sleep(FENCING_PAUSE);
        }
    }

    fn brokers_but(&self, node: usize) -> impl Iterator<Item = Broker> {
        all_but(node).filter_map(|id| Broker::reach(&self.peers[id]).ok())
    }

    fn controllers_but(&self, node: usize) -> impl Iterator<Item = (usize, Controller)> {
        all_but(node).filter_map(|id| Some((id, Controller::reach(&self.peers[id]).ok()?)))
    }

    fn report(&self) -> Report {
        let (report, began) = self.note(|known| known.clone());
        Report {
            fsync: report.fsync.max(began.map_or(Duration::ZERO, |at| at.elapsed())),
            ..report
        }
    }

    fn note<T>(&self, update: impl FnOnce(&mut (Report, Option<Instant>)) -> T) -> T {
        update(&mut self.known.lock().expect("no holder panics"))
    }
}

impl Report {
    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }
}

fn knock(peer: &Peer) -> Reach {
    match peer.resolve().and_then(|address| TcpStream::connect_timeout(&address, TIMEOUT)) {
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Reach::Refuses,
        Err(_) => Reach::Unreachable,
        Ok(socket) => {
            _ = socket.set_read_timeout(Some(TIMEOUT));
            call(&socket, 0, ApiVersionsRequest::default())
                .map_or(Reach::Silent, |_| Reach::Answers)
        }
    }
}

fn all_but(node: usize) -> impl Iterator<Item = usize> {
    (0..3).filter(move |&other| other != node)
}
