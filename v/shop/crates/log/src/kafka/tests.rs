//! Clients that get stuck after an outage, tested against librdkafka's mock cluster.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use futures::StreamExt;
use rdkafka::mocking::MockCluster;
use tokio::time::{sleep, timeout};

use super::background_drop::BackgroundDrop;
use super::{Admin, Appender, Brokers, TopicPartition, reader};
use crate::Stream;
use crate::tuning::TUNING;

/// A client forgets the brokers that the cluster no longer lists. If the rest then go down, and only
/// a forgotten one returns, the client waits forever.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "slow: waits for each client to be given up"]
async fn clients_that_are_stuck_after_all_brokers_were_down_are_replaced() {
    let cluster = MockCluster::new(2).unwrap();
    cluster.create_topic("control", 1, 2).unwrap();
    cluster.partition_leader("control", 0, Some(1)).unwrap();
    let brokers = Brokers::new(&[cluster.bootstrap_servers()], None).unwrap();
    let place = TopicPartition {
        brokers: brokers.clone(),
        topic: "control".into(),
        partition: 0,
        leaders: Default::default(),
    };
    let (appender, admin) = (Appender::new(place.clone()), Arc::new(Admin::new(brokers, None)));
    let config = super::settings::consumer(&place.brokers);
    let mut records = reader::start(place.clone(), config, admin.clone(), Stream::Control, 0);
    let mut pass = async |record: &'static str| {
        while appender.append(record.into()).await.is_err() {}
        while records.next().await.unwrap().unwrap().bytes != record {}
    };

    pass("before").await;
    admin.bounds(&place, TUNING.timeout).unwrap();
    cluster.broker_down(2).unwrap();
    sleep(Duration::from_secs(2)).await;
    cluster.broker_down(1).unwrap();
    sleep(Duration::from_secs(1)).await;
    cluster.partition_leader("control", 0, Some(2)).unwrap();
    cluster.broker_up(2).unwrap();
    timeout(Duration::from_secs(60), pass("after")).await.expect("a client stayed stuck");
}

#[test]
fn nobody_waits_for_a_client_that_never_closes() {
    struct Stuck(mpsc::Receiver<()>);
    impl Drop for Stuck {
        fn drop(&mut self) {
            self.0.recv_timeout(Duration::from_secs(60)).ok();
        }
    }
    let (release, released) = mpsc::channel();
    drop(BackgroundDrop::new(Stuck(released)));
    release.send(()).expect("it is still closing");
}

/// The producer's own metadata requests go to the frozen broker, so by itself it would wait for a
/// timeout and then resend the record.
#[tokio::test(flavor = "multi_thread")]
async fn a_producer_is_replaced_once_its_frozen_broker_has_a_successor() {
    let cluster = MockCluster::new(2).unwrap();
    cluster.create_topic("control", 1, 2).unwrap();
    cluster.partition_leader("control", 0, Some(1)).unwrap();
    let brokers = Brokers::new(&[cluster.bootstrap_servers()], None).unwrap();
    let place = TopicPartition {
        brokers,
        topic: "control".into(),
        partition: 0,
        leaders: Default::default(),
    };
    let appender = Appender::new(place);
    appender.append("before".into()).await.unwrap();

    cluster.broker_round_trip_time(1, Duration::from_secs(600)).unwrap();
    let stuck = appender.append("stuck".into());
    sleep(Duration::from_millis(100)).await;
    cluster.partition_leader("control", 0, Some(2)).unwrap();
    assert!(stuck.await.unwrap_err().to_string().contains("new leader"));
    appender.append("after".into()).await.unwrap();
}

#[test]
fn a_probe_fails_while_the_leader_of_any_stream_does_not_answer() {
    let cluster = MockCluster::new(2).unwrap();
    let brokers = Brokers::new(&[cluster.bootstrap_servers()], None).unwrap();
    let places = [("control", 1), ("input", 2)].map(|(topic, leader)| {
        cluster.create_topic(topic, 1, 2).unwrap();
        cluster.partition_leader(topic, 0, Some(leader)).unwrap();
        let (brokers, leaders) = (brokers.clone(), Default::default());
        TopicPartition { brokers, topic: topic.into(), partition: 0, leaders }
    });
    let admin = Admin::new(brokers, None);
    admin.probe(&places, TUNING.timeout).unwrap();
    cluster.broker_down(2).unwrap();
    admin.probe(&places, Duration::from_millis(300)).unwrap_err();
    admin.probe(&places[..1], TUNING.timeout).unwrap();
}
