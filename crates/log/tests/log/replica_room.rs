//! Three replicas on disks of 64 MiB.

use std::fs;
use std::time::Duration;

use epochwright_log::{Log, LogError, Message, Rank, Space, Stream};
use futures::StreamExt;
use futures::future::join_all;
use tokio::time::sleep;

use crate::bad_machine::eventually;
use crate::conformance::noise;
use crate::replicas::Replicas;
use crate::replicated::append;
use crate::topics::{message, publish};

#[tokio::test]
async fn a_log_that_has_filled_its_disks_trims_them_free() {
    let replicas = on_small_disks().await;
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

async fn on_small_disks() -> Replicas {
    let mut replicas = Replicas::stopped();
    for number in 0..3 {
        replicas.set(number, "small-disk", true);
        replicas.run(number);
    }
    replicas.await_health().await;
    replicas
}

/// Appends a checkpoint's cut, trims both streams, and shows that their space is free again.
async fn trim_and_go_on(replicas: &Replicas) {
    let log = replicas.client().await;
    append(replicas, Stream::Control, noise(4 << 20)).await;
    for stream in [Stream::Shard(0), Stream::Control] {
        let trim = async || log.trim(stream, log.bounds(stream).await?.end).await;
        eventually("a trim", async || trim().await.is_ok()).await;
    }
    for _ in 0..8 {
        append(replicas, Stream::Shard(0), noise(1 << 20)).await;
    }
}

/// In an outage of the store, cuts carry the outputs, and nothing trims them.
#[tokio::test]
async fn cuts_that_fill_most_of_the_disks_are_not_copied_into_the_rest() {
    let replicas = on_small_disks().await;
    let log = replicas.client().await;
    join_all((0..44).map(|_| log.append(Stream::Control, noise(1 << 20)))).await;
    sleep(Duration::from_secs(4)).await;
    trim_and_go_on(&replicas).await;
}

#[tokio::test]
async fn a_journal_with_more_events_than_there_is_room_to_copy_is_freed() {
    let replicas = on_small_disks().await;
    let log = replicas.client().await;
    let (topics, record) = (log.topics(), noise(1 << 20));
    let event = [Message { value: record.clone(), ..message(0, 1) }];
    join_all((0..22).map(|_| topics.publish("a", &event))).await;
    join_all((0..24).map(|_| log.append(Stream::Control, record.clone()))).await;
    sleep(Duration::from_secs(4)).await;
    trim_and_go_on(&replicas).await;
}

pub(crate) async fn await_space(log: &dyn Log, wanted: Space) {
    let mut reports = log.watch_space().map(|it| it.space);
    eventually(&format!("{wanted:?}"), async || reports.next().await == Some(wanted)).await;
}

/// Fills a log on small disks as a cluster does whose store is down, and then trims it as one does.
pub(crate) async fn each_rank_leaves_room_for_the_next(log: &dyn Log) {
    let (shard, record) = (Stream::Shard(0), noise(1 << 19));
    await_space(log, Space::Enough).await;
    let mut reports = log
        .watch_space()
        .map(|it| it.space)
        .skip_while(|it| std::future::ready(*it == Space::Enough));
    let flood = async || log.append(shard, record.clone()).await.is_ok_and(|offset| offset > 128);
    tokio::select! {
        space = reports.next() => assert_eq!(space, Some(Space::Short)),
        () = eventually("a report", flood) => panic!("more input was taken than fits"),
    }
    for stream in [shard, Stream::Control] {
        let work = async || log.append_as(Rank::Work, stream, record.clone(), u64::MAX).await;
        eventually("an output", async || work().await.is_ok()).await;
    }
    let cut = async |rank| log.append_as(rank, Stream::Control, record.clone(), u64::MAX).await;
    let is_refused = async || matches!(cut(Rank::Work).await, Err(LogError::Refused(_)));
    eventually("a refusal", is_refused).await;
    for _ in 0..8 {
        eventually("a checkpoint's cut", async || cut(Rank::Essential).await.is_ok()).await;
    }
    await_space(log, Space::Spent).await;
    for stream in [shard, Stream::Control] {
        let trim = async || log.trim(stream, log.bounds(stream).await?.end).await;
        eventually("a trim", async || trim().await.is_ok()).await;
    }
    await_space(log, Space::Enough).await;
    for _ in 0..40 {
        eventually("input", async || log.append(shard, record.clone()).await.is_ok()).await;
    }
}

#[tokio::test]
async fn outputs_cannot_take_the_room_that_a_checkpoint_needs() {
    each_rank_leaves_room_for_the_next(&*on_small_disks().await.client().await).await;
}

async fn publish_mebibytes(log: &dyn Log, count: usize) {
    let (topics, event) = (log.topics(), [Message { value: noise(1 << 20), ..message(0, 1) }]);
    for _ in 0..count {
        publish(&*topics, "a", &event).await;
    }
    eventually("a snapshot", async || topics.await_erasure("a").await.is_ok()).await;
}

#[tokio::test]
async fn a_follower_whose_old_journal_leaves_no_room_for_a_snapshot_catches_up() {
    let mut replicas = on_small_disks().await;
    for _ in 0..42 {
        append(&replicas, Stream::Control, noise(1 << 20)).await;
    }
    let (log, [leader, _, follower]) = (replicas.client().await, replicas.await_health().await);
    let entries = async |number: usize| replicas.client().await.replicas()[number].entries;
    eventually("its journal", async || entries(follower).await >= entries(leader).await).await;
    replicas.kill(follower).await;
    let trim = async || log.trim(Stream::Control, log.bounds(Stream::Control).await?.end).await;
    eventually("a trim", async || trim().await.is_ok()).await;
    publish_mebibytes(&*log, 22).await;
    replicas.run(follower);
    replicas.kill(leader).await;
    append(&replicas, Stream::Control, "a later record").await;
}

#[tokio::test]
async fn a_snapshot_that_does_not_fit_leaves_room_for_the_trims() {
    let mut replicas = Replicas::start().await;
    let [leader, _, follower] = replicas.await_health().await;
    replicas.kill(follower).await;
    let log = replicas.client().await;
    publish_mebibytes(&*log, 70).await;
    replicas.set(follower, "small-disk", true);
    replicas.run(follower);
    let copied = || {
        let files = fs::read_dir(replicas.folder(follower).join("topics/a")).into_iter().flatten();
        files.flatten().flat_map(|it| it.metadata()).map(|it| it.len()).sum::<u64>() >> 20
    };
    eventually("most of the copy", async || copied() >= 58).await;
    sleep(Duration::from_secs(2)).await;
    assert!(copied() < 62, "the copy has taken {} of 64 MiB", copied());
    eventually("a trim", async || log.topics().trim("a", &[70]).await.is_ok()).await;
    publish_mebibytes(&*log, 1).await;
    replicas.kill(leader).await;
    append(&replicas, Stream::Control, "a later record").await;
}

#[tokio::test]
async fn a_disk_that_something_else_has_nearly_filled_still_makes_a_majority() {
    let mut replicas = on_small_disks().await;
    fs::write(replicas.folder(0).with_file_name("other"), vec![0; 52 << 20]).unwrap();
    replicas.kill(1).await;
    sleep(Duration::from_secs(3)).await;
    let log = replicas.client().await;
    await_space(&*log, Space::Enough).await;
    append(&replicas, Stream::Shard(0), "a call").await;
    publish(&*log.topics(), "a", &[message(0, 1)]).await;
}
