//! A gateway whose calls a worker sheds.

use crate::client::{Client, eventually, line, summary};
use crate::cluster::Cluster;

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
