//! A client sends a set alike in every process, or its repeat would be another call.

#![allow(unreachable_pub)]

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;

use epochwright::client::{Call, Client, Entities};
use epochwright::{entity, functions};

#[entity]
pub struct Order;

#[functions]
impl Order {
    pub fn hold(&self, seats: HashSet<u8>) -> usize {
        seats.len()
    }
}

/// The list in the first request of a client.
async fn first_list(send: impl AsyncFnOnce(Client)) -> Vec<u8> {
    let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new([format!("http://{}", gateway.local_addr().unwrap())]).unwrap();
    let receive = tokio::task::spawn_blocking(move || {
        let mut lists = gateway.incoming().filter_map(|socket| {
            let (mut request, mut list) = (BufReader::new(socket.unwrap()), vec![b'[']);
            request.skip_until(b'[').ok()?;
            request.read_until(b']', &mut list).ok()?;
            serde_json::from_slice(&list).ok()
        });
        lists.next().unwrap()
    });
    tokio::select! {
        list = receive => list.unwrap(),
        () = async { send(client).await; std::future::pending().await } => unreachable!(),
    }
}

#[tokio::test]
async fn a_hash_set_is_sent_in_sorted_order() {
    let (seats, sorted) = (HashSet::from_iter(10..40), Vec::from_iter(10..40));
    let typed = async |client: Client| drop(client.entity::<Order>("a").hold(seats.clone()).await);
    assert_eq!(first_list(typed).await, sorted);

    let arguments = std::collections::BTreeMap::from([("seats", &seats)]);
    let call = Call::new("order", "a", "hold", &arguments).unwrap();
    assert_eq!(first_list(async |client| drop(client.send(call).await)).await, sorted);
}
