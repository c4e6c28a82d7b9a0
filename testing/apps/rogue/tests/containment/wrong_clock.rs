//! A machine whose clock is a year ahead.

use std::process::Command;
use std::time::{Duration, SystemTime};

use crate::rig::{Rig, Started, eventually, signal};

#[test]
fn the_only_machine_that_is_back_cannot_move_the_time_although_the_store_shares_its_clock() {
    let hosts = ["worker-0=127.0.0.1", "worker-1=127.0.0.2", "worker-2=127.0.0.3"];
    let rig = Rig::start_with(3, &hosts.map(|host| ["--host", host]).concat());
    let library = rig.path("wrong_clock.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/containment/wrong_clock.c");
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    rig.client.await_workers(3);
    rig.await_checkpoint();

    let starts = rig.log("worker-2").matches("listening").count();
    let workers = ["worker-0", "worker-1", "worker-2"];
    workers.iter().for_each(|name| rig.cluster.freeze(name).unwrap());
    workers.iter().for_each(|name| rig.cluster.kill(name).unwrap());
    // After a shorter outage, the last cut would still show the time.
    std::thread::sleep(Duration::from_secs(2));
    let worker = Started::by(rig.command("worker-2").env("LD_PRELOAD", library));
    eventually("its start", || {
        (rig.log("worker-2").matches("listening").count() > starts).then_some(())
    });
    signal(worker.0.id(), "SIGUSR2");
    let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
    rig.client.call("first", "", "add");
    let (before, time) = (now(), rig.client.call("second", "", "time")["result"].as_u64().unwrap());
    assert!((before - 2_000_000..now() + 2_000_000).contains(&time), "{time} at {before}");
}
