//! Redo: going from the checkpoint to the end of the log by applying writes, without running calls.
//!
//! The writes of a recorded epoch are its [outputs](crate::control::output). Every member has those that
//! are in the cut, and a shard's reader fetches those that are in the shard. The writes of any other epoch
//! may still be in the [redo logs](crate::worker::checkpoint::redo_log) of the checkpoint's view, which
//! their authors supply, or else their backups. An epoch that has neither is left to a replay.
//!
//! The members go through the epochs in *rounds*, which bounds their memory. If any has writes that the
//! others lack, a round takes two steps. In the first, each sends every other a [`RedoBatch`], with the writes
//! to that member's partitions. In the second, each broadcasts the difference between the [digests](Digest)
//! of what it sent and of what it received. Those cancel out only if every write has reached its owner
//! unchanged. Otherwise the round is repeated without the redo logs.
//!
//! Left out: sending replies, which gateways ask for again.

use std::collections::{BTreeMap, BTreeSet};
use std::num::Wrapping;
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition, PartitionId, WorkerIndex, Writes};
use serde::{Deserialize, Serialize};

use super::output_reader::OutputReader;
use crate::control::output;
use crate::tuning::TUNING;
use crate::worker::checkpoint::redo_log::{Digest, backup};
use crate::worker::epoch::membership::Membership;
use crate::worker::{Context, Halt};
use crate::{Cut, Output, View, Wait};

/// One epoch's writes to this member's partitions.
type Parts = Vec<(PartitionId, Bytes)>;
/// The same for several epochs, oldest first.
type PartsByPartition = BTreeMap<PartitionId, Vec<Bytes>>;

#[derive(Default)]
pub(crate) struct Redo {
    /// For each epoch up to this one, the members know whether they redo it or replay it.
    agreed: Epoch,
    round: Option<Round>,
    /// The epochs to redo, of those in the last round.
    ready: BTreeMap<Epoch, Parts>,
    /// The consecutive epochs that are being redone, and their writes to each partition that still lacks them.
    applying: Option<(RangeInclusive<Epoch>, PartsByPartition)>,
    pub(crate) epochs: u64,
    /// About how long a replay would have taken of the epochs that came from redo logs.
    pub(crate) avoided_replay: Duration,
    /// Some writes failed their check, so the redo logs are not trusted.
    pub(crate) is_refused: bool,
}

struct Round {
    epochs: RangeInclusive<Epoch>,
    /// Those of them that the redo logs may have.
    kept: Vec<Epoch>,
    stage: Stage,
}

enum Stage {
    Reading(OutputReader),
    /// It holds the digests of the writes that this member has sent.
    Sending(Vec<(Epoch, u64)>),
    Checking,
}

#[derive(Serialize, Deserialize)]
struct RedoBatch<'a> {
    /// The first epoch that one of the sender's redo logs lacks.
    gap: Epoch,
    took: Duration,
    #[serde(borrow)]
    writes: Vec<(Epoch, PartitionId, &'a serde_bytes::Bytes)>,
}

impl Redo {
    pub(crate) fn new(cx: &Context) -> Self {
        Self { agreed: cx.history.base(), ..Self::default() }
    }

    /// Takes a record that may be a piece of an output.
    pub(crate) fn read(&mut self, cx: &Context, place: output::Place, record: Bytes) {
        if let Some(Round { stage: Stage::Reading(reader), .. }) = &mut self.round {
            cx.progress.advance();
            reader.read(place, record);
        }
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        let Stage::Reading(reader) = &self.round.as_ref()?.stage else { return None };
        reader.wait()
    }

    /// Leaves all later epochs to the replay. Their writes came from a state that it has not reproduced.
    pub(crate) fn abandon(&mut self) {
        (self.agreed, self.ready) = (Epoch::MAX, BTreeMap::new());
    }

    /// Finds out which epochs can be redone next, moves `membership` past them, and returns whether
    /// it has got that far. Call it between epochs, and then [`apply`](Self::apply).
    pub(crate) fn agree(
        &mut self,
        cx: &mut Context,
        membership: &mut Membership,
    ) -> Result<bool, Halt> {
        if self.applying.is_some() {
            return Ok(true);
        }
        let first = membership.epoch() + 1;
        while self.agreed < first && cx.history.accepted(first).is_some() {
            if !self.advance_round(cx, membership)? {
                return Ok(false);
            }
        }
        let (mut last, mut by_partition) = (first - 1, BTreeMap::<_, Vec<_>>::new());
        while let Some(parts) = self.ready.remove(&(last + 1)) {
            parts.into_iter().for_each(|(id, part)| by_partition.entry(id).or_default().push(part));
            (last, self.epochs) = (last + 1, self.epochs + 1);
        }
        self.applying = (last >= first).then_some((first..=last, by_partition));
        membership.start_after(cx, last);
        Ok(true)
    }

