//! Watches and shared reads, as clients of each kind see them.

use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::allow::{ANYONE, SIGNED_IN};
use epochwright_link::{IssueArgs, trusting};
use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use crate::client::{Client, eventually, line, summary};
use crate::cluster::Cluster;
use crate::issuer::{Issuer, now};
use crate::users::{FORBIDDEN, Gateway, SERVICE, until};

/// The replies of a stream of server-sent events.
struct Replies(Incoming, String);

impl Replies {
    /// An empty token is left out.
    async fn open(client: Client, token: &str, request: &str, body: &str) -> Self {
        let (bearer, (method, path)) =
            (format!("Bearer {token}"), request.split_once(' ').unwrap());
        let headers = [("authorization", bearer.as_bytes())];
        let headers = &headers[..usize::from(!token.is_empty())];
        let response = client.begin(method, path, headers, body.to_owned()).await;
        assert_eq!(response.headers()["content-type"], "text/event-stream", "{response:?}");
        Self(response.into_body(), String::new())
    }

    async fn watch(client: Client, token: &str, target: &str) -> Self {
        Self::open(client, token, &format!("GET /v1/watch/{target}"), "").await
    }

    /// `None` at a clean end.
    async fn next(&mut self) -> Option<Value> {
        let next = async {
            loop {
                while let Some(end) = self.1.find("\n\n") {
                    let event = String::from_iter(self.1.drain(..end + 2));
                    if let Some(data) = event.strip_prefix("data: ") {
                        return Some(data.parse().unwrap());
                    }
                }
                self.1 += str::from_utf8(self.0.frame().await?.unwrap().data_ref()?).unwrap();
            }
        };
        timeout(Duration::from_secs(60), next).await.expect("nothing came")
    }

    async fn result(&mut self) -> Value {
        self.next().await.unwrap()["result"].take()
    }
}

#[tokio::test]
async fn a_slow_watcher_gets_the_newest_value_and_holds_up_nobody() {
    const CHANGES: u64 = 30;
    let (_cluster, gateway) = Cluster::start().await;
    for (round, client) in (0..).zip(Client::both(gateway)) {
        client.call(&format!("first-{round}"), "echo/k/say", "").await;
        let mut slow = Replies::watch(client, "", "echo/large/say").await;
        let mut quick = Replies::watch(client, "", "echo/large/say").await;
        let first = quick.result().await["calls"].as_u64().unwrap();
        for count in first + 1..=first + CHANGES {
            assert_eq!(client.call(&count.to_string(), "echo/k/say", "").await.status, 200);
            assert_eq!(quick.result().await["calls"], count);
        }
        let mut seen = Vec::new();
        while seen.last() != Some(&(first + CHANGES)) {
            seen.push(slow.result().await["calls"].as_u64().unwrap());
        }
        // The sockets' buffers hold a few.
        assert!(seen.is_sorted() && seen.len() < CHANGES as usize / 2, "{seen:?}");
        drop((slow, quick));
        eventually(async || client.metric("watchers").await == 0).await;
    }
}

#[tokio::test]
async fn a_function_that_looks_at_its_caller_answers_each_with_their_own() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let [ada, bo] = ["ada", "bo"].map(|subject| issuer.token(subject, json!({})));
    let callers = [(&*ada, "ada"), (&bo, "bo"), ("", "anonymous"), (SERVICE, "token")].repeat(5);
    let watches =
        callers.iter().map(|(token, _)| Replies::watch(gateway.0, token, "echo/mine/show"));
    let mut watches = join_all(watches).await;
    for calls in 1..3 {
        let reads =
            callers.iter().map(|it| gateway.send(it.0, "POST /v1/read/echo/mine/show", "", ""));
        for ((read, watch), (_, name)) in
            join_all(reads).await.iter().zip(&mut watches).zip(&callers)
        {
            let expected = json!({"calls": calls, "caller": name});
            assert_eq!(
                (&read.json()["result"], watch.result().await),
                (&expected, expected.clone())
            );
        }
        gateway.say(&ada).await;
    }
}

#[tokio::test]
async fn the_public_gets_no_exceptions_text_from_a_read_or_a_watch() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let ada = issuer.token("ada", json!({}));
    let tokens = [SERVICE, "", &ada].repeat(3).into_iter().map(String::from);
    let tells = join_all(tokens.map(async |token| {
        let watched = Replies::watch(gateway.0, &token, "echo/raises/show").await.next().await;
        let read = gateway.send(&token, "POST /v1/read/echo/raises/show", "", "").await;
        [watched.unwrap().to_string(), read.text].map(|it| it.contains("secret"))
    }));
    assert_eq!(tells.await, [[true; 2], [false; 2], [false; 2]].repeat(3));
}

