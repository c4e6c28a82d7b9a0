//! A replicated folder on the bundled Kafka, as earlier releases made them, moves to the embedded log.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use epochwright_local::{Role, wait_until};
use serde_json::{Value, json};

use crate::client::Client;
use crate::{LARKSPUR, start};

fn sell(client: &Client, seats: std::ops::Range<u32>) {
    for n in seats {
        client.commit(&format!("d{n}"), &format!("wallet/{n}/deposit"), r#"{"amount": 7}"#);
        client.commit(
            &format!("l{n}"),
            &format!("seat/{n}/list"),
            r#"{"price": 5, "promoter": "p"}"#,
        );
        let hold = json!({"fan": n.to_string(), "seat": n.to_string(), "seconds": 600}).to_string();
        client.commit(&format!("p{n}"), &format!("hold/{n}/place"), &hold);
        client.commit(&format!("c{n}"), &format!("hold/{n}/confirm"), "");
    }
}

/// Each event once, without its cursor, and the last cursor.
fn events(client: &Client, after: &str) -> (Vec<String>, String) {
    let body = client.get(&format!("/v1/events/tickets?follow=false&after={after}")).body;
    let (mut events, mut cursor) = (Vec::new(), String::new());
    for line in body.as_str().expect("there are several").lines() {
        let mut event: Value = line.parse().unwrap();
        cursor = event["cursor"].take().as_str().unwrap().into();
        events.push(event.to_string());
    }
    events.sort();
    events.dedup();
    (events, cursor)
}

/// Cuts the second half off each of a broker's logs.
fn lose_tails(broker: &Path) {
    let logs = fs::read_dir(broker.join("data")).unwrap().map(|it| it.unwrap().path());
    let ours =
        logs.filter(|it| it.file_name().unwrap().to_str().unwrap().starts_with("epochwright"));
    let files = ours.flat_map(|log| fs::read_dir(log).unwrap()).map(|it| it.unwrap().path());
    let segments = Vec::from_iter(files.filter(|it| it.extension().is_some_and(|it| it == "log")));
    assert!(segments.len() > 9);
    for segment in segments {
        let file = File::options().write(true).open(segment).unwrap();
        file.set_len(file.metadata().unwrap().len() / 2).unwrap();
    }
}

#[test]
#[ignore = "slow: runs Kafka and Ceph"]
fn a_crashed_folder_opens_whole_although_a_broker_is_damaged_and_the_move_is_killed() {
    let (dir, mut cluster) = start(&["--replicated", "--on-kafka", "--partitions", "16"]);
    let client = Client::of(&cluster, 0);
    sell(&client, 0..12);
    let (early, cursor) = events(&client, "");
    sell(&client, 12..24);
    let (all, _) = events(&client, "");
    assert_eq!((early.len(), all.len()), (12, 24));
    cluster.kill_everything().unwrap();
    lose_tails(&dir.path().join("log-0"));

    let port = cluster.manifest().gateways[0].rsplit(':').next().unwrap().to_owned();
    let mut up = Command::new(*LARKSPUR);
    let mut up = up.args(["up", "--port", &port, "--dir"]).arg(dir.path()).spawn().unwrap();
    let is_moving = wait_until(Duration::from_secs(180), || dir.path().join("new-log-2").exists());
    up.kill().and_then(|()| up.wait()).unwrap();
    assert!(is_moving);

    cluster.start_again(&[]).unwrap();
    assert!(cluster.manifest().with_role(Role::Log).all(|it| it.option("--replicas").is_ok()));
    assert!(!dir.path().join("log-0/data").exists() && !dir.path().join("new-log-0").exists());
    let client = Client::of(&cluster, 0);
    assert_eq!(events(&client, "").0, all);
    sell(&client, 20..30);
    let (later, _) = events(&client, &cursor);
    assert_eq!(later.iter().filter(|it| !early.contains(it)).count(), 18);
    assert_eq!(client.call("sum", "promoter/p/get", "").body["result"]["sales"], 30);
}
