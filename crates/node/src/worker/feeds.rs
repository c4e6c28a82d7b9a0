//! The connections on which owners [feed](Feed) their standbys.
//!
//! The owner's end runs on the main thread. The engine thread only adds each output to the feed, so a standby
//! that reads slowly or not at all holds up nothing but its own connection.
//!
//! The standby's end is in no poll, because waking two threads for each message would cost more than applying
//! it. Messages wait in the socket, where they outlive their sender, and the engine thread collects them
//! now and then. It also does so at each checkpoint and each view, which decide whether a standby is promoted.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use bytes::{Buf, Bytes, BytesMut};
use epochwright_cluster::worker::{Event, Now, Settings, Worker};
use epochwright_cluster::{FedOutput, FedParts, Feed, Handshake, Member, Subscription, ViewNumber};
use epochwright_engine::Epoch;
use epochwright_link::{Link, Links, PolledLink};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufWriter};
use tokio::sync::{oneshot, watch};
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
    followed: BTreeMap<u64, Followed>,
    /// When to collect next, unless the worker passes another [milestone](Worker::milestone) first.
    due: Duration,
    milestone: (ViewNumber, Epoch),
    /// More is likely to come, so the worker should wake for it. Otherwise a cut will wake it.
    is_active: bool,
    is_held: bool,
    buffer: Box<[u8]>,
}

struct Followed {
    owner: Member,
    subscription: Subscription,
    connection: Connection,
}

enum Connection {
    Dialing { link: oneshot::Receiver<PolledLink>, _task: Task },
    Open { link: PolledLink, unread: BytesMut, heard_at: Duration },
}

impl Feeds {
    pub(super) fn new(links: Links, inbox: Inbox, settings: &Settings) -> Self {
        let own = watch::Sender::new(Feed::new(settings.unconfirmed_bytes));
        let buffer = vec![0; TUNING.network.feed_buffer_bytes].into();
        let (followed, due, milestone, is_active) = Default::default();
        Self { own, links, inbox, followed, due, milestone, is_active, is_held: false, buffer }
    }

    pub(super) fn own(&self) -> watch::Receiver<Feed> {
        self.own.subscribe()
    }

    pub(super) fn push(&mut self, output: FedOutput) {
        use epochwright_cluster::flip;
        let is_due = true;
        self.is_held |= is_due && flip::on(flip::LATE_FEEDS);
        self.own.send_if_modified(|feed| {
            feed.push(output, ORIGIN.elapsed());
            is_due && !self.is_held
        });
    }

    pub(super) fn release(&mut self) {
        if std::mem::take(&mut self.is_held) {
            self.own.send_modify(|_| {});
        }
    }

    pub(super) fn expire(&self) {
        self.own.send_modify(|feed| feed.expire(ORIGIN.elapsed()));
    }

    pub(super) fn subscribe(&mut self, owner: Member, subscription: Subscription) {
        let connection = dial(&self.links, &self.inbox, &owner, &subscription, Duration::ZERO);
        self.followed.insert(owner.incarnation, Followed { owner, subscription, connection });
        self.is_active = true;
    }

    pub(super) fn unsubscribe(&mut self, owner: u64) {
        self.followed.remove(&owner);
    }

    /// When [`collect`](Self::collect) is next due.
    pub(super) fn wake(&self) -> Option<Duration> {
        self.is_active.then_some(self.due)
    }

    /// Gives the worker what the owners have sent, if that is due. Call it after each control record.
    pub(super) fn collect(&mut self, time: Now, worker: &mut Worker) {
        let (now, milestone) = (time.elapsed, worker.milestone());
        if now < self.due && milestone == self.milestone {
            return;
        }
        let mut most = 0;
        for (incarnation, followed) in &mut self.followed {
            let tell = |parts| worker.handle(time, Event::Fed(*incarnation, parts));
            match followed.read(now, &mut self.buffer, tell) {
                Ok(bytes) => most = bytes.max(most),
                Err(error) => {
                    let Followed { owner, subscription, connection } = followed;
                    tracing::debug!(owner = owner.name, %error, "lost a feed");
                    let pause = TUNING.network.redial_pause;
                    *connection = dial(&self.links, &self.inbox, owner, subscription, pause);
                }
            }
        }
        let [busy, usual] = TUNING.network.feed_gaps;
        self.due = now + if most > self.buffer.len() / 2 { busy } else { usual };
        self.milestone = milestone;
        self.is_active = self.followed.values().any(|followed| match followed.connection {
            Connection::Dialing { .. } => true,
            Connection::Open { heard_at, .. } => heard_at == now,
        });
    }
}

