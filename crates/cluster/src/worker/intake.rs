//! The shards that this worker reads, and their records that no epoch has taken yet.

use std::collections::VecDeque;

use bytes::Bytes;
use epochwright_engine::{Batch, Epoch, WorkerIndex};

use super::epoch_size::EpochSize;
use super::{Context, Effect, Halt};
use crate::View;

/// An epoch's records, by shard.
pub(super) type Input = Vec<(u16, Vec<Batch>)>;

#[derive(Default)]
pub(super) struct Intake {
    shards: Vec<Shard>,
    workers: usize,
    pub(super) epoch_size: EpochSize,
}

struct Shard {
    number: u16,
    /// The offset of the first batch.
    first: u64,
    batches: VecDeque<Batch>,
    bytes: usize,
    paused: bool,
    /// Records straight from gateways, by their first bytes, which hold their checksum.
    early: Vec<(Bytes, Batch)>,
    /// Those that epochs have taken, and the log has yet to show.
    ahead: Vec<(Bytes, Epoch)>,
    lately_read: VecDeque<Bytes>,
    /// The epochs that took early records, of which worker 0 awaits news.
    owed: VecDeque<Epoch>,
}

/// Spreads the shards evenly, from the last worker down, since worker 0 has the cuts to write.
pub fn reader(shard: u16, shards: usize, workers: usize) -> WorkerIndex {
    (workers - 1 - usize::from(shard) * workers / shards) as WorkerIndex
}

/// Those of the shards, with their offsets, that `me` reads in `view`.
pub(super) fn shards_of(view: &View, me: WorkerIndex, offsets: &[u64]) -> Vec<(u16, u64)> {
    let all = (0..).zip(offsets.iter().copied());
    all.filter(|(shard, _)| reader(*shard, offsets.len(), view.members.len()) == me).collect()
}

impl Intake {
    /// Starts reading at `from`, which has an offset for every shard.
    pub(super) fn open(cx: &mut Context, view: &View, me: WorkerIndex, from: &[u64]) -> Self {
        let mut shards = Vec::new();
        for (shard, first) in shards_of(view, me, from) {
            cx.effects.push_back(Effect::ReadShard { view: view.number, shard, from: first });
            let batches = VecDeque::new();
            shards.push(Shard { number: shard, first, batches, bytes: 0, paused: false, early: Vec::new(), ahead: Vec::new(), lately_read: VecDeque::new(), owed: VecDeque::new() });
        }
        Self { shards, workers: view.members.len(), epoch_size: EpochSize::default() }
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
        let name = Bytes::copy_from_slice(&record[..record.len().min(9)]);
        shard.early.retain(|(early, _)| *early != name);
        let mut record = record;
        shard.lately_read.push_front(name.clone());
        shard.lately_read.truncate(256);
        if shard.ahead.extract_if(.., |(ahead, _)| *ahead == name).count() > 0 {
            if shard.batches.is_empty() {
                shard.first += 1;
                return Ok(());
            }
            record = epochwright_engine::BatchWriter::new(epochwright_engine::GatewayId(0)).finish().into();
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
        self.shards.iter().all(|shard| shard.batches.is_empty() && shard.early.is_empty())
    }

    pub(super) fn early(&mut self, number: u16, record: Bytes) {
        let name = Bytes::copy_from_slice(&record[..9]);
        if let Some(shard) = self.shards.iter_mut().find(|shard| shard.number == number)
            && !shard.lately_read.contains(&name)
            && shard.batches.len() < 8
        {
            shard.early.extend(Batch::verify(record).map(|batch| (name, batch)));
        }
    }

    pub(super) fn take_early(&mut self, epoch: Epoch, input: &mut Input) -> Vec<u16> {
        let mut giving = Vec::new();
        for shard in self.shards.iter_mut().filter(|shard| !shard.early.is_empty()) {
            if input.iter().all(|(number, _)| *number != shard.number) {
                input.push((shard.number, Vec::new()));
            }
            let (_, batches) = input.iter_mut().find(|(number, _)| *number == shard.number).unwrap();
            for (name, batch) in shard.early.drain(..) {
                shard.ahead.push((name, epoch));
                batches.push(batch);
            }
            shard.owed.push_back(epoch);
            giving.push(shard.number);
        }
        input.sort_by_key(|(number, _)| *number);
        giving
    }

    pub(super) fn newly_logged(&mut self) -> Vec<(u16, Epoch)> {
        let mut news = Vec::new();
        for Shard { number, owed, ahead, .. } in &mut self.shards {
            while let Some(epoch) = owed.pop_front_if(|owed| ahead.iter().all(|(_, epoch)| *epoch > *owed)) {
                news.push((*number, epoch));
            }
        }
        news
    }

    /// Takes a new epoch's share of each shard, and says where those that gave any now end.
    pub(super) fn take_share(&mut self, cx: &mut Context) -> (Input, Vec<(u16, u64)>) {
        let bytes = self.epoch_size.stretch(cx.settings.epoch_bytes * self.workers);
        let share = bytes / usize::from(cx.identity.shards);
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
