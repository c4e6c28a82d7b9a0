//! The part of an upgrade that `up` performs: it restarts its nodes from another program once the
//! workers have quiesced.
//!
//! All workers change at once, because two versions cannot share an epoch. If a new worker stops
//! before the new version has run an epoch, all workers go back to the old version. The gateways
//! follow one at a time, afterwards, so that none accepts a call that the workers do not know. The
//! other nodes run no application code, and change when they next start.

use std::path::Path;

use anyhow::bail;
use tracing::info;

use crate::readiness::{Check, Status, StatusClient};
use crate::requests::Request;
use crate::supervisor::Supervisor;
use crate::tuning::TUNING;
use crate::{Interrupt, Program, Role, folder};

/// Asks the `up` in `dir` to switch to this process's program, and waits until it has.
pub fn request(dir: &Path) -> anyhow::Result<()> {
    Request::Upgrade(Program::own()?).make(dir)
}

pub(crate) struct Relaunch<'a> {
    pub(crate) supervisor: &'a mut Supervisor,
    pub(crate) gateways: &'a [String],
    pub(crate) status_client: StatusClient,
    pub(crate) interrupt: &'a Interrupt,
    pub(crate) workers: Vec<String>,
}

impl Relaunch<'_> {
    /// Switches to `next`. On return, `program` is the program that the nodes run.
    pub(crate) fn run(&mut self, program: &mut Program, next: Program) -> anyhow::Result<()> {
        info!("changing to {}", next.words().join(" "));
        if let Some(failure) = self.change_workers(program, &next)? {
            if let Some(again) = self.change_workers(&next, program)? {
                bail!("{failure}\nThe previous program does not run either: {again}");
            }
            bail!("the workers have gone back to the previous program, because {failure}");
        }
        *program = next;

        for (name, url) in self.supervisor.serving(Role::Gateway).into_iter().zip(self.gateways) {
            let ready = Check::ready(&self.status_client, &name, url);
            let gateway = [name];
            self.supervisor.relaunch(&gateway);
            if let Some(failure) = self.await_nodes(&gateway, |_| ready.holds())? {
                bail!("the workers run the new program, but {failure}");
            }
        }
        Ok(())
    }

    /// Restarts the workers and waits until they have run an epoch. Returns the failure if one
    /// stops.
    fn change_workers(&mut self, from: &Program, to: &Program) -> anyhow::Result<Option<String>> {
        let view = self.status().map_or(0, |status| status.view);
        self.supervisor.change_program(from, to);
        self.supervisor.relaunch(&self.workers);
        let mut first_seen = None;
        self.await_nodes(&self.workers.clone(), |this| {
            let status = this.status().filter(|status| status.view > view);
            status.is_some_and(|now| now.epoch > *first_seen.get_or_insert(now.epoch))
        })
    }

    fn status(&self) -> Option<Status> {
        self.gateways.iter().find_map(|url| self.status_client.status(url))
    }

    /// Waits until the nodes are ready, or returns the failure of one. There is no deadline,
    /// because the workers may have much to load.
    fn await_nodes(
        &mut self,
        names: &[String],
        mut are_ready: impl FnMut(&Self) -> bool,
    ) -> anyhow::Result<Option<String>> {
        while !are_ready(self) {
            if let Some(node) = self.supervisor.first_failed(names) {
                return Ok(Some(format!(
                    "{} stopped; {}",
                    node.name,
                    folder::tail(&node.log_file)
                )));
            }
            if self.interrupt.comes_within(TUNING.supervisor.upgrade_tick) {
                bail!("the cluster is stopping");
            }
            self.supervisor.poll(true);
        }
        Ok(None)
    }
}
