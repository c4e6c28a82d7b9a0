//! Watches and shared reads, on real processes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Lines};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use epochwright::client::{Client as RustClient, Entities, Error, Options};
use epochwright_infra::Cluster;
use epochwright_local::http_client;
use larkspur::Wallet;
use reqwest::blocking::{RequestBuilder, Response};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::client::{Client, eventually};
use crate::start;

const PATIENCE: Duration = Duration::from_secs(90);

/// The replies of a stream of server-sent events.
struct Replies(Lines<BufReader<Response>>);

impl Replies {
    fn of(request: RequestBuilder) -> Self {
        let response = eventually("a stream", || {
            Some(request.try_clone()?.send().unwrap()).filter(|it| it.status() != 503)
        });
        assert_eq!(response.headers()["content-type"], "text/event-stream", "{response:?}");
        Self(BufReader::new(response).lines())
    }

    fn watch(cluster: &Cluster, path: &str) -> Self {
        Self::of(http_client(PATIENCE).get(url(cluster, &format!("/{path}"))))
    }

    fn next(&mut self) -> Option<Value> {
        let mut lines = self.0.by_ref().map(Result::unwrap).take(100);
        lines.find_map(|line| Some(line.strip_prefix("data: ")?.parse().unwrap()))
    }

    fn result(&mut self) -> Value {
        self.next().unwrap()["result"].take()
    }
}

fn url(cluster: &Cluster, rest: &str) -> String {
    format!("{}/v1/watch{rest}", cluster.manifest().gateways[0])
}

fn metric(client: &Client, name: &str) -> u64 {
    let (text, name) = (client.get("/metrics").body, format!("epochwright_gateway_{name} "));
    text.as_str().unwrap().lines().find_map(|it| it.strip_prefix(&name)).unwrap().parse().unwrap()
}

