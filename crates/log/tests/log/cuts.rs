//! Cuts that the log completes from their parts.

use std::time::{Duration, Instant};

use bytes::Bytes;
use epochwright_assembly::piece;
use epochwright_log::embedded::Server;
use epochwright_log::{
    CutName, Log, LogAddress, LogError, MAX_RECORD_BYTES, Offset, Pace, Part, Receipt, Record,
    Stream, connect,
};
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use tokio::time::timeout;

use crate::bad_machine::eventually;
use crate::conformance::{noise, read};
use crate::replicas::Replicas;

const MACHINES: u16 = 3;

fn part(view: u64, epoch: u64, number: u16) -> Part {
    Part {
        cut: CutName { view, epoch },
        number,
        count: MACHINES,
        record: format!("{epoch}.{number} ").into(),
        attachment: vec![format!("output {epoch}.{number} ").into()],
        ..Part::default()
    }
}

async fn assert_is_cut(log: &dyn Log, offset: Offset, epoch: u64) {
    let record = read(log, Stream::Control, offset, 1).await.remove(0).bytes;
    assert_eq!(record.slice(..record.len() - 4), format!("{epoch}.0 {epoch}.1 {epoch}.2 "));
    let attachment = log.read_attachments(offset).next().await.unwrap().unwrap().bytes;
    assert_eq!(attachment, format!("output {epoch}.0 output {epoch}.1 output {epoch}.2 "));
}

async fn check(address: &LogAddress) {
    let machines = try_join_all((0..MACHINES).map(|_| connect(address))).await.unwrap();
    let send = |part: Part| machines[usize::from(part.number)].append_part(part, Offset::MAX);
    let log = &*machines[0];

    // One machine is late with all its parts, and another repeats its own.
    let behind = |epoch| (epoch == 50).then(|| Bytes::from("view"));
    let early = (1..=50).flat_map(|epoch| {
        [Part { behind: behind(epoch), ..part(1, epoch, 0) }, part(1, epoch, 2), part(1, epoch, 2)]
    });
    for outcome in try_join_all(early.map(send)).await.unwrap() {
        assert_eq!((outcome.receipt, outcome.stored), (Receipt::Taken, Vec::new()));
    }
    assert_eq!(log.append(Stream::Control, "other".into()).await, Ok(0), "it waits for no cut");
    let late = try_join_all((1..=50).map(|epoch| send(part(1, epoch, 1)))).await.unwrap();
    assert!(late.into_iter().flat_map(|it| it.stored).eq((1..=50).map(|it| (it, it))));
    for epoch in 1..=50 {
        assert_is_cut(log, epoch, epoch).await;
    }
    assert_eq!(read(log, Stream::Control, 51, 1).await[0].bytes, "view");

    // All machines race through the next view, and its cuts still come in order.
    let all = (0..MACHINES).flat_map(|number| (1..=200).map(move |epoch| part(2, epoch, number)));
    try_join_all(all.map(send)).await.unwrap();
    for epoch in [1, 2, 100, 200] {
        assert_is_cut(log, 51 + epoch, epoch).await;
    }

    // A machine that has not read up to the log's start may have been evicted, and completes nothing.
    log.trim(Stream::Control, 10).await.unwrap();
    try_join_all([0, 1].map(|number| send(part(3, 1, number)))).await.unwrap();
    let fenced = log.append_part(part(3, 1, 2), 9).await;
    assert!(matches!(fenced, Err(LogError::Unavailable(_))), "{fenced:?}");
    assert_eq!(log.bounds(Stream::Control).await, Ok(10..252));
    assert_eq!(send(part(3, 1, 0)).await.unwrap().stored, [(1, 252)]);

    for (view, bytes) in [(4, MAX_RECORD_BYTES / 2), (5, 3 * MAX_RECORD_BYTES)] {
        let large = |number| Part { attachment: vec![noise(bytes)], ..part(view, 1, number) };
        send(large(0)).await.unwrap();
        assert_eq!(send(large(1)).await.unwrap().receipt, Receipt::Refused);
    }
    assert_eq!(log.bounds(Stream::Control).await, Ok(10..253));
}

#[tokio::test]
async fn a_lone_log_completes_cuts() {
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start("127.0.0.1:0", folder.path(), 1).await.unwrap();
    check(&server.address()).await;
}

#[tokio::test]
async fn replicas_complete_cuts() {
    check(&Replicas::start().await.address()).await;
}