#[tokio::test]
async fn a_users_watches_need_marks_are_limited_and_end_with_the_token() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &["--user-watches=3"]).await;
    let ada = &issuer.token("ada", json!({}));
    let get = async |token, target| {
        gateway.send(token, &format!("GET /v1/watch/{target}"), "", "").await.summary()
    };
    for (token, target) in [(&**ada, "echo/k/say"), (ada, "echo/bo/own"), ("", "echo/k/open")] {
        assert_eq!(get(token, target).await, FORBIDDEN);
    }
    let lines = line("closed", "k") + &line("own", "ada").replace("say", "own");
    let mut two = Replies::open(gateway.0, ada, "POST /v1/watch", &lines).await;
    let replies = [two.next().await.unwrap(), two.next().await.unwrap()];
    assert_eq!(replies.each_ref().map(summary), ["rejected forbidden", "committed"]);

    let _third = Replies::watch(gateway.0, ada, "echo/k/open").await;
    assert_eq!(get(ada, "echo/k/open").await, "503 retry overloaded");
    drop(two);
    let bearer = format!("Bearer {ada}");
    let headers = [("authorization", bearer.as_bytes())];
    let again = async || gateway.0.begin("GET", "/v1/watch/echo/k/open", &headers, "").await;
    eventually(async || again().await.status() == 200).await;

    for client in Client::both(gateway.0.gateway) {
        let expiry = now() + 5;
        let brief = issuer.token("bo", json!({"exp": expiry}));
        let mut watch = Replies::watch(client, &brief, "echo/k/open").await;
        while watch.next().await.is_some() {}
        assert!(now() >= expiry);
    }
}

#[tokio::test]
async fn only_a_read_for_anyone_can_be_cached_and_it_is_the_same_for_all() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    for token in [SERVICE, "", &issuer.token("ada", json!({}))] {
        let get =
            async |target| gateway.send(token, &format!("GET /v1/read/{target}"), "own", "").await;
        let shown = get("echo/mine/show?args=%7B%22a%22:+1%7D").await;
        assert_eq!(shown.headers["cache-control"], "public, max-age=1");
        assert_eq!(shown.json()["id"], "cached");
        assert_eq!(shown.json()["result"]["caller"], "anonymous");
        assert_eq!(get("echo/raises/show").await.headers["cache-control"], "no-store");
        assert_eq!(get("echo/k/open").await.summary(), FORBIDDEN);
        assert_eq!(get("echo/k/show?args=%7B%22wrong%22:1%7D").await.status, 400);
    }
}

#[tokio::test]
async fn a_user_can_watch_at_a_gateway_that_has_credentials() {
    let (dir, issuer) = (tempfile::tempdir().unwrap(), Issuer::start().await);
    let issue = IssueArgs { dir: dir.path().into(), hosts: vec![], days: 2, renew: false };
    let tls = Arc::new(trusting(Some(&issue.issue().unwrap().authority())).unwrap());
    let gateway = Gateway::start(&issuer, &["--credentials", dir.path().to_str().unwrap()]).await;
    let ada = issuer.token("ada", json!({}));
    let commits = async |request: &str| {
        let socket = TcpStream::connect(gateway.0.gateway).await.unwrap();
        let name = "localhost".try_into().unwrap();
        let mut link = TlsConnector::from(tls.clone()).connect(name, socket).await.unwrap();
        let id = format!("idempotency-key: until:{}:a", now() + 600);
        let head = format!("{request} HTTP/1.1\r\nauthorization: Bearer {ada}\r\n{id}\r\n\r\n");
        link.write_all(head.as_bytes()).await.unwrap();
        let mut lines = BufReader::new(link).lines();
        let mut next = async || lines.next_line().await.unwrap().expect("it ended with no reply");
        let is_ok = next().await.contains("200");
        while is_ok && !next().await.contains("committed") {}
        is_ok
    };
    eventually(async || commits("POST /v1/call/echo/k/open").await).await;
    eventually(async || commits("GET /v1/watch/echo/k/open").await).await;
}

#[tokio::test]
async fn the_public_goes_on_through_an_upgrade_but_gets_nothing_from_a_function_with_other_marks() {
    const RETRY: &str = "503 retry unavailable";
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let ada = &*issuer.token("ada", json!({}));
    let open = async |token| {
        let mut watch = Replies::watch(gateway.0, token, "echo/k/show").await;
        assert_eq!(watch.result().await["calls"], 1);
        watch
    };
    let (mut own, mut public) = (open(SERVICE).await, [open(ada).await, open("").await]);

    gateway.1.change(|state| state.upgrade("next", &[SIGNED_IN]));
    assert_eq!(gateway.say(ada).await, RETRY);
    let call = line(until(60, "batch"), "k").replace("say", "open");
    let batch = gateway.send(ada, "POST /v1/batch", "", &call).await;
    assert_eq!(batch.json()["error"]["code"], "unavailable");
    assert_eq!(gateway.say(SERVICE).await, "200 committed");
    for watch in public.iter_mut().chain([&mut own]) {
        assert_eq!(watch.result().await["calls"], 2);
    }

    gateway.1.change(|state| state.upgrade("last", &[ANYONE]));
    assert_eq!(gateway.say(ada).await, "200 committed");
    assert_eq!(own.result().await["calls"], 3);
    let lines = line("a", "k").replace("say", "show");
    let late = [
        Replies::watch(gateway.0, ada, "echo/k/show").await,
        Replies::open(gateway.0, ada, "POST /v1/watch", &lines).await,
    ];
    for mut watch in public.into_iter().chain(late) {
        assert_eq!(watch.next().await.unwrap()["outcome"], "retry");
        assert_eq!(watch.next().await, None);
    }
    for (token, method) in [("", "POST"), (ada, "POST"), (SERVICE, "GET")] {
        let request = format!("{method} /v1/read/echo/k/show");
        assert_eq!(gateway.send(token, &request, "", "").await.summary(), RETRY, "{request}");
    }
    let read = lines.replacen('{', r#"{"read":true,"#, 1);
    assert_eq!(gateway.send(ada, "POST /v1/batch", "", &read).await.json()["outcome"], "retry");
}
