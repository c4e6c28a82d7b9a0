//! The program changes while its cluster lies crashed.

use std::fs;

use epochwright_local::processes::{Signal, signal};

use crate::rig::{OPTIONS, Rig};
use crate::{COMPLAINT, annotate};

/// A cluster whose calls are in no checkpoint, and whose program is gone.
fn crashed_by(fatal: Signal) -> Rig {
    let mut rig = Rig::start_with(&[("EPOCHWRIGHT_CHECKPOINT_GAP", "1h")]);
    fs::remove_file(rig.program("first")).unwrap();
    annotate(&rig);
    (1..=20).for_each(|count| assert_eq!(rig.client.add(&count.to_string(), "ada"), (count, 1)));
    rig.cluster.manifest().processes.iter().for_each(|node| signal(node.pid, fatal));
    match fatal {
        Signal::SIGTERM => rig.cluster.stop().unwrap(),
        _ => rig.cluster.kill_everything().unwrap(),
    }
    rig
}

fn start(rig: &mut Rig, edition: &str) -> Result<(), String> {
    rig.cluster.set_program(&rig.program(edition));
    rig.cluster.start_again(OPTIONS).map_err(|error| format!("{error:#}"))
}

#[test]
fn a_new_version_gets_the_data_if_it_passes_the_check() {
    let mut rig = crashed_by(Signal::SIGKILL);
    let error = start(&mut rig, "flawed").unwrap_err();
    assert!(error.contains(COMPLAINT), "{error}");
    start(&mut rig, "second").unwrap();
    assert_eq!([rig.client.add("20", "ada"), rig.client.add("21", "ada")], [(20, 1), (21, 2)]);
    rig.only_copy("second");
}

#[test]
fn a_new_version_follows_a_signal_to_every_process() {
    let mut rig = crashed_by(Signal::SIGTERM);
    start(&mut rig, "second").unwrap();
    assert_eq!([rig.client.add("20", "ada"), rig.client.add("21", "ada")], [(20, 1), (21, 2)]);
}

#[test]
fn without_the_copy_a_new_version_is_refused() {
    let mut rig = crashed_by(Signal::SIGKILL);
    let copy = rig.only_copy("first");
    fs::rename(&copy, rig.program("first")).unwrap();
    fs::remove_dir_all(copy.parent().unwrap()).unwrap();
    let error = start(&mut rig, "second").unwrap_err();
    assert!(error.contains("Start the previous version again"), "{error}");
    start(&mut rig, "first").unwrap();
    assert_eq!(rig.client.add("21", "ada"), (21, 1));
}

/// It may be of a release with another protocol.
#[test]
fn the_previous_program_drains_its_own_cluster() {
    let mut rig = crashed_by(Signal::SIGKILL);
    let (copy, first, runs) = (rig.only_copy("first"), rig.program("first"), rig.program("runs"));
    fs::rename(&copy, &first).unwrap();
    // A file that this process had written could still be open in a child of another thread.
    let script = format!("#!/bin/sh\necho \"$1\" >>{runs:?}\nexec {first:?} \"$@\"");
    let mut write = std::process::Command::new("sh");
    write.args(["-c", r#"echo "$0" >"$1" && chmod +x "$1""#, &script]).arg(copy);
    assert!(write.status().unwrap().success());
    start(&mut rig, "second").unwrap();
    assert!(fs::read_to_string(runs).unwrap().contains("drain"));
    assert_eq!(rig.client.add("21", "ada"), (21, 2));
}
