//! Small entities, end to end in chunks.
//!
//! All chunks have one size, so the allocator can use any freed chunk for any new one, and nothing
//! is copied to make room. A record is its length, its key's length, the key and the small fields.
//! A record that was removed has a key of no length, and the unused end of a chunk is zeros.

use crate::model::prefetch::{prefetch_end, prefetch_entry};

pub(super) const CHUNK_BYTES: usize = 8 << 10;
pub(super) const HEADER_BYTES: usize = 2;

/// Where a record is, as if the chunks were one array.
pub(super) type Place = usize;

#[derive(Clone, Copy)]
pub(super) struct Record<'a> {
    pub(super) key: &'a [u8],
    pub(super) small: &'a [u8],
}

impl<'a> Record<'a> {
    /// `None` if the entity is too big for one.
    pub(super) fn new(key: &'a [u8], small: &'a [u8]) -> Option<Self> {
        let record = Self { key, small };
        (!key.is_empty() && record.len() <= u8::MAX.into()).then_some(record)
    }

    pub(super) fn len(&self) -> usize {
        self.key.len() + self.small.len()
    }

    fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[length, key_length], rest) = bytes.split_first_chunk()?;
        let (key, small) = rest[..length.into()].split_at(key_length.into());
        (length > 0).then_some(Self { key, small })
    }
}

type Chunk = [u8; CHUNK_BYTES];

/// Neighbours that move together, within one chunk and to one chunk.
struct Run {
    from: Place,
    to: Place,
    length: usize,
}

#[derive(Default)]
pub(super) struct Records {
    chunks: Vec<Box<Chunk>>,
    end: Place,
    count: usize,
    /// The length of the records that have not been removed, and of those that have.
    live_bytes: usize,
    dead_bytes: usize,
}

impl Records {
    pub(super) fn count(&self) -> usize {
        self.count
    }

    pub(super) fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub(super) fn dead_bytes(&self) -> usize {
        self.dead_bytes
    }

    pub(super) fn push(&mut self, record: Record) -> Place {
        let capacity = self.chunks.len() * CHUNK_BYTES;
        if self.end + HEADER_BYTES + record.len() > capacity {
            self.chunks.push(vec![0; CHUNK_BYTES].try_into().expect("it has that length"));
            self.end = capacity;
        }
        let place = self.end;
        let (header, rest) = self.bytes_mut(place).split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&[record.len() as u8, record.key.len() as u8]);
        let (key, small) = rest[..record.len()].split_at_mut(record.key.len());
        key.copy_from_slice(record.key);
        small.copy_from_slice(record.small);
        self.end += HEADER_BYTES + record.len();
        self.count += 1;
        self.live_bytes += record.len();
        place
    }

    /// Prefetches the memory that the next record will take.
    pub(super) fn prefetch_end(&self) {
        self.chunks.last().inspect(|chunk| prefetch_end(&chunk[..self.end % CHUNK_BYTES]));
    }

    /// Prefetches the list of chunks.
    pub(super) fn prefetch_chunks(&self) {
        prefetch_entry(self.chunks.as_ptr().cast());
    }

    pub(super) fn get(&self, place: Place) -> Record<'_> {
        Record::decode(self.bytes(place)).expect("a record's place")
    }

    /// The rest of the chunk, from `place` on.
    pub(super) fn bytes(&self, place: Place) -> &[u8] {
        &self.chunks[place / CHUNK_BYTES][place % CHUNK_BYTES..]
    }

    pub(super) fn small_mut(&mut self, place: Place) -> &mut [u8] {
        let (header, rest) = self.bytes_mut(place).split_at_mut(HEADER_BYTES);
        &mut rest[header[1].into()..header[0].into()]
    }

    pub(super) fn is_last(&self, place: Place) -> bool {
        place + HEADER_BYTES + self.get(place).len() == self.end
    }

    /// Only the last record leaves no gap.
    pub(super) fn remove(&mut self, place: Place) {
        let length = self.get(place).len();
        self.count -= 1;
        self.live_bytes -= length;
        if !self.is_last(place) {
            self.bytes_mut(place)[1] = 0;
            self.dead_bytes += length;
        } else if !place.is_multiple_of(CHUNK_BYTES) {
            self.bytes_mut(place)[..HEADER_BYTES + length].fill(0);
            self.end = place;
        } else {
            self.chunks.pop();
            let last = self.chunks.last().and_then(|chunk| scan(chunk).last());
            self.end = last
                .map_or(0, |(at, record)| place - CHUNK_BYTES + at + HEADER_BYTES + record.len());
        }
    }

    /// Slides the records over the gaps, each run of neighbours at once. Returns the function that gives a
    /// record's new place for its old one.
    pub(super) fn close_gaps(&mut self) -> impl Fn(Place) -> Place + use<> {
        let (mut runs, mut end) = (Vec::<Run>::new(), 0usize);
        for (place, record) in self.iter() {
            let length = HEADER_BYTES + record.len();
            if end % CHUNK_BYTES + length > CHUNK_BYTES {
                end = end.next_multiple_of(CHUNK_BYTES);
            }
            let begins_chunk = place.is_multiple_of(CHUNK_BYTES) || end.is_multiple_of(CHUNK_BYTES);
            match runs.last_mut().filter(|run| run.from + run.length == place && !begins_chunk) {
                Some(run) => run.length += length,
                None => runs.push(Run { from: place, to: end, length }),
            }
            end += length;
        }
        self.end = 0;
        for &Run { from, to, length } in &runs {
            if to > self.end {
                self.bytes_mut(self.end).fill(0);
            }
            let (source, target) =
                (from % CHUNK_BYTES..from % CHUNK_BYTES + length, to % CHUNK_BYTES);
            match self.chunks.get_disjoint_mut([from / CHUNK_BYTES, to / CHUNK_BYTES]) {
                Ok([old, new]) => new[target..][..length].copy_from_slice(&old[source]),
                Err(_) => self.chunks[to / CHUNK_BYTES].copy_within(source, target),
            }
            self.end = to + length;
        }
        self.chunks.truncate(end.div_ceil(CHUNK_BYTES));
        if !end.is_multiple_of(CHUNK_BYTES) {
            self.bytes_mut(end).fill(0);
        }
        self.dead_bytes = 0;
        move |place| {
            let run = &runs[runs.partition_point(|run| run.from <= place) - 1];
            place - run.from + run.to
        }
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (Place, Record<'_>)> {
        let chunks = (0..).step_by(CHUNK_BYTES).zip(&self.chunks);
        chunks.flat_map(|(start, chunk)| live(chunk).map(move |(at, record)| (start + at, record)))
    }

    /// Frees each chunk as soon as it has been read, so that moving records takes little extra
    /// memory.
    pub(super) fn drain(self, mut take: impl FnMut(Record)) {
        for chunk in self.chunks {
            live(&chunk).for_each(|(_, record)| take(record));
        }
    }

    fn bytes_mut(&mut self, place: Place) -> &mut [u8] {
        &mut self.chunks[place / CHUNK_BYTES][place % CHUNK_BYTES..]
    }
}

fn scan(chunk: &Chunk) -> impl Iterator<Item = (usize, Record<'_>)> {
    let mut next = 0;
    std::iter::from_fn(move || {
        let (at, record) = (next, Record::decode(&chunk[next..])?);
        next += HEADER_BYTES + record.len();
        Some((at, record))
    })
}

fn live(chunk: &Chunk) -> impl Iterator<Item = (usize, Record<'_>)> {
    scan(chunk).filter(|(_, record)| !record.key.is_empty())
}
