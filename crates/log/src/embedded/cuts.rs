//! Completes cuts from their parts, by the rule of [`Assembly`], on a lone log and on a leader alike.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_assembly::{Assembly, CutName, Part, Receipt};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use super::delivery::SlowTurns;
use super::service::{Appended, Channel, Service};
use crate::{
    ATTACHMENT_HEADER_BYTES, LogError, MAX_RECORD_BYTES, Offset, PartOutcome, Rank, Stream, attach,
};

/// The incomplete cuts of one run of the log.
pub(super) struct Cuts {
    assembly: Arc<Mutex<Assembly>>,
    /// Held while cuts are queued, which keeps them in order.
    turn: tokio::sync::Mutex<()>,
    /// When the last cut was complete, and how long after the one before.
    last: Mutex<(Instant, Duration)>,
    /// Changes when a control record that is no cut has been stored, such as a view that evicts a hub.
    pub(super) other_records: watch::Sender<()>,
    pub(super) slow_turns: SlowTurns,
}

/// A cut on its way to the disk. Unless it is known to have arrived, the next part has it appended again.
struct Appending {
    assembly: Arc<Mutex<Assembly>>,
    cut: CutName,
    is_stored: bool,
}

impl Appending {
    /// Ends with the cut's epoch and offset.
    async fn finish(mut self, stored: Appended) -> Result<(u64, Offset), LogError> {
        let offset = stored.await?;
        self.is_stored = true;
        Ok((self.cut.epoch, offset))
    }
}

impl Drop for Appending {
    fn drop(&mut self) {
        if !self.is_stored {
            self.assembly.lock().append_failed(self.cut);
        }
    }
}

impl Default for Cuts {
    fn default() -> Self {
        let assembly = Assembly::new(MAX_RECORD_BYTES - ATTACHMENT_HEADER_BYTES);
        Cuts {
            assembly: Arc::new(assembly.into()),
            turn: ().into(),
            last: Mutex::new((Instant::now(), Duration::ZERO)),
            other_records: watch::Sender::new(()),
            slow_turns: SlowTurns::default(),
        }
    }
}

impl Cuts {
    /// About how long the last epoch took.
    pub(super) fn interval(&self) -> Duration {
        self.last.lock().1
    }

    /// Ends at a moment when no cut is incomplete.
    pub(super) async fn await_gap(&self) {
        while !self.assembly.lock().is_between_cuts() {
            sleep(Duration::from_millis(1)).await;
        }
    }
}

/// Takes a part whose sender has `read` the control log so far, and queues the cuts that it completes. The
/// future ends once those are durable, and at once if there are none.
pub(super) async fn add_part(
    service: &dyn Service,
    part: Part,
    read: Offset,
) -> Result<BoxFuture<'static, Result<PartOutcome, LogError>>, LogError> {
    let (Cuts { assembly, turn, last, .. }, view) = (service.cuts(), part.cut.view);
    let (mut receipt, has_whole) = {
        let mut assembly = assembly.lock();
        (Ok(assembly.put(part)), assembly.has_whole(view))
    };
    let (control, mut appends) = (Channel::Stream(Stream::Control), Vec::new());
    if has_whole {
        let _turn = turn.lock().await;
        let interval = last.lock().0.elapsed();
        *last.lock() = (Instant::now(), interval);
        // One member's `read` is a fence for the whole view, and for no other.
        let next_whole = || assembly.lock().next_whole(view);
        while let Some(whole) = next_whole() {
            let appending =
                Appending { assembly: assembly.clone(), cut: whole.cut, is_stored: false };
            let rank = if whole.is_work { Rank::Work } else { Rank::Essential };
            let record = attach(whole.record, &whole.attachment);
            let head = record.len() - whole.attachment.iter().map(Bytes::len).sum::<usize>();
            let spans =
                whole.spans.into_iter().map(|(at, it)| (head + at.start..head + at.end, it));
            let stored = match service.admit(rank, record.len(), read) {
                Ok(()) => service.append_copied(&control, record, spans.collect()).await?,
                Err(LogError::Refused(_)) => {
                    assembly.lock().refuse(whole.cut);
                    receipt = Ok(Receipt::Refused);
                    break;
                }
                Err(error) => {
                    receipt = Err(error);
                    break;
                }
            };
            // An append holds room in the queue until its future ends, and the next one may need that room.
            appends.push(tokio::spawn(appending.finish(stored)));
            if let Some(behind) = whole.behind {
                tokio::spawn(
                    service.append_as(Rank::Essential, &control, vec![behind], read).await?,
                );
            }
        }
    }
    let outcome = async move {
        let mut stored = Vec::new();
        for append in appends {
            stored.push(append.await.map_err(LogError::unavailable)??);
        }
        receipt.map(|receipt| PartOutcome { receipt, stored })
    };
    Ok(outcome.boxed())
}
