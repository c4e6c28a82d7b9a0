//! Streams of events: cursors, streams that end, and what a client is told when they cannot.

use std::time::Duration;

use http_body_util::BodyExt;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::client::{Client, eventually};
use crate::cluster::Cluster;

const ALL: &str = "/v1/events/tickets?follow=false";

fn publish(cluster: &Cluster, values: impl IntoIterator<Item = u64>) {
    let event =
        |n| format!(r#"{{"position":[1,{n}],"index":0,"entity":"a","key":"k","value":{n}}}"#);
    cluster.change(|state| state.events.extend(values.into_iter().map(|n| event(n).into())));
}

async fn values(client: Client, path: &str) -> Vec<u64> {
    client.get(path).await.lines().iter().map(|line| line["value"].as_u64().unwrap()).collect()
}

/// Returns once the gateway has read the record of it.
async fn drop_events(cluster: &Cluster, client: Client, first: u64) {
    cluster.change(|state| state.drop_events(first));
    assert_eq!(client.get(ALL).await.status, 200);
}

#[tokio::test]
async fn a_cursor_goes_on_after_its_event_until_later_ones_are_dropped() {
    let (cluster, gateway) = Cluster::start().await;
    for client in Client::both(gateway) {
        assert_eq!(values(client, ALL).await, [0; 0]);
    }
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let lines = client.get(ALL).await.lines();
    let cursor = |at: usize| lines[at]["cursor"].as_str().unwrap();
    let expected = json!({"cursor": cursor(1), "position": [1, 1], "index": 0, "entity": "a", "key": "k", "value": 1});
    assert_eq!(lines[1], expected);
    let after = |at| format!("{ALL}&after={}", cursor(at));
    assert_eq!(values(client, &after(1)).await, [2, 3]);
    assert_eq!(values(client, &after(3)).await, [0; 0]);
    let padded = client.get(&(after(2) + &"-0".repeat(1000))).await;
    assert_eq!(padded.lines()[0]["cursor"], cursor(3));
    let backlog = client.get(&format!("/v1/topics/tickets?after={}", cursor(0))).await;
    assert_eq!(backlog.json(), json!({"events": 3, "start": cursor(0), "end": cursor(3)}));

    drop_events(&cluster, client, 2).await;
    assert_eq!(values(client, ALL).await, [2, 3]);
    assert_eq!(values(client, &after(1)).await, [2, 3]);
    assert_eq!(client.get(&after(0)).await.summary(), "410 rejected cursor_expired");

    cluster.change(|state| (state.events, state.first_event) = (Vec::new(), 0));
    assert_eq!(client.get(&after(3)).await.summary(), "410 rejected cursor_expired");
}

#[tokio::test]
async fn bad_requests_are_rejected() {
    let (_cluster, gateway) = Cluster::start().await;
    let long = "a".repeat(101);
    for rest in ["", "..", "a/b", "a%20b", &long, "a?after=x", "a?follow=no", "a?limit=1"] {
        let response = Client::new(gateway).get(&format!("/v1/events/{rest}")).await;
        assert_eq!(response.summary(), "400 rejected bad_request", "{rest}");
    }
}

#[tokio::test]
async fn a_stream_that_ends_waits_for_unpublished_events_and_distrusts_an_end_before_the_cuts() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, [0]);
    cluster.change(|state| _ = state.progress.unpublished.insert("tickets".into(), 0));
    assert_eq!(values(client, "/v1/events/other?follow=false").await, [0]);
    let all = tokio::spawn(values(client, ALL));
    sleep(Duration::from_millis(200)).await;
    assert!(!all.is_finished());

    publish(&cluster, [1]);
    cluster.change(|state| {
        state.progress.unpublished.clear();
        state.progress.ends.insert("tickets".into(), vec![2]);
    });
    client.call("next-epoch", "echo/k/say", "").await;
    assert_eq!(all.await.unwrap(), [0, 1]);

    cluster.change(|state| state.stale_end = Some(1));
    assert_eq!(client.get(ALL).await.summary(), "503 retry unavailable");
    cluster.change(|state| (state.stale_end, _) = (None, state.events.pop()));
    assert_eq!(client.get(ALL).await.summary(), "503 retry unavailable");
}

