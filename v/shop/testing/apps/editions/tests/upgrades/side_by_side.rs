//! Upgrades whose workers somebody else starts and stops, as under Kubernetes.

use std::time::Duration;

use epochwright_local::processes::{Signal, signal};
use serde_json::json;

use crate::rig::{Rig, Started, eventually};
use crate::{COMPLAINT, annotate};

const WAITS: &str = "so this worker waits";

fn is_running(worker: &mut Started) -> bool {
    worker.0.try_wait().unwrap().is_none()
}

#[test]
fn new_workers_wait_for_the_command_and_old_ones_never_come_back() {
    let rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    let (mut early, (_gateway, new_gateway)) =
        (rig.add_worker("second", 1), rig.add_gateway("second"));
    rig.await_log(1, WAITS);
    let upgrade = rig.begin("second", "upgrade");
    assert!(!eventually("the gateway", || new_gateway.is_ready()));
    assert_eq!(rig.client.add("early", "ada").1, 1);

    let late = rig.add_worker("second", 2);
    upgrade.finish().unwrap();
    assert!(is_running(&mut early));
    assert_eq!(rig.client.add("after", "ada"), (2, 2));
    eventually("the new gateway", || new_gateway.is_ready()?.then_some(()));
    assert_eq!(rig.client.is_ready(), Some(true), "an old gateway stays ready");

    // Even with the new version gone, old workers wait, whether they were replaced or are restarted.
    let mut restarted = rig.add_worker("first", 3);
    rig.await_log(3, WAITS);
    drop((early, late));
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(rig.client.attempt("unserved", "ada", "add", &json!({})), None);
    assert!(is_running(&mut restarted));
    signal(restarted.0.id(), Signal::SIGTERM);
    assert!(restarted.0.wait().unwrap().success());

    let _again = rig.add_worker("second", 4);
    assert!(matches!(load.finish()[..], [(1, _), (2, _)]));
}

#[test]
fn an_upgrade_outlasts_the_death_of_an_old_worker_and_of_a_new_one() {
    let rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    let (_first, second) = (rig.add_worker("second", 1), rig.add_worker("second", 2));
    let mut upgrade = rig.begin("second", "upgrade");
    upgrade.await_line("loading and checking");
    drop(second);
    rig.cluster.kill("worker-0").unwrap();
    let _second = rig.add_worker("second", 2);
    upgrade.finish().unwrap();
    assert!(matches!(load.finish()[..], [(1, _), (2, _)]));
}

#[test]
fn a_refused_version_leaves_the_old_workers_serving_and_then_waits() {
    let rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    let _workers = [1, 2].map(|number| rig.add_worker("flawed", number));
    let error = rig.begin("flawed", "upgrade").finish().unwrap_err();
    assert!(error.contains("nothing was changed") && error.contains(COMPLAINT), "{error}");
    let _restarted = rig.add_worker("flawed", 3);
    rig.await_log(3, WAITS);
    assert!(matches!(load.finish()[..], [(1, _)]));
}
