//! One file of consecutive records, named after the first one's offset.
//!
//! Its header is an empty frame whose offset is the confirmed end. That is what tells a torn write
//! from damage to the last acknowledged record, which otherwise look the same. The header is
//! rewritten after each sync and rides on the next one, so a power cut can leave it one group
//! behind, but never ahead. It fits in a sector, which disks write whole.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use super::folder::{damage, sync_parent};
use super::frame;
use crate::Offset;
use crate::feed::BATCH_BYTES;

pub(super) struct Segment {
    pub(super) file: Arc<File>,
    pub(super) base: Offset,
    /// Where in the file each record starts, and where the last one ends.
    positions: Vec<u64>,
}

impl Segment {
    pub(super) fn path(folder: &Path, base: Offset) -> PathBuf {
        folder.join(format!("{base:020}.segment"))
    }

    /// The bases of the segments in `folder`, in order.
    pub(super) fn list(folder: &Path) -> io::Result<Vec<Offset>> {
        let mut bases = Vec::new();
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name();
            let base = name.to_str().and_then(|name| name.strip_suffix(".segment"));
            bases.extend(base.and_then(|base| base.parse::<Offset>().ok()));
        }
        bases.sort_unstable();
        Ok(bases)
    }

    pub(super) fn create(folder: &Path, base: Offset) -> io::Result<Segment> {
        let path = Segment::path(folder, base);
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        confirm(&file, base)?;
        file.sync_all()?;
        sync_parent(&path)?;
        Ok(Segment { file: Arc::new(file), base, positions: vec![frame::HEADER_BYTES as u64] })
    }

    /// Checks every record, cuts off a torn tail, and confirms the rest.
    pub(super) fn recover(folder: &Path, base: Offset) -> io::Result<Segment> {
        let path = Segment::path(folder, base);
        let file = Arc::new(File::options().read(true).write(true).open(&path)?);
        let mut rest = Bytes::from(fs::read(&path)?);
        let header = frame::decode(&mut rest).ok_or_else(|| damage(&path, "its header is bad"))?;
        let mut segment = Segment { file, base, positions: vec![frame::HEADER_BYTES as u64] };
        while let Some(record) = frame::decode(&mut rest).filter(|r| r.offset == segment.end()) {
            segment.push(record.bytes.len());
        }
        if segment.end() < header.offset {
            let what = format!("acknowledged record {} is bad or missing", segment.end());
            return Err(damage(&path, what));
        }
        if segment.file.metadata()?.len() > segment.size() {
            tracing::warn!(path = %path.display(), at = segment.end(), "cutting off a torn write");
            segment.file.set_len(segment.size())?;
        }
        // A killed server may have left whole records that are only in the page cache.
        segment.file.sync_data()?;
        confirm(&segment.file, segment.end())?;
        Ok(segment)
    }

    pub(super) fn end(&self) -> Offset {
        self.base + self.positions.len() as u64 - 1
    }

    pub(super) fn size(&self) -> u64 {
        self.positions[self.positions.len() - 1]
    }

    /// Accounts for one more record in the file.
    pub(super) fn push(&mut self, record_bytes: usize) {
        self.positions.push(self.size() + (frame::HEADER_BYTES + record_bytes) as u64);
    }

    /// The place in the file of a batch of records that starts at `from`, and the offset after it.
    pub(super) fn batch(&self, from: Offset) -> (Range<u64>, Offset) {
        let positions = &self.positions[(from - self.base) as usize..];
        let limit = positions[0] + BATCH_BYTES as u64;
        let count = positions.partition_point(|&start| start < limit).min(positions.len() - 1);
        (positions[0]..positions[count], from + count as u64)
    }
}

/// Notes in a segment's header that every record before `end` is synced.
pub(super) fn confirm(file: &File, end: Offset) -> io::Result<()> {
    let mut header = Vec::with_capacity(frame::HEADER_BYTES);
    frame::encode(end, &[], &mut header);
    file.write_all_at(&header, 0)
}
