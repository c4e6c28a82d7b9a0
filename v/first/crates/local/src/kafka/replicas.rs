//! How far a stopped node's replicas reach, read from Kafka's files.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use bytes::Buf;

/// Of two replicas, the one with the greater end holds every acknowledged record that the other
/// holds. Offsets alone cannot say so, because a deposed leader may keep a long, dead tail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LogEnd {
    pub(super) leader_epoch: i32,
    pub(super) offset: i64,
}

/// The end of each replica that holds a record, by its folder's name: `TOPIC-PARTITION`.
pub(super) struct Replicas(BTreeMap<String, LogEnd>);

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
        self.0.get(&format!("{topic}-{partition}")).copied()
    }

    /// How many records the node has ever stored.
    pub(super) fn progress(&self) -> i64 {
        self.0.values().map(|end| end.offset).sum()
    }
}

fn replica_end(folder: &Path) -> io::Result<Option<LogEnd>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        let base =
            path.file_name().and_then(|name| name.to_str()?.strip_suffix(".log")?.parse().ok());
        segments.extend(base.map(|base: i64| (base, path)));
    }
    segments.sort();
    for (base, path) in segments.iter().rev() {
        if let Some(end) = segment_end(path, *base)? {
            return Ok(Some(end));
        }
    }
    // Everything was trimmed, but the empty segment's name still tells how much there was.
    Ok(segments.last().map(|&(offset, _)| LogEnd { leader_epoch: -1, offset }))
}

/// Walks the headers of a segment's record batches, up to a torn one.
fn segment_end(path: &Path, base: i64) -> io::Result<Option<LogEnd>> {
    /// Offset, length, leader epoch, magic, checksum, attributes, last offset delta.
    const HEADER: usize = 8 + 4 + 4 + 1 + 4 + 2 + 4;
    /// The part of a batch that its length does not count.
    const PREFIX: i64 = 8 + 4;

    let mut left = fs::metadata(path)?.len() as i64;
    let mut file = BufReader::new(File::open(path)?);
    let mut end: Option<LogEnd> = None;
    while left >= HEADER as i64 {
        let mut header = [0; HEADER];
        file.read_exact(&mut header)?;
        let mut header = &header[..];
        let (first, size) = (header.get_i64(), PREFIX + i64::from(header.get_i32()));
        if first < end.map_or(base, |end| end.offset) || !(HEADER as i64..=left).contains(&size) {
            break;
        }
        let leader_epoch = header.get_i32();
        header.advance(1 + 4 + 2);
        end = Some(LogEnd { leader_epoch, offset: first + i64::from(header.get_i32()) + 1 });
        file.seek_relative(size - HEADER as i64)?;
        left -= size;
    }
    Ok(end)
}
