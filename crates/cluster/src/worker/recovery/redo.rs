//! Redo: fetching from the log the writes that partitions lack, so that no call has to run again.
//!
//! First the members tell each other their *gaps*: the partitions that cannot get to the last cut by
//! themselves. That is a standby which has missed its owner's last [outputs](crate::control::output), or a
//! partition that is loaded from the checkpoint. Some members then fetch the outputs that those need.
//!
//! The members go through the outputs in *rounds*, which bounds their memory. A round may end within an
//! epoch. It takes two steps. In the first, each member sends every other a [`RedoBatch`]. In the second, each
//! broadcasts the difference between the hashes of what it sent and of what it received. Those cancel out
//! only if every write has reached its owner unchanged. Otherwise the round is repeated.
//!
//! Left out: sending replies, which gateways ask for again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use bytes::Bytes;
use epochwright_engine::{Epoch, PartitionId, Writes, limits};
use xxhash_rust::xxh3::xxh3_64;

use super::output_reader::{LoggedOutput, OutputReader};
use crate::exchange::Mailbox;
use crate::worker::checkpoint::history::History;
use crate::worker::epoch::membership::Membership;
use crate::worker::replicas::Replicas;
use crate::worker::{Context, Halt, PeerSummary, Settings};
use crate::{ProgressCounter, Wait};

/// A recovery holds about one of the log's largest records of outputs for each member at a time, since
/// each is copied several times on its way. It holds at most this many, since few members read them.
const RECORDS_IN_A_ROUND: usize = 16;

/// The partitions of all members that lack some writes, each with the first and the last epoch that it may lack.
type Gaps = BTreeMap<PartitionId, RangeInclusive<Epoch>>;

#[derive(Default)]
pub(crate) struct Redo {
    has_told_gaps: bool,
    gaps: Option<Gaps>,
    filled: Filled,
    round: Option<Round>,
    pub(crate) epochs: u64,
    /// Some round was repeated, because its writes failed their check.
    pub(crate) is_refused: bool,
}

/// How far the partitions have been given their writes.
#[derive(Clone, Copy, Default)]
struct Filled {
    through: Epoch,
    /// How many of the next epoch's logged outputs are done too.
    outputs: usize,
}

struct Round {
    end: Filled,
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
    /// Takes something from the log, by letting `give` pass it to the round's reader.
    pub(crate) fn read(
        &mut self,
        progress: &ProgressCounter,
        give: impl FnOnce(&mut OutputReader),
    ) {
        if let Some(Round { stage: Stage::Reading(reader), .. }) = &mut self.round {
            progress.advance();
            give(reader);
        }
    }

    pub(crate) fn wait(&self) -> Option<Wait> {
        let Stage::Reading(reader) = &self.round.as_ref()?.stage else { return None };
        reader.wait()
    }

