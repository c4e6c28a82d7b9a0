//! Reads from the controllers' log the last epoch in which each partition had a leader, which
//! topics are deleted, and which disks are voters.
//!
//! A leader that is the only replica in sync does not count, because Kafka lets it acknowledge
//! nothing. A dead node can be elected in that way, just before it is fenced.
//!
//! The beginnings of four kinds of record are parsed by hand. Check them when changing Kafka's
//! version.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::ensure;
use bytes::{Buf, Bytes};
use kafka_protocol::messages::VotersRecord;
use kafka_protocol::protocol::Decodable;
use kafka_protocol::records::{Record, RecordBatchDecoder};

use super::log::{CONTROLLERS, Log, batches, snapshot_end};

const TOPIC: u32 = 2;
const PARTITION: u32 = 3;
const PARTITION_CHANGE: u32 = 5;
const REMOVE_TOPIC: u32 = 9;

/// The key of the control record that lists the voters.
const VOTERS: [u8; 4] = [0, 0, 0, 6];

/// The tags of a change's in-sync replicas, and of its new leader, which is negative if there is
/// none.
const IN_SYNC: u32 = 0;
const LEADER: u32 = 1;

#[derive(Default)]
pub(super) struct Leadership {
    /// Each node's directory ID.
    pub(super) voters: BTreeMap<usize, u128>,
    /// Each node's address for the other controllers.
    pub(super) addresses: BTreeMap<usize, String>,
    topics: BTreeMap<u128, String>,
    deleted: BTreeSet<u128>,
    /// The partitions, by topic and index.
    partitions: BTreeMap<(u128, i32), Epochs>,
    /// Records before this offset are counted already.
    next: i64,
}

struct Epochs {
    current: i32,
    has_leader: bool,
    in_sync: usize,
    last_led: i32,
}

impl Epochs {
    fn change(&mut self, record: &mut Bytes) -> anyhow::Result<()> {
        for _ in 0..varint(record)? {
            let (tag, size) = (varint(record)?, varint(record)?);
            let mut field = take(record, size as usize)?;
            match tag {
                IN_SYNC => self.in_sync = replicas(&mut field)?,
                LEADER => {
                    (self.current, self.has_leader) = (self.current + 1, field.try_get_i32()? >= 0)
                }
                _ => {}
            }
        }
        if self.has_leader && self.in_sync > 1 {
            self.last_led = self.current;
        }
        Ok(())
    }
}

impl Leadership {
    /// Reads the controllers' log in `data`.
    pub(super) fn read(data: &Path) -> anyhow::Result<Leadership> {
        let mut leadership = Leadership::default();
        Log::read(&data.join(CONTROLLERS), 0, |file, bytes| leadership.learn(file, bytes))?;
        Ok(leadership)
    }

    /// Reads a file of the controllers' log. Files must be given in order, snapshots first.
    pub(super) fn learn(&mut self, file: &str, bytes: &[u8]) -> anyhow::Result<()> {
        let snapshot = snapshot_end(file).map(|(_, offset)| offset);
        if snapshot.is_none() && !file.ends_with(".log") {
            return Ok(());
        }
        for batch in batches(bytes) {
            for record in RecordBatchDecoder::decode(&mut { batch.bytes })?.records {
                if snapshot.is_some() || record.offset >= self.next {
                    self.next = snapshot.unwrap_or(record.offset + 1);
                    self.apply(record)?;
                }
            }
        }
        Ok(())
    }

    /// The last epoch with a leader, by the name of the partition's folder.
    pub(super) fn last_led(&self) -> BTreeMap<String, i32> {
        let mut found = BTreeMap::new();
        for ((topic, index), epochs) in &self.partitions {
            if let Some(topic) = self.topics.get(topic) {
                let last_led = found.entry(format!("{topic}-{index}")).or_default();
                *last_led = epochs.last_led.max(*last_led);
            }
        }
        found
    }

    /// Whether a topic that has not been deleted has a partition with this folder name.
    pub(super) fn has_partition(&self, name: &str) -> bool {
        self.topic_ids().contains_key(name)
    }

    /// The ID of each topic that has not been deleted, by the names of its partitions' folders.
    pub(super) fn topic_ids(&self) -> BTreeMap<String, u128> {
        self.folders().filter(|(_, id)| !self.deleted.contains(id)).collect()
    }

    /// Each partition's folder with its topic's ID, including those of deleted topics.
    pub(super) fn folders(&self) -> impl Iterator<Item = (String, u128)> {
        let folder =
            |&(id, index): &(u128, i32)| Some((format!("{}-{index}", self.topics.get(&id)?), id));
        self.partitions.keys().filter_map(folder)
    }

    fn apply(&mut self, record: Record) -> anyhow::Result<()> {
        let value = &mut record.value.unwrap_or_default();
        if !record.control {
            self.apply_metadata(value)?;
        } else if record.key.is_some_and(|key| *key == VOTERS) {
            self.voters.clear();
            for voter in VotersRecord::decode(value, 0)?.voters {
                let node = voter.voter_id.0 as usize;
                self.voters.insert(node, voter.voter_directory_id.as_u128());
                let address = voter.endpoints.first().map(|it| format!("{}:{}", it.host, it.port));
                self.addresses.extend(address.map(|address| (node, address)));
            }
        }
        Ok(())
    }

