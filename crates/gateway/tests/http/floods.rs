//! A gateway on the grapevine.

use bytes::Bytes;
use epochwright_cluster::{Greeting, Rumour};
use epochwright_gateway::Access;
use futures::{SinkExt, StreamExt};
use tokio::net::TcpListener;
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::client::{Client, eventually, line};
use crate::cluster::Cluster;

/// Answers each line that a gateway tells of, as another would where most calls to it are refused.
async fn cry_flood(worker: TcpListener) {
    while let Ok((socket, _)) = worker.accept().await {
        let mut link = Framed::new(socket, LengthDelimitedCodec::new());
        let Some(Ok(greeting)) = link.next().await else { continue };
        while Greeting::decode(&greeting) == Ok(Greeting::Grapevine)
            && let Some(Ok(frame)) = link.next().await
        {
            let mut rumour = Rumour::decode(&frame).unwrap();
            rumour.earnings.iter_mut().for_each(|(_, credit)| *credit = isize::MIN);
            let _ = link.send(Bytes::from(rumour.encode())).await;
        }
    }
}

#[tokio::test]
async fn a_gateway_with_a_short_line_hears_of_a_flood_at_another() {
    let (cluster, worker) = (Cluster::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let client = Client::new(cluster.start_gateway(Access::default()).await);
    cluster.announce(worker.local_addr().unwrap().to_string());
    let crowd = String::from_iter((0..6000).map(|id| line(id, "never")));
    tokio::spawn(async move {
        loop {
            client.batch(crowd.clone()).await;
        }
    });
    eventually(async || client.metric("appended_calls_total").await >= 6000).await;
    assert_eq!(client.metric("flooded_entities").await, 0);
    tokio::spawn(cry_flood(worker));
    eventually(async || client.metric("flooded_entities").await == 1).await;
}
