//! The random workload on real processes, while workers are killed, added and all restarted, and
//! under `chaos`.

use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use epochwright_infra::Cluster;
use queues::workload::{Checked, Clients, TIMEOUT};
use serde_json::Value;

const QUEUES: &str = env!("CARGO_BIN_EXE_queues");

#[test]
fn every_reply_and_the_final_state_agree_with_a_model_through_kills_scaling_and_a_restart() {
    let dir = tempfile::tempdir().unwrap();
    let options = |workers| ["--workers", workers, "--partitions", "24", "--no-restart"];
    let mut cluster = Cluster::start(QUEUES, dir.path(), &options("3")).unwrap();
    let clients = Clients::start(&cluster.manifest().gateways, 0).unwrap();
    // Long enough for a checkpoint, so that recovery needs both the store and the outputs in the log.
    let let_it_run = || {
        let (since, before) = (Instant::now(), clients.answered());
        while clients.answered() < before + 300 || since.elapsed() < Duration::from_millis(800) {
            assert!(since.elapsed() < TIMEOUT, "the cluster has stopped answering");
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    for worker in ["worker-1", "worker-0"] {
        let_it_run();
        cluster.kill(worker).unwrap();
        let_it_run();
        cluster.revive(worker).unwrap();
    }
    assert!(cluster.scale(4).unwrap().wait().unwrap().success());
    let_it_run();
    cluster.kill_everything().unwrap();
    cluster.start_again(&options("2")).unwrap();
    let_it_run();

    let Checked { transactions, aborts } = clients.finish().unwrap();
    assert!(aborts > 50 && aborts < transactions / 2, "{aborts} of {transactions} aborted");
}

#[test]
#[ignore = "slow: under faults for twenty seconds"]
fn random_faults_leave_every_map_as_the_model_has_it() {
    let mut chaos = Command::new(QUEUES);
    chaos.args("chaos --rate 500 --workers 3 --duration 20s --seed 1".split(' '));
    let output = chaos.stderr(Stdio::inherit()).output().unwrap();
    assert!(output.status.success());
    let line: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(line["promises"].to_string().contains("sorted maps"), "{line}");
}
