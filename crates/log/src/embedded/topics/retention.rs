//! Which of a topic's records are old enough to go.
//!
//! Records carry no time. So the server notes now and then where the topic ends, and trims it to a
//! note once that is as old as the retention. An event is never dropped early, and at most two
//! intervals late.
//!
//! The wall clock is never asked, since one jump would delete every event. Ages are measured in the
//! time for which the log has run, so the time while it is stopped does not count.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::Offset;
use crate::embedded::folder;
use crate::embedded::log_path::LogPath;

/// How often to note and to trim: every ten minutes for the default of a day.
pub(super) fn interval(retention: Duration) -> Duration {
    (retention / 144).max(Duration::from_millis(100))
}

/// The time for which the log has run, in all its starts. It may fall behind, but never runs ahead.
#[derive(Clone)]
pub(super) struct RunningTime {
    file: LogPath,
    before: Duration,
    started: Instant,
}

impl RunningTime {
    /// Without its file it starts again, and topics only keep their events for longer.
    pub(super) fn load(file: LogPath) -> Self {
        Self { before: folder::load(&file).unwrap_or_default(), started: Instant::now(), file }
    }

    pub(super) fn now(&self) -> Duration {
        self.before + self.started.elapsed()
    }

    pub(super) fn save(&self) -> io::Result<()> {
        folder::save(&self.file, &self.now())
    }
}

/// [Running times](RunningTime), each with an offset that the topic had reached by then. Oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Ages(VecDeque<(Duration, Offset)>);

impl Ages {
    /// Notes the topic's end. Returns the first offset to keep, if that has moved.
    pub(super) fn advance(
        &mut self,
        now: Duration,
        (first, end): (Offset, Offset),
        retention: Duration,
    ) -> Option<Offset> {
        self.0.retain(|(_, offset)| (first + 1..=end).contains(offset));
        // The running time has lost its last seconds, or these notes were made by the wall clock.
        self.0.iter_mut().for_each(|(time, _)| *time = now.min(*time));
        if self.0.back().map_or(first, |(_, offset)| *offset) < end {
            self.0.push_back((now, end));
        }
        let expired = self.0.iter().take_while(|(time, _)| now.saturating_sub(*time) >= retention);
        expired.last().map(|(_, offset)| *offset)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_go_once_they_are_known_to_be_old() {
        let mut ages = Ages::default();
        let mut at = |second, bounds| {
            ages.advance(Duration::from_secs(second), bounds, Duration::from_secs(10))
        };
        assert_eq!(at(100, (0, 0)), None);
        assert_eq!(at(101, (0, 5)), None);
        assert_eq!(at(110, (0, 8)), None);
        assert_eq!(at(111, (0, 8)), Some(5));
        assert_eq!(at(112, (0, 8)), Some(5), "a trim that failed is tried again");
        assert_eq!(at(50, (5, 8)), None, "a clock that went back drops nothing");
        assert_eq!(at(120, (5, 9)), Some(8));
    }
}
