//! Replies and large values that have left memory, and a worker that has too little of it.

use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::process::Command;
use std::sync::mpsc;
use std::time::Duration;

use epochwright_infra::Cluster;
use larkspur_bench::{Options, Phase, Workload};
use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

fn deposits(amount: u32) -> String {
    let line = |n| {
        let (id, args) = (format!("old-{n}"), json!({"amount": amount}));
        json!({"id": id, "entity": "wallet", "key": "ada", "function": "deposit", "args": args})
    };
    (0..2000).map(|n| format!("{}\n", line(n))).collect()
}

fn sorted(mut replies: Vec<Value>) -> Vec<Value> {
    replies.sort_by_key(|reply| reply["id"].to_string());
    replies
}

#[test]
fn a_worker_short_of_memory_refuses_new_calls_and_finds_old_replies_in_the_store() {
    let (dir, mut cluster) = start(&["--workers", "1", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    let first = sorted(client.batch(&deposits(1)));
    let last = first.iter().filter_map(|reply| reply["position"][0].as_u64()).max();
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
    eventually("a checkpoint", || (checkpoint() >= last).then_some(()));

    cluster.kill("worker-0").unwrap();
    let command = &cluster.manifest().process("worker-0").unwrap().command;
    let library = dir.path().join("ballast.so");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/ballast.c");
    let compiled =
        Command::new("cc").args(["-shared", "-fPIC", source, "-o"]).arg(&library).status();
    assert!(compiled.unwrap().success());
    let mut worker = Command::new(&command[0]);
    worker.args(&command[1..]).args(["--memory-limit", "256"]).env("LD_PRELOAD", library);
    let mut worker = worker.spawn().unwrap();
    assert_eq!(sorted(client.batch(&deposits(1))), first);
    assert!(client.batch(&deposits(2)).iter().all(|reply| reply["error"]["code"] == "id_reused"));
    assert_eq!(client.get("/v1/requests/old-0").body, first[0]);
    assert_eq!(client.get("/v1/requests/never").status, 404);

    // After a slow append the gateway cannot tell that no copy will run, and so does not give the reason.
    let refusal = eventually("a certain reply", || {
        let reply = client.call_once("new", "wallet/ada/get", "").unwrap();
        (reply.error() != (503, "unavailable")).then_some(reply)
    });
    assert_eq!(refusal.error(), (503, "overloaded"));
    assert!(refusal.body["error"]["message"].as_str().unwrap().contains("memory limit"));
    assert_eq!(client.read("wallet/ada/get", "").body["result"]["balance"], 2000);

    worker.kill().unwrap();
    worker.wait().unwrap();
    cluster.revive("worker-0").unwrap();
    assert_eq!(client.commit("new", "wallet/ada/get", "")["balance"], 2000);
}

#[test]
fn a_limit_that_a_worker_cannot_keep_is_refused() {
    let (dir, limit) = (tempfile::tempdir().unwrap(), [("EPOCHWRIGHT_MEMORY_LIMIT", "255")]);
    let started = Cluster::start_with(*LARKSPUR, dir.path(), &["--workers", "1"], &limit);
    let error = format!("{:#}", started.err().expect("it started"));
    assert!(error.contains("cannot keep a memory limit of 255 MiB"), "{error}");
}

fn peak_mib(pid: u32) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let peak = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap();
    peak.parse::<u64>().unwrap() >> 10
}

#[test]
fn identical_lines_each_get_a_large_reply_that_is_held_once() {
    const LINES: usize = 2048;
    let (_dir, cluster) = start(&["--workers", "1", "--no-restart", "--memory-reserve", "0"]);
    let (client, manifest) = (Client::of(&cluster, 0), cluster.manifest());
    let profile = json!({"profile": "x".repeat(250_000)});
    client.commit("set", "wallet/ada/set_profile", &profile.to_string());
    let line = json!({"id": "p", "entity": "wallet", "key": "ada", "function": "profile"});

    let http = epochwright_local::http_client(std::time::Duration::from_secs(600));
    let request = http.post(format!("{}/v1/batch", manifest.gateways[0]));
    let body = request.body(format!("{line}\n").repeat(LINES)).send().unwrap();
    let mut replies = BufReader::new(body).lines().map(Result::unwrap);
    let first = replies.next().unwrap();
    assert_eq!(first.parse::<Value>().unwrap()["result"], profile);
    assert_eq!(1 + replies.filter(|reply| *reply == first).count(), LINES);
    for process in &manifest.processes {
        let peak = peak_mib(process.pid);
        assert!(peak < 250, "{} took {peak} MiB for replies of 500", process.name);
    }
}

/// Long, because a load leaves large fields in the store.
fn long_key(n: u32) -> String {
    format!("{n:01000}")
}

/// Gives each of 600,000 wallets a balance of 1, and waits until a checkpoint has them.
fn store_600_mb_of_rows(client: &Client) {
    let mut last = None;
    for batch in 0..120u32 {
        let line = |n: u32| {
            let (key, args) = (long_key(batch * 5000 + n), json!({"amount": 1}));
            let id = format!("{batch}-{n}");
            json!({"id": id, "entity": "wallet", "key": key, "function": "deposit", "args": args})
        };
        let replies = client.batch(&String::from_iter((0..5000).map(|n| format!("{}\n", line(n)))));
        last = replies.iter().filter_map(|reply| reply["position"][0].as_u64()).max();
    }
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
    eventually("a checkpoint", || (checkpoint() >= last).then_some(()));
}

/// Overwrites all that a process has written to its nameless files in this folder.
fn damage_nameless_files(pid: u32, folder: &std::path::Path) {
    for entry in std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap() {
        let path = entry.unwrap().path();
        let target = std::fs::read_link(&path).unwrap_or_default();
        if target.starts_with(folder) && target.to_string_lossy().ends_with("(deleted)") {
            let mut file = std::fs::File::options().write(true).open(path).unwrap();
            let length = file.metadata().unwrap().len() as usize;
            std::io::Write::write_all(&mut file, &vec![7; length]).unwrap();
        }
    }
}

#[test]
fn a_disk_that_is_slow_and_then_damaged_costs_only_time() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let settings = [("EPOCHWRIGHT_ROW_MEMORY", "0"), ("EPOCHWRIGHT_DISK_DELAY", "5ms")];
    let up = ["--workers", "2", "--partitions", "4", "--no-restart"];
    let cluster = Cluster::start_with(*LARKSPUR, dir.path(), &up, &settings).unwrap();
    let (client, worker) =
        (Client::of(&cluster, 0), cluster.manifest().process("worker-0").unwrap().clone());
    let mut balance = 0;
    let mut deposit = || {
        balance += 1;
        for n in 0..20 {
            let (id, path) = (format!("{balance}-{n}"), format!("wallet/{n}/deposit"));
            assert_eq!(client.commit(&id, &path, r#"{"amount": 1}"#)["balance"], balance);
        }
    };
    (0..2).for_each(|_| deposit());
    eventually("the worker to notice", || {
        damage_nameless_files(worker.pid, &dir.path().canonicalize().unwrap());
        deposit();
        let log = std::fs::read_to_string(&worker.log_file).unwrap();
        log.contains("has lost or damaged some rows").then_some(())
    });
    deposit();
}

#[test]
#[ignore = "slow: writes 600 MB"]
fn rows_beyond_a_workers_limit_are_written_and_read_back_through_a_restart() {
    const LIMIT_MIB: u64 = 512;
    let dir = tempfile::tempdir().unwrap();
    let limit = [("EPOCHWRIGHT_MEMORY_LIMIT", &*LIMIT_MIB.to_string())];
    let up = ["--workers", "1", "--no-restart"];
    let mut cluster = Cluster::start_with(*LARKSPUR, dir.path(), &up, &limit).unwrap();
    let client = Client::of(&cluster, 0);
    store_600_mb_of_rows(&client);
    for balance in [1, 2] {
        for n in (0..600_000).step_by(3001) {
            let call = |function, args| {
                let path = format!("wallet/{}/{function}", long_key(n));
                client.commit(&format!("{function}-{balance}-{n}"), &path, args)
            };
            assert_eq!(call("get", "")["balance"], balance);
            call("deposit", r#"{"amount": 1}"#);
        }
        let peak = peak_mib(cluster.pid("worker-0").unwrap());
        assert!(peak < LIMIT_MIB, "it took {peak} MiB");
        cluster.kill("worker-0").unwrap();
        cluster.revive("worker-0").unwrap();
    }
}

#[test]
#[ignore = "slow: writes 600 MB"]
fn a_worker_whose_partitions_do_not_fit_stays_within_its_limit_and_the_gateway_says_why() {
    const LIMIT_MIB: u64 = 400;
    let (_dir, mut cluster) = start(&["--workers", "1", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    store_600_mb_of_rows(&client);

    cluster.kill("worker-0").unwrap();
    let mut command = cluster.manifest().process("worker-0").unwrap().command.clone();
    // With a disk, they would fit.
    let in_memory = tempfile::tempdir_in("/dev/shm").unwrap();
    let data_dir = command.iter().position(|word| word == "--data-dir").unwrap() + 1;
    command[data_dir] = in_memory.path().display().to_string();
    let low_limit = ["--memory-limit".into(), LIMIT_MIB.to_string()];
    let mut worker = Command::new(&command[0]).args(&command[1..]).args(low_limit).spawn().unwrap();
    let read = format!("wallet/{}/get", long_key(7));
    let refusal = eventually("a refusal for want of memory", || {
        client.call_once("new", &read, "").filter(|reply| reply.error() == (503, "overloaded"))
    });
    let peak = peak_mib(worker.id());
    worker.kill().unwrap();
    worker.wait().unwrap();
    assert!(refusal.body["error"]["message"].as_str().unwrap().contains("memory limit"));
    assert!(peak < LIMIT_MIB, "it took {peak} MiB");

    cluster.revive("worker-0").unwrap();
    assert_eq!(client.commit("new", &read, "")["balance"], 1);
}

#[test]
#[ignore = "slow: writes 600 MB, and reads it back"]
fn one_worker_recovers_more_unsaved_writes_than_it_has_memory_for() {
    const LIMIT_MIB: u64 = 512;
    let dir = tempfile::tempdir().unwrap();
    let up = |workers, setting| {
        let options = ["--workers", workers, "--partitions", "16", "--no-restart"];
        Cluster::start_with(*LARKSPUR, dir.path(), &options, &[setting]).unwrap()
    };
    let profile = |n: u32| json!({"profile": format!("{n:05}").repeat(50_000)});
    let batch = |batch: u32, function: &str, args: &dyn Fn(u32) -> Value| {
        String::from_iter((20 * batch..20 * (batch + 1)).map(|n| {
            let (id, key, args) = (format!("{function}-{n:05}"), n.to_string(), args(n));
            let call = json!({"id": id, "entity": "wallet", "key": key, "function": function, "args": args});
            format!("{call}\n")
        }))
    };

    let mut cluster = up("4", ("EPOCHWRIGHT_CHECKPOINT_GAP", "1h"));
    let client = Client::of(&cluster, 0);
    let replies =
        Vec::from_iter((0..120).map(|n| sorted(client.batch(&batch(n, "set_profile", &profile)))));
    cluster.kill_everything().unwrap();
    drop(cluster);

    let limit = LIMIT_MIB.to_string();
    let cluster = up("1", ("EPOCHWRIGHT_MEMORY_LIMIT", &limit));
    let client = Client::of(&cluster, 0);
    for n in 0..120 {
        let read = sorted(client.batch(&batch(n, "profile", &|_| json!({}))));
        let written = (20 * n..20 * (n + 1)).map(profile);
        assert!(
            read.into_iter().map(|mut it| it["result"].take()).eq(written),
            "batch {n} differs"
        );
    }
    assert_eq!(sorted(client.batch(&batch(0, "set_profile", &profile))), replies[0]);
    let peak = peak_mib(cluster.pid("worker-0").unwrap());
    println!("the worker took {peak} MiB");
    assert!(peak < LIMIT_MIB);
}

#[test]
#[ignore = "slow: writes 1.5 GB, and reads it back"]
fn values_four_times_the_limit_are_loaded_rewritten_and_read_back_through_a_kill() {
    const LIMIT_MIB: u64 = 320;
    let dir = tempfile::tempdir().unwrap();
    let up = ["--workers", "2", "--partitions", "16", "--no-restart"];
    let limit = [("EPOCHWRIGHT_MEMORY_LIMIT", &*LIMIT_MIB.to_string())];
    let cluster = Cluster::start_with(*LARKSPUR, dir.path(), &up, &limit).unwrap();
    let peak = |name| peak_mib(cluster.pid(name).unwrap());

    // Two runs, since the closing reads of one cover every profile only up to a gigabyte.
    let mut options = Options::new(cluster.manifest().gateways.clone());
    (options.rate, options.duration) = (100, Duration::from_secs(4));
    (options.scale.fans, options.scale.all_fans) = (Some(15_000), true);
    options.scale.profile_bytes = 50_000;
    let runs = [options.clone(), options].map(|options| {
        let (under_way, reached) = mpsc::sync_channel(1);
        let run = std::thread::spawn(move || {
            larkspur_bench::run(Workload::Profiles, &options, move |progress| {
                if progress.phase == Phase::Load && progress.committed >= 100 {
                    let _ = under_way.try_send(());
                }
                ControlFlow::Continue(())
            })
        });
        (run, reached)
    });
    runs.iter().for_each(|(_, reached)| reached.recv().unwrap());
    let victim = peak("worker-1");
    cluster.kill("worker-1").unwrap();
    for (run, _) in runs {
        let report = run.join().unwrap().unwrap();
        assert!(report.passed(), "{report}");
    }
    let successor = peak("worker-0");
    println!("the workers took {victim} and {successor} MiB");
    assert!(victim.max(successor) < LIMIT_MIB);
}

#[test]
fn a_damaged_value_refuses_only_the_calls_that_read_it() {
    let (dir, mut cluster) = start(&["--workers", "1", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    // Each profile is written in its own checkpoint, so that they share no block.
    let profile = |name: &str| {
        let text = String::from_iter((0..2000u64).map(|n| format!("{:x}", n.wrapping_pow(19))));
        json!({"profile": format!("{name}{text}")})
    };
    let set = |id: &str, name: &str| {
        let path = format!("wallet/{name}/set_profile");
        let reply = client.call(id, &path, &profile(name).to_string());
        let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
        eventually("a checkpoint", || {
            (checkpoint() >= reply.body["position"][0].as_u64()).then_some(())
        });
    };
    set("set-ada", "ada");
    set("set-bob", "bob");
    cluster.kill("worker-0").unwrap();

    let objects = std::fs::read_dir(dir.path().join("store")).unwrap().map(|it| it.unwrap().path());
    let damaged = Vec::from_iter(objects.filter_map(|path| {
        let sound = std::fs::read(&path).ok()?;
        let at = sound.windows(6).position(|window| window == b"ada018")?;
        let mut bytes = sound.clone();
        bytes[at] ^= 1;
        epochwright_infra::spoil_parity(&mut bytes);
        std::fs::write(&path, bytes).unwrap();
        Some((path, sound))
    }));
    assert!(!damaged.is_empty());
    cluster.revive("worker-0").unwrap();
    let worker = cluster.manifest().process("worker-0").unwrap().clone();
    assert_eq!(client.commit("bob", "wallet/bob/profile", ""), profile("bob"));

    let refusal = client.call_once("ada", "wallet/ada/profile", "").unwrap();
    assert_eq!(refusal.body["outcome"], "retry");
    let log = std::fs::read_to_string(&worker.log_file).unwrap();
    assert!(log.contains("cannot read a large value"), "{log}");
    assert_eq!(client.commit("pay", "wallet/ada/deposit", r#"{"amount": 1}"#)["balance"], 1);

    // Enough checkpoints for a compaction, which meets the object too.
    (0..10).for_each(|n| set(&format!("again-{n}"), "bob"));
    eventually("compaction to report it", || {
        let log = std::fs::read_to_string(&worker.log_file).unwrap();
        log.contains("compaction is skipping an object").then_some(())
    });

    damaged.iter().for_each(|(path, sound)| std::fs::write(path, sound).unwrap());
    assert_eq!(client.commit("ada", "wallet/ada/profile", ""), profile("ada"));
}

#[test]
fn a_lost_value_that_is_written_again_as_it_was_is_stored_again() {
    let (dir, mut cluster) = start(&["--workers", "1", "--no-restart"]);
    let client = Client::of(&cluster, 0);
    let text = String::from_iter((0..2000u64).map(|n| format!("{:x}", n.wrapping_pow(19))));
    let profile = json!({"profile": format!("ada{text}")});
    let set_and_crash = |id: &str, cluster: &epochwright_infra::Cluster| {
        client.commit(id, "wallet/ada/set_profile", &profile.to_string());
        let reply = client.call(id, "wallet/ada/set_profile", &profile.to_string());
        let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_u64();
        eventually("a checkpoint", || {
            (checkpoint() >= reply.body["position"][0].as_u64()).then_some(())
        });
        cluster.kill("worker-0").unwrap();
    };
    set_and_crash("first", &cluster);
    let objects = std::fs::read_dir(dir.path().join("store")).unwrap().map(|it| it.unwrap().path());
    let damaged = objects.filter_map(|path| {
        let mut bytes = std::fs::read(&path).ok()?;
        let at = bytes.windows(6).position(|window| window == b"ada018")?;
        bytes[at] ^= 1;
        epochwright_infra::spoil_parity(&mut bytes);
        std::fs::write(&path, bytes).ok()
    });
    assert!(damaged.count() > 0);
    cluster.revive("worker-0").unwrap();

    set_and_crash("again", &cluster);
    cluster.revive("worker-0").unwrap();
    assert_eq!(client.commit("read", "wallet/ada/profile", ""), profile);
}
