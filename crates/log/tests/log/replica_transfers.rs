//! Leaders that hand over to a follower.

use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_log::{Log, Message, ReplicaState, Stream};
use futures::future::join_all;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP, SIGTERM};
use tokio_util::sync::CancellationToken;

use crate::bad_machine::eventually;
use crate::conformance::noise;
use crate::replicas::Replicas;
use crate::replicated::append;
use crate::slow_link::SlowLink;
use crate::traffic::Traffic;

fn leader(log: &dyn Log) -> Option<usize> {
    log.replicas().iter().position(|replica| replica.state == ReplicaState::Leader)
}

/// How many appends, publications and trims fail until `fault` has ended, of many that are always under way.
async fn failures_during(log: &Arc<dyn Log>, fault: impl Future<Output = ()>) -> usize {
    let has_ended = CancellationToken::new();
    let (topics, event) = (log.topics(), [Message { group: 0, value: noise(100) }]);
    let append = async |writer| {
        let mut failures = 0;
        while !has_ended.is_cancelled() {
            failures += usize::from(match writer {
                0 => topics.publish("sales", &event).await.is_err(),
                1 | 2 => log.trim(Stream::Shard(1), 0).await.is_err(),
                _ => log.append(Stream::Shard(0), noise(100)).await.is_err(),
            });
        }
        failures
    };
    let fault = async {
        log.append(Stream::Shard(0), noise(100)).await.ok();
        fault.await;
        has_ended.cancel();
    };
    tokio::join!(join_all((0..16).map(append)), fault).0.into_iter().sum()
}

/// Sends it SIGTERM, and waits for it to exit.
async fn stop(replicas: &mut Replicas, number: usize) {
    replicas.signal(number, SIGTERM);
    assert!(replicas.servers[number].take().unwrap().wait().await.unwrap().success());
}

async fn behind_their_own_links() -> (Replicas, [SlowLink; 3]) {
    let links = [(); 3].map(|()| SlowLink::new(1e9, Duration::ZERO));
    (Replicas::start_behind_each(links.each_ref()).await, links)
}

/// A busy machine may add an election of its own, which does fail appends. No round may lose or repeat one.
#[tokio::test]
async fn a_leader_that_is_told_to_stop_hands_over_and_fails_no_append() {
    let mut replicas = Replicas::start().await;
    let (log, traffic) = (replicas.client().await, Traffic::start(&replicas.address()).await);
    let mut clean_rounds = 0;
    eventually("two transfers that fail no append", async || {
        let ([old, ..], began) = (replicas.await_health().await, Instant::now());
        clean_rounds += usize::from(failures_during(&log, stop(&mut replicas, old)).await == 0);
        traffic.report_pauses("a leader that stops", began);
        replicas.run(old);
        clean_rounds == 2
    })
    .await;
    traffic.check(&replicas.address()).await;
}

#[tokio::test]
async fn it_stops_also_while_followers_are_frozen() {
    for frozen in [1..2, 2..3, 1..3] {
        let mut replicas = Replicas::start().await;
        let traffic = Traffic::start(&replicas.address()).await;
        let roles = replicas.await_health().await;
        roles[frozen.clone()].iter().for_each(|&it| replicas.signal(it, SIGSTOP));
        stop(&mut replicas, roles[0]).await;
        roles[frozen].iter().for_each(|&it| replicas.signal(it, SIGCONT));
        traffic.check(&replicas.address()).await;
    }
}

/// Its delay is far below the election timeout.
#[tokio::test(flavor = "multi_thread")]
async fn the_lead_leaves_a_replica_that_is_late() {
    let (replicas, links) = behind_their_own_links().await;
    let (log, traffic) = (replicas.client().await, Traffic::start(&replicas.address()).await);
    let are_timed = async || log.replicas().iter().all(|it| it.round_trip.is_some());
    eventually("all round trips", are_timed).await;
    let [late, ..] = replicas.await_health().await;
    links[late].set_delay(Duration::from_millis(25));
    let began = Instant::now();
    eventually("another leader", async || leader(&*log).is_some_and(|it| it != late)).await;
    println!("it led for {:.2?} more", began.elapsed());
    traffic.check(&replicas.address()).await;
}

/// The log is idle, so the heir's first sync is that of its vote.
#[tokio::test(flavor = "multi_thread")]
async fn the_log_goes_on_if_the_heir_dies_as_it_stands() {
    let (mut replicas, links) = behind_their_own_links().await;
    append(&replicas, Stream::Control, "before").await;
    let (log, [_, heir, _]) = (replicas.client().await, replicas.await_health().await);
    replicas.set(heir, "data-sync", true);
    let server = replicas.servers[heir].as_mut().unwrap();
    eventually("the heir's death", async || {
        // A busy machine may have changed the leader since.
        leader(&*log).inspect(|&late| links[late].set_delay(Duration::from_millis(25)));
        server.try_wait().unwrap().is_some()
    })
    .await;
    assert!(append(&replicas, Stream::Control, "after").await > 0);
}
