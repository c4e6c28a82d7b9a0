//! A cluster confirms nothing while its log and its store disagree.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use epochwright_cluster::{ControlRecord, Handover};
use epochwright_infra::{Lease, spoil_parity};
use epochwright_log::Stream;
use serde_json::json;

use crate::damage::limit_files;
use crate::rig::{Rig, Started, eventually, line, signal};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

fn kill_all(rig: &Rig) {
    rig.cluster.manifest().processes.iter().for_each(|node| rig.cluster.kill(&node.name).unwrap());
}

/// Starts every node but the workers.
fn start_others(rig: &Rig) -> Vec<Started> {
    let nodes = rig.cluster.manifest().processes.iter().filter(|it| !it.name.starts_with("worker"));
    nodes.map(|node| Started::by(&mut rig.command(&node.name))).collect()
}

/// The command of the second worker, with the store `other`.
fn with_other_store(rig: &Rig) -> Command {
    let mut words = rig.process("worker-1").command.clone();
    let store = words.iter().position(|word| word == "--store").unwrap() + 1;
    words[store] = rig.path("other").to_str().unwrap().into();
    let mut command = Command::new(&words[0]);
    command.args(&words[1..]);
    command
}

fn start_apart(rig: &Rig) -> [Started; 2] {
    [&mut rig.command("worker-0"), &mut with_other_store(rig)].map(Started::by)
}

fn has_logged(rig: &Rig, words: &str) -> bool {
    ["worker-0", "worker-1"].iter().any(|name| rig.log(name).contains(words))
}

fn is_refused(rig: &Rig, id: &str) -> bool {
    rig.client.attempt(&[line(id, "probe", "add", json!({}))]).is_none()
}

/// Changes a file in place, unless clean-up has deleted it.
fn edit(path: &Path, change: impl FnOnce(&mut [u8])) {
    let Ok(file) = fs::File::options().write(true).open(path) else { return };
    let sound = fs::read(path).unwrap_or_default();
    let mut bytes = sound.clone();
    change(&mut bytes);
    if bytes != sound {
        file.write_all_at(&bytes, 0).unwrap();
    }
}

/// Returns whether `from` was there.
fn replace(bytes: &mut [u8], from: &[u8], to: &[u8]) -> bool {
    let places = Vec::from_iter((0..bytes.len()).filter(|at| bytes[*at..].starts_with(from)));
    places.iter().for_each(|at| bytes[*at..][..to.len()].copy_from_slice(to));
    !places.is_empty()
}

fn objects(rig: &Rig) -> Vec<PathBuf> {
    let paths = fs::read_dir(rig.path("store")).unwrap().map(|it| it.unwrap().path());
    let is_object =
        |it: &PathBuf| it.extension().is_some_and(|it| it == "checkpoint" || it == "merged");
    paths.filter(is_object).collect()
}

/// Moves every object to the folder `away`.
fn empty_store(rig: &Rig) {
    fs::create_dir(rig.path("away")).unwrap();
    for entry in fs::read_dir(rig.path("store")).unwrap().flatten() {
        if !entry.file_name().to_string_lossy().contains('#') {
            fs::rename(entry.path(), rig.path("away").join(entry.file_name())).ok();
        }
    }
}

#[test]
fn a_log_that_is_older_than_its_store_is_refused() {
    let rig = Rig::start(1);
    assert_eq!(rig.client.call("first", "", "add")["result"], 1);
    kill_all(&rig);
    copy(&rig.path("log-0"), &rig.path("old"));
    copy(&rig.path("store"), &rig.path("old-store"));
    let nodes = (start_others(&rig), Started::by(&mut rig.command("worker-0")));
    let second = rig.client.call("second", "", "add");
    rig.await_checkpoint();
    drop(nodes);

    rig.cluster.wipe("worker-0").unwrap();
    // Clean-up has not yet deleted what the old log needs.
    copy(&rig.path("old-store/."), &rig.path("store"));
    fs::rename(rig.path("log-0"), rig.path("new")).unwrap();
    fs::rename(rig.path("old"), rig.path("log-0")).unwrap();
    let others = start_others(&rig);
    let words = rig.final_output("worker-0", &mut rig.command("worker-0"));
    assert!(words.contains("the log is an old copy"), "{words}");
    drop(others);

    fs::remove_dir_all(rig.path("log-0")).unwrap();
    fs::rename(rig.path("new"), rig.path("log-0")).unwrap();
    let _nodes = (start_others(&rig), Started::by(&mut rig.command("worker-0")));
    assert_eq!(rig.client.call("second", "", "add"), second);
}

