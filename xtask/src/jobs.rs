//! Runs commands side by side, and reports on all of them at the end.
//!
//! Most tests wait, a few compute, and builds hold cargo's lock. Each kind has a [`Pool`] of its
//! own, so that the three overlap, and priorities keep the other two out of the way of the tests
//! that have deadlines. See journal/test-time.md.

use std::ffi::OsStr;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::ensure;

/// A slow test runs a cluster, often with Kafka and Ceph, and needs about this many cores to keep
/// its failure detectors from firing.
const CORES_PER_SLOT: usize = 6;
/// How much of a failed job's output is repeated at the end of the run.
const LAST_LINES: usize = 60;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Pool {
    /// Tests with deadlines. A slot is for one slow test, or for one program of quick ones.
    Timed,
    /// Jobs that run cargo, which builds one thing at a time in a folder.
    Cargo,
    /// Tests that keep cores busy, and have no deadlines.
    Compute,
}

impl Pool {
    pub(crate) fn slots(self) -> usize {
        match self {
            Self::Timed => (cores() / CORES_PER_SLOT).max(1),
            Self::Cargo => 1,
            Self::Compute => 2,
        }
    }

    fn niceness(self) -> &'static str {
        match self {
            Self::Timed => "0",
            Self::Cargo => "10",
            Self::Compute => "19",
        }
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// How many quick tests may run at once in a slot of [`Pool::Timed`].
pub(crate) fn tests_per_slot() -> String {
    cores().min(8).to_string()
}

/// A command whose output is shown when it ends.
pub(crate) struct Job {
    pub(crate) name: String,
    pub(crate) command: Command,
    pool: Pool,
    slots: usize,
    after: Option<&'static str>,
    /// It starts only when no job is left but others like it.
    pub(crate) needs_quiet: bool,
}

impl Job {
    pub(crate) fn new(name: impl Into<String>, pool: Pool, program: impl AsRef<OsStr>) -> Self {
        let mut command = Command::new("nice");
        command.args(["-n", pool.niceness()]).arg(program);
        Self { name: name.into(), command, pool, slots: 1, after: None, needs_quiet: false }
    }

    /// Adds these words as arguments.
    pub(crate) fn with(mut self, words: &str) -> Self {
        self.command.args(words.split(' '));
        self
    }

    pub(crate) fn taking(self, slots: usize) -> Self {
        Self { slots: slots.min(self.pool.slots()), ..self }
    }

    /// It starts only when the job with this name has ended, whether or not that passed.
    pub(crate) fn after(self, name: &'static str) -> Self {
        Self { after: Some(name), ..self }
    }

    fn run(&mut self) -> anyhow::Result<()> {
        let (started, log) = (Instant::now(), tempfile::NamedTempFile::new()?);
        let file = log.as_file();
        self.command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file.try_clone()?);
        println!("--- {}", self.name);
        let status = crate::without_cargo_variables(&mut self.command).status()?;
        let mut output = std::io::stdout().lock();
        writeln!(output, "\n=== {}: {status} after {:.0?}", self.name, started.elapsed())?;
        let printed = std::fs::read(log.path())?;
        output.write_all(&printed)?;
        ensure!(status.success(), "{status}{}", last_lines(&printed));
        Ok(())
    }
}

/// Leaves out the frames of backtraces, which would crowd out the message.
fn last_lines(printed: &[u8]) -> String {
    let is_frame = |line: &str| {
        let number = line.trim_start().split_once(": ").map(|(number, _)| number.parse::<u32>());
        line.starts_with("  ") && (line.contains("    at ") || number.is_some_and(|it| it.is_ok()))
    };
    let printed = String::from_utf8_lossy(printed);
    let lines = Vec::from_iter(printed.lines().filter(|line| !line.is_empty() && !is_frame(line)));
    let last = &lines[lines.len().saturating_sub(LAST_LINES)..];
    last.iter().flat_map(|line| ["\n    ", line]).collect()
}

/// Keeps the jobs whose names are chosen, and those that they wait for.
pub(crate) fn keep(jobs: &mut Vec<Job>, is_chosen: impl Fn(&str) -> bool) {
    let chosen = jobs.iter().filter(|job| is_chosen(&job.name));
    let awaited = Vec::from_iter(chosen.filter_map(|job| job.after));
    jobs.retain(|job| is_chosen(&job.name) || awaited.contains(&job.name.as_str()));
}

