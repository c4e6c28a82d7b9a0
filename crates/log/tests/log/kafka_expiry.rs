//! Events on Kafka expire by the cluster's time, whatever the brokers' clocks say.

use std::time::{Duration, SystemTime};

use epochwright_log::{Topics, connect, digest};
use rdkafka::admin::{AdminOptions, AlterConfig, NewTopic, ResourceSpecifier, TopicReplication};
use rdkafka::consumer::{BaseConsumer, CommitMode, Consumer};
use rdkafka::{ClientConfig, TopicPartitionList};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::{ALL, KafkaCluster};
use crate::topics::{message, publish};

const DAY: Duration = Duration::from_secs(86_400);

async fn kept_after_expiry(topics: &dyn Topics, topic: &str, now: Duration) -> usize {
    let insist = async {
        while topics.expire(now).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), insist).await.expect("no pass succeeds");
    topics.bounds(topic).await.unwrap().into_iter().flatten().count()
}

async fn kafkas_retention(cluster: &KafkaCluster, topic: &str) -> Option<String> {
    let topic = [ResourceSpecifier::Topic(topic)];
    let described = cluster.admin().describe_configs(&topic, &AdminOptions::new()).await;
    described.ok()?.remove(0).ok()?.get("retention.ms")?.value.clone()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn only_the_clusters_time_drops_events() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let (past, future) = (now - 9 * DAY, now + 9 * DAY);
    // To these events the brokers' clocks are far ahead, and to the last they are far behind.
    for time in [past, past, past + DAY, future] {
        topics.set_time(time);
        publish(topics, "a", &[message(0, 1)]).await;
    }
    assert_eq!(kafkas_retention(&cluster, "new-events-a").await.unwrap(), "-1");
    assert_eq!(kept_after_expiry(topics, "a", past + DAY / 2).await, 4);
    assert_eq!(kept_after_expiry(topics, "a", past + DAY * 3 / 2).await, 2);
    assert_eq!(kept_after_expiry(topics, "a", now).await, 1);

    let created = |name, settings: &[(&'static str, &'static str)]| {
        let mut topic = NewTopic::new(name, 1, TopicReplication::Fixed(3));
        topic.config =
            [&[("min.insync.replicas", "2"), ("flush.messages", "1")], settings].concat();
        topic
    };
    let earlier = [("retention.ms", "86400000"), ("message.timestamp.type", "LogAppendTime")];
    let others = [
        created("new-events-earlier", &earlier),
        created("new-events-lasting", &[("retention.ms", "-1")]),
    ];
    cluster.admin().create_topics(&others, &AdminOptions::new()).await.unwrap();
    topics.set_time(now);
    for topic in ["earlier", "lasting"] {
        publish(topics, topic, &[message(0, 1)]).await;
    }
    let adoption = async {
        while kept_after_expiry(topics, "earlier", future + 2 * DAY).await > 0 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), adoption).await.expect("an earlier build's topic is left");
    assert_eq!(kept_after_expiry(topics, "a", future + 2 * DAY).await, 0);
    assert_eq!(kept_after_expiry(topics, "lasting", future + 2 * DAY).await, 1);
    // A new publisher checks that the topic has kept its other settings.
    let other = connect(&cluster.address("new")).await.unwrap();
    publish(&*other.topics(), "earlier", &[message(0, 1)]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn each_partition_remembers_the_last_event_that_it_has_dropped() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let messages = [message(0, 1), message(0, 2), message(2, 3)];
    topics.set_time(now);
    publish(topics, "a", &messages).await;
    let other = &*connect(&cluster.address("new")).await.unwrap().topics();
    let last_dropped_of = async |topic, partition, first| {
        let insist = async {
            loop {
                match other.last_dropped(topic, partition, first).await {
                    Ok(digest) => return digest,
                    Err(_) => sleep(Duration::from_millis(100)).await,
                }
            }
        };
        timeout(Duration::from_secs(60), insist).await.expect("the notes cannot be read")
    };
    let last_dropped = async |partition, first| last_dropped_of("a", partition, first).await;
    let expected = messages.each_ref().map(|message| Some(digest(&message.value)));

    assert_eq!(last_dropped(0, 1).await, None);
    while topics.trim("a", &[1, 0, 0, 0]).await.is_err() {}
    assert_eq!([last_dropped(0, 1).await, last_dropped(2, 1).await], [expected[0], None]);
    while kept_after_expiry(topics, "a", now + 2 * DAY).await > 0 {}
    assert_eq!([last_dropped(0, 2).await, last_dropped(2, 1).await], expected[1..]);

    // Kafka forgets an offset that is not committed again.
    let (admin, wait) = (cluster.admin(), Duration::from_secs(60));
    let commits = || admin.inner().fetch_watermarks("__consumer_offsets", 0, wait).unwrap().1;
    let before = commits();
    let renewal = async {
        while commits() < before + 2 {
            kept_after_expiry(topics, "a", now + 3 * DAY).await;
        }
    };
    timeout(wait, renewal).await.expect("the notes are not renewed");
    assert_eq!([last_dropped(0, 2).await, last_dropped(2, 1).await], expected[1..]);

    // The bundled Kafka keeps it, however far ahead a broker's clock is.
    let broker = admin.describe_configs(&[ResourceSpecifier::Broker(0)], &AdminOptions::new());
    let broker = broker.await.unwrap().remove(0).unwrap();
    assert_eq!(broker.get("offsets.retention.minutes").unwrap().value, Some(i32::MAX.to_string()));

    // Kafka itself will drop this topic's events.
    let mut theirs = NewTopic::new("new-events-theirs", 1, TopicReplication::Fixed(3));
    theirs.config = vec![("min.insync.replicas", "2"), ("flush.messages", "1")];
    admin.create_topics([&theirs], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    for (message, expected) in messages.into_iter().zip(expected) {
        let end = publish(topics, "theirs", &[message]).await[0];
        let noting = async {
            while last_dropped_of("theirs", 0, end).await != expected {
                kept_after_expiry(topics, "theirs", now + 3 * DAY).await;
            }
        };
        timeout(wait, noting).await.expect("the newest event is not noted");
    }
    // Kafka may drop only the older segments.
    assert_eq!(last_dropped_of("theirs", 0, 1).await, expected[0]);

    // The last event stays for as long as Kafka takes no note of it.
    publish(topics, "a", &[message(0, 4), message(0, 5)]).await;
    let too_small = AlterConfig::new(ResourceSpecifier::Topic("__consumer_offsets"));
    let too_small = too_small.set("max.message.bytes", "1");
    admin.alter_configs([&too_small], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    let failure = async {
        // A broker may learn of that setting late.
        let mut end = 4;
        loop {
            let is_trimmed = topics.trim("a", &[end]).await.is_ok();
            match topics.confirmed_bounds("a").await.unwrap()[0].start {
                start if start == end - 1 && !is_trimmed => return,
                start if start == end => {
                    assert!(last_dropped(0, end).await.is_some(), "it was dropped without a note");
                    end = publish(topics, "a", &[message(0, 4), message(0, 5)]).await[0];
                }
                _ => {}
            }
        }
    };
    timeout(wait, failure).await.expect("the earlier events are not dropped");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_trim_outlasts_a_restart_of_all_brokers() {
    let cluster = KafkaCluster::start().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let messages = [0, 0, 0, 1, 2, 3].map(|partition| message(partition, 1));
    publish(topics, "a", &messages).await;
    while topics.trim("a", &[2, 0, 0, 0]).await.is_err() {}

    // These notes are of another record, of another topic, and of no trim.
    let id = loop {
        if let Ok(Some(id)) = topics.incarnation("a").await {
            break id as u32;
        }
    };
    let digest = |at: usize| digest(&messages[at].value);
    let untrue = [
        format!("1:{}:{id}", !digest(3)),
        format!("1:{}:{}", digest(4), !id),
        format!("1:{}", digest(5)),
    ];
    let mut notes = TopicPartitionList::new();
    for (partition, note) in (1..).zip(untrue) {
        let mut entry = notes.add_partition("new-events-a", partition);
        entry.set_offset(rdkafka::Offset::Offset(1)).unwrap();
        entry.set_metadata(note);
    }
    let mut group = ClientConfig::new();
    group.set("bootstrap.servers", cluster.broker(0)).set("group.id", "new-events-dropped");
    while group.create::<BaseConsumer>().unwrap().commit(&notes, CommitMode::Sync).is_err() {}

    cluster.kill(&ALL);
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    let (expected, now) = ([2..3, 0..1, 0..1, 0..1], SystemTime::UNIX_EPOCH.elapsed().unwrap());
    let checks = async {
        let served = loop {
            if let Ok(shown) = topics.confirmed_bounds("a").await
                && !shown.is_empty()
                && let Ok(served) = topics.without_dropped("a", shown).await
            {
                break served;
            }
        };
        assert_eq!(served, expected);
        while !topics.confirmed_bounds("a").await.is_ok_and(|shown| shown == expected) {
            let _ = topics.expire(now).await;
        }
    };
    timeout(Duration::from_secs(60), checks).await.expect("the trim is not repeated");
}

/// The bytes of a partition's segments, on all nodes.
fn stored_bytes(cluster: &KafkaCluster, partition: &str) -> u64 {
    let folders = ALL.map(|node| cluster.folder(node).join("data").join(partition));
    let files = folders.iter().flat_map(|folder| std::fs::read_dir(folder).unwrap()).flatten();
    let segments = files.filter(|file| file.file_name().to_string_lossy().contains(".log"));
    segments.filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// Runs passes, each an hour after the last, until the topic's first partition has no bytes.
async fn is_erased(cluster: &KafkaCluster, topics: &dyn Topics, topic: &str) -> bool {
    let mut now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let erasure = async {
        for pass in 0.. {
            kept_after_expiry(topics, topic, now).await;
            if stored_bytes(cluster, &format!("new-events-{topic}-0")) == 0 {
                return;
            }
            now += Duration::from_secs(if pass < 10 { 3600 } else { 0 });
            sleep(Duration::from_millis(200)).await;
        }
    };
    timeout(Duration::from_secs(60), erasure).await.is_ok()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_quiet_topic_keeps_no_bytes_and_is_safe_again_before_its_next_event() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    topics.set_time(now - 2 * DAY);
    publish(topics, "a", &[message(0, 1)]).await;
    assert!(is_erased(&cluster, topics, "a").await);

    // To this event the brokers' clocks are far ahead. No pass runs any more.
    let other = &*connect(&cluster.address("new")).await.unwrap().topics();
    other.set_time(now - 2 * DAY);
    publish(other, "a", &[message(0, 2)]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(other.bounds("a").await.unwrap()[0], 1..2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_quiet_partition_of_a_busy_topic_keeps_no_bytes() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap();
    for (partition, time) in [(0, now - 2 * DAY), (1, now)] {
        topics.set_time(time);
        publish(topics, "a", &[message(partition, 1)]).await;
    }
    assert!(is_erased(&cluster, topics, "a").await, "the bytes are still there");
    assert_eq!(topics.confirmed_bounds("a").await.unwrap()[..2], [1..1, 0..1]);
    assert_eq!(publish(topics, "a", &[message(0, 2)]).await[0], 2);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_purged_partition_of_an_operators_topic_keeps_no_bytes() {
    let cluster = KafkaCluster::start_steady().await;
    let topics = &*connect(&cluster.address("new")).await.unwrap().topics();
    // The rest are Kafka's defaults, such as segments of a week and timestamps up to an hour ahead.
    let settings = [
        ("expiring", ("delete.retention.ms", "86400000")),
        ("lasting", ("cleanup.policy", "delete")),
        ("stamped", ("message.timestamp.type", "LogAppendTime")),
    ];
    for (topic, setting) in settings {
        let name = format!("new-events-{topic}");
        let mut theirs = NewTopic::new(&name, 2, TopicReplication::Fixed(3));
        theirs.config = vec![
            ("min.insync.replicas", "2"),
            ("flush.messages", "1"),
            ("retention.ms", "-1"),
            setting,
        ];
        let created = cluster.admin().create_topics([&theirs], &AdminOptions::new()).await;
        created.unwrap().remove(0).unwrap();
        publish(topics, topic, &[message(0, 1), message(1, 1)]).await;
        while topics.trim(topic, &[1, 0]).await.is_err() {}
    }
    for (topic, _) in settings {
        assert!(is_erased(&cluster, topics, topic).await, "{topic} still has the bytes");
        assert_eq!(topics.confirmed_bounds(topic).await.unwrap(), [1..1, 0..1]);
    }
}
