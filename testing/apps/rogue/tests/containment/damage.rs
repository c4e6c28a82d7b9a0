//! Corrupt data stops workers with a clear error. Full disks only cost time.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use epochwright_infra::spoil_parity;
use serde_json::json;

use crate::rig::{Rig, Started, eventually, line};

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let within = |path: PathBuf| if path.is_dir() { files(&path, extension) } else { vec![path] };
    paths.flat_map(within).filter(|path| path.extension().is_some_and(|e| e == extension)).collect()
}

/// Flips a bit beyond repair.
fn flip(path: &Path, at: impl Fn(usize) -> usize) {
    let mut bytes = fs::read(path).unwrap();
    let at = at(bytes.len());
    bytes[at] ^= 1;
    spoil_parity(&mut bytes);
    fs::write(path, bytes).unwrap();
}

fn saved_and_dead(workers: usize) -> Rig {
    let rig = Rig::start(workers);
    assert_eq!(rig.client.call("first", "", "add")["result"], 1);
    rig.await_checkpoint();
    (0..workers).for_each(|n| rig.cluster.kill(&format!("worker-{n}")).unwrap());
    rig
}

#[test]
fn a_corrupt_torn_or_missing_object_is_named_and_can_be_put_back() {
    let rig = saved_and_dead(1);
    let objects = files(&rig.path("store"), "checkpoint");
    let sound = Vec::from_iter(objects.iter().map(|path| fs::read(path).unwrap()));
    type Damage = fn(&Path);
    let damages: [(Damage, &str); 4] = [
        (|path| flip(path, |_| 0), "unusable"),
        (|path| flip(path, |length| length - 20), "unusable"),
        (|path| fs::write(path, &fs::read(path).unwrap()[..10]).unwrap(), "unusable"),
        (|path| fs::remove_file(path).unwrap(), "missing"),
    ];
    for (damage, verdict) in damages {
        objects.iter().for_each(|path| damage(path));
        let words = rig.final_output("worker-0", &mut rig.command("worker-0"));
        assert!(words.contains(&format!(".checkpoint is {verdict}")), "{words}");
        objects.iter().zip(&sound).for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    }
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("second", "", "add")["result"], 2);
}

/// The last call is not in a checkpoint, so its replay needs the large value.
#[test]
fn a_replay_gets_through_a_flipped_bit_in_every_object() {
    let rig = Rig::start(1);
    let text = String::from_iter((0..300).map(|number| format!("{number:x}-")));
    rig.client.insist(&[line("keep", "", "keep", json!({"text": text}))]);
    rig.await_checkpoint();
    limit_files(rig.process("worker-0").pid, "0");
    let read = rig.client.call("read", "", "kept");
    assert_eq!(read["result"], text);
    rig.cluster.kill("worker-0").unwrap();
    rig.cluster.wipe("worker-0").unwrap();

    for path in ["checkpoint", "merged"].iter().flat_map(|it| files(&rig.path("store"), it)) {
        let mut bytes = fs::read(&path).unwrap();
        let value = bytes.windows(text.len()).position(|it| it == text.as_bytes());
        let at = value.unwrap_or(bytes.len() - 20);
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("other", "other", "add")["result"], 1);
    assert_eq!(rig.client.call("read", "", "kept"), read);
}

#[test]
fn every_worker_that_a_bad_object_stops_names_it() {
    let rig = saved_and_dead(2);
    let objects = files(&rig.path("store"), "checkpoint");
    let names = Vec::from_iter(objects.iter().map(|it| it.file_name().unwrap().to_str().unwrap()));
    // The last worker of each view loses its objects. On a busy machine, some view may have had only one.
    let is_of_last = |name: &str| {
        let second = name.replace("-w000-", "-w001-");
        let (writer, _) = second.split_once("-e").unwrap();
        name == second || !names.iter().any(|other| other.starts_with(writer))
    };
    let lost = Vec::from_iter(names.iter().filter(|name| is_of_last(name)));
    lost.iter().for_each(|name| fs::remove_file(rig.path("store").join(name)).unwrap());
    let workers = ["worker-0", "worker-1"].map(|name| (name, Started::by(&mut rig.command(name))));
    for (name, mut worker) in workers {
        assert!(!eventually("it to stop", || worker.0.try_wait().unwrap()).success());
        let log = rig.log(name);
        let (_, words) = log.split_once("error: ").unwrap();
        assert!(lost.iter().any(|object| words.contains(**object)), "{log}");
    }
}

