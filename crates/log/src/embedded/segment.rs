//! One file of consecutive records, named after the offset of the first.
//!
//! Its header is an empty frame whose offset is the confirmed end. Without it, a torn write and a
//! corrupt last acknowledged record would look the same. The header is rewritten after each sync
//! and becomes durable with the next sync, so after a power cut it can be one group behind, but
//! never ahead. It fits in a sector, which disks write atomically.
//!
//! A file that is [used again](super::replica) has old bytes after its records. Each write to it ends with zeros,
//! which are no frame.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;

use super::folder::{damage, read_failure, sync_parent, uncache};
use super::frame;
use super::log_path::LogPath;
use crate::attachment::bare_copy;
use crate::tuning::TUNING;
use crate::{LogError, Offset};

const UNFINISHED_COPY: &str = "copy";
const END_MARK: [u8; frame::HEADER_BYTES] = [0; _];
/// To write part of a page that is not cached, the kernel would first read it.
const PAGE_BYTES: u64 = 4096;

/// What a recovery does about acknowledged records of which the file has nothing, or only zeros.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Gaps {
    Refused,
    /// They keep their offsets, and reading one is an error. The other records are served.
    /// The records before this offset count as acknowledged, even if a header has gone back.
    Kept(Offset),
}

pub(super) struct Segment {
    pub(super) file: Arc<File>,
    pub(super) base: Offset,
    /// Up to where the file may have bytes of its earlier use.
    old_length: u64,
    /// Where in the file each record starts, and where the last one ends.
    positions: Vec<u64>,
    /// The offsets of lost records, in order.
    pub(super) gaps: Vec<Range<Offset>>,
    /// The records that have an attachment, without it.
    pub(super) bare: BTreeMap<Offset, Bytes>,
}

impl Segment {
    pub(super) fn path(folder: &LogPath, base: Offset) -> LogPath {
        folder.child(&format!("{base:020}.segment"))
    }

    /// The base offsets of the segments in `folder`, in order.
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

    /// Whether the file has more than a header. One that a failed roll has left never has.
    pub(super) fn has_records(folder: &LogPath, base: Offset) -> io::Result<bool> {
        Ok(fs::metadata(Segment::path(folder, base))?.len() > frame::HEADER_BYTES as u64)
    }

    pub(super) fn create(folder: &LogPath, base: Offset) -> io::Result<Segment> {
        let path = Segment::path(folder, base);
        let file =
            File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
        confirm(&file, &path, base)?;
        file.sync_all()?;
        sync_parent(&path)?;
        Ok(Segment::empty(Arc::new(file), base))
    }

    /// Like [`create`](Self::create), in the file of the segment `spare`, whose records are all trimmed.
    pub(super) fn reuse(folder: &LogPath, spare: Offset, base: Offset) -> io::Result<Segment> {
        assert!(spare < base, "its old records would pass for new ones");
        let (old, path) = (Segment::path(folder, spare), Segment::path(folder, base));
        let file = Arc::new(File::options().read(true).write(true).open(&old)?);
        let segment = Segment { old_length: file.metadata()?.len(), ..Segment::empty(file, base) };
        segment.file.write_all_at(&segment.with_end_mark(Vec::new()), segment.size())?;
        confirm(&segment.file, &path, base)?;
        segment.file.sync_data()?;
        fs::rename(old, &path)?;
        sync_parent(&path)?;
        Ok(segment)
    }

    /// Whether the file is as [`reuse`](Self::reuse) leaves it.
    pub(super) fn is_reused_and_empty(folder: &LogPath, base: Offset) -> io::Result<bool> {
        let (path, mut start) = (Segment::path(folder, base), Vec::new());
        File::open(&path)?.take(2 * frame::HEADER_BYTES as u64).read_to_end(&mut start)?;
        Ok(start == [header(&path, base), END_MARK.into()].concat())
    }

    fn empty(file: Arc<File>, base: Offset) -> Segment {
        let positions = vec![frame::HEADER_BYTES as u64];
        Segment { file, base, old_length: 0, positions, gaps: Vec::new(), bare: BTreeMap::new() }
    }

    /// What to write for these next frames, so that no old bytes follow them at once.
    pub(super) fn with_end_mark(&self, mut frames: Vec<u8>) -> Vec<u8> {
        let end = self.size() + frames.len() as u64;
        let marked =
            (end + END_MARK.len() as u64).next_multiple_of(PAGE_BYTES).min(self.old_length);
        frames.resize((marked.max(end) - self.size()) as usize, 0);
        frames
    }

