//! The guarantees of `Log`. Each check starts from an empty log and uses its own stream.

use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use epochwright_log::{
    Log, LogAddress, LogError, MAX_RECORD_BYTES, Record, Stream, attach, connect,
};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;

pub(crate) async fn check(address: &LogAddress) {
    // Several clients find a new log at once, and must agree on it.
    let clients = try_join_all((0..3).map(|_| connect(address))).await.unwrap();
    let (log, other) = (&*clients[0], &*clients[1]);
    for client in &clients {
        assert_eq!(client.shards(), 8);
        assert_eq!(client.bounds(Stream::Control).await, Ok(0..0));
    }
    appends_keep_the_order_of_their_calls(log, other, Stream::Control).await;
    attachments_go_only_to_those_who_ask(log).await;
    two_writers_share_one_order(log, other, Stream::Shard(0)).await;
    an_append_does_not_need_its_future(log, Stream::Shard(1)).await;
    records_of_every_size_come_back(log, Stream::Shard(2)).await;
    a_reader_beyond_the_end_waits(log, Stream::Shard(3)).await;
    a_trim_is_exact(log, other, Stream::Shard(4)).await;
    a_reader_that_is_not_polled_is_overtaken_by_a_trim(log, Stream::Shard(5)).await;
    assert_eq!(log.bounds(Stream::Shard(7)).await, Ok(0..0), "streams are separate");
    one_append_fills_several_shards(log, other).await;
    crate::topics::check(address).await;
}

pub(crate) fn numbered(number: u64) -> Bytes {
    number.to_string().into()
}

/// A record that no log can compress.
pub(crate) fn noise(bytes: usize) -> Bytes {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise.into()
}

pub(crate) async fn read(log: &dyn Log, stream: Stream, from: u64, count: usize) -> Vec<Record> {
    let records = log.read(stream, from).take(count).try_collect();
    timeout(Duration::from_secs(60), records).await.expect("records are missing").unwrap()
}

async fn appends_keep_the_order_of_their_calls(log: &dyn Log, other: &dyn Log, stream: Stream) {
    let appends: Vec<_> = (0..2000).map(|n| log.append(stream, numbered(n))).collect();
    for (n, append) in appends.into_iter().enumerate().rev() {
        assert_eq!(append.await, Ok(n as u64));
    }
    assert_eq!(other.bounds(stream).await, Ok(0..2000));
    for from in [0, 1234, 1999] {
        let expected: Vec<_> =
            (from..2000).map(|offset| Record { offset, bytes: numbered(offset) }).collect();
        assert_eq!(read(other, stream, from, expected.len()).await, expected);
    }
}

async fn one_append_fills_several_shards(log: &dyn Log, other: &dyn Log) {
    let first = log.bounds(Stream::Shard(3)).await.unwrap().end;
    let record = |shard: u16, n: u64| Bytes::from(format!("{shard} {n} ").repeat(n as usize));
    let append = |n| {
        log.append_to_shards(vec![
            (7, record(7, 2 * n)),
            (3, record(3, n)),
            (7, record(7, 2 * n + 1)),
        ])
    };
    for (n, offsets) in (0..).zip(try_join_all((0..300).map(append)).await.unwrap()) {
        assert_eq!(offsets, [2 * n, first + n, 2 * n + 1]);
    }
    let refused = log.append_to_shards(vec![(7, record(7, 1)), (8, record(8, 1))]).await;
    assert!(matches!(refused, Err(LogError::Refused(_))), "{refused:?}");
    assert_eq!(log.append_to_shards(Vec::new()).await, Ok(Vec::new()));
    // The second time, replicas have moved the records out of their journals.
    for _ in 0..2 {
        for (shard, first, wanted) in [(7, 0, 1..600), (3, first, 0..300)] {
            let found =
                read(other, Stream::Shard(shard), first + wanted.start, wanted.clone().count())
                    .await;
            assert!(found.into_iter().map(|it| it.bytes).eq(wanted.map(|n| record(shard, n))));
        }
        log.roll(Stream::Shard(7)).await.unwrap();
    }
    assert_eq!(log.bounds(Stream::Shard(7)).await, Ok(0..600));
}

async fn attachments_go_only_to_those_who_ask(log: &dyn Log) {
    let start = log.bounds(Stream::Control).await.unwrap().end;
    let attachment = |n: u64| Bytes::from(vec![n as u8; n as usize % 3 * 200_000]);
    for n in start..start + 20 {
        let parts = Vec::from_iter(attachment(n).chunks(150_000).map(Bytes::copy_from_slice));
        assert_eq!(log.append(Stream::Control, attach(numbered(n), &parts)).await, Ok(n));
    }
    // The second time, replicas have moved the records out of their journals.
    for first in [start - 1, start + 2] {
        let expected = |from, bytes: fn(u64) -> Bytes| {
            Vec::from_iter((from..start + 20).map(|offset| Record { offset, bytes: bytes(offset) }))
        };
        let (records, attachments) = (expected(first, numbered), expected(first + 1, attachment));
        assert_eq!(read(log, Stream::Control, first, records.len()).await, records);
        let found = log.read_attachments(first + 1).take(attachments.len()).try_collect::<Vec<_>>();
        assert!(found.await.unwrap() == attachments);
        log.roll(Stream::Control).await.unwrap();
    }
    log.trim(Stream::Control, start + 3).await.unwrap();
    for wanted in start..start + 3 {
        let trimmed = Err(LogError::Trimmed { wanted, first: start + 3 });
        assert_eq!(log.read(Stream::Control, wanted).next().await, Some(trimmed));
    }
}

