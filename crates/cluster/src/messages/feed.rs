//! How an owner's outputs reach its standbys.
//!
//! A standby [subscribes](Subscription) to some of an owner's partitions, on a connection of its own. The
//! owner adds each output to its [`Feed`] as it starts to append it to the log, and never waits for a
//! subscriber. One that wants all of an output, as a teammate does, gets it as it was compressed for the log.
//!
//! An output is sent before its cut, and may never be accepted. So it names its view, in which its epoch
//! was run only once.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Malformed, PartitionId, Writes, append};
use serde::{Deserialize, Serialize};

use super::{append_checksum, checked};
use crate::ViewNumber;
use crate::control::output::{self, Seal};

/// For how long an owner keeps its outputs, for standbys that connect late or have been frozen. The
/// logs keep about as much.
const FEED_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// In ascending order.
    pub partitions: Vec<PartitionId>,
    /// The subscriber needs nothing up to this epoch.
    pub after: Epoch,
    /// The number of the next output to look at, among all that the owner's process has fed.
    pub next: u64,
}

/// What one worker wrote in one epoch.
#[derive(Clone, Debug)]
pub struct FedOutput {
    pub view: ViewNumber,
    pub epoch: Epoch,
    pub writes: Writes,
    pub(crate) compressed: (Bytes, Seal),
}

impl FedOutput {
    fn bytes(&self) -> usize {
        self.writes.bytes() + self.compressed.0.len()
    }
}

/// An output in a feed, with the place of each partition's part, so that no subscriber has to read the rest.
pub struct IndexedOutput {
    output: FedOutput,
    /// In ascending order.
    places: Vec<(PartitionId, Range<usize>)>,
}

impl IndexedOutput {
    fn new(output: FedOutput) -> Self {
        let first = output.writes.encoded().as_ptr().addr();
        let places = output.writes.by_partition().map(|(id, part)| {
            let start = part.as_ptr().addr() - first;
            (id, start..start + part.len())
        });
        let places = Vec::from_iter(places);
        assert!(places.is_sorted_by(|a, b| a.0 < b.0), "an output lists its partitions in order");
        Self { output, places }
    }

    fn part(&self, id: PartitionId) -> Option<&[u8]> {
        let at = self.places.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        Some(&self.output.writes.encoded()[self.places[at].1.clone()])
    }
}

/// An owner's latest outputs.
pub struct Feed {
    /// Each with the time when it was added.
    outputs: VecDeque<(Arc<IndexedOutput>, Duration)>,
    /// The number of the first of them.
    first: u64,
    bytes: usize,
    max_bytes: usize,
}

/// One subscriber's share of an output.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FedParts {
    pub view: ViewNumber,
    pub epoch: Epoch,
    /// For every partition of the subscription. A part is empty if the owner wrote nothing there.
    pub parts: Vec<(PartitionId, Bytes)>,
}

impl Feed {
    pub fn new(max_bytes: usize) -> Self {
        Self { outputs: VecDeque::new(), first: 0, bytes: 0, max_bytes }
    }

    pub fn push(&mut self, output: FedOutput, now: Duration) {
        self.bytes += output.bytes();
        self.expire(now);
        self.outputs.push_back((Arc::new(IndexedOutput::new(output)), now));
    }

    pub fn expire(&mut self, now: Duration) {
        while let Some((oldest, _)) = self
            .outputs
            .pop_front_if(|(_, added)| self.bytes > self.max_bytes || *added + FEED_TIME < now)
        {
            (self.first, self.bytes) = (self.first + 1, self.bytes - oldest.output.bytes());
        }
    }

    /// The subscriber's next output, if there is one. It skips those that have expired.
    pub fn next(&self, subscription: &mut Subscription) -> Option<Arc<IndexedOutput>> {
        subscription.next = subscription.next.max(self.first);
        loop {
            let (indexed, _) = self.outputs.get((subscription.next - self.first) as usize)?;
            subscription.next += 1;
            if indexed.output.epoch > subscription.after {
                return Some(Arc::clone(indexed));
            }
        }
    }
}