    /// Checks every record, truncates a torn tail, and confirms the rest.
    pub(super) fn recover(folder: &LogPath, base: Offset, gaps: Gaps) -> io::Result<Segment> {
        let path = Segment::path(folder, base);
        let file = Arc::new(File::options().read(true).write(true).open(&path)?);
        let mut contents = fs::read(&path)?;
        path.toggle_binding(&mut contents);
        let contents = Bytes::from(contents);
        let header = frame::decode(&mut contents.clone())
            .filter(|it| it.bytes.is_empty() && it.offset >= base);
        let header = header
            .ok_or_else(|| damage(&path, "its header is bad, or is that of another file or log"))?;
        let mut segment = Segment::empty(file, base);
        let acknowledged = match gaps {
            Gaps::Refused => header.offset,
            Gaps::Kept(end) => header.offset.max(end),
        };
        loop {
            let rest = contents.slice(segment.size() as usize..);
            if let Some(record) =
                frame::decode(&mut rest.clone()).filter(|r| r.offset == segment.end())
            {
                segment.push(&record.bytes);
            } else if gaps != Gaps::Refused
                && let Some((bytes, end)) = find_gap(&rest, segment.end()..acknowledged)
            {
                segment.push_gap(bytes, end);
            } else {
                break;
            }
        }
        if segment.end() < acknowledged {
            let what = format!("acknowledged record {} is bad or missing", segment.end());
            return Err(damage(&path, what));
        }
        // Only bytes that were checked above may be cut.
        if segment.file.metadata()?.len() != contents.len() as u64 {
            return Err(io::Error::other(format!("{} changed while it was read", path.display())));
        }
        if let gaps @ [_, ..] = &segment.gaps[..] {
            tracing::error!(path = %path.display(), ?gaps, "acknowledged events are lost; serving the others");
        }
        if contents.len() as u64 > segment.size() {
            if !contents[segment.size() as usize..].starts_with(&END_MARK) {
                tracing::warn!(path = %path.display(), at = segment.end(), "truncating a torn write");
            }
            segment.file.set_len(segment.size())?;
        }
        // A killed server may have left whole records that are only in the page cache. If it died in
        // a sync that failed, their pages count as clean, and only writing them again saves them.
        let unconfirmed = segment.positions[(header.offset - base) as usize];
        let tail = &contents[unconfirmed as usize..segment.size() as usize];
        segment.file.write_all_at(tail, unconfirmed)?;
        segment.file.sync_data()?;
        confirm(&segment.file, &path, segment.end())?;
        if acknowledged > header.offset {
            // After a power cut, a record behind an unconfirmed gap would pass for a torn write.
            segment.file.sync_data()?;
        }
        Ok(segment)
    }

    /// Reads the records, up to a bad one, and changes nothing. Returns the offset after them,
    /// and their bytes.
    pub(super) fn verify(folder: &LogPath, base: Offset) -> io::Result<(Offset, usize)> {
        let path = Segment::path(folder, base);
        uncache(&path);
        let mut contents = fs::read(&path)?;
        path.toggle_binding(&mut contents);
        let (length, mut rest) = (contents.len(), Bytes::from(contents));
        let has_header = frame::decode(&mut rest).is_some();
        let is_next =
            |&offset: &Offset| frame::decode(&mut rest).is_some_and(|it| it.offset == offset);
        let count = if has_header { (base..).take_while(is_next).count() } else { 0 };
        Ok((base + count as u64, length - rest.len()))
    }

    /// Checks the header on the disk. The next reads of the records come from there too.
    pub(super) fn verify_header(folder: &LogPath, base: Offset) -> io::Result<()> {
        let (path, mut header) = (Segment::path(folder, base), vec![0; frame::HEADER_BYTES]);
        uncache(&path);
        let read = File::open(&path).and_then(|file| file.read_exact_at(&mut header, 0));
        read.map_err(|error| read_failure(&path, error))?;
        path.toggle_binding(&mut header);
        frame::decode(&mut header.into())
            .map(drop)
            .ok_or_else(|| damage(&path, "its header is bad"))
    }

