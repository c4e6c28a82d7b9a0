//! Changes of version on real processes, under load.

mod after_a_crash;
mod repeats;
mod rig;
mod side_by_side;
mod under_up;

use std::fs;

use epochwright_local::processes::{Signal, signal};
use serde_json::json;

use crate::rig::{Client, OPTIONS, Rig, eventually};

const COMPLAINT: &str = "`counter/ada`: its field `note` does not fit";

/// Writes a note that is long enough to be a large value, which an ordinary load leaves in the
/// store.
fn annotate(rig: &Rig) {
    let reply = rig.client.call("note", "ada", "annotate", &json!({"note": "n".repeat(1000)}));
    assert_eq!(reply["outcome"], "committed");
}

#[test]
fn the_new_version_takes_over_and_every_call_counts_once() {
    let mut rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    println!("{}", rig.upgrade("second").unwrap());
    let [(1, _), (2, recent)] = load.finish()[..] else { panic!("the versions did not follow") };
    assert_eq!(rig.client.call("recent", "busy", "recent", &json!({}))["result"], recent);
    assert_eq!(rig.client.add("probe-0", "quiet"), (1, 1), "a reply outlives its version");

    // Workers that start later are of the new version too.
    assert!(rig.cluster.scale(3).unwrap().wait().unwrap().success());
    let second = rig.only_copy("second");
    assert!(rig.cluster.reread().unwrap().processes.iter().all(|node| second == node.command[0]));

    assert!(rig.upgrade("second").unwrap().contains("already"));
    let error = rig.upgrade("first").unwrap_err();
    assert!(error.contains("the field `recent` would be lost"), "{error}");
    rig.upgrade("reverted").unwrap();
    assert_eq!(rig.client.add("back", "ada"), (1, 4));
    assert_eq!(rig.client.call("letters", "ada", "letters", &json!({}))["result"], 1000);

    // A version that ran before finds its data as it left it.
    rig.upgrade("second").unwrap();
    assert_eq!(rig.client.call("again", "busy", "recent", &json!({}))["result"], recent);
    assert_eq!(rig.only_copy("second"), second);
}

#[test]
fn a_version_that_would_lose_data_is_refused_however_it_comes() {
    const LOSS: &str = "`counter/ada`: the data of the field `note` would be lost";
    let mut rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    for words in [&["upgrade", "--check"][..], &["upgrade"]] {
        let error = rig.run("forgetful", words).unwrap_err();
        assert!(error.contains(LOSS), "{error}");
    }
    rig.cluster.stop().unwrap();
    rig.cluster.set_program(&rig.program("forgetful"));
    let error = format!("{:#}", rig.cluster.start_again(OPTIONS).unwrap_err());
    assert!(error.contains(LOSS), "{error}");
    rig.cluster.set_program(&rig.program("first"));
    rig.cluster.start_again(OPTIONS).unwrap();
    assert!(matches!(load.finish()[..], [(1, _)]));
}

#[test]
fn state_that_cannot_be_read_stops_the_upgrade_before_it_begins() {
    let rig = Rig::start();
    annotate(&rig);
    let (load, worker) = (rig.client.load(), rig.cluster.pid("worker-0").unwrap());
    drop(rig.hold());
    let error = rig.upgrade("flawed").unwrap_err();
    assert!(error.contains(COMPLAINT), "{error}");
    // This also shows that a drain lapses when its command is killed.
    assert!(matches!(load.finish()[..], [(1, _)]));
    assert_eq!(rig.cluster.pid("worker-0").unwrap(), worker);
}

#[test]
fn workers_that_cannot_read_the_state_write_nothing() {
    let rig = Rig::start();
    annotate(&rig);
    let load = rig.client.load();
    let drain = rig.hold();
    let workers = rig.replace_workers("flawed");
    // One that came after the upgrade had failed would rightly stay a spare.
    for name in ["worker-0", "worker-1"] {
        let log = || fs::read_to_string(&rig.process(name).log_file).unwrap();
        eventually("it to wait", || log().contains("`upgrade` command is run").then_some(()));
    }
    let upgrade = rig.begin("flawed", "upgrade");
    for mut worker in workers {
        assert!(!eventually("it to stop", || worker.0.try_wait().unwrap()).success());
    }
    assert!(rig.worker_logs().contains(COMPLAINT));
    assert!(upgrade.finish().unwrap_err().contains(COMPLAINT));
    drop(drain);
    let _workers = rig.replace_workers("first");
    assert!(matches!(load.finish()[..], [(1, _)]));
}

#[test]
fn up_goes_back_if_the_new_workers_do_not_start() {
    let rig = Rig::start();
    let load = rig.client.load();
    let error = rig.upgrade("dying").unwrap_err();
    assert!(error.contains("gone back to the previous program"), "{error}");
    assert!(matches!(load.finish()[..], [(1, _)]));
}

