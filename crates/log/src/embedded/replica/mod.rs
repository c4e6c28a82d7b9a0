//! One of three replicas of the embedded log. They agree through `openraft`.
//!
//! All streams and topics share one Raft group. The [leader] turns each append and trim into a
//! [command], and sends it to both followers while it writes it to its own [journal]. It is committed
//! when two replicas have synced it, so an append takes one round trip and one sync. The [ledger]
//! then gives its records their offsets. Records that outlive the journal move to the [archive].
//! Large outputs reach the followers as [copies], straight from the workers.
//!
//! Raft does the rest, except for two things that it assumes:
//! - No replica forgets. The [guard] makes up for one that has, and the [witness] shows that one has not.
//! - No two processes act as one member. The [seats] see to that when a replica is replaced.

mod archive;
mod catch_up;
mod command;
mod commits;
mod copies;
mod duties;
mod elections;
mod guard;
mod health;
mod joining;
mod journal;
mod journal_writer;
mod leader;
mod ledger;
mod network;
mod peer_server;
mod peers;
mod rebuild;
mod round_trips;
mod scrub;
mod seats;
mod silence;
#[cfg(test)]
mod simulation;
mod spares;
#[cfg(test)]
mod spares_tests;
mod stages;
#[cfg(test)]
mod storage_tests;
mod succession;
mod transfer;
mod witness;

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use self::archive::Archive;
use self::command::{Index, Types};
use self::copies::Held;
use self::guard::{Bar, Standing};
use self::health::Health;
use self::leader::Leader;
pub(super) use self::leader::not_leading;
pub(super) use self::peers::Hello;
use self::peers::Peers;
use self::round_trips::RoundTrips;
pub(super) use self::seats::REPLICAS;
use self::silence::Silence;
pub use self::witness::witness_path;
use super::folder::{Identity, Kind, Lock, may_pass};
use super::leader_watch::{Elected, Report};
use super::service::Service;
use super::settings::{Replication, Settings};
use super::stale_copy::StaleCopyAlarm;
use super::store::Store;
use crate::tuning::TUNING;
use crate::{LogError, ReplicaState};

type Raft = openraft::Raft<Types, Arc<Archive>>;

pub(super) struct Replica {
    archive: Arc<Archive>,
    peers: Arc<Peers>,
    health: Arc<Health>,
    /// Empty until the guard has admitted this replica.
    raft: OnceLock<Raft>,
    /// `None` once this replica is known to have all that it ever acknowledged.
    bar: Mutex<Option<Bar>>,
    is_rebuilding: AtomicBool,
    silence: Mutex<Silence>,
    elected: watch::Sender<Option<Elected>>,
    leader: watch::Sender<Option<Arc<Leader>>>,
    /// When a client last asked this replica to take over.
    last_wanted: Mutex<Option<Instant>>,
    /// Set whenever the leader asks about that.
    was_asked: AtomicBool,
    round_trips: Mutex<RoundTrips>,
    /// For how long it may be late as the next leader, if the present one has chosen it, and when that was.
    inherited_patience: Mutex<Option<(Duration, Instant)>>,
    erased_before: AtomicU64,
    /// The holder of its seat that the operator has told it to replace.
    replaces: Option<String>,
    pub(super) alarm: Arc<StaleCopyAlarm>,
    pub(super) copies: Held,
}

impl Replica {
    /// Opens the replica's folder. If that is damaged, or `is_damaged` says so, it starts from nothing.
    pub(super) fn open(
        settings: &Settings,
        replication: &Replication,
        is_damaged: bool,
    ) -> io::Result<Replica> {
        let recover = || patiently(&settings.dir, || Self::recover(settings, replication));
        if !is_damaged {
            match recover() {
                Err(error) if error.kind() == ErrorKind::InvalidData => {
                    tracing::error!(%error, "this replica is damaged, and will copy the log from the others");
                }
                opened => return opened,
            }
        }
        patiently(&settings.dir, || rebuild::set_aside(&settings.dir))?;
        recover()
    }

    fn recover(settings: &Settings, replication: &Replication) -> io::Result<Replica> {
        let store = Arc::new(Store::open(settings, Kind::Replica)?);
        let health = Arc::<Health>::default();
        let (archive, is_whole) = Archive::open(store, health.clone())?;
        let Replication { number, addresses, replaces } = replication.clone();
        let (peers, knows_seats) =
            Peers::open(settings.links.clone(), archive.clone(), number, addresses)?;
        Ok(Replica {
            archive,
            peers: Arc::new(peers),
            health,
            raft: OnceLock::new(),
            bar: Mutex::new((!(is_whole && knows_seats)).then(Bar::default)),
            is_rebuilding: rebuild::is_under_way(&settings.dir)?.into(),
            silence: Mutex::new(Silence::new(Instant::now())),
            elected: watch::Sender::new(None),
            leader: watch::Sender::new(None),
            last_wanted: Mutex::new(None),
            was_asked: AtomicBool::new(false),
            round_trips: Mutex::default(),
            inherited_patience: Mutex::new(None),
            erased_before: AtomicU64::new(0),
            alarm: StaleCopyAlarm::open(&settings.dir)?.into(),
            replaces,
            copies: Held::default(),
        })
    }

