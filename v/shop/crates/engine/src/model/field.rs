//! The names of fields, as they are stored.

use serde::{Deserialize, Serialize};

/// A field's stored name, hashed. It is stored, so that fields can be added and reordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FieldId(pub u32);

impl FieldId {
    /// FNV-1a. An entity type must refuse two fields with the same ID.
    pub const fn named(name: &str) -> Self {
        Self(0x811c_9dc5).followed_by(name)
    }

    /// Where this field's values are stored once they have the type that `conversion` gives.
    #[must_use]
    pub const fn converted(self, conversion: &str) -> Self {
        self.followed_by(":").followed_by(conversion)
    }

    const fn followed_by(self, name: &str) -> Self {
        let (mut hash, mut i) = (self.0, 0);
        while i < name.len() {
            hash = (hash ^ name.as_bytes()[i] as u32).wrapping_mul(0x0100_0193);
            i += 1;
        }
        Self(hash)
    }
}
