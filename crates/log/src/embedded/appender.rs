//! A client's appends to one stream, pipelined over one connection at a time.
//!
//! A record is sent at most once. When a connection ends, its appends fail before the next
//! connection is opened, so the appends that succeed are in order.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_assembly::Part;
use futures::FutureExt;
use futures::future::BoxFuture;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::folder::Identity;
use super::packing::pack;
use super::wire::{self, Action, Incoming, Outgoing, Remote, Request};
use crate::tuning::TUNING;
use crate::{LogError, Offset, PartOutcome, Rank, Stream};

/// A message that adds to a stream.
pub(super) trait Addition: Serialize + Send + Sync + Sized + 'static {
    const ACTION: Action;
    type Outcome: DeserializeOwned + Send;

    fn bytes(&self) -> usize;

    /// The records that this shows to be stored, if the connection is that of `stream`.
    fn stored(outcome: &Self::Outcome, stream: Stream) -> impl Iterator<Item = (Stream, Offset)>;

    /// What is sent in its place.
    fn packed(self, _: Stream, _is_replicated: bool) -> Self {
        self
    }
}

/// A record, with its rank and how far its sender has read the control log.
pub(super) type RankedRecord = (Rank, Offset, Bytes);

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
            Stream::Shard(_) => (self.0, self.1, pack(self.2, is_replicated)),
        }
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
}

struct Waiter<A: Addition> {
    deadline: Instant,
    outcome: oneshot::Sender<Result<A::Outcome, LogError>>,
    _permit: OwnedSemaphorePermit,
}

type Queue<A> = mpsc::UnboundedReceiver<(A, Waiter<A>)>;

pub(super) struct Appender<A: Addition> {
    queue: mpsc::UnboundedSender<(A, Waiter<A>)>,
    /// Bounds the bytes that are queued or in flight.
    permits: Arc<Semaphore>,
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
        runtime.spawn(async move { run(&server, identity, stream, appends).await });
        Appender { queue, permits: Arc::new(Semaphore::new(TUNING.max_pending_bytes)) }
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
    while let Some((record, waiter)) = queue.recv().await {
        let mut cause = LogError::unavailable("the server does not answer");
        let connection = loop {
            if Instant::now() >= waiter.deadline {
                break Err(cause);
            }
            let pause = server.pause();
            match wire::dial(server, &request).await {
                Ok(connection) => break Ok(connection),
                Err(error @ LogError::Unavailable(_)) => cause = error,
                Err(error) => break Err(error),
            }
            pause.await;
        };
        match connection {
            Ok((connection, run)) => {
                let confirm = |outcome: &_| {
                    A::stored(outcome, stream)
                        .for_each(|(it, offset)| server.seen.record(it, offset, run))
                };
                let is_replicated = !server.servers.borrow().replicas.is_empty();
                let pack = |record: A| record.packed(stream, is_replicated);
                pipeline(connection, (record, waiter), &mut queue, pack, confirm).await
            }
            Err(error) => drop(waiter.outcome.send(Err(error))),
        }
    }
}

/// Uses one connection until it breaks or times out. Dropping a waiter fails its append.
async fn pipeline<A: Addition>(
    (mut incoming, mut outgoing): (Incoming, Outgoing),
    first: (A, Waiter<A>),
    queue: &mut Queue<A>,
    pack: impl Fn(A) -> A,
    confirm: impl Fn(&A::Outcome),
) {
    let (sent, mut in_flight) = mpsc::unbounded_channel::<Waiter<A>>();
    let outgoing = &mut outgoing;
    let send = async move {
        let mut next = Some(first);
        while let Some((record, waiter)) = next {
            let _ = sent.send(waiter);
            outgoing.send(&pack(record)).await?;
            next = queue.recv().await;
        }
        Ok(())
    };
    let receive = async {
        loop {
            // Read while idle too, to notice a restarted server before an append is lost.
            let waiter = tokio::select! {
                biased;
                waiter = in_flight.recv() => waiter,
                answer = incoming.answer::<A::Outcome>() => return answer.map(drop),
            };
            let Some(waiter) = waiter else { return Ok(()) };
            let answer = timeout_at(waiter.deadline, incoming.receive()).await;
            let outcome: Result<A::Outcome, LogError> = answer.map_err(LogError::unavailable)??;
            let _ = waiter.outcome.send(outcome.inspect(&confirm));
        }
    };
    if let Err(error) = tokio::try_join!(send, receive) {
        tracing::debug!(%error, "the connection for appends ended");
    }
}
