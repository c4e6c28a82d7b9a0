//! A worker's process, and the ways in which it starts and ends.

mod copies;
mod driver;
mod feeds;
mod health;
mod links;
mod monitor;
mod snapshots;

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::time::CarriedTime;
use epochwright_cluster::worker::{Event, Now, Pressure, RecoveryTimes, StandbyCount};
use epochwright_cluster::{
    Condition, ControlRecord, CrashKind, CrashReport, EngineState, Feed, Liveness, Member, Preview,
    ReadBatch, version_hash,
};
use epochwright_engine::testing::MemoryDevice;
use epochwright_engine::{Disk, Running};
use futures::channel::{mpsc, oneshot};
use parking_lot::Mutex;

use self::driver::Driver;
pub(crate) use self::monitor::BadCalls;
use self::monitor::Observed;
use crate::additions::TRUE_CLOCK;
use crate::census::Traffic;
use crate::log::Stream;
use crate::network::Node;
use crate::scheduler::Scope;
use crate::world::World;

/// What the rest of the world can see of it, and do to it.
pub(crate) struct Process {
    pub(crate) member: Member,
    pub(crate) scope: Rc<Scope>,
    /// Its wall clock at the start of the run, in microseconds.
    pub(crate) clock: Cell<u64>,
    pub(crate) time: Cell<CarriedTime>,
    pub(crate) coordinator_times: RefCell<Arc<[CarriedTime]>>,
    /// It gets one part in this many of a CPU.
    pub(crate) slowdown: Cell<u32>,
    /// Unless this is `Responsive`, the engine's thread takes no events.
    pub(crate) engine: Cell<EngineState>,
    /// A test of the store is to be run with the next probe.
    tests_store: Cell<bool>,
    /// Whether its machine is still there to refuse connections.
    has_power: Cell<bool>,
    node: Node,
    inbox: mpsc::UnboundedSender<Event>,
    pub(crate) liveness: RefCell<Liveness>,
    pub(crate) condition: Cell<Condition>,
    pub(crate) awaits_record: Cell<bool>,
    /// This process's first background load is in flight.
    pub(crate) is_in_first_load: Cell<bool>,
    pub(crate) has_loaded: Cell<bool>,
    beat: Cell<u64>,
    pressure: Cell<Pressure>,
    /// The tasks in progress, each with the name under which a crash now would be counted.
    pub(crate) tasks: RefCell<Vec<&'static str>>,
    pub(crate) traffic: RefCell<Traffic>,
    observed: Arc<Mutex<Observed>>,
    disk: Option<(Arc<Disk>, MemoryDevice)>,
    feed: RefCell<Feed>,
    /// Those that wait for its next output.
    subscribers: RefCell<Vec<oneshot::Sender<()>>>,
    /// By the number of a peer's request for a copy, where its message goes.
    copy_answers: RefCell<Vec<Option<oneshot::Sender<Vec<u8>>>>>,
    pub(crate) store_probes: Cell<u32>,
    pub(crate) standbys: Cell<StandbyCount>,
    pub(crate) last_recovery: Cell<RecoveryTimes>,
}

impl Process {
    pub(crate) fn now(&self, elapsed: Duration) -> Now {
        Now { elapsed, unix_micros: self.clock.get() + elapsed.as_micros() as u64 }
    }

    fn crash_report(&self, running: Running, crash_kind: CrashKind) -> CrashReport {
        let Running { request, function, is_isolated_retry, .. } = running;
        let (worker, view) = (self.member.name.clone(), self.condition.get().view);
        CrashReport {
            request,
            function,
            crash_kind,
            is_isolated_retry,
            worker,
            view,
            reach: 0,
            was_predicted: false,
            was_looking_ahead: false,
        }
    }

    pub(crate) fn preview(&self, preview: Preview, read_at: Duration) {
        self.inbox.unbounded_send(Event::Preview { preview, read_at }).ok();
    }

    pub(crate) fn read(&self, reads: ReadBatch) {
        self.inbox.unbounded_send(Event::Reads(reads)).ok();
    }

    pub(crate) fn set_pressure(&self, pressure: Pressure) {
        self.pressure.set(pressure);
        self.inbox.unbounded_send(Event::Memory(pressure)).ok();
    }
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
            self.world.count("reads of what a newer view had trimmed");
        }
        self.process.inbox.unbounded_send(event).ok();
    }

    fn spawn<F>(&self, scope: &Rc<Scope>, task: impl FnOnce(Self) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        self.world.scheduler.spawn_in(scope, task(self.clone()));
    }

    async fn during<T>(&self, chore: &'static str, work: impl Future<Output = T>) -> T {
        struct RunningTask<'a>(&'a Process, &'static str);
        impl Drop for RunningTask<'_> {
            fn drop(&mut self) {
                let mut tasks = self.0.tasks.borrow_mut();
                let at = tasks.iter().position(|chore| *chore == self.1).expect("it was added");
                tasks.swap_remove(at);
            }
        }
        self.process.tasks.borrow_mut().push(chore);
        let _underway = RunningTask(&self.process, chore);
        work.await
    }

    fn now(&self) -> Now {
        self.process.now(self.world.scheduler.now())
    }
}

