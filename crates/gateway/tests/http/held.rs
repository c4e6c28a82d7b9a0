//! Replies that arrive before their cut.

use tokio::task::JoinHandle;

use crate::client::{Client, eventually};
use crate::cluster::Cluster;

/// Makes a call, and returns once the gateway holds its reply.
async fn held_call(client: Client) -> JoinHandle<String> {
    let call = tokio::spawn(async move { client.call("a", "echo/k/say", "").await.summary() });
    eventually(async || client.metric("held_bytes").await > 0).await;
    assert!(!call.is_finished());
    call
}

#[tokio::test]
async fn a_view_just_behind_a_cut_releases_its_replies_and_nothing_is_sent_again() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.delays_cut = true);
    let call = held_call(client).await;
    cluster.change(|state| {
        state.accept_cut();
        state.renew_view();
    });
    assert_eq!(call.await.unwrap(), "200 committed");
    assert_eq!((cluster.state().appended, client.metric("held_bytes").await), (1, 0));
}

#[tokio::test]
async fn the_reply_of_an_epoch_that_is_rolled_back_is_never_shown() {
    let (cluster, gateway) = Cluster::start().await;
    let client = Client::new(gateway);
    cluster.change(|state| state.delays_cut = true);
    let call = held_call(client).await;
    cluster.change(|state| {
        state.roll_back();
        state.renew_view();
        // The same epoch runs again, and its cut is accepted, but its replies are lost.
        state.mute_epochs = usize::MAX;
    });
    assert_eq!(call.await.unwrap(), "503 retry unavailable");
    assert_eq!(client.metric("held_bytes").await, 0);
}

#[tokio::test]
async fn a_gateway_that_cannot_read_the_log_takes_the_workers_word() {
    let (cluster, gateway) = Cluster::start().await;
    cluster.change(|state| state.hides_control = true);
    let call = held_call(Client::new(gateway)).await;
    cluster.change(|state| state.confirm());
    assert_eq!(call.await.unwrap(), "200 committed");
}
