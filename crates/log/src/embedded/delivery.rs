//! Sends records to a reader, at the [`Pace`] that it has asked for.
//!
//! Calls wait until a few gateways have read a cut, but every worker reads it too. Each message takes the
//! server's time, so the order and the number of those messages decide how soon a call is answered.

use std::sync::Arc;

use bytes::Bytes;
use futures::StreamExt;
use tokio::task::yield_now;
use tokio::time::timeout;

use super::service::{Channel, Form, Service};
use super::wire::Outgoing;
use crate::tuning::TUNING;
use crate::{LogError, Offset, Pace};

pub(super) async fn send_records(
    service: Arc<dyn Service>,
    channel: Channel,
    from: Offset,
    (form, pace): (Form, Pace),
    outgoing: &mut Outgoing,
) -> Result<(), LogError> {
    let mut other_records = service.cuts().other_records.subscribe();
    let mut batches = service.clone().read(channel, from, form);
    // A slow reader pauses once it has all that was there when its last pause ended.
    let mut owed_end = service.control_bounds()?.end;
    loop {
        let Ok(batch) = timeout(TUNING.embedded.heartbeat, batches.next()).await else {
            outgoing.answer(Ok(Bytes::new())).await?;
            continue;
        };
        let Some((frames, next)) = batch.transpose()? else { return Ok(()) };
        if pace != Pace::First {
            yield_now().await;
        }
        outgoing.answer(Ok(frames)).await?;
        if !crate::is_off("slow") && pace == Pace::Slow && next >= owed_end {
            // At random, so that these readers do not all come at once.
            let pause = TUNING.embedded.slow_read_pause.mul_f64(rand::random_range(0.8..1.0));
            let _ = timeout(pause, other_records.changed()).await;
            owed_end = service.control_bounds()?.end;
        }
    }
}
