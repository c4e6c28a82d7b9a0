//! `POST /v1/batch`.

use std::collections::HashSet;

use http_body_util::BodyExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::client::{Client, eventually, line, summary};
use crate::cluster::Cluster;

/// A good line that is padded to this many bytes, and a newline.
fn padded(id: usize, bytes: usize) -> String {
    let line = line(id, "k");
    " ".repeat(bytes + 1 - line.len()) + &line
}

#[tokio::test]
async fn a_body_in_another_encoding_works_or_is_refused_by_its_name() {
    let (_cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    let joined = format!("\u{feff}{}\u{feff}\r\n\u{feff}{}", line(1, "k"), line(2, "k"));
    let replies = client.batch(joined).await.lines();
    assert_eq!(Vec::from_iter(replies.iter().map(summary)), ["committed"; 2]);
    for (id, body) in [("3", "\u{feff}{}"), ("4", "\u{feff}")] {
        assert_eq!(client.call(id, "echo/k/say", body).await.summary(), "200 committed");
    }

    let cases: [(&[u8], &[u8], &str); 6] = [
        (b"identity", b"{\0}\0", "UTF-16"),
        (b"identity", b"\0{\0}", "UTF-16"),
        (b"gzip", b"\x1f\x8b\x08\n", "gzip"),
        (b"identity", b"\x1f\x8b\x08\n", "gzip"),
        (b"zstd", b"\x28\xb5\x2f\xfd", "zstd"),
        (b"identity", b"\xff\xfe{\0}\0", "UTF-16"),
    ];
    for path in ["/v1/batch", "/v1/call/echo/k/say", "/v1/read/echo/k/say"] {
        for (encoding, body, name) in cases {
            let response = client.send("POST", path, &[("content-encoding", encoding)], body).await;
            assert_eq!(response.summary(), "415 rejected bad_request");
            assert!(response.text.contains(name), "{}", response.text);
        }
    }
    let mislabelled = [("content-encoding", &b"utf-8"[..])];
    assert_eq!(client.send("POST", "/v1/call/echo/k/say", &mislabelled, "{}").await.status, 200);
}

#[tokio::test]
async fn a_bad_line_harms_no_other() {
    let (_cluster, gateway) = Cluster::start().await;
    let call = r#""entity":"echo","key":"k","function":"say""#;
    let deep = format!("{}{}", "[".repeat(100_000), "]".repeat(100_000));
    let (good, bad) = ("committed", "rejected bad_request");
    let mut cases: Vec<(Vec<u8>, Value, &str)> = [
        (format!(r#"{{"id":"twin",{call}}}"#), json!("twin"), good),
        (format!(r#"{{"id":"twin",{call},"args":{{}}}}"#), json!("twin"), good),
        (format!(r#"{{"id":"twin",{call}}}"#), json!("twin"), good),
        (format!(r#" {{ "args": {{"a": 1}}, {call}, "i\u0064": "\n" }} "#), json!("\n"), good),
        ("not json".into(), Value::Null, bad),
        (r#"["a","echo","k","say",{}]"#.into(), Value::Null, bad),
        (format!(r#"{{"id":7,{call}}}"#), Value::Null, bad),
        (format!(r#"{{"id":null,{call}}}"#), Value::Null, bad),
        (format!(r#"{{"id":"",{call}}}"#), json!(""), bad),
        (r#"{"id":"bare"}"#.into(), json!("bare"), bad),
        (r#"{"id":"cut","entity":"ec"#.into(), json!("cut"), bad),
        (format!(r#"{{"id":"tail",{call}}}}}"#), json!("tail"), bad),
        (format!(r#"{{"arg":1,{call},"id":"typo"}}"#), json!("typo"), bad),
        (format!(r#"{{"id":"null",{call},"args":null}}"#), json!("null"), bad),
        (format!(r#"{{"args":{{"a":{deep}}},{call},"id":"deep"}}"#), json!("deep"), bad),
        (padded(1, 1 << 20).trim_end().into(), json!("1"), good),
        (padded(2, (1 << 20) + 1).trim_end().into(), json!("2"), "rejected too_large"),
        (line(3, "k").trim_end().replace("say", "hidden"), json!("3"), "rejected unknown_function"),
    ]
    .map(|(line, id, expected)| (line.into_bytes(), id, expected))
    .into();
    cases.push((b"{\"key\":\"\xff\",\"id\":\"binary\"}".into(), json!("binary"), bad));

    let mut expected: Vec<_> = cases.iter().map(|(_, id, reply)| format!("{id} {reply}")).collect();
    expected.sort();
    let lines: Vec<_> = cases.into_iter().map(|(line, ..)| line).collect();
    for (client, separator) in Client::both(gateway).into_iter().zip(["\r\n", "\n \t\n\n"]) {
        let replies = client.batch(lines.join(separator.as_bytes())).await.lines();
        let describe = |reply: &Value| format!("{} {}", reply["id"], summary(reply));
        let mut replies: Vec<_> = replies.iter().map(describe).collect();
        replies.sort();
        assert_eq!(replies, expected);
    }
}

#[tokio::test]
async fn each_damaged_line_gets_one_reply_and_only_json_reaches_the_log() {
    let (cluster, gateway) = Cluster::start().await;
    let mut random = StdRng::seed_from_u64(1);
    let mut damaged = |id: usize| {
        let args = r#","args":{"b":[-1.5e3,"\ud83d\ude00é",{}],"a":null}}"#;
        let mut line = line(id, "k").replace("}\n", args).into_bytes();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..line.len());
            let byte = b"{}[]\",:\\u0e-. \r\0\xff".choose(&mut random).filter(|_| random.random());
            line.splice(at..at + random.random_range(0..2), byte.copied());
        }
        line
    };
    let lines: Vec<_> = (0..10_000).map(&mut damaged).collect();
    let replies = Client::new(gateway).batch(lines.join(&b'\n')).await.lines();
    assert_eq!(replies.len(), lines.len());
    let results = replies.iter().filter_map(|reply| reply["result"]["arguments"].as_str());
    let parsed =
        results.inspect(|text| assert!(serde_json::from_str::<IgnoredAny>(text).is_ok())).count();
    assert!((1000..9000).contains(&parsed) && cluster.state().appended >= parsed);
}

#[tokio::test]
async fn a_batch_may_be_empty_and_its_lines_may_lack_ids() {
    let client = Client::new(Cluster::start().await.1);
    assert!(client.batch("").await.lines().is_empty());
    assert!(client.batch("\n\r\n").await.lines().is_empty());
    let nameless = "{\"entity\":\"echo\",\"key\":\"k\",\"function\":\"say\"}\n";
    let replies = client.batch(nameless.repeat(2)).await.lines();
    assert_ne!(replies[0]["id"].as_str().unwrap(), replies[1]["id"].as_str().unwrap());
    assert_ne!(replies[0]["position"], replies[1]["position"]);
}

#[tokio::test]
async fn the_largest_batches_pass_and_larger_ones_have_no_effect() {
    let (cluster, gateway) = Cluster::start().await;
    let longest: String = (0..10_000).map(|id| line(id, "k")).collect();
    let largest: String = (0..64).map(|id| padded(id, (1 << 20) - 1)).collect();
    for client in Client::both(gateway) {
        for body in [longest.clone() + &line("more", "k"), largest.clone() + "\n"] {
            assert_eq!(client.batch(body).await.summary(), "413 rejected too_large");
        }
    }
    assert_eq!(cluster.state().appended, 0);

    for client in Client::both(gateway) {
        for (body, lines) in [(longest.clone() + "\n\n", 10_000), (largest.clone(), 64)] {
            let replies = client.batch(body).await.lines();
            assert!(replies.iter().all(|reply| reply["outcome"] == "committed"));
            let ids: HashSet<_> = replies.iter().map(|reply| &reply["id"]).collect();
            assert_eq!((replies.len(), ids.len()), (lines, lines));
        }
    }
}

#[tokio::test]
async fn a_batch_that_is_larger_than_any_record_is_split() {
    let client = Client::new(Cluster::start().await.1);
    let args = format!(r#""refuse","args":{{"a":"{}"}}"#, "x".repeat(1_000_000));
    let body: String = (0..10).map(|id| line(id, "k").replace("\"say\"", &args)).collect();
    let replies = client.batch(body).await.lines();
    assert_eq!(replies.iter().map(summary).collect::<Vec<_>>(), ["aborted no"; 10]);
}

#[tokio::test]
async fn a_line_that_is_never_answered_delays_no_other_and_ends_in_retry() {
    let client = Client::new(Cluster::start().await.1);
    let body = line("slow", "never") + &line("quick", "k");
    let mut response = client.begin("POST", "/v1/batch", &[], body).await;
    for expected in [("quick", "committed"), ("slow", "retry unavailable")] {
        let chunk = response.frame().await.unwrap().unwrap().into_data().unwrap();
        let reply: Value = serde_json::from_slice(&chunk).unwrap();
        assert_eq!((reply["id"].as_str().unwrap(), &*summary(&reply)), expected);
    }
    assert!(response.frame().await.is_none());
}

#[tokio::test]
async fn a_client_that_does_not_read_holds_bounded_memory_until_it_leaves() {
    let client = Client::new(Cluster::start().await.1);
    let mut unread = Vec::new();
    for _ in 0..10 {
        let body: String = (0..40).map(|id| line(id, "large")).collect();
        unread.push(client.begin("POST", "/v1/batch", &[], body).await);
    }
    eventually(async || client.metric("backlog_calls").await == 0).await;
    assert!(client.metric(r#"replies_total{outcome="retry"}"#).await > 0);
    assert!(client.metric("unread_bytes").await < 260 << 20);
    assert_eq!(client.call("other", "echo/k/say", "").await.summary(), "200 committed");

    drop(unread);
    eventually(async || client.metric("unread_bytes").await == 0).await;
}

#[tokio::test]
async fn an_argument_whose_decoding_panics_is_a_bad_request() {
    let client = Client::new(Cluster::start().await.1);
    let bad = r#"{"id":"bad","entity":"echo","key":"k","function":"say","args":{"panic":1}}"#;
    let replies = client.batch(line("good", "k") + bad).await.lines();
    let mut summaries = Vec::from_iter(replies.iter().map(crate::client::summary));
    summaries.sort();
    assert_eq!(summaries, ["committed", "rejected bad_request"]);
    let single = client.call("single", "echo/k/say", r#"{"panic":1}"#).await;
    assert_eq!(single.summary(), "400 rejected bad_request");
    assert_eq!(client.call("after", "echo/k/say", "").await.summary(), "200 committed");
}

#[tokio::test]
async fn the_numbers_of_a_small_batch_cannot_grow_without_limit() {
    let client = Client::new(Cluster::start().await.1);
    let numbers = "1e4000,".repeat(300);
    let line =
        format!(r#"{{"entity":"echo","key":"k","function":"say","args":{{"a":[{numbers}1]}}}}"#);
    let replies = client.batch((line + "\n").repeat(100)).await.lines();
    let count = |code| replies.iter().filter(|reply| reply["error"]["code"] == code).count();
    assert!(
        (1..=65).contains(&count("too_large")) && count("too_large") + count("overloaded") == 100
    );
}
