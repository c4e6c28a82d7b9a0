//! A helper's process. It runs one request's functions at a time, and ends if they pass a limit or its worker ends.
//!
//! It judges the limits itself, so it is never charged for a time in which it was frozen or starved.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail};
use epochwright_engine::{Application, Engine, Helping, Line};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::signal::{SigSet, Signal, raise};

use super::link::{self, Frame, Link};
use crate::tuning::TUNING;
use crate::worker::guard::{Limits, Usage, cpu_time, log_panics};

/// What the helper's watchdog sees of it.
#[derive(Default)]
struct Activity {
    /// Counts the requests, and is odd while one is here.
    requests: AtomicU64,
    /// Counts the messages, and is odd while a function computes.
    messages: AtomicU64,
}

/// The socket is the standard input.
pub(in crate::worker) fn run(
    limits: Limits,
    application: Arc<dyn Application>,
) -> anyhow::Result<()> {
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    nix::unistd::dup2_stdin(File::open("/dev/null")?)?;
    let _ = nix::sys::prctl::set_name(c"helper");
    // A worker that is told to stop still needs its helpers.
    SigSet::from(Signal::SIGTERM).thread_block()?;
    let serve = move || serve(Link::new(socket), limits, &*application);
    let thread = thread::Builder::new().name("functions".into()).stack_size(Engine::STACK_BYTES);
    thread.spawn(serve)?.join().map_err(|_| anyhow!("a helper's thread panicked"))?
}

fn serve(link: Link, limits: Limits, application: &dyn Application) -> anyhow::Result<()> {
    let stat = File::open("/proc/thread-self/stat").context("a helper needs Linux's /proc")?;
    let (activity, socket) = (Arc::<Activity>::default(), link.socket().try_clone()?);
    let watched = Arc::clone(&activity);
    let watch = move || watch(&watched, &stat, &socket, limits);
    let watchdog = thread::Builder::new().name("watchdog".into()).spawn(watch)?.thread().clone();
    log_panics(true);
    link.send(&Frame::Ready(application.version().into()))?;
    let mut worker =
        Worker { link, activity, watchdog, since: Stopwatch::start(), has_left: false };
    let mut helping = Helping::default();
    while let Ok(frame) = worker.link.receive() {
        worker.has_left = match frame {
            Frame::Message(start, _) => worker.run(&start, &mut helping, application),
            Frame::Abandoned => true,
            _ => bail!("a worker has sent what only a helper may"),
        };
        if std::mem::take(&mut worker.has_left) {
            let _ = worker.link.send(&Frame::Abandoned);
        }
    }
    Ok(())
}

/// The helper's view of its worker.
struct Worker {
    link: Link,
    activity: Arc<Activity>,
    watchdog: Thread,
    since: Stopwatch,
    has_left: bool,
}

impl Worker {
    /// Returns whether the worker has abandoned the run.
    fn run(&mut self, start: &[u8], helping: &mut Helping, application: &dyn Application) -> bool {
        self.activity.requests.fetch_add(1, Relaxed);
        self.watchdog.unpark();
        self.resume();
        let last = helping.run(application, start, self);
        if !self.has_left {
            self.say(last);
        }
        self.activity.messages.store(0, Relaxed);
        self.activity.requests.fetch_add(1, Relaxed);
        self.has_left
    }

    fn resume(&mut self) {
        self.activity.messages.fetch_add(1, Relaxed);
        self.since = Stopwatch::start();
    }

    fn say(&mut self, message: Vec<u8>) {
        self.activity.messages.fetch_add(1, Relaxed);
        let _ = self.link.send(&Frame::Message(message, self.since.read()));
    }
}

impl Line for Worker {
    fn ask(&mut self, message: &[u8]) -> Option<Vec<u8>> {
        if self.has_left {
            return None;
        }
        self.say(message.into());
        let reply = self.link.receive();
        self.resume();
        let Ok(Frame::Message(reply, _)) = reply else {
            self.has_left = true;
            return None;
        };
        Some(reply)
    }
}

/// Measures the time for which this thread computes or sleeps, without that in which it waits for a CPU.
struct Stopwatch {
    began: Instant,
    cpu: Duration,
    sleeps: i64,
}

fn sleeps() -> i64 {
    getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.voluntary_context_switches())
}

impl Stopwatch {
    fn start() -> Self {
        Self { began: Instant::now(), cpu: cpu_time(), sleeps: sleeps() }
    }

    fn read(&self) -> Duration {
        if sleeps() == self.sleeps { cpu_time() - self.cpu } else { self.began.elapsed() }
    }
}

/// Charges a request as the worker's watchdog does a run: its CPU time, and a tick each time that it is seen asleep.
fn watch(activity: &Activity, stat: &File, socket: &UnixStream, limits: Limits) {
    let tick = TUNING.guard.watchdog_tick;
    loop {
        let request = activity.requests.load(Relaxed);
        if request.is_multiple_of(2) {
            thread::park();
            continue;
        }
        let (mut opening, mut slept) = (None, Duration::ZERO);
        loop {
            thread::sleep(tick);
            let (messages, usage) = (activity.messages.load(Relaxed), Usage::read(stat));
            if activity.requests.load(Relaxed) != request {
                break;
            }
            let Some(usage) = usage else { continue };
            let is_computing = messages % 2 == 1 && messages == activity.messages.load(Relaxed);
            let opening = *opening.get_or_insert(usage);
            slept += tick * u32::from(is_computing && usage.is_asleep);
            let is_over =
                limits.is_passed(usage.cpu - opening.cpu + slept, usage.grown_mib(opening));
            if is_computing && is_over.is_some() {
                let _ = link::send(socket, &Frame::OverLimit);
            } else if !link::is_closed(socket) {
                continue;
            }
            // The function may hold any lock.
            let _ = raise(Signal::SIGKILL);
        }
    }
}
