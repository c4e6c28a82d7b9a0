//! Both ends of a [`SharedRead`], in which one worker reads bytes from the store for another.
//!
//! A connection carries many requests at once, and their answers in the same order. An empty answer
//! is a refusal. After a refusal or any failure, the requesting worker reads from the store itself.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use epochwright_cluster::worker::Settings;
use epochwright_cluster::{Handshake, Member};
use epochwright_engine::WorkerIndex;
use epochwright_link::{Link, Links};
use epochwright_snapshot::{ObjectStore, Part, SharedRead, SharedReaders};
use futures::channel::{mpsc, oneshot};
use futures::future::{BoxFuture, Shared, try_join};
use futures::{FutureExt, SinkExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::mirrors::Mirrors;
use crate::tuning::TUNING;
use crate::worker::frames;
use crate::worker::inbox::Task;

type Request = (SharedRead, oneshot::Sender<Bytes>);

/// One load's connections.
pub(super) struct Peers {
    links: Links,
    /// The members of the checkpoint's view, and of the newest.
    former: Vec<Member>,
    members: Arc<[Member]>,
    connections: Mutex<HashMap<WorkerIndex, (mpsc::UnboundedSender<Request>, Task)>>,
}

impl Peers {
    pub(super) fn new(links: Links, former: Vec<Member>, members: Arc<[Member]>) -> Self {
        Self { links, former, members, connections: Mutex::default() }
    }
}

/// The member that reads for `owner`'s successors. It is on another machine if there is one.
///
/// This is rendezvous hashing, so a new view changes the choice only if that member has left, or a
/// newcomer outranks it. Other choices would empty every [mirror](super::mirrors) with each view.
pub(super) fn reader_for<'a>(owner: &Member, members: &'a [Member]) -> Option<&'a Member> {
    let rank = |it: &&Member| xxh3_64_with_seed(&it.incarnation.to_le_bytes(), owner.incarnation);
    let others = members.iter().filter(|it| *it != owner);
    others.max_by_key(|it| (it.machine() != owner.machine(), rank(it)))
}

#[async_trait]
impl SharedReaders for Peers {
    async fn read(&self, owner: WorkerIndex, read: SharedRead) -> Option<Bytes> {
        let connect = || {
            // A restored checkpoint has no members.
            let unknown = Member { incarnation: owner.into(), ..Member::default() };
            let owner = self.former.get(usize::from(owner)).unwrap_or(&unknown);
            let (links, reader) = (self.links.clone(), reader_for(owner, &self.members).cloned());
            let (queue, requests) = mpsc::unbounded();
            let asking = tokio::spawn(async move {
                if let Some(reader) = reader
                    && let Err(error) = ask(&links, &reader, requests).await
                {
                    tracing::debug!(peer = reader.name, %error, "cannot share reads");
                }
            });
            (queue, Task::new(asking))
        };
        let (answer, answered) = oneshot::channel();
        let request = (read, answer);
        self.connections
            .lock()
            .entry(owner)
            .or_insert_with(connect)
            .0
            .unbounded_send(request)
            .ok()?;
        answered.await.ok().filter(|bytes| !bytes.is_empty())
    }
}

async fn ask(
    links: &Links,
    reader: &Member,
    requests: mpsc::UnboundedReceiver<Request>,
) -> io::Result<()> {
    let mut link =
        timeout(TUNING.shared_reads.answer_timeout, links.dial(&reader.address)).await??;
    frames::write(&mut link, &Handshake::SharedReads(reader.incarnation).encode()).await?;
    let (outgoing, mut answers) = Framed::new(link, LengthDelimitedCodec::new()).split();
    let (sent, mut waiting) = mpsc::unbounded();
    let frames = requests.map(|(read, answer)| {
        sent.unbounded_send(answer).map_err(io::Error::other)?;
        Ok(Bytes::from(read.encode()))
    });
    let receiving = async {
        while let Some(answer) = waiting.next().await {
            let frame = timeout(TUNING.shared_reads.answer_timeout, answers.try_next()).await??;
            let _ = answer.send(frame.ok_or(io::ErrorKind::UnexpectedEof)?.freeze());
        }
        Ok(())
    };
    try_join(frames.forward(outgoing), receiving).await.map(drop)
}

type Span = Shared<BoxFuture<'static, Option<Bytes>>>;

/// Reads spans of the store for other workers, each only once.
#[derive(Clone)]
pub(in crate::worker) struct SpanCache {
    pub(super) store: Arc<dyn ObjectStore>,
    runtime: Handle,
    spans: Arc<Mutex<HashMap<(String, Part), Span>>>,
    pub(super) mirrors: Mirrors,
    /// Bounds the cached bytes.
    permits: Arc<Semaphore>,
}

