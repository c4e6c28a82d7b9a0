//! A worker whose standard error is a pipe that nobody reads.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use nix::sys::stat::Mode;
use serde_json::json;

use crate::rig::{Rig, Started, eventually, line};

/// Returns whether a call committed within 30 s of a failover, and whether the worker restarted.
fn fail_over_to_a_worker_that_cannot_log() -> (bool, bool) {
    let rig = Rig::start(2);
    rig.cluster.kill("worker-0").unwrap();
    rig.client.await_workers(1);
    let path = &rig.process("worker-0").log_file;
    fs::remove_file(path).unwrap();
    nix::unistd::mkfifo(std::path::Path::new(path), Mode::S_IRWXU).unwrap();
    let mut options = File::options();
    let mut pipe =
        options.read(true).write(true).custom_flags(nix::libc::O_NONBLOCK).open(path).unwrap();
    let _worker = Started::by(&mut rig.command("worker-0"));
    rig.client.await_workers(2);
    // Only a new process would make it again.
    fs::remove_file(path).unwrap();
    rig.client.call("first", "a", "add");

    while pipe.write(b"\n").is_ok() {}
    rig.cluster.kill("worker-1").unwrap();
    rig.client.await_workers(1);
    let (call, began) = ([line("second", "a", "add", json!({}))], Instant::now());
    let mut has_committed = false;
    while !has_committed && began.elapsed() < Duration::from_secs(30) {
        has_committed = rig.client.attempt(&call).is_some();
    }
    let mut lines = String::new();
    eventually("a commit, and the lines that had to wait", || {
        let replies = rig.client.attempt(&call);
        pipe.read_to_string(&mut lines).unwrap_err();
        replies.filter(|_| lines.rsplit("\n\n").next().unwrap().contains("recovered"))
    });
    (has_committed, fs::exists(path).unwrap())
}

#[test]
fn a_worker_that_cannot_log_goes_on_committing() {
    let (has_committed, has_restarted) = fail_over_to_a_worker_that_cannot_log();
    assert!(has_committed, "commits wait for the reader");
    assert!(!has_restarted, "it has restarted");
}
