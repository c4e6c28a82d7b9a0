//! End users and anonymous requests.

use std::net::SocketAddr;

use clap::Parser;
use epochwright_gateway::{Access, Public};
use epochwright_link::{PublicArgs, SecurityArgs, Tokens};
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use serde_json::{Value, json};

use crate::client::{Client, Response, eventually, summary};
use crate::cluster::{Cluster, Echo};
use crate::issuer::{Issuer, Key, now};

pub(crate) const SERVICE: &str = "service";
pub(crate) const FORBIDDEN: &str = "403 rejected forbidden";
const UNAUTHORIZED: &str = "401 rejected unauthorized";
const COMMITTED: &str = "200 committed";

pub(crate) fn access(issuer: &Issuer, options: &[&str]) -> Access {
    #[derive(Parser)]
    struct Command {
        #[command(flatten)]
        security: SecurityArgs,
        #[command(flatten)]
        public: PublicArgs,
    }
    let words = ["gateway", "--oidc-issuer", &issuer.url, "--oidc-audience=shop"];
    let Command { security, public: args } = Command::parse_from([&words, options].concat());
    let tokens = Tokens { call: None, admin: Some(SERVICE.into()) };
    let access = Access::new(SocketAddr::from(([127, 0, 0, 1], 1)), &security, &tokens).unwrap();
    access.with_public(Public::start(&args, &*Echo::with_marks()))
}

pub(crate) struct Gateway(pub(crate) Client, pub(crate) Cluster);

impl Gateway {
    pub(crate) async fn start(issuer: &Issuer, options: &[&str]) -> Self {
        let cluster = Cluster::default();
        let address = cluster.serve(Echo::with_marks(), access(issuer, options)).await;
        cluster.replace_worker().await;
        Self(Client::new(address), cluster)
    }

    /// It has the issuer's keys.
    pub(crate) async fn ready(issuer: &Issuer, options: &[&str]) -> Self {
        let (gateway, token) =
            (Self::start(issuer, options).await, issuer.token("first", json!({})));
        eventually(async || gateway.say(&token).await == COMMITTED).await;
        gateway
    }

    /// An empty token or ID is left out.
    pub(crate) async fn send(&self, token: &str, request: &str, id: &str, body: &str) -> Response {
        let (bearer, (method, path)) =
            (format!("Bearer {token}"), request.split_once(' ').unwrap());
        let mut headers =
            Vec::from_iter((!id.is_empty()).then_some(("idempotency-key", id.as_bytes())));
        headers.extend((!token.is_empty()).then_some(("authorization", bearer.as_bytes())));
        self.0.send(method, path, &headers, body.to_owned()).await
    }

    async fn call(&self, token: &str, target: &str) -> Response {
        let id = until(60, &rand::random::<u64>().to_string());
        self.send(token, &format!("POST /v1/call/{target}"), &id, "").await
    }

    pub(crate) async fn say(&self, token: &str) -> String {
        self.call(token, "echo/k/open").await.summary()
    }
}

pub(crate) fn until(seconds: u64, rest: &str) -> String {
    format!("until:{}:{rest}", now() + seconds)
}

#[tokio::test]
async fn a_token_needs_every_claim_and_one_of_the_issuers_public_keys() {
    let (issuer, other) = (Issuer::start().await, Key::new("first"));
    let secret = Key {
        header: Header { kid: Some("shared".into()), ..Header::new(Algorithm::HS256) },
        secret: EncodingKey::from_secret(b"listed by mistake").unwrap(),
    };
    let for_encryption = Key::new("encrypts");
    let mut listed = for_encryption.listed();
    listed["use"] = "enc".into();
    issuer.state.lock().keys.extend([secret.listed(), listed]);
    let gateway = Gateway::ready(&issuer, &[]).await;

    for good in
        [json!({"aud": ["other", "shop"]}), json!({"exp": now() as f64 + 99.5, "nbf": now()})]
    {
        assert_eq!(gateway.say(&issuer.token("ada", good)).await, COMMITTED);
    }
    let changes = json!([
        {"sub": null}, {"sub": ""}, {"sub": 7}, {"sub": "a".repeat(1025)},
        {"exp": null}, {"exp": now() - 1}, {"exp": "9999999999"}, {"nbf": now() + 3600},
        {"iss": null}, {"iss": format!("{}/", issuer.url)}, {"iss": [issuer.url]},
        {"aud": null}, {"aud": "other"}, {"aud": []},
    ]);
    let changed = changes.as_array().unwrap().iter().map(|it| issuer.token("ada", it.clone()));
    let claims = issuer.claims("ada", json!({}));
    let (ada, bo) = (issuer.key.sign(&claims), issuer.token("bo", json!({})));
    let [(text, _), (_, signature)] = [&ada, &bo].map(|token| token.rsplit_once('.').unwrap());
    let unsigned = format!("eyJhbGciOiJub25lIn0.{}.", text.split_once('.').unwrap().1);
    let signed = [other, secret, for_encryption, Key::new("unknown")].map(|key| key.sign(&claims));
    let forged = [unsigned, format!("{text}.{signature}"), format!("{text}."), "word".into()];
    for bad in changed.chain(signed).chain(forged) {
        assert_eq!(gateway.say(&bad).await, UNAUTHORIZED, "{bad}");
    }
    let basic = [("authorization", &b"Basic YTpi"[..])];
    assert_eq!(gateway.0.send("POST", "/v1/batch", &basic, "").await.summary(), UNAUTHORIZED);
}

