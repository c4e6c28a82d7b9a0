//! Checksummed blocks, of which every object is made.
//!
//! ```text
//! block = length: u32, checksum: u32, body
//! ```
//!
//! The checksum also covers the object's name and the block's offset, so a sound block that comes
//! from the wrong place fails it.

use crc32fast::Hasher;

use crate::Error;
use crate::name::ObjectName;

const HEADER_BYTES: usize = 8;

/// Writes and checks the blocks of one object.
#[derive(Clone, Copy)]
pub(crate) struct Seal {
    pub object: ObjectName,
    seed: u32,
}

impl Seal {
    pub(crate) fn new(object: ObjectName) -> Self {
        Self { object, seed: crc32fast::hash(object.to_string().as_bytes()) }
    }

    /// Leaves room for a header. The body follows, and then [`close`](Self::close).
    pub(crate) fn begin(bytes: &mut Vec<u8>) {
        bytes.extend([0; HEADER_BYTES]);
    }

    pub(crate) fn close(&self, block: &mut [u8], offset: u64) {
        let (header, body) = block.split_at_mut(HEADER_BYTES);
        let length = u32::try_from(body.len()).expect("a block is under 4 GiB");
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..].copy_from_slice(&self.checksum(body, offset));
    }

    /// Returns the body of the block that `bytes` begin with, and what follows it.
    pub(crate) fn open<'a>(
        &self,
        bytes: &'a [u8],
        offset: u64,
    ) -> Result<(&'a [u8], &'a [u8]), Error> {
        let split = || {
            let (length, rest) = bytes.split_first_chunk()?;
            let (checksum, rest) = rest.split_first_chunk()?;
            let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            (*checksum == self.checksum(body, offset)).then_some((body, rest))
        };
        split().ok_or_else(|| Error::corrupt(self.object, "a block fails its checksum"))
    }

    fn checksum(&self, body: &[u8], offset: u64) -> [u8; 4] {
        let mut hasher = Hasher::new_with_initial(self.seed);
        hasher.update(&offset.to_le_bytes());
        hasher.update(body);
        hasher.finalize().to_le_bytes()
    }
}
