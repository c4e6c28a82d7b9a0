//! The log: durable and ordered, behind a network that is neither.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, ControlRecord, InputRecord, View, ViewNumber};
use epochwright_engine::{Epoch, Stamp};
use futures::channel::oneshot;

use crate::network::{NetworkFault, Node};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stream {
    Control,
    Shard(u16),
}

#[derive(Default)]
pub(crate) struct Log {
    streams: BTreeMap<Stream, Records>,
    /// As seen by a reader that is never behind.
    pub(crate) control: ControlLog,
    /// By the offset of their record in the control log.
    pub(crate) attachments: BTreeMap<u64, Bytes>,
    pub(crate) leader: crate::parts::Leader,
    deleted: crate::drops::Deleted,
    /// The stamps of the accepted cuts.
    pub(crate) stamps: BTreeMap<Epoch, Stamp>,
    /// The view of each of those cuts, and when it was appended.
    pub(crate) cuts: BTreeMap<Epoch, (ViewNumber, Duration)>,
}

#[derive(Default)]
struct Records {
    all: Vec<Bytes>,
    /// Those before it have been trimmed.
    first: u64,
    waiting: Vec<oneshot::Sender<()>>,
}

pub(crate) struct Trimmed;

impl Log {
    /// The newest view, unless it is that of a restored checkpoint and so has no members.
    pub(crate) fn staffed_view(&self) -> Option<&View> {
        self.control.view().filter(|view| !view.members.is_empty())
    }

    /// Becomes a new log, to which a restore has appended its record `copies` times. The stamps and
    /// cuts up to the backup's `epoch` are kept for the checker.
    pub(crate) fn restore(&mut self, epoch: Epoch, record: &ControlRecord, copies: u64) {
        (self.streams, self.control, self.attachments, self.leader, self.deleted) =
            Default::default();
        self.stamps.split_off(&(epoch + 1));
        self.cuts.split_off(&(epoch + 1));
        for offset in 0..copies {
            self.stream(Stream::Control).all.push(record.encode().into());
            assert_eq!(self.control.accept(offset, record), offset == 0);
        }
    }

    fn stream(&mut self, stream: Stream) -> &mut Records {
        self.streams.entry(stream).or_default()
    }
}

impl World {
    /// The result is the record's offset, or `None` if the outcome is unknown.
    pub(crate) fn append(
        self: &Rc<Self>,
        from: Node,
        stream: Stream,
        record: Bytes,
    ) -> impl Future<Output = Option<u64>> + use<> {
        let world = Rc::clone(self);
        let appended = self.request(from, Node::Log, move || {
            let is_failing = |it| world.has_trouble(NetworkFault::NoAppends(it));
            let works = ![from, Node::Log].into_iter().any(is_failing);
            works.then(|| world.store(from, stream, record, Vec::new()))
        });
        async { appended.await.flatten() }
    }

    /// Stores the record and its attachment together, and returns its offset.
    pub(crate) fn store(
        &self,
        from: Node,
        stream: Stream,
        record: Bytes,
        attachment: Vec<Bytes>,
    ) -> u64 {
        self.add_to_fingerprint(&record);
        let mut log = self.log.borrow_mut();
        let records = log.stream(stream);
        let offset = records.all.len() as u64;
        records.all.push(record.clone());
        records.waiting.clear();
        if !attachment.is_empty() {
            self.count("cuts with attachments");
            log.attachments.insert(offset, attachment.concat().into());
        }
        if stream == Stream::Control {
            let last_cut = |log: &Log| log.control.last_cut().map(|cut| cut.epoch);
            let before = last_cut(&log);
            self.follow_control(&mut log, from, offset, &record);
            let new_cut = last_cut(&log).filter(|it| Some(*it) != before);
            drop(log);
            self.control_changed(new_cut);
        }
        offset
    }

