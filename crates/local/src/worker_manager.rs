//! Changes the number of workers of a running cluster, on request or by autoscaling, and changes
//! their program in an upgrade.
//!
//! Resizing only starts workers or sends them SIGTERM. The cluster moves the partitions by itself,
//! and the gateways' status shows when it has finished. Changes are made one at a time.

use std::time::Instant;

use anyhow::anyhow;
use tracing::{info, warn};

use crate::autoscaler::Autoscaler;
use crate::readiness::Status;
use crate::relaunch::{Relaunch, SurvivingVersion};
use crate::requests::{Caller, Request, Requests};
use crate::shrink::Shrink;
use crate::supervisor::Supervisor;
use crate::topology::WorkerFactory;
use crate::tuning::TUNING;
use crate::{Interrupt, Role};

pub(crate) struct WorkerManager<'a> {
    worker_factory: WorkerFactory<'a>,
    requests: Requests,
    autoscaler: Option<Autoscaler>,
    gateways: Vec<String>,
    restart: bool,
    surviving_version: SurvivingVersion,
    origin: Instant,
    last_reading: Instant,
    resizing: Option<Resizing>,
    /// It outlasts `resizing`, since the workers that were told to stop go on waiting.
    shrink: Option<Shrink>,
    /// The answer to an upgrade, delayed until `cluster.json` shows the new processes.
    upgraded: Option<(Caller, anyhow::Result<()>)>,
}

struct Resizing {
    caller: Option<Caller>,
    began: Instant,
    /// The epoch at which the right workers were first seen to own the partitions.
    moved_at: Option<u64>,
}

impl<'a> WorkerManager<'a> {
    pub(crate) fn new(
        worker_factory: WorkerFactory<'a>,
        requests: Requests,
        autoscaler: Option<Autoscaler>,
        gateways: Vec<String>,
        restart: bool,
        surviving_version: SurvivingVersion,
    ) -> Self {
        let (origin, last_reading, resizing) = (Instant::now(), Instant::now(), None);
        Self {
            worker_factory,
            requests,
            autoscaler,
            gateways,
            restart,
            surviving_version,
            origin,
            last_reading,
            resizing,
            shrink: None,
            upgraded: None,
        }
    }

    /// Call this only while `cluster.json` is up to date, because it may report success to a
    /// caller.
    pub(crate) fn poll(&mut self, supervisor: &mut Supervisor, interrupt: &Interrupt) {
        if self.shrink.is_some()
            && let Some(status) = self.reading()
        {
            self.shrink.take_if(|shrink| shrink.watch(&status, supervisor));
        }
        if let Some((caller, outcome)) = self.upgraded.take() {
            caller.answer(&outcome);
        } else if let Some(mut resizing) = self.resizing.take() {
            if self.has_moved(&mut resizing, supervisor) {
                self.shrink = None;
                resizing.end(&Ok(()));
            } else if let Some(workers) = self.size_to_go_back_to() {
                warn!("the change to fewer workers has not finished; they may lack the memory");
                self.begin(supervisor, workers, None);
            } else if resizing.began.elapsed() > TUNING.autoscaler.resize_timeout {
                let error = anyhow!("the partitions have not moved; see the coordinators' logs");
                resizing.end(&Err(error));
            } else {
                self.resizing = Some(resizing);
            }
        } else if let Some((request, caller)) = self.requests.take() {
            match request {
                Request::Scale(workers) => {
                    self.autoscaler.iter_mut().for_each(Autoscaler::reset);
                    let from = supervisor.listed_workers();
                    supervisor.forget_failures_to_leave();
                    self.shrink = Shrink::between(from, workers.into()).filter(|_| self.restart);
                    self.begin(supervisor, workers, Some(caller));
                }
                Request::Upgrade(..) if !caller.is_connected() => {}
                Request::Upgrade(next, version) => {
                    let Self { worker_factory, gateways, restart, .. } = self;
                    let mut relaunch = Relaunch {
                        surviving_version: self.surviving_version,
                        supervisor,
                        worker_factory,
                        gateways,
                        interrupt,
                        restart: *restart,
                    };
                    let outcome = relaunch.run(next, version, &caller);
                    self.upgraded = Some((caller, outcome));
                }
            }
        } else if let Some(workers) = self.size_for_the_load(supervisor) {
            self.begin(supervisor, workers, None);
        }
    }

