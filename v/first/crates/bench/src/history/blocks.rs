//! Packs records into sorted blocks, and keeps the blocks.

use std::borrow::Cow;
use std::fs::File;
use std::mem;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use anyhow::Context;

use super::{Position, Purpose, Record};

const RECORDS_PER_BLOCK: usize = 16_384;
/// Lots waiting to be packed. A full queue holds up the sender, which shows in the report as lag.
const QUEUED_LOTS: usize = 128;

pub(crate) struct Blocks {
    pub(super) blocks: Vec<Block>,
    pub(super) file: Option<File>,
    file_length: u64,
    memory_left: usize,
}

pub(super) struct Block {
    pub lowest: Position,
    pub place: Place,
}

pub(super) enum Place {
    Memory(Box<[u8]>),
    File { offset: u64, length: usize },
}

impl Blocks {
    pub(super) fn new(memory: usize) -> Self {
        Self { blocks: Vec::new(), file: None, file_length: 0, memory_left: memory }
    }

    fn pack(&mut self, records: &[Record], buffer: &mut Vec<u8>) -> anyhow::Result<()> {
        let mut sorted: Vec<_> = records.iter().map(|record| (record.position(), record)).collect();
        sorted.sort_unstable_by_key(|&(position, _)| position);
        buffer.clear();
        for (_, record) in &sorted {
            *buffer = postcard::to_extend(record, mem::take(buffer))?;
        }
        let place = self
            .keep(buffer)
            .context("cannot spill the history; set TMPDIR to a folder with room")?;
        self.blocks.push(Block { lowest: sorted[0].0.into(), place });
        Ok(())
    }

    fn keep(&mut self, bytes: &[u8]) -> std::io::Result<Place> {
        if let Some(left) = self.memory_left.checked_sub(bytes.len()) {
            self.memory_left = left;
            return Ok(Place::Memory(bytes.into()));
        }
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile()?),
        };
        let offset = self.file_length;
        file.write_all_at(bytes, offset)?;
        self.file_length += bytes.len() as u64;
        Ok(Place::File { offset, length: bytes.len() })
    }

    pub(super) fn read<'a>(&self, block: &'a Block) -> anyhow::Result<Cow<'a, [u8]>> {
        match block.place {
            Place::Memory(ref bytes) => Ok(Cow::Borrowed(bytes)),
            Place::File { offset, length } => {
                let mut bytes = vec![0; length];
                let file = self.file.as_ref().expect("a block in a file has a file");
                file.read_exact_at(&mut bytes, offset).context("cannot read the history")?;
                Ok(Cow::Owned(bytes))
            }
        }
    }
}

/// Runs `work`, and returns all that it wrote to the recorder and its clones.
pub(crate) fn record<T>(
    memory: usize,
    work: impl FnOnce(Recorder) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Blocks)> {
    let (packer, lots) = sync_channel::<Vec<Record>>(QUEUED_LOTS);
    thread::scope(|scope| {
        let packing = scope.spawn(move || {
            let (mut blocks, mut buffer) = (Blocks::new(memory), Vec::new());
            lots.iter().try_for_each(|lot| blocks.pack(&lot, &mut buffer))?;
            anyhow::Ok(blocks)
        });
        let outcome = work(Recorder::new(packer))?;
        Ok((outcome, packing.join().expect("packing does not panic")?))
    })
}

/// One thread's way into the history. Dropping it flushes it.
pub(crate) struct Recorder {
    packer: SyncSender<Vec<Record>>,
    recent: Vec<Record>,
    /// Records whose position may be far in the past. Kept apart, or every block would overlap.
    stragglers: Vec<Record>,
}

impl Recorder {
    fn new(packer: SyncSender<Vec<Record>>) -> Self {
        Self { packer, recent: Vec::new(), stragglers: Vec::new() }
    }

    pub(crate) fn write(&mut self, record: Record) {
        let straggles = record.purpose == Purpose::Echo || record.position().is_empty();
        let lot = if straggles { &mut self.stragglers } else { &mut self.recent };
        lot.push(record);
        if lot.len() == RECORDS_PER_BLOCK {
            // If the packer has failed, `record` returns its error.
            let _ = self.packer.send(mem::replace(lot, Vec::with_capacity(RECORDS_PER_BLOCK)));
        }
    }
}

impl Clone for Recorder {
    fn clone(&self) -> Self {
        Self::new(self.packer.clone())
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        for lot in [&mut self.recent, &mut self.stragglers] {
            if !lot.is_empty() {
                let _ = self.packer.send(mem::take(lot));
            }
        }
    }
}
