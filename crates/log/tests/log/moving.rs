//! A move between two logs, and the log that comes of it.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use epochwright_link::Links;
use epochwright_log::embedded::Server;
use epochwright_log::{Log, LogAddress, LogError, Move, Record, Stream, attach, connect};
use futures::{StreamExt, TryStreamExt};
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::bad_machine::eventually;
use crate::conformance::{noise, read};
use crate::replicas::Replicas;
use crate::topics::{message, publish, read_all};

const SHARD: Stream = Stream::Shard(1);

async fn lone(shards: u16) -> (Server, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    (Server::start("127.0.0.1:0", dir.path(), shards).await.unwrap(), dir)
}

async fn move_log(old: &LogAddress, new: &LogAddress) -> anyhow::Result<bool> {
    Move::between(&Links::default(), [old, new]).await?.run().await
}

async fn refusal(old: &LogAddress, new: &LogAddress) -> String {
    format!("{:#}", move_log(old, new).await.unwrap_err())
}

async fn is_closed(address: &LogAddress) -> bool {
    !matches!(timeout(Duration::from_millis(500), connect(address)).await, Ok(Ok(_)))
}

/// Adds records and events, and trims some of each.
async fn use_log(log: &dyn Log, count: u32) {
    for stream in [Stream::Control, SHARD] {
        let end = log.bounds(stream).await.unwrap().end;
        let appends = (0..count).map(|n| log.append(stream, format!("{n:0200}").into()));
        let offsets = futures::future::try_join_all(Vec::from_iter(appends)).await.unwrap();
        assert_eq!(offsets, Vec::from_iter(end..end + u64::from(count)));
        log.trim(stream, end + 7).await.unwrap();
    }
    log.append(Stream::Control, attach("a cut".into(), &["outputs".into()])).await.unwrap();
    let topics = &*log.topics();
    let ends = publish(topics, "a.b", &Vec::from_iter((0..20).map(|n| message(n, 1)))).await;
    publish(topics, "a.b", &Vec::from_iter((20..count).map(|n| message(n, 30)))).await;
    topics.trim("a.b", &ends).await.unwrap();
    let expected = (0..5).map(|group| (group, Vec::from_iter((20 + group..count).step_by(5))));
    assert_eq!(read_all(topics, "a.b").await, expected.collect());
}

/// All that a cluster can see of the log.
async fn everything(log: &Arc<dyn Log>) -> impl PartialEq + use<> {
    let (topics, mut streams) = (log.topics(), Vec::new());
    for stream in [Stream::Control, Stream::Shard(0), SHARD] {
        let kept = log.bounds(stream).await.unwrap();
        let records = log.read(stream, kept.start).take(kept.clone().count());
        streams.push((kept, records.try_collect::<Vec<Record>>().await.unwrap()));
    }
    let control = log.bounds(Stream::Control).await.unwrap();
    let attachments = log.read_attachments(control.start).take(control.clone().count());
    streams.push((control, attachments.try_collect().await.unwrap()));
    let topic = (
        topics.incarnation("a.b").await.unwrap(),
        topics.bounds("a.b").await.unwrap(),
        topics.retention("a.b").await.unwrap(),
        read_all(&*topics, "a.b").await,
    );
    (log.shards(), streams, topics.identity(), topics.names().await.unwrap(), topic)
}

