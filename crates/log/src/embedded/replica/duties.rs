//! What a replica does beside Raft for as long as it runs.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, sleep};

use super::guard::Standing;
use super::leader::Leader;
use super::peers::PeerRequest;
use super::seats::{REPLICAS, Seat};
use super::{Raft, Replica};
use crate::embedded::room::Room;
use crate::embedded::service::Service;
use crate::embedded::topics::Replicas;
use crate::tuning::TUNING;

impl Replica {
    /// Returns when the replica has to be opened again.
    pub(in crate::embedded) async fn run(self: &Arc<Self>) {
        let work = async {
            let raft = self.join().await?;
            tokio::try_join!(
                self.catch_up(),
                self.keep_seat(),
                self.follow_votes(raft),
                self.heed_clients(),
                self.leave_deaf_leader(),
                self.stand_when_due(raft),
                self.time_round_trips(),
                self.hand_over_when_late_or_unfit(),
                self.watch_room(),
                self.note_commits(),
                self.spread_alarm(),
                self.scrub(),
                self.keep_tidy(raft)
            )
        };
        tokio::select! {
            Err(error) = work => tracing::error!("the replica starts again: {error:#}"),
            never = self.notice_own_stalls() => match never {},
            () = self.await_rebuild() => return,
            () = self.await_overdue_purge() => tracing::warn!("the replica starts again, to free its disk"),
        }
        self.resign();
        if self.health.damaged.is_cancelled() {
            self.await_rebuild().await;
        }
    }

    /// Raft purges nothing while it awaits a vote or a truncation, and those wait behind an append that may need
    /// the purge's space. They must not overtake it, since Raft would take the append for stored. A start purges by itself.
    async fn await_overdue_purge(&self) {
        let mut earlier = None;
        loop {
            sleep(TUNING.embedded.heartbeat).await;
            let emptied = self.archive.emptied_segment().filter(|_| self.health.is_failing());
            if emptied.is_some() && earlier == emptied {
                return;
            }
            earlier = emptied;
        }
    }

    /// A damaged replica keeps what it has until both others are there to copy from.
    async fn await_rebuild(&self) {
        self.health.damaged.cancelled().await;
        // If two are damaged at once, the later one sees that the earlier is rebuilding.
        loop {
            sleep(TUNING.embedded.heartbeat.mul_f64(rand::random())).await;
            if self.ask_both().await.is_ok_and(|peers| peers.iter().all(|peer| !peer.is_empty())) {
                return self.is_rebuilding.store(true, Ordering::SeqCst);
            }
        }
    }

    /// Tells clients who leads, and serves them while this replica does.
    async fn follow_votes(self: &Arc<Self>, raft: &Raft) -> anyhow::Result<Infallible> {
        let mut metrics = raft.server_metrics();
        loop {
            let (vote, leads) = {
                let metrics = metrics.borrow_and_update();
                (metrics.vote, metrics.state.is_leader())
            };
            if vote.committed {
                self.elected
                    .send_replace(Some((vote.leader_id.term, vote.leader_id.node_id as usize)));
            }
            let lead = async {
                while leads && self.leader.borrow().is_none() {
                    match Leader::begin(self.clone()).await {
                        Ok(leader) => {
                            tracing::info!(
                                term = vote.leader_id.term,
                                "this replica leads the log"
                            );
                            self.leader.send_replace(Some(Arc::new(leader)));
                        }
                        Err(_) => sleep(TUNING.replica.heartbeat).await,
                    }
                }
                std::future::pending::<Infallible>().await
            };
            let change =
                metrics.wait_until(|now| (now.vote, now.state.is_leader()) != (vote, leads));
            tokio::select! { changed = change => drop(changed?), never = lead => match never {} }
            self.resign();
        }
    }

    pub(super) fn resign(&self) {
        if let Some(leader) = self.leader.send_replace(None) {
            let has_handed_over = leader.intake().is_closed();
            tracing::info!(has_handed_over, "this replica no longer leads the log");
            if !has_handed_over {
                self.silence().double_limit();
            }
            leader.deposed.cancel();
        }
    }

    /// For a client that reaches this replica, but not the leader.
    pub(in crate::embedded) fn take_over(&self) {
        *self.last_wanted.lock() = Some(Instant::now());
    }

