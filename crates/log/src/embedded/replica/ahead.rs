//! Sends outputs to the followers while their cut still waits for its last part.
//!
//! This only shortens messages. Both ends of a connection hold the same outputs, the cut's entry then names
//! those instead of repeating them, and the follower restores it before Raft sees it. A new connection holds none.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use super::command::{Command, Entry, Types};
use crate::{LogError, MAX_RECORD_BYTES};

/// A follower that is further behind gets whole entries.
const RECENT_CUTS: usize = 8;
const MAX_OUTPUTS: usize = 1024;

/// What a leader sends to a follower on the connection for appends.
#[derive(Serialize, Deserialize)]
pub(super) enum Message {
    Ahead(Vec<(u64, Bytes)>),
    Entries(AppendEntriesRequest<Types>, Vec<Ending>),
}

/// The outputs that were cut off the end of an entry's only record.
#[derive(Serialize, Deserialize)]
pub(super) struct Ending {
    /// Its place in the request.
    entry: usize,
    outputs: Vec<Output>,
    /// That of the whole record.
    checksum: u64,
}

#[derive(Serialize, Deserialize)]
enum Output {
    Held(u64),
    Here(Bytes),
}

/// Outputs by number. Those whose cuts never come give way to later ones.
#[derive(Default)]
pub(super) struct Held {
    outputs: BTreeMap<u64, Bytes>,
    bytes: usize,
    next: u64,
}

/// What the leader knows of cuts, for all its connections to followers.
#[derive(Default)]
pub(super) struct Ahead {
    waiting: watch::Sender<Held>,
    cuts: parking_lot::Mutex<VecDeque<Cut>>,
}

struct Cut {
    record: Bytes,
    /// Its last bytes, each with its number if it has waited.
    outputs: Vec<(Option<u64>, Bytes)>,
}

fn is_same(one: &Bytes, other: &Bytes) -> bool {
    std::ptr::eq(&one[..], &other[..])
}

fn only_record(entry: &mut Entry) -> Option<&mut Bytes> {
    let EntryPayload::Normal(Command::Append(_, records)) = &mut entry.payload else { return None };
    if let [record] = &mut records[..] { Some(record) } else { None }
}

impl Ahead {
    /// Takes the outputs of a part that has not completed its cut.
    pub(super) fn expect(&self, outputs: &[Bytes]) {
        self.waiting
            .send_modify(|waiting| waiting.add((waiting.next..).zip(outputs.iter().cloned())));
    }

    /// Takes a cut that is about to be appended, and the outputs with which its record ends.
    pub(super) fn complete(&self, record: &Bytes, outputs: &[Bytes]) {
        let mut cut = Cut { record: record.clone(), outputs: Vec::new() };
        self.waiting.send_if_modified(|waiting| {
            for output in outputs {
                let number =
                    waiting.outputs.iter().find(|it| is_same(it.1, output)).map(|it| *it.0);
                cut.outputs.push((
                    number,
                    number.and_then(|it| waiting.take(it)).unwrap_or(output.clone()),
                ));
            }
            false
        });
        if cut.outputs.iter().any(|(number, _)| number.is_some()) {
            let mut cuts = self.cuts.lock();
            cuts.truncate(RECENT_CUTS - 1);
            cuts.push_front(cut);
        }
    }

    /// Waits for outputs that a connection has not carried yet. It must carry the result.
    pub(super) async fn news_for(&self, held: &mut Held) -> Message {
        let mut waiting = self.waiting.subscribe();
        let waiting = waiting.wait_for(|it| it.outputs.range(held.next..).next().is_some()).await;
        let waiting = waiting.expect("this is the sender");
        let news =
            Vec::from_iter(waiting.outputs.range(held.next..).map(|(at, it)| (*at, it.clone())));
        held.add(news.clone());
        Message::Ahead(news)
    }

    /// Leaves out what a connection holds. It must carry the result.
    pub(super) fn shorten(
        &self,
        mut request: AppendEntriesRequest<Types>,
        held: &mut Held,
    ) -> Message {
        let (cuts, mut endings) = (self.cuts.lock(), Vec::new());
        for (entry, record) in request.entries.iter_mut().map(only_record).enumerate() {
            let Some(record) = record else { continue };
            let Some(cut) = cuts.iter().find(|cut| is_same(&cut.record, record)) else { continue };
            let outputs = cut.outputs.iter().map(|(number, bytes)| {
                let number = number.filter(|it| held.take(*it).is_some());
                number.map_or_else(|| Output::Here(bytes.clone()), Output::Held)
            });
            endings.push(Ending { entry, outputs: outputs.collect(), checksum: xxh3_64(record) });
            record.truncate(record.len() - cut.outputs.iter().map(|it| it.1.len()).sum::<usize>());
        }
        Message::Entries(request, endings)
    }
}

impl Held {
    fn add(&mut self, outputs: impl IntoIterator<Item = (u64, Bytes)>) {
        for (number, output) in outputs {
            (self.next, self.bytes) = (number.saturating_add(1), self.bytes + output.len());
            self.outputs.insert(number, output);
        }
        while (self.bytes > MAX_RECORD_BYTES || self.outputs.len() > MAX_OUTPUTS)
            && let Some((_, oldest)) = self.outputs.pop_first()
        {
            self.bytes -= oldest.len();
        }
    }

