//! Redo: going from the checkpoint to the end of the log by applying writes, without running calls.
//!
//! An epoch's writes are its [outputs](crate::control::output). Every member has those that are in the cut,
//! and a shard's reader fetches those that are in the shard. An epoch without outputs is left to a replay.
//!
//! The members go through the epochs in *rounds*, which bounds their memory. If any output is in a shard, a
//! round takes two steps. In the first, each member sends every other a [`RedoBatch`]. In the second, each
//! broadcasts the difference between the hashes of what it sent and of what it received. Those cancel out
//! only if every write has reached its owner unchanged. Otherwise the round is repeated.
//!
//! Left out: sending replies, which gateways ask for again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use epochwright_engine::{Epoch, Partition, PartitionId, WorkerIndex, Writes};
use xxhash_rust::xxh3::xxh3_64;

use super::output_reader::OutputReader;
use crate::control::output;
use crate::tuning::TUNING;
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
    /// Some round was repeated, because its writes failed their check.
    pub(crate) is_refused: bool,
}

struct Round {
    epochs: RangeInclusive<Epoch>,
    stage: Stage,
}

enum Stage {
    Reading(OutputReader),
    /// It holds the sum of the hashes of the batches that this member has sent.
    Sending(u64),
    /// It holds the batches that this member has received.
    Checking(Vec<Bytes>),
}

/// The writes that one member has fetched for another's partitions.
type RedoBatch<'a> = Vec<(Epoch, PartitionId, &'a serde_bytes::Bytes)>;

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
            round.stage = Stage::Sending(send(cx, membership, &outputs));
            return Ok(true);
        }
        let Some(received) = membership.finish_recovery_step(cx) else { return Ok(false) };
        let mut round = self.round.take().expect("it was just seen");
        match round.stage {
            Stage::Sending(sent) => {
                let difference = sent.wrapping_sub(sum_of_hashes(&received));
                let difference = Bytes::copy_from_slice(&difference.to_le_bytes());
                membership.begin_recovery_step(cx, vec![difference; received.len()]);
                round.stage = Stage::Checking(received);
                self.round = Some(round);
            }
            Stage::Checking(batches) if cancel_out(&received) => {
                batches.iter().for_each(|batch| self.accept(batch));
                self.agreed = *round.epochs.end();
            }
            _ => {
                tracing::error!(
                    "the writes that workers handed to each other do not match their hashes, so they \
                     are read from the log again; check the machines' memory and the network"
                );
                self.is_refused = true;
            }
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
        if cuts.iter().all(|cut| cut.logged_outputs().next().is_none()) {
            self.agreed = *epochs.end();
            return;
        }
        let reader = OutputReader::open(&cuts, view, me, &mut cx.effects);
        self.round = Some(Round { epochs, stage: Stage::Reading(reader) });
    }

    fn accept(&mut self, encoded: &Bytes) {
        let batch: RedoBatch = postcard::from_bytes(encoded).expect("bytes from another worker");
        for (epoch, id, part) in batch {
            let parts = self.ready.get_mut(&epoch).expect("the members redo the same epochs");
            parts.push((id, encoded.slice_ref(part)));
        }
    }
}

/// Begins a round's first step, and returns the sum of the hashes of what it sends.
fn send(cx: &mut Context, membership: &mut Membership, outputs: &[(Epoch, Writes)]) -> u64 {
    let owners = &membership.view.placement.owners;
    let mut by_owner = vec![RedoBatch::new(); membership.view.members.len()];
    for (epoch, writes) in outputs {
        for (id, part) in writes.by_partition() {
            let owner = usize::from(owners[id as usize]);
            by_owner[owner].push((*epoch, id, serde_bytes::Bytes::new(part)));
        }
    }
    let encode = |batch| Bytes::from(postcard::to_stdvec(batch).expect("a vector takes any write"));
    let batches = Vec::from_iter(by_owner.iter().map(encode));
    let sent = sum_of_hashes(&batches);
    membership.begin_recovery_step(cx, batches);
    sent
}

fn sum_of_hashes(batches: &[Bytes]) -> u64 {
    batches.iter().map(|batch| xxh3_64(batch)).fold(0, u64::wrapping_add)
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

/// What those of `outputs` that are in their cut wrote to the partitions of `me`.
fn inline_parts(outputs: &[Output], view: &View, me: WorkerIndex) -> Parts {
    let mut parts = Parts::new();
    for output in outputs {
        let Output::Inline(encoded) = output else { continue };
        let writes = output::decode(encoded.clone());
        let own = writes.by_partition().filter(|(id, _)| view.placement.owners[*id as usize] == me);
        parts.extend(own.map(|(id, part)| (id, encoded.slice_ref(part))));
    }
    parts
}

fn cancel_out(differences: &[Bytes]) -> bool {
    let decode = |it: &Bytes| u64::from_le_bytes(it[..].try_into().expect("a worker's 8 bytes"));
    differences.iter().map(decode).fold(0, u64::wrapping_add) == 0
}
