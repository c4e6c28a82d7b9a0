//! A worker's process: it carries out the state machine's effects, as the real one does.

mod links;
mod monitor;
mod pulse;
mod snapshots;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use epochwright_cluster::worker::{Effect, Event, Identity, Now, Observation, Worker};
use epochwright_cluster::{Condition, Liveness, Member, ViewNumber};
use epochwright_engine::testing::Dice;
use epochwright_engine::{Application, Engine};
use futures::StreamExt;
use futures::channel::mpsc;

use self::links::Links;
use self::monitor::Erratic;
use self::snapshots::Errands;
use crate::log::{Stream, Trimmed};
use crate::network::Node;
use crate::scheduler::Scope;
use crate::world::World;

/// What the rest of the world can see of it, and do to it.
pub(crate) struct Process {
    pub(crate) member: Member,
    pub(crate) scope: Rc<Scope>,
    /// Its wall clock at the start of the run, in microseconds.
    pub(crate) clock: Cell<u64>,
    /// It gets one part in this many of a processor.
    pub(crate) slowdown: Cell<u32>,
    /// Whether its machine is still there to refuse connections.
    has_power: Cell<bool>,
    node: Node,
    inbox: mpsc::UnboundedSender<Event>,
    liveness: RefCell<Liveness>,
    condition: Cell<Condition>,
    beat: Cell<u64>,
}

/// What each task of a process works with.
#[derive(Clone)]
struct Host {
    world: Rc<World>,
    process: Rc<Process>,
}

impl Host {
    fn tell(&self, event: Event) {
        if let Event::InputLost { .. } | Event::LoadFailed { .. } | Event::SnapshotsDamaged { .. } =
            event
        {
            self.world.count("reads of what a newer view had retired");
        }
        self.process.inbox.unbounded_send(event).ok();
    }

    fn spawn<F>(&self, scope: &Rc<Scope>, task: impl FnOnce(Self) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        self.world.scheduler.spawn_in(scope, task(self.clone()));
    }

    fn now(&self) -> Now {
        let elapsed = self.world.scheduler.now();
        Now { elapsed, unix_micros: self.process.clock.get() + elapsed.as_micros() as u64 }
    }
}

impl World {
    /// Does nothing if that machine has a live worker.
    pub(crate) fn start_worker(self: &Rc<Self>, index: usize) {
        if self.live_worker(index).is_some() {
            return;
        }
        self.trace(format_args!("Worker({index}): starts"));
        let incarnation = self.dice.borrow_mut().roll();
        let address = format!("host-{}:{index}", index % 3);
        let member = Member { name: index.to_string(), incarnation, address };
        let (inbox, events) = mpsc::unbounded();
        let process = Rc::new(Process {
            liveness: Liveness::new(member.clone()).into(),
            member,
            scope: Rc::default(),
            clock: Cell::new(1 << 50),
            slowdown: Cell::new(1),
            has_power: Cell::new(true),
            node: Node::Worker(index),
            inbox,
            condition: Cell::default(),
            beat: Cell::default(),
        });
        self.workers.borrow_mut().insert(index, Rc::clone(&process));
        let host = Host { world: Rc::clone(self), process };
        host.spawn(&host.process.scope, pulse::beat);
        host.spawn(&host.process.scope, |host| Driver::new(host).run(events));
    }

    /// Without power, nobody is told that its connections have closed.
    pub(crate) fn kill_worker(&self, index: usize, has_power: bool) {
        let Some(process) = self.live_worker(index) else { return };
        self.trace(format_args!("Worker({index}): dies"));
        process.scope.end();
        process.has_power.set(has_power);
        if has_power {
            pulse::hang_up(self, &process);
        }
    }

    pub(crate) fn live_worker(&self, index: usize) -> Option<Rc<Process>> {
        self.workers.borrow().get(&index).filter(|process| !process.scope.has_ended()).cloned()
    }
}

fn machine_of(member: &Member) -> usize {
    member.name.parse().expect("a worker is named after its machine")
}

struct Driver {
    host: Host,
    worker: Worker,
    links: Links,
    errands: Errands,
    control_reader: Rc<Scope>,
    shard_readers: Rc<Scope>,
    paused_shards: BTreeMap<u16, Rc<Cell<bool>>>,
}

