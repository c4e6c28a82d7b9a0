//! A reader's place in a topic. It holds all that is needed to go on, so any gateway takes it.
//!
//! A topic that is put back from an older copy gives the same offsets to other events. So each offset
//! comes with a mark of the record before it, which the log must still have there.

use std::io::Write;
use std::num::NonZeroU32;
use std::ops::Range;

use epochwright_cluster::{Loss, falls_short};
use epochwright_log::{Digest, Offset, digest};
use hyper::StatusCode;
use xxhash_rust::xxh3::xxh3_64;

use crate::outcome::Refusal;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    /// Says which topic, and then which log, the offsets are of.
    tag: String,
    /// Says which of the topics that have had this name. It is 0 if there was none yet.
    incarnation: u32,
    /// For each partition, the first offset that has not been read. Missing ones are zero.
    pub(super) next: Vec<Offset>,
    /// For each partition, the mark of the record before that offset, if it has been seen.
    pub(super) marks: Vec<Option<Mark>>,
}

/// A short hash of a record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Mark(NonZeroU32);

impl Mark {
    /// Stands for a dropped record whose digest the cluster never knew. If it knows a record there
    /// later, the whole log has gone back.
    pub(super) const UNSEEN: Self = Self(NonZeroU32::MAX);

    pub(super) fn of(record: &[u8]) -> Self {
        Self::from_digest(digest(record))
    }

    pub(super) fn from_digest(digest: Digest) -> Self {
        Self(NonZeroU32::new(digest).unwrap_or(NonZeroU32::MIN))
    }
}

/// Reads `OFFSET` or `OFFSET.MARK`.
fn parse_place(text: &str) -> Option<(Offset, Option<Mark>)> {
    let Some((offset, mark)) = text.split_once('.') else {
        return Some((text.parse().ok()?, None));
    };
    let mark = u32::from_str_radix(mark, 16).ok().filter(|_| mark.len() == MARK_DIGITS)?;
    Some((offset.parse().ok()?, Some(Mark(NonZeroU32::new(mark)?))))
}

const TOPIC_DIGITS: usize = 4;
const INCARNATION_DIGITS: usize = 8;
const MARK_DIGITS: usize = 8;

impl Cursor {
    pub(super) fn new(topic: &str, log: u64, next: Vec<Offset>) -> Self {
        let tag = format!("{:04x}{:08x}", xxh3_64(topic.as_bytes()) as u16, log as u32);
        Self { tag, incarnation: 0, marks: vec![None; next.len()], next }
    }

    pub(super) fn parse(text: &str, topic: &str, log: u64) -> Result<Self, Refusal> {
        let mut parts = text.split('-');
        let name = parts.next().unwrap_or_default();
        let bad = || Refusal::bad_request("`after` must be the cursor of an event of this topic");
        let (next, marks) = parts.map(parse_place).collect::<Option<_>>().ok_or_else(bad)?;
        let cursor = Self { marks, ..Self::new(topic, log, next) };
        let (tag, incarnation) = name.split_at_checked(cursor.tag.len()).ok_or_else(bad)?;
        if !tag.starts_with(&cursor.tag[..TOPIC_DIGITS]) {
            return Err(bad());
        } else if incarnation.is_empty() {
            return Err(expired(
                "this cursor is from a version whose cursors did not name the cluster",
            ));
        } else if incarnation.len() != INCARNATION_DIGITS {
            return Err(bad());
        } else if tag != cursor.tag {
            return Err(expired("this cursor is from another cluster's log"));
        }
        Ok(Self { incarnation: u32::from_str_radix(incarnation, 16).map_err(|_| bad())?, ..cursor })
    }

    /// Fails unless its offsets are those of the topic that has the name now, if one has. A cursor
    /// from before the first event is bound to that topic from here on.
    pub(super) fn bind(&mut self, incarnation: Option<u64>) -> Result<(), Refusal> {
        let Some(incarnation) = incarnation.map(|it| (it as u32).max(1)) else { return Ok(()) };
        if self.incarnation == 0 && self.next.iter().all(|offset| *offset == 0) {
            self.incarnation = incarnation;
        }
        if self.incarnation == incarnation { Ok(()) } else { Err(deleted()) }
    }

