//! Far more calls to one entity than it answers.

use epochwright_gateway::Access;

use crate::client::{Client, eventually, line, summary};
use crate::cluster::Cluster;

fn crowd(calls: usize) -> String {
    (0..calls).map(|id| line(id, "never")).collect()
}

/// Keeps a batch open at a gateway, for ever.
fn besiege(client: Client, calls: usize) {
    let batch = crowd(calls);
    tokio::spawn(async move {
        loop {
            client.batch(batch.clone()).await;
        }
    });
}

#[tokio::test]
async fn a_full_line_refuses_its_own_calls_and_no_others() {
    let (_cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    (0..5).for_each(|_| besiege(client, 10_000));
    eventually(async || client.metric("flooded_entities").await == 1).await;
    let replies = client.batch(line("hot", "never") + &line("other", "k")).await.lines();
    let summary_of = |id| summary(replies.iter().find(|reply| reply["id"] == id).unwrap());
    assert_eq!([summary_of("hot"), summary_of("other")], ["retry overloaded", "committed"]);
}

#[tokio::test]
async fn a_gateway_with_a_short_line_hears_of_a_flood_at_another() {
    let cluster = Cluster::default();
    let start = async || Client::new(cluster.start_gateway(Access::default()).await);
    let (calm, flooded) = (start().await, start().await);
    tokio::spawn(cluster.clone().join_two_gateways());
    besiege(calm, 6000);
    eventually(async || calm.metric("appended_calls_total").await >= 4096).await;
    assert_eq!(calm.metric("flooded_entities").await, 0);
    (0..5).for_each(|_| besiege(flooded, 10_000));
    eventually(async || calm.metric("flooded_entities").await == 1).await;
}
