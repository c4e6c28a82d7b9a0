//! The loop that feeds the state machine and carries out its effects, as the real one does.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_assembly::piece;
use epochwright_cluster::worker::{Effect, Event, Identity, Observation, PeerFrame, Worker};
use epochwright_cluster::{Activity, EngineState, ProgressCounter, ViewNumber};
use epochwright_engine::Engine;
use epochwright_engine::testing::{RandomHelpers, SeededRng};
use futures::StreamExt;
use futures::channel::mpsc;

use super::links::Links;
use super::monitor::{ErraticMonitor, tick_limit_micros};
use super::snapshots::{Save, StoreTasks};
use super::{Host, copies, feeds, machine_of};
use crate::fickle::Fickle;
use crate::log::{Stream, Trimmed};
use crate::network::NetworkFault;
use crate::poison::{self, Kind};
use crate::scheduler::Scope;
use crate::upgrade::refuse;
use crate::world::World;

pub(super) struct Driver {
    host: Host,
    worker: Worker,
    application: Arc<Fickle>,
    links: Links,
    store_tasks: StoreTasks,
    control_reader: Rc<Scope>,
    shard_readers: Rc<Scope>,
    paused_shards: BTreeMap<u16, Rc<Cell<bool>>>,
    subscriptions: BTreeMap<u64, Rc<Scope>>,
    transfer: Rc<Scope>,
    /// The last view in which this worker read outputs from the log.
    read_pieces_in: ViewNumber,
    helpers: Option<RandomHelpers>,
}

impl Driver {
    pub(super) fn new(host: Host) -> Self {
        let Host { world, process } = &host;
        let identity = Identity {
            member: process.member.clone(),
            application_version: world.releases.on_machine(machine_of(&process.member)),
            shards: world.config.shards,
            is_log_replicated: true,
            seed: world.rng.borrow_mut().roll(),
        };
        let mut monitor = ErraticMonitor::new(
            SeededRng(identity.seed),
            world.bad_calls.clone(),
            Arc::clone(&process.observed),
        );
        let application = Fickle::new(world);
        let extended = crate::actions::extend(world, application.clone());
        let helpers =
            world.config.has_helpers.then(|| RandomHelpers::new(extended.clone(), identity.seed));
        monitor.helpers.clone_from(&helpers);
        let engine = Engine::new(extended, Box::new(monitor));
        let progress = process.liveness.borrow().progress();
        let mut settings = world.config.settings.clone();
        if world.config.is_cramped {
            settings.unsaved_bytes = [50, 500, usize::MAX, usize::MAX][world.below(4)];
        }
        if world.config.has_full_workers && world.one_in(3) {
            settings.state_bytes = 0;
        }
        let mut worker = Worker::new(identity, settings, engine, progress);
        process.disk.iter().for_each(|(disk, _)| worker.use_disk(Arc::clone(disk)));
        Self {
            worker,
            application,
            helpers,
            links: Links::default(),
            store_tasks: StoreTasks::new(&host),
            control_reader: Scope::inside(&process.scope),
            shard_readers: Scope::inside(&process.scope),
            paused_shards: BTreeMap::new(),
            subscriptions: BTreeMap::new(),
            transfer: Scope::inside(&process.scope),
            read_pieces_in: 0,
            host,
        }
    }

