//! Single calls, lookups and the operator's endpoints.

use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::{Client, eventually};
use crate::cluster::Cluster;

/// Arguments of exactly this many bytes.
fn arguments(bytes: usize) -> String {
    format!(r#"{{"a":"{}"}}"#, "x".repeat(bytes - 8))
}

#[tokio::test]
async fn each_answer_has_its_status_and_fields() {
    let (_cluster, gateway) = Cluster::start().await;
    for client in Client::both(gateway) {
        let committed = client.call("a\"", "echo/k/say", "").await;
        let result = json!({"function": "say", "key": "k", "arguments": "{}"});
        let reply =
            json!({"id": "a\"", "outcome": "committed", "result": result, "position": [1, -1]});
        assert_eq!((committed.status, committed.json()), (200, reply));

        let aborted = client.call("b/c", "echo/k/refuse", "{}").await;
        let error = json!({"code": "no", "message": "a \"firm\"\nno"});
        let reply = json!({"id": "b/c", "outcome": "aborted", "error": error, "position": [1, 0]});
        assert_eq!((aborted.status, aborted.json()), (409, reply));

        for (id, first) in [("a%22", committed), ("b%2Fc", aborted)] {
            let again = client.get(&format!("/v1/requests/{id}")).await;
            assert_eq!((again.status, again.text), (first.status, first.text));
        }
        assert_eq!(client.call("b/c", "echo/k/say", "").await.summary(), "422 rejected id_reused");
        assert_eq!(client.call("d", "echo/shed/say", "").await.summary(), "503 retry overloaded");
        assert_eq!(client.get("/v1/requests/e").await.summary(), "404 rejected not_found");
        assert_eq!(client.get("/v1/requests/running").await.summary(), "503 retry unavailable");
    }
}

#[tokio::test]
async fn quotes_are_not_part_of_an_id_unless_it_was_stored_with_them() {
    let client = Client::new(Cluster::start().await.1);
    let first = client.call(r#""a\\b""#, "echo/k/say", "").await;
    assert_eq!(first.json()["id"], r"a\b");
    assert_eq!(client.call(r"a\b", "echo/k/say", "").await.text, first.text);
    for lookup in ["/a%5Cb", "/%22a%5C%5Cb%22"] {
        assert_eq!(client.get(&format!("/v1/requests{lookup}")).await.text, first.text);
    }

    let line = json!({"id": "\"old\"", "entity": "echo", "key": "k", "function": "say"});
    let stored = client.send("POST", "/v1/batch", &[], line.to_string()).await.json();
    assert_eq!((&stored["id"], &stored["outcome"]), (&line["id"], &json!("committed")));
    assert_eq!(client.call("\"old\"", "echo/k/say", "").await.json(), stored);
    assert_eq!(client.get("/v1/requests/%22old%22").await.json(), stored);
}

#[tokio::test]
async fn a_lookup_by_query_is_about_the_id_that_a_batch_would_use() {
    let client = Client::new(Cluster::start().await.1);
    client.call("17", "echo/k/say", "").await;
    for id in ["%2217%22", "%22until:5:x%22"] {
        let found = client.get(&format!("/v1/requests?id={id}")).await;
        assert_eq!(found.summary(), "404 rejected not_found", "{id}");
    }
    let line = json!({"id": "\"17\"", "entity": "echo", "key": "other", "function": "say"});
    let stored = client.send("POST", "/v1/batch", &[], line.to_string()).await.json();
    assert_eq!(client.get("/v1/requests?id=%2217%22").await.json(), stored);
}

#[tokio::test]
async fn a_lookup_takes_its_id_from_the_query_and_refuses_a_decoded_path() {
    let client = Client::new(Cluster::start().await.1);
    let first = client.call("gid://a/../b c+&", "echo/k/say", "").await;
    assert_eq!(client.get("/v1/requests?id=gid://a/../b+c%2B%26").await.text, first.text);
    for lookup in ["/gid:/b%20c+&", "", "?id=a&id=b", "?id=%FF", "?id="] {
        let refused = client.get(&format!("/v1/requests{lookup}")).await;
        assert_eq!(refused.summary(), "400 rejected bad_request", "{lookup}");
    }
}

#[tokio::test]
async fn a_missing_id_is_made_and_equal_arguments_are_one_call() {
    let client = Client::new(Cluster::start().await.1);
    let made = async || client.send("POST", "/v1/call/echo/k/say", &[], r#"{"a":1,"b":"é"}"#).await;
    let (first, second) = (made().await.json(), made().await.json());
    assert_ne!(first["id"], second["id"]);
    let id = first["id"].as_str().unwrap();
    let again = client.call(id, "echo/k/say", r#" { "b": "\u00E9", "a": 1.0 } "#).await;
    assert_eq!(again.json(), first);
}

#[tokio::test]
async fn any_utf8_is_a_key_and_limits_are_inclusive() {
    let (_cluster, gateway) = Cluster::start().await;
    let long = ("%C3%A9".repeat(512), "é".repeat(512));
    for client in Client::both(gateway) {
        let keys = [("a%2Fb%00", "a/b\0"), ("..", ".."), ("%2e", "."), ("a+%20%2541", "a+ %41")];
        for (index, (path, key)) in keys.into_iter().chain([(&*long.0, &*long.1)]).enumerate() {
            let reply = client.call(&index.to_string(), &format!("%65cho/{path}/say?x"), "").await;
            assert_eq!(reply.json()["result"]["key"], key);
        }
        let reply = client.call(&"é".repeat(64), "echo/k/say", arguments(1 << 20)).await;
        assert_eq!(reply.summary(), "200 committed");
    }
}

#[tokio::test]
async fn bad_calls_are_rejected_and_never_run() {
    let (cluster, gateway) = Cluster::start().await;
    let (bad, unknown) = ("400 rejected bad_request", "404 rejected unknown_function");
    let large = "413 rejected too_large";
    let (long_id, long_key) = ("i".repeat(129), format!("echo/{}/say", "k".repeat(1025)));
    let deep = format!(r#"{{"a":{}}}"#, "[".repeat(100_000));
    let swelling = format!(r#"{{"a":[{}1]}}"#, "1e60,".repeat(100_000));
    let (over, far_over) = (arguments((1 << 20) + 1), arguments(20 << 20));
    let cases: [(&str, &str, &[u8], &str, &str); 19] = [
        ("", "echo/k/say", b"", bad, "1 to 128 bytes"),
        (&long_id, "echo/k/say", b"", bad, "not 129"),
        ("i", "echo//say", b"", bad, "empty"),
        ("i", "echo/%FF/say", b"", bad, "UTF-8"),
        ("i", "echo/100%/say", b"", bad, "%25"),
        ("i", "echo/a/b/say", b"", bad, "%2F"),
        ("i", &long_key, b"", large, "1024 bytes"),
        ("i", "ghost/k/say", b"", unknown, "there are: echo"),
        ("i", "echo/k/shout", b"", unknown, "there are: say, refuse"),
        ("i", "echo/k/hidden", b"", unknown, "`hidden`"),
        ("i", "echo/k/say", b"[]", bad, "expected an object"),
        ("i", "echo/k/say", b"null", bad, "expected an object"),
        ("i", "echo/k/say", b"{\"a\" 1}", bad, "at byte 5"),
        ("i", "echo/k/say", b"{\"a\":\"\xff\"}", bad, "UTF-8"),
        ("i", "echo/k/say", b"{\"wrong\":1}", bad, "drop `wrong`"),
        ("i", "echo/k/say", deep.as_bytes(), bad, "nested"),
        ("i", "echo/k/say", swelling.as_bytes(), large, "written out"),
        ("i", "echo/k/say", over.as_bytes(), large, "1048576 bytes"),
        ("i", "echo/k/say", far_over.as_bytes(), large, "1048576 bytes"),
    ];
    for client in Client::both(gateway) {
        for (id, target, body, expected, hint) in cases {
            let response = client.call(id, target, body.to_vec()).await;
            assert_eq!(response.summary(), expected, "{}", response.text);
            assert_eq!(response.json()["id"], id);
            assert!(response.text.contains(hint), "{}", response.text);
        }
        let unreadable = [("idempotency-key", &b"\xff"[..])];
        assert_eq!(
            client.send("POST", "/v1/call/echo/k/say", &unreadable, "").await.summary(),
            bad
        );
        assert_eq!(client.get(&format!("/v1/requests/{long_id}")).await.summary(), bad);
        assert_eq!(client.get("/v2").await.summary(), "404 rejected not_found");
        let wrong_method = client.get("/v1/batch").await;
        assert_eq!(wrong_method.summary(), "405 rejected bad_request");
        assert_eq!(wrong_method.headers["allow"], "POST");
    }
    assert_eq!(cluster.state().appended, 0);
}

#[tokio::test]
async fn only_a_rejection_that_depends_on_the_id_waits_for_the_cluster() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    assert_eq!(client.call("used", "echo/k/say", "").await.summary(), "200 committed");
    for (target, body) in [("echo/k/shout", ""), ("echo/k/say", r#"{"wrong":1}"#)] {
        assert_eq!(client.call("used", target, body).await.summary(), "422 rejected id_reused");
    }

    cluster.change(|state| state.frozen.extend(0..crate::cluster::SHARDS));
    assert_eq!(client.call("used", "echo/k/say", "[]").await.summary(), "400 rejected bad_request");
    let without_id = client.send("POST", "/v1/call/ghost/k/say", &[], "").await;
    assert_eq!(without_id.summary(), "404 rejected unknown_function");
    assert_eq!(client.call("new", "ghost/k/say", "").await.summary(), "503 retry unavailable");
}

#[tokio::test]
async fn a_body_may_come_in_pieces_and_its_limit_holds_without_a_length() {
    let (_cluster, gateway) = Cluster::start().await;
    for (bytes, status) in [(1 << 20, "200"), ((1 << 20) + 1, "413"), (30 << 20, "413")] {
        let mut socket = TcpStream::connect(gateway).await.unwrap();
        let head = "POST /v1/call/echo/k/say HTTP/1.1\r\nConnection: close\r\n\
                    Transfer-Encoding: chunked\r\n\r\n";
        socket.write_all(head.as_bytes()).await.unwrap();
        for piece in arguments(bytes).as_bytes().chunks(50_000).chain([&[][..]]) {
            let chunk = [format!("{:x}\r\n", piece.len()).as_bytes(), piece, b"\r\n"].concat();
            socket.write_all(&chunk).await.unwrap();
        }
        let mut response = String::new();
        socket.read_to_string(&mut response).await.unwrap();
        assert_eq!(response.split(' ').nth(1), Some(status));
    }
}

#[tokio::test]
async fn status_and_metrics_follow_the_cluster() {
    let client = Client::new(Cluster::start().await.1);
    for id in ["a", "b", "c"] {
        client.call(id, "echo/k/say", "").await;
    }
    let expected = json!({
        "epoch": 3, "checkpoint_epoch": 2, "view": 1, "partitions": 16, "max_epochs_to_finish": 2,
        "busy_workers": 1.5, "version": format!("{:016x}", epochwright_cluster::version_hash("test")),
        "workers": [{"name": "worker", "partitions": 16}], "time": "1970-01-01T00:00:00Z",
        "members": [
            {"name": "worker", "machine": "127.0.0.1", "partitions": 16, "standbys": 0},
            {"name": "idle", "machine": "127.0.0.1", "partitions": 0, "standbys": 0},
        ],
    });
    eventually(async || client.get("/v1/status").await.json() == expected).await;
    assert_eq!(client.metric(r#"replies_total{outcome="committed"}"#).await, 3);
    assert_eq!(client.metric("backlog_calls").await, 0);
}

#[tokio::test]
async fn calls_that_travel_together_each_get_their_own_reply() {
    let client = Client::new(Cluster::start().await.1);
    let calls = (0..300).map(|nth| async move {
        let (function, arguments, status) =
            [("say", "", 200), ("refuse", "", 409), ("say", r#"{"wrong":1}"#, 400)][nth % 3];
        let reply = client.call(&nth.to_string(), &format!("echo/k/{function}"), arguments).await;
        assert_eq!((reply.status, &reply.json()["id"]), (status, &json!(nth.to_string())));
    });
    futures::future::join_all(calls).await;
}
