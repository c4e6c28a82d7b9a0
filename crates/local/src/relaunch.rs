//! `up`'s part in an upgrade: to run its nodes from another program, once the workers are at rest.
//!
//! All workers change at once, since two versions cannot share an epoch. If one of the new ones stops
//! before they have run an epoch, all go back. Gateways follow one by one, so that none lets in a
//! call that only the new workers know. The other nodes run none of the application, and change
//! when they next start.

use std::path::Path;
use std::time::Duration;

use anyhow::bail;
use tracing::info;

use crate::readiness::{Check, Status, StatusClient};
use crate::requests::Request;
use crate::supervisor::Supervisor;
use crate::{Interrupt, Program, Role, folder};

const TICK: Duration = Duration::from_millis(10);

/// Has the `up` in `dir` change to this process's own program, and waits until it has.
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
    /// Leaves `program` as the one that the nodes then run.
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

    /// Waits until they have run an epoch, or says how one failed.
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

    /// Says so if one fails instead. There is no deadline, because the workers may have much to load.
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
            if self.interrupt.comes_within(TICK) {
                bail!("the cluster is stopping");
            }
            self.supervisor.poll(true);
        }
        Ok(None)
    }
}
