//! Finds cold replies and large values in the store, for the partitions that this worker owns in one home view.

use std::collections::BTreeSet;
use std::task::Poll;
use std::time::{Duration, Instant};

use epochwright_cluster::ViewNumber;
use epochwright_cluster::worker::Event;
use epochwright_engine::{Absent, DiskError, Found, ReplyLookup};
use epochwright_snapshot::Reader;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Fetch;
use super::lookup_queue::LookupQueue;
use super::retry::Retry;
use crate::tuning::TUNING;
use crate::worker::inbox::Inbox;
use crate::worker::metrics::Metrics;

/// A value that the local disk has not given after this long is taken from the store.
const DISK_PATIENCE: Duration = Duration::from_millis(30);
const DISK_POLL_GAP: Duration = Duration::from_millis(1);

pub(super) struct Finder {
    pub(super) view: ViewNumber,
    pub(super) retry: Retry,
    pub(super) metrics: Metrics,
    pub(super) inbox: Inbox,
}

pub(super) type Questions = (mpsc::UnboundedReceiver<ReplyLookup>, mpsc::UnboundedReceiver<Fetch>);

impl Finder {
    /// Answers until nobody can ask any more. `essential` reads the values whose loss would stop the worker.
    pub(super) async fn answer(
        self,
        usual: &Reader,
        essential: &Reader,
        (lookups, fetches): Questions,
    ) {
        tokio::join!(self.look_up_replies(usual, lookups), self.fetch([usual, essential], fetches));
    }

    /// Damage fails only the IDs whose search meets it. Stopping would not help, since any other
    /// worker would meet it too.
    async fn look_up_replies(
        &self,
        reader: &Reader,
        mut asked: mpsc::UnboundedReceiver<ReplyLookup>,
    ) {
        let mut queue = LookupQueue::default();
        let batches = stream::poll_fn(|cx| {
            loop {
                match asked.poll_recv(cx) {
                    Poll::Ready(Some(lookup)) => queue.push(lookup),
                    _ if !queue.is_empty() => {
                        return Poll::Ready(Some(queue.take(TUNING.store.lookup_batch)));
                    }
                    other => return other.map(|_| None),
                }
            }
        });
        let logged = Mutex::new(BTreeSet::new());
        let seek = async |batch: Vec<ReplyLookup>| {
            let mut parts = vec![batch];
            while let Some(mut part) = parts.pop() {
                let found = self.retry.until_available(|| reader.look_up_replies(&part));
                let answers = match found.await {
                    Ok(answers) => answers,
                    Err(_) if part.len() > 1 => {
                        parts.extend([part.split_off(part.len() / 2), part]);
                        continue;
                    }
                    Err(damage) => {
                        if logged.lock().insert(damage.to_string()) {
                            tracing::error!(
                                "an old ID gets `retry`, for want of its reply: {damage}"
                            );
                        }
                        self.metrics.found_damage();
                        part[0].is_damaged = true;
                        part
                    }
                };
                self.inbox.tell(Event::RepliesLookedUp { view: self.view, answers }).await;
            }
        };
        batches.for_each_concurrent(TUNING.store.parallel_lookup_batches, &seek).await;
    }

    async fn fetch(&self, readers: [&Reader; 2], mut asked: mpsc::UnboundedReceiver<Fetch>) {
        let fetch = async |Fetch { wanted, with_neighbours, is_essential }| {
            if let Some(found) = read_from_disk(&wanted).await {
                let (view, found) = (self.view, Ok(vec![found]));
                return self.inbox.tell(Event::Fetched { view, key: wanted.key, found }).await;
            }
            let reader = readers[usize::from(is_essential)];
            let began = Instant::now();
            let found =
                self.retry.until_available(|| reader.fetch_value(&wanted, with_neighbours)).await;
            let bytes = found.iter().flatten().map(Found::bytes).sum();
            self.metrics.fetched(bytes, began.elapsed());
            let (view, found) = (self.view, found.map_err(|damage| damage.to_string()));
            self.inbox.tell(Event::Fetched { view, key: wanted.key, found }).await;
        };
        stream::poll_fn(|cx| asked.poll_recv(cx)).for_each_concurrent(None, &fetch).await;
    }
}

/// No thread waits for the disk, since saves and loads need those too.
async fn read_from_disk(wanted: &Absent) -> Option<Found> {
    let began = Instant::now();
    while began.elapsed() < DISK_PATIENCE && wanted.prefetch() {
        let wanted = wanted.clone();
        match spawn_blocking(move || wanted.read_from_disk()).await.ok()? {
            Err(DiskError::Busy) => sleep(DISK_POLL_GAP).await,
            read => return read.ok(),
        }
    }
    None
}
