//! The log on Kafka: conformance, and appends and reads while its nodes fail.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use epochwright_link::IssueArgs;
use epochwright_log::{LogAddress, LogError, Stream, connect};
use futures::StreamExt;
use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::consumer::{Consumer, StreamConsumer};
use rdkafka::producer::{FutureProducer, FutureRecord};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use tokio::time::{sleep, timeout};

use crate::kafka_cluster::{ALL, KafkaCluster};
use crate::traffic::Traffic;
use crate::{conformance, free_address, moving, topics};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn conforms_and_refuses_unsafe_topics() {
    let cluster = KafkaCluster::start_steady().await;
    conformance::check(&cluster.address("new")).await;
    any_consumer_reads_a_topic_of_events(&cluster).await;
    moving::check_chain(&["first", "second"].map(|prefix| cluster.address(prefix))).await;

    let mut wide = NewTopic::new("wide-input", 12, TopicReplication::Fixed(3));
    wide.config = vec![
        ("min.insync.replicas", "2"),
        ("flush.messages", "1"),
        ("retention.ms", "-1"),
        ("max.message.bytes", "10000000"),
    ];
    let careless = NewTopic::new("careless-input", 4, TopicReplication::Fixed(2))
        .set("unclean.leader.election.enable", "true")
        .set("min.insync.replicas", "1")
        .set("flush.messages", "1000")
        .set("retention.bytes", "1000000000")
        .set("cleanup.policy", "compact");
    cluster.admin().create_topics([&wide, &careless], &AdminOptions::new()).await.unwrap();
    assert_eq!(connect(&cluster.address("wide")).await.unwrap().shards(), 12);
    let error = connect(&cluster.address("careless")).await.err().unwrap().to_string();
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
        assert!(error.contains(advice), "{advice} is not in: {error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_trim_gives_disk_space_back() {
    let cluster = KafkaCluster::start_steady().await;
    conformance::a_trim_frees_disk(&cluster.address("test"), &cluster.folder(0)).await;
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
    cluster.launch_unchecked(&majority[..1]).await;
    traffic.await_progress().await;
    cluster.launch(majority[1]);
    traffic.check(&cluster.address("test")).await;
}

/// From the second node on, this continues only if the node that was wiped last has become a voter
/// again.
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

/// The second time, one of the two that return lacks acknowledged records, and has a head start.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn all_nodes_crash_and_two_go_on_without_the_leader() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for one_is_behind in [false, true] {
        let leader = cluster.await_health().await;
        let (first, second) = ((leader + 1) % 3, (leader + 2) % 3);
        if one_is_behind {
            cluster.kill(&[first]);
            traffic.await_progress().await;
        }
        let start = Instant::now();
        cluster.kill(&ALL);
        // They must still repair their logs, as after any crash.
        [first, second].into_iter().for_each(|node| cluster.tear(node));
        cluster.launch_unchecked(&[first]).await;
        sleep(Duration::from_secs(2)).await;
        cluster.launch_unchecked(&[second]).await;
        traffic.await_progress().await;
        traffic.report_pauses("all killed, and two restarted", start);
        cluster.launch(leader);
    }
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_record_that_is_damaged_on_its_leader_is_read_from_another_replica() {
    let cluster = KafkaCluster::start().await;
    cluster.warm_up().await;
    let log = connect(&cluster.address("test")).await.unwrap();
    let leader = cluster.await_health().await;
    for number in 0..3 {
        log.append(Stream::Control, conformance::numbered(number)).await.unwrap();
    }
    let first = async || {
        let mut records = log.read(Stream::Control, 0);
        let first = timeout(Duration::from_secs(60), records.next()).await;
        first.unwrap().unwrap().map(|record| record.bytes)
    };
    // Its records, its length and its offset. The second flip undoes the first.
    for byte in [62, 8, 6] {
        cluster.flip_in_place(leader, byte);
        assert_eq!(first().await, Ok(conformance::numbered(0)), "byte {byte}");
        cluster.flip_in_place(leader, byte);
    }
    ALL.into_iter().for_each(|node| cluster.flip_in_place(node, 62));
    assert!(matches!(first().await, Err(LogError::Corrupt(_))));

    let sent = topics::message(0, 100);
    let ends = topics::publish(&*log.topics(), "tickets", std::slice::from_ref(&sent)).await;
    cluster.await_health().await;
    let partition = ends.iter().position(|end| *end > 0).unwrap();
    let segment = format!("data/test-events-tickets-{partition}/{:020}.log", 0);
    for node in ALL {
        let file = fs::File::options().write(true).open(cluster.folder(node).join(&segment));
        let (file, bytes) = (file.unwrap(), fs::read(cluster.folder(node).join(&segment)).unwrap());
        file.write_all_at(&[bytes[62] ^ 1], 62).unwrap();
        let mut batches = log.topics().read("tickets", &vec![0; ends.len()]);
        while batches.next().await.unwrap().unwrap().is_empty() {}
        file.write_all_at(&bytes[62..63], 62).unwrap();
    }
}

