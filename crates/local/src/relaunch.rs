//! The part of an upgrade that `up` performs: it starts and stops processes, as an operator would.
//!
//! Each worker gets a *successor*, which runs the new program beside it under the same name. The
//! cluster hands over by itself. `up` then stops the old workers, and restarts the gateways one at
//! a time. They come last, so that none accepts a call that the workers do not know. Runners are replaced. The other
//! nodes run no application code, and change when they next start.
//!
//! If a successor fails, or the command ends, the successors are stopped instead. They are given up only
//! once a gateway has shown that they have not taken over.

use std::path::Path;

use anyhow::{anyhow, bail};
use tracing::info;

use crate::readiness::{Check, Status, wait_until};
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

pub(crate) struct Relaunch<'a, 'b> {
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
                if !caller.is_connected() && self.status().is_some() {
                    bail!("the upgrade command has ended");
                }
                // Only a gateway can tell `up` that the new version has taken over.
                self.tick(self.restart || self.status().is_none())?;
            }
            Ok(())
        });
        if let Err(error) = outcome {
            // The successors may take over before they stop. Then only they can replay their epochs.
            let survivor = self.stop_successors().filter(|it| *it != version);
            if !has_taken_over(self) {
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
            for runner in self.worker_factory.next_runners(self.gateways)? {
                self.supervisor.start(runner)?;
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

    /// Returns the version that goes on making cuts without the successors, once a gateway shows that.
    fn stop_successors(&mut self) -> Option<u64> {
        self.supervisor.kill_successors();
        while self.status().is_none() && self.tick(true).is_ok() {}
        // A gateway that has just come back is still reading the log.
        std::thread::sleep(TUNING.startup.check_timeout);
        let epoch = || self.status().map(|status| status.epoch);
        let before = epoch();
        let goes_on = wait_until(TUNING.supervisor.abandon_timeout, || epoch() > before);
        let status = self.status().filter(|_| goes_on && before.is_some())?;
        u64::from_str_radix(&status.version?, 16).ok()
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