impl Followed {
    /// Returns how many bytes had arrived.
    fn read(
        &mut self,
        now: Duration,
        buffer: &mut [u8],
        mut take: impl FnMut(FedParts),
    ) -> io::Result<usize> {
        if let Connection::Dialing { link, .. } = &mut self.connection
            && let Ok(link) = link.try_recv()
        {
            self.connection = Connection::Open { link, unread: BytesMut::new(), heard_at: now };
        }
        let Connection::Open { link, unread, heard_at } = &mut self.connection else {
            return Ok(0);
        };
        let mut bytes = 0;
        while bytes < TUNING.network.feed_turn_bytes {
            let count = match link.read(buffer) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                read => read?,
            };
            (bytes, *heard_at) = (bytes + count, now);
            unread.extend_from_slice(&buffer[..count]);
            while let Some(message) = take_frame(unread) {
                if !message.is_empty() {
                    take(self.subscription.receive(&message).map_err(io::Error::other)?);
                }
            }
            if count < buffer.len() {
                break;
            }
        }
        let is_silent = now > *heard_at + TUNING.network.link_timeout;
        if is_silent { Err(ErrorKind::TimedOut.into()) } else { Ok(bytes) }
    }
}

fn take_frame(unread: &mut BytesMut) -> Option<Bytes> {
    let (header, rest) = unread.split_first_chunk()?;
    let length = rest.get(..u64::from_be_bytes(*header) as usize)?.len();
    unread.advance(size_of::<u64>());
    Some(unread.split_to(length).freeze())
}

/// Begins after `pause`, and tries until the owner has been sent the subscription.
fn dial(
    links: &Links,
    inbox: &Inbox,
    owner: &Member,
    subscription: &Subscription,
    pause: Duration,
) -> Connection {
    let (links, owner, subscription) = (links.clone(), owner.clone(), subscription.encode());
    let (opened, link) = oneshot::channel();
    let _task = inbox.spawn(|_| async move {
        sleep(pause).await;
        loop {
            match open(&links, &owner, &subscription).await {
                Ok(link) => return drop(opened.send(link)),
                Err(error) => tracing::debug!(owner = owner.name, %error, "cannot open a feed"),
            }
            sleep(TUNING.network.redial_pause).await;
        }
    });
    Connection::Dialing { link, _task }
}

async fn open(links: &Links, owner: &Member, subscription: &[u8]) -> io::Result<PolledLink> {
    let mut socket = timeout(TUNING.network.dial_timeout, links.dial(&owner.address)).await??;
    frames::write(&mut socket, &Handshake::Feed(owner.incarnation).encode()).await?;
    write(&mut socket, subscription).await?;
    socket.into_polled()
}

/// Serves one subscriber. An empty frame now and then shows both ends that the connection is alive.
pub(super) async fn serve(socket: Link, mut feed: watch::Receiver<Feed>) -> io::Result<()> {
    let mut socket = BufWriter::with_capacity(TUNING.network.feed_buffer_bytes, socket);
    let asked = timeout(TUNING.network.handshake_timeout, read(&mut socket)).await??;
    let mut subscription = Subscription::decode(&asked).map_err(io::Error::other)?;
    loop {
        let output = feed.borrow_and_update().next(&mut subscription);
        match output {
            Some(output) => {
                let body = subscription.message(&output);
                socket.write_u64(body.len() as u64).await?;
                socket.write_all(&body).await?;
            }
            None => match { socket.flush().await?; timeout(Handshake::KEEPALIVE, feed.changed()).await } {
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
