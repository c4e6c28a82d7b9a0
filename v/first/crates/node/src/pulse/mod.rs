//! A worker's signs of life: pings, probes and heartbeats.
//!
//! They have a thread and connections of their own, so that neither a long step nor a queue of
//! frames makes a worker look dead. What they mean is up to [`Liveness`] and the coordinators.

mod effort;
mod line;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{
    Activity, Condition, Effort, Greeting, Heartbeat, Liveness, Member, Service, View,
};
use epochwright_log::{Log, Stream};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use self::effort::Stopwatch;
use self::line::Line;

/// A peer that is alive pings again long before this.
const ABANDONED: Duration = Duration::from_secs(30);
const SPRINT_INTERVAL: Duration = Duration::from_secs(1);

/// Stops when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Pulse {
    shared: Arc<Shared>,
    runtime: Handle,
    _running: Arc<oneshot::Sender<()>>,
}

struct Shared {
    incarnation: u64,
    started: Instant,
    liveness: Mutex<Liveness>,
    condition: Mutex<Condition>,
    /// The engine's, since the last heartbeat.
    effort: Mutex<Effort>,
    /// By the peer's incarnation.
    pingers: Mutex<BTreeMap<u64, AbortHandle>>,
    /// There is something to say that should not wait for the next heartbeat.
    news: Notify,
    sprint: Notify,
}

impl Pulse {
    /// The worker must be listening already: a refused connection is taken for its death.
    pub(crate) fn start(me: Member, coordinators: Vec<String>) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            incarnation: me.incarnation,
            started: Instant::now(),
            liveness: Mutex::new(Liveness::new(me)),
            condition: Mutex::default(),
            effort: Mutex::default(),
            pingers: Mutex::default(),
            news: Notify::new(),
            sprint: Notify::new(),
        });
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let heartbeats = watch::Sender::new(Bytes::new());
        for address in coordinators {
            runtime.spawn(Arc::clone(&shared).inform(address, heartbeats.subscribe()));
        }
        runtime.spawn(Arc::clone(&shared).beat(heartbeats));
        runtime.spawn(Arc::clone(&shared).sprint_when_asked());
        let (running, dropped) = oneshot::channel();
        let handle = runtime.handle().clone();
        std::thread::Builder::new()
            .name("pulse".into())
            .spawn(move || runtime.block_on(dropped))?;
        Ok(Self { shared, runtime: handle, _running: Arc::new(running) })
    }

    /// Takes each view that counts, whether or not this worker is in it.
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

    pub(crate) fn report(&self, condition: Condition) {
        let before = std::mem::replace(&mut *self.shared.condition.lock(), condition);
        if (before.view, before.activity) != (condition.view, condition.activity) {
            self.shared.news.notify_one();
        }
    }

    /// Takes over a connection that began with [`Greeting::Probe`].
    pub(crate) fn answer_probes(&self, socket: TcpStream) {
        let answer = Bytes::copy_from_slice(&self.shared.incarnation.to_be_bytes());
        // Moves it to this thread's reactor, because the one that it came from may be busy.
        let socket = socket.into_std();
        self.runtime.spawn(async move {
            let mut frames = line::framed(TcpStream::from_std(socket.ok()?).ok()?);
            loop {
                frames.send(answer.clone()).await.ok()?;
                if !matches!(timeout(ABANDONED, frames.next()).await, Ok(Some(Ok(_)))) {
                    return Some(());
                }
            }
        });
    }

    /// Times the calling thread until the result is dropped. It must not wait for anything.
    pub(crate) fn working(&self) -> Working<'_> {
        Working { total: &self.shared.effort, stopwatch: Stopwatch::start() }
    }

    pub(crate) fn watch_log(&self, log: Arc<dyn Log>) {
        self.watch(Service::Log, move || {
            let log = Arc::clone(&log);
            async move { log.bounds(Stream::Control).await.is_ok() }
        });
    }

    /// `probe` makes any cheap request, and says whether the store answered.
    pub(crate) fn watch_store<F>(&self, probe: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        self.watch(Service::Store, probe);
    }

    /// Probes overlap, so that one that hangs does not hide the service's return.
    fn watch<F>(&self, service: Service, probe: impl Fn() -> F + Send + 'static)
    where
        F: Future<Output = bool> + Send + 'static,
    {
        let shared = Arc::clone(&self.shared);
        self.runtime.spawn(async move {
            loop {
                let (shared, probe) = (Arc::clone(&shared), probe());
                tokio::spawn(async move {
                    if timeout(8 * service.probe_interval(), probe).await == Ok(true) {
                        shared.liveness.lock().service_answered(shared.started.elapsed(), service);
                    }
                });
                sleep(service.probe_interval()).await;
            }
        });
    }
}

pub(crate) struct Working<'a> {
    total: &'a Mutex<Effort>,
    stopwatch: Stopwatch,
}

impl Drop for Working<'_> {
    fn drop(&mut self) {
        let effort = self.stopwatch.read();
        let mut total = self.total.lock();
        *total = *total + effort;
    }
}

impl Shared {
    async fn beat(self: Arc<Self>, heartbeats: watch::Sender<Bytes>) {
        loop {
            let condition = *self.condition.lock();
            if condition.activity == Activity::Spare {
                self.sprint.notify_one();
            }
            let effort = std::mem::take(&mut *self.effort.lock());
            let heartbeat = {
                let (mut liveness, now) = (self.liveness.lock(), self.started.elapsed());
                liveness.worked(now, effort);
                liveness.heartbeat(now, condition)
            };
            heartbeats.send_replace(heartbeat.encode().into());
            timeout(Heartbeat::INTERVAL, self.news.notified()).await.ok();
        }
    }

    /// Sends only the newest heartbeat, so none queue up for a coordinator that is frozen.
    async fn inform(self: Arc<Self>, address: String, mut heartbeats: watch::Receiver<Bytes>) {
        let mut line = Line::to(address, None);
        while heartbeats.changed().await.is_ok() {
            let heartbeat = heartbeats.borrow_and_update().clone();
            if let Ok((answer, round_trip)) = line.ask(heartbeat).await {
                self.liveness.lock().coordinator_answered(self.started.elapsed(), round_trip);
                if answer[..] == [1] {
                    self.sprint.notify_one();
                }
            }
        }
    }

    async fn ping(self: Arc<Self>, peer: Member) {
        let mut line = Line::to(peer.address, Some(Greeting::Probe.encode().into()));
        loop {
            let is_refused = match line.ask(Bytes::new()).await {
                Ok((answer, round_trip)) if answer[..] == peer.incarnation.to_be_bytes() => {
                    let now = self.started.elapsed();
                    self.liveness.lock().peer_answered(now, peer.incarnation, round_trip);
                    false
                }
                Ok(_) => true,
                Err(error) => error.kind() == io::ErrorKind::ConnectionRefused,
            };
            if is_refused && self.liveness.lock().peer_refused(peer.incarnation) {
                self.news.notify_one();
            }
            // At a fixed interval, pings could fall in step with the time slices of a throttled peer.
            line.rest(Heartbeat::INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    async fn sprint_when_asked(self: Arc<Self>) {
        loop {
            self.sprint.notified().await;
            if let Ok(effort) = tokio::task::spawn_blocking(effort::sprint).await {
                self.liveness.lock().sprinted(self.started.elapsed(), effort);
            }
            sleep(SPRINT_INTERVAL).await;
        }
    }
}
