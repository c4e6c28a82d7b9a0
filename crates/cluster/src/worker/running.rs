//! New epochs: when one starts, what goes into it, and what becomes of its results.
//!
//! No worker leads. Whoever has a reason starts the next epoch, and the others join when they see
//! its first frame. Reasons are input, carried transactions, old replies from the store, news
//! about a checkpoint, and a hold that has not yet brought the view to rest. While input streams
//! in, everyone starts unasked, since the first frame would take up to two hops to tell them.

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::{Epoch, EpochReport, Opening};

use super::agenda::Agenda;
use super::cadence::Cadence;
use super::confirm::{Taken, Unconfirmed};
use super::membership::{Membership, Turn};
use super::meter::Meter;
use super::prospect::Prospect;
use super::scribe::Scribe;
use super::{Context, Effect, Halt, Observation, Wake};
use crate::Checkpoint;

/// No input is taken while more transactions are carried, since each adds to every cut.
const MOST_CARRIED: u64 = 500_000;
/// A bad call that ends the view again would have the replay repeated. One this long is not risked
/// while a call awaits its trial, and one of the second length not at all.
const LONG_REPLAY: Duration = Duration::from_secs(1);
const VERY_LONG_REPLAY: Duration = Duration::from_secs(5);
/// An epoch that took longer was waiting for something, and its replay would not.
const LONGEST_EPOCH: Duration = Duration::from_secs(1);

pub(super) struct Running {
    pub(super) membership: Membership,
    /// On worker 0.
    scribe: Option<Scribe>,
    cadence: Cadence,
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
    /// The last epoch was long and several shards gave it input, so more has probably come since.
    streaming: bool,
    /// Whether this worker, and whether any, said in the last epoch that it is full.
    said_full: bool,
    anyone_full: bool,
    /// What the last epoch's cut said.
    resting: bool,
    crew_replies: Vec<(Epoch, Vec<(epochwright_engine::GatewayId, bytes::Bytes)>)>,
}

