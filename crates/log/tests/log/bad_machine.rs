//! The embedded log's server on a machine whose syncs fail, or whose clock is wrong.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_log::{Log, LogAddress, Space, Stream, connect};
use tempfile::{TempDir, tempdir};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

use crate::conformance::{numbered, read};
use crate::free_address;
use crate::topics::{message, publish};

struct Machine {
    dir: TempDir,
    listen: String,
    server: Option<Child>,
}

impl Machine {
    fn new() -> Self {
        let machine = Self { dir: tempdir().unwrap(), listen: free_address(), server: None };
        build_faults(&machine.path("faults.so"));
        machine
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn set(&self, fault: &str, is_on: bool) {
        if is_on { fs::write(self.path(fault), "") } else { fs::remove_file(self.path(fault)) }
            .unwrap();
    }

    async fn kill(&mut self) {
        if let Some(mut server) = self.server.take() {
            server.kill().await.unwrap();
        }
    }

    async fn restart(&mut self, retention: &str) -> Arc<dyn Log> {
        self.kill().await;
        let mut server = Command::new(env!("CARGO_BIN_EXE_embedded-log"));
        server.args(["--listen", &self.listen, "--shards", "1", "--event-retention", retention]);
        server.arg("--dir").arg(self.path("log"));
        server.env("LD_PRELOAD", self.path("faults.so")).env("FAULTS", self.dir.path());
        let server = self.server.insert(server.kill_on_drop(true).spawn().unwrap());
        let address = LogAddress::Embedded(self.listen.clone());
        tokio::select! {
            log = connect(&address) => log.unwrap(),
            _ = server.wait() => panic!("the server does not start"),
        }
    }

    /// The server's threads and files that belong to topics.
    fn topic_resources(&self) -> usize {
        let pid = self.server.as_ref().unwrap().id().unwrap();
        let entries = |name| fs::read_dir(format!("/proc/{pid}/{name}")).unwrap().flatten();
        let threads = entries("task").flat_map(|it| fs::read_to_string(it.path().join("comm")));
        let files = entries("fd").flat_map(|it| fs::read_link(it.path()));
        threads.filter(|name| name.starts_with("log-topic")).count()
            + files.filter(|path| path.starts_with(self.path("log/topics"))).count()
    }
}

pub(crate) fn build_faults(library: &Path) {
    let mut compiler = std::process::Command::new("cc");
    compiler.args(["-shared", "-fPIC", "tests/log/bad_machine.c", "-o"]);
    assert!(compiler.arg(library).status().unwrap().success());
}

pub(crate) async fn eventually(what: &str, mut is_so: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !is_so().await {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(Duration::from_secs(60), waiting).await.expect(what);
}

/// After a failed sync the kernel counts the pages as clean, so another sync would not save them.
#[tokio::test]
async fn a_restart_writes_again_what_it_cannot_know_to_be_synced() {
    let mut machine = Machine::new();
    let log = machine.restart("1day").await;
    log.append(Stream::Control, numbered(0)).await.unwrap();
    machine.set("writes", true);
    machine.set("data-sync", true);
    log.append(Stream::Control, Bytes::from(vec![1; 20_000])).await.unwrap_err();
    let unsynced = fs::read_to_string(machine.path("writes")).unwrap();
    machine.set("data-sync", false);

    machine.set("writes", true);
    let log = machine.restart("1day").await;
    assert_eq!(log.bounds(Stream::Control).await, Ok(0..2));
    let again = fs::read_to_string(machine.path("writes")).unwrap();
    assert!(!unsynced.is_empty() && again.contains(&unsynced), "{unsynced} is not in {again}");
}

#[tokio::test]
async fn a_record_that_follows_a_failed_roll_is_kept() {
    let mut machine = Machine::new();
    let log = machine.restart("1day").await;
    log.append(Stream::Control, numbered(0)).await.unwrap();
    machine.set("folder-sync", true);
    log.roll(Stream::Control).await.unwrap_err();
    machine.set("folder-sync", false);
    assert_eq!(log.append(Stream::Control, numbered(1)).await, Ok(1));

    let log = machine.restart("1day").await;
    assert_eq!(log.bounds(Stream::Control).await, Ok(0..2));
    assert_eq!(read(&*log, Stream::Control, 1, 1).await[0].bytes, numbered(1));
}

#[tokio::test]
async fn a_roll_that_finds_the_disk_full_holds_up_no_append() {
    let mut machine = Machine::new();
    let log = machine.restart("1day").await;
    log.append(Stream::Control, numbered(0)).await.unwrap();
    std::os::unix::fs::symlink("/dev/full", machine.path("log/control/extent.draft")).unwrap();
    log.roll(Stream::Control).await.unwrap_err();
    assert_eq!(log.append(Stream::Control, numbered(1)).await, Ok(1));
    assert_eq!(machine.restart("1day").await.bounds(Stream::Control).await, Ok(0..2));
}

#[tokio::test]
async fn what_a_failed_roll_has_left_is_not_taken_for_the_oldest_segment() {
    let mut machine = Machine::new();
    let log = machine.restart("1day").await;
    for number in 0..3 {
        log.append(Stream::Control, numbered(number)).await.unwrap();
    }
    log.roll(Stream::Control).await.unwrap();
    log.trim(Stream::Control, 2).await.unwrap();
    machine.kill().await;
    // A roll at offset 1 found the disk full.
    fs::write(machine.path(&format!("log/control/{:020}.segment", 1)), "").unwrap();
    assert_eq!(machine.restart("1day").await.bounds(Stream::Control).await, Ok(2..3));
}

#[tokio::test]
async fn the_log_drops_no_event_by_itself_whatever_its_clock_says() {
    let mut machine = Machine::new();
    publish(&*machine.restart("1ms").await.topics(), "a", &[message(0, 1)]).await;
    machine.set("clock", true);
    let topics = machine.restart("1ms").await.topics();
    sleep(Duration::from_secs(1)).await;
    assert_eq!(topics.bounds("a").await.unwrap()[0], 0..1);
    assert_eq!(topics.retention("a").await, Ok(Some(Duration::from_millis(1))));
}

#[tokio::test]
async fn a_topic_that_is_not_in_use_has_no_thread_and_no_open_file() {
    let mut machine = Machine::new();
    let topics = machine.restart("5min").await.topics();
    for topic in ["a", "b", "c"] {
        publish(&*topics, topic, &[message(0, 1)]).await;
    }
    eventually("the topics to be closed", async || machine.topic_resources() == 0).await;
    assert_eq!(publish(&*topics, "a", &[message(1, 1)]).await, [2]);
    assert_eq!(topics.bounds("b").await.unwrap()[0], 0..1);
}

#[tokio::test]
async fn a_lone_log_keeps_the_room_that_a_checkpoint_needs() {
    let mut machine = Machine::new();
    machine.set("small-disk", true);
    crate::replica_room::each_rank_leaves_room_for_the_next(&*machine.restart("1day").await).await;
}

#[tokio::test]
async fn calls_are_not_refused_for_space_that_no_checkpoint_would_free() {
    let mut machine = Machine::new();
    let topics = machine.restart("1day").await.topics();
    for number in 0..8 {
        publish(&*topics, "a", &[message(number, 7 << 20)]).await;
    }
    machine.set("small-disk", true);
    let log = machine.restart("1day").await;
    assert!(log.topics().publish("a", &[message(8, 1)]).await.is_err());
    crate::replica_room::await_space(&*log, Space::Enough).await;
    eventually("a call", async || log.append(Stream::Shard(0), numbered(0)).await.is_ok()).await;
}