    pub(super) async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        let Host { world, process } = self.host.clone();
        let (scheduler, mut poisoned) = (&world.scheduler, Vec::new());
        loop {
            process.observed.lock().tick_limit_micros = tick_limit_micros(&world);
            let times = Arc::clone(&process.coordinator_times.borrow());
            self.worker.handle(self.host.now(), Event::CoordinatorTimes(times));
            let was_running = self.worker.condition().activity == Activity::Running;
            let advance = || self.worker.advance(self.host.now());
            let Some(advanced) = world.unless_disk_is_lost(&process, advance) else { return };
            let wake = match advanced {
                Ok(wake) => wake,
                Err(halt) if halt.is_refusal() => {
                    return refuse(&world, &process, self.worker.condition().view, &halt);
                }
                Err(halt) => return world.fail(format!("{:?} halted: {halt}", process.node)),
            };
            let outcomes = std::mem::take(&mut process.observed.lock().outcomes);
            let view = self.worker.condition().view;
            world.outcomes.borrow_mut().extend(outcomes.into_iter().map(|it| (view, it)));
            let timers = std::mem::take(&mut process.observed.lock().timers);
            world.timers.borrow_mut().runs.extend(timers.into_iter().map(|it| (view, it)));
            let crash_kind = process.observed.lock().crash_kind;
            if let Some((running, crash_kind)) = crash_kind {
                return world.restart_after_crash(&process, running, crash_kind);
            }
            let ran = std::mem::take(&mut process.observed.lock().requests);
            if was_running && view == world.log.borrow().control.view_number() {
                let checked = ran.iter().try_for_each(|it| world.checker.borrow().ran(*it));
                checked.unwrap_or_else(|broken| world.fail(broken));
            }
            if world.poison.kind.get() == Kind::AfterRunning
                && ran.contains(&self.worker.engine().request_hash(poison::ID))
            {
                return world.poison_worker(&process);
            }
            while let Some(mut effect) = self.worker.next_effect() {
                match &mut effect {
                    Effect::Reply(it) if it.frames.iter().any(|(_, it)| world.poison.is_in(it)) => {
                        it.frames.clear();
                        poisoned.push(it.attempt);
                    }
                    Effect::Confirm { attempt, .. } if poisoned.contains(attempt) => {
                        return world.poison_worker(&process);
                    }
                    _ => {}
                }
                self.carry_out(effect);
            }
            process.condition.set(self.worker.condition());
            process.time.set(self.worker.carried_time());
            process.awaits_record.set(self.worker.awaits_record());

            let mut event = match wake.map(|wake| wake.saturating_sub(scheduler.now())) {
                None => events.next().await,
                Some(Duration::ZERO) => None,
                Some(wait) => scheduler.timeout(wait, events.next()).await.flatten(),
            };
            // Work takes time, in which several events can arrive.
            let work = Duration::from_micros(1 + world.below(100) as u64);
            scheduler.sleep(work * process.slowdown.get()).await;
            while process.engine.get() != EngineState::Responsive {
                world.sleep_random(5..20).await;
            }
            self.worker.worked(work * world.config.work_factor);
            process.observed.lock().last = None;
            while let Some(event) = event.take().or_else(|| events.try_recv().ok()) {
                let handle = || self.worker.handle(self.host.now(), event);
                let Some(()) = world.unless_disk_is_lost(&process, handle) else { return };
            }
        }
    }

    fn standbys_progress(&self) -> ProgressCounter {
        let progress = self.host.process.liveness.borrow().progress();
        let is_spare = self.worker.condition().activity == Activity::Spare;
        if is_spare { progress } else { progress.of_standbys() }
    }

    fn carry_out(&mut self, effect: Effect) {
        let host = &self.host;
        let (world, node) = (&host.world, host.process.node);
        let check = || world.check_of(host.process.member.version);
        host.process.traffic.borrow_mut().note(&effect);
        match effect {
            Effect::OpenControl => {
                self.control_reader.renew();
                host.spawn(&self.control_reader, read_control);
            }
            Effect::ReadControl { from, slowly } => {
                self.control_reader.renew();
                host.spawn(&self.control_reader, |host| follow_control(host, from, slowly));
            }
            Effect::Append { record, .. } => drop(world.append(node, Stream::Control, record)),
            Effect::AppendPart { part, round } => {
                let (cut, answer) = (part.cut, world.append_part(node, part));
                host.spawn(&host.process.scope, async move |host| {
                    host.tell(Event::PartAnswered { cut, round, receipt: answer.await });
                });
            }
            Effect::ReadShard { view, shard, from } => {
                let paused = Rc::new(Cell::new(false));
                self.paused_shards.insert(shard, Rc::clone(&paused));
                host.spawn(&self.shard_readers, |host| read_shard(host, view, shard, from, paused));
            }
            Effect::AppendPiece { append, record } => {
                assert!(record.len() <= world.config.settings.shard_record_bytes, "a long piece");
                let appending = world.append(node, Stream::Shard(append.shard), record);
                host.spawn(&host.process.scope, async move |host| {
                    host.tell(Event::PieceAppended { append, offset: appending.await });
                });
            }
            Effect::Publish { view, topic, chunks } => {
                host.spawn(&self.shard_readers, async move |host| {
                    let ends = host.world.publish((node, view), &topic, &chunks).await;
                    host.tell(Event::Published { view, topic, ends, repeats: Vec::new() });
                });
            }
            Effect::ReadPieces { view, shard, offsets } => {
                self.read_pieces_in = self.read_pieces_in.max(view);
                if view == 0 {
                    world.count("reads for holes in standbys");
                }
                host.spawn(&self.shard_readers, |host| read_pieces(host, view, shard, offsets));
            }
            Effect::ReadAttachments { view, offsets } => {
                self.read_pieces_in = self.read_pieces_in.max(view);
                if view == 0 {
                    world.count("reads for holes in standbys");
                }
                host.spawn(&self.shard_readers, |host| read_attachments(host, view, offsets));
            }
            Effect::PauseShard { shard, paused } => self.paused_shards[&shard].set(paused),
            Effect::Link(peers) => self.links.keep(host, peers),
            Effect::Send(mut frame) => {
                damage_kept_writes(world, &mut frame);
                self.links.send(host, &frame);
            }
            Effect::SendMessage(message) => self.links.tell(host, &message),
            Effect::Reply(replies) => {
                for (gateway, bytes) in replies.frames {
                    host.process.traffic.borrow_mut().reply_frames += 1;
                    world.reply(node, gateway, replies.attempt, bytes);
                }
            }
            Effect::Confirm { attempt, gateways } => world.confirm(node, &gateways, attempt),
            Effect::OpenSnapshots { view, me, from } => self.store_tasks.open(host, view, me, from),
            Effect::Save(snapshot) => self.store_tasks.save(Save::Checkpoint(snapshot)),
            Effect::SaveAhead(changes) => self.store_tasks.save(Save::Ahead(changes)),
            Effect::LookUpReplies(lookups) => self.store_tasks.look_up_replies(lookups),
            Effect::Load { ticket, checkpoint, partitions, schema, rate: None } => {
                self.store_tasks.load(host, ticket, checkpoint, partitions, schema.map(|_| check()))
            }
            Effect::Load { ticket, checkpoint: from, partitions, schema, rate: Some(_) } => {
                let (check, progress) = (schema.map(|_| check()), self.standbys_progress());
                self.store_tasks
                    .load_in_background(host, ticket, from, partitions, check, progress);
            }
            Effect::Copy(transfer) => {
                let progress = self.standbys_progress();
                host.spawn(&self.transfer, |host| copies::transfer(host, transfer, progress));
            }
            Effect::CancelCopies => self.transfer.renew(),
            Effect::Lend { number, loan } => {
                host.spawn(&host.process.scope, |host| copies::lend(host, number, loan));
            }
            Effect::CancelLoads => {
                host.process.is_in_first_load.set(false);
                self.store_tasks.cancel_loads();
            }
            Effect::Check { changes, .. } => self.store_tasks.check(host, changes, check()),
            Effect::Feed(output) => {
                host.process.feed.borrow_mut().push(output, world.scheduler.now());
                host.process.subscribers.take().into_iter().for_each(|it| _ = it.send(()));
            }
            Effect::Subscribe(owner, subscription) => {
                let scope = Scope::inside(&host.process.scope);
                self.subscriptions
                    .insert(owner.incarnation, Rc::clone(&scope))
                    .inspect(|it| it.end());
                host.spawn(&scope, |host| feeds::follow(host, owner, subscription));
            }
            Effect::Unsubscribe(owner) => {
                self.subscriptions.remove(&owner).expect("it has one").end()
            }
            Effect::Exit => world.kill_worker(machine_of(&host.process.member), true),
            Effect::Fetch { wanted, with_neighbours } => {
                self.store_tasks.fetch(wanted, with_neighbours)
            }
            Effect::Observe(Observation::Dropped { .. }) => world.count("drops of large values"),
            Effect::Observe(Observation::ValueUnreadable { view, detail }) => {
                if world.log.borrow().control.view_number() == view {
                    world.fail(format!("{node:?} cannot read a value: {detail}"));
                }
            }
            Effect::LeaveView => self.shard_readers.renew(),
            Effect::CloseSnapshots => self.store_tasks.close(),
            Effect::ReadSnapshots { view, newest, partitions } => {
                self.store_tasks.read(host, view, newest, partitions)
            }
            Effect::TrimLogs { control, shards } => host.trim_logs(control, shards),
            Effect::Trim(trim_point) => self.store_tasks.trim(host, trim_point),
            Effect::InspectStore(secret) => self.store_tasks.inspect(host, secret),
            Effect::Audit { view, checkpoint } => self.store_tasks.audit(host, view, checkpoint),
            Effect::ClaimStore(secret) => self.store_tasks.claim(host, secret),
            Effect::Discard(_) => {}
            Effect::Observe(Observation::View(view)) => {
                host.process.liveness.borrow_mut().set_owners(&view);
                self.application.enter(view.number)
            }
            Effect::Observe(Observation::AuditFailed { checkpoint, detail })
                if detail != super::snapshots::FALSE_ALARM =>
            {
                world.fail(format!("checkpoint {checkpoint} fails its audit: {detail}"));
            }
            Effect::Observe(Observation::Home(view)) => {
                host.process.liveness.borrow_mut().set_view(world.scheduler.now(), &view);
            }
            Effect::Observe(Observation::Began { epoch, at, takes_calls }) => {
                let view = self.worker.condition().view;
                world.note_beginning(view, epoch, takes_calls.then_some(at));
            }
            Effect::Observe(Observation::MemoryUse { standbys, .. }) => {
                host.process.standbys.set(standbys)
            }
            Effect::Observe(Observation::Load(load)) => {
                host.process.liveness.borrow_mut().set_load(load);
            }
            Effect::Observe(Observation::Recovered(times)) => {
                world.trace(format_args!("{node:?}: {times:?}"));
                host.process.last_recovery.set(times);
                if times.promoted_partitions > 0 {
                    world.count(match (times.loaded_partitions, times.redone_epochs) {
                        (0, 0) => "swaps",
                        (0, _) => "swaps with a redo",
                        _ => "swaps beside a load",
                    });
                }
                if times.redone_epochs > 0 {
                    world.count("recoveries with a redo");
                    if self.read_pieces_in == times.view {
                        world.count("redos from the log");
                    }
                }
                if times.redo_refused {
                    world.count("redos refused");
                    if !world.damaged_views.borrow().contains(&times.view) {
                        world.fail(format!("view {} refused undamaged writes", times.view));
                    }
                }
                if times.replayed_epochs > 0 {
                    world.count("recoveries with a replay");
                }
            }
            Effect::Observe(Observation::Epoch { stats, .. }) => {
                if stats.skipped_opening && stats.runs > 0 {
                    world.count("epochs that ran calls without an opening");
                }
                if self.helpers.as_ref().is_some_and(|it| it.take_late_messages() > 0) {
                    world.count("epochs that left a function in a helper");
                }
                (0..stats.parked).for_each(|_| world.count("parked calls"));
                if stats.serial > 0 {
                    world.count("epochs with a serial lane");
                }
                if stats.forecasts > 0 {
                    world.count("epochs with forecasts");
                }
                if stats.summed > 0 {
                    world.count("epochs with sums from escrow");
                }
                if stats.checks >= 100 {
                    world.count("epochs with 100 checks on one worker");
                }
                if stats.serial >= 100 {
                    world.count("epochs with 100 calls in the serial lane");
                }
            }
            Effect::Observe(_) => {}
        }
    }
}

