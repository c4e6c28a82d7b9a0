//! Loads the partitions that this worker is about to gain, and keeps them nearly up to date.
//!
//! They are loaded from one checkpoint, without their large values, and then receive the changes of
//! every later checkpoint in order. They stay outside the engine until a view claims them. A
//! preload is only an optimization: after any error it is discarded and started again.
//!
//! What another version of the application stored is checked as it is read, large values included.
//! So in an upgrade, only the check of the last checkpoint is left for the pause.

use std::collections::BTreeSet;

use epochwright_engine::{Epoch, Partition, PartitionId, SchemaHistory};

use crate::Checkpoint;
use crate::tuning::TUNING;
use crate::worker::checkpoint::owned_partitions::OwnedPartitions;
use crate::worker::{Context, Effect};

#[derive(Default)]
pub(crate) struct Preloads {
    current: Option<Preload>,
    /// Counts preloads, so that a late answer to an abandoned one is recognised.
    ticket: u64,
    /// A checkpoint that could not be read, and is not tried again.
    unreadable: Option<Epoch>,
}

struct Preload {
    ids: Vec<PartitionId>,
    /// `None` while a load or catch-up is in flight.
    partitions: Option<Vec<Partition>>,
    /// The checkpoint that the partitions are at once that has finished.
    at: Checkpoint,
    /// What the partitions are checked against, if another version stores them.
    schema: Option<SchemaHistory>,
    /// Every checkpoint announced since.
    behind: Vec<Checkpoint>,
    /// The length of `behind` when the last load or catch-up finished.
    last_lag: usize,
    /// Waiting longer would not bring the partitions closer to the newest checkpoint.
    is_close: bool,
    /// A view is waiting for these partitions, as of the last checkpoint listed here.
    is_claimed: bool,
}

impl Preloads {
    /// The fingerprint of the current intent, if this worker is ready for it.
    pub(crate) fn prepared(&self, cx: &Context) -> Option<u64> {
        let planned_view = cx.planned_view.as_ref()?;
        let is_close = |preload: &Preload| preload.is_close && preload.ids == planned_view.gains;
        let is_ready = planned_view.gains.is_empty() || self.current.as_ref().is_some_and(is_close);
        is_ready.then_some(planned_view.fingerprint)
    }

    pub(crate) fn is_claimed(&self) -> bool {
        self.current.as_ref().is_some_and(|preload| preload.is_claimed)
    }

    pub(crate) fn is_close(&self) -> bool {
        self.current.as_ref().is_some_and(|preload| preload.is_close)
    }

    /// Call this for every announcement, or else abandon the preload.
    pub(crate) fn announced(&mut self, cx: &mut Context) {
        if let Some(preload) = self.current.as_mut().filter(|preload| !preload.is_claimed) {
            preload.behind.extend(cx.history.checkpoint().cloned());
            // The first checkpoint of a version changes the schema.
            if preload.schema != cx.schema_to_check() {
                self.abandon(cx);
            }
        }
    }

    /// Offers the preload to a new view, and returns the partitions that it will install. A preload
    /// that is far behind is not used: a new load is faster, because it has no rate limit.
    pub(crate) fn claim(&mut self, lacking: &BTreeSet<PartitionId>) -> &[PartitionId] {
        match &mut self.current {
            Some(it)
                if it.is_close
                    && !it.is_claimed
                    && it.ids.iter().all(|id| lacking.contains(id)) =>
            {
                it.is_claimed = true;
                &it.ids
            }
            _ => &[],
        }
    }

    pub(crate) fn answered(
        &mut self,
        cx: &mut Context,
        ticket: u64,
        answer: Result<Vec<Partition>, String>,
    ) {
        let Some(preload) = self.current.as_mut().filter(|_| ticket == self.ticket) else {
            return cx.effects.extend(answer.map(Effect::Discard));
        };
        match answer {
            Ok(partitions) => {
                let lag = preload.behind.len();
                preload.is_close |= lag <= 1 || lag >= preload.last_lag;
                (preload.partitions, preload.last_lag) = (Some(partitions), lag);
            }
            Err(detail) => {
                tracing::warn!("abandoning a preload: {detail}");
                self.unreadable = Some(preload.at.epoch);
                if preload.is_claimed {
                    let checkpoint = preload.behind.last().unwrap_or(&preload.at).clone();
                    let (partitions, schema) = (preload.ids.clone(), preload.schema.clone());
                    cx.effects.push_back(Effect::Load { checkpoint, partitions, schema });
                }
                self.current = None;
            }
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, owned_partitions: &mut OwnedPartitions) {
        let gains = cx.planned_view.as_ref().map_or(&[][..], |planned_view| &planned_view.gains);
        match &mut self.current {
            None if gains.is_empty() => {}
            None => self.begin(cx, gains.to_vec()),
            Some(preload) if !preload.is_claimed && preload.ids != gains => self.abandon(cx),
            Some(preload) if !preload.behind.is_empty() => preload.catch_up(cx, self.ticket),
            Some(preload) => {
                if let Some(partitions) = preload.partitions.take_if(|_| preload.is_claimed) {
                    owned_partitions.install(cx, preload.at.epoch, partitions);
                    self.current = None;
                }
            }
        }
    }

    pub(crate) fn abandon(&mut self, cx: &mut Context) {
        if let Some(preload) = self.current.take() {
            cx.effects.push_back(preload.partitions.map_or(Effect::CancelPreload, Effect::Discard));
        }
    }

    fn begin(&mut self, cx: &mut Context, ids: Vec<PartitionId>) {
        let newest = cx.history.checkpoint().filter(|newest| Some(newest.epoch) != self.unreadable);
        let Some(at) = newest.cloned() else { return };
        self.ticket += 1;
        let schema = cx.schema_to_check();
        cx.effects.push_back(Effect::Preload {
            ticket: self.ticket,
            checkpoint: at.clone(),
            partitions: ids.clone(),
            schema: schema.clone(),
        });
        self.current = Some(Preload {
            ids,
            partitions: None,
            at,
            schema,
            behind: Vec::new(),
            last_lag: usize::MAX,
            is_close: false,
            is_claimed: false,
        });
    }
}

impl Preload {
    fn catch_up(&mut self, cx: &mut Context, ticket: u64) {
        let Some(partitions) = self.partitions.take() else { return };
        let count = self.behind.len().min(TUNING.views.preload_checkpoints);
        let checkpoints = Vec::from_iter(self.behind.drain(..count));
        self.at = checkpoints[count - 1].clone();
        let schema = self.schema.clone();
        cx.effects.push_back(Effect::CatchUp { ticket, checkpoints, partitions, schema });
    }
}