#[tokio::test]
async fn a_known_token_ends_at_its_expiry() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let mut expiry = 0;
    let mut token = String::new();
    eventually(async || {
        expiry = now() + 2;
        token = issuer.token("ada", json!({"exp": expiry}));
        gateway.say(&token).await == COMMITTED
    })
    .await;
    eventually(async || now() >= expiry).await;
    assert_eq!(gateway.say(&token).await, UNAUTHORIZED);
}

#[tokio::test]
async fn each_mark_admits_just_its_callers_singly_and_in_batches() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &["--oidc-roles-claim=realm.roles"]).await;
    let callers = [
        ("anonymous", String::new()),
        ("ada", issuer.token("ada", json!({"roles": ["staff"]}))),
        ("usher", issuer.token("bo", json!({"realm": {"roles": ["staff"]}}))),
        ("gold", issuer.token("cy", json!({"tier": "gold"}))),
    ];
    for (entity, function, admitted) in [
        ("echo", "own", "ada usher"),
        ("echo", "open", "ada usher gold"),
        ("echo", "golden", "gold"),
        ("echo", "show", ""),
        ("echo", "say", ""),
        ("echo", "hidden", ""),
        ("echo", "absent", ""),
        ("$indexes", "echo.open", ""),
        ("$imports", "read", ""),
    ] {
        for (name, token) in &callers {
            let expected = if admitted.contains(name) { COMMITTED } else { FORBIDDEN };
            let single = gateway.call(token, &format!("{entity}/ada/{function}")).await;
            assert_eq!(single.summary(), expected, "{name} {function}");
            let id = until(60, function);
            let line = json!({"id": id, "entity": entity, "key": "ada", "function": function});
            let replies =
                gateway.send(token, "POST /v1/batch", "", &line.to_string()).await.lines();
            assert_eq!(
                (summary(&replies[0]), &replies[0]["id"]),
                (expected[4..].into(), &line["id"])
            );
            if expected == FORBIDDEN && function != "show" {
                let read = format!("POST /v1/read/{entity}/ada/{function}");
                assert_eq!(gateway.send(token, &read, "", "").await.summary(), FORBIDDEN);
            }
        }
    }
    let arguments = async |token| {
        gateway.call(token, "echo/ada/own").await.json()["result"]["arguments"].take()
    };
    assert_eq!([arguments(&callers[1].1).await, arguments(SERVICE).await], ["@3:ada{}", "{}"]);
    let spelled = gateway.send(SERVICE, "POST /v1/call/echo/ada/own", "a", "@3:ada{}").await;
    assert_eq!(spelled.summary(), "400 rejected bad_request");
}

/// The paths come from the router's source, so that one which is added later is tried too.
#[tokio::test]
async fn every_other_path_is_forbidden() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let texts = include_str!("../../src/http/routes.rs").split('"');
    let paths = Vec::from_iter(texts.filter(|it| it.starts_with('/') && !it.contains([' ', '{'])));
    assert!(paths.len() > 20);
    let checks_marks = ["/v1/call/", "/v1/read/", "/v1/watch", "/v1/batch", "/v1/requests"];
    for token in [&issuer.token("ada", json!({"roles": ["staff"]})), ""] {
        for path in paths.iter().chain(&["/", "/page.js", "/absent"]) {
            let path = if path.ends_with('/') && path.len() > 1 {
                &format!("{path}echo/open")
            } else {
                *path
            };
            if ["/healthz", "/readyz"].contains(&path) {
                assert_ne!(gateway.send(token, &format!("GET {path}"), "", "").await.status, 403);
            } else if !checks_marks.iter().any(|open| path.starts_with(open)) {
                for method in ["GET", "POST"] {
                    let response = gateway.send(token, &format!("{method} {path}"), "", "").await;
                    assert_eq!(response.status, 403, "{path}");
                }
            }
        }
    }
    assert_eq!(gateway.send("", "GET /v1/requests/a", "", "").await.summary(), FORBIDDEN);
    assert_eq!(gateway.send(SERVICE, "GET /v1/status", "", "").await.status, 200);
}