impl SpanCache {
    pub(in crate::worker) fn new(
        store: Arc<dyn ObjectStore>,
        runtime: Handle,
        settings: &Settings,
    ) -> Self {
        let mirrors = Mirrors::new(settings.load_bytes / TUNING.shared_reads.mirror_divisor);
        let permits = Arc::new(Semaphore::new(TUNING.shared_reads.max_cached_bytes));
        Self { store, runtime, spans: Arc::default(), mirrors, permits }
    }

    /// Serves requests until the other worker's load has finished.
    pub(in crate::worker) async fn serve(&self, link: Link) -> io::Result<()> {
        let (mut outgoing, requests) = Framed::new(link, LengthDelimitedCodec::new()).split();
        let answers = requests.map_ok(|frame| async move {
            let read = SharedRead::decode(&frame).map_err(io::Error::other)?;
            if let Some(mirrored) = self.mirrors.answer(&read) {
                return Ok(mirrored);
            }
            let span = match self.span(&read) {
                Some(span) => span.await,
                None => None,
            };
            Ok(span.map(|span| read.cut(&span)).unwrap_or_default())
        });
        let mut answers = answers.try_buffered(TUNING.shared_reads.max_open_requests);
        timeout(TUNING.shared_reads.connection_lifetime, outgoing.send_all(&mut answers)).await?
    }

    fn span(&self, read: &SharedRead) -> Option<Span> {
        let key = (read.object.clone(), read.span.clone());
        let mut spans = self.spans.lock();
        if let Some(span) = spans.get(&key) {
            return Some(span.clone());
        }
        let range = read.span.within(u64::MAX);
        let bytes = range
            .end
            .checked_sub(range.start)
            .filter(|it| (1..=TUNING.shared_reads.max_span_bytes).contains(it))?;
        let permits = Arc::clone(&self.permits).try_acquire_many_owned(bytes as u32).ok()?;
        let (sender, receiver) = oneshot::channel();
        let span = receiver.map(Result::ok).boxed().shared();
        spans.insert(key.clone(), span.clone());
        let cache = self.clone();
        self.runtime.spawn(async move {
            let read = cache.store.get(&key.0, key.1.clone()).await;
            let _ = sender.send(read.unwrap_or_default());
            sleep(TUNING.shared_reads.span_lifetime).await;
            cache.spans.lock().remove(&key);
            drop(permits);
        });
        Some(span)
    }
}

#[cfg(test)]
mod tests {
    use epochwright_snapshot::MemoryStore;
    use tokio::net::TcpListener;
    use tokio::time::Instant;

    use super::*;

    fn peers(listener: &TcpListener) -> Peers {
        let address = listener.local_addr().unwrap().to_string();
        Peers::new(
            Links::default(),
            Vec::new(),
            [Member { name: "a".into(), incarnation: 1, address, ..Member::default() }].into(),
        )
    }

    fn read(object: &str, wanted: std::ops::Range<u64>) -> SharedRead {
        SharedRead { object: object.into(), span: Part::Range(2..8), wanted: Part::Range(wanted) }
    }

    #[tokio::test]
    async fn a_span_is_read_once_and_a_missing_object_is_refused() {
        let (store, listener) =
            (Arc::<MemoryStore>::default(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        store.put("object", "0123456789".into()).await.unwrap();
        let (peers, cache) = (
            peers(&listener),
            SpanCache::new(store.clone(), Handle::current(), &Settings::default()),
        );
        tokio::spawn(async move {
            let socket = listener.accept().await.unwrap().0;
            let mut link = Links::default().accept(socket).await.unwrap();
            frames::read_handshake(&mut link).await.unwrap();
            cache.serve(link).await
        });
        let (missing, first) =
            tokio::join!(peers.read(0, read("other", 0..2)), peers.read(0, read("object", 0..2)));
        assert_eq!((missing, first), (None, Some("23".into())));
        store.delete("object").await.unwrap();
        assert_eq!(peers.read(0, read("object", 3..6)).await.unwrap(), "567");
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_reader_is_waited_for_only_once() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (peers, began) = (peers(&listener), Instant::now());
        for _ in 0..10 {
            assert_eq!(peers.read(0, read("object", 0..2)).await, None);
        }
        assert!(began.elapsed() <= 2 * TUNING.shared_reads.answer_timeout);
    }
}
