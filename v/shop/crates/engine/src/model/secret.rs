//! The cluster's secret, and the keyed hashes that are made with it.
//!
//! Clients choose keys, request IDs and arguments. With a public hash function they could choose
//! many that collide, and so make a table quadratic or pass one call off as another. So all of them
//! are hashed with SipHash-1-3 (Aumasson and Bernstein, 2012), under a key that only nodes know.
//!
//! The hashes choose partitions and are stored in snapshots, so a cluster keeps its secret for life.
//! One key serves every use, because hashes of different kinds are never compared with each other.

use std::fmt;

use serde::{Deserialize, Serialize};
use siphasher::{sip, sip128};

/// 128 random bits. Nothing prints them: `Debug` and `Display` give a name for the cluster instead.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret([u8; 16]);

impl Secret {
    /// For where no client can send anything: tests, and an engine that has not joined a view.
    pub const PUBLIC: Self = Self([0; 16]);

    pub const fn new(random: u128) -> Self {
        Self(random.to_le_bytes())
    }

    /// The raw bits, only for the copy in the store.
    pub fn reveal(self) -> u128 {
        u128::from_le_bytes(self.0)
    }

    /// A 64-bit hash, for tables and partitions, where the bytes are compared afterwards.
    #[inline]
    pub fn hash(&self, bytes: &[u8]) -> u64 {
        sip::SipHasher13::new_with_key(&self.0).hash(bytes)
    }

    /// A 128-bit hash, which is compared instead of the bytes.
    #[inline]
    pub(crate) fn identify(&self, bytes: &[u8]) -> u128 {
        sip128::SipHasher13::new_with_key(&self.0).hash(bytes).as_u128()
    }
}

impl fmt::Display for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.hash(b""))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Secret(of cluster {self})")
    }
}
