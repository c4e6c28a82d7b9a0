//! Runs test programs side by side. Cargo would run one at a time, and most of them mainly wait.

use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, ensure};
use serde_json::Value;

/// A command whose output is shown when it ends.
pub(crate) struct Job {
    name: String,
    command: Command,
}

/// These keep every core busy. They have the lowest priority, so that they cannot starve the tests
/// that have deadlines.
const CPU_BOUND: [&str; 5] = ["sim", "engine", "fuzz", "doc", "packages"];

impl Job {
    fn new(name: String, program: impl AsRef<std::ffi::OsStr>) -> Self {
        let is_cpu_bound = name.split([' ', '/', '-']).any(|word| CPU_BOUND.contains(&word));
        let mut command = Command::new("nice");
        command.args(["-n", if is_cpu_bound { "19" } else { "0" }]).arg(program);
        Self { name, command }
    }

    /// Runs these subcommands of `xtask`, one after another.
    pub(crate) fn tasks(tasks: &[&str]) -> anyhow::Result<Self> {
        let mut job = Self::new(format!("xtask {}", tasks[0]), "sh");
        let script = r#"for task; do "$0" $task; done"#;
        job.command.args(["-ec", script]).arg(std::env::current_exe()?).args(tasks);
        Ok(job)
    }

    pub(crate) fn doc_tests() -> Self {
        let mut job = Self::new("doc tests".into(), "cargo");
        job.command.args(["test", "--workspace", "--locked", "--no-fail-fast", "--doc"]);
        job
    }

    /// Builds the workspace's test programs. Integration tests come first, since they take longest.
    pub(crate) fn test_programs() -> anyhow::Result<Vec<Self>> {
        let mut build = Command::new("cargo");
        build.args(["test", "--workspace", "--locked", "--no-run"]);
        build.arg("--message-format=json-render-diagnostics").stderr(Stdio::inherit());
        let built = crate::without_cargo_variables(&mut build).output()?;
        ensure!(built.status.success(), "the tests do not build");

        let (root, mut jobs) = (std::env::current_dir()?, Vec::new());
        for line in String::from_utf8(built.stdout)?.lines() {
            let message: Value = serde_json::from_str(line)?;
            let (Some(program), true) =
                (message["executable"].as_str(), message["profile"]["test"] == true)
            else {
                continue;
            };
            let path =
                |value: &Value| value.as_str().map(std::path::PathBuf::from).context("no path");
            let source = path(&message["target"]["src_path"])?;
            let mut job = Self::new(source.strip_prefix(&root)?.display().to_string(), program);
            job.command.current_dir(path(&message["manifest_path"])?.with_file_name(""));
            jobs.push(job);
        }
        jobs.sort_by_key(|job| (!job.name.contains("/tests/"), job.name.clone()));
        Ok(jobs)
    }

    fn run(&mut self) -> anyhow::Result<()> {
        let (started, log) = (Instant::now(), tempfile::NamedTempFile::new()?);
        let file = log.as_file();
        self.command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file.try_clone()?);
        let status = crate::without_cargo_variables(&mut self.command).status()?;
        let mut output = std::io::stdout().lock();
        writeln!(output, "\n=== {}: {status} after {:.0?}", self.name, started.elapsed())?;
        output.write_all(&std::fs::read(log.path())?)?;
        ensure!(status.success(), "{status}");
        Ok(())
    }
}

/// Runs all the jobs in order, even if some fail.
pub(crate) fn run(jobs: Vec<Job>, at_once: usize) -> anyhow::Result<()> {
    let (waiting, failures) = (Mutex::new(jobs.into_iter()), Mutex::new(Vec::new()));
    let next = || waiting.lock().expect("no job panics").next();
    std::thread::scope(|threads| {
        for _ in 0..at_once {
            threads.spawn(|| {
                while let Some(mut job) = next() {
                    if let Err(error) = job.run() {
                        failures
                            .lock()
                            .expect("no job panics")
                            .push(format!("{}: {error}", job.name));
                    }
                }
            });
        }
    });
    let failures = failures.into_inner()?;
    ensure!(failures.is_empty(), "these failed:\n{}", failures.join("\n"));
    Ok(())
}
