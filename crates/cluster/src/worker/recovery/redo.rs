//! Redo: the fast way from the checkpoint towards the end of the log. It repeats writes instead of
//! calls.
//!
//! Each [redo log](crate::worker::checkpoint::redo_log) of the checkpoint's view has one sender in
//! the new view: its author, or else its backup, or else the reader of the shard to which it may
//! have been [spilled](crate::worker::checkpoint::spill). In one step every member sends every
//! other a [`RedoBatch`], with the writes to that member's partitions and the last epoch that they
//! cover. All members redo up to the earliest of those epochs, and replay from there.
//!
//! Nothing is redone before it is checked. In a second step each member broadcasts the difference
//! between the [digests](Digest) of the entries that it sent and of the writes that it received.
//! The differences cancel out only if every write of every accepted epoch has reached its owner
//! unchanged. Otherwise all members replay from the checkpoint.
//!
//! Left out: replies, which gateways ask for again.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition, PartitionId, WorkerIndex};
use serde::{Deserialize, Serialize};

use crate::worker::checkpoint::redo_log::{Author, Digest, RedoEntry, backup};
use crate::worker::checkpoint::spill::{self, SpillReader};
use crate::worker::epoch::membership::Membership;
use crate::worker::{Context, Effect};
use crate::{View, Wait, shard_reader};

#[derive(Default)]
pub(crate) struct Redo {
    stage: Stage,
    /// For each partition that has yet to be redone, its writes in order.
    pending: BTreeMap<PartitionId, Vec<Bytes>>,
    records_read: u64,
    pub(crate) epochs: u64,
    /// About how long a replay of the redone epochs would have taken.
    pub(crate) avoided_replay: Duration,
    /// The writes failed their check.
    pub(crate) is_refused: bool,
}

#[derive(Default)]
enum Stage {
    /// Reading these shards, to find the spilled redo logs of these authors.
    Reading {
        shards: BTreeSet<u16>,
        authors: Vec<Author>,
        reader: SpillReader,
    },
    /// Sending redo batches. It holds the digests of the entries that this member sent.
    Sending(Vec<(Epoch, u64)>),
    Checking,
    #[default]
    Agreed,
}

#[derive(Clone, Serialize, Deserialize)]
struct RedoBatch<'a> {
    reach: Epoch,
    took: Duration,
    #[serde(borrow)]
    writes: Vec<(Epoch, PartitionId, &'a serde_bytes::Bytes)>,
}

impl Redo {
    pub(crate) fn begin(cx: &mut Context, membership: &mut Membership) -> Self {
        // Writes of another version would bypass the schema check, so they are not redone.
        let checkpoint = cx.history.checkpoint().filter(|it| !it.is_restored() && !cx.inherits());
        let Some(old) = checkpoint.map(|checkpoint| checkpoint.view.clone()) else {
            membership.start_after(cx, cx.history.base());
            return Self::default();
        };
        let (view, me) = (&membership.view, membership.me);
        let place = |worker: WorkerIndex| view.index_of(&old.members[usize::from(worker)]);
        let (mut shards, mut authors) = (BTreeSet::new(), Vec::new());
        for author in 0..old.placement.workers {
            let holder = place(author).or_else(|| place(backup(&old, author)?));
            let shard = spill::shard_of(cx, author);
            let reader = shard_reader(shard, cx.identity.shards.into(), view.members.len());
            if holder.unwrap_or(reader) == me {
                authors.push((old.number, author));
                shards.extend(holder.is_none().then_some(shard));
            }
        }
        let from = cx.ends_after(cx.history.base()).expect("cuts are kept from the checkpoint on");
        cx.effects.extend(shards.iter().map(|&shard| Effect::ReadSpilled {
            view: view.number,
            shard,
            from: from[usize::from(shard)],
        }));
        // Encoding the batches can take seconds. It is left to the next turn, so that the heartbeats
        // show the new view meanwhile. A member that stays in an old one is evicted.
        let stage = Stage::Reading { shards, authors, reader: SpillReader::default() };
        Self { stage, ..Self::default() }
    }

    /// Takes the next record of a shard that is being read, or `None` at its end.
    pub(crate) fn read(&mut self, cx: &mut Context, shard: u16, record: Option<Bytes>) {
        let Stage::Reading { shards, authors, reader } = &mut self.stage else { return };
        cx.progress.advance();
        self.records_read += 1;
        let Some(record) = record else {
            shards.remove(&shard);
            return;
        };
        if let Some((author, entries)) = reader.read(&record, authors) {
            let needed = entries.into_iter().filter(|entry| entry.epoch > cx.history.base());
            needed.for_each(|entry| cx.redo_logs.extend(author, entry));
        }
    }

    /// A shard that is still being read. The offset only shows whether records are arriving.
    pub(crate) fn wait(&self) -> Option<Wait> {
        let Stage::Reading { shards, .. } = &self.stage else { return None };
        Some(Wait::Input { shard: *shards.first()?, offset: self.records_read })
    }

    /// Begins the first step, once the shards have been read.
    fn send_batches(&mut self, cx: &mut Context, membership: &mut Membership) {
        if let Stage::Reading { shards, authors, .. } = &self.stage
            && shards.is_empty()
        {
            let redo_logs =
                Vec::from_iter(authors.iter().map(|it| cx.redo_logs.usable(*it, &cx.history)));
            let sent =
                redo_logs.iter().flatten().map(|entry| (entry.epoch, entry.digest)).collect();
            let redo_batches = redo_batches(cx, &membership.view, &redo_logs);
            membership.begin_recovery_step(cx, 1, redo_batches);
            self.stage = Stage::Sending(sent);
        }
    }

