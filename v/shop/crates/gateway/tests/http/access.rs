//! Tokens, and pages from other sites.

use std::sync::Arc;

use epochwright_gateway::Access;
use epochwright_link::{Grant, Insecure, IssueArgs, SecurityArgs, Tokens, trusting};
use tokio_rustls::TlsConnector;

use crate::client::{Client, eventually, line};
use crate::cluster::Cluster;

const CALL: &str = "/v1/call/echo/k/say";
const CALLING: [(&str, &str); 4] =
    [("POST", CALL), ("POST", "/v1/batch"), ("GET", "/v1/requests/a"), ("GET", "/v1/openapi.json")];
const ADMINISTRATION: [&str; 5] =
    ["/v1/entities", "/v1/status", "/metrics", "/v1/overview", "/v1/latency"];

fn access(address: &str, insecure: bool, [call, admin]: [Option<&str>; 2]) -> Option<Access> {
    let security = SecurityArgs { credentials: None, insecure: Insecure { insecure } };
    let tokens = Tokens { call: call.map(Into::into), admin: admin.map(Into::into) };
    Access::new(address.parse().unwrap(), &security, &tokens).ok()
}

async fn start(access: Option<Access>) -> (Cluster, Client) {
    let cluster = Cluster::default();
    let client = Client::new(cluster.start_gateway(access.unwrap()).await);
    cluster.replace_worker().await;
    (cluster, client)
}

async fn status(client: Client, method: &str, path: &str, headers: &[(&str, &str)]) -> u16 {
    let headers = Vec::from_iter(headers.iter().map(|(name, value)| (*name, value.as_bytes())));
    let response = client.send(method, path, &headers, "").await;
    match response.status {
        401 => {
            assert_eq!(response.summary(), "401 rejected unauthorized");
            assert_eq!(response.headers["www-authenticate"], "Bearer");
        }
        403 => assert_eq!(response.summary(), "403 rejected forbidden"),
        _ => {}
    }
    response.status
}

#[tokio::test]
async fn calling_and_administration_have_a_token_each() {
    let (cluster, client) = start(access("0.0.0.0:1", false, [Some("sesame"), Some("root")])).await;
    let with =
        async |token, method, path| status(client, method, path, &[("authorization", token)]).await;
    for (method, path) in CALLING.into_iter().chain(ADMINISTRATION.map(|path| ("GET", path))) {
        assert_eq!(status(client, method, path, &[]).await, 401);
        for token in ["", "sesame", "Bearer ", "Bearer sesam", "Bearer sesame2", "Beaver sesame"] {
            assert_eq!(with(token, method, path).await, 401, "{token} {path}");
        }
    }
    assert_eq!(cluster.state().appended, 0);
    client
        .send("POST", CALL, &[("authorization", b"Bearer root"), ("idempotency-key", b"a")], "")
        .await;
    for (method, path) in CALLING {
        assert_eq!(with("bearer sesame", method, path).await, 200, "{path}");
        assert_eq!(with("Bearer root", method, path).await, 200, "{path}");
    }
    for path in ADMINISTRATION {
        assert_eq!(with("Bearer sesame", "GET", path).await, 403, "{path}");
        assert_eq!(with("Bearer root", "GET", path).await, 200, "{path}");
    }
    for path in ["/healthz", "/readyz", "/console"] {
        assert_eq!(client.get(path).await.status, 200);
    }
}

#[tokio::test]
async fn a_lone_token_guards_and_allows_everything() {
    for tokens in [[Some("sesame"), None], [None, Some("sesame")]] {
        let (_cluster, client) = start(access("127.0.0.1:1", false, tokens)).await;
        for (method, path) in [("POST", CALL), ("GET", "/v1/status")] {
            assert_eq!(status(client, method, path, &[]).await, 401);
            assert_eq!(
                status(client, method, path, &[("authorization", "Bearer sesame")]).await,
                200
            );
        }
    }
}

