//! Events on Kafka expire by the cluster's time, whatever the brokers' clocks say.

use std::time::{Duration, SystemTime};

use epochwright_log::{Topics, connect};
use rdkafka::admin::{AdminOptions, NewTopic, ResourceSpecifier, TopicReplication};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::KafkaCluster;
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
    let cluster = KafkaCluster::start().await;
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