    fn apply_metadata(&mut self, record: &mut Bytes) -> anyhow::Result<()> {
        let (_frame, kind, _version) = (varint(record)?, varint(record)?, varint(record)?);
        match kind {
            TOPIC => {
                let name = String::from_utf8(array(record, 1)?.into())?;
                self.topics.insert(record.try_get_u128()?, name);
            }
            PARTITION => {
                let (index, topic) = (record.try_get_i32()?, record.try_get_u128()?);
                // The replicas: all, those in sync, those leaving and those joining.
                let (_, in_sync) = (replicas(record)?, replicas(record)?);
                let _ = (replicas(record)?, replicas(record)?);
                let (has_leader, current) = (record.try_get_i32()? >= 0, record.try_get_i32()?);
                // A snapshot does not say whether a leader has been alone all along.
                let last_led = if has_leader { current } else { current - 1 };
                self.partitions
                    .insert((topic, index), Epochs { current, has_leader, in_sync, last_led });
            }
            PARTITION_CHANGE => {
                let (index, topic) = (record.try_get_i32()?, record.try_get_u128()?);
                if let Some(epochs) = self.partitions.get_mut(&(topic, index)) {
                    epochs.change(record)?;
                }
            }
            REMOVE_TOPIC => _ = self.deleted.insert(record.try_get_u128()?),
            _ => {}
        }
        Ok(())
    }
}

fn varint(record: &mut Bytes) -> anyhow::Result<u32> {
    let byte = u32::from(record.try_get_u8()?);
    Ok(if byte < 0x80 { byte } else { byte & 0x7f | varint(record)? << 7 })
}

fn array(record: &mut Bytes, item_size: usize) -> anyhow::Result<Bytes> {
    let items = varint(record)?.saturating_sub(1) as usize;
    take(record, items * item_size)
}

fn replicas(record: &mut Bytes) -> anyhow::Result<usize> {
    Ok(array(record, 4)?.len() / 4)
}

fn take(record: &mut Bytes, size: usize) -> anyhow::Result<Bytes> {
    ensure!(size <= record.len(), "a record of the controllers' log is too short");
    Ok(record.split_to(size))
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::log::tests::batch;
    use super::*;

    /// The records that create a topic with one partition.
    pub(crate) fn created(name: &str, id: u128) -> Vec<Vec<u8>> {
        let id = &id.to_be_bytes()[..];
        let topic = [&[1, TOPIC as u8, 0, name.len() as u8 + 1], name.as_bytes(), id];
        let partition = [&[1, PARTITION as u8, 0, 0, 0, 0, 0], id, &[1; 4], &[0; 8]];
        vec![topic.concat(), partition.concat()]
    }

    pub(crate) fn deleted(id: u128) -> Vec<Vec<u8>> {
        vec![[&[1, REMOVE_TOPIC as u8, 0][..], &id.to_be_bytes()].concat()]
    }

    /// A segment of the controllers' log with these short records.
    pub(crate) fn log_of(values: &[Vec<u8>]) -> Vec<u8> {
        let record = |value: &[u8]| {
            let size = value.len() as u8;
            [&[2 * (size + 6), 0, 0, 0, 1, 2 * size], value, &[0]].concat()
        };
        (0..).zip(values).flat_map(|(offset, value)| batch(offset, 1, &record(value))).collect()
    }

    /// Each change may name the replicas in sync, and a leader.
    fn last_led_after(changes: &[(Option<&[i32]>, Option<i32>)]) -> i32 {
        let mut epochs = Epochs { current: 0, has_leader: true, in_sync: 3, last_led: 0 };
        for (in_sync, leader) in changes {
            let mut record = vec![u8::from(in_sync.is_some()) + u8::from(leader.is_some())];
            if let Some(nodes) = in_sync {
                record.extend([IN_SYNC as u8, 1 + 4 * nodes.len() as u8, 1 + nodes.len() as u8]);
                record.extend(nodes.iter().flat_map(|node| node.to_be_bytes()));
            }
            if let Some(leader) = leader {
                record.extend([LEADER as u8, 4].into_iter().chain(leader.to_be_bytes()));
            }
            epochs.change(&mut record.into()).unwrap();
        }
        epochs.last_led
    }

    #[test]
    fn an_epoch_counts_once_its_leader_has_had_a_follower_in_sync() {
        let (with_follower, alone) = ((Some(&[1, 2][..]), Some(1)), (Some(&[2][..]), Some(2)));
        let (fenced, joined) = ((Some(&[][..]), Some(-1)), (Some(&[2, 0][..]), None));
        assert_eq!(last_led_after(&[with_follower, alone, fenced]), 1);
        assert_eq!(last_led_after(&[with_follower, alone, joined, fenced]), 2);
        assert_eq!(last_led_after(&[with_follower, (Some(&[1]), None), fenced]), 1);
        assert_eq!(last_led_after(&[with_follower, (None, Some(2))]), 2);
    }
}
