//! The phase in which a worker runs new epochs.
//!
//! Each epoch is started (`start`), takes its steps, and is finished (`finish`). Its results then wait
//! until the log has accepted its cut (`release`).

mod finish;
mod release;
mod start;

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_assembly::Receipt;
use epochwright_engine::{Crowded, Epoch, SavingAgain};

use super::admission::{Admission, LogSpace};
use super::carryover::{Carryover, Steps};
use super::confirm::Unconfirmed;
use super::cut_writer::CutWriter;
use super::membership::{Membership, StepOutcome};
use super::opening::Opening;
use super::part_writer::PartWriter;
use super::publisher::Publisher;
use super::recorder::Recorder;
use super::reply_route::ReplyRoute;
use super::screening::Screening;
use super::status::PeerSummary;
use super::timer_budget::TimerBudget;
use crate::exchange::Mailbox;
use crate::tuning::TUNING;
use crate::worker::checkpoint::schedule::CheckpointSchedule;
use crate::worker::checkpoint::store_watch::StoreWatch;
use crate::worker::peer_message::{Payload, PeerMessage, Report};
use crate::worker::recovery::planned_view::PlannedView;
use crate::worker::{Context, Effect, Halt, Pressure, Wake};
use crate::{CheckpointPart, Wait};

/// What the worker lends to its running phase.
pub(crate) struct Parts<'a> {
    pub(crate) steps: &'a mut Steps,
    pub(crate) carryover: &'a mut Carryover,
    pub(crate) store: &'a mut StoreWatch,
    pub(crate) planned_view: Option<&'a mut PlannedView>,
    pub(crate) pressure: Pressure,
    pub(crate) crowded: Option<Crowded>,
    pub(crate) oldest_load: Option<Epoch>,
}

impl Parts<'_> {
    fn has_log_space(&self) -> bool {
        self.carryover.log_space == LogSpace::Enough
    }
}

pub(crate) struct Running {
    pub(crate) membership: Membership,
    /// On worker 0.
    cut_writer: Option<CutWriter>,
    /// On the first member of each machine.
    part_writer: Option<PartWriter>,
    schedule: CheckpointSchedule,
    saving_again: SavingAgain,
    /// Only then can what the store has lost be saved again, since standbys lack large values and replies.
    keeps_what_it_owns: bool,
    /// The last epoch whose checkpoint saves some of that.
    last_repair: Epoch,
    first_epoch: Epoch,
    /// Until then the first epoch waits for the calls that have gathered since the last view's last.
    backlog_due: Duration,
    screening: Screening,
    pub(crate) recorder: Recorder,
    pub(crate) publisher: Publisher,
    pub(crate) reply_route: ReplyRoute,
    /// Each with the time when it finished, and the size of its replies or of its output if that is larger.
    unconfirmed: VecDeque<(Unconfirmed, Duration, usize)>,
    /// The sum of those sizes.
    unconfirmed_bytes: usize,
    pub(crate) admission: Admission,
    last_start: Duration,
    last_finish: Duration,
    timers: TimerBudget,
    /// What this worker spent on calls in the last epoch.
    call_time: Duration,
    /// How long an epoch has recently waited for its cut.
    usual_wait: Duration,
    /// Enough calls were deferred to affect the p99 latency, so the next epoch should not wait for
    /// the log.
    is_hurried: bool,
    /// The last epoch was long and several shards gave it input, so more has probably come since.
    streaming: bool,
    /// In the last epoch, some worker had requests that wait for the store.
    awaits_store: bool,
    opening: Opening,
    /// In the last epoch, worker 0 asked for a drain, so that another version can take over.
    is_handing_over: bool,
    /// What the last epoch's cut said.
    quiesced: bool,
    /// The log has refused an epoch. Only a new view can go on without it.
    is_refused: bool,
}

