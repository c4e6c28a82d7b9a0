//! The operator's commands, run several times at once, and frozen at each of their writes while others run.
//!
//! A command changes a cluster only by writing to the log or to a gateway. So each copy of it gets a proxy, which
//! freezes the copy at one of those writes, and holds that write back. All copies then go on together.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex, OnceLock};
use std::{fs, io, thread};

use epochwright_infra::Cluster;
use epochwright_local::processes;
use serde_json::Value;

use crate::client::{Client, eventually};
use crate::{LARKSPUR, start};

const OPTIONS: &[&str] = &["--workers", "2", "--partitions", "4", "--gateways", "1"];
/// A command that writes more often than this only repeats its lease.
const MOST_WRITES: usize = 24;

/// Dropping it kills the command.
struct Run(Option<Child>);

impl Run {
    fn of(words: &str) -> Self {
        let mut command = Command::new(*LARKSPUR);
        command.args(words.split(' ')).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(Some(command.spawn().unwrap()))
    }

    fn has_ended(&mut self) -> bool {
        self.0.as_mut().unwrap().try_wait().unwrap().is_some()
    }

    fn signal(&mut self, name: &str) {
        if !self.has_ended() {
            processes::signal(self.0.as_ref().unwrap().id(), name.parse().unwrap());
        }
    }

    fn finish(mut self) -> Result<String, String> {
        eventually("a command to end", || self.has_ended().then_some(()));
        let Output { status, stdout, stderr } = self.0.take().unwrap().wait_with_output().unwrap();
        let [stdout, stderr] = [stdout, stderr].map(|it| String::from_utf8(it).unwrap());
        if status.success() { Ok(stdout) } else { Err(format!("{stderr}({status})")) }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|child| drop(child.kill().and_then(|()| child.wait())));
    }
}

/// Passes `allowed` writes on to `target`, and later ones once `gate` is set. Returns its address, and their count.
fn proxy(target: &str, allowed: usize, gate: &Arc<OnceLock<()>>) -> (String, Arc<AtomicUsize>) {
    let (writes, gate) = (Arc::<AtomicUsize>::default(), gate.clone());
    let count = writes.clone();
    let hold = move || {
        if count.fetch_add(1, SeqCst) >= allowed {
            gate.wait();
        }
    };
    (proxy_calling(target, hold), writes)
}

/// Calls `before_write`, and then passes the write on to `target`. Returns its address.
fn proxy_calling(target: &str, before_write: impl Fn() + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let found = listener.local_addr().unwrap().to_string();
    let (target, before_write) = (target.to_owned(), Arc::new(before_write));
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&target) else { return };
            let before_write = before_write.clone();
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope
                        .spawn(|| (io::copy(&mut &far, &mut &near), near.shutdown(Shutdown::Both)));
                    let mut bytes = vec![0; 1 << 16];
                    while let Ok(count @ 1..) = (&near).read(&mut bytes) {
                        before_write();
                        drop((&far).write_all(&bytes[..count]));
                    }
                    drop(far.shutdown(Shutdown::Both));
                });
            });
        }
    });
    found
}

/// Copies of a command, of which the nth is frozen at its nth write.
struct Frozen(Vec<Run>, Arc<OnceLock<()>>);

impl Frozen {
    /// `words` has the address `target`.
    fn at_each_write(words: &str, target: &str) -> Self {
        let mut frozen = Self(Vec::new(), Arc::default());
        frozen.add(words, target, 0..MOST_WRITES);
        assert!(!frozen.0[1].has_ended(), "`{words}` wrote next to nothing");
        frozen
    }

    /// Adds a copy for each number of writes that are let through. Returns whether the last has ended instead.
    fn add(&mut self, words: &str, target: &str, allowed: Range<usize>) -> bool {
        let copies = allowed.map(|allowed| {
            let (address, writes) = proxy(target, allowed, &self.1);
            (Run::of(&words.replace(target, &address)), writes, allowed)
        });
        for (mut copy, writes, allowed) in Vec::from_iter(copies) {
            eventually("a write", || {
                (writes.load(SeqCst) > allowed || copy.has_ended()).then_some(())
            });
            copy.signal("SIGSTOP");
            self.0.push(copy);
        }
        self.0.last_mut().is_some_and(Run::has_ended)
    }