/// Uses each log, and moves on to the next.
async fn check_chain(addresses: &[LogAddress]) {
    for [old, new] in addresses.array_windows() {
        let log = connect(old).await.unwrap();
        use_log(&*log, 500).await;
        let before = everything(&log).await;
        assert!(move_log(old, new).await.unwrap());
        let log = connect(new).await.unwrap();
        assert!(everything(&log).await == before, "from {old} to {new}");
        let first = log.bounds(SHARD).await.unwrap().start;
        let too_early = log.read(SHARD, first - 1).next().await;
        assert_eq!(too_early, Some(Err(LogError::Trimmed { wanted: first - 1, first })));
        assert!(connect(old).await.err().unwrap().to_string().contains("has moved"));
        assert!(!move_log(old, new).await.unwrap(), "a repeat does nothing");
    }
    use_log(&*connect(addresses.last().unwrap()).await.unwrap(), 500).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_has_moved_twice_shows_the_same_offsets_and_goes_on() {
    let logs = [lone(2).await, lone(8).await, lone(2).await];
    check_chain(&logs.each_ref().map(|(server, _)| server.address())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_move_opens_only_one_log_and_can_be_repeated() {
    let ((old, _old), (new, dir)) = (lone(2).await, lone(2).await);
    let (old, new) = (old.address(), new.address());
    let log = connect(&old).await.unwrap();
    use_log(&*log, 60_000).await;
    let before = everything(&log).await;
    let segment = File::open(dir.path().join("control/00000000000000000000.segment")).unwrap();
    let copied = || {
        let mut start = [0; 4096];
        let length = segment.read_at(&mut start, 0).unwrap();
        start[..length].windows(100).any(|it| it == [b'0'; 100])
    };
    let is_under_way = async {
        while !copied() {
            sleep(Duration::from_millis(2)).await;
        }
    };
    tokio::select! {
        moved = move_log(&old, &new) => panic!("it was not interrupted: {moved:?}"),
        () = is_under_way => {}
    }
    assert!(is_closed(&new).await && connect(&old).await.is_ok());
    assert!(refusal(&new, &old).await.contains("has not finished"));
    assert!(move_log(&old, &new).await.unwrap());
    assert!(everything(&connect(&new).await.unwrap()).await == before && is_closed(&old).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_that_could_lose_anything_is_refused() {
    let logs = [lone(2).await, lone(2).await, lone(1).await, lone(2).await];
    let [old, used, small, empty] = &logs.each_ref().map(|(server, _)| server.address());
    let log = connect(old).await.unwrap();
    use_log(&*log, 50).await;
    connect(used).await.unwrap().append(SHARD, "x".into()).await.unwrap();
    let refusals = [(old, used), (old, small), (old, old), (empty, old)];
    let refusals = futures::future::join_all(refusals.map(|(old, new)| refusal(old, new))).await;
    for (refusal, cause) in refusals.iter().zip(["been used", "2 shards", "one log", "is empty"]) {
        assert!(refusal.contains(cause), "{refusal}");
    }
    let kafka = "kafka://127.0.0.1:1".parse().unwrap();
    assert!(refusal(old, &kafka).await.contains("Kafka cannot be"));
    let run_on = async {
        while log.append(Stream::Control, "cut".into()).await.is_ok() {
            sleep(Duration::from_millis(200)).await;
        }
    };
    tokio::select! {
        refusal = refusal(old, empty) => assert!(refusal.contains("still in use"), "{refusal}"),
        () = run_on => panic!("the log has failed"),
    }
    assert!(connect(old).await.is_ok() && connect(empty).await.is_ok());
}

/// Appends that were on their way are lost or late, and later ones would take their places.
#[tokio::test(flavor = "multi_thread")]
async fn a_move_outlasts_elections_in_the_new_log() {
    let ((old, _old), mut replicas) = (lone(2).await, Replicas::start().await);
    let (old, new) = (old.address(), replicas.address());
    let (log, watcher) = (connect(&old).await.unwrap(), replicas.client().await);
    use_log(&*log, 60_000).await;
    for _ in 0..10 {
        let appends = (0..1000).map(|_| log.append(SHARD, noise(4000)));
        futures::future::try_join_all(Vec::from_iter(appends)).await.unwrap();
    }
    let before = everything(&log).await;
    let depose = async {
        let [leader, ..] = replicas.await_health().await;
        while !watcher.bounds(SHARD).await.is_ok_and(|copied| copied.end > 0) {}
        replicas.kill(leader).await;
        replicas.run(leader);
        let [leader, ..] = replicas.await_health().await;
        while !watcher.bounds(SHARD).await.is_ok_and(|copied| copied.end > 60_000) {}
        replicas.signal(leader, SIGSTOP);
        sleep(Duration::from_secs(1)).await;
        replicas.signal(leader, SIGCONT);
    };
    let moved = async { assert!(move_log(&old, &new).await.unwrap()) };
    tokio::join!(moved, depose);
    assert!(everything(&connect(&new).await.unwrap()).await == before);
}

/// A node that is frozen, or of an earlier release, does not look at the notes.
#[tokio::test(flavor = "multi_thread")]
async fn a_record_that_is_appended_after_a_move_comes_after_a_seal() {
    let logs = [lone(2).await, lone(2).await];
    let [old, new] = &logs.each_ref().map(|(server, _)| server.address());
    let log = connect(old).await.unwrap();
    use_log(&*log, 50).await;
    assert!(move_log(old, new).await.unwrap());
    let end = connect(new).await.unwrap().bounds(Stream::Control).await.unwrap().end;
    assert!(log.append(Stream::Control, "a late cut".into()).await.unwrap() > end);
    let next = log.read(Stream::Control, end).next().await.unwrap().unwrap();
    assert_eq!(next.bytes, "`move-log` has ended this log");
}

async fn check_two_at_once(old: &LogAddress, new: &LogAddress) {
    let log = connect(old).await.unwrap();
    use_log(&*log, 5000).await;
    let before = everything(&log).await;
    let (one, other) = tokio::join!(move_log(old, new), move_log(old, new));
    assert!(one.is_ok() || other.is_ok(), "{one:?}, {other:?}");
    assert!(everything(&connect(new).await.unwrap()).await == before);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_moves_at_once_into_one_log_copy_each_record_once() {
    let logs = [lone(2).await, lone(2).await];
    check_two_at_once(&logs[0].0.address(), &logs[1].0.address()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn neither_a_second_move_nor_a_failed_replica_misplaces_a_record() {
    let ((old, _old), new) = (lone(8).await, Replicas::start().await);
    check_two_at_once(&old.address(), &new.address()).await;

    let mut replicas = Replicas::start().await;
    let log = replicas.client().await;
    let fills = async |offsets: Range<u64>| {
        let records = offsets.clone().map(|it| it.to_string().into()).collect();
        log.filler().unwrap().stream(Stream::Control, offsets.start, records).await.is_ok()
    };
    for first in (0..20).step_by(2) {
        eventually("a batch", async || fills(first..first + 2).await).await;
    }
    let [leader, ..] = replicas.await_health().await;
    replicas.kill(leader).await;
    eventually("a new leader", async || fills(20..22).await).await;
    for misplaced in [0..2, 18..20, 21..23, 24..26] {
        fills(misplaced).await;
    }
    eventually("the next batch", async || fills(22..24).await).await;
    let records = read(&*log, Stream::Control, 0, 24).await;
    assert!(records.iter().all(|it| it.bytes == it.offset.to_string()), "{records:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_moves_at_once_into_two_logs_open_only_one() {
    let logs = [lone(2).await, lone(2).await, lone(2).await];
    let [old, one, other] = &logs.each_ref().map(|(server, _)| server.address());
    use_log(&*connect(old).await.unwrap(), 50).await;
    let moves = tokio::join!(move_log(old, one), move_log(old, other));
    assert_ne!(moves.0.is_ok(), moves.1.is_ok(), "{moves:?}");
    let (winner, loser) = if moves.0.is_ok() { (one, other) } else { (other, one) };
    assert!(connect(winner).await.is_ok() && is_closed(loser).await);
    assert!(refusal(old, loser).await.contains("another log"));
    assert!(!move_log(old, winner).await.unwrap());
}
