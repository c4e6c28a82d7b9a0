//! How far a stopped node's replicas reach, read from Kafka's files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Buf;

/// The leader epoch of a replica that is new, or was trimmed up to its end.
pub(super) const NO_RECORDS: i32 = -1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LogEnd {
    /// Of the last record, or a later one in which this replica led.
    pub(super) leader_epoch: i32,
    pub(super) offset: i64,
}

impl LogEnd {
    /// Whether this replica holds every acknowledged record that `other` holds. Offsets alone
    /// cannot say so, because a deposed leader may keep a long, dead tail.
    pub(super) fn covers(self, other: LogEnd) -> bool {
        if self.leader_epoch == NO_RECORDS || other.leader_epoch == NO_RECORDS {
            return self.offset >= other.offset;
        }
        (self.leader_epoch, self.offset) >= (other.leader_epoch, other.offset)
    }
}

/// The end of each replica that holds a record, by its folder's name: `TOPIC-PARTITION`.
pub(super) struct Replicas(BTreeMap<String, Tail>);

struct Tail {
    end: LogEnd,
    /// Of the last record, since 1970.
    milliseconds: u64,
}

impl Replicas {
    pub(super) fn read(data: &Path) -> io::Result<Replicas> {
        let mut ends = BTreeMap::new();
        if data.try_exists()? {
            for entry in fs::read_dir(data)? {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    let name = entry.file_name().to_string_lossy().into_owned();
                    ends.extend(replica_end(&entry.path())?.map(|end| (name, end)));
                }
            }
        }
        Ok(Replicas(ends))
    }

    pub(super) fn end(&self, topic: &str, partition: i32) -> Option<LogEnd> {
        self.0.get(&format!("{topic}-{partition}")).map(|tail| tail.end)
    }

    /// The time on the newest record. The controllers write two a second, even when idle.
    pub(super) fn last_written(&self) -> SystemTime {
        let newest = self.0.values().map(|tail| tail.milliseconds).max();
        SystemTime::UNIX_EPOCH + Duration::from_millis(newest.unwrap_or(0))
    }
}

/// Each with its first offset, in order.
pub(super) fn segments(folder: &Path) -> io::Result<Vec<(i64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let base =
            path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log")?.parse().ok());
        segments.extend(base.map(|base: i64| (base, path)));
    }
    segments.sort();
    Ok(segments)
}

fn replica_end(folder: &Path) -> io::Result<Option<Tail>> {
    let segments = segments(folder)?;
    for (base, path) in segments.iter().rev() {
        if let Some(end) = segment_end(path, *base)? {
            return Ok(Some(end));
        }
    }
    // Everything was trimmed, but the empty segment's name still tells how much there was.
    let end = segments.last().map(|&(offset, _)| LogEnd { leader_epoch: NO_RECORDS, offset });
    Ok(end.map(|end| Tail { end, milliseconds: 0 }))
}

/// Walks the headers of a segment's record batches, up to a torn one.
fn segment_end(path: &Path, base: i64) -> io::Result<Option<Tail>> {
    /// Offset, length, leader epoch, magic, checksum, attributes, last offset delta, two times.
    const HEADER: usize = 8 + 4 + 4 + 1 + 4 + 2 + 4 + 8 + 8;
    /// The part of a batch that its length does not count.
    const PREFIX: i64 = 8 + 4;

    let mut left = fs::metadata(path)?.len() as i64;
    let mut file = BufReader::new(File::open(path)?);
    let mut tail: Option<Tail> = None;
    while left >= HEADER as i64 {
        let mut header = [0; HEADER];
        file.read_exact(&mut header)?;
        let mut header = &header[..];
        let (first, size) = (header.get_i64(), PREFIX + i64::from(header.get_i32()));
        let expected = tail.as_ref().map_or(base, |tail| tail.end.offset);
        if first < expected || !(HEADER as i64..=left).contains(&size) {
            break;
        }
        let leader_epoch = header.get_i32();
        header.advance(1 + 4 + 2);
        let end = LogEnd { leader_epoch, offset: first + i64::from(header.get_i32()) + 1 };
        header.advance(8);
        tail = Some(Tail { end, milliseconds: header.get_i64().try_into().unwrap_or(0) });
        file.seek_relative(size - HEADER as i64)?;
        left -= size;
    }
    Ok(tail)
}

#[cfg(test)]
mod tests {
    use bytes::BufMut;

    use super::*;

    fn batch(first: i64, records: i32, leader_epoch: i32) -> Vec<u8> {
        let mut batch = Vec::new();
        batch.put_i64(first);
        batch.put_i32(88);
        batch.put_i32(leader_epoch);
        batch.put_slice(&[2, 0, 0, 0, 0, 0, 0]);
        batch.put_i32(records - 1);
        batch.put_i64(0);
        batch.put_i64(first * 1000);
        batch.resize(100, 0xff);
        batch
    }

    #[test]
    fn a_replica_ends_with_its_last_whole_batch() {
        let data = tempfile::tempdir().unwrap();
        let folder = data.path().join("input-3");
        fs::create_dir(&folder).unwrap();
        let whole = [batch(40, 2, 1), batch(42, 5, 4)].concat();
        for tail in [&[][..], &batch(47, 1, 4)[..99], &[0; 200]] {
            fs::write(folder.join("00000000000000000040.log"), [&whole, tail].concat()).unwrap();
            fs::write(folder.join("00000000000000000047.log"), []).unwrap();
            let replicas = Replicas::read(data.path()).unwrap();
            assert_eq!(replicas.end("input", 3), Some(LogEnd { leader_epoch: 4, offset: 47 }));
            assert_eq!(replicas.last_written(), SystemTime::UNIX_EPOCH + Duration::from_secs(42));
        }
    }
}
