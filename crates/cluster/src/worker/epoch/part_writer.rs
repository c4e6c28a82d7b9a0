//! Gathers the [reports](super::recorder) of one machine's members, and sends them to the log as that machine's
//! part of each cut. The log's leader appends the cut once it has [all its parts](epochwright_assembly).
//!
//! The leader holds parts only in memory, so a part counts for nothing until its cut is read as accepted. Until
//! then it is kept here. All kept parts are sent again if one fails, or the leader says that it lacks one. A new
//! leader says that only when it gets a part, so the newest is repeated whenever the cuts have stood still.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::{CutName, Part, Receipt};
use epochwright_engine::{Epoch, WorkerIndex};

use super::cut_writer::Head;
use crate::control::encoding::parts::Label;
use crate::exchange::Gathering;
use crate::worker::peer_message::Report;
use crate::worker::{Context, Effect, Wake};
use crate::{ControlRecord, ViewNumber, Wait};

/// For how many of the pauses between retries the cuts must stand still, before the newest part is repeated.
const STILL_PAUSES: u32 = 4;

pub(crate) struct PartWriter {
    view: ViewNumber,
    gathering: Gathering,
    /// The last epoch whose part has been made.
    made: Epoch,
    /// What it has for later epochs. Only worker 0 has heads.
    heads: VecDeque<Head>,
    reports: BTreeMap<(Epoch, WorkerIndex), Report>,
    /// The parts of cuts that are not accepted yet, oldest first.
    kept: VecDeque<(Part, State)>,
    /// Counts the rounds of sending, so that one outage causes one more round and not many.
    round: u32,
    /// The rounds that have failed since a cut was last accepted. The first is repeated at once, since a log's
    /// client waits for a new leader by itself.
    failed_rounds: u32,
    /// Nothing is sent before then.
    resumes_at: Wake,
    /// When to repeat the newest part. It is set only while the leader has taken all.
    probe_at: Wake,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unsent,
    Sent,
    Taken,
}

impl PartWriter {
    pub(crate) fn new(cx: &Context, gathering: Gathering) -> Self {
        Self {
            view: cx.history.view_number(),
            gathering,
            made: cx.history.last_epoch(),
            heads: VecDeque::new(),
            reports: BTreeMap::new(),
            kept: VecDeque::new(),
            round: 0,
            failed_rounds: 0,
            resumes_at: None,
            probe_at: None,
        }
    }

    /// Worker 0 gives it each epoch's head, before its own report.
    pub(crate) fn add_head(&mut self, head: Head) {
        self.heads.push_back(head);
    }

    pub(crate) fn add_reports(&mut self, reports: Vec<Report>) {
        for report in reports.into_iter().filter(|it| it.label.epoch > self.made) {
            assert!(self.gathering.members.contains(&report.worker), "another machine's report");
            self.reports.insert((report.label.epoch, report.worker), report);
        }
        while self.awaited().is_none() {
            self.make_part();
        }
    }

    /// Takes the leader's answer, or `None` if the part may not have reached it.
    pub(crate) fn answered(
        &mut self,
        cx: &Context,
        epoch: Epoch,
        round: u32,
        receipt: Option<Receipt>,
    ) {
        if round != self.round {
            return;
        }
        let (now, pause) = (cx.now.elapsed, cx.settings.retry_pause);
        if receipt == Some(Receipt::Taken) {
            let answered = self.kept.iter_mut().filter(|(part, _)| part.cut.epoch == epoch);
            answered.for_each(|(_, state)| *state = State::Taken);
            self.probe_later(cx);
        } else {
            (self.round, self.failed_rounds) = (self.round + 1, self.failed_rounds + 1);
            self.kept.iter_mut().for_each(|(_, state)| *state = State::Unsent);
            (self.resumes_at, self.probe_at) =
                ((self.failed_rounds > 1).then_some(now + pause), None);
        }
    }

    /// Sends what is due.
    pub(crate) fn advance(&mut self, cx: &mut Context) {
        let (now, accepted) = (cx.now.elapsed, cx.history.last_epoch());
        while self.kept.pop_front_if(|(part, _)| part.cut.epoch <= accepted).is_some() {
            self.failed_rounds = 0;
            self.probe_later(cx);
        }
        self.resumes_at.take_if(|at| *at <= now);
        let probed = self.probe_at.take_if(|at| *at <= now).map(|_| self.made);
        let may_send = match self.kept.front() {
            _ if self.resumes_at.is_some() => 0,
            // A log that keeps failing gets only the oldest part, until it has taken that.
            Some((_, oldest)) if self.failed_rounds > 1 && *oldest != State::Taken => 1,
            _ => usize::MAX,
        };
        for (kept, state) in self.kept.iter_mut().take(may_send) {
            if *state == State::Unsent {
                (*state, self.probe_at) = (State::Sent, None);
            } else if probed != Some(kept.cut.epoch) {
                continue;
            }
            // A view that is sent again could land behind a later cut than its own.
            let part = Part { accepted, behind: kept.behind.take(), ..kept.clone() };
            cx.effects.push_back(Effect::AppendPart { part, round: self.round });
        }
    }

    pub(crate) fn wake(&self) -> Wake {
        self.resumes_at.or(self.probe_at)
    }

    /// What keeps this machine from doing its share for the oldest cut.
    pub(crate) fn wait(&self) -> Option<Wait> {
        if let Some((part, _)) = self.kept.iter().find(|(_, state)| *state != State::Taken) {
            return Some(Wait::Append(part.cut.epoch));
        }
        // A member may hold back a report until earlier cuts are accepted.
        let from =
            self.awaited().filter(|it| self.kept.is_empty() && *it != self.gathering.members.start);
        Some(Wait::Report { epoch: self.made + 1, from: from? })
    }

    fn probe_later(&mut self, cx: &Context) {
        let has_all = !self.kept.is_empty() && self.kept.iter().all(|it| it.1 == State::Taken);
        let pause: Duration = STILL_PAUSES * cx.settings.retry_pause;
        self.probe_at = has_all.then_some(cx.now.elapsed + pause);
    }

    /// The first member whose report the next part lacks.
    fn awaited(&self) -> Option<WorkerIndex> {
        self.gathering.members.clone().find(|it| !self.reports.contains_key(&(self.made + 1, *it)))
    }

    fn make_part(&mut self) {
        self.made += 1;
        let (view, epoch, Gathering { number, count, .. }) =
            (self.view, self.made, &self.gathering);
        let mut part = Part {
            cut: CutName { view, epoch },
            number: *number,
            count: *count,
            ..Part::default()
        };
        let mut label = Label { view, epoch, ..Label::default() };
        while let Some(report) = self.reports.first_entry().filter(|it| it.key().0 == epoch) {
            let report = report.remove();
            label.add(report.label);
            part.is_work |= report.is_work;
            part.attachment.extend(Some(report.attachment).filter(|it| !it.is_empty()));
        }
        let head = self.heads.pop_front();
        assert_eq!(
            head.as_ref().map(|it| it.epoch),
            (*number == 0).then_some(epoch),
            "a misplaced head"
        );
        part.record = label.encode(head.as_ref().map(|it| &it.record[..]), *count).into();
        let handover = head.and_then(|it| it.handover);
        part.behind = handover.map(|next| Bytes::from(ControlRecord::View(next).encode()));
        self.kept.push_back((part, State::Unsent));
    }
}
