//! The shards that this worker reads, and their records that no epoch has taken yet.

use std::collections::VecDeque;

use bytes::Bytes;
use epochwright_engine::{Batch, WorkerIndex};

use super::{Context, Effect, Halt};
use crate::View;

/// An epoch's records, by shard.
pub(super) type Input = Vec<(u16, Vec<Batch>)>;

pub(super) struct Intake {
    shards: Vec<Shard>,
}

struct Shard {
    number: u16,
    /// The offset of the first batch.
    first: u64,
    batches: VecDeque<Batch>,
    bytes: usize,
    paused: bool,
}

/// Spreads the shards evenly, from the last worker down, since worker 0 has the cuts to write.
fn reader(shard: u16, shards: usize, workers: usize) -> WorkerIndex {
    (workers - 1 - usize::from(shard) * workers / shards) as WorkerIndex
}

impl Intake {
    /// Starts reading at `from`, which has an offset for every shard.
    pub(super) fn open(cx: &mut Context, view: &View, me: WorkerIndex, from: &[u64]) -> Self {
        let mut shards = Vec::new();
        for (shard, &first) in (0..).zip(from) {
            if reader(shard, from.len(), view.members.len()) == me {
                cx.effects.push_back(Effect::ReadShard { view: view.number, shard, from: first });
                let batches = VecDeque::new();
                shards.push(Shard { number: shard, first, batches, bytes: 0, paused: false });
            }
        }
        Self { shards }
    }

    pub(super) fn accept(
        &mut self,
        cx: &mut Context,
        number: u16,
        offset: u64,
        record: Bytes,
    ) -> Result<(), Halt> {
        let shard = self.shards.iter_mut().find(|shard| shard.number == number);
        let shard = shard.expect("input comes only from the shards that this view opened");
        let damage = |detail| Halt::InputLog { shard: number, detail };
        if offset != shard.end() {
            return Err(damage(format!("offset {offset} came in place of {}", shard.end())));
        }
        let batch =
            Batch::verify(record).map_err(|e| damage(format!("{e}, at offset {offset}")))?;
        shard.bytes += batch.bytes();
        shard.batches.push_back(batch);
        if shard.bytes > cx.settings.read_ahead_bytes {
            shard.pause(cx, true);
        }
        Ok(())
    }

    pub(super) fn is_empty(&self) -> bool {
        self.shards.iter().all(|shard| shard.batches.is_empty())
    }

    /// Takes a new epoch's share of each shard, and says where those that gave any now end.
    pub(super) fn take_share(&mut self, cx: &mut Context) -> (Input, Vec<(u16, u64)>) {
        let share = cx.settings.epoch_bytes / usize::from(cx.identity.shards);
        let ready = self.shards.iter_mut().filter(|shard| !shard.batches.is_empty());
        ready
            .map(|shard| {
                let mut bytes = 0;
                let fitting = shard.batches.iter().take_while(|batch| {
                    bytes += batch.bytes();
                    bytes <= share
                });
                let batches = shard.take(cx, fitting.count().max(1));
                ((shard.number, batches), (shard.number, shard.first))
            })
            .unzip()
    }

    /// Takes a logged epoch's input, once all of it is here.
    pub(super) fn take_until(&mut self, cx: &mut Context, ends: &[u64]) -> Option<Input> {
        let end = |shard: &Shard| ends[usize::from(shard.number)];
        if let Some(short) = self.shards.iter_mut().find(|shard| shard.end() < end(shard)) {
            short.pause(cx, false);
            return None;
        }
        let giving = self.shards.iter_mut().filter(|shard| shard.first < end(shard));
        Some(giving.map(|s| (s.number, s.take(cx, (end(s) - s.first) as usize))).collect())
    }
}

impl Shard {
    fn end(&self) -> u64 {
        self.first + self.batches.len() as u64
    }

    fn take(&mut self, cx: &mut Context, count: usize) -> Vec<Batch> {
        let batches = Vec::from_iter(self.batches.drain(..count));
        self.first += count as u64;
        self.bytes -= batches.iter().map(Batch::bytes).sum::<usize>();
        if self.bytes <= cx.settings.read_ahead_bytes / 2 {
            self.pause(cx, false);
        }
        batches
    }

    fn pause(&mut self, cx: &mut Context, paused: bool) {
        if std::mem::replace(&mut self.paused, paused) != paused {
            cx.effects.push_back(Effect::PauseShard { shard: self.number, paused });
        }
    }
}
