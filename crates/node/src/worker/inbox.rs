//! The channel from all other threads to the engine thread.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use epochwright_cluster::Member;
use epochwright_cluster::worker::Event;
use epochwright_link::PolledLink;
use futures::FutureExt;
use mio::{Registry, Token, Waker};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

use super::copies::Wanted;
use super::peers::Connection;
use crate::tuning::TUNING;

/// The poll token that signals a message in the inbox, or in shared memory. Every other token is a socket.
pub(super) const WAKER: Token = Token(usize::MAX);

#[allow(clippy::large_enum_variant, reason = "nearly every message is an event")]
pub(super) enum InboxMessage {
    Event(Event),
    /// An event with a record from the log, and the permit for the record's memory.
    Record(Event, OwnedSemaphorePermit),
    /// A connection to a peer, after its handshake.
    Link(Member, Connection),
    /// A connection on which a gateway sends previews.
    Previews(PolledLink),
    CopyWanted(Wanted),
    /// A task panicked, so an event that the worker is waiting for may never come.
    TaskPanicked,
}

/// A running task. Dropping it cancels the task.
pub(super) type Task = AbortOnDropHandle<()>;

/// The sending end of the channel, and the runtime for the tasks that send.
#[derive(Clone)]
pub(super) struct Inbox {
    sender: mpsc::Sender<InboxMessage>,
    waker: Arc<Waker>,
    record_bytes: Arc<Semaphore>,
    runtime: Handle,
}

pub(super) fn open(registry: &Registry) -> io::Result<(Inbox, mpsc::Receiver<InboxMessage>)> {
    let (sender, receiver) = mpsc::channel(TUNING.network.inbox_capacity);
    let waker = Arc::new(Waker::new(registry, WAKER)?);
    let record_bytes = Arc::new(Semaphore::new(TUNING.network.inbox_record_bytes));
    Ok((Inbox { sender, waker, record_bytes, runtime: Handle::current() }, receiver))
}

impl Inbox {
    /// The same inbox, with tasks that run on `runtime`.
    pub(super) fn on(&self, runtime: &Handle) -> Self {
        Self { runtime: runtime.clone(), ..self.clone() }
    }

    pub(super) fn runtime(&self) -> &Handle {
        &self.runtime
    }

    pub(super) async fn tell(&self, event: Event) {
        self.send(InboxMessage::Event(event)).await;
    }

    /// Sends an event with a record of `bytes` bytes, waiting until it fits within the inbox's
    /// memory limit.
    pub(super) async fn tell_record(&self, bytes: usize, event: Event) {
        let permits = Arc::clone(&self.record_bytes);
        let permits =
            permits.acquire_many_owned(bytes.min(TUNING.network.inbox_record_bytes) as u32).await;
        self.send(InboxMessage::Record(event, permits.expect("the semaphore is never closed")))
            .await;
    }

    pub(super) async fn send(&self, arrival: InboxMessage) {
        // Sending fails only after the engine thread has stopped, which ends the process.
        if self.sender.send(arrival).await.is_ok() {
            self.waker.wake().expect("an open poll can be woken");
        }
    }

    pub(super) fn spawn<F>(&self, work: impl FnOnce(Self) -> F) -> Task
    where
        F: Future<Output = ()> + Send + 'static,
    {
        Task::new(self.detach(work))
    }

    /// Spawns a task without cancellation, for work that ends by itself within seconds.
    pub(super) fn detach<F>(&self, work: impl FnOnce(Self) -> F) -> JoinHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (work, inbox) = (work(self.clone()), self.clone());
        self.runtime.spawn(async move {
            if AssertUnwindSafe(work).catch_unwind().await.is_err() {
                inbox.send(InboxMessage::TaskPanicked).await;
            }
        })
    }
}
