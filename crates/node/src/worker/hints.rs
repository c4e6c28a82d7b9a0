//! Keeps this worker's [hints](epochwright_snapshot::HintAnswer) current, and answers those who ask for them.
//!
//! After each checkpoint it asks the keepers of the partitions that it holds, if those have large values. All of
//! this runs on the store's threads, and nothing waits for it.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use epochwright_cluster::worker::Worker;
use epochwright_cluster::{ControlLog, Handshake, Member, ViewNumber};
use epochwright_engine::{Epoch, PartitionId};
use epochwright_link::{Link, Links};
use epochwright_snapshot::{HintAnswer, HintRequest, Snapshots, Writer};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::frames;
use super::inbox::{Inbox, Task};
use crate::tuning::TUNING;

/// The least time between two rounds of requests, since checkpoints can come far more often.
const GAP: Duration = Duration::from_millis(500);
/// A keeper that has failed, or is still reading indexes, is asked again after this long, even without a checkpoint.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
/// A partition's hints are kept this long after it was last held, since a recovery may be about to load it again.
const KEPT_FOR: Duration = Duration::from_secs(60);
/// A worker of a team has three keepers. Without teams it can have dozens.
const PARALLEL_KEEPERS: usize = 8;

/// Keepers by incarnation, each with the partitions to ask it for.
type Keepers = BTreeMap<u64, (Member, Vec<PartitionId>)>;

/// Answers from this worker's writer, while it has one.
#[derive(Clone)]
pub(super) struct HintSource {
    writer: Arc<Mutex<Weak<Writer>>>,
    threads: Handle,
}

impl HintSource {
    pub(super) fn new(threads: Handle) -> Self {
        Self { writer: Arc::default(), threads }
    }

    /// It answers from this writer until the result is dropped.
    pub(super) fn offer(&self, writer: Writer) -> Arc<Writer> {
        let offered = Arc::new(writer);
        *self.writer.lock() = Arc::downgrade(&offered);
        offered
    }

    fn answer(&self, request: &HintRequest) -> HintAnswer {
        let writer = self.writer.lock().upgrade();
        writer.map(|it| it.hints(request)).unwrap_or_default()
    }

    /// Answers a [`Handshake::Hints`].
    pub(super) async fn serve(self, mut link: Link) -> io::Result<()> {
        let request =
            timeout(TUNING.network.handshake_timeout, frames::read_long(&mut link)).await??;
        let answering = self.threads.clone().spawn(async move {
            HintRequest::decode(&request).map(|request| self.answer(&request).encode())
        });
        let answer = answering.await?.map_err(io::Error::other)?;
        timeout(TUNING.network.link_timeout, frames::write_long(&mut link, &answer)).await?
    }
}

/// The engine thread's end of the task that asks.
pub(super) struct HintFollower {
    /// The home view and the checkpoint for which it last named the keepers.
    named_at: (ViewNumber, Epoch),
    keepers: watch::Sender<Keepers>,
    _task: Task,
}

impl HintFollower {
    pub(super) fn start(asker: Asker, inbox: &Inbox) -> Self {
        let (keepers, named) = watch::channel(Keepers::new());
        Self { named_at: (0, 0), keepers, _task: inbox.spawn(|_| asker.run(named)) }
    }

    pub(super) fn follow(&mut self, worker: &Worker) {
        let now = (worker.home_view(), worker.newest_checkpoint());
        if std::mem::replace(&mut self.named_at, now) == now {
            return;
        }
        let home = worker.control_log_in(worker.milestone().0).and_then(ControlLog::home);
        let mut keepers = Keepers::new();
        for held in worker.engine().partitions().chain(worker.replicas()) {
            if let Some(keeper) = home.and_then(|it| it.owner_of(held.id()))
                && held.value_bytes() > 0
            {
                let new = || (keeper.clone(), Vec::new());
                keepers.entry(keeper.incarnation).or_insert_with(new).1.push(held.id());
            }
        }
        if !keepers.is_empty() || !self.keepers.borrow().is_empty() {
            self.keepers.send_replace(keepers);
        }
    }
}

pub(super) struct Asker {
    pub(super) incarnation: u64,
    pub(super) links: Links,
    pub(super) snapshots: Snapshots,
    pub(super) own: HintSource,
}

impl Asker {
    async fn run(self, mut named: watch::Receiver<Keepers>) {
        let mut last_held = BTreeMap::new();
        loop {
            let keepers = named.borrow_and_update().clone();
            let now = Instant::now();
            last_held.extend(keepers.values().flat_map(|it| &it.1).map(|id| (*id, now)));
            let gone = last_held.extract_if(.., |_, at| now - *at > KEPT_FOR);
            gone.for_each(|(id, _)| self.snapshots.forget_hints(id));

            let has_none = last_held.is_empty();
            let asking = stream::iter(keepers.into_values()).map(|it| self.refresh(it));
            let whole: Vec<bool> = asking.buffer_unordered(PARALLEL_KEEPERS).collect().await;
            sleep(GAP).await;
            let pause = match whole.contains(&false) {
                true => RETRY_PAUSE,
                false if has_none => Duration::MAX,
                false => KEPT_FOR,
            };
            if let Ok(Err(_)) = timeout(pause, named.changed()).await {
                return;
            }
        }
    }

    /// Returns whether the keeper has given all that it ever will.
    async fn refresh(&self, (keeper, partitions): (Member, Vec<PartitionId>)) -> bool {
        let request = self.snapshots.hint_request(&partitions);
        let answer = match keeper.incarnation == self.incarnation {
            true => Ok(self.own.answer(&request)),
            false => self.ask(&keeper, &request).await,
        };
        let answer = answer.inspect_err(|error| {
            tracing::debug!(keeper = keeper.name, %error, "cannot ask for hints");
        });
        answer.is_ok_and(|answer| {
            let is_whole = !answer.is_partial();
            self.snapshots.take_hints(answer);
            is_whole
        })
    }

    async fn ask(&self, keeper: &Member, request: &HintRequest) -> io::Result<HintAnswer> {
        let network = &TUNING.network;
        let mut link = timeout(network.dial_timeout, self.links.dial(&keeper.address)).await??;
        let asking = async {
            frames::write(&mut link, &Handshake::Hints(keeper.incarnation).encode()).await?;
            frames::write_long(&mut link, &request.encode()).await?;
            frames::read_long(&mut link).await
        };
        HintAnswer::decode(&timeout(network.link_timeout, asking).await??).map_err(io::Error::other)
    }
}
