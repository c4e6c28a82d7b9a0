//! Sees a requested change to fewer workers through.
//!
//! A worker that was told to stop is not restarted. If it fails before its partitions have moved, the
//! others may be unable to hold them. So after such a failure, or if commits stop, the workers that
//! have left are started again. Once they are back in the cluster, they are told to stop again.

use std::time::Instant;

use tracing::warn;

use crate::Role;
use crate::readiness::Status;
use crate::supervisor::Supervisor;
use crate::tuning::TUNING;

pub(crate) struct Shrink {
    from: usize,
    to: usize,
    /// The newest epoch, and when it was first seen.
    epoch: (u64, Instant),
    /// Workers have been started again, and have yet to be told to stop.
    is_suspended: bool,
    /// All of them had left before that epoch was seen.
    have_left: bool,
}

impl Shrink {
    pub(crate) fn between(from: usize, to: usize) -> Option<Self> {
        let epoch = (0, Instant::now());
        (to < from).then_some(Self { from, to, epoch, is_suspended: false, have_left: false })
    }

    /// Whether some worker has been started again, or is about to be.
    pub(crate) fn is_held_up(&self, supervisor: &Supervisor) -> bool {
        self.is_suspended || supervisor.has_anyone_failed_to_leave()
    }

    /// Returns whether it is over, which only an epoch without the workers that have left shows.
    pub(crate) fn watch(&mut self, status: &Status, supervisor: &mut Supervisor) -> bool {
        if supervisor.has_anyone_failed_to_leave() {
            supervisor.forget_failures_to_leave();
            self.epoch = (status.epoch, Instant::now());
            self.restart_workers(supervisor);
        }
        if status.epoch <= self.epoch.0 {
            if self.epoch.1.elapsed() >= TUNING.autoscaler.stalled_after {
                self.restart_workers(supervisor);
            }
            return false;
        }
        if self.have_left {
            return true;
        }
        self.epoch = (status.epoch, Instant::now());
        let workers = supervisor.workers(true);
        let owners = workers.iter().filter(|name| status.has_worker(name)).count();
        if self.is_suspended && owners == workers.len().min(status.partitions) {
            self.is_suspended = false;
            workers.iter().skip(self.to).for_each(|name| supervisor.stop_worker(name));
        }
        self.have_left = !self.is_suspended && !supervisor.is_anyone_leaving();
        false
    }

    fn restart_workers(&mut self, supervisor: &mut Supervisor) {
        for _ in supervisor.listed_workers()..self.from {
            if supervisor.restart_stopped(Role::Worker) {
                warn!("restarting a worker that has left, since the others may not hold the state");
                (self.is_suspended, self.have_left) = (true, false);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use serde_json::json;

    use super::*;
    use crate::manifest::{Process, Role};
    use crate::readiness::wait_until;

    #[test]
    fn a_worker_that_fails_as_it_leaves_is_started_again_although_epochs_go_on() {
        for (exit_status, is_restarted) in [(0, false), (1, true)] {
            let (folder, timeout) = (tempfile::tempdir().unwrap(), Duration::from_secs(30));
            let mut supervisor = Supervisor::new(folder.path().into()).unwrap();
            let log_file = folder.path().join("worker.log");
            let script = format!(
                "trap 'exit {exit_status}' TERM; echo ready >&2; while :; do sleep 0.05; done"
            );
            let process = Process {
                name: "worker".into(),
                role: Role::Worker,
                pid: 0,
                command: ["sh", "-c", &script].map(String::from).into(),
                data_dir: None,
                log_file: log_file.clone(),
                namespace: None,
                metrics: None,
            };
            supervisor.start(process).unwrap();
            assert!(
                wait_until(timeout, || std::fs::metadata(&log_file).is_ok_and(|it| it.len() > 0))
            );
            let mut shrink = Shrink::between(1, 0).unwrap();
            supervisor.stop_worker("worker");
            assert!(wait_until(timeout, || {
                supervisor.poll(true);
                !supervisor.is_anyone_leaving()
            }));
            let status = json!({"epoch": 1, "partitions": 1, "busy_workers": 0, "workers": []});
            shrink.watch(&serde_json::from_value(status).unwrap(), &mut supervisor);
            assert_eq!(supervisor.listed_workers(), usize::from(is_restarted));
            assert_eq!(shrink.is_held_up(&supervisor), is_restarted);
        }
    }
}
