//! What an operator may rely on.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use epochwright_local::{Manifest, Process, Role};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

const DEPOSIT: &str = "wallet/ada/deposit";
const FIVE: &str = r#"{"amount": 5}"#;

fn command_line(pid: u32) -> Vec<String> {
    let words = fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    words.split_terminator('\0').map(str::to_owned).collect()
}

fn is_running(process: &Process) -> bool {
    command_line(process.pid) == process.command
}

fn published(dir: &Path, name: &str) -> Process {
    Manifest::read(dir).unwrap().unwrap().process(name).unwrap().clone()
}

/// Runs an `up` that must fail, and returns what it said.
fn refusal(dir: &Path, options: &[&str]) -> String {
    let output = Command::new(LARKSPUR).args(["up", "--dir"]).arg(dir).args(options).output();
    let output = output.unwrap();
    assert!(!output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn every_node_is_a_process_and_a_dead_one_is_restarted() {
    let (dir, cluster) = start(&["--workers", "3"]);
    let (manifest, client) = (cluster.manifest(), Client::of(&cluster, 0));
    let roles = [Role::Worker, Role::Coordinator, Role::Gateway, Role::Log];
    assert_eq!(roles.map(|role| manifest.with_role(role).count()), [3, 2, 2, 1]);
    assert!(manifest.processes.iter().all(is_running));

    for (deposits, name) in (1..).zip(["worker-1", "log-0", "gateway-0", "coordinator-0"]) {
        let old = published(dir.path(), name);
        cluster.kill(name).unwrap();
        eventually("a new pid", || is_running(&published(dir.path(), name)).then_some(()));
        assert!(!Path::new(&format!("/proc/{}", old.pid)).exists(), "{name} left a zombie");
        assert_eq!(client.commit(name, DEPOSIT, FIVE)["balance"], 5 * deposits);
    }
}

#[test]
fn a_node_left_dead_returns_by_its_command_alone_and_is_stopped_with_the_rest() {
    let (dir, mut cluster) = start(&["--workers", "2", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    let first = client.call("first", DEPOSIT, FIVE);
    cluster.kill("worker-0").unwrap();
    cluster.wipe("worker-0").unwrap();
    eventually("the survivor to take over", || (client.shares() == [1024]).then_some(()));
    assert_eq!(client.commit("second", DEPOSIT, FIVE)["balance"], 10);
    let dead = published(dir.path(), "worker-0");
    assert!(!is_running(&dead));

    let (program, arguments) = dead.command.split_first().unwrap();
    let mut worker =
        Command::new(program).args(arguments).env_clear().current_dir("/").spawn().unwrap();
    eventually("the worker to rejoin", || (client.shares() == [512, 512]).then_some(()));
    assert_eq!(client.call("first", DEPOSIT, FIVE), first);
    assert_eq!(published(dir.path(), "worker-0").pid, worker.id());

    cluster.freeze("worker-0").unwrap();
    cluster.freeze("log-0").unwrap();
    cluster.stop().unwrap();
    assert!(worker.try_wait().unwrap().is_some());
    assert!(!cluster.manifest().processes.iter().any(is_running));
    assert_eq!(Manifest::read(dir.path()).unwrap(), None);
}

#[test]
fn a_later_run_carries_on_with_any_workers_and_ports() {
    let (dir, mut cluster) = start(&["--workers", "3", "--partitions", "12"]);
    let first = Client::of(&cluster, 0).call("first", DEPOSIT, FIVE);
    cluster.stop().unwrap();

    cluster.start_again(&["--workers", "1"]).unwrap();
    assert_eq!(Client::of(&cluster, 0).shares(), [12]);
    assert_eq!(Client::of(&cluster, 0).commit("second", DEPOSIT, FIVE)["balance"], 10);

    // Its nodes are left running, and its ports are not given out again while it exists.
    cluster.kill_supervisor().unwrap();
    let moved =
        epochwright_local::Cluster::start(LARKSPUR, dir.path(), &["--workers", "4"]).unwrap();
    assert_ne!(moved.manifest().gateways, cluster.manifest().gateways);
    assert!(!cluster.manifest().processes.iter().any(is_running));
    let client = Client::of(&moved, 1);
    assert_eq!(client.shares(), [3; 4]);
    assert_eq!(client.call("first", DEPOSIT, FIVE), first);
    assert_eq!(client.commit("third", DEPOSIT, FIVE)["balance"], 15);
}

#[test]
fn a_run_that_cannot_work_says_why() {
    let (dir, mut cluster) = start(&["--workers", "1", "--partitions", "8"]);
    let refused = |options: &[&str], reason| {
        let said = refusal(dir.path(), options);
        assert!(said.contains(reason), "{said}");
    };
    refused(&[], "already running");
    assert!(published(dir.path(), "worker-0") == *cluster.manifest().process("worker-0").unwrap());
    assert!(cluster.manifest().processes.iter().all(is_running));
    cluster.stop().unwrap();

    refused(&["--partitions", "9"], "has 8 partitions");
    refused(&["--replicated"], "embedded log");
    let port = cluster.manifest().gateways[0].rsplit(':').next().unwrap();
    let squatter = TcpListener::bind(format!("127.0.0.1:{port}")).unwrap();
    refused(&["--port", port], "is in use");
    drop(squatter);

    fs::remove_dir_all(dir.path().join("log-0")).unwrap();
    fs::write(dir.path().join("log-0"), "not a folder").unwrap();
    refused(&["--port", port], "log-0 keeps dying");
}

#[test]
fn the_demo_runs_a_checked_sale() {
    let output = Command::new(LARKSPUR).args(["demo", "--duration", "1s"]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("committed"));
}
