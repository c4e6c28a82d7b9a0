//! A gateway whose calls a worker sheds.

use crate::client::{Client, eventually, line, summary};
use crate::cluster::Cluster;
use crate::unread::heavy_and_light;

#[tokio::test]
async fn a_flow_that_a_worker_sheds_is_kept_from_the_log_and_no_other_is() {
    let (_cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    assert_eq!(client.metric("throttled_flows").await, 0);
    let appended = async || client.metric("appended_calls_total").await;
    let is_throttled = async || {
        let keys = (0..6000).map(|id| line(id, if id % 10 == 0 { "calm" } else { "hot" }));
        let (before, replies) = (appended().await, client.batch(String::from_iter(keys)).await);
        assert_eq!(replies.lines().len(), 6000);
        for reply in replies.lines() {
            let is_calm = reply["id"].as_str().unwrap().ends_with('0');
            assert_eq!(reply["outcome"] == "committed", is_calm, "{reply}");
            assert!(is_calm || summary(&reply).contains("overloaded"), "{reply}");
        }
        appended().await - before < 3000 && client.metric("throttled_flows").await == 1
    };
    eventually(is_throttled).await;
    eventually(async || client.metric("throttled_flows").await == 0).await;
}

#[tokio::test]
async fn a_batch_whose_calls_are_all_throttled_is_refused_with_one_line() {
    let (_cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    let hot = |calls| client.batch(String::from_iter((0..calls).map(|id| line(id, "hot"))));
    // Only a batch that comes while an earlier one's loan is being paid back has no call that passes.
    let is_refused_whole = async || {
        let replies = futures::future::join_all([500; 8].map(hot)).await;
        let mut whole = replies.iter().filter(|it| it.status != 200).peekable();
        whole.peek().is_some() && whole.all(|it| it.summary() == "503 retry overloaded")
    };
    eventually(is_refused_whole).await;
}

#[tokio::test]
async fn refusals_show_in_the_metrics_and_in_the_status_unless_they_are_in_the_background() {
    let cluster = Cluster::default();
    let client = Client::new(cluster.start_gateway(heavy_and_light()).await);
    cluster.replace_worker().await;
    let token = ("authorization", &b"Bearer light"[..]);
    let get = async |path| client.send("GET", path, &[token], "").await;
    let shed = async |priority: &[u8]| {
        let headers = [token, ("epochwright-priority", priority)];
        let headers = &headers[..1 + usize::from(!priority.is_empty())];
        client.send("POST", "/v1/call/echo/shed/say", headers, "").await.summary()
    };
    assert_eq!(shed(b"critical").await, "400 rejected bad_request");

    assert!(shed(b"background").await.starts_with("503"));
    let series =
        r#"refused_attempts_total{function="echo.say",token="(admin)",priority="background"} 1"#;
    assert!(get("/metrics").await.text.contains(series));
    assert_eq!(get("/v1/status").await.json().get("overload"), None);

    eventually(async || {
        assert!(shed(b"").await.starts_with("503"));
        let refused = &get("/v1/status").await.json()["overload"]["refused"][0];
        [&refused["function"], &refused["token"], &refused["priority"]]
            == ["echo.say", "(admin)", "normal"]
    })
    .await;
    eventually(async || get("/v1/status").await.json().get("overload").is_none()).await;
}
