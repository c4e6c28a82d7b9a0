//! Decides when a replica has heard nothing from its leader for too long.
//!
//! The limit is twice the longest recent gap between two messages of one leader, and falls back
//! slowly. A leader that was deposed by mistake is heard again, so each such election raises the limit.
//! One that has really failed is not, so the next failure is noticed as quickly.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::command::Vote;
use super::seats::REPLICAS;
use crate::tuning::TUNING;

pub(super) struct Silence {
    since: Instant,
    limit: Duration,
    /// When each replica was last heard as a leader.
    heard: [Option<(Vote, Instant)>; REPLICAS],
}

impl Silence {
    pub(super) fn new(now: Instant) -> Silence {
        Silence {
            since: now,
            limit: TUNING.replica.election_timeout.start,
            heard: [None; REPLICAS],
        }
    }

    /// Learns from a message of a leader, even of one that is deposed. A gap counts for at most the
    /// limit, so that it only doubles it, and not at all if no limit would have covered it.
    pub(super) fn measure(&mut self, leader: Vote, now: Instant) {
        let Range { start, end } = TUNING.replica.election_timeout;
        let last = self.heard[leader.leader_id.node_id as usize % REPLICAS].replace((leader, now));
        let gap = last.filter(|(vote, _)| *vote == leader).map(|(_, then)| now - then);
        if let Some(gap) = gap.filter(|&gap| gap < end) {
            let half_lives = gap.div_duration_f64(TUNING.replica.timeout_half_life);
            let faded = self.limit.div_f64(half_lives.exp2());
            self.limit = faded.max(2 * gap.min(self.limit)).clamp(start, end);
        }
    }

    /// The silence began no earlier than `at`.
    pub(super) fn restart(&mut self, at: Instant) {
        self.since = self.since.max(at);
    }

    /// Whether a leader was heard within the longest limit.
    pub(super) fn has_heard_lately(&self, now: Instant) -> bool {
        self.heard.iter().flatten().any(|(_, at)| now - *at < TUNING.replica.election_timeout.end)
    }

    /// When this replica gives up on its leader. A leader gives its followers the longest time.
    pub(super) fn deadline(&self, leads: bool) -> Instant {
        self.since + if leads { TUNING.replica.election_timeout.end } else { self.limit }
    }
}

#[test]
fn the_limit_follows_the_gaps_of_a_living_leader_and_falls_back() {
    let Range { start, end } = TUNING.replica.election_timeout;
    let (mut now, mut silence) = (Instant::now(), Silence::new(Instant::now()));
    let mut after = |term, gap: Duration, times: u32| {
        for _ in 0..times {
            now += gap;
            silence.measure(Vote::new_committed(term, 0), now);
        }
        silence.limit
    };
    assert_eq!(after(1, start / 4, 100), start);
    assert_eq!(after(2, 3 * start, 1), start, "another leader");
    assert_eq!(after(2, 2 * end, 1), start, "a leader that was frozen");
    assert_eq!(after(2, 3 * start, 1), 2 * start);
    assert_eq!(after(2, 3 * start, 100), 6 * start);
    assert!(after(2, start / 4, 40) > 5 * start);
    assert_eq!(after(2, end - start, 9), end);
    assert_eq!(after(2, start / 4, 4000), start);
}
