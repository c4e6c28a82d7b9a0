//! Brings in the large values that partitions were loaded without, while those partitions serve.
//!
//! There are two lanes, each with one request out at a time. The urgent one asks for what
//! transactions have tried to read, and the steady one for all the rest, at a bounded rate and
//! while there is room.
//!
//! Both read from the newest announced checkpoint. A value is wanted only while the present state,
//! or one that a rollback can return to, has it, so that checkpoint has it too, wherever compaction
//! has moved it. Clean-up cannot pass that checkpoint before this worker has saved a newer one.
//!
//! What is still absent is known to the partitions alone, so a new view just starts again.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Absent, Found, PartitionId};

use super::{Context, Effect, Observation, Pressure, Wake};
use crate::{Checkpoint, ViewNumber};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Urgent,
    Steady,
}

/// A request for values. [`Event::Filled`](super::Event::Filled) or `FillFailed` answers it.
#[derive(Debug)]
pub struct Fill {
    pub view: ViewNumber,
    pub lane: Lane,
    pub checkpoint: Checkpoint,
    pub wanted: Vec<(PartitionId, Absent)>,
}

#[derive(Default)]
pub(super) struct Backfill {
    /// By key, so it is no bigger than the partitions' own lists.
    urgent: BTreeMap<Vec<u8>, (PartitionId, Absent)>,
    /// Whether each lane has a request out.
    busy: [bool; 2],
    next_steady: Duration,
    began: Option<Duration>,
    bytes: usize,
    is_complete: bool,
}

impl Backfill {
    pub(super) fn is_complete(&self) -> bool {
        self.is_complete
    }

    pub(super) fn hurry(&mut self, wanted: Vec<(PartitionId, Absent)>) {
        self.urgent.extend(wanted.into_iter().map(|value| (value.1.key().to_vec(), value)));
    }

    /// Takes the answer to a request. Whatever it lacks is asked for again.
    pub(super) fn answered(&mut self, lane: Lane, found: Vec<Found>) {
        self.busy[lane as usize] = false;
        found.into_iter().for_each(Found::fill);
    }

    /// All this worker's partitions must be installed.
    pub(super) fn advance(&mut self, cx: &mut Context, view: ViewNumber) -> Wake {
        let (now, limit) = (cx.now.elapsed, cx.settings.fill_bytes);
        if !self.busy[Lane::Urgent as usize] {
            let queued = std::iter::from_fn(|| self.urgent.pop_first()).map(|(_, value)| value);
            let wanted = batch(queued.filter(|(_, absent)| absent.is_wanted()), limit);
            self.ask(cx, view, Lane::Urgent, wanted);
        }
        if self.is_complete || self.busy[Lane::Steady as usize] || cx.pressure > Pressure::Low {
            return None;
        }
        if now < self.next_steady {
            return Some(self.next_steady);
        }
        let wanted = batch(cx.engine.absent(), limit);
        self.is_complete = wanted.is_empty();
        let bytes = self.ask(cx, view, Lane::Steady, wanted);
        self.next_steady = now + Duration::from_secs_f64(bytes as f64 / cx.settings.fill_rate);
        if let Some(began) = self.began.filter(|_| self.is_complete) {
            cx.effects.push_back(Effect::EndFills);
            let (took, bytes) = (now - began, self.bytes);
            cx.effects.push_back(Effect::Observe(Observation::Filled { took, bytes }));
        }
        None
    }

    /// Returns how many bytes it asked for.
    fn ask(
        &mut self,
        cx: &mut Context,
        view: ViewNumber,
        lane: Lane,
        wanted: Vec<(PartitionId, Absent)>,
    ) -> usize {
        let bytes = wanted.iter().map(|(_, absent)| absent.bytes()).sum();
        if !wanted.is_empty() {
            let checkpoint = cx.history.checkpoint().expect("a partition was loaded").clone();
            cx.effects.push_back(Effect::Fill(Fill { view, lane, checkpoint, wanted }));
            self.busy[lane as usize] = true;
            self.began.get_or_insert(cx.now.elapsed);
            self.bytes += bytes;
        }
        bytes
    }
}

/// Takes values until they reach `limit` bytes, and none beyond.
fn batch(
    mut values: impl Iterator<Item = (PartitionId, Absent)>,
    limit: usize,
) -> Vec<(PartitionId, Absent)> {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while bytes < limit
        && let Some((partition, absent)) = values.next()
    {
        bytes += absent.bytes();
        batch.push((partition, absent));
    }
    batch
}