    fn take(&mut self, number: u64) -> Option<Bytes> {
        self.outputs.remove(&number).inspect(|output| self.bytes -= output.len())
    }

    /// The follower's side. Returns the request as the leader's Raft made it, if the message has one.
    pub(super) fn restore(
        &mut self,
        message: Message,
    ) -> Result<Option<AppendEntriesRequest<Types>>, LogError> {
        let (mut request, endings) = match message {
            Message::Entries(request, endings) => (request, endings),
            Message::Ahead(outputs) => {
                self.add(outputs);
                return Ok(None);
            }
        };
        for Ending { entry, outputs, checksum } in endings {
            let wrong = || LogError::unavailable("a cut differs from the leader's");
            let record = request.entries.get_mut(entry).and_then(only_record).ok_or_else(wrong)?;
            let mut pieces = vec![record.clone()];
            for output in outputs {
                pieces.push(match output {
                    Output::Held(number) => self.take(number).ok_or_else(wrong)?,
                    Output::Here(bytes) => bytes,
                });
            }
            *record = Some(pieces.concat())
                .filter(|it| xxh3_64(it) == checksum)
                .ok_or_else(wrong)?
                .into();
        }
        Ok(Some(request))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use openraft::entry::RaftEntry;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::command::{LogId, Vote};
    use super::*;
    use crate::embedded::service::Channel;
    use crate::{Stream, attach};

    fn request_of(record: &Bytes) -> AppendEntriesRequest<Types> {
        let (vote, control) = (Vote::new_committed(1, 0), Channel::Stream(Stream::Control));
        let cut = EntryPayload::Normal(Command::Append(control, vec![record.clone()]));
        let entries = vec![
            Entry::new_blank(LogId::new(vote.leader_id, 1)),
            Entry::new(LogId::new(vote.leader_id, 2), cut),
        ];
        AppendEntriesRequest { vote, prev_log_id: None, entries, leader_commit: None }
    }

    /// Returns the message's size, and the record that the follower makes of it.
    fn carry(message: &Message, follower: &mut Held) -> (usize, Result<Option<Bytes>, LogError>) {
        let bytes = postcard::to_stdvec(message).unwrap();
        let request = follower.restore(postcard::from_bytes(&bytes).unwrap());
        (bytes.len(), request.map(|it| only_record(&mut it?.entries[1]).cloned()))
    }

    #[test]
    fn a_cut_repeats_only_its_last_part_and_a_wrong_one_is_refused() {
        for is_damaged in [false, true] {
            let (ahead, mut leader, mut follower) = <(Ahead, Held, Held)>::default();
            let outputs = [1, 2, 3].map(|byte| Bytes::from(vec![byte; 10_000]));
            for early in [2, 0] {
                ahead.expect(&outputs[early..=early]);
                let (size, _) =
                    carry(&ahead.news_for(&mut leader).now_or_never().unwrap(), &mut follower);
                assert!(size < 11_000);
            }
            let record = attach("head".into(), &outputs);
            ahead.complete(&record, &outputs);
            assert!(
                ahead.news_for(&mut Held::default()).now_or_never().is_none(),
                "it is too late"
            );
            if is_damaged {
                follower.outputs.insert(0, outputs[0].clone());
            }
            let (size, restored) =
                carry(&ahead.shorten(request_of(&record), &mut leader), &mut follower);
            assert!(size < 11_000);
            assert_eq!(restored.ok(), (!is_damaged).then_some(Some(record)));
        }
    }

    /// Cuts are abandoned, connections break, and the follower lags, is sent a cut again, or is sent nothing ahead.
    #[test]
    fn a_follower_gets_each_cut_whole_and_holds_little() {
        let mut random = StdRng::seed_from_u64(1);
        let (ahead, mut leader, mut follower) = <(Ahead, Held, Held)>::default();
        let (mut outputs, mut unsent, mut restored) = (Vec::new(), VecDeque::new(), 0);
        for _ in 0..3000 {
            match random.random_range(0..100) {
                0..40 => {
                    let bytes = if random.random_ratio(1, 10) { 2 << 20 } else { 100 };
                    let (output, at) = (
                        Bytes::from(vec![random.random(); bytes]),
                        random.random_range(0..=outputs.len()),
                    );
                    ahead.expect(std::slice::from_ref(&output));
                    outputs.insert(at, output);
                }
                40..65 => {
                    let news = ahead.news_for(&mut leader).now_or_never();
                    assert!(news.is_none_or(|it| carry(&it, &mut follower).1 == Ok(None)));
                }
                65..77 => {
                    outputs.push("the last part".into());
                    unsent.push_back(attach("head".into(), &outputs));
                    ahead.complete(&unsent[unsent.len() - 1], &std::mem::take(&mut outputs));
                }
                77..94 => {
                    let Some(record) = unsent.front() else { continue };
                    let message = ahead.shorten(request_of(record), &mut leader);
                    assert!(carry(&message, &mut follower).1 == Ok(Some(record.clone())));
                    restored += unsent.pop_front_if(|_| random.random_ratio(9, 10)).iter().count();
                }
                94..99 => outputs.clear(),
                _ => (leader, follower) = Default::default(),
            }
            assert!(follower.outputs.values().map(Bytes::len).sum::<usize>() <= MAX_RECORD_BYTES);
        }
        assert!(restored > 200);
    }
}
