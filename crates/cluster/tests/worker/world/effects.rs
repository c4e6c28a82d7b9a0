//! Performs a worker's effects, and records them in the transcript.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_assembly::{Assembly, Part, Receipt};
use epochwright_cluster::worker::{Effect, Event, Loss, Observation, Snapshot};
use epochwright_cluster::{
    Checkpoint, ControlRecord, InputRecord, Intent, Loan, ScreenedBatch, Transfer,
};
use epochwright_engine::{Answer, Partition, PartitionId, Reply, WorkerIndex};

use super::World;

impl World {
    fn trim_logs(&mut self, control: u64, shards: Vec<u64>) {
        self.control.first = self.control.first.max(control);
        for (shard, first) in self.shards.iter_mut().zip(shards) {
            shard.first = shard.first.max(first);
        }
    }

    pub(super) fn carry_out(&mut self, name: &str, effect: Effect) {
        let kind = match effect {
            Effect::Append { .. } | Effect::AppendPart { .. } => "appends",
            Effect::AppendPiece { append, .. } => ["shard-0", "shard-1"][usize::from(append.shard)],
            Effect::SendMessage(_) => "messages",
            Effect::Save(_) => "saves",
            Effect::Load { .. } => "loads",
            Effect::Lend { .. } => "loans",
            Effect::ClaimStore(_) => "claims",
            Effect::InspectStore(_) => "listings",
            Effect::Audit { .. } => "audits",
            Effect::Publish { .. } => "events",
            _ => "",
        };
        if self.held.contains(kind) || self.held.contains(&format!("{name}-{kind}")) {
            return self.delayed.push((name.into(), effect));
        }
        match effect {
            Effect::OpenControl => {
                let bounds = self.control.first..self.control.records.len() as u64;
                self.node(name).control = Some(bounds.start);
                self.tell(name, Event::ControlOpened { bounds });
            }
            Effect::ReadControl { from, slowly } => {
                self.node(name).control = Some(from);
                self.say(name, if slowly { "reads slowly" } else { "reads quickly" });
            }
            Effect::Append { record, .. } => self.append(record),
            Effect::AppendPart { part, round } => {
                let (cut, receipt) = (part.cut, Some(self.add_part(part)));
                self.tell(name, Event::PartAnswered { cut, round, receipt });
            }
            Effect::ReadAttachments { view, offsets } => {
                assert!(offsets.start >= self.control.first, "it was trimmed");
                self.say(name, format!("reads the attachments of {offsets:?}"));
                for offset in offsets {
                    let bytes = self.attachments.get(&offset).cloned().unwrap_or_default();
                    self.tell(name, Event::AttachmentRead { view, offset, bytes });
                }
            }
            Effect::ReadShard { view, shard, from } => {
                self.node(name).readers.insert(shard, (view, from));
            }
            Effect::Publish { view, topic, chunks } => {
                for event in chunks.iter().flat_map(|it| it.records()) {
                    self.say(name, format!("publishes {}", String::from_utf8_lossy(event.json)));
                }
                let ends = vec![self.control.records.len() as u64];
                self.tell(name, Event::Published { view, topic, ends, repeats: Vec::new() });
            }
            Effect::AppendPiece { append, record } => {
                self.say(name, format!("appends output to shard {}", append.shard));
                let records = &mut self.shards[usize::from(append.shard)].records;
                let offset = Some(records.len() as u64);
                records.push(record);
                self.tell(name, Event::PieceAppended { append, offset });
            }
            Effect::ReadPieces { view, shard, offsets } => {
                assert!(offsets.start >= self.shards[usize::from(shard)].first, "it was trimmed");
                for offset in offsets {
                    let bytes = self.shards[usize::from(shard)].records[offset as usize].clone();
                    self.tell(name, Event::PieceRead { view, shard, offset, bytes });
                }
            }
            Effect::LeaveView => self.node(name).readers.clear(),
            Effect::CloseSnapshots | Effect::ReadSnapshots { .. } => {}
            Effect::Link(peers) => self.node(name).peers = peers.into_iter().collect(),
            Effect::Send(mut frame) => {
                frame
                    .message_batches
                    .iter_mut()
                    .for_each(|message_batch| self.garble(&mut message_batch.bytes));
                self.send(name, frame.to, Event::Frame(frame));
            }
            Effect::SendMessage(message) => {
                self.send(name, message.to, Event::PeerMessage(message))
            }
            // The transcripts show replies as a gateway does that cannot read the log.
            Effect::Reply(replies) => {
                self.waits.extend(replies.taken.iter().map(|it| it.waited));
                for (_, frame) in replies.frames {
                    self.node(name).replies.hold(replies.attempt, frame);
                }
            }
            Effect::Confirm { attempt, .. } => {
                let frames = self.node(name).replies.confirm(attempt);
                frames.iter().for_each(|frame| self.reply(name, frame));
            }
            Effect::OpenSnapshots { view, from, .. } => {
                let from = from.map_or((0, 0), |from| (from.view.number, from.epoch));
                self.node(name).saving = (view.number, from);
            }
            Effect::ClaimStore(_) if self.is_store_taken => {
                self.tell(name, Event::Claimed(Err("it is another cluster's".into())));
            }
            Effect::ClaimStore(secret) => self.tell(name, Event::Claimed(Ok(secret))),
            Effect::InspectStore(_) => {
                let newest = self.store.keys().map(|&(_, epoch, _)| epoch).max();
                self.tell(name, Event::Inspected(Ok(newest.unwrap_or(0))));
            }
            Effect::Audit { view, checkpoint } => {
                let checkpoint = checkpoint.epoch;
                let is_stored = self.store.keys().any(|&(_, epoch, _)| epoch == checkpoint);
                let loss = (!is_stored).then(|| {
                    self.say(name, format!("misses objects of checkpoint {checkpoint}"));
                    Loss { detail: "it is gone".into(), stops_recovery: true, stacks: vec![] }
                });
                self.tell(name, Event::Audited { view, checkpoint, loss });
            }
            Effect::Save(snapshot) => self.save(name, snapshot),
            Effect::SaveAhead(_) => panic!("no scenario redoes that much"),
            Effect::Load { ticket, checkpoint, partitions, schema, rate } => {
                let what = if rate.is_some() { "standbys of " } else { "" };
                let check = if schema.is_some() { ", with a check" } else { "" };
                let epoch = checkpoint.epoch;
                self.say(
                    name,
                    format!("loads {what}{partitions:?} from checkpoint {epoch}{check}"),
                );
                let event = match self.restore(&checkpoint, &partitions) {
                    Some(partitions) => Event::Loaded { ticket, partitions },
                    None => Event::LoadFailed {
                        ticket,
                        detail: "an object is missing".into(),
                        is_lost: true,
                    },
                };
                self.tell(name, event);
            }
            Effect::Copy(Transfer { number, .. }) if self.has_no_copies => {
                self.tell(name, Event::TransferEnded { number, has_failed: false });
            }
            Effect::Copy(transfer) => self.ask_for_copies(name, transfer),
            Effect::Lend { number, loan } => self.lend(name, number, loan),
            Effect::Check { .. } => {
                self.say(name, "checks what a checkpoint has changed");
                self.tell(name, Event::Checked);
            }
            Effect::Feed(output) => {
                let now = Duration::from_millis(self.millis);
                self.node(name).feed.push(output, now);
            }
            Effect::Subscribe(owner, subscription) => {
                self.node(name).subscriptions.insert(owner, subscription);
            }
            Effect::Unsubscribe(owner) => {
                self.node(name).subscriptions.retain(|it, _| it.incarnation != owner);
            }
            Effect::Exit => {
                self.say(name, "exits");
                self.kill(name);
            }
            Effect::Trim(trim_point) => {
                let (epoch, control, shards) =
                    (trim_point.checkpoint.epoch, trim_point.control, trim_point.shards);
                self.say(
                    name,
                    format!(
                        "trims all before checkpoint {epoch}, control {control}, shards {shards:?}"
                    ),
                );
                self.store.retain(|&(_, stored, _), _| stored >= epoch);
                self.trim_logs(control, shards);
            }
            Effect::TrimLogs { control, shards } => {
                self.say(
                    name,
                    format!("trims only the logs, to control {control}, shards {shards:?}"),
                );
                self.trim_logs(control, shards);
            }
            // A spoke's hub sends its replies, so those do not show when it has read a cut.
            Effect::Observe(Observation::Confirmed { .. }) if name == "a2" => {
                self.say(name, "confirms an epoch");
            }
            Effect::Observe(Observation::AuditFailed { checkpoint, .. }) => {
                self.say(name, format!("reports the loss of checkpoint {checkpoint}"));
            }
            Effect::Observe(Observation::Recovered(times)) => {
                let (view, epochs) = (times.view, times.replayed_epochs);
                let redone = match times.redone_epochs {
                    0 => String::new(),
                    epochs => format!("redone {epochs} and "),
                };
                if times.redo_refused {
                    self.say(name, "has refused damaged writes".to_owned());
                }
                let promoted = match times.promoted_partitions {
                    0 => String::new(),
                    partitions => format!("promoted {partitions} and "),
                };
                self.say(
                    name,
                    format!("runs in view {view}, having {promoted}{redone}replayed {epochs}"),
                );
            }
            Effect::LookUpReplies(mut answers) => {
                let (view, (saved_in, epoch)) = self.node(name).saving;
                for lookup in &mut answers {
                    let key = [&[epochwright_engine::kind::REPLY], &lookup.id[..]].concat();
                    lookup.reply =
                        self.store[&(saved_in, epoch, lookup.partition)].get(&key).cloned();
                }
                self.tell(name, Event::RepliesLookedUp { view, answers });
            }
            Effect::PauseShard { .. }
            | Effect::CancelLoads
            | Effect::CancelCopies
            | Effect::Fetch { .. }
            | Effect::Discard(_)
            | Effect::Observe(_) => {}
        }
    }

