//! From a new view to the end of the log: roll back, load, and then redo or replay each epoch.

mod output_reader;
pub(super) mod planned_view;
pub(super) mod preload;
pub(super) mod redo;
pub(super) mod shutdown;

use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, EpochInput, EpochReport, is_source_version};

use super::checkpoint::owned_partitions::OwnedPartitions;
use super::epoch::confirm::Unconfirmed;
use super::epoch::membership::{Membership, StepOutcome};
use super::epoch::running::Running;
use super::epoch::screening::silences_replay;
use super::epoch::status::EpochStatus;
use super::{Context, Effect, Halt, Observation, Phase, RecoveryTimes, Wake};
use crate::Cut;
use preload::Preloads;
use redo::Redo;

pub(super) struct Loading {
    pub(super) membership: Membership,
    pub(super) redo: Redo,
    began: Duration,
    has_rolled_back: bool,
    /// When the rollback ended. It is known only at the next call, which brings the time.
    rolled_back: Option<Duration>,
    partitions: usize,
}

pub(super) struct Replaying {
    pub(super) membership: Membership,
    pub(super) redo: Redo,
    last: Epoch,
    /// It has reached that epoch, and waits until all members have.
    is_waiting: bool,
    /// The transactions that the last epoch left to the next.
    deferred: u64,
    began: Duration,
    times: RecoveryTimes,
}

impl Loading {
    pub(super) fn begin(
        cx: &mut Context,
        owned_partitions: &mut OwnedPartitions,
        preloads: &mut Preloads,
    ) -> Result<Self, Halt> {
        let view = cx.history.view().expect("a view is being joined").clone();
        check_replayable(cx)?;
        let membership = Membership::join(cx, view.clone());
        owned_partitions.join(cx, &membership, preloads);
        let from = cx.history.checkpoint().cloned();
        cx.effects.push_back(Effect::OpenSnapshots { view, me: membership.me, from });
        let redo = Redo::new(cx);
        let (began, partitions) = (cx.now.elapsed, owned_partitions.lacking());
        Ok(Self { membership, redo, began, has_rolled_back: false, rolled_back: None, partitions })
    }

    pub(super) fn advance(
        mut self: Box<Self>,
        cx: &mut Context,
        owned_partitions: &OwnedPartitions,
    ) -> Result<(Phase, Wake), Halt> {
        let now = cx.now.elapsed;
        // Agreeing on the redo opens the shards, which are then read while the partitions roll back
        // and load.
        let queued = cx.effects.len();
        if !self.redo.agree(cx, &mut self.membership)? && owned_partitions.lacking() > 0 {
            return Ok((Phase::Loading(self), None));
        }
        if cx.effects.len() > queued {
            return Ok((Phase::Loading(self), Some(now)));
        }
        if !std::mem::replace(&mut self.has_rolled_back, true) {
            owned_partitions.roll_back(cx);
            return Ok((Phase::Loading(self), Some(now)));
        }
        let rolled_back = *self.rolled_back.get_or_insert(now);
        self.redo.apply(cx, false);
        if owned_partitions.lacking() > 0 {
            return Ok((Phase::Loading(self), None));
        }
        let last = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        let times = RecoveryTimes {
            view: self.membership.view.number,
            rollback: rolled_back - self.began,
            load: now - rolled_back,
            loaded_partitions: self.partitions,
            ..RecoveryTimes::default()
        };
        let Self { membership, redo, .. } = *self;
        let replaying =
            Replaying { membership, redo, last, is_waiting: false, deferred: 0, began: now, times };
        Ok((Phase::Replaying(Box::new(replaying)), Some(now)))
    }
}

/// Checks, before any replay, that this worker can replay the cuts after the checkpoint.
fn check_replayable(cx: &Context) -> Result<(), Halt> {
    let (base, shards) = (cx.history.base(), cx.identity.shards);
    if cx.ends_after(base).is_none() {
        return Err(Halt::ControlLog(format!("the cut of checkpoint {base} was trimmed")));
    }
    for cut in (base + 1..).map_while(|epoch| cx.history.accepted(epoch)).map(|c| c.cut()) {
        if cut.ends.len() != usize::from(shards) {
            return Err(Halt::Shards { logged: cut.ends.len(), found: shards });
        }
        // Empty epochs follow every checkpoint, if only to announce it, and any version can run those.
        if !may_run(cx, cut) && cut.binds_version() {
            return Err(other_version(cx, cut));
        }
    }
    Ok(())
}

/// Whether this worker's version may run the calls of `cut` again.
fn may_run(cx: &Context, cut: &Cut) -> bool {
    cut.application == cx.application
        || is_source_version(cut.application)
        || is_waived(cx, cut.epoch)
}

