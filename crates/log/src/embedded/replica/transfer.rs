//! When and how a leader hands the lead to a follower, its *heir*.
//!
//! 1. Both open the connections that an election needs, and the heir shows that it keeps up. Nothing waits yet.
//! 2. Between two cuts, since their parts are only in its memory, the leader closes its
//!    [intake](crate::embedded::intake). Each client then knows which of its appends were stored.
//! 3. The library has the heir stand at once. Clients hear of the election, and send it the other appends.
//!
//! Raft's safety depends on none of this. If the heir fails meanwhile, an ordinary election follows.

use std::convert::Infallible;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use tokio::time::{sleep, timeout};

use super::Replica;
use super::leader::{Leader, not_leading};
use super::peers::PeerRequest;
use crate::LogError;
use crate::embedded::service::Service;
use crate::embedded::wire::within;
use crate::tuning::TUNING;

/// Decides when a leader has been late for long enough.
///
/// Leading is work, and can itself make a machine late. A leader that is late from its start shows that the
/// transfer has not helped, so its heir gets twice its patience.
struct Lateness {
    patience: Duration,
    tenure: Duration,
    /// It grows while the leader is late, and shrinks while it is not.
    late_for: Duration,
}

impl Lateness {
    fn new(patience: Duration) -> Lateness {
        Lateness { patience, tenure: Duration::ZERO, late_for: Duration::ZERO }
    }

    /// Returns the heir's patience, if it is time for one.
    fn pass(&mut self, time: Duration, is_late: bool) -> Option<Duration> {
        let (least, most) = (TUNING.replica.patience.start, TUNING.replica.patience.end);
        self.tenure += time;
        self.late_for = match is_late {
            true => self.patience.min(self.late_for + time),
            false => self.late_for.saturating_sub(time),
        };
        let has_helped = self.tenure > TUNING.replica.min_tenure + 2 * self.patience;
        (self.late_for == self.patience && self.tenure >= TUNING.replica.min_tenure)
            .then(|| if has_helped { least } else { most.min(2 * self.patience) })
    }
}

impl Replica {
    pub(super) async fn hand_over_when_late_or_unfit(&self) -> anyhow::Result<Infallible> {
        let (mut leaders, interval) =
            (self.leader.subscribe(), TUNING.replica.election_timeout.start);
        loop {
            let Some(leader) = leaders.wait_for(Option::is_some).await?.clone() else { continue };
            let patience = self.inherited_patience.lock().take();
            let mut lateness = Lateness::new(patience.unwrap_or(TUNING.replica.patience.start));
            while leader.deposed.run_until_cancelled(sleep(interval)).await.is_some() {
                let better = self.round_trips.lock().better_than(self.peers.own);
                let patience = lateness.pass(interval, better.is_some());
                if !self.may_lead() {
                    let _ = self.make_way_for(self.best_follower(), "its disk is failing").await;
                } else if let Some((heir, patience)) = better.zip(patience) {
                    let _ = self.transfer(&leader, heir, patience, "it answers sooner").await;
                    lateness.late_for = Duration::ZERO;
                }
            }
        }
    }

    /// For a replica that is about to exit.
    pub(in crate::embedded) async fn leave(&self) {
        let Some(leader) = self.leader.borrow().clone() else { return };
        let best = self.best_follower();
        for heir in
            [best].into_iter().chain(self.peers.others().into_iter().filter(|it| *it != best))
        {
            let patience = TUNING.replica.patience.start;
            if self.transfer(&leader, heir, patience, "this one is stopping").await.is_ok() {
                // Its vote saves the third replica's time, and may be the only other one.
                let mut elections = self.elections();
                let _ = elections.wait_for(|it| it.is_some_and(|it| it.1 != self.peers.own)).await;
                return;
            }
        }
    }

    fn best_follower(&self) -> usize {
        let [one, other] = self.peers.others();
        let metrics = self.raft.get().map(|raft| raft.metrics());
        let matched =
            metrics.and_then(|it| it.borrow_watched().replication.clone()).unwrap_or_default();
        std::cmp::max_by_key(one, other, |&peer| matched.get(&(peer as u64)).copied())
    }

