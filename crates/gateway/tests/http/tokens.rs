//! One token takes all that it can, and another is still served.

use bytes::Bytes;

use crate::client::{Client, eventually};
use crate::cluster::Cluster;
use crate::unread::heavy_and_light;

const HEAVY: &[(&str, &[u8])] = &[("authorization", b"Bearer heavy")];
const LIGHT: &[(&str, &[u8])] = &[("authorization", b"Bearer light")];

async fn start() -> (Cluster, Client) {
    let cluster = Cluster::default();
    let client = Client::new(cluster.start_gateway(heavy_and_light()).await);
    cluster.replace_worker().await;
    (cluster, client)
}

#[tokio::test]
async fn small_calls_leave_room_in_the_backlog() {
    let (_cluster, client) = start().await;
    // The invalid line is answered at once, so the response begins.
    let call = "{\"id\":\"a\",\"entity\":\"echo\",\"key\":\"never\",\"function\":\"say\"}\n";
    let (body, mut waiting) = (Bytes::from(call.repeat(9999) + "!"), Vec::new());
    loop {
        let response = client.begin("POST", "/v1/batch", HEAVY, body.clone()).await;
        if response.status() == 503 {
            break;
        }
        waiting.push(response);
        assert!(waiting.len() < 400, "the backlog never filled");
    }
    let reply = client.send("POST", "/v1/call/echo/k/say", LIGHT, "").await;
    assert_eq!(reply.summary(), "200 committed");
}

#[tokio::test]
async fn readers_of_events_leave_places() {
    let (_cluster, client) = start().await;
    let read = async |token| client.begin("GET", "/v1/events/tickets", token, "").await;
    client.send("POST", "/v1/call/echo/k/say", LIGHT, "").await;
    let mut open = Vec::new();
    eventually(async || {
        open.extend(Some(read(HEAVY).await).filter(|it| it.status() == 200));
        !open.is_empty()
    })
    .await;
    while open.len() < 512 {
        open.push(read(HEAVY).await);
    }
    assert!(open.iter().all(|it| it.status() == 200));
    assert_eq!([read(HEAVY).await.status(), read(LIGHT).await.status()], [503, 200]);
}
