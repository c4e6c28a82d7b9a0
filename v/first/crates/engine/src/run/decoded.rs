//! Decoded forms of the large fields that were used lately.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many bytes of fields one generation of the cache may stand for.
const GENERATION_BYTES: usize = 32 << 20;

pub(crate) type Decoded = Arc<dyn Any + Send + Sync>;

/// By the value's address, which stays its own for as long as the entry holds the value.
type Generation = BTreeMap<usize, (Arc<[u8]>, Decoded)>;

#[derive(Default)]
pub(crate) struct DecodedFields {
    young: Generation,
    young_bytes: usize,
    old: Generation,
}

impl DecodedFields {
    pub(crate) fn get(&mut self, value: &Arc<[u8]>) -> Option<Decoded> {
        if let Some((_, decoded)) = self.young.get(&value.as_ptr().addr()) {
            return Some(decoded.clone());
        }
        let (_, decoded) = self.old.remove(&value.as_ptr().addr())?;
        self.insert(value, decoded.clone());
        Some(decoded)
    }

    pub(crate) fn insert(&mut self, value: &Arc<[u8]>, decoded: Decoded) {
        if self.young_bytes > GENERATION_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += value.len();
        self.young.insert(value.as_ptr().addr(), (value.clone(), decoded));
    }
}