    /// Completes each step that has arrived, and returns whether the start of the replay is known.
    pub(crate) fn agree(&mut self, cx: &mut Context, membership: &mut Membership) -> bool {
        self.send_batches(cx, membership);
        if matches!(self.stage, Stage::Reading { .. }) {
            return false;
        }
        while !matches!(self.stage, Stage::Agreed) {
            let Some(message_batches) = membership.finish_recovery_step(cx) else { return false };
            match std::mem::take(&mut self.stage) {
                Stage::Sending(sent) => {
                    if let Some(difference) = self.accept(cx, membership, &sent, &message_batches) {
                        let message_batch = Bytes::copy_from_slice(&difference.to_le_bytes());
                        membership.begin_recovery_step(
                            cx,
                            2,
                            vec![message_batch; message_batches.len()],
                        );
                        self.stage = Stage::Checking;
                        continue;
                    }
                }
                _ => self.check(&message_batches),
            }
            membership.start_after(cx, cx.history.base() + self.epochs);
        }
        true
    }

    /// Takes the redo batches, and returns this member's digest difference. `None` if there is
    /// nothing to redo.
    fn accept(
        &mut self,
        cx: &Context,
        membership: &Membership,
        sent: &[(Epoch, u64)],
        message_batches: &[Bytes],
    ) -> Option<u64> {
        let decode =
            |message_batch| postcard::from_bytes(message_batch).expect("bytes from another worker");
        let redo_batches: Vec<RedoBatch> =
            message_batches.iter().map(|message_batch| decode(message_batch)).collect();
        let reach = redo_batches.iter().map(|batch| batch.reach).min().expect("a view has members");
        let checkpoint = cx.history.checkpoint().filter(|checkpoint| checkpoint.epoch < reach)?;
        self.epochs = reach - checkpoint.epoch;
        let digests = BTreeMap::from_iter((checkpoint.epoch + 1..=reach).map(|epoch| {
            let cut = cx
                .history
                .accepted(epoch)
                .expect("a redo log is used only as far as it was accepted")
                .cut();
            (epoch, Digest::new(cut.view, epoch, cut.digest))
        }));

        let sent = sent.iter().filter(|(epoch, _)| digests.contains_key(epoch));
        let mut difference: Wrapping<u64> = sent.map(|(_, digest)| Wrapping(*digest)).sum();
        // Each author's term in the digests is subtracted once, by one of the members.
        for author in
            (membership.me..checkpoint.view.placement.workers).step_by(message_batches.len())
        {
            digests.values().for_each(|digest| difference -= digest.of_author(author));
        }
        self.pending
            .extend(membership.view.placement.owned_by(membership.me).map(|id| (id, vec![])));
        for (batch, message_batch) in redo_batches.into_iter().zip(message_batches) {
            self.avoided_replay = self.avoided_replay.max(batch.took);
            for (epoch, id, part) in batch.writes {
                if let Some((digest, parts)) = digests.get(&epoch).zip(self.pending.get_mut(&id)) {
                    difference -= digest.of_part(id, part);
                    parts.push(message_batch.slice_ref(part));
                }
            }
        }
        Some(difference.0)
    }

    fn check(&mut self, differences: &[Bytes]) {
        let decode = |message_batch: &Bytes| {
            message_batch[..].try_into().expect("bytes from another worker")
        };
        let each = differences.iter().map(decode).map(u64::from_le_bytes);
        let difference = each.fold(0, u64::wrapping_add);
        if difference != 0 {
            tracing::error!(
                "the writes that workers kept in memory do not match their digests, so the epochs \
                 are replayed instead; check the machines' memory and the network"
            );
            *self = Self { is_refused: true, ..Self::default() };
        }
    }

    /// Redoes the partitions that are installed in the engine, which must have rolled back. Returns
    /// whether any partition was pending.
    pub(crate) fn apply(&mut self, cx: &mut Context) -> bool {
        if self.pending.is_empty() || !matches!(self.stage, Stage::Agreed) {
            return false;
        }
        let installed = BTreeSet::from_iter(cx.engine.partitions().map(Partition::id));
        for (id, parts) in self.pending.extract_if(.., |id, _| installed.contains(id)) {
            cx.engine.redo(id, &Vec::from_iter(parts.iter().map(|part| &part[..])));
            cx.progress.advance();
        }
        true
    }
}

/// One encoded redo batch for each member.
fn redo_batches(cx: &Context, view: &View, redo_logs: &[Vec<&RedoEntry>]) -> Vec<Bytes> {
    let base = cx.history.base();
    let blank = RedoBatch { reach: Epoch::MAX, took: Duration::ZERO, writes: Vec::new() };
    let common = redo_logs.iter().fold(blank, |batch, entries| RedoBatch {
        reach: batch.reach.min(base + entries.len() as u64),
        took: batch.took.max(entries.iter().map(|entry| entry.took).sum()),
        ..batch
    });
    let mut redo_batches = vec![common; view.members.len()];
    for entry in redo_logs.iter().flatten() {
        for (id, part) in entry.writes.by_partition() {
            // A part whose ID was damaged is skipped, and the digest check then fails.
            let Some(owner) = view.placement.owners.get(id as usize) else { continue };
            let batch = &mut redo_batches[usize::from(*owner)];
            batch.writes.push((entry.epoch, id, serde_bytes::Bytes::new(part)));
        }
    }
    let encode = |batch| postcard::to_stdvec(batch).expect("a vector takes any write").into();
    redo_batches.iter().map(encode).collect()
}
