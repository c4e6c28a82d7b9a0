//! Makes the log and the store vouch for each other.
//!
//! - **The log is no older than the store.** A snapshot is stored only after its cut. So a process
//!   lists the store once, and enters no view while the store has an epoch that the log lacks. Its
//!   predecessor's [`Witness`] covers the epochs since the last snapshot.
//! - **The newest checkpoint is whole.** Worker 0 *audits* it before each trim. If objects are
//!   gone, their owners save those stacks again from memory. If a recovery would need them, the
//!   cluster drains and trims nothing until an audit passes. An audit reads no segments, so each
//!   owner also *scrubs* its own. Damage that is beyond repair is treated in the same way.
//! - **The members share one store.** In a view's first checkpoint, a worker's part counts as saved
//!   only once that worker can see worker 0's part. If it cannot, the cluster drains too. A new log
//!   takes no input before its first checkpoint.
//!
//! All views here are home views, since a handover leaves the store as it is. But it may change who cleans the store.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_engine::{Epoch, PartitionId};

use super::kept::KeptForLoads;
use crate::worker::{Context, Effect, Halt, Observation, TrimPoint, Wake};
use crate::{ControlLog, ViewNumber};

/// The logs wait for an audit for this many times the usual gap between trims.
const AUDIT_PATIENCE: u32 = 15;

/// One partition's entries of one [kind](epochwright_engine::kind).
pub(crate) type Stack = (PartitionId, u8);

/// What an audit has found missing from a checkpoint, or a scrub has found beyond repair.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    pub detail: String,
    /// It is false if a load needs none of it, as with large values and replies. Those fail only the calls that need them.
    pub stops_recovery: bool,
    /// The stacks that lack a segment. It is empty if a manifest is gone.
    pub stacks: Vec<LostStack>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LostStack {
    pub partition: PartitionId,
    pub kind: u8,
    /// The last of its objects that is gone.
    pub object: String,
}

/// Says that a log has had a cut. A worker keeps it in its folder, where it may be lost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Witness {
    pub epoch: Epoch,
    /// It fails if the witness is damaged, or is that of another cluster.
    pub checksum: u64,
}

impl Witness {
    pub(crate) fn of(log: &ControlLog, epoch: Epoch) -> Option<Self> {
        let mut hash = blake3::Hasher::new_derive_key("epochwright witness");
        hash.update(&log.view()?.secret.reveal().to_le_bytes());
        hash.update([log.restored_epoch()?.to_le_bytes(), epoch.to_le_bytes()].as_flattened());
        let checksum = u64::from_le_bytes(*hash.finalize().as_bytes().first_chunk()?);
        Some(Self { epoch, checksum })
    }
}

#[derive(Default)]
pub(crate) struct StoreWatch {
    /// What the last process in this worker's folder has left.
    pub(crate) witness: Witness,
    inspection: Inspection,
    /// The next trim, and its time. The delay protects readers that are a little behind.
    next_trim: Option<(TrimPoint, Duration)>,
    /// The same for the logs alone, in case the running audit has not ended by then.
    next_log_trim: Option<(TrimPoint, Duration)>,
    pub(crate) kept_for_loads: KeptForLoads,
    /// The last view in which this was worker 0. A handover's counts too.
    trims_in: ViewNumber,
    /// Before that view, another worker 0 may have cleaned away all that is older than this checkpoint.
    cleaned_by_others: Epoch,
    /// The view in which the running audit began.
    auditing: Option<ViewNumber>,
    /// The checkpoint of the last audit that stopped the cluster, and when to audit it again.
    failed: Option<(Epoch, Duration)>,
    /// The newest checkpoint from which an audit has shown that the cluster can recover.
    whole: Epoch,
    /// What the last audit has found, and whether that stopped the cluster.
    reported: (String, bool),
    /// What the last audit has found lost, and no checkpoint has been asked to save again.
    unsaved: Vec<LostStack>,
    /// The same for this worker's own stacks in which it has met a damaged object.
    damaged: Vec<LostStack>,
    /// The scrub in this view has found that no checkpoint before this epoch could be loaded.
    whole_from: (ViewNumber, Epoch),
    needs_checkpoint: bool,
    /// Memory may lack a stack too. So it is saved once in each view for each object that it loses.
    saved_again: BTreeMap<Stack, (ViewNumber, String)>,
    /// Some worker said in the last epoch that the store is unsound.
    pub(crate) stops_input: bool,
}

