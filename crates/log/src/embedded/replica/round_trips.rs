//! Finds out whether the leader's machine is slower to answer than a follower's.
//!
//! Each replica times echoes from the next one, and both tell each other their means. So all know the round trips
//! of all three pairs. Two pairs with one replica in common differ only by how late the other two are.
//! journal/best-leader.md has the measurements.

use std::convert::Infallible;
use std::fmt;
use std::time::Duration;

use tokio::time::{Instant, sleep, sleep_until};

use super::Replica;
use super::peers::{PeerRequest, exchange};
use super::seats::REPLICAS;
use crate::embedded::wire::within;
use crate::tuning::TUNING;

/// A mean follows about this many echoes, which take nearly a second.
const ECHOES: u32 = 32;
/// A smaller gain is not worth the pause of a transfer, and is near the precision of the timers.
pub(super) const LEAST_GAIN: Duration = Duration::from_micros(1500);
/// More than any one stall adds to a mean.
pub(super) const LARGE_GAIN: Duration = Duration::from_millis(5);

/// For each replica, the mean round trip to the next one, unless that does not answer.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundTrips([Option<Duration>; REPLICAS]);

/// The echoes of one connection.
#[derive(Default)]
struct Echoes {
    count: u32,
    mean: Duration,
}

impl Echoes {
    /// Returns their mean, once no single one decides it.
    fn add(&mut self, echo: Duration) -> Option<Duration> {
        // The elections deal with a longer silence.
        let echo = echo.min(TUNING.replica.election_timeout.start);
        self.count = ECHOES.min(self.count + 1);
        self.mean = (self.mean * (self.count - 1) + echo) / self.count;
        (self.count == ECHOES).then_some(self.mean)
    }
}

impl fmt::Display for RoundTrips {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let means = self.0.map(Option::unwrap_or_default);
        write!(f, "the round trips from each replica to the next take {means:.1?}")
    }
}

impl RoundTrips {
    /// Notes the mean that `peer` has measured, and returns that of `own`.
    pub(super) fn swap(
        &mut self,
        own: usize,
        peer: usize,
        mean: Option<Duration>,
    ) -> Option<Duration> {
        self.0[peer] = mean;
        self.0[own]
    }

    pub(super) fn of(&self, replica: usize) -> Option<Duration> {
        self.0[replica]
    }

    pub(super) fn shortest(&self) -> Duration {
        self.0.into_iter().flatten().min().unwrap_or_default()
    }

    /// The follower that would be a clearly quicker leader, and by at least `gain`.
    pub(super) fn better_than(&self, leader: usize, gain: Duration) -> Option<usize> {
        let [next, last] = [1, 2].map(|step| (leader + step) % REPLICAS);
        let (to_next, between, to_last) = (self.0[leader]?, self.0[next]?, self.0[last]?);
        let (quicker, to_slower) =
            if to_next < to_last { (next, to_last) } else { (last, to_next) };
        (to_slower > between * 5 / 4 + gain).then_some(quicker)
    }
}

impl Replica {
    pub(super) async fn time_round_trips(&self) -> anyhow::Result<Infallible> {
        let (own, [next, _]) = (self.peers.own, self.peers.others());
        loop {
            let (mut connection, mut echoes) = (self.peers.dial(next).await, Echoes::default());
            while let Ok(connection) = &mut connection {
                // It counts from when it was due, so this machine's stalls weigh as much as the other's.
                let due =
                    Instant::now() + TUNING.replica.heartbeat.mul_f64(rand::random_range(0.5..1.5));
                sleep_until(due).await;
                let request = PeerRequest::Echo(self.round_trips.lock().of(own));
                let answer = within(TUNING.embedded.heartbeat, exchange(connection, &request));
                let Ok(mean) = answer.await else { break };
                let mut round_trips = self.round_trips.lock();
                round_trips.0[own] = echoes.add(due.elapsed());
                round_trips.swap(own, next, mean);
            }
            *self.round_trips.lock() = RoundTrips::default();
            sleep(TUNING.embedded.heartbeat).await;
        }
    }
}

#[test]
fn only_a_leader_that_is_clearly_later_than_a_follower_has_a_better_one() {
    let better = |lateness_ms: [u64; REPLICAS], leader| {
        let pair = |it: usize| 2 + lateness_ms[it] + lateness_ms[(it + 1) % REPLICAS];
        RoundTrips([0, 1, 2].map(|it| Some(Duration::from_millis(pair(it)))))
            .better_than(leader, LEAST_GAIN)
    };
    for (lateness_ms, for_each_leader) in [
        ([0, 0, 0], [None, None, None]),
        ([40, 40, 40], [None, None, None]),
        ([50, 40, 40], [None, None, None]),
        ([2, 0, 0], [None, None, None]),
        ([9, 0, 1], [Some(1), None, None]),
        ([9, 1, 0], [Some(2), None, None]),
        ([20, 20, 0], [Some(2), Some(2), None]),
    ] {
        assert_eq!([0, 1, 2].map(|leader| better(lateness_ms, leader)), for_each_leader);
    }
    let late = Some(Duration::from_secs(1));
    assert_eq!(
        RoundTrips([late, None, late]).better_than(0, LEAST_GAIN),
        None,
        "a follower is away"
    );
}
