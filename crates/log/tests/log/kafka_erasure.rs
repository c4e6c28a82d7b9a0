//! Kafka deletes events only when it is told to, and then takes them off its disks.

use std::time::{Duration, SystemTime};

use epochwright_log::{LogError, Topics, connect, digest};
use rdkafka::admin::{AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::{ClientConfig, TopicPartitionList};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::{ALL, KafkaCluster};
use crate::topics::{message, publish};

const DAY: Duration = Duration::from_secs(86_400);

/// Its other settings are Kafka's defaults, such as a week's retention and segments.
async fn create_as_operator(cluster: &KafkaCluster, topic: &str, settings: &[(&str, &str)]) {
    let name = format!("new-events-{topic}");
    let mut theirs = NewTopic::new(&name, 2, TopicReplication::Fixed(3));
    theirs.config = [&[("min.insync.replicas", "2"), ("flush.messages", "1")], settings].concat();
    let created = cluster.admin().create_topics([&theirs], &AdminOptions::new()).await;
    created.unwrap().remove(0).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn no_topic_keeps_a_limit_of_kafkas_and_each_keeps_its_retention() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let (hour, day) = ("3600000", "86400000");
    let earlier =
        [("retention.ms", hour), ("min.compaction.lag.ms", hour), ("delete.retention.ms", day)];
    let cases = [
        ("ours", None, Some(DAY)),
        ("inheriting", Some(&[][..]), Some(7 * DAY)),
        ("limited", Some(&[("retention.ms", hour), ("retention.bytes", "1")]), Some(DAY / 24)),
        ("lasting", Some(&[("retention.ms", "-1")]), None),
        ("earlier", Some(&earlier), Some(DAY)),
    ];
    let check = async |(topic, settings, retention): (&str, Option<&[_]>, _)| {
        if let Some(settings) = settings {
            create_as_operator(&cluster, topic, settings).await;
        }
        publish(topics, topic, &[message(0, 1)]).await;
        let name = format!("new-events-{topic}");
        let (admin, resource) = (cluster.admin(), [ResourceSpecifier::Topic(&name)]);
        // A broker that does not know the topic yet describes it with no settings.
        let described = async {
            loop {
                let config = admin.describe_configs(&resource, &AdminOptions::new()).await;
                let config = config.unwrap().remove(0).unwrap();
                if !config.entries.is_empty() {
                    break config;
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        let config = timeout(Duration::from_secs(60), described).await.unwrap();
        for limit in ["retention.ms", "retention.bytes"] {
            assert_eq!(config.get(limit).unwrap().value.as_deref(), Some("-1"), "{topic}");
        }
        assert_eq!(topics.retention(topic).await, Ok(retention), "{topic}");
        sleep(Duration::from_secs(1)).await;
        assert_eq!(topics.bounds(topic).await.unwrap()[0], 0..1, "{topic}");
    };
    // To these events the brokers' clocks are far ahead.
    topics.set_time(SystemTime::UNIX_EPOCH.elapsed().unwrap() - 9 * DAY);
    futures::future::join_all(cases.map(check)).await;
}

/// The bytes of a partition's segments, on all nodes.
fn stored_bytes(cluster: &KafkaCluster, partition: &str) -> u64 {
    let folders = ALL.map(|node| cluster.folder(node).join("data").join(partition));
    let files = folders.iter().flat_map(|folder| std::fs::read_dir(folder).unwrap()).flatten();
    let segments = files.filter(|file| file.file_name().to_string_lossy().contains(".log"));
    segments.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

async fn erase(topics: &dyn Topics, topic: &str, first: u64) -> Result<(), LogError> {
    let trim = async { while topics.trim(topic, &[first]).await.is_err() {} };
    timeout(Duration::from_secs(60), trim).await.expect("the topic cannot be trimmed");
    topics.await_erasure(topic).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn an_erasure_succeeds_only_once_no_broker_has_the_bytes() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    create_as_operator(&cluster, "theirs", &[]).await;
    create_as_operator(&cluster, "stamped", &[("message.timestamp.type", "LogAppendTime")]).await;
    let check = async |topic| {
        publish(topics, topic, &[message(0, 1), message(0, 1), message(1, 1)]).await;
        let shared = erase(topics, topic, 1).await;
        assert!(matches!(shared, Err(LogError::Refused(_))), "{topic}: {shared:?}");
        // The second time, the segment begins with a filler that is dated in the future.
        for _ in 0..2 {
            let end = publish(topics, topic, &[message(0, 1)]).await[0];
            assert_eq!(erase(topics, topic, end).await, Ok(()), "{topic}");
            let bytes = stored_bytes(&cluster, &format!("new-events-{topic}-0"));
            assert!(bytes < 3 * 120, "{topic} has {bytes} bytes, which is more than its fillers");
            assert_eq!(topics.bounds(topic).await.unwrap()[..2], [end..end + 1, 0..1]);
        }
    };
    futures::future::join_all(["ours", "theirs", "stamped"].map(check)).await;

    let end = publish(topics, "ours", &[message(0, 1)]).await[0];
    cluster.kill(&[2]);
    // By then Kafka no longer lists that broker.
    let brokers = || Some(cluster.admin().inner().fetch_metadata(None, DAY).ok()?.brokers().len());
    while brokers() != Some(2) {
        sleep(Duration::from_millis(100)).await;
    }
    let error = erase(topics, "ours", end).await.expect_err("a stopped broker has the bytes");
    assert!(error.to_string().contains("is not running"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn an_earlier_releases_trim_counts_although_the_brokers_have_forgotten_it() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let messages = [0, 0, 0, 1, 2, 3].map(|partition| message(partition, 1));
    publish(topics, "a", &messages).await;
    let bounds = [0..3, 0..1, 0..1, 0..1];
    assert_eq!(topics.first_starts("a", &bounds).await.unwrap(), [(0, None); 4]);

    // The last three notes are of another record, of another topic, and of no trim.
    let id = topics.incarnation("a").await.unwrap().unwrap() as u32;
    let digest = |at: usize| digest(&messages[at].value);
    let notes = [
        format!("1:{}:{id} 2:{}:{id}", digest(0), digest(1)),
        format!("1:{}:{id}", !digest(3)),
        format!("1:{}:{}", digest(4), !id),
        format!("1:{}", digest(5)),
    ];
    let mut list = TopicPartitionList::new();
    for (partition, note) in (0..).zip(notes) {
        let mut entry = list.add_partition("new-events-a", partition);
        entry.set_offset(rdkafka::Offset::Offset(1)).unwrap();
        entry.set_metadata(note);
    }
    let mut group = ClientConfig::new();
    group.set("bootstrap.servers", cluster.broker(0)).set("group.id", "new-events-dropped");
    let commit =
        |_| group.create::<BaseConsumer>().unwrap().commit(&list, CommitMode::Sync).is_ok();
    assert!((0..100).any(commit));
    let starts = topics.first_starts("a", &bounds).await.unwrap();
    assert_eq!(starts, [(2, Some(digest(1))), (0, None), (0, None), (0, None)]);
}
