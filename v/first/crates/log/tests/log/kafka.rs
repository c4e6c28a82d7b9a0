//! The log on Kafka: conformance, and appends and reads while its nodes fail.

use std::time::{Duration, Instant};

use epochwright_log::connect;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rdkafka::admin::{AdminOptions, NewTopic, TopicReplication};
use tokio::time::sleep;

use crate::conformance;
use crate::kafka_cluster::{ALL, KafkaCluster};
use crate::traffic::Traffic;

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn conforms_and_refuses_unsafe_topics() {
    let cluster = KafkaCluster::start().await;
    conformance::check(&cluster.address("new")).await;

    let careless = NewTopic::new("careless-input", 4, TopicReplication::Fixed(2))
        .set("unclean.leader.election.enable", "true")
        .set("min.insync.replicas", "1")
        .set("retention.bytes", "1000000000")
        .set("cleanup.policy", "compact");
    cluster.admin().create_topics([&careless], &AdminOptions::new()).await.unwrap();
    let refusal = connect(&cluster.address("careless")).await.err().unwrap().to_string();
    for advice in [
        "3 replicas",
        "min.insync.replicas=2",
        "flush.messages=1",
        "unclean.leader.election.enable=false",
        "retention.ms=-1",
        "retention.bytes=-1",
        "cleanup.policy=delete",
        "max.message.bytes=",
    ] {
        assert!(refusal.contains(advice), "{advice} is not in: {refusal}");
    }
}

async fn cluster_under_traffic() -> (KafkaCluster, Traffic) {
    let cluster = KafkaCluster::start().await;
    let traffic = Traffic::start(&cluster.address("test")).await;
    cluster.await_health().await;
    (cluster, traffic)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn each_node_in_turn_is_frozen_and_then_the_majority_is_lost() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for node in ALL {
        let start = Instant::now();
        cluster.signal(node, SIGSTOP);
        sleep(Duration::from_millis(100)).await;
        traffic.await_progress().await;
        cluster.signal(node, SIGCONT);
        cluster.await_health().await;
        traffic.await_progress().await;
        traffic.report_pauses(&format!("node {node} frozen"), start);
    }

    let survivor = cluster.await_health().await;
    let majority: Vec<_> = ALL.into_iter().filter(|&node| node != survivor).collect();
    cluster.kill(&majority);
    let start = Instant::now();
    // Long enough for appends to time out, and for the leader to want to go on alone.
    sleep(Duration::from_secs(7)).await;
    assert_eq!(traffic.acknowledged_since(start), 0);
    majority.into_iter().for_each(|node| cluster.launch(node));
    traffic.check(&cluster.address("test")).await;
}

/// From the second on, this goes on only if the last node to be wiped has become a voter again.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn each_node_in_turn_is_killed_and_wiped() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for node in ALL {
        let start = Instant::now();
        cluster.kill(&[node]);
        traffic.await_progress().await;
        cluster.wipe(node);
        cluster.launch(node);
        cluster.await_health().await;
        traffic.report_pauses(&format!("node {node} killed and wiped"), start);
    }
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn all_nodes_crash_and_the_leader_returns_empty() {
    let (cluster, traffic) = cluster_under_traffic().await;
    let leader = cluster.await_health().await;
    cluster.kill(&ALL);
    cluster.wipe(leader);
    cluster.launch(leader);
    sleep(Duration::from_secs(3)).await;
    assert!(!cluster.is_running(leader), "an empty node took silence for a new cluster");
    ALL.into_iter().filter(|&node| node != leader).for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn the_leader_returns_with_an_old_disk_alone_and_after_all_nodes_crash() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for all_crash in [false, true] {
        let leader = cluster.await_health().await;
        let crashed = if all_crash { &ALL[..] } else { &[leader] };
        cluster.back_up(leader);
        traffic.await_progress().await;
        cluster.kill(crashed);
        cluster.restore(leader);
        crashed.iter().for_each(|&node| cluster.launch(node));
        traffic.await_progress().await;
    }
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}
