//! What a partition hands to its snapshot.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_bytes::Bytes;

use crate::model::encoding::{append, read_all};
use crate::model::prefetch::prefetch_end;

/// The writes to one partition since its last checkpoint.
///
/// To a snapshot a partition is a map from bytes to bytes. Small writes are only appended here, so
/// that sorting them, and dropping those that were overwritten, happens off the engine's thread.
#[derive(Clone, Debug, Default)]
pub struct Changes {
    /// The cluster's time at the checkpoint. The snapshot may drop the replies that have expired.
    pub time: u64,
    /// The kinds of which these writes include every live entry, so that older ones are not needed.
    pub whole_kinds: Vec<u8>,
    appended: Vec<u8>,
    /// Large values are shared with the state, not copied.
    shared: BTreeMap<Vec<u8>, Option<Arc<[u8]>>>,
    shared_bytes: usize,
    /// Where the writes begin that have not been [copied](Self::copy_recent), and their shared keys.
    recent_start: usize,
    recent_shared: Vec<Vec<u8>>,
}

impl Changes {
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        self.append(key, Some(value));
    }

    /// As [`put`](Self::put), for a key that is `kind` followed by `rest`.
    pub(crate) fn put_kind(&mut self, kind: u8, rest: &[u8], value: &[u8]) {
        append(&mut self.appended, &(1 + rest.len(), kind));
        self.appended.extend_from_slice(rest);
        append(&mut self.appended, &Some(Bytes::new(value)));
    }

    pub fn delete(&mut self, key: &[u8]) {
        self.append(key, None);
    }

    /// Sets or deletes a large value. A key is written either this way or the other, never both.
    pub fn share(&mut self, key: Vec<u8>, value: Option<Arc<[u8]>>) {
        self.recent_shared.push(key.clone());
        self.shared_bytes += value.as_ref().map_or(0, |value| value.len());
        self.shared_bytes -= self.shared.insert(key, value).flatten().map_or(0, |old| old.len());
    }

    pub(crate) fn prefetch_end(&self) {
        prefetch_end(&self.appended);
    }

    pub fn is_empty(&self) -> bool {
        self.appended.is_empty() && self.shared.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.appended.len() + self.shared_bytes
    }

    /// Without the large values, which the state holds too.
    pub(crate) fn small_bytes(&self) -> usize {
        self.appended.len()
    }

    /// Keys with their new values, or `None` if deleted. Of two with one key, the later counts.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let shared = self.shared.iter().map(|(key, value)| (&key[..], value.as_deref()));
        read_all(&self.appended).chain(shared)
    }

    /// The small writes that have not been [copied](Self::copy_recent).
    pub(crate) fn recent_bytes(&self) -> usize {
        self.appended.len() - self.recent_start
    }

    /// Adds the writes since the last call to `out`, each in the form that `iter` gives.
    pub(crate) fn copy_recent(&mut self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.appended[self.recent_start..]);
        self.recent_start = self.appended.len();
        for key in self.recent_shared.drain(..) {
            append(out, &(Bytes::new(&key), self.shared[&key].as_deref().map(Bytes::new)));
        }
    }

    fn append(&mut self, key: &[u8], value: Option<&[u8]>) {
        append(&mut self.appended, &(Bytes::new(key), value.map(Bytes::new)));
    }
}
