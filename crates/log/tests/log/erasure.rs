//! What a purge relies on in the embedded log.

use epochwright_log::embedded::Server;
use epochwright_log::{Rank, Stream, connect};

use crate::bad_machine::eventually;
use crate::conformance::numbered;
use crate::replicas::Replicas;
use crate::topics::message;

#[tokio::test]
async fn a_worker_that_has_missed_trimmed_control_records_publishes_nothing() {
    let (dir, replicas) = (tempfile::tempdir().unwrap(), Replicas::start().await);
    let lone = Server::start("127.0.0.1:0", dir.path(), 1).await.unwrap();
    for address in [lone.address(), replicas.address()] {
        let log = connect(&address).await.unwrap();
        let topics = log.topics();
        let publishes =
            async |read| topics.publish_fenced("a", &[message(0, 1)], read, &[]).await.is_ok();
        eventually("an event", async || publishes(0).await).await;
        eventually("a cut", async || log.append(Stream::Control, numbered(0)).await.is_ok()).await;
        eventually("a trim", async || log.trim(Stream::Control, 1).await.is_ok()).await;
        let before = topics.bounds("a").await.unwrap();
        assert!(!publishes(0).await && !publishes(0).await);
        assert_eq!(topics.bounds("a").await.unwrap(), before);
        for stream in [Stream::Control, Stream::Shard(0)] {
            let appends =
                async |read| log.append_as(Rank::Work, stream, numbered(1), read).await.is_ok();
            let before = log.bounds(stream).await.unwrap();
            assert!(!appends(0).await && !appends(0).await);
            assert_eq!(log.bounds(stream).await.unwrap(), before);
            eventually("a later output", async || appends(1).await).await;
        }
        eventually("a later event", async || publishes(1).await).await;
    }
}

#[tokio::test]
async fn a_deletion_is_not_confirmed_while_a_replica_is_away() {
    let mut replicas = Replicas::start().await;
    let ([.., away], log) = (replicas.await_health().await, replicas.client().await);
    replicas.kill(away).await;
    let refusal = async || log.confirm_deletion().await.unwrap_err().to_string();
    eventually("its name", async || refusal().await.contains(&replicas.addresses[away])).await;
    replicas.run(away);
    eventually("a confirmation", async || log.confirm_deletion().await.is_ok()).await;
}
