//! The control log: one order for views and cuts, and the rules that say which records are
//! accepted.
//!
//! Any process may append any record at any time, even an evicted worker. Every reader applies the
//! same rules to the same records, so all readers agree on one history:
//!
//! - A view is accepted if its number is the next one, and its members run one version. It may begin with a [handover].
//! - A [handover] makes a view too. It is accepted if its number is the next one, and it names members.
//! - A cut is accepted if it was made in the newest view and names the last accepted cut.
//! - A [restore's cut](restore) is accepted only if the log has no view yet.
//! - A crash report is accepted if it is new to the [`Quarantine`].
//! - A screened batch is accepted if it was made in the newest view and is its worker's newest.
//! - An intent is accepted if its view would be. It decides nothing.
//! - A request for an upgrade, and a refusal of one, are always accepted, and decide nothing.
//! - A drain request, a lease, a confirmation of the time and a [change of a topic](topics) are always
//!   accepted, and also decide nothing.
//!
//! An accepted cut that announces a checkpoint is a *checkpoint cut*. It repeats its views and the
//! quarantine, so a reader can start applying the rules there. To agree with such readers, every
//! reader adopts that cut's quarantine, even if this loses a crash report that was appended just
//! before the cut.
//!
//! A record cannot prove that it was accepted. The log's first offset proves nothing either, since
//! a power cut may undo part of a trim. So each announcement names the newest checkpoint cut that
//! its writer had read, which is true whether or not the announcement itself is accepted. A reader
//! that starts after offset 0 decides nothing until some record names a checkpoint cut that the
//! reader has seen, and then continues from that cut. The log is trimmed only up to a checkpoint
//! cut that has been named.

pub(crate) mod attempts;
pub(crate) mod drain;
pub(crate) mod encoding;
pub(crate) mod events;
pub(crate) mod handover;
pub(crate) mod intent;
mod invariants;
pub(crate) mod lease;
mod legacy;
pub(crate) mod output;
pub(crate) mod placement;
pub(crate) mod record;
pub(crate) mod restore;
pub(crate) mod topics;
pub(crate) mod upgrade;
pub(crate) mod view;

use std::collections::BTreeMap;
use std::ops::Range;

use epochwright_engine::{Epoch, SchemaHistory, Topic, WorkerIndex};

use self::attempts::{AcceptedAttempts, EpochAttempt};
use self::events::{TopicEnds, WENT_BACK, raise};
use self::handover::Handover;
use self::record::{Checkpoint, CheckpointMetadata, ControlRecord, Cut};
use self::topics::{Loss, TopicChange, TopicLedger, falls_short};
use crate::Cancellation;
use crate::health::reports::ScreenedBatches;
use crate::time::{Standstill, TimeConfirmation, TimeRecord};
use crate::tuning::TUNING;
use crate::{
    Intent, ListedSuspect, Quarantine, QuarantineDecisions, ScreenedBatch, SlowCall, SuspectState,
    UpgradeRefusal, View, ViewNumber,
};

/// What the control log has decided, as far as it has been read.
#[derive(Clone, Debug, Default)]
pub struct ControlLog {
    home: Option<View>,
    /// The view that `metadata.handover` makes.
    handed_over: Option<View>,
    last_cut: Option<(Cut, u128)>,
    inline_until: Epoch,
    accepted_attempts: AcceptedAttempts,
    checkpoint: Option<Checkpoint>,
    metadata: CheckpointMetadata,
    /// Those that cuts have recorded since the newest checkpoint cut, oldest first.
    unsaved_schemas: Vec<SchemaHistory>,
    decisions: QuarantineDecisions,
    screened_batches: ScreenedBatches,
    /// The latest, oldest first.
    slow_calls: Vec<SlowCall>,
    /// The cancellations that no checkpoint cut has had yet. One may overtake a cut on its way to the log.
    cancellations: Vec<Cancellation>,
    intent: Option<Intent>,
    refusal: Option<(u64, UpgradeRefusal)>,
    /// The changes that were asked for, and can still be made.
    topic_requests: BTreeMap<Topic, TopicChange>,
    time: TimeRecord,
    time_confirmation: Option<TimeConfirmation>,
    /// The offset of the newest checkpoint cut, or 0.
    checkpoint_cut: u64,
    next_offset: u64,
    /// After a start beyond offset 0: all records, until one is known to be a checkpoint cut.
    undecided: Vec<(u64, ControlRecord)>,
}

