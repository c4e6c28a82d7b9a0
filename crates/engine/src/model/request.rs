//! The records of the input log: batches of requests, each with the way back to its client.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Malformed;
use crate::model::encoding::append;

const FORMAT: u8 = 2;
/// The format, a checksum of all that follows it, the gateway, and its [`Backlog`].
const HEADER_BYTES: usize = 1 + 8 + 8 + 2 + 2 + 4;

/// One run of one gateway process, chosen at random when it starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GatewayId(pub u64);

/// What a gateway says in each record about the calls that workers cannot see. It steers only which
/// calls are shed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// The age of its oldest call that has not run.
    pub age: Duration,
    pub trend: Trend,
    /// How many calls it has throttled or held back since its last record.
    pub throttled: u32,
}

/// How the number of a gateway's unanswered calls has been changing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Trend {
    #[default]
    Steady,
    /// It has just risen, although replies are coming.
    Growing,
    /// It has kept rising, or calls are still being shed because it did.
    Overloaded,
}

/// What a client asks to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Call<'a> {
    #[serde(deserialize_with = "crate::model::text::deserialize")]
    pub entity: &'a str,
    #[serde(deserialize_with = "crate::model::text::deserialize")]
    pub key: &'a str,
    #[serde(deserialize_with = "crate::model::text::deserialize")]
    pub function: &'a str,
    /// A JSON object in canonical form: equal values are equal bytes.
    #[serde(with = "serde_bytes")]
    pub arguments: &'a [u8],
}

/// A [`Call`] whose text is known to be UTF-8, and is not checked again.
#[derive(Clone, Copy, Deserialize)]
pub(crate) struct CheckedCall<'a> {
    pub(crate) entity: &'a [u8],
    pub(crate) key: &'a [u8],
    pub(crate) function: &'a [u8],
    pub(crate) arguments: &'a [u8],
}

impl<'a> From<Call<'a>> for CheckedCall<'a> {
    fn from(Call { entity, key, function, arguments }: Call<'a>) -> Self {
        let [entity, key, function] = [entity, key, function].map(str::as_bytes);
        Self { entity, key, function, arguments }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request<'a> {
    /// The gateway's own number for this attempt, which comes back with the reply.
    pub ticket: u64,
    #[serde(deserialize_with = "crate::model::text::deserialize")]
    pub id: &'a str,
    #[serde(borrow)]
    pub action: Action<'a>,
}

impl Request<'_> {
    /// A gateway sets this bit in the ticket of a call that it traces, to get its functions' spans.
    pub const TRACED: u64 = 1 << 62;
    /// It sets this one in the ticket of a read that it watches, to get the read's [`Sources`](crate::Sources).
    pub const WATCHED: u64 = 1 << 63;
}

/// What a request asks of the owner of its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action<'a> {
    /// Asks what became of the ID, and runs nothing.
    Lookup,
    /// Runs the call, unless the ID is known.
    Run(#[serde(borrow)] Call<'a>),
    /// A call that the gateway's version of the application rejects, but another version may have
    /// run. A known ID is answered as for `Run`. Any other gets `NotFound`, and stays unused.
    CheckId(#[serde(borrow)] Call<'a>),
}

/// The variant of an encoded [`Action`].
#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum ActionKind {
    Lookup,
    Run,
    CheckId,
}

impl<'a> Action<'a> {
    pub fn call(self) -> Option<Call<'a>> {
        match self {
            Self::Lookup => None,
            Self::Run(call) | Self::CheckId(call) => Some(call),
        }
    }
}

/// The parts of an encoded [`Request`] that [`Batch::encoded`] gave. Its call stays encoded.
pub(crate) fn split(request: &[u8]) -> (u64, &[u8], ActionKind, Option<&[u8]>) {
    let ((ticket, id, kind), call) = postcard::take_from_bytes(request).expect("a request");
    (ticket, id, kind, (kind != ActionKind::Lookup).then_some(call))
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
        bytes[9..17].copy_from_slice(&gateway.0.to_le_bytes());
        Self { bytes, requests: 0 }
    }

    pub fn set_backlog(&mut self, Backlog { age, trend, throttled }: Backlog) {
        let millis = u16::try_from(age.as_millis()).unwrap_or(u16::MAX);
        self.bytes[17..19].copy_from_slice(&millis.to_le_bytes());
        self.bytes[20] = trend as u8;
        self.bytes[21..25].copy_from_slice(&throttled.to_le_bytes());
    }

    pub fn push(&mut self, request: &Request<'_>) {
        append(&mut self.bytes, request);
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

/// A record of the input log whose checksum is right, or some of its requests.
#[derive(Clone, Debug)]
pub struct Batch {
    record: bytes::Bytes,
    /// Where the requests lie in it.
    part: Range<usize>,
}

impl Batch {
    pub fn verify(record: bytes::Bytes) -> Result<Self, Malformed> {
        if record.first() != Some(&FORMAT) {
            return Err(Malformed("input record: unknown format"));
        }
        if record.len() < HEADER_BYTES || record[1..9] != xxh3_64(&record[9..]).to_le_bytes() {
            return Err(Malformed("input record: wrong checksum"));
        }
        Ok(Self { part: HEADER_BYTES..record.len(), record })
    }

    pub fn bytes(&self) -> usize {
        self.part.len()
    }

    /// Which bytes of its record it has, unless it has all.
    pub fn part(&self) -> Option<Range<usize>> {
        Some(self.part.clone()).filter(|part| *part != (HEADER_BYTES..self.record.len()))
    }

    /// Another [`part`](Self::part) of the same record.
    pub fn with_part(&self, part: Range<usize>) -> Self {
        Self { record: self.record.clone(), part }
    }

    /// A record of just these requests.
    pub fn to_record(&self) -> bytes::Bytes {
        let bytes = [&self.record[..HEADER_BYTES], &self.record[self.part.clone()]].concat();
        BatchWriter { bytes, requests: 0 }.finish().into()
    }

    pub fn gateway(&self) -> GatewayId {
        GatewayId(u64::from_le_bytes(self.record[9..17].try_into().expect("eight bytes")))
    }

    pub fn backlog(&self) -> Backlog {
        let millis = u16::from_le_bytes([self.record[17], self.record[18]]);
        let trend = match self.record[20] {
            1 => Trend::Growing,
            2 => Trend::Overloaded,
            _ => Trend::Steady,
        };
        let throttled = u32::from_le_bytes(*self.record[21..].first_chunk().expect("a header"));
        Backlog { age: Duration::from_millis(millis.into()), trend, throttled }
    }

    /// Each request with its place in the record, which is a valid [`part`](Self::part).
    pub fn located(&self) -> impl Iterator<Item = (Request<'_>, Range<usize>)> {
        let mut end = self.part.start;
        self.encoded().map(move |(request, bytes)| {
            end += bytes.len();
            (request, end - bytes.len()..end)
        })
    }

    pub fn requests(&self) -> impl Iterator<Item = Request<'_>> {
        self.encoded().map(|(request, _)| request)
    }

    /// Each request with its bytes, which are quicker to pass on than to make again.
    pub(crate) fn encoded(&self) -> impl Iterator<Item = (Request<'_>, &[u8])> {
        let mut rest = &self.record[self.part.clone()];
        std::iter::from_fn(move || {
            let (request, tail) = postcard::take_from_bytes(rest).ok()?;
            Some((request, rest.split_off(..rest.len() - tail.len())?))
        })
    }
}