    /// Makes a segment of its records from `first` on, if it has any. A restart prefers that one.
    pub(super) fn copy_from(&self, folder: &LogPath, first: Offset) -> io::Result<Option<Segment>> {
        if first == self.end() {
            return Ok(None);
        }
        let start = self.positions[(first - self.base) as usize];
        let mut frames = vec![0; (self.size() - start) as usize];
        self.file.read_exact_at(&mut frames, start)?;
        let (unfinished, path) = (folder.join(UNFINISHED_COPY), Segment::path(folder, first));
        let file = File::create(&unfinished)?;
        file.write_all_at(&frames, frame::HEADER_BYTES as u64)
            .and_then(|()| confirm(&file, &path, self.end()))
            .and_then(|()| file.sync_all())
            .and_then(|()| fs::rename(unfinished, &path))
            .or_else(|error| remove_unfinished_copy(folder).and(Err(error)))?;
        sync_parent(&path)?;
        let gaps = if self.gaps.is_empty() { Gaps::Refused } else { Gaps::Kept(self.end()) };
        Segment::recover(folder, first, gaps).map(Some)
    }

    pub(super) fn end(&self) -> Offset {
        self.base + self.positions.len() as u64 - 1
    }

    pub(super) fn size(&self) -> u64 {
        self.positions[self.positions.len() - 1]
    }

    /// Forgets the records from `end` on. They stay in the file.
    pub(super) fn forget_from(&mut self, end: Offset) {
        self.positions.truncate((end - self.base) as usize + 1);
        self.bare.split_off(&end);
    }

    /// Accounts for one more record in the file.
    pub(super) fn push(&mut self, record: &[u8]) {
        self.bare.extend(bare_copy(record).map(|bare| (self.end(), bare)));
        self.positions.push(self.size() + (frame::HEADER_BYTES + record.len()) as u64);
    }

    /// Accounts for lost records up to `end`, in whose place the file has `bytes` zeros.
    fn push_gap(&mut self, bytes: usize, end: Offset) {
        self.gaps.push(self.end()..end);
        self.positions.resize((end - self.base) as usize + 1, self.size() + bytes as u64);
    }

    /// The byte range of a batch of records from the start of `wanted`, and the offset after it.
    pub(super) fn batch(&self, wanted: Range<Offset>) -> Result<(Range<u64>, Offset), LogError> {
        let from = wanted.start;
        let end = match self.gaps.iter().find(|gap| from < gap.end) {
            Some(gap) if gap.contains(&from) => {
                let (first, last) = (gap.start, gap.end - 1);
                return Err(LogError::Corrupt(format!(
                    "events {first} to {last} of a topic are lost; to read past them, run `accept-loss`"
                )));
            }
            gap => wanted.end.min(gap.map_or(self.end(), |gap| gap.start)),
        };
        let positions = &self.positions[(from - self.base) as usize..=(end - self.base) as usize];
        let limit = positions[0] + TUNING.read_batch_bytes as u64;
        let count = positions.partition_point(|&start| start < limit).min(positions.len() - 1);
        Ok((positions[0]..positions[count], from + count as u64))
    }
}

/// Whether `rest` begins with a gap in place of the first of the `acknowledged` records. Returns the gap's
/// bytes, and the offset after it.
fn find_gap(rest: &Bytes, acknowledged: Range<Offset>) -> Option<(usize, Offset)> {
    let is_end = |&(_, end): &(usize, Offset)| acknowledged.start < end && end <= acknowledged.end;
    let Some(zeros) = rest.iter().position(|&byte| byte != 0) else {
        return Some((rest.len(), acknowledged.end)).filter(is_end);
    };
    // The next frame may itself begin with zeros.
    (zeros.saturating_sub(frame::HEADER_BYTES)..=zeros)
        .filter_map(|at| Some((at, frame::decode(&mut rest.slice(at..))?.offset)))
        .find(is_end)
}

/// A copy that failed takes space, and may hold records that have been trimmed since.
pub(super) fn remove_unfinished_copy(folder: &Path) -> io::Result<()> {
    match fs::remove_file(folder.join(UNFINISHED_COPY)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}

/// Notes in a segment's header that every record before `end` is synced.
pub(super) fn confirm(file: &File, path: &LogPath, end: Offset) -> io::Result<()> {
    file.write_all_at(&header(path, end), 0)
}

fn header(path: &LogPath, end: Offset) -> Vec<u8> {
    let mut header = Vec::with_capacity(frame::HEADER_BYTES);
    frame::encode(end, &[], &mut header);
    path.toggle_binding(&mut header);
    header
}
