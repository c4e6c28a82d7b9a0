//! A worker's state machine: events and time go in, effects come out.
//!
//! A worker follows the control log, and each view there that includes it takes it through the same
//! phases, whether the view comes of a start, a failure or a change of size:
//!
//! 1. *Called*: it drops unconfirmed work and rolls back, in memory, to the newest checkpoint.
//! 2. *Loading*: it fetches the partitions that it lacks, as of that checkpoint.
//! 3. *Replaying*: with its peers it runs every cut since then again, and checks each digest.
//! 4. *Running*: they agree on new epochs, which worker 0 appends as cuts.
//!
//! The next view may come in any phase, and starts from the top. The invariants:
//!
//! - Nothing of an epoch, neither a reply nor a snapshot, leaves until this worker has itself read
//!   that epoch's cut as counted. An evicted worker therefore has nothing to say.
//! - A view attempts each epoch once. A worker never enters the same view twice.
//! - Members of a view have read the same log up to it, so they agree, without talking, on the
//!   checkpoint and on the cuts to replay.
//! - Only what lies behind an announced checkpoint is deleted, which is safe from anyone, however
//!   late.
//!
//! Left out: finding failures and choosing views, which the coordinators do.

mod agenda;
mod cadence;
mod confirm;
mod effect;
mod event;
mod halt;
mod history;
mod holdings;
mod intake;
mod recovery;
mod running;
mod scribe;
mod seat;
mod settings;

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::{Engine, Epoch};
use xxhash_rust::xxh3::xxh3_64;

pub use agenda::{PeerFrame, StepFacts};
pub use confirm::{Replies, Snapshot};
pub use effect::{Effect, Horizon, Observation, RecoveryTimes};
pub use event::{Event, Now};
pub use halt::Halt;
pub use settings::Settings;

use crate::exchange::Mailbox;
use crate::{Activity, Condition, Member, ViewNumber};
use history::{Entry, History};
use holdings::Holdings;
use recovery::{Loading, Replaying};
use running::Running;
use seat::Seat;

/// What stays the same for the life of a worker's process.
#[derive(Clone, Debug)]
pub struct Identity {
    pub member: Member,
    pub application_version: String,
    /// How many shards the input log has.
    pub shards: u16,
    /// Random. The seeds of the epochs that this worker stamps derive from it.
    pub seed: u64,
}

/// Feed it events with [`handle`](Self::handle), then call [`advance`](Self::advance), then carry
/// out every [`next_effect`](Self::next_effect), and repeat.
pub struct Worker {
    context: Context,
    holdings: Holdings,
    phase: Phase,
    /// The newest view that this worker has taken part in.
    entered: ViewNumber,
    /// Something was missing in this view. That is fatal only if the view is still the newest,
    /// because a newer one may rightly have deleted it.
    doubt: Option<(ViewNumber, Halt)>,
}

/// What every phase works with.
struct Context {
    identity: Identity,
    /// The hash of the application's version.
    application: u64,
    settings: Settings,
    now: Now,
    engine: Engine,
    history: History,
    mailbox: Mailbox<StepFacts>,
    effects: VecDeque<Effect>,
}

enum Phase {
    /// Reading the control log up to where it ended when opened. Views on the way are stale.
    CatchingUp {
        end: Option<u64>,
    },
    Spare,
    /// A member of a view that it has entered before, and so cannot enter again.
    Stranded,
    Called,
    Loading(Box<Loading>),
    Replaying(Box<Replaying>),
    Running(Box<Running>),
    Halted(Halt),
}

/// When a phase next has something to do, unless an event comes first.
type Wake = Option<Duration>;

impl Worker {
    /// `engine` must be new.
    pub fn new(identity: Identity, settings: Settings, engine: Engine) -> Self {
        let context = Context {
            application: xxh3_64(identity.application_version.as_bytes()),
            identity,
            settings,
            now: Now::default(),
            engine,
            history: History::default(),
            mailbox: Mailbox::default(),
            effects: VecDeque::from([Effect::OpenControl]),
        };
        let phase = Phase::CatchingUp { end: None };
        Self { context, holdings: Holdings::default(), phase, entered: 0, doubt: None }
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
        let phase = std::mem::replace(&mut self.phase, Phase::Spare);
        let (phase, wake) = self.proceed(phase).unwrap_or_else(|halt| (Phase::Halted(halt), None));
        self.phase = phase;
        if let Phase::Halted(halt) = &self.phase {
            self.context.effects.clear();
            return Err(halt.clone());
        }
        Ok(wake)
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        self.context.effects.pop_front()
    }

    /// What to tell the coordinators.
    pub fn condition(&self) -> Condition {
        let activity = match self.phase {
            Phase::CatchingUp { .. } | Phase::Spare => Activity::Spare,
            Phase::Called | Phase::Loading(_) => Activity::Loading,
            Phase::Replaying(_) => Activity::Replaying,
            Phase::Running(_) => Activity::Running,
            Phase::Stranded | Phase::Halted(_) => Activity::Stranded,
        };
        let caught_up = !matches!(self.phase, Phase::CatchingUp { .. });
        let view = if caught_up { self.context.history.view_number() } else { 0 };
        Condition { view, activity, epoch: self.epoch(), loaded: self.holdings.loaded() }
    }

    pub fn engine(&self) -> &Engine {
        &self.context.engine
    }

    /// The last epoch that it finished in this view.
    fn epoch(&self) -> Epoch {
        match &self.phase {
            Phase::Replaying(replaying) => replaying.seat.epoch(),
            Phase::Running(running) => running.seat.epoch(),
            _ => 0,
        }
    }

