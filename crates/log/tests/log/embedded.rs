//! The embedded log: conformance, and recovery from the files that a crash or a bad disk leaves.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use epochwright_log::embedded::Server;
use epochwright_log::{LogError, Stream, connect};
use futures::StreamExt;
use tempfile::{TempDir, tempdir};

use crate::conformance::{self, numbered, read};
use crate::{free_address, topics};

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

async fn start_error(dir: &TempDir) -> String {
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
                assert!(start_error(&dir).await.contains("is damaged"));
                assert_eq!(fs::read(path).unwrap(), damaged, "the evidence was changed");
            }
        }
        fs::write(path, intact).unwrap();
    }
    Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
}

#[tokio::test]
async fn another_of_the_logs_files_is_not_taken_for_an_empty_segment() {
    let dir = log_with((0..3).map(numbered)).await;
    fs::copy(dir.path().join("identity"), &segments(&dir)[0]).unwrap();
    assert!(start_error(&dir).await.contains("its header is bad"));
}

/// A topic is opened when it is first used, so its damage shows only then.
#[tokio::test]
async fn a_file_of_another_stream_is_refused_by_name() {
    let dir = log_with((0..3).map(numbered)).await;
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    topics::publish(&*log.topics(), "control", &[topics::message(0, 1)]).await;
    server.stop().await;
    let streams = ["control", "shard-0", "topics/control"];
    for file in ["extent", "00000000000000000000.segment"] {
        let paths = streams.map(|stream| dir.path().join(stream).join(file));
        for path in &paths {
            let intact = fs::read(path).unwrap();
            for other in paths.iter().filter(|other| *other != path) {
                fs::copy(other, path).unwrap();
                let error = match Server::start(ANY_PORT, dir.path(), 1).await {
                    Err(error) => error.to_string(),
                    Ok(server) => {
                        let log = connect(&server.address()).await.unwrap();
                        let bounds = log.topics().bounds("control").await;
                        server.stop().await;
                        bounds.expect_err("the file was believed").to_string()
                    }
                };
                assert!(error.contains(&format!("{} is damaged", path.display())), "{error}");
                assert_eq!(fs::read(path).unwrap(), fs::read(other).unwrap(), "it was changed");
            }
            fs::write(path, intact).unwrap();
        }
    }
}

#[tokio::test]
async fn a_stream_of_another_log_is_refused() {
    let (ours, theirs) = (log_with([numbered(0)]).await, log_with([numbered(1)]).await);
    for name in ["control/00000000000000000000.segment", "control/extent"] {
        fs::copy(theirs.path().join(name), ours.path().join(name)).unwrap();
        assert!(start_error(&ours).await.contains(&format!("{name} is damaged")));
    }
}

/// A stopped log with this record in its control stream and in a topic, as format 1 stored it.
async fn log_of_format_1(number: u32) -> TempDir {
    let dir = log_with([numbered(number.into())]).await;
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    topics::publish(&*log.topics(), "a", &[topics::message(number, 1)]).await;
    server.stop().await;
    let nonce: u64 =
        postcard::from_bytes(&fs::read(dir.path().join("nonce")).unwrap()[16..]).unwrap();
    for file in bound_files(&dir) {
        let mut contents = fs::read(&file).unwrap();
        contents.iter_mut().zip((nonce as u32).to_be_bytes()).for_each(|(it, mask)| *it ^= mask);
        fs::write(file, contents).unwrap();
    }
    fs::remove_file(dir.path().join("nonce")).unwrap();
    let format = 0x490b6ff5_00000001_00000000_00000000_u128.to_be_bytes();
    fs::write(dir.path().join("format"), [&format[..], &[1]].concat()).unwrap();
    dir
}

fn bound_files(dir: &TempDir) -> Vec<PathBuf> {
    let folders = ["control", "shard-0", "topics/a"].map(|name| dir.path().join(name));
    let files = folders.iter().flat_map(|folder| fs::read_dir(folder).unwrap());
    files.map(|file| file.unwrap().path()).collect()
}

/// The incarnation of its topic, unless that is refused.
async fn open_and_check(dir: &TempDir, number: u64) -> Result<Option<u64>, LogError> {
    let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
    let log = connect(&server.address()).await.unwrap();
    assert_eq!(read(&*log, Stream::Control, 0, 1).await[0].bytes, numbered(number));
    let incarnation = log.topics().incarnation("a").await;
    server.stop().await;
    incarnation
}

