//! A build of Larkspur as a contender: its highest rate with a p99 of 100 ms and no refusal.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use epochwright_local::Cluster;
use serde_json::Value;

use super::{Comparison, Score, output};
use crate::cargo_in;

pub(super) struct Larkspur {
    pub name: String,
    program: PathBuf,
}

impl Larkspur {
    pub(super) fn build_checkout() -> anyhow::Result<Self> {
        Self::build("Epochwright".into(), &std::env::current_dir()?)
    }

    pub(super) fn build_revision(revision: &str) -> anyhow::Result<Self> {
        let git = |folder: &Path, arguments: &[&str]| {
            output(Command::new("git").arg("-C").arg(folder).args(arguments))
        };
        let checkout = std::env::current_dir()?;
        let commit = git(&checkout, &["rev-parse", "--short", revision])?.trim().to_owned();
        let copy = format!("target/revisions/{commit}");
        let folder = checkout.join(&copy);
        if !folder.exists() {
            git(&checkout, &["clone", "--quiet", "--shared", "--no-checkout", ".", &copy])?;
        }
        git(&folder, &["checkout", "--quiet", "--detach", &commit])?;
        Self::build(commit, &folder)
    }

    fn build(name: String, folder: &Path) -> anyhow::Result<Self> {
        cargo_in(folder, "build --release --locked --target-dir target")?;
        Ok(Self { name, program: folder.join("target/release/larkspur") })
    }

    /// The load always comes from `generator`, so that only the cluster differs.
    pub(super) fn highest_rate(
        &self,
        workload: &str,
        generator: &Self,
        comparison: &Comparison,
    ) -> anyhow::Result<Score> {
        let folder = tempfile::tempdir()?;
        let options: Vec<_> = comparison.up.split_whitespace().collect();
        let mut cluster = Cluster::start(&self.program, folder.path(), &options)?;
        let mut bench = Command::new(&generator.program);
        bench.arg("bench").args(workload.split_whitespace()).arg("--dir").arg(folder.path());
        bench.args([
            "--find-rate",
            "--rate",
            "1k",
            "--duration",
            &format!("{}s", comparison.seconds),
        ]);
        let json = output(&mut bench)?;
        cluster.stop()?;

        let name = format!("{} {}.jsonl", self.name, workload.replace("--", ""));
        let mut file =
            File::options().create(true).append(true).open(comparison.results.join(name))?;
        file.write_all(json.as_bytes())?;

        let search: Value = serde_json::from_str(&json)?;
        let mut trials = search["trials"].as_array().into_iter().flatten();
        let best = trials.find(|trial| trial["target_rate"] == search["highest_rate"]);
        Ok(Score {
            rate: search["highest_rate"].as_u64().unwrap_or(0),
            p99_ms: best
                .and_then(|trial| trial["committed"]["p99_ms"].as_f64())
                .unwrap_or(f64::NAN),
        })
    }
}
