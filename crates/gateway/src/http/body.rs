//! Reads request bodies, with limits on their size, their time and their total memory.

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::http::request::Parts;
use tokio::time::{sleep, timeout};

use super::access::token;
use super::open_requests::OpenRequest;
use crate::backpressure::{Backpressure, Charge};
use crate::outcome::Refusal;
use crate::tuning::TUNING;

pub(super) struct Received {
    pub(super) bytes: Bytes,
    _memory: Option<Charge>,
}

/// Reads all of `body`, which may have at most `most` bytes. `what` names it in errors.
pub(super) async fn receive(
    head: &Parts,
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
            let share = || backpressure.arriving_bytes.of(token(&head.headers));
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
    tokio::select! {
        biased;
        received = read => received,
        () = overdue(backpressure) => Err(Refusal::BODY_INCOMPLETE),
    }
}

/// Ends when a body has had its time, which is short if slow bodies are about to get others refused.
async fn overdue(backpressure: &Backpressure) {
    let mut waited = TUNING.http.timeout_when_short;
    sleep(waited).await;
    while waited < TUNING.http.body_timeout
        && backpressure.arriving_bytes.used() < TUNING.backlog.arriving_bytes / 2
    {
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