#[tokio::test]
async fn logs_of_format_1_refuse_each_others_files_once_they_have_been_opened() {
    let (ours, opened) = (log_of_format_1(0).await, log_of_format_1(1).await);
    open_and_check(&ours, 0).await.unwrap();
    open_and_check(&opened, 1).await.unwrap();
    for theirs in [opened, log_of_format_1(2).await] {
        for file in ["topics/a/extent", "topics/a/00000000000000000000.segment"] {
            fs::copy(theirs.path().join(file), ours.path().join(file)).unwrap();
        }
        assert!(matches!(open_and_check(&ours, 0).await, Err(LogError::Corrupt(_))));
    }
}

/// A known issue: see journal/bugs/K21.md.
#[tokio::test]
#[should_panic(expected = "another log's files were accepted")]
async fn logs_of_format_1_refuse_files_that_were_mixed_up_before() {
    let (ours, theirs) = (log_of_format_1(0).await, log_of_format_1(1).await);
    for file in ["topics/a/extent", "topics/a/00000000000000000000.segment"] {
        fs::copy(theirs.path().join(file), ours.path().join(file)).unwrap();
    }
    assert!(open_and_check(&ours, 0).await.is_err(), "another log's files were accepted");
}

#[tokio::test]
async fn an_upgrade_from_format_1_goes_on_after_a_crash() {
    let dir = log_of_format_1(0).await;
    let unbound = Vec::from_iter(bound_files(&dir).into_iter().map(|it| (fs::read(&it), it)));
    let incarnation = open_and_check(&dir, 0).await.unwrap();
    for done in 0..=unbound.len() {
        // The format that an upgrade has until its last step.
        let mut format = [&[0, 0, 0, 0, 0, 0, 0, 1][..], &[0; 8], &[101]].concat();
        let checksum = crc_fast::crc32_iso_hdlc(&format[4..]) ^ crc_fast::crc32_iso_hdlc(b"format");
        format[..4].copy_from_slice(&checksum.to_be_bytes());
        fs::write(dir.path().join("format"), format).unwrap();
        for (contents, file) in &unbound[done..] {
            fs::write(file, contents.as_ref().unwrap()).unwrap();
        }
        assert_eq!(open_and_check(&dir, 0).await, Ok(incarnation));
    }
}

/// Its header confirms records up to the newer one's start, so the rest looks like a torn write.
#[tokio::test]
async fn a_segment_is_not_taken_for_the_next_one() {
    let dir = log_with(vec![Bytes::from(vec![1; 8 << 20]); 5]).await;
    let [older, newer] = &segments(&dir)[..] else { panic!("there are not two segments") };
    fs::copy(older, newer).unwrap();
    assert!(start_error(&dir).await.contains("its header is bad"));
}

