//! The processes in which a worker's slow functions run. The engine decides which those are.
//!
//! A helper is the worker's own program, started again with `--helper`. It has no state and takes no part in
//! the cluster, so losing one costs only the work that it was doing. A thread would not do, since it cannot be
//! stopped, and in Python would hold the interpreter's lock.
//!
//! The engine's thread only talks to helpers that are ready. Other threads start and end them.

mod link;
pub(super) mod process;

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use epochwright_engine::{FunctionId, Heard, Helper, Helpers, NoHelper};
use parking_lot::Mutex;

use self::link::{Frame, Link};
use super::guard::CallGuard;
use crate::tuning::TUNING;

/// It is killed when it is dropped.
struct Process {
    child: Child,
    link: Link,
    /// What it would take to replace it.
    starting_time: Duration,
    idle_since: Instant,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

impl Process {
    fn start(version: &str) -> anyhow::Result<Self> {
        let (began, (ours, theirs)) = (Instant::now(), UnixStream::pair()?);
        // The file may have been replaced by another version.
        let (mut command, mut words) = (Command::new("/proc/self/exe"), std::env::args_os());
        command.arg0(words.next().unwrap_or_default()).args(words).arg("--helper");
        let child = command.stdin(OwnedFd::from(theirs)).spawn()?;
        drop(command);
        let (link, starting_time) = (Link::new(ours), Duration::ZERO);
        let mut process = Self { child, link, starting_time, idle_since: began };
        ensure!(process.link.is_ready_within(TUNING.helpers.idle_time), "it did not start in time");
        let Frame::Ready(theirs) = process.link.receive().context("it ended at once")? else {
            bail!("it did not greet")
        };
        ensure!(theirs == version, "it has loaded version {theirs}");
        // A frame that has begun soon ends, unless the helper is frozen.
        process.link.socket().set_read_timeout(Some(TUNING.helpers.longest_wait))?;
        process.link.socket().set_write_timeout(Some(TUNING.helpers.longest_wait))?;
        process.starting_time = began.elapsed();
        Ok(process)
    }

    /// Waits for its functions to end, for as long as a new helper would take.
    fn recall(mut self) -> Option<Self> {
        let end = Instant::now() + self.starting_time;
        self.link.send(&Frame::Abandoned).ok()?;
        while self.link.is_ready_within(end.saturating_duration_since(Instant::now())) {
            if let Frame::Abandoned = self.link.receive().ok()? {
                return Some(self);
            }
        }
        None
    }
}

#[derive(Default)]
struct State {
    /// The last has been idle for the shortest time.
    idle: Vec<Process>,
    /// By the function for which each was taken.
    busy: BTreeMap<FunctionId, usize>,
    /// Those that are being started or recalled.
    coming: usize,
    has_started: bool,
    /// When a start last failed.
    failed: Option<Instant>,
}

enum Chore {
    Start,
    Recall(Process),
}

#[derive(Clone)]
pub(super) struct Pool {
    state: Arc<Mutex<State>>,
    chores: mpsc::Sender<Chore>,
    guard: Arc<CallGuard>,
    limit: usize,
}

impl Pool {
    /// `None` if the worker is to have no helpers.
    pub(super) fn start(guard: &Arc<CallGuard>) -> std::io::Result<Option<Self>> {
        let ((chores, asked), limit) = (mpsc::channel(), guard.max_helpers());
        if limit == 0 {
            return Ok(None);
        }
        let pool = Self { state: Arc::default(), chores, guard: Arc::clone(guard), limit };
        if !guard.application.is_interpreted() {
            pool.keep_one_spare(&mut pool.state.lock());
        }
        let keeper = pool.clone();
        thread::Builder::new().name("helpers".into()).spawn(move || keeper.keep(&asked))?;
        Ok(Some(pool))
    }

    fn keep(&self, asked: &mpsc::Receiver<Chore>) {
        loop {
            if let Ok(chore) = asked.recv_timeout(TUNING.helpers.idle_time) {
                let pool = self.clone();
                let spawned =
                    thread::Builder::new().name("helpers".into()).spawn(move || pool.work(chore));
                self.state.lock().coming -= usize::from(spawned.is_err());
            }
            let is_stale = |it: &Process| it.idle_since.elapsed() >= TUNING.helpers.idle_time;
            let stale = {
                let idle = &mut self.state.lock().idle;
                Vec::from_iter(idle.extract_if(..idle.len().saturating_sub(1), |it| is_stale(it)))
            };
            drop(stale);
        }
    }

