//! Moves the log of an earlier release's replicated folder from its three Kafka brokers to three replicas.
//!
//! The brokers run on [copies](super::working_copy) of their folders, with their old ports and settings. The new
//! replicas run in this process.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Child;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use epochwright_link::{IssueArgs, Links, write_secret};
use epochwright_local::leave_kafka::{self, Folders};
use epochwright_local::{folder, wait_until};
use epochwright_log::Move;
use epochwright_log::embedded::Server;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use tracing::info;

use super::{Installation, install, working_copy};
use crate::Lease;

/// These override a broker's own settings. It deletes nothing, and a busy machine causes no elections.
const SETTINGS: &str = "
log.initial.task.delay.ms=86400000
broker.session.timeout.ms=4000
controller.quorum.fetch.timeout.ms=4000
replica.lag.time.max.ms=30000
num.replica.fetchers=1
";

/// What a broker logs once it serves.
const STARTED: &str = "Kafka Server started";
/// A broker checks all its records before it answers.
const START_TIMEOUT: Duration = Duration::from_secs(1800);

/// Moves the log of the cluster in `dir`, with the Kafka that is installed in `tools`.
pub fn leave(dir: &Path, tools: &Path) -> anyhow::Result<()> {
    leave_kafka::run(dir, |folders| copy(&install(tools)?, folders))
}

fn copy(kafka: &Installation, folders: &Folders) -> anyhow::Result<()> {
    let Folders { cluster, scratch, brokers, ports, replicas } = folders;
    info!("copying the brokers' folders, and starting Kafka on the copies");
    let copies = [0, 1, 2].map(|node| scratch.join(format!("broker-{node}")));
    working_copy::make(&brokers.each_ref().map(|it| it.join("data")), &copies)?;
    let start = |node: usize| Broker::start(kafka, &brokers[node], &copies[node], cluster);
    let mut running = [start(0)?, start(1)?, start(2)?];
    running.iter_mut().try_for_each(Broker::await_start)?;

    let addresses = (0..3).map(|node| format!("{}:{}", running[node].host, ports[node]));
    let mut old = format!("kafka://{}", Vec::from_iter(addresses).join(","));
    if running[0].has_password {
        old += &format!("?security={}", cluster.join("secrets/kafka.properties").display());
    }
    let (dir, hosts) = (scratch.join("credentials"), vec!["127.0.0.1".into()]);
    let links = Links::mutual(&IssueArgs { dir, hosts, days: 30, renew: false }.issue()?)?;
    let lease = Lease::acquire()?;
    let addresses = [0, 1, 2].map(|nth| format!("127.0.0.1:{}", lease.first + nth));
    let new = format!("embedded://{}", addresses.join(","));
    tokio::runtime::Runtime::new()?.block_on(async {
        let mut servers = Vec::new();
        for (number, dir) in replicas.iter().enumerate() {
            servers.push(Server::start_replica(&links, &addresses, number, dir).await?);
        }
        Move::between(&links, [&old.parse()?, &new.parse()?]).await?.run_from_disposable().await?;
        for server in servers {
            server.stop().await;
        }
        Ok(())
    })
}

/// It is killed when it is dropped, or when this process dies.
struct Broker {
    child: Child,
    output: PathBuf,
    host: String,
    has_password: bool,
}

impl Broker {
    #[allow(unsafe_code)]
    fn start(
        kafka: &Installation,
        old: &Path,
        data: &Path,
        cluster: &Path,
    ) -> anyhow::Result<Self> {
        let file = old.join("node.properties");
        let own =
            fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let listener = own.lines().find_map(|line| line.strip_prefix("listeners=CLIENT://"));
        let host = listener.and_then(|it| Some(it.split(',').next()?.rsplit_once(':')?.0));
        let host = host.with_context(|| format!("{} has no listener", file.display()))?.into();
        let properties = data.with_extension("properties");
        write_secret(&properties, &format!("{own}{SETTINGS}log.dirs={}\n", data.display()))?;

        let name = data.file_name().context("it has no name")?;
        let output = folder::logs(cluster).join(name).with_extension("log");
        let (mut java, file) = (kafka.broker(&properties)?, File::create(&output)?);
        java.stdout(file.try_clone()?).stderr(file);
        // SAFETY: Between fork and exec this makes one system call, and allocates nothing.
        unsafe { java.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
        let child = java.spawn().context("cannot start Java")?;
        Ok(Self { child, output, host, has_password: own.contains("SASL_PLAINTEXT") })
    }

    fn await_start(&mut self) -> anyhow::Result<()> {
        let says_so = || fs::read_to_string(&self.output).is_ok_and(|it| it.contains(STARTED));
        let mut has_ended = || !matches!(self.child.try_wait(), Ok(None));
        wait_until(START_TIMEOUT, || says_so() || has_ended());
        if has_ended() {
            bail!("a broker has stopped; {}", folder::tail(&self.output));
        }
        ensure!(says_so(), "a broker does not start; {}", folder::tail(&self.output));
        Ok(())
    }
}

impl Drop for Broker {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
