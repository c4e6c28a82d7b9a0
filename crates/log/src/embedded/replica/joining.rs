//! Takes a replica from its start to a full member, by the rules of the [guard](super::guard).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use openraft::entry::RaftEntry;
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{Config, EmptyNode, EntryPayload, Membership, SnapshotPolicy};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::command::{Entry, LogId};
use super::guard::{self, Admission, Standing, TooManyLost};
use super::journal_writer::Change;
use super::network::Network;
use super::peers::{PeerRequest, Refusal};
use super::seats::{REPLICAS, Seat};
use super::{Raft, Replica, rebuild};
use crate::ReplicaState;
use crate::embedded::room::Room;
use crate::tuning::TUNING;

pub(super) const TOO_MANY_LOST: &str = "two replicas have lost their data or have another log's, and the third \
    may lack acknowledged records. Put a lost folder back. To go on with what the third has, stop all \
    three, move everything out of the other two folders, and copy its files into both";

impl Replica {
    /// Starts Raft, as soon as this replica may follow a leader.
    pub(super) async fn join(&self) -> anyhow::Result<&Raft> {
        let mut journal = self.archive.journal.clone();
        if self.bar.lock().is_some() {
            self.await_admission().await;
            self.peers.update(|seats| seats.renew(self.peers.own))?;
            let admission = self.await_admission().await;
            self.learn_former_addresses().await;
            if admission.is_rebuilding {
                tracing::warn!("this replica has no data, and copies the log from the others");
                rebuild::begin(self.archive.store.folder.root())?;
                self.is_rebuilding.store(true, Ordering::SeqCst);
            }
            if let Some(vote) = admission.vote {
                journal.save_vote(&vote).await?;
            }
            *self.bar.lock() = Some(admission.bar);
        }
        if journal.newest().1.is_none() {
            journal.blocking_append([first_entry()?]).await?;
        }
        self.archive.replay().await?;
        let (peers, health) = (self.peers.clone(), self.health.clone());
        let (archive, alarm, ahead) =
            (self.archive.clone(), self.alarm.clone(), self.ahead.clone());
        let network = Network { peers, archive, health, alarm, ahead };
        let (number, config) = (self.peers.own as u64, Arc::new(config().validate()?));
        let raft = Raft::new(number, config, network, journal, self.archive.clone()).await?;
        Ok(self.raft.get_or_init(|| raft))
    }

    /// Lifts the bar, once this replica has all that it may have forgotten.
    pub(super) async fn catch_up(&self) -> anyhow::Result<()> {
        let journal = &self.archive.journal;
        let reach = async {
            while !self.bar.lock().is_none_or(|bar| bar.is_met_by(journal.newest().1)) {
                sleep(TUNING.replica.heartbeat).await;
            }
        };
        let lower = async {
            loop {
                sleep(TUNING.embedded.heartbeat).await;
                if let Ok(Admission { bar: newer, .. }) = self.ask_for_admission().await
                    && let Some(bar) = &mut *self.bar.lock()
                {
                    bar.lower_to(newer);
                }
            }
        };
        tokio::select! {
            () = reach => {}
            () = lower => {}
            Err(error) = self.make_room_to_rebuild() => return Err(error),
        }
        if self.bar.lock().is_some() {
            journal.change(Change::BeginWitness).await?;
        }
        *self.bar.lock() = None;
        let folder = self.archive.store.folder.clone();
        spawn_blocking(move || rebuild::finish(folder.root())).await??;
        if self.is_rebuilding.swap(false, Ordering::SeqCst) {
            tracing::info!("this replica has caught up");
        }
        Ok(())
    }

    /// Deletes the damaged files early if the disk runs out, provided that the others can do without them.
    async fn make_room_to_rebuild(&self) -> anyhow::Result<()> {
        while self.is_rebuilding.load(Ordering::SeqCst) {
            sleep(TUNING.replica.tidy_interval).await;
            if Room::of(&self.store().folder).await.is_short() && self.has_sound_peers().await {
                let folder = self.store().folder.clone();
                return Ok(spawn_blocking(move || rebuild::discard(folder.root())).await??);
            }
        }
        Ok(())
    }

