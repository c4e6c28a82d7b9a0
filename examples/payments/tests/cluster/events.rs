//! Events on a real cluster: a reader that crashes, the webhook, retention, and a topic that fails.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::http::{HeaderMap, StatusCode};
use epochwright::client::{Client, Entities, Error, Event, Options, Outcome};
use parking_lot::Mutex;
use payments::invoice::{Invoice, Status};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::process::{Child, Command};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::timeout;

use crate::{PAYMENTS, ask_log, eventually, has_charges, ledger, metric, start};

/// A server on which `answer` takes each request's headers and body. Returns its URL.
async fn serve(
    answer: impl Fn(HeaderMap, Value) -> (StatusCode, String) + Clone + Send + Sync + 'static,
) -> Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}/", listener.local_addr()?);
    let handle = async move |headers, body: String| answer(headers, body.parse().unwrap());
    let router = axum::Router::new().route("/", axum::routing::post(handle));
    tokio::spawn(async { axum::serve(listener, router).await });
    Ok(url)
}

pub(crate) async fn check_out(client: &Client, orders: std::ops::Range<u64>) {
    let call = |n: u64| client.entity::<Invoice>(&n.to_string()).check_out("card".into(), n);
    JoinSet::from_iter(orders.map(call)).join_all().await.into_iter().for_each(Result::unwrap);
}

pub(crate) async fn read(
    client: &Client,
    topic: &str,
    after: Option<String>,
) -> Result<Vec<Event>, Error> {
    let (mut reader, mut events) = (client.events(topic).after(after).until_now(), Vec::new());
    while let Some(event) = reader.next().await? {
        events.push(event);
    }
    Ok(events)
}

/// A worker's eviction may repeat events.
fn first_copies(events: &[Event]) -> impl Iterator<Item = &Event> {
    let mut seen = BTreeSet::new();
    events.iter().filter(move |event| seen.insert(event.id()))
}

