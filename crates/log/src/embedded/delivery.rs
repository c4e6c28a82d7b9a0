//! Sends records to a reader, at the [`Pace`] that it has asked for.
//!
//! Calls wait until a few gateways have read a cut, but every worker reads it too. Each message takes the
//! server's time, so the order and the number of those messages decide how soon a call is answered.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_assembly::piece;
use futures::StreamExt;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::frame;
use super::service::{Channel, Form, Service};
use super::wire::Outgoing;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Pace, Record, Stream};

pub(super) async fn send_records(
    service: Arc<dyn Service>,
    channel: Channel,
    from: Offset,
    (form, pace): (Form, Pace),
    outgoing: &mut Outgoing,
) -> Result<(), LogError> {
    let mut other_records = service.cuts().other_records.subscribe();
    // Control records are kept in both forms, since they have so many readers.
    let empties_pieces = form == Form::Bare && channel != Channel::Stream(Stream::Control);
    let kept_form = if empties_pieces { Form::Whole } else { form };
    let mut batches = service.clone().read(channel, from, kept_form);
    // A slow reader pauses once it has all that was there when its last pause ended.
    let mut owed_end = service.control_bounds()?.end;
    loop {
        let Ok(batch) = timeout(TUNING.embedded.heartbeat, batches.next()).await else {
            outgoing.answer(Ok(Bytes::new())).await?;
            continue;
        };
        let Some((frames, next)) = batch.transpose()? else { return Ok(()) };
        let is_small = frames.len() < 200_000;
        if pace != Pace::First {
            yield_now().await;
        }
        outgoing.answer(Ok(if empties_pieces { empty_pieces(frames) } else { frames })).await?;
        if empties_pieces && crate::flip::on(1) && is_small {
            tokio::time::sleep(std::time::Duration::from_millis(3)).await;
        }
        if pace == Pace::Slow && next >= owed_end {
            // At random, so that these readers do not all come at once.
            let pause = TUNING.embedded.slow_read_pause.mul_f64(rand::random_range(0.8..1.0));
            let _ = timeout(pause, other_records.changed()).await;
            owed_end = service.control_bounds()?.end;
        }
    }
}

/// Anything that is damaged stays as it is, so that the reader reports it.
fn empty_pieces(frames: Bytes) -> Bytes {
    let (mut rest, mut emptied, mut copied) = (frames.clone(), Vec::new(), 0);
    while let Some(Record { offset, bytes }) = frame::decode(&mut rest) {
        if piece::body(&bytes).is_some() {
            let end = frames.len() - rest.len();
            emptied.extend_from_slice(&frames[copied..end - bytes.len() - frame::HEADER_BYTES]);
            frame::encode(offset, &piece::encode(&[]), &mut emptied);
            copied = end;
        }
    }
    if copied == 0 { frames } else { [&emptied, &frames[copied..]].concat().into() }
}

#[test]
fn only_sound_pieces_are_emptied() {
    let (full, empty, calls) = (piece::encode(b"output"), piece::encode(&[]), Bytes::from("calls"));
    let broken = full.slice(..full.len() - 1);
    let frames = |piece| frame::encode_all(7, [&calls, piece, piece, &broken, piece].into_iter());
    assert_eq!(empty_pieces(frames(&full).into()), frames(&empty));

    let mut damaged = frame::encode_all(7, [&full, &full].into_iter());
    damaged[0] ^= 1;
    assert_eq!(empty_pieces(damaged.clone().into()), damaged);
}
