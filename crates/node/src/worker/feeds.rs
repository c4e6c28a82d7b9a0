//! The connections on which owners [feed](Feed) their standbys.
//!
//! Both ends run on the main thread. The engine thread only adds each output to the feed, so a standby
//! that reads slowly or not at all holds up nothing but its own connection.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use epochwright_cluster::worker::{Event, Settings};
use epochwright_cluster::{FedOutput, Feed, Handshake, Member, Subscription};
use epochwright_link::{Link, Links};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::frames;
use super::inbox::{Inbox, Task};
use super::timing::ORIGIN;
use crate::tuning::TUNING;

pub(super) struct Feeds {
    own: watch::Sender<Feed>,
    links: Links,
    inbox: Inbox,
    /// By the owner's incarnation.
    subscriptions: BTreeMap<u64, Task>,
}

impl Feeds {
    pub(super) fn new(links: Links, inbox: Inbox, settings: &Settings) -> Self {
        let own = watch::Sender::new(Feed::new(settings.unconfirmed_bytes));
        Self { own, links, inbox, subscriptions: BTreeMap::new() }
    }

    pub(super) fn own(&self) -> watch::Receiver<Feed> {
        self.own.subscribe()
    }

    pub(super) fn push(&self, output: FedOutput) {
        self.own.send_modify(|feed| feed.push(output, ORIGIN.elapsed()));
    }

    pub(super) fn expire(&self) {
        self.own.send_modify(|feed| feed.expire(ORIGIN.elapsed()));
    }

    pub(super) fn subscribe(&mut self, owner: Member, mut subscription: Subscription) {
        let (links, incarnation) = (self.links.clone(), owner.incarnation);
        let task = self.inbox.spawn(|inbox| async move {
            loop {
                let Err(error) = follow(&links, &owner, &mut subscription, &inbox).await;
                tracing::debug!(owner = owner.name, %error, "lost a feed");
                sleep(TUNING.network.redial_pause).await;
            }
        });
        self.subscriptions.insert(incarnation, task);
    }

    pub(super) fn unsubscribe(&mut self, owner: u64) {
        self.subscriptions.remove(&owner);
    }
}

async fn follow(
    links: &Links,
    owner: &Member,
    subscription: &mut Subscription,
    inbox: &Inbox,
) -> io::Result<std::convert::Infallible> {
    let mut socket = timeout(TUNING.network.dial_timeout, links.dial(&owner.address)).await??;
    frames::write(&mut socket, &Handshake::Feed(owner.incarnation).encode()).await?;
    let mut socket = BufReader::with_capacity(TUNING.network.feed_buffer_bytes, socket);
    write(&mut socket, &subscription.encode()).await?;
    loop {
        let message = timeout(TUNING.network.link_timeout, read(&mut socket)).await??;
        if !message.is_empty() {
            let parts = subscription.receive(&message).map_err(io::Error::other)?;
            inbox.tell_record(message.len(), Event::Fed(owner.incarnation, parts)).await;
        }
    }
}

/// Serves one subscriber. An empty frame now and then shows both ends that the connection is alive.
pub(super) async fn serve(socket: Link, mut feed: watch::Receiver<Feed>) -> io::Result<()> {
    let mut socket = BufWriter::with_capacity(TUNING.network.feed_buffer_bytes, socket);
    let asked = timeout(TUNING.network.handshake_timeout, read(&mut socket)).await??;
    let mut subscription = Subscription::decode(&asked).map_err(io::Error::other)?;
    loop {
        let output = feed.borrow_and_update().next(&mut subscription);
        match output {
            Some(output) => write(&mut socket, &subscription.message(&output)).await?,
            None => match timeout(Handshake::KEEPALIVE, feed.changed()).await {
                Ok(changed) => changed.map_err(io::Error::other)?,
                Err(_) => write(&mut socket, &[]).await?,
            },
        }
    }
}

async fn write(socket: &mut (impl AsyncWrite + Unpin), body: &[u8]) -> io::Result<()> {
    socket.write_u64(body.len() as u64).await?;
    socket.write_all(body).await?;
    socket.flush().await
}

/// A long frame takes memory only as its bytes arrive.
async fn read(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Bytes> {
    let length = socket.read_u64().await?;
    let mut frame = Vec::with_capacity((length as usize).min(TUNING.network.buffer_bytes));
    if socket.take(length).read_to_end(&mut frame).await? as u64 != length {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    Ok(frame.into())
}
