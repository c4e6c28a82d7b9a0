//! The final replies to one partition's request IDs.
//!
//! Replies are never changed, so they are appended to chunks, one for each checkpoint, and a
//! rollback just takes the newest chunks away.

use hashbrown::HashTable;
use serde_bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A chunk is also closed at this size, so that growing one never copies much.
const CHUNK_BYTES: usize = 1 << 20;

struct Place {
    hash: u64,
    chunk: u32,
    offset: u32,
}

pub(super) struct Replies {
    index: HashTable<Place>,
    /// Never empty.
    chunks: Vec<Vec<u8>>,
}

impl Replies {
    pub(super) fn new() -> Self {
        Self { index: HashTable::new(), chunks: vec![Vec::new()] }
    }

    pub(super) fn get(&self, hash: u64, id: &[u8]) -> Option<&[u8]> {
        let found = self.index.find(hash, |place| place.hash == hash && self.at(place).0 == id)?;
        Some(self.at(found).1)
    }

    pub(super) fn insert(&mut self, hash: u64, id: &[u8], reply: &[u8]) {
        if self.chunks.last().is_some_and(|chunk| chunk.len() >= CHUNK_BYTES) {
            self.mark();
        }
        let chunk = self.chunks.len() - 1;
        let place = Place { hash, chunk: chunk as u32, offset: self.chunks[chunk].len() as u32 };
        self.index.insert_unique(hash, place, |place| place.hash);
        crate::post::append(&mut self.chunks[chunk], &(Bytes::new(id), Bytes::new(reply)));
    }

    /// Returns a mark that [`truncate`](Self::truncate) can go back to.
    pub(super) fn mark(&mut self) -> usize {
        if let Some(chunk) = self.chunks.last_mut().filter(|chunk| !chunk.is_empty()) {
            chunk.shrink_to_fit();
            self.chunks.push(Vec::new());
        }
        self.chunks.len() - 1
    }

    pub(super) fn truncate(&mut self, mark: usize) {
        for chunk in self.chunks.drain(mark..) {
            for (id, _) in crate::post::read_all::<(&[u8], &[u8])>(&chunk) {
                let hash = xxh3_64(id);
                let undone = |place: &Place| place.hash == hash && place.chunk as usize >= mark;
                self.index.find_entry(hash, undone).map(|entry| entry.remove()).ok();
            }
        }
        self.chunks.push(Vec::new());
    }

    pub(super) fn fingerprint(&self) -> u64 {
        let hashes = self.index.iter().map(|place| xxh3_64_with_seed(self.at(place).1, place.hash));
        hashes.fold(0, u64::wrapping_add)
    }

    fn at(&self, place: &Place) -> (&[u8], &[u8]) {
        postcard::from_bytes(&self.chunks[place.chunk as usize][place.offset as usize..])
            .expect("the index points at entries")
    }
}
