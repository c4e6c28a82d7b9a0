//! Recoveries with code that would act differently: the warning, the halt, and how an operator overrides it.

use std::fs;
use std::process::Command;

use serde_json::Value;

use crate::rig::{Rig, Started, eventually, get};

/// Leaves a dead cluster that has answered `function`, and has to recover it. Also returns that reply.
fn die_after(function: &str) -> (Rig, Value) {
    let rig = Rig::start(1);
    assert_eq!(rig.client.call("saved", "saved", "add")["result"], 1);
    rig.await_checkpoint();
    // With a file in the folder's place, no checkpoint can be stored.
    fs::rename(rig.path("store"), rig.path("away")).unwrap();
    eventually("the folder to give way", || {
        fs::remove_dir_all(rig.path("store")).ok();
        fs::write(rig.path("store"), "").ok()
    });
    let reply = rig.client.call("replayed", "", function);
    assert_eq!(reply["outcome"], "committed");
    rig.cluster.kill("worker-0").unwrap();
    fs::remove_file(rig.path("store")).unwrap();
    fs::rename(rig.path("away"), rig.path("store")).unwrap();
    (rig, reply)
}

/// Follows the advice in the worker's final error, and then restarts without that option.
/// `prepare` runs before each of the first two starts.
fn take_the_way_out<T>(
    rig: &Rig,
    worker: impl Fn() -> Command,
    prepare: impl Fn() -> T,
    cause: &str,
) {
    let _first = prepare();
    let words = rig.final_output("worker-0", &mut worker());
    assert!(words.contains(cause), "{words}");
    let advice = words.split('`').nth(1).unwrap();

    let _second = prepare();
    let accepting = Started::by(worker().args(advice.split(' ')));
    assert_eq!(rig.client.call("next", "saved", "add")["result"], 2);
    let replayed = rig.client.call("last", "", "add")["result"].as_i64().unwrap();
    rig.await_checkpoint();
    drop(accepting);

    let _plain = Started::by(&mut worker());
    assert_eq!(rig.client.call("very last", "", "add")["result"], replayed + 1);
}

#[test]
fn a_function_that_is_not_deterministic_does_not_stop_a_recovery() {
    let (rig, _) = die_after("gamble");
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("next", "saved", "add")["result"], 2);
}

#[test]
fn another_version_stops_until_the_operator_accepts_it_and_then_changes_no_reply() {
    let (rig, reply) = die_after("gamble");
    let next_version = || {
        let mut worker = rig.command("worker-0");
        worker.env("ROGUE_NEXT_VERSION", "1");
        worker
    };
    // A worker of another version only waits, until its `upgrade` command is run.
    let upgrade = || {
        let (old, mut command) =
            (rig.process("worker-0"), Command::new(env!("CARGO_BIN_EXE_rogue")));
        let addresses = ["--log", "--store"].map(|name| [name, old.option(name).unwrap()]);
        Started::by(command.arg("upgrade").args(addresses.concat()).env("ROGUE_NEXT_VERSION", "1"))
    };
    take_the_way_out(&rig, next_version, upgrade, "another version of the application");
    let _worker = Started::by(&mut next_version());
    assert_eq!(rig.client.call("replayed", "", "gamble"), reply);
}

#[test]
fn a_sample_of_runs_finds_the_function_that_is_not_deterministic() {
    let rig = Rig::start(1);
    rig.cluster.kill("worker-0").unwrap();
    let mut worker = rig.command("worker-0");
    let _worker = Started::by(worker.args(["--repeat-one-in", "3"]));
    for function in ["add", "gamble"] {
        (0..6).for_each(|n| _ = rig.client.call(&format!("{function}-{n}"), "", function));
    }
    let metrics = get(rig.process("worker-0").metrics.as_ref().unwrap()).unwrap();
    assert!(metrics.contains(r#"diverged_total{function="rogue.gamble"}"#), "{metrics}");
    assert!(!metrics.contains(r#"diverged_total{function="rogue.add"}"#), "{metrics}");
    assert!(rig.log("worker-0").contains("rogue.gamble, or a function that it calls, is not"));
}
