//! Decides when a replica has heard nothing from its leader for too long.
//!
//! The limit is twice the longest recent gap between two messages of one leader, and falls back
//! slowly. A leader that was deposed by mistake is heard again, so each such election raises the limit.
//! One that has really failed is not, so the next failure is noticed as quickly.
//!
//! A replica's own trouble must neither depose a sound leader, nor delay the next one:
//! - Time does not count while the replica does not run.
//! - A slow leader or network raises both followers' limits. So when both miss the leader, the lower one holds.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

use super::command::Vote;
use super::seats::REPLICAS;
use crate::tuning::TUNING;

pub(super) struct Silence {
    since: Instant,
    limit: Duration,
    /// That of a peer that has missed the leader too, since this replica last heard one.
    peer_limit: Option<Duration>,
    /// When each replica was last heard as a leader, and how much time had been excused by then.
    heard: [Option<(Vote, Instant, Duration)>; REPLICAS],
    /// When this replica was last known to run.
    ran: Instant,
    /// All the time that has not counted.
    excused: Duration,
}

impl Silence {
    pub(super) fn new(now: Instant) -> Silence {
        Silence {
            since: now,
            limit: TUNING.replica.election_timeout.start,
            peer_limit: None,
            heard: [None; REPLICAS],
            ran: now,
            excused: Duration::ZERO,
        }
    }

    /// To be called before any other method, and at least once for each heartbeat's interval.
    pub(super) fn advance(&mut self, now: Instant) {
        let (time, tick) = (now - std::mem::replace(&mut self.ran, now), TUNING.replica.heartbeat);
        if time > TUNING.replica.election_timeout.start {
            tracing::info!(?time, "this replica was held up");
        }
        let excused = if time > 2 * tick { time - tick } else { Duration::ZERO };
        (self.since, self.excused) = (now.min(self.since + excused), self.excused + excused);
    }

    /// Learns from a message of a leader, even of one that is deposed. A gap counts for at most the
    /// limit, so that it only doubles it, and not at all if no limit would have covered it.
    pub(super) fn measure(&mut self, leader: Vote, now: Instant) {
        let Range { start, end } = TUNING.replica.election_timeout;
        let place = leader.leader_id.node_id as usize % REPLICAS;
        let last = self.heard[place].replace((leader, now, self.excused));
        let gap = (last.filter(|(vote, ..)| *vote == leader))
            .map(|(_, then, excused)| (now - then).saturating_sub(self.excused - excused));
        if let Some(gap) = gap.filter(|&gap| gap < end) {
            let half_lives = gap.div_duration_f64(TUNING.replica.timeout_half_life);
            let faded = self.limit.div_f64(half_lives.exp2());
            self.limit = faded.max(2 * gap.min(self.limit)).clamp(start, end);
        }
        self.peer_limit = None;
    }

    /// For a leader that was deposed although it lives. Its followers double their limits too.
    pub(super) fn double_limit(&mut self) {
        self.limit = TUNING.replica.election_timeout.end.min(2 * self.limit);
    }

    pub(super) fn note_peer_limit(&mut self, limit: Duration) {
        self.peer_limit = Some(limit);
    }

    pub(super) fn own_limit(&self) -> Duration {
        self.limit
    }

    /// The silence began no earlier than `at`.
    pub(super) fn restart(&mut self, at: Instant) {
        self.since = self.since.max(at);
    }

    pub(super) fn length(&self) -> Duration {
        self.ran - self.since
    }

    /// Whether a leader was heard within the longest limit.
    pub(super) fn has_heard_lately(&self, now: Instant) -> bool {
        self.heard
            .iter()
            .flatten()
            .any(|(_, at, _)| now - *at < TUNING.replica.election_timeout.end)
    }

    /// When this replica gives up on its leader. A leader gives its followers the longest time.
    pub(super) fn deadline(&self, leads: bool) -> Instant {
        let limit = self.peer_limit.map_or(self.limit, |it| it.min(self.limit));
        self.since + if leads { TUNING.replica.election_timeout.end } else { limit }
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

#[test]
fn a_replicas_own_stalls_neither_end_its_patience_nor_raise_its_limit() {
    let (tick, least) = (TUNING.replica.heartbeat, TUNING.replica.election_timeout.start);
    let mut silence = Silence::new(Instant::now());
    // Says whether it had given up when the next message came.
    let mut gap = |step: Duration, steps| {
        (0..steps).for_each(|_| silence.advance(silence.ran + step));
        let (now, has_given_up) = (silence.ran, silence.deadline(false) <= silence.ran);
        silence.measure(Vote::new_committed(1, 0), now);
        silence.restart(now);
        (has_given_up, silence.limit)
    };
    assert_eq!(gap(tick, 1), (false, least));
    assert_eq!(gap(20 * tick, 1), (false, least), "it did not run");
    assert_eq!(gap(tick, 20), (true, 2 * least), "the leader was silent");
    assert!(gap(20 * tick, 20).0, "one that keeps stalling gives up too");
}

#[test]
fn the_lower_of_two_limits_holds_until_a_leader_is_heard() {
    let (now, least) = (Instant::now(), TUNING.replica.election_timeout.start);
    let mut silence = Silence::new(now);
    silence.double_limit();
    silence.note_peer_limit(9 * least);
    assert_eq!(silence.deadline(false), now + 2 * least);
    silence.note_peer_limit(least);
    assert_eq!(silence.deadline(false), now + least);
    silence.measure(Vote::new_committed(1, 0), now);
    assert_eq!(silence.deadline(false), now + 2 * least);
}
