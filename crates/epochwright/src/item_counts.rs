//! Notices a stored list that has fewer items once it is read as its new type, as a set may.
//!
//! A set also reorders its items, so the two encodings are compared by their number of items at each
//! path. A path leaves out indexes. Each list is counted under a second path that leaves out keys
//! too, which still matches when a part was renamed with `alias`.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// By the hash of a path.
type Counts = BTreeMap<u64, usize>;

/// `again` is the encoding of what `stored` was decoded as.
pub(crate) fn loses_items(stored: &[u8], again: &[u8]) -> bool {
    if stored == again {
        return false;
    }
    let (before, after) = (count(stored), count(again));
    before.iter().any(|(path, before)| after.get(path).is_some_and(|after| after < before))
}

fn count(encoded: &[u8]) -> Counts {
    let mut counts = Counts::new();
    let counter = Counter { paths: [0, 1], counts: &mut counts };
    // It accepts whatever the field's own type has decoded or encoded.
    counter.deserialize(&mut rmp_serde::Deserializer::from_read_ref(encoded)).ok();
    counts
}

/// Walks one value, and gives a hash of it if it is a string or an integer.
struct Counter<'a> {
    /// With keys, and without.
    paths: [u64; 2],
    counts: &'a mut Counts,
}

impl Counter<'_> {
    fn inside(&mut self, steps: [u64; 2]) -> Counter<'_> {
        let paths = [0, 1].map(|i| xxh3_64_with_seed(&steps[i].to_le_bytes(), self.paths[i]));
        Counter { paths, counts: self.counts }
    }

    fn add(self, items: usize) -> u64 {
        self.paths.iter().for_each(|path| *self.counts.entry(*path).or_default() += items);
        0
    }
}

impl<'de> DeserializeSeed<'de> for Counter<'_> {
    type Value = u64;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<u64, D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! scalars {
    ($($method:ident($($value:ident: $type:ty)?) => $hash:expr,)+) => {$(
        fn $method<E: Error>(self, $($value: $type)?) -> Result<u64, E> {
            Ok($hash)
        }
    )+};
}

impl<'de> Visitor<'de> for Counter<'_> {
    type Value = u64;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("any value")
    }

    scalars! {
        visit_unit() => 0,
        visit_bool(value: bool) => value.into(),
        visit_i64(value: i64) => value as u64,
        visit_u64(value: u64) => value,
        visit_f64(value: f64) => value.to_bits(),
        visit_str(value: &str) => xxh3_64_with_seed(value.as_bytes(), 0),
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<u64, E> {
        Ok(self.add(bytes.len()))
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, extension: D) -> Result<u64, D::Error> {
        extension.deserialize_ignored_any(IgnoredAny).map(|_| 0)
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<u64, A::Error> {
        let mut count = 0;
        while items.next_element_seed(self.inside([0, 0]))?.is_some() {
            count += 1;
        }
        Ok(self.add(count))
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<u64, A::Error> {
        while let Some(key) = entries.next_key_seed(self.inside([1, 1]))? {
            entries.next_value_seed(self.inside([!key, 2]))?;
        }
        Ok(0)
    }
}