    /// Whether both have their data, and one of them leads and knows of no damage.
    async fn has_sound_peers(&self) -> bool {
        let mut leads = false;
        for peer in self.peers.others() {
            let report = self.report_of(&self.peers.seats()[peer], peer).await;
            leads |= report.is_some_and(|it| it.state == ReplicaState::Leader);
        }
        leads && self.ask_both().await.is_ok_and(|peers| peers.iter().all(|it| !it.is_empty()))
    }

    /// Fails once another folder turns out to have held this seat since, so that the guard decides anew.
    pub(super) async fn keep_seat(&self) -> anyhow::Result<Infallible> {
        self.peers.outdated.notified().await;
        self.archive.journal.witness().resign();
        bail!("another folder has taken part at this address since this one did")
    }

    async fn await_admission(&self) -> Admission {
        let mut reported = Instant::now();
        loop {
            match self.ask_for_admission().await {
                Ok(admission) => return admission,
                Err(reason) if reported.elapsed() > TUNING.connect_warning_interval => {
                    tracing::warn!("waiting to compare this replica with both others: {reason:#}");
                    reported = Instant::now();
                }
                Err(_) => {}
            }
            sleep(TUNING.embedded.reconnect_pause).await;
        }
    }

    async fn ask_for_admission(&self) -> anyhow::Result<Admission> {
        let seats = self.peers.seats();
        let (first, second) = (self.ask_both().await?, self.ask_both().await?);
        // Both must have accepted the same claim, or one could still be working with a rival.
        ensure!(seats == self.peers.seats(), "a replica has moved");
        guard::admit(self.standing(), first, second).map_err(|TooManyLost| anyhow!(TOO_MANY_LOST))
    }

    pub(super) async fn ask_both(&self) -> anyhow::Result<[Standing; 2]> {
        let [one, other] = self.peers.others();
        let (one, other) = tokio::join!(self.ask_one(one, other), self.ask_one(other, one));
        Ok([one?, other?])
    }

    async fn ask_one(&self, peer: usize, third: usize) -> anyhow::Result<Standing> {
        let answer = self.peers.ask(peer, &PeerRequest::Standing).await;
        if let Err(Refusal::Replaced(holder)) = &answer
            && self.raft.get().is_none()
            && self.may_succeed(holder, peer, third).await?
        {
            self.peers.update(|seats| seats.succeed(self.peers.own, holder))?;
        }
        let (standing, known): (Standing, [Seat; REPLICAS]) =
            answer.with_context(|| format!("replica {peer}"))?;
        if !guard::are_different_logs(self.identity(), standing.identity) {
            self.peers.update(|seats| seats.learn(third, &known[third]))?;
        }
        Ok(standing)
    }
}

/// The members never change, so every replica writes the same first entry by itself.
fn first_entry() -> anyhow::Result<Entry> {
    let numbers = BTreeSet::from_iter(0..REPLICAS as u64);
    let nodes = BTreeMap::from_iter(numbers.iter().map(|&number| (number, EmptyNode {})));
    let members = Membership::new(vec![numbers], nodes)?;
    let nobody = super::command::Vote::new(0, 0).leader_id;
    Ok(Entry::new(LogId::new(nobody, 0), EntryPayload::Membership(members)))
}

fn config() -> Config {
    let tuning = &TUNING.replica;
    Config {
        heartbeat_interval: tuning.heartbeat.as_millis() as u64,
        heartbeat_min_interval: Some(tuning.heartbeat.as_millis() as u64),
        election_timeout_min: tuning.election_timeout.start.as_millis() as u64,
        election_timeout_max: tuning.election_timeout.end.as_millis() as u64,
        // Of those timeouts only the lease is used, since a replica decides itself when to stand.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // The leader's sync overlaps with the followers'.
        broadcast_submitted_on_append: Some(true),
        backoff: Some("10ms 20ms ...100ms".into()),
        // The archive decides when entries leave the journal.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: 0,
        ..Config::default()
    }
}