    /// Returns whether the replicas have been given all their writes up to `target`.
    pub(crate) fn advance(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox<PeerSummary>,
        membership: &mut Membership,
        replicas: &mut Replicas,
        target: Epoch,
    ) -> Result<bool, Halt> {
        if !std::mem::replace(&mut self.has_told_gaps, true) {
            let gaps = postcard::to_stdvec(&replicas.gaps(cx)).expect("a vector takes any write");
            membership.begin_recovery_step(cx, vec![gaps.into(); membership.view.members.len()]);
        }
        if self.gaps.is_none() {
            let Some(told) = membership.finish_recovery_step(cx, mailbox) else { return Ok(false) };
            let decode =
                |it| postcard::from_bytes::<Vec<_>>(it).expect("bytes from another worker");
            let gaps = Gaps::from_iter(told.iter().flat_map(|it| decode(it)));
            self.filled.through = gaps.values().map(|it| it.start() - 1).min().unwrap_or(target);
            self.gaps = Some(gaps);
        }
        self.filled.through = self.filled.through.max(membership.epoch());
        while self.filled.through < target {
            if !self.advance_round(cx, mailbox, membership, replicas, target)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Takes the round to its next stage, and returns whether it could.
    fn advance_round(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox<PeerSummary>,
        membership: &mut Membership,
        replicas: &mut Replicas,
        target: Epoch,
    ) -> Result<bool, Halt> {
        let gaps = self.gaps.as_ref().expect("the members have told them");
        let Some(round) = &mut self.round else {
            let Filled { through, outputs } = self.filled;
            if !replicas.has_applied(through) || (outputs > 0 && !replicas.has_applied_all()) {
                return Ok(false);
            }
            let members = membership.view.members.len();
            let (end, outputs) =
                next_round(&cx.history, &cx.settings, members, gaps, self.filled, target);
            let huge_bytes = cx.settings.unsaved_bytes.max(limits::TRANSACTION_BYTES / 2);
            if outputs.is_empty() {
                self.finish_round(cx, replicas, end);
            } else if !replicas.make_room(
                membership.view.number,
                cx.settings.unsaved_bytes,
                outputs.iter().any(|(.., seal)| seal.bytes > huge_bytes),
                &mut cx.effects,
            ) {
                return Ok(false);
            } else {
                let reader =
                    OutputReader::open(&outputs, membership, cx.identity.shards, &mut cx.effects);
                self.round = Some(Round { end, stage: Stage::Reading(reader) });
            }
            return Ok(true);
        };
        if let Stage::Reading(reader) = &mut round.stage {
            let Some(outputs) = reader.finish()? else { return Ok(false) };
            round.stage = Stage::Sending(send(cx, membership, gaps, &outputs));
            return Ok(true);
        }
        let Some(received) = membership.finish_recovery_step(cx, mailbox) else { return Ok(false) };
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
                batches.iter().for_each(|batch| accept(cx, replicas, batch));
                self.finish_round(cx, replicas, round.end);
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

    fn finish_round(&mut self, cx: &Context, replicas: &mut Replicas, end: Filled) {
        self.epochs += end.through - self.filled.through;
        self.filled = end;
        replicas.filled_through(cx, end.through);
    }
}

fn accept(cx: &Context, replicas: &mut Replicas, encoded: &Bytes) {
    let batch: RedoBatch = postcard::from_bytes(encoded).expect("bytes from another worker");
    for (epoch, id, part) in batch {
        let cut = cx.history.accepted(epoch).expect("the members redo the same epochs").cut();
        replicas.add(id, epoch, cut.view, encoded.slice_ref(part));
    }
}

/// Begins a round's first step, and returns the sum of the hashes of what it sends.
fn send(
    cx: &mut Context,
    membership: &mut Membership,
    gaps: &Gaps,
    outputs: &[(Epoch, Writes)],
) -> u64 {
    let owners = &membership.view.placement.owners;
    let mut by_owner = vec![RedoBatch::new(); membership.view.members.len()];
    for (epoch, writes) in outputs {
        let is_lacked = |id| gaps.get(&id).is_some_and(|gap| gap.contains(epoch));
        for (id, part) in writes.by_partition().filter(|(id, _)| is_lacked(*id)) {
            let owner = usize::from(owners[id as usize]);
            by_owner[owner].push((*epoch, id, serde_bytes::Bytes::new(part)));
        }
    }
    let encode = |batch| {
        // A vector that grows would hold a large output twice.
        let bytes = postcard::experimental::serialized_size(batch).expect("bytes have a size");
        Bytes::from(
            postcard::to_io(batch, Vec::with_capacity(bytes)).expect("a vector takes any write"),
        )
    };
    let batches = Vec::from_iter(by_owner.iter().map(encode));
    let sent = sum_of_hashes(&batches);
    membership.begin_recovery_step(cx, batches);
    sent
}

fn sum_of_hashes(batches: &[Bytes]) -> u64 {
    batches.iter().map(|batch| xxh3_64(batch)).fold(0, u64::wrapping_add)
}

/// The end of the next round, and the outputs that it needs. They are the same on every member.
fn next_round<'a>(
    history: &'a History,
    settings: &Settings,
    members: usize,
    gaps: &Gaps,
    from: Filled,
    target: Epoch,
) -> (Filled, Vec<LoggedOutput<'a>>) {
    let records = members.min(RECORDS_IN_A_ROUND);
    let room = settings.shard_record_bytes.saturating_mul(records);
    let (mut outputs, mut bytes) = (Vec::new(), 0);
    for accepted in history.all_accepted(from.through + 1..=target) {
        let cut = accepted.cut();
        let done = if cut.epoch == from.through + 1 { from.outputs } else { 0 };
        for (index, (location, seal)) in cut.logged_outputs().enumerate().skip(done) {
            let mut lacking = gaps.iter().filter(|(_, gap)| gap.contains(&cut.epoch));
            if lacking.any(|(id, _)| history.may_have_written(cut, seal, *id)) {
                if bytes >= room {
                    return (Filled { through: cut.epoch - 1, outputs: index }, outputs);
                }
                outputs.push((accepted, location, seal));
                bytes += seal.bytes;
            }
        }
        if bytes >= room {
            return (Filled { through: cut.epoch, outputs: 0 }, outputs);
        }
    }
    (Filled { through: target, outputs: 0 }, outputs)
}

fn cancel_out(differences: &[Bytes]) -> bool {
    let decode = |it: &Bytes| u64::from_le_bytes(it[..].try_into().expect("a worker's 8 bytes"));
    differences.iter().map(decode).fold(0, u64::wrapping_add) == 0
}
