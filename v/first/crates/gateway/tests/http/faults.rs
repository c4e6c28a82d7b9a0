//! The log and the workers misbehave.

use std::time::Duration;

use epochwright_gateway::serve;
use futures::future::{join_all, pending};
use tokio::net::TcpListener;

use crate::client::{Client, eventually, line};
use crate::cluster::{Cluster, Echo, SHARDS};

/// Enough calls, one after another, to meet every shard.
async fn calls_commit(client: Client) {
    for id in 0..3 * SHARDS {
        assert_eq!(client.call(&id.to_string(), "echo/k/say", "").await.summary(), "200 committed");
    }
}

#[tokio::test]
async fn frozen_and_failing_shards_are_passed_over() {
    let (cluster, gateway) = Cluster::start().await;
    cluster.change(|state| (state.frozen, state.failing) = ([0, 1].into(), [2].into()));
    calls_commit(Client::new(gateway)).await;
}

#[tokio::test]
async fn a_call_outlasts_a_short_outage_of_every_shard() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.failing = (0..SHARDS).collect());
    let call = tokio::spawn(client.call("a", "echo/k/say", ""));
    eventually(async || client.metric("append_failures_total").await > SHARDS.into()).await;
    cluster.change(|state| state.failing.clear());
    assert_eq!(call.await.unwrap().summary(), "200 committed");
}

#[tokio::test]
async fn calls_leave_a_shard_that_epochs_pass_over() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.unread = [1].into());
    let calls = join_all((0..40).map(async |id| {
        tokio::time::sleep(Duration::from_millis(id * 25)).await;
        client.call(&id.to_string(), "echo/k/say", "").await.summary()
    }));
    // The last calls are rescued only if epochs go on after them.
    let traffic = async {
        loop {
            tokio::spawn(client.get("/v1/requests/traffic"));
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        replies = calls => assert_eq!(replies, ["200 committed"; 40]),
        () = traffic => {}
    }
}

#[tokio::test]
async fn lost_replies_are_asked_for_again() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    for loss in ["silence", "connection", "worker"] {
        cluster.change(|state| state.mute_epochs = 1);
        let call = tokio::spawn(client.call(loss, "echo/k/say", ""));
        cluster.until(|state| state.mute_epochs == 0).await;
        match loss {
            "connection" => cluster.change(|state| state.hang_up()),
            "worker" => cluster.replace_worker().await,
            _ => {}
        }
        assert_eq!(call.await.unwrap().summary(), "200 committed");
    }
}

#[tokio::test]
async fn a_trim_of_the_control_log_that_overtakes_the_gateway_is_survived() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    // Two epochs and a trim, before the gateway can read either: this test has one thread.
    cluster.change(|state| state.unread = (0..SHARDS).collect());
    let mut calls = Vec::new();
    for id in 0..SHARDS {
        calls.push(tokio::spawn(async move { client.batch(line(id, "k")).await }));
        cluster.until(|state| state.records > id.into()).await;
    }
    for shard in 0..SHARDS {
        cluster.change(|state| assert!(state.unread.remove(&shard)));
    }
    cluster.change(|state| state.trim_control());

    eventually(async || client.get("/v1/status").await.json()["epoch"] == SHARDS).await;
    cluster.replace_worker().await;
    calls_commit(client).await;
}

#[tokio::test]
async fn it_is_ready_only_while_calls_can_commit() {
    let cluster = Cluster::default();
    let client = Client::new(cluster.start_gateway(None).await);
    assert_eq!(client.get("/readyz").await.status, 503);
    cluster.replace_worker().await;
    eventually(async || client.get("/readyz").await.status == 200).await;
    cluster.change(|state| state.frozen = (0..SHARDS).collect());
    eventually(async || client.get("/readyz").await.status == 503).await;
    assert_eq!(client.get("/healthz").await.status, 200);
}

#[tokio::test]
async fn it_answers_before_the_log_is_there() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new(listener.local_addr().unwrap());
    tokio::spawn(serve(listener, Echo::new(), pending(), None));
    assert_eq!(client.get("/healthz").await.status, 200);
    assert_eq!(client.get("/readyz").await.status, 503);
    assert_eq!(client.call("a", "echo/k/say", "").await.summary(), "503 retry unavailable");
}

#[tokio::test]
async fn a_stopped_cluster_gets_no_more_calls_until_it_has_caught_up() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.unread = (0..SHARDS).collect());
    let body: String = (0..5000).map(|id| line(id, "k")).collect();
    let replies = client.batch(body.clone()).await.lines();
    assert_eq!(replies.len(), 5000);
    assert!(replies.iter().all(|reply| reply["outcome"] == "retry"));

    // The clients have gone, but their calls still lie in the log.
    let appended = cluster.state().appended;
    assert_eq!(client.batch(body).await.summary(), "503 retry unavailable");
    assert_eq!(client.call("a", "echo/k/say", "").await.summary(), "503 retry unavailable");
    assert_eq!(cluster.state().appended, appended);

    cluster.change(|state| state.unread.clear());
    eventually(async || client.metric("backlog_calls").await == 0).await;
    assert_eq!(client.metric("backlog_bytes").await, 0);
    assert_eq!(client.call("a", "echo/k/say", "").await.summary(), "200 committed");
}
