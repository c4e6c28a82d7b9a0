//! Worker 0's duties: to stamp each epoch, append its cut, and clean up behind checkpoints.
//!
//! Appends are pipelined. If one fails, those after it name a cut that may be missing, and then do
//! not count; so all unconfirmed cuts are appended again, in order. A cut that had counted after
//! all no longer names the last one, and its repeat is ignored.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, EpochReport, Stamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Context, Effect, Horizon, Wake};
use crate::{Checkpoint, ControlRecord, Cut, ViewNumber};

pub(super) struct Scribe {
    view: ViewNumber,
    previous: u64,
    ends: Vec<u64>,
    time: u64,
    most_epochs: u32,
    unconfirmed: VecDeque<(Epoch, Bytes)>,
    /// Counts the rounds of appends, so that one outage causes one more round and not many.
    attempt: u32,
    retry_at: Option<Duration>,
    /// What to retire next, and when. The delay spares readers that are a little behind.
    retiring: Option<(Horizon, Duration)>,
}

impl Scribe {
    /// Carries on from the end of the control log.
    pub(super) fn new(cx: &Context) -> Self {
        let last = cx.history.last_cut();
        Self {
            view: cx.history.view_number(),
            previous: cx.history.last_hash(),
            ends: last.map_or_else(|| vec![0; cx.identity.shards.into()], |cut| cut.ends.clone()),
            time: last.map_or(0, |cut| cut.stamp.time),
            most_epochs: 0,
            unconfirmed: VecDeque::new(),
            attempt: 0,
            retry_at: None,
            retiring: None,
        }
    }

    pub(super) fn stamp(&mut self, cx: &Context, epoch: Epoch) -> Stamp {
        self.time = self.time.max(cx.now.unix_micros);
        let name = [self.view.to_le_bytes(), epoch.to_le_bytes()];
        Stamp { time: self.time, seed: xxh3_64_with_seed(name.as_flattened(), cx.identity.seed) }
    }

    pub(super) fn append(
        &mut self,
        cx: &mut Context,
        epoch: Epoch,
        ends: &[(u16, u64)],
        report: &EpochReport,
        checkpoint: Option<Checkpoint>,
    ) {
        for &(shard, end) in ends {
            self.ends[usize::from(shard)] = end;
        }
        self.most_epochs = self.most_epochs.max(report.most_epochs);
        let cut = Cut {
            view: self.view,
            epoch,
            previous: self.previous,
            ends: self.ends.clone(),
            stamp: report.stamp,
            plan: report.plan.clone(),
            digest: report.digest,
            application: cx.application,
            most_epochs: self.most_epochs,
            checkpoint,
        };
        self.previous = cut.hash();
        let record = Bytes::from(ControlRecord::Cut(cut).encode());
        if self.retry_at.is_none() {
            cx.effects.push_back(self.effect(&record));
        }
        self.unconfirmed.push_back((epoch, record));
    }

    pub(super) fn append_failed(&mut self, cx: &Context, attempt: u32) {
        if attempt == self.attempt {
            self.attempt += 1;
            self.retry_at = Some(cx.now.elapsed + cx.settings.retry_pause);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> Wake {
        let now = cx.now.elapsed;
        let counted = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        while self.unconfirmed.pop_front_if(|(epoch, _)| *epoch <= counted).is_some() {}
        if self.retry_at.take_if(|at| *at <= now).is_some() {
            cx.effects.extend(self.unconfirmed.iter().map(|(_, record)| self.effect(record)));
        }
        self.retire(cx);
        self.retry_at
    }

    /// Needs no timer of its own, since even an idle cluster has epochs.
    fn retire(&mut self, cx: &mut Context) {
        let (now, newest) = (cx.now.elapsed, cx.history.base());
        let ripe = |(old, at): &mut (Horizon, _)| *at <= now && old.checkpoint.epoch < newest;
        if let Some((horizon, _)) = self.retiring.take_if(ripe) {
            cx.effects.push_back(Effect::Retire(horizon));
        }
        if self.retiring.is_none() {
            self.retiring = cx.history.horizon().map(|next| (next, now + cx.settings.retire_gap));
        }
    }

    fn effect(&self, record: &Bytes) -> Effect {
        Effect::Append { view: self.view, attempt: self.attempt, record: record.clone() }
    }
}
