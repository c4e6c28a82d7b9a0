//! Checksummed blocks, of which every object is made.
//!
//! ```text
//! block = length: u32, checksum: u32, body
//! ```
//!
//! The checksum also covers the object's name and the block's offset, so an intact block from the
//! wrong place fails the check. In a segment it is combined with the object's [`Salt`] too, so one from
//! the wrong cluster fails as well.

use crc_fast::{CrcAlgorithm, Digest};

use crate::Error;
use crate::name::{ObjectName, Salt};

pub(crate) const HEADER_BYTES: usize = 8;

/// A block that is read from the end of its object, without knowing its offset, uses this instead. It
/// has no salt, since the reader may not know that yet.
pub(crate) const NO_OFFSET: u64 = u64::MAX;

/// The length, with its header, that the block at the start of `bytes` claims to have.
pub(crate) fn length_of_block(bytes: &[u8]) -> Option<u64> {
    bytes.first_chunk().map(|length| u64::from(u32::from_le_bytes(*length)) + HEADER_BYTES as u64)
}

/// Writes and checks the blocks of one object.
#[derive(Clone, Copy)]
pub(crate) struct Framing {
    pub object: ObjectName,
    seed: u32,
}

impl Framing {
    pub(crate) fn new(object: ObjectName) -> Self {
        Self { object, seed: crc_fast::crc32_iso_hdlc(object.to_string().as_bytes()) }
    }

    /// Reserves space for a header. Append the body next, and then call [`close`](Self::close).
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

    /// The salt with which an object's first block passes its checksum.
    pub(crate) fn infer_salt(&self, object: &[u8]) -> Option<Salt> {
        let (header, body) =
            object.get(..length_of_block(object)? as usize)?.split_at(HEADER_BYTES);
        let [stored, computed] =
            [*header.last_chunk()?, self.checksum(body, 0)].map(u32::from_le_bytes);
        Some(Salt(stored ^ computed ^ self.object.salt.0))
    }

    /// The length of the intact blocks that `bytes` begin with.
    pub(crate) fn intact_bytes(&self, bytes: &[u8], offset: u64) -> u64 {
        let mut intact = 0;
        while let Ok((_, rest)) = self.open(&bytes[intact..], offset + intact as u64) {
            intact = bytes.len() - rest.len();
        }
        intact as u64
    }

    fn checksum(&self, body: &[u8], offset: u64) -> [u8; 4] {
        // Continue from the checksum of the name, which is the inverse of the hasher's state after
        // the name.
        let mut hasher =
            Digest::new_with_init_state(CrcAlgorithm::Crc32IsoHdlc, (!self.seed).into());
        hasher.update(&offset.to_le_bytes());
        hasher.update(body);
        let salt = if offset == NO_OFFSET { 0 } else { self.object.salt.0 };
        (hasher.finalize() as u32 ^ salt).to_le_bytes()
    }
}