    fn finish(mut self) -> Vec<Result<String, String>> {
        self.1.set(()).unwrap();
        self.0.iter_mut().for_each(|copy| copy.signal("SIGCONT"));
        self.0.into_iter().map(Run::finish).collect()
    }
}

/// The options that name the log and the store, and the log's address.
fn place(cluster: &Cluster) -> (String, &str) {
    let option = |name| cluster.manifest().process("worker-0").unwrap().option(name).unwrap();
    let (log, store) = (option("--log"), option("--store"));
    (format!("--log {log} --store {store}"), log.split_once("://").unwrap().1)
}

/// `deposits` has the position of each deposit of 1.
fn assert_exact(export: &str, deposits: &[Vec<i64>]) {
    let lines = Vec::from_iter(export.lines().map(|it| it.parse::<Value>().unwrap()));
    let position: Vec<i64> = serde_json::from_value(lines[1]["position"].clone()).unwrap();
    assert_eq!(
        lines[0]["fields"]["balance"],
        deposits.iter().filter(|it| **it <= position).count()
    );
}

fn holds(path: &Path, secret: &str) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|it| holds(&it.path(), secret)),
        Err(_) => String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(secret),
    }
}

#[test]
fn a_frozen_export_or_confirmation_holds_up_no_other_and_stays_exact() {
    let (_dir, cluster) = start(OPTIONS);
    let (client, (place, log)) = (Client::of(&cluster, 0), place(&cluster));
    let deposit = |id| client.call(id, "wallet/ada/deposit", r#"{"amount": 1}"#).position();
    let [export, confirm] =
        ["export --entity wallet", "confirm-time"].map(|it| format!("{it} {place}"));
    let first = deposit("first");
    let [confirmations, exports] = [&confirm, &export].map(|it| Frozen::at_each_write(it, log));
    let deposits = [first, deposit("second")];
    Run::of(&confirm).finish().unwrap();
    assert!(Run::of(&export).finish().unwrap().contains(r#""balance":2"#));
    assert_exact_or_overtaken(exports, &deposits);
    confirmations
        .finish()
        .into_iter()
        .filter_map(Result::err)
        .for_each(|said| assert_overtaken(&said));
}

/// One that was frozen for longer than its lease may fail.
fn assert_exact_or_overtaken(exports: Frozen, deposits: &[Vec<i64>]) {
    for export in exports.finish() {
        match export {
            Ok(lines) => assert_exact(&lines, deposits),
            Err(said) => assert_overtaken(&said),
        }
    }
}

fn assert_overtaken(said: &str) {
    let reasons =
        ["run it again", "the log does not answer", "take no checkpoint", "is the log slow"];
    assert!(reasons.iter().any(|it| said.contains(it)), "{said}");
}

#[test]
#[ignore = "slow: outlasts a lease"]
fn a_purge_leaves_no_trace_beside_frozen_purges_exports_and_drains() {
    let (dir, cluster) = start(OPTIONS);
    let (client, (place, log)) = (Client::of(&cluster, 0), place(&cluster));
    let deposits = [client.call("first", "wallet/ada/deposit", r#"{"amount": 1}"#).position()];
    let secrets = [(); 2].map(|()| format!("{:x}", rand::random::<u128>()));
    let overwrite = |round: usize| {
        for (step, profile) in [&secrets[round][..], ""].iter().enumerate() {
            let arguments = format!(r#"{{"profile": "{profile}"}}"#);
            client.commit(&format!("{round}-{step}"), "wallet/ada/set_profile", &arguments);
            Run::of(&format!("export --entity seat {place}")).finish().unwrap();
        }
    };
    let [export, purge, drain] =
        ["export --entity wallet", "purge", "drain"].map(|it| format!("{it} {place}"));
    overwrite(0);
    let [exports, purges] = [&export, &purge].map(|it| Frozen::at_each_write(it, log));
    overwrite(1);
    let drains = Frozen::at_each_write(&drain, log);
    [&purge; 2].map(|it| Run::of(it)).into_iter().for_each(|it| drop(it.finish().unwrap()));
    let is_clean = || {
        !secrets
            .iter()
            .any(|it| ["store", "log-0"].iter().any(|name| holds(&dir.path().join(name), it)))
    };
    assert!(is_clean());
    assert_exact_or_overtaken(exports, &deposits);
    purges.finish().into_iter().filter_map(Result::err).for_each(|said| assert_overtaken(&said));
    drop(drains);
    assert_eq!(client.commit("last", "wallet/ada/get", "")["balance"], 1);
    assert!(is_clean());
}

/// The purge sees a store without checkpoints, as if its pin had expired. It does so until it has said so once, and
/// again from `writes` writes later until it has said so twice.
fn purge_that_loses_checkpoints(cluster: &Cluster, own: &Path, writes: usize) -> Run {
    let (place, log) = place(cluster);
    let store = place.rsplit(' ').next().unwrap();
    let real = PathBuf::from(store.trim_start_matches("file://"));
    let [seen, empty, next, said] = ["seen", "empty", "next", "said"].map(|it| own.join(it));
    for folder in [&seen, &empty] {
        fs::create_dir_all(folder).unwrap();
        fs::copy(real.join("cluster"), folder.join("cluster")).unwrap();
    }
    let (stderr, words) =
        (File::create(&said).unwrap(), place.replace(store, seen.to_str().unwrap()));
    let since_first = Mutex::new(0);
    let address = proxy_calling(log, move || {
        let (mut since_first, said) = (since_first.lock().unwrap(), fs::read_to_string(&said));
        let said = said.unwrap_or_default();
        let (losses, has_read) =
            (said.matches("has left the store").count(), said.contains("Purging"));
        if losses > 0 || has_read {
            *since_first += 1;
            let is_lost = losses == 1 && !has_read && *since_first > writes;
            drop(symlink(if is_lost { &empty } else { &real }, &next));
            if !seen.is_symlink() {
                drop(fs::remove_dir_all(&seen));
            }
            drop(fs::rename(&next, &seen));
        }
    });
    let mut command = Command::new(*LARKSPUR);
    command.arg("purge").args(words.replace(log, &address).split(' '));
    Run(Some(command.stdout(Stdio::piped()).stderr(stderr).spawn().unwrap()))
}

#[test]
fn a_purge_starts_each_read_over_whose_checkpoint_has_left_the_store() {
    let (dir, cluster) = start(OPTIONS);
    Client::of(&cluster, 0).commit("first", "wallet/ada/deposit", r#"{"amount": 1}"#);
    let purges = [1, 4, 7, 10, 13].map(|writes| {
        let own = dir.path().join(format!("purge-{writes}"));
        (purge_that_loses_checkpoints(&cluster, &own, writes), own)
    });
    let losses = purges.map(|(purge, own)| {
        let (outcome, said) = (purge.finish(), fs::read_to_string(own.join("said")).unwrap());
        assert!(outcome.is_ok() && said.contains("has left the store"), "{said}");
        said.matches("has left the store").count()
    });
    assert!(losses.iter().any(|it| *it > 1), "none has lost a second checkpoint");
}

#[test]
fn frozen_imports_of_two_forms_of_a_file_run_only_one_of_them() {
    let (dir, cluster) = start(OPTIONS);
    let (client, gateway) = (Client::of(&cluster, 0), &cluster.manifest().gateways[0]);
    let target = gateway.split_once("://").unwrap().1;
    for allowed in 0.. {
        let import = |amount: u32| {
            let file = dir.path().join(format!("{allowed}-{amount}.csv"));
            fs::write(
                &file,
                format!("key,amount\nk{allowed},1\nk{allowed},1\nk{allowed},{amount}\n"),
            )
            .unwrap();
            let call = "--entity wallet --function deposit";
            format!("import {} --name n{allowed} {call} --gateways {gateway}", file.display())
        };
        let mut frozen = Frozen(Vec::new(), Arc::default());
        let is_last = frozen.add(&import(10), target, allowed..allowed + 1);
        let edited = import(100);
        let rivals = [&edited; 2].map(|it| Run::of(it)).map(Run::finish);
        let first = frozen.finish().remove(0);
        let wallet =
            client.commit(&format!("get-{allowed}"), &format!("wallet/k{allowed}/get"), "");
        let outcome = (
            wallet["balance"].as_u64().unwrap(),
            first.is_ok(),
            rivals[0].is_ok(),
            rivals[1].is_ok(),
        );
        let right = [(12, true, false, false), (102, false, true, true)];
        assert!(right.contains(&outcome), "at write {allowed}: {outcome:?} {first:?} {rivals:?}");
        if is_last {
            return assert!(allowed > 5);
        }
    }
}

#[test]
fn a_frozen_import_takes_no_id_that_a_rival_has_withdrawn_for_a_row_that_ran() {
    /// By then an import has noted its IDs, and has not sent its last row.
    const UNTIL_NOTED: usize = 4;
    let (dir, cluster) = start(OPTIONS);
    let (client, gateway) = (Client::of(&cluster, 0), &cluster.manifest().gateways[0]);
    let target = gateway.split_once("://").unwrap().1;
    for allowed in 0.. {
        let import = |amount: u32| {
            let file = dir.path().join(format!("{allowed}-{amount}.csv"));
            fs::write(&file, format!("key,amount\nk{allowed},1\nk{allowed},{amount}\n")).unwrap();
            let call = "--entity wallet --function deposit";
            format!("import {} --name n{allowed} {call} --gateways {gateway}", file.display())
        };
        let [mut first, mut second] = [(); 2].map(|()| Frozen(Vec::new(), Arc::default()));
        first.add(&import(10), target, UNTIL_NOTED..UNTIL_NOTED + 1);
        let edited = import(100);
        let is_last = second.add(&edited, target, allowed..allowed + 1);
        let third = Run::of(&edited).finish();
        let [second, first] = [second, first].map(|it| it.finish().remove(0));
        let wallet =
            client.commit(&format!("get-{allowed}"), &format!("wallet/k{allowed}/get"), "");
        let outcome =
            (wallet["balance"].as_u64().unwrap(), first.is_ok(), second.is_ok(), third.is_ok());
        let right = [(11, true, false, false), (101, false, true, true)];
        assert!(right.contains(&outcome), "at write {allowed}: {outcome:?} {second:?} {third:?}");
        if is_last {
            return assert!(allowed > 2);
        }
    }
}

#[test]
fn commands_that_change_a_folder_lose_nothing_when_they_run_at_once() {
    let at_once = |all: Vec<String>| {
        let runs = Vec::from_iter(all.iter().map(|it| Run::of(it)));
        Vec::from_iter(runs.into_iter().map(Run::finish))
    };
    let folder = tempfile::tempdir().unwrap();
    let keys = folder.path().display();
    assert!(at_once(vec![format!("credentials --dir {keys}"); 8]).iter().any(Result::is_ok));
    let token = |verb: &str, n: usize| format!("token {verb} name-{n}- --credentials {keys}");
    assert!(at_once((0..8).map(|n| token("add --admin", n)).collect()).iter().all(Result::is_ok));
    let changes = (0..8).flat_map(|n| [token("revoke", n), token("add --admin", n + 8)]);
    assert!(at_once(changes.collect()).iter().all(Result::is_ok));
    let listed = Run::of(&format!("token list --credentials {keys}")).finish().unwrap();
    assert!((0..16).all(|n| listed.contains(&format!("name-{n}-")) == (n >= 8)), "{listed}");

    let (dir, _cluster) = start(&[OPTIONS, &["--credentials", &keys.to_string()]].concat());
    let site = dir.path().display();
    let scaled = at_once([1, 3].map(|n| format!("scale --dir {site} --workers {n}")).into());
    let status = format!("status --json --dir {site} --token-file {keys}/admin.token");
    let status: Value = Run::of(&status).finish().unwrap().parse().unwrap();
    let workers = status["workers"].as_array().unwrap().len();
    assert!(scaled[usize::from(workers > 1)].is_ok(), "{workers} workers after {scaled:?}");
}
