//! Objects' names, which say who wrote them and when.

use std::fmt;

use epochwright_cluster::{Checkpoint, ViewNumber};
use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};

/// Counts one writer's compactions, from 0.
pub(crate) type JobNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ObjectName {
    pub view: ViewNumber,
    pub worker: WorkerIndex,
    pub origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Origin {
    Checkpoint { epoch: Epoch },
    Compaction { job: JobNumber, part: u32 },
}

impl ObjectName {
    /// The object that holds `worker`'s manifest.
    pub(crate) fn of(checkpoint: &Checkpoint, worker: WorkerIndex) -> Self {
        let origin = Origin::Checkpoint { epoch: checkpoint.epoch };
        Self { view: checkpoint.view.number, worker, origin }
    }

    /// Accepts only what `Display` writes, so that nobody else's object is taken for ours.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let (stem, _) = text.strip_prefix('v')?.split_once('.')?;
        let (view, rest) = stem.split_once("-w")?;
        let (worker, origin) = rest.split_once('-')?;
        let origin = match origin.strip_prefix('e') {
            Some(epoch) => Origin::Checkpoint { epoch: epoch.parse().ok()? },
            None => {
                let (job, part) = origin.strip_prefix('j')?.split_once('-')?;
                Origin::Compaction { job: job.parse().ok()?, part: part.parse().ok()? }
            }
        };
        let name = Self { view: view.parse().ok()?, worker: worker.parse().ok()?, origin };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for ObjectName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "v{:06}-w{:03}-", self.view, self.worker)?;
        match self.origin {
            Origin::Checkpoint { epoch } => write!(f, "e{epoch:012}.checkpoint"),
            Origin::Compaction { job, part } => write!(f, "j{job:08}-{part:04}.merged"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_own_names_parse() {
        for text in ["v000007-w002-e000000000812.checkpoint", "v000007-w002-j00000031-0004.merged"]
        {
            assert_eq!(ObjectName::parse(text).unwrap().to_string(), text);
        }
        for text in ["", "notes.txt", "v7-w2-e812.checkpoint", "v000007-w002-e000000000812.backup"]
        {
            assert_eq!(ObjectName::parse(text), None);
        }
    }
}