struct Ended {
    job: Job,
    start: Duration,
    time: Duration,
    result: anyhow::Result<()>,
}

/// Runs all the jobs, even if some fail. In each pool, those that are ready start in order.
pub(crate) fn run(mut waiting: Vec<Job>) -> anyhow::Result<()> {
    let (began, (sender, endings)) = (Instant::now(), mpsc::channel());
    let (mut ended, mut taken) = (Vec::<Ended>::new(), [0; 3]);
    let noisy = waiting.iter().filter(|job| !job.needs_quiet).count();
    loop {
        // A job that does not fit closes its pool, or smaller ones would pass it for ever.
        let mut is_closed = [false; 3];
        let can_start = |job: &mut Job| {
            let pool = job.pool as usize;
            if job.needs_quiet && ended.len() < noisy {
                return false;
            }
            if job.after.is_some_and(|name| ended.iter().all(|it| it.job.name != name)) {
                return false;
            }
            is_closed[pool] |= taken[pool] + job.slots > job.pool.slots();
            if !is_closed[pool] {
                taken[pool] += job.slots;
            }
            !is_closed[pool]
        };
        for mut job in waiting.extract_if(.., can_start) {
            let (sender, start) = (sender.clone(), began.elapsed());
            std::thread::spawn(move || {
                let result = job.run();
                let _ = sender.send(Ended { job, start, time: began.elapsed() - start, result });
            });
        }
        if taken == [0; 3] {
            break;
        }
        let next: Ended = endings.recv()?;
        taken[next.job.pool as usize] -= next.job.slots;
        ended.push(next);
    }

    ended.sort_by_key(|it| it.time);
    println!("\n  start    time");
    let mut failures = Vec::from_iter(waiting.iter().map(|it| format!("{}: never ran", it.name)));
    for Ended { job, start, time, result } in ended {
        let verdict = if result.is_ok() { "ok" } else { "FAILED" };
        println!("{:5} s {:5} s  {verdict:6}  {}", start.as_secs(), time.as_secs(), job.name);
        failures.extend(result.err().map(|error| format!("{}: {error}", job.name)));
    }
    ensure!(failures.is_empty(), "these failed:\n{}", failures.join("\n"));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failure_stops_nothing_and_no_job_is_dropped_silently() {
        let dir = tempfile::tempdir().unwrap();
        let job = |name: &str, pool, script: &str| {
            let mut job = Job::new(name, pool, "sh");
            job.command.args(["-c", script]).current_dir(&dir);
            job
        };
        let jobs = vec![
            job("last", Pool::Timed, "echo 3 >> order").taking(1000).after("next"),
            job("meant to fail", Pool::Cargo, "sleep 0.2; echo 1 >> order; exit 7"),
            job("next", Pool::Cargo, "sleep 0.1; echo 2 >> order"),
            job("orphan", Pool::Compute, "true").after("nothing"),
        ];
        let failures = run(jobs).unwrap_err().to_string();
        assert_eq!(failures, "these failed:\norphan: never ran\nmeant to fail: exit status: 7");
        assert_eq!(std::fs::read_to_string(dir.path().join("order")).unwrap(), "1\n2\n3\n");

        let quiet = Job { needs_quiet: true, ..job("quiet", Pool::Timed, "test -e built") };
        run(vec![quiet, job("build", Pool::Cargo, "sleep 0.1; touch built")]).unwrap();
    }

    #[test]
    fn the_error_repeats_why_a_job_failed() {
        let mut job = Job::new("meant to fail", Pool::Cargo, "sh");
        let frames = "yes '  12: main\n        at src/main.rs:3' | head -140";
        job.command.args(["-c", &format!("seq 100; echo the cause >&2; {frames}; exit 1")]);
        let failure = run(vec![job]).unwrap_err().to_string();
        assert!(failure.ends_with("\n    100\n    the cause"), "{failure}");
        assert_eq!(failure.lines().count(), 2 + LAST_LINES);
    }
}
