//! What `up` and the commands leave behind when an upgrade is interrupted or repeated, or meets a drain.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::process::Command;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use epochwright_local::{Role, http_client};
use serde_json::json;

use crate::rig::{Rig, Started, eventually};

/// Starts a command, and returns it with a reader of all that it has printed.
fn begin(rig: &Rig, edition: &str, subcommand: &str) -> (Started, impl Fn() -> String + use<>) {
    let path = rig.cluster.dir().join(format!("{subcommand}.log"));
    let (file, mut command) = (File::create(&path).unwrap(), Command::new(rig.program(edition)));
    command.args([subcommand, "--dir"]).arg(rig.cluster.dir());
    command.stdout(file.try_clone().unwrap()).stderr(file);
    (Started(command.spawn().unwrap()), move || fs::read_to_string(&path).unwrap())
}

/// Replaces the first gateway with a server that repeats its last status, as a gateway does that has
/// lost the log. Dropping the result ends it.
fn freeze_status(rig: &Rig) -> mpsc::Sender<()> {
    let url = &rig.cluster.manifest().gateways[0];
    let request = http_client(Duration::from_secs(60)).get(format!("{url}/v1/status"));
    let status = request.send().unwrap().error_for_status().unwrap().text().unwrap();
    rig.cluster.kill("gateway-0").unwrap();
    let address = url.strip_prefix("http://").unwrap();
    let listener = eventually("its port", || TcpListener::bind(address).ok());
    listener.set_nonblocking(true).unwrap();
    let (serving, ended) = mpsc::channel();
    std::thread::spawn(move || {
        while ended.recv_timeout(Duration::from_millis(5)) == Err(RecvTimeoutError::Timeout) {
            let Ok((mut socket, _)) = listener.accept() else { continue };
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            drop(write!(socket, "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n{status}"));
        }
    });
    serving
}

#[test]
fn up_keeps_workers_that_have_taken_over_although_a_gateway_is_behind() {
    let mut rig = Rig::start();
    let _behind = freeze_status(&rig);
    let (upgrade, said) = begin(&rig, "second", "upgrade");
    eventually("the handover", || said().contains("has taken over").then_some(()));
    drop(upgrade);
    eventually("`up` to list the new workers", || {
        let worker = rig.cluster.reread().unwrap().process("worker-0").unwrap();
        worker.command[0].ends_with("second").then_some(())
    });
    let (_gateway, client) = rig.add_gateway("second");
    assert_eq!(client.add("1", "ada"), (1, 2));
}

#[test]
fn upgrades_use_the_ports_of_stopped_runners_again() {
    let (mut rig, mut addresses) = (Rig::start(), BTreeSet::new());
    let editions = ["first-post", "second-post"];
    for edition in editions {
        fs::hard_link(rig.program("first"), rig.program(edition)).unwrap();
    }
    for edition in editions.repeat(2) {
        rig.upgrade(edition).unwrap();
        let runners = eventually("the old runners to stop", || {
            let runners = rig.cluster.reread().unwrap().with_role(Role::Runner).cloned();
            Some(Vec::from_iter(runners)).filter(|it| it.len() == 2)
        });
        assert!(runners.iter().all(|it| it.command[0].ends_with(edition)));
        addresses.extend(runners.into_iter().map(|it| it.metrics));
    }
    assert!(addresses.len() <= 4, "{addresses:?}");

    let url = format!("{}/v1/call/letter/a", rig.cluster.manifest().gateways[0]);
    let mut ids = 0..;
    let mut call = |function: &str| {
        let request = http_client(Duration::from_secs(5)).post(format!("{url}/{function}"));
        let request = request.header("idempotency-key", format!("letter-{}", ids.next()?));
        request.body(json!({}).to_string()).send().ok()?.error_for_status().ok()?.text().ok()
    };
    eventually("the call", || call("post"));
    eventually("its action", || call("stamp").filter(|it| it.contains(r#""none""#)));
}

#[test]
fn a_purge_asks_a_drained_cluster_for_each_erasure_only_once() {
    let rig = Rig::start();
    rig.upgrade("second").unwrap();
    rig.client.add("1", "ada");
    rig.upgrade("reverted").unwrap();
    let mut drain = rig.begin("reverted", "drain");
    drain.await_line("have quiesced");
    let (mut purge, said) = begin(&rig, "reverted", "purge");
    eventually("it to wait for the drain", || {
        let said = said();
        assert!(said.matches("Erasing").count() <= 1, "{said}");
        said.split_once("Erasing")?.1.contains("Waiting for a `drain`").then_some(())
    });
    drop(drain);
    assert!(eventually("the purge", || purge.0.try_wait().unwrap()).success(), "{}", said());
    assert!(rig.upgrade("second").unwrap_err().contains("a purge has erased"));
}
