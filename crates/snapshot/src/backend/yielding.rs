//! Makes the reads of large values and of old replies yield to saves.
//!
//! A late checkpoint ends up stopping all calls, and a late value only those that read it. Calls can ask for
//! far more reads than a store has, and all workers share its queues. So these reads have a window of their own,
//! which can close almost entirely. It halves while this process has a late upload, or most reads are late or fail.
//! It widens while reads wait for it.
//!
//! A late read gives up its place, so a few slow objects hold up little else.
//!
//! Old replies have a second such window, since a new call may have to wait for a lookup, and should not queue behind values.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::{Error, Listed, ObjectStore, Part, Snapshots, Yielding};

/// On a store that answers in 10 ms, even this gives a worker 200 values a second.
const MIN_WIDTH: usize = 2;
const FIRST_WIDTH: usize = 16;
const MAX_WIDTH: usize = 384;
/// It is half the delay after which a request is copied, so that the window narrows before copies add to the load.
const LATE_READ: Duration = Duration::from_millis(125);
/// The usual time between checkpoints.
const LATE_UPLOAD: Duration = Duration::from_millis(500);
/// Both also get the time for their bytes at this many a second.
const SLOWEST_RATE: f64 = 16e6;

impl Snapshots {
    /// The same snapshots, whose reads of large values and old replies yield when the store is busy. They need tokio.
    #[must_use]
    pub fn saving_first(self) -> Self {
        let [for_values, for_replies] = [(); 2].map(|()| {
            Arc::new(Window {
                places: Semaphore::new(FIRST_WIDTH),
                index_turn: tokio::sync::Mutex::default(),
                state: Mutex::new(State { width: FIRST_WIDTH, ..State::default() }),
            })
        });
        let ranked = |store: &Arc<dyn ObjectStore>, window: &Arc<Window>, rank| {
            let (store, window) = (Arc::clone(store), Arc::clone(window));
            Arc::new(Ranked { store, window, rank }) as Arc<dyn ObjectStore>
        };
        let yielding = Yielding {
            values: ranked(&self.store, &for_values, Rank::Awaited),
            indexes: ranked(&self.store, &for_values, Rank::Indexes),
            replies: ranked(&self.store, &for_replies, Rank::Awaited),
        };
        // Both windows watch the uploads.
        let store = ranked(&self.store, &for_values, Rank::First);
        Self { store: ranked(&store, &for_replies, Rank::First), yielding: Some(yielding), ..self }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Rank {
    First,
    Awaited,
    Indexes,
}

struct Ranked {
    store: Arc<dyn ObjectStore>,
    window: Arc<Window>,
    rank: Rank,
}

struct Window {
    places: Semaphore,
    /// Only one read of an index queues for a place, so a value never waits behind hundreds.
    index_turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    width: usize,
    /// The places that are to be removed as they come back.
    surplus: usize,
    quickest_read: Quickest,
    quickest_upload: Quickest,
    /// When each open upload becomes late, with its number.
    uploads: BTreeSet<(Instant, u64)>,
    uploads_begun: u64,
    /// Of this round, which has one read for each place.
    reads: usize,
    late_reads: usize,
    has_waited: bool,
}

/// A distant store is never quicker than this, so only twice as long is late.
#[derive(Default)]
struct Quickest(Option<Duration>);

impl Quickest {
    fn note(&mut self, took: Duration) {
        self.0 = Some(took.min(self.0.unwrap_or(Duration::MAX)));
    }

    /// The store may have been busy ever since the process began, so this is at most eight times `least`.
    fn late_after(&self, least: Duration, bytes: u64) -> Duration {
        (2 * self.0.unwrap_or_default()).clamp(least, 8 * least)
            + Duration::from_secs_f64(bytes as f64 / SLOWEST_RATE)
    }
}

impl Window {
    async fn admit(
        &self,
        rank: Rank,
        bytes: u64,
        read: impl Future<Output = Result<Bytes, Error>>,
    ) -> Result<Bytes, Error> {
        if rank == Rank::First {
            return read.await;
        }
        let turn = if rank == Rank::Indexes { Some(self.index_turn.lock().await) } else { None };
        let has_waited = self.places.available_permits() == 0;
        let place = self.places.acquire().await.expect("the semaphore is never closed");
        drop(turn);
        let (began, mut read) = (Instant::now(), pin!(read));
        let limit = self.state.lock().quickest_read.late_after(LATE_READ, bytes);
        let answer = timeout(limit, &mut read).await.ok();
        let is_refused = matches!(&answer, Some(Err(error)) if error.is_outage());
        if is_refused {
            // A store that refuses is quick, but wants no more.
            tokio::time::sleep_until(began + limit).await;
        }
        self.leave(place, answer.is_none() || is_refused, has_waited);
        let answer = match answer {
            Some(answer) => answer,
            None => read.await,
        };
        if answer.is_ok() {
            self.state.lock().quickest_read.note(began.elapsed());
        }
        answer
    }

    fn leave(&self, place: SemaphorePermit, is_late: bool, has_waited: bool) {
        let mut state = self.state.lock();
        if state.surplus > 0 {
            state.surplus -= 1;
            return place.forget();
        }
        state.reads += 1;
        state.late_reads += usize::from(is_late);
        state.has_waited |= has_waited;
        let old = state.width;
        if state.reads < old {
            return;
        }
        let is_saving_late = state.uploads.first().is_some_and(|(at, _)| *at <= Instant::now());
        let new = match () {
            () if is_saving_late || 2 * state.late_reads > old => old / 2,
            () if state.has_waited => old + old.div_ceil(4),
            () => old,
        };
        state.width = new.clamp(MIN_WIDTH, MAX_WIDTH);
        (state.reads, state.late_reads, state.has_waited) = (0, 0, false);
        let fewer = old.saturating_sub(state.width);
        state.surplus = fewer - self.places.forget_permits(fewer);
        self.places.add_permits(state.width.saturating_sub(old));
    }
}

fn length(part: &Part) -> u64 {
    let range = part.within(u64::MAX);
    range.end - range.start
}

/// An upload that the window knows of, until it ends or is cancelled.
struct Upload<'a>(&'a Window, (Instant, u64));

impl<'a> Upload<'a> {
    fn begin(window: &'a Window, bytes: u64) -> Self {
        let mut state = window.state.lock();
        state.uploads_begun += 1;
        let limit = state.quickest_upload.late_after(LATE_UPLOAD, bytes);
        let name = (Instant::now() + limit, state.uploads_begun);
        state.uploads.insert(name);
        Self(window, name)
    }
}

impl Drop for Upload<'_> {
    fn drop(&mut self) {
        self.0.state.lock().uploads.remove(&self.1);
    }
}

#[async_trait]
impl ObjectStore for Ranked {
    async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        let (began, _upload) = (Instant::now(), Upload::begin(&self.window, bytes.len() as u64));
        self.store.put(name, bytes).await?;
        self.window.state.lock().quickest_upload.note(began.elapsed());
        Ok(())
    }

    async fn get(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.window.admit(self.rank, length(&part), self.store.get(name, part)).await
    }

    async fn get_confirmed(&self, name: &str, part: Part) -> Result<Bytes, Error> {
        self.window.admit(self.rank, length(&part), self.store.get_confirmed(name, part)).await
    }

    async fn list(&self) -> Result<Vec<Listed>, Error> {
        self.store.list().await
    }

    async fn skim(&self) -> Result<Vec<Listed>, Error> {
        self.store.skim().await
    }

    async fn delete(&self, name: &str) -> Result<(), Error> {
        self.store.delete(name).await
    }
}
