//! Holds workers' replies until [their cut is accepted](HeldReplies), and bounds their memory.
//!
//! They are charged to the budget of unread replies, as if they were those of one more token. So when
//! room is short, large results are replaced by `retry` first, and small ones are not affected.

use std::time::Instant;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, EpochAttempt, EpochTimes, HeldReplies, Timing};
use epochwright_engine::{Answer, Reply};

use crate::backpressure::{Budget, Charge};
use crate::in_flight::large_part;
use crate::tuning::TUNING;

/// One worker's replies from one epoch.
pub(crate) struct ReplyFrame {
    pub(crate) replies: Bytes,
    pub(crate) times: Option<EpochTimes<Instant>>,
    /// The spans of those calls that are traced.
    pub(crate) spans: Vec<Timing<Instant>>,
}

impl ReplyFrame {
    pub(crate) fn read(&self) -> impl Iterator<Item = Reply<'_>> {
        Reply::read_all(&self.replies).filter_map(|reply| {
            reply.inspect_err(|error| tracing::error!(%error, "cannot decode a reply")).ok()
        })
    }

    fn without_large_answers(self) -> Self {
        let mut replies = Vec::new();
        for Reply { ticket, answer } in self.read() {
            let answer = if large_part(answer).is_some() { Answer::Unfinished } else { answer };
            Reply { ticket, answer }.write(&mut replies);
        }
        Self { replies: replies.into(), ..self }
    }
}

struct HeldFrame {
    frame: ReplyFrame,
    arrived: Instant,
    _memory: Charge,
}

pub(crate) struct Held {
    replies: HeldReplies<HeldFrame>,
    confirmed: Vec<HeldFrame>,
    budget: Budget,
}

impl Held {
    pub(crate) fn new(budget: Budget) -> Self {
        Self { replies: HeldReplies::default(), confirmed: Vec::new(), budget }
    }

    pub(crate) fn hold(&mut self, attempt: EpochAttempt, frame: ReplyFrame, now: Instant) {
        let limit = TUNING.backlog.unread_bytes;
        if self.budget.used() >= limit {
            return;
        }
        let frame = if self.budget.is_heavy(limit) { frame.without_large_answers() } else { frame };
        let _memory = self.budget.charge(frame.replies.len() + size_of::<HeldFrame>());
        self.replies.hold(attempt, HeldFrame { frame, arrived: now, _memory });
    }

    pub(crate) fn confirm(&mut self, attempt: EpochAttempt) {
        self.confirmed.append(&mut self.replies.confirm(attempt));
    }

    /// Call it after every other change, and whenever the control log has changed.
    pub(crate) fn release(&mut self, log: &ControlLog) -> Vec<ReplyFrame> {
        self.confirmed.drain(..).chain(self.replies.release(log)).map(|it| it.frame).collect()
    }

    /// Drops the replies whose clients have been told `retry` by now.
    pub(crate) fn sweep(&mut self, now: Instant) {
        self.replies.discard(|it| now - it.arrived >= TUNING.replies.deadline);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use epochwright_engine::Position;

    use super::*;
    use crate::backpressure::Backpressure;

    const ATTEMPT: EpochAttempt = EpochAttempt { epoch: 1, view: 1, seed: 0, digest: 0 };

    fn frame(result_bytes: &[usize]) -> ReplyFrame {
        let (mut replies, position) = (Vec::new(), Position { epoch: 1, rank: 0 });
        for (ticket, bytes) in (0..).zip(result_bytes) {
            let answer = Answer::Committed { position, result: &vec![b'1'; *bytes] };
            Reply { ticket, answer }.write(&mut replies);
        }
        ReplyFrame { replies: replies.into(), times: None, spans: Vec::new() }
    }

    #[test]
    fn large_replies_give_way_when_room_is_short_and_all_memory_is_returned() {
        let now = Instant::now();
        let backpressure = Backpressure::new(now);
        let mut held = Held::new(backpressure.held_bytes.clone());
        let replies = frame(&[1 << 20, 1]).replies;
        let count = TUNING.backlog.unread_bytes >> 20;
        for _ in 0..count {
            held.hold(ATTEMPT, ReplyFrame { replies: replies.clone(), ..frame(&[]) }, now);
        }
        assert_eq!(backpressure.unread_bytes.used() >> 20, count / 2);
        assert!(backpressure.check(&backpressure.account(None)).is_ok());

        held.confirm(ATTEMPT);
        let frames = held.release(&ControlLog::default());
        let shed =
            frames.iter().flat_map(ReplyFrame::read).filter(|it| it.answer == Answer::Unfinished);
        assert_eq!(Vec::from_iter(shed.map(|it| it.ticket)), vec![0; count / 2]);
        assert_eq!(frames.iter().flat_map(ReplyFrame::read).count(), 2 * count);
        assert_eq!(backpressure.unread_bytes.used(), 0);
    }

    #[test]
    fn replies_that_nobody_confirms_are_dropped_at_the_deadline() {
        let (now, budget) = (Instant::now(), Budget::default());
        let mut held = Held::new(budget.clone());
        held.hold(ATTEMPT, frame(&[1]), now);
        held.sweep(now + TUNING.replies.deadline / 2);
        assert!(held.release(&ControlLog::default()).is_empty() && budget.used() > 0);
        held.sweep(now + TUNING.replies.deadline);
        assert!(held.is_empty() && budget.used() == 0);
    }
}
