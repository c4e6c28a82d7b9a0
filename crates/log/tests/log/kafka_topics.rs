//! Topics of events on Kafka, while their leaders and their partitions change.

use std::time::Duration;

use epochwright_log::{Offset, Topics, connect};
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