impl Driver {
    fn new(host: Host) -> Self {
        let Host { world, process } = &host;
        let identity = Identity {
            member: process.member.clone(),
            application_version: world.application.version().into(),
            shards: world.shape.shards,
            seed: world.dice.borrow_mut().roll(),
        };
        let monitor = Erratic::new(Dice(identity.seed));
        let engine = Engine::new(world.application.clone(), Box::new(monitor));
        Self {
            worker: Worker::new(identity, world.shape.settings.clone(), engine),
            links: Links::default(),
            errands: Errands::new(&host),
            control_reader: Scope::inside(&process.scope),
            shard_readers: Scope::inside(&process.scope),
            paused_shards: BTreeMap::new(),
            host,
        }
    }

    async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        let Host { world, process } = self.host.clone();
        let scheduler = &world.scheduler;
        loop {
            let wake = match self.worker.advance(self.host.now()) {
                Ok(wake) => wake,
                Err(halt) => return world.fail(format!("{:?} halted: {halt}", process.node)),
            };
            while let Some(effect) = self.worker.next_effect() {
                self.carry_out(effect);
            }
            process.condition.set(self.worker.condition());

            let mut event = match wake.map(|wake| wake.saturating_sub(scheduler.now())) {
                None => events.next().await,
                Some(Duration::ZERO) => None,
                Some(wait) => scheduler.timeout(wait, events.next()).await.flatten(),
            };
            // Work takes time, in which several events can arrive.
            let work = Duration::from_micros(1 + world.below(100) as u64);
            scheduler.sleep(work * process.slowdown.get()).await;
            while let Some(event) = event.take().or_else(|| events.try_recv().ok()) {
                self.worker.handle(self.host.now(), event);
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let host = &self.host;
        let (world, node) = (&host.world, host.process.node);
        match effect {
            Effect::OpenControl => {
                self.control_reader.renew();
                host.spawn(&self.control_reader, read_control);
            }
            Effect::Append { view, attempt, record } => {
                let append = world.append(node, Stream::Control, record);
                host.spawn(&host.process.scope, async move |host| {
                    if append.await.is_none() {
                        host.tell(Event::AppendFailed { view, attempt });
                    }
                });
            }
            Effect::ReadShard { view, shard, from } => {
                let paused = Rc::new(Cell::new(false));
                self.paused_shards.insert(shard, Rc::clone(&paused));
                host.spawn(&self.shard_readers, |host| read_shard(host, view, shard, from, paused));
            }
            Effect::PauseShard { shard, paused } => self.paused_shards[&shard].set(paused),
            Effect::Link(peers) => self.links.keep(host, peers),
            Effect::Send(frame) => self.links.send(host, &frame),
            Effect::Reply(replies) => {
                for (gateway, bytes) in replies {
                    world.reply(node, gateway, &bytes);
                }
            }
            Effect::OpenSnapshots { view, me, from } => self.errands.open(host, view, me, from),
            Effect::Save(snapshot) => self.errands.save(snapshot),
            Effect::Load { checkpoint, partitions } => {
                self.errands.load(host, checkpoint, partitions);
            }
            Effect::CancelLoads => self.errands.cancel_loads(),
            Effect::LeaveView => {
                self.shard_readers.renew();
                self.errands.close();
            }
            Effect::Retire(horizon) => self.errands.retire(host, horizon),
            Effect::Discard(_) => {}
            Effect::Observe(Observation::View(view)) => {
                host.process.liveness.borrow_mut().set_view(world.scheduler.now(), &view);
            }
            Effect::Observe(Observation::Recovered(times)) => {
                world.trace(format_args!("{node:?}: {times:?}"));
                if times.replayed_epochs > 0 {
                    world.count("recoveries with a replay");
                }
            }
            Effect::Observe(_) => {}
        }
    }
}

async fn read_control(host: Host) {
    let (world, node) = (&host.world, host.process.node);
    let bounds = world.bounds(node, Stream::Control).await;
    let mut offset = bounds.start;
    host.tell(Event::ControlOpened { bounds });
    while let Ok(records) = world.read(node, Stream::Control, offset).await {
        for bytes in records {
            host.tell(Event::Control { offset, bytes });
            offset += 1;
        }
    }
    host.tell(Event::ControlTrimmed);
}

async fn read_shard(host: Host, view: ViewNumber, shard: u16, from: u64, paused: Rc<Cell<bool>>) {
    let (world, mut offset) = (&host.world, from);
    loop {
        while paused.get() {
            world.linger(5..20).await;
        }
        match world.read(host.process.node, Stream::Shard(shard), offset).await {
            Ok(records) => records.into_iter().for_each(|bytes| {
                host.tell(Event::Input { view, shard, offset, bytes });
                offset += 1;
            }),
            Err(Trimmed) => {
                return host.tell(Event::InputLost { view, shard, detail: "trimmed".into() });
            }
        }
    }
}