    /// Redoes the partitions that are installed in the engine, which must have rolled back. Returns
    /// whether any epoch was being redone.
    pub(crate) fn apply(&mut self, cx: &mut Context, has_all_partitions: bool) -> bool {
        let Some((epochs, pending)) = &mut self.applying else { return false };
        let installed = BTreeSet::from_iter(cx.engine.partitions().map(Partition::id));
        for (id, parts) in pending.extract_if(.., |id, _| installed.contains(id)) {
            cx.engine.redo(id, &Vec::from_iter(parts.iter().map(|part| &part[..])));
            cx.progress.advance();
        }
        if has_all_partitions {
            assert!(pending.is_empty(), "writes came for another member's partition");
            for cut in cx.history.cuts(epochs.clone()) {
                cx.engine.remove_published(cut.epoch, &cut.events.unpublished);
            }
            self.applying = None;
        }
        true
    }

    /// Takes the round to its next stage, and returns whether it could.
    fn advance_round(
        &mut self,
        cx: &mut Context,
        membership: &mut Membership,
    ) -> Result<bool, Halt> {
        let Some(round) = &mut self.round else {
            self.begin_round(cx, membership);
            return Ok(true);
        };
        if let Stage::Reading(reader) = &round.stage {
            let Some(outputs) = reader.finish()? else { return Ok(false) };
            round.stage = Stage::Sending(round.send(cx, membership, &outputs));
            return Ok(true);
        }
        let Some(received) = membership.finish_recovery_step(cx) else { return Ok(false) };
        let mut round = self.round.take().expect("it was just seen");
        if let Stage::Sending(sent) = &round.stage {
            let difference = self.accept(cx, membership, &round, sent, &received);
            let difference = Bytes::copy_from_slice(&difference.to_le_bytes());
            membership.begin_recovery_step(cx, vec![difference; received.len()]);
            round.stage = Stage::Checking;
            self.round = Some(round);
        } else if cancel_out(&received) {
            self.agreed = *round.epochs.end();
        } else {
            tracing::error!(
                "the writes that workers handed to each other do not match their digests, so the \
                 recovery uses only the log; check the machines' memory and the network"
            );
            self.is_refused = true;
        }
        Ok(true)
    }

    fn begin_round(&mut self, cx: &mut Context, membership: &Membership) {
        let (view, me, epochs) = (&membership.view, membership.me, next_round(cx, self.agreed));
        // Another version's writes would bypass the schema check.
        let is_own = |cut: &&Cut| cut.application == cx.application || !cut.binds_version();
        let cuts = Vec::from_iter(cx.history.cuts(epochs.clone()).filter(is_own));
        let recorded = cuts.iter().filter_map(|cut| Some((cut.epoch, cut.outputs.as_ref()?)));
        self.ready = recorded.map(|(epoch, all)| (epoch, inline_parts(all, view, me))).collect();

        let old = cx.history.checkpoint().map(|checkpoint| &checkpoint.view).filter(|old| {
            let mut authors = 0..old.members.len() as WorkerIndex;
            !self.is_refused && authors.all(|author| holder(old, author, view).is_some())
        });
        let is_kept =
            |cut: &Cut| cut.outputs.is_none() && old.is_some_and(|it| it.number == cut.view);
        let kept = Vec::from_iter(cuts.iter().filter(|cut| is_kept(cut)).map(|cut| cut.epoch));
        if kept.is_empty() && cuts.iter().all(|cut| cut.logged_outputs().next().is_none()) {
            self.agreed = *epochs.end();
            return;
        }
        let reader = OutputReader::open(&cuts, view, me, &mut cx.effects);
        self.round = Some(Round { epochs, kept, stage: Stage::Reading(reader) });
    }

    /// Takes the redo batches, and returns this member's digest difference.
    fn accept(
        &mut self,
        cx: &Context,
        membership: &Membership,
        round: &Round,
        sent: &[(Epoch, u64)],
        received: &[Bytes],
    ) -> u64 {
        let decode = |batch| postcard::from_bytes(batch).expect("bytes from another worker");
        let batches: Vec<RedoBatch> = received.iter().map(|batch| decode(batch)).collect();
        let gap = batches.iter().map(|batch| batch.gap).min().expect("a view has members");
        let kept = &round.kept[..round.kept.partition_point(|epoch| *epoch < gap)];
        self.ready.extend(kept.iter().map(|epoch| (*epoch, Parts::new())));
        self.avoided_replay += batches.iter().map(|batch| batch.took).max().unwrap_or_default();

        let cuts = cx.history.cuts(round.epochs.clone());
        let redone = cuts.filter(|cut| self.ready.contains_key(&cut.epoch));
        let digests = BTreeMap::from_iter(redone.map(|cut| (cut.epoch, Digest::of_cut(cut))));
        let sent = sent.iter().filter(|(epoch, _)| digests.contains_key(epoch));
        let mut difference: Wrapping<u64> = sent.map(|(_, digest)| Wrapping(*digest)).sum();
        // Each author's term in the digests is subtracted once, by one of the members.
        let authors = cx.history.checkpoint().map_or(0, |it| it.view.placement.workers);
        for author in (membership.me..authors).step_by(received.len()) {
            kept.iter().for_each(|epoch| difference -= digests[epoch].of_author(author));
        }
        for (batch, encoded) in batches.into_iter().zip(received) {
            for (epoch, id, part) in batch.writes {
                if let Some((digest, parts)) = digests.get(&epoch).zip(self.ready.get_mut(&epoch)) {
                    difference -= digest.of_part(id, part);
                    parts.push((id, encoded.slice_ref(part)));
                }
            }
        }
        difference.0
    }
}