impl Running {
    pub(crate) fn new(
        cx: &mut Context,
        carryover: &mut Carryover,
        mut membership: Membership,
        deferred: u64,
        replay: Duration,
    ) -> Self {
        assert_eq!(membership.epoch(), cx.history.last_epoch(), "a recovery missed the last cut");
        let is_handover = cx.history.log().is_handed_over();
        if !is_handover {
            carryover.meter.restart(cx);
        }
        carryover.size.machines = membership.view.machines();
        cx.engine.forget_writes();
        membership.input_reader.begin_new_epochs(cx, &membership.view, membership.me);
        let has_isolated_retries = cx.history.log().decisions().has_isolated_retries();
        let is_at_risk = replay
            > if has_isolated_retries {
                TUNING.quarantine.long_replay
            } else {
                TUNING.quarantine.very_long_replay
            };
        let mut schedule = match is_handover {
            true => cx.keeper.schedule(&cx.history, cx.now.elapsed),
            false => CheckpointSchedule::default(),
        };
        schedule.note_time(replay);
        Self {
            cut_writer: (membership.me == 0).then(|| CutWriter::new(cx)),
            part_writer: (membership.me == membership.gathering.members.start)
                .then(|| PartWriter::new(cx, membership.gathering.clone())),
            screening: Screening::new(
                cx,
                &mut carryover.running_since,
                membership.view.number,
                membership.me,
            ),
            publisher: Publisher::new(cx, membership.view.number, membership.epoch()),
            recorder: Recorder::new(&membership.view, membership.me),
            keeps_what_it_owns: membership.view.has_owners_of(cx.history.home()),
            last_repair: 0,
            first_epoch: membership.epoch() + 1,
            backlog_due: cx.now.elapsed + (2 * replay).min(start::MAX_BACKLOG_WAIT),
            reply_route: ReplyRoute::new(&membership.view, membership.me),
            membership,
            schedule,
            saving_again: SavingAgain::default(),
            unconfirmed: VecDeque::new(),
            unconfirmed_bytes: 0,
            admission: Admission::new(
                cx.now.elapsed + replay * u32::from(is_at_risk),
                deferred,
                carryover,
                cx.keeper.is_compaction_behind,
            ),
            last_start: cx.now.elapsed,
            last_finish: cx.now.elapsed,
            timers: TimerBudget::new(
                cx.engine.next_timer().map(|_| cx.now.elapsed),
                cx.now.elapsed,
            ),
            call_time: Duration::ZERO,
            usual_wait: Duration::ZERO,
            is_hurried: false,
            streaming: false,
            awaits_store: false,
            opening: Opening::default(),
            is_handing_over: false,
            quiesced: false,
            is_refused: false,
        }
    }

    /// Whether it has begun to save something again, which no other owner could finish.
    pub(crate) fn is_repairing(&self, cx: &Context) -> bool {
        !self.saving_again.is_done() || self.last_repair > cx.history.base()
    }

    pub(crate) fn first_snapshot_unseen(&mut self) {
        self.schedule.first_snapshot_unseen();
    }

    pub(crate) fn part_answered(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        round: u32,
        receipt: Option<Receipt>,
    ) {
        match (receipt, &mut self.part_writer) {
            (Some(Receipt::Refused), _) => self.work_refused(),
            (_, Some(part_writer)) => part_writer.answered(cx, epoch, round, receipt),
            (_, None) => panic!("an answer to another member's part"),
        }
    }

    pub(crate) fn work_refused(&mut self) {
        if !std::mem::replace(&mut self.is_refused, true) {
            tracing::warn!(
                "the log has no room for an epoch, or its cut is too large, so this view ends"
            );
        }
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.is_refused
    }

    pub(crate) fn wait(&self, cx: &Context, mailbox: &Mailbox<PeerSummary>) -> Option<Wait> {
        (self.membership.input_reader.wait())
            .or_else(|| self.recorder.wait())
            .or_else(|| self.part_writer.as_ref()?.wait())
            .or_else(|| self.screening.wait(cx))
            .or_else(|| self.membership.wait(mailbox))
            .or((!self.unconfirmed.is_empty()).then_some(Wait::Cluster))
    }

    pub(crate) fn checkpoint_part(&self) -> Option<CheckpointPart> {
        self.schedule.part()
    }