#[tokio::test]
async fn a_slow_reader_waits_for_cuts_but_not_for_other_records() {
    const LEAST_PAUSE: Duration = Duration::from_millis(80);
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start("127.0.0.1:0", folder.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    let cut = |epoch: u64| {
        // Cuts with and without outputs are read in different ways.
        let attachment = Vec::from_iter(epoch.is_multiple_of(2).then(|| noise(100)));
        log.append_part(Part { count: 1, attachment, ..part(1, epoch, 0) }, Offset::MAX)
    };
    let (mut slow, began) = (log.read_control(0, Pace::Slow), Instant::now());
    for epoch in 1..=3 {
        cut(epoch).await.unwrap();
        assert_eq!(slow.next().await.unwrap().unwrap().offset, epoch - 1);
    }
    assert!(began.elapsed() >= 2 * LEAST_PAUSE);

    // It pauses only when it has caught up, or these would take four minutes.
    try_join_all((4..=3000).map(cut)).await.unwrap();
    let last = timeout(Duration::from_secs(120), slow.by_ref().skip(2996).next()).await;
    assert_eq!(last.unwrap().unwrap().unwrap().offset, 2999);

    eventually("two views without a pause", async || {
        let began = Instant::now();
        for _ in 0..2 {
            let offset = log.append(Stream::Control, "view".into()).await.unwrap();
            assert_eq!(slow.next().await.unwrap().unwrap().offset, offset);
        }
        began.elapsed() < LEAST_PAUSE
    })
    .await;
}

#[tokio::test]
async fn slow_readers_get_a_large_cut_one_after_another_even_if_that_takes_longer_than_a_heartbeat()
{
    let folder = tempfile::tempdir().unwrap();
    let server = Server::start("127.0.0.1:0", folder.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    let slow = Vec::from_iter((0..48).map(|_| log.read_control(0, Pace::Slow)));
    let (record, began) = (noise(1_000_000), Instant::now());
    let cut = Part { count: 1, record: record.clone(), ..part(1, 1, 0) };
    log.append_part(cut, Offset::MAX).await.unwrap();
    for mut reader in slow {
        assert!(reader.next().await.unwrap().unwrap().bytes.starts_with(&record));
    }
    assert!(began.elapsed() >= Duration::from_millis(1500));
}

#[tokio::test]
async fn one_part_can_complete_more_cuts_than_the_leader_queues_at_a_time() {
    let replicas = Replicas::start().await;
    let (log, output) = (replicas.client().await, noise(MAX_RECORD_BYTES - 1000));
    // A busy machine may change the leader meanwhile. So this does as a worker would: it sends again the parts
    // of all cuts that it has not read.
    let mut accepted = 0;
    eventually("all cuts", async || {
        for epoch in (accepted + 1..=10).rev() {
            let attachment = vec![output.clone()];
            let part = Part { count: 1, accepted, attachment, ..part(1, epoch, 0) };
            log.append_part(part, Offset::MAX).await.ok();
        }
        let end = log.bounds(Stream::Control).await.map_or(0, |it| it.end);
        for cut in read(&*log, Stream::Control, 0, end as usize).await {
            accepted += u64::from(cut.bytes.starts_with(format!("{}.0", accepted + 1).as_bytes()));
        }
        accepted == 10
    })
    .await;
}

#[tokio::test]
async fn a_new_leader_has_the_complete_cuts_and_asks_for_the_parts_of_others() {
    let mut replicas = Replicas::start().await;
    let ([leader, ..], log) = (replicas.await_health().await, replicas.client().await);
    let send = |epoch, number| {
        let accepted = u64::from(epoch > 1);
        log.append_part(Part { accepted, ..part(1, epoch, number) }, Offset::MAX)
    };
    try_join_all([send(1, 0), send(1, 1), send(1, 2), send(2, 0), send(2, 1)]).await.unwrap();
    replicas.kill(leader).await;
    eventually("a new leader", async || send(2, 2).await.is_ok()).await;
    assert_is_cut(&*log, 0, 1).await;
    let mut next = log.read(Stream::Control, 1);
    assert!(timeout(Duration::from_millis(200), next.next()).await.is_err(), "half a cut");

    for number in [0, 1] {
        assert_eq!(send(3, number).await.unwrap().receipt, Receipt::SendAgain);
        assert_eq!(send(2, number).await.unwrap().receipt, Receipt::Taken);
    }
    assert_is_cut(&*log, 1, 2).await;
}

#[tokio::test]
async fn only_readers_of_input_get_pieces_without_their_bodies() {
    let folder = tempfile::tempdir().unwrap();
    let (server, replicas) =
        (Server::start("127.0.0.1:0", folder.path(), 1).await.unwrap(), Replicas::start().await);
    let (calls, full) = (Bytes::from("a call, ".repeat(500)), piece::encode(&noise(500_000)));
    let damaged = full.slice(..1000);
    let with = |piece: &Bytes| [&calls, piece, piece, &damaged, &calls, piece].map(Bytes::clone);
    for log in [connect(&server.address()).await.unwrap(), replicas.client().await] {
        // A busy machine may change the leader meanwhile, and leave any of these in the log.
        let mut offsets = Vec::new();
        for record in with(&full) {
            offsets.push(loop {
                if let Ok(offset) = log.append(Stream::Shard(0), record.clone()).await {
                    break offset as usize;
                }
            });
        }
        let appended = async |records: BoxStream<'static, Result<Record, LogError>>| {
            let all: Vec<_> = records.take(offsets[5] + 1).try_collect().await.unwrap();
            Vec::from_iter(offsets.iter().map(|offset| all[*offset].bytes.clone()))
        };
        assert!(appended(log.read(Stream::Shard(0), 0)).await == with(&full));
        assert!(appended(log.read_input(0, 0)).await == with(&piece::encode(&[])));
    }
}
