//! How the control log's records are stored, so that releases can read each other's.
//!
//! ```text
//! record = format: u8, the features that it requires (postcard), the record (postbag), CRC-32 of those
//! ```
//!
//! A cut that workers append is such a record inside another, which has their [`parts`].
//!
//! Postbag stores each field and variant under its serde name, with its length. The names `_0` to
//! `_59` take one byte, so they are used for whatever is in every cut or is repeated many times.
//!
//! - **To add a field,** give it `#[serde(default)]` unless its struct has that. Older readers skip
//!   it, and leave it out when they repeat a view or a checkpoint's metadata.
//! - **If an older reader must not skip it,** also add a line to [`FEATURES`]. A record that uses the
//!   field then names that feature, and a reader that does not know the name stops.
//! - **To add a kind of record,** or any other variant, just add it. A reader that does not know it
//!   stops, because it cannot tell whether the record decides something.
//! - **Never hash a value's new encoding,** since readers know different fields. Hash the stored bytes,
//!   or fields by name.
//! - **Some types also travel between nodes,** as `Member` does. That is postcard, so a new field there
//!   changes the protocol, and must not have `skip_serializing_if`.
//! - **To retire a field,** delete it. Never use its name again, and never change a field's type or
//!   serde name. Variants and features must stay readable.
//!
//! A reader that stops has taken nothing from the record, so it never has another history than the
//! others. A release that is rolled out to a running cluster must not write what stops older readers
//! until they have gone.

#![allow(unexpected_cfgs, reason = "the flag below is postbag's")]

#[cfg(postbag_fast_compile)]
compile_error!("remove `--cfg postbag_fast_compile`, with which control records would be misread");

pub(crate) mod parts;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::legacy;
use crate::{ControlRecord, Cut, RestorePoint};

const FORMAT: u8 = 3;

/// The format byte stands for postbag's own header.
const POSTBAG: postbag::cfg::Full =
    postbag::cfg::Full::new().with_version(postbag::cfg::Version::Postbag1).with_header(false);

/// A name, and whether a record uses what it stands for.
type Feature = (&'static str, fn(&ControlRecord) -> bool);

/// The fields that were added after the first release of this format, and that a reader must not skip.
const FEATURES: &[Feature] = &[
    (
        "handover",
        |record| matches!(record, ControlRecord::Cut(cut) if cut.metadata.handover.is_some()),
    ),
    (
        "first_owners",
        |record| matches!(record, ControlRecord::View(view) if !view.first_owners.is_empty()),
    ),
];

/// Why a reader cannot go past a record.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnreadableRecord {
    #[error("malformed control record: wrong checksum")]
    Damaged,
    #[error(
        "this release of Epochwright cannot read a control record ({0}); run the release that wrote \
         it, or a later one"
    )]
    Unknown(String),
}

impl UnreadableRecord {
    pub(super) fn unknown(cause: impl ToString) -> Self {
        Self::Unknown(cause.to_string())
    }
}

impl ControlRecord {
    pub fn encode(&self) -> Vec<u8> {
        let used = FEATURES.iter().filter(|(_, is_used)| is_used(self));
        let header = (FORMAT, Vec::from_iter(used.map(|(name, _)| name)));
        let header = postcard::to_extend(&header, Vec::with_capacity(256));
        with_checksum(extend(header.expect("a vector takes any write"), self))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, UnreadableRecord> {
        let body = checked(bytes)?;
        let mut record = match body {
            [parts::FORMAT, body @ ..] => return parts::decode_cut(body).map(Self::Cut),
            [FORMAT, body @ ..] => decode(after_known_features(body)?)?,
            [legacy::FORMAT, body @ ..] => decode(&legacy::translate_record(body)?)?,
            [format, ..] => return Err(UnreadableRecord::Unknown(format!("format {format}"))),
            [] => return Err(UnreadableRecord::Damaged),
        };
        if let Self::Cut(cut) = &mut record {
            cut.stored_hash = Some(Cut::hash_of(bytes));
            cut.is_legacy = body[0] == legacy::FORMAT;
        }
        Ok(record)
    }
}

impl Cut {
    /// The hash of the bytes that the cut was read from, or else of those that it would be stored as.
    pub fn hash(&self) -> u128 {
        let unstored = || Self::hash_of(&ControlRecord::Cut(self.clone()).encode());
        self.stored_hash.unwrap_or_else(unstored)
    }

    /// The hash decides which cuts are accepted, and a plan contains keys that clients chose, so it
    /// is cryptographic. It covers the stored bytes, so readers that know different fields agree on it.
    pub(crate) fn hash_of(record: &[u8]) -> u128 {
        let hash = blake3::hash(match record {
            [legacy::FORMAT, _kind, cut @ .., _, _, _, _] => cut,
            _ => record,
        });
        u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"))
    }
}

impl RestorePoint {
    pub fn encode(&self) -> Vec<u8> {
        extend(Vec::new(), self)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, UnreadableRecord> {
        decode(bytes)
    }

    /// Reads the point at the start of a backup's index of format 1, and returns the rest too.
    pub fn take_legacy(bytes: &[u8]) -> Result<(Self, &[u8]), UnreadableRecord> {
        let (point, rest) = legacy::translate_restore_point(bytes)?;
        Ok((decode(&point)?, rest))
    }
}

fn with_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend(crc_fast::crc32_iso_hdlc(&bytes).to_le_bytes());
    bytes
}

/// The reverse of [`with_checksum`].
fn checked(bytes: &[u8]) -> Result<&[u8], UnreadableRecord> {
    let (body, checksum) = bytes.split_last_chunk().ok_or(UnreadableRecord::Damaged)?;
    let is_sound = crc_fast::crc32_iso_hdlc(body) == u32::from_le_bytes(*checksum);
    is_sound.then_some(body).ok_or(UnreadableRecord::Damaged)
}

fn after_known_features(bytes: &[u8]) -> Result<&[u8], UnreadableRecord> {
    let (required, rest): (Vec<&str>, _) =
        postcard::take_from_bytes(bytes).map_err(UnreadableRecord::unknown)?;
    match required.iter().find(|name| FEATURES.iter().all(|(known, _)| known != *name)) {
        Some(name) => Err(UnreadableRecord::Unknown(format!("unknown feature `{name}`"))),
        None => Ok(rest),
    }
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

pub(super) fn extend(mut bytes: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postbag::serialize(POSTBAG, &mut bytes, value).expect("a vector takes any write");
    bytes
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, UnreadableRecord> {
    postbag::from_slice(POSTBAG, bytes).map_err(UnreadableRecord::unknown)
}

#[cfg(test)]
mod tests;
