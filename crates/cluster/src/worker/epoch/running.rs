//! New epochs: when one starts, what goes into it, and what becomes of its results.
//!
//! No worker leads. Whoever has a reason starts the next epoch, and the others join when they see
//! its first frame. Reasons are input, reads, carried transactions, old replies from the store, news
//! about a checkpoint, and a hold that has not yet brought the view to rest. While input streams
//! in, everyone starts unasked, since the first frame would take up to two hops to tell them.

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::{Epoch, EpochReport, Opening};

use super::agenda::Agenda;
use super::confirm::{Taken, Unconfirmed};
use super::intake::Logged;
use super::membership::{Membership, Turn};
use super::meter::Meter;
use super::read_queue::ReadQueue;
use super::screening::Screening;
use super::scribe::Scribe;
use crate::Checkpoint;
use crate::worker::checkpoint::cadence::Cadence;
use crate::worker::checkpoint::spill::Spiller;
use crate::worker::note::{News, Note};
use crate::worker::recovery::prospect::Prospect;
use crate::worker::{Context, Effect, Halt, Observation, Wake};

/// No input is taken while more transactions are carried, since each adds to every cut.
const MOST_CARRIED: u64 = 500_000;
/// A bad call that ends the view again would have the replay repeated. One this long is not risked
/// while a call awaits its trial, and one of the second length not at all.
const LONG_REPLAY: Duration = Duration::from_secs(1);
const VERY_LONG_REPLAY: Duration = Duration::from_secs(5);
/// An epoch that took longer was waiting for something, and its replay would not.
const LONGEST_EPOCH: Duration = Duration::from_secs(1);

pub(crate) struct Running {
    pub(crate) membership: Membership,
    /// On worker 0.
    scribe: Option<Scribe>,
    cadence: Cadence,
    screening: Screening,
    pub(crate) spiller: Spiller,
    /// Each with the time when it finished.
    unconfirmed: VecDeque<(Unconfirmed, Duration)>,
    /// The size of their replies.
    unconfirmed_bytes: usize,
    /// When the respite for bad calls begins. After a long replay that is put off, and so is all input,
    /// until the view has a checkpoint or has waited for one as long as the replay took.
    began: Duration,
    last_start: Duration,
    /// How long an epoch has lately waited for its cut.
    usual_wait: Duration,
    /// The transactions that the last epoch left to the next, in the whole cluster.
    carried: u64,
    /// They are enough to show in the p99, so the next epoch should not wait for the log.
    is_hurried: bool,
    /// The last epoch was long and several shards gave it input, so more has probably come since.
    streaming: bool,
    /// Whether this worker, and whether any, said in the last epoch that it is full.
    said_full: bool,
    anyone_full: bool,
    /// What the last epoch's cut said.
    resting: bool,
}

impl Running {
    pub(crate) fn new(
        cx: &mut Context,
        membership: Membership,
        carried: u64,
        replay: Duration,
        spared: Duration,
    ) -> Self {
        Meter::restart(cx);
        let has_trials = cx.history.log().rulings().has_trials();
        let is_at_risk = replay > if has_trials { LONG_REPLAY } else { VERY_LONG_REPLAY };
        let mut cadence = Cadence::default();
        cadence.note_time(replay + spared);
        Self {
            scribe: (membership.me == 0).then(|| Scribe::new(cx)),
            screening: Screening::new(cx, membership.view.number, membership.me),
            membership,
            cadence,
            spiller: Spiller::default(),
            unconfirmed: VecDeque::new(),
            unconfirmed_bytes: 0,
            began: cx.now.elapsed + if is_at_risk { replay } else { Duration::ZERO },
            last_start: cx.now.elapsed,
            usual_wait: Duration::ZERO,
            carried,
            is_hurried: false,
            streaming: false,
            said_full: false,
            anyone_full: false,
            resting: false,
        }
    }

    pub(crate) fn saved(&mut self, epoch: Epoch) {
        self.cadence.saved(epoch);
    }

    pub(crate) fn append_failed(&mut self, cx: &Context, attempt: u32) {
        if let Some(scribe) = &mut self.scribe {
            scribe.append_failed(cx, attempt);
        }
    }

    pub(crate) fn has_given_up(&self) -> bool {
        self.scribe.as_ref().is_some_and(|scribe| scribe.has_given_up)
    }

