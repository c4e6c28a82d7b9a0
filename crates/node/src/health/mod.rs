//! Reports a worker's health: it pings peers, probes services and sends heartbeats.
//!
//! These use their own thread and connections, so that neither a long step nor a queue of frames
//! makes a worker look dead. [`Liveness`] and the coordinators interpret the results.

mod connection;
mod cpu;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use epochwright_cluster::time::CarriedTime;
use epochwright_cluster::{
    Activity, Condition, EngineState, Handshake, HeartbeatAnswer, Liveness, Load, Member,
    ProgressCounter, Service, TUNING, View,
};
use epochwright_link::{Link, Links};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, broadcast, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use self::connection::Connection;
use crate::worker::timing::ORIGIN;

/// The handle of the health thread, which stops when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct HealthReporter {
    shared: Arc<Shared>,
    runtime: Handle,
    _running: Arc<oneshot::Sender<()>>,
}

struct Shared {
    links: Links,
    incarnation: u64,
    started: Instant,
    liveness: Mutex<Liveness>,
    condition: Mutex<Condition>,
    /// The engine has reported its condition since the last tick.
    has_reported: AtomicBool,
    was_member: AtomicBool,
    is_cut_off: AtomicBool,
    store_test_is_due: Notify,
    survey_is_due: Notify,
    /// The size of the last late part for which a large test of the store has fallen due.
    large_tests: watch::Sender<u64>,
    time: Mutex<CarriedTime>,
    /// From each coordinator's last answer.
    coordinator_times: Mutex<Arc<[CarriedTime]>>,
    /// The kernel's statistics of the engine's thread.
    schedstat: OnceLock<PathBuf>,
    /// The ping tasks, by the peer's incarnation.
    pingers: Mutex<BTreeMap<u64, AbortHandle>>,
    /// Changes when it is time to ping.
    pings: watch::Sender<()>,
    /// Announces the incarnations of peers that stop answering.
    silent: broadcast::Sender<u64>,
    /// Notified when there is an update that should not wait for the next heartbeat.
    urgent_update: Notify,
}