    pub(super) fn is_wanted(&self) -> bool {
        let last = *self.last_wanted.lock();
        self.may_lead() && last.is_some_and(|it| it.elapsed() < TUNING.replica.unreachable_leader)
    }

    /// Makes way for a follower that clients want. The leader has to ask, since one that clients
    /// cannot connect to may accept no connection from its followers either.
    async fn heed_clients(&self) -> anyhow::Result<Infallible> {
        let [one, other] = self.peers.others().map(|follower| self.heed_clients_of(follower));
        tokio::select! { failed = one => failed, failed = other => failed }
    }

    async fn heed_clients_of(&self, follower: usize) -> anyhow::Result<Infallible> {
        let mut leader = self.leader.subscribe();
        loop {
            sleep(TUNING.replica.unreachable_leader / 2).await;
            leader.wait_for(Option::is_some).await?;
            if let Ok(true) = self.peers.ask(follower, &PeerRequest::IsWanted).await {
                let _ = self.make_way_for(follower, "a client cannot reach this one").await;
            }
        }
    }

    /// A leader that no longer asks can open no connection, as when its key is revoked, and so cannot hand
    /// over either. A follower that clients want then closes the old ones, if it could go on with the third.
    async fn leave_deaf_leader(&self) -> anyhow::Result<Infallible> {
        let (mut followed, mut missed) = (None, 0);
        loop {
            sleep(TUNING.replica.unreachable_leader / 2).await;
            let elected = *self.elected.borrow();
            missed += 1;
            if self.was_asked.swap(false, Ordering::SeqCst) || elected != followed {
                (followed, missed) = (elected, 0);
            }
            let Some((_, leader)) = elected.filter(|it| it.1 != self.peers.own) else { continue };
            let [one, other] = self.peers.others();
            let third = if one == leader { other } else { one };
            if missed >= TUNING.replica.missed_questions
                && self.is_wanted()
                && let Ok((standing, _)) = self
                    .peers
                    .ask::<(Standing, [Seat; REPLICAS])>(third, &PeerRequest::Standing)
                    .await
                && !standing.is_empty()
            {
                tracing::warn!(leader, "leaving a leader that can make no new connections");
                self.peers.hang_up(leader);
                missed = 0;
            }
        }
    }

    /// Tells the leader what two of the disks have space for, and has the journals emptied while that is little.
    pub(super) async fn watch_room(&self) -> anyhow::Result<Infallible> {
        let (mut leaders, mut emptied) = (self.leader.subscribe(), 0);
        loop {
            let Some(leader) = leaders.wait_for(Option::is_some).await?.clone() else { continue };
            let ask = async |peer| match self.is_in_sync(peer) {
                true => self.peers.ask::<Room>(peer, &PeerRequest::Room).await.ok(),
                false => None,
            };
            let others = join_all(self.peers.others().map(ask)).await.into_iter().flatten();
            let mut rooms = Vec::from_iter(others.chain([Room::of(&self.store().folder).await]));
            rooms.sort_unstable_by_key(|room| room.free);
            let room = rooms[rooms.len().saturating_sub(2)];
            leader.room.set(room);
            // Each emptying starts a segment, so none follows one that is stuck.
            if room.is_short() && leader.late_replicas(emptied, Replicas::All).await.len() < 2 {
                tracing::warn!(free = room.free, "the log's disks are nearly full");
                emptied = leader.empty_journals().await.unwrap_or(emptied);
            }
            sleep(TUNING.embedded.heartbeat).await;
        }
    }

    async fn keep_tidy(&self, raft: &Raft) -> anyhow::Result<Infallible> {
        let mut was_failing = false;
        loop {
            let tidied = self.archive.tidy().await.map_err(|error| self.health.absorb(error));
            if let (Err(error), false) = (&tidied, was_failing) {
                tracing::warn!(%error, "cannot shorten the journal");
            }
            was_failing = tidied.is_err();
            // What has been emptied is deleted also after a failure, which may be for lack of its space.
            if self.archive.has_new_snapshot() {
                raft.trigger().snapshot().await?;
            }
            let erased = self.archive.journal.delete_purged(self.store().folder.clone()).await;
            if let (Ok(erased), false) = (erased, was_failing) {
                self.erased_before.store(erased, Ordering::SeqCst);
            }
            sleep(TUNING.replica.tidy_interval).await;
        }
    }
}
