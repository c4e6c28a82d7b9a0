//! How much the store holds, and how much of that one writer no longer needs.

use std::collections::BTreeSet;

use crate::name::{ObjectName, Origin, original_of};
use crate::{Error, Writer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The bytes of all objects, whoever wrote them.
    pub total: u64,
    /// Those of mirrors.
    pub mirrors: u64,
    /// Those that this writer has written, and has left to clean-up since.
    pub dropped: u64,
    /// Those of earlier views that it still needs. When it drops one, another worker may still need that.
    pub inherited: u64,
}

impl Writer {
    /// Lists the store.
    pub async fn usage(&self) -> Result<Usage, Error> {
        let (listed, mut usage) = (self.snapshots.store.list().await?, Usage::default());
        let state = self.state.lock();
        let needed = BTreeSet::from_iter(state.manifest.segments().map(|it| it.object));
        for object in listed {
            usage.total += object.bytes;
            usage.mirrors +=
                if original_of(&object.name) == object.name { 0 } else { object.bytes };
            let Some(name) = ObjectName::of_listed(&object.name) else { continue };
            let is_finished = match name.origin {
                Origin::Checkpoint { epoch } => Some(epoch) < state.stored,
                Origin::Compaction { job, .. } => !state.manifest.jobs_open.contains(&job),
            };
            match (name == self.name(name.origin), needed.contains(&name)) {
                (true, false) if is_finished => usage.dropped += object.bytes,
                (false, true) => usage.inherited += object.bytes,
                _ => {}
            }
        }
        Ok(usage)
    }
}
