//! Reads request bodies, with limits on their size, their time and their total memory.

use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use hyper::header::CONTENT_ENCODING;
use hyper::http::request::Parts;
use tokio::time::{sleep, timeout};

use super::open_requests::OpenRequest;
use crate::backpressure::{Backpressure, Charge, Token};
use crate::outcome::Refusal;
use crate::tuning::TUNING;

pub(super) const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

pub(super) struct Received {
    pub(super) bytes: Bytes,
    _memory: Option<Charge>,
}

/// Reads all of `body`, which may have at most `most` bytes, and returns it without a byte order mark.
/// `what` names it in errors.
pub(super) async fn receive(
    head: &Parts,
    token: Token,
    body: &mut Incoming,
    what: &str,
    most: usize,
    backpressure: &Backpressure,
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
            // Most bodies arrive in one piece. They need no copy, and are accepted even if slow
            // bodies use up the budget.
            if pieces.is_empty() && body.is_end_stream() {
                return Ok(Received { bytes: piece, _memory: None });
            }
            let promised = length + body.size_hint().lower() as usize;
            let share = || backpressure.arriving_bytes.of(token);
            let charge = memory.get_or_insert_with(|| share().charge(0));
            if !charge.budget().may_grow(promised, TUNING.backlog.arriving_bytes) {
                return Err(Refusal::OVERLOADED);
            }
            if pieces.is_empty() {
                pieces.reserve(promised.min(piece.len() * TUNING.http.body_reserve_factor));
            }
            pieces.extend_from_slice(&piece);
            charge.set(length);
        }
        Ok(Received { bytes: pieces.into(), _memory: memory })
    };
    let mut received = tokio::select! {
        biased;
        received = read => received?,
        () = overdue(token, backpressure) => return Err(Refusal::BODY_INCOMPLETE),
    };
    check_encoding(head, &received.bytes)?;
    if received.bytes.starts_with(BYTE_ORDER_MARK) {
        received.bytes.advance(BYTE_ORDER_MARK.len());
    }
    Ok(received)
}

/// Refuses a compressed body or one in UTF-16 as a whole, since its lines would be noise.
fn check_encoding(head: &Parts, body: &[u8]) -> Result<(), Refusal> {
    let found = match body {
        [0x1f, 0x8b, ..] => "is compressed with gzip".into(),
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => "has the byte order mark of UTF-16".into(),
        [b' '..=b'~', 0, ..] | [0, b' '..=b'~', ..] => "is in UTF-16".into(),
        // Some clients name a character set in this header, so it counts only if the body is not UTF-8.
        _ => match head.headers.get(CONTENT_ENCODING) {
            Some(name) if name != "identity" && str::from_utf8(body).is_err() => {
                format!("has the Content-Encoding {name:?}")
            }
            _ => return Ok(()),
        },
    };
    let message = format!("the body {found}; send it as UTF-8, without compression");
    Err(Refusal::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "bad_request", message))
}

/// Ends when a body has had its time, which is short if its token's slow bodies leave little room.
async fn overdue(token: Token, backpressure: &Backpressure) {
    let mut waited = TUNING.http.timeout_when_short;
    sleep(waited).await;
    let share = backpressure.arriving_bytes.of(token);
    while waited < TUNING.http.body_timeout && !share.is_heavy(TUNING.backlog.arriving_bytes) {
        sleep(TUNING.http.delivery_check_interval).await;
        waited += TUNING.http.delivery_check_interval;
    }
}

/// Reads and discards the rest of a body. Many clients send the whole body before they read
/// anything, and would get a connection reset instead of the response if it were left unread.
pub(super) async fn discard(mut body: Incoming, request: &OpenRequest) {
    async fn drain(body: &mut Incoming) {
        while let Some(Ok(_)) = body.frame().await {}
    }
    if !body.is_end_stream() && timeout(TUNING.http.discard_wait, drain(&mut body)).await.is_err() {
        let request = request.clone();
        tokio::spawn(async move {
            let _ = timeout(TUNING.http.body_timeout, drain(&mut body)).await;
            drop(request);
        });
    }
}