#[tokio::test]
async fn a_missing_segment_stops_the_server_unless_it_was_trimmed() {
    let dir = log_with(vec![Bytes::from(vec![1; 8 << 20]); 9]).await;
    assert_eq!(segments(&dir).len(), 3);
    let aside = dir.path().join("aside");
    for segment in segments(&dir) {
        fs::rename(&segment, &aside).unwrap();
        assert!(start_error(&dir).await.contains("missing"));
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
    assert!(start_error(&dir).await.contains("another log server"));
}

/// Until a child process execs, it holds every file and socket of its parent.
#[tokio::test]
async fn a_server_starts_again_at_once_while_other_threads_start_programs() {
    let (_stop, stopped) = tokio::sync::watch::channel(());
    for stopped in vec![stopped; 2] {
        tokio::task::spawn_blocking(move || {
            while stopped.has_changed().is_ok() {
                std::process::Command::new("true").status().unwrap();
            }
        });
    }
    let (dir, listen) = (log_with([numbered(0)]).await, free_address());
    for _ in 0..500 {
        Server::start(&listen, dir.path(), 1).await.unwrap().stop().await;
    }
    fs::write(dir.path().join("identity"), "nonsense").unwrap();
    for _ in 0..2000 {
        assert!(start_error(&dir).await.contains("is damaged"));
    }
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

#[tokio::test]
async fn a_log_that_was_rolled_back_serves_nobody_once_a_client_has_seen_more() {
    let (dir, listen) = (log_with([numbered(0)]).await, free_address());
    let old = fs::read(&segments(&dir)[0]).unwrap();
    let server = Server::start(&listen, dir.path(), 1).await.unwrap();
    let earlier_client = connect(&server.address()).await.unwrap();
    assert_eq!(earlier_client.append(Stream::Control, numbered(1)).await, Ok(1));
    server.stop().await;

    fs::write(&segments(&dir)[0], old).unwrap();
    let server = Server::start(&listen, dir.path(), 1).await.unwrap();
    let newcomer = connect(&server.address()).await.unwrap();
    assert!(matches!(earlier_client.bounds(Stream::Shard(0)).await, Err(LogError::Corrupt(_))));
    assert!(newcomer.append(Stream::Control, numbered(2)).await.is_err());
    server.stop().await;

    let _server = Server::start(&listen, dir.path(), 1).await.unwrap();
    assert!(matches!(newcomer.bounds(Stream::Control).await, Err(LogError::Corrupt(_))));
}

#[tokio::test]
async fn an_old_copy_is_noticed_although_it_has_grown_back_and_been_restarted() {
    // The copy is from before the client's run of the server, or from that run, or nothing is put back.
    for (copied_in, restarts) in [0, 1, 2].into_iter().flat_map(|run| [(run, 1), (run, 3)]) {
        let (dir, listen) = (log_with([numbered(0)]).await, free_address());
        let files = [segments(&dir).remove(0), dir.path().join("starts")];
        let copy = || files.each_ref().map(|file| fs::read(file).unwrap_or_default());
        let before = copy();
        let mut server = Server::start(&listen, dir.path(), 1).await.unwrap();
        let copies = [before, copy()];
        let paused = connect(&server.address()).await.unwrap();
        assert_eq!(paused.append(Stream::Control, numbered(1)).await, Ok(1));
        let mut old = copies.get(copied_in);
        for _ in 0..restarts {
            server.stop().await;
            for (file, bytes) in files.iter().zip(old.take().into_iter().flatten()) {
                fs::write(file, bytes).unwrap();
            }
            server = Server::start(&listen, dir.path(), 1).await.unwrap();
            let newcomer = connect(&server.address()).await.unwrap();
            newcomer.append(Stream::Control, numbered(2)).await.unwrap();
        }
        for client in [paused, connect(&server.address()).await.unwrap()] {
            let is_refused =
                matches!(client.bounds(Stream::Shard(0)).await, Err(LogError::Corrupt(_)));
            assert_eq!(is_refused, copied_in < 2, "{copied_in} {restarts}");
        }
    }
}

#[tokio::test]
async fn a_log_whose_note_of_its_starts_is_lost_or_cannot_be_saved_serves_its_old_clients() {
    let (dir, listen) = (log_with([]).await, free_address());
    let (starts, draft) = (dir.path().join("starts"), dir.path().join("starts.draft"));
    let mut clients = Vec::new();
    for run in 0..7 {
        match run {
            2 => fs::create_dir(&draft).unwrap(),
            3 => fs::remove_dir(&draft).unwrap(),
            4 => fs::write(&starts, "damaged").unwrap(),
            _ => {}
        }
        let server = Server::start(&listen, dir.path(), 1).await.unwrap();
        let client = connect(&server.address()).await.unwrap();
        assert_eq!(client.append(Stream::Control, numbered(run)).await, Ok(run));
        clients.push(client);
        for client in &clients {
            assert_eq!(client.bounds(Stream::Control).await, Ok(0..run + 1));
        }
        server.stop().await;
    }
}

#[tokio::test]
async fn a_topic_keeps_its_incarnation_until_it_is_made_again() {
    let dir = tempdir().unwrap();
    let incarnation = async || {
        let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
        let log = connect(&server.address()).await.unwrap().topics();
        topics::publish(&*log, "a", &[topics::message(0, 1)]).await;
        let incarnation = log.incarnation("a").await.unwrap().unwrap();
        server.stop().await;
        incarnation
    };
    let first = incarnation().await;
    assert_eq!(incarnation().await, first);
    fs::remove_dir_all(dir.path().join("topics/a")).unwrap();
    assert_ne!(incarnation().await, first);
}

/// A reader may get its cursor just before a crash loses the topic's first, unconfirmed event.
#[tokio::test]
async fn a_topic_that_is_still_empty_keeps_its_incarnation_too() {
    let (dir, mut incarnations) = (tempdir().unwrap(), Vec::new());
    for _ in 0..2 {
        let server = Server::start(ANY_PORT, dir.path(), 1).await.unwrap();
        fs::create_dir_all(dir.path().join("topics/a")).unwrap();
        let log = connect(&server.address()).await.unwrap().topics();
        incarnations.push(log.incarnation("a").await.unwrap().unwrap());
        server.stop().await;
    }
    assert_eq!(incarnations[0], incarnations[1]);
}