    fn work(&self, chore: Chore) {
        let recalled = if let Chore::Recall(process) = chore { process.recall() } else { None };
        let process = recalled.map_or_else(|| Process::start(self.guard.application.version()), Ok);
        let mut state = self.state.lock();
        state.coming -= 1;
        match process {
            Ok(process) => {
                state.rest(process);
                if !std::mem::replace(&mut state.has_started, true) {
                    tracing::info!("a helper is ready for slow functions");
                }
            }
            Err(error) => {
                state.failed = Some(Instant::now());
                tracing::warn!(
                    "cannot start a helper, so slow functions hold up all calls: {error:#}"
                );
            }
        }
    }

    fn keep_one_spare(&self, state: &mut State) {
        let has_room = state.busy.values().sum::<usize>() < self.limit;
        if state.idle.is_empty() && state.coming == 0 && has_room && !state.is_broken() {
            self.order(Chore::Start, state);
        }
    }

    fn order(&self, chore: Chore, state: &mut State) {
        state.coming += 1;
        self.chores.send(chore).expect("the keeper never ends");
    }
}

impl State {
    fn is_broken(&self) -> bool {
        self.failed.is_some_and(|at| at.elapsed() < TUNING.helpers.idle_time)
    }

    fn rest(&mut self, mut process: Process) {
        process.idle_since = Instant::now();
        self.idle.push(process);
    }
}

impl Helpers for Pool {
    fn take(&mut self, function: FunctionId) -> Result<Box<dyn Helper>, NoHelper> {
        let state = &mut *self.state.lock();
        // Endless calls of one function leave helpers for the others.
        if state.busy.get(&function) >= Some(&self.limit.div_ceil(2)) {
            return Err(NoHelper::Busy);
        }
        while let Some(dead) = state.idle.pop_if(|it| link::is_closed(it.link.socket())) {
            self.order(Chore::Recall(dead), state);
        }
        let Some(process) = state.idle.pop() else {
            self.keep_one_spare(state);
            return Err(if state.is_broken() { NoHelper::Broken } else { NoHelper::Busy });
        };
        *state.busy.entry(function).or_default() += 1;
        let (pool, process) = (self.clone(), Some(process));
        Ok(Box::new(Lease { pool, process, function, sent: Some(Instant::now()) }))
    }
}

struct Lease {
    pool: Pool,
    process: Option<Process>,
    function: FunctionId,
    /// When the last message was, unless that failed.
    sent: Option<Instant>,
}

impl Lease {
    fn link(&mut self) -> &mut Link {
        &mut self.process.as_mut().expect("it is held until the lease ends").link
    }

    fn listen(&mut self, patience: Duration) -> Heard {
        let Some(sent) = self.sent else { return Heard::Lost };
        // A run in the step would have waited for a CPU too.
        let (link, limit) = (self.link(), patience * TUNING.helpers.starved_factor);
        while !link.is_ready_within(patience) {
            if link.has_unread() && sent.elapsed() < limit {
                continue;
            }
            let is_frozen = link.has_unread() && sent.elapsed() > TUNING.helpers.idle_time;
            self.pool.keep_one_spare(&mut self.pool.state.lock());
            return if is_frozen { Heard::Lost } else { Heard::Nothing };
        }
        match link.receive() {
            Ok(Frame::Message(message, took)) => Heard::Message(message, took),
            Ok(Frame::OverLimit) => {
                let function =
                    &self.pool.guard.application.functions()[usize::from(self.function.0)];
                tracing::warn!(%function, "a call has passed --call-time or --call-memory in its helper");
                Heard::OverLimit
            }
            _ => Heard::Lost,
        }
    }
}

impl Helper for Lease {
    fn send(&mut self, message: &[u8]) {
        let (guard, frame) =
            (Arc::clone(&self.pool.guard), Frame::Message(message.into(), Duration::ZERO));
        let is_sent = guard.wait_for_helper(|| self.link().send(&frame)).is_ok();
        self.sent = is_sent.then(Instant::now);
    }

    fn receive(&mut self, patience: Duration) -> Heard {
        Arc::clone(&self.pool.guard).wait_for_helper(|| self.listen(patience))
    }

    fn finish(mut self: Box<Self>) {
        self.process.take().into_iter().for_each(|process| self.pool.state.lock().rest(process));
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let state = &mut *self.pool.state.lock();
        *state.busy.get_mut(&self.function).expect("it was counted") -= 1;
        self.process.take().into_iter().for_each(|it| self.pool.order(Chore::Recall(it), state));
    }
}
