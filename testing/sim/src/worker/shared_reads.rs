//! Workers that read the store for each other's loads, and sometimes give wrong bytes.
//!
//! A load that shares its reads may fail for any reason, and is then made directly. That would hide
//! a mistake in the sharing itself. So the promise here is that a load finds no damage unless a reader
//! has lied to it. The rest of the simulator checks that no lie gets into the state.
//!
//! Readers answer from their mirrors where they can. Those are often behind, short of room or dropped.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::Checkpoint;
use epochwright_engine::{Partition, PartitionId, WorkerIndex};
use epochwright_snapshot::{
    Error, LoadProgress, Mirror, ObjectStore, Part, SharedRead, SharedReaders, Snapshots,
};
use futures::channel::{mpsc, oneshot};
use futures::future::Shared;
use futures::{FutureExt, StreamExt};

use super::{Host, machine_of};
use crate::network::Node;
use crate::scheduler::Scope;
use crate::store::at_once;
use crate::world::World;
use crate::{Run, scenario};

/// These two are as in a real worker.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(500);
const SPAN_LIFETIME: Duration = Duration::from_secs(1);

/// Runs one seed with IDs that expire, in which loads share their reads of the store.
pub fn shared_reads(seed: u64, trace: bool) -> Run {
    let reshape = |world: &mut World| {
        (world.config.has_additions, world.config.shares_reads) = (true, true);
    };
    crate::simulate(seed, trace, reshape, scenario::play)
}

type Span = Shared<oneshot::Receiver<Bytes>>;

/// What a worker has read for others.
#[derive(Default)]
pub(super) struct SpanCache(RefCell<BTreeMap<(String, u64, u64), Span>>);

/// A worker's mirrors of other workers' snapshots, by the owner's incarnation.
#[derive(Default)]
pub(super) struct Mirrors(RefCell<BTreeMap<u64, Mirror>>);

/// Brings this worker's mirrors of some members up to the newest checkpoint. Updates may overlap, and
/// outlive their view.
pub(super) fn update_mirrors(host: &Host, snapshots: &Snapshots) {
    let world = &host.world;
    let Some(checkpoint) = world.log.borrow().control.checkpoint().cloned() else { return };
    if world.one_in(30) {
        host.process.mirrors.0.take();
    }
    for (owner, member) in (0..).zip(&checkpoint.view.members).filter(|_| world.one_in(2)) {
        let (snapshots, checkpoint) = (snapshots.clone(), checkpoint.clone());
        let (incarnation, max_bytes) = (member.incarnation, [300, 3000, u64::MAX][world.below(3)]);
        host.spawn(&host.process.scope, async move |Host { process, .. }| {
            let previous =
                process.mirrors.0.borrow().get(&incarnation).cloned().unwrap_or_default();
            if let Ok(mirror) = snapshots.mirror(&checkpoint, owner, &previous, max_bytes).await {
                process.mirrors.0.borrow_mut().insert(incarnation, mirror);
            }
        });
    }
}

/// A mirror's answer must be exactly what was stored, even if the object has been deleted since.
fn from_mirror(Host { world, process }: &Host, read: &SharedRead) -> Option<Bytes> {
    let answer = process.mirrors.0.borrow().values().find_map(|mirror| mirror.answer(read))?;
    let object = world.objects.ever.lock().get(&read.object).cloned().unwrap_or_default();
    let is_right = match &read.span {
        Part::Last(_) => object.ends_with(&answer),
        Part::Range(span) => {
            answer == read.cut(&object.slice(span.start as usize..span.end as usize))
        }
    };
    if !is_right {
        world.fail(format!("a mirror has the wrong bytes for {read:?}"));
    }
    world.count("shared reads: from a mirror");
    Some(answer)
}

/// Loads `share`, which is a part of `wanted`. Returns `None` if it must be loaded directly.
pub(super) async fn load(
    host: &Host,
    (scope, snapshots, progress): (&Rc<Scope>, &Snapshots, &LoadProgress),
    from: &Checkpoint,
    (wanted, share): (&[PartitionId], &[PartitionId]),
) -> Option<Vec<Partition>> {
    let (requests, mut queue) = mpsc::unbounded();
    let connections = Rc::new(Connections::default());
    let (inner, shared) = (Rc::clone(scope), Rc::clone(&connections));
    host.spawn(scope, async move |host| {
        while let Some(request) = queue.next().await {
            host.spawn(&inner, |host| Rc::clone(&shared).ask(host, request));
        }
    });
    let loading = async {
        let sharing = snapshots.sharing(from, wanted, Arc::new(Readers(requests))).await?;
        progress.attempt(&sharing).load_without_values(from, share).await
    };
    let loaded = loading.await;
    match &loaded {
        Err(Error::Corrupt { .. }) if connections.has_lied.get() => {
            host.world.count("shared reads: lies noticed");
        }
        Err(damage @ Error::Corrupt { .. }) => {
            host.world.fail(format!("honest readers made a load fail: {damage}"));
        }
        _ => {}
    }
    loaded.ok()
}

