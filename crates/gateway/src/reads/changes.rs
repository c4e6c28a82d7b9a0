//! Reads the cuts with their outputs, to learn which entities have changed.
//!
//! This is a second reader of the control log, since outputs are large, and no reply may wait behind them.

use epochwright_cluster::shared_reads::Outputs;
use epochwright_cluster::{ControlLog, ControlRecord};
use epochwright_engine::{Epoch, SourceId};
use epochwright_log::{Log, detach};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::time::sleep;

use crate::tuning::TUNING;

/// Each epoch with what it has changed, if that is known.
pub(super) type Changes = BoxStream<'static, (Epoch, Option<Vec<SourceId>>)>;

/// Starts behind what `control` has read. It ends, after a pause, if the log cannot go on from there.
pub(super) fn follow(log: &dyn Log, control: &ControlLog) -> Option<Changes> {
    let before = (control.last_cut()?.epoch, None);
    let state = (log.read_whole(control.next_offset()), Outputs::default());
    let changes = stream::unfold(state, async |(mut records, mut outputs)| {
        while let Ok(Some(whole)) = records.try_next().await
            && let (record, attachment) = detach(&whole.bytes)
            && let Ok(record) = ControlRecord::decode(&record)
        {
            if let ControlRecord::Cut(cut) = record {
                let changed = outputs.changed_by(&cut, &attachment);
                return Some(((cut.epoch, changed), (records, outputs)));
            }
        }
        sleep(TUNING.links.control_retry_pause).await;
        None
    });
    Some(stream::iter([before]).chain(changes).boxed())
}