#[tokio::test]
async fn a_stream_follows_a_new_topic_and_breaks_off_when_it_is_overtaken() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    let response = client.begin("GET", "/v1/events/tickets?heartbeat=true", &[], "").await;
    assert_eq!(response.headers()["x-accel-buffering"], "no");
    let mut body = response.into_body();
    let mut next = async || {
        let frame = timeout(Duration::from_secs(20), body.frame()).await.unwrap().unwrap();
        frame.map(|frame| frame.into_data().unwrap())
    };
    assert_eq!(next().await.unwrap(), " ");
    assert_eq!(client.metric("event_readers").await, 1);
    publish(&cluster, [7]);
    while !next().await.unwrap().ends_with(b"\"value\":7}\n") {}

    cluster.change(|state| state.first_event = 2);
    publish(&cluster, [8, 9]);
    while let Ok(heartbeat) = next().await {
        assert_eq!(heartbeat, " ");
    }
    eventually(async || client.metric("event_readers").await == 0).await;
}

#[tokio::test]
async fn readers_that_have_hung_up_give_their_places_to_new_ones() {
    let (_cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    for _ in 0..512 {
        let mut socket = TcpStream::connect(gateway).await.unwrap();
        socket.write_all(b"GET /v1/events/tickets HTTP/1.1\r\n\r\n").await.unwrap();
        assert!(socket.read(&mut [0; 1000]).await.unwrap() > 0);
    }
    // The slow heartbeat alone would take 40 s.
    let admitted = async {
        while client.get(ALL).await.status != 200 {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(Duration::from_secs(15), admitted).await.unwrap();
}

#[tokio::test]
async fn a_stream_that_ends_is_refused_where_a_broken_one_would_look_the_same() {
    let (_cluster, gateway) = Cluster::start().await;
    let (mut socket, mut answer) = (TcpStream::connect(gateway).await.unwrap(), String::new());
    socket.write_all(format!("GET {ALL} HTTP/1.0\r\n\r\n").as_bytes()).await.unwrap();
    socket.read_to_string(&mut answer).await.unwrap();
    assert!(answer.starts_with("HTTP/1.0 400") && answer.contains("HTTP/1.1"), "{answer}");
}

#[tokio::test]
async fn a_cursor_of_another_cluster_on_the_same_log_has_expired() {
    let mut cursors = Vec::new();
    for secret in [1, 2] {
        let cluster = Cluster::default();
        cluster.change(|state| state.secret = secret);
        let client = Client::new(cluster.start_gateway(Default::default()).await);
        cluster.replace_worker().await;
        publish(&cluster, 0..4);
        cursors.push(client.get(ALL).await.lines()[1]["cursor"].as_str().unwrap().to_owned());
        let status = client.get(&format!("{ALL}&after={}", cursors[0])).await.status;
        assert_eq!(status, if secret == 1 { 200 } else { 410 });
    }
}

#[tokio::test]
async fn a_cursor_expires_when_its_topic_is_made_again() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    let start = client.get("/v1/topics/tickets").await.json()["end"].as_str().unwrap().to_owned();
    publish(&cluster, 0..2);
    assert_eq!(values(client, &format!("{ALL}&after={start}")).await, [0, 1]);
    let cursor = client.get(ALL).await.lines()[1]["cursor"].as_str().unwrap().to_owned();
    let open = client.begin("GET", &format!("/v1/events/tickets?after={cursor}"), &[], "").await;

    cluster.change(|state| (state.events, state.incarnation) = (Vec::new(), 1));
    publish(&cluster, 10..15);
    for path in [format!("{ALL}&after={cursor}"), format!("/v1/topics/tickets?after={cursor}")] {
        assert_eq!(client.get(&path).await.status, 410, "{path}");
    }
    assert_eq!(values(client, ALL).await, [10, 11, 12, 13, 14]);

    let rest = tokio::spawn(open.into_body().collect());
    eventually(async || {
        publish(&cluster, [99]);
        rest.is_finished()
    })
    .await;
    assert!(rest.await.unwrap().is_err(), "the open stream must break off");
}

#[tokio::test]
async fn a_cursor_expires_when_its_topic_is_put_back_from_an_older_copy() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let lines = client.get(ALL).await.lines();
    let cursor = |at: usize| lines[at]["cursor"].as_str().unwrap();
    let end = client.get("/v1/topics/tickets").await.json()["end"].as_str().unwrap().to_owned();

    cluster.change(|state| state.events.truncate(2));
    publish(&cluster, 10..14);
    for cursor in [cursor(2), cursor(3), &end] {
        for path in [format!("{ALL}&after={cursor}"), format!("/v1/topics/tickets?after={cursor}")]
        {
            assert_eq!(client.get(&path).await.status, 410, "{path}");
        }
    }
    assert_eq!(values(client, &format!("{ALL}&after={}", cursor(1))).await, [10, 11, 12, 13]);
}

#[tokio::test]
async fn a_cursor_expires_with_an_older_copy_although_its_last_event_is_dropped() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let cursor = client.get(ALL).await.lines()[3]["cursor"].as_str().unwrap().to_owned();

    cluster.change(|state| state.events.truncate(2));
    publish(&cluster, 10..14);
    drop_events(&cluster, client, 4).await;
    let status = client.get(&format!("{ALL}&after={cursor}")).await.status;
    assert!(matches!(status, 200 | 410), "{status}");
    assert_eq!(status, 410, "a cursor of the lost events was accepted");
}

