//! The workspace's test programs, which are built once and then run without cargo.

use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, ensure};
use serde_json::Value;

use crate::jobs::{Job, Pool, quick_test_slots, quick_tests_at_once};

/// The packages and programs whose tests belong in [`Pool::Compute`].
const CPU_BOUND: [&str; 4] = ["sim", "engine", "fuzz", "coordinator"];

/// These slow tests count views or members. The cluster leaves out a worker that is slower than the others, unless
/// the whole machine is busy.
const RUN_LAST: [&str; 2] = ["chaos::", "zones::"];

/// The programs of quick tests that a crowded core can fail.
const NEED_QUIET: [&str; 3] = [
    // These allow no failed append, and so no timeout and no election.
    "crates/log/tests/",
    // These must get much work done within a deadline of the system's.
    "crates/gateway/tests/",
    "testing/apps/rogue/tests/",
];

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
    /// `subject` is a test's name or the program's source.
    fn pool(&self, subject: &str) -> Pool {
        if self.source.split(['/', '-']).any(|word| CPU_BOUND.contains(&word)) {
            Pool::Compute
        } else if RUN_LAST.iter().any(|start| subject.starts_with(start)) {
            Pool::Last
        } else if NEED_QUIET.iter().any(|start| subject.starts_with(start)) {
            Pool::Quiet
        } else {
            Pool::Timed
        }
    }

    fn job(&self, name: String, pool: Pool) -> Job {
        let mut job = Job::new(name, pool, &self.program);
        job.command.current_dir(&self.folder);
        job
    }

    pub(crate) fn quick_tests(&self) -> Job {
        let pool = self.pool(&self.source);
        let job = self.job(self.source.clone(), pool);
        let threads = format!("--test-threads {}", quick_tests_at_once());
        match pool {
            Pool::Timed => job.with(&threads).taking(quick_test_slots()),
            Pool::Quiet => job.with(&threads),
            _ => job,
        }
    }

    /// A job for each ignored test, so that no slot idles while a program's last test runs.
    pub(crate) fn slow_tests(&self) -> anyhow::Result<Vec<Job>> {
        let listed = Command::new(&self.program).args(["--list", "--ignored"]).output()?;
        ensure!(listed.status.success(), "cannot list the tests of {}", self.source);
        let listed = String::from_utf8(listed.stdout)?;
        let job = |test: &str| {
            let job = self.job(format!("slow {} {test}", self.source), self.pool(test));
            job.with("--ignored --exact").with(test)
        };
        Ok(listed.lines().filter_map(|line| line.strip_suffix(": test")).map(job).collect())
    }
}