impl ControlLog {
    /// Takes the next record, and returns whether it is known to be accepted. Reading may start at
    /// any offset, and starts again if the offset jumps.
    pub fn accept(&mut self, offset: u64, record: &ControlRecord) -> bool {
        let mut is_accepted = false;
        self.read(offset, record, |at, _, _| is_accepted = at == offset);
        is_accepted
    }

    /// Like `accept`, but passes each record that is now known to be accepted to the callback, in
    /// order and with the view after it. That includes earlier records if this one names the reader's first checkpoint cut.
    pub(crate) fn read(
        &mut self,
        offset: u64,
        record: &ControlRecord,
        mut accepted: impl FnMut(u64, &ControlRecord, Option<&View>),
    ) {
        if offset != self.next_offset {
            *self = Self::default();
        }
        let knows_history = offset == self.next_offset && !self.seeks_checkpoint_cut();
        self.next_offset = offset + 1;
        if knows_history {
            if self.apply_rules(offset, record) {
                accepted(offset, record, self.view());
            }
            return;
        }
        self.undecided.push((offset, record.clone()));
        let ControlRecord::Cut(Cut { metadata: CheckpointMetadata { checkpoint_cut, .. }, .. }) =
            record
        else {
            return;
        };
        let Ok(place) = self.undecided.binary_search_by_key(checkpoint_cut, |(at, _)| *at) else {
            return;
        };
        for (at, record) in std::mem::take(&mut self.undecided).into_iter().skip(place) {
            match &record {
                ControlRecord::Cut(cut @ Cut { checkpoint: Some(checkpoint), .. })
                    if self.home.is_none() =>
                {
                    let handover = cut.metadata.handover.as_ref();
                    self.handed_over = handover.and_then(|it| it.view(&checkpoint.view));
                    self.home = Some(checkpoint.view.clone());
                    self.inline_until = cut.epoch;
                    self.take_cut(at, cut);
                    accepted(at, &record, self.view());
                }
                _ if self.apply_rules(at, &record) => accepted(at, &record, self.view()),
                _ => {}
            }
        }
    }

    /// Applies the rules, and returns whether the record is accepted.
    fn apply_rules(&mut self, offset: u64, record: &ControlRecord) -> bool {
        match record {
            ControlRecord::View(view) => {
                let is_accepted = self.would_accept(view);
                if is_accepted {
                    if let Some(ended) = &self.members() {
                        let open = std::mem::take(&mut self.screened_batches);
                        let is_planned =
                            self.intent.as_ref().is_some_and(|it| it.view.members == view.members);
                        self.metadata.quarantine.end_view(ended, view, is_planned, open);
                        // A view that has drained has not failed, however short it was.
                        if self.last_cut().is_some_and(|it| it.quiesced && it.view == ended.number)
                        {
                            self.metadata.quarantine.streak.forget_failures();
                        }
                    }
                    let mut home = view.clone();
                    let handover = Handover::take_first(&mut home);
                    self.handed_over = handover.view(&home);
                    self.metadata.handover = self.handed_over.is_some().then_some(handover);
                    self.time.machines = self.time.machines.max(view.machines());
                    (self.home, self.intent) = (Some(home), None);
                    let view = self.handed_over.as_ref().unwrap_or(view);
                    self.decisions = self.metadata.quarantine.decisions(view, self.last_epoch());
                }
                is_accepted
            }
            ControlRecord::Handover(handover) => {
                let view = self.home.as_ref().and_then(|home| handover.view(home));
                let Some(view) = view.filter(|it| self.would_accept(it)) else { return false };
                // Nobody has failed, so no input is suspected.
                self.screened_batches = ScreenedBatches::default();
                self.decisions = self.metadata.quarantine.decisions(&view, self.last_epoch());
                self.intent.iter_mut().for_each(|it| it.view.number = view.number + 1);
                self.handed_over = Some(view);
                self.metadata.handover = Some(handover.clone());
                true
            }
            ControlRecord::Intent(intent) => {
                let is_accepted = self.would_accept(&intent.view);
                if is_accepted {
                    self.intent = Some(intent.clone());
                }
                is_accepted
            }
            ControlRecord::UpgradeRefusal(refusal) => {
                self.refusal = Some((offset, refusal.clone()));
                true
            }
            ControlRecord::TopicChange(change) => {
                if self.topics().allows(change) {
                    self.topic_requests.insert(change.topic.clone(), change.clone());
                }
                true
            }
            ControlRecord::Drain(_) | ControlRecord::Upgrade(_) | ControlRecord::Lease(_) => true,
            ControlRecord::TimeConfirmation(confirmation) => {
                self.time_confirmation = Some(*confirmation);
                true
            }
            ControlRecord::SlowCall(call) => {
                self.slow_calls.retain(|it| it.request != call.request);
                if self.slow_calls.len() == TUNING.quarantine.max_listed {
                    self.slow_calls.remove(0);
                }
                self.slow_calls.push(call.clone());
                true
            }
            ControlRecord::Cancellation(cancellation) => {
                self.metadata.quarantine.cancel(cancellation.request);
                self.decisions.cancel(cancellation.request);
                if self.cancellations.len() == TUNING.quarantine.max_set_aside {
                    self.cancellations.remove(0);
                }
                self.cancellations.push(*cancellation);
                true
            }
            ControlRecord::ScreenedBatch(screened) => {
                screened.view == self.view_number()
                    && self.metadata.quarantine.accept_batch(screened, &mut self.screened_batches)
            }
            ControlRecord::Cut(cut @ Cut { checkpoint: Some(checkpoint), .. })
                if checkpoint.is_restored() =>
            {
                let is_accepted = self.home.is_none();
                if is_accepted {
                    self.home = Some(checkpoint.view.clone());
                    self.take_cut(offset, cut);
                }
                is_accepted
            }
            ControlRecord::Cut(cut) => {
                let is_accepted =
                    cut.view == self.view_number() && cut.previous == self.last_hash();
                if is_accepted {
                    self.take_cut(offset, cut);
                }
                is_accepted
            }
            ControlRecord::Hang(view) => {
                let is_accepted = *view <= self.view_number();
                if is_accepted {
                    self.metadata.quarantine.streak.hang(*view);
                }
                is_accepted
            }
            ControlRecord::CrashReport(crash_report) => {
                let epoch = self.last_epoch();
                self.home.is_some() && self.metadata.quarantine.accept(crash_report, epoch)
            }
        }
    }

