//! The [schemas](super::schema) of the versions that have run, which each checkpoint records.

use serde::{Deserialize, Serialize};

use super::application::{Application, version_hash};
use super::schema::{Claim, Named, TypeSchema};

/// How many versions are remembered. Going back to an older one may need `stored_as`.
const MAX_VERSIONS: usize = 32;

/// Every type and field that may have data in a checkpoint, as the last version to have it named it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaHistory {
    pub(crate) types: Vec<TypeSchema>,
    /// Hashes of the versions that have run on this state, oldest first.
    versions: Vec<u64>,
}

impl SchemaHistory {
    /// The history after `application` has taken over. The application must have checked the schema
    /// of the whole state. A name that it neither declares nor drops then has no data, and is
    /// forgotten.
    #[must_use]
    pub fn with(&self, application: &dyn Application) -> Self {
        let mut types = merge(&self.types, application.schema());
        for new in types.iter_mut().filter(|new| new.is_live()) {
            let old = self.types.iter().find(|old| old.stored == new.stored);
            new.parts = merge(old.map_or(&[], |old| &old.parts), &new.parts);
        }
        let version = version_hash(application.version());
        let mut versions = self.versions.clone();
        versions.retain(|other| *other != version);
        versions.push(version);
        versions.drain(..versions.len().saturating_sub(MAX_VERSIONS));
        Self { types, versions }
    }

    /// The hash of the version that took the checkpoint.
    pub fn last_version(&self) -> Option<u64> {
        self.versions.last().copied()
    }

    pub(crate) fn has_run(&self, application: &dyn Application) -> bool {
        self.versions.contains(&version_hash(application.version()))
    }
}

fn merge<T: Clone>(recorded: &[Named<T>], declared: &[Named<T>]) -> Vec<Named<T>> {
    let dropped = recorded.iter().filter(|old| old.successor(declared).is_none());
    let dropped = dropped.filter(|old| old.is_dropped(declared));
    let live = declared.iter().filter(|new| new.is_live()).cloned();
    live.chain(dropped.map(|old| Named { claim: Claim::Dropped, ..old.clone() })).collect()
}
