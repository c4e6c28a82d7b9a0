//! One node's process: noticing that it has died or come back, and restarting it.

use std::os::unix::process::ExitStatusExt;
use std::process::{Child, ExitStatus};
use std::time::Instant;

use nix::sys::signal::Signal;
use tracing::{info, warn};

use crate::manifest::{Process, Role};
use crate::processes;
use crate::tuning::TUNING;

pub(super) struct Node {
    pub(super) process: Process,
    pub(super) state: State,
    pub(super) early_deaths: u32,
    /// Whether the node could not be started, or its last process exited by itself.
    gave_up: bool,
    pub(super) lifecycle: Lifecycle,
    /// It crashed or was killed after it had been told to stop.
    pub(super) failed_to_leave: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lifecycle {
    Serving,
    /// The worker was told to stop, and is handing its partitions over.
    Leaving,
    /// The worker or runner has stopped. The next new one reuses its name and ports.
    Gone,
    /// The worker died and was replaced. It serves again if someone restarts it.
    Replaced,
}

pub(super) enum State {
    Child {
        child: Child,
        since: Instant,
    },
    /// Running, but started by someone else.
    Adopted,
    Dead {
        until: Instant,
    },
}

impl Node {
    pub(super) fn start(mut process: Process) -> anyhow::Result<Self> {
        let child = process.spawn()?;
        process.pid = child.id();
        let state = State::Child { child, since: Instant::now() };
        Ok(Self {
            process,
            state,
            early_deaths: 0,
            gave_up: false,
            failed_to_leave: false,
            lifecycle: Lifecycle::Serving,
        })
    }

    /// Whether it could not be started, or exited by itself. Being killed is not a failure.
    pub(super) fn has_failed(&self) -> bool {
        self.gave_up || self.early_deaths >= TUNING.supervisor.max_early_deaths
    }

    pub(super) fn is_serving_worker(&self) -> bool {
        self.is_worker_that_is(Lifecycle::Serving)
    }

    pub(super) fn is_worker_that_is(&self, lifecycle: Lifecycle) -> bool {
        self.process.role == Role::Worker && self.lifecycle == lifecycle
    }

    pub(super) fn is_dead(&self) -> bool {
        matches!(self.state, State::Dead { .. })
    }

    /// Checks more than the pid, which may have been reused.
    fn is_running(&mut self) -> bool {
        match &mut self.state {
            State::Child { child, .. } => matches!(child.try_wait(), Ok(None)),
            State::Adopted => processes::writes_to(self.process.pid, &self.process.log_file),
            State::Dead { .. } => false,
        }
    }

    fn exit_status(&mut self) -> Option<ExitStatus> {
        let State::Child { child, .. } = &mut self.state else { return None };
        child.try_wait().ok()?
    }

    pub(super) fn kill(&mut self) {
        self.signal(Signal::SIGKILL);
        match std::mem::replace(&mut self.state, State::Dead { until: Instant::now() }) {
            State::Child { mut child, .. } => drop(child.wait()),
            State::Adopted => processes::await_exit(self.process.pid),
            State::Dead { .. } => {}
        }
    }

    pub(super) fn signal(&mut self, signal: Signal) {
        if self.is_running() {
            processes::signal(self.process.pid, signal);
        }
    }

    /// Polls the node at once, ignoring its restart delay.
    pub(super) fn poll_now(&mut self, restart: bool) {
        if let State::Dead { until } = &mut self.state {
            *until = Instant::now();
        }
        self.poll(restart, &[]);
    }

    /// `others` are processes that may write to its log file, but are not this node.
    pub(super) fn poll(&mut self, restart: bool, others: &[u32]) {
        match self.lifecycle {
            Lifecycle::Serving | Lifecycle::Replaced => self.watch(restart, others),
            Lifecycle::Leaving => {
                // A worker that restarts itself keeps its process ID, and forgets earlier signals.
                self.signal(Signal::SIGTERM);
                if !self.is_running() {
                    info!("{} has left", self.process.name);
                    // A worker that is still starting has no handler for the signal.
                    self.failed_to_leave = self.exit_status().is_some_and(|status| {
                        !status.success() && status.signal() != Some(Signal::SIGTERM as i32)
                    });
                    (self.lifecycle, self.early_deaths) = (Lifecycle::Gone, 0);
                    self.state = State::Dead { until: Instant::now() };
                }
            }
            Lifecycle::Gone => {}
        }
    }

    fn watch(&mut self, restart: bool, others: &[u32]) {
        let Process { name, log_file, .. } = &self.process;
        match &mut self.state {
            State::Child { child, since } => {
                if let Ok(Some(status)) = child.try_wait() {
                    warn!("{name} died ({status}); its log is {}", log_file.display());
                    let early = since.elapsed() < TUNING.supervisor.steady_after;
                    self.gave_up = status.code().is_some();
                    self.mark_dead(early);
                }
            }
            State::Adopted => {
                if !processes::writes_to(self.process.pid, log_file) {
                    warn!("{name} died; its log is {}", log_file.display());
                    self.mark_dead(false);
                }
            }
            State::Dead { until } if Instant::now() < *until => {}
            State::Dead { until } => match processes::node_process_except(log_file, others) {
                Some(pid) => {
                    info!("{name} is back, as process {pid}");
                    self.process.pid = pid;
                    (self.state, self.lifecycle) = (State::Adopted, Lifecycle::Serving);
                }
                None if restart => self.restart(),
                None => *until = Instant::now() + TUNING.supervisor.search_interval,
            },
        }
    }

    fn mark_dead(&mut self, early: bool) {
        self.early_deaths = if early { self.early_deaths + 1 } else { 0 };
        let delay = TUNING
            .supervisor
            .first_restart_delay
            .saturating_mul(2u32.saturating_pow(self.early_deaths));
        self.state =
            State::Dead { until: Instant::now() + delay.min(TUNING.supervisor.max_restart_delay) };
    }

    pub(super) fn restart(&mut self) {
        let spawned = self.process.spawn();
        self.gave_up = spawned.is_err();
        match spawned {
            Ok(child) => {
                info!("restarted {}, as process {}", self.process.name, child.id());
                self.process.pid = child.id();
                self.state = State::Child { child, since: Instant::now() };
            }
            Err(error) => {
                warn!("{error:#}");
                self.mark_dead(true);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::readiness::wait_until;

    #[test]
    fn a_leaving_worker_that_restarts_itself_is_told_again() {
        let folder = tempfile::tempdir().unwrap();
        let log_file = folder.path().join("log");
        let script = "trap 'exec sleep 100' TERM; echo ready >&2; while sleep 0.05; do :; done";
        let process = Process {
            name: "worker-0".into(),
            role: Role::Worker,
            pid: 0,
            command: ["sh", "-c", script].map(String::from).into(),
            data_dir: None,
            log_file: log_file.clone(),
            namespace: None,
            metrics: None,
        };
        let (mut node, timeout) = (Node::start(process).unwrap(), Duration::from_secs(30));
        assert!(wait_until(timeout, || std::fs::metadata(&log_file).is_ok_and(|it| it.len() > 0)));
        node.lifecycle = Lifecycle::Leaving;
        node.signal(Signal::SIGTERM);
        let has_left = wait_until(timeout, || {
            node.poll(true, &[]);
            node.lifecycle == Lifecycle::Gone
        });
        node.kill();
        assert!(has_left);
    }
}
