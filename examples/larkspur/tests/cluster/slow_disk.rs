//! A Kafka node whose disk is slow. Kafka alone would keep it in sync, and wait for it.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;

use crate::LARKSPUR;

const TIMEOUT: Duration = Duration::from_secs(60);

fn eventually(what: &str, condition: impl Fn() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "{what}");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
#[ignore = "slow: starts Kafka and Ceph"]
fn a_kafka_node_is_out_of_sync_while_its_disk_is_slow() {
    let dir = tempfile::tempdir().unwrap();
    let [library, flag] =
        ["slow.so", "slow"].map(|name| dir.path().join(name).display().to_string());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/slow_disk.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o", &library]).status();
    assert!(compiled.unwrap().success());
    let (options, environment) =
        (["--replicated", "--workers", "1"], [("LD_PRELOAD", &*library), ("SLOW_DISK", &*flag)]);
    let cluster = Cluster::start_with(LARKSPUR, &dir.path().join("c"), &options, &environment);
    let cluster = cluster.unwrap();
    eventually("the replicas did not start", || cluster.replicas_caught_up());

    fs::write(&flag, "/log-0/").unwrap();
    let log = cluster.dir().join("logs/log-0.log");
    eventually("it went unnoticed", || fs::read_to_string(&log).unwrap().contains("disk is slow"));
    eventually("it stayed in sync", || !cluster.replicas_caught_up());
    fs::remove_file(&flag).unwrap();
    eventually("it was not let back in", || cluster.replicas_caught_up());
}
