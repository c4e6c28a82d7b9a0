//! A client's appends to one stream, pipelined over one connection at a time.
//!
//! A record is sent at most once. When a connection ends, its appends fail before the next
//! connection is opened, so the appends that succeed are in order.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout_at};

use super::folder::Identity;
use super::packing::pack;
use super::wire::{self, Action, Incoming, Outgoing, Remote, Request};
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, Offset, Rank, Stream};

struct Waiter {
    rank: Rank,
    /// How far the caller has read the control log.
    read: Offset,
    deadline: Instant,
    outcome: oneshot::Sender<Result<Offset, LogError>>,
    _permit: OwnedSemaphorePermit,
}

type Queue = mpsc::UnboundedReceiver<(Bytes, Waiter)>;

pub(super) struct Appender {
    queue: mpsc::UnboundedSender<(Bytes, Waiter)>,
    /// Bounds the bytes that are queued or in flight.
    permits: Arc<Semaphore>,
}

impl Appender {
    /// Connects only once there is something to append.
    pub(super) fn start(
        runtime: &Handle,
        server: Remote,
        identity: Identity,
        stream: Stream,
    ) -> Appender {
        let (queue, appends) = mpsc::unbounded_channel();
        runtime.spawn(async move { run(&server, identity, stream, appends).await });
        Appender { queue, permits: Arc::new(Semaphore::new(TUNING.max_pending_bytes)) }
    }

    pub(super) fn append(
        &self,
        rank: Rank,
        record: Bytes,
        read: Offset,
    ) -> BoxFuture<'static, Result<Offset, LogError>> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        let (outcome, receiver) = oneshot::channel();
        match self
            .permits
            .clone()
            .try_acquire_many_owned((record.len() + TUNING.embedded.append_overhead_bytes) as u32)
        {
            Ok(permits) => {
                let waiter = Waiter {
                    rank,
                    read,
                    deadline: Instant::now() + TUNING.timeout,
                    outcome,
                    _permit: permits,
                };
                let _ = self.queue.send((record, waiter));
            }
            Err(_) => {
                let _ = outcome.send(Err(LogError::unavailable("too many appends are waiting")));
            }
        }
        async { receiver.await.map_err(|_| LogError::unavailable("the connection broke"))? }.boxed()
    }
}

async fn run(server: &Remote, identity: Identity, stream: Stream, mut queue: Queue) {
    let request = Request::Use(identity, stream, Action::Append);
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
                let confirm = |offset: &Offset| server.seen.record(stream, *offset, run);
                let is_replicated = !server.servers.borrow().replicas.is_empty();
                let pack = |record| match stream {
                    Stream::Control => record,
                    Stream::Shard(_) => pack(record, is_replicated),
                };
                pipeline(connection, (record, waiter), &mut queue, pack, confirm).await
            }
            Err(error) => drop(waiter.outcome.send(Err(error))),
        }
    }
}

/// Uses one connection until it breaks or times out. Dropping a waiter fails its append.
async fn pipeline(
    (mut incoming, mut outgoing): (Incoming, Outgoing),
    first: (Bytes, Waiter),
    queue: &mut Queue,
    pack: impl Fn(Bytes) -> Bytes,
    confirm: impl Fn(&Offset),
) {
    let (sent, mut in_flight) = mpsc::unbounded_channel::<Waiter>();
    let outgoing = &mut outgoing;
    let send = async move {
        let mut next = Some(first);
        while let Some((record, waiter)) = next {
            let Waiter { rank, read, .. } = waiter;
            let _ = sent.send(waiter);
            outgoing.send(&(rank, read, pack(record))).await?;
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
                answer = incoming.answer::<Offset>() => return answer.map(drop),
            };
            let Some(waiter) = waiter else { return Ok(()) };
            let answer = timeout_at(waiter.deadline, incoming.receive()).await;
            let outcome: Result<Offset, LogError> = answer.map_err(LogError::unavailable)??;
            let _ = waiter.outcome.send(outcome.inspect(&confirm));
        }
    };
    if let Err(error) = tokio::try_join!(send, receive) {
        tracing::debug!(%error, "the connection for appends ended");
    }
}
