//! Sees a requested change to fewer workers through.
//!
//! A worker that was told to stop is not restarted. If it fails before its partitions have moved, the
//! others may be unable to hold them. So if commits stop, the workers that have left are started
//! again. Once they are back in the cluster, they are told to stop again.

use std::time::Instant;

use tracing::warn;

use crate::readiness::Status;
use crate::supervisor::Supervisor;
use crate::tuning::TUNING;

pub(crate) struct Shrink {
    from: usize,
    to: usize,
    /// The newest epoch, and when it was first seen.
    epoch: (u64, Instant),
    /// Workers have been started again, and have yet to be told to stop.
    pub(crate) is_suspended: bool,
    /// All of them had left before that epoch was seen.
    have_left: bool,
}

impl Shrink {
    pub(crate) fn between(from: usize, to: usize) -> Option<Self> {
        let epoch = (0, Instant::now());
        (to < from).then_some(Self { from, to, epoch, is_suspended: false, have_left: false })
    }

    /// Returns whether it is over, which only an epoch without the workers that have left shows.
    pub(crate) fn watch(&mut self, status: &Status, supervisor: &mut Supervisor) -> bool {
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
            if supervisor.restart_stopped_worker() {
                warn!("nothing commits, so a worker that has left is needed again");
                (self.is_suspended, self.have_left) = (true, false);
            }
        }
    }
}
