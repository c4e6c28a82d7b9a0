//! Keeps a connection to each member of the home view, on which that worker's replies arrive.
//!
//! Workers send only final replies, so it does not matter which worker a reply comes from, whether
//! that worker has since been evicted, or which route the reply took. While a worker is
//! unreachable, another member relays its replies. Members either reach each other or one of them
//! is evicted, so a gateway that reaches any member gets the replies of all.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, EpochTimes, Handshake, Member, Timing, TimingFrame};
use epochwright_engine::GatewayId;
use epochwright_link::{Link, Links};
use futures::{SinkExt, TryStreamExt};
use rand::seq::IndexedRandom;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::latency::WorkerClock;
use crate::tuning::TUNING;

/// A worker's largest frame has one large reply, and a ticket for each request of an epoch.
const FRAME_BYTES: usize = 64 << 20;

pub(crate) enum LinkEvent {
    Replies(Bytes, Option<EpochTimes<Instant>>),
    Timing(Timing<Instant>),
    /// There is a new view or a new connection, so earlier replies may have been lost.
    Changed,
}

pub(crate) async fn maintain(
    workers: Links,
    gateway: GatewayId,
    mut view: watch::Receiver<Vec<Member>>,
    control: watch::Receiver<ControlLog>,
    events: mpsc::Sender<LinkEvent>,
) {
    let mut tasks = JoinSet::new();
    let mut links = BTreeMap::<Member, AbortHandle>::new();
    while view.changed().await.is_ok() {
        view.mark_unchanged();
        // Those that own nothing may do so after the next handover.
        let members = control.borrow().home().map(|it| it.members.clone()).unwrap_or_default();
        let departed = links.extract_if(.., |member, _| !members.contains(member));
        departed.for_each(|(_, link)| link.abort());
        while tasks.try_join_next().is_some() {}
        for member in members {
            let link = |member: &Member| {
                let (workers, view, events) = (workers.clone(), view.clone(), events.clone());
                tasks.spawn(
                    WorkerLink { workers, gateway, member: member.clone(), view, events }.run(),
                )
            };
            links.entry(member).or_insert_with_key(link);
        }
        let _ = events.send(LinkEvent::Changed).await;
    }
}

/// This gateway's connection to one worker, either direct or relayed.
struct WorkerLink {
    workers: Links,
    gateway: GatewayId,
    member: Member,
    view: watch::Receiver<Vec<Member>>,
    events: mpsc::Sender<LinkEvent>,
}

impl WorkerLink {
    async fn run(self) {
        loop {
            let handshake = Handshake::Gateway(self.gateway);
            let direct =
                self.receive_replies(dial(&self.workers, &handshake, &self.member.address)).await;
            // A worker that closed the connection is reachable, and needs no relay.
            if direct.kind() != io::ErrorKind::UnexpectedEof
                && let Some(through) = self.choose_relay()
            {
                tokio::select! {
                    _ = self.receive_replies(self.connect_through_relay(&through)) => {}
                    () = self.reachable() => {}
                }
            }
            sleep(TUNING.links.redial_pause).await;
        }
    }

    /// Forwards the replies from one connection, and returns the error that ended it.
    async fn receive_replies(
        &self,
        dialling: impl Future<Output = io::Result<Frames>>,
    ) -> io::Error {
        let worker = &self.member.name;
        match timeout(TUNING.links.dial_timeout, dialling)
            .await
            .unwrap_or_else(|late| Err(late.into()))
        {
            Ok(link) => {
                let _ = self.events.send(LinkEvent::Changed).await;
                let reason = forward_frames(link, &self.events).await;
                tracing::info!(worker, %reason, "lost a worker's connection");
                reason
            }
            Err(failure) => {
                tracing::debug!(worker, %failure, "cannot reach a worker");
                failure
            }
        }
    }

    /// Picks another member at random, because any of them may be unreachable too.
    fn choose_relay(&self) -> Option<Member> {
        let members = self.view.borrow();
        let others = Vec::from_iter(members.iter().filter(|member| **member != self.member));
        others.choose(&mut rand::rng()).copied().cloned()
    }

    async fn connect_through_relay(&self, through: &Member) -> io::Result<Frames> {
        let handshake = Handshake::ReplyRelay(self.gateway, self.member.incarnation);
        let mut link = dial(&self.workers, &handshake, &through.address).await?;
        link.try_next().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        let (worker, through) = (&self.member.name, &through.name);
        tracing::warn!(worker, through, "cannot reach a worker; another worker relays its replies");
        Ok(link)
    }

    /// Returns once the worker answers directly.
    async fn reachable(&self) {
        let probe = async || {
            dial(&self.workers, &Handshake::Probe, &self.member.address).await?.try_next().await
        };
        loop {
            sleep(TUNING.links.relay_recheck).await;
            if let Ok(Ok(Some(_))) = timeout(TUNING.links.dial_timeout, probe()).await {
                return;
            }
        }
    }
}

type Frames = Framed<Link, LengthDelimitedCodec>;

pub(crate) async fn dial(
    workers: &Links,
    handshake: &Handshake,
    address: &str,
) -> io::Result<Frames> {
    let socket = workers.dial(address).await?;
    let codec = LengthDelimitedCodec::builder().max_frame_length(FRAME_BYTES).new_codec();
    let mut link = Framed::with_capacity(socket, codec, TUNING.links.buffer_bytes);
    link.send(Bytes::from(handshake.encode())).await?;
    Ok(link)
}

/// Forwards frames until the link fails, and returns the error.
async fn forward_frames(mut link: Frames, events: &mpsc::Sender<LinkEvent>) -> io::Error {
    let (mut clock, mut times) = (WorkerClock::default(), None);
    loop {
        let received = link.read_buffer().len();
        match timeout(TUNING.links.silence_timeout, link.try_next()).await {
            Ok(Ok(Some(frame))) if frame.is_empty() => {}
            Ok(Ok(Some(frame))) => {
                let event = match TimingFrame::decode(&frame) {
                    None => LinkEvent::Replies(frame.freeze(), times.take()),
                    Some(frame) => {
                        match frame.ok().and_then(|it| clock.convert(it, Instant::now())) {
                            Some(Timing::Replies(of_next_frame)) => {
                                times = Some(of_next_frame);
                                continue;
                            }
                            Some(timing) => LinkEvent::Timing(timing),
                            None => continue,
                        }
                    }
                };
                let _ = events.send(event).await;
            }
            Ok(Ok(None)) => return io::ErrorKind::UnexpectedEof.into(),
            Ok(Err(error)) => return error,
            // Part of a long frame has arrived, so the worker is not silent.
            Err(_) if link.read_buffer().len() > received => {}
            Err(_) => return io::ErrorKind::TimedOut.into(),
        }
    }
}