#[derive(Default)]
enum Inspection {
    #[default]
    Unasked,
    Asked {
        is_joining: bool,
    },
    /// It failed while this worker was a spare, and is repeated when a view needs it.
    Postponed,
    Done(Result<Epoch, String>),
    Passed,
}

impl StoreWatch {
    pub(crate) fn is_log_current(&self) -> bool {
        matches!(self.inspection, Inspection::Passed)
    }

    pub(crate) fn is_listing(&self) -> bool {
        matches!(self.inspection, Inspection::Asked { .. })
    }

    /// A spare asks too, so that no view has to wait for the listing. An error holds only if the
    /// view is still the newest, since a newer one would have stored later epochs.
    pub(crate) fn inspect(&mut self, cx: &mut Context, is_joining: bool) -> Result<(), Halt> {
        let Some(view) = cx.history.view() else { return Ok(()) };
        let logged = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        let witness = self.witness;
        let is_behind_witness = || {
            witness.epoch > logged.max(cx.settings.accept_loss_through)
                && Witness::of(cx.history.log(), witness.epoch) == Some(witness)
        };
        self.inspection = match (std::mem::take(&mut self.inspection), is_joining) {
            (Inspection::Unasked, _) | (Inspection::Postponed, true) => {
                cx.effects.push_back(Effect::InspectStore(view.secret));
                Inspection::Asked { is_joining }
            }
            (Inspection::Done(Ok(stored)), _) if stored <= logged && !is_behind_witness() => {
                Inspection::Passed
            }
            (Inspection::Done(Ok(stored)), true) if stored <= logged => {
                return Err(Halt::ForgottenCuts { logged, seen: witness.epoch });
            }
            (Inspection::Done(Ok(stored)), true) => return Err(Halt::OldLog { logged, stored }),
            (Inspection::Done(Err(detail)), true) => return Err(Halt::Snapshot(detail)),
            (Inspection::Done(Err(_)), false) => Inspection::Postponed,
            (unchanged, _) => unchanged,
        };
        Ok(())
    }

    pub(crate) fn inspected(&mut self, newest: Result<Epoch, String>) {
        self.inspection = match (&self.inspection, newest) {
            (Inspection::Asked { is_joining: false }, Err(_)) => Inspection::Postponed,
            (_, newest) => Inspection::Done(newest),
        };
    }

    /// Worker 0's next trim, once it is due. It and its audit outlast a view, since a listing of a
    /// large store may take longer than one.
    pub(crate) fn take_trim(&mut self, cx: &mut Context) -> Option<TrimPoint> {
        let last_view = std::mem::replace(&mut self.trims_in, cx.history.view_number());
        let (now, newest) = (cx.now.elapsed, cx.history.base());
        cx.history.checkpoint()?;
        if last_view < self.trims_in && has_checkpoint_after(cx, last_view) {
            // Another worker 0 has announced a checkpoint since, and may have trimmed further.
            (self.next_trim, self.next_log_trim, self.kept_for_loads) = Default::default();
            self.cleaned_by_others = newest;
        }
        let mut next = self.next_trim.take();
        let due = next.take_if(|(old, at)| {
            *at <= now
                && old.checkpoint.epoch < newest
                && self.has_superseded(cx, old.checkpoint.epoch)
        });
        self.next_trim =
            next.or_else(|| Some((cx.history.trim_point()?, now + cx.settings.trim_gap)));
        due.map(|(trim_point, _)| trim_point)
    }

    /// A trim of the logs that no longer waits for an audit. A listing can take any time, and a new process
    /// must read the whole control log within a recovery's. No recovery reads the epochs before the newest checkpoint.
    pub(crate) fn take_log_trim(&mut self, cx: &Context) -> Option<TrimPoint> {
        let (now, mut next) = (cx.now.elapsed, self.next_log_trim.take());
        if !self.is_auditing() || self.knows_of_loss(cx) {
            return None;
        }
        let due = next.take_if(|(old, at)| *at <= now && old.checkpoint.epoch < cx.history.base());
        let later = now + AUDIT_PATIENCE * cx.settings.trim_gap;
        self.next_log_trim = next.or_else(|| Some((cx.history.trim_point()?, later)));
        due.map(|(trim_point, _)| trim_point)
    }

