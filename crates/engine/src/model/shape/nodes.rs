//! The parts of a [`Shape`], as checkpoints hold them. A part that a release does not know is ignored.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Shape;

/// One type. A union fills in a part for each of its alternatives.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Node {
    /// What the code calls the type. Types may be renamed, but a tuple's must not change places.
    pub title: Option<String>,
    /// The same in full, or for the type inside an option, where the title does not say it.
    pub type_name: Option<String>,
    /// The variants that are stored by name. The first that has a name reads it.
    pub tags: Vec<Tag>,
    /// An enum's members, with their values. An alias comes after the name that it stands for.
    pub names: Vec<(String, serde_json::Value)>,
    /// Its integers are sets of those members.
    pub is_flag: bool,
    /// The variants of an untagged enum, of which the first that fits reads a value.
    pub untagged: Vec<String>,
    /// They read every name that is not among the tags. Earlier builds recorded no tags.
    pub has_all_tags: bool,
    /// Their types.
    pub variants: Vec<usize>,
    /// The values that it takes, if an untagged enum depends on that. Without any it takes all.
    pub forms: Vec<Form>,
    /// For an integer of 128 bits, which is stored as 16 bytes.
    pub is_signed: Option<bool>,
    /// Python stores a datetime as text, unless it is in UTC.
    pub is_datetime: bool,
    /// It rounds every number to a float of this size.
    pub float_bits: Option<u32>,
    /// It merges equal items.
    pub is_set: bool,
    /// For the values of a sorted map: the types of its keys' parts, if some are stored alike.
    pub key_parts: Vec<String>,
    pub items: Option<usize>,
    /// For a tuple of a fixed length.
    pub positions: Vec<usize>,
    /// What each of those is read as if it is not stored.
    pub defaults: Vec<Option<Vec<u8>>>,
    pub keys: Option<usize>,
    pub values: Option<usize>,
    pub records: Vec<Record>,
    /// The defaults of the members that are never stored, unless a record has them.
    pub unstored: Vec<Vec<u8>>,
    /// Nothing says what its values mean, apart from those among the names.
    pub is_opaque: bool,
    /// Only in a shape of commit b852ea0f: the application's code that may refuse one of its values.
    pub validators: Vec<String>,
    /// On the first node: the shape is that of a Rust type's declaration.
    pub is_declared: bool,
    /// Only in a shape of commit cd38d0cb: what it had inferred about a Rust type without `#[value]`.
    pub observed: Shape,
    /// Likewise: the `Debug` text of each member that no stored value changed.
    #[serde(skip_serializing)]
    pub constants: BTreeMap<String, String>,
    /// Likewise: a hash of the type's source, and whether that was all that it knew of some part.
    pub definition: Option<(u64, bool)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Tag {
    /// What the code calls the variant.
    pub code: String,
    /// The stored names that it reads, unless that is just the one in the code.
    pub names: Vec<String>,
    /// The member that holds the name. Without one, the name is the whole value, or a map's key.
    pub key: Option<String>,
}

/// Some values of one of JSON's types, or of `any`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Form {
    pub kind: String,
    /// The limits of an integer, or of a list's length.
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub only: Vec<serde_json::Value>,
    /// What else a value must be, such as a date. Nothing here can test that.
    pub condition: Option<String>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Record {
    pub title: Option<String>,
    /// The key and the value that tell it from a union's other records.
    pub tag: Option<(String, serde_json::Value)>,
    /// Other values of the tag that it reads.
    pub tag_aliases: Vec<serde_json::Value>,
    /// It also reads a list that another type has stored, by position.
    pub reads_lists: bool,
    /// It is stored as a list, which begins with the tag's value.
    pub is_positional: bool,
    pub omits_defaults: bool,
    pub refuses_other_members: bool,
    /// The type whose members a variant has beside its tag.
    pub content: Option<usize>,
    pub members: Vec<Member>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Member {
    /// It is empty if the member is never stored.
    pub name: String,
    /// What the code calls it, if that differs.
    pub code: Option<String>,
    /// Other stored names that it reads.
    pub aliases: Vec<String>,
    pub node: usize,
    /// A value without it is of another record of the union.
    pub is_required: bool,
    /// It is left out if it has its default, although its record may store others.
    pub is_omitted: bool,
    /// What it is read as if it is not stored, in MessagePack.
    pub default: Option<Vec<u8>>,
    /// Rust gives that the parts that it has in JSON. This is its stored form, if that differs.
    pub stored_default: Option<Vec<u8>>,
}
