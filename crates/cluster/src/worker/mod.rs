//! A worker's state machine: events and time go in, and effects come out.
//!
//! A worker follows the control log. Each view that includes it takes it through the same phases,
//! whether the view results from a start, a failure or a resize:
//!
//! 1. *Joining*: it takes back its unconfirmed epochs. All its partitions are then `replicas`, whether it
//!    was their owner or their standby.
//! 2. *Recovering*: it brings those that it now owns to the last cut, and promotes them. It loads any that it
//!    lacks from the newest checkpoint, and gets any writes that it lacks from the log (`recovery`).
//! 3. *Running*: the members run new epochs, and worker 0 appends their cuts.
//!
//! A [handover](crate::Handover) makes a view too. A member that it leaves without partitions *stands by*: it is in
//! no step, but follows its standbys, and stores what the home view gave it (`checkpoint::keeper`).
//!
//! The next view may arrive in any phase, and starts again from the first. In every phase, and as a spare,
//! the worker keeps its standbys up to date. The invariants are:
//!
//! - No snapshot leaves until this worker has itself read that epoch's accepted cut, and gateways
//!   [hold](crate::HeldReplies) its replies for the same cut. So nothing of an evicted worker is shown.
//! - A log's first cut is made only once the store is marked as this cluster's. So any cut proves
//!   the mark. A process also checks once that the store is not ahead of the log (`store_watch`).
//! - A view attempts each epoch once. A worker never enters the same view twice.
//! - The members of a view have read the same log up to it, so they agree on the checkpoint and on
//!   the cuts to replay without communicating.
//! - Only data before an announced checkpoint is deleted. That is safe for any worker to do,
//!   however late.
//!
//! Left out: detecting failures and choosing views, which the coordinators do.

mod checkpoint;
mod context;
mod control_relay;
mod effect;
mod epoch;
mod event;
mod halt;
mod memory_guard;
mod observation;
mod peer_message;
mod reactions;
mod recovery;
mod replicas;
mod spiller;

use std::time::Duration;

use epochwright_engine::{Engine, Epoch, Partition, Secret, WorkerIndex};

use crate::time::CarriedTime;
pub use crate::time::Now;
pub use crate::tuning::Settings;
pub use checkpoint::history::TrimPoint;
pub use checkpoint::store_watch::{Loss, LostStack, Witness};
pub use context::Identity;
pub use effect::{Effect, LoadTicket, PieceAppend};
pub use epoch::admission::LogSpace;
pub use epoch::confirm::Snapshot;
pub use epoch::reply_route::Replies;
pub use epoch::status::{PeerFrame, PeerSummary};
pub use event::Event;
pub use halt::Halt;
pub use memory_guard::Pressure;
pub use observation::{Observation, RecoveryTimes, StandbyCount};
pub use peer_message::PeerMessage;

use crate::overload::EpochSizer;
use crate::tuning::TUNING;
use crate::{Activity, Condition, Hop, ProgressCounter, View, ViewNumber, Wait};
use checkpoint::keeper::Keeper;
use checkpoint::store_watch::StoreWatch;
use context::{Context, Wake};
use control_relay::ControlRelay;
use epoch::carryover::{Carryover, Steps};
use epoch::membership::Membership;
use epoch::running::{Parts, Running};
use memory_guard::MemoryGuard;
use recovery::Recovery;
use recovery::shutdown::Shutdown;
use replicas::Replicas;

/// Large values take at most this many times the memory limit on the local disk.
const VALUE_DISK_FACTOR: u64 = 4;

/// Feed it events with [`handle`](Self::handle), then call [`advance`](Self::advance), then carry
/// out every [`next_effect`](Self::next_effect), and repeat.
pub struct Worker {
    context: Context,
    steps: Steps,
    carryover: Carryover,
    store: StoreWatch,
    relay: ControlRelay,
    progress: ProgressCounter,
    replicas: Replicas,
    memory_guard: MemoryGuard,
    shutdown: Option<Shutdown>,
    phase: Phase,
    /// The newest view that this worker has taken part in.
    entered: ViewNumber,
    /// The fingerprint of the last [`Observation::Home`].
    observed_home: u64,
    /// Data was missing in this view. That is fatal only if the view is still the newest, because a
    /// newer view may have deleted the data correctly.
    pending_halt: Option<(ViewNumber, Halt)>,
    claim: StoreClaim,
}