#[test]
fn a_watch_follows_entities_that_other_workers_create_change_and_delete() {
    let (_dir, cluster) = start(&["--workers", "3", "--gateways", "2"]);
    let (client, other) = (Client::of(&cluster, 0), Client::of(&cluster, 1));
    let wallets = Vec::from_iter((0..20).map(|n| format!("w{n}")));
    let args = json!({"wallets": wallets, "promoters": []});
    let mut total = Replies::watch(&cluster, &format!("report/r/total?args={args}"));
    assert_eq!(total.result()["total"], 0);
    for (count, wallet) in (1..).zip(&wallets) {
        let call = other.call(wallet, &format!("wallet/{wallet}/deposit"), r#"{"amount": 1}"#);
        let reply = total.next().unwrap();
        assert_eq!(
            (&reply["outcome"], &reply["result"]["total"]),
            (&json!("committed"), &json!(count))
        );
        assert!(reply["position"][0].as_i64() >= Some(call.position()[0]));
    }

    let mut profile = Replies::watch(&cluster, "wallet/ada/profile");
    assert_eq!(profile.result()["profile"], "");
    for text in ["a".repeat(100_000), "b".repeat(100_000)] {
        other.commit(&text[..1], "wallet/ada/set_profile", &json!({"profile": text}).to_string());
        assert!(profile.result()["profile"] == text);
    }
    other.commit("close", "wallet/ada/close", "");
    assert_eq!(profile.result()["profile"], "");

    assert_eq!(metric(&client, "watchers"), 2);
    drop((total, profile));
    eventually("the watches to end", || (metric(&client, "watchers") == 0).then_some(()));
}

#[test]
fn a_watch_that_cannot_be_a_read_is_rejected_and_an_abort_is_a_value() {
    let (_dir, cluster) = start(&["--workers", "1"]);
    let client = Client::of(&cluster, 0);
    for (path, error) in [
        (r#"wallet/ada/deposit?args={"amount":1}"#, (400, "not_read_only")),
        (r#"wallet/ada/get?args={"amount":1}"#, (400, "bad_request")),
        ("wallet/ada/get?args=[", (400, "bad_request")),
        ("wallet/ada/get?args=%ff", (400, "bad_request")),
        ("wallet/ada/get?amount=1", (400, "bad_request")),
        ("wallet/ada", (400, "bad_request")),
        (r#"wallet/ada/debit?args={"amount":1}"#, (404, "unknown_function")),
    ] {
        assert_eq!(client.get(&format!("/v1/watch/{path}")).error(), error, "{path}");
    }

    let transfer = r#"wallet/ada/transfer?args={"to":"bo","amount":1}"#;
    let mut transfer = Replies::watch(&cluster, transfer);
    assert_eq!(transfer.next().unwrap()["error"]["code"], "insufficient_funds");
    let lines = [
        json!({"id": "good", "entity": "wallet", "key": "ada", "function": "get"}),
        json!({"id": "unknown", "entity": "wallet", "key": "ada", "function": "nothing"}),
        json!({"id": "writes", "entity": "wallet", "key": "bo", "function": "deposit", "args": {"amount": 1}}),
        json!({"entity": "wallet", "key": "ada", "function": "get"}),
    ];
    let body = String::from_iter(lines.map(|line| format!("{line}\n")));
    let mut many = Replies::of(http_client(PATIENCE).post(url(&cluster, "")).body(body));
    let first = [(); 4].map(|()| many.next().unwrap());
    let codes = BTreeMap::from(
        first.each_ref().map(|it| (it["id"].as_str(), it["error"]["code"].as_str())),
    );
    let expected = [
        (None, Some("bad_request")),
        (Some("good"), None),
        (Some("unknown"), Some("unknown_function")),
        (Some("writes"), Some("not_read_only")),
    ];
    assert_eq!(codes, expected.into());

    client.commit("d", "wallet/ada/deposit", r#"{"amount": 1}"#);
    assert_eq!(many.result()["balance"], 1);
    assert_eq!(transfer.next().unwrap()["error"]["code"], "not_read_only");
    assert_eq!(transfer.next(), None);
}

/// The exact counts are tested with `SharedReads`. Here a busy machine may add runs, but not for each client.
#[test]
fn equal_reads_and_watches_share_their_runs() {
    const CLIENTS: u64 = 5000;
    let (_dir, cluster) = start(&["--workers", "2"]);
    let client = Client::of(&cluster, 0);
    let line = |n| json!({"id": format!("{n}"), "read": true, "entity": "wallet", "key": "ada", "function": "get"});
    let lines = String::from_iter((0..CLIENTS).map(|n| format!("{}\n", line(n))));
    let mut watches =
        Replies::of(http_client(PATIENCE).post(url(&cluster, "")).body(lines.clone()));
    for balance in 0..3 {
        assert!((0..CLIENTS).all(|_| watches.result()["balance"] == balance));
        let replies = client.batch(&lines);
        assert!(
            replies.iter().filter(|it| it["result"]["balance"] == balance).count()
                == CLIENTS as usize
        );
        client.commit(&format!("d{balance}"), "wallet/ada/deposit", r#"{"amount": 1}"#);
    }
    assert!(metric(&client, "read_runs_total") < CLIENTS / 5);
}

#[test]
fn a_clients_watch_shows_its_own_calls() -> Result<(), Error> {
    let (_dir, cluster) = start(&["--workers", "2", "--gateways", "2"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = RustClient::new(&cluster.manifest().gateways)?;
        let mut ada = client.watch_entity::<Wallet>("ada").get()?;
        let mut bo = client.watch_entity::<Wallet>("bo").get()?;
        assert_eq!(ada.next().await?.balance, 0);
        for round in 1..=10 {
            // The first deposit's value is there to be taken, and out of date.
            client.entity::<Wallet>("ada").deposit(1).await?;
            sleep(Duration::from_millis(15 * round)).await;
            client.entity::<Wallet>("ada").deposit(1).await?;
            assert_eq!(ada.next().await?.balance as u64, 2 * round);
        }
        // Its first value is older than all those calls, and no other will come.
        assert_eq!(bo.next().await?.balance, 0);
        let mut writer = client.watch_entity::<Wallet>("bo").deposit(1)?;
        assert!(
            matches!(writer.next().await, Err(Error::Rejected(it)) if it.code == "not_read_only")
        );
        Ok(())
    })
}

/// Records what watchers see while deposits go on and nodes fail. Each value must be the sum of exactly the
/// committed deposits up to its position.
#[test]
fn under_faults_no_watcher_sees_an_uncommitted_value_goes_back_or_ends_on_a_stale_one() {
    const WALLETS: usize = 12;
    let (_dir, mut cluster) = start(&["--workers", "3", "--gateways", "2", "--no-restart"]);
    let (runtime, is_over) =
        (tokio::runtime::Runtime::new().unwrap(), Arc::new(AtomicBool::new(false)));
    let (_inside, gateways) = (runtime.enter(), cluster.manifest().gateways.clone());
    let connect = |gateways: &[String]| {
        RustClient::with_options(gateways, Options { timeout: PATIENCE, ..Options::default() })
            .unwrap()
    };
    let key = |wallet: usize| format!("w{wallet}");
    let (payer, deposits) = (connect(&gateways), Arc::new(Mutex::new(Vec::new())));
    let payers = Vec::from_iter((0..WALLETS).map(|wallet| {
        let (payer, deposits, is_over) = (payer.clone(), deposits.clone(), is_over.clone());
        tokio::spawn(async move {
            while !is_over.load(Relaxed) {
                let amount = rand::random_range(1..1_000_000_u64);
                let call =
                    payer.prepare("wallet", &key(wallet), "deposit", &json!({"amount": amount}));
                let position = payer.send(call.unwrap()).await.unwrap().position.unwrap();
                deposits.lock().unwrap().push((position, wallet, amount));
                sleep(Duration::from_millis(rand::random_range(0..=1 << wallet))).await;
            }
        })
    }));
    let mut records = Vec::new();
    for client in [&gateways[..1], &gateways[1..], &gateways[..]].map(connect) {
        for wallets in (0..WALLETS).flat_map(|wallet| [wallet..wallet + 1, wallet..WALLETS]) {
            let args =
                json!({"wallets": Vec::from_iter(wallets.clone().map(key)), "promoters": []});
            let mut watch = client.watch::<Value>("report", "r", "total", args).unwrap();
            let (record, seen) = tokio::sync::watch::channel(Vec::new());
            records.push((wallets, seen));
            tokio::spawn(async move {
                while let Ok(reply) = watch.next_reply().await {
                    let position = reply.position.clone().unwrap();
                    let total = reply.into_result::<Value>().unwrap()["total"].as_u64().unwrap();
                    record.send_modify(|seen| seen.push((position, total)));
                }
            });
        }
    }

    let go_on = |records: &[(_, tokio::sync::watch::Receiver<Vec<_>>)]| {
        let goal = records[1].1.borrow().len() + 5;
        eventually("more values", || (records[1].1.borrow().len() >= goal).then_some(()));
    };
    for node in ["worker-1", "gateway-0", "worker-0", "gateway-1", "log-0"] {
        go_on(&records);
        cluster.kill(node).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        cluster.revive(node).unwrap();
    }
    for node in ["gateway-0", "worker-2"] {
        go_on(&records);
        cluster.freeze(node).unwrap();
        std::thread::sleep(Duration::from_secs(2));
        cluster.thaw(node).unwrap();
    }
    go_on(&records);
    // The last deposits meet a failover.
    cluster.kill("worker-2").unwrap();
    is_over.store(true, Relaxed);
    payers.into_iter().for_each(|payer| runtime.block_on(payer).unwrap());

    let deposits = deposits.lock().unwrap();
    for (wallets, mut seen) in records {
        let sum_up_to = |position: &[i64]| -> u64 {
            let watched = deposits.iter().filter(|(_, wallet, _)| wallets.contains(wallet));
            watched.filter(|(at, ..)| **at <= *position).map(|(.., amount)| amount).sum()
        };
        let last = sum_up_to(&[i64::MAX]);
        let ending = seen.wait_for(|seen| seen.last().is_some_and(|(_, total)| *total == last));
        let seen =
            runtime.block_on(timeout(PATIENCE, ending)).expect("it ends on a stale value").unwrap();
        assert!(seen.is_sorted(), "{wallets:?} goes back: {seen:?}");
        for (position, total) in &*seen {
            assert_eq!(*total, sum_up_to(position), "{wallets:?} at {position:?}");
        }
    }
}