#[test]
fn an_old_log_is_refused_although_the_store_is_as_old() {
    let rig = Rig::start(1);
    assert_eq!(rig.client.call("first", "", "add")["result"], 1);
    kill_all(&rig);
    let folders = ["log-0", "store"].map(|name| (rig.path(name), rig.path(&format!("old-{name}"))));
    folders.iter().for_each(|(folder, old)| copy(folder, old));
    let nodes = (start_others(&rig), Started::by(&mut rig.command("worker-0")));
    assert_eq!(rig.client.call("second", "", "add")["result"], 2);
    drop(nodes);

    for (folder, old) in &folders {
        fs::remove_dir_all(folder).and_then(|()| fs::rename(old, folder)).unwrap();
    }
    let _others = start_others(&rig);
    for _ in 0..2 {
        let words = rig.final_output("worker-0", &mut rig.command("worker-0"));
        assert!(words.contains("this worker has seen epoch"), "{words}");
    }
    rig.cluster.wipe("worker-0").unwrap();
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("third", "", "add")["result"], 2);
}

#[test]
fn what_the_store_loses_is_saved_again_from_memory() {
    let rig = Rig::start(1);
    let call = |number: u32| rig.client.call(&format!("add-{number}"), &number.to_string(), "add");
    let replies = Vec::from_iter((0..30).map(call));
    rig.await_checkpoint();
    empty_store(&rig);
    eventually("an audit", || {
        rig.await_checkpoint();
        rig.path("store/cluster").exists().then_some(())
    });
    // The first call may still come before the drain.
    (0..2).for_each(|_| rig.await_checkpoint());

    rig.cluster.kill("worker-0").unwrap();
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(Vec::from_iter((0..30).map(call)), replies);
    assert_eq!(rig.client.call("again", "7", "add")["result"], 2);
}

#[test]
fn an_object_that_compaction_finds_damaged_is_saved_again_from_memory() {
    let rig = Rig::start(1);
    let first = rig.client.call("first", "damaged", "add");
    rig.await_checkpoint();
    let epoch = first["position"][0].as_u64().unwrap();
    let objects = fs::read_dir(rig.path("store")).unwrap().map(|it| it.unwrap().path());
    let is_later = |path: &PathBuf| {
        let digits = path.to_str().and_then(|it| it.strip_suffix(".checkpoint")?.rsplit_once("-e"));
        digits.is_some_and(|(_, digits)| digits.parse::<u64>().unwrap() >= epoch)
    };
    let names = objects.filter(is_later).map(|it| it.file_name().unwrap().to_owned());
    let name = names.filter_map(|it| it.into_string().ok()).filter(|it| it.starts_with('v')).min();
    let [object, mirror] =
        ["", "mirror-"].map(|it| rig.path(&format!("store/{it}{}", name.as_ref().unwrap())));
    for path in [&object, &mirror] {
        edit(path, |bytes| {
            bytes[..32].fill(0xff);
            spoil_parity(bytes);
        });
    }
    eventually("clean-up to delete it", || {
        rig.await_checkpoint();
        (!object.exists()).then_some(())
    });

    rig.cluster.kill("worker-0").unwrap();
    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("first", "damaged", "add"), first);
    assert_eq!(rig.client.call("second", "damaged", "add")["result"], 2);
}

/// No call comes after the damage, so nothing but a scrub reads those objects.
#[test]
fn damage_that_nobody_reads_is_repaired_or_saved_again() {
    mends_unread_damage(|_| {});
}