#[tokio::test]
async fn a_cursor_expires_with_an_older_copy_although_its_reader_came_after_all_were_dropped() {
    come_after_all_were_dropped(false, 0).await;
    come_after_all_were_dropped(false, 4).await;
    come_after_all_were_dropped(true, 0).await;
}

#[tokio::test]
async fn a_cursor_expires_with_an_older_copy_although_nobody_ever_knew_its_last_event() {
    come_after_all_were_dropped(true, 4).await;
}

/// The older copy grows again, and is dropped up to `first_event`.
async fn come_after_all_were_dropped(is_forgotten: bool, first_event: u64) {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    match is_forgotten {
        true => cluster.change(|state| state.first_event = 4),
        false => drop_events(&cluster, client, 4).await,
    }
    let topic = client.get("/v1/topics/tickets").await.lines().remove(0);
    let after = format!("{ALL}&after={}", topic["end"].as_str().unwrap());
    assert_eq!(client.get(&after).await.status, 200);

    cluster.change(|state| (_, state.first_event) = (state.events.truncate(2), 0));
    publish(&cluster, 10..15);
    drop_events(&cluster, client, first_event).await;
    assert_eq!(client.get(&after).await.status, 410, "it skips two events");
}

#[tokio::test]
async fn a_reader_that_has_missed_nothing_goes_on_although_the_log_forgets_its_last_event() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let cursor = client.get(ALL).await.lines()[3]["cursor"].as_str().unwrap().to_owned();

    drop_events(&cluster, client, 4).await;
    let response = client.get(&format!("{ALL}&after={cursor}")).await;
    assert_eq!(response.status, 200, "{}", response.summary());
}

#[tokio::test]
async fn a_cursor_is_not_believed_while_damage_hides_its_last_event() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let cursor = client.get(ALL).await.lines()[3]["cursor"].as_str().unwrap().to_owned();

    cluster.change(|state| (_, state.damaged_event) = (state.events.drain(2..).count(), Some(3)));
    publish(&cluster, 10..14);
    assert_eq!(client.get(&format!("{ALL}&after={cursor}")).await.status, 503);
    let (unchecked, _) = cursor.split_once('.').unwrap();
    assert_eq!(values(client, &format!("{ALL}&after={unchecked}")).await, [12, 13]);
}

#[tokio::test]
async fn a_stream_that_reconnects_to_its_log_goes_on_only_in_the_same_topic() {
    let (cluster, gateway) = Cluster::start().await;
    publish(&cluster, [0]);
    let mut body =
        Client::new(gateway).begin("GET", "/v1/events/tickets", &[], "").await.into_body();
    let mut next = async || body.frame().await.unwrap().map(|frame| frame.into_data().unwrap());
    assert!(next().await.unwrap().ends_with(b"\"value\":0}\n"));

    cluster.change(|state| state.fails_a_read = true);
    publish(&cluster, [1]);
    assert!(next().await.unwrap().ends_with(b"\"value\":1}\n"));

    cluster.change(|state| (_, state.fails_a_read) = (state.events.pop(), true));
    publish(&cluster, [10, 11]);
    assert!(next().await.is_err(), "the stream must break off");
}

