//! The embedded log's server as a process. It is killed, frozen and given a full disk during
//! appends.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_log::{LogAddress, LogError, Stream, connect};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use tempfile::tempdir;
use tokio::process::Child;
use tokio::time::sleep;

use crate::conformance::{numbered, read};
use crate::free_address;
use crate::replicas::freezable;
use crate::topics::{message, publish, read_all};
use crate::traffic::Traffic;

fn start(listen: &str, dir: &Path) -> Child {
    // With this signal ignored, a write beyond the limit on file sizes fails as on a full disk.
    let mut shell = freezable("sh");
    shell.args(["-c", r#"trap "" XFSZ; exec "$0" "$@""#, env!("CARGO_BIN_EXE_embedded-log")]);
    shell.args(["--listen", listen, "--dir"]).arg(dir).kill_on_drop(true).spawn().unwrap()
}

fn pid(server: &Child) -> Pid {
    Pid::from_raw(server.id().unwrap() as i32)
}

fn limit_file_size(server: &Child, limit: &str) {
    let arguments = [format!("--pid={}", pid(server)), format!("--fsize={limit}:")];
    assert!(Command::new("prlimit").args(arguments).status().unwrap().success());
}

#[tokio::test]
async fn nothing_acknowledged_or_read_is_lost_to_kills() {
    let (dir, listen) = (tempdir().unwrap(), free_address());
    let address = LogAddress::Embedded(listen.clone());
    let mut server = start(&listen, dir.path());
    let mut traffic = Traffic::start(&address).await;
    for round in 0..20 {
        sleep(Duration::from_millis(round)).await;
        server.kill().await.unwrap();
        server = start(&listen, dir.path());
        traffic.await_progress().await;
    }
    traffic.check(&address).await;
}

#[tokio::test]
async fn clients_give_up_on_a_frozen_server_and_return_to_it() {
    let (dir, listen) = (tempdir().unwrap(), free_address());
    let address = LogAddress::Embedded(listen.clone());
    let server = start(&listen, dir.path());
    let traffic = Traffic::start(&address).await;
    let log = connect(&address).await.unwrap();
    kill(pid(&server), SIGSTOP).unwrap();
    sleep(Duration::from_millis(100)).await;
    let frozen = Instant::now();
    let outcome = log.append(Stream::Control, "into the cold".into()).await;
    assert!(matches!(outcome, Err(LogError::Unavailable(_))));
    assert_eq!(traffic.acknowledged_since(frozen), 0);
    kill(pid(&server), SIGCONT).unwrap();
    traffic.check(&address).await;
}

#[tokio::test]
async fn a_full_disk_refuses_appends_until_space_is_freed() {
    let (dir, listen) = (tempdir().unwrap(), free_address());
    let mut server = start(&listen, dir.path());
    let log = connect(&LogAddress::Embedded(listen.clone())).await.unwrap();
    log.append(Stream::Control, numbered(0)).await.unwrap();

    limit_file_size(&server, "1000");
    let outcome = log.append(Stream::Control, Bytes::from(vec![1; 2000])).await;
    assert!(matches!(outcome, Err(LogError::Unavailable(_))));
    assert_eq!(log.bounds(Stream::Control).await, Ok(0..1));

    limit_file_size(&server, "unlimited");
    assert_eq!(log.append(Stream::Control, numbered(1)).await, Ok(1));
    server.kill().await.unwrap();
    let _server = start(&listen, dir.path());
    for record in read(&*log, Stream::Control, 0, 2).await {
        assert_eq!(record.bytes, numbered(record.offset));
    }
}

#[tokio::test]
async fn a_client_needs_few_connections_for_many_topics() {
    let (dir, listen) = (tempdir().unwrap(), free_address());
    let server = start(&listen, dir.path());
    let log = connect(&LogAddress::Embedded(listen)).await.unwrap();
    let topics = log.topics();
    let publish_to =
        async |number| publish(&*topics, &format!("t{number}"), &[message(number, 1)]).await;
    futures::future::join_all((0..100).map(publish_to)).await;

    let files = std::fs::read_dir(format!("/proc/{}/fd", pid(&server))).unwrap();
    let targets = files.filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    let sockets = targets.filter(|it| it.to_string_lossy().starts_with("socket:")).count();
    assert!(sockets < 30, "{sockets}");
    for number in [0, 99] {
        let events = read_all(&*topics, &format!("t{number}")).await;
        assert!(events.values().flatten().all(|it| *it == number) && !events.is_empty());
    }
}