impl HealthReporter {
    /// The worker must already be listening, because peers take a refused connection to mean that
    /// it is dead.
    pub(crate) fn start(me: Member, links: Links, coordinators: Vec<String>) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            links,
            incarnation: me.incarnation,
            started: Instant::now(),
            liveness: Mutex::new(Liveness::new(me)),
            condition: Mutex::default(),
            has_reported: AtomicBool::new(false),
            was_member: AtomicBool::new(false),
            is_cut_off: AtomicBool::new(false),
            store_test_is_due: Notify::new(),
            survey_is_due: Notify::new(),
            large_tests: watch::Sender::new(0),
            time: Mutex::default(),
            coordinator_times: Mutex::new(vec![CarriedTime::default(); coordinators.len()].into()),
            schedstat: OnceLock::new(),
            pingers: Mutex::default(),
            pings: watch::Sender::default(),
            silent: broadcast::Sender::new(64),
            urgent_update: Notify::new(),
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let heartbeats = watch::Sender::new(Bytes::new());
        for (nth, address) in coordinators.into_iter().enumerate() {
            runtime.spawn(Arc::clone(&shared).send_heartbeats(
                nth,
                address,
                heartbeats.subscribe(),
            ));
        }
        runtime.spawn(Arc::clone(&shared).beat(heartbeats));
        let (running, dropped) = oneshot::channel();
        let handle = runtime.handle().clone();
        std::thread::Builder::new()
            .name("health".into())
            .spawn(move || runtime.block_on(dropped))?;
        Ok(Self { shared, runtime: handle, _running: Arc::new(running) })
    }

    /// Call this with each accepted view, whether or not this worker is in it.
    pub(crate) fn set_view(&self, view: &View) {
        let mut liveness = self.shared.liveness.lock();
        liveness.set_view(self.shared.started.elapsed(), view);
        let mut pingers = self.shared.pingers.lock();
        let mut former = std::mem::take(&mut *pingers);
        for peer in liveness.watched() {
            let pinger = former.remove(&peer.incarnation).unwrap_or_else(|| {
                self.runtime.spawn(Arc::clone(&self.shared).ping(peer.clone())).abort_handle()
            });
            pingers.insert(peer.incarnation, pinger);
        }
        former.values().for_each(AbortHandle::abort);
    }

    /// See [`Liveness::set_owners`].
    pub(crate) fn set_owners(&self, view: &View) {
        self.shared.liveness.lock().set_owners(view);
    }

    pub(crate) fn set_load(&self, load: Load) {
        self.shared.liveness.lock().set_load(load);
    }

    pub(crate) fn lost_time(&self) -> f32 {
        self.shared.liveness.lock().lost_time()
    }

    pub(crate) fn set_has_gateway(&self, has_gateway: bool) {
        self.shared.liveness.lock().set_has_gateway(has_gateway);
    }

    pub(crate) fn progress(&self) -> ProgressCounter {
        self.shared.liveness.lock().progress()
    }

    pub(crate) fn silent_peers(&self) -> broadcast::Receiver<u64> {
        self.shared.silent.subscribe()
    }

    pub(crate) fn condition(&self) -> Condition {
        *self.shared.condition.lock()
    }

    pub(crate) fn set_time(&self, time: CarriedTime) {
        *self.shared.time.lock() = time;
    }

    pub(crate) fn coordinator_times(&self) -> Arc<[CarriedTime]> {
        Arc::clone(&self.shared.coordinator_times.lock())
    }

    /// Whether neither the log nor any coordinator has answered for a while.
    pub(crate) fn is_cut_off(&self) -> bool {
        self.shared.is_cut_off.load(Relaxed)
    }

    /// The engine's thread must call this often, even when idle, or it counts as stuck.
    pub(crate) fn report(&self, condition: Condition) {
        self.shared.has_reported.store(true, Relaxed);
        let before = std::mem::replace(&mut *self.shared.condition.lock(), condition);
        if (before.view, before.activity) != (condition.view, condition.activity) {
            self.shared.was_member.fetch_or(condition.activity != Activity::Spare, Relaxed);
            self.shared.urgent_update.notify_one();
        }
    }

    /// Records what the engine's thread is doing between its reports.
    pub(crate) fn engine_seen(&self, state: EngineState) {
        self.shared.liveness.lock().engine_seen(self.shared.started.elapsed(), state);
    }

    /// Takes over a connection that began with [`Handshake::Probe`].
    pub(crate) fn answer_probes(&self, mut link: Link) {
        let incarnation = self.shared.incarnation.to_be_bytes();
        // Move the link to this thread's reactor, because its previous one may be busy.
        let moved = link.move_to(&self.runtime);
        self.runtime.spawn(async move {
            let mut frames = moved.map(|()| connection::framed(link)).ok()?;
            let mut ping = BytesMut::new();
            loop {
                frames.send(Bytes::from([&incarnation, &ping[..]].concat())).await.ok()?;
                match timeout(TUNING.detection.memory, frames.next()).await {
                    Ok(Some(Ok(next))) => ping = next,
                    _ => return Some(()),
                }
            }
        });
    }

    /// Must be called on the engine thread, whose scheduling statistics are then reported.
    pub(crate) fn watch_this_thread(&self) {
        if let Ok(path) = std::fs::canonicalize("/proc/thread-self/schedstat") {
            self.shared.schedstat.get_or_init(|| path);
        }
    }

    /// Probes a service periodically. `probe` makes a cheap request, and returns whether the
    /// service answered. Probes overlap, so that one that hangs does not hide the service's
    /// recovery.
    pub(crate) fn watch<F>(&self, service: Service, probe: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let (interval, limit) = service.interval_and_timeout();
        let shared = Arc::clone(&self.shared);
        self.runtime.spawn(async move {
            loop {
                if shared.liveness.lock().begin_probe(shared.started.elapsed(), service) {
                    let (shared, probe) = (Arc::clone(&shared), probe());
                    tokio::spawn(async move {
                        if timeout(limit, probe).await == Ok(true) {
                            shared
                                .liveness
                                .lock()
                                .service_answered(shared.started.elapsed(), service);
                        }
                    });
                }
                sleep(interval).await;
            }
        });
    }

    /// Runs `survey` whenever many names must be tried for a late part of some size. It returns whether all were prompt.
    pub(crate) fn survey_store_with<F>(&self, survey: impl Fn(u64) -> F + Send + 'static)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let shared = Arc::clone(&self.shared);
        self.runtime.spawn(async move {
            loop {
                shared.survey_is_due.notified().await;
                let part_bytes = *shared.large_tests.borrow();
                let passed = survey(part_bytes).await;
                tracing::info!(
                    passed,
                    "tried many names, to see whether all of the store is prompt"
                );
                shared.liveness.lock().survey_finished(passed);
            }
        });
    }

    /// See [`Liveness::slow_name_found`].
    pub(crate) fn slow_name_found(&self) {
        self.shared.liveness.lock().slow_name_found(self.shared.started.elapsed());
    }

    /// Runs `test` whenever the store must be tested with a write of some size. It returns whether that worked.
    pub(crate) fn test_store_with<F>(&self, test: impl Fn(u64) -> F + Clone + Send + 'static)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let (shared, small_test) = (Arc::clone(&self.shared), test.clone());
        self.runtime.spawn(async move {
            loop {
                shared.store_test_is_due.notified().await;
                let testing = small_test(TUNING.detection.test_bytes as u64);
                if let Ok(passed) = timeout(TUNING.detection.overdue, testing).await {
                    shared.liveness.lock().store_tested(shared.started.elapsed(), passed);
                }
            }
        });
        let (shared, mut due) = (Arc::clone(&self.shared), self.shared.large_tests.subscribe());
        self.runtime.spawn(async move {
            while due.changed().await.is_ok() {
                let (bytes, limit) = TUNING.detection.large_test(*due.borrow_and_update());
                let passed = timeout(limit, test(bytes)).await == Ok(true);
                tracing::info!(bytes, passed, "tested the store, since a save or a load is late");
                shared.liveness.lock().large_test_finished(passed);
            }
        });
    }
}

