//! A replica of the log or of the store whose disk stalls.

use std::fs;
use std::process::Command;
use std::time::Duration;

use epochwright_infra::Cluster;
use epochwright_local::wait_until;
use tempfile::TempDir;

use crate::LARKSPUR;
use crate::client::Client;

const TIMEOUT: Duration = Duration::from_secs(60);

/// Also returns a file. The syncs of all paths that contain its text stall.
fn start() -> (TempDir, Cluster, String) {
    let dir = tempfile::tempdir().unwrap();
    let [library, flag] =
        ["slow.so", "slow"].map(|name| dir.path().join(name).display().to_string());
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/slow_disk.c");
    let compiled = Command::new("cc").args(["-shared", "-fPIC", source, "-o", &library]).status();
    assert!(compiled.unwrap().success());
    let (options, environment) =
        (["--replicated", "--workers", "1"], [("LD_PRELOAD", &*library), ("SLOW_DISK", &*flag)]);
    let cluster = Cluster::start_with(*LARKSPUR, &dir.path().join("c"), &options, &environment);
    (dir, cluster.unwrap(), flag)
}

/// Each in turn, so that one of them leads.
#[test]
#[ignore = "slow: starts Ceph"]
fn calls_commit_while_one_log_replicas_disk_stalls() {
    let (_dir, cluster, flag) = start();
    let client = Client::of(&cluster, 0);

    for replica in 0..3 {
        assert!(wait_until(TIMEOUT, || cluster.replicas_caught_up()), "a replica stays behind");
        fs::write(&flag, format!("/log-{replica}/")).unwrap();
        for call in 0..20 {
            client.commit(&format!("{replica}-{call}"), "wallet/ada/deposit", r#"{"amount": 1}"#);
        }
        let stalled = format!("{flag}.stalled");
        assert!(wait_until(TIMEOUT, || fs::remove_file(&stalled).is_ok()), "no sync has stalled");
        fs::remove_file(&flag).unwrap();
    }
    assert!(wait_until(TIMEOUT, || cluster.replicas_caught_up()), "a replica stays behind");
    assert_eq!(client.call("sum", "wallet/ada/get", "").body["result"]["balance"], 60);
}

#[test]
#[ignore = "slow: starts Ceph"]
fn a_store_replicas_sidecar_reports_its_stalled_disk() {
    let (_dir, cluster, flag) = start();
    fs::write(&flag, "/store-0/").unwrap();
    let log = || fs::read(&cluster.manifest().process("store-0").unwrap().log_file).unwrap();
    let has_reported =
        wait_until(TIMEOUT, || String::from_utf8_lossy(&log()).contains("this OSD's disk is slow"));
    fs::remove_file(&flag).unwrap();
    assert!(has_reported);
}
