//! New epochs: when one starts, what goes into it, and what becomes of its results.
//!
//! No worker leads. Whoever has a reason starts the next epoch, and the others join when they see
//! its first frame. Reasons are input, carried transactions, and news about a checkpoint.

use std::collections::VecDeque;
use std::time::Duration;

use epochwright_engine::{Epoch, EpochReport, Opening};

use super::agenda::Agenda;
use super::cadence::Cadence;
use super::confirm::Unconfirmed;
use super::scribe::Scribe;
use super::seat::{Seat, Turn};
use super::{Context, Effect, Halt, Observation, Wake};
use crate::Checkpoint;

pub(super) struct Running {
    pub(super) seat: Seat,
    /// On worker 0.
    scribe: Option<Scribe>,
    cadence: Cadence,
    /// Each with the time when it finished.
    unconfirmed: VecDeque<(Unconfirmed, Duration)>,
    last_start: Duration,
    /// The transactions that the last epoch left to the next, in the whole cluster.
    carried: u64,
    /// Whether this worker, and whether any, said in the last epoch that it is full.
    said_full: bool,
    anyone_full: bool,
}

impl Running {
    pub(super) fn new(cx: &Context, seat: Seat, carried: u64) -> Self {
        Self {
            scribe: (seat.me == 0).then(|| Scribe::new(cx)),
            seat,
            cadence: Cadence::default(),
            unconfirmed: VecDeque::new(),
            last_start: cx.now.elapsed,
            carried,
            said_full: false,
            anyone_full: false,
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
        if self.confirm(cx)? {
            // Replies do not wait behind a step.
            return Ok(Some(cx.now.elapsed));
        }
        let retry = self.scribe.as_mut().and_then(|scribe| scribe.advance(cx));
        Ok([retry, self.execute(cx)?].into_iter().flatten().min())
    }

    /// Lets out the results of the epochs whose cuts have been read. Says whether there were any.
    fn confirm(&mut self, cx: &mut Context) -> Result<bool, Halt> {
        let before = self.unconfirmed.len();
        while let Some(counted) =
            self.unconfirmed.front().and_then(|(oldest, _)| cx.history.counted(oldest.epoch()))
        {
            assert!(self.seat.is_in(counted.cut().view), "a phase outlived its view");
            let (outcome, finished) = self.unconfirmed.pop_front().expect("it has a front");
            cx.effects.extend(outcome.confirm(counted)?);
            let waited = cx.now.elapsed - finished;
            cx.effects.push_back(Effect::Observe(Observation::Confirmed { waited }));
        }
        Ok(self.unconfirmed.len() < before)
    }

    fn execute(&mut self, cx: &mut Context) -> Result<Wake, Halt> {
        let now = cx.now.elapsed;
        if self.seat.is_between_epochs() {
            match self.next_start(cx) {
                Some(start) if start <= now => self.begin_epoch(cx),
                later => return Ok(later),
            }
        } else {
            match self.seat.turn(cx)? {
                Turn::Waiting => return Ok(None),
                Turn::Stepped => {}
                Turn::Finished(report, agenda) => self.finish_epoch(cx, *report, &agenda),
            }
        }
        Ok(Some(now))
    }

    fn next_start(&self, cx: &Context) -> Wake {
        let settings = &cx.settings;
        if self.unconfirmed.len() >= settings.unconfirmed_epochs {
            return None;
        }
        if cx.mailbox.has_begun(self.seat.view.number, self.seat.epoch() + 1) {
            return Some(cx.now.elapsed);
        }
        let soonest = self.last_start + settings.epoch_gap;
        let has_input = !self.anyone_full && !self.seat.intake.is_empty();
        if has_input || self.carried > 0 || (self.said_full && !is_full(cx)) {
            return Some(soonest);
        }
        let first = self.scribe.is_some();
        let chores = [
            self.cadence.has_news().then(|| self.last_start + settings.news_delay),
            self.cadence.due(settings).filter(|_| first),
            first.then(|| self.last_start + settings.idle_epoch_gap),
        ];
        chores.into_iter().flatten().min().map(|at| at.max(soonest))
    }

    fn begin_epoch(&mut self, cx: &mut Context) {
        let (now, epoch) = (cx.now.elapsed, self.seat.epoch() + 1);
        let first = self.scribe.is_some();
        let (shards, ends) =
            if self.anyone_full { Default::default() } else { self.seat.intake.take_share(cx) };
        self.last_start = now;
        self.said_full = is_full(cx);
        let agenda = Agenda {
            ends,
            checkpoint: first && self.cadence.due(&cx.settings).is_some_and(|due| due <= now),
            applications: [cx.application].into(),
            saved: self.cadence.tell().into(),
            full: self.said_full,
        };
        let stamp = self.scribe.as_mut().map(|scribe| scribe.stamp(cx, epoch));
        let opening = Opening { epoch, stamp, shards, replay: None, rulings: Vec::new() };
        self.seat.begin(cx, opening, agenda);
    }

    fn finish_epoch(&mut self, cx: &mut Context, report: EpochReport, agenda: &Agenda) {
        let (now, epoch, view) = (cx.now.elapsed, self.seat.epoch(), &self.seat.view);
        let completed = self.cadence.completed(agenda, view.placement.workers);
        if let Some(scribe) = &mut self.scribe {
            let checkpoint = completed.map(|epoch| Checkpoint { epoch, view: view.clone() });
            scribe.append(cx, epoch, &agenda.ends, &report, checkpoint);
        }
        if !agenda.ends.is_empty() || self.carried > 0 {
            self.cadence.note_changes();
        }
        let changes = agenda.checkpoint.then(|| {
            self.cadence.taken(epoch, now);
            cx.engine.checkpoint(epoch)
        });
        (self.carried, self.anyone_full) = (report.carried, agenda.full);
        let outcome = Unconfirmed::new(epoch, report.digest, report.replies, changes);
        self.unconfirmed.push_back((outcome, now));

        let (took, unsaved_bytes) = (now - self.last_start, cx.engine.unsaved_bytes());
        let seen = Observation::Epoch { epoch, tally: report.tally, took, unsaved_bytes };
        cx.effects.push_back(Effect::Observe(seen));
    }
}

fn is_full(cx: &Context) -> bool {
    cx.engine.unsaved_bytes() > cx.settings.unsaved_bytes
}
