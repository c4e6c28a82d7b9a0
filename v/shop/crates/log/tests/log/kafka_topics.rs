//! Topics on Kafka: what they cost, and how they behave while their brokers and partitions change.

use std::time::Duration;

use epochwright_log::{Offset, Stream, Topics, connect};
use futures::future::join_all;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rdkafka::admin::{AdminOptions, NewPartitions};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::KafkaCluster;
use crate::topics::{message, publish};

const LONG: Duration = Duration::from_secs(60);

async fn confirmed_end(topics: &dyn Topics, topic: &str) -> Option<Offset> {
    Some(topics.confirmed_bounds(topic).await.ok()?.first().map_or(0, |kept| kept.end))
}

/// The node hears from no other, so it believes that it still leads the topic.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_deposed_leader_does_not_confirm_where_a_topic_ends() {
    let cluster = KafkaCluster::start().await;
    let topics = &*connect(&cluster.address("test")).await.unwrap().topics();
    cluster.create_topic("test-events-a", 1).await;
    publish(topics, "a", &[message(0, 1)]).await;
    cluster.await_health().await;
    let metadata = cluster.admin().inner().fetch_metadata(Some("test-events-a"), LONG);
    let deposed = metadata.unwrap().topics()[0].partitions()[0].leader() as usize;
    let others = [(deposed + 1) % 3, (deposed + 2) % 3];

    cluster.signal(deposed, SIGSTOP);
    let end = publish(topics, "a", &[message(0, 2)]).await[0];
    let await_end = async || loop {
        match confirmed_end(topics, "a").await {
            Some(confirmed) => return assert!(confirmed >= end, "{confirmed} is before {end}"),
            None => sleep(Duration::from_millis(50)).await,
        }
    };
    timeout(LONG, await_end()).await.expect("two brokers are enough");

    others.into_iter().for_each(|node| cluster.signal(node, SIGSTOP));
    cluster.signal(deposed, SIGCONT);
    // Long enough for a new client, which knows only what that node tells it.
    let _ = timeout(Duration::from_secs(12), await_end()).await;
    others.into_iter().for_each(|node| cluster.signal(node, SIGCONT));
    timeout(LONG, await_end()).await.expect("the brokers never agree again");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn an_entity_keeps_its_partition_when_partitions_are_added() {
    let cluster = KafkaCluster::start_steady().await;
    cluster.create_topic("test-events-prepared", 3).await;
    for topic in ["new", "prepared"] {
        let used_by_a_new_worker = async || {
            let topics = connect(&cluster.address("test")).await.unwrap().topics();
            let ends = publish(&*topics, topic, &[message(4, 1)]).await;
            ends.iter().position(|end| *end > 0)
        };
        let before = used_by_a_new_worker().await;
        let name = format!("test-events-{topic}");
        let (more, admin) = ([NewPartitions::new(&name, 7)], cluster.admin());
        admin.create_partitions(&more, &AdminOptions::new()).await.unwrap().remove(0).unwrap();
        let topics = connect(&cluster.address("test")).await.unwrap().topics();
        let added = async {
            while !topics.confirmed_bounds(topic).await.is_ok_and(|bounds| bounds.len() == 7) {
                sleep(Duration::from_millis(50)).await;
            }
        };
        timeout(LONG, added).await.unwrap();
        assert_eq!(used_by_a_new_worker().await, before, "{topic}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn many_topics_share_a_few_producers() {
    const ADDRESS: &str = "MANY_TOPICS_LOG";
    // Threads are counted in a process that runs no other test.
    let Ok(address) = std::env::var(ADDRESS) else {
        let cluster = KafkaCluster::start_steady().await;
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.args(["--ignored", "--nocapture", "many_topics_share_a_few_producers"]);
        alone.env(ADDRESS, cluster.address("test").to_string());
        return assert!(alone.status().unwrap().success());
    };
    let names = Vec::from_iter((0..24).map(|number| format!("topic-{number}")));
    let (log, event) = (connect(&address.parse().unwrap()).await.unwrap(), [message(0, 1)]);
    let (topics, before) = (log.topics(), kafka_clients());
    join_all(names.iter().map(|name| publish(&*topics, name, &event))).await;
    assert!(kafka_clients() > before, "the producers are not counted");
    // A producer whose first append failed is closed in the background.
    let shared = async {
        while kafka_clients() > before + names.len() / 3 {
            join_all(names.iter().map(|name| publish(&*topics, name, &event))).await;
        }
    };
    timeout(LONG, shared).await.expect("the topics keep too many clients");
}

/// Each of librdkafka's clients has one thread of this name.
fn kafka_clients() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("comm")));
    names.filter(|name| name.trim() == "rdk:main").count()
}

/// A broker that does not answer looks like one whose settings are secret, and so may be the defaults.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_frozen_broker_does_not_make_a_purge_wait_for_five_minutes() {
    let cluster = KafkaCluster::start_steady().await;
    let log = connect(&cluster.address("test")).await.unwrap();
    let usual = log.roll(Stream::Control).await.unwrap().deleted_after;
    cluster.signal(2, SIGSTOP);
    let rolled = async {
        loop {
            match log.roll(Stream::Control).await {
                Ok(roll) => return roll.deleted_after,
                Err(_) => sleep(Duration::from_millis(50)).await,
            }
        }
    };
    let rolled = timeout(LONG, rolled).await;
    cluster.signal(2, SIGCONT);
    assert_eq!(rolled, Ok(usual));
}
