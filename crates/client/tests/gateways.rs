//! The client against scripted gateways, on real sockets.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::http::{HeaderMap, StatusCode};
use axum::routing::post;
use epochwright_client::{Call, Client, Error, Options, TokenSource};
use futures::future::join_all;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

type Batches = Arc<Mutex<Vec<Vec<Value>>>>;

/// Starts a gateway whose `answer` function gets each batch's number and lines.
async fn gateway(answer: fn(usize, &[Value]) -> (StatusCode, String)) -> (String, Batches) {
    let batches = Batches::default();
    let seen = batches.clone();
    let handle = async move |body: String| {
        let mut seen = seen.lock();
        seen.push(body.lines().map(|line| serde_json::from_str(line).unwrap()).collect());
        answer(seen.len() - 1, seen.last().unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    (url, batches)
}

fn echo(line: &Value) -> String {
    let result = &line["args"]["n"];
    format!("{}\n", json!({"id": line["id"], "outcome": "committed", "result": result}))
}

fn refuse(id: &Value, outcome: &str, code: &str) -> String {
    format!("{}\n", json!({"id": id, "outcome": outcome, "error": {"code": code, "message": ""}}))
}

fn echo_all(_: usize, lines: &[Value]) -> (StatusCode, String) {
    (StatusCode::OK, lines.iter().rev().map(echo).collect())
}

async fn call(client: &Client, n: u64) -> Result<u64, Error> {
    client.call("counter", "a", "echo", json!({"n": n})).await
}

#[tokio::test]
async fn concurrent_calls_share_batches_and_each_gets_its_own_reply() {
    let (url, batches) = gateway(echo_all).await;
    let client = Client::new([url]).unwrap();
    let results = join_all((0..25_000).map(|n| call(&client, n))).await;
    assert_eq!(results, (0..25_000).map(Ok).collect::<Vec<_>>());
    let batches = batches.lock();
    assert!(batches.len() < 2_500, "{} batches", batches.len());
    assert!(batches.iter().all(|batch| batch.len() <= 10_000));
}

#[tokio::test]
async fn only_unanswered_calls_are_sent_again_and_under_the_same_ids() {
    let (url, batches) = gateway(|number, lines| match (number, lines) {
        (0, _) => (StatusCode::SERVICE_UNAVAILABLE, refuse(&Value::Null, "retry", "overloaded")),
        (1, _) => (StatusCode::BAD_GATEWAY, "<html>".into()),
        (2, [done, postponed, _cut_short]) => {
            let postponed = refuse(&postponed["id"], "retry", "unavailable");
            (StatusCode::OK, format!("{}{postponed}{{\"id\":", echo(done)))
        }
        _ => echo_all(number, lines),
    })
    .await;
    let client = Client::new([url]).unwrap();
    assert_eq!(join_all((0..3).map(|n| call(&client, n))).await, [Ok(0), Ok(1), Ok(2)]);
    let batches = batches.lock();
    assert_eq!(batches.iter().map(Vec::len).collect::<Vec<_>>(), [3, 3, 3, 2]);
    let ids: BTreeSet<_> = batches.iter().flatten().map(|line| line["id"].to_string()).collect();
    assert_eq!(ids.len(), 3);
}

#[tokio::test]
async fn a_call_is_not_sent_again_at_once_to_an_overloaded_cluster() {
    let (url, _) = gateway(|number, lines| match number {
        0 => (StatusCode::OK, refuse(&lines[0]["id"], "retry", "overloaded")),
        2 => (StatusCode::SERVICE_UNAVAILABLE, refuse(&Value::Null, "retry", "overloaded")),
        _ => echo_all(number, lines),
    })
    .await;
    let client = Client::new([url]).unwrap();
    for n in 0..2 {
        let began = std::time::Instant::now();
        assert_eq!(call(&client, n).await, Ok(n));
        assert!(began.elapsed() >= Duration::from_millis(160));
    }
}

#[tokio::test]
async fn a_retry_says_that_it_is_one() {
    let marks = Arc::<Mutex<Vec<bool>>>::default();
    let seen = marks.clone();
    let handle = async move |headers: HeaderMap, body: String| {
        let (mut seen, line) = (seen.lock(), serde_json::from_str::<Value>(&body).unwrap());
        seen.push(headers.contains_key("Epochwright-Retry"));
        if seen.len() == 1 { refuse(&line["id"], "retry", "overloaded") } else { echo(&line) }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    assert_eq!(call(&client, 7).await, Ok(7));
    assert_eq!(marks.lock()[..2], [false, true]);
}

#[tokio::test]
async fn a_call_may_ask_not_to_be_sent_again_to_an_overloaded_cluster() {
    let (url, batches) = gateway(|number, lines| match number {
        0 => (StatusCode::OK, refuse(&lines[0]["id"], "retry", "unavailable")),
        1 => (StatusCode::OK, refuse(&lines[0]["id"], "retry", "overloaded")),
        _ => (StatusCode::SERVICE_UNAVAILABLE, refuse(&Value::Null, "retry", "overloaded")),
    })
    .await;
    let client = Client::new([url]).unwrap();
    for sent in [2, 3] {
        let call = Call::new("counter", "a", "echo", &json!({})).unwrap().unless_overloaded();
        assert_eq!(client.send(call).await.unwrap().error.unwrap().code, "overloaded");
        assert_eq!(batches.lock().len(), sent);
    }
}

#[tokio::test]
async fn each_call_of_a_batch_has_its_own_callers_traceparent() {
    tokio::task_local!(static SPAN: String);
    let (url, batches) = gateway(echo_all).await;
    let traceparent = || SPAN.try_with(String::clone).ok();
    let client =
        Client::with_options([url], Options { traceparent, ..Options::default() }).unwrap();
    let own = Call::new("counter", "a", "echo", &json!({"n": 2})).unwrap().with_traceparent("own");
    let _ = tokio::join!(
        call(&client, 0),
        SPAN.scope("current".into(), call(&client, 1)),
        SPAN.scope("unused".into(), client.send(own)),
    );
    let lines = batches.lock().concat();
    let sent =
        |n| lines.iter().find(|line| line["args"]["n"] == n).unwrap()["traceparent"].as_str();
    assert_eq!([0, 1, 2].map(sent), [None, Some("current"), Some("own")]);
}

#[tokio::test]
async fn dead_and_frozen_gateways_are_skipped() {
    let (live, _) = gateway(echo_all).await;
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let frozen_url = format!("http://{}", frozen.local_addr().unwrap());
    let client = Client::new(["http://127.0.0.1:1", &frozen_url, &live]).unwrap();
    for n in 0..3 {
        assert_eq!(call(&client, n).await, Ok(n));
    }
}

/// Each call's timeout is shorter than the client's response timeout, so only probing can save it.
#[tokio::test]
async fn calls_leave_a_frozen_gateway_without_waiting_for_a_timeout() {
    let (live, batches) = gateway(echo_all).await;
    let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let frozen_url = format!("http://{}", frozen.local_addr().unwrap());
    let options = Options { timeout: Duration::from_millis(1990), ..Options::default() };
    let client = Client::with_options([frozen_url, live], options).unwrap();
    for n in 0..4 {
        assert_eq!(call(&client, n).await, Ok(n));
    }
    assert_eq!(batches.lock().len(), 4);
}

#[tokio::test]
async fn one_id_is_never_twice_in_a_batch() {
    let (url, batches) = gateway(echo_all).await;
    let client = Client::new([url]).unwrap();
    let twins = (0..3).map(async |n| {
        let call = Call::new("counter", "a", "echo", &json!({"n": n})).unwrap().with_id("same");
        client.send(call).await.unwrap().into_result::<u64>()
    });
    assert_eq!(join_all(twins).await, [Ok(0), Ok(1), Ok(2)]);
    assert!(batches.lock().iter().all(|batch| batch.len() == 1));
}

#[tokio::test]
async fn a_rejection_is_believed_only_if_no_earlier_attempt_is_in_doubt() {
    let (url, _) = gateway(|number, lines| match number {
        0 => (StatusCode::OK, refuse(&lines[0]["id"], "retry", "unavailable")),
        _ => (StatusCode::UNAUTHORIZED, refuse(&Value::Null, "rejected", "unauthorized")),
    })
    .await;
    let client = Client::new([url]).unwrap();
    assert!(matches!(call(&client, 0).await, Err(Error::Unknown { .. })));
    assert!(matches!(call(&client, 1).await, Err(Error::Rejected(p)) if p.code == "unauthorized"));
}

#[tokio::test]
async fn giving_up_names_the_id_that_was_sent() {
    let (url, batches) =
        gateway(|_, lines| (StatusCode::OK, refuse(&lines[0]["id"], "retry", "overloaded"))).await;
    let options = Options { timeout: Duration::from_secs(1), ..Options::default() };
    let client = Client::with_options([url], options).unwrap();
    let Err(Error::Unknown { id, cause }) = call(&client, 0).await else { panic!("it is known") };
    assert!(cause.contains("overloaded"), "{cause}");
    assert!(batches.lock().iter().all(|batch| batch[0]["id"] == id));
}

/// Starts more calls with a negative `n` than there may be batches in flight, each in a batch of its
/// own, and then makes an ordinary call.
async fn call_beside_waiting_ones(url: String, id: fn(u32) -> String) {
    let options = Options { timeout: Duration::from_secs(600), ..Options::default() };
    let client = Client::with_options([url], options).unwrap();
    for n in 0..300 {
        let call = Call::new("counter", "a", "echo", &json!({"n": -1})).unwrap().with_id(id(n));
        let client = client.clone();
        tokio::spawn(async move { client.send(call).await });
        tokio::time::sleep(Duration::from_millis(3)).await;
    }
    let answer = tokio::time::timeout(Duration::from_secs(15), call(&client, 7)).await;
    assert_eq!(answer.expect("it waited for the others"), Ok(7));
}

#[tokio::test]
async fn calls_that_keep_getting_retry_hold_up_no_other() {
    let (url, _) = gateway(|_, lines| {
        let answer = |line: &Value| match line["args"]["n"] == -1 {
            true => refuse(&line["id"], "retry", "unavailable"),
            false => echo(line),
        };
        (StatusCode::OK, lines.iter().map(answer).collect())
    })
    .await;
    call_beside_waiting_ones(url, |n| n.to_string()).await;
}

/// The responses never fall silent, so no attempt times out.
#[tokio::test]
async fn calls_whose_replies_are_late_hold_up_no_other() {
    use futures::{StreamExt, stream};
    let handle = async |body: String| {
        let lines = body.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let replies: String =
            lines.filter(|it| it["args"]["n"] != -1).map(|it| echo(&it)).collect();
        let spaces = stream::repeat(()).then(async |()| {
            tokio::time::sleep(Duration::from_millis(500)).await;
            " ".to_owned()
        });
        let parts = stream::iter([replies]).chain(spaces);
        axum::body::Body::from_stream(parts.map(Ok::<_, std::io::Error>))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    call_beside_waiting_ones(url.clone(), |n| n.to_string()).await;
    call_beside_waiting_ones(url, |_| "same".into()).await;
}

/// A gateway does not repeat a very long ID, so its rejection could not be matched to the call.
#[tokio::test]
async fn an_id_that_is_too_long_is_rejected_without_being_sent() {
    let (url, batches) = gateway(echo_all).await;
    let call = Call::new("counter", "a", "echo", &json!({})).unwrap().with_id("i".repeat(5000));
    let reply = Client::new([url]).unwrap().send(call).await.unwrap();
    assert!(
        matches!(reply.into_result::<()>(), Err(Error::Rejected(p)) if p.code == "bad_request")
    );
    assert!(batches.lock().is_empty());
}

#[tokio::test]
async fn a_slow_upload_is_not_taken_for_silence() {
    let attempts = Arc::<Mutex<usize>>::default();
    let seen = attempts.clone();
    let handle = async move |body: String| {
        *seen.lock() += 1;
        tokio::time::sleep(Duration::from_secs(3)).await;
        echo(&serde_json::from_str(&body).unwrap())
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{}", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    let arguments = json!({"n": 7, "text": "x".repeat(1_000_000)});
    assert_eq!(client.call("counter", "a", "echo", arguments).await, Ok(7));
    assert_eq!(*attempts.lock(), 1);
}

#[tokio::test]
async fn a_path_that_is_not_found_is_no_success() {
    let missing = async || (StatusCode::NOT_FOUND, refuse(&Value::Null, "rejected", "not_found"));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("http://{}/v1", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(missing)).into_future());
    assert!(matches!(client.status().await, Err(Error::Rejected(_))));
    assert!(matches!(client.suspects().await, Err(Error::Rejected(_))));
    assert!(matches!(client.cancel("a").await, Err(Error::Rejected(_))));
}

#[tokio::test]
async fn no_connection_is_shared_with_a_stream_of_events() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = Client::new([format!("https://{}", listener.local_addr().unwrap())]).unwrap();
    tokio::spawn(async move { call(&client, 7).await });
    let (mut socket, mut head) = (listener.accept().await.unwrap().0, [0; 5]);
    socket.read_exact(&mut head).await.unwrap();
    let mut hello = vec![0; u16::from_be_bytes([head[3], head[4]]).into()];
    socket.read_exact(&mut hello).await.unwrap();
    let only_http1 = b"\x00\x09\x08http/1.1";
    assert!(hello.windows(only_http1.len()).any(|it| it == only_http1));
}

#[tokio::test]
async fn a_refused_token_is_renewed_once_and_its_calls_keep_their_expiring_ids() {
    let ids = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = ids.clone();
    let handle = async move |headers: HeaderMap, body: String| {
        let lines =
            Vec::<Value>::from_iter(body.lines().map(|it| serde_json::from_str(it).unwrap()));
        seen.lock().extend(lines.iter().map(|line| line["id"].as_str().unwrap().to_owned()));
        match headers["authorization"] == "Bearer good" {
            true => echo_all(0, &lines),
            false => (StatusCode::UNAUTHORIZED, refuse(&Value::Null, "rejected", "unauthorized")),
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    let client = |answers: Vec<Result<&'static str, &'static str>>| {
        let answers = Mutex::new(answers.into_iter());
        let next = move || std::future::ready(answers.lock().next().unwrap().map(String::from));
        let user_token = Some(TokenSource::new(next));
        Client::with_options([&url], Options { user_token, ..Options::default() }).unwrap()
    };

    let renewing = client(vec![Ok("old"), Err("the issuer is down"), Ok("good")]);
    let results = join_all((0..3000).map(|n| call(&renewing, n))).await;
    assert_eq!(results, (0..3000).map(Ok).collect::<Vec<_>>());
    assert_eq!(ids.lock().iter().filter(|id| id.starts_with("until:")).count(), 3000);
    let signed_out = call(&client(vec![Ok("old"); 2]), 0).await;
    assert!(matches!(signed_out, Err(Error::Rejected(problem)) if problem.code == "unauthorized"));
}

#[tokio::test]
async fn a_token_file_is_read_again_when_its_token_is_refused() {
    let valid = Arc::new(Mutex::new("Bearer ids~shop-~first"));
    let wanted = valid.clone();
    let handle = async move |headers: HeaderMap, body: String| {
        let line: Value = serde_json::from_str(&body).unwrap();
        assert!(line["id"].as_str().unwrap().starts_with("shop-"), "{line}");
        match headers["authorization"] == *wanted.lock() {
            true => (StatusCode::OK, echo(&line)),
            false => (StatusCode::UNAUTHORIZED, refuse(&Value::Null, "rejected", "unauthorized")),
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/v1/batch", post(handle))).into_future(),
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    let options = Options { token_file: Some(file.path().into()), ..Options::default() };
    assert!(matches!(Client::with_options([&url], options.clone()), Err(Error::Usage(_))));
    std::fs::write(&file, "ids~shop-~first\n").unwrap();
    let client = Client::with_options([&url], options).unwrap();
    assert_eq!(call(&client, 1).await, Ok(1));

    *valid.lock() = "Bearer ids~shop-~second";
    assert!(matches!(call(&client, 2).await, Err(Error::Rejected(_))));
    std::fs::write(&file, "").unwrap();
    let renewal = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        std::fs::write(&file, "ids~shop-~second\n").unwrap();
    };
    assert_eq!(tokio::join!(call(&client, 3), renewal).0, Ok(3));
}
