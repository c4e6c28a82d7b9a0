//! A history in a file: a magic string, the blocks, an index, and the index's offset.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};

use super::blocks::{Block, Place};
use super::{Blocks, Heading, History, Position};

const MARK: &[u8] = b"epochwright history 3\n";

/// The heading, and each block's lowest position, offset and length.
type Index = (Heading, Vec<(Position, u64, usize)>);

impl History {
    pub(crate) fn save(&self, mut file: File) -> anyhow::Result<()> {
        file.write_all(MARK)?;
        let mut offset = MARK.len() as u64;
        let mut index: Index = (self.heading.clone(), Vec::new());
        for block in &self.blocks.blocks {
            let bytes = self.blocks.read(block)?;
            file.write_all(&bytes)?;
            index.1.push((block.lowest.clone(), offset, bytes.len()));
            offset += bytes.len() as u64;
        }
        file.write_all(&postcard::to_stdvec(&index)?)?;
        Ok(file.write_all(&offset.to_le_bytes())?)
    }

    /// Saves it in TMPDIR, since a failed check may never repeat. The verdict matters more than an
    /// error here.
    pub(crate) fn keep_as_evidence(&self) {
        let save = || {
            let mut name = tempfile::Builder::new();
            let (file, path) = name.prefix("bench-").suffix(".history").tempfile()?.keep()?;
            self.save(file).map(|()| path)
        };
        match save() {
            Ok(path) => eprintln!("The check failed. Its history is in {}", path.display()),
            Err(error) => eprintln!("The check failed, and its history was not saved: {error:#}"),
        }
    }

    pub(crate) fn open(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
        let (heading, index) = read_index(&file).with_context(|| {
            format!("{} is not a whole history written by `bench --history`", path.display())
        })?;
        let mut blocks = Blocks::new(0);
        blocks.file = Some(file);
        for (lowest, offset, length) in index {
            blocks.blocks.push(Block { lowest, place: Place::File { offset, length } });
        }
        Ok(Self { heading, blocks })
    }
}

fn read_index(file: &File) -> anyhow::Result<Index> {
    let read = |offset, length| {
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    };
    ensure!(read(0, MARK.len())? == MARK, "it has another format");
    let end = file.metadata()?.len() - 8;
    let start = u64::from_le_bytes(read(end, 8)?[..].try_into()?);
    let length = end.checked_sub(start).context("it is truncated")?;
    Ok(postcard::from_bytes(&read(start, length as usize)?)?)
}