/// Two workers form no team, so the test appends the handover itself.
#[test]
fn so_it_is_after_a_handover() {
    mends_unread_damage(|rig| {
        let newest_view = || {
            let log = rig.log("coordinator-0");
            log.rsplit_once("new view view=")?.1.split(' ').next()?.parse::<u64>().ok()
        };
        let number = eventually("a view", newest_view) + 1;
        let partitions = eventually("the status", || rig.client.status()?["partitions"].as_u64());
        let owners = vec![0; partitions as usize];
        let record = ControlRecord::Handover(Handover { number, owners, reason: "a test".into() });
        let address = rig.process("worker-0").option("--log").unwrap().parse().unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let log = epochwright_log::connect(&address).await.unwrap();
            log.append(Stream::Control, record.encode().into()).await.unwrap();
        });
        let words = format!("new view view={number} ");
        eventually("the handover", || rig.log("worker-0").contains(&words).then_some(()));
    });
}

fn mends_unread_damage(prepare: impl Fn(&Rig)) {
    for is_beyond_repair in [false, true] {
        let rig = Rig::start(2);
        let lines = |id: &str| {
            let line =
                |key| line(&format!("{id}-{key}"), &format!("victim{key}"), "add", json!({}));
            Vec::from_iter((0..20).map(line))
        };
        let replies = rig.client.insist(&lines("first"));
        rig.await_checkpoint();
        prepare(&rig);
        // This is not the worker that audits, or that asks for checkpoints.
        for path in objects(&rig).iter().filter(|it| it.to_string_lossy().contains("-w001-")) {
            edit(path, |bytes| {
                if let Some(at) = bytes.windows(6).position(|it| it == b"victim") {
                    bytes[at] ^= 1;
                    if is_beyond_repair {
                        spoil_parity(bytes);
                    }
                }
            });
        }
        let words = if is_beyond_repair { "a whole checkpoint again" } else { "has been repaired" };
        eventually("a scrub", || has_logged(&rig, words).then_some(()));
        rig.await_checkpoint();

        let _workers = ["worker-0", "worker-1"].map(|name| {
            rig.cluster.kill(name).unwrap();
            Started::by(&mut rig.command(name))
        });
        assert_eq!(rig.client.insist(&lines("first")), replies);
        assert!(rig.client.insist(&lines("second")).iter().all(|reply| reply["result"] == 2));
    }
}

#[test]
fn a_loss_stops_calls_for_as_long_as_it_cannot_be_saved_again() {
    let rig = Rig::start(1);
    let lines = (0..4000).map(|it| line(&format!("old-{it}"), &it.to_string(), "add", json!({})));
    rig.client.insist(&Vec::from_iter(lines));
    rig.await_checkpoint();
    // The worker's log and its usual checkpoints still fit, but its whole state does not.
    let worker = rig.process("worker-0").pid;
    limit_files(worker, "32768");
    eventually("a complaint", || {
        for path in objects(&rig) {
            edit(&path, |bytes| {
                let end = bytes.windows(8).rposition(|it| it == b"EWPARITY").unwrap_or(bytes.len());
                bytes[..end].fill(0);
            });
        }
        let log = rig.log("worker-0");
        let has_complained = log.contains("no worker could recover");
        assert!(has_complained || log.len() < 32768, "the worker's log is full");
        has_complained.then_some(())
    });
    // Each call that commits needs another epoch, and the stop is agreed on within the next two.
    // A stall looks like a refusal, so only the commits are counted.
    let (mut commits, mut refusals) = (0, 0);
    while refusals < 3 {
        if is_refused(&rig, &format!("probe-{commits}-{refusals}")) {
            refusals += 1;
        } else {
            commits += 1;
            assert!(commits < 4, "calls go on");
        }
    }

    limit_files(worker, "unlimited");
    assert_eq!(rig.client.call("later", "7", "add")["result"], 2);
}

