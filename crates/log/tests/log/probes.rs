//! The probes with which every worker tests the log several times a second.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use epochwright_log::{LogAddress, Stream, connect};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::conformance::numbered;
use crate::replicas::Replicas;

const PATIENCE: Duration = Duration::from_secs(60);

#[tokio::test]
async fn probes_share_a_connection_but_notice_when_no_other_can_be_opened() {
    let dir = tempfile::tempdir().unwrap();
    let server =
        epochwright_log::embedded::Server::start("127.0.0.1:0", dir.path(), 1).await.unwrap();
    let LogAddress::Embedded(behind) = server.address() else { unreachable!() };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = LogAddress::Embedded(listener.local_addr().unwrap().to_string());
    let (opened, is_open) = (Arc::new(AtomicU64::new(0)), tokio::sync::watch::Sender::new(true));
    let (counted, lets_in) = (opened.clone(), is_open.subscribe());
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            if *lets_in.borrow() {
                counted.fetch_add(1, Relaxed);
                let mut server = TcpStream::connect(&behind).await.unwrap();
                tokio::spawn(async move {
                    tokio::io::copy_bidirectional(&mut client, &mut server).await
                });
            }
        }
    });
    let log = connect(&address).await.unwrap();
    log.append(Stream::Control, numbered(0)).await.unwrap();

    let (before, began) = (opened.load(Relaxed), Instant::now());
    for end in 1..20 {
        assert_eq!(log.probe().await, Ok(end));
        log.append(Stream::Control, numbered(end)).await.unwrap();
    }
    assert!(opened.load(Relaxed) - before <= 1 + began.elapsed().as_secs());

    is_open.send_replace(false);
    let fails = async {
        while log.probe().await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(PATIENCE, fails).await.expect("a probe to fail");
}

#[tokio::test]
async fn a_leader_without_followers_fails_probes() {
    let replicas = Replicas::start().await;
    let (log, [_, followers @ ..]) = (replicas.client().await, replicas.await_health().await);
    let until = async |passes| {
        while log.probe().await.is_ok() != passes {
            sleep(Duration::from_millis(100)).await;
        }
    };
    for (signal, passes) in [(SIGCONT, true), (SIGSTOP, false), (SIGCONT, true)] {
        followers.iter().for_each(|follower| replicas.signal(*follower, signal));
        timeout(PATIENCE, until(passes)).await.expect("probes to follow the replicas");
    }
}
