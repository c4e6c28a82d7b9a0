//! How one process carries a known time forward, and when it may take one from another process.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Now;

/// Two clocks agree if they differ by no more than this, and a message about the time is fresh if
/// it took no longer. It is half of what is promised, and longer than the gap between idle epochs.
pub(super) const MAX_SKEW: Duration = Duration::from_secs(1);
/// For how long an operator's confirmation and a coordinator's answer count. It outlasts a slow epoch.
pub(super) const WORD_LIFETIME: Duration = Duration::from_secs(30);
use super::{TOLERANCE, agreed, is_close, micros};

/// A time that was known, with this process's clocks at that moment.
#[derive(Clone, Copy, Debug, Default)]
pub struct CarriedTime {
    known: Option<(u64, Now)>,
    /// Most machines' clocks showed it then, or an operator vouched for them.
    pub(crate) is_shown: bool,
}

/// What a worker tells the coordinators of the time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeNews {
    pub(super) time: u64,
    pub(super) is_shown: bool,
}

impl CarriedTime {
    /// Takes a time that was known a moment ago. It is behind by as long as it took to come here, so a
    /// carried time that is only a little later is the better one.
    pub(crate) fn learn(&mut self, time: u64, now: Now) {
        let own = self.read(now).filter(|own| *own > time && is_close(*own, time));
        self.known = Some((own.unwrap_or(time), now));
    }

    /// The time now, by the monotonic clock. There is none if the wall clock has moved by another
    /// amount, since either may be at fault: a monotonic clock stops while its machine is suspended.
    pub fn read(&self, now: Now) -> Option<u64> {
        let (time, then) = self.known?;
        let after = |start: u64| (start + micros(now.elapsed)).saturating_sub(micros(then.elapsed));
        is_close(after(then.unix_micros), now.unix_micros).then(|| after(time))
    }

    /// What a worker tells the coordinators. Only a time that an epoch has just shown is passed on, so
    /// a worker whose clocks have jumped since its last epoch misleads nobody.
    pub fn news(&self, now: Now) -> Option<TimeNews> {
        self.read_within(MAX_SKEW, now).map(|time| TimeNews { time, is_shown: self.is_shown })
    }

    /// A coordinator takes the news in a heartbeat, and returns the time for its answer. `answers` are
    /// those on the same connection.
    ///
    /// It takes a time that was only carried just if it has none. Otherwise the time would go round between workers
    /// and coordinators, and one fast clock could add to it in every turn.
    pub fn answer(
        &mut self,
        news: Option<TimeNews>,
        answers: &mut LastSends,
        now: Now,
    ) -> Option<u64> {
        if let Some(TimeNews { time, is_shown }) = news.filter(|_| answers.is_reply_fresh(now))
            && (is_shown || self.read(now).is_none())
        {
            self.learn(time, now);
        }
        answers.note(now);
        self.read(now)
    }

    /// A worker takes the time in one coordinator's answer, unless that has come late. It keeps what the
    /// coordinator said before a restart, since it may be the last process to know.
    pub fn take_answer(&mut self, time: Option<u64>, asked: Now, now: Now) {
        if let Some(time) = time.filter(|_| is_recent(Some(asked), now)) {
            self.known = Some((time, now));
        }
    }

    /// The time on which most carriers agree, of this worker and the coordinators that answer it. Old
    /// answers count only if there is nothing else, so that a dead coordinator cannot dissent for ever.
    pub(crate) fn with(&self, coordinators: &[Self], now: Now) -> Option<u64> {
        let theirs = coordinators.iter().map(|it| it.read_within(WORD_LIFETIME, now));
        let mut times = Vec::from_iter(theirs.chain([self.read(now)]).flatten());
        if times.is_empty() {
            times.extend(coordinators.iter().filter_map(|it| it.read(now)));
        }
        agreed(&times, times.len())
    }

    fn read_within(&self, max_age: Duration, now: Now) -> Option<u64> {
        let (_, then) = self.known?;
        self.read(now).filter(|_| now.elapsed.saturating_sub(then.elapsed) <= max_age)
    }
}

/// When a process sent its last two messages to peers that keep in step with it: a worker its steps, or
/// a coordinator its answers to one worker. That bounds the age of what those peers say of the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct LastSends {
    last: Option<Now>,
    earlier: Option<Now>,
}

impl LastSends {
    pub(crate) fn note(&mut self, now: Now) {
        self.earlier = self.last.replace(now);
    }

    /// Whether the message that has just arrived is fresh. It was written after the earlier send.
    pub(crate) fn is_reply_fresh(&self, now: Now) -> bool {
        is_recent(self.earlier, now)
    }

    /// Whether the peers may have written their next messages long ago.
    pub(crate) fn is_late(&self, now: Now) -> bool {
        !is_recent(self.last, now)
    }
}

fn is_recent(then: Option<Now>, now: Now) -> bool {
    // The monotonic clock stands still while a machine is suspended.
    then.is_some_and(|then| {
        let by_wall = now.unix_micros.saturating_sub(then.unix_micros);
        micros(now.elapsed - then.elapsed).max(by_wall) <= TOLERANCE
    })
}
