//! Holds on a real cluster, with every timer and event checked against a serial model.

use std::fs;
use std::io::{BufRead, BufReader};
use std::ops::ControlFlow;
use std::os::unix::fs::FileExt;
use std::sync::mpsc;
use std::time::Duration;

use epochwright_local::http_client;
use larkspur_bench::{Options, Phase, Workload};
use serde_json::json;

use crate::client::{Client, eventually};
use crate::start;

#[test]
fn timers_run_once_through_a_lost_worker_and_a_restart_on_other_workers() {
    let (_dir, mut cluster) = start(&["--workers", "3", "--no-restart"]);
    let mut options = Options::new(cluster.manifest().gateways.clone());
    (options.rate, options.read_rate, options.duration) = (600, 100, Duration::from_secs(6));
    (options.scale.hold_seconds, options.seed) = (4, Some(1));

    let (passed, seconds) = mpsc::channel();
    let load = std::thread::spawn(move || {
        larkspur_bench::run(Workload::Hold, &options, move |progress| {
            let _ =
                (progress.phase == Phase::Load).then(|| passed.send(progress.elapsed.as_secs()));
            ControlFlow::Continue(())
        })
    });
    seconds.iter().find(|second| *second >= 2).unwrap();
    cluster.kill("worker-1").unwrap();
    seconds.iter().find(|second| *second >= 4).unwrap();
    cluster.kill_everything().unwrap();
    cluster.start_again(&["--workers", "2"]).unwrap();

    let report = load.join().unwrap().unwrap();
    assert!(report.passed(), "{report}");
    let holds = report.check.unwrap().holds.unwrap();
    assert!(holds.confirmed > 100 && holds.lapsed > 100 && holds.failed_timers > 0, "{holds:?}");
}

/// Emits an event with this key to the topic `tickets`.
fn emit(client: &Client, key: &str) {
    let commit =
        |path: &str, arguments: &str| client.commit(&format!("{key} {path}"), path, arguments);
    commit("wallet/ada/deposit", r#"{"amount": 5}"#);
    commit(&format!("seat/{key}/list"), r#"{"price": 5, "promoter": "p"}"#);
    let hold = json!({"fan": "ada", "seat": key, "seconds": 600});
    commit(&format!("hold/{key}/place"), &hold.to_string());
    commit(&format!("hold/{key}/confirm"), "");
}

/// Each reader has a connection to the embedded log, and shells usually allow only 1,024 open files.
#[test]
fn readers_of_events_cannot_use_up_the_open_files_of_a_log_that_was_started_by_hand() {
    let (_dir, cluster) = start(&["--workers", "1", "--partitions", "8", "--no-restart"]);
    let (manifest, client) = (cluster.manifest(), Client::of(&cluster, 0));

    cluster.kill("log-0").unwrap();
    let mut log = manifest.process("log-0").unwrap().clone();
    log.command.splice(..0, ["sh", "-c", r#"ulimit -Sn 100; exec "$@""#, "sh"].map(String::from));
    let mut log = log.spawn().unwrap();
    emit(&client, "first");

    let (http, url) = (
        http_client(Duration::from_secs(120)),
        format!("{}/v1/events/tickets", manifest.gateways[0]),
    );
    let has =
        |stream: &mut BufReader<_>, key| stream.lines().any(|line| line.unwrap().contains(key));
    let open = |_| {
        let response =
            eventually("a stream", || http.get(&url).send().ok()?.error_for_status().ok());
        let mut stream = BufReader::new(response);
        assert!(has(&mut stream, "first"));
        stream
    };
    let mut streams = Vec::from_iter((0..150).map(open));
    emit(&client, "second");
    assert!(streams.iter_mut().all(|stream| has(stream, "second")));
    log.kill().and_then(|()| log.wait()).unwrap();
}

#[test]
fn a_stream_of_events_outlasts_a_short_stall_of_the_log_but_not_an_outage() {
    let (_dir, cluster) = start(&["--workers", "1", "--partitions", "8"]);
    let (manifest, client) = (cluster.manifest(), Client::of(&cluster, 0));
    emit(&client, "first");
    client.get("/v1/events/tickets?follow=false");
    let url = format!("{}/v1/events/tickets", manifest.gateways[0]);
    let http = http_client(Duration::from_secs(120));
    let response = eventually("a stream", || http.get(&url).send().ok()?.error_for_status().ok());
    let mut lines = BufReader::new(response).lines();
    assert!(lines.any(|line| line.unwrap().contains("first")));

    // The stream's reader of the log gives up after 3 s, and the first attempt to replace it after 4 s.
    cluster.freeze("log-0").unwrap();
    std::thread::sleep(Duration::from_millis(4500));
    cluster.thaw("log-0").unwrap();
    emit(&client, "second");
    assert!(lines.any(|line| line.unwrap().contains("second")));

    cluster.freeze("log-0").unwrap();
    assert!(lines.any(|line| line.is_err()));
    cluster.thaw("log-0").unwrap();
    let log = || fs::read_to_string(&manifest.process("gateway-0").unwrap().log_file).unwrap();
    eventually("the reason", || log().contains("a stream of events breaks off").then_some(()));
}

#[test]
fn a_gateway_logs_why_a_stream_of_events_breaks_off() {
    let (dir, cluster) = start(&["--workers", "1", "--partitions", "8"]);
    let client = Client::of(&cluster, 0);
    emit(&client, "first");
    client.get("/v1/events/tickets?follow=false");
    let segment = dir.path().join(format!("log-0/topics/tickets/{:020}.segment", 0));
    let segment = fs::File::options().write(true).open(segment).unwrap();
    segment.write_all_at(b"damage", 40).unwrap();

    let url = format!("{}/v1/events/tickets?follow=false", cluster.manifest().gateways[0]);
    assert!(epochwright_infra::get(&url, Duration::from_secs(120)).is_err());
    let log =
        fs::read_to_string(&cluster.manifest().process("gateway-0").unwrap().log_file).unwrap();
    assert!(log.contains("tickets") && log.contains("fails its checksum"), "{log}");
}