type Message<'a> = (u64, ViewNumber, Epoch, Written<'a>);

#[derive(Serialize, Deserialize)]
enum Written<'a> {
    Parts(#[serde(borrow)] Vec<(PartitionId, &'a serde_bytes::Bytes)>),
    Whole(&'a serde_bytes::Bytes, Seal),
}

impl Subscription {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any write")
    }

    pub fn decode(frame: &[u8]) -> Result<Self, Malformed> {
        postcard::from_bytes(frame).map_err(|_| Malformed("subscription"))
    }

    /// The owner's message for the output that [`Feed::next`] has just returned.
    pub fn message(&self, indexed: &IndexedOutput) -> Vec<u8> {
        let FedOutput { view, epoch, compressed: (whole, seal), .. } = &indexed.output;
        let wanted = self.partitions.iter().filter_map(|id| Some((*id, indexed.part(*id)?)));
        let wanted = Vec::from_iter(wanted.map(|(id, part)| (id, serde_bytes::Bytes::new(part))));
        let (bytes, written) = match wanted.len() == indexed.places.len() {
            true => (whole.len(), Written::Whole(serde_bytes::Bytes::new(whole), *seal)),
            false => (wanted.iter().map(|it| 16 + it.1.len()).sum(), Written::Parts(wanted)),
        };
        let message: Message = (self.next, *view, *epoch, written);
        let mut encoded = Vec::with_capacity(96 + bytes);
        append(&mut encoded, &message);
        append_checksum(&mut encoded);
        encoded
    }

    /// Reads such a message. If the subscription is then sent again, it resumes behind it.
    pub fn receive(&mut self, message: &Bytes) -> Result<FedParts, Malformed> {
        let decoded = checked(message).and_then(|body| postcard::from_bytes::<Message>(body).ok());
        let malformed = || Malformed("output for a standby");
        let (next, view, epoch, written) = decoded.ok_or_else(malformed)?;
        let written = match written {
            Written::Parts(parts) => {
                Vec::from_iter(parts.into_iter().map(|(id, part)| (id, message.slice_ref(part))))
            }
            Written::Whole(whole, seal) => {
                let writes = output::decompress(whole, seal).ok_or_else(malformed)?;
                let writes = Writes::decode(writes.into())?;
                let parts = writes.by_partition();
                parts.map(|(id, part)| (id, writes.encoded().slice_ref(part))).collect()
            }
        };
        let mut written = written.into_iter().peekable();
        let parts = self.partitions.iter().map(|id| {
            let part = written.next_if(|(other, _)| other == id);
            (*id, part.map_or_else(Bytes::new, |(_, part)| part))
        });
        self.next = next;
        Ok(FedParts { view, epoch, parts: parts.collect() })
    }
}

#[test]
fn a_subscriber_that_wants_all_of_an_output_gets_it_compressed() {
    let part = |id: u8| Bytes::from(vec![id; 1000]);
    let mut encoded =
        Vec::from_iter((0..=u8::MAX).find(|it| Writes::decode(vec![*it].into()).is_ok()));
    [3, 5].into_iter().for_each(|id| append(&mut encoded, &(PartitionId::from(id), part(id))));
    let (compressed, writes) =
        (output::compress(&encoded, 0), Writes::decode(encoded.into()).unwrap());
    let mut feed = Feed::new(1 << 20);
    feed.push(FedOutput { view: 1, epoch: 1, writes, compressed }, Duration::ZERO);
    let receive = |partitions: &[PartitionId]| {
        let mut asked = Subscription { partitions: partitions.into(), after: 0, next: 0 };
        let output = feed.next(&mut asked).unwrap();
        let message = Bytes::from(asked.message(&output));
        (message.len() < 100, asked.receive(&message).unwrap().parts)
    };
    assert_eq!(receive(&[3, 4, 5]), (true, vec![(3, part(3)), (4, Bytes::new()), (5, part(5))]));
    assert_eq!(receive(&[4, 5]), (false, vec![(4, Bytes::new()), (5, part(5))]));
}