    /// Whether it was made before the topic's first event.
    pub(super) fn is_unbound(&self) -> bool {
        self.incarnation == 0
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.tag.as_bytes());
        write!(out, "{:0INCARNATION_DIGITS$x}", self.incarnation)
            .expect("a vector takes any write");
        for (partition, offset) in self.next.iter().enumerate() {
            out.push(b'-');
            out.extend_from_slice(itoa::Buffer::new().format(*offset).as_bytes());
            if let Some(Mark(mark)) = self.mark(partition) {
                write!(out, ".{mark:0MARK_DIGITS$x}").expect("a vector takes any write");
            }
        }
    }

    pub(super) fn text(&self) -> String {
        let mut text = Vec::new();
        self.write(&mut text);
        String::from_utf8(text).expect("a cursor is ASCII")
    }

    pub(super) fn mark(&self, partition: usize) -> Option<Mark> {
        self.marks.get(partition).copied().flatten()
    }

    /// For each partition, the offset of its marked record, if that is still kept.
    pub(super) fn marked(&self, bounds: &[Range<Offset>]) -> Vec<Option<Offset>> {
        let marked = |(partition, kept): (usize, &Range<Offset>)| {
            self.mark(partition)?;
            self.at(partition).checked_sub(1).filter(|offset| kept.contains(offset))
        };
        bounds.iter().enumerate().map(marked).collect()
    }

    /// Fails if the log has another record in the place of the marked one.
    pub(super) fn check_mark(&self, partition: usize, found: Option<Mark>) -> Result<(), Refusal> {
        match self.mark(partition).zip(found) {
            Some((marked, found)) if marked != found => {
                Err(expired("the topic was replaced by an older copy since this cursor was made"))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn at(&self, partition: usize) -> Offset {
        self.next.get(partition).copied().unwrap_or(0)
    }

    /// Fails if events after it are no longer kept.
    pub(super) fn check(&self, bounds: &[Range<Offset>]) -> Result<(), Refusal> {
        match bounds.iter().enumerate().any(|(partition, kept)| self.at(partition) < kept.start) {
            true => Err(expired("events after this cursor are no longer kept")),
            false => Ok(()),
        }
    }

    pub(super) fn is_beyond(&self, bounds: &[Range<Offset>]) -> bool {
        falls_short(bounds, &self.next)
    }

    /// How many events lie between it and these ends.
    pub(super) fn distance_to(&self, ends: &[Offset]) -> u64 {
        ends.iter().enumerate().map(|(partition, end)| end.saturating_sub(self.at(partition))).sum()
    }
}

pub(super) fn deleted() -> Refusal {
    expired("the topic was deleted since this cursor was made")
}

pub(super) fn lost(topic: &str) -> Refusal {
    Refusal::new(StatusCode::GONE, "cursor_expired", Loss::advice(topic))
}

fn expired(cause: &str) -> Refusal {
    let message = format!("{cause}; read without `after` to start from the oldest kept event");
    Refusal::new(StatusCode::GONE, "cursor_expired", message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_taken_only_for_its_own_topic_and_log() {
        let (cursor, mut text) = (Cursor::new("tickets", 7, vec![3, 0, u64::MAX]), Vec::new());
        cursor.write(&mut text);
        let text = String::from_utf8(text).unwrap();
        let status = |text: &str, topic, log| Cursor::parse(text, topic, log).unwrap_err().status;
        assert_eq!(Cursor::parse(&text, "tickets", 7), Ok(cursor));
        assert_eq!(status(&text, "lapses", 7), StatusCode::BAD_REQUEST);
        assert_eq!(status(&text, "tickets", 8), StatusCode::GONE);
        for bad in ["", "é", &text[1..], &format!("{text}-"), &format!("{text}0")] {
            assert_eq!(status(bad, "tickets", 7), StatusCode::BAD_REQUEST, "{bad}");
        }
    }

    #[test]
    fn a_cursor_of_the_first_format_is_refused_by_name() {
        let text = format!("{}-3", Cursor::new("tickets", 7, vec![]).tag);
        let refusal = Cursor::parse(&text, "tickets", 7).unwrap_err();
        assert!(refusal.status == StatusCode::GONE && refusal.message.contains("a version"));
    }

    #[test]
    fn it_expires_when_any_partition_has_lost_an_event_after_it() {
        let cursor = Cursor::new("tickets", 7, vec![3, 5]);
        assert!(cursor.check(&[3..9, 0..5, 0..2]).is_ok());
        assert!(cursor.check(&[3..9, 6..6]).is_err());
        assert!(cursor.check(&[3..9, 5..5, 1..2]).is_err());
        assert_eq!(cursor.distance_to(&[9, 5, 2]), 8);
        assert!(cursor.is_beyond(&[0..9, 0..4]) && cursor.is_beyond(&[]));
    }
}
