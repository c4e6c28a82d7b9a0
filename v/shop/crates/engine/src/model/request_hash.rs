//! The hash that stands for a request ID.

use crate::{Placement, Secret};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;

/// A request ID, hashed: small enough for a signal handler to pass on, and wide enough to stand
/// for the ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "ByteArray<16>", into = "ByteArray<16>")]
pub struct RequestHash(pub u128);

impl From<ByteArray<16>> for RequestHash {
    fn from(bytes: ByteArray<16>) -> Self {
        Self(u128::from_le_bytes(bytes.into_array()))
    }
}

impl From<RequestHash> for ByteArray<16> {
    fn from(hash: RequestHash) -> Self {
        Self::new(hash.0.to_le_bytes())
    }
}

impl RequestHash {
    const READ_MARK: u128 = (u32::MAX as u128) << 96;

    pub fn of(secret: &Secret, id: impl AsRef<[u8]>) -> Self {
        Self(secret.identify(id.as_ref()))
    }

    /// Marks it as standing for a read.
    #[must_use]
    pub fn of_read(self) -> Self {
        Self(self.0 | Self::READ_MARK)
    }

    /// Whether it stands for a read. This is also true of one request ID in four billion.
    pub fn is_of_read(self) -> bool {
        self == self.of_read()
    }

    /// Changes it so that it has the same owner as the entity with this hash, in any placement.
    #[must_use]
    pub(crate) fn in_partition_of(self, entity: u64) -> Self {
        let bits = u128::from(Placement::PARTITION_BITS);
        Self(self.0 & !bits | u128::from(entity) & bits)
    }

    /// Enough of it to choose a partition or a place in a table, but not to tell IDs apart.
    pub(crate) fn short(self) -> u64 {
        self.0 as u64
    }
}
