//! Sends records to a reader, at the [`Pace`] that it has asked for.
//!
//! Calls wait until a few gateways have read a cut, but every worker reads it too. Each message takes the
//! server's time, so the order and the number of those messages decide how soon a call is answered.
//!
//! Most readers are slow ones. After a stall the cuts hold the input that was late, and a megabyte for each of those
//! would fill the server's link and stall it again. So they take turns for large batches: journal/late-input.md.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::piece;
use futures::StreamExt;
use tokio::sync::Mutex;
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};

use super::frame;
use super::service::{Channel, Form, Service};
use super::wire::Outgoing;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Pace, Record, Stream};

/// A slow reader's batch has at most this size while cuts hold no input.
const USUAL_SLOW_BYTES: usize = 64 << 10;
/// For larger ones. It is about an eighth of a link of 2 Gbit/s.
const SLOW_BYTES_PER_SECOND: f64 = 32e6;

pub(super) async fn send_records(
    service: Arc<dyn Service>,
    channel: Channel,
    from: Offset,
    (form, pace): (Form, Pace),
    outgoing: &mut Outgoing,
) -> Result<(), LogError> {
    let mut other_records = service.cuts().other_records.subscribe();
    // Control records are kept in both forms, since they have so many readers.
    let is_input = form == Form::Bare && channel != Channel::Stream(Stream::Control);
    let kept_form = if is_input { Form::Whole } else { form };
    let mut batches = service.clone().read(channel, from, kept_form);
    // A slow reader pauses once it has all that was there when its last pause ended.
    let mut owed_end = service.control_bounds()?.end;
    loop {
        let Ok(batch) = timeout(TUNING.embedded.heartbeat, batches.next()).await else {
            outgoing.answer(Ok(Bytes::new())).await?;
            continue;
        };
        let Some((frames, next)) = batch.transpose()? else { return Ok(()) };
        if pace == Pace::Slow {
            let mut turn = pin!(service.cuts().slow_turns.take(frames.len()));
            while timeout(TUNING.embedded.heartbeat, &mut turn).await.is_err() {
                outgoing.answer(Ok(Bytes::new())).await?;
            }
        }
        if pace != Pace::First {
            yield_now().await;
        }
        let may_gather = is_input && frames.len() < TUNING.read_batch_bytes / 4;
        outgoing.answer(Ok(if is_input { empty_pieces(frames) } else { frames })).await?;
        if let Some(pause) = may_gather.then(|| service.input_pause()).filter(|it| !it.is_zero()) {
            sleep(pause).await;
        }
        if pace == Pace::Slow && next >= owed_end {
            // At random, so that these readers do not all come at once.
            let pause = TUNING.embedded.slow_read_pause.mul_f64(rand::random_range(0.8..1.0));
            let _ = timeout(pause, other_records.changed()).await;
            owed_end = service.control_bounds()?.end;
        }
    }
}

/// Bounds the rate at which all slow readers together get large batches.
#[derive(Default)]
pub(super) struct SlowTurns(Mutex<()>);

impl SlowTurns {
    /// Ends when a batch of this size may leave.
    async fn take(&self, bytes: usize) {
        if bytes > USUAL_SLOW_BYTES {
            let _turn = self.0.lock().await;
            sleep(Duration::from_secs_f64(bytes as f64 / SLOW_BYTES_PER_SECOND)).await;
        }
    }
}

/// A worker has had most input as previews, and needs the log's word only when its epoch ends. Until then each message
/// only takes its machine's time, and the leader's. Where a `commit` is quick, messages are cheap too.
pub(super) fn input_pause(commit: Duration, epoch: Duration) -> Duration {
    // A timer is late by half of its millisecond.
    let pause = commit.min(epoch / 3).min(TUNING.replica.max_input_pause);
    pause.saturating_sub(Duration::from_micros(500))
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
fn input_is_gathered_only_where_commits_and_epochs_are_both_slow() {
    let micros = |[commit, epoch]: [u64; 2]| {
        input_pause(Duration::from_micros(commit), Duration::from_micros(epoch)).as_micros()
    };
    let cases = [[400, 14_000], [9000, 1200], [3500, 14_000], [9000, 6000], [500_000, 500_000]];
    assert_eq!(cases.map(micros), [0, 0, 3000, 1500, 3500]);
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

#[tokio::test(start_paused = true)]
async fn slow_readers_take_turns_for_large_batches_and_small_ones_pass_them() {
    let (turns, began) = (SlowTurns::default(), tokio::time::Instant::now());
    let millis =
        futures::future::join_all([800_000, 1_600_000, 40_000, 800_000].map(async |bytes| {
            turns.take(bytes).await;
            began.elapsed().as_millis()
        }));
    assert_eq!(millis.await, [25, 75, 0, 100]);
}
