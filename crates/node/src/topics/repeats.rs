//! Finds the events that failed appends have stored after all.
//!
//! The cluster notices an older copy of a topic by its having grown too little. Repeats that nobody has
//! counted would make up for what that copy lacks.

use std::collections::HashMap;
use std::ops::Range;

use epochwright_cluster::TopicRecord;
use epochwright_engine::Epoch;
use epochwright_log::{LogError, Message, Offset, Topics};

use super::scan::{Stored, scan};

/// The partition and the epoch of each surplus copy of the `messages`. They were first sent when the
/// topic had reached the start of `sent`, and were stored before its end.
pub(crate) async fn find(
    topics: &dyn Topics,
    name: &str,
    messages: &[Message],
    sent: Range<&[Offset]>,
) -> Result<Vec<(usize, Epoch)>, LogError> {
    if sent.start.is_empty() {
        return Ok(Vec::new());
    }
    let (mut due, mut counts) = (HashMap::<&[u8], u64>::new(), vec![0; sent.end.len()]);
    for message in messages {
        *due.entry(&message.value).or_default() += 1;
        counts[message.group as usize % sent.end.len()] += 1;
    }
    // If repeats have filled a gap, the last of them are just before that start.
    let earliest = |(reached, count): (&Offset, u64)| reached.saturating_sub(count);
    let mut from = Vec::from_iter(sent.start.iter().zip(counts).map(earliest));
    from.extend(&sent.end[from.len()..]);
    let (bounds, mut repeats) = (topics.bounds(name).await?, Vec::new());
    let count = |it: Stored| match due.get_mut(it.bytes) {
        Some(0) => repeats.push((it.partition, it.epoch)),
        Some(left) => *left -= 1,
        None => {}
    };
    scan(topics, name, &TopicRecord::default(), &bounds, &from[..]..sent.end, count).await?;
    Ok(repeats)
}