    /// For a leader that cannot serve. A new one does not hand over, so that the lead cannot go round in circles.
    pub(super) async fn make_way_for(&self, heir: usize, reason: &str) -> Result<(), LogError> {
        let leader = self.leader.borrow().clone().ok_or_else(not_leading)?;
        if leader.since.elapsed() < TUNING.replica.min_tenure || !self.is_in_sync(heir) {
            return Ok(());
        }
        // This replica may well be the quickest, and must not get the lead back for that.
        self.ask_heir(heir, TUNING.replica.patience.end).await.ok();
        self.step_down(&leader, heir, reason).await
    }

    /// For a leader that could go on, and so hands over only to an heir that is ready.
    async fn transfer(
        &self,
        leader: &Leader,
        heir: usize,
        patience: Duration,
        reason: &str,
    ) -> Result<(), LogError> {
        self.ask_heir(heir, patience).await?;
        let (mut metrics, newest) = (self.raft()?.metrics(), self.archive.journal.newest().1);
        let keeps_up = async {
            let keeps_up = metrics.wait_until(|it| {
                it.replication.as_ref().and_then(|all| *all.get(&(heir as u64))?) >= newest
            });
            keeps_up.await.map(drop).map_err(LogError::unavailable)
        };
        within(TUNING.embedded.heartbeat, keeps_up).await?;
        self.step_down(leader, heir, reason).await
    }

    async fn ask_heir(&self, heir: usize, patience: Duration) -> Result<(), LogError> {
        self.prepare_election();
        match self.peers.ask(heir, &PeerRequest::Inherit(patience)).await {
            Ok(true) => Ok(()),
            _ => Err(LogError::unavailable("that replica cannot lead")),
        }
    }

    /// The heir's answer, which it gives once its connections have had time to open.
    pub(super) async fn may_inherit(&self, patience: Duration) -> bool {
        *self.inherited_patience.lock() = Some(patience);
        self.prepare_election();
        sleep(TUNING.replica.canvass_ahead).await;
        self.may_lead()
    }

    fn prepare_election(&self) {
        for peer in self.peers.others() {
            self.peers.open_spares(peer, self.health.stopping.clone());
        }
    }

    async fn step_down(&self, leader: &Leader, heir: usize, reason: &str) -> Result<(), LogError> {
        let _ = timeout(TUNING.replica.election_timeout.start, leader.cuts().await_gap()).await;
        if leader.deposed.is_cancelled() || leader.intake().is_closed() {
            return Ok(());
        }
        tracing::warn!(heir, reason, "handing the lead to another replica");
        let _ = timeout(TUNING.replica.election_timeout.end, leader.intake().close()).await;
        self.raft()?.trigger().transfer_leader(heir as u64).await.map_err(LogError::unavailable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// After how many seconds a leader hands over, and the patience that its heir gets.
    fn tenure(patience: u64, is_late: impl Fn(u32) -> bool) -> Option<(u32, u64)> {
        let mut lateness = Lateness::new(Duration::from_secs(patience));
        (1..10_000)
            .find_map(|tick| Some((tick / 10, lateness.pass(TICK, is_late(tick))?.as_secs())))
    }

    #[test]
    fn a_leader_makes_way_for_lasting_lateness_only() {
        assert_eq!(tenure(1, |tick| tick % 20 < 8), None);
        assert_eq!(tenure(1, |tick| tick > 300), Some((31, 1)));
        assert_eq!(tenure(1, |tick| tick > 300 && tick % 4 != 0), Some((31, 1)));
    }

    #[test]
    fn transfers_that_do_not_help_become_rare_until_one_does() {
        let tenures = std::iter::successors(tenure(1, |_| true), |last| tenure(last.1, |_| true));
        assert!(tenures.map(|it| it.0).take(8).eq([5, 5, 5, 8, 16, 32, 64, 64]));
        assert_eq!(tenure(64, |tick| tick > 3000), Some((364, 1)));
    }
}
