//! `backup` and `restore`. A restored cluster has exactly the history up to the backup's position.

use std::fs;
use std::ops::ControlFlow;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;
use std::time::{Duration, SystemTime};

use epochwright_infra::Cluster;
use epochwright_local::Role;
use larkspur_bench::{Options, Phase, Workload, check_restored};
use serde_json::{Value, json};

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

fn spawn(words: &[&str]) -> Child {
    let mut command = Command::new(*LARKSPUR);
    command.args(words).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
}

/// The position with which a successful command ends its output.
fn position_of(command: Child) -> Vec<i64> {
    let Output { status, stdout, stderr } = command.wait_with_output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    let line: Value = serde_json::from_slice(&stdout).unwrap();
    serde_json::from_value(line["position"].clone()).unwrap()
}

fn run(words: &[&str]) -> Vec<i64> {
    position_of(spawn(words))
}

fn assert_refused(words: &[&str], reason: &str) {
    let Output { status, stderr, .. } = spawn(words).wait_with_output().unwrap();
    let message = String::from_utf8_lossy(&stderr);
    assert!(!status.success() && message.contains(reason), "{words:?}: {message}");
}

fn text(path: &Path) -> String {
    path.to_str().unwrap().to_owned()
}

/// Returns once the load is under way. What it returns ends the load, 300 calls later, and checks it.
fn start_load(cluster: &Cluster, history: &Path) -> impl FnOnce() + use<> {
    let mut load = Options::new(cluster.manifest().gateways.clone());
    (load.rate, load.duration) = (1000, Duration::from_secs(300));
    load.history = Some(history.to_owned());
    let ((under_way, reached), (finish, finished)) = (mpsc::sync_channel(1), mpsc::channel());
    let load = std::thread::spawn(move || {
        let mut last = None;
        larkspur_bench::run(Workload::Mixed, &load, move |progress| {
            if progress.phase == Phase::Load && progress.committed >= 300 {
                let _ = under_way.try_send(());
            }
            last = last.or(finished.try_recv().ok().map(|()| progress.committed + 300));
            match last {
                Some(last) if progress.phase == Phase::Load && progress.committed >= last => {
                    ControlFlow::Break(())
                }
                _ => ControlFlow::Continue(()),
            }
        })
    });
    reached.recv().unwrap();
    move || {
        finish.send(()).unwrap();
        let report = load.join().unwrap().unwrap();
        assert!(report.passed(), "{report}");
    }
}

/// Takes two backups under load, each through a fault, and checks what is restored from one of them.
fn restore_after_faults(options: &[&str], number: usize) {
    let (dir, mut cluster) = start(&[&["--workers", "3", "--partitions", "16"], options].concat());
    let scratch = tempfile::tempdir().unwrap();
    let [dir, folder, new] =
        [dir.path(), &scratch.path().join("backups"), &scratch.path().join("new")].map(text);
    let store = cluster.manifest().with_role(Role::Worker).next().unwrap().option("--store");
    let to = match store.unwrap().split_once('?') {
        Some((bucket, query)) => format!("{bucket}/backups?{query}"),
        None => folder,
    };

    let history = scratch.path().join("history");
    let finish_load = start_load(&cluster, &history);
    let backup = ["backup", "--dir", &dir, "--to", &to];
    let first = spawn(&backup);
    cluster.kill("worker-0").unwrap();
    let first = position_of(first);
    cluster.kill("log-0").unwrap();
    let second = run(&backup);
    assert!(first < second);
    finish_load();

    let (position, number) = (&[first, second][number - 1], number.to_string());
    assert_eq!(&run(&["restore", "--from", &to, "--backup", &number, "--dir", &new]), position);
    cluster.kill_everything().unwrap();
    let restored =
        Cluster::start(*LARKSPUR, new.as_ref(), &[&["--workers", "2"], options].concat());
    let restored = restored.unwrap();
    let gateways = Options::new(restored.manifest().gateways.clone());
    let checked = check_restored(&history, position, &gateways).unwrap();
    assert!(checked.verdict.passed, "{}", checked.verdict);
    assert!(checked.kept > 300 && checked.lost > 300);
}

#[test]
fn a_restored_cluster_has_exactly_the_history_up_to_the_backup() {
    restore_after_faults(&[], 1);
}

#[test]
#[ignore = "slow: runs Ceph twice"]
fn a_backup_in_a_bucket_is_restored_into_replicas_and_ceph() {
    restore_after_faults(&["--replicated"], 2);
}

struct Follower(Child);

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

