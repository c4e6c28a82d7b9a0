//! Keeps outputs off the leader's link. They are four fifths of what a busy log stores.
//!
//! A worker sends each follower a [copy](crate::embedded::copier) of what it sends the leader. The leader's message
//! then has the copy's name in place of its bytes. The follower restores the entry, and compares its checksum with the
//! leader's, before Raft sees it. So Raft, the disks and the rule of commitment know nothing of copies.
//!
//! A follower that cannot restore an entry closes the connection. The next one names no entry that exists by then.
//! journal/outputs-to-followers.md has the measurements.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use epochwright_assembly::Span;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use xxhash_rust::xxh3::xxh3_64;

use super::command::{Command, Entry};
use crate::LogError;
use crate::embedded::copier::Copy;
use crate::embedded::wire::Incoming;
use crate::tuning::TUNING;

/// What the leader knows of the copies of an entry's only record.
#[derive(Clone)]
pub(super) struct Copies {
    /// In order, and apart.
    spans: Vec<Span>,
    checksum: u64,
    since: Instant,
}

/// What a message leaves out of one entry.
#[derive(Serialize, Deserialize)]
pub(super) struct Omission {
    /// Its place in the message.
    entry: usize,
    /// Each copy's name, after the number of bytes that come between the last copy and it.
    copies: Vec<(usize, u128)>,
    /// That of the whole record.
    checksum: u64,
}

/// The copies that wait for their entries, oldest first. Those whose entries never come give way.
#[derive(Default)]
pub(in crate::embedded) struct Held(watch::Sender<Waiting>);

#[derive(Default)]
struct Waiting {
    copies: VecDeque<(Copy, Instant)>,
    bytes: usize,
}

impl Copies {
    pub(super) fn of(record: &[u8], spans: Vec<Span>) -> Option<Box<Copies>> {
        let since = Instant::now();
        (!spans.is_empty()).then(|| Box::new(Copies { spans, checksum: xxh3_64(record), since }))
    }
}

fn only_record(entry: &mut Entry) -> Option<(&mut Bytes, &mut Option<Box<Copies>>)> {
    let EntryPayload::Normal(Command::Append(_, records, copies)) = &mut entry.payload else {
        return None;
    };
    if let [record] = &mut records[..] { Some((record, copies)) } else { None }
}

/// Takes out of `entries` what was copied to `follower`, except from those that were made before `from`.
pub(super) fn shorten(entries: &mut [Entry], follower: usize, from: Instant) -> Vec<Omission> {
    let omit = |(entry, whole): (usize, &mut Entry)| {
        let (record, known) = only_record(whole)?;
        let Copies { spans, checksum, .. } = *known.take().filter(|it| it.since >= from)?;
        let (mut kept, mut copies, mut next) = (Vec::new(), Vec::new(), 0);
        for (Range { start, end }, copied) in spans {
            if copied.replicas & 1 << follower != 0 {
                kept.push(&record[next..start]);
                copies.push((start - std::mem::replace(&mut next, end), copied.name));
            }
        }
        kept.push(&record[next..]);
        *record = (!copies.is_empty()).then(|| kept.concat())?.into();
        Some(Omission { entry, copies, checksum })
    };
    entries.iter_mut().enumerate().filter_map(omit).collect()
}

fn weight((_, slices): &Copy) -> usize {
    slices.iter().map(Bytes::len).sum::<usize>() + TUNING.embedded.append_overhead_bytes
}

impl Held {
    pub(in crate::embedded) async fn take_in(&self, from: &mut Incoming) -> Result<(), LogError> {
        loop {
            self.add(from.receive().await?);
        }
    }

    fn add(&self, copy: Copy) {
        self.0.send_modify(|Waiting { copies, bytes }| {
            *bytes += weight(&copy);
            copies.push_back((copy, Instant::now()));
            while let Some((old, _)) = copies.pop_front_if(|(_, since)| {
                *bytes > TUNING.max_pending_bytes || since.elapsed() > TUNING.timeout
            }) {
                *bytes -= weight(&old);
            }
        });
    }

    async fn take(&self, name: u128) -> Vec<Bytes> {
        let (mut arrivals, mut found) = (self.0.subscribe(), None);
        loop {
            self.0.send_if_modified(|Waiting { copies, bytes }| {
                let place = copies.iter().rposition(|((other, _), _)| *other == name);
                found = place.and_then(|it| copies.remove(it)).map(|(copy, _)| copy);
                *bytes -= found.as_ref().map_or(0, weight);
                false
            });
            if let Some((_, slices)) = found {
                return slices;
            }
            arrivals.changed().await.expect("this is the sender");
        }
    }

