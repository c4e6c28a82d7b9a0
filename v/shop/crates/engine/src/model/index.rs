//! An index, as an application declares it. See [`crate::indexes`].

use serde::{Deserialize, Serialize};

use super::key::TypeTag;
use crate::FieldId;

/// The entity type that keeps indexes.
pub const TYPE: &str = "$indexes";
pub(crate) const TAG: TypeTag = FieldId::named(TYPE).0.to_le_bytes();

/// The field in which an entity notes the entries that it has in indexes.
pub(crate) const NOTED: FieldId = FieldId::named("\0indexed");

#[derive(Clone, Debug, Deserialize)]
pub struct IndexType {
    pub entity: String,
    pub name: String,
    pub is_unique: bool,
    /// Without any, it lists the type's entities by key.
    pub fields: Vec<IndexedField>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct IndexedField {
    pub name: String,
    pub kind: ValueKind,
    /// In its stored form.
    pub default: Vec<u8>,
}

/// How a field's values are ordered. Any of them may also be null, which comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueKind {
    Integer,
    Float,
    Boolean,
    Text,
    Time,
    /// Text that the field's type may read as another, such as an enum with aliases.
    Alias,
    /// These two are text, in one of the spellings that a query may use.
    Date,
    Uuid,
}