impl Running {
    pub(super) fn new(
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
            membership,
            cadence,
            unconfirmed: VecDeque::new(),
            unconfirmed_bytes: 0,
            began: cx.now.elapsed + if is_at_risk { replay } else { Duration::ZERO },
            last_start: cx.now.elapsed,
            usual_wait: Duration::ZERO,
            carried,
            streaming: false,
            said_full: false,
            anyone_full: false,
            resting: false,
            crew_replies: Vec::new(),
        }
    }

    pub(super) fn hear(&mut self, cx: &mut Context, aside: super::aside::Aside) {
        let hub = self.membership.routes.hub();
        match (aside, &mut self.scribe) {
            (super::aside::Aside::Replies(epoch, replies), _) => self.crew_replies.push((epoch, replies)),
            (super::aside::Aside::Logged(shard, epoch), Some(scribe)) => scribe.logged(cx, shard, epoch),
            (aside, _) => self.membership.tell(cx, if hub == self.membership.me { 0 } else { hub }, &aside),
        }
    }

    pub(super) fn saved(&mut self, epoch: Epoch) {
        self.cadence.saved(epoch);
    }

    pub(super) fn append_failed(&mut self, cx: &Context, attempt: u32) {
        if let Some(scribe) = &mut self.scribe {
            scribe.append_failed(cx, attempt);
        }
    }

    pub(super) fn advance(&mut self, cx: &mut Context) -> Result<Wake, Halt> {
        for (shard, epoch) in self.membership.intake.newly_logged() {
            self.hear(cx, super::aside::Aside::Logged(shard, epoch));
        }
        if self.confirm(cx)? {
            // Replies do not wait behind a step.
            return Ok(Some(cx.now.elapsed));
        }
        let now = cx.now.elapsed;
        self.cadence.hurried = cx.prospect.as_ref().is_some_and(|it| it.ready_for(now).is_some())
            || (cx.is_held() && !self.cadence.is_settled());
        let retry = self.scribe.as_mut().and_then(|scribe| scribe.advance(cx));
        Ok([retry, self.execute(cx)?].into_iter().flatten().min())
    }

    /// Lets out the results of the epochs whose cuts have been read. Says whether there were any.
    pub(super) fn confirm(&mut self, cx: &mut Context) -> Result<bool, Halt> {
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
        let last = cx.history.last_cut().map_or(0, |cut| cut.epoch);
        let mut ripe = Vec::from_iter(self.crew_replies.extract_if(.., |(epoch, _)| *epoch <= last).flat_map(|(_, it)| it));
        if !ripe.is_empty() {
            if let Some(Effect::Reply(own)) = cx.effects.iter_mut().find(|it| matches!(it, Effect::Reply(_))) {
                own.0.append(&mut ripe);
            } else {
                cx.effects.push_back(Effect::Reply(super::Replies(ripe)));
            }
        }
        Ok(self.unconfirmed.len() < before)
    }

    fn execute(&mut self, cx: &mut Context) -> Result<Wake, Halt> {
        let now = cx.now.elapsed;
        if self.membership.is_between_epochs() {
            match self.next_start(cx) {
                Some(start) if start <= now => self.begin_epoch(cx),
                later => return Ok(later),
            }
        } else {
            match self.membership.turn(cx)? {
                Turn::Waiting => return Ok(None),
                Turn::Stepped => {}
                Turn::Finished(report, agenda) => self.finish_epoch(cx, *report, &agenda),
            }
        }
        Ok(Some(now))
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
        let soonest = self.last_start + gap;
        let has_input = self.takes_input(cx) && !self.membership.intake.is_empty();
        if has_input
            || self.streaming
            || cx.engine.has_recalled()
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
        let (shards, ends) = if self.takes_input(cx) {
            self.membership.intake.take_share(cx)
        } else {
            Default::default()
        };
        let mut shards = shards;
        let early = if self.takes_input(cx) { self.membership.intake.take_early(epoch, &mut shards) } else { Vec::new() };
        self.last_start = now;
        self.said_full = self.is_full(cx);
        let agenda = Agenda {
            ends,
            early,
            checkpoint: first && self.cadence.due(&cx.settings).is_some_and(|due| due <= now),
            applications: [cx.application].into(),
            busy_permille: Meter::read(cx),
            held: cx.is_held().into(),
            saved: self.cadence.tell().into(),
            full: self.said_full,
        };
        let stamp = self.scribe.as_mut().map(|scribe| scribe.stamp(cx, epoch));
        let rulings = cx.history.log().rulings().in_force(epoch);
        let mut caution = cx.history.log().rulings().caution(epoch, now.saturating_sub(self.began));
        caution.adjourns |= now < self.began;
        let opening = Opening { epoch, stamp, shards, replay: None, rulings, caution };
        self.membership.begin(cx, opening, agenda);
    }

    fn finish_epoch(&mut self, cx: &mut Context, mut report: EpochReport, agenda: &Agenda) {
        let (now, epoch, view) = (cx.now.elapsed, self.membership.epoch(), &self.membership.view);
        let completed = self.cadence.completed(agenda, view.placement.workers);
        if completed.is_some() {
            self.began = self.began.min(now);
        }
        if !agenda.ends.is_empty() || !agenda.early.is_empty() || self.carried > 0 {
            self.cadence.note_changes();
        }
        self.resting = agenda.held == view.placement.workers && self.cadence.is_settled();
        if let Some(scribe) = &mut self.scribe {
            let checkpoint = completed.map(|epoch| Checkpoint { epoch, view: view.clone() });
            scribe.append(cx, epoch, agenda, &report, checkpoint, self.resting);
            if let Some(next) = completed.and_then(|_| Prospect::due(cx, self.cadence.span(now))) {
                scribe.append_view(cx, next);
            }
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
        (self.carried, self.anyone_full) = (report.carried, agenda.full);
        self.streaming = agenda.ends.len().max(agenda.early.len()) > 1 && now - self.last_start > cx.settings.epoch_gap;
        self.cadence.pressed = agenda.full;
        let hub = self.membership.routes.hub();
        if hub != self.membership.me && !report.replies.is_empty() && crate::trial::is_on('E') {
            let replies = std::mem::take(&mut report.replies);
            self.membership.tell(cx, hub, &super::aside::Aside::Replies(epoch, replies));
        }
        let outcome = Unconfirmed::new(epoch, report.digest, report.replies, checkpoint);
        self.unconfirmed_bytes += outcome.reply_bytes();
        self.unconfirmed.push_back((outcome, now));
        let recalls = cx.engine.take_recalls();
        if !recalls.is_empty() {
            cx.effects.push_back(Effect::Recall(recalls));
        }

        let (took, unsaved_bytes) = (now - self.last_start, cx.engine.unsaved_bytes());
        let seen = Observation::Epoch { epoch, tally: report.tally, took, unsaved_bytes };
        cx.effects.push_back(Effect::Observe(seen));
    }

    fn is_full(&self, cx: &Context) -> bool {
        cx.engine.unsaved_bytes() > cx.settings.unsaved_bytes
            || self.cadence.unsaved_time() > cx.settings.unsaved_time
    }
}
