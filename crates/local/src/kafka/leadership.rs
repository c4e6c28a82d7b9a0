//! What the controllers' log says of the last epoch in which each partition had a leader, and of
//! whose disks vote.
//!
//! The starts of three kinds of record are read by hand. Check them when changing Kafka's version.

use std::collections::BTreeMap;

use anyhow::ensure;
use bytes::{Buf, Bytes};
use kafka_protocol::messages::VotersRecord;
use kafka_protocol::protocol::Decodable;
use kafka_protocol::records::{Record, RecordBatchDecoder};

use super::log::{batches, snapshot_end};

const TOPIC: u32 = 2;
const PARTITION: u32 = 3;
const PARTITION_CHANGE: u32 = 5;

/// The key of the control record that lists the voters.
const VOTERS: [u8; 4] = [0, 0, 0, 6];

/// The tag of a change's new leader, which is negative for none.
const LEADER: u32 = 1;

#[derive(Default)]
pub(super) struct Leadership {
    /// Each node's directory ID.
    pub(super) voters: BTreeMap<usize, u128>,
    topics: BTreeMap<u128, String>,
    /// By topic and index.
    partitions: BTreeMap<(u128, i32), Epochs>,
    /// Records before this offset are counted already.
    next: i64,
}

struct Epochs {
    current: i32,
    last_led: i32,
}

impl Leadership {
    /// Takes in a file of the controllers' log. They must come in order, snapshots first.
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

    /// By the name of the partition's folder.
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

    fn apply(&mut self, record: Record) -> anyhow::Result<()> {
        let value = &mut record.value.unwrap_or_default();
        if !record.control {
            self.apply_metadata(value)?;
        } else if record.key.is_some_and(|key| *key == VOTERS) {
            let voters = VotersRecord::decode(value, 0)?.voters.into_iter();
            let voters = voters.map(|it| (it.voter_id.0 as usize, it.voter_directory_id.as_u128()));
            self.voters = voters.collect();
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
                (0..4).try_for_each(|_| array(record, 4).map(drop))?;
                let (leader, current) = (record.try_get_i32()?, record.try_get_i32()?);
                let last_led = if leader < 0 { current - 1 } else { current };
                self.partitions.insert((topic, index), Epochs { current, last_led });
            }
            PARTITION_CHANGE => {
                let (index, topic) = (record.try_get_i32()?, record.try_get_u128()?);
                for _ in 0..varint(record)? {
                    let (tag, size) = (varint(record)?, varint(record)?);
                    let mut field = take(record, size as usize)?;
                    if let (LEADER, Some(epochs)) = (tag, self.partitions.get_mut(&(topic, index)))
                    {
                        epochs.current += 1;
                        if field.try_get_i32()? >= 0 {
                            epochs.last_led = epochs.current;
                        }
                    }
                }
            }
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

fn take(record: &mut Bytes, size: usize) -> anyhow::Result<Bytes> {
    ensure!(size <= record.len(), "a record of the controllers' log is too short");
    Ok(record.split_to(size))
}
