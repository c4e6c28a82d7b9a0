//! The one way from every other thread to the engine's.

use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

use epochwright_cluster::Member;
use epochwright_cluster::worker::Event;
use futures::FutureExt;
use mio::{Registry, Token, Waker};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;
use tokio_util::task::AbortOnDropHandle;

/// Tells the poll that something is in the inbox. Every other token is a link.
pub(super) const WAKER: Token = Token(usize::MAX);
pub(super) const CAPACITY: usize = 256;

pub(super) enum Arrival {
    Event(Event),
    /// A connection to a peer, with the greeting behind it.
    Link(Member, std::net::TcpStream),
    /// An event that the worker waits for may now never come.
    TaskPanicked,
}

/// Work in progress. Dropping it cancels the work.
pub(super) type Task = AbortOnDropHandle<()>;

/// The sending end, and a runtime for the tasks that send.
#[derive(Clone)]
pub(super) struct Inbox {
    sender: mpsc::Sender<Arrival>,
    waker: Arc<Waker>,
    runtime: Handle,
}

pub(super) fn open(registry: &Registry) -> io::Result<(Inbox, mpsc::Receiver<Arrival>)> {
    let (sender, receiver) = mpsc::channel(CAPACITY);
    let waker = Arc::new(Waker::new(registry, WAKER)?);
    Ok((Inbox { sender, waker, runtime: Handle::current() }, receiver))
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
        self.send(Arrival::Event(event)).await;
    }

    pub(super) async fn send(&self, arrival: Arrival) {
        // It fails only once the engine's thread has stopped, and the process with it.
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

    /// For work that ends by itself within seconds.
    pub(super) fn detach<F>(&self, work: impl FnOnce(Self) -> F) -> JoinHandle<()>
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (work, inbox) = (work(self.clone()), self.clone());
        self.runtime.spawn(async move {
            if AssertUnwindSafe(work).catch_unwind().await.is_err() {
                inbox.send(Arrival::TaskPanicked).await;
            }
        })
    }
}