/// A worker that has loaded its partitions has only the hashes of their replies' IDs.
#[test]
fn a_loss_that_memory_cannot_make_good_refuses_only_its_own_ids_until_it_is_put_back() {
    let ruin = |rig: &Rig| {
        fs::create_dir(rig.path("away")).unwrap();
        for path in objects(rig) {
            // The manifest stays, so an audit passes. A mirror has no parity, and nothing of it stays.
            edit(&path, |bytes| {
                fs::write(rig.path("away").join(path.file_name().unwrap()), &bytes).unwrap();
                let end = bytes.windows(8).rposition(|it| it == b"EWPARITY").unwrap_or(bytes.len());
                bytes[..end].fill(0);
            });
        }
    };
    for lose in [empty_store, ruin] {
        let rig = Rig::start(1);
        let old = old_ids().map(|id| (rig.client.call(&id, "", "add"), id));
        rig.await_checkpoint();
        rig.cluster.kill("worker-0").unwrap();
        let worker = Started::by(&mut rig.command("worker-0"));
        rig.await_checkpoint();
        lose(&rig);
        eventually("a complaint", || rig.log("worker-0").contains("could recover").then_some(()));
        let later = rig.client.call("later", "", "add");
        // A move loads only what the owner has made loadable.
        let mut words = rig.process("worker-0").command.clone();
        words.iter_mut().for_each(|word| *word = word.replace("worker-0", "heir"));
        let ports = Lease::acquire().unwrap();
        for (port, option) in (ports.first..).zip(["--listen", "--metrics-listen"]) {
            let at = words.iter().position(|word| word == option).unwrap();
            words[at + 1] = format!("127.0.0.1:{port}");
        }
        let heir = Started::by(Command::new(&words[0]).args(&words[1..]));
        rig.client.await_workers(2);
        signal(worker.0.id(), "SIGTERM");
        rig.client.await_workers(1);
        rig.await_checkpoint();
        drop((worker, heir));

        let worker = Started::by(&mut rig.command("worker-0"));
        assert_eq!(rig.client.call("later", "", "add"), later);
        let new = (0..50)
            .flat_map(|n| old_ids().map(|id| line(&format!("{id}-{n}"), "new", "add", json!({}))));
        assert!(
            rig.client.insist(&Vec::from_iter(new)).iter().all(|it| it["outcome"] == "committed")
        );
        assert!(old.iter().all(|(_, id)| is_refused(&rig, id)));

        copy(&rig.path("away/."), &rig.path("store"));
        old.iter().for_each(|(reply, id)| assert_eq!(rig.client.call(id, "", "add"), *reply));
        assert_eq!(rig.client.call("last", "", "add")["result"], 4);
        drop(worker);
        let _worker = Started::by(&mut rig.command("worker-0"));
        old.iter().for_each(|(reply, id)| assert_eq!(rig.client.call(id, "", "add"), *reply));
    }
}

fn old_ids() -> [String; 2] {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    ["first".into(), format!("until:{}:first", now + 3600)]
}

#[test]
fn replies_that_are_lost_while_no_worker_runs_cost_no_state_and_run_no_call_again() {
    let rig = Rig::start(1);
    rig.cluster.kill("worker-0").unwrap();
    let worker = Started::by(rig.command("worker-0").args(["--checkpoint-gap", "50ms"]));
    let first = rig.client.call("the-lost-reply", "", "add");
    let holders = || {
        let has_it = |bytes: Vec<u8>| bytes.windows(14).any(|it| it == b"the-lost-reply");
        Vec::from_iter(objects(&rig).into_iter().filter(|it| fs::read(it).is_ok_and(has_it)))
    };
    eventually("an object that has only replies", || {
        rig.await_checkpoint();
        holders().iter().all(|it| it.extension().unwrap() == "merged").then_some(())
    });
    // The checkpoint that a recovery loads must name the merged object too.
    rig.await_checkpoint();
    drop(worker);
    let lost = Vec::from_iter(holders().into_iter().map(|it| (fs::read(&it).unwrap(), it)));
    lost.iter().for_each(|(_, path)| fs::remove_file(path).unwrap());

    let _worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call(&old_ids()[1], "", "add")["result"], 2);
    assert!(is_refused(&rig, "the-lost-reply"));
    lost.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_eq!(rig.client.call("the-lost-reply", "", "add"), first);
    assert_eq!(rig.client.call("last", "", "add")["result"], 3);
}

