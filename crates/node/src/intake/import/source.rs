//! The file that is imported.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use csv::ByteRecord;
use epochwright_client::Problem;
use serde_json::Value;

use crate::intake::table::Table;
use crate::intake::{Draft, Mapping};

/// A line's number, and its cells. A line of NDJSON is one cell.
pub(super) type Row = (u64, ByteRecord);

/// A private copy of the file. It is read several times, and must have the same rows each time.
pub(super) struct Source {
    copy: Arc<File>,
    is_ndjson: bool,
    mapping: Mapping,
}

/// Reads the copy from a place of its own.
pub(super) struct Cursor(Arc<File>, u64);

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|count| self.1 += *count as u64)
    }
}

impl Source {
    pub(super) fn open(path: &Path, mapping: Mapping) -> anyhow::Result<Self> {
        let mut file = File::open(path)?;
        let failed = || format!("cannot copy it to {}", std::env::temp_dir().display());
        let mut copy = tempfile::tempfile().with_context(failed)?;
        std::io::copy(&mut file, &mut copy).with_context(failed)?;
        let extension = path.extension().unwrap_or_default().to_ascii_lowercase();
        let is_ndjson = ["ndjson", "jsonl", "json"].iter().any(|it| extension == *it);
        Ok(Self { copy: Arc::new(copy), is_ndjson, mapping })
    }

    pub(super) fn rows(&self) -> anyhow::Result<Rows<'_>> {
        let open = || BufReader::with_capacity(1 << 16, Cursor(self.copy.clone(), 0));
        let (mut file, mapping) = (open(), &self.mapping);
        if self.is_ndjson {
            if file.fill_buf()?.starts_with("\u{feff}".as_bytes()) {
                file.consume(3);
            }
            let start = file.fill_buf()?.trim_ascii_start();
            ensure!(!start.iter().take(4).any(|it| *it == 0), "it is not UTF-8 text");
            ensure!(!start.starts_with(b"["), "it is a JSON array; write one object on each line");
            return Ok(Rows::Ndjson { file, line: 0, mapping });
        }
        ensure!(mapping.function.is_some(), "a CSV file needs --entity and --function");
        let parameters = mapping.parameters.clone().context("the function has no description")?;
        Ok(Rows::Csv(Box::new(Table::open([file, open()], mapping, parameters)?), mapping))
    }
}

pub(super) enum Rows<'a> {
    Csv(Box<Table>, &'a Mapping),
    Ndjson { file: BufReader<Cursor>, line: u64, mapping: &'a Mapping },
}

impl Rows<'_> {
    pub(super) fn next(&mut self) -> anyhow::Result<Option<(Row, Result<Draft, Problem>)>> {
        match self {
            Self::Csv(table, mapping) => Ok(table.next_row()?.map(|row| {
                let draft = table.draft(&row, mapping);
                ((row.line, row.cells), draft)
            })),
            Self::Ndjson { file, line, mapping } => loop {
                let mut text = Vec::new();
                if file.read_until(b'\n', &mut text)? == 0 {
                    return Ok(None);
                }
                *line += 1;
                if let text @ [_, ..] = text.trim_ascii() {
                    let row = (*line, ByteRecord::from(vec![text]));
                    return Ok(Some((row, mapping.read_json(text, None))));
                }
            },
        }
    }

    /// A malformed row gives only its own ID, if that can be read.
    pub(super) fn next_draft_or_id(
        &mut self,
    ) -> anyhow::Result<Option<Result<Draft, Option<String>>>> {
        let member = match self {
            Self::Csv(table, mapping) => {
                let Some(row) = table.next_row()? else { return Ok(None) };
                return Ok(Some(
                    table.draft(&row, mapping).map_err(|_| table.own_id(&row, mapping)),
                ));
            }
            Self::Ndjson { mapping: Mapping { function: None, .. }, .. } => Some("id".to_owned()),
            Self::Ndjson { mapping, .. } => mapping.id.clone(),
        };
        let id_in = |line: &[u8]| match serde_json::from_slice::<Value>(line).ok()?.get(member?)? {
            Value::String(text) => Some(text.clone()),
            other => other.as_number().map(ToString::to_string),
        };
        Ok(self.next()?.map(|((_, line), draft)| draft.map_err(|_| id_in(line.as_slice()))))
    }

    /// Passes over malformed rows.
    pub(super) fn next_draft(&mut self) -> anyhow::Result<Option<Draft>> {
        while let Some((_, draft)) = self.next()? {
            if let Ok(draft) = draft {
                return Ok(Some(draft));
            }
        }
        Ok(None)
    }
}
