use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;

use crate::embedded::folder::Kind;
use crate::embedded::frame::HEADER_BYTES;
use crate::embedded::service::{Channel, Form};
use crate::embedded::settings::Settings;
use crate::embedded::store::Store;
use crate::{LogError, Offset};

const EVENT: &[u8] = b"an event";

fn open(dir: &Path) -> Store {
    Store::open(&Settings::lone("127.0.0.1:0", dir, 1), Kind::Lone).unwrap()
}

async fn close(store: Store) {
    let mut folder = store.folder.clone();
    drop(store);
    while Arc::get_mut(&mut folder).is_none() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

async fn publish(store: &Store, count: usize) -> Offset {
    let writer = store.topics.open("news").await.unwrap();
    writer.enqueue(vec![Bytes::from_static(EVENT); count]).await.await.unwrap()
}

async fn batch_end(store: &Store, from: Offset) -> Result<Offset, LogError> {
    Ok(store.read_checked(&Channel::Topic("news".into()), from, Form::Whole).await?.1)
}

#[test]
fn an_opening_that_nobody_waits_for_is_the_only_one() {
    let dir = tempfile::tempdir().unwrap();
    let store = open(dir.path());
    let runtime = tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        // While the only blocking thread is busy, no opening can end.
        let open_in_a_stall = || {
            let (_release, stall) = std::sync::mpsc::channel::<()>();
            tokio::task::spawn_blocking(move || stall.recv());
            store.topics.open("news").now_or_never()
        };
        assert!(open_in_a_stall().is_none());
        tokio::task::spawn_blocking(|| ()).await.unwrap();
        open_in_a_stall().expect("the topic is recovered a second time").unwrap();
    });
}

#[tokio::test]
async fn events_that_were_cut_out_cost_no_others() {
    let position = |offset| HEADER_BYTES as u64 + offset * (HEADER_BYTES + EVENT.len()) as u64;
    for gap_end in [6, 9] {
        let dir = tempfile::tempdir().unwrap();
        let store = open(dir.path());
        publish(&store, 9).await;
        close(store).await;
        let path = dir.path().join(format!("topics/news/{:020}.segment", 0));
        let later = fs::read(&path).unwrap().split_off(position(gap_end) as usize);
        let file = File::options().write(true).open(path).unwrap();
        file.set_len(position(3)).unwrap();
        file.write_all_at(&later, position(gap_end)).unwrap();

        for (end, first) in [(9, 0), (10, 1), (11, 4), (12, gap_end)] {
            let store = open(dir.path());
            assert_eq!(publish(&store, 1).await, end);
            store.topics.open("news").await.unwrap().erase(first).await.unwrap();
            for from in first..=end {
                let read = batch_end(&store, from).await;
                match from {
                    ..3 => assert_eq!(read, Ok(3)),
                    _ if from < gap_end => assert!(matches!(read, Err(LogError::Corrupt(_)))),
                    _ => assert!(read.unwrap() > from),
                }
            }
            close(store).await;
        }
    }
}

#[tokio::test]
async fn a_copy_that_failed_does_not_outlive_an_erasure() {
    let dir = tempfile::tempdir().unwrap();
    let (store, topic) = (open(dir.path()), dir.path().join("topics/news"));
    publish(&store, 9).await;
    let writer = store.topics.open("news").await.unwrap();
    let obstacle = topic.join(format!("{:020}.segment", 2));
    fs::create_dir(&obstacle).unwrap();
    writer.erase(2).await.unwrap_err();
    fs::remove_dir(obstacle).unwrap();
    writer.erase(9).await.unwrap();
    for path in fs::read_dir(topic).unwrap().map(|entry| entry.unwrap().path()) {
        assert!(!fs::read(&path).unwrap().windows(EVENT.len()).any(|it| it == EVENT), "{path:?}");
    }
}