#[test]
fn up_goes_back_if_the_new_program_cannot_be_run() {
    let rig = Rig::start();
    let load = rig.client.load();
    let stat = fs::read_to_string(format!("/proc/{}/stat", rig.cluster.pid("log-0").unwrap()));
    let up = stat.unwrap().split(' ').nth(3).unwrap().parse().unwrap();
    signal(up, Signal::SIGSTOP);
    let error = std::thread::scope(|scope| {
        let upgrade = scope.spawn(|| rig.upgrade("second"));
        let copy = eventually("its copy", || {
            let builds = fs::read_dir(rig.cluster.dir().join("builds")).unwrap().flatten();
            builds.map(|it| it.path().join("second")).find(|it| it.exists())
        });
        [copy, rig.program("second")].iter().try_for_each(fs::remove_file).unwrap();
        signal(up, Signal::SIGCONT);
        upgrade.join().unwrap().unwrap_err()
    });
    assert!(error.contains("gone back to the previous program"), "{error}");
    assert!(matches!(load.finish()[..], [(1, _)]));
}

#[test]
fn calls_that_waited_for_functions_that_have_changed_are_rejected() {
    let rig = Rig::start();
    let _drain = rig.hold();
    let calls = [
        ("retired", "unknown_function"),
        ("hidden", "unknown_function"),
        ("changed", "bad_request"),
    ];
    for (function, _) in calls {
        assert_eq!(rig.client.attempt(function, "ada", function, &json!({})), None);
    }
    let _workers = rig.replace_workers("second");
    rig.begin("second", "upgrade").finish().unwrap();
    let (_gateway, new) = rig.add_gateway("second");
    for (function, code) in calls {
        // The old gateway still lets it in, and so can only tell the client to retry.
        assert_eq!(rig.client.attempt(function, "ada", function, &json!({})), None);
        let reply = new.call(function, "ada", function, &json!({}));
        assert!(reply["outcome"] == "rejected" && reply["error"]["code"] == code, "{reply}");
        let reply = new.call(function, "ada", "recent", &json!({}));
        assert_eq!(reply["outcome"], "committed", "its ID was used up");
    }
}

#[test]
fn a_known_id_gets_its_first_reply_from_any_version() {
    let rig = Rig::start();
    let [(_first, old), (_second, new)] = ["first", "second"].map(|it| rig.add_gateway(it));
    let send = |client: &Client, id: &str, function| client.call(id, "ada", function, &json!({}));
    let functions = ["retired", "hidden", "changed"];
    let replies = functions.map(|function| {
        assert_eq!(send(&new, function, function)["outcome"], "rejected");
        let reply = send(&old, function, function);
        assert_eq!(reply["outcome"], "committed", "the rejection used up the ID");
        reply
    });
    let repeat = || {
        for client in [&new, &old] {
            assert_eq!(functions.map(|function| send(client, function, function)), replies);
            assert_eq!(send(client, "hidden", "missing")["error"]["code"], "id_reused");
            assert_eq!(send(client, "unused", "missing")["error"]["code"], "unknown_function");
        }
    };
    repeat();
    // The new workers have these replies only in the store.
    rig.upgrade("second").unwrap();
    repeat();
    let added = send(&new, "recent", "recent");
    assert_eq!((&added["outcome"], &added), (&json!("committed"), &send(&old, "recent", "recent")));
}

#[test]
fn a_cluster_that_was_stopped_under_load_starts_with_another_version() {
    let mut rig = Rig::start();
    let load = rig.client.load();
    rig.cluster.stop().unwrap();
    rig.cluster.set_program(&rig.program("second"));
    rig.cluster.start_again(OPTIONS).unwrap();
    assert!(matches!(load.finish()[..], [(1, _), (2, _)]));
}

#[test]
fn a_drain_that_was_left_running_does_not_stop_its_version_again() {
    let rig = Rig::start();
    let drain = rig.hold();
    rig.upgrade("second").unwrap();
    drain.finish().unwrap();
    rig.upgrade("first").unwrap();
    assert_eq!(rig.client.add("1", "ada"), (1, 1));
}

fn signal_both(rig: &Rig, nodes: [&str; 2], name: &str) {
    for node in nodes {
        signal(rig.process(node).pid, name.parse().unwrap());
    }
}

#[test]
fn an_upgrade_is_finished_although_its_command_ends_while_no_gateway_answers() {
    let rig = Rig::start();
    signal_both(&rig, ["gateway-0", "gateway-1"], "SIGSTOP");
    rig.begin_with("second", &["upgrade", "--dir", rig.cluster.dir().to_str().unwrap()])
        .await_line("has taken over");
    std::thread::sleep(std::time::Duration::from_secs(20));
    signal_both(&rig, ["gateway-0", "gateway-1"], "SIGCONT");
    assert_eq!(rig.client.add("1", "ada"), (1, 2));
}

#[test]
fn a_check_waits_for_the_last_calls_of_paused_workers() {
    let rig = Rig::start_with(&[("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")]);
    annotate(&rig);
    signal_both(&rig, ["worker-0", "worker-1"], "SIGSTOP");
    let check = rig.begin_with(
        "flawed",
        &["upgrade", "--check", "--dir", rig.cluster.dir().to_str().unwrap()],
    );
    std::thread::sleep(std::time::Duration::from_secs(6));
    signal_both(&rig, ["worker-0", "worker-1"], "SIGCONT");
    assert!(check.finish().unwrap_err().contains(COMPLAINT));
}
