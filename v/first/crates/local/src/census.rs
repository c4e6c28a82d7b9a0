//! Finding a cluster's processes, whoever started them.
//!
//! A recorded pid does not cover a node that someone restarted by hand, and may be a stranger's by
//! now. A command line does not survive the exec into Kafka or Ceph. But every node sends its
//! standard error to its own file in the cluster's folder, and that is inherited by whatever it
//! execs or starts. So a process belongs to a node if `/proc/PID/fd/2` points at the node's file.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::ensure;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::readiness::wait_until;

/// How long a killed process may take to go. It can be waiting for a disk.
const EXIT_PATIENCE: Duration = Duration::from_secs(30);

/// Appends this process's standard output and error to `file` from now on.
pub fn redirect_output(file: &Path) -> std::io::Result<()> {
    file.parent().map_or(Ok(()), fs::create_dir_all)?;
    let log = fs::File::options().create(true).append(true).open(file)?;
    nix::unistd::dup2_stdout(&log)?;
    Ok(nix::unistd::dup2_stderr(&log)?)
}

/// The live processes whose output goes to `logs`, which is a log file or a folder of them.
pub(crate) fn writers(logs: &Path) -> Vec<u32> {
    // Our own output may have been sent to the same folder, along with that of a shell around us.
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

/// The process of the node with this log file, as opposed to a tool that it is running.
pub(crate) fn node_process(log_file: &Path) -> Option<u32> {
    let all = writers(log_file);
    all.iter().copied().find(|&pid| parent_of(pid).is_some_and(|parent| !all.contains(&parent)))
}

/// Sends a signal to a process that may have exited already.
pub(crate) fn signal(pid: u32, signal: Signal) {
    let _ = kill(Pid::from_raw(pid.cast_signed()), signal);
}

/// Asks the [`writers`] of `logs` to stop, frozen ones too, and kills what is left after `grace`.
pub(crate) fn terminate(logs: &Path, grace: Duration) -> anyhow::Result<()> {
    for pid in writers(logs) {
        signal(pid, Signal::SIGTERM);
        signal(pid, Signal::SIGCONT);
    }
    wait_until(grace, || writers(logs).is_empty());
    kill_all(logs)
}

/// Kills the [`writers`] of `logs`, and waits until they are gone.
pub(crate) fn kill_all(logs: &Path) -> anyhow::Result<()> {
    let mut killed = Vec::new();
    let gone = wait_until(EXIT_PATIENCE, || {
        killed.extend(writers(logs).into_iter().inspect(|&pid| signal(pid, Signal::SIGKILL)));
        killed.retain(|&pid| has_threads(pid));
        killed.is_empty()
    });
    killed.sort_unstable();
    killed.dedup();
    ensure!(gone, "processes {killed:?} did not exit when killed; is a disk stuck?");
    Ok(())
}

/// A dying process holds its ports and locks until its last thread is gone, not its first.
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
