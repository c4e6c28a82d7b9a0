//! The workers that a running cluster gains, by scaling or in an upgrade.

use std::collections::BTreeMap;
use std::path::Path;

use super::{Storage, TopologyBuilder};
use crate::manifest::Process;
use crate::program::Program;
use crate::readiness::StatusClient;

/// Creates the command lines of further workers.
pub(crate) struct WorkerFactory<'a> {
    pub(super) builder: TopologyBuilder<'a>,
    pub(super) storage: Storage,
    pub(super) coordinators: String,
    pub(super) planned: u16,
    /// By worker, the two values of `--listen`, `--metrics-listen` and `--data-dir` between which
    /// upgrades alternate.
    pub(super) places: BTreeMap<String, [[String; 3]; 2]>,
}

impl WorkerFactory<'_> {
    /// Returns the program until now.
    pub(crate) fn change_program(&mut self, next: Program) -> Program {
        std::mem::replace(&mut self.builder.program, next)
    }

    pub(crate) fn dir(&self) -> &Path {
        self.builder.dir
    }

    pub(crate) fn status_client(&self) -> &StatusClient {
        &self.builder.security.status_client
    }

    pub(crate) fn next_worker(&mut self) -> anyhow::Result<Process> {
        self.builder.worker(self.planned, &self.storage, &self.coordinators)?;
        self.planned += 1;
        Ok(self.builder.processes.pop().expect("the worker was just added"))
    }

    /// How many runners a version with actions gets.
    pub(crate) fn runners(&self) -> u16 {
        self.builder.args.runners
    }

    pub(crate) fn next_runner(&mut self, gateways: &[String]) -> anyhow::Result<Process> {
        self.builder.runner(gateways)?;
        Ok(self.builder.processes.pop().expect("the runner was just added"))
    }

    /// The same worker with another program, and with ports and a folder that let both run at once.
    pub(crate) fn successor(
        &mut self,
        worker: &Process,
        next: &Program,
    ) -> anyhow::Result<Process> {
        const OPTIONS: [&str; 3] = ["--listen", "--metrics-listen", "--data-dir"];
        let name = &worker.name;
        let own = OPTIONS.map(|option| worker.option(option).unwrap_or_default().to_owned());
        if !self.places.contains_key(name) {
            let mut address = || self.builder.free_address(name, 1).map(|it| it.to_string());
            let second = [address()?, address()?, format!("{}.b", own[2])];
            self.places.insert(name.clone(), [own.clone(), second]);
        }
        let other = self.places[name].iter().find(|it| **it != own).expect("the two differ");

        let mut command = next.words();
        command.extend_from_slice(&worker.command[self.builder.program.words().len()..]);
        for (option, value) in OPTIONS.iter().zip(other) {
            let place = command.iter().position(|word| word == option);
            command[place.expect("every worker has it") + 1].clone_from(value);
        }
        let metrics = Some(format!("{}/metrics", self.builder.security.url(&other[1])));
        Ok(Process { command, metrics, data_dir: Some(other[2].clone().into()), ..worker.clone() })
    }
}