/// The brokers have a second listener, for which one of them gives an address where nobody listens.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn partitions_leave_a_broker_that_only_clients_cannot_reach() {
    let (inner, outer) = (ALL.map(|_| free_address()), ALL.map(|_| free_address()));
    let folder = tempfile::tempdir().unwrap();
    let properties = ALL.map(|node| {
        let (host, port) = inner[node].split_once(':').unwrap();
        let controller = port.parse::<u16>().unwrap() + 1;
        let both = format!("CLIENT://{host}:{port},CONTROLLER://{host}:{controller}");
        let advertised = if node == 0 { free_address() } else { outer[node].clone() };
        let settings = format!(
            "listeners={both},OUTER://{}\nadvertised.listeners={both},OUTER://{advertised}\n\
             listener.security.protocol.map=CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT,OUTER:PLAINTEXT\n",
            outer[node]
        );
        let file = folder.path().join(node.to_string());
        fs::write(&file, settings).unwrap();
        file
    });
    let cluster = KafkaCluster::start_with(inner, Some(properties)).await;
    cluster.await_health().await;
    // The first topics may be older than broker 0. These have leaders on all three.
    connect(&cluster.address("even")).await.unwrap();
    let address = format!("kafka://{},{}/even", outer[1], outer[2]).parse().unwrap();
    Traffic::start(&address).await.check(&address).await;

    // A new topic of events has leaders on all three too.
    let one_for_each_partition = [0, 1, 2, 3].map(|number| topics::message(number, 1));
    topics::publish(&*connect(&address).await.unwrap().topics(), "a", &one_for_each_partition)
        .await;
}

