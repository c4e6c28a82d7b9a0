//! A lone log that has lost some of a topic's events.

use std::fs;
use std::path::{Path, PathBuf};

use epochwright_log::embedded::Server;
use epochwright_log::{LogError, Topics, connect};
use futures::StreamExt;
use tempfile::tempdir;

use crate::topics::message;

/// Each use has a new server and a new client, so only the folder remembers anything.
async fn with_log<T>(dir: &Path, work: impl AsyncFnOnce(&dyn Topics) -> T) -> T {
    let server = Server::start("127.0.0.1:0", dir, 1).await.unwrap();
    let outcome = work(&*connect(&server.address()).await.unwrap().topics()).await;
    server.stop().await;
    outcome
}

fn segment(dir: &Path) -> PathBuf {
    dir.join("topics/a/00000000000000000000.segment")
}

/// Publishes the event that must get the offset `number`, and returns the topic's file.
async fn publish(dir: &Path, number: u32) -> Vec<u8> {
    let ends = with_log(dir, async |log| log.publish("a", &[message(number, 0)]).await).await;
    assert_eq!(ends, Ok(vec![u64::from(number) + 1]));
    fs::read(segment(dir)).unwrap()
}

#[tokio::test]
async fn an_older_copy_takes_no_event_from_one_who_knows_of_more() {
    let dir = tempdir().unwrap();
    let (dir, older) = (dir.path(), publish(dir.path(), 0).await);
    publish(dir, 1).await;
    fs::write(segment(dir), older).unwrap();
    fs::remove_dir_all(dir.join("topic-ends")).unwrap();
    with_log(dir, async |log| {
        let publish =
            async |reached| log.publish_fenced("a", &[message(2, 0)], u64::MAX, &[reached]).await;
        assert!(matches!(publish(2).await, Err(LogError::Refused(_))));
        assert_eq!(publish(1).await, Ok(vec![2]));
    })
    .await;
}

/// For each offset its event's number, `!` for an error, or `-` for an empty record.
async fn contents(dir: &Path) -> String {
    with_log(dir, async |log| {
        let mut found = String::new();
        for offset in log.bounds("a").await.unwrap().remove(0) {
            match log.read("a", &[offset]).next().await.unwrap() {
                Err(LogError::Corrupt(why))
                    if why.contains("are lost") && why.contains("accept-loss") =>
                {
                    found.push('!')
                }
                Ok(records) if records[0].1.bytes.is_empty() => found.push('-'),
                records => found.push(records.unwrap()[0].1.bytes[0].into()),
            }
        }
        found
    })
    .await
}

async fn accept(dir: &Path) -> u64 {
    with_log(dir, async |log| log.accept_gaps("a").await.unwrap()).await
}

#[tokio::test]
async fn what_an_old_copy_of_a_topic_lacks_is_an_error_until_it_is_given_up() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let (old, newer) = (publish(dir, 0).await, publish(dir, 1).await);
    fs::write(segment(dir), &old).unwrap();
    for _ in 0..2 {
        assert_eq!(contents(dir).await, "0!");
    }
    fs::write(segment(dir), newer).unwrap();
    publish(dir, 2).await;
    assert_eq!(contents(dir).await, "012");

    fs::write(segment(dir), &old).unwrap();
    publish(dir, 3).await;
    assert_eq!(contents(dir).await, "0!!3");
    assert_eq!([accept(dir).await, accept(dir).await], [2, 0]);
    assert_eq!(contents(dir).await, "0--3");

    fs::write(segment(dir), &old).unwrap();
    assert_eq!(contents(dir).await, "0--!");
}

#[tokio::test]
async fn events_behind_a_gap_are_no_torn_write_although_the_header_went_back() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let mut hurt = publish(dir, 0).await;
    hurt.resize(publish(dir, 1).await.len(), 0);
    hurt.extend(publish(dir, 2).await.split_off(hurt.len()));
    fs::write(segment(dir), hurt).unwrap();
    publish(dir, 3).await;
    assert_eq!(contents(dir).await, "0!23");
}

#[tokio::test]
async fn events_that_were_cut_off_an_older_segment_cost_no_others() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let old = publish(dir, 0).await;
    for _ in 0..5 {
        with_log(dir, async |log| log.publish("a", &[message(0, 7 << 20)]).await.unwrap()).await;
    }
    publish(dir, 6).await;
    fs::write(segment(dir), old).unwrap();
    assert_eq!(contents(dir).await, "0!!!!!6");
    with_log(dir, async |log| log.trim("a", &[3]).await.unwrap()).await;
    assert_eq!(contents(dir).await, "!!!6");
}

#[tokio::test]
async fn a_loss_of_older_events_is_an_error_although_later_ones_were_given_up() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let (oldest, old, _) = (publish(dir, 0).await, publish(dir, 1).await, publish(dir, 2).await);
    fs::write(segment(dir), old).unwrap();
    assert_eq!(accept(dir).await, 1);
    fs::write(segment(dir), oldest).unwrap();
    assert_eq!(contents(dir).await, "0!-");
    assert_eq!(accept(dir).await, 1);
    assert_eq!(contents(dir).await, "0--");
}