    /// Stops Raft. Returns whether the folder is to be set aside as damaged.
    pub(super) async fn stop(&self) -> bool {
        self.health.stopping.cancel();
        self.resign();
        if let Some(raft) = self.raft.get() {
            let _ = raft.shutdown().await;
        }
        self.health.damaged.is_cancelled()
    }

    pub(super) fn store(&self) -> &Arc<Store> {
        &self.archive.store
    }

    pub(super) fn identity(&self) -> Option<Identity> {
        self.archive.ledger.lock().head.identity
    }

    /// A client may hear of an election before its winner is ready, so this waits a little.
    pub(super) async fn service(&self) -> Result<Arc<dyn Service>, LogError> {
        let mut leader = self.leader.subscribe();
        let ready =
            timeout(TUNING.replica.election_timeout.end / 2, leader.wait_for(Option::is_some));
        let leader = ready.await.ok().and_then(|leader| leader.ok()?.clone());
        Ok(leader.ok_or_else(not_leading)?)
    }

    pub(super) fn elections(&self) -> watch::Receiver<Option<Elected>> {
        self.elected.subscribe()
    }

    pub(super) fn report(&self) -> Report {
        let state = if !self.health.is_sound() {
            ReplicaState::DiskFailing
        } else if self.raft.get().is_none() {
            ReplicaState::Waiting
        } else if self.bar.lock().is_some() {
            ReplicaState::CatchingUp
        } else if self.leader.borrow().is_some() {
            ReplicaState::Leader
        } else {
            ReplicaState::Follower
        };
        Report {
            identity: self.identity(),
            number: self.peers.own,
            state,
            elected: *self.elected.borrow(),
            addresses: self.peers.seats().map(|seat| seat.address),
            in_sync: std::array::from_fn(|number| self.is_in_sync(number)),
            entries: self.archive.journal.newest().1.next_index(),
            unsynced_bytes: self.archive.journal.unsynced_bytes() as u64,
            stages: self.archive.journal.stages().times(),
            round_trip: self.round_trips.lock().of(self.peers.own),
            hears_leader: self.silence.lock().has_heard_lately(Instant::now()),
        }
    }

    /// Whether this replica leads, and that follower answers it and lacks little.
    fn is_in_sync(&self, follower: usize) -> bool {
        let Some(metrics) = self.raft.get().map(Raft::metrics) else { return false };
        let (metrics, follower) = (metrics.borrow_watched(), follower as u64);
        let matched = metrics.replication.as_ref().and_then(|all| *all.get(&follower)?);
        let heard = metrics.heartbeat.as_ref().and_then(|all| *all.get(&follower)?);
        let lag = metrics.last_applied.next_index().saturating_sub(matched.next_index());
        lag <= TUNING.replica.in_sync_entries
            && heard.is_some_and(|it| openraft::Instant::elapsed(&*it) < TUNING.embedded.heartbeat)
    }

    fn raft(&self) -> Result<&Raft, LogError> {
        self.raft.get().ok_or_else(|| LogError::unavailable("this replica waits for its peers"))
    }

    fn standing(&self) -> Standing {
        let ((vote, last), identity) = (self.archive.journal.newest(), self.identity());
        Standing { identity, vote, last, is_rebuilding: self.is_rebuilding.load(Ordering::SeqCst) }
    }

    fn may_lead(&self) -> bool {
        self.bar.lock().is_none()
            && self.health.is_sound()
            && self.archive.journal.unsynced_bytes() < TUNING.replica.max_unsynced_bytes / 2
    }

    /// The damaged files of a replica that is rebuilding may hold any entry.
    fn erased_before(&self) -> Index {
        let is_rebuilding = self.is_rebuilding.load(Ordering::SeqCst);
        if is_rebuilding { 0 } else { self.erased_before.load(Ordering::SeqCst) }
    }
}

/// Repeats a step of opening `dir` for as long as it fails for a reason that may pass.
fn patiently<T>(dir: &Path, step: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match step() {
            Err(error) if may_pass(&error) => tracing::error!(%error, "cannot open the log yet"),
            outcome => return outcome,
        }
        std::thread::sleep(TUNING.embedded.heartbeat);
        drop(Lock::await_release(dir));
    }
}
