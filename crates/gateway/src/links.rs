//! Keeps a connection to each member of the home view, on which that worker's replies arrive.
//!
//! Replies are [held](crate::held) for their cuts, so it does not matter which worker a reply comes
//! from, whether that worker has since been evicted, or which route the reply took. While a worker is
//! unreachable, another member relays its replies. Members either reach each other or one of them
//! is evicted, so a gateway that reaches any member gets the replies of all.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Instant;

use bytes::Bytes;
use epochwright_cluster::{
    ControlLog, EpochAttempt, EpochTimes, Handshake, Member, Timing, WorkerFrame,
};
use epochwright_engine::GatewayId;
use epochwright_link::{Link, Links};
use futures::{FutureExt, SinkExt, TryFutureExt, TryStreamExt};
use rand::seq::IndexedRandom;
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use crate::held::ReplyFrame;
use crate::latency::WorkerClock;
use crate::tuning::TUNING;

/// A worker's largest frame has one large reply, and a ticket for each request of an epoch.
const FRAME_BYTES: usize = 64 << 20;

pub(crate) enum LinkEvent {
    Replies(EpochAttempt, ReplyFrame),
    Confirmed(EpochAttempt),
    Timing(Timing<Instant>),
    OutOfMemory,
    /// A view or a connection has changed, so earlier replies may have been lost.
    Changed,
}

/// Turns the frames of one connection into events.
#[derive(Default)]
pub(crate) struct Decoder {
    clock: WorkerClock,
    /// These belong to the next frame of replies.
    times: Option<EpochTimes<Instant>>,
    spans: Vec<Timing<Instant>>,
}

impl Decoder {
    pub(crate) fn take(&mut self, frame: &Bytes) -> io::Result<Option<LinkEvent>> {
        if frame.is_empty() {
            return Ok(None);
        }
        let (head, replies) = WorkerFrame::decode(frame).map_err(io::Error::other)?;
        Ok(match head {
            WorkerFrame::Replies(attempt) => {
                let (times, spans) = (self.times.take(), std::mem::take(&mut self.spans));
                Some(LinkEvent::Replies(attempt, ReplyFrame { replies, times, spans }))
            }
            WorkerFrame::Confirmed(attempt) => Some(LinkEvent::Confirmed(attempt)),
            WorkerFrame::OutOfMemory => Some(LinkEvent::OutOfMemory),
            WorkerFrame::Timing(frame) => match self.clock.convert(frame, Instant::now()) {
                Some(Timing::Replies(times)) => {
                    self.times = Some(times);
                    None
                }
                Some(spans @ Timing::Functions { .. }) => {
                    self.spans.push(spans);
                    None
                }
                timing => timing.map(LinkEvent::Timing),
            },
        })
    }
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
    let reached = watch::Sender::default();
    while view.changed().await.is_ok() {
        view.mark_unchanged();
        // Those that own nothing may do so after the next handover.
        let members = control.borrow().home().map(|it| it.members.clone()).unwrap_or_default();
        let departed = links.extract_if(.., |member, _| !members.contains(member));
        for (_, link) in departed {
            // The replies of the view's last epoch may still be on their way.
            tasks.spawn(sleep(TUNING.replies.overdue_after_break).map(move |()| link.abort()));
        }
        while tasks.try_join_next().is_some() {}
        reached.send_modify(|all: &mut BTreeSet<_>| all.retain(|it| members.contains(it)));
        for member in members {
            let link = |member: &Member| {
                let (workers, view, events) = (workers.clone(), view.clone(), events.clone());
                let (member, reached) = (member.clone(), reached.clone());
                tasks.spawn(WorkerLink { workers, gateway, member, view, reached, events }.run())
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
    /// The workers to which the gateway has a direct connection.
    reached: watch::Sender<BTreeSet<Member>>,
    events: mpsc::Sender<LinkEvent>,
}

impl WorkerLink {
    async fn run(self) {
        loop {
            let handshake = Handshake::Gateway(self.gateway);
            let dialling = dial(&self.workers, &handshake, &self.member.address).inspect_ok(|_| {
                self.reached.send_modify(|all| _ = all.insert(self.member.clone()))
            });
            let direct = self.receive_replies(dialling).await;
            self.reached.send_modify(|all| _ = all.remove(&self.member));
            // A worker that closed the connection is reachable, and needs no relay.
            if direct.kind() != io::ErrorKind::UnexpectedEof
                && let Some(through) = self.relay()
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

    fn relay(&self) -> Option<Member> {
        choose_relay(&self.member, &self.view.borrow(), &self.reached.borrow())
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

/// Picks another member that the gateway reaches, or else any other. It does so at random, because a connection
/// may have failed unnoticed.
fn choose_relay(to: &Member, members: &[Member], reached: &BTreeSet<Member>) -> Option<Member> {
    let (reached, unreached): (Vec<_>, _) =
        members.iter().filter(|it| *it != to).partition(|it| reached.contains(it));
    let pick = |some: &[&Member]| some.choose(&mut rand::rng()).copied().cloned();
    pick(&reached).or_else(|| pick(&unreached))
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
    let mut decoder = Decoder::default();
    loop {
        let received = link.read_buffer().len();
        match timeout(TUNING.links.silence_timeout, link.try_next()).await {
            Ok(Ok(Some(frame))) => match decoder.take(&frame.freeze()) {
                Ok(Some(event)) => _ = events.send(event).await,
                Ok(None) => {}
                Err(error) => return error,
            },
            Ok(Ok(None)) => return io::ErrorKind::UnexpectedEof.into(),
            Ok(Err(error)) => return error,
            // Part of a long frame has arrived, so the worker is not silent.
            Err(_) if link.read_buffer().len() > received => {}
            Err(_) => return io::ErrorKind::TimedOut.into(),
        }
    }
}

#[test]
fn a_relay_is_a_worker_that_the_gateway_reaches_if_there_is_one() {
    let all = Vec::from_iter((0..6).map(|incarnation| Member { incarnation, ..Member::default() }));
    let choices = |reached: &[Member]| {
        let reached = BTreeSet::from_iter(reached.iter().cloned());
        BTreeSet::from_iter((0..1000).flat_map(|_| choose_relay(&all[0], &all, &reached)))
    };
    assert!(choices(&all[4..]).iter().eq(&all[4..]));
    assert!(choices(&all[..1]).iter().eq(&all[1..]));
}
