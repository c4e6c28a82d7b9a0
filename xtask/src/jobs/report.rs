//! What a run ends with: each job's time, and then why each failed, and last the failed tests' names.

use std::process::ExitStatus;
use std::time::Duration;

use anyhow::ensure;

/// How much of a failed job's output is repeated.
const LAST_LINES: usize = 60;

pub(super) struct Outcome {
    pub(super) name: String,
    pub(super) start: Duration,
    pub(super) time: Duration,
    /// Of the job's process, and of the descendants that were waited for.
    pub(super) cpu: Duration,
    pub(super) failure: Option<Failure>,
}

pub(super) struct Failure {
    cause: String,
    last_lines: String,
    tests: Vec<String>,
}

impl Failure {
    pub(super) fn of_exit(status: ExitStatus, printed: &str) -> Option<Self> {
        (!status.success()).then(|| Self {
            cause: status.to_string(),
            last_lines: last_lines(printed),
            tests: printed.lines().filter_map(failed_test).map(str::to_owned).collect(),
        })
    }

    pub(super) fn without_output(cause: String) -> Self {
        Self { cause, last_lines: String::new(), tests: Vec::new() }
    }
}

/// Reads the lines of Rust's tests, pytest, Node's tests and the scripts of known bugs.
fn failed_test(line: &str) -> Option<&str> {
    let line = line.trim_start();
    let of_rust = || line.strip_prefix("test ")?.strip_suffix(" ... FAILED");
    let after = ["FAILED ", "ERROR tests", "not ok "].into_iter().any(|it| line.starts_with(it));
    let inside = [" PASSED UNEXPECTEDLY: ", " COULD NOT RUN: "].iter().any(|it| line.contains(it));
    of_rust().or((after || inside).then_some(line))
}

/// Leaves out the frames of backtraces, which would crowd out the message.
fn last_lines(printed: &str) -> String {
    let is_frame = |line: &str| {
        let number = line.trim_start().split_once(": ").map(|(number, _)| number.parse::<u32>());
        line.starts_with("  ") && (line.contains("    at ") || number.is_some_and(|it| it.is_ok()))
    };
    let lines = Vec::from_iter(printed.lines().filter(|line| !line.is_empty() && !is_frame(line)));
    let last = &lines[lines.len().saturating_sub(LAST_LINES)..];
    last.iter().flat_map(|line| ["\n    ", line]).collect()
}

/// Prints the table, and fails if any job did.
pub(super) fn conclude(mut outcomes: Vec<Outcome>) -> anyhow::Result<()> {
    outcomes.sort_by_key(|it| it.time);
    println!("\n  start    time     CPU");
    let (mut details, mut names) = (String::new(), String::new());
    for Outcome { name, start, time, cpu, failure } in outcomes {
        let verdict = if failure.is_none() { "ok" } else { "FAILED" };
        let [start, time, cpu] = [start, time, cpu].map(|it| it.as_secs());
        println!("{start:5} s {time:5} s {cpu:5} s  {verdict:6}  {name}");
        if let Some(Failure { cause, last_lines, tests }) = failure {
            details += &format!("\n{name}: {cause}{last_lines}");
            names += &format!("\n{name}");
            names.extend(tests.iter().flat_map(|test| ["\n    ", test]));
        }
    }
    ensure!(names.is_empty(), "these jobs failed:{details}\n\nIn short, these failed:{names}");
    Ok(())
}