#[tokio::test]
async fn dropped_events_are_not_served_although_the_log_shows_them_again() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let cursor = client.get(ALL).await.lines()[0]["cursor"].as_str().unwrap().to_owned();
    drop_events(&cluster, client, 2).await;
    cluster.change(|state| state.first_event = 0);
    assert_eq!(values(client, ALL).await, [2, 3]);
    assert_eq!(client.get(&format!("{ALL}&after={cursor}")).await.status, 410);
}

#[tokio::test]
async fn events_that_vanish_without_a_record_are_an_error_for_whoever_would_miss_them() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..4);
    let lines = client.get(ALL).await.lines();
    let after = |at: usize| format!("{ALL}&after={}", lines[at]["cursor"].as_str().unwrap());
    drop_events(&cluster, client, 1).await;
    let assert_refused = async || {
        for path in [ALL, "/v1/events/tickets", "/v1/topics/tickets"] {
            let response = client.get(path).await;
            assert_eq!(response.summary(), "503 retry unavailable");
            assert!(response.json().to_string().contains("accept-loss tickets"));
        }
    };

    cluster.change(|state| state.first_event = 2);
    assert_refused().await;
    assert_eq!(client.get(&after(0)).await.status, 410);
    // Nothing shows that this reader's last event was the one that has vanished from that offset.
    assert_eq!(client.get(&after(1)).await.summary(), "503 retry unavailable");
    assert_eq!(values(client, after(1).split_once('.').unwrap().0).await, [2, 3]);

    cluster.change(|state| (state.first_event, state.incarnation) = (0, 1));
    assert_refused().await;
}

#[tokio::test]
async fn purged_events_are_not_served_although_a_late_append_repeats_them() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..3);
    drop_events(&cluster, client, 2).await;
    cluster.change(|state| state.fence_events(2));
    publish(&cluster, 0..3);
    let later = r#"{"position":[2,0],"index":0,"entity":"a","key":"k","value":7}"#;
    cluster.change(|state| state.events.push(later.into()));
    assert_eq!(values(client, ALL).await, [2, 7]);
}

#[tokio::test]
async fn a_repeat_of_a_purged_event_is_not_counted() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..3);
    drop_events(&cluster, client, 2).await;
    cluster.change(|state| state.fence_events(2));
    publish(&cluster, 0..2);
    assert_eq!(values(client, ALL).await, [2]);
    let topic = client.get("/v1/topics/tickets").await.json();
    assert_eq!(topic["events"], 1, "the repeats were counted");
}

async fn count_around_a_filler(later_events: u64) {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..3);
    drop_events(&cluster, client, 2).await;
    cluster.change(|state| state.events.push(r#"{"filler":1}"#.into()));
    publish(&cluster, 3..3 + later_events);
    let topic = client.get("/v1/topics/tickets").await.json();
    assert_eq!(topic["events"], 1 + later_events, "the filler was counted");
}

#[tokio::test]
async fn a_filler_after_the_last_event_is_not_counted() {
    count_around_a_filler(0).await;
}

#[tokio::test]
async fn nor_is_one_between_events() {
    count_around_a_filler(1).await;
}

/// A known issue: see journal/bugs/leads-clients.md.
#[tokio::test]
#[should_panic(expected = "the filler was counted")]
async fn nor_is_one_behind_megabytes_of_events() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    publish(&cluster, 0..2);
    drop_events(&cluster, client, 2).await;
    let large = format!(r#"{{"position":[1,2],"value":"{}"}}"#, "x".repeat(5 << 20));
    cluster.change(|state| state.events.extend([large.into(), r#"{"filler":1}"#.into()]));
    let topic = client.get("/v1/topics/tickets").await.json();
    assert_eq!(topic["events"], 1, "the filler was counted");
}

#[tokio::test]
async fn few_lines_are_written_for_a_client_that_takes_none() {
    let (cluster, gateway) = Cluster::start().await;
    let event = |n| format!(r#"{{"position":[1,{n}],"value":{n:20000}}}"#);
    cluster.change(|state| state.events.extend((0..500).map(|n| event(n).into())));
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let mut stalled = socket.connect(gateway).await.unwrap();
    stalled.write_all(b"GET /v1/events/tickets HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
    stalled.read_exact(&mut [0; 1000]).await.unwrap();
    let client = Client::new(gateway);
    assert_eq!(values(client, ALL).await, Vec::from_iter(0..500));
    let unread = client.metric("events_sent_total").await - 500;
    assert!(unread <= 12, "{unread} lines were written for it");
}
