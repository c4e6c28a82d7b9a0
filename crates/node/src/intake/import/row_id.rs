//! The part of a row's request ID that follows the import's name. It is stored data.

use std::collections::BTreeMap;
use std::fmt;

use serde_json::json;
use serde_json::value::RawValue;

use crate::intake::{Draft, canonical, cells};

#[derive(Clone, Copy, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(super) struct RowId {
    pub(super) hash: Hash,
    /// It tells the rows with this hash apart, from 1.
    pub(super) number: u32,
}

pub(super) type Hash = [u8; 16];

impl fmt::Display for RowId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}:{}", u128::from_le_bytes(self.hash), self.number)
    }
}

impl RowId {
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (hash, number) = text.split_once(':')?;
        let hash = u128::from_str_radix(hash, 16).ok()?.to_le_bytes();
        Some(Self { hash, number: number.parse().ok()? })
    }
}

/// Rows that share it and their [`hash`] are the same call, so it does not matter which has which number.
pub(super) fn spelling(draft: &Draft) -> u64 {
    xxhash_rust::xxh3::xxh3_64(draft.arguments.get().as_bytes())
}

/// It leaves out the spelling of texts, so different calls can share it.
pub(super) fn hash(Draft { entity, key, function, arguments, .. }: &Draft) -> Hash {
    let members: BTreeMap<String, &RawValue> =
        serde_json::from_str(arguments.get()).unwrap_or_default();
    let member = |(name, value): (String, &RawValue)| {
        Some(format!("{}:{}", json!(name), cells::essence(value.get())?))
    };
    let members = Vec::from_iter(members.into_iter().filter_map(member)).join(",");
    // A text may look like a number that is too large to be one.
    let essence = canonical(format!("{{{members}}}").as_bytes());
    let call = (entity, key, function, essence.as_deref().unwrap_or(arguments));
    xxhash_rust::xxh3::xxh3_128(&serde_json::to_vec(&call).expect("it is JSON")).to_le_bytes()
}
