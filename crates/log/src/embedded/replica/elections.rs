//! Decides when this replica stands for election. Raft's safety does not depend on any of it.
//!
//! The library's timers are fixed, so they are off, and its lease is the longest [silence](super::silence).
//!
//! 1. Shortly before a replica gives up on its leader, it *canvasses* both peers, and opens the
//!    connections that an election needs.
//! 2. A peer agrees as soon as it has given up too, and refuses if the leader is heard first. So one
//!    replica alone never disturbs a leader, and nobody stands whom the peer could not vote for.
//! 3. A replica that has given up on its leader lets a vote override the library's lease.
//!
//! Two that stand in the same term do not split the vote, since the library prefers the higher number.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::VoteRequest;
use parking_lot::MutexGuard;
use tokio::time::{Instant, sleep, sleep_until};

use super::command::{LogId, Types, Vote};
use super::peers::PeerRequest;
use super::silence::Silence;
use super::{Raft, Replica};
use crate::embedded::service::Service;
use crate::tuning::TUNING;

impl Replica {
    pub(super) fn silence(&self) -> MutexGuard<'_, Silence> {
        let mut silence = self.silence.lock();
        silence.advance(Instant::now());
        silence
    }

    pub(super) async fn notice_own_stalls(&self) -> Infallible {
        loop {
            sleep(TUNING.replica.heartbeat).await;
            drop(self.silence());
        }
    }

    /// Each election that fails doubles the wait for the next.
    pub(super) async fn stand_when_due(&self, raft: &Raft) -> anyhow::Result<Infallible> {
        let (tuning, mut failures) = (&TUNING.replica, 0);
        self.silence().restart(Instant::now());
        loop {
            // Raft reports a vote only once it is synced, which is too late here.
            let (vote, deadline) = (self.archive.journal.newest().0, self.deadline());
            if vote.is_some_and(|vote| vote.committed) {
                failures = 0;
            }
            if Instant::now() + tuning.canvass_ahead < deadline {
                // The deadline comes closer if a leader is deposed, or a peer misses it too.
                let soon = Instant::now() + tuning.heartbeat;
                sleep_until(soon.min(deadline - tuning.canvass_ahead)).await;
            } else if self.bar.lock().is_none()
                && self.canvass().await
                && self.gives_up().await
                && self.archive.journal.newest().0 == vote
            {
                self.log_silence(vote, "standing for election, since two replicas miss the leader");
                raft.trigger().elect(false).await?;
                let pause = tuning.election_timeout.start * (1 << failures);
                failures = tuning.max_election_doublings.min(failures + 1);
                let mut metrics = raft.server_metrics();
                let has_ended = metrics.wait_until(|it| it.vote.committed && Some(it.vote) != vote);
                let pause = pause.mul_f64(rand::random_range(1.0..2.0));
                let _ = tokio::time::timeout(pause, has_ended).await;
            } else {
                sleep(tuning.heartbeat).await;
            }
        }
    }

    /// Waits until a peer would vote for this replica. Returns false if the leader is heard first.
    async fn canvass(&self) -> bool {
        let pause = TUNING.replica.heartbeat;
        let ask = async |peer| loop {
            self.peers.open_spares(peer, self.health.stopping.clone());
            let limit = self.silence().own_limit();
            let request = PeerRequest::Canvass(self.archive.journal.newest().1, limit);
            if let Ok(true) = self.peers.ask(peer, &request).await {
                return;
            }
            sleep(pause).await;
        };
        let heard = async {
            while self.deadline() <= Instant::now() + TUNING.replica.canvass_ahead {
                sleep(pause).await;
            }
        };
        let [one, other] = self.peers.others();
        tokio::select! { () = ask(one) => true, () = ask(other) => true, () = heard => false }
    }

    /// The answer to a canvass by a peer whose journal ends with `last`, and who gives up after `limit`.
    pub(super) async fn would_vote_for(&self, last: Option<LogId>, limit: Duration) -> bool {
        self.silence().note_peer_limit(limit);
        // A replica that returns from an outage has missed a leader that may be well. If it agreed at once,
        // the peer's briefest doubt would depose that one.
        let is_behind = last > self.archive.journal.newest().1;
        if is_behind && !self.silence().has_heard_lately(Instant::now()) {
            sleep(TUNING.replica.election_timeout.end / 2).await;
        }
        let (has_given_up, (vote, own)) = (self.gives_up().await, self.archive.journal.newest());
        let agrees = has_given_up && self.may_help(last) && last >= own;
        if agrees {
            self.log_silence(vote, "agreeing to an election, since two replicas miss the leader");
        }
        agrees
    }

    fn log_silence(&self, vote: Option<Vote>, message: &str) {
        let (silence, limit) = {
            let silence = self.silence();
            (silence.length(), silence.own_limit())
        };
        let (term, replica) = vote.map(|it| (it.leader_id.term, it.leader_id.node_id)).unzip();
        let had_won = vote.is_some_and(|it| it.committed);
        tracing::info!(term, replica, had_won, ?silence, ?limit, "{message}");
    }

    pub(super) fn may_help(&self, last: Option<LogId>) -> bool {
        self.bar.lock().is_none_or(|bar| bar.is_met_by(last))
    }

    /// Waits for the deadline, which a peer may bring closer. Returns false if the leader was heard meanwhile.
    async fn gives_up(&self) -> bool {
        let first = self.deadline();
        while let Some(left) = first.min(self.deadline()).checked_duration_since(Instant::now()) {
            sleep(left.min(TUNING.replica.heartbeat)).await;
        }
        self.deadline() <= Instant::now()
    }

    /// A leader gives up on itself when no follower answers. The time for storing a vote does not
    /// count, so however slow the disks are, one of an election's two sides refuses to begin another.
    fn deadline(&self) -> Instant {
        let (leads, answered) = self.raft.get().map(Raft::metrics).map_or((false, None), |it| {
            let metrics = it.borrow_watched();
            (metrics.state.is_leader(), metrics.last_quorum_acked)
        });
        // One that hands over sends no heartbeats, and its heir may fail.
        let is_leaving = self.leader.borrow().as_ref().is_some_and(|it| it.intake().is_closed());
        let (voted, now) = (self.archive.journal.vote_stored_at(), Instant::now());
        let mut silence = self.silence();
        silence.restart(voted.unwrap_or(now));
        if let Some(answered) = answered {
            silence.restart(now - openraft::Instant::elapsed(&*answered));
        }
        silence.deadline(leads && !is_leaving)
    }

    /// Notes a message of a leader with this vote, before Raft has got to it.
    pub(super) fn hear(&self, leader: Vote) {
        let is_current = Some(leader) >= self.archive.journal.newest().0;
        let mut silence = self.silence();
        silence.measure(leader, Instant::now());
        if is_current {
            silence.restart(Instant::now());
        }
    }

    /// The library takes a request that names the present leader for that one's own wish to hand over.
    /// Only reads that trust the lease could go wrong then, and there are none.
    pub(super) fn waive_lease(&self, request: &mut VoteRequest<Types>) {
        if self.deadline() <= Instant::now() {
            request.leadership_transfer_from = self.archive.journal.newest().0;
        }
    }
}
