//! What is kept of a request ID's hash, and an array of those that wastes no memory as it grows.

/// Low byte first.
pub(super) type Remainder = [u8; 3];

pub(super) fn value(&[a, b, c]: &Remainder) -> u32 {
    u32::from_le_bytes([a, b, c, 0])
}

const CHUNK: usize = 256;

/// In chunks of one size. Arrays that all grew at one pace would leave the allocator's blocks of each
/// smaller size half used.
#[derive(Default)]
pub(super) struct Remainders {
    #[expect(clippy::vec_box, reason = "each chunk is to be an allocation")]
    chunks: Vec<Box<[Remainder; CHUNK]>>,
    len: usize,
}

impl Remainders {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// Prefetches the address of the chunk that has this place.
    pub(super) fn prefetch_chunk(&self, at: usize) {
        crate::model::prefetch::prefetch(self.chunks.as_ptr().wrapping_add(at / CHUNK));
    }

    pub(super) fn extend(&mut self, mut more: &[Remainder]) {
        while !more.is_empty() {
            if self.len == self.chunks.len() * CHUNK {
                self.chunks.push(Box::new([[0; 3]; CHUNK]));
            }
            let room = &mut self.chunks[self.len / CHUNK][self.len % CHUNK..];
            let piece = more.split_off(..room.len().min(more.len())).expect("it is no longer");
            room[..piece.len()].copy_from_slice(piece);
            self.len += piece.len();
        }
    }

    /// Empties it, and keeps the chunks to be filled again.
    pub(super) fn take(&mut self) -> Vec<Remainder> {
        let mut all = Vec::with_capacity(self.chunks.len() * CHUNK);
        self.chunks.iter().for_each(|chunk| all.extend_from_slice(&**chunk));
        all.truncate(std::mem::take(&mut self.len));
        all
    }
}

impl std::ops::Index<usize> for Remainders {
    type Output = Remainder;

    fn index(&self, at: usize) -> &Remainder {
        &self.chunks[at / CHUNK][at % CHUNK]
    }
}

impl std::ops::IndexMut<usize> for Remainders {
    fn index_mut(&mut self, at: usize) -> &mut Remainder {
        &mut self.chunks[at / CHUNK][at % CHUNK]
    }
}

/// Up to this many are sorted by comparing every pair, which takes no branch.
const FEW: usize = 64;

fn sort_few(all: &mut [Remainder]) {
    // Their places make them all different, and the result fits a signed vector's lane.
    let mut keys = [0; FEW];
    let keys = &mut keys[..all.len()];
    (0..keys.len()).for_each(|at| keys[at] = (value(&all[at]) << FEW.ilog2() | at as u32) as i32);
    for &key in &*keys {
        let rank: u32 = keys.iter().map(|other| u32::from(*other < key)).sum();
        let [a, b, c, _] = (key >> FEW.ilog2()).to_le_bytes();
        all[rank as usize] = [a, b, c];
    }
}

/// Sorts by counting, a byte at a time, and leaves the lowest byte to the rare ties.
pub(super) fn sort(all: &mut [Remainder]) {
    if all.len() <= FEW {
        return sort_few(all);
    }
    for byte in [1, 2] {
        let mut starts = [0u32; 257];
        all.iter().for_each(|remainder| starts[usize::from(remainder[byte]) + 1] += 1);
        (1..starts.len()).for_each(|digit| starts[digit] += starts[digit - 1]);
        let unsorted = all.to_vec();
        for remainder in unsorted {
            let start = &mut starts[usize::from(remainder[byte])];
            all[*start as usize] = remainder;
            *start += 1;
        }
    }
    for mut at in 1..all.len() {
        while at > 0 && value(&all[at - 1]) > value(&all[at]) {
            all.swap(at - 1, at);
            at -= 1;
        }
    }
}
