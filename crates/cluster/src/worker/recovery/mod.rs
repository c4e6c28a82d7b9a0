//! From a new view to the end of the log.
//!
//! Each member brings the [replicas](super::replicas) that it now owns to the last cut, and promotes them.
//! After a swap they are all there already, and the recovery is two steps: one shows that nobody lacks
//! anything, and the other that everybody is ready. Otherwise partitions are loaded from the newest
//! checkpoint, and `redo` fetches the writes that they lack from the log.
//!
//! After a [handover](crate::Handover) nobody loads anything, so the second step is left out.
//!
//! Earlier releases recorded no writes. The members run such an epoch again, and check its digest.

pub(super) mod output_reader;
pub(super) mod planned_view;
pub(super) mod redo;
pub(super) mod shutdown;

use std::time::Duration;

use bytes::Bytes;
use epochwright_engine::{Epoch, EpochInput, EpochReport, is_source_version};

use super::checkpoint::keeper::Keeper;
use super::epoch::carryover::{Carryover, Steps};
use super::epoch::membership::{Membership, StepOutcome};
use super::epoch::reply_route;
use super::epoch::running::Running;
use super::epoch::screening::silences_replay;
use super::epoch::status::EpochStatus;
use super::replicas::Replicas;
use super::{Context, Effect, Halt, Observation, PeerSummary, Pressure, RecoveryTimes};
use crate::exchange::Mailbox;
use crate::{Cut, EpochAttempt, Wait};
use redo::Redo;

pub(super) struct Recovery {
    pub(super) membership: Membership,
    pub(super) redo: Redo,
    stage: Stage,
    last: Epoch,
    /// A replay has differed from the first run. Later writes came from another state, and are not redone.
    has_diverged: bool,
    /// An earlier view may have accepted such a replay, and crashed before its checkpoint. Its cuts are then
    /// blank, and speak of other events than those that this recovery finds. Earlier releases did not mark them.
    doubts_blank_cuts: bool,
    /// The transactions that the last replayed epoch left to the next.
    deferred: u64,
    began: Duration,
    times: RecoveryTimes,
}

#[derive(Clone, Copy)]
enum Stage {
    /// The partitions are replicas, on their way to this epoch.
    Redoing(Epoch),
    /// They are in the engine.
    Replaying,
    /// They are at the last cut. The time limits of a running view must not begin until everyone's are.
    Waiting,
}

/// The last epoch that can be reached from `epoch` without a replay.
fn last_to_redo(cx: &Context, epoch: Epoch) -> Epoch {
    let later = cx.history.cuts(epoch + 1..=Epoch::MAX);
    let last = later.take_while(|cut| cx.can_redo(cut)).last();
    last.map_or(epoch, |cut| cut.epoch)
}

/// Checks, before any replay, that this worker can replay the cuts after the checkpoint.
fn check_replayable(cx: &Context) -> Result<(), Halt> {
    let (base, shards) = (cx.history.base(), cx.identity.shards);
    if cx.ends_after(base).is_none() {
        return Err(Halt::ControlLog(format!("the cut of checkpoint {base} was trimmed")));
    }
    for cut in cx.history.cuts(base + 1..=Epoch::MAX) {
        if cut.ends.len() != usize::from(shards) {
            return Err(Halt::Shards { logged: cut.ends.len(), found: shards });
        }
        // Empty epochs follow every checkpoint, if only to announce it, and any version can run those.
        if !may_run(cx, cut) && cut.binds_version() && !cx.can_redo(cut) {
            return Err(other_version(cx, cut));
        }
    }
    Ok(())
}

