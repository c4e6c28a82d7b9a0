//! Request bodies, bounded in size, in time, and in the memory that all of them hold together.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use tokio::time::timeout;

use crate::admission::{Admission, Charge};
use crate::limits;
use crate::outcome::Refusal;

/// How long a refusal waits for the body that it refuses.
const COURTESY: Duration = Duration::from_millis(250);
/// Room is made for at most this many times what a client has really sent.
const TRUST: usize = 32;

pub(super) struct Received {
    pub(super) bytes: Bytes,
    _memory: Option<Charge>,
}

/// Reads all of `body`, which is `what` and may have `most` bytes.
pub(super) async fn receive(
    body: &mut Incoming,
    what: &str,
    most: usize,
    admission: &Admission,
) -> Result<Received, Refusal> {
    let too_large = || Refusal::too_large(what, most, "bytes");
    if body.size_hint().lower() > most as u64 {
        return Err(too_large());
    }
    let read = async {
        let (mut pieces, mut length, mut memory) = (Vec::new(), 0, None);
        while let Some(frame) = body.frame().await {
            // Nothing has been run, but a broken connection always means `retry`.
            let Ok(piece) = frame.map_err(|_| Refusal::BODY_INCOMPLETE)?.into_data() else { break };
            length += piece.len();
            if length > most {
                return Err(too_large());
            }
            // The usual body comes in one piece: it needs no copy, and slow ones cannot crowd it out.
            if pieces.is_empty() && body.is_end_stream() {
                return Ok(Received { bytes: piece, _memory: None });
            }
            if admission.arriving_bytes.used() >= limits::ARRIVING_BYTES {
                return Err(Refusal::OVERLOADED);
            }
            if pieces.is_empty() {
                let promised = piece.len() + body.size_hint().lower() as usize;
                pieces.reserve(promised.min(piece.len() * TRUST));
            }
            pieces.extend_from_slice(&piece);
            memory.get_or_insert_with(|| admission.arriving_bytes.charge(0)).set(length);
        }
        Ok(Received { bytes: pieces.into(), _memory: memory })
    };
    timeout(limits::SENDING_A_BODY, read).await.unwrap_or(Err(Refusal::BODY_INCOMPLETE))
}

/// Throws away what is left of a body. Many clients send all of it before they read anything, and
/// would see a reset instead of the response if it were left unread.
pub(super) async fn discard(mut body: Incoming) {
    async fn drain(body: &mut Incoming) {
        while let Some(Ok(_)) = body.frame().await {}
    }
    if !body.is_end_stream() && timeout(COURTESY, drain(&mut body)).await.is_err() {
        tokio::spawn(async move { timeout(limits::SENDING_A_BODY, drain(&mut body)).await });
    }
}