/// How far this worker has come in claiming the store for a log that has no cut.
#[derive(Clone, Copy, PartialEq, Eq)]
enum StoreClaim {
    Unasked,
    Asked(Secret),
    Made(Secret),
}

enum Phase {
    /// Reading the control log up to where it ended when opened. Views on the way are stale.
    CatchingUp {
        end: Option<u64>,
    },
    Spare,
    /// A member of a view that it has entered before or given up, and so cannot enter again.
    NeedsView,
    /// With the time at which it read the view.
    Joining(Duration),
    Recovering(Box<Recovery>),
    Running(Box<Running>),
    /// A member of the home view that owns nothing.
    StandingBy,
    Halted(Halt),
}

impl Worker {
    /// `engine` must be new. Whoever carries out its loads advances `progress` too.
    pub fn new(
        identity: Identity,
        settings: Settings,
        engine: Engine,
        progress: ProgressCounter,
    ) -> Self {
        Self {
            carryover: Carryover::new(EpochSizer::new(settings.overload, identity.shards)),
            context: Context::new(identity, settings, engine),
            steps: Steps::default(),
            store: StoreWatch::default(),
            relay: ControlRelay::default(),
            progress,
            replicas: Replicas::default(),
            memory_guard: MemoryGuard::default(),
            shutdown: None,
            phase: Phase::CatchingUp { end: None },
            entered: 0,
            observed_home: 0,
            pending_halt: None,
            claim: StoreClaim::Unasked,
        }
    }

    /// Gives it a place for the rows and values that do not fit in memory, before any event. Its loads should use that too.
    pub fn use_disk(&mut self, disk: std::sync::Arc<epochwright_engine::Disk>) {
        let bytes = (self.context.settings.memory_bytes as u64).saturating_mul(VALUE_DISK_FACTOR);
        self.context.engine.keep_values_on(disk.clone(), bytes);
        self.context.disk = Some(disk);
    }

