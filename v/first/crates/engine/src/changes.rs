//! What a partition hands to its snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_bytes::Bytes;

/// The writes to one partition since its last checkpoint.
///
/// To a snapshot a partition is a map from bytes to bytes. Small writes are only appended here, so
/// that sorting them, and dropping those that were overwritten, happens off the engine's thread.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    appended: Vec<u8>,
    /// Large values are shared with the state, not copied.
    shared: BTreeMap<Vec<u8>, Option<Arc<[u8]>>>,
    shared_bytes: usize,
}

impl Changes {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.append(key, Some(value));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.append(key, None);
    }

    /// Sets or deletes a large value. A key is written either this way or the other, never both.
    pub fn share(&mut self, key: Vec<u8>, value: Option<Arc<[u8]>>) {
        self.shared_bytes += value.as_ref().map_or(0, |value| value.len());
        self.shared_bytes -= self.shared.insert(key, value).flatten().map_or(0, |old| old.len());
    }

    pub fn is_empty(&self) -> bool {
        self.appended.is_empty() && self.shared.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.appended.len() + self.shared_bytes
    }

    /// Keys with their new values, or `None` if deleted. Of two with one key, the later counts.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let mut rest = &self.appended[..];
        let appended = std::iter::from_fn(move || {
            let (entry, tail) = postcard::take_from_bytes(rest).ok()?;
            rest = tail;
            Some(entry)
        });
        appended.chain(self.shared.iter().map(|(key, value)| (&key[..], value.as_deref())))
    }

    fn append(&mut self, key: &[u8], value: Option<&[u8]>) {
        postcard::to_io(&(Bytes::new(key), value.map(Bytes::new)), &mut self.appended)
            .expect("a vector takes any write");
    }
}
