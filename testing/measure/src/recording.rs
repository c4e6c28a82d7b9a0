//! All that one run measured.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::Context;
use epochwright_cluster::Trace;
use serde::{Deserialize, Serialize};

use crate::counters::Counters;
use crate::limit::Latency;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Recording {
    /// The JSON that `larkspur bench` printed.
    pub(crate) bench: String,
    /// Each with the words for when and where it was measured.
    pub(crate) limits: Vec<(String, Latency)>,
    /// One for each worker.
    pub(crate) traces: Vec<Trace>,
    /// By host.
    pub(crate) machines: BTreeMap<String, Machine>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Machine {
    pub(crate) role: String,
    /// Oldest first.
    pub(crate) counters: Vec<Counters>,
}

impl Recording {
    pub(crate) fn write(&self, file: &Path) -> anyhow::Result<()> {
        let packed = zstd::encode_all(&postcard::to_stdvec(self)?[..], 3)?;
        std::fs::write(file, packed).with_context(|| format!("cannot write {}", file.display()))
    }

    pub(crate) fn read(file: &Path) -> anyhow::Result<Self> {
        let read =
            || anyhow::Ok(postcard::from_bytes(&zstd::decode_all(std::fs::File::open(file)?)?)?);
        read()
            .with_context(|| format!("cannot read {} as a recording of this build", file.display()))
    }
}
