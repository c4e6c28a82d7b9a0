//! Object names, which identify the writer and the checkpoint or compaction.

use std::cmp::Ordering;
use std::fmt;

use epochwright_cluster::{Checkpoint, ViewNumber};
use epochwright_engine::{Epoch, WorkerIndex};
use serde::{Deserialize, Serialize};

/// Counts one writer's compactions, from 0.
pub(crate) type JobNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "StoredName", into = "StoredName")]
pub(crate) struct ObjectName {
    pub view: ViewNumber,
    pub worker: WorkerIndex,
    pub origin: Origin,
    pub salt: Salt,
}

/// Goes into the checksums of an object's segments, and differs from writer to writer. Another cluster,
/// or a copy of this one, gives its objects the same names, and those must not pass for ours.
///
/// Only manifests have it. It is 0 in a name from elsewhere, so comparisons ignore it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Salt(#[serde(with = "postcard::fixint::le")] pub u32);

impl Ord for Salt {
    fn cmp(&self, _: &Self) -> Ordering {
        Ordering::Equal
    }
}

impl PartialOrd for Salt {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Salt {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Salt {}

#[derive(Serialize, Deserialize)]
struct StoredName(ViewNumber, WorkerIndex, StoredOrigin);

/// Format 10 had only the first two variants.
#[derive(Serialize, Deserialize)]
enum StoredOrigin {
    Checkpoint(Epoch),
    Compaction(JobNumber, u32),
    Salted(Origin, Salt),
}

impl From<ObjectName> for StoredName {
    fn from(name: ObjectName) -> Self {
        Self(name.view, name.worker, StoredOrigin::Salted(name.origin, name.salt))
    }
}

impl From<StoredName> for ObjectName {
    fn from(StoredName(view, worker, origin): StoredName) -> Self {
        let (origin, salt) = match origin {
            StoredOrigin::Checkpoint(epoch) => (Origin::Checkpoint { epoch }, Salt(0)),
            StoredOrigin::Compaction(job, part) => (Origin::Compaction { job, part }, Salt(0)),
            StoredOrigin::Salted(origin, salt) => (origin, salt),
        };
        Self { view, worker, origin, salt }
    }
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
        Self { view: checkpoint.view.number, worker, origin, salt: Salt(0) }
    }

    /// The object that a listed name belongs to. It may be a mirror, or the [file of an unfinished PUT](crate::Listed).
    pub(crate) fn of_listed(text: &str) -> Option<Self> {
        Self::parse(original_of(without_put_number(text)))
    }

    /// Accepts only what `Display` writes, so that a foreign object is never mistaken for a
    /// snapshot.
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
        let (view, worker) = (view.parse().ok()?, worker.parse().ok()?);
        let name = Self { view, worker, origin, salt: Salt(0) };
        (name.to_string() == text).then_some(name)
    }
}

/// The name that a [listed](crate::Listed) file has, or will have once its PUT is finished.
pub(crate) fn without_put_number(listed: &str) -> &str {
    listed.split_once('#').map_or(listed, |(name, _)| name)
}

const MIRROR: &str = "mirror-";

/// The name of an object's [mirror](crate::mirror).
pub(crate) fn mirror_of(object: impl fmt::Display) -> String {
    format!("{MIRROR}{object}")
}

/// The name of the object that `name` mirrors, or else `name` itself.
pub(crate) fn original_of(name: &str) -> &str {
    name.strip_prefix(MIRROR).unwrap_or(name)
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
    fn names_of_format_10_are_read_without_a_salt() {
        for (bytes, text) in [
            (&[7, 2, 0, 12][..], "v000007-w002-e000000000012.checkpoint"),
            (&[7, 2, 1, 31, 4], "v000007-w002-j00000031-0004.merged"),
        ] {
            let name: ObjectName = postcard::from_bytes(bytes).unwrap();
            assert_eq!((&*name.to_string(), name.salt.0), (text, 0));
        }
    }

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