#[test]
fn a_damaged_old_reply_fails_only_its_own_id() {
    let rig = Rig::start(1);
    let [first, second] = ["damaged-reply", "sound-reply"].map(|id| {
        let reply = rig.client.call(id, "", "add");
        rig.await_checkpoint();
        reply
    });
    rig.cluster.kill("worker-0").unwrap();

    let flip = |from: &[u8], to: &[u8]| {
        for path in fs::read_dir(rig.path("store")).unwrap().map(|it| it.unwrap().path()) {
            edit(&path, |bytes| {
                if replace(bytes, from, to) {
                    spoil_parity(bytes);
                }
            });
        }
    };
    flip(b"damaged-reply", b"DAMAGED-reply");
    let mut worker = Started::by(&mut rig.command("worker-0"));
    assert_eq!(rig.client.call("third", "", "add")["result"], 3);
    eventually("the damage to be met", || {
        let is_refused = is_refused(&rig, "damaged-reply");
        assert!(worker.0.try_wait().unwrap().is_none(), "the worker has stopped");
        (is_refused && rig.log("worker-0").contains("for want of its reply")).then_some(())
    });
    assert!(is_refused(&rig, "damaged-reply"));
    assert_eq!(rig.client.call("fourth", "", "add")["result"], 4);

    flip(b"DAMAGED-reply", b"damaged-reply");
    assert_eq!(rig.client.call("damaged-reply", "", "add"), first);
    assert_eq!(rig.client.call("sound-reply", "", "add"), second);
}

/// On a busy machine one worker may be late, or be evicted as slow. The other then rightly runs
/// alone, which shows nothing, so that cluster is replaced.
#[test]
fn a_new_cluster_whose_workers_have_different_stores_commits_nothing() {
    eventually("a cluster that keeps both workers", || {
        let rig = Rig::start(2);
        kill_all(&rig);
        ["log-0", "store"].iter().for_each(|name| fs::remove_dir_all(rig.path(name)).unwrap());
        let _nodes = (start_others(&rig), start_apart(&rig));
        let has_lost_one = || {
            let status = eventually("a status", || rig.client.status());
            status["view"].as_u64() > Some(1) || status["workers"].as_array().unwrap().len() == 1
        };
        // It is judged at once, so that a later eviction cannot excuse a commit.
        let call = || assert!(is_refused(&rig, "first") || has_lost_one(), "both have committed");
        call();
        eventually("a complaint", || {
            let has_complained = has_logged(&rig, "Give every worker the same store");
            (has_complained || has_lost_one()).then_some(())
        });
        call();
        (!has_lost_one()).then_some(())
    });
}

#[test]
fn a_worker_with_a_copy_of_the_store_takes_nothing_along() {
    let rig = Rig::start(2);
    assert_eq!(rig.client.call("first", "", "add")["result"], 1);
    rig.await_checkpoint();
    kill_all(&rig);
    copy(&rig.path("store"), &rig.path("other"));
    let (_others, [first, second]) = (start_others(&rig), start_apart(&rig));
    // If one worker has run alone before the other came, the other lacks its checkpoint.
    eventually("a complaint", || {
        ["the same store", "is missing"].iter().any(|it| has_logged(&rig, it)).then_some(())
    });
    drop(second);
    // The second may have been the one that ran alone. Either way, one store must have everything.
    let (mut last, mut is_replaced) = (first, false);
    let reply = eventually("a reply from one store", || {
        if last.0.try_wait().unwrap().is_some() {
            assert!(!is_replaced, "neither store has the checkpoint: {}", rig.log("worker-1"));
            (last, is_replaced) = (Started::by(&mut with_other_store(&rig)), true);
        }
        rig.client.attempt(&[line("second", "", "add", json!({}))])
    });
    assert_eq!(reply[0]["result"], 2);
}
