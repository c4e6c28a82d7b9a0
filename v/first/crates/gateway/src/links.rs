//! A connection to each worker of the newest view, on which its replies arrive.
//!
//! Workers send only what is final, so it does not matter which of them a reply comes from, nor
//! whether that worker has been evicted since.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use epochwright_cluster::{Greeting, Member};
use epochwright_engine::GatewayId;
use futures::{SinkExt, TryStreamExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::limits;

/// An epoch's replies from one worker can be large, but nothing that a worker sends is this large.
const FRAME_BYTES: usize = 1 << 30;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub(crate) enum LinkEvent {
    Replies(Bytes),
    /// There is a new view or a new connection, so earlier replies may have gone astray.
    Changed,
}

pub(crate) async fn maintain(
    gateway: GatewayId,
    mut view: watch::Receiver<Vec<Member>>,
    events: mpsc::Sender<LinkEvent>,
) {
    let mut tasks = JoinSet::new();
    let mut links = BTreeMap::<Member, AbortHandle>::new();
    while view.changed().await.is_ok() {
        let members = view.borrow_and_update().clone();
        let departed = links.extract_if(.., |member, _| !members.contains(member));
        departed.for_each(|(_, link)| link.abort());
        while tasks.try_join_next().is_some() {}
        for member in members {
            let link = |member: &Member| tasks.spawn(keep(gateway, member.clone(), events.clone()));
            links.entry(member).or_insert_with_key(link);
        }
        let _ = events.send(LinkEvent::Changed).await;
    }
}

async fn keep(gateway: GatewayId, member: Member, events: mpsc::Sender<LinkEvent>) {
    loop {
        match timeout(limits::SILENT_WORKER, dial(gateway, &member.address)).await {
            Ok(Ok(link)) => {
                let _ = events.send(LinkEvent::Changed).await;
                let reason = relay(link, &events).await;
                tracing::info!(worker = member.name, %reason, "lost a worker's connection");
            }
            failure => tracing::debug!(worker = member.name, ?failure, "cannot reach a worker"),
        }
        sleep(limits::REDIAL).await;
    }
}

type Link = Framed<TcpStream, LengthDelimitedCodec>;

async fn dial(gateway: GatewayId, address: &str) -> io::Result<Link> {
    let socket = TcpStream::connect(address).await?;
    socket.set_nodelay(true)?;
    let codec = LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES).new_codec();
    let mut link = Framed::with_capacity(socket, codec, READ_BUFFER_BYTES);
    link.send(Bytes::from(Greeting::Gateway(gateway).encode())).await?;
    Ok(link)
}

/// Passes frames on until the link fails, and says how it did.
async fn relay(mut link: Link, events: &mpsc::Sender<LinkEvent>) -> io::Error {
    loop {
        let received = link.read_buffer().len();
        match timeout(limits::SILENT_WORKER, link.try_next()).await {
            Ok(Ok(Some(frame))) if frame.is_empty() => {}
            Ok(Ok(Some(frame))) => drop(events.send(LinkEvent::Replies(frame.freeze())).await),
            Ok(Ok(None)) => return io::ErrorKind::UnexpectedEof.into(),
            Ok(Err(error)) => return error,
            // A long frame on a slow network is not silence.
            Err(_) if link.read_buffer().len() > received => {}
            Err(_) => return io::ErrorKind::TimedOut.into(),
        }
    }
}
