//! A backup's index, and the names of its files.
//!
//! ```text
//! index = restore point and manifest (postcard), checksum: u64, format of snapshots: u8, format: u8, "EWBK"
//! ```
//!
//! The restore point is a string of bytes in the control log's encoding. In format 1 it was postcard too.
//! Only an index with [remains](super::remains), or without a true date, has format 3. Both then follow the manifest.

use std::fmt;

use bytes::Bytes;
use epochwright_cluster::RestorePoint;
use epochwright_engine::{Epoch, Secret};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use super::remains::Remains;
use super::{BackupError, Backups, Sizes};
use crate::manifest::{self, Contents, Manifest};
use crate::name::ObjectName;
use crate::{Error, Part};

const FORMATS: [u8; 2] = [manifest::FORMAT, 2];
const WITH_REMAINS: [u8; 2] = [manifest::FORMAT, 3];
const RECEIPT: &str = "finished-";
const MAGIC: [u8; 4] = *b"EWBK";

/// The name of an index. It says enough to list and remove backups whose indexes are damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BackupName {
    /// It comes first, so that backups are ordered by the history. A slow one gets its number late.
    pub epoch: Epoch,
    /// Counts the backups in one place, from 1. Two that begin at the same moment may share a number.
    pub number: u64,
    /// The cluster's name, as messages give it.
    pub(super) cluster: u64,
    /// Random, so that two backups of one checkpoint never share a file.
    pub(super) nonce: u32,
    pub is_complete: bool,
}

impl BackupName {
    pub(super) fn cluster_of(secret: Secret) -> u64 {
        secret.hash(b"")
    }

    /// Fails unless `point` can be a later one of the same history. It must have been chosen after this
    /// backup was seen.
    pub fn check_precedes(self, point: &RestorePoint) -> Result<(), BackupError> {
        if self.cluster != Self::cluster_of(point.secret) {
            return Err(BackupError::OtherCluster(self));
        }
        if self.epoch > point.epoch { Err(BackupError::OtherHistory(self)) } else { Ok(()) }
    }

    pub(super) fn completed(self) -> Self {
        Self { is_complete: true, ..self }
    }

    pub(super) fn partial(self) -> Self {
        Self { is_complete: false, ..self }
    }

    /// An empty file, which shows that the backup was finished even if its index is lost.
    pub(super) fn receipt(self) -> String {
        format!("{RECEIPT}{}", self.completed()).replace(".index", "")
    }

    pub(super) fn of_receipt(text: &str) -> Option<Self> {
        Self::parse(&format!("{}.index", text.strip_prefix(RECEIPT)?))
    }

    /// Accepts only what `Display` writes.
    pub(super) fn parse(text: &str) -> Option<Self> {
        let (stem, suffix) = text.strip_prefix("backup-")?.split_once('.')?;
        let (number, rest) = stem.split_once("-e")?;
        let (epoch, rest) = rest.split_once('-')?;
        let (cluster, nonce) = rest.split_once('-')?;
        let name = Self {
            number: number.parse().ok()?,
            epoch: epoch.parse().ok()?,
            cluster: u64::from_str_radix(cluster, 16).ok()?,
            nonce: u32::from_str_radix(nonce, 16).ok()?,
            is_complete: suffix == "index",
        };
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for BackupName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, epoch, cluster, nonce, is_complete } = self;
        let suffix = if *is_complete { "index" } else { "partial" };
        write!(f, "backup-{number:06}-e{epoch}-{cluster:016x}-{nonce:08x}.{suffix}")
    }
}

/// The name that an object has among backups.
pub(super) fn stored_name(object: ObjectName, contents: Contents) -> String {
    format!("{object}.{:016x}", contents.checksum)
}

pub(super) fn is_stored_name(text: &str) -> bool {
    text.rsplit_once('.').is_some_and(|(object, checksum)| {
        ObjectName::parse(object).is_some()
            && checksum.len() == 16
            && u64::from_str_radix(checksum, 16).is_ok()
    })
}

/// One backup, as its index describes it.
#[derive(Clone, Debug)]
pub struct Backup {
    pub name: BackupName,
    pub point: RestorePoint,
    /// Of all partitions.
    pub(super) manifest: Manifest,
    pub(super) remains: Remains,
    /// The cluster's time stood still, so it may have calls from long after its date.
    pub is_undated: bool,
}

impl Backup {
    /// The size of its objects, including those that it shares with other backups.
    pub fn bytes(&self) -> u64 {
        self.objects().map(|(_, contents)| contents.bytes).sum()
    }

