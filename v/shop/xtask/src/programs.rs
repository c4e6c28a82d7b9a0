//! The workspace's test programs, which are built once and then run without cargo.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use serde_json::Value;

use crate::jobs::{Job, Pool, tests_per_slot};

/// The packages whose tests belong in [`Pool::Compute`].
const CPU_BOUND: [&str; 3] = ["sim", "engine", "fuzz"];

/// The modules of the slow tests that count views or members. A crowded machine slows some workers more
/// than others, and the cluster then relieves those.
const NEED_QUIET: [&str; 2] = ["chaos::", "zones::"];

pub(crate) struct TestProgram {
    /// The path of its main file, from the repository's root.
    pub(crate) source: String,
    program: PathBuf,
    folder: PathBuf,
}

/// Also builds `larkspur` and the other programs that tests start.
pub(crate) fn build(targets: &str) -> anyhow::Result<Vec<TestProgram>> {
    let mut build = Command::new("cargo");
    build.args(["test", "--workspace", "--locked", "--no-run"]).args(targets.split_whitespace());
    build.arg("--message-format=json-render-diagnostics").stderr(Stdio::inherit());
    let built = crate::without_cargo_variables(&mut build).output()?;
    ensure!(built.status.success(), "the tests do not build");

    let (root, mut programs) = (std::env::current_dir()?, Vec::new());
    for line in String::from_utf8(built.stdout)?.lines() {
        let message: Value = serde_json::from_str(line)?;
        if message["executable"].is_string() && message["profile"]["test"] == true {
            let path = |value: &Value| value.as_str().map(PathBuf::from).context("no path");
            let source = path(&message["target"]["src_path"])?;
            programs.push(TestProgram {
                source: source.strip_prefix(&root)?.display().to_string(),
                program: path(&message["executable"])?,
                folder: path(&message["manifest_path"])?.with_file_name(""),
            });
        }
    }
    programs.sort_by_key(|it| it.source.clone());
    Ok(programs)
}

impl TestProgram {
    fn pool(&self) -> Pool {
        let is_cpu_bound = self.source.split(['/', '-']).any(|word| CPU_BOUND.contains(&word));
        if is_cpu_bound { Pool::Compute } else { Pool::Timed }
    }

    fn job(&self, name: String) -> Job {
        let mut job = Job::new(name, self.pool(), &self.program);
        job.command.current_dir(&self.folder);
        if self.pool() == Pool::Timed {
            job.command.args(["--test-threads", &tests_per_slot()]);
        }
        job
    }

    pub(crate) fn quick_tests(&self) -> Job {
        self.job(self.source.clone())
    }

    /// A job for each ignored test, so that no slot idles while a program's last test runs.
    pub(crate) fn slow_tests(&self) -> anyhow::Result<Vec<Job>> {
        let listed = Command::new(&self.program).args(["--list", "--ignored"]).output()?;
        ensure!(listed.status.success(), "cannot list the tests of {}", self.source);
        let listed = String::from_utf8(listed.stdout)?;
        let job = |test: &str| {
            let mut job = self.job(format!("slow {} {test}", self.source));
            job.needs_quiet = NEED_QUIET.iter().any(|module| test.starts_with(module));
            job.with("--ignored --exact").with(test)
        };
        Ok(listed.lines().filter_map(|line| line.strip_suffix(": test")).map(job).collect())
    }
}