/// As above, but the second listener needs TLS and a password.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn partitions_leave_a_broker_that_only_clients_with_tls_and_sasl_cannot_reach() {
    let (inner, outer) = (ALL.map(|_| free_address()), ALL.map(|_| free_address()));
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| {
        fs::write(folder.path().join(name), text).unwrap();
        folder.path().join(name)
    };
    let hosts = Vec::from_iter(outer.iter().map(|it| it.split_once(':').unwrap().0.to_owned()));
    let issue = IssueArgs { dir: folder.path().join("tls"), hosts, days: 2, renew: false };
    let authority = issue.issue().unwrap().authority();
    let read = |name| fs::read_to_string(authority.with_file_name(name)).unwrap();
    let keys = write("keys.pem", &["gateway.key", "gateway.pem"].map(read).concat());
    let properties = ALL.map(|node| {
        let (host, port) = inner[node].split_once(':').unwrap();
        let controller = port.parse::<u16>().unwrap() + 1;
        let both = format!("CLIENT://{host}:{port},CONTROLLER://{host}:{controller}");
        let advertised = if node == 0 { free_address() } else { outer[node].clone() };
        let settings = format!(
            "listeners={both},OUTER://{}\nadvertised.listeners={both},OUTER://{advertised}\n\
             listener.security.protocol.map=CLIENT:PLAINTEXT,CONTROLLER:PLAINTEXT,OUTER:SASL_SSL\n\
             ssl.keystore.type=PEM\nssl.keystore.location={}\n\
             sasl.enabled.mechanisms=PLAIN\nlistener.name.outer.plain.sasl.jaas.config=\
             org.apache.kafka.common.security.plain.PlainLoginModule required user_sales=\"hush\";\n",
            outer[node], keys.display()
        );
        write(&node.to_string(), &settings)
    });
    let cluster = KafkaCluster::start_with(inner, Some(properties)).await;
    cluster.await_health().await;
    // The first topics may be older than broker 0. These have leaders on all three.
    connect(&cluster.address("even")).await.unwrap();
    let settings = format!(
        "security.protocol=sasl_ssl\nssl.ca.location={}\n\
         sasl.mechanism=PLAIN\nsasl.username=sales\nsasl.password=hush\n",
        authority.display()
    );
    let (brokers, security) = (outer[1..].to_vec(), Some(write("client", &settings)));
    let address = LogAddress::Kafka { brokers, prefix: "even".into(), security };
    let log = timeout(Duration::from_secs(90), connect(&address)).await.unwrap().unwrap();
    let appends = (0..log.shards()).map(Stream::Shard).chain([Stream::Control]).map(|stream| {
        let log = &log;
        timeout(Duration::from_secs(30), async move {
            while log.append(stream, conformance::numbered(0)).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        })
    });
    let outcomes = futures::future::join_all(appends).await;
    let stuck = outcomes.iter().filter(|outcome| outcome.is_err()).count();
    drop(cluster);
    assert!(stuck < outcomes.len(), "no broker took an append");
    assert!(stuck == 0, "{stuck} of {} streams stay with the unreachable broker", outcomes.len());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_damaged_record_is_read_from_another_replica_in_the_same_rack() {
    let one_rack = tempfile::NamedTempFile::new().unwrap();
    fs::write(&one_rack, "broker.rack=only").unwrap();
    let properties = Some(ALL.map(|_| one_rack.path().to_owned()));
    let cluster = KafkaCluster::start_with(ALL.map(|_| free_address()), properties).await;
    let log = connect(&cluster.address("test")).await.unwrap();
    cluster.await_health().await;
    log.append(Stream::Control, conformance::numbered(0)).await.unwrap();
    let leader = cluster.await_health().await;
    cluster.flip_in_place(leader, 62);
    let first = timeout(Duration::from_secs(60), log.read(Stream::Control, 0).next()).await;
    drop(cluster);
    let first = first.map(|first| first.unwrap().map(|record| record.bytes));
    assert_eq!(first, Ok(Ok(conformance::numbered(0))), "no intact replica was asked");
}