    fn ask_for_copies(&mut self, name: &str, transfer: Transfer) {
        let (source, request) = (transfer.source.name.clone(), transfer.request.clone());
        self.say(name, format!("asks {source} for copies of {:?}", request.partitions));
        let is_there = self.nodes.get(&source).is_some_and(|it| !it.frozen)
            && self.members[&source] == transfer.source
            && !self.broken.contains(&(source.clone(), name.into()));
        if !is_there {
            let number = transfer.number;
            return self.tell(name, Event::TransferEnded { number, has_failed: true });
        }
        let asked = Rc::new((name.to_owned(), transfer, request.partitions.len().into()));
        for partition in request.partitions {
            let number = self.transfers.len() as u64;
            self.transfers.push(Rc::clone(&asked));
            self.tell(&source, Event::CopyWanted { number, partition, least: request.least });
        }
    }

    fn lend(&mut self, name: &str, number: u64, loan: Option<Loan>) {
        let (to, transfer, missing) = &*Rc::clone(&self.transfers[number as usize]);
        match loan.map(Loan::into_image).inspect(|_| self.tell(name, Event::LoanEnded)) {
            Some(Some(image)) => {
                self.tell(to, Event::Copied(transfer.receive(&image.into_message()).unwrap()));
            }
            Some(None) => self.say(name, "has recalled a loan"),
            None => self.say(name, "declines"),
        }
        if missing.replace(missing.get() - 1) == 1 {
            self.tell(to, Event::TransferEnded { number: transfer.number, has_failed: false });
        }
    }

