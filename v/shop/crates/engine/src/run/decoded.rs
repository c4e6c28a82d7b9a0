//! Decoded forms of the large fields that were used recently.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use crate::{Retention, Stored};

pub(crate) type Decoded = Arc<dyn Any + Send + Sync>;

/// By the value's address, which stays its own for as long as the entry holds the value.
type Generation = BTreeMap<usize, (Arc<[u8]>, Decoded)>;

pub(crate) struct DecodedFields {
    /// How many bytes of fields one generation may stand for.
    generation_bytes: usize,
    young: Generation,
    young_bytes: usize,
    old: Generation,
    /// The value that a function is reading.
    lent: Option<Arc<[u8]>>,
}

impl Default for DecodedFields {
    fn default() -> Self {
        Self::new(&Retention::default())
    }
}

impl DecodedFields {
    pub(crate) fn new(retention: &Retention) -> Self {
        // There are two generations, and each keeps a value and its decoded form.
        let generation_bytes = retention.decoded_bytes / 4;
        let (young, young_bytes, old, lent) = Default::default();
        Self { generation_bytes, young, young_bytes, old, lent }
    }

    pub(crate) fn lend(&mut self, value: Arc<[u8]>) -> Stored<'_> {
        let decoded = self.get(&value);
        Stored::Large { bytes: self.lent.insert(value), decoded }
    }

    /// Lets go of a value that is being dropped from memory.
    pub(crate) fn forget(&mut self, value: &Arc<[u8]>) {
        self.old.remove(&value.as_ptr().addr());
        if self.young.remove(&value.as_ptr().addr()).is_some() {
            self.young_bytes -= value.len();
        }
    }

    fn get(&mut self, value: &Arc<[u8]>) -> Option<Decoded> {
        if let Some((_, decoded)) = self.young.get(&value.as_ptr().addr()) {
            return Some(decoded.clone());
        }
        let (_, decoded) = self.old.remove(&value.as_ptr().addr())?;
        self.insert(value, decoded.clone());
        Some(decoded)
    }

    pub(crate) fn insert(&mut self, value: &Arc<[u8]>, decoded: Decoded) {
        if self.young_bytes > self.generation_bytes {
            self.old = std::mem::take(&mut self.young);
            self.young_bytes = 0;
        }
        self.young_bytes += value.len();
        self.young.insert(value.as_ptr().addr(), (value.clone(), decoded));
    }
}