    fn would_accept(&self, view: &View) -> bool {
        view.number == self.view_number() + 1 && view.has_one_version()
    }

    fn take_cut(&mut self, offset: u64, cut: &Cut) {
        if cut.checkpoint.is_some() {
            (self.checkpoint, self.metadata) = (cut.checkpoint.clone(), cut.metadata.clone());
            self.checkpoint_cut = offset;
            self.cancellations.retain(|it| self.metadata.quarantine.keep_aside(it.request));
            self.unsaved_schemas.clear();
        }
        self.unsaved_schemas.extend(cut.schema.as_deref().cloned());
        // A cut of the earlier format has no such record, and only its checkpoint counts the machines.
        if !cut.is_legacy {
            // The time now moves without it, so it must not vouch for the clocks of a later standstill.
            if self.time.standstill.or(cut.time.standstill).is_none() {
                self.time_confirmation = None;
            }
            // Clocks that were set back would come to the confirmed time again.
            if let Some(clocks) = cut.time.standstill.and_then(Standstill::clocks) {
                self.time_confirmation.take_if(|it| it.has_lapsed(clocks));
            }
            self.time = cut.time;
        } else if let Some(checkpoint) = &cut.checkpoint {
            self.time.machines = cut.metadata.time.machines.max(checkpoint.view.machines());
        }
        let is_first = self.last_cut().is_none_or(|last| last.view != cut.view);
        self.metadata.quarantine.cut(cut.stamp.time, is_first || cut.checkpoint.is_some());
        self.metadata.quarantine.streak.has_committed |= !cut.inputs.is_empty();
        self.metadata.topic_ends.add(&cut.events, &cut.topic_changes, cut.stamp.time);
        self.metadata.topics.take_cut(cut.stamp.time, &cut.topic_changes);
        self.topic_requests.retain(|_, change| self.metadata.topics.allows(change));
        if cut.inputs.iter().flat_map(|(_, records)| records).any(|it| it.offset().is_none()) {
            self.inline_until = cut.epoch;
        }
        self.last_cut = Some((cut.clone(), cut.hash()));
        self.accepted_attempts.add(EpochAttempt::of_cut(cut));
    }

    /// Whether this attempt's cut was accepted or never can be. `None` if that is still open, or long ago.
    pub(crate) fn verdict(&self, attempt: &EpochAttempt) -> Option<bool> {
        let is_too_late = attempt.view < self.view_number() && attempt.epoch > self.last_epoch();
        self.accepted_attempts.verdict(attempt).or(is_too_late.then_some(false))
    }