    fn send(&mut self, name: &str, to: WorkerIndex, event: Event) {
        let to = self.node(name).peers[&to].name.clone();
        if !self.broken.contains(&(name.into(), to.clone())) {
            self.tell(&to, event);
        }
    }

    /// Makes the cuts so far look like those of a release that recorded types only with a checkpoint.
    pub(crate) fn forget_types(&mut self) {
        self.decided = Default::default();
        for (offset, bytes) in (0..).zip(&mut self.control.records) {
            if let ControlRecord::Cut(mut cut) = ControlRecord::decode(bytes).unwrap() {
                (cut.schema, cut.previous) = (None, self.decided.last_hash());
                *bytes = ControlRecord::Cut(cut).encode().into();
            }
            assert!(self.decided.accept(offset, &ControlRecord::decode(bytes).unwrap()));
        }
    }

    pub(super) fn add_part(&mut self, part: Part) -> Receipt {
        let (view, max_bytes) = (part.cut.view, self.max_cut_bytes.unwrap_or(usize::MAX));
        let leader = self.leader.get_or_insert_with(|| Assembly::new(max_bytes));
        let receipt = leader.put(part);
        for whole in Vec::from_iter(std::iter::from_fn(|| leader.next_whole(view))) {
            let offset = self.control.records.len() as u64;
            self.attachments.insert(offset, whole.attachment.concat().into());
            std::iter::once(whole.record).chain(whole.behind).for_each(|it| self.append(it));
        }
        receipt
    }