    pub(super) fn objects(&self) -> impl Iterator<Item = (ObjectName, Contents)> + Clone {
        self.manifest.objects.keys().filter_map(|object| Some((*object, self.contents(object)?)))
    }

    pub(super) fn contents(&self, object: &ObjectName) -> Option<Contents> {
        match self.remains.get(object) {
            Some(left) => (left.bytes > 0).then_some(*left),
            None => self.manifest.objects.get(object).copied(),
        }
    }

    pub(super) fn encode(&self) -> Bytes {
        match self.remains.is_empty() && !self.is_undated {
            true => encode(&(self.point.encode(), &self.manifest)),
            false => encode_as(
                WITH_REMAINS,
                &(self.point.encode(), &self.manifest, &self.remains, self.is_undated),
            ),
        }
    }

    pub(super) fn check_sizes(&self, sizes: &Sizes) -> Result<(), BackupError> {
        let problems = self.objects().filter_map(|(object, contents @ Contents { bytes, .. })| {
            let name = stored_name(object, contents);
            match sizes.get(&name) {
                None => Some(format!("{name} is missing")),
                Some(&found) if found == bytes => None,
                Some(found) => Some(format!("{name} has {found} bytes instead of {bytes}")),
            }
        });
        BackupError::unless_intact(self.name, problems.collect())
    }
}

impl Backups {
    pub(super) async fn read_index(
        &self,
        name: BackupName,
        sizes: &Sizes,
    ) -> Result<Backup, BackupError> {
        let file = name.to_string();
        let bytes = match sizes.get(&file) {
            Some(&bytes) => self.store.get(&file, Part::Last(bytes.max(1))).await,
            None => Err(Error::Missing { object: file.clone() }),
        };
        let decoded = bytes.and_then(|bytes| match open(&file, &bytes)?.0 == WITH_REMAINS[1] {
            true => decode_with_point(&file, &bytes),
            false => decode_with_point(&file, &bytes)
                .map(|(point, it)| (point, (it, Remains::new(), false))),
        });
        let (point, (manifest, remains, is_undated)) =
            decoded.map_err(|error| BackupError::reading(name, error))?;
        Ok(Backup { name, point, manifest, remains, is_undated })
    }
}

pub(super) fn encode(value: &impl Serialize) -> Bytes {
    encode_as(FORMATS, value)
}

fn encode_as(formats: [u8; 2], value: &impl Serialize) -> Bytes {
    let body = postcard::to_stdvec(value).expect("a vector takes any write");
    [&body[..], &xxh3_64(&body).to_le_bytes(), &formats, &MAGIC].concat().into()
}

pub(super) fn decode<T: DeserializeOwned>(file: &str, bytes: &[u8]) -> Result<T, Error> {
    parse(file, open(file, bytes)?.1)
}

/// For a file that begins with a restore point.
pub(super) fn decode_with_point<T: DeserializeOwned>(
    file: &str,
    bytes: &[u8],
) -> Result<(RestorePoint, T), Error> {
    let corrupt = |error| Error::corrupt(file, error);
    match open(file, bytes)? {
        (1, body) => {
            let (point, rest) = RestorePoint::take_legacy(body).map_err(corrupt)?;
            Ok((point, parse(file, rest)?))
        }
        (_, body) => {
            let (point, rest): (Vec<u8>, T) = parse(file, body)?;
            Ok((RestorePoint::decode(&point).map_err(corrupt)?, rest))
        }
    }
}

fn parse<T: DeserializeOwned>(file: &str, body: &[u8]) -> Result<T, Error> {
    postcard::from_bytes(body).map_err(|error| Error::corrupt(file, error))
}

/// Checks a file's footer, and returns its format and its body.
fn open<'a>(file: &str, bytes: &'a [u8]) -> Result<(u8, &'a [u8]), Error> {
    let split = || {
        let (rest, formats) = bytes.strip_suffix(&MAGIC)?.split_last_chunk::<2>()?;
        Some((rest.split_last_chunk()?, *formats))
    };
    let ((body, checksum), formats) =
        split().ok_or_else(|| Error::corrupt(file, "it has no footer"))?;
    if !(1..=WITH_REMAINS[1]).contains(&formats[1])
        || !(manifest::OLDEST_FORMAT..=FORMATS[0]).contains(&formats[0])
    {
        let problem =
            format!("it has formats {formats:?}, and this version reads {WITH_REMAINS:?}");
        return Err(Error::corrupt(file, problem));
    }
    if xxh3_64(body) != u64::from_le_bytes(*checksum) {
        return Err(Error::corrupt(file, "it fails its checksum"));
    }
    Ok((formats[1], body))
}
