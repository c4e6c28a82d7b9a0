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
use tokio::time::{Instant, sleep, timeout};

use super::Replica;
use super::leader::{Leader, not_leading};
use super::peers::PeerRequest;
use super::round_trips::{LARGE_GAIN, LEAST_GAIN};
use crate::LogError;
use crate::embedded::service::Service;
use crate::embedded::wire::within;
use crate::tuning::TUNING;

/// A leader must be late for at least so many round trips. A transfer takes about seven. And where all replicas are
/// late, their means vary so much that one often seems better for a moment.
const ROUND_TRIPS: u32 = 100;

/// Decides when a leader has been late for long enough.
///
/// Leading is work, and can itself make a machine late. A leader that is late from its start shows that the
/// transfer has not helped, so its heir gets eight times its patience, until it has outlasted that.
/// An election picks any replica, so a winner that is late shows nothing of the kind.
struct Lateness {
    /// `None` for the winner of an election.
    inherited: Option<Duration>,
    tenure: Duration,
    /// It grows while the leader is late, and shrinks while it is not.
    late_for: Duration,
    /// The shortest between any two replicas.
    round_trip: Duration,
}

impl Lateness {
    fn new(inherited: Option<Duration>) -> Lateness {
        let (tenure, late_for, round_trip) = Default::default();
        Lateness { inherited, tenure, late_for, round_trip }
    }

    /// By how much an heir must be quicker. A new leader is busy with its clients' connections.
    fn least_gain(&self) -> Duration {
        if self.tenure < TUNING.replica.min_tenure { LARGE_GAIN } else { LEAST_GAIN }
    }

    /// Returns the heir's patience, if it is time for one.
    fn pass(&mut self, time: Duration, is_late: bool) -> Option<Duration> {
        let (least, most) = (TUNING.replica.patience.start, TUNING.replica.patience.end);
        self.tenure += time;
        let unproven =
            self.inherited.filter(|it| self.tenure <= TUNING.replica.min_tenure + 2 * *it);
        let patience = unproven.unwrap_or(least).max(ROUND_TRIPS * self.round_trip);
        self.late_for = match is_late {
            true => patience.min(self.late_for + time),
            false => self.late_for.saturating_sub(time),
        };
        (self.late_for >= patience).then(|| unproven.map_or(least, |it| most.min(8 * it)))
    }
}

impl Replica {
    pub(super) async fn hand_over_when_late_or_unfit(&self) -> anyhow::Result<Infallible> {
        let (mut leaders, interval) =
            (self.leader.subscribe(), TUNING.replica.election_timeout.start);
        loop {
            let Some(leader) = leaders.wait_for(Option::is_some).await?.clone() else { continue };
            // An older one is left from a transfer that came to nothing.
            let inherited = self.inherited_patience.lock().take();
            let inherited = inherited.filter(|(_, at)| at.elapsed() < TUNING.timeout);
            let (mut lateness, mut looked) = (Lateness::new(inherited.unzip().0), Instant::now());
            while leader.deposed.run_until_cancelled(sleep(interval)).await.is_some() {
                let round_trips = *self.round_trips.lock();
                let better = round_trips.better_than(self.peers.own, lateness.least_gain());
                lateness.round_trip = round_trips.shortest();
                // A late leader's timers are late too. But one long stall is no lasting lateness.
                let time = std::mem::replace(&mut looked, Instant::now()).elapsed();
                let patience = lateness.pass(time.min(2 * interval), better.is_some());
                if !self.may_lead() {
                    let _ = self.make_way_for(self.best_follower(), "its disk is failing").await;
                } else if let Some((heir, patience)) = better.zip(patience) {
                    let reason = format!("it answers sooner: {round_trips}");
                    if let Err(error) = self.transfer(&leader, heir, patience, &reason).await {
                        tracing::info!(heir, reason, %error, "cannot hand the lead over");
                    }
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
        *self.inherited_patience.lock() = Some((patience, Instant::now()));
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

    const LEAST: Duration = TUNING.replica.patience.start;

    /// After how many seconds a leader hands over, and the patience that its heir gets.
    fn tenure(patience: Duration, is_late: impl Fn(u32) -> bool) -> Option<(u32, Duration)> {
        let mut lateness = Lateness::new(Some(patience));
        (1..10_000).find_map(|tick| Some((tick / 10, lateness.pass(TICK, is_late(tick))?)))
    }

    #[test]
    fn a_leader_makes_way_for_lasting_lateness_only() {
        assert_eq!(tenure(LEAST, |tick| tick % 10 < 4), None);
        assert_eq!(tenure(LEAST, |tick| tick > 300), Some((30, LEAST)));
        assert_eq!(tenure(LEAST, |tick| tick > 300 && tick % 4 != 0), Some((30, LEAST)));
    }

    #[test]
    fn where_all_round_trips_are_long_a_leader_must_be_late_for_longer() {
        let ticks = [2, 5, 19].map(|millis| {
            let round_trip = Duration::from_millis(millis);
            let mut lateness = Lateness { round_trip, ..Lateness::new(None) };
            (1..).find(|_| lateness.pass(TICK, true).is_some()).unwrap()
        });
        assert_eq!(ticks, [5, 5, 19]);
    }

    #[test]
    fn a_late_winner_of_an_election_goes_at_once_and_its_heir_starts_afresh() {
        let mut lateness = Lateness::new(None);
        assert_eq!(
            (1..).find_map(|tick| Some((tick, lateness.pass(TICK, true)?))),
            Some((5, LEAST))
        );
        assert_eq!(lateness.least_gain(), LARGE_GAIN);
        lateness.pass(TUNING.replica.min_tenure, false);
        assert_eq!(lateness.least_gain(), LEAST_GAIN);
    }

    #[test]
    fn transfers_that_do_not_help_become_rare_until_one_does() {
        let next = |patience| tenure(patience, |_| true);
        let tenures = std::iter::successors(next(LEAST), |last| next(last.1));
        assert!(tenures.map(|it| it.0).take(5).eq([0, 4, 32, 64, 64]));
        assert_eq!(tenure(TUNING.replica.patience.end, |tick| tick > 3000), Some((300, LEAST)));
    }
}