#[tokio::test]
async fn a_page_from_another_site_can_neither_call_nor_read() {
    const HERE: (&str, &str) = ("host", "127.0.0.1:7400");
    let (cluster, client) = start(access("127.0.0.1:1", false, [None; 2])).await;
    let hostile: [&[_]; 10] = [
        &[HERE, ("origin", "https://evil.example")],
        &[HERE, ("origin", "null")],
        &[HERE, ("origin", "http://127.0.0.1:8080")],
        &[HERE, ("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "iframe")],
        &[HERE, ("sec-fetch-site", "same-site")],
        // Rebinding, with and without the headers that a browser adds to a POST.
        &[("host", "evil.example:7400"), ("origin", "http://evil.example:7400")],
        &[("host", "evil.example:7400")],
        &[("host", "127.0.0.1.evil.example")],
        &[("host", "localhost.evil.example")],
        &[("host", "printer"), ("origin", "http://printer")],
    ];
    for headers in hostile {
        assert_eq!(status(client, "POST", CALL, headers).await, 403, "{headers:?}");
        assert_eq!(status(client, "GET", "/v1/status", headers).await, 403, "{headers:?}");
    }
    let link = [HERE, ("sec-fetch-site", "cross-site"), ("sec-fetch-dest", "document")];
    assert_eq!(status(client, "POST", CALL, &link).await, 403);
    assert_eq!(status(client, "GET", "/console", &link).await, 200);
    assert_eq!(cluster.state().appended, 0);

    let friendly: [&[_]; 6] = [
        &[],
        &[HERE],
        &[("host", "test")],
        &[("host", "[::1]:7400"), ("origin", "http://[::1]:7400")],
        &[("host", "localhost:9000"), ("origin", "http://localhost:9000")],
        &[HERE, ("origin", "http://127.0.0.1:7400"), ("sec-fetch-site", "same-origin")],
    ];
    for headers in friendly {
        assert_eq!(status(client, "POST", CALL, headers).await, 200, "{headers:?}");
    }
}

#[tokio::test]
async fn an_open_gateway_beyond_loopback_needs_insecure_and_then_accepts_any_host_name() {
    assert!(access("0.0.0.0:1", false, [None; 2]).is_none());
    let (_cluster, client) = start(access("0.0.0.0:1", true, [None; 2])).await;
    let named = ("host", "sales.example");
    assert_eq!(status(client, "POST", CALL, &[named]).await, 200);
    assert_eq!(
        status(client, "POST", CALL, &[named, ("origin", "http://evil.example")]).await,
        403
    );
}

#[tokio::test]
async fn only_a_listed_site_may_call_from_a_browser() {
    let (listed, other) = ("https://staff.example.com", "https://other.example.com");
    for token in [None, Some("secret")] {
        let access = access("127.0.0.1:0", false, [token, None]);
        let (_cluster, client) =
            start(access.map(|it| it.with_origins(vec![listed.parse().unwrap()]))).await;
        let send = async |method, origin: &str, token: &str| {
            let headers = [("origin", origin.as_bytes()), ("authorization", token.as_bytes())];
            let response = client.send(method, CALL, &headers, "").await;
            (response.status, response.headers.contains_key("access-control-allow-origin"))
        };
        assert_eq!(send("OPTIONS", listed, "").await, (204, true));
        let wanted = "authorization,baggage,sentry-trace";
        let headers = [("origin", listed), ("access-control-request-headers", wanted)];
        let headers = headers.map(|(name, value)| (name, value.as_bytes()));
        let answer = client.send("OPTIONS", CALL, &headers, "").await.headers;
        assert_eq!(answer["access-control-allow-headers"], wanted);
        assert_eq!(answer["access-control-expose-headers"], "retry-after");
        assert_eq!(send("POST", listed, "Bearer secret").await, (200, true));
        assert_eq!(send("POST", listed, "").await.0, if token.is_some() { 401 } else { 200 });
        assert_eq!(
            send("OPTIONS", other, "").await,
            (if token.is_some() { 401 } else { 403 }, false)
        );
    }
}

#[tokio::test]
async fn a_token_that_is_revoked_while_its_body_arrives_runs_nothing() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    let dir = tempfile::tempdir().unwrap();
    let issue = IssueArgs { dir: dir.path().into(), hosts: vec![], days: 2, renew: false };
    let credentials = issue.issue().unwrap();
    let grant = Grant { functions: vec!["*".into()], ..Grant::default() };
    let header = format!("Bearer {}", credentials.add_token("shop", grant).unwrap());
    let security = SecurityArgs {
        credentials: Some(dir.path().into()),
        insecure: Insecure { insecure: false },
    };
    let tokens = Tokens { call: Some("sesame".into()), admin: None };
    let access = Access::new("127.0.0.1:1".parse().unwrap(), &security, &tokens).unwrap();
    let cluster = Cluster::default();
    let gateway = cluster.start_gateway(access).await;
    cluster.replace_worker().await;

    let tls = Arc::new(trusting(Some(&credentials.authority())).unwrap());
    let begin = async |path: &str, length: usize| {
        let socket = tokio::net::TcpStream::connect(gateway).await.unwrap();
        let connecting = TlsConnector::from(tls.clone());
        let mut link = connecting.connect("localhost".try_into().unwrap(), socket).await.unwrap();
        let head = format!(
            "POST {path} HTTP/1.1\r\nauthorization: {header}\r\nexpect: 100-continue\r\n\
             content-length: {length}\r\n\r\n"
        );
        link.write_all(head.as_bytes()).await.unwrap();
        let mut status = [0; 25];
        link.read_exact(&mut status).await.unwrap();
        (link, status.starts_with(b"HTTP/1.1 401"))
    };
    let mut begun = Vec::new();
    for (path, body) in [("/v1/batch", line("late", "k")), (CALL, "{}".into())] {
        begun.push((begin(path, body.len()).await.0, body));
    }
    credentials.revoke_token("shop").unwrap();
    eventually(async || begin("/v1/batch", 0).await.1).await;
    for (mut link, body) in begun {
        link.write_all(body.as_bytes()).await.unwrap();
        let mut status = [0; 12];
        link.read_exact(&mut status).await.unwrap();
        assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 401"));
    }
    assert_eq!(cluster.state().appended, 0);
}

#[tokio::test]
async fn a_port_that_is_published_on_loopback_refuses_a_rebound_name() {
    let access = access("0.0.0.0:1", true, [None; 2]).map(Access::behind_loopback);
    let (_cluster, client) = start(access).await;
    let rebound = [("host", "evil.example:7400"), ("origin", "http://evil.example:7400")];
    assert_eq!(status(client, "POST", CALL, &rebound).await, 403);
    assert_eq!(status(client, "POST", CALL, &[("host", "gateway:7400")]).await, 200);
}
