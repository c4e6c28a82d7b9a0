//! A client's appends to one stream, pipelined over one connection at a time.
//!
//! A record is sent at most once. When a connection ends, the appends on it fail before the next
//! one is opened, which is why those that succeed are in order.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};

use super::wire::{self, Incoming, Outgoing, RECONNECT_PAUSE, Request};
use crate::{LogError, MAX_PENDING_BYTES, MAX_RECORD_BYTES, Offset, PATIENCE};

/// Charged for each append besides its bytes, so that the bound on bytes also bounds their number.
const OVERHEAD_BYTES: usize = 256;

struct Waiter {
    deadline: Instant,
    outcome: oneshot::Sender<Result<Offset, LogError>>,
    _room: OwnedSemaphorePermit,
}

type Queue = mpsc::UnboundedReceiver<(Bytes, Waiter)>;

pub(super) struct Appender {
    queue: mpsc::UnboundedSender<(Bytes, Waiter)>,
    /// Bounds what is queued and in flight together.
    room: Arc<Semaphore>,
}

impl Appender {
    /// Connects only once there is something to append.
    pub(super) fn start(runtime: &Handle, server: Arc<str>, request: Request) -> Appender {
        let (queue, appends) = mpsc::unbounded_channel();
        runtime.spawn(async move { run(&server, &request, appends).await });
        Appender { queue, room: Arc::new(Semaphore::new(MAX_PENDING_BYTES)) }
    }

    pub(super) fn append(&self, record: Bytes) -> BoxFuture<'static, Result<Offset, LogError>> {
        assert!(record.len() <= MAX_RECORD_BYTES, "a record of {} bytes", record.len());
        let (outcome, receiver) = oneshot::channel();
        match self.room.clone().try_acquire_many_owned((record.len() + OVERHEAD_BYTES) as u32) {
            Ok(room) => {
                let waiter = Waiter { deadline: Instant::now() + PATIENCE, outcome, _room: room };
                let _ = self.queue.send((record, waiter));
            }
            Err(_) => {
                let _ = outcome.send(Err(LogError::unavailable("too many appends are waiting")));
            }
        }
        async { receiver.await.map_err(|_| LogError::unavailable("the connection broke"))? }.boxed()
    }
}

async fn run(server: &str, request: &Request, mut queue: Queue) {
    while let Some((record, waiter)) = queue.recv().await {
        let mut cause = LogError::unavailable("the server does not answer");
        let connection = loop {
            if Instant::now() >= waiter.deadline {
                break Err(cause);
            }
            match wire::dial(server, request).await {
                Ok(connection) => break Ok(connection),
                Err(error) => cause = error,
            }
            sleep(RECONNECT_PAUSE).await;
        };
        match connection {
            Ok(connection) => pipeline(connection, (record, waiter), &mut queue).await,
            Err(error) => drop(waiter.outcome.send(Err(error))),
        }
    }
}

/// Uses one connection until it breaks or falls silent. Dropping a waiter fails its append.
async fn pipeline(
    (mut incoming, mut outgoing): (Incoming, Outgoing),
    first: (Bytes, Waiter),
    queue: &mut Queue,
) {
    let (sent, mut in_flight) = mpsc::unbounded_channel::<Waiter>();
    let outgoing = &mut outgoing;
    let send = async move {
        let mut next = Some(first);
        while let Some((record, waiter)) = next {
            let _ = sent.send(waiter);
            outgoing.send(&record).await?;
            next = queue.recv().await;
        }
        Ok(())
    };
    let receive = async {
        loop {
            // Listening while idle notices a restarted server before an append is lost to it.
            let waiter = tokio::select! {
                biased;
                waiter = in_flight.recv() => waiter,
                answer = incoming.answer::<Offset>() => return answer.map(drop),
            };
            let Some(waiter) = waiter else { return Ok(()) };
            let answer = timeout_at(waiter.deadline, incoming.receive()).await;
            let _ = waiter.outcome.send(answer.map_err(LogError::unavailable)??);
        }
    };
    if let Err(error) = tokio::try_join!(send, receive) {
        tracing::debug!(%error, "the connection for appends ended");
    }
}