    fn proceed(&mut self, phase: Phase) -> Result<(Phase, Wake), Halt> {
        let cx = &mut self.context;
        match phase {
            Phase::Called => {
                self.entered = cx.history.view_number();
                let loading = Loading::begin(cx, &mut self.holdings)?;
                Ok((Phase::Loading(Box::new(loading)), Some(cx.now.elapsed)))
            }
            Phase::Loading(loading) => Ok(loading.advance(cx, &self.holdings)),
            Phase::Replaying(replaying) => replaying.advance(cx),
            Phase::Running(mut running) => {
                let wake = running.advance(cx)?;
                Ok((Phase::Running(running), wake))
            }
            idle => Ok((idle, None)),
        }
    }

    fn take(&mut self, event: Event) -> Result<(), Halt> {
        let cx = &mut self.context;
        match (event, self.phase.seat()) {
            (Event::Frame(frame), _) => cx.mailbox.put(frame),
            (Event::Connected(peer), Some(seat)) => seat.resend(cx, &peer),
            (Event::ControlOpened { bounds }, _) => {
                cx.history = History::starting_at(bounds.start);
                self.phase = Phase::CatchingUp { end: Some(bounds.end) };
                self.finish_catching_up()?;
            }
            (Event::Control { offset, bytes }, _) => self.read_control(offset, &bytes)?,
            (Event::ControlTrimmed, _) => self.start_over(),
            (Event::ControlDamaged(detail), _) => return Err(Halt::ControlLog(detail)),
            (Event::Input { view, shard, offset, bytes }, Some(seat)) if seat.is_in(view) => {
                seat.intake.accept(cx, shard, offset, bytes)?;
            }
            (Event::InputLost { view, shard, detail }, Some(seat)) if seat.is_in(view) => {
                self.doubt(Halt::InputLog { shard, detail });
            }
            (Event::Loaded { checkpoint, partitions }, _) => {
                self.holdings.install(cx, checkpoint, partitions);
            }
            (Event::LoadFailed { checkpoint, detail }, _) if self.holdings.is_at(checkpoint) => {
                self.doubt(Halt::Snapshot(detail));
            }
            (Event::SnapshotsDamaged { view, detail }, Some(seat)) if seat.is_in(view) => {
                self.doubt(Halt::Snapshot(detail));
            }
            (Event::Saved { view, epoch }, Some(seat)) if seat.is_in(view) => {
                if let Phase::Running(running) = &mut self.phase {
                    running.saved(epoch);
                }
            }
            (Event::AppendFailed { view, attempt }, Some(seat)) if seat.is_in(view) => {
                if let Phase::Running(running) = &mut self.phase {
                    running.append_failed(cx, attempt);
                }
            }
            // The rest answer effects of a view that is over.
            _ => {}
        }
        Ok(())
    }

    fn read_control(&mut self, offset: u64, bytes: &[u8]) -> Result<(), Halt> {
        let cx = &mut self.context;
        if let Phase::CatchingUp { end } = self.phase {
            if end.is_some() {
                cx.history.read(offset, bytes)?;
            }
            return self.finish_catching_up();
        }
        match cx.history.read(offset, bytes)? {
            Entry::View => self.change_view(),
            Entry::Announcement(checkpoint) if matches!(self.phase, Phase::Running(_)) => {
                self.holdings.release(cx, checkpoint);
            }
            Entry::Announcement(_) | Entry::Other => {}
        }
        Ok(())
    }

    fn finish_catching_up(&mut self) -> Result<(), Halt> {
        let history = &self.context.history;
        if matches!(self.phase, Phase::CatchingUp { end: Some(end) } if history.has_read(end)) {
            match self.doubt.take() {
                Some((view, halt)) if view == history.view_number() => return Err(halt),
                _ => self.change_view(),
            }
        }
        Ok(())
    }

    fn change_view(&mut self) {
        self.leave(Phase::Spare);
        let cx = &mut self.context;
        let Some(view) = cx.history.view() else { return };
        cx.mailbox.enter(view.number);
        cx.effects.push_back(Effect::Observe(Observation::View(view.clone())));
        self.phase = match view.index_of(&cx.identity.member) {
            Some(_) if view.number > self.entered => Phase::Called,
            Some(_) => Phase::Stranded,
            None => Phase::Spare,
        };
        if !matches!(self.phase, Phase::Called) {
            self.holdings.clear(cx);
            cx.effects.push_back(Effect::Link(Vec::new()));
        }
    }

    fn doubt(&mut self, halt: Halt) {
        tracing::warn!("checking whether this view is over, since otherwise: {halt}");
        self.doubt = Some((self.context.history.view_number(), halt));
        self.start_over();
    }

    fn start_over(&mut self) {
        self.leave(Phase::CatchingUp { end: None });
        self.holdings.clear(&mut self.context);
        self.context.effects.push_back(Effect::OpenControl);
    }

    fn leave(&mut self, next: Phase) {
        if std::mem::replace(&mut self.phase, next).seat().is_some() {
            self.context.effects.push_back(Effect::LeaveView);
        }
    }
}

impl Phase {
    fn seat(&mut self) -> Option<&mut Seat> {
        match self {
            Self::Loading(loading) => Some(&mut loading.seat),
            Self::Replaying(replaying) => Some(&mut replaying.seat),
            Self::Running(running) => Some(&mut running.seat),
            _ => None,
        }
    }
}