/// Now and then flips a bit in the last write that a frame hands over for a redo.
fn damage_kept_writes(world: &World, frame: &mut PeerFrame) {
    /// A redo batch without writes is shorter.
    const SHORTEST: usize = 24;
    if (frame.step.epoch, frame.step.step) == (0, 2)
        && let Some(message_batch) =
            frame.message_batches.iter_mut().find(|it| it.bytes.len() >= SHORTEST)
        && world.config.damages_redos
        && world.one_in(6)
    {
        let mut bytes = message_batch.bytes.to_vec();
        *bytes.last_mut().expect("it is long") ^= 1;
        message_batch.bytes = bytes.into();
        world.damaged_views.borrow_mut().insert(frame.step.view);
    }
}

async fn read_control(host: Host) {
    let (world, node) = (&host.world, host.process.node);
    let bounds = world.bounds(node, Stream::Control).await;
    host.tell(Event::ControlOpened { bounds: bounds.clone() });
    follow_control(host, bounds.start, false).await;
}

async fn follow_control(host: Host, mut offset: u64, slowly: bool) {
    let (world, node) = (&host.world, host.process.node);
    while let Ok(records) = world.read(node, Stream::Control, offset).await {
        if slowly {
            world.count("slow reads of the control log");
            // Only a reader that has caught up is kept waiting.
            let is_last = offset + records.len() as u64 == world.end_of(Stream::Control);
            world.sleep_random(0..if is_last { 100 } else { 1 }).await;
        }
        for bytes in records {
            host.tell(Event::Control { offset, bytes });
            offset += 1;
        }
    }
    host.tell(Event::ControlTrimmed);
}

