//! A watchdog beside each node, for faults that Kafka detects late or never.
//!
//! Kafka judges a broker only by the heartbeats that it sends, and an append waits for every
//! in-sync broker. So each watchdog keeps probing the other two brokers and its own disk, and
//! fetches the other watchdogs' reports from their log servers. It has a broker fenced if the
//! broker is:
//!
//! - dead, because it starts to refuse connections, or frozen, because it stops answering both
//!   peers. Kafka would wait one second, or two if the broker was the active controller.
//! - unreachable for both peers, each time that it leads. It still sends heartbeats, and would lead
//!   its partitions forever.
//! - on a disk that is much slower than the other two. It would slow down every append.
//!
//! A fenced broker that is alive returns at once as a follower, and is in sync again once it has
//! caught up.
//!
//! Invariants:
//! - A watchdog never chooses a leader (see `controller`). Without watchdogs, Kafka only fails over
//!   more slowly.
//! - A broker that may only be slow is fenced only while both others answer and are in sync.
//!
//! A broker that only its clients cannot reach is left to them.

use std::io::ErrorKind;
use std::os::unix::fs::FileExt;
use std::sync::{LazyLock, Mutex, MutexGuard};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use kafka_protocol::messages::ApiVersionsRequest;
use serde::{Deserialize, Serialize};
use tracing::{info, warn};

use super::broker::{Broker, Partition, call};
use super::controller::Controller;
use super::{KafkaArgs, Peer, all_but, log_server, registration};

const INTERVAL: Duration = Duration::from_millis(100);
/// The time to connect, and again to answer. It outlasts one lost packet.
const TIMEOUT: Duration = Duration::from_millis(300);
/// How long a broker must be unreachable before it is fenced.
const GRACE: Duration = Duration::from_secs(1);
/// A slow disk takes at least this long over an fsync, and `SLOW_FACTOR` times as long as the others.
const SLOW_FSYNC: Duration = Duration::from_millis(20);
const SLOW_FACTOR: u32 = 4;
/// A disk counts as slow once its slow polls outnumber the others by this many.
const SLOW_POLLS: i32 = 10;
/// After this long, Kafka's own timeouts have taken effect.
const FENCING_TIMEOUT: Duration = Duration::from_secs(3);
const FENCING_PAUSE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
enum Reach {
    Answers,
    /// The broker's kernel accepts connections, but the broker does not answer.
    Silent,
    Refuses,
    #[default]
    Unreachable,
}

/// One watchdog's findings.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Report {
    registration: Option<u64>,
    brokers: [Reach; 3],
    /// The duration of the last fsync, or of the current one so far if that is longer.
    fsync: Duration,
    #[serde(skip)]
    fsync_began: Option<Instant>,
}

/// This process's report. A process has at most one watchdog.
pub(super) fn report() -> MutexGuard<'static, Report> {
    static REPORT: LazyLock<Mutex<Report>> = LazyLock::new(Mutex::default);
    let mut report = REPORT.lock().expect("no holder panics");
    report.fsync = report.fsync_began.map_or(report.fsync, |at| at.elapsed().max(report.fsync));
    report
}

pub(super) fn keep(KafkaArgs { node_id, peers, dir, .. }: &KafkaArgs) -> std::io::Result<()> {
    let (me, file) = (*node_id, tempfile::tempfile_in(dir)?);
    thread::scope(|scope| {
        all_but(me)
            .for_each(|node| _ = scope.spawn(move || watch_peer(peers, node, 3 - me - node)));
        scope.spawn(|| watch_self(peers, me));
        loop {
            report().registration = registration::last(dir);
            let start = *report().fsync_began.insert(Instant::now());
            _ = file.write_at(&[0], 0).and_then(|_| file.sync_all());
            report().fsync_began = None;
            report().fsync = start.elapsed();
            sleep(INTERVAL);
        }
    })
}

fn watch_peer(peers: &[Peer], node: usize, third: usize) {
    // A starting node also refuses connections, so a node counts as dead only if it has answered
    // before.
    let mut serving = None;
    loop {
        let reach = try_connect(&peers[node]);
        report().brokers[node] = reach;
        let is_frozen = || {
            let theirs = log_server::report(&peers[third]);
            theirs.is_some_and(|it| it.brokers[node] != Reach::Answers) && can_spare(peers, node)
        };
        if reach == Reach::Answers {
            serving = log_server::report(&peers[node]).and_then(|it| it.registration).or(serving);
        } else if let Some(it) = serving.take_if(|_| reach == Reach::Refuses || is_frozen()) {
            warn!(node, "a Kafka node has stopped answering; having the others take over");
            fence(peers, node, it, Duration::ZERO);
        }
        sleep(INTERVAL);
    }
}

