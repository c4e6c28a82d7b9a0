//! After `purge`, nothing that was deleted is stored anywhere.
//!
//! Each secret is a random text. The test decodes every object in the store, and searches every byte of
//! every other file of the cluster, its nodes' own output included.
//! Input and outputs may be compressed with zstd, so the test expands each such frame.
//! Only Ceph's raw devices are left out, since they keep freed blocks.

use std::collections::BTreeSet;
use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use epochwright_infra::Cluster;
use epochwright_local::Role;
use epochwright_snapshot::{Error, Part, decode_object};
use rand::distr::{Alphanumeric, SampleString};
use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

fn secret() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 24)
}

fn found_in<'a>(bytes: &[u8], secrets: &[&'a str]) -> Vec<&'a str> {
    let mut text = String::from_utf8_lossy(bytes).into_owned();
    for (start, _) in bytes.array_windows().enumerate().filter(|(_, it)| **it == ZSTD_MAGIC) {
        let (mut frame, mut inside) = (zstd::Decoder::new(&bytes[start..]).unwrap(), Vec::new());
        // What follows the frame is an error, which keeps all that was read before it.
        let _ = frame.read_to_end(&mut inside);
        text += &String::from_utf8_lossy(&inside);
    }
    secrets.iter().copied().filter(|secret| text.contains(secret)).collect()
}

fn in_files<'a>(path: &Path, skipped: &[&Path], secrets: &[&'a str]) -> BTreeSet<&'a str> {
    match fs::read_dir(path) {
        _ if skipped.contains(&path) => BTreeSet::new(),
        Ok(entries) => {
            entries.flatten().flat_map(|it| in_files(&it.path(), skipped, secrets)).collect()
        }
        // A file may have been deleted since it was listed.
        Err(_) => found_in(&fs::read(path).unwrap_or_default(), secrets).into_iter().collect(),
    }
}

fn in_store<'a>(cluster: &Cluster, secrets: &[&'a str]) -> BTreeSet<&'a str> {
    in_objects(cluster, "", secrets)
}

fn in_objects<'a>(cluster: &Cluster, suffix: &str, secrets: &[&'a str]) -> BTreeSet<&'a str> {
    let worker = cluster.manifest().with_role(Role::Worker).next().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let store = epochwright_snapshot::open(&worker.option("--store").unwrap().parse().unwrap())
            .unwrap();
        let (mut found, mut seen) = (BTreeSet::new(), BTreeSet::new());
        let mut waiting = store.list().await.unwrap();
        while let Some(object) = waiting.pop() {
            if object.bytes == 0
                || !object.name.ends_with(suffix)
                || !seen.insert(object.name.clone())
            {
                continue;
            }
            let bytes = match store.get(&object.name, Part::Last(object.bytes)).await {
                // Compaction has moved its entries to an object that may be newer than the listing.
                Err(Error::Missing { .. }) => {
                    waiting = store.list().await.unwrap();
                    continue;
                }
                bytes => bytes.unwrap(),
            };
            found.extend(found_in(&bytes, secrets));
            for (key, value) in decode_object(&object.name, &bytes).unwrap() {
                found.extend(found_in(&[key, value.unwrap_or_default()].concat(), secrets));
            }
        }
        found
    })
}

fn await_checkpoint(client: &Client, epoch: i64) {
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].as_i64();
    eventually("a checkpoint", || (checkpoint() >= Some(epoch)).then_some(()));
}

