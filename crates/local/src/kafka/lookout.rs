//! A chore beside each node, for two faults that Kafka finds late or never.
//!
//! Kafka judges a broker only by the heartbeats that it sends. So each lookout keeps connecting to
//! the other two brokers, and keeps asking their lookouts, by UDP, whether they can connect to its own.
//!
//! - A broker that nobody can reach still sends heartbeats, and would lead its partitions for ever. If
//!   all lookouts that answer say so, its own has it fenced. It returns at once as a follower, for
//!   which it needs only connections of its own.
//! - A broker that begins to refuse connections is dead. Kafka would wait a second for its heartbeat,
//!   and before that another if it was the active controller. Its peers' lookouts skip both waits.
//!
//! Invariant: a lookout never chooses a leader (`controller`). Without it, Kafka is only slower.
//!
//! Left out: a broker that is slow, or that only its clients cannot reach.

use std::convert::Infallible;
use std::io::ErrorKind;
use std::net::{TcpStream, UdpSocket};
use std::path::Path;
use std::sync::Mutex;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::broker::Broker;
use super::controller::Controller;
use super::{Peer, registration};

const INTERVAL: Duration = Duration::from_millis(100);
/// The kernel accepts a connection, so this is enough however busy the broker is.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(500);
/// For how long a broker must be out of reach before it gives up its partitions.
const GRACE: Duration = Duration::from_secs(1);
/// After this long, Kafka's own timeouts have had their turn.
const FENCING_PATIENCE: Duration = Duration::from_secs(3);
const FENCING_PAUSE: Duration = Duration::from_millis(20);

/// "Can you reach me?" The answer is a `bool`.
#[derive(Serialize, Deserialize)]
struct Question {
    node: usize,
    registration: Option<u64>,
}

/// What a lookout knows of another node.
#[derive(Default)]
struct Sighting {
    registration: Option<u64>,
    is_out_of_reach: bool,
}

struct Lookout<'a> {
    me: usize,
    peers: &'a [Peer],
    sightings: [Mutex<Sighting>; 3],
}

pub(super) fn keep(me: usize, peers: &[Peer], dir: &Path) -> anyhow::Result<Infallible> {
    let address = peers[me].controller();
    let answering = UdpSocket::bind(address.to_string())
        .with_context(|| format!("the lookout cannot listen on {address}"))?;
    // From a port of its own, so that a firewall takes the answers for replies.
    let asking = UdpSocket::bind((answering.local_addr()?.ip(), 0))?;
    asking.set_nonblocking(true)?;
    let lookout = &Lookout { me, peers, sightings: Default::default() };
    thread::scope(|scope| {
        for node in lookout.all_but(me) {
            scope.spawn(move || lookout.watch(node));
        }
        scope.spawn(|| lookout.answer(&answering));
        lookout.ask(&asking, dir)
    })
}

impl Lookout<'_> {
    fn watch(&self, node: usize) -> ! {
        // A node that is starting refuses connections too, but has not yet accepted one.
        let mut serving = None;
        loop {
            let knock = |address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT);
            let failure = self.peers[node].resolve().and_then(knock).err().map(|it| it.kind());
            let is_refused = failure == Some(ErrorKind::ConnectionRefused);
            let registration = self.note(node, |sighting| {
                sighting.is_out_of_reach = failure.is_some() && !is_refused;
                sighting.registration
            });
            if failure.is_none() {
                serving = registration;
            } else if let Some(registration) = serving.take_if(|_| is_refused) {
                warn!(node, "a Kafka node has stopped; having the others take over");
                self.bury(node, registration);
            }
            sleep(INTERVAL);
        }
    }

    fn answer(&self, socket: &UdpSocket) -> ! {
        let mut datagram = [0; 128];
        loop {
            if let Ok((size, asker)) = socket.recv_from(&mut datagram)
                && let Ok(Question { node, registration }) =
                    serde_json::from_slice(&datagram[..size])
                && node < self.peers.len()
            {
                let is_reached = self.note(node, |sighting| {
                    sighting.registration = registration;
                    !sighting.is_out_of_reach
                });
                _ = socket.send_to(is_reached.to_string().as_bytes(), asker);
            }
        }
    }

    fn ask(&self, socket: &UdpSocket, dir: &Path) -> ! {
        let mut unreached_since = None;
        loop {
            let registration = registration::last(dir);
            let answers = self.poll(socket, &Question { node: self.me, registration });
            if answers.is_empty() || answers.contains(&true) {
                unreached_since = None;
            } else if unreached_since.get_or_insert_with(Instant::now).elapsed() >= GRACE {
                unreached_since = None;
                if let Some(registration) = registration.filter(|_| self.leads()) {
                    warn!("no peer can connect to this Kafka node; having the others take over");
                    self.fence(self.me, registration);
                }
            }
        }
    }

    /// Returns the answers that come within an interval.
    fn poll(&self, socket: &UdpSocket, question: &Question) -> Vec<bool> {
        let question = serde_json::to_vec(question).expect("it is plain data");
        for node in self.all_but(self.me) {
            _ = socket.send_to(&question, self.peers[node].controller().to_string());
        }
        sleep(INTERVAL);
        let (mut answers, mut datagram) = (Vec::new(), [0; 8]);
        while let Ok(size) = socket.recv(&mut datagram) {
            answers.extend(serde_json::from_slice::<bool>(&datagram[..size]).ok());
        }
        answers
    }

    fn leads(&self) -> bool {
        let reach = |node: usize| Broker::reach(&self.peers[node]).ok();
        self.all_but(self.me).filter_map(reach).any(|peer| peer.sees_lead(self.me))
    }

    fn bury(&self, dead: usize, registration: u64) {
        let successors = Vec::from_iter(self.all_but(dead));
        self.controllers_but(dead).for_each(|(_, it)| _ = it.depose(dead, &successors));
        self.fence(dead, registration);
    }

    /// Keeps trying, since the controllers may be holding an election.
    fn fence(&self, node: usize, registration: u64) {
        let start = Instant::now();
        while start.elapsed() < FENCING_PATIENCE {
            let active = self.controllers_but(node).find(|(id, it)| it.follows(*id));
            if active.is_some_and(|(_, it)| it.fence(node, registration).is_ok()) {
                return info!(node, took = ?start.elapsed(), "Kafka has fenced the node");
            }
            sleep(FENCING_PAUSE);
        }
    }

    fn controllers_but(&self, node: usize) -> impl Iterator<Item = (usize, Controller)> {
        self.all_but(node).filter_map(|id| Some((id, Controller::reach(&self.peers[id]).ok()?)))
    }

    fn all_but(&self, node: usize) -> impl Iterator<Item = usize> + use<> {
        (0..self.peers.len()).filter(move |&other| other != node)
    }

    fn note<T>(&self, node: usize, update: impl FnOnce(&mut Sighting) -> T) -> T {
        update(&mut self.sightings[node].lock().expect("no holder panics"))
    }
}
