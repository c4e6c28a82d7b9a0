//! Measures what credentials cost: the same checked sale with and without them, in turns.

use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use epochwright_infra::Cluster;
use epochwright_local::Role;
use serde_json::Value;

use crate::{cargo, run};

const PROGRAM: &str = "target/release/larkspur";
const ROLES: [Role; 4] = [Role::Gateway, Role::Worker, Role::Log, Role::Coordinator];
/// Linux reports CPU time in hundredths of a second.
const MICROSECONDS_PER_TICK: f64 = 1e4;

#[derive(clap::Args)]
pub(crate) struct Tls {
    /// The options of `up`
    #[arg(long, default_value = "--workers 4", allow_hyphen_values = true)]
    up: String,
    /// The options of `bench all-buy`
    #[arg(long, default_value = "--rate 100k --duration 10s", allow_hyphen_values = true)]
    bench: String,
    /// How many times to run each
    #[arg(long, default_value_t = 3)]
    rounds: u32,
}

impl Tls {
    pub(crate) fn run(&self) -> anyhow::Result<()> {
        cargo("build --release --locked")?;
        let credentials = tempfile::tempdir()?;
        run(Command::new(PROGRAM).args(["credentials", "--dir"]).arg(credentials.path()))?;
        println!("\nCPU time in µs per call, including set-up calls and closing reads:\n");
        println!("| | gateways | workers | log | coordinators | all | p99, ms |");
        println!("|---|--:|--:|--:|--:|--:|--:|");
        for _ in 0..self.rounds {
            println!("| plain | {} |", self.measure(None)?);
            println!("| TLS | {} |", self.measure(Some(credentials.path()))?);
        }
        Ok(())
    }

    fn measure(&self, credentials: Option<&Path>) -> anyhow::Result<String> {
        let folder = tempfile::tempdir()?;
        let mut options = Vec::from_iter(self.up.split_whitespace());
        let mut bench = Command::new(PROGRAM);
        bench.args(["bench", "all-buy", "--dir"]).arg(folder.path());
        if let Some(credentials) = credentials {
            options.extend(["--credentials", credentials.to_str().context("a UTF-8 TMPDIR")?]);
            bench.arg("--token-file").arg(credentials.join("call.token"));
        }
        let mut cluster = Cluster::start(PROGRAM, folder.path(), &options)?;
        let before = ticks(&cluster)?;
        let output = bench.args(self.bench.split_whitespace()).stdin(Stdio::null()).output()?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let spent = ticks(&cluster)?.into_iter().zip(before).map(|(after, before)| after - before);
        cluster.stop()?;

        let report: Value = serde_json::from_slice(&output.stdout)?;
        let number = |value: &Value| value.as_f64().unwrap_or(f64::NAN);
        let per_call = |ticks| ticks * MICROSECONDS_PER_TICK / number(&report["check"]["replayed"]);
        let mut row = Vec::from_iter(spent.map(per_call));
        row.extend([row.iter().sum(), number(&report["committed"]["p99_ms"])]);
        Ok(Vec::from_iter(row.iter().map(|figure| format!("{figure:.2}"))).join(" | "))
    }
}

/// The user and system time so far, for each of [`ROLES`].
fn ticks(cluster: &Cluster) -> anyhow::Result<Vec<f64>> {
    let of_node = |pid: u32| -> anyhow::Result<f64> {
        let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let (_, fields) = stat.rsplit_once(") ").context("an unknown form of /proc")?;
        fields.split(' ').skip(11).take(2).map(|field| Ok(field.parse::<f64>()?)).sum()
    };
    let of_role = |role| cluster.manifest().with_role(role).map(|node| of_node(node.pid)).sum();
    ROLES.into_iter().map(of_role).collect()
}
