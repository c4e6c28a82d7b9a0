//! Calls, reads and timers that run in helpers, while others commit.
//!
//! A slow function here waits for a file, so no test depends on how quick the machine is.

use std::path::PathBuf;
use std::{fs, thread};

use epochwright_local::Role;
use nix::sys::signal::{SIGKILL, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::rig::{Rig, eventually, line, signal};

/// Returns once each worker has a helper.
fn start(workers: usize, call_time: &str) -> Rig {
    let environment = [("EPOCHWRIGHT_CALL_TIME", call_time)];
    let rig = Rig::start_program(env!("CARGO_BIN_EXE_rogue"), workers, &[], &environment);
    for worker in rig.cluster.manifest().with_role(Role::Worker) {
        eventually("a helper", || {
            rig.log(&worker.name).contains("a helper is ready").then_some(())
        });
    }
    rig
}

fn restarts(rig: &Rig) -> usize {
    let workers = rig.cluster.manifest().with_role(Role::Worker);
    workers.map(|it| rig.log(&it.name).matches("reported the call").count()).sum()
}

fn as_read(mut line: Value) -> Value {
    line["read"] = true.into();
    line
}

/// What the functions of `Gated` wait for.
struct Gate(PathBuf);

impl Gate {
    fn new(rig: &Rig, name: &str) -> Self {
        Self(rig.path(name))
    }

    fn line(&self, id: &str, key: &str, function: &str, mut args: Value) -> Value {
        args["gate"] = json!(self.0);
        let mut line = line(id, key, function, args);
        line["entity"] = "gated".into();
        line
    }

    /// Returns the ID of a process that has come to the gate, once it is a helper.
    fn await_helper(&self) -> u32 {
        eventually("a run in a helper", || {
            let pid = fs::read_to_string(self.0.with_extension("pid")).ok()?.parse().ok()?;
            let name = fs::read_to_string(format!("/proc/{pid}/comm")).ok()?;
            (name.trim() == "helper").then_some(pid)
        })
    }

    fn open(&self) {
        fs::write(&self.0, "").unwrap();
    }

    /// Sends the line, calls `meanwhile` while it waits at the gate, and returns its reply.
    fn hold(&self, rig: &Rig, line: Value, meanwhile: impl FnOnce()) -> Value {
        thread::scope(|scope| {
            let client = &rig.client;
            let reply = scope.spawn(move || client.insist(&[line]).remove(0));
            self.await_helper();
            meanwhile();
            assert!(!reply.is_finished());
            self.open();
            reply.join().unwrap()
        })
    }
}

/// Adds 1 to each of ten entities, which are on all the workers.
fn commit_others(rig: &Rig, name: &str) {
    let add = |n| line(&format!("{name}-{n}"), &format!("{n}"), "add", json!({}));
    let replies = rig.client.insist(&Vec::from_iter((0..10).map(add)));
    assert!(replies.iter().all(|it| it["outcome"] == "committed"), "{replies:?}");
}

#[test]
fn others_commit_beside_a_slow_call_which_then_sees_what_they_did() {
    let rig = start(3, "10m");
    let gate = Gate::new(&rig, "gate");
    let call = gate.line("slow", "a", "add_after", json!({"to": "k3"}));
    let reply = gate.hold(&rig, call, || commit_others(&rig, "other"));
    assert_eq!((&reply["result"], restarts(&rig)), (&json!(2), 0));
}

#[test]
fn others_commit_beside_a_slow_read_which_sees_one_state() {
    let rig = start(1, "10m");
    let gate = Gate::new(&rig, "gate");
    let read = as_read(gate.line("slow", "a", "look_around", json!({"at": "k3"})));
    let reply = gate.hold(&rig, read, || commit_others(&rig, "other"));
    assert!(reply["result"].is_array() && reply["result"][0] == reply["result"][1], "{reply}");
}

#[test]
fn others_commit_beside_a_slow_callee_and_a_slow_timer() {
    for (key, function, args) in
        [("near", "relay", json!({"to": "kfar"})), ("far", "pass_later", json!({}))]
    {
        let rig = start(3, "10m");
        let gate = Gate::new(&rig, "gate");
        let (client, call) = (&rig.client, [gate.line("slow", key, function, args)]);
        thread::scope(|scope| {
            // A view forgets a deferred call, so it is sent until it has a reply.
            scope.spawn(|| client.insist(&call));
            gate.await_helper();
            commit_others(&rig, "other");
            gate.open();
        });
        let passed = [
            json!({"id": "r", "entity": "gated", "key": "kfar", "function": "passed", "read": true}),
        ];
        eventually("its commit", || (rig.client.insist(&passed)[0]["result"] == 1).then_some(()));
        assert_eq!(restarts(&rig), 0, "{function}");
    }
}

#[test]
fn a_function_that_has_always_been_quick_moves_to_a_helper_when_it_is_slow() {
    let rig = start(1, "10m");
    let (open, gate) = (Gate::new(&rig, "open"), Gate::new(&rig, "gate"));
    open.open();
    let quick = |n| open.line(&format!("quick-{n}"), "a", "pass", json!({}));
    rig.client.insist(&Vec::from_iter((0..500).map(quick)));
    let call = gate.line("slow", "a", "pass", json!({}));
    assert_eq!(gate.hold(&rig, call, || commit_others(&rig, "other"))["result"], 501);
}

#[test]
fn a_slow_call_runs_again_if_what_it_has_read_changes_or_its_helper_dies() {
    for is_killed in [false, true] {
        let rig = start(2, "10m");
        let gate = Gate::new(&rig, "gate");
        let call = gate.line("slow", "a", "copy", json!({"from": "k3"}));
        let reply = gate.hold(&rig, call, || {
            commit_others(&rig, "other");
            if is_killed {
                // The worker may have just ended one that it no longer needs.
                eventually("a kill", || {
                    kill(Pid::from_raw(gate.await_helper() as i32), SIGKILL).ok()
                });
            }
        });
        assert_eq!((&reply["result"], restarts(&rig)), (&json!(1), 0));
    }
}

/// Each reads the count before its slow part, so it loses its work to any other that commits meanwhile.
#[test]
fn slow_calls_on_one_entity_all_commit_beside_quick_ones() {
    let rig = start(3, "2s");
    let call = |n| match n % 4 {
        0 => line(&format!("r{n}"), "hot", "add_slowly", json!({"vice": "ponder"})),
        1 => line(&format!("r{n}"), "hot", "add_slowly_at_a_time", json!({"vice": "nod"})),
        _ => line(&format!("r{n}"), "hot", "add", json!({})),
    };
    let replies = rig.client.insist(&Vec::from_iter((0..40).map(call)));
    let mut results = Vec::from_iter(replies.iter().map(|it| it["result"].as_i64()));
    results.sort();
    assert_eq!(results, Vec::from_iter((1..=40).map(Some)));
}

#[test]
fn what_never_ends_or_takes_too_much_memory_is_set_aside_without_a_restart() {
    for (function, vice) in
        [("commit", "spin"), ("commit", "hoard"), ("look", "spin"), ("look", "block")]
    {
        let rig = start(2, "1s");
        let bad = line("bad", "0", function, json!({"vice": vice}));
        let reply =
            rig.client.insist(&[if function == "look" { as_read(bad) } else { bad }]).remove(0);
        assert_eq!((&reply["error"]["code"], restarts(&rig)), (&json!("set_aside"), 0), "{vice}");
        assert_eq!(rig.client.call("after", "0", "add")["result"], 1);
    }
}

#[test]
fn a_call_that_crashes_its_helper_is_judged_in_the_worker() {
    let rig = start(2, "2s");
    let bad = line("bad", "0", "commit", json!({"vice": "abort"}));
    assert_eq!(rig.client.insist(&[bad])[0]["error"]["code"], "set_aside");
}

#[test]
fn a_helper_ends_with_its_worker() {
    let rig = start(1, "10m");
    let gate = Gate::new(&rig, "gate");
    assert_eq!(rig.client.attempt(&[gate.line("slow", "a", "pass", json!({}))]), None);
    let stat = format!("/proc/{}/stat", gate.await_helper());
    signal(rig.process("worker-0").pid, "SIGKILL");
    eventually("its end", || {
        fs::read_to_string(&stat).ok().is_none_or(|it| it.contains(") Z")).then_some(())
    });
}