/// Whether this worker's version may run the calls of `cut` again.
fn may_run(cx: &Context, cut: &Cut) -> bool {
    cut.application == cx.application()
        || is_source_version(cut.application)
        || cx.is_waived(cut.epoch)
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

impl Recovery {
    /// `read_at` is when the worker read the view, and began to take back its unconfirmed epochs.
    pub(super) fn begin(
        cx: &mut Context,
        replicas: &mut Replicas,
        read_at: Duration,
    ) -> Result<Self, Halt> {
        let view = cx.history.view().expect("a view is being joined").clone();
        check_replayable(cx)?;
        let mut membership = Membership::join(cx, view.clone());
        let kept = cx.engine.join(membership.me, view.placement.clone(), view.secret);
        assert!(kept.is_empty(), "the engine has kept partitions from an earlier view");
        replicas.load_owned(cx);
        let times = RecoveryTimes {
            view: view.number,
            rollback: cx.now.elapsed - read_at,
            loaded_partitions: replicas.lacking(),
            promoted_partitions: replicas.promoted(),
            ..RecoveryTimes::default()
        };
        if !cx.history.log().is_handed_over() {
            Keeper::open(cx, view, membership.me);
        }
        // The shards are read while the partitions catch up.
        let target = last_to_redo(cx, cx.history.base());
        membership.open_shards(cx, target);
        Ok(Self {
            membership,
            redo: Redo::default(),
            stage: Stage::Redoing(target),
            last: cx.history.last_epoch(),
            has_diverged: false,
            doubts_blank_cuts: cx.may_have_diverged(),
            deferred: 0,
            began: cx.now.elapsed,
            times,
        })
    }

    pub(super) fn wait(&self, mailbox: &Mailbox<PeerSummary>, replicas: &Replicas) -> Option<Wait> {
        let store =
            || (replicas.lacking() > 0 || replicas.is_saving_ahead()).then_some(Wait::Store);
        self.redo.wait().or_else(|| self.membership.wait(mailbox)).or_else(store)
    }

    /// Returns whether it has got any further.
    pub(super) fn advance(
        &mut self,
        cx: &mut Context,
        steps: &mut Steps,
        pressure: Pressure,
        replicas: &mut Replicas,
    ) -> Result<bool, Halt> {
        match self.stage {
            Stage::Redoing(target) => self.redo(cx, &mut steps.mailbox, replicas, target),
            Stage::Replaying => self.replay(cx, steps, pressure, replicas),
            Stage::Waiting => Ok(false),
        }
    }

    /// Takes the last step if every member is ready, and returns whether it did.
    pub(super) fn finish(&mut self, cx: &mut Context, mailbox: &mut Mailbox<PeerSummary>) -> bool {
        matches!(self.stage, Stage::Waiting)
            && (cx.history.log().is_handed_over()
                || self.membership.finish_recovery_step(cx, mailbox).is_some())
    }

    pub(super) fn into_running(mut self, cx: &mut Context, carryover: &mut Carryover) -> Running {
        self.times.replay = cx.now.elapsed - self.began - self.times.load;
        self.times.redone_epochs = self.redo.epochs;
        self.times.redo_refused = self.redo.is_refused;
        cx.effects.push_back(Effect::Observe(Observation::Recovered(self.times)));
        let mut running =
            Running::new(cx, carryover, self.membership, self.deferred, self.times.replay);
        running.admission.differs_from_log = self.has_diverged;
        running
    }

    /// Returns whether it has got any further.
    fn redo(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox<PeerSummary>,
        replicas: &mut Replicas,
        target: Epoch,
    ) -> Result<bool, Halt> {
        // Memory may have stopped the loads for a while.
        replicas.load_owned(cx);
        if self.times.loaded_partitions > 0 && self.times.load.is_zero() && replicas.lacking() == 0
        {
            self.times.load = cx.now.elapsed - self.began;
        }
        let is_filled = self.redo.advance(cx, mailbox, &mut self.membership, replicas, target)?;
        if replicas.catch_up(cx, self.doubts_blank_cuts) {
            return Ok(true);
        }
        let is_promoted = is_filled && replicas.promote(cx, target);
        if is_promoted {
            self.membership.start_after(cx, target);
            self.stage = Stage::Replaying;
        }
        Ok(is_promoted)
    }

    /// Returns whether it has got any further.
    fn replay(
        &mut self,
        cx: &mut Context,
        steps: &mut Steps,
        pressure: Pressure,
        replicas: &mut Replicas,
    ) -> Result<bool, Halt> {
        if !self.membership.is_between_epochs() {
            return match self.membership.next_step(cx, steps, pressure, |_, _| true) {
                StepOutcome::Waiting => Ok(false),
                StepOutcome::Stepped => Ok(true),
                StepOutcome::Finished(report, _) => self.finish_epoch(cx, *report).map(|()| true),
            };
        }
        let epoch = self.membership.epoch();
        let target = if self.has_diverged { epoch } else { last_to_redo(cx, epoch) };
        if epoch == self.last {
            if !cx.history.log().is_handed_over() {
                let nothing = vec![Bytes::new(); self.membership.view.members.len()];
                self.membership.begin_recovery_step(cx, nothing);
            }
            self.stage = Stage::Waiting;
        } else if target > epoch {
            replicas.take_from_engine(cx);
            (self.stage, self.deferred) = (Stage::Redoing(target), 0);
        } else {
            return Ok(self.begin_epoch(cx, steps));
        }
        Ok(true)
    }

    /// Returns false if the epoch's input has not been read yet.
    fn begin_epoch(&mut self, cx: &mut Context, steps: &mut Steps) -> bool {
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
            cool_down: cx.history.log().decisions().for_replay(),
            ..EpochInput::default()
        };
        self.membership.begin(cx, steps, epoch_input, EpochStatus::default());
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
        // The cuts speak only of the first run's events.
        if !self.has_diverged && !accepted.cut().differs_from_log {
            cx.engine.remove_published(epoch, &accepted.cut().events.unpublished);
        }
        cx.engine.set_savepoint(epoch, epoch);
        self.times.replayed_epochs += 1;
        if report.digest != accepted.cut().digest {
            if cx.is_waived(epoch) {
                tracing::warn!(epoch, "accepting a replay that differs from the first run");
                self.has_diverged = true;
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
        let attempt = EpochAttempt::of_cut(accepted.cut());
        reply_route::pass_on(cx, attempt, report.replies, true);
        Ok(())
    }
}