    /// Whether worker 0's next trim waits for nothing but a later checkpoint.
    pub(crate) fn awaits_checkpoint_to_trim(&self, cx: &Context) -> bool {
        self.next_trim.as_ref().is_none_or(|(next, _)| next.checkpoint.epoch >= cx.history.base())
    }

    /// When the next trim is due, if that is still to come.
    pub(crate) fn trim_due(&self, cx: &Context) -> Wake {
        self.next_trim.as_ref().map(|(_, at)| *at).filter(|at| *at > cx.now.elapsed)
    }

    pub(crate) fn is_auditing(&self) -> bool {
        self.auditing.is_some()
    }

    /// Whether the cluster can recover without anything up to the checkpoint at `epoch`. If that is
    /// not known, an audit of the newest checkpoint begins.
    fn has_superseded(&mut self, cx: &mut Context, epoch: Epoch) -> bool {
        if self.whole <= epoch && self.failed.is_none() && self.auditing.is_none() {
            self.audit(cx);
        }
        self.whole > epoch
    }

    /// Repeats an audit that failed, also if this is no longer worker 0.
    pub(crate) fn advance(&mut self, cx: &mut Context) -> Wake {
        let (checkpoint, again) = self.failed?;
        if checkpoint == cx.history.base() && cx.now.elapsed < again {
            return Some(again);
        }
        self.audit(cx);
        None
    }

    fn audit(&mut self, cx: &mut Context) {
        let view = cx.history.home().number;
        if let Some(checkpoint) = cx.history.checkpoint()
            && self.auditing.replace(view) != Some(view)
        {
            cx.effects.push_back(Effect::Audit { view, checkpoint: checkpoint.clone() });
        }
    }

    /// Whether another worker 0 may have rightly deleted objects of this checkpoint.
    fn may_be_cleaned(&self, cx: &Context, checkpoint: Epoch) -> bool {
        checkpoint < self.cleaned_by_others
            || checkpoint < cx.history.base() && has_checkpoint_after(cx, self.trims_in)
    }

    pub(crate) fn audited(&mut self, cx: &mut Context, checkpoint: Epoch, loss: Option<Loss>) {
        let view = cx.history.home().number;
        if let Some(Loss { detail, .. }) = &loss {
            if self.may_be_cleaned(cx, checkpoint) {
                return self.audited_late(view, checkpoint, false);
            }
            let detail = detail.clone();
            cx.effects.push_back(Effect::Observe(Observation::AuditFailed { checkpoint, detail }));
        }
        let was_failing = self.failed.take().is_some();
        self.auditing = None;
        let Loss { detail, stops_recovery, stacks } = loss.unwrap_or_default();
        let is_news = self.is_news(&detail, stops_recovery);
        if stops_recovery {
            self.failed = Some((checkpoint, cx.now.elapsed + cx.settings.trim_gap));
            if is_news {
                tracing::error!(
                    "no worker could recover from checkpoint {checkpoint}, so the cluster takes no \
                     calls until the workers have saved it again from memory or it is put back. Do \
                     not stop them meanwhile: {detail}"
                );
            }
        } else {
            self.whole = checkpoint;
            if was_failing {
                tracing::info!(checkpoint, "the store has a whole checkpoint again");
            }
            if is_news {
                tracing::error!(
                    "large values or old replies are lost, unless memory still has them: {detail}"
                );
            }
        }
        // Any new checkpoint replaces a manifest. If that one's is gone too, the usual ones will do.
        self.needs_checkpoint = stops_recovery && stacks.is_empty() && !was_failing;
        self.unsaved = self.untried(view, stacks);
    }

    /// The same objects can first stop a recovery, and lack only replies once the rest is saved again.
    fn is_news(&mut self, detail: &str, stops_recovery: bool) -> bool {
        let last = std::mem::replace(&mut self.reported, (detail.into(), stops_recovery));
        !detail.is_empty() && last != self.reported
    }