    pub(crate) fn trim(self: &Rc<Self>, from: Node, stream: Stream, first: u64) {
        let world = Rc::clone(self);
        drop(self.request(from, Node::Log, move || {
            let mut log = world.log.borrow_mut();
            let records = log.stream(stream);
            assert!(first <= records.all.len() as u64, "a trim beyond the end of {stream:?}");
            records.first = records.first.max(first);
        }));
    }

    pub(crate) async fn bounds(&self, asker: Node, stream: Stream) -> Range<u64> {
        self.get_through(asker, Node::Log).await;
        let bounds = {
            let mut log = self.log.borrow_mut();
            let records = log.stream(stream);
            if records.first > 0 && self.one_in(4) {
                // As after a power cut, which may undo any part of the last trims.
                self.count("starts of a log that moved back");
                records.first -= 1 + self.below(records.first.min(200) as usize) as u64;
            }
            records.first..records.all.len() as u64
        };
        self.get_through(Node::Log, asker).await;
        bounds
    }

    /// Waits for the record at `from`, and returns it with some of those that follow.
    pub(crate) async fn read(
        &self,
        reader: Node,
        stream: Stream,
        from: u64,
    ) -> Result<Vec<Bytes>, Trimmed> {
        while let Some(appended) = self.next_append(stream, from) {
            appended.await.ok();
        }
        self.get_through(Node::Log, reader).await;
        while stream == Stream::Control && self.has_trouble(NetworkFault::StuckControl(reader)) {
            self.sleep_random(5..20).await;
        }
        let mut log = self.log.borrow_mut();
        let records = log.stream(stream);
        if from < records.first {
            self.count("readers overtaken by a trim");
            return Err(Trimmed);
        }
        Ok(records.all[from as usize..].iter().take(1 + self.below(32)).cloned().collect())
    }

    pub(crate) fn end_of(&self, stream: Stream) -> u64 {
        self.log.borrow_mut().stream(stream).all.len() as u64
    }

    fn next_append(&self, stream: Stream, wanted: u64) -> Option<oneshot::Receiver<()>> {
        let mut log = self.log.borrow_mut();
        let records = log.stream(stream);
        (records.all.len() as u64 <= wanted).then(|| {
            let (waiter, appended) = oneshot::channel();
            records.waiting.push(waiter);
            appended
        })
    }

