//! Which of a topic's records are old enough to go.
//!
//! Records carry no time. So the server notes now and then where the topic ends, and trims it to a
//! note once that is as old as the retention. An event is never dropped early, and at most two
//! intervals late.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Offset;

/// How often to note and to trim: every ten minutes for the default of a day.
pub(super) fn interval(retention: Duration) -> Duration {
    (retention / 144).max(Duration::from_millis(100))
}

/// Times since 1970, each with an offset that the topic had reached by then. Oldest first.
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