#[test]
fn followers_that_overlap_and_die_leave_a_lost_site_restorable_to_a_moment() {
    let (site, mut cluster) = start(&["--workers", "3", "--partitions", "16"]);
    let scratch = tempfile::tempdir().unwrap();
    let [to, new] = ["backups", "new"].map(|name| text(&scratch.path().join(name)));
    let (dir, history) = (text(site.path()), scratch.path().join("history"));
    let follow = || Follower(spawn(&["backup", "--follow", "--dir", &dir, "--to", &to]));
    let finish_load = start_load(&cluster, &history);
    let is_followed = |cluster: &Cluster, id: &str| {
        let call = Client::of(cluster, 0).call(id, "wallet/mark/set_profile", r#"{"profile": ""}"#);
        eventually("a backup with the call", || {
            let newest = spawn(&["backup", "verify", "--from", &to]).wait_with_output().unwrap();
            let newest: Value = serde_json::from_slice(&newest.stdout).ok()?;
            (newest["position"][0].as_i64()? >= call.position()[0]).then(|| call.position())
        })
    };
    let first = follow();
    is_followed(&cluster, "alone");
    let second = follow();
    cluster.kill("worker-0").unwrap();
    is_followed(&cluster, "together");
    drop((first, second));
    let third = follow();
    cluster.kill("log-0").unwrap();
    let good = is_followed(&cluster, "good");
    let moment = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64().to_string();
    let bad = is_followed(&cluster, "bad");
    finish_load();
    let last = is_followed(&cluster, "last");
    cluster.kill_everything().unwrap();
    drop((third, cluster, site));

    assert!(run(&["backup", "verify", "--from", &to]) >= last);
    let until = |time| ["restore", "--from", &to, "--until", time, "--dir", &new];
    assert_refused(&until("1 hour ago"), "the oldest is backup");
    assert_refused(&until("2999-01-01 00:00"), "in the future");
    let position = run(&until(&moment));
    assert!(good <= position && position < bad);
    let restored = Cluster::start(*LARKSPUR, new.as_ref(), &["--workers", "2"]).unwrap();
    let gateways = Options::new(restored.manifest().gateways.clone());
    let checked = check_restored(&history, &position, &gateways).unwrap();
    assert!(checked.verdict.passed, "{}", checked.verdict);
    assert!(checked.kept > 300 && checked.lost > 300);
}

#[test]
fn a_restored_cluster_runs_beside_its_original_with_its_replies_values_and_timers() {
    let (dir, original) = start(&["--workers", "2", "--partitions", "8"]);
    let scratch = tempfile::tempdir().unwrap();
    let [dir, to, new] =
        [dir.path(), &scratch.path().join("backups"), &scratch.path().join("new")].map(text);
    let (old, profile) = (Client::of(&original, 0), "p".repeat(100_000));
    let expiring = format!("until:{}:x", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 600);
    let place = |seat, seconds| json!({"fan": "ada", "seat": seat, "seconds": seconds});
    let calls = [
        (&*expiring, "wallet/ada/deposit", json!({"amount": 100})),
        ("profile", "wallet/ada/set_profile", json!({"profile": profile})),
        ("list-a", "seat/a/list", json!({"price": 10, "promoter": "p"})),
        ("list-b", "seat/b/list", json!({"price": 10, "promoter": "p"})),
        ("place-a", "hold/a/place", place("a", 600)),
        ("confirm-a", "hold/a/confirm", json!({})),
        ("refused", "hold/a/confirm", json!({})),
        ("place-b", "hold/b/place", place("b", 3)),
    ];
    let send =
        |to: &Client| calls.each_ref().map(|(id, path, args)| to.call(id, path, &args.to_string()));
    // After a failover the event may be there twice, and the body is then not one JSON value.
    let cursor_of = |body: &Value| {
        let first = body.as_str().and_then(|lines| lines.lines().next()?.parse::<Value>().ok());
        let cursor = first.as_ref().unwrap_or(body)["cursor"].as_str().map(str::to_owned);
        cursor.unwrap_or_else(|| panic!("there is no event in {body}"))
    };
    let replies = send(&old);
    let position = run(&["backup", "--dir", &dir, "--to", &to]);
    assert!(replies[7].position() <= position);
    let later = old.call("later", "wallet/bo/deposit", r#"{"amount": 1}"#);
    let cursor = cursor_of(&old.get("/v1/events/tickets?follow=false").body);

    assert_refused(&["restore", "--from", &to, "--dir", &dir], "never overwrites");
    assert_eq!(run(&["restore", "--from", &to, "--dir", &new]), position);
    assert_refused(&["restore", "--from", &to, "--dir", &new], "never overwrites");
    let mut restored = Cluster::start(*LARKSPUR, new.as_ref(), &["--workers", "3"]).unwrap();
    let client = Client::of(&restored, 1);
    assert_eq!(send(&client), replies);
    assert_eq!(client.get("/v1/requests/later").status, 404);
    assert_eq!(client.read("wallet/bo/get", "").body["result"]["balance"], 0);
    assert_eq!(client.read("wallet/ada/profile", "").body["result"]["profile"], profile);
    assert_eq!(client.get(&format!("/v1/events/tickets?after={cursor}")).status, 410);
    // On a slow machine, the hold may have lapsed before the backup.
    let balance =
        |client: &Client| client.read("wallet/ada/get", "").body["result"]["balance"].clone();
    eventually("the hold to lapse", || (balance(&client) == 90).then_some(()));
    let again = client.call("later", "wallet/ada/deposit", r#"{"amount": 2}"#);
    assert!(again.status == 200 && again.position() > later.position());
    assert_eq!(old.call("later", "wallet/bo/deposit", r#"{"amount": 1}"#), later);

    // The restored cluster is like any other: it survives a crash, and carries on the same backups.
    restored.kill_everything().unwrap();
    restored.start_again(&["--workers", "1"]).unwrap();
    let position = run(&["backup", "--dir", &new, "--to", &to, "--keep", "1"]);
    assert_eq!(run(&["backup", "verify", "--from", &to]), position);
    assert_refused(&["backup", "verify", "--from", &to, "--backup", "1"], "no backup number 1");
    assert_eq!(balance(&Client::of(&restored, 0)), 92);
}

#[test]
fn a_restore_refuses_a_damaged_backup_and_a_used_log_and_takes_an_empty_one() {
    let (dir, mut original) = start(&["--workers", "1", "--partitions", "4", "--no-restart"]);
    let scratch = tempfile::tempdir().unwrap();
    let [to, half, new] = ["backups", "half", "new"].map(|name| text(&scratch.path().join(name)));
    let deposit = |cluster: &Cluster| {
        Client::of(cluster, 0).call("a", "wallet/ada/deposit", r#"{"amount": 5}"#)
    };
    let reply = deposit(&original);
    let cursor = Client::of(&original, 0).get("/v1/topics/tickets").body["end"].clone();
    let worker = original.manifest().with_role(Role::Worker).next().unwrap().clone();
    let [log, store] = ["--log", "--store"].map(|name| worker.option(name).unwrap());
    let position = run(&["backup", "--log", log, "--store", store, "--to", &to]);
    assert_refused(&["backup", "--dir", &text(dir.path()), "--to", store], "a cluster's store");

    let files = fs::read_dir(&to).unwrap().map(|entry| entry.unwrap().path());
    let object = files.max().unwrap();
    let (name, intact) = (text(object.file_name().unwrap().as_ref()), fs::read(&object).unwrap());
    fs::write(&object, Vec::from_iter(intact.iter().map(|byte| !byte))).unwrap();
    assert_refused(&["backup", "verify", "--from", &to], &name);
    assert_refused(&["restore", "--from", &to, "--dir", &half], &name);
    assert_refused(&["up", "--dir", &half], "did not finish");
    fs::write(&object, &intact).unwrap();
    let later = text(&scratch.path().join("later"));
    run(&["backup", "--log", log, "--store", store, "--to", &later]);
    assert_eq!(run(&["restore", "--from", &to, "--dir", &half]), position);

    let empty_store = format!("{new}/store");
    let into = |store| ["restore", "--from", &to, "--log", log, "--store", store];
    assert_refused(&into(&empty_store), "never used");
    original.kill_everything().unwrap();
    // The new log gets the old one's identity.
    let identity = dir.path().join("log-0/identity");
    let old_identity = fs::read(&identity).unwrap();
    original.wipe("log-0").unwrap();
    original.revive("log-0").unwrap();
    assert_refused(&into(store), "needs an empty store");
    // A restore that has failed half way does not pass its backup off as the newest, but can go on with it.
    fs::write(&object, Vec::from_iter(intact.iter().map(|byte| !byte))).unwrap();
    assert_refused(&into(&empty_store), &name);
    fs::write(&object, intact).unwrap();
    for file in fs::read_dir(&later).unwrap().map(Result::unwrap) {
        let name =
            file.file_name().into_string().unwrap().replace("backup-000001", "backup-000009");
        fs::copy(file.path(), Path::new(&to).join(name)).unwrap();
    }
    for _ in 0..2 {
        assert_refused(&into(&empty_store), "--backup 1");
        assert_eq!(run(&[&into(&empty_store)[..], &["--backup", "1"]].concat()), position);
    }
    original.kill_everything().unwrap();
    fs::write(identity, old_identity).unwrap();
    fs::rename(dir.path().join("log-0"), format!("{new}/log-0")).unwrap();
    let restored = Cluster::start(*LARKSPUR, new.as_ref(), &[]).unwrap();
    assert_eq!(deposit(&restored), reply);
    let after = format!("/v1/topics/tickets?after={}", cursor.as_str().unwrap());
    assert_eq!(Client::of(&restored, 0).get(&after).status, 410);
}

#[test]
fn a_follower_finds_its_cluster_after_a_restart_on_other_ports() {
    let (dir, mut cluster) = start(&["--workers", "1", "--gateways", "1"]);
    let place = dir.path().join("backups");
    let mut follower = Command::new(*LARKSPUR);
    follower.args(["backup", "--follow", "--dir"]).arg(dir.path()).arg("--to").arg(&place);
    let mut follower = follower.spawn().unwrap();
    let finished = || {
        let files = std::fs::read_dir(&place).into_iter().flatten().flatten();
        files.filter(|it| it.file_name().to_string_lossy().starts_with("finished-")).count()
    };
    let takes_more = |count| {
        let before = finished();
        epochwright_local::wait_until(Duration::from_secs(90), || finished() >= before + count)
    };
    let goes_on = takes_more(1)
        && cluster.stop().is_ok()
        && cluster.start_again(&["--workers", "1", "--gateways", "2"]).is_ok()
        && takes_more(2);
    follower.kill().unwrap();
    follower.wait().unwrap();
    assert!(goes_on);
}

#[test]
fn later_commits_reach_exports_and_backups_while_a_value_is_lost() {
    let (dir, mut cluster) = start(&["--workers", "1", "--partitions", "1", "--no-restart"]);
    let (client, site) = (Client::of(&cluster, 0), text(dir.path()));
    let profile = |name: &str| format!(r#"{{"profile": "{}"}}"#, name.repeat(1000));
    client.commit("ada", "wallet/ada/set_profile", &profile("ada"));
    client.commit("bo", "wallet/bo/set_profile", &profile("bo"));
    run(&["export", "--dir", &site, "--entity", "seat"]);
    cluster.kill("worker-0").unwrap();
    for path in fs::read_dir(dir.path().join("store")).unwrap().map(|it| it.unwrap().path()) {
        let mut bytes = fs::read(&path).unwrap();
        if let Some(at) = bytes.windows(9).position(|it| it == b"adaadaada") {
            bytes[at] ^= 1;
            epochwright_infra::spoil_parity(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
    }
    cluster.revive("worker-0").unwrap();
    client.commit("cy", "wallet/cy/set_profile", &profile("cy"));

    let export =
        spawn(&["export", "--dir", &site, "--entity", "wallet"]).wait_with_output().unwrap();
    let [lines, said] = [export.stdout, export.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(!export.status.success() && said.contains("wallet/ada is left out"), "{said}");
    let profiles = lines.lines().map(|it| crate::export::profile(&it.parse().unwrap()).clone());
    assert!(profiles.eq(["bo", "cy"].map(|it| it.repeat(1000))));

    let away = tempfile::tempdir().unwrap();
    let [place, copy] = ["backups", "copy"].map(|it| text(&away.path().join(it)));
    assert_refused(&["backup", "--dir", &site, "--to", &place], "It has everything else");
    let restore = ["restore", "--from", &place, "--dir", &copy];
    let refusal = String::from_utf8(spawn(&restore).wait_with_output().unwrap().stderr).unwrap();
    let (number, _) = refusal.split_once("restore --backup ").unwrap().1.split_once('`').unwrap();
    run(&[&restore[..], &["--backup", number]].concat());
    let restored = Cluster::start(*LARKSPUR, Path::new(&copy), &["--workers", "1"]).unwrap();
    let client = Client::of(&restored, 0);
    for name in ["bo", "cy"] {
        let read = client.commit(&format!("read-{name}"), &format!("wallet/{name}/profile"), "");
        assert_eq!(read["profile"], name.repeat(1000));
    }
    assert_eq!(
        client.call_once("read", "wallet/ada/profile", "").unwrap().body["outcome"],
        "retry"
    );
}