    /// Takes members' reports one hop closer to the cuts that need them.
    pub(crate) fn report(&mut self, cx: &mut Context, reports: Vec<Report>) {
        let view = &self.membership.view;
        if let Some(part_writer) = &mut self.part_writer {
            part_writer.add_reports(reports);
        } else if let Some(to) = self.membership.toward_first {
            let incarnation = view.members[usize::from(to)].incarnation;
            let payload = Payload::Reports { view: view.number, reports };
            cx.effects.push_back(Effect::SendMessage(PeerMessage { to, incarnation, payload }));
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context, parts: &mut Parts) -> Result<Wake, Halt> {
        let queued = cx.effects.len();
        self.confirm(cx)?;
        if let Some(epoch) = cx.keeper.reportable(self.cut_writer.is_some()) {
            self.schedule.saved(epoch);
        }
        self.publisher.advance(cx);
        if cx.effects.len() > queued {
            // Replies and events do not wait behind a step.
            return Ok(Some(cx.now.elapsed));
        }
        let now = cx.now.elapsed;
        let reports = self.recorder.advance(cx, &mut self.membership.input_reader);
        if !reports.is_empty() {
            self.report(cx, reports);
        }
        self.part_writer.iter_mut().for_each(|part_writer| part_writer.advance(cx));
        if cx.effects.len() > queued {
            // Nor does anything that a cut waits for, since the step may be a slow one.
            return Ok(Some(now));
        }
        let late = self.membership.input_reader.next_late(now);
        let audit = parts.store.advance(cx);
        if self.cut_writer.is_some() && parts.store.wants_checkpoint() {
            self.schedule.ask();
        }
        let planned = parts.planned_view.as_ref().map(|it| (it.is_upgrade, it.ready_for(now)));
        self.schedule.idle_time = cx.idle_time();
        self.schedule.is_wanted_by_lease = cx.history.leases.want_checkpoints();
        self.schedule.is_wanted_by_standbys = matches!(planned, Some((_, None)));
        self.schedule.is_wanted_for_change = matches!(planned, Some((true, Some(_))))
            || (self.is_draining(cx, parts) && !self.schedule.is_settled());
        if let Some(cut_writer) = &mut self.cut_writer {
            cut_writer.trim(cx, parts.store, planned.is_some());
        }
        let retry = self.part_writer.as_ref().and_then(PartWriter::wake);
        let frees_log = self.cut_writer.is_some() && !parts.has_log_space();
        self.schedule.is_wanted_for_trim = frees_log && parts.store.awaits_checkpoint_to_trim(cx);
        let trim = parts.store.trim_due(cx).filter(|_| frees_log);
        let listing = self.screening.advance(cx, self.membership.epoch());
        Ok([retry, trim, audit, late, listing, self.recorder.wake(), self.execute(cx, parts)]
            .into_iter()
            .flatten()
            .min())
    }

    fn execute(&mut self, cx: &mut Context, parts: &mut Parts) -> Wake {
        let now = cx.now.elapsed;
        if self.membership.is_between_epochs() {
            match self.next_start(cx, parts) {
                Some(start) if start <= now => self.begin_epoch(cx, parts),
                _ if self.begin_reads(cx, parts) => {}
                later => return later,
            }
        } else if !(self.membership.relay(cx, &mut parts.steps.mailbox)
            || self.begin_reads(cx, parts))
        {
            let is_hindered = self.is_hindered(cx, parts);
            let wants_opening = |cx: &Context, membership: &mut Membership| {
                is_hindered || self.opening.is_wanted(cx, membership)
            };
            match self.membership.next_step(cx, parts.steps, parts.pressure, wants_opening) {
                StepOutcome::Waiting => return None,
                StepOutcome::Stepped => {}
                StepOutcome::Finished(report, status) => {
                    self.finish_epoch(cx, parts, *report, &status)
                }
            }
        }
        Some(now)
    }

    /// Begins one batch, if any may begin. Most run while the worker waits for a step to end.
    fn begin_reads(&mut self, cx: &mut Context, parts: &mut Parts) -> bool {
        let batch = match self.is_draining(cx, parts) {
            true => None,
            false => parts.steps.reads.next(cx, self.membership.is_between_epochs()),
        };
        let running_for = cx.now.elapsed.saturating_sub(self.admission.began);
        parts.carryover.meter.is_side_work = batch.is_some();
        batch.map(|batch| self.screening.read(cx, batch, running_for)).is_some()
    }

    fn is_draining(&self, cx: &Context, parts: &Parts) -> bool {
        self.is_handing_over
            || parts.store.stops_input
            || cx.now.elapsed < parts.carryover.draining_until
    }

    fn is_full(&self, cx: &Context) -> bool {
        self.schedule.is_full(cx, self.membership.view.placement.workers)
    }
}