impl Shared {
    async fn beat(self: Arc<Self>, heartbeats: watch::Sender<Bytes>) {
        let (mut is_urgent, mut engine) = (false, [Duration::ZERO; 2]);
        loop {
            let (condition, now) = (*self.condition.lock(), self.started.elapsed());
            if self.has_reported.swap(false, Relaxed) {
                self.liveness.lock().engine_seen(now, EngineState::Responsive);
            }
            let tick = self.liveness.lock().tick(now, condition);
            tick.is_cut_off.inspect(|it| self.is_cut_off.store(*it, Relaxed));
            if tick.store_test {
                self.store_test_is_due.notify_one();
            }
            if let Some(bytes) = tick.large_test {
                self.large_tests.send_replace(bytes);
            }
            if tick.survey {
                self.survey_is_due.notify_one();
            }
            if tick.ping {
                self.pings.send_replace(());
            }
            tick.fallen_silent.iter().for_each(|peer| _ = self.silent.send(*peer));
            if tick.cpu_probe {
                let this = Arc::clone(&self);
                tokio::task::spawn_blocking(move || {
                    let slowdown = cpu::cpu_probe();
                    tracing::debug!(slowdown, "ran a CPU probe");
                    this.liveness.lock().cpu_probe_finished(slowdown);
                    this.urgent_update.notify_one();
                });
            }
            if tick.heartbeat || is_urgent {
                let before = engine;
                engine =
                    self.schedstat.get().and_then(|it| cpu::ran_and_waited(it)).unwrap_or(before);
                let mut liveness = self.liveness.lock();
                liveness.worked(now, engine[0] - before[0], engine[1] - before[1]);
                let mut heartbeat = liveness.heartbeat(now, condition);
                heartbeat.time = self.time.lock().news(crate::now(*ORIGIN));
                heartbeats.send_replace(heartbeat.encode().into());
            }
            let due = Instant::now() + tick.sleep;
            is_urgent = timeout_at(due, self.urgent_update.notified()).await.is_ok();
            self.liveness.lock().overslept(self.started.elapsed(), due.elapsed());
        }
    }

    /// Sends only the newest heartbeat, so none queue up for a coordinator that is frozen.
    async fn send_heartbeats(
        self: Arc<Self>,
        nth: usize,
        address: String,
        mut heartbeats: watch::Receiver<Bytes>,
    ) {
        let mut connection = Connection::to(self.links.clone(), address.clone(), None);
        while heartbeats.changed().await.is_ok() {
            let heartbeat = heartbeats.borrow_and_update().clone();
            let sent = crate::now(*ORIGIN);
            if let Ok((answer, round_trip)) = connection.request(heartbeat).await
                && let Ok(HeartbeatAnswer {
                    wants_cpu_probe,
                    wants_store_probes,
                    wants_large_test,
                    time,
                }) = HeartbeatAnswer::decode(&answer)
            {
                self.liveness.lock().coordinator_answered(round_trip, wants_cpu_probe);
                if wants_store_probes {
                    self.liveness.lock().store_probes_wanted();
                }
                if let Some(bytes) = wants_large_test {
                    self.liveness.lock().large_test_wanted(bytes);
                }
                Arc::make_mut(&mut self.coordinator_times.lock())[nth].take_answer(
                    time,
                    sent,
                    crate::now(*ORIGIN),
                );
            }
        }
    }

    async fn ping(self: Arc<Self>, peer: Member) {
        let mut connection = Connection::to(
            self.links.clone(),
            peer.address,
            Some(Handshake::Probe.encode().into()),
        );
        let (mut pings, mut is_proven) = (self.pings.subscribe(), false);
        loop {
            // Before an evicted worker returns, it must show that a large packet gets through.
            let is_member = self.condition.lock().activity != Activity::Spare;
            is_proven &= !is_member;
            let is_large = self.was_member.load(Relaxed) && !is_member && !is_proven;
            let ping = vec![0; if is_large { TUNING.detection.test_bytes } else { 0 }];
            let is_refused = match connection.request(ping.into()).await {
                Ok((answer, round_trip)) if answer.starts_with(&peer.incarnation.to_be_bytes()) => {
                    self.liveness.lock().peer_answered(peer.incarnation, round_trip);
                    is_proven |= is_large;
                    false
                }
                Ok(_) => true,
                Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            };
            if is_refused && self.liveness.lock().peer_refused(peer.incarnation) {
                self.urgent_update.notify_one();
            }
            pings.mark_unchanged();
            let turn = async {
                while pings.changed().await.is_ok()
                    && !self.liveness.lock().is_turn_of(peer.incarnation)
                {}
            };
            connection.idle_until(turn).await;
        }
    }
}
