//! The records of the input log: batches of requests, each with the way back to its client.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Malformed;

const FORMAT: u8 = 1;
/// The format, a checksum of all that follows it, and the gateway.
const HEADER_BYTES: usize = 1 + 8 + 8;

/// One run of one gateway process, chosen at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatewayId(pub u64);

/// What a client asks to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call<'a> {
    pub entity: &'a str,
    pub key: &'a str,
    pub function: &'a str,
    /// A JSON object in canonical form: equal values are equal bytes.
    #[serde(with = "serde_bytes")]
    pub arguments: &'a [u8],
}

impl Call<'_> {
    /// Enough room to encode it.
    pub(crate) fn size(&self) -> usize {
        self.entity.len() + self.key.len() + self.function.len() + self.arguments.len() + 8
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<'a> {
    /// The gateway's own number for this attempt, which comes back with the reply.
    pub ticket: u64,
    pub id: &'a str,
    /// `None` asks what became of `id`, and runs nothing.
    #[serde(borrow)]
    pub call: Option<Call<'a>>,
}

/// Builds one record of the input log.
#[derive(Debug)]
pub struct BatchWriter {
    bytes: Vec<u8>,
    requests: usize,
}

impl BatchWriter {
    pub fn new(gateway: GatewayId) -> Self {
        let mut bytes = vec![0; HEADER_BYTES];
        bytes[0] = FORMAT;
        bytes[9..].copy_from_slice(&gateway.0.to_le_bytes());
        Self { bytes, requests: 0 }
    }

    pub fn push(&mut self, request: &Request<'_>) {
        postcard::to_io(request, &mut self.bytes).expect("a vector takes any write");
        self.requests += 1;
    }

    pub fn requests(&self) -> usize {
        self.requests
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn finish(mut self) -> Vec<u8> {
        let checksum = xxh3_64(&self.bytes[9..]);
        self.bytes[1..9].copy_from_slice(&checksum.to_le_bytes());
        self.bytes
    }
}

/// A record of the input log whose checksum is right.
#[derive(Clone, Debug)]
pub struct Batch(bytes::Bytes);

impl Batch {
    pub fn verify(record: bytes::Bytes) -> Result<Self, Malformed> {
        if record.len() < HEADER_BYTES || record[0] != FORMAT {
            return Err(Malformed("input record: unknown format"));
        }
        if record[1..9] != xxh3_64(&record[9..]).to_le_bytes() {
            return Err(Malformed("input record: wrong checksum"));
        }
        Ok(Self(record))
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn gateway(&self) -> GatewayId {
        GatewayId(u64::from_le_bytes(self.0[9..HEADER_BYTES].try_into().expect("eight bytes")))
    }

    pub fn requests(&self) -> impl Iterator<Item = Request<'_>> {
        let mut rest = &self.0[HEADER_BYTES..];
        std::iter::from_fn(move || {
            let (request, tail) = postcard::take_from_bytes(rest).ok()?;
            rest = tail;
            Some(request)
        })
    }
}
