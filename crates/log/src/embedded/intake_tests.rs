//! A client's appends, through leaders that hand over at random moments.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::task::yield_now;

use super::appender::{Appender, RankedRecord};
use super::folder::Identity;
use super::intake::Intake;
use super::leader_watch::Servers;
use super::open_ahead::OpenAhead;
use super::packing::unpack;
use super::stale_copy::{Ends, Run};
use super::wire::{self, Remote, Request};
use crate::{Offset, Rank, Stream};

type Stored = Arc<Mutex<Vec<Bytes>>>;

/// Each connection meets a new leader, which takes a few appends. The client hears of the next before it has
/// read that one's last answers.
async fn lead_in_turn(listener: TcpListener, servers: watch::Sender<Servers>, stored: Stored) {
    for number in 0.. {
        let socket = listener.accept().await.unwrap().0;
        let mut connection =
            wire::split(epochwright_link::Links::default().accept(socket).await.unwrap());
        connection.0.receive::<(Request, Ends)>().await.unwrap();
        connection.1.answer(Ok(Run { number, nonce: 0 })).await.unwrap();
        let (intake, enough) = (Intake::default(), Notify::new());
        let last = stored.lock().len() as u64 + number % 7;
        let queue = |(_, _, record, _): RankedRecord| {
            let mut stored = stored.lock();
            let offset = stored.len() as u64;
            stored.push(unpack(record).unwrap());
            if offset == last {
                enough.notify_one();
            }
            yield_now().map(move |()| Ok(yield_now().map(move |()| Ok(offset)).boxed()))
        };
        tokio::select! {
            ended = intake.take_appends(&mut connection, queue) => panic!("{ended:?}"),
            () = enough.notified().then(|()| intake.close()) => {}
        }
        servers.send_modify(|servers| std::mem::take(&mut servers.deposed).cancel());
        // The old leader's socket stays open for a while.
        tokio::spawn(async move { while connection.0.receive::<()>().await.is_ok() {} });
    }
}

#[tokio::test]
async fn each_append_is_stored_once_and_in_order_and_none_fails() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let leader = Some(listener.local_addr().unwrap().to_string().into());
    let (news, servers) = watch::channel(Servers { leader, ..Servers::default() });
    let open_ahead = OpenAhead::start(Default::default(), servers.clone());
    let (links, seen, copier) = Default::default();
    let (remote, stored) = (Remote { links, servers, seen, open_ahead, copier }, Stored::default());
    tokio::spawn(lead_in_turn(listener, news, stored.clone()));

    let identity = Identity { nonce: 0, shards: 1 };
    let appender = Appender::start(&Handle::current(), remote, identity, Stream::Shard(0));
    // These look packed, so they are, and one that is packed twice would show.
    let records = Vec::from_iter(
        (0..100).map(|it: u8| Bytes::from([&b"\xffpacked\x01"[..], &[it]].concat())),
    );
    for (first, burst) in (0..).step_by(20).zip(records.chunks(20)) {
        let appends =
            burst.iter().map(|it| appender.append((Rank::Input, Offset::MAX, it.clone(), None)));
        assert_eq!(try_join_all(appends).await, Ok(Vec::from_iter(first..first + 20)));
    }
    assert_eq!(*stored.lock(), records);
}