impl World {
    /// Does nothing if that machine has a live worker.
    pub(crate) fn start_worker(self: &Rc<Self>, index: usize) {
        if self.live_worker(index).is_some() {
            return;
        }
        self.trace(format_args!("Worker({index}): starts"));
        let incarnation = self.rng.borrow_mut().roll();
        let member = Member {
            name: index.to_string(),
            incarnation,
            address: format!("container-{index}:1"),
            machine: Some(format!("host-{}", index % self.config.hosts)),
            zone: self.config.zones.map(|zones| (index % self.config.hosts % zones).to_string()),
            version: version_hash(&self.releases.on_machine(index)),
        };
        let (inbox, events) = mpsc::unbounded();
        let process = Rc::new(Process {
            liveness: Liveness::new(member.clone()).into(),
            member,
            scope: Rc::default(),
            clock: Cell::new(TRUE_CLOCK),
            time: Cell::default(),
            coordinator_times: RefCell::default(),
            slowdown: Cell::new(1),
            engine: Cell::default(),
            tests_store: Cell::new(false),
            awaits_record: Cell::new(false),
            is_in_first_load: Cell::new(false),
            has_loaded: Cell::new(false),
            has_power: Cell::new(true),
            node: Node::Worker(index),
            inbox,
            condition: Cell::default(),
            beat: Cell::default(),
            pressure: Cell::default(),
            observed: Arc::default(),
            disk: (self.config.has_disks && !self.one_in(8))
                .then(MemoryDevice::default)
                .map(|device| (Disk::new(device.clone()), device)),
            feed: Feed::new(self.config.feed_bytes).into(),
            subscribers: RefCell::default(),
            copy_answers: RefCell::default(),
            store_probes: Cell::default(),
            standbys: Cell::default(),
            last_recovery: Cell::default(),
            tasks: RefCell::default(),
            traffic: RefCell::default(),
        });
        self.workers.borrow_mut().insert(index, Rc::clone(&process));
        if let Some(crash_report) = self.crash_markers.borrow_mut().remove(&index) {
            self.report_crash(process.node, crash_report);
        }
        let host = Host { world: Rc::clone(self), process };
        host.spawn(&host.process.scope, health::beat);
        if let Some((_, device)) = host.process.disk.clone() {
            host.spawn(&host.process.scope, async move |host| {
                crate::disks::trouble(&host.world, &device).await
            });
        }
        if !self.config.has_room {
            host.spawn(&host.process.scope, drop_values_at_random);
        }
        host.spawn(&host.process.scope, |host| Driver::new(host).run(events));
    }

    /// Without power, nobody is told that its connections have closed.
    pub(crate) fn kill_worker(&self, index: usize, has_power: bool) {
        let Some(process) = self.live_worker(index) else { return };
        self.trace(format_args!("Worker({index}): dies"));
        process.tasks.borrow().iter().for_each(|crash| self.count(crash));
        process.scope.end();
        if let Some(running) = process.observed.lock().last {
            self.crash_markers
                .borrow_mut()
                .insert(index, process.crash_report(running, CrashKind::Killed));
        }
        process.has_power.set(has_power);
        if has_power {
            health::hang_up(self, &process);
        }
    }

    fn report_crash(self: &Rc<Self>, from: Node, crash_report: CrashReport) {
        let record = ControlRecord::CrashReport(crash_report).encode();
        drop(self.append(from, Stream::Control, record.into()));
    }

    /// Ends a worker that a call has hung or killed, and starts it again.
    fn restart_after_crash(
        self: &Rc<Self>,
        process: &Process,
        running: Running,
        crash_kind: CrashKind,
    ) {
        process.observed.lock().last = Some(running).filter(|_| crash_kind == CrashKind::Killed);
        if crash_kind != CrashKind::Killed {
            self.report_crash(process.node, process.crash_report(running, crash_kind));
        }
        self.restart(process);
    }

    /// Ends a worker without a crash report, and starts it again.
    fn poison_worker(self: &Rc<Self>, process: &Process) {
        self.poison.deaths.update(|deaths| deaths + 1);
        self.count("deaths by poison");
        self.trace(format_args!("{:?}: is poisoned", process.node));
        process.observed.lock().last = None;
        self.restart(process);
    }

    /// Does some of a worker's work. If its disk gives up meanwhile, the worker restarts, and nothing of that is used.
    fn unless_disk_is_lost<T>(
        self: &Rc<Self>,
        process: &Process,
        work: impl FnOnce() -> T,
    ) -> Option<T> {
        let Some((_, device)) = &process.disk else { return Some(work()) };
        let done = catch_unwind(AssertUnwindSafe(work));
        if !device.lock().is_lost {
            return Some(done.unwrap_or_else(|panic| resume_unwind(panic)));
        }
        self.count("disks that lost rows");
        process.observed.lock().last = None;
        self.restart(process);
        None
    }

    pub(crate) fn restart(self: &Rc<Self>, process: &Process) {
        let (world, index) = (Rc::clone(self), machine_of(&process.member));
        self.kill_worker(index, true);
        self.scheduler.after(self.millis(0..100), move || {
            if index < world.size.get() {
                world.start_worker(index);
            }
        });
    }

    pub(crate) fn request_shutdown(&self, index: usize) {
        let Some(process) = self.live_worker(index) else { return };
        self.trace(format_args!("Worker({index}): is told to stop"));
        process.inbox.unbounded_send(Event::ShutdownRequested).ok();
    }

    pub(crate) fn live_worker(&self, index: usize) -> Option<Rc<Process>> {
        self.workers.borrow().get(&index).filter(|process| !process.scope.has_ended()).cloned()
    }
}

/// Raises and lowers the pressure, but leaves alone a fault that has raised it further.
async fn drop_values_at_random(Host { world, process }: Host) {
    loop {
        world.sleep_random(0..600).await;
        if process.pressure.get() <= Pressure::High {
            process.set_pressure(if world.one_in(3) { Pressure::High } else { Pressure::Low });
        }
    }
}

pub(crate) fn machine_of(member: &Member) -> usize {
    member.name.parse().expect("a worker is named after its machine")
}
