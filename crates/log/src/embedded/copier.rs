//! Sends *copies* of large outputs straight to the log's followers, so that the leader [need not](super::replica).
//!
//! Nothing is answered or sent again here. A follower that lacks a copy gets the bytes from the leader.

use std::sync::Arc;

use bytes::Bytes;
use epochwright_assembly::Copied;
use epochwright_link::Links;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::sleep;

use super::eager::EagerTask;
use super::replica::REPLICAS;
use super::wire::{self, Remote, Request, within};
use crate::tuning::TUNING;
use crate::{LogError, MAX_RECORD_BYTES, ReplicaState};

/// A copy's name, and its bytes in any number of slices.
pub(super) type Copy = (u128, Vec<Bytes>);

type Queued = (Copy, OwnedSemaphorePermit);

#[derive(Clone, Default)]
pub(super) struct Copier(Arc<Mutex<[Option<Way>; REPLICAS]>>);

/// One connection to a follower.
struct Way {
    address: String,
    queue: mpsc::UnboundedSender<Queued>,
    /// Bounds the bytes that wait. There is none until the connection is open, nor after it has failed.
    room: Arc<Semaphore>,
    task: EagerTask,
}

impl Copier {
    /// Queues `output` for each follower that can take it now. A small one only opens the connections.
    pub(super) fn copy(&self, remote: &Remote, output: &[Bytes]) -> Option<Copied> {
        let bytes: usize = output.iter().map(Bytes::len).sum();
        let (mut ways, servers) = (self.0.lock(), remote.servers.borrow());
        let mut copied = Copied { name: rand::random(), replicas: 0 };
        for (number, (way, replica)) in ways.iter_mut().zip(&servers.replicas).enumerate() {
            if replica.state != ReplicaState::Follower {
                continue;
            }
            way.take_if(|it| it.queue.is_closed() || it.address != replica.address);
            let way = way.get_or_insert_with(|| Way::open(&remote.links, &replica.address));
            if bytes >= TUNING.replica.min_copied_bytes
                && let Ok(room) = way.room.clone().try_acquire_many_owned(bytes as u32)
                && way.queue.send(((copied.name, output.to_vec()), room)).is_ok()
            {
                copied.replicas |= 1 << number;
            }
        }
        Some(copied).filter(|it| it.replicas != 0)
    }

    /// Sends what is queued from this thread, as far as that needs no waiting.
    pub(super) fn send_here(&self) {
        let ways = self.0.try_lock();
        ways.iter().flat_map(|it| it.iter().flatten()).for_each(|way| way.task.run_here());
    }
}

impl Way {
    fn open(links: &Links, address: &str) -> Way {
        let (queue, mut copies) = mpsc::unbounded_channel();
        let (own_address, own_room) = (address.to_owned(), Arc::new(Semaphore::new(0)));
        let (links, address, room) = (links.clone(), own_address.clone(), own_room.clone());
        let task = EagerTask::spawn(&Handle::current(), async move {
            if let Err(error) = send_copies(&links, &address, &room, &mut copies).await {
                tracing::debug!(%error, address, "the connection for copies ended");
                room.close();
                sleep(TUNING.connect_pause).await;
            }
        });
        Way { address: own_address, queue, room: own_room, task }
    }
}

async fn send_copies(
    links: &Links,
    address: &str,
    room: &Semaphore,
    copies: &mut mpsc::UnboundedReceiver<Queued>,
) -> Result<(), LogError> {
    let (patience, nothing) = (TUNING.embedded.heartbeat, Default::default());
    let open = wire::open(links, address, Default::default(), &Request::Copies, &nothing);
    let (mut incoming, mut outgoing) = within(patience, open).await?;
    room.add_permits(MAX_RECORD_BYTES);
    loop {
        let next = tokio::select! {
            next = copies.recv() => next,
            ended = incoming.receive() => return ended,
        };
        let Some((copy, _room)) = next else { return Ok(()) };
        within(patience, outgoing.send(&copy)).await?;
    }
}