/// The repair is that of "One broker serves a damaged record" in troubleshooting.md.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_damaged_event_is_reported_as_damage_only_if_no_replica_has_it_intact() {
    // With all brokers in one rack, a reader can ask only the leader.
    let one_rack = tempfile::NamedTempFile::new().unwrap();
    fs::write(&one_rack, "broker.rack=only").unwrap();
    let properties = Some(ALL.map(|_| one_rack.path().to_owned()));
    let cluster = KafkaCluster::start_with(ALL.map(|_| free_address()), properties).await;
    let (log, sent) = (connect(&cluster.address("test")).await.unwrap(), topics::message(0, 100));
    let ends = topics::publish(&*log.topics(), "tickets", std::slice::from_ref(&sent)).await;
    let first_event = async || {
        let mut batches = log.topics().read("tickets", &vec![0; ends.len()]);
        loop {
            if let Some((_, record)) = batches.next().await.unwrap()?.first() {
                return Ok(record.bytes.clone());
            }
        }
    };
    let first_event = async || timeout(Duration::from_secs(60), first_event()).await.unwrap();
    cluster.await_health().await;
    let (topic, partition) = ("test-events-tickets", ends.iter().position(|end| *end > 0).unwrap());
    let metadata = cluster.admin().inner().fetch_metadata(Some(topic), Duration::from_secs(10));
    let leader = metadata.unwrap().topics()[0].partitions()[partition].leader() as usize;
    let flip = |node| {
        let segment = cluster.folder(node).join(format!("data/{topic}-{partition}/{:020}.log", 0));
        let (bytes, file) =
            (fs::read(&segment).unwrap(), fs::File::options().write(true).open(segment));
        let at = bytes.len() - 5;
        file.unwrap().write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
    };
    flip(leader);
    assert_eq!(first_event().await, Ok(sent.value.clone()));

    let flip_the_others = || ALL.into_iter().filter(|&node| node != leader).for_each(flip);
    flip_the_others();
    let outcome = first_event().await;
    assert!(matches!(&outcome, Err(LogError::Corrupt(it)) if it.contains(topic)), "{outcome:?}");

    flip_the_others();
    cluster.kill(&[leader]);
    assert_eq!(first_event().await, Ok(sent.value.clone()));
    cluster.wipe(leader);
    cluster.launch(leader);
    cluster.await_health().await;
    assert_eq!(first_event().await, Ok(sent.value.clone()));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_damaged_disk_makes_no_majority_with_a_node_that_is_behind() {
    let (cluster, traffic) = cluster_under_traffic().await;
    damage_the_only_other_copy(&cluster, traffic, KafkaCluster::damage).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_damaged_length_does_not_pass_for_a_torn_write() {
    let (cluster, traffic) = cluster_under_traffic().await;
    damage_the_only_other_copy(&cluster, traffic, KafkaCluster::damage_length).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_missing_folder_does_not_pass_for_an_empty_log() {
    let (cluster, traffic) = cluster_under_traffic().await;
    for node in ALL {
        cluster.await_noted(node, "test-control 0").await;
    }
    let lose = |cluster: &KafkaCluster, node| {
        fs::remove_dir_all(cluster.folder(node).join("data/test-control-0")).unwrap()
    };
    damage_the_only_other_copy(&cluster, traffic, lose).await;
}

/// The notes are put back as they were, because Kafka can remove the folder before it rewrites them.
/// If that counted as damage, no disk would be left to believe.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn the_nodes_go_on_after_a_topic_is_deleted() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let (admin, options) = (cluster.admin(), AdminOptions::new());
    let brief = NewTopic::new("brief", 1, TopicReplication::Fixed(3));
    admin.create_topics([&brief], &options).await.unwrap().remove(0).unwrap();
    let mut notes = Vec::new();
    for node in ALL {
        cluster.await_noted(node, "brief 0").await;
        let file = cluster.folder(node).join("data/replication-offset-checkpoint");
        notes.push((fs::read(&file).unwrap(), file));
    }
    admin.delete_topics(&["brief"], &options).await.unwrap().remove(0).unwrap();
    let entries = |node| fs::read_dir(cluster.folder(node).join("data")).unwrap().flatten();
    let names = || ALL.into_iter().flat_map(entries).map(|entry| entry.file_name());
    let start = Instant::now();
    while names().any(|name| name.to_string_lossy().starts_with("brief")) {
        assert!(start.elapsed() < Duration::from_secs(120), "the topic's folder stays");
        sleep(Duration::from_millis(100)).await;
    }
    cluster.await_health().await;
    cluster.kill(&ALL);
    notes.iter().for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
    ALL.into_iter().for_each(|node| cluster.hide_changes(node));
    ALL.into_iter().for_each(|node| cluster.launch(node));
    traffic.await_progress().await;
    traffic.check(&cluster.address("test")).await;
}

/// Every kind of file in a node's folder, by the folder that it is in and the end of its name.
const FILES: [(&str, &str); 16] = [
    ("data/test-control-0", ".log"),
    ("data/test-control-0", ".index"),
    ("data/test-control-0", "partition.metadata"),
    ("data/test-control-0", "leader-epoch-checkpoint"),
    ("data/__cluster_metadata-0", ".log"),
    ("data/__cluster_metadata-0", ".checkpoint"),
    ("data/__cluster_metadata-0", "partition.metadata"),
    ("data/__cluster_metadata-0", "leader-epoch-checkpoint"),
    ("data/__cluster_metadata-0", "quorum-state"),
    ("data", "meta.properties"),
    ("data", "replication-offset-checkpoint"),
    ("data", "recovery-point-offset-checkpoint"),
    ("data", "log-start-offset-checkpoint"),
    ("data", "seal.json"),
    ("", "peers.json"),
    ("", "registrations.txt"),
];

/// All nodes crash, and the leader returns with one of `files` changed.
async fn harm_each_in_turn(files: &[(&str, &str)], harm: fn(&mut Vec<u8>)) {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for (folder, end) in files {
        let leader = cluster.await_health().await;
        cluster.kill(&ALL);
        let names = fs::read_dir(cluster.folder(leader).join(folder)).unwrap();
        let names = names.map(|entry| entry.unwrap().path());
        let file = names.filter(|it| it.to_string_lossy().ends_with(end)).max().unwrap();
        println!("harming {}", file.display());
        let mut bytes = fs::read(&file).unwrap();
        harm(&mut bytes);
        fs::write(file, bytes).unwrap();
        cluster.hide_changes(leader);
        ALL.into_iter().for_each(|node| cluster.launch(node));
        traffic.await_progress().await;
    }
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_bit_is_flipped_in_each_kind_of_file() {
    harm_each_in_turn(&FILES, |bytes| match bytes.len().checked_sub(4) {
        Some(at) => bytes[at] ^= 2,
        None => bytes.push(2),
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn each_kind_of_file_is_cut_in_half() {
    harm_each_in_turn(&FILES, |bytes| bytes.truncate(bytes.len() / 2)).await;
}

/// The disk has no trace of the loss.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_lost_tail_is_taken_from_a_peer_before_kafka_starts() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let leader = cluster.await_health().await;
    cluster.kill(&ALL);
    cluster.lose_tail(leader);
    cluster.hide_changes(leader);
    let confirmed = cluster.control_bytes((leader + 1) % 3);
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_running(leader).await;
    assert!(cluster.control_bytes(leader) >= confirmed, "Kafka started with a short log");
    traffic.await_progress().await;
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_lost_tail_makes_no_majority_with_a_node_that_is_behind() {
    let (cluster, traffic) = cluster_under_traffic().await;
    damage_the_only_other_copy(&cluster, traffic, KafkaCluster::lose_tail).await;
}

/// Kafka would cut the damaged log short, elect it, and then cut the leader's log to match.
async fn damage_the_only_other_copy(
    cluster: &KafkaCluster,
    mut traffic: Traffic,
    damage: impl FnOnce(&KafkaCluster, usize),
) {
    let leader = cluster.await_health().await;
    let (behind, damaged) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill(&[behind]);
    traffic.await_progress().await;
    cluster.kill(&ALL);
    damage(cluster, damaged);
    cluster.hide_changes(damaged);
    [behind, damaged].into_iter().for_each(|node| cluster.launch(node));
    // Time for the two to elect a controller and to lead, if they were going to.
    sleep(Duration::from_secs(20)).await;
    let has_waited = !cluster.is_running(damaged);
    cluster.launch(leader);
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
    assert!(has_waited, "the damaged disk was trusted");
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

/// Leaves a cluster in which one node is frozen and far behind, the other two are dead, and one of
/// those has a disk from before their last appends. Returns the old, the stale and the good node.
async fn leave_one_good_disk(cluster: &KafkaCluster, traffic: &mut Traffic) -> [usize; 3] {
    let old = cluster.await_health().await;
    let (stale, good) = ((old + 1) % 3, (old + 2) % 3);
    cluster.signal(stale, SIGSTOP);
    sleep(Duration::from_millis(100)).await;
    traffic.await_progress().await;
    cluster.back_up(old);
    let late = NewTopic::new("late", 1, TopicReplication::Variable(&[&[0, 1, 2]]));
    let mut admin = ClientConfig::new();
    let admin: AdminClient<_> =
        admin.set("bootstrap.servers", cluster.broker(good)).create().unwrap();
    admin.create_topics([&late], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    traffic.await_progress().await;
    cluster.kill(&[old, good]);
    cluster.restore(old);
    [old, stale, good]
}

async fn check_that_nothing_was_forgotten(cluster: &KafkaCluster, traffic: Traffic) {
    cluster.await_health().await;
    let metadata = cluster.admin().inner().fetch_metadata(None, Duration::from_secs(30)).unwrap();
    let is_there = metadata.topics().iter().any(|topic| topic.name() == "late");
    assert!(is_there, "the controllers forgot a topic");
    traffic.check(&cluster.address("test")).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn an_old_disk_makes_no_majority_with_a_node_that_is_behind() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let [old, stale, good] = leave_one_good_disk(&cluster, &mut traffic).await;
    cluster.signal(stale, SIGCONT);
    cluster.launch(old);
    // Time for the two to elect a controller and to lead, if they were going to.
    sleep(Duration::from_secs(12)).await;
    cluster.launch(good);
    check_that_nothing_was_forgotten(&cluster, traffic).await;
}

/// No disk can prove that it is current, and the old disk has more records than the one that is
/// merely behind.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_cluster_is_moved_with_one_disk_old_and_one_behind() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let [_, stale, good] = leave_one_good_disk(&cluster, &mut traffic).await;
    cluster.kill(&[stale]);
    for node in [stale, good] {
        cluster.back_up(node);
        cluster.restore(node);
    }
    ALL.into_iter().for_each(|node| cluster.launch(node));
    check_that_nothing_was_forgotten(&cluster, traffic).await;
}

/// Appends to the topic `dated`, through `node`, as a client whose clock says `milliseconds`.
async fn append_dated(cluster: &KafkaCluster, node: usize, milliseconds: i64) {
    let mut producer = ClientConfig::new();
    producer.set("bootstrap.servers", cluster.broker(node)).set("socket.timeout.ms", "1000");
    let producer: FutureProducer = producer.create().unwrap();
    let record = FutureRecord::<(), _>::to("dated").payload("tick").timestamp(milliseconds);
    producer.send(record, Duration::ZERO).await.unwrap();
}

/// The one good disk seems to have been written to long before the others.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_cluster_is_moved_after_the_clock_jumped_back() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let dated = NewTopic::new("dated", 1, TopicReplication::Fixed(3))
        .set("message.timestamp.after.max.ms", "9000000000000");
    cluster.admin().create_topics([&dated], &AdminOptions::new()).await.unwrap().remove(0).unwrap();
    append_dated(&cluster, 0, 9_000_000_000_000).await;

    let old = cluster.await_health().await;
    let (stale, good) = ((old + 1) % 3, (old + 2) % 3);
    cluster.kill(&[stale]);
    traffic.await_progress().await;
    cluster.back_up(old);
    append_dated(&cluster, good, 1).await;
    traffic.await_progress().await;
    cluster.kill(&ALL);
    cluster.restore(old);
    cluster.move_all();
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

/// The only replica with everything is frozen from its start, so that the shorter ones must win.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn after_a_move_any_replica_may_win_the_elections() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let [_, _, good] = leave_one_good_disk(&cluster, &mut traffic).await;
    cluster.move_all();
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_running(good).await;
    cluster.signal(good, SIGSTOP);
    traffic.await_progress().await;
    cluster.signal(good, SIGCONT);
    check_that_nothing_was_forgotten(&cluster, traffic).await;
}

/// The abandoned tail is the longer branch, and only the controllers' log shows that it was
/// abandoned.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_dead_tail_and_an_empty_disk_are_reconciled() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let deposed = cluster.await_health().await;
    let (emptied, good) = ((deposed + 1) % 3, (deposed + 2) % 3);
    cluster.kill(&[emptied, good]);
    let mut hasty = ClientConfig::new();
    hasty.set("bootstrap.servers", cluster.broker(deposed)).set("acks", "1");
    let hasty: FutureProducer = hasty.set("batch.num.messages", "10000").create().unwrap();
    let record = || FutureRecord::<(), _>::to("test-control").payload("never confirmed");
    let tail: Vec<_> = (0..10_000).map(|_| hasty.send_result(record()).unwrap()).collect();
    for append in tail {
        append.await.unwrap().unwrap();
    }
    cluster.kill(&[deposed]);
    cluster.launch_unchecked(&[emptied, good]).await;
    traffic.await_progress().await;

    cluster.kill(&ALL);
    cluster.wipe(emptied);
    cluster.back_up(deposed);
    cluster.restore(deposed);
    // No node knows how far its log is confirmed, as in the first seconds after an election.
    let _ = fs::remove_file(cluster.folder(good).join("data/replication-offset-checkpoint"));
    cluster.hide_changes(good);
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

/// Every disk then has a segment that was long trimmed, and a gap after it.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_cluster_is_copied_over_an_earlier_copy_of_itself() {
    let cluster = KafkaCluster::start().await;
    let address = cluster.address("test");
    cluster.await_health().await;
    ALL.into_iter().for_each(|node| cluster.back_up(node));
    conformance::a_trim_frees_disk_despite(5, &address, &cluster.folder(0)).await;
    let bounds = async || connect(&address).await.unwrap().bounds(Stream::Shard(0)).await.unwrap();
    let before = bounds().await;
    cluster.kill(&ALL);
    for node in ALL {
        cluster.refresh_backup(node);
        cluster.restore(node);
    }
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    assert_eq!(bounds().await.end, before.end);
    let log = connect(&address).await.unwrap();
    conformance::read(&*log, Stream::Shard(0), before.start, 1).await;
}

/// In some round, the node that keeps running takes one of the other two for the controllers'
/// leader.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn each_pair_in_turn_is_moved_while_the_third_runs() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    for pair in [[0, 1], [1, 2], [2, 0]] {
        cluster.back_up(pair[0]);
        traffic.await_progress().await;
        cluster.kill(&pair);
        cluster.back_up(pair[1]);
        pair.into_iter().for_each(|node| cluster.restore(node));
        pair.into_iter().for_each(|node| cluster.launch(node));
        traffic.await_progress().await;
        cluster.await_health().await;
    }
    traffic.check(&cluster.address("test")).await;
}

/// Having forgotten their registrations, the other two lose their right to lead.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn an_empty_node_that_alone_may_lead_is_reconciled_first() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let leader = cluster.await_health().await;
    cluster.kill(&[(leader + 1) % 3]);
    traffic.await_progress().await;
    cluster.kill(&ALL);
    for node in ALL {
        fs::remove_file(cluster.folder(node).join("registrations.txt")).unwrap();
    }
    cluster.wipe(leader);
    ALL.into_iter().for_each(|node| cluster.launch(node));
    cluster.await_health().await;
    traffic.check(&cluster.address("test")).await;
}

/// The node hears from no other, so it believes that it still leads a log that is too short.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: starts Kafka"]
async fn a_deposed_leader_that_wakes_alone_is_not_taken_for_a_loss() {
    let (cluster, mut traffic) = cluster_under_traffic().await;
    let deposed = cluster.await_health().await;
    let others = [(deposed + 1) % 3, (deposed + 2) % 3];
    cluster.signal(deposed, SIGSTOP);
    sleep(Duration::from_millis(100)).await;
    traffic.await_progress().await;
    others.into_iter().for_each(|node| cluster.signal(node, SIGSTOP));
    cluster.signal(deposed, SIGCONT);
    sleep(Duration::from_secs(8)).await;
    others.into_iter().for_each(|node| cluster.signal(node, SIGCONT));
    traffic.check(&cluster.address("test")).await;
}

/// It also checks that a topic which could lose an event is given none.
async fn any_consumer_reads_a_topic_of_events(cluster: &KafkaCluster) {
    let log = connect(&cluster.address("new")).await.unwrap();
    let sent = topics::message(5, 520 << 10);
    topics::publish(&*log.topics(), "tickets", std::slice::from_ref(&sent)).await;
    let mut config = ClientConfig::new();
    config.set("bootstrap.servers", cluster.broker(0)).set("group.id", "any");
    let (consumer, mut first) =
        (config.create::<StreamConsumer>().unwrap(), TopicPartitionList::new());
    first.add_partition_offset("new-events-tickets", 0, Offset::Beginning).unwrap();
    consumer.assign(&first).unwrap();
    let message = consumer.recv().await.unwrap();
    assert_eq!((message.key(), message.payload()), (Some(&sent.key[..]), Some(&sent.value[..])));

    let compacted = NewTopic::new("new-events-compacted", 2, TopicReplication::Fixed(3));
    let compacted = compacted.set("cleanup.policy", "compact");
    cluster.admin().create_topics([&compacted], &AdminOptions::new()).await.unwrap();
    let refusal = loop {
        let refusal =
            log.topics().publish("compacted", std::slice::from_ref(&sent)).await.unwrap_err();
        if refusal.to_string().contains("not safe") {
            break refusal;
        }
    };
    assert!(refusal.to_string().contains("cleanup.policy=delete"), "{refusal}");
}