    /// Takes note of an event. The work that follows from it is left to `advance`.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.context.now = now;
        if !matches!(self.phase, Phase::Halted(_))
            && let Err(halt) = self.take(event)
        {
            self.phase = Phase::Halted(halt);
        }
    }

    /// Runs at most one step of the engine, so that its frames leave before the next begins.
    /// Returns the [`Now::elapsed`] at which to call again if no event comes first.
    pub fn advance(&mut self, now: Now) -> Result<Option<Duration>, Halt> {
        self.context.now = now;
        self.steps.clock.steady.measure(now);
        let retry = self.manage_replicas();
        self.inspect_store();
        let phase = std::mem::replace(&mut self.phase, Phase::Spare);
        let (phase, wake) = self.proceed(phase).unwrap_or_else(|halt| (Phase::Halted(halt), None));
        self.phase = phase;
        // Frames and replies leave first, and standbys get the time that is left.
        let is_idle = self.context.effects.is_empty() && wake.is_none_or(|wake| wake > now.elapsed);
        if is_idle {
            self.replicas.follow(&mut self.context, &mut self.carryover.meter, true);
        }
        let spilling = self.memory_guard.spill_rows(&mut self.context, &mut self.replicas, is_idle);
        let wake = [wake, retry, spilling, self.replicas.wake(now.elapsed), self.manage_values()]
            .into_iter()
            .flatten()
            .min();
        if let Phase::Halted(halt) = &self.phase {
            self.context.effects.clear();
            return Err(halt.clone());
        }
        Ok([wake, self.advance_shutdown()].into_iter().flatten().min())
    }

    /// Takes note of how long a call of `advance` took.
    pub fn worked(&mut self, time: Duration) {
        self.carryover.meter.add(time);
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        self.context.effects.pop_front()
    }

    /// For how many times a call's limit the next `advance` may go on outside functions, before it counts
    /// as [hung](crate::ControlRecord::Hang).
    pub fn hang_patience(&self) -> u32 {
        match self.phase {
            Phase::Running(_) => self.context.history.log().quarantine().streak.hang_patience(),
            _ => TUNING.quarantine.max_hang_patience,
        }
    }

    /// Whether input is being screened, so that a call which kills its worker may run late in a view.
    pub fn screens_input(&self) -> bool {
        let quarantine = self.context.history.log().quarantine();
        quarantine.streak.screens() || quarantine.screens_some()
    }

    /// What to tell the coordinators.
    pub fn condition(&self) -> Condition {
        let activity = match self.phase {
            Phase::CatchingUp { .. } | Phase::Spare => Activity::Spare,
            Phase::Recovering(_) if self.replicas.is_out_of_memory() => Activity::OutOfMemory,
            Phase::Recovering(_) if self.replicas.lacking() == 0 => Activity::Replaying,
            Phase::Joining(_) | Phase::Recovering(_) => Activity::Loading,
            Phase::Running(_) | Phase::StandingBy => Activity::Running,
            Phase::NeedsView | Phase::Halted(_) => Activity::NeedsView,
        };
        let caught_up = !matches!(self.phase, Phase::CatchingUp { .. });
        let view = if caught_up { self.context.history.view_number() } else { 0 };
        let (membership, checkpoint) = match &self.phase {
            Phase::Recovering(it) => (Some(&it.membership), None),
            Phase::Running(it) => (Some(&it.membership), it.checkpoint_part()),
            _ => (None, None),
        };
        let is_handed_over = self.context.history.log().is_handed_over();
        let checkpoint = if is_handed_over { self.context.keeper.part() } else { checkpoint };
        Condition {
            view,
            activity,
            epoch: self.epoch(),
            step: if let Phase::Running(it) = &self.phase { it.membership.step() } else { 0 },
            leaving: self.shutdown.is_some(),
            prepared: self.prepared(),
            keeps_standbys: self.replicas.has_room(),
            holds: self.replicas.holds(),
            lacks_memory: self.memory_guard.is_intent_too_large(&self.replicas),
            state_bytes: self.context.settings.state_bytes as u64,
            memory_bytes: self.context.settings.memory_bytes as u64,
            misses_checkpoint: activity == Activity::Running
                && self.store.knows_of_loss(&self.context),
            is_anyone_cut_off: matches!(self.phase, Phase::Running(_))
                && self.carryover.is_anyone_cut_off,
            needs_its_share: self.needs_its_share(),
            misses_first_part: self.context.keeper.misses_first_part(self.context.now.elapsed),
            doubts_time: self.steps.clock.doubts_time(self.context.now),
            wait: self.wait().unwrap_or_default(),
            sent: membership.and_then(Membership::sent),
            read: caught_up.then(|| self.context.history.next_offset()),
            checkpoint,
            is_at_rest: activity == Activity::Running
                && self.context.idle_time() >= crate::TUNING.detection.rest,
            is_input_stopped: match &self.phase {
                Phase::Running(it) => it.admission.is_stopped,
                phase => !matches!(phase, Phase::StandingBy),
            },
        }
    }

    /// Whether its next checkpoints must complete what only it has begun: a recovery, or a repair of the store.
    fn is_bound_to_its_share(&self) -> bool {
        let cx = &self.context;
        let is_unusual = || {
            cx.history.checkpoint().is_none()
                || self.replicas.has_saved_ahead()
                || cx.may_have_diverged()
                || cx.inherits()
        };
        matches!(&self.phase, Phase::Running(it) if it.is_repairing(cx))
            || (!cx.history.log().has_saved_home() && is_unusual())
    }

    /// Whether it has work or trouble that it can deal with only as the owner of what it stores.
    fn needs_its_share(&self) -> bool {
        let cx = &self.context;
        let is_stuck = match &self.phase {
            Phase::Joining(_) | Phase::Recovering(_) => return !cx.history.log().is_handed_over(),
            Phase::Running(_) => self.is_bound_to_its_share(),
            Phase::StandingBy => cx.keeper.is_compaction_behind || self.carryover.is_store_short,
            _ => return false,
        };
        is_stuck
            || self.store.has_failed(cx)
            || self.store.has_damage()
            || self.store.wants_checkpoint()
            || self.replicas.is_keeper_unfed(cx)
    }

    /// The number of the newest view that no handover has made, or 0.
    pub fn home_view(&self) -> ViewNumber {
        self.context.history.log().home().map_or(0, |it| it.number)
    }

    /// The epoch of the last checkpoint whose announcement it has read, or 0.
    pub fn newest_checkpoint(&self) -> Epoch {
        self.context.history.base()
    }

    /// The fingerprint of the current intent, if this worker is ready for it.
    fn prepared(&self) -> Option<u64> {
        // It could not enter the view before the listing ends, and all calls would wait.
        self.replicas.prepared(&self.context).filter(|_| !self.store.is_listing())
    }

    fn wait(&self) -> Option<Wait> {
        match &self.phase {
            Phase::Joining(_) => Some(Wait::Store),
            Phase::Recovering(_) if self.replicas.is_out_of_memory() => Some(Wait::Cluster),
            Phase::Recovering(it) => it.wait(&self.steps.mailbox, &self.replicas),
            Phase::Running(it) => it.wait(&self.context, &self.steps.mailbox),
            _ => Some(Wait::Cluster),
        }
    }

    /// The hop that a running epoch waits for, and the peers whose frames it lacks. No frame matters
    /// until all of those have come, so none need wake the process before.
    pub fn awaited_frames(&self) -> Option<(Hop, Vec<WorkerIndex>)> {
        let Phase::Running(running) = &self.phase else { return None };
        running.membership.awaited(&self.steps.mailbox).filter(|(_, missing)| !missing.is_empty())
    }

    /// Its place in the newest view, if it is a member.
    pub fn index(&self) -> Option<WorkerIndex> {
        self.context.history.view()?.index_of(&self.context.identity.member)
    }

    /// The newest view and the newest checkpoint that it has read of.
    pub fn milestone(&self) -> (ViewNumber, Epoch) {
        (self.context.history.view_number(), self.context.history.base())
    }

    /// Whether an epoch has run a preview whose record has not come from the log.
    pub fn awaits_record(&self) -> bool {
        matches!(&self.phase, Phase::Running(it) if it.membership.input_reader.awaits_record())
    }

    /// What it has read of the control log, if it is worker 0 of the newest view there.
    pub fn control_log_if_first(&self) -> Option<&crate::ControlLog> {
        let Context { history, identity, .. } = &self.context;
        (*history.view()?.members.first()? == identity.member).then(|| history.log())
    }

    /// The control log, unless it has a view after this one.
    pub fn control_log_in(&self, view: crate::ViewNumber) -> Option<&crate::ControlLog> {
        let history = &self.context.history;
        (history.view()?.number == view).then(|| history.log())
    }

    /// The cluster's version, if this worker is a spare because that is not its own.
    pub fn awaits_upgrade_from(&self) -> Option<u64> {
        let cx = &self.context;
        let version = cx.history.log().version().or(cx.history.view().map(View::version));
        version.filter(|it| matches!(self.phase, Phase::Spare) && *it != cx.application())
    }

    /// For its heartbeats, so that the coordinators carry the time too.
    pub fn carried_time(&self) -> CarriedTime {
        self.steps.clock.news()
    }

    /// Takes what the last process in this worker's folder has left, before any event.
    pub fn remember(&mut self, witness: Witness) {
        self.store.witness = witness;
    }

    /// The witness to keep in place of `kept`, if there is a newer one. Keep it before any effect.
    pub fn witness(&self, kept: Witness) -> Option<Witness> {
        let history = &self.context.history;
        let epoch = history.last_cut()?.epoch;
        let is_news = self.store.is_log_current() && epoch != kept.epoch;
        is_news.then(|| Witness::of(history.log(), epoch)).flatten()
    }

    /// The partitions that it holds outside its engine.
    pub fn replicas(&self) -> impl Iterator<Item = &Partition> {
        self.replicas.partitions()
    }

    pub fn engine(&self) -> &Engine {
        &self.context.engine
    }

    /// The last epoch that it finished in this view.
    fn epoch(&self) -> Epoch {
        match &self.phase {
            Phase::Recovering(recovery) => recovery.membership.epoch(),
            Phase::Running(running) => running.membership.epoch(),
            _ => 0,
        }
    }

    fn advance_shutdown(&mut self) -> Wake {
        let (now, activity) = (self.context.now.elapsed, self.condition().activity);
        let due = self.shutdown.as_mut()?.due(now, activity);
        if due <= now {
            self.context.effects.push_back(Effect::Exit);
        }
        Some(due)
    }

    fn inspect_store(&mut self) {
        let is_claimed =
            self.context.history.last_cut().is_some() || matches!(self.claim, StoreClaim::Made(_));
        let is_joining = matches!(self.phase, Phase::Joining(_));
        if is_claimed
            && (is_joining || matches!(self.phase, Phase::Spare))
            && let Err(halt) = self.store.inspect(&mut self.context, is_joining)
        {
            self.halt_unless_view_is_over(halt);
        }
    }

    fn proceed(&mut self, phase: Phase) -> Result<(Phase, Wake), Halt> {
        let cx = &mut self.context;
        match phase {
            Phase::Joining(since) => {
                let secret = cx.history.view().expect("a view is being joined").secret;
                if cx.history.last_cut().is_none() && self.claim != StoreClaim::Made(secret) {
                    if std::mem::replace(&mut self.claim, StoreClaim::Asked(secret))
                        != StoreClaim::Asked(secret)
                    {
                        cx.effects.push_back(Effect::ClaimStore(secret));
                    }
                    return Ok((phase, None));
                }
                if !self.store.is_log_current() {
                    return Ok((phase, None));
                }
                assert!(self.entered < cx.history.view_number(), "a view is entered twice");
                self.entered = cx.history.view_number();
                let recovery = Recovery::begin(cx, &mut self.replicas, since)?;
                self.relay.serve(cx);
                Ok((Phase::Recovering(Box::new(recovery)), Some(cx.now.elapsed)))
            }
            Phase::Recovering(mut recovery) => {
                let (now, pressure) = (cx.now.elapsed, self.memory_guard.pressure);
                if recovery.finish(cx, &mut self.steps.mailbox) {
                    let running = recovery.into_running(cx, &mut self.carryover);
                    return Ok((Phase::Running(Box::new(running)), Some(now)));
                }
                let progressed =
                    recovery.advance(cx, &mut self.steps, pressure, &mut self.replicas)?;
                if progressed {
                    self.progress.advance();
                }
                Ok((Phase::Recovering(recovery), progressed.then_some(now)))
            }
            Phase::Running(mut running) => {
                let mut parts = Parts {
                    steps: &mut self.steps,
                    carryover: &mut self.carryover,
                    store: &mut self.store,
                    pressure: self.memory_guard.pressure,
                    crowded: self.memory_guard.crowded(cx),
                    oldest_load: self.replicas.loads_from(),
                    planned_view: self.replicas.planned_view.as_mut(),
                };
                let wake = running.advance(cx, &mut parts)?;
                if running.has_given_up() {
                    cx.effects.push_back(Effect::LeaveView);
                    Keeper::close(cx);
                    return Ok((Phase::NeedsView, None));
                }
                Ok((Phase::Running(running), wake))
            }
            Phase::StandingBy => {
                let (report, wake) = Keeper::report(cx, self.replicas.loads_from());
                if let Some((report, me)) =
                    report.zip(cx.history.home().index_of(&cx.identity.member))
                {
                    self.relay.report(cx, me, report);
                }
                let audit = self.store.advance(cx);
                let dropping = self.memory_guard.drop_values(cx, false);
                Ok((phase, [wake, audit, dropping].into_iter().flatten().min()))
            }
            idle => Ok((idle, None)),
        }
    }

    fn manage_replicas(&mut self) -> Wake {
        // The views on the way are stale.
        if matches!(self.phase, Phase::CatchingUp { .. }) {
            return None;
        }
        let now = self.context.now.elapsed;
        if self.replicas.planned_view.take_if(|planned| planned.is_forgotten(now)).is_some() {
            self.replicas.assign_roles(&mut self.context);
        }
        let is_settled = !matches!(self.phase, Phase::Spare) || self.prepared().is_some();
        let retry = self.memory_guard.advance(&mut self.context, is_settled, &mut self.replicas);
        self.replicas.follow(&mut self.context, &mut self.carryover.meter, false);
        retry
    }

    fn manage_values(&mut self) -> Wake {
        let is_loading = matches!(self.phase, Phase::Recovering(_)) && self.replicas.lacking() > 0;
        self.phase.membership()?;
        let fetching = self.steps.fetches.advance(&mut self.context, &self.memory_guard);
        self.memory_guard.drop_values(&mut self.context, is_loading).or(fetching)
    }
}

impl Phase {
    fn membership(&mut self) -> Option<&mut Membership> {
        match self {
            Self::Recovering(recovery) => Some(&mut recovery.membership),
            Self::Running(running) => Some(&mut running.membership),
            _ => None,
        }
    }
}