    /// Whether some records cannot be decided yet. Until they can, the log appears empty.
    pub(crate) fn seeks_checkpoint_cut(&self) -> bool {
        !self.undecided.is_empty()
    }

    /// The offset of the checkpoint cut that the newest one names. No reader needs earlier records.
    pub(crate) fn trim_offset(&self) -> u64 {
        self.metadata.checkpoint_cut
    }

    /// The offset after the last record that was read.
    pub fn next_offset(&self) -> u64 {
        self.next_offset
    }

    /// The newest view. After a [handover] it has only the members that own something.
    pub fn view(&self) -> Option<&View> {
        self.handed_over.as_ref().or(self.home())
    }

    /// The newest view that no [handover] has made.
    pub fn home(&self) -> Option<&View> {
        self.home.as_ref()
    }

    /// The home view with the newest view's number, from which the next home view follows.
    pub fn members(&self) -> Option<View> {
        self.home().map(|home| View { number: self.view_number(), ..home.clone() })
    }

    /// Whether the home view has announced a checkpoint.
    pub fn has_saved_home(&self) -> bool {
        self.checkpoint().zip(self.home()).is_some_and(|(it, home)| it.view.number == home.number)
    }

    /// Why some members own what others store, if any do.
    pub fn handover_reason(&self) -> Option<&str> {
        let is_away = !self.view()?.has_owners_of(self.home()?);
        self.metadata.handover.as_ref().filter(|_| is_away).map(|it| &*it.reason)
    }

    /// Whether a [handover] has made the newest view.
    pub fn is_handed_over(&self) -> bool {
        self.handed_over.is_some()
    }

    pub fn view_number(&self) -> ViewNumber {
        self.view().map_or(0, |view| view.number)
    }

    pub fn last_cut(&self) -> Option<&Cut> {
        self.last_cut.as_ref().map(|(cut, _)| cut)
    }

    /// No cut after this epoch has an [inline](crate::InputRecord::Inline) record, which runs again once it is in the log.
    pub fn inline_until(&self) -> Epoch {
        self.inline_until
    }

    /// Whether the last cut's workers would stop at any record that this release appends.
    pub fn is_legacy(&self) -> bool {
        self.last_cut().is_some_and(|cut| cut.is_legacy)
    }

    /// The cluster's version of the application, which is that of the last cut.
    pub fn version(&self) -> Option<u64> {
        self.last_cut().map(|cut| cut.application)
    }

    /// The last cut's record of the time. Its machines include those of later views.
    pub fn time(&self) -> TimeRecord {
        self.time
    }

    pub(crate) fn time_confirmation(&self) -> Option<TimeConfirmation> {
        self.time_confirmation
    }

    /// The last intent for the next view, which may have expired.
    pub fn intent(&self) -> Option<&Intent> {
        self.intent.as_ref()
    }

    /// The last refusal, unless it is before `offset`.
    pub fn refusal_from(&self, offset: u64) -> Option<&UpgradeRefusal> {
        self.refusal.as_ref().filter(|(at, _)| *at >= offset).map(|(_, refusal)| refusal)
    }

    fn last_epoch(&self) -> Epoch {
        self.last_cut().map_or(0, |cut| cut.epoch)
    }

    /// For each partition of a topic, an offset before which are all the events that cuts have
    /// reported as published. It is empty if none was for an hour.
    pub fn topic_ends(&self, topic: &str) -> &[u64] {
        self.metadata.topic_ends.of(topic)
    }

    /// For each partition of a topic, an offset that it is known to have reached. It is empty if the
    /// topic is already known to have been replaced.
    pub fn topic_reach(&self, topic: &str) -> Vec<u64> {
        if self.is_topic_replaced(topic) {
            return Vec::new();
        }
        let mut ends = self.topic_ends(topic).to_vec();
        raise(&mut ends, self.topics().get(topic).map_or(&[], |it| &it.ends));
        ends
    }

    /// Whether a worker's report or the topic's record says so. New events may then have the offsets of old ones.
    pub fn is_topic_replaced(&self, topic: &str) -> bool {
        self.topic_ends(topic).contains(&WENT_BACK)
            || self.topics().get(topic).is_some_and(|it| it.loss == Some(Loss::Replaced))
    }

    pub fn topics(&self) -> &TopicLedger {
        &self.metadata.topics
    }

    /// The topics that have a record or recent events. Some come twice.
    pub fn topic_names(&self) -> impl Iterator<Item = &Topic> {
        self.topics().names().chain(self.metadata.topic_ends.names())
    }