    fn follow_control(&self, log: &mut Log, from: Node, offset: u64, record: &[u8]) {
        let record = ControlRecord::decode(record).expect("only whole records are appended");
        let last_time = log.control.last_cut().map_or(0, |cut| cut.stamp.time);
        let was_staffed = log.staffed_view().is_some();
        let counts = log.control.accept(offset, &record);
        let verdict = if counts { "counts" } else { "is ignored" };
        match &record {
            ControlRecord::View(view) => {
                let names = Vec::from_iter(view.members.iter().map(|member| &member.name));
                self.trace(format_args!("{from:?}: view {} {verdict}: {names:?}", view.number));
                self.count(if counts { "views" } else { "views ignored" });
                if let Some(newest) = log.control.view().filter(|_| counts) {
                    if log.control.is_handed_over() {
                        self.count("views with first owners");
                    }
                    let hosts = newest.members.iter().map(|member| member.machine().into());
                    let mut clocks = self.clocks.borrow_mut();
                    clocks.hosts.insert(view.number, hosts.collect());
                    let before = if was_staffed { clocks.machines } else { 0 };
                    clocks.machines = before.max(view.machines().into());
                }
                if counts && view.members.iter().any(|member| member.version != view.version()) {
                    self.fail(format!("view {} has workers of two versions", view.number));
                }
                if counts && matches!(from, Node::Worker(_)) {
                    self.count("prepared moves");
                }
            }
            ControlRecord::Handover(handover) => {
                self.trace(format_args!("{from:?}: {handover:?} {verdict}"));
                if let Some(view) = log.control.view().filter(|_| counts) {
                    self.count("handovers");
                    if !log.control.has_saved_home() {
                        self.count("handovers before the home view's first checkpoint");
                    }
                    let hosts = view.members.iter().map(|member| member.machine().into());
                    self.clocks.borrow_mut().hosts.insert(view.number, hosts.collect());
                    if let Some(intent) = log.control.intent() {
                        let is_upgrade = intent.view.version() != view.version();
                        self.count(if is_upgrade {
                            "handovers in an upgrade"
                        } else {
                            "handovers in a move"
                        });
                    }
                }
            }
            ControlRecord::CrashReport(crash_report) => {
                self.trace(format_args!("{from:?}: {crash_report:?} {verdict}"));
                self.count(if crash_report.is_isolated_retry {
                    "crash reports in isolated retries"
                } else {
                    "crash reports"
                });
            }
            ControlRecord::ScreenedBatch(screened) => {
                self.trace(format_args!("{from:?}: {screened:?} {verdict}"));
                self.count("attempts");
            }
            ControlRecord::Intent(_)
            | ControlRecord::Drain(_)
            | ControlRecord::Upgrade(_)
            | ControlRecord::TopicChange(_)
            | ControlRecord::SlowCall(_)
            | ControlRecord::Hang(_)
            | ControlRecord::Cancellation(_)
            | ControlRecord::UpgradeRefusal(_) => {}
            ControlRecord::TimeConfirmation(confirmation) => {
                self.trace(format_args!("{from:?}: {confirmation:?}"));
                self.count("confirmations of the time");
            }
            ControlRecord::Lease(lease) => self.trace(format_args!("{from:?}: {lease:?}")),
            ControlRecord::Cut(cut) => {
                let (view, epoch, ends) = (cut.view, cut.epoch, &cut.ends);
                let is_first = log.control.home().is_some_and(|it| it.number == view);
                if counts && is_first && cut.checkpoint.is_some() && log.control.is_handed_over() {
                    self.count("checkpoints with first owners");
                }
                let checkpoint = cut.checkpoint.as_ref().map(|checkpoint| checkpoint.epoch);
                self.trace(format_args!(
                    "{from:?}: cut {view}/{epoch} {verdict}: ends {ends:?}, announces {checkpoint:?}"
                ));
                self.count(if counts { "cuts" } else { "cuts ignored" });
                if !counts {
                    return;
                }
                for (reader, records) in &cut.inputs {
                    let shard = &(reader % self.config.shards);
                    if shard != reader {
                        self.count("inputs from extra readers");
                    }
                    let offsets = Vec::from_iter(records.iter().filter_map(InputRecord::offset));
                    if offsets.len() < records.len() {
                        self.count("late records in cuts");
                    }
                    if records.iter().any(|record| matches!(record, InputRecord::At(_, Some(_)))) {
                        self.count("parts of records");
                    }
                    let logged = log.stream(Stream::Shard(*shard)).all.len() as u64;
                    if offsets.iter().any(|offset| *offset >= logged) {
                        self.fail(format!("the cut of epoch {epoch} came before its input"));
                    }
                    if offsets.iter().any(|offset| *offset >= ends[usize::from(*shard)]) {
                        self.count("records that ran ahead of older ones");
                    }
                }
                if checkpoint.is_some() {
                    self.count("checkpoints");
                }
                if checkpoint.and_then(|it| log.cuts.get(&it)).is_some_and(|it| it.0 < view) {
                    self.count("checkpoints that outlasted a handover");
                }
                if log.stamps.values().next_back().is_some_and(|last| last.time > cut.stamp.time) {
                    self.fail(format!("time ran backwards in epoch {epoch}"));
                }
                if cut.time.standstill.is_some() && cut.stamp.time != last_time {
                    self.fail(format!(
                        "the time moved in epoch {epoch}, although it was not known"
                    ));
                }
                log.stamps.insert(epoch, cut.stamp);
                log.cuts.insert(epoch, (view, self.scheduler.now()));
                self.check_time(log, cut);
                self.check_version(&log.control, cut);
                self.check_drops(&log.control, &mut log.deleted);
                self.note_event_progress(&log.control, cut);
            }
        }
    }
}
