//! What an operator may rely on.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use epochwright_local::{Manifest, Process, Role};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, TOOLS, start};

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

/// Runs an `up` that must fail, and returns its output.
fn refusal(dir: &Path, options: &[&str]) -> String {
    let output = Command::new(*LARKSPUR).args(["up", "--dir"]).arg(dir).args(options).output();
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
    assert!(manifest.processes.iter().flat_map(|node| &node.data_dir).all(|dir| dir.is_dir()));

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
    eventually("its pid", || (published(dir.path(), "worker-0").pid == worker.id()).then_some(()));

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
        epochwright_infra::Cluster::start(*LARKSPUR, dir.path(), &["--workers", "4"]).unwrap();
    assert_ne!(moved.manifest().gateways, cluster.manifest().gateways);
    assert!(!cluster.manifest().processes.iter().any(is_running));
    let client = Client::of(&moved, 1);
    assert_eq!(client.shares_of(4, &moved), [3; 4]);
    assert_eq!(client.call("first", DEPOSIT, FIVE), first);
    assert_eq!(client.commit("third", DEPOSIT, FIVE)["balance"], 15);
}

#[test]
fn a_folder_in_which_nothing_runs_does_not_lead_to_another_cluster() {
    let (dir, mut cluster) = start(&["--workers", "1", "--partitions", "8"]);
    let deposit = |dir: &Path| {
        let call = ["call", "wallet", "ada", "deposit", "amount=5", "--dir"];
        Command::new(*LARKSPUR).args(call).arg(dir).output().unwrap()
    };
    // A crash leaves these behind, and then another cluster can take the ports.
    let crashed = tempfile::tempdir().unwrap();
    for file in ["cluster.json", "up.lock"] {
        fs::copy(dir.path().join(file), crashed.path().join(file)).unwrap();
    }
    let said = String::from_utf8(deposit(crashed.path()).stderr).unwrap();
    assert!(said.contains("no cluster is running"), "{said}");

    cluster.kill_supervisor().unwrap();
    assert!(deposit(dir.path()).status.success());
    assert_eq!(Client::of(&cluster, 0).commit("last", DEPOSIT, FIVE)["balance"], 10);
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
fn a_number_of_partitions_that_no_coordinator_takes_is_not_recorded() {
    let dir = tempfile::tempdir().unwrap();
    assert!(refusal(dir.path(), &["--partitions", "65537"]).contains("65536"));
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[test]
fn the_demo_runs_a_checked_sale() {
    let demo = ["demo", "--program", *LARKSPUR, "--duration", "1s"];
    let output = Command::new(TOOLS).args(demo).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert!(String::from_utf8_lossy(&output.stdout).contains("committed"));
}

#[test]
fn limits_from_the_environment_are_in_the_nodes_commands() {
    let (dir, origin) = (tempfile::tempdir().unwrap(), "https://staff.example.com");
    let settings = [("EPOCHWRIGHT_MEMORY_LIMIT", "2000"), ("EPOCHWRIGHT_ALLOW_ORIGINS", origin)];
    let up = ["--workers", "1", "--partitions", "8"];
    let _cluster =
        epochwright_infra::Cluster::start_with(*LARKSPUR, dir.path(), &up, &settings).unwrap();
    let has = |name, word: &str| published(dir.path(), name).command.contains(&word.into());
    assert!(has("worker-0", "--memory-limit=2000"));
    assert!(has("gateway-0", &format!("--allow-origins={origin}")));
}

/// A known issue: see journal/bugs/K21.md.
#[test]
#[should_panic(expected = "the call has reached another cluster")]
fn the_address_of_a_crashed_cluster_does_not_lead_to_another() {
    let options = ["--workers", "1", "--partitions", "4"];
    let (dir, mut cluster) = start(&options);
    let stale = Client::of(&cluster, 0);
    cluster.kill_everything().unwrap();
    std::fs::remove_dir_all(dir.path()).and_then(|()| std::fs::create_dir(dir.path())).unwrap();
    cluster.start_again(&options).unwrap();
    let reply = stale.call("a", "wallet/ada/deposit", r#"{"amount": 1}"#);
    assert!(reply.body["outcome"] != "committed", "the call has reached another cluster");
}