fn watch_self(peers: &[Peer], me: usize) {
    let (mut was_reached, mut slow_polls) = (Instant::now(), 0);
    loop {
        let others =
            Vec::from_iter(all_but(me).filter_map(|node| log_server::report(&peers[node])));
        let Report { registration, fsync, .. } = report().clone();
        if is_reached(me, &others) {
            was_reached = Instant::now();
        }
        let usual = others.iter().map(|it| it.fsync * SLOW_FACTOR).fold(SLOW_FSYNC, Ord::max);
        let is_slow = others.len() == 2 && fsync > usual;
        slow_polls = (slow_polls + if is_slow { 1 } else { -1 }).clamp(0, SLOW_POLLS + 2);
        match registration {
            Some(it) if slow_polls >= SLOW_POLLS && can_spare(peers, me) => {
                warn!("this Kafka node's disk is slow; having the others go on without it");
                fence(peers, me, it, GRACE);
            }
            Some(it) if was_reached.elapsed() > GRACE => {
                was_reached = Instant::now();
                if brokers_but(peers, me)
                    .flat_map(|it| it.partitions)
                    .any(|it| it.leader == Some(me))
                {
                    warn!("no peer can connect to this Kafka node; having the others take over");
                    fence(peers, me, it, Duration::ZERO);
                }
            }
            _ => sleep(INTERVAL),
        }
    }
}

/// Whether any peer can connect to this node's broker, as far as they tell. A firewall may refuse
/// connections as well as drop them.
fn is_reached(me: usize, others: &[Report]) -> bool {
    let connects = |it: &Report| matches!(it.brokers[me], Reach::Answers | Reach::Silent);
    others.is_empty() || others.iter().any(connects)
}

/// Whether both other brokers answer, and could continue without `node`.
fn can_spare(peers: &[Peer], node: usize) -> bool {
    let is_held = |it: &Partition| all_but(node).all(|other| it.in_sync.contains(&other));
    all_but(node).all(|other| try_connect(&peers[other]) == Reach::Answers)
        && brokers_but(peers, node).next().is_some_and(|it| it.partitions.iter().all(is_held))
}

/// Fences a broker. It retries, because the controllers may be holding an election. It then repeats
/// the request for `hold`, because each heartbeat of a live broker unfences it.
fn fence(peers: &[Peer], node: usize, registration: u64, hold: Duration) {
    let reach = |id: usize| Some((id, Controller::reach(&peers[id]).ok()?));
    let (start, controllers) = (Instant::now(), || all_but(node).filter_map(reach));
    controllers().for_each(|(_, it)| _ = it.term_of(node).map(|term| it.resign(node, term)));
    // The others may go on following an active controller that still answers them.
    let live = (!hold.is_zero()).then_some(node);
    while start.elapsed() < FENCING_TIMEOUT {
        let mut candidates = controllers().chain(live.into_iter().filter_map(reach));
        if let Some((_, active)) = candidates.find(|(id, it)| it.term_of(*id).is_some())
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

fn brokers_but(peers: &[Peer], node: usize) -> impl Iterator<Item = Broker> {
    all_but(node).filter_map(|id| Broker::reach(&peers[id]).ok())
}

fn try_connect(peer: &Peer) -> Reach {
    match peer.connect(TIMEOUT).map(|socket| call(&socket, 0, ApiVersionsRequest::default())) {
        Ok(Ok(_)) => Reach::Answers,
        Ok(Err(_)) => Reach::Silent,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Reach::Refuses,
        Err(_) => Reach::Unreachable,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kafka::scripted_controllers::Quorum;

    /// Has broker 1 fenced, whose controller is the active one.
    fn fence_the_active_node(hold: Duration, ignores_resignations: bool) -> Quorum {
        let quorum = Quorum { active: 1, ignores_resignations, max_fences: 3, ..Quorum::default() };
        let (peers, quorum) = quorum.serve();
        fence(&peers, 1, 77, hold);
        std::mem::take(&mut quorum.lock().unwrap())
    }

    #[test]
    fn a_slow_node_is_deposed_and_then_kept_fenced_by_its_successor() {
        assert_eq!(fence_the_active_node(Duration::MAX, false).fences, [(0, 1, 77); 3]);
    }

    #[test]
    fn a_slow_node_that_the_others_keep_following_is_fenced_by_its_own_controller() {
        assert_eq!(fence_the_active_node(Duration::MAX, true).fences, [(1, 1, 77); 3]);
    }

    #[test]
    fn a_frozen_node_is_fenced_once_without_waiting_for_its_controller() {
        let quorum = fence_the_active_node(Duration::ZERO, false);
        assert_eq!((quorum.fences, quorum.requests[1]), (vec![(0, 1, 77)], 0));
    }

    #[test]
    fn a_broker_that_refuses_both_peers_is_not_reached() {
        let says = |reach| Report { brokers: [reach; 3], ..Report::default() };
        assert!(!is_reached(0, &[says(Reach::Refuses), says(Reach::Refuses)]));
        assert!(!is_reached(0, &[says(Reach::Refuses), says(Reach::Unreachable)]));
        assert!(is_reached(0, &[says(Reach::Refuses), says(Reach::Answers)]));
    }
}
