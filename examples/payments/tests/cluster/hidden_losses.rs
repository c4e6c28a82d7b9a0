//! Losses of events that a topic's bounds do not show.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use epochwright::client::Entities;
use epochwright_cluster::{ControlRecord, TopicChange, TopicLedger, TopicRecord};
use epochwright_infra::Cluster;
use epochwright_log::{Log, Stream};
use futures::future::join_all;
use payments::invoice::{Invoice, Status};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::{Child, Command};

use crate::events::{check_out, read};
use crate::{PAYMENTS, ask_log, eventually, has_charges, ledger, start};

/// Which of the log's answers to events do not come back.
#[derive(Default)]
struct Loses {
    next: AtomicBool,
    all_but_refusals: AtomicBool,
}

/// Passes a connection on to the log.
async fn relay(mut worker: TcpStream, log: String, loses: Arc<Loses>) -> Result<()> {
    let mut log = TcpStream::connect(log).await?;
    let (mut asked, mut answer, mut is_doomed) = (Vec::new(), [0; 4096], false);
    let has = |bytes: &[u8], word: &[u8]| bytes.windows(word.len()).any(|it| it == word);
    loop {
        let old = asked.len();
        asked.reserve(1 << 16);
        tokio::select! {
            count = worker.read_buf(&mut asked) => {
                anyhow::ensure!(count? > 0);
                is_doomed |= has(&asked[..asked.len().min(100)], b"charges")
                    && has(&asked[old..], b"position")
                    && loses.next.swap(false, Ordering::SeqCst);
                log.write_all(&asked[old..]).await?;
            }
            count = log.read(&mut answer) => {
                let count = count?;
                anyhow::ensure!(count > 0 && !is_doomed);
                let is_lost = loses.all_but_refusals.load(Ordering::SeqCst)
                    && has(&asked[..asked.len().min(100)], b"charges")
                    && has(&asked, b"position")
                    && !has(&answer[..count], b"older copy");
                anyhow::ensure!(!is_lost);
                worker.write_all(&answer[..count]).await?;
            }
        }
    }
}

async fn get_all(cluster: &Cluster) -> reqwest::Response {
    let url = format!("{}/v1/events/charges?follow=false", cluster.manifest().gateways[0]);
    reqwest::get(&url).await.unwrap()
}

/// Starts the worker again, behind a [`relay`].
async fn relay_worker(cluster: &Cluster) -> Result<(Child, Arc<Loses>)> {
    let worker = cluster.manifest().process("worker-0")?.clone();
    let log = worker.option("--log")?.rsplit('/').next().unwrap().to_owned();
    let (listener, loses) = (TcpListener::bind("127.0.0.1:0").await?, Arc::<Loses>::default());
    let proxy = listener.local_addr()?.to_string();
    let mut command = Command::new(&worker.command[0]);
    command.args(worker.command[1..].iter().map(|it| it.replace(&log, &proxy))).kill_on_drop(true);
    let switch = loses.clone();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay(socket, log.clone(), switch.clone()));
        }
    });
    cluster.kill("worker-0")?;
    Ok((command.spawn()?, loses))
}

async fn copy_topic(cluster: &Cluster) -> Result<()> {
    let paths = ["log-0/topics/charges", "older"].map(|it| cluster.dir().join(it));
    assert!(Command::new("cp").arg("-a").args(paths).status().await?.success());
    Ok(())
}

fn put_older_copy_back(cluster: &mut Cluster) -> Result<()> {
    let topic = cluster.dir().join("log-0/topics/charges");
    cluster.kill("log-0")?;
    fs::remove_dir_all(&topic)?;
    fs::remove_dir_all(cluster.dir().join("log-0/topic-ends"))?;
    fs::rename(cluster.dir().join("older"), topic)?;
    cluster.revive("log-0")
}