fn purge_leaves_no_trace(options: &[&str]) {
    // The set-up waits for eight checkpoints, which would take a quiet cluster minutes.
    let (dir, gap) = (tempfile::tempdir().unwrap(), [("EPOCHWRIGHT_CHECKPOINT_GAP", "500ms")]);
    let mut cluster = Cluster::start_with(*LARKSPUR, dir.path(), options, &gap).unwrap();
    let client = Client::of(&cluster, 0);
    let call = |path: &str, arguments: Value| {
        let reply = client.call(&secret(), &format!("wallet/{path}"), &arguments.to_string());
        assert_eq!(reply.status, 200, "{reply:?}");
        reply.position()[0]
    };
    let set_profile =
        |key: &str, text: &str| call(&format!("{key}/set_profile"), json!({"profile": text}));

    // With this many neighbours, no ordinary compaction finds it worth merging a few dead entries away.
    let neighbours = (0..3000).map(|n| {
        let (id, args) = (format!("n{n}"), json!({"profile": secret().repeat(1 + n % 2 * 20)}));
        format!("{}\n", json!({"id": id, "entity": "wallet", "key": id, "function": "set_profile", "args": args}))
    });
    client.batch(&String::from_iter(neighbours));
    await_checkpoint(&client, set_profile("live", ""));

    let [small, large, key, blanked, in_expired_reply, in_kept_reply, live] =
        [(); 7].map(|()| secret());
    let doomed = [&*small, &large, &key, &blanked, &in_expired_reply];
    let all = [&doomed[..], &[&*in_kept_reply, &live]].concat();
    set_profile("small", &small);
    set_profile("large", &format!("{large}{}", "x".repeat(10_000)));
    set_profile(&key, "hello");
    set_profile("blanked", &blanked);
    set_profile("live", &live);
    set_profile("asked-briefly", &in_expired_reply);
    set_profile("asked", &in_kept_reply);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let expiring = format!("until:{}:profile", now + 5);
    client.call(&expiring, "wallet/asked-briefly/profile", "");
    let kept_reply = client.call("for-ever", "wallet/asked/profile", "");
    await_checkpoint(&client, kept_reply.position()[0]);
    assert_eq!(in_store(&cluster, &all).len(), all.len());

    // Recent checkpoints are merged whatever they hold, which would drop a secret that is deleted soon.
    eventually("the secrets to be merged", || {
        let deposits = (0..40).map(|n| {
            let (key, args) = (format!("n{}", 100 + n), json!({"amount": 1}));
            format!("{}\n", json!({"id": secret(), "entity": "wallet", "key": key, "function": "deposit", "args": args}))
        });
        client.batch(&String::from_iter(deposits));
        await_checkpoint(&client, set_profile("live", &live));
        (in_objects(&cluster, ".merged", &doomed[..4]).len() == 4).then_some(())
    });

    let lookup = format!("/v1/requests/{expiring}");
    eventually("the ID to expire", || (client.get(&lookup).status == 410).then_some(()));
    for key in ["small", "large", &key, "asked-briefly", "asked"] {
        call(&format!("{key}/close"), json!({}));
    }
    let last_epoch = set_profile("blanked", "");
    let manifest = cluster.manifest().clone();
    let folders =
        |role| Vec::from_iter(manifest.with_role(role).filter_map(|it| it.data_dir.as_deref()));
    // The log may have dropped the first calls by now. A repeat of an ID reaches the log, and has no effect.
    eventually("the secrets to be in each log", || {
        client.call("n0", "wallet/n0/set_profile", &json!({"profile": all.concat()}).to_string());
        let has_all = |log: &&Path| in_files(log, &[], &all).len() == all.len();
        folders(Role::Log).iter().all(has_all).then_some(())
    });
    assert_eq!(in_store(&cluster, &doomed[..4]).len(), 4);

    // This output is too large for its cut, so it is attached to it.
    let in_output = secret();
    let profile = format!("{in_output}{}", secret().repeat(4000));
    set_profile("written", &profile);
    call("written/close", json!({}));
    let doomed = [&doomed[..], &[&*in_output]].concat();

    let mut purge = Command::new(*LARKSPUR);
    let purge =
        purge.args(["purge", "--dir"]).arg(dir.path()).stdout(Stdio::piped()).spawn().unwrap();
    // The purge needs several checkpoints, and the worker that trims and cleans dies after the first.
    await_checkpoint(&client, last_epoch);
    cluster.kill("worker-0").unwrap();
    let output = purge.wait_with_output().unwrap();
    assert!(output.status.success());
    let position: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(position["position"][0].as_i64() >= Some(last_epoch), "{position}");

    assert_eq!(in_store(&cluster, &all), [&*in_kept_reply, &live].into());
    assert_eq!(in_files(dir.path(), &folders(Role::Store), &doomed), [].into());

    cluster.kill_everything().unwrap();
    cluster.start_again(options).unwrap();
    let client = Client::of(&cluster, 0);
    assert_eq!(client.call("for-ever", "wallet/asked/profile", ""), kept_reply);
    assert_eq!(client.read("wallet/live/profile", "").body["result"]["profile"], live);
    assert_eq!(client.read("wallet/large/profile", "").body["result"]["profile"], "");
    assert_eq!(client.read("wallet/n1/get", "").body["result"]["profile_bytes"], 24 * 21);
}

