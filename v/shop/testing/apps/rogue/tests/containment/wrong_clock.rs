//! Machines whose clocks are wrong, or in doubt.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use epochwright_local::Role;
use serde_json::{Value, json};

use crate::rig::{Rig, Started, eventually, get, line, signal};

const WORKERS: [&str; 3] = ["worker-0", "worker-1", "worker-2"];
const DAYS_AHEAD: &str = "ROGUE_DAYS_AHEAD";
const DAY: u64 = 86_400_000_000;

impl Rig {
    /// Three machines, whose workers are all lost after a timer has been set for tomorrow.
    fn without_its_three_workers() -> Self {
        let hosts = ["worker-0=127.0.0.1", "worker-1=127.0.0.2", "worker-2=127.0.0.3"];
        let rig = Self::start_with(3, &hosts.map(|host| ["--host", host]).concat());
        rig.client.await_workers(3);
        rig.client.insist(&[add_later("tomorrow", 86_400)]);
        rig.await_checkpoint();
        WORKERS.iter().for_each(|name| rig.cluster.freeze(name).unwrap());
        WORKERS.iter().for_each(|name| rig.cluster.kill(name).unwrap());
        rig
    }

    fn start_ahead(&self, name: &str, days: u64) -> Started {
        Started::by(self.command(name).env(DAYS_AHEAD, days.to_string()))
    }

    /// Runs `confirm-time` on a machine whose clock is so many days ahead, and returns its error.
    fn confirm(&self, days: u64, options: &[&str]) -> Result<(), String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_rogue"));
        command.args(["confirm-time", "--dir"]).arg(self.path("")).args(options);
        let output = command.env(DAYS_AHEAD, days.to_string()).output().unwrap();
        if output.status.success() {
            Ok(())
        } else {
            Err(String::from_utf8(output.stderr).unwrap())
        }
    }

    fn assert_time(&self, id: &str, days_ahead: u64) -> u64 {
        let now =
            || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64 + days_ahead * DAY;
        let (before, time) = (now(), self.client.call(id, "", "time")["result"].as_u64().unwrap());
        assert!((before - 2_000_000..now() + 2_000_000).contains(&time), "{time} at {before}");
        time
    }

    /// Waits for that standstill. Calls with this ID that need the time must then get `retry`.
    fn assert_standstill(&self, code: &str, id: &str) {
        eventually(code, || {
            (self.client.status()?["time_standstill"]["code"] == code).then_some(())
        });
        assert_eq!(self.client.call(&format!("until:4000000000:{id}"), id, "add")["result"], 1);
        let call = line(id, "", "time", json!({}));
        let mut read = call.clone();
        read["read"] = true.into();
        for needs_time in [call, read, add_later(id, 0)] {
            assert_eq!(self.client.attempt(&[needs_time]), None);
        }
        assert_eq!(self.count(id), 1, "a call that got `retry` has had an effect");
    }

    fn count(&self, key: &str) -> Value {
        let mut read = line("label", key, "look", json!({"vice": "none"}));
        read["read"] = true.into();
        self.client.insist(&[read]).remove(0)["result"].take()
    }
}

/// Adds 1 now, and 1 more later.
fn add_later(key: &str, seconds: u64) -> Value {
    line(key, key, "add_later", json!({"seconds": seconds}))
}

#[test]
fn the_coordinators_carry_the_time_for_a_lone_worker_with_a_wrong_clock() {
    let rig = Rig::without_its_three_workers();
    let _worker = rig.start_ahead("worker-2", 2);
    rig.client.call("first", "", "add");
    rig.assert_time("second", 0);
    assert!(!rig.log("worker-2").contains("stands still"));
}

#[test]
fn after_a_full_stop_the_time_waits_for_most_machines() {
    let rig = Rig::without_its_three_workers();
    ["coordinator-0", "coordinator-1"].iter().for_each(|name| rig.cluster.kill(name).unwrap());
    let _first = ["coordinator-0", "worker-2"].map(|name| rig.start_ahead(name, 2));
    rig.assert_standstill("too_few_machines", "waits");
    assert!(rig.log("worker-2").contains("`confirm-time`"));
    let metrics = get(&format!("{}/metrics", rig.cluster.manifest().gateways[0])).unwrap();
    assert!(metrics.contains("\nepochwright_time_stands_still 1\n"));
    assert!(rig.confirm(0, &[]).unwrap_err().contains("this machine's shows"));

    let _others = ["worker-0", "worker-1"].map(|name| rig.start_ahead(name, 0));
    rig.client.await_workers(3);
    rig.assert_time("waits", 0);
    assert_eq!(rig.count("tomorrow"), 1);
}

#[test]
fn a_jump_of_all_clocks_changes_no_answer_and_moves_the_time_only_if_an_operator_confirms_it() {
    let rig = Rig::start(2);
    let jump = |how| rig.cluster.manifest().processes.iter().for_each(|node| signal(node.pid, how));
    let time = |id: &str| rig.client.call(id, "", "time")["result"].as_u64().unwrap();
    rig.client.insist(&[add_later("tomorrow", 86_400)]);
    let mut times = vec![rig.assert_time("start", 0)];

    jump("SIGUSR1");
    rig.assert_standstill("clocks_behind", "back");
    jump("SIGUSR2");
    times.push(rig.assert_time("back", 0));
    rig.await_checkpoint();

    jump("SIGUSR2");
    rig.assert_standstill("clocks_far_ahead", "ahead");
    let told = || fs::read_to_string(rig.path("up.log")).unwrap().contains(" confirm-time --dir ");
    eventually("the advice of `up`", || told().then_some(()));
    assert_eq!(rig.count("tomorrow"), 1);
    rig.confirm(365, &[]).unwrap();
    times.push(rig.assert_time("ahead", 365));
    eventually("the timer", || (rig.count("tomorrow") == 2).then_some(()));
    rig.await_checkpoint();

    jump("SIGUSR1");
    rig.assert_standstill("clocks_behind", "back again");
    assert!(rig.confirm(0, &[]).unwrap_err().contains("--ahead"));
    rig.confirm(0, &["--ahead"]).unwrap();
    times.push(time("back again"));
    rig.client.insist(&[add_later("soon", 1)]);
    let first = rig.cluster.manifest().with_role(Role::Worker).next().unwrap();
    rig.cluster.kill(&first.name).unwrap();
    eventually("the timer", || (rig.count("soon") == 2).then_some(()));
    rig.await_checkpoint();
    times.push(time("end"));
    assert_eq!(time("back"), times[1]);
    assert!(times.is_sorted(), "{times:?}");
}