    /// An audit has outlasted its view or its worker 0. A loss does not count, since the next may have
    /// cleaned that checkpoint away. Nor does such an audit let a cluster that has stopped take calls again.
    pub(crate) fn audited_late(&mut self, view: ViewNumber, checkpoint: Epoch, is_whole: bool) {
        self.auditing.take_if(|began_in| *began_in == view);
        if is_whole && self.failed.is_none() {
            self.whole = self.whole.max(checkpoint);
        }
    }

    pub(crate) fn found_damage(&mut self, view: ViewNumber, stacks: Vec<LostStack>) {
        self.damaged = self.untried(view, stacks);
    }

    pub(crate) fn scrubbed(&mut self, view: ViewNumber, stored: Epoch, loss: Option<Loss>) {
        let Loss { detail, stops_recovery, stacks } = loss.unwrap_or_default();
        let was_stopping = self.whole_from == (view, Epoch::MAX);
        if stops_recovery {
            self.whole_from = (view, Epoch::MAX);
            tracing::error!(
                "no worker could recover from the store, so the cluster takes no calls until this \
                 worker has saved its state again from memory or the object is put back. Do not \
                 stop it meanwhile: {detail}"
            );
        } else if was_stopping {
            self.whole_from = (view, stored);
            tracing::info!(checkpoint = stored, "the store has a whole checkpoint again");
        } else if !stacks.is_empty() {
            tracing::error!(
                "large values or old replies are lost, unless memory still has them: {detail}"
            );
        }
        self.found_damage(view, stacks);
    }

    fn untried(&self, view: ViewNumber, mut stacks: Vec<LostStack>) -> Vec<LostStack> {
        stacks.retain(|it| {
            let last = self.saved_again.get(&(it.partition, it.kind));
            last.is_none_or(|(at, object)| (*at, object) != (view, &it.object))
        });
        stacks
    }

    /// Whether this worker's audit or scrub has shown that a recovery would fail.
    pub(crate) fn has_failed(&self, cx: &Context) -> bool {
        let (view, epoch) = self.whole_from;
        self.failed.is_some() || (view == cx.history.home().number && cx.history.base() < epoch)
    }

    /// Whether any member's audit has failed. All report that, since a coordinator may not hear the
    /// one that audits. Before the view's first checkpoint, input may have stopped for another reason.
    pub(crate) fn knows_of_loss(&self, cx: &Context) -> bool {
        self.has_failed(cx) || (self.stops_input && cx.history.log().has_saved_home())
    }

    pub(crate) fn wants_checkpoint(&self) -> bool {
        self.needs_checkpoint || !self.unsaved.is_empty()
    }

    /// The stacks that the checkpoint which is being requested begins to save again.
    pub(crate) fn take_unsaved(&mut self, view: ViewNumber) -> Vec<Stack> {
        self.needs_checkpoint = false;
        take_all(&mut self.unsaved, view, &mut self.saved_again)
    }

    pub(crate) fn has_damage(&self) -> bool {
        !self.damaged.is_empty()
    }

    /// This worker's stacks that the checkpoint which is being taken begins to save again too.
    pub(crate) fn take_damaged(&mut self, view: ViewNumber) -> Vec<Stack> {
        take_all(&mut self.damaged, view, &mut self.saved_again)
    }
}

/// Whether a later view has announced the newest checkpoint.
fn has_checkpoint_after(cx: &Context, view: ViewNumber) -> bool {
    let mut later = cx.history.cuts(cx.history.base()..=Epoch::MAX);
    later.any(|it| it.checkpoint.is_some() && it.view > view)
}

fn take_all(
    waiting: &mut Vec<LostStack>,
    view: ViewNumber,
    saved_again: &mut BTreeMap<Stack, (ViewNumber, String)>,
) -> Vec<Stack> {
    let stacks = Vec::from_iter(waiting.iter().map(|it| (it.partition, it.kind)));
    saved_again.extend(waiting.drain(..).map(|it| ((it.partition, it.kind), (view, it.object))));
    stacks
}

#[test]
fn a_loss_is_logged_once_and_again_when_its_harm_changes() {
    let mut watch = StoreWatch::default();
    let audits = [("a", true), ("a", true), ("a", false), ("a", false), ("a", true), ("", false)];
    let news = audits.map(|(detail, stops_recovery)| watch.is_news(detail, stops_recovery));
    assert_eq!(news, [true, false, true, false, true, false]);
}