#[test]
fn a_purge_leaves_no_trace_in_the_embedded_log_or_a_folder() {
    purge_leaves_no_trace(&["--workers", "3", "--partitions", "8"]);
}

#[test]
#[ignore = "slow: runs Ceph"]
fn a_purge_leaves_no_trace_in_the_replicated_log_or_ceph() {
    purge_leaves_no_trace(&["--workers", "3", "--partitions", "8", "--replicated"]);
}

#[test]
#[ignore = "slow: a purge looks for damage only after ten seconds without progress"]
fn a_purge_fails_and_names_a_damaged_object() {
    let (dir, cluster) = start(&["--workers", "1"]);
    let (client, text) = (Client::of(&cluster, 0), secret());
    // It is a large value, so a recovery does not read it.
    let padding = String::from_iter((0..30).map(|_| secret()));
    let profile = json!({"profile": format!("{text}{padding}")}).to_string();
    await_checkpoint(&client, client.call("set", "wallet/ada/set_profile", &profile).position()[0]);
    // It must neither merge nor mend the object meanwhile.
    cluster.freeze("worker-0").unwrap();
    let objects = fs::read_dir(dir.path().join("store")).unwrap().map(|it| it.unwrap().path());
    let damaged = Vec::from_iter(objects.filter_map(|path| {
        let mut bytes = fs::read(&path).ok()?;
        let at = bytes.windows(text.len()).position(|window| window == text.as_bytes())?;
        bytes[at] ^= 1;
        epochwright_infra::spoil_parity(&mut bytes);
        fs::write(&path, bytes).unwrap();
        Some(path.file_name()?.to_str()?.to_owned())
    }));
    assert!(!damaged.is_empty());
    // Otherwise the worker would save the value again from its memory, and the purge would succeed.
    cluster.kill("worker-0").unwrap();
    client.commit("back", "wallet/bob/deposit", r#"{"amount": 1}"#);

    let mut purge = Command::new(*LARKSPUR);
    let mut purge =
        purge.args(["purge", "--dir"]).arg(dir.path()).stderr(Stdio::piped()).spawn().unwrap();
    let began = Instant::now();
    while purge.try_wait().unwrap().is_none() && began.elapsed() < Duration::from_secs(90) {
        std::thread::sleep(Duration::from_millis(100));
    }
    purge.kill().unwrap();
    let output = purge.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert!(damaged.iter().any(|name| said.contains(&format!("{name} is unusable"))), "{said}");
}

/// An idle cluster takes a checkpoint only every 30 s, and the upload must not wait for one.
#[test]
fn an_upload_that_arrives_after_a_purge_is_deleted_although_the_cluster_is_idle() {
    let (dir, cluster) = start(&["--workers", "1"]);
    let client = Client::of(&cluster, 0);
    client.commit("pay", "wallet/ada/deposit", r#"{"amount": 1}"#);
    let purge = Command::new(*LARKSPUR).args(["purge", "--dir"]).arg(dir.path()).output().unwrap();
    assert!(purge.status.success());

    let late = dir.path().join("store/v000000-w000-e000000000001.checkpoint");
    let checkpoint = || client.get("/v1/status").body["checkpoint_epoch"].clone();
    let mut clean_ups = 0;
    eventually("three clean-ups without a checkpoint", || {
        let before = checkpoint();
        fs::write(&late, "purged").unwrap();
        eventually("a clean-up", || (!late.exists()).then_some(()));
        clean_ups = if checkpoint() == before { clean_ups + 1 } else { 0 };
        (clean_ups == 3).then_some(())
    });
}

#[test]
fn a_purge_drops_events_only_up_to_a_cursor() {
    drop_events_and_restart(&["--workers", "2"]);
}

#[test]
#[ignore = "slow: runs Ceph"]
fn dropped_events_stay_dropped_after_a_restart_of_all_replicas() {
    drop_events_and_restart(&["--workers", "1", "--partitions", "1", "--replicated"]);
}

fn drop_events_and_restart(options: &[&str]) {
    // The set-up waits for eight checkpoints, which would take a quiet cluster minutes.
    let (dir, gap) = (tempfile::tempdir().unwrap(), [("EPOCHWRIGHT_CHECKPOINT_GAP", "500ms")]);
    let mut cluster = Cluster::start_with(*LARKSPUR, dir.path(), options, &gap).unwrap();
    let (client, fans) = (Client::of(&cluster, 0), [(); 3].map(|()| secret()));
    for (n, fan) in fans.iter().enumerate() {
        client.commit(&secret(), &format!("wallet/{fan}/deposit"), r#"{"amount": 5}"#);
        client.commit(&secret(), &format!("seat/{n}/list"), r#"{"price": 5, "promoter": "p"}"#);
        let hold = json!({"fan": fan, "seat": n.to_string(), "seconds": 600}).to_string();
        client.commit(&secret(), &format!("hold/{n}/place"), &hold);
        client.commit(&secret(), &format!("hold/{n}/confirm"), "");
        client.get("/v1/events/tickets?follow=false");
    }
    let events = |client: &Client, query: &str| -> Vec<Value> {
        match client.get(&format!("/v1/events/tickets?follow=false{query}")).body {
            Value::String(lines) => lines.lines().map(|line| line.parse().unwrap()).collect(),
            event => vec![event],
        }
    };
    // A failover may publish an event again, so the second cursor follows every copy of the first two.
    let first_copies = |mut events: Vec<Value>| {
        let mut seen = BTreeSet::new();
        events.retain(|event| seen.insert(event["position"].to_string()));
        events
    };
    let copies = events(&client, "");
    let before = first_copies(copies.clone());
    let second = copies.iter().rfind(|copy| copy["position"] != before[2]["position"]).unwrap();
    let cursor = |n: usize| [&before[0], second, &before[2]][n]["cursor"].as_str().unwrap();
    let purge = |option: String| {
        let mut purge = Command::new(*LARKSPUR);
        purge
            .args(["purge", "--events", &option, "--dir"])
            .arg(dir.path())
            .status()
            .unwrap()
            .success()
    };
    let garbled = cursor(1).replace('.', ".0");
    assert!(!purge(format!("lapses={}", cursor(1))) && !purge(format!("tickets={garbled}")));
    // As after the topic was put back from a copy, this has another event's mark at its offset.
    let [(place, _), (_, mark)] = [1, 2].map(|n| cursor(n).split_once('.').unwrap());
    assert!(!purge(format!("tickets={place}.{mark}")) && !purge(format!("tickets={place}0")));
    assert_eq!(first_copies(events(&client, "")), before);

    assert!(purge(format!("tickets={}", cursor(1))));
    let fans = fans.each_ref().map(String::as_str);
    assert_eq!(in_files(&dir.path().join("log-0"), &[], &fans), [fans[2]].into());
    let kept = events(&client, "");
    assert_eq!(first_copies(kept.clone()), before[2..]);
    cluster.kill_everything().unwrap();
    cluster.start_again(options).unwrap();
    let client = Client::of(&cluster, 0);
    assert_eq!(events(&client, ""), kept);
    assert_eq!(events(&client, &format!("&after={}", cursor(1))), kept);
    assert_eq!(client.get(&format!("/v1/events/tickets?after={}", cursor(0))).status, 410);
}

#[test]
fn a_purge_says_what_it_waits_for_and_then_finishes() {
    let (dir, mut cluster) = start(&["--workers", "1", "--partitions", "8", "--no-restart"]);
    let run = |subcommand: &str| {
        let (mut command, output) = (Command::new(*LARKSPUR), dir.path().join(subcommand));
        let file = fs::File::create(&output).unwrap();
        command.args([subcommand, "--dir"]).arg(dir.path());
        let child = command.stdout(file.try_clone().unwrap()).stderr(file).spawn().unwrap();
        let said = move |text| fs::read_to_string(&output).unwrap().contains(text).then_some(());
        (child, move |text: &'static str| eventually(text, || said(text)))
    };
    let (mut drain, drain_says) = run("drain");
    drain_says("quiesced");
    let (mut purge, purge_says) = run("purge");
    purge_says("Waiting for a `drain`");
    cluster.kill("worker-0").unwrap();
    drain.kill().and_then(|()| drain.wait()).unwrap();
    purge_says("Waiting for the workers");
    cluster.revive("worker-0").unwrap();
    assert!(eventually("the purge to end", || purge.try_wait().unwrap()).success());
}