#[test]
fn a_damaged_log_record_stops_the_log() {
    let rig = saved_and_dead(1);
    rig.cluster.kill("log-0").unwrap();
    let segments = files(&rig.path("log-0"), "segment");
    let longest = segments.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    flip(longest, |length| length / 3);
    let words = rig.final_output("log-0", &mut rig.command("log-0"));
    assert!(words.contains("is bad or missing"), "{words}");
}

#[test]
fn a_store_is_never_used_with_another_log() {
    let (ours, theirs) = (saved_and_dead(1), saved_and_dead(1));
    let listing = || {
        Vec::from_iter(
            files(&theirs.path("store"), "checkpoint")
                .into_iter()
                .map(|path| (fs::read(&path).unwrap(), path)),
        )
    };
    let before = listing();
    let secrets =
        [&ours, &theirs].map(|rig| fs::read_to_string(rig.path("store/cluster")).unwrap());
    fs::remove_dir_all(ours.path("store")).unwrap();
    std::os::unix::fs::symlink(theirs.path("store"), ours.path("store")).unwrap();
    let words = ours.final_output("worker-0", &mut ours.command("worker-0"));
    assert!(words.contains("but the log is that of cluster"), "{words}");
    assert_eq!(listing(), before);

    // Neither secret is in that message, nor anywhere else that an operator would look.
    assert_ne!(secrets[0], secrets[1]);
    let processes = ours.cluster.manifest().processes.iter();
    for text in processes.map(|process| ours.log(&process.name)) {
        assert!(secrets.iter().all(|secret| !text.contains(&secret[..16])), "{text}");
    }

    // A log that has had a store does not accept an empty one either.
    fs::remove_file(ours.path("store")).unwrap();
    let words = ours.final_output("worker-0", &mut ours.command("worker-0"));
    assert!(words.contains("object cluster is missing"), "{words}");
    assert!(!ours.path("store/cluster").exists());
}

pub(crate) fn limit_files(pid: u32, bytes: &str) {
    let arguments = [format!("--pid={pid}"), format!("--fsize={bytes}:")];
    assert!(Command::new("prlimit").args(arguments).status().unwrap().success());
}

#[test]
fn full_disks_cost_only_time() {
    let rig = Rig::start(1);
    assert_eq!(rig.client.call("first", "", "add")["result"], 1);

    limit_files(rig.process("log-0").pid, "0");
    assert_eq!(rig.client.attempt(&[line("second", "", "add", json!({}))]), None);
    limit_files(rig.process("log-0").pid, "unlimited");
    assert_eq!(rig.client.call("second", "", "add")["result"], 2);

    // This one can write neither to the store, nor to its folder, nor to its output.
    rig.cluster.kill("worker-0").unwrap();
    rig.cluster.wipe("worker-0").unwrap();
    let mut out_of_memory = Command::new("prlimit");
    let worker =
        Started::by(out_of_memory.arg("--fsize=0:").args(&rig.process("worker-0").command));
    let third = rig.client.call("third", "", "add");
    assert_eq!(third["result"], 3);
    let bad = rig.client.insist(&[line("bad", "", "commit", json!({"vice": "abort"}))]);
    assert_eq!(bad[0]["error"]["code"], "set_aside");
    assert!(
        rig.client.status().unwrap()["checkpoint_epoch"].as_u64() < third["position"][0].as_u64()
    );

    limit_files(worker.0.id(), "unlimited");
    rig.await_checkpoint();
    drop(worker);
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("third", "", "add"), third);
    assert_eq!(rig.client.call("fourth", "", "add")["result"], 4);
}
