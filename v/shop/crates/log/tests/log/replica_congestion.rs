//! Three replicas on a network that is slow, or has more to carry than it can.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_log::{Log, Stream};
use futures::future::join_all;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::conformance::{noise, read};
use crate::replicas::Replicas;
use crate::slow_link::SlowLink;
use crate::traffic::Traffic;

fn term(log: &dyn Log) -> u64 {
    log.replicas().iter().map(|replica| replica.term).max().unwrap()
}

/// Keeps 4 MB of appends waiting, and repeats those that fail.
async fn flood(log: Arc<dyn Log>, shard: u16) {
    let record = noise(64 << 10);
    let append = async |_| loop {
        let _ = log.append(Stream::Shard(shard), record.clone()).await;
    };
    join_all((0..64).map(append)).await;
}

/// The timeout doubles with each election, so four take it from its least to its most.
#[tokio::test(flavor = "multi_thread")]
async fn more_input_than_the_network_carries_stops_neither_the_leader_nor_the_control_log() {
    let link = SlowLink::new(30e6, Duration::from_millis(2));
    let replicas = Replicas::start_behind(&link).await;
    let (log, mut floods) = (replicas.client().await, JoinSet::new());
    let (first_term, start) = (term(&*log), Instant::now());
    (0..8).for_each(|shard| drop(floods.spawn(flood(log.clone(), shard))));
    let (mut failures, mut waits) = (0, Vec::new());
    while start.elapsed() < Duration::from_secs(8) {
        let began = Instant::now();
        failures += u64::from(log.append(Stream::Control, "a cut".into()).await.is_err());
        waits.push(began.elapsed());
    }
    waits.sort();
    let (elections, median) = (term(&*log) - first_term, waits[waits.len() / 2]);
    println!(
        "{elections} elections; of {} cuts {failures} failed, median {median:.0?}",
        waits.len()
    );
    assert!(elections <= 4 && failures <= elections);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_on_when_round_trips_outlast_the_usual_election_timeout() {
    let link = SlowLink::new(1e9, Duration::ZERO);
    let replicas = Replicas::start_behind(&link).await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    link.set_delay(Duration::from_millis(100));
    sleep(Duration::from_secs(1)).await;
    traffic.await_recovery().await;
    link.set_delay(Duration::ZERO);
    traffic.check(&replicas.address()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_frozen_leader_is_replaced_over_a_slow_network() {
    let link = SlowLink::new(1e9, Duration::from_millis(3));
    let replicas = Replicas::start_behind(&link).await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let ([leader, ..], start) = (replicas.await_health().await, Instant::now());
    replicas.signal(leader, SIGSTOP);
    traffic.await_recovery().await;
    traffic.report_pauses("a frozen leader", start);
    replicas.signal(leader, SIGCONT);
    traffic.check(&replicas.address()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn input_crosses_the_network_compressed() {
    let link = SlowLink::new(1e9, Duration::ZERO);
    let replicas = Replicas::start_behind(&link).await;
    let (log, calls) = (replicas.client().await, Bytes::from("buy a seat, ".repeat(200_000)));
    let append = async {
        loop {
            if let Ok(offset) = log.append(Stream::Shard(0), calls.clone()).await {
                break offset;
            }
        }
    };
    let offset = timeout(Duration::from_secs(60), append).await.unwrap();
    assert!(read(&*log, Stream::Shard(0), offset, 1).await[0].bytes == calls);
    assert!(link.carried_bytes() < calls.len());
}
