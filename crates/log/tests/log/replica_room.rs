//! Three replicas on disks of 64 MiB.

use std::fs;

use epochwright_log::{LogError, Message, Stream};

use crate::bad_machine::eventually;
use crate::conformance::noise;
use crate::replicas::Replicas;
use crate::replicated::append;
use crate::topics::{message, publish};

#[tokio::test]
async fn a_log_that_has_filled_its_disks_trims_them_free() {
    let mut replicas = Replicas::stopped();
    for number in 0..3 {
        replicas.set(number, "small-disk", true);
        replicas.run(number);
    }
    replicas.await_health().await;
    let (log, record) = (replicas.client().await, noise(1 << 20));
    let is_full =
        |outcome: Result<_, LogError>| outcome.is_err_and(|it| it.to_string().contains("full"));
    let event = [Message { value: record.clone(), ..message(0, 1) }];
    eventually("a refusal", async || is_full(log.topics().publish("a", &event).await)).await;
    while log.append(Stream::Shard(0), record.clone()).await.is_ok() {}

    append(&replicas, Stream::Control, "a cut").await;
    eventually("the trims", async || {
        let trim = async {
            log.topics().trim("a", &[log.topics().bounds("a").await?[0].end]).await?;
            log.trim(Stream::Shard(0), log.bounds(Stream::Shard(0)).await?.end).await
        };
        trim.await.is_ok()
    })
    .await;
    for _ in 0..8 {
        append(&replicas, Stream::Shard(0), record.clone()).await;
        publish(&*log.topics(), "a", &event).await;
    }
}

#[tokio::test]
async fn a_damaged_replica_needs_no_room_for_two_copies() {
    let mut replicas = Replicas::start().await;
    let topics = replicas.client().await.topics();
    for number in 0..5 {
        publish(&*topics, "a", &[message(number, 7 << 20)]).await;
    }
    topics.await_erasure("a").await.unwrap();
    replicas.kill(0).await;
    replicas.set(0, "small-disk", true);
    fs::write(replicas.folder(0).join("summary"), "rubbish").unwrap();
    replicas.run(0);
    replicas.await_health().await;
}