impl Round {
    /// Begins the first step, and returns the digests of what it sends.
    fn send(
        &self,
        cx: &mut Context,
        membership: &mut Membership,
        outputs: &[(Epoch, Writes)],
    ) -> Vec<(Epoch, u64)> {
        let view = &membership.view;
        let mut all = Vec::from_iter(outputs.iter().map(|(epoch, writes)| {
            let cut = cx.history.accepted(*epoch).expect("it named the output").cut();
            (*epoch, writes, Digest::of_cut(cut).of_writes(writes))
        }));
        let (mut gap, mut took) = (Epoch::MAX, Duration::ZERO);
        if let Some(checkpoint) = cx.history.checkpoint().filter(|_| !self.kept.is_empty()) {
            let old = &checkpoint.view;
            let is_mine = |author: &WorkerIndex| holder(old, *author, view) == Some(membership.me);
            for author in (0..old.placement.workers).filter(is_mine) {
                let entry = |epoch: &Epoch| cx.redo_logs.get((old.number, author), *epoch);
                let entries = Vec::from_iter(self.kept.iter().map_while(entry));
                gap = gap.min(*self.kept.get(entries.len()).unwrap_or(&Epoch::MAX));
                took = took.max(entries.iter().map(|entry| entry.took).sum());
                all.extend(entries.iter().map(|entry| (entry.epoch, &entry.writes, entry.digest)));
            }
        }
        let mut by_owner = vec![Vec::new(); view.members.len()];
        for (epoch, writes, _) in &all {
            for (id, part) in writes.by_partition() {
                // A part whose ID was damaged is skipped, and the digest check then fails.
                let Some(owner) = view.placement.owners.get(id as usize) else { continue };
                by_owner[usize::from(*owner)].push((*epoch, id, serde_bytes::Bytes::new(part)));
            }
        }
        let encode = |writes| postcard::to_stdvec(&RedoBatch { gap, took, writes });
        let encoded = by_owner.into_iter().map(|it| encode(it).expect("a vector takes any write"));
        let batches = encoded.map(Bytes::from).collect();
        let sent = all.iter().map(|(epoch, _, digest)| (*epoch, *digest)).collect();
        membership.begin_recovery_step(cx, batches);
        sent
    }
}

/// The epochs of the round that follows `agreed`. They are the same on every member.
fn next_round(cx: &Context, agreed: Epoch) -> RangeInclusive<Epoch> {
    let room = cx.settings.shard_record_bytes.saturating_mul(TUNING.outputs.records_in_a_round);
    let (mut last, mut bytes) = (agreed, 0);
    while let Some(accepted) = cx.history.accepted(last + 1).filter(|_| bytes < room) {
        bytes += accepted.cut().logged_outputs().map(|(_, seal)| seal.bytes).sum::<usize>();
        last += 1;
    }
    agreed + 1..=last
}

/// The member of `view` that has the redo log of `author`, who was a member of `old`.
fn holder(old: &View, author: WorkerIndex, view: &View) -> Option<WorkerIndex> {
    let place = |worker: WorkerIndex| view.index_of(&old.members[usize::from(worker)]);
    place(author).or_else(|| place(backup(old, author)?))
}

/// What those of `outputs` that are in their cut wrote to the partitions of `me`.
fn inline_parts(outputs: &[Output], view: &View, me: WorkerIndex) -> Parts {
    let mut parts = Parts::new();
    for output in outputs {
        let Output::Inline(encoded) = output else { continue };
        let writes = output::decode(encoded);
        let own = writes.by_partition().filter(|(id, _)| view.placement.owners[*id as usize] == me);
        parts.extend(own.map(|(id, part)| (id, Bytes::copy_from_slice(part))));
    }
    parts
}

fn cancel_out(differences: &[Bytes]) -> bool {
    let decode = |it: &Bytes| u64::from_le_bytes(it[..].try_into().expect("a worker's 8 bytes"));
    differences.iter().map(decode).fold(0, u64::wrapping_add) == 0
}
