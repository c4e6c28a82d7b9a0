//! The example's card payment, through crashes, and what an operator can do about it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use epochwright::client::{Client, Entities};
use epochwright_infra::Cluster;
use parking_lot::Mutex;
use payments::{Order, Status};
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::{JoinSet, block_in_place};

use crate::{PAYMENTS, eventually, metric};

#[derive(Default)]
struct Ledger {
    /// By idempotency key, the amount.
    charges: BTreeMap<String, u64>,
    refunds: BTreeSet<String>,
    refuses_refunds: bool,
}

type Provider = Arc<Mutex<Ledger>>;

/// It charges, and then loses the first answer for every seventh amount. It never answers for the card `slow`.
async fn answer(
    State(provider): State<Provider>,
    Path(path): Path<String>,
    headers: HeaderMap,
    body: String,
) -> StatusCode {
    let (key, body) =
        (headers["idempotency-key"].to_str().unwrap(), body.parse::<Value>().unwrap());
    if path == "refunds" {
        let mut ledger = provider.lock();
        if ledger.refuses_refunds {
            return StatusCode::PAYMENT_REQUIRED;
        }
        ledger.refunds.insert(body["charge"].as_str().unwrap().into());
        return StatusCode::OK;
    }
    let cents = body["cents"].as_u64().unwrap();
    let is_new = provider.lock().charges.insert(key.into(), cents).is_none();
    let delay = if body["card"] == "slow" { 3_600_000 } else { 300 };
    tokio::time::sleep(Duration::from_millis(delay)).await;
    if is_new && cents % 7 == 0 { StatusCode::BAD_GATEWAY } else { StatusCode::OK }
}

async fn start(options: &[&str], token: Option<&str>) -> Result<(TempDir, Cluster, Provider)> {
    let (dir, provider) = (tempfile::tempdir()?, Provider::default());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let url = format!("http://{}", listener.local_addr()?);
    let router = axum::Router::new().route("/{path}", axum::routing::post(answer));
    tokio::spawn(axum::serve(listener, router.with_state(provider.clone())).into_future());
    let mut environment = vec![("PROVIDER_URL", &*url)];
    if let Some(token) = token {
        environment
            .extend([("EPOCHWRIGHT_TOKEN", "for-calls"), ("EPOCHWRIGHT_ADMIN_TOKEN", token)]);
    }
    let cluster =
        block_in_place(|| Cluster::start_with(PAYMENTS, dir.path(), options, &environment))?;
    Ok((dir, cluster, provider))
}

#[tokio::test(flavor = "multi_thread")]
async fn each_order_is_charged_once_whatever_crashes() -> Result<()> {
    let (_dir, mut cluster, provider) = start(&["--workers", "3"], None).await?;
    let client = Client::new(&cluster.manifest().gateways)?;
    let pay = async |orders: std::ops::Range<u64>| {
        let last = orders.end as usize;
        let call = |n: u64| client.entity::<Order>(&n.to_string()).pay("card", n);
        JoinSet::from_iter(orders.map(call)).join_all().await.into_iter().for_each(Result::unwrap);
        eventually("charges are under way", async || provider.lock().charges.len() > last - 20)
            .await;
    };
    pay(0..20).await;
    cluster.kill("worker-1")?;
    cluster.kill("runner-0")?;
    pay(20..40).await;
    cluster.kill("gateway-0")?;
    cluster.kill("runner-1")?;
    pay(40..60).await;
    block_in_place(|| {
        cluster.kill_everything()?;
        cluster.start_again(&["--workers", "2"])
    })?;
    for n in 0..60 {
        let order = client.entity::<Order>(&n.to_string());
        let is_paid = async || match order.get().await.unwrap() {
            Some(Status::Paid(charge)) => provider.lock().charges[&charge] == n,
            _ => false,
        };
        eventually("the order is paid", is_paid).await;
    }
    let ledger = provider.lock();
    assert_eq!((ledger.charges.len(), ledger.refunds.len()), (60, 0));
    Ok(())
}

/// A gateway answers `retry` after 5 s without a commit, and its client must then ask again.
async fn final_response(request: reqwest::RequestBuilder) -> reqwest::Response {
    let mut last = None;
    eventually("the answer is final", async || {
        let response = request.try_clone().unwrap().send().await.unwrap();
        last.insert(response).status() != StatusCode::SERVICE_UNAVAILABLE
    })
    .await;
    last.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn only_an_administrator_lists_gives_up_and_retries() -> Result<()> {
    let (dir, cluster, provider) =
        start(&["--workers", "2", "--runners", "1"], Some("admin")).await?;
    let (http, gateway) = (reqwest::Client::new(), &cluster.manifest().gateways[0]);
    let post = async |token: &str, path: &str, body: &'static str| {
        let request = http.post(format!("{gateway}/v1/{path}")).bearer_auth(token).body(body);
        let request = request.header("Idempotency-Key", rand::random::<u64>());
        final_response(request).await.status().as_u16()
    };
    let list = async |query: &str| {
        let request = http.get(format!("{gateway}/v1/actions?{query}")).bearer_auth("admin");
        let reply: Value = final_response(request).await.text().await.unwrap().parse().unwrap();
        reply["result"]["actions"].as_array().unwrap().clone()
    };
    provider.lock().refuses_refunds = true;
    assert_eq!(post("for-calls", "call/order/1/pay", r#"{"card":"slow","cents":5}"#).await, 200);
    eventually("it is charged", async || provider.lock().charges.len() == 1).await;
    let charge = list("").await[0]["id"].as_str().unwrap().to_owned();
    let give_up = format!("actions/{charge}/give-up");
    assert_eq!(post("for-calls", &give_up, "").await, 403);
    assert_eq!(post("for-calls", "call/$actions/all/give_up", r#"{"id":"x"}"#).await, 403);
    assert_eq!(post("for-calls", "read/$actions/all/list", "").await, 403);
    assert_eq!(post("admin", "actions/x/retry", "").await, 409);
    assert_eq!(post("admin", &give_up, "").await, 200);

    // Its outcome is unknown, so the order has it refunded, which the provider refuses.
    eventually("the refund is stuck", async || list("stuck=true").await.len() == 1).await;
    provider.lock().refuses_refunds = false;
    let mut retry = tokio::process::Command::new(PAYMENTS);
    retry.args(["actions", "retry", "--all-stuck", "refund", "--dir"]).arg(dir.path());
    let printed = retry.env("EPOCHWRIGHT_TOKEN", "admin").output().await?.stdout;
    let before: Value = serde_json::from_slice(&printed)?;
    assert_eq!([&before["args"]["charge"], &before["failure"]["code"]], [&charge, "declined"]);
    eventually("it is refunded", async || provider.lock().refunds.contains(&charge)).await;
    eventually("none is left", async || list("").await.is_empty()).await;

    let metrics = cluster.manifest().process("runner-0")?.metrics.clone().unwrap();
    assert_eq!(metric(&metrics, "epochwright_runner_attempts_total"), None, "it needs the token");
    let text = http.get(metrics).bearer_auth("admin").send().await?.text().await?;
    assert!(
        text.contains(r#"runner_attempts_total{action="charge",ending="unknown"} 1"#),
        "{text}"
    );
    Ok(())
}
