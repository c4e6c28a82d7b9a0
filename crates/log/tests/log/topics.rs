//! The promises of `Topics`.

use std::collections::BTreeMap;
use std::time::Duration;

use epochwright_log::{LogAddress, Message, Offset, Topics, connect, is_filler};
use futures::StreamExt;
use tokio::time::{sleep, timeout};

use crate::bad_machine::eventually;

pub(crate) fn message(number: u32, bytes: usize) -> Message {
    let value = format!("{}{number}", "0".repeat(bytes)).into();
    Message { group: number % 5, value }
}

/// A topic's first append may fail while the topic is being created.
pub(crate) async fn publish(topics: &dyn Topics, topic: &str, messages: &[Message]) -> Vec<Offset> {
    let insist = async {
        loop {
            match topics.publish(topic, messages).await {
                Ok(ends) => return ends,
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    timeout(Duration::from_secs(60), insist).await.expect("the topic takes no events")
}

/// The numbers of all that a topic holds, by group.
pub(crate) async fn read_all(topics: &dyn Topics, topic: &str) -> BTreeMap<u32, Vec<u32>> {
    let bounds = topics.bounds(topic).await.unwrap();
    let mut batches = topics.read(topic, &Vec::from_iter(bounds.iter().map(|it| it.start)));
    let (mut left, mut groups) =
        (bounds.into_iter().flatten().count(), BTreeMap::<_, Vec<_>>::new());
    while left > 0 {
        for (_, record) in batches.next().await.unwrap().unwrap() {
            left -= 1;
            if is_filler(&record.bytes) {
                continue;
            }
            let number: u32 = str::from_utf8(&record.bytes).unwrap().parse().unwrap();
            groups.entry(number % 5).or_default().push(number);
        }
    }
    groups
}

pub(crate) async fn check(address: &LogAddress) {
    let (log, other) = (connect(address).await.unwrap(), connect(address).await.unwrap());
    let (topics, other) = (&*log.topics(), &*other.topics());
    assert_eq!(topics.identity(), other.identity());
    assert_eq!((topics.bounds("a.b").await, topics.names().await), (Ok(vec![]), Ok(vec![])));
    assert_eq!(topics.incarnation("a.b").await, Ok(None));

    publish(topics, "a.b", &Vec::from_iter((0..3000).map(|n| message(n, 1)))).await;
    let large = Vec::from_iter((3000..3005).map(|n| message(n, 60_000)));
    let ends = publish(other, "a.b", &large).await;
    publish(topics, "B", &[message(7, 1)]).await;
    let bounds = topics.bounds("a.b").await.unwrap();
    assert_eq!(bounds, Vec::from_iter(ends.iter().map(|end| 0..*end)));
    let expected = (0..5).map(|group| (group, Vec::from_iter((group..3005).step_by(5))));
    assert_eq!(read_all(other, "a.b").await, expected.collect());
    let incarnation = topics.incarnation("a.b").await.unwrap();
    assert!(incarnation.is_some() && other.incarnation("a.b").await == Ok(incarnation));
    assert_ne!(topics.incarnation("B").await, Ok(incarnation));
    let mut names = other.names().await.unwrap();
    names.sort();
    assert_eq!(names, ["B", "a.b"]);

    // On a busy machine the lead may move to another replica, and only that may end a reader.
    let term = || log.replicas().iter().map(|replica| replica.term).max();
    let (mut follower, mut opened_in) = (other.read("a.b", &ends), term());
    let mut next = async || loop {
        match follower.next().await.unwrap() {
            Ok(records) => return records,
            Err(error) => eventually(&error.to_string(), async || term() > opened_in).await,
        }
        other.bounds("a.b").await.unwrap();
        (follower, opened_in) = (other.read("a.b", &ends), term());
    };
    assert_eq!(next().await, [], "an idle reader hears of it");
    publish(topics, "a.b", &[message(3005, 1)]).await;
    while next().await.is_empty() {}

    topics.trim("a.b", &ends).await.unwrap();
    assert_eq!(read_all(other, "a.b").await, [(0, vec![3005])].into());
    let mut overtaken = other.read("a.b", &vec![0; ends.len()]);
    while let Ok(records) = overtaken.next().await.expect("it ends only after an error") {
        assert_eq!(records, []);
    }
    assert_eq!(read_all(other, "B").await, [(2, vec![7])].into());
}