/// Whether the operator has accepted whatever a replay of `epoch` gives.
fn is_waived(cx: &Context, epoch: Epoch) -> bool {
    cx.settings.accept_replay_through >= Some(epoch)
}

fn other_version(cx: &Context, &Cut { epoch, application: needed, .. }: &Cut) -> Halt {
    let last = cx.history.last_cut().map_or(epoch, |cut| cut.epoch);
    Halt::ReplayOfOtherVersion {
        epoch,
        last,
        needed,
        version: cx.identity.application_version.clone(),
    }
}

impl Replaying {
    pub(super) fn advance(mut self: Box<Self>, cx: &mut Context) -> Result<(Phase, Wake), Halt> {
        let now = cx.now.elapsed;
        if self.membership.is_between_epochs() {
            if !self.redo.agree(cx, &mut self.membership)? {
                return Ok((Phase::Replaying(self), None));
            }
            if self.redo.apply(cx, true) {
                return Ok((Phase::Replaying(self), Some(now)));
            }
        }
        if self.membership.epoch() == self.last {
            // The time limits of a running view must not begin while a member is still loading.
            if !std::mem::replace(&mut self.is_waiting, true) {
                let nothing = vec![Bytes::new(); self.membership.view.members.len()];
                self.membership.begin_recovery_step(cx, nothing);
            }
            if self.membership.finish_recovery_step(cx).is_none() {
                return Ok((Phase::Replaying(self), None));
            }
            self.times.replay = now - self.began;
            self.times.redone_epochs = self.redo.epochs;
            self.times.redo_refused = self.redo.is_refused;
            self.times.replayed_epochs = self.last - cx.history.base() - self.redo.epochs;
            cx.effects.push_back(Effect::Observe(Observation::Recovered(self.times)));
            let running = Running::new(cx, self.membership, self.deferred, self.times.replay);
            return Ok((Phase::Running(Box::new(running)), Some(now)));
        }
        let progressed = if self.membership.is_between_epochs() {
            self.begin_epoch(cx)
        } else {
            match self.membership.next_step(cx) {
                StepOutcome::Waiting => false,
                StepOutcome::Stepped => true,
                StepOutcome::Finished(report, _) => {
                    self.finish_epoch(cx, *report).map(|()| true)?
                }
            }
        };
        if progressed {
            cx.progress.advance();
        }
        Ok((Phase::Replaying(self), progressed.then_some(now)))
    }

    /// Returns false if the epoch's input has not been read yet.
    fn begin_epoch(&mut self, cx: &mut Context) -> bool {
        let epoch = self.membership.epoch() + 1;
        let cut = cx.history.accepted(epoch).expect("cuts are kept from the checkpoint on").cut();
        let cut = cut.clone();
        let Some(shards) = self.membership.input_reader.take_cut(cx, &cut) else { return false };
        let Cut { stamp, plan, .. } = cut;
        let stamp = (self.membership.me == 0).then_some(stamp);
        let decisions = cx.history.log().decisions().in_force(epoch);
        let (replay, skips_repeats) = (Some(plan), silences_replay(cx));
        let epoch_input = EpochInput {
            epoch,
            stamp,
            shards,
            replay,
            skips_repeats,
            is_from_earlier_release: is_source_version(cut.application),
            decisions,
            ..EpochInput::default()
        };
        self.membership.begin(cx, epoch_input, EpochStatus::default());
        true
    }

    fn finish_epoch(&mut self, cx: &mut Context, report: EpochReport) -> Result<(), Halt> {
        let epoch = self.membership.epoch();
        let accepted = cx.history.accepted(epoch).expect("cuts are kept from the checkpoint on");
        // An epoch with no input still runs the deferred calls in the checkpoint.
        if !may_run(cx, accepted.cut()) && report.stats.runs > 0 {
            return Err(other_version(cx, accepted.cut()));
        }
        self.deferred = report.deferred;
        cx.engine.remove_published(epoch, &accepted.cut().events.unpublished);
        if report.digest != accepted.cut().digest {
            if is_waived(cx, epoch) {
                tracing::warn!(epoch, "accepting a replay that differs from the first run");
                self.redo.abandon();
                return Ok(());
            }
            if is_source_version(accepted.cut().application) {
                return Err(Halt::DivergedFromEarlierRelease { epoch, last: self.last });
            }
            let (logged, found) = (accepted.cut().digest, report.digest);
            return Err(Halt::Diverged { epoch, last: self.last, logged, found });
        }
        if silences_replay(cx) {
            return Ok(());
        }
        // A worker that died may not have sent these. Gateways ignore those they have had.
        let outcome = Unconfirmed::new(epoch, report.digest, report.replies, None);
        cx.effects.extend(outcome.confirm(accepted)?);
        Ok(())
    }
}
