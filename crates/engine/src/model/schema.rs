//! The names under which an application stores its data.
//!
//! The state holds only hashes of those names, and an upgrade never rewrites it. So what a version
//! stores where is a function of its code alone, and going back to it needs nothing undone:
//!
//! - A type or a field that is renamed keeps its *stored name*.
//! - A field whose type is converted gets a further stored name, `balance:from_cents`. A read falls
//!   back to the earlier ones, and converts what it finds.
//! - What is dropped stays stored, and is not read. While `note` is declared dropped, a new field
//!   of that name is stored as `note'`, and so starts empty.
//!
//! Each checkpoint is announced with a [`SchemaHistory`]. That lets [`vet`](crate::vet) tell whose
//! data it finds, and refuse a version that would lose it or take it for something else.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Application, FieldId};

/// How many versions are remembered. Going back to an older one may need `stored_as`.
const MAX_VERSIONS: usize = 32;

/// An entity type, with its fields.
pub type TypeSchema = Named<Vec<FieldSchema>>;
/// A field, with the names of its conversions, oldest first.
pub type FieldSchema = Named<Vec<String>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named<T> {
    /// What the code calls it.
    pub name: String,
    pub stored: String,
    pub claim: Claim,
    pub parts: T,
}

/// What a version says about the data under a stored name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It has a type or field of that name, which may be a coincidence.
    Implicit,
    /// It asks for that data, with `stored_as`.
    Explicit,
    Dropped,
}

impl<T: Default> Named<T> {
    pub fn dropped(stored: &str) -> Self {
        let (name, parts) = (stored.into(), T::default());
        Self { name, stored: stored.into(), claim: Claim::Dropped, parts }
    }
}

impl<T> Named<T> {
    pub fn is_live(&self) -> bool {
        self.claim != Claim::Dropped
    }

    /// Which of `declared` reads the data that this one stored.
    pub(crate) fn heir<'a>(&self, declared: &'a [Self]) -> Option<&'a Self> {
        let hash = FieldId::named(&self.stored);
        declared.iter().find(|new| new.is_live() && FieldId::named(&new.stored) == hash)
    }

    /// Whether this was dropped before, or `declared` drops it now.
    pub(crate) fn is_dropped(&self, declared: &[Self]) -> bool {
        !self.is_live() || declared.iter().any(|new| !new.is_live() && new.stored == self.stored)
    }
}

impl FieldSchema {
    /// Where its values may be: as first stored, and after each conversion.
    pub fn ids(&self) -> impl Iterator<Item = FieldId> {
        let converted = self.parts.iter().scan(FieldId::named(&self.stored), |id, conversion| {
            *id = id.converted(conversion);
            Some(*id)
        });
        [FieldId::named(&self.stored)].into_iter().chain(converted)
    }
}

/// Every type and field that may have data in a checkpoint, as the last version to have it named it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaHistory {
    pub(crate) types: Vec<TypeSchema>,
    /// Hashes of the versions that have run on this state, oldest first.
    versions: Vec<u64>,
}

impl SchemaHistory {
    /// The history once `application` has taken over. It must have vetted the whole state, so what
    /// it neither has nor drops has no data, and is forgotten.
    #[must_use]
    pub fn with(&self, application: &dyn Application) -> Self {
        let mut types = merge(&self.types, application.schema());
        for new in types.iter_mut().filter(|new| new.is_live()) {
            let old = self.types.iter().find(|old| old.stored == new.stored);
            new.parts = merge(old.map_or(&[], |old| &old.parts), &new.parts);
        }
        let version = xxh3_64(application.version().as_bytes());
        let mut versions = self.versions.clone();
        versions.retain(|other| *other != version);
        versions.push(version);
        versions.drain(..versions.len().saturating_sub(MAX_VERSIONS));
        Self { types, versions }
    }

    pub(crate) fn has_run(&self, application: &dyn Application) -> bool {
        self.versions.contains(&xxh3_64(application.version().as_bytes()))
    }
}

fn merge<T: Clone>(recorded: &[Named<T>], declared: &[Named<T>]) -> Vec<Named<T>> {
    let dropped = recorded.iter().filter(|old| old.heir(declared).is_none());
    let dropped = dropped.filter(|old| old.is_dropped(declared));
    let live = declared.iter().filter(|new| new.is_live()).cloned();
    live.chain(dropped.map(|old| Named { claim: Claim::Dropped, ..old.clone() })).collect()
}