fn distinct(events: &[Event]) -> usize {
    first_copies(events).count()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_invoice_is_charged_once_whatever_crashes() -> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "3"])?;
    // By idempotency key, the amount. The provider charges, and then loses every seventh answer.
    let charges = Arc::new(Mutex::new(BTreeMap::new()));
    let ledger = charges.clone();
    let provider = serve(move |headers, charge| {
        let (key, cents) = (headers["idempotency-key"].clone(), charge["cents"].as_u64().unwrap());
        let is_new = ledger.lock().insert(key, cents).is_none();
        let status =
            if is_new && cents % 7 == 0 { StatusCode::BAD_GATEWAY } else { StatusCode::OK };
        (status, json!({"Paid": {"reference": cents.to_string()}}).to_string())
    });
    let mut charger = Command::new(env!("CARGO_BIN_EXE_charger"));
    charger.arg(provider.await?).arg(dir.path().join("cursor")).args(&cluster.manifest().gateways);
    let restart = tokio::spawn(async move {
        loop {
            let child = charger.kill_on_drop(true).output();
            timeout(Duration::from_millis(rand::random_range(20..2000)), child).await.ok();
        }
    });

    check_out(&client, 0..20).await;
    cluster.kill("worker-1")?;
    check_out(&client, 20..40).await;
    cluster.kill("gateway-0")?;
    check_out(&client, 40..60).await;
    block_in_place(|| {
        cluster.kill_everything()?;
        cluster.start_again(&["--workers", "2"])
    })?;
    for n in 0..60 {
        let paid = Some(Status::Paid { reference: n.to_string() });
        let order = client.entity::<Invoice>(&n.to_string());
        eventually("the order is paid", async || order.get().await.unwrap() == paid).await;
    }
    restart.abort();
    assert_eq!(BTreeSet::from_iter(charges.lock().values().copied()), (0..60).collect());
    assert_eq!(charges.lock().len(), 60);
    assert_eq!(distinct(&read(&client, "receipts", None).await?), 60);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn while_a_topic_takes_no_events_its_emitters_get_retry_and_none_is_lost() -> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "2"])?;
    let obstacle = dir.path().join("log-0/topics/receipts");
    fs::create_dir_all(obstacle.parent().unwrap())?;
    fs::write(&obstacle, "a file where the topic's folder should be")?;
    check_out(&client, 0..2).await;
    // Until this topic has its events, a slow disk can block it too, and the metric names none.
    read(&client, "charges", None).await?;
    let view = async || client.status().await.unwrap()["view"].as_u64().unwrap();
    let first_view = view().await;
    let declined = || Status::Declined { reason: "no".into() };
    client.entity::<Invoice>("0").settle(declined()).await?;

    let worker = cluster.manifest().processes.iter().find(|it| it.name == "worker-0");
    let metrics = worker.and_then(|it| it.metrics.clone()).unwrap();
    let blocked = || metric(&metrics, "epochwright_worker_blocked_topics");
    let mut let_through = 0;
    eventually("a call is refused", async || {
        eventually("the topic is blocked", async || blocked() == Some(1.0)).await;
        let call = client.prepare("invoice", "1", "settle", &json!({"status": declined()}));
        let reply = client.send(call.unwrap().unless_topic_blocked()).await.unwrap();
        if reply.outcome != Outcome::Committed {
            assert_eq!(
                (reply.outcome, &*reply.error.unwrap().code),
                (Outcome::Retry, "unavailable")
            );
            return true;
        }
        // A new view gives the log another 5 s. Nothing else excuses this.
        eventually("the view has changed", async || view().await > first_view).await;
        check_out(&client, 1..2).await;
        read(&client, "charges", None).await.unwrap();
        let_through += 1;
        false
    })
    .await;
    assert_eq!(client.entity::<Invoice>("1").get().await?, Some(Status::Pending));
    let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let hasty = Client::with_options(&cluster.manifest().gateways, options)?;
    assert!(matches!(read(&hasty, "receipts", None).await, Err(Error::Unreachable(_))));
    check_out(&client, 2..4).await;
    assert_eq!(distinct(&read(&client, "charges", None).await?), 4 + let_through);

    // The event is now only in a checkpoint.
    block_in_place(|| cluster.kill_everything())?;
    fs::remove_file(obstacle)?;
    block_in_place(|| cluster.start_again(&["--workers", "3"]))?;
    client.entity::<Invoice>("2").settle(declined()).await?;
    let receipts = read(&client, "receipts", None).await?;
    let count = |key: &str| first_copies(&receipts).filter(|event| event.key == key).count();
    assert_eq!(["0", "1", "2", "3"].map(count), [1, let_through, 1, 0]);
    Ok(())
}

/// What a webhook's receiver has accepted, and whether it is down.
#[derive(Default)]
struct Receiver {
    accepted: Vec<Value>,
    tried: BTreeSet<String>,
    is_down: bool,
}

struct Webhook {
    receiver: Arc<Mutex<Receiver>>,
    command: Command,
    metrics: String,
}

impl Webhook {
    /// Its receiver refuses each event of a decline once, so a later event could overtake it.
    async fn new(dir: &TempDir, topic: &str) -> Result<Self> {
        let receiver = Arc::new(Mutex::new(Receiver::default()));
        let shared = receiver.clone();
        let url = serve(move |headers, event| {
            let (mut receiver, id) = (shared.lock(), event["id"].as_str().unwrap());
            assert_eq!(headers["idempotency-key"], id);
            assert!(headers["webhook-signature"].as_bytes().starts_with(b"v1,"));
            let is_refused =
                event["value"]["Declined"].is_object() && receiver.tried.insert(id.into());
            if receiver.is_down || is_refused {
                return (StatusCode::INTERNAL_SERVER_ERROR, String::new());
            }
            receiver.accepted.push(event);
            (StatusCode::NO_CONTENT, String::new())
        });
        let [a, b] = rand::random::<[u8; 2]>();
        let address =
            TcpListener::bind(format!("127.{a}.{b}.3:0")).await?.local_addr()?.to_string();
        let mut command = Command::new(PAYMENTS);
        command.args(["webhook", topic, &url.await?, "--metrics-listen", &address]);
        command.arg("--cursor-file").arg(dir.path().join("cursor")).arg("--dir").arg(dir.path());
        command
            .env("EPOCHWRIGHT_WEBHOOK_SECRET", "a secret of more than 24 bytes")
            .kill_on_drop(true);
        Ok(Self { receiver, command, metrics: format!("http://{address}/metrics") })
    }