    /// The reverse of [`shorten`]. After an error, the entries must be thrown away.
    pub(super) async fn restore(
        &self,
        entries: &mut [Entry],
        omissions: Vec<Omission>,
    ) -> Result<(), &'static str> {
        const DIFFERS: &str = "it differs from the leader's";
        let deadline = Instant::now() + TUNING.replica.copy_patience;
        for Omission { entry, copies, checksum } in omissions {
            let (record, _) = entries.get_mut(entry).and_then(only_record).ok_or(DIFFERS)?;
            let mut slices = Vec::new();
            for (between, name) in copies {
                slices.push(record.split_to(between.min(record.len())));
                slices.extend(timeout_at(deadline, self.take(name)).await.or(Err("it is late"))?);
            }
            slices.push(record.clone());
            *record = slices.concat().into();
            if xxh3_64(record) != checksum {
                return Err(DIFFERS);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use epochwright_assembly::Copied;
    use openraft::entry::RaftEntry;
    use tokio::time::sleep;

    use super::super::command::{LogId, Vote};
    use super::*;
    use crate::Stream;
    use crate::embedded::service::Channel;

    const RECORD: &[u8] = b"head, first, small, second, third";
    /// The second was sent only to replica 2.
    const SPANS: [(Range<usize>, u8); 3] = [(6..13, 0b110), (20..28, 0b100), (28..33, 0b110)];

    fn copy(name: u128) -> Copy {
        let (one, other) = RECORD[SPANS[name as usize].0.clone()].split_at(2);
        (name, vec![one.into(), other.into()])
    }

    /// The entries and their omissions, as they arrive.
    fn message(follower: usize, from: Instant) -> (Vec<Entry>, Vec<Omission>) {
        let id = |index| LogId::new(Vote::new(1, 0).leader_id, index);
        let spans = (0..).zip(SPANS).map(|(name, (at, replicas))| (at, Copied { name, replicas }));
        let (control, copies) =
            (Channel::Stream(Stream::Control), Copies::of(RECORD, spans.collect()));
        let cut = EntryPayload::Normal(Command::Append(control, vec![RECORD.into()], copies));
        let mut entries = vec![Entry::new_blank(id(1)), Entry::new(id(2), cut)];
        let omissions = shorten(&mut entries, follower, from);
        postcard::from_bytes(&postcard::to_stdvec(&(entries, omissions)).unwrap()).unwrap()
    }

    fn record(entries: &mut [Entry]) -> Bytes {
        only_record(&mut entries[1]).unwrap().0.clone()
    }

    #[tokio::test(start_paused = true)]
    async fn a_follower_is_sent_only_what_was_not_copied_to_it_and_waits_a_little_for_the_rest() {
        for (follower, from, sent) in [
            (0, Instant::now(), RECORD),
            (1, Instant::now(), b"head, small, second, "),
            (2, Instant::now(), b"head, small, "),
            (2, Instant::now() + TUNING.timeout, RECORD),
        ] {
            let (held, (mut entries, omissions)) = (Held::default(), message(follower, from));
            assert_eq!(record(&mut entries), sent);
            let arrive = async {
                for name in [2, 2, 0, 1] {
                    sleep(TUNING.replica.copy_patience / 5).await;
                    held.add(copy(name));
                }
            };
            tokio::join!(held.restore(&mut entries, omissions), arrive).0.unwrap();
            assert_eq!(record(&mut entries), RECORD);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_entry_is_restored_from_a_lost_or_wrong_copy() {
        for copies in [vec![copy(0)], vec![copy(0), (2, vec!["thirt".into()])]] {
            let (held, (mut entries, omissions)) = (Held::default(), message(1, Instant::now()));
            copies.into_iter().for_each(|it| held.add(it));
            held.restore(&mut entries, omissions).await.unwrap_err();
            assert_eq!(held.0.borrow().bytes, 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn copies_whose_entries_never_come_give_way() {
        let (held, output) = (Held::default(), Bytes::from(vec![0; 1 << 20]));
        (0..200).for_each(|name| held.add((name, vec![output.clone()])));
        assert_eq!(held.0.borrow().copies.len(), (TUNING.max_pending_bytes >> 20) - 1);
        sleep(2 * TUNING.timeout).await;
        held.add(copy(0));
        assert_eq!(held.0.borrow().bytes, weight(&copy(0)));
    }
}
