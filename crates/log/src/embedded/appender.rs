//! A client's appends to one stream, pipelined over one connection at a time.
//!
//! A record is sent again only if a leader says that it [has not taken it](super::intake). When a connection
//! ends otherwise, its appends fail before the next one is opened. So the appends that succeed are in order.

use std::collections::VecDeque;
use std::future::pending;
use std::sync::Arc;

use bytes::Bytes;
use epochwright_assembly::{Copied, Part, piece};
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::eager::EagerTask;
use super::folder::Identity;
use super::packing::pack;
use super::stale_copy::Run;
use super::wire::{Action, Connection, Remote, Request};
use crate::tuning::TUNING;
use crate::{LogError, Offset, PartOutcome, Rank, Stream};

/// A message that adds to a stream.
pub(super) trait Addition: Clone + Serialize + Send + Sync + 'static {
    const ACTION: Action;
    type Outcome: DeserializeOwned + Send;

    fn bytes(&self) -> usize;

    /// The records that this shows to be stored, if the connection is that of `stream`.
    fn stored(outcome: &Self::Outcome, stream: Stream) -> impl Iterator<Item = (Stream, Offset)>;

    /// What is sent in its place.
    fn packed(self, _: Stream, _is_replicated: bool) -> Self {
        self
    }

    /// Its output, which followers may be [sent too](super::copier), and where to tell the leader of that.
    fn output(&mut self) -> Option<(&[Bytes], &mut Option<Copied>)> {
        None
    }
}

/// A record, with its rank, how far its sender has read the control log, and who else is sent it.
pub(super) type RankedRecord = (Rank, Offset, Bytes, Option<Copied>);

impl Addition for RankedRecord {
    const ACTION: Action = Action::Append;
    type Outcome = Offset;

    fn bytes(&self) -> usize {
        self.2.len()
    }

    fn stored(outcome: &Offset, stream: Stream) -> impl Iterator<Item = (Stream, Offset)> {
        std::iter::once((stream, *outcome))
    }

    fn packed(self, stream: Stream, is_replicated: bool) -> Self {
        match stream {
            Stream::Control => self,
            Stream::Shard(_) => (self.0, self.1, pack(self.2, is_replicated), None),
        }
    }

    fn output(&mut self) -> Option<(&[Bytes], &mut Option<Copied>)> {
        let is_piece = self.2.first() == Some(&piece::TAG);
        is_piece.then_some((std::slice::from_ref(&self.2), &mut self.3))
    }
}

impl Addition for Vec<(u16, Bytes)> {
    const ACTION: Action = Action::AppendToShards;
    type Outcome = Vec<(u16, Offset)>;

    fn bytes(&self) -> usize {
        self.iter().map(|(_, record)| record.len()).sum()
    }

    fn stored(outcome: &Self::Outcome, _: Stream) -> impl Iterator<Item = (Stream, Offset)> {
        outcome.iter().map(|&(shard, offset)| (Stream::Shard(shard), offset))
    }

    fn packed(self, _: Stream, is_replicated: bool) -> Self {
        self.into_iter().map(|(shard, record)| (shard, pack(record, is_replicated))).collect()
    }
}

impl Addition for (Part, Offset) {
    const ACTION: Action = Action::AppendParts;
    type Outcome = PartOutcome;

    fn bytes(&self) -> usize {
        self.0.bytes()
    }

    fn stored(outcome: &PartOutcome, stream: Stream) -> impl Iterator<Item = (Stream, Offset)> {
        outcome.stored.iter().map(move |(_, offset)| (stream, *offset))
    }

    fn output(&mut self) -> Option<(&[Bytes], &mut Option<Copied>)> {
        let line = format!("XW {} {}\n", self.0.cut.epoch, crate::flip::micros());
        eprint!("{line}");
        crate::flip::at(self.0.cut.epoch, 0).then_some((&self.0.attachment, &mut self.0.copied))
    }
}

struct Waiter<A: Addition> {
    deadline: Instant,
    outcome: oneshot::Sender<Result<A::Outcome, LogError>>,
    _permit: OwnedSemaphorePermit,
}

type Pending<A> = (A, Waiter<A>);
type Queue<A> = mpsc::UnboundedReceiver<Pending<A>>;

pub(super) struct Appender<A: Addition> {
    queue: mpsc::UnboundedSender<Pending<A>>,
    /// Bounds the bytes that are queued or in flight.
    permits: Arc<Semaphore>,
    pub(super) task: EagerTask,
}

impl<A: Addition> Appender<A> {
    /// Connects only once there is something to append.
    pub(super) fn start(
        runtime: &Handle,
        server: Remote,
        identity: Identity,
        stream: Stream,
    ) -> Self {
        let (queue, appends) = mpsc::unbounded_channel();
        let task =
            EagerTask::spawn(runtime, async move { run(&server, identity, stream, appends).await });
        Appender { queue, permits: Arc::new(Semaphore::new(TUNING.max_pending_bytes)), task }
    }