type Request = (WorkerIndex, SharedRead, oneshot::Sender<Bytes>);

/// Readers must be `Send`, and the world is not, so requests cross over in a channel.
struct Readers(mpsc::UnboundedSender<Request>);

#[async_trait]
impl SharedReaders for Readers {
    async fn read(&self, owner: WorkerIndex, read: SharedRead) -> Option<Bytes> {
        let (answer, answered) = oneshot::channel();
        self.0.unbounded_send((owner, read, answer)).ok()?;
        answered.await.ok().filter(|bytes| !bytes.is_empty())
    }
}

/// One load's connections.
#[derive(Default)]
struct Connections {
    /// The former owners whose readers have failed to answer once, and are not asked again.
    broken: RefCell<BTreeSet<WorkerIndex>>,
    has_lied: Cell<bool>,
}

impl Connections {
    async fn ask(self: Rc<Self>, host: Host, (owner, read, answer): Request) {
        let world = &host.world;
        if self.broken.borrow().contains(&owner) {
            return;
        }
        let answered = world.scheduler.timeout(ANSWER_TIMEOUT, serve(&host, owner, read.clone()));
        let Some((span, bytes)) = answered.await.flatten() else {
            world.count("shared reads: not answered");
            self.broken.borrow_mut().insert(owner);
            return;
        };
        let mut bytes = bytes.to_vec();
        if !bytes.is_empty() && world.is_fault_period() && world.one_in(30) {
            self.has_lied.set(true);
            let at = world.below(bytes.len());
            match world.below(3) {
                0 => bytes[at] ^= 1 << world.below(8),
                1 => bytes.truncate(at),
                _ => bytes = span[..bytes.len()].to_vec(),
            }
        }
        world.count(if bytes.is_empty() { "shared reads: refused" } else { "shared reads" });
        answer.send(bytes.into()).ok();
    }
}

/// What the worker that reads for `owner` has of the span, and the wanted part. Both are empty if
/// neither a mirror nor the store gave it.
async fn serve(host: &Host, owner: WorkerIndex, read: SharedRead) -> Option<(Bytes, Bytes)> {
    let (world, me) = (Rc::clone(&host.world), host.process.node);
    let members = Vec::from_iter(world.log.borrow().control.view()?.members.iter().map(machine_of));
    let process = world.live_worker(members[usize::from(owner) % members.len()])?;
    let (reader, (answer, answered)) = (Host { world, process }, oneshot::channel());
    reader.spawn(&reader.process.scope, async move |reader| {
        reader.world.get_through(me, reader.process.node).await;
        let found = match from_mirror(&reader, &read) {
            Some(bytes) => (bytes.clone(), bytes),
            None => {
                let span = cached_span(&reader, read.clone()).await.unwrap_or_default();
                (span.clone(), read.cut(&span))
            }
        };
        reader.world.get_through(reader.process.node, me).await;
        answer.send(found).ok();
    });
    answered.await.ok()
}

fn cached_span(reader: &Host, SharedRead { object, span, .. }: SharedRead) -> Span {
    let range = span.within(u64::MAX);
    let key = (object.clone(), range.start, range.end);
    if let Some(cached) = reader.process.spans.0.borrow().get(&key) {
        return cached.clone();
    }
    let (sender, receiver) = oneshot::channel();
    let cached = receiver.shared();
    reader.process.spans.0.borrow_mut().insert(key.clone(), cached.clone());
    reader.spawn(&reader.process.scope, async move |Host { world, process }| {
        let store = Arc::clone(&world.objects.present);
        let get = move || at_once(store.get(&object, span)).ok();
        let bytes = world.request(process.node, Node::Store, get).await;
        sender.send(bytes.flatten().unwrap_or_default()).ok();
        world.scheduler.sleep(SPAN_LIFETIME).await;
        process.spans.0.borrow_mut().remove(&key);
    });
    cached
}