    fn start(&mut self) -> Result<Child> {
        Ok(self.command.spawn()?)
    }

    async fn await_metric(&self, name: &str, value: f64) {
        let name = format!("epochwright_webhook_{name}");
        eventually(&name, async || metric(&self.metrics, &name) == Some(value)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_delivers_in_order_across_failures_and_shows_its_backlog() -> Result<()> {
    let (dir, _cluster, client) = start(&["--workers", "2"])?;
    let mut webhook = Webhook::new(&dir, "receipts").await?;
    let pay_at_second_try = async |orders: std::ops::Range<u64>| {
        for status in
            [Status::Declined { reason: "no".into() }, Status::Paid { reference: "r".into() }]
        {
            check_out(&client, orders.clone()).await;
            let settle = |n: u64| client.entity::<Invoice>(&n.to_string()).settle(status.clone());
            JoinSet::from_iter(orders.clone().map(settle)).join_all().await;
        }
    };
    let mut process = webhook.start()?;
    pay_at_second_try(0..20).await;
    let early = read(&client, "receipts", None).await?.len();
    webhook.await_metric("delivered_total", early as f64).await;
    assert!(!webhook.command.output().await?.status.success(), "its cursor file is locked");
    let cursor = || fs::read_to_string(dir.path().join("cursor")).unwrap_or_default();
    let end = client.backlog("receipts", None).await?.end;
    eventually("the cursor is saved", async || cursor().trim() == end).await;

    webhook.receiver.lock().is_down = true;
    pay_at_second_try(20..30).await;
    let events = read(&client, "receipts", None).await?;
    let late = (events.len() - early) as f64;
    webhook.await_metric("backlog_events", late).await;
    process.kill().await?;
    // The first receiver stays down, since a request of the killed process may still reach it.
    let mut successor = Webhook::new(&dir, "receipts").await?;
    let _process = successor.start()?;
    successor.await_metric("delivered_total", late).await;
    successor.await_metric("backlog_events", 0.0).await;

    let accepted = [webhook, successor].map(|it| it.receiver.lock().accepted.clone()).concat();
    for order in (0..30).map(|it| it.to_string()) {
        let its_own = Vec::from_iter(events.iter().filter(|event| event.key == order).cloned());
        let delivered = accepted.iter().filter(|event| event["key"] == order);
        let delivered = Vec::from_iter(delivered.map(|event| event["id"].clone()));
        assert_eq!(delivered, Vec::from_iter(its_own.iter().map(Event::id)), "order {order}");
        let its_own = first_copies(&its_own).map(Event::id);
        let value = |id| &accepted.iter().find(|event| event["id"] == id).unwrap()["value"];
        let is_paid = Vec::from_iter(its_own.map(|id| value(id)["Paid"].is_object()));
        assert_eq!(is_paid, [false, true], "order {order}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn old_events_expire_and_their_readers_are_told() -> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "2", "--event-retention", "3s"])?;
    let mut cursors = Vec::new();
    for order in 0..2 {
        check_out(&client, order..order + 1).await;
        read(&client, "charges", None).await?;
        cursors.push(client.backlog("charges", None).await?.end);
    }
    eventually("they expire", async || {
        read(&client, "charges", None).await.is_ok_and(|it| it.is_empty())
    })
    .await;
    let files = || fs::read_dir(dir.path().join("log-0/topics/charges")).unwrap().flatten();
    let has_event = |file: fs::DirEntry| {
        fs::read(file.path()).is_ok_and(|it| it.windows(4).any(|it| it == b"card"))
    };
    eventually("they leave the disk", async || !files().any(has_event)).await;
    let behind = read(&client, "charges", Some(cursors[0].clone())).await;
    assert!(matches!(behind, Err(Error::Rejected(problem)) if problem.code == "cursor_expired"));
    assert!(read(&client, "charges", Some(cursors[1].clone())).await?.is_empty());

    fs::write(dir.path().join("cursor"), &cursors[0])?;
    let mut webhook = Webhook::new(&dir, "charges").await?;
    let mut process = webhook.start()?;
    webhook.await_metric("gaps_total", 1.0).await;
    process.kill().await?;
    // This event must not expire while the process starts, and so become part of the gap.
    block_in_place(|| {
        cluster.kill_everything()?;
        cluster.start_again(&["--workers", "2", "--event-retention", "1day"])
    })?;
    check_out(&client, 2..3).await;
    read(&client, "charges", None).await?;
    webhook.command.arg(format!("--accept-gap={}", cursors[0]));
    let _process = webhook.start()?;
    let accepted = || webhook.receiver.lock().accepted.clone();
    eventually("it goes on", async || !accepted().is_empty()).await;
    assert!(accepted().iter().all(|event| event["key"] == "2"), "{:?}", accepted());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_webhook_stops_at_a_gap_although_no_event_was_accepted_yet() -> Result<()> {
    let (dir, _cluster, client) = start(&["--workers", "1", "--event-retention", "2s"])?;
    let mut webhook = Webhook::new(&dir, "charges").await?;
    webhook.command.arg("--accept-gap=an-earlier-one");
    let mut process = webhook.start()?;
    eventually("it has a cursor", async || dir.path().join("cursor").exists()).await;
    process.kill().await?;
    let all_expire = async || {
        let is_empty = async || read(&client, "charges", None).await.is_ok_and(|it| it.is_empty());
        eventually("they expire", is_empty).await;
    };
    check_out(&client, 0..1).await;
    all_expire().await;

    let _process = webhook.start()?;
    webhook.await_metric("gaps_total", 1.0).await;
    check_out(&client, 1..2).await;
    all_expire().await;
    assert_eq!(webhook.receiver.lock().accepted, [0; 0]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_that_has_lost_events_goes_on_only_when_an_operator_says_so() -> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "1"])?;
    let earliest = client.backlog("charges", None).await?.start;
    check_out(&client, 0..3).await;
    let cursor = read(&client, "charges", None).await?.remove(0).cursor;
    block_in_place(|| cluster.kill_everything())?;
    fs::remove_dir_all(dir.path().join("log-0/topics/charges"))?;
    block_in_place(|| cluster.start_again(&["--workers", "1"]))?;
    let client = Client::new(&cluster.manifest().gateways)?;
    check_out(&client, 3..4).await;

    let refusal = read(&client, "charges", Some(cursor)).await.unwrap_err().to_string();
    assert!(refusal.contains("accept-loss charges"), "{refusal}");
    assert!(timeout(Duration::from_secs(1), read(&client, "charges", None)).await.is_err());
    let mut accept = Command::new(PAYMENTS);
    assert!(
        accept.args(["accept-loss", "charges", "--dir"]).arg(dir.path()).status().await?.success()
    );
    let events = read(&client, "charges", None).await?;
    assert_eq!(Vec::from_iter(first_copies(&events).map(|event| &*event.key)), ["3"]);
    let early = read(&client, "charges", Some(earliest)).await;
    assert!(matches!(early, Err(Error::Rejected(problem)) if problem.code == "cursor_expired"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_older_copy_of_a_topic_is_noticed_although_it_grows_again_before_anybody_looks()
-> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "2", "--no-restart"])?;
    let copy = |from: &str, to: &str| {
        let mut cp = std::process::Command::new("cp");
        assert!(cp.args(["-a", from, to]).current_dir(dir.path()).status().unwrap().success());
    };
    check_out(&client, 0..2).await;
    read(&client, "charges", None).await?;
    copy("log-0/topics/charges", "older");
    check_out(&client, 2..4).await;
    read(&client, "charges", None).await?;

    // The workers keep running, so their next look at the topic is a minute away.
    cluster.kill("log-0")?;
    fs::remove_dir_all(dir.path().join("log-0/topics/charges"))?;
    // The log would notice it by this note, which a disk can lose too.
    fs::remove_dir_all(dir.path().join("log-0/topic-ends"))?;
    copy("older", "log-0/topics/charges");
    cluster.revive("log-0")?;
    check_out(&client, 4..10).await;

    let url = format!("{}/v1/events/charges?follow=false", cluster.manifest().gateways[0]);
    eventually("it names the loss", async || {
        let response = reqwest::get(&url).await.unwrap();
        assert_eq!(response.status(), 503, "a reader was let past the gap");
        response.text().await.unwrap().contains("accept-loss charges")
    })
    .await;
    let mut accept = Command::new(PAYMENTS);
    assert!(
        accept.args(["accept-loss", "charges", "--dir"]).arg(dir.path()).status().await?.success()
    );
    check_out(&client, 10..11).await;
    assert_eq!(distinct(&read(&client, "charges", None).await?), 9);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn events_that_are_deleted_as_soon_as_their_topic_exists_count_as_lost() -> Result<()> {
    let (_dir, cluster, client) = start(&["--workers", "1"])?;
    let log = cluster.manifest().process("gateway-0")?.option("--log")?.parse()?;
    let log = &*epochwright_log::connect(&log).await?;
    let delete = async {
        while !has_charges(log).await {}
        ask_log(async || log.topics().trim("charges", &[1]).await).await
    };
    tokio::join!(check_out(&client, 0..1), delete);

    let url = format!("{}/v1/events/charges?follow=false", cluster.manifest().gateways[0]);
    eventually("it names the loss", async || {
        let response = reqwest::get(&url).await.unwrap();
        assert_eq!(response.status(), 503, "a reader was let past the gap");
        response.text().await.unwrap().contains("accept-loss charges")
    })
    .await;
    Ok(())
}

/// A worker may die just after its first publication.
#[tokio::test(flavor = "multi_thread")]
async fn a_topic_has_its_record_before_its_first_event() -> Result<()> {
    let (_dir, cluster, client) = start(&["--workers", "1"])?;
    let log = cluster.manifest().process("gateway-0")?.option("--log")?.parse()?;
    let log = &*epochwright_log::connect(&log).await?;
    let watch = async {
        while !has_charges(log).await {}
        ledger(log).await
    };
    assert!(tokio::join!(check_out(&client, 0..1), watch).1.get("charges").is_some());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_accepted_loss_keeps_new_events_at_the_offsets_of_purged_ones() -> Result<()> {
    let (dir, mut cluster, client) = start(&["--workers", "1", "--no-restart"])?;
    let run = async |program: &str, words: &[&str]| {
        let mut command = Command::new(program);
        assert!(command.args(words).current_dir(dir.path()).status().await.unwrap().success());
    };
    check_out(&client, 0..2).await;
    read(&client, "charges", None).await?;
    run("cp", &["-a", "log-0/topics/charges", "older"]).await;
    check_out(&client, 2..6).await;
    let last = read(&client, "charges", None).await?.pop().unwrap().cursor;
    run(PAYMENTS, &["purge", "--dir", ".", "--events", &format!("charges={last}")]).await;

    cluster.kill("log-0")?;
    fs::remove_dir_all(dir.path().join("log-0/topics/charges"))?;
    fs::remove_dir_all(dir.path().join("log-0/topic-ends"))?;
    run("cp", &["-a", "older", "log-0/topics/charges"]).await;
    cluster.revive("log-0")?;
    check_out(&client, 10..16).await;
    let url = format!("{}/v1/events/charges?follow=false", cluster.manifest().gateways[0]);
    let says = async || reqwest::get(&url).await.unwrap().text().await.unwrap();
    eventually("it names the loss", async || says().await.contains("accept-loss")).await;
    run(PAYMENTS, &["accept-loss", "charges", "--dir", "."]).await;
    let events = read(&client, "charges", None).await?;
    let orders = BTreeSet::from_iter(events.iter().map(|it| it.key.parse::<u64>().unwrap()));
    assert_eq!(orders, (10..16).collect());
    Ok(())
}