async fn two_writers_share_one_order(log: &dyn Log, other: &dyn Log, stream: Stream) {
    let appends = (0..500).map(|n| [log, other][n as usize % 2].append(stream, numbered(n)));
    let offsets = try_join_all(appends).await.unwrap();
    let records = read(log, stream, 0, 500).await;
    for (n, offset) in (0..).zip(offsets) {
        assert_eq!(records[offset as usize].bytes, numbered(n));
    }
}

async fn an_append_does_not_need_its_future(log: &dyn Log, stream: Stream) {
    drop(log.append(stream, numbered(7)));
    assert_eq!(read(log, stream, 0, 1).await[0].bytes, numbered(7));
}

async fn records_of_every_size_come_back(log: &dyn Log, stream: Stream) {
    let sizes = [0, 1, MAX_RECORD_BYTES, 100_000, MAX_RECORD_BYTES, 0];
    let sent = sizes.map(|size| (0..size).map(|i| (i % 251) as u8).collect::<Bytes>());
    for record in &sent {
        log.append(stream, record.clone()).await.unwrap();
    }
    assert!(read(log, stream, 0, sent.len()).await.iter().map(|record| &record.bytes).eq(&sent));
}

async fn a_reader_beyond_the_end_waits(log: &dyn Log, stream: Stream) {
    let mut reader = log.read(stream, 5);
    for n in 0..6 {
        assert!(timeout(Duration::from_millis(100), reader.next()).await.is_err());
        log.append(stream, numbered(n)).await.unwrap();
    }
    assert_eq!(reader.next().await, Some(Ok(Record { offset: 5, bytes: numbered(5) })));
}

async fn a_trim_is_exact(log: &dyn Log, other: &dyn Log, stream: Stream) {
    try_join_all((0..10).map(|n| log.append(stream, numbered(n)))).await.unwrap();
    log.trim(stream, 4).await.unwrap();
    log.trim(stream, 2).await.expect("a late trim is harmless");
    log.trim(stream, 11).await.expect_err("a trim beyond the end");
    assert_eq!(other.bounds(stream).await, Ok(4..10));
    assert_eq!(read(other, stream, 4, 1).await[0].bytes, numbered(4));
    let too_early: Vec<_> = other.read(stream, 3).collect().await;
    assert_eq!(too_early, [Err(LogError::Trimmed { wanted: 3, first: 4 })]);

    log.trim(stream, 10).await.unwrap();
    assert_eq!(other.bounds(stream).await, Ok(10..10));
    assert_eq!(log.append(stream, numbered(10)).await, Ok(10));
}

/// Disk space is freed one whole segment at a time.
#[tokio::test(flavor = "multi_thread")]
async fn a_trim_gives_disk_space_back() {
    let dir = tempfile::tempdir().unwrap();
    let folder = dir.path();
    let server = epochwright_log::embedded::Server::start("127.0.0.1:0", folder, 1).await.unwrap();
    // Random, since a log may compress.
    let megabyte = Bytes::from_iter(std::iter::repeat_with(rand::random::<u8>).take(1 << 20));
    let log = connect(&server.address()).await.unwrap();
    for _ in 0..140 {
        log.append(Stream::Shard(0), megabyte.clone()).await.unwrap();
    }
    let full = disk_bytes(folder);
    log.trim(Stream::Shard(0), 139).await.unwrap();
    let freed = async {
        while disk_bytes(folder) + (100 << 20) > full {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(90), freed).await.expect("the space never came back");
}

fn disk_bytes(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| disk_bytes(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

/// If the reader buffered without bound, it would have everything before the trim.
async fn a_reader_that_is_not_polled_is_overtaken_by_a_trim(log: &dyn Log, stream: Stream) {
    let mut reader = log.read(stream, 0);
    let megabyte = noise(1 << 20);
    for _ in 0..100 {
        log.append(stream, megabyte.clone()).await.unwrap();
    }
    log.trim(stream, 99).await.unwrap();
    let mut wanted = 0;
    while let Some(item) = reader.next().await {
        match item {
            Ok(record) => assert_eq!(record.offset, wanted),
            Err(error) => return assert_eq!(error, LogError::Trimmed { wanted, first: 99 }),
        }
        wanted += 1;
        assert!(wanted < 99, "the reader buffered everything");
    }
    panic!("the reader ended without an error");
}