async fn read_pieces(host: Host, view: ViewNumber, shard: u16, mut offsets: Range<u64>) {
    let (world, node) = (&host.world, host.process.node);
    world.count("reads of pieces");
    while !offsets.is_empty() {
        let Ok(records) = world.read(node, Stream::Shard(shard), offsets.start).await else {
            return host.tell(Event::InputLost {
                view,
                shard,
                detail: "an output was trimmed".into(),
            });
        };
        for (bytes, offset) in records.into_iter().zip(&mut offsets) {
            host.tell(Event::PieceRead { view, shard, offset, bytes });
        }
    }
}

async fn read_attachments(host: Host, view: ViewNumber, mut offsets: Range<u64>) {
    let (world, node) = (&host.world, host.process.node);
    world.count("reads of attachments");
    while !offsets.is_empty() {
        let Ok(records) = world.read(node, Stream::Control, offsets.start).await else {
            let detail = "an attachment was trimmed".into();
            return host.tell(Event::AttachmentLost { view, detail });
        };
        for offset in offsets.by_ref().take(records.len()) {
            let bytes = world.log.borrow().attachments.get(&offset).cloned().unwrap_or_default();
            host.tell(Event::AttachmentRead { view, offset, bytes });
        }
    }
}

async fn read_shard(host: Host, view: ViewNumber, shard: u16, from: u64, paused: Rc<Cell<bool>>) {
    let (world, mut offset) = (&host.world, from);
    // A reader that has been replaced still delivers the records that it was waiting for.
    let is_replaced = || Rc::strong_count(&paused) == 1;
    while !is_replaced() {
        while paused.get() {
            world.sleep_random(5..20).await;
        }
        let read = world.read(host.process.node, Stream::Shard(shard), offset).await;
        let stops =
            [NetworkFault::NoInput, NetworkFault::StuckInput].map(|it| it(host.process.node));
        while stops.iter().any(|it| world.network.borrow().troubles.contains(it)) {
            world.sleep_random(5..20).await;
        }
        match read {
            Ok(records) => records.into_iter().for_each(|bytes| {
                let read_at = world.scheduler.now();
                let bytes = if piece::body(&bytes).is_some() { piece::encode(&[]) } else { bytes };
                host.tell(Event::Input { view, shard, offset, bytes, read_at });
                offset += 1;
            }),
            Err(Trimmed) if is_replaced() => {}
            Err(Trimmed) => {
                return host.tell(Event::InputLost { view, shard, detail: "trimmed".into() });
            }
        }
    }
}
