//! Writes each call with its final reply, for a checker that knows the application's rules.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::Context;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::send::Answer;
use crate::template::Line;

#[derive(Serialize)]
struct Entry<'a> {
    #[serde(flatten)]
    call: &'a Line,
    position: &'a [i64],
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<&'a RawValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    abort: Option<&'a str>,
}

pub(crate) struct HistoryFile(BufWriter<File>);

impl HistoryFile {
    pub(crate) fn create(path: &Path) -> anyhow::Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()));
        Ok(Self(BufWriter::new(file?)))
    }

    /// A call without a final reply is left out. The run fails anyway.
    pub(crate) fn add(&mut self, call: &Line, answer: &Answer) -> anyhow::Result<()> {
        if let Answer::Final { position, abort, result, .. } = answer {
            let (result, abort) = (result.as_deref().map(serde_json::from_str), abort.as_deref());
            let entry = Entry { call, position, result: result.transpose()?, abort };
            serde_json::to_writer(&mut self.0, &entry)?;
            writeln!(self.0)?;
        }
        Ok(())
    }

    pub(crate) fn finish(mut self) -> std::io::Result<()> {
        self.0.flush()
    }
}
