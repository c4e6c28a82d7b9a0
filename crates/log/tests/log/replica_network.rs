//! Three replicas, of which some machines cannot reach others.

use std::time::Duration;

use epochwright_log::{LogAddress, Stream, connect};
use futures::future::select_all;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tokio::time::{sleep, timeout};

use crate::replicas::Replicas;
use crate::replicated::append;
use crate::traffic::Traffic;

#[tokio::test]
async fn a_leader_that_is_cut_off_from_all_or_only_from_clients_is_replaced() {
    let replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    for fault in ["cut-off", "no-clients"] {
        let [leader, ..] = replicas.await_health().await;
        replicas.set(leader, fault, true);
        traffic.await_recovery().await;
        replicas.set(leader, fault, false);
    }
    traffic.check(&replicas.address()).await;
}

/// As behind a firewall that lets connections out, and keeps those that exist.
#[tokio::test]
async fn a_leader_that_accepts_no_new_connection_is_replaced() {
    the_leader_is_replaced_after(&["refusing"]).await;
}

/// As when its key has been revoked.
#[tokio::test]
async fn so_is_one_that_cannot_open_any_either() {
    the_leader_is_replaced_after(&["no-dialing", "refusing"]).await;
}

async fn the_leader_is_replaced_after(faults: &[&str]) {
    let replicas = Replicas::start().await;
    let traffic = Traffic::start(&replicas.address()).await;
    let (log, [leader, ..]) = (replicas.client().await, replicas.await_health().await);
    faults.iter().for_each(|fault| replicas.set(leader, fault, true));
    let ask = async { while log.bounds(Stream::Control).await.is_err() {} };
    timeout(Duration::from_secs(30), ask).await.expect("an answer");
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_replica_that_accepts_no_connection_gives_up_each_election_that_it_wins() {
    let mut replicas = Replicas::start().await;
    let mut traffic = Traffic::start(&replicas.address()).await;
    let [_, refusing, _] = replicas.await_health().await;
    replicas.set(refusing, "refusing", true);
    replicas.kill(refusing).await;
    replicas.run(refusing);
    for healthy in (0..3).filter(|&number| number != refusing) {
        replicas.kill(healthy).await;
        sleep(Duration::from_secs(1)).await;
        replicas.run(healthy);
        traffic.await_recovery().await;
    }
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn a_deposed_leader_gives_no_old_bounds() {
    let replicas = Replicas::start().await;
    // A client with one address never hears of an election.
    let clients = (0..3).map(|number| {
        let address = LogAddress::Embedded(replicas.addresses[number].clone());
        Box::pin(async move { (number, connect(&address).await.unwrap()) })
    });
    let (leader, loyal) = select_all(clients).await.0;
    replicas.signal(leader, SIGSTOP);
    let offset = append(&replicas, Stream::Control, "a sold seat").await;
    let bounds = tokio::spawn(async move { loyal.bounds(Stream::Control).await });
    sleep(Duration::from_millis(50)).await;
    replicas.signal(leader, SIGCONT);
    assert!(!bounds.await.unwrap().is_ok_and(|bounds| bounds.end <= offset));
}