    fn size_for_the_load(&mut self, supervisor: &Supervisor) -> Option<u16> {
        let status = self.autoscaler_reading()?;
        let workers = supervisor.workers(self.restart).len().max(1) as u16;
        self.autoscaler.as_mut()?.read(self.origin.elapsed(), workers, status.busy_workers)
    }

    fn size_to_go_back_to(&mut self) -> Option<u16> {
        let status = self.autoscaler_reading()?;
        self.autoscaler.as_mut()?.watch(self.origin.elapsed(), status.epoch)
    }

    fn autoscaler_reading(&mut self) -> Option<Status> {
        self.autoscaler.as_ref().filter(|_| self.shrink.is_none())?;
        self.reading()
    }

    /// A gateway's status, if the next reading is due.
    fn reading(&mut self) -> Option<Status> {
        if self.last_reading.elapsed() < TUNING.autoscaler.reading_interval {
            return None;
        }
        self.last_reading = Instant::now();
        self.gateways.iter().find_map(|url| self.worker_factory.status_client().status(url))
    }

    fn begin(&mut self, supervisor: &mut Supervisor, workers: u16, caller: Option<Caller>) {
        info!("changing to {workers} workers");
        let resizing = Resizing { caller, began: Instant::now(), moved_at: None };
        match self.resize(supervisor, workers.into()) {
            Ok(()) => self.resizing = Some(resizing),
            error => resizing.end(&error),
        }
    }

    fn resize(&mut self, supervisor: &mut Supervisor, workers: usize) -> anyhow::Result<()> {
        if !self.restart {
            supervisor.mark_dead_workers_replaced();
        }
        let present = supervisor.workers(true);
        present.iter().skip(workers).for_each(|name| supervisor.stop_worker(name));
        for _ in present.len()..workers {
            if !supervisor.restart_stopped(Role::Worker) {
                supervisor.start(self.worker_factory.next_worker()?)?;
            }
        }
        Ok(())
    }

    /// Whether the partitions have moved. A worker that dies and will not be restarted is not
    /// waited for.
    fn has_moved(&self, resizing: &mut Resizing, supervisor: &Supervisor) -> bool {
        if supervisor.is_anyone_leaving()
            || self.shrink.as_ref().is_some_and(|it| it.is_held_up(supervisor))
        {
            return false;
        }
        let expected = supervisor.workers(self.restart);
        let statuses = Vec::from_iter(
            self.gateways.iter().filter_map(|url| self.worker_factory.status_client().status(url)),
        );
        let is_right = |status: &Status| {
            let owners = expected.iter().filter(|name| status.has_worker(name)).count();
            owners == expected.len().min(status.partitions) && owners == status.worker_count()
        };
        let epoch = statuses.iter().map(|status| status.epoch).max();
        let epoch = epoch.filter(|_| statuses.iter().all(is_right));
        resizing.moved_at = epoch.map(|epoch| resizing.moved_at.unwrap_or(epoch));
        // Only a new epoch shows that the new owners have their partitions.
        epoch > resizing.moved_at
    }
}

impl Resizing {
    fn end(self, outcome: &anyhow::Result<()>) {
        match outcome {
            Ok(()) => info!("the partitions have moved, after {:.1?}", self.began.elapsed()),
            Err(error) => warn!("{error:#}"),
        }
        if let Some(caller) = self.caller {
            caller.answer(outcome);
        }
    }
}