async fn await_the_loss(cluster: &Cluster) {
    eventually("it names the loss", async || {
        let response = get_all(cluster).await;
        assert_eq!(response.status(), 503, "a reader was let past the gap");
        response.text().await.unwrap().contains("accept-loss charges")
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeat_does_not_make_up_for_an_event_that_an_older_copy_lacks() -> Result<()> {
    let (_dir, mut cluster, client) = start(&["--workers", "1", "--no-restart"])?;
    let (_worker, loses) = relay_worker(&cluster).await?;

    check_out(&client, 0..1).await;
    read(&client, "charges", None).await?;
    loses.next.store(true, Ordering::SeqCst);
    check_out(&client, 1..2).await;
    assert!(read(&client, "charges", None).await?.len() > 2, "a repeat alone is no loss");
    copy_topic(&cluster).await?;
    check_out(&client, 2..3).await;
    read(&client, "charges", None).await?;

    put_older_copy_back(&mut cluster)?;
    loses.next.store(true, Ordering::SeqCst);
    check_out(&client, 3..4).await;
    await_the_loss(&cluster).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_whose_worker_dies_before_its_answer_hides_no_lost_event() -> Result<()> {
    let options = ["--workers", "1", "--runners", "0", "--no-restart"];
    let (dir, mut cluster, client) = start(&options)?;
    let (mut worker, loses) = relay_worker(&cluster).await?;
    check_out(&client, 0..1).await;
    read(&client, "charges", None).await?;
    copy_topic(&cluster).await?;
    check_out(&client, 1..2).await;
    read(&client, "charges", None).await?;

    put_older_copy_back(&mut cluster)?;
    let log = cluster.manifest().process("gateway-0")?.option("--log")?.parse()?;
    let log = epochwright_log::connect(&log).await?;
    let end = async || ask_log(async || log.topics().bounds("charges").await).await[0].end;
    let older_end = end().await;
    loses.all_but_refusals.store(true, Ordering::SeqCst);
    check_out(&client, 2..3).await;
    eventually("the worker goes on after the refusal", async || end().await > older_end).await;
    worker.kill().await?;
    cluster.kill("worker-0")?;
    cluster.revive("worker-0")?;
    check_out(&client, 3..4).await;
    await_the_loss(&cluster).await;

    let mut accept = Command::new(PAYMENTS);
    accept.args(["accept-loss", "charges", "--dir"]).arg(dir.path());
    let output = accept.output().await?;
    assert!(output.status.success(), "{output:?}");
    check_out(&client, 4..5).await;
    eventually("later events are served", async || {
        get_all(&cluster).await.text().await.unwrap().contains(r#""key":"4""#)
    })
    .await;
    Ok(())
}

async fn propose(log: &dyn Log, change: TopicChange) {
    let record = ControlRecord::TopicChange(change);
    ask_log(async || log.append(Stream::Control, record.encode().into()).await).await;
}

/// Fills the ledger. These topics have events, so none gives up its place.
async fn add_other_topics(log: &dyn Log, count: u32) {
    let (empty, mut record) = (TopicLedger::default(), TopicRecord::default());
    empty.age(&mut record, std::slice::from_ref(&(0..1)), None);
    let other = |number: u32| empty.change(&format!("other-{number}"), Some(record.clone()));
    join_all((0..count).map(|it| propose(log, other(it)))).await;
    eventually("the ledger is full", async || ledger(log).await.is_full()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_topic_gets_no_event_until_the_ledger_has_room_for_it() -> Result<()> {
    let (_dir, cluster, client) = start(&["--workers", "1"])?;
    let log = cluster.manifest().process("gateway-0")?.option("--log")?.parse()?;
    let log = &*epochwright_log::connect(&log).await?;
    add_other_topics(log, 4096).await;

    check_out(&client, 0..1).await;
    let status = get_all(&cluster).await.status();
    let bounds = ask_log(async || log.topics().bounds("charges").await).await;
    assert_eq!(bounds, [], "nothing would show the loss of these");
    assert_eq!(status, 503);
    eventually("the event is served", async || {
        propose(log, ledger(log).await.change("other-0", None)).await;
        get_all(&cluster).await.text().await.unwrap().contains("position")
    })
    .await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn expired_events_do_not_return_when_their_topic_gives_up_its_place() -> Result<()> {
    let (_dir, cluster, client) = start(&["--workers", "1"])?;
    let log = cluster.manifest().process("gateway-0")?.option("--log")?.parse()?;
    let log = &*epochwright_log::connect(&log).await?;
    for order in 0.. {
        check_out(&client, order..order + 1).await;
        assert!(!read(&client, "charges", None).await?.is_empty());
        // Worker 0 looks at a new topic at once, and then not for a minute. If it trims this one, start over.
        tokio::time::sleep(Duration::from_secs(1)).await;

        // This is what a worker leaves that stops between dropping the events and trimming the log.
        eventually("the events have expired", async || {
            let ledger = ledger(log).await;
            let bounds = ask_log(async || log.topics().bounds("charges").await).await;
            let Some(mut record) = ledger.get("charges").cloned() else { return false };
            ledger.age(&mut record, &bounds, None);
            ledger.age(&mut record, &bounds, Some(Duration::ZERO));
            record.starts = bounds.iter().map(|kept| (kept.end, None)).collect();
            if ledger.get("charges") == Some(&record) {
                return true;
            }
            propose(log, ledger.change("charges", Some(record))).await;
            false
        })
        .await;
        if has_charges(log).await {
            break;
        }
        assert!(order < 10, "the log never kept the expired events");
    }
    let is_empty = async || read(&client, "charges", None).await.is_ok_and(|it| it.is_empty());
    eventually("the gateway knows that", is_empty).await;

    add_other_topics(log, 4095).await;
    client.entity::<Invoice>("0").settle(Status::Declined { reason: "no".into() }).await?;
    eventually("another topic has its place", async || {
        read(&client, "receipts", None).await.is_ok_and(|events| !events.is_empty())
    })
    .await;
    assert!(read(&client, "charges", None).await?.is_empty(), "an expired event was served again");
    Ok(())
}