    /// Takes readers' reports one hop closer to the cuts that need them.
    pub(crate) fn report(&mut self, cx: &mut Context, inputs: Vec<Logged>) {
        let view = &self.membership.view;
        if let Some(scribe) = &mut self.scribe {
            scribe.logged(cx, inputs);
        } else if let Some(to) = self.membership.toward_first {
            let incarnation = view.members[usize::from(to)].incarnation;
            let news = News::Logged { view: view.number, inputs };
            cx.effects.push_back(Effect::Tell(Note { to, incarnation, news }));
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) -> Result<Wake, Halt> {
        if self.confirm(cx)? {
            // Replies do not wait behind a step.
            return Ok(Some(cx.now.elapsed));
        }
        let now = cx.now.elapsed;
        // Until the view's first epoch is over, worker 0 may not be running yet.
        let is_established =
            cx.history.last_cut().is_some_and(|cut| self.membership.is_in(cut.view));
        if is_established || !self.unconfirmed.is_empty() {
            let inputs = self.membership.intake.report(cx);
            if !inputs.is_empty() {
                // A cut may be waiting for these, so they do not wait behind a step either.
                self.report(cx, inputs);
                return Ok(Some(now));
            }
        }
        self.spiller.advance(cx, (self.membership.view.number, self.membership.me));
        let late = self.membership.intake.next_report(now);
        self.cadence.hurried = cx.prospect.as_ref().is_some_and(|it| it.ready_for(now).is_some())
            || (cx.is_held() && !self.cadence.is_settled());
        let retry = self.scribe.as_mut().and_then(|scribe| scribe.advance(cx));
        let listing = self.screening.advance(cx, self.membership.epoch());
        Ok([retry, late, listing, self.execute(cx)?].into_iter().flatten().min())
    }

    /// Lets out the results of the epochs whose cuts have been read. Says whether there were any.
    pub(crate) fn confirm(&mut self, cx: &mut Context) -> Result<bool, Halt> {
        let before = self.unconfirmed.len();
        while let Some(counted) =
            self.unconfirmed.front().and_then(|(oldest, _)| cx.history.counted(oldest.epoch()))
        {
            assert!(self.membership.is_in(counted.cut().view), "a phase outlived its view");
            let (outcome, finished) = self.unconfirmed.pop_front().expect("it has a front");
            self.unconfirmed_bytes -= outcome.reply_bytes();
            cx.effects.extend(outcome.confirm(counted)?);
            let waited = cx.now.elapsed - finished;
            self.usual_wait = (self.usual_wait * 7 + waited) / 8;
            cx.effects.push_back(Effect::Observe(Observation::Confirmed { waited }));
        }
        Ok(self.unconfirmed.len() < before)
    }

    fn execute(&mut self, cx: &mut Context) -> Result<Wake, Halt> {
        let now = cx.now.elapsed;
        if self.membership.is_between_epochs() {
            match self.next_start(cx) {
                Some(start) if start <= now => self.begin_epoch(cx),
                _ if self.begin_reads(cx) => {}
                later => return Ok(later),
            }
        } else if !(self.membership.relay(cx) || self.begin_reads(cx)) {
            match self.membership.turn(cx)? {
                Turn::Waiting => return Ok(None),
                Turn::Stepped => {}
                Turn::Finished(report, agenda) => self.finish_epoch(cx, *report, &agenda),
            }
        }
        Ok(Some(now))
    }

    /// Begins one batch, if any may begin. Most run while the step that sealed them is on its way.
    fn begin_reads(&mut self, cx: &mut Context) -> bool {
        let batch = ReadQueue::next(cx, self.membership.is_between_epochs());
        let running_for = cx.now.elapsed.saturating_sub(self.began);
        cx.meter.is_reading = batch.is_some();
        batch.map(|batch| self.screening.read(cx, batch, running_for)).is_some()
    }

    fn next_start(&self, cx: &Context) -> Wake {
        let settings = &cx.settings;
        if self.unconfirmed.len() >= settings.unconfirmed_epochs
            || self.unconfirmed_bytes > settings.unconfirmed_bytes
        {
            return None;
        }
        if cx.mailbox.has_begun(self.membership.view.number, self.membership.epoch() + 1) {
            return Some(cx.now.elapsed);
        }
        // Cuts that come faster than the log takes them only wait for each other.
        let gap = (self.usual_wait / 2).clamp(settings.epoch_gap, settings.epoch_gap * 4);
        let soonest = self.last_start + if self.is_hurried { settings.epoch_gap } else { gap };
        let running_for = cx.now.elapsed.saturating_sub(self.began);
        let has_input =
            self.takes_input(cx) && self.screening.has_input(cx, &self.membership, running_for);
        if has_input
            || self.streaming
            || self.screening.needs_epoch(self.membership.epoch())
            || cx.engine.has_recalled()
            || cx.engine.has_reads()
            || !(cx.reads.is_empty() || cx.is_held())
            || self.carried > 0
            || (self.said_full && !self.is_full(cx))
        {
            return Some(soonest);
        }
        let first = self.scribe.is_some();
        let chores = [
            self.cadence.has_news().then(|| self.last_start + settings.news_delay),
            self.cadence.due(settings).filter(|_| first),
            first.then(|| self.last_start + settings.idle_epoch_gap),
            (first && cx.is_held() && !self.resting).then(|| self.last_start + settings.news_delay),
        ];
        chores.into_iter().flatten().min().map(|at| at.max(soonest))
    }

    fn takes_input(&self, cx: &Context) -> bool {
        !self.anyone_full
            && !cx.is_held()
            && self.carried <= MOST_CARRIED
            && cx.now.elapsed >= self.began
    }

    fn begin_epoch(&mut self, cx: &mut Context) {
        let (now, epoch) = (cx.now.elapsed, self.membership.epoch() + 1);
        let first = self.scribe.is_some();
        let running_for = now.saturating_sub(self.began);
        let mut usage = std::mem::take(&mut self.membership.intake.usage);
        cx.size.report(&mut usage, std::mem::take(&mut cx.meter.epoch_work));
        let (shards, refusals) = if self.takes_input(cx) {
            self.screening.take(cx, &mut self.membership, running_for).begin_reads(cx)
        } else {
            Default::default()
        };
        self.last_start = now;
        self.said_full = self.is_full(cx);
        let agenda = Agenda {
            shards: self.membership.intake.give(epoch, &shards),
            clocks: vec![(self.membership.me, cx.now.unix_micros)],
            checkpoint: first && self.cadence.due(&cx.settings).is_some_and(|due| due <= now),
            applications: [cx.application].into(),
            busy_permille: Meter::read(cx),
            unconfirmed: self.unconfirmed.len() as u64,
            held: cx.is_held().into(),
            saved: self.cadence.tell().into(),
            full: self.said_full,
            recalling: cx.engine.is_recalling(),
            usage: Some(Box::new(usage)),
        };
        let stamp = self.scribe.as_ref().map(|scribe| scribe.stamp(cx, epoch));
        let rulings = cx.history.log().rulings().in_force(epoch);
        let mut caution = cx.history.log().rulings().caution(epoch, running_for);
        caution.adjourns |= now < self.began;
        let opening =
            Opening { epoch, stamp, shards, refusals, rulings, caution, ..Opening::default() };
        self.membership.begin(cx, opening, agenda);
    }

    fn finish_epoch(&mut self, cx: &mut Context, report: EpochReport, agenda: &Agenda) {
        let (now, epoch, view) = (cx.now.elapsed, self.membership.epoch(), &self.membership.view);
        let completed = self.cadence.completed(agenda, view.placement.workers);
        if completed.is_some() {
            self.began = self.began.min(now);
        }
        if !agenda.shards.is_empty() || self.carried > 0 {
            self.cadence.note_changes();
        }
        cx.reads.epoch_finished(self.last_start);
        self.resting = agenda.held == view.placement.workers && self.cadence.is_settled();
        if let Some(scribe) = &mut self.scribe {
            let checkpoint = completed.map(|epoch| Checkpoint { epoch, view: view.clone() });
            scribe.draft(cx, epoch, agenda, &report, checkpoint, self.resting);
            if let Some(next) = completed.and_then(|_| Prospect::due(cx, self.cadence.span(now))) {
                scribe.hand_over(next);
            }
            scribe.append_complete(cx);
        }
        // The empty epochs that a full cluster needs for its checkpoint must not keep it full.
        let has_worked = !self.anyone_full || self.carried > 0;
        let work = (now - self.last_start).min(LONGEST_EPOCH) * u32::from(has_worked);
        self.cadence.note_time(work);
        if self.cadence.has_taken_any() {
            self.membership.leave_trail(cx, &report, work);
        }
        let checkpoint = agenda.checkpoint.then(|| {
            self.cadence.taken(epoch, now);
            let left = cx.settings.unsaved_time.saturating_sub(self.cadence.unsaved_time());
            let leeway = if agenda.full { Duration::ZERO } else { left };
            Taken { changes: cx.engine.checkpoint(epoch), leeway }
        });
        let (intake, took) = (&mut self.membership.intake, now - self.last_start);
        let functions = cx.engine.application().functions();
        intake.usage.add_epoch(
            took,
            [self.carried, report.carried],
            &report.tally.costs,
            functions,
        );
        let usage = agenda.usage.as_ref().expect("every worker tells it");
        cx.size.epoch_finished(usage, took, report.carried, now);
        (self.carried, self.anyone_full) = (report.carried, agenda.full);
        self.is_hurried = report.carried * 200 > report.finished;
        self.screening.epoch_finished(
            cx,
            epoch,
            report.carried > 0 || cx.engine.has_reads(),
            agenda,
        );
        self.streaming = agenda.shards.len() > 1 && now - self.last_start > cx.settings.epoch_gap;
        self.cadence.pressed = agenda.full;
        let outcome = Unconfirmed::new(epoch, report.digest, report.replies, checkpoint);
        self.unconfirmed_bytes += outcome.reply_bytes();
        self.unconfirmed.push_back((outcome, now));
        let recalls = cx.engine.take_recalls();
        if !recalls.is_empty() {
            cx.effects.push_back(Effect::Recall(recalls));
        }

        let unsaved_bytes = cx.engine.unsaved_bytes();
        let seen = Observation::Epoch { epoch, tally: report.tally, took, unsaved_bytes };
        cx.effects.push_back(Effect::Observe(seen));
    }

    fn is_full(&self, cx: &Context) -> bool {
        cx.engine.unsaved_bytes() > cx.settings.unsaved_bytes
            || self.cadence.unsaved_time() > cx.settings.unsaved_time
    }
}