    /// What a log has lost, if it has shown this of a topic since the last record was read.
    pub fn topic_loss(
        &self,
        topic: &str,
        incarnation: Option<u64>,
        bounds: &[Range<u64>],
    ) -> Option<Loss> {
        if falls_short(bounds, self.topic_ends(topic)) {
            return Some(Loss::Replaced);
        }
        self.topics().get(topic)?.loss_in(incarnation, bounds)
    }

    /// A topic that has no events left, and whose place in the ledger another one can take.
    pub fn spent_topic(&self) -> Option<&Topic> {
        let (ledger, progress) = (self.topics(), &self.last_cut()?.events);
        ledger
            .spent_topics()
            .find(|it| !ledger.has_newer_events(it, progress, self.all_topic_ends()))
    }

    pub(crate) fn topic_requests(&self) -> impl Iterator<Item = &TopicChange> {
        self.topic_requests.values()
    }

    pub(crate) fn all_topic_ends(&self) -> &TopicEnds {
        &self.metadata.topic_ends
    }

    /// The epoch at which a [restore] began this log, or else 0. `None` until the log has a view.
    pub fn restored_epoch(&self) -> Option<Epoch> {
        self.home.as_ref().map(|_| self.metadata.restored_epoch)
    }

    /// If the cluster was restored, a time by which all that the backup holds had happened, in milliseconds
    /// since 1970. A restore by an earlier release recorded only its own machine's clock, as its epoch.
    pub fn restored_time_millis(&self) -> Option<u64> {
        let epoch = self.restored_epoch().filter(|epoch| *epoch > 0)?;
        Some(Some(self.metadata.restored_time.div_ceil(1000)).filter(|it| *it > 0).unwrap_or(epoch))
    }

    /// The schema history of the newest checkpoint.
    pub fn schema(&self) -> &SchemaHistory {
        &self.metadata.schema
    }

    /// The same, with the versions that have written since.
    pub(crate) fn newest_schema(&self) -> &SchemaHistory {
        self.unsaved_schemas.last().unwrap_or(self.schema())
    }

    /// Whether [`newest_schema`](Self::newest_schema) describes what this version has written since the checkpoint.
    pub(crate) fn has_types_of(&self, version: u64) -> bool {
        let mut schemas = self.unsaved_schemas.iter().chain([self.schema()]);
        schemas.any(|it| it.last_version() == Some(version))
    }

    /// The quarantine decisions of the newest view. They are right only for a reader that has read
    /// that view's own record, as its members have.
    pub fn decisions(&self) -> &QuarantineDecisions {
        &self.decisions
    }

    /// The requests that are slow or have harmed workers, with those that may do so again first.
    pub fn suspects(&self) -> Vec<ListedSuspect> {
        let slow = self.slow_calls.iter().rev();
        let slow = slow.map(|it| (it.request, SuspectState::Slow, Some(it.function)));
        let quarantine = self.metadata.quarantine.open_at(self.last_epoch());
        let mut seen = std::collections::BTreeSet::new();
        let all = quarantine.list().chain(slow).filter(|(request, ..)| seen.insert(*request));
        let mut all = Vec::from_iter(all.map(|(request, state, function)| {
            let call = self.slow_calls.iter().find(|it| it.request == request);
            let function = call.map(|it| it.function).or(function);
            ListedSuspect { request, state, function, key: call.map(|it| it.key.clone()) }
        }));
        all.sort_by_key(|it| it.state);
        all.truncate(TUNING.quarantine.max_listed);
        all
    }

    pub(crate) fn quarantine(&self) -> &Quarantine {
        &self.metadata.quarantine
    }

    /// That member's newest screened batch, with the requests that it may run.
    pub fn screened(&self, worker: WorkerIndex) -> Option<&ScreenedBatch> {
        self.screened_batches.get(&worker)
    }

    /// The metadata that the cut of `epoch` must include if it announces a checkpoint.
    pub fn metadata(&self, epoch: Epoch) -> CheckpointMetadata {
        CheckpointMetadata {
            quarantine: self.metadata.quarantine.open_at(epoch),
            checkpoint_cut: self.checkpoint_cut,
            schema: self.newest_schema().clone().into(),
            time: TimeRecord::default(),
            ..self.metadata.clone()
        }
    }

    /// The hash that the next cut must name.
    pub fn last_hash(&self) -> u128 {
        self.last_cut.as_ref().map_or(0, |(_, hash)| *hash)
    }

    /// The newest complete checkpoint.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.checkpoint.as_ref()
    }
}