#[tokio::test]
async fn a_request_id_is_its_users_own() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let [ada, renewed, bo] =
        [("ada", 1), ("ada", 2), ("bo", 1)].map(|(it, n)| issuer.token(it, json!({"jti": n})));
    let id = &until(86_400, &"x".repeat(111));
    let call = async |token, body| gateway.send(token, "POST /v1/call/echo/k/open", id, body).await;
    let look_up = async |token, id: &str| {
        let query = form_urlencoded::Serializer::new(String::new()).append_pair("id", id).finish();
        gateway.send(token, &format!("GET /v1/requests?{query}"), "", "").await
    };
    let first = call(&ada, "{}").await.json();
    assert_eq!([&first["outcome"], &first["id"]], ["committed", id]);
    assert_eq!(
        [call(&renewed, "{}").await.json(), look_up(&renewed, id).await.json()],
        [first.clone(), first.clone()]
    );
    assert_eq!(call(&ada, r#"{"a":1}"#).await.summary(), "422 rejected id_reused");

    let stored = gateway.1.state().ids().find(|it| it.starts_with(id)).unwrap().to_owned();
    for other in [&bo, SERVICE] {
        assert_eq!(look_up(other, id).await.status, 404);
        assert_eq!(look_up(other, &stored).await.status, 400);
        let spelled = gateway.send(other, "POST /v1/call/echo/k/open", &stored, "").await;
        assert_eq!(spelled.status, 400);
        assert_ne!(call(other, "{}").await.json()["position"], first["position"]);
    }

    for lasting in ["", "plain", &until(86_500, "x"), "until:99999999999:x"] {
        let reply = gateway.send(&ada, "POST /v1/call/echo/k/open", lasting, "").await;
        assert_eq!(reply.summary(), "400 rejected bad_request", "{lasting}");
    }
}

#[tokio::test]
async fn only_the_clusters_own_tokens_get_an_exceptions_text() {
    let issuer = Issuer::start().await;
    let (gateway, ada) = (Gateway::ready(&issuer, &[]).await, issuer.token("ada", json!({})));
    for (token, is_shown) in [(&*ada, false), (SERVICE, true)] {
        let id = until(60, "a");
        let called = gateway.send(token, "POST /v1/call/echo/raises/open", &id, "").await;
        let found = gateway.send(token, &format!("GET /v1/requests/{id}"), "", "").await;
        assert_eq!([called.summary(), found.summary()], ["409 aborted exception"; 2]);
        assert_eq!([called, found].map(|it| it.text.contains("secret")), [is_shown; 2]);
        let wrong = gateway
            .send(token, "POST /v1/call/echo/k/open", &until(60, "b"), r#"{"wrong":1}"#)
            .await;
        assert_eq!((wrong.status, wrong.text.contains("drop")), (400, is_shown));
    }
    assert_eq!(
        gateway.call(&ada, "echo/k/refuse").await.json()["error"]["message"],
        "a \"firm\"\nno"
    );
}

#[tokio::test]
async fn a_good_token_is_checked_once() {
    let issuer = Issuer::start().await;
    let (gateway, ada) = (Gateway::ready(&issuer, &[]).await, issuer.token("ada", json!({})));
    for _ in 0..5 {
        assert_eq!(gateway.say(&ada).await, COMMITTED);
    }
    let metrics = gateway.send(SERVICE, "GET /metrics", "", "").await.text;
    for line in ["token_checks_total 2\n", "issuer_keys 1\n", "public_limited_total 0\n"] {
        assert!(metrics.contains(line), "{line}");
    }
}

#[tokio::test]
async fn keys_are_awaited_kept_through_an_outage_and_replaced() {
    let issuer = Issuer::start().await;
    issuer.state.lock().is_down = true;
    let (gateway, old) = (Gateway::start(&issuer, &[]).await, issuer.token("ada", json!({})));
    assert_eq!(gateway.say(&old).await, "503 retry unavailable");
    assert_eq!(gateway.say(SERVICE).await, COMMITTED);
    issuer.state.lock().is_down = false;
    eventually(async || gateway.say(&old).await == COMMITTED).await;

    let next = Key::new("next");
    let new = next.sign(&issuer.claims("ada", json!({})));
    let asked = {
        let mut state = issuer.state.lock();
        (state.is_down, state.keys) = (true, vec![next.listed()]);
        state.requests
    };
    eventually(async || {
        gateway.say(&new).await == UNAUTHORIZED && issuer.state.lock().requests > asked
    })
    .await;
    assert_eq!(gateway.say(&issuer.token("bo", json!({}))).await, COMMITTED);
    issuer.state.lock().is_down = false;
    eventually(async || gateway.say(&new).await == COMMITTED).await;
    assert_eq!(gateway.say(&old).await, UNAUTHORIZED);
}

#[tokio::test]
async fn keys_come_only_from_a_document_that_names_the_issuer() {
    let issuer = Issuer::start().await;
    issuer.state.lock().document["issuer"] = format!("{}/other", issuer.url).into();
    let gateway = Gateway::start(&issuer, &[]).await;
    eventually(async || issuer.state.lock().requests > 1).await;
    assert_eq!(gateway.say(&issuer.token("ada", json!({}))).await, "503 retry unavailable");
}

#[tokio::test]
async fn unknown_keys_cannot_flood_the_issuer() {
    let issuer = Issuer::start().await;
    let gateway = Gateway::ready(&issuer, &[]).await;
    let (started, asked) = (now(), issuer.state.lock().requests);
    for n in 0..100 {
        let token = Key::new(&n.to_string()).sign(&issuer.claims("ada", json!({})));
        assert_eq!(gateway.say(&token).await, UNAUTHORIZED);
    }
    assert!((issuer.state.lock().requests - asked) as u64 <= 5 + now() - started);
}

#[tokio::test]
async fn a_user_or_an_address_over_its_rate_delays_no_other() {
    let issuer = Issuer::start().await;
    let gateway =
        Gateway::ready(&issuer, &["--user-rate=1", "--trusted-proxies=127.0.0.0/8"]).await;
    // Each line is charged for a minute, and is then refused for its function.
    let flood = async |header: (&str, &[u8]), users: usize| {
        let line = json!({"entity": "echo", "key": "k", "function": "say", "args": {"a": "a".repeat(60 * 4096)}});
        let response =
            gateway.0.send("POST", "/v1/batch", &[header], format!("{line}\n").repeat(users)).await;
        response.lines().iter().map(summary).next_back().unwrap()
    };
    let [ada, renewed, bo] =
        [("ada", 1), ("ada", 2), ("bo", 1)].map(|(it, n)| issuer.token(it, json!({"jti": n})));
    assert_eq!(
        flood(("authorization", format!("Bearer {ada}").as_bytes()), 2).await,
        "retry overloaded"
    );
    assert_eq!(gateway.say(&renewed).await, "503 retry overloaded");
    assert_eq!([gateway.say(&bo).await, gateway.say(SERVICE).await], [COMMITTED; 2]);

    let tiny = json!({"entity": "echo", "key": "k", "function": "say"}).to_string() + "\n";
    let last = async |address: &str, lines| {
        let header = [("x-forwarded-for", address.as_bytes())];
        let replies: Vec<Value> =
            gateway.0.send("POST", "/v1/batch", &header, tiny.repeat(lines)).await.lines();
        replies.iter().any(|reply| summary(reply) == "retry overloaded")
    };
    assert_eq!([last("192.0.2.1", 10_000).await, last("192.0.2.2", 150).await], [true, false]);
}

#[tokio::test]
async fn a_cache_never_gives_a_page_a_response_that_it_may_not_read() {
    let (issuer, cluster, page) = (Issuer::start().await, Cluster::default(), "https://a.example");
    let access = access(&issuer, &[]).with_origins(vec![page.parse().unwrap()]);
    let client = Client::new(cluster.serve(Echo::with_marks(), access).await);
    for (method, origin, status) in
        [("OPTIONS", page, 204), ("GET", page, 403), ("GET", "https://b.example", 403)]
    {
        let response =
            client.send(method, "/v1/status", &[("origin", origin.as_bytes())], "").await;
        let shared = response.headers.get("access-control-allow-origin");
        assert_eq!((response.status, shared.is_some()), (status, origin == page));
        assert_eq!(response.headers["vary"], "origin");
    }
}
