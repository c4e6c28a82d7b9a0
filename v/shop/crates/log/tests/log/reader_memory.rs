//! What slow readers of a topic on Kafka cost. They run in a process of their own, to be measured.

use std::process::Command;
use std::time::Duration;

use epochwright_log::{LogAddress, Message, connect};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::BoxStream;

use crate::kafka_cluster::KafkaCluster;
use crate::topics::publish;

const ADDRESS: &str = "SLOW_READERS_LOG";
const EVENTS: usize = 6000;
const READERS: u64 = 10;

fn peak_mib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim().trim_end_matches(" kB").parse::<u64>().unwrap() >> 10
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn slow_readers_hold_little_memory_and_miss_nothing() {
    if let Ok(address) = std::env::var(ADDRESS) {
        return read_slowly(&address.parse().unwrap()).await;
    }
    let cluster = KafkaCluster::start().await;
    let topics = connect(&cluster.address("test")).await.unwrap().topics();
    cluster.create_topic("test-events-a", 4).await;
    // Kafka limits a fetch by its compressed size.
    let message = |group| Message { group, key: "k".into(), value: vec![b'x'; 20_000].into() };
    for _ in 0..EVENTS / 100 {
        publish(&*topics, "a", &Vec::from_iter((0..100).map(message))).await;
    }
    run_readers(&cluster, "slow_readers_hold_little_memory");
}

fn run_readers(cluster: &KafkaCluster, test: &str) {
    let mut readers = Command::new(std::env::current_exe().unwrap());
    readers.args(["--ignored", test]);
    let output = readers.env(ADDRESS, cluster.address("test").to_string()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

async fn read_slowly(address: &LogAddress) {
    let topics = connect(address).await.unwrap().topics();
    let ends = Vec::from_iter(topics.bounds("a").await.unwrap().into_iter().map(|it| it.end));
    let (before, mut next) = (peak_mib(), vec![0; ends.len()]);
    let mut readers = Vec::from_iter((0..READERS).map(|_| topics.read("a", &next)));
    tokio::time::sleep(Duration::from_secs(4)).await;
    let each = (peak_mib() - before) / READERS;
    assert!(each < 25, "each reader took {each} MiB");

    while next != ends {
        for (partition, record) in readers[0].next().await.unwrap().unwrap() {
            assert_eq!(record.offset, next[partition]);
            next[partition] += 1;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn many_readers_that_are_behind_share_a_budget() {
    if let Ok(address) = std::env::var(ADDRESS) {
        return read_together(&address.parse().unwrap()).await;
    }
    let cluster = KafkaCluster::start().await;
    let topics = connect(&cluster.address("test")).await.unwrap().topics();
    cluster.create_topic("test-events-a", 4).await;
    let message = |group| Message { group, key: "k".into(), value: vec![b'x'; 20_000].into() };
    for _ in 0..EVENTS / 200 {
        publish(&*topics, "a", &Vec::from_iter((0..200).map(message))).await;
    }
    run_readers(&cluster, "many_readers_that_are_behind");
}

/// Each reader gets its first events, and then stalls. The last then reads on to the end.
async fn read_together(address: &LogAddress) {
    const MANY: u64 = 100;
    let topics = connect(address).await.unwrap().topics();
    let ends = Vec::from_iter(topics.bounds("a").await.unwrap().into_iter().map(|it| it.end));
    let (before, mut next) = (peak_mib(), vec![0; ends.len()]);
    let mut readers = Vec::from_iter((0..MANY).map(|_| topics.read("a", &next)));
    let mut last = readers.pop().unwrap();
    let start = async |reader: &mut BoxStream<_>| {
        while reader.next().await == Some(Ok(Vec::new())) {}
    };
    join_all(readers.iter_mut().map(start)).await;
    let each = (peak_mib() - before) / MANY;
    assert!(each < 8, "each reader took {each} MiB");

    while next != ends {
        for (partition, record) in last.next().await.unwrap().unwrap() {
            assert_eq!(record.offset, next[partition]);
            next[partition] += 1;
        }
    }
}