    pub(super) fn append(&mut self, bytes: Bytes) {
        let (offset, record) = (self.control.records.len(), ControlRecord::decode(&bytes).unwrap());
        self.control.records.push(bytes);
        let counts = self.decided.accept(offset as u64, &record);
        let line = match record {
            ControlRecord::Lease(_) => "lease".into(),
            ControlRecord::Upgrade(_)
            | ControlRecord::TopicChange(_)
            | ControlRecord::UpgradeRefusal(_) => {
                unreachable!("no worker appends it")
            }
            ControlRecord::SlowCall(_) => "slow call".into(),
            ControlRecord::Hang(_) => "hang".into(),
            ControlRecord::Cancellation(_) => "cancellation".into(),
            ControlRecord::TimeConfirmation(_) => "confirmation of the time".into(),
            ControlRecord::Drain(_) => "drain".into(),
            ControlRecord::Handover(handover) => format!("{handover:?}"),
            ControlRecord::View(view) => {
                let owners = view.placement.owners.iter();
                let owners = Vec::from_iter(owners.map(|&i| &*view.members[usize::from(i)].name));
                format!("view {}, owners {}", view.number, owners.join(" "))
            }
            ControlRecord::CrashReport(crash_report) => format!("{crash_report:?}"),
            ControlRecord::ScreenedBatch(ScreenedBatch { worker, requests, .. }) => {
                format!("worker {worker} screens {} requests", requests.len())
            }
            ControlRecord::Intent(Intent { view, ready }) => {
                format!("intent for view {}{}", view.number, if ready { ", ready" } else { "" })
            }
            ControlRecord::Cut(cut) => {
                let ends = |shard: u16| cut.ends[usize::from(shard) % cut.ends.len()];
                let is_plain = cut.inputs.iter().all(|(shard, records)| {
                    let last = (0..ends(*shard)).rev().take(records.len()).map(Some);
                    records.iter().rev().map(InputRecord::offset).eq(last)
                });
                let name =
                    |it: &InputRecord| it.offset().map_or("inline".into(), |at| at.to_string());
                let inputs = cut.inputs.iter().map(|(shard, records)| {
                    format!("({shard}, [{}])", Vec::from_iter(records.iter().map(name)).join(", "))
                });
                let inputs =
                    (!is_plain).then(|| format!(", takes [{}]", Vec::from_iter(inputs).join(", ")));
                let news = cut.checkpoint.map(|c| format!(", announces checkpoint {}", c.epoch));
                let news = inputs.into_iter().chain(news).reduce(|one, other| one + &other);
                format!(
                    "cut {} of view {}, ends {:?}{}{}",
                    cut.epoch,
                    cut.view,
                    cut.ends,
                    news.unwrap_or_default(),
                    if cut.quiesced {
                        ", quiesced"
                    } else if cut.draining {
                        ", draining"
                    } else {
                        ""
                    }
                )
            }
        };
        self.say(&format!("log {offset}"), line + if counts { "" } else { " (does not count)" });
    }

    fn garble(&mut self, message_batch: &mut bytes::Bytes) {
        let Some((old, new)) = &self.garbling else { return };
        if let Some(at) = message_batch.windows(old.len()).position(|bytes| bytes == old.as_bytes())
        {
            *message_batch =
                [&message_batch[..at], new.as_bytes(), &message_batch[at + old.len()..]]
                    .concat()
                    .into();
            self.garbling = None;
        }
    }

    fn reply(&mut self, name: &str, replies: &[u8]) {
        for reply in Reply::read_all(replies) {
            let Reply { ticket, answer } = reply.unwrap();
            let id = &self.ids[ticket as usize];
            let text = match answer {
                Answer::Committed { position, result } => {
                    let result = String::from_utf8_lossy(result);
                    format!("answers {id} = {result}, from epoch {}", position.epoch)
                }
                Answer::SendAgain | Answer::Quarantined | Answer::Shed => {
                    format!("refuses {id}: {answer:?}")
                }
                _ => panic!("{answer:?}"),
            };
            self.say(name, text);
        }
    }

    fn save(&mut self, name: &str, snapshot: Snapshot) {
        let ((view, base), epoch) = (self.node(name).saving, snapshot.epoch());
        for (id, changes) in snapshot.into_changes() {
            let mut image = self.store.get(&(base.0, base.1, id)).cloned().unwrap_or_default();
            for (key, value) in changes.to_vec() {
                match value {
                    Some(value) => image.insert(key, value),
                    None => image.remove(&*key),
                };
            }
            self.store.insert((view, epoch, id), image);
        }
        self.node(name).saving = (view, (view, epoch));
        self.say(name, format!("saves {epoch}"));
        self.tell(name, Event::Saved { view, epoch });
    }

    pub(crate) fn report_room(&mut self, name: &str, is_short: bool) {
        self.tell(name, Event::StoreShort(is_short));
    }

    pub(crate) fn report_compaction(&mut self, name: &str, is_behind: bool) {
        let (view, _) = self.node(name).saving;
        self.tell(name, Event::CompactionBehind { view, is_behind });
    }

    fn restore(&self, from: &Checkpoint, ids: &[PartitionId]) -> Option<Vec<Partition>> {
        let partitions = ids.iter().map(|&id| {
            let mut partition = Partition::empty(id, from.view.secret);
            for (key, value) in self.store.get(&(from.view.number, from.epoch, id))? {
                partition.restore(key, value).unwrap();
            }
            Some(partition)
        });
        partitions.collect()
    }
}
