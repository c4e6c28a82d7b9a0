//! What the nodes have used, by the kernel's account.

use std::time::Instant;
use std::{fmt, fs};

use anyhow::Context;
use epochwright_infra::Cluster;
use epochwright_local::Role;

/// The kernel counts CPU time in hundredths of a second.
const TICKS: f64 = 100.0;

pub(crate) struct Usage {
    at: Instant,
    /// Of the crowd's gateway, the workers, the log and this process: seconds, or cores after `since`.
    cpu: [f64; 4],
}

impl Usage {
    pub(crate) fn of(cluster: &Cluster) -> anyhow::Result<Self> {
        let of_role = |role| -> anyhow::Result<f64> {
            cluster.manifest().with_role(role).map(|it| cpu_seconds(it.pid)).sum()
        };
        let (gateway, own) =
            (cpu_seconds(cluster.pid("gateway-0")?)?, cpu_seconds(std::process::id())?);
        Ok(Self {
            at: Instant::now(),
            cpu: [gateway, of_role(Role::Worker)?, of_role(Role::Log)?, own],
        })
    }

    pub(crate) fn since(self, before: &Self) -> Self {
        let seconds = (self.at - before.at).as_secs_f64();
        Self { cpu: std::array::from_fn(|at| (self.cpu[at] - before.cpu[at]) / seconds), ..self }
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [gateway, workers, log, clients] = self.cpu;
        write!(
            f,
            "cores: gateway {gateway:.2} workers {workers:.2} log {log:.2} clients {clients:.2}"
        )
    }
}

/// The field with this number in proc_pid_stat(5).
fn stat(process: u32, field: usize) -> anyhow::Result<f64> {
    let text = fs::read_to_string(format!("/proc/{process}/stat"))?;
    let value = text.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(field - 3));
    Ok(value.context("a field is missing")?.parse()?)
}

fn cpu_seconds(process: u32) -> anyhow::Result<f64> {
    Ok((stat(process, 14)? + stat(process, 15)?) / TICKS)
}

pub(crate) fn resident_bytes(process: u32) -> anyhow::Result<f64> {
    Ok(stat(process, 24)? * 4096.0)
}
