//! The names under which an application stores its data.
//!
//! The state holds only hashes of those names, and an upgrade never rewrites it. So what a version
//! stores where is a function of its code alone, and going back to it needs nothing undone:
//!
//! - A type or a field that is renamed keeps its *stored name*.
//! - A field whose type is converted gets a further stored name, `balance:from_cents`. A read falls
//!   back to the earlier ones, and converts what it finds.
//! - What is dropped stays stored until a purge, and is not read. While `note` is declared dropped, a
//!   new field of that name is stored as `note'`, and so starts empty.
//!
//! Each checkpoint is announced with a [`SchemaHistory`](crate::SchemaHistory). That lets a [`SchemaCheck`](crate::SchemaCheck) tell whose
//! data it finds, and refuse a version that would lose it or take it for something else.

use serde::{Deserialize, Serialize};

use crate::FieldId;

/// An entity type, with its fields.
pub type TypeSchema = Named<Vec<FieldSchema>>;
/// A field, with the names of its conversions, oldest first.
pub type FieldSchema = Named<Vec<String>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Named<T> {
    /// What the code calls it.
    #[serde(rename = "_0", alias = "name")]
    pub name: String,
    #[serde(rename = "_1", alias = "stored")]
    pub stored: String,
    #[serde(rename = "_2", alias = "claim")]
    pub claim: Claim,
    #[serde(rename = "_3", alias = "parts")]
    pub parts: T,
}

/// What a version says about the data under a stored name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Claim {
    /// It has a type or field of that name, which may be a coincidence.
    #[serde(rename = "_0", alias = "Implicit")]
    Implicit,
    /// It asks for that data, with `stored_as`.
    #[serde(rename = "_1", alias = "Explicit")]
    Explicit,
    #[serde(rename = "_2", alias = "Dropped")]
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
    pub(crate) fn successor<'a>(&self, declared: &'a [Self]) -> Option<&'a Self> {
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
