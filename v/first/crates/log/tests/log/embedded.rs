//! The embedded log: conformance, and what it makes of the files that a crash or a disk leaves.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use epochwright_log::embedded::Server;
use epochwright_log::{LogError, Stream, connect};
use futures::StreamExt;
use tempfile::{TempDir, tempdir};

use crate::conformance::{self, numbered, read};
use crate::free_address;

const ANY_PORT: &str = "127.0.0.1:0";

#[tokio::test]
async fn conforms() {
    let dir = tempdir().unwrap();
    let server = Server::start(ANY_PORT, dir.path(), 8).await.unwrap();
    conformance::check(&server.address()).await;
}

/// A stopped log with `records` in its control stream.
async fn log_with(records: impl IntoIterator<Item = Bytes>) -> TempDir {
    let dir = tempdir().unwrap();
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    for record in records {
        log.append(Stream::Control, record).await.unwrap();
    }
    server.stop().await;
    dir
}

fn segments(dir: &TempDir) -> Vec<PathBuf> {
    let files = fs::read_dir(dir.path().join("control")).unwrap().map(|e| e.unwrap().path());
    let mut segments: Vec<_> = files.filter(|path| path.extension().is_some()).collect();
    segments.sort();
    segments
}

async fn refusal(dir: &TempDir) -> String {
    Server::start(ANY_PORT, dir.path(), 1).await.err().expect("it started").to_string()
}

#[tokio::test]
async fn a_write_torn_at_any_byte_is_cut_off() {
    let (dir, longer) =
        (log_with((0..2).map(numbered)).await, log_with((0..3).map(numbered)).await);
    let segment = &segments(&dir)[0];
    let confirmed = fs::read(segment).unwrap();
    let third = fs::read(&segments(&longer)[0]).unwrap().split_off(confirmed.len());
    for written in 0..=third.len() {
        fs::write(segment, [&confirmed, &third[..written]].concat()).unwrap();
        let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
        let log = connect(&server.address()).await.unwrap();
        let kept = if written == third.len() { 3 } else { 2 };
        assert_eq!(log.append(Stream::Control, numbered(kept)).await, Ok(kept));
        for record in read(&*log, Stream::Control, 0, kept as usize + 1).await {
            assert_eq!(record.bytes, numbered(record.offset));
        }
        server.stop().await;
    }
}

#[tokio::test]
async fn damage_to_any_acknowledged_byte_stops_the_server() {
    let dir = log_with((0..3).map(numbered)).await;
    let small_files = ["identity", "control/extent"].map(|name| dir.path().join(name));
    for path in segments(&dir).iter().chain(&small_files) {
        let intact = fs::read(path).unwrap();
        for at in 0..intact.len() {
            let mut flipped = intact.clone();
            flipped[at] ^= 0x10;
            for damaged in [&flipped[..], &intact[..at]] {
                fs::write(path, damaged).unwrap();
                assert!(refusal(&dir).await.contains("is damaged"));
                assert_eq!(fs::read(path).unwrap(), damaged, "the evidence was changed");
            }
        }
        fs::write(path, intact).unwrap();
    }
    Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
}

#[tokio::test]
async fn a_missing_segment_stops_the_server_unless_it_was_trimmed() {
    let dir = log_with(vec![Bytes::from(vec![1; 8 << 20]); 9]).await;
    assert_eq!(segments(&dir).len(), 3);
    let aside = dir.path().join("aside");
    for segment in segments(&dir) {
        fs::rename(&segment, &aside).unwrap();
        assert!(refusal(&dir).await.contains("missing"));
        fs::rename(&aside, &segment).unwrap();
    }
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    connect(&server.address()).await.unwrap().trim(Stream::Control, 5).await.unwrap();
    server.stop().await;
    assert_eq!(segments(&dir).len(), 2);
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    assert_eq!(connect(&server.address()).await.unwrap().bounds(Stream::Control).await, Ok(5..9));
}

#[tokio::test]
async fn a_reader_notices_damage_under_a_running_server() {
    let dir = log_with((0..2).map(numbered)).await;
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    let segment = &segments(&dir)[0];
    let mut contents = fs::read(segment).unwrap();
    *contents.last_mut().unwrap() ^= 1;
    fs::write(segment, contents).unwrap();
    let log = connect(&server.address()).await.unwrap();
    let items: Vec<_> = log.read(Stream::Control, 0).collect().await;
    assert!(matches!(items[..], [Ok(_), Err(LogError::Corrupt(_))]), "{items:?}");
}

#[tokio::test]
async fn a_folder_has_one_server() {
    let dir = tempdir().unwrap();
    let _server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    assert!(refusal(&dir).await.contains("another log server"));
}

#[tokio::test]
async fn a_client_does_not_follow_a_log_that_began_again() {
    let (dir, empty, listen) = (tempdir().unwrap(), tempdir().unwrap(), free_address());
    let server = Server::start(&listen, dir.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    server.stop().await;
    let _server = Server::start(&listen, empty.path(), 1).await.unwrap();
    assert!(log.append(Stream::Control, numbered(0)).await.is_err());
    assert!(matches!(log.read(Stream::Control, 0).next().await, Some(Err(LogError::Corrupt(_)))));
}
