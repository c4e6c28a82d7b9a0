//! The store: objects in memory, behind the same network as the log.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_engine::{Malformed, PartitionId, Secret};
use epochwright_snapshot::{
    Error, InlineSpawner, Listed, MemoryStore, ObjectStore, Part, Sink, Snapshots,
};
use futures::channel::{mpsc, oneshot};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use crate::network::{NetworkFault, Node};
use crate::scheduler::Scope;
use crate::world::World;

#[derive(Default)]
pub(crate) struct Objects {
    pub(crate) present: Arc<MemoryStore>,
    /// Everything that was ever stored, to catch a name that is used for two objects.
    pub(crate) ever: Mutex<BTreeMap<String, Bytes>>,
    /// The objects that recoveries have saved ahead, each with the checkpoint that its changes follow.
    pub(crate) ahead: Mutex<BTreeMap<String, epochwright_engine::Epoch>>,
}

impl World {
    /// A process's client of the store.
    pub(crate) fn snapshots(self: &Rc<Self>, node: Node, process: &Rc<Scope>) -> Snapshots {
        let (requests, mut queue) = mpsc::unbounded();
        let world = Rc::clone(self);
        self.scheduler.spawn_in(process, async move {
            while let Some(Request { operation, is_write, acknowledge }) = queue.next().await {
                if world.has_trouble(NetworkFault::StuckStore(node))
                    || (is_write && !world.can_write_to_store(node))
                    || (is_write && world.has_trouble(NetworkFault::NoUploads(node)))
                {
                    world.scheduler.after(world.millis(5..500), move || drop(acknowledge));
                    continue;
                }
                let request = world.request(node, Node::Store, || operation.now_or_never());
                world.scheduler.spawn(async {
                    if request.await.is_some() {
                        acknowledge.send(()).ok();
                    }
                });
            }
        });
        let remote = Remote { objects: Arc::clone(&self.objects), requests };
        Snapshots::new(Arc::new(remote), Arc::new(InlineSpawner), self.config.snapshots)
    }

    /// The store as a check sees it, with no network in between. Use it with [`at_once`].
    pub(crate) fn direct_snapshots(&self) -> Snapshots {
        let store = Arc::clone(&self.objects.present);
        Snapshots::new(store, Arc::new(InlineSpawner), self.config.snapshots)
    }

    /// Every worker could die now, so the newest checkpoint must be whole at every moment.
    pub(crate) fn inspect_checkpoint(&self) {
        let Some(checkpoint) = self.log.borrow().control.checkpoint().cloned() else { return };
        let snapshots = self.direct_snapshots();
        let partitions = Vec::from_iter(0..self.config.partitions);
        let load = async {
            snapshots.check_claim(checkpoint.view.secret).await?;
            snapshots.load::<Discard>(&checkpoint, &partitions).await
        };
        if let Err(error) = at_once(load) {
            self.fail(format!("checkpoint {} cannot be restored: {error}", checkpoint.epoch));
        }
    }
}

/// Finishes work that never waits for the store. Its combinators may yield nevertheless.
pub(crate) fn at_once<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    std::iter::repeat_with(|| work.as_mut().now_or_never()).flatten().next().expect("it repeats")
}

struct Discard;

impl Sink for Discard {
    const TAKES_REPLIES: bool = true;

    fn empty(_: PartitionId, _: Secret) -> Self {
        Self
    }

    fn restore(&mut self, _: &[u8], _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }
}

struct Request {
    operation: BoxFuture<'static, ()>,
    is_write: bool,
    acknowledge: oneshot::Sender<()>,
}

/// A store must be `Send`, and the world is not, so requests cross over in a channel.
struct Remote {
    objects: Arc<Objects>,
    requests: mpsc::UnboundedSender<Request>,
}

impl Remote {
    async fn ask<T: Send + 'static>(
        &self,
        is_write: bool,
        operation: impl Future<Output = Result<T, Error>> + Send + 'static,
    ) -> Result<T, Error> {
        let ((answer, result), (acknowledge, acknowledged)) =
            (oneshot::channel(), oneshot::channel());
        let operation = operation.map(|result| drop(answer.send(result))).boxed();
        self.requests.unbounded_send(Request { operation, is_write, acknowledge }).ok();
        acknowledged.await.map_err(|_| Error::unavailable("no answer"))?;
        result.await.expect("it was performed before it was acknowledged")
    }
}

#[async_trait]
impl ObjectStore for Remote {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let earlier = self.objects.ever.lock().insert(name.to_owned(), bytes.clone());
        assert!(earlier.is_none_or(|earlier| earlier == bytes), "two objects are named {name}");
        let (store, name) = (Arc::clone(&self.objects.present), name.to_owned());
        self.ask(true, async move { store.put(&name, bytes).await }).await
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        let (store, name) = (Arc::clone(&self.objects.present), name.to_owned());
        self.ask(false, async move { store.get(&name, part).await }).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        let store = Arc::clone(&self.objects.present);
        self.ask(false, async move { store.list().await }).await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        let (store, name) = (Arc::clone(&self.objects.present), name.to_owned());
        self.ask(true, async move { store.delete(&name).await }).await
    }
}
