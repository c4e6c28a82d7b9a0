//! A build of Larkspur as a contender: its highest rate with a p99 of 100 ms and no refusal, or its
//! p99 at a given rate.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use epochwright_infra::Cluster;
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

    pub(super) fn build_baseline(revision: &str) -> anyhow::Result<Self> {
        if Path::new(revision).join("Cargo.toml").exists() {
            let folder = std::fs::canonicalize(revision)?;
            let name = folder.file_name().unwrap_or_default().display().to_string();
            return Self::build(name, &folder);
        }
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
        cargo_in(folder, "build --quiet --release --locked --target-dir target")?;
        Ok(Self { name, program: folder.join("target/release/larkspur") })
    }

    /// The load always comes from `generator`, so that only the cluster differs.
    pub(super) fn score(
        &self,
        workload: &str,
        first_rate: u64,
        generator: &Self,
        comparison: &Comparison,
    ) -> anyhow::Result<Score> {
        let folder = tempfile::tempdir()?;
        let options: Vec<_> = comparison.up.split_whitespace().collect();
        let mut cluster = Cluster::start(&self.program, folder.path(), &options)?;
        let mut bench = Command::new(&generator.program);
        bench.arg("bench").args(workload.split_whitespace()).arg("--dir").arg(folder.path());
        bench.args([format!("--rate={first_rate}"), format!("--duration={}s", comparison.seconds)]);
        bench.args((!comparison.no_search).then_some("--find-rate"));
        let json = output(&mut bench)?;
        cluster.stop()?;

        let name = format!("{} {}.jsonl", self.name, workload.replace("--", ""));
        let mut file =
            File::options().create(true).append(true).open(comparison.results.join(name))?;
        file.write_all(json.as_bytes())?;

        let json: Value = serde_json::from_str(&json)?;
        let best = match json["trials"].as_array() {
            Some(trials) => trials.iter().find(|it| it["target_rate"] == json["highest_rate"]),
            None => Some(&json),
        };
        let best = best.unwrap_or(&Value::Null);
        let count = |name| best[name].as_u64().unwrap_or(0);
        Ok(Score {
            rate: count("rate"),
            p99_ms: best["committed"]["p99_ms"].as_f64().unwrap_or(f64::NAN),
            retried: count("refused") + count("lost"),
        })
    }
}
