//! The part of an upgrade that `up` performs: it starts and stops processes, as an operator would.
//!
//! Each worker gets a *successor*, which runs the new program beside it under the same name. The
//! cluster hands over by itself. `up` then stops the old workers, and restarts the gateways one at
//! a time. They come last, so that none accepts a call that the workers do not know. Runners are replaced. The other
//! nodes run no application code, and change when they next start.
//!
//! If a successor fails, or the command ends, the successors are stopped instead. They are given up only
//! once the control log has shown that they have not taken over. A gateway may be down, or behind.

use std::path::Path;
use std::thread;

use anyhow::{Context, anyhow, bail};
use tracing::{info, warn};

use crate::readiness::{Check, Status};
use crate::requests::{Caller, Request};
use crate::supervisor::Supervisor;
use crate::topology::WorkerFactory;
use crate::tuning::TUNING;
use crate::{Interrupt, Process, Program, Role, builds, folder};

/// Asks the `up` in `dir` to switch to this process's program, whose version has this hash, and
/// waits until it has.
pub fn request(dir: &Path, version: u64) -> anyhow::Result<()> {
    let (program, _lock) = builds::keep_own(dir, version)?;
    Request::Upgrade(program, version).make(dir)
}

/// Reads which version runs this worker's cluster, now that the workers of the version `killed` are
/// dead. It waits for as long as the log is unavailable. `None` means that they have the newest view
/// but have made no cut, and that no other workers have taken their place yet.
pub type SurvivingVersion = fn(worker: &Process, killed: u64) -> anyhow::Result<Option<u64>>;

pub(crate) struct Relaunch<'a, 'b> {
    pub(crate) surviving_version: SurvivingVersion,
    pub(crate) supervisor: &'a mut Supervisor,
    pub(crate) worker_factory: &'a mut WorkerFactory<'b>,
    pub(crate) gateways: &'a [String],
    pub(crate) interrupt: &'a Interrupt,
    pub(crate) restart: bool,
}

impl Relaunch<'_, '_> {
    pub(crate) fn run(
        &mut self,
        next: Program,
        version: u64,
        caller: &Caller,
    ) -> anyhow::Result<()> {
        info!("changing to {}", next.words().join(" "));
        let name = Some(format!("{version:016x}"));
        let has_taken_over = |this: &Self| this.status().is_some_and(|it| it.version == name);
        let outcome = self.start_successors(&next).and_then(|()| {
            while !has_taken_over(self) {
                if let Some(failed) = self.supervisor.failed_successor() {
                    return Err(failure(failed));
                }
                if !caller.is_connected() {
                    bail!("the upgrade command has ended");
                }
                // `up` needs a gateway to see the handover.
                self.tick(self.restart || self.status().is_none())?;
            }
            Ok(())
        });
        if let Err(error) = outcome {
            // The successors may take over before they stop. Then only they can replay their epochs.
            let survivor = self.stop_successors(version).unwrap_or_else(|error| {
                warn!("cannot tell which version runs the cluster: {error:#}");
                has_taken_over(self).then_some(version)
            });
            if survivor != Some(version) {
                survivor
                    .into_iter()
                    .for_each(|it| builds::keep_only(self.worker_factory.dir(), it));
                self.supervisor.forget_successors();
                bail!("the cluster has gone back to the previous program, because {error:#}");
            }
        }
        let previous = self.worker_factory.change_program(next.clone());
        self.supervisor.change_program(&previous, &next);
        self.supervisor.promote_successors();
        self.replace_runners(&next)?;

        for (name, url) in self.supervisor.serving(Role::Gateway).into_iter().zip(self.gateways) {
            let ready = Check::ready(self.worker_factory.status_client(), &name, url);
            self.supervisor.relaunch(&name);
            while !ready.holds() {
                if let Some(failed) = self.supervisor.failed(&name) {
                    bail!("the workers run the new program, but {}", failure(failed));
                }
                self.tick(true)?;
            }
        }
        builds::keep_only(self.worker_factory.dir(), version);
        Ok(())
    }

    /// The old ones can claim nothing now, and stop once their attempts have ended.
    fn replace_runners(&mut self, next: &Program) -> anyhow::Result<()> {
        for name in self.supervisor.serving(Role::Runner) {
            self.supervisor.stop_worker(&name);
        }
        if next.command().arg("has-actions").output()?.status.success() {
            for _ in 0..self.worker_factory.runners() {
                if !self.supervisor.restart_stopped(Role::Runner) {
                    self.supervisor.start(self.worker_factory.next_runner(self.gateways)?)?;
                }
            }
        }
        Ok(())
    }

    fn start_successors(&mut self, next: &Program) -> anyhow::Result<()> {
        let names = self.supervisor.workers(self.restart);
        let workers = self.supervisor.processes().into_iter().filter(|it| names.contains(&it.name));
        for worker in workers {
            self.supervisor.start_successor(self.worker_factory.successor(&worker, next)?)?;
        }
        Ok(())
    }

    fn stop_successors(&mut self, version: u64) -> anyhow::Result<Option<u64>> {
        self.supervisor.kill_successors();
        let worker = self.supervisor.processes().into_iter().find(|it| it.role == Role::Worker);
        let (worker, read) = (worker.context("it has no workers")?, self.surviving_version);
        let reading = thread::spawn(move || read(&worker, version));
        while !reading.is_finished() {
            self.tick(self.restart)?;
        }
        reading.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn status(&self) -> Option<Status> {
        self.gateways.iter().find_map(|url| self.worker_factory.status_client().status(url))
    }

    /// There is no deadline, because the workers may have much to load.
    fn tick(&mut self, restart: bool) -> anyhow::Result<()> {
        if self.interrupt.comes_within(TUNING.supervisor.tick) {
            bail!("the cluster is stopping");
        }
        self.supervisor.poll(restart);
        Ok(())
    }
}

fn failure(node: &Process) -> anyhow::Error {
    anyhow!("the new {} stopped; {}", node.name, folder::tail(&node.log_file))
}