    pub(super) fn append(&self, record: A) -> BoxFuture<'static, Result<A::Outcome, LogError>> {
        let (outcome, receiver) = oneshot::channel();
        match self
            .permits
            .clone()
            .try_acquire_many_owned((record.bytes() + TUNING.embedded.append_overhead_bytes) as u32)
        {
            Ok(permits) => {
                let waiter =
                    Waiter { deadline: Instant::now() + TUNING.timeout, outcome, _permit: permits };
                let _ = self.queue.send((record, waiter));
            }
            Err(_) => {
                let _ = outcome.send(Err(LogError::unavailable("too many appends are waiting")));
            }
        }
        async { receiver.await.map_err(|_| LogError::unavailable("the connection broke"))? }.boxed()
    }
}

async fn run<A: Addition>(
    server: &Remote,
    identity: Identity,
    stream: Stream,
    mut queue: Queue<A>,
) {
    let request = Request::Use(identity, stream, A::ACTION);
    let pack = |(record, waiter): (A, _)| {
        (record.packed(stream, !server.servers.borrow().replicas.is_empty()), waiter)
    };
    // These come before the queue, and are packed.
    let mut unsent = VecDeque::new();
    loop {
        if unsent.is_empty() {
            let Some(next) = queue.recv().await else { return };
            unsent.push_back(pack(next));
        }
        match connect(server, &request, unsent[0].1.deadline).await {
            Ok((connection, run)) => {
                let confirm = |outcome: &_| {
                    A::stored(outcome, stream)
                        .for_each(|(it, offset)| server.seen.record(it, offset, run))
                };
                pipeline(server, connection, &mut unsent, &mut queue, pack, confirm).await
            }
            Err(error) => drop(unsent.pop_front().map(|(_, it)| it.outcome.send(Err(error)))),
        }
    }
}

/// Tries until the deadline, since nothing has been sent yet.
pub(super) async fn connect(
    server: &Remote,
    request: &Request,
    deadline: Instant,
) -> Result<(Connection, Run), LogError> {
    let mut cause = LogError::unavailable("the server does not answer");
    while Instant::now() < deadline {
        let pause = server.pause();
        match server.dial_quickly(request).await {
            Err(error @ LogError::Unavailable(_)) => cause = error,
            outcome => return outcome,
        }
        pause.await;
    }
    Err(cause)
}

/// Uses one connection until it ends, breaks or times out. Dropping a waiter fails its append.
async fn pipeline<A: Addition>(
    server: &Remote,
    (mut incoming, mut outgoing): Connection,
    unsent: &mut VecDeque<Pending<A>>,
    queue: &mut Queue<A>,
    pack: impl Fn(Pending<A>) -> Pending<A>,
    confirm: impl Fn(&A::Outcome),
) {
    let (sent, mut in_flight) = mpsc::unbounded_channel::<Pending<A>>();
    let send = async {
        loop {
            let next = match unsent.pop_front() {
                None => queue.recv().await.map(&pack),
                next => next,
            };
            let Some((mut record, waiter)) = next else { break };
            if let Some((output, copied)) = record.output() {
                *copied = server.copier.copy(server, output);
            }
            let _ = sent.send((record.clone(), waiter));
            if outgoing.send(&record).await.is_err() {
                break;
            }
        }
        // Answers may still be waiting to be read.
        drop(sent);
        pending().await
    };
    // Ends with the first append that the leader has not taken, if it knows of one.
    let receive = async {
        loop {
            // Read while idle too, to notice a restarted server before an append is lost.
            let oldest = tokio::select! {
                biased;
                oldest = in_flight.recv() => oldest,
                answer = incoming.receive_arrived::<Option<()>>() => return match answer? {
                    Some(()) => Err(LogError::unavailable("it has answered no append")),
                    None => Ok(None),
                },
            };
            let Some((record, waiter)) = oldest else { return Ok(None) };
            let answer = timeout_at(waiter.deadline, incoming.receive_arrived()).await;
            let answer: Option<Result<_, LogError>> = answer.map_err(LogError::unavailable)??;
            let Some(outcome) = answer else { return Ok(Some((record, waiter))) };
            let _ = waiter.outcome.send(outcome.inspect(&confirm));
        }
    };
    match tokio::select! { biased; ended = receive => ended, never = send => never } {
        Ok(oldest) => {
            let later = std::iter::from_fn(|| in_flight.try_recv().ok());
            *unsent = oldest.into_iter().chain(later).chain(unsent.drain(..)).collect();
            incoming.await_end().await;
        }
        Err(error) => tracing::debug!(%error, "the connection for appends ended"),
    }
}
