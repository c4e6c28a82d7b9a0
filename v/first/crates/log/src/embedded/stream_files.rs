//! One stream on disk: its segments, and an `extent` file that says which of them must exist.

use std::collections::VecDeque;
use std::fs;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::folder::{self, damage};
use super::frame;
use super::segment::{self, Segment};
use crate::{LogError, Offset};

const SEGMENT_BYTES: u64 = 32 << 20;

#[derive(Serialize, Deserialize)]
struct Extent {
    first: Offset,
    /// Without this, the loss of the newest file would look like a shorter stream.
    newest_segment: Offset,
}

/// The confirmed records of a stream: all that readers may see.
pub(super) struct Confirmed {
    first: Offset,
    /// Never empty.
    segments: VecDeque<Segment>,
}

impl Confirmed {
    pub(super) fn bounds(&self) -> Range<Offset> {
        self.first..self.newest().end()
    }

    fn newest(&self) -> &Segment {
        &self.segments[self.segments.len() - 1]
    }

    /// Prepares a blocking read of frames that starts at `from`, which is before the end. The read
    /// also returns the offset after them.
    pub(super) fn plan_read(
        &self,
        from: Offset,
    ) -> Result<impl FnOnce() -> io::Result<(Bytes, Offset)> + use<>, LogError> {
        if from < self.first {
            return Err(LogError::Trimmed { wanted: from, first: self.first });
        }
        let segment = &self.segments[self.segments.partition_point(|s| s.end() <= from)];
        let (file, (place, next)) = (segment.file.clone(), segment.batch(from));
        Ok(move || {
            let mut frames = vec![0; (place.end - place.start) as usize];
            file.read_exact_at(&mut frames, place.start)?;
            Ok((frames.into(), next))
        })
    }
}

/// The writing side of a stream. Its methods block.
pub(super) struct StreamFiles {
    folder: PathBuf,
    confirmed: watch::Sender<Confirmed>,
    /// A failed write may have left bytes after the last confirmed record.
    has_debris: bool,
}

impl StreamFiles {
    /// Creates an empty stream in `folder`, unless one is there.
    pub(super) fn create(folder: &Path) -> io::Result<()> {
        fs::create_dir_all(folder)?;
        let extent = folder.join("extent");
        if extent.try_exists()? {
            return Ok(());
        }
        for base in Segment::list(folder)? {
            if fs::metadata(Segment::path(folder, base))?.len() > frame::HEADER_BYTES as u64 {
                return Err(damage(folder, "it has records but no extent"));
            }
        }
        Segment::create(folder, 0)?;
        folder::save(&extent, &Extent { first: 0, newest_segment: 0 })
    }

    pub(super) fn recover(folder: PathBuf) -> io::Result<StreamFiles> {
        let Extent { first, newest_segment } = folder::load(&folder.join("extent"))?;
        let bases = Segment::list(&folder)?;
        let oldest = bases.iter().copied().rfind(|&base| base <= first.min(newest_segment));
        let mut next = oldest.ok_or_else(|| damage(&folder, "its oldest segment is missing"))?;
        let mut segments = VecDeque::new();
        loop {
            if !bases.contains(&next) || segments.back().is_some_and(|s: &Segment| s.base == next) {
                return Err(damage(&folder, format!("the records from {next} on are missing")));
            }
            let segment = Segment::recover(&folder, next)?;
            let is_newest = next == newest_segment;
            next = segment.end();
            segments.push_back(segment);
            if is_newest {
                break;
            }
        }
        // The other files are left over from a trim or a roll that was interrupted.
        for base in bases.into_iter().filter(|&base| segments.iter().all(|s| s.base != base)) {
            let path = Segment::path(&folder, base);
            if base > newest_segment && fs::metadata(&path)?.len() > frame::HEADER_BYTES as u64 {
                return Err(damage(&folder, "its extent is older than its segments"));
            }
            fs::remove_file(path)?;
        }
        let confirmed = watch::Sender::new(Confirmed { first, segments });
        Ok(StreamFiles { folder, confirmed, has_debris: false })
    }

    pub(super) fn subscribe(&self) -> watch::Receiver<Confirmed> {
        self.confirmed.subscribe()
    }

    /// Appends `records` with one sync, and returns the first one's offset.
    pub(super) fn append(&mut self, records: &[Bytes]) -> io::Result<Offset> {
        self.clear_debris()?;
        if self.confirmed.borrow().newest().size() >= SEGMENT_BYTES {
            self.roll()?;
        }
        let (file, position, start) = {
            let confirmed = self.confirmed.borrow();
            let newest = confirmed.newest();
            (newest.file.clone(), newest.size(), newest.end())
        };
        let mut frames =
            Vec::with_capacity(records.iter().map(|r| frame::HEADER_BYTES + r.len()).sum());
        for (offset, record) in (start..).zip(records) {
            frame::encode(offset, record, &mut frames);
        }
        if let Err(error) = file.write_all_at(&frames, position).and_then(|()| file.sync_data()) {
            self.has_debris = true;
            return self.clear_debris().and(Err(error));
        }
        // The records are durable now, so they are kept even if the header cannot say so.
        let noted = segment::confirm(&file, start + records.len() as u64);
        self.confirmed.send_modify(|confirmed| {
            let newest = confirmed.segments.back_mut().expect("a stream has a segment");
            records.iter().for_each(|record| newest.push(record.len()));
        });
        noted.map(|()| start)
    }

    fn clear_debris(&mut self) -> io::Result<()> {
        if self.has_debris {
            let confirmed = self.confirmed.borrow();
            confirmed.newest().file.set_len(confirmed.newest().size())?;
            self.has_debris = false;
        }
        Ok(())
    }

    fn roll(&mut self) -> io::Result<()> {
        let Range { start: first, end } = self.confirmed.borrow().bounds();
        let segment = Segment::create(&self.folder, end)?;
        folder::save(&self.folder.join("extent"), &Extent { first, newest_segment: end })?;
        self.confirmed.send_modify(|confirmed| confirmed.segments.push_back(segment));
        Ok(())
    }

    /// Forgets the records before `first`, and returns the segments that are no longer needed.
    pub(super) fn trim(&mut self, first: Offset) -> io::Result<Vec<PathBuf>> {
        let bounds = self.confirmed.borrow().bounds();
        if first > bounds.end {
            let message = format!("cannot trim to {first}: the stream ends at {}", bounds.end);
            return Err(io::Error::other(message));
        }
        let mut retired = Vec::new();
        if first > bounds.start {
            let newest_segment = self.confirmed.borrow().newest().base;
            folder::save(&self.folder.join("extent"), &Extent { first, newest_segment })?;
            self.confirmed.send_modify(|Confirmed { first: visible, segments }| {
                *visible = first;
                let count = segments.partition_point(|s| s.end() <= first).min(segments.len() - 1);
                retired
                    .extend(segments.drain(..count).map(|s| Segment::path(&self.folder, s.base)));
            });
        }
        Ok(retired)
    }
}
