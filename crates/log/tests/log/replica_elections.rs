//! Trouble that must cause no election, or must not delay one.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::time::sleep;

use crate::replicas::{Replicas, pid};
use crate::traffic::Traffic;

#[tokio::test]
async fn a_frozen_leader_is_replaced_after_a_follower_has_stalled() {
    let replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let [leader, noisy, _] = replicas.await_health().await;
    for stall in [120, 220, 420] {
        replicas.signal(noisy, SIGSTOP);
        sleep(Duration::from_millis(stall)).await;
        replicas.signal(noisy, SIGCONT);
        sleep(Duration::from_millis(100)).await;
    }
    let start = Instant::now();
    replicas.signal(leader, SIGSTOP);
    traffic.await_recovery().await;
    traffic.report_pauses("a frozen leader, after a follower's stalls", start);
    replicas.signal(leader, SIGCONT);
    traffic.check(&replicas.address()).await;
}

/// A client that finds the queue full waits for a second, and a table of files that must grow holds up the heartbeats.
#[tokio::test]
async fn a_replica_has_room_for_hundreds_of_connections_at_once() {
    let replicas = Replicas::start().await;
    let status = format!("/proc/{}/status", pid(replicas.servers[0].as_ref().unwrap()));
    let status = std::fs::read_to_string(status).unwrap();
    let files = status.lines().find_map(|it| it.strip_prefix("FDSize:")).unwrap();
    assert!(files.trim().parse::<usize>().unwrap() >= 1024);

    let allowed = std::fs::read_to_string("/proc/sys/net/core/somaxconn").unwrap();
    replicas.signal(0, SIGSTOP);
    for _ in 0..allowed.trim().parse::<usize>().unwrap().min(800) / 2 {
        let address = replicas.addresses[0].parse().unwrap();
        TcpStream::connect_timeout(&address, Duration::from_secs(20)).unwrap();
    }
}
