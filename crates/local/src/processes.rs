//! Finds a cluster's processes, whoever started them.
//!
//! A recorded pid is not enough: someone may have restarted the node by hand, or the pid may have
//! been reused. A command line is not enough either, because it changes when a launcher execs
//! Ceph. But every node sends its standard error to its own file in the cluster's folder, and
//! its children inherit that. So a process belongs to a node if `/proc/PID/fd/2` points to the
//! node's file.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
pub use nix::sys::signal::Signal;
use nix::sys::signal::kill;
use nix::unistd::Pid;

use crate::readiness::wait_until;
use crate::tuning::TUNING;

/// Appends this process's standard output and error to `file` from now on.
pub fn redirect_output(file: &Path) -> std::io::Result<()> {
    file.parent().map_or(Ok(()), fs::create_dir_all)?;
    let log = fs::File::options().create(true).append(true).open(file)?;
    nix::unistd::dup2_stdout(&log)?;
    Ok(nix::unistd::dup2_stderr(&log)?)
}

/// The live processes whose output goes to `logs`, which is a log file or a folder of them.
pub fn writers(logs: &Path) -> Vec<u32> {
    // Exclude this process and its shell, whose output may go to the same folder.
    let own = output_of(std::process::id());
    let Ok(entries) = fs::read_dir("/proc") else { return Vec::new() };
    entries
        .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
        .filter(|&pid| {
            let output = output_of(pid);
            output != own && output.is_some_and(|file| file.starts_with(logs))
        })
        .collect()
}

pub(crate) fn writes_to(pid: u32, log_file: &Path) -> bool {
    output_of(pid).is_some_and(|file| file == log_file)
}

/// The main process of the node with this log file, as opposed to a tool that the node is running.
pub fn node_process(log_file: &Path) -> Option<u32> {
    node_process_except(log_file, &[])
}

/// The same during an upgrade, when two workers write to one file.
pub(crate) fn node_process_except(log_file: &Path, others: &[u32]) -> Option<u32> {
    let all = writers(log_file);
    let is_main = |pid: &u32| parent_of(*pid).is_some_and(|parent| !all.contains(&parent));
    all.iter().copied().filter(|pid| !others.contains(pid) && !is_helper(*pid)).find(is_main)
}

/// A worker's helper outlives it for a moment, or for seconds if it is still loading the application.
fn is_helper(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|words| words.ends_with(b"\0--helper\0"))
}

/// Waits for a process that has been killed, and is not a child of this one.
pub(crate) fn await_exit(pid: u32) {
    wait_until(TUNING.supervisor.exit_timeout, || !has_threads(pid));
}

/// Sends a signal to a process that may have exited already.
pub fn signal(pid: u32, signal: Signal) {
    let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
}

/// Sends SIGTERM to the [`writers`] of `logs`, including frozen ones, and kills those left after
/// `grace`. It also waits for the `dying`, which may have closed their files already.
pub(crate) fn terminate(logs: &Path, mut dying: Vec<u32>, grace: Duration) -> anyhow::Result<()> {
    for pid in writers(logs) {
        signal(pid, Signal::SIGTERM);
        signal(pid, Signal::SIGCONT);
        dying.push(pid);
    }
    wait_until(grace, || writers(logs).is_empty());
    kill_and_await(logs, dying)
}

/// Kills the [`writers`] of `logs`, and waits until they are gone.
pub fn kill_all(logs: &Path) -> anyhow::Result<()> {
    kill_and_await(logs, Vec::new())
}

fn kill_and_await(logs: &Path, mut killed: Vec<u32>) -> anyhow::Result<()> {
    let gone = wait_until(TUNING.supervisor.exit_timeout, || {
        killed.extend(writers(logs).into_iter().inspect(|&pid| signal(pid, Signal::SIGKILL)));
        killed.retain(|&pid| has_threads(pid));
        killed.is_empty()
    });
    killed.sort_unstable();
    killed.dedup();
    ensure!(gone, "processes {killed:?} did not exit when killed; is a disk stuck?");
    Ok(())
}

/// A dying process holds its ports and locks until its last thread has exited.
fn has_threads(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).map_or(0, Iterator::count);
    threads > 1 || status_field(pid, "State").is_some_and(|state| !state.starts_with(['Z', 'X']))
}

fn output_of(pid: u32) -> Option<PathBuf> {
    let link = fs::read_link(format!("/proc/{pid}/fd/2")).ok()?;
    Some(link.to_str()?.trim_end_matches(" (deleted)").into())
}

fn parent_of(pid: u32) -> Option<u32> {
    status_field(pid, "PPid")?.parse().ok()
}

fn status_field(pid: u32, name: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))?;
    Some(value.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn a_helper_that_is_left_over_is_not_taken_for_its_worker() {
        for (last_word, is_node) in [("worker", true), ("--helper", false)] {
            let log = tempfile::NamedTempFile::new().unwrap();
            let mut shell = Command::new("sh");
            shell.args(["-c", "echo; read line", last_word]).stderr(log.reopen().unwrap());
            let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
            child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
            let found = node_process(&log.path().canonicalize().unwrap());
            assert_eq!(found == Some(child.id()), is_node);
            child.wait().unwrap();
        }
    }

    #[test]
    fn waits_for_a_process_that_has_closed_its_files_but_not_yet_exited() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let script = "trap 'exec sleep 0.5 2>&-' TERM; echo; while :; do sleep 0.01; done";
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).stdout(Stdio::piped()).stderr(log.reopen().unwrap());
        let mut child = shell.spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        terminate(&log.path().canonicalize().unwrap(), Vec::new(), Duration::from_secs(60))
            .unwrap();
        assert!(!has_threads(child.id()));
        child.wait().unwrap();
    }
}
