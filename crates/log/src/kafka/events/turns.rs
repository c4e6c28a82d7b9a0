//! Lets only a few of a process's readers catch up at a time.
//!
//! Kafka delivers a whole batch however little is asked for, so a consumer that is behind holds many
//! megabytes. Such a consumer needs one of a few places. If others wait for one, it is closed after a
//! short turn, and its reader waits again. A consumer that keeps up needs no place, and never waits.
//! A new reader may lack only a few events, so it does not wait behind all that have had a turn.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::executor::block_on;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::Offset;
use crate::tuning::TUNING;

static PLACES: Semaphore = Semaphore::const_new(TUNING.kafka.max_readers_behind);
/// Readers that have had a turn wait here first, so that few of them are ahead of a new one.
static RETURNING: Semaphore = Semaphore::const_new(TUNING.kafka.max_readers_behind);
static WAITING: AtomicUsize = AtomicUsize::new(0);
/// Held by each test that uses the places, since one of them counts them.
#[cfg(test)]
pub(super) static TESTED: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

/// Where each partition ends, if that is known.
pub(super) type Ends = Vec<Option<Offset>>;

/// One consumer's right to fetch.
pub(super) struct Turn {
    place: Option<SemaphorePermit<'static>>,
    /// The ends when it started or had last caught up. It catches up by reaching them.
    goal: Ends,
    since: Instant,
    first: Vec<Offset>,
}

impl Turn {
    /// Blocks until a reader at `next` may fetch, unless that reader is `dropped` first.
    pub(super) fn wait(
        next: &[Offset],
        ends: Ends,
        is_new: bool,
        dropped: impl Future,
    ) -> Option<Self> {
        // A reader that goes on from a cursor reads its last record again.
        let is_behind = next
            .iter()
            .zip(&ends)
            .any(|(next, end)| end.is_none_or(|end| end.saturating_sub(*next) > 1));
        let place = if is_behind { Some(await_place(is_new, dropped)?) } else { None };
        Some(Self { place, goal: ends, since: Instant::now(), first: next.to_vec() })
    }

    /// Notes how far the reader has come. Returns whether its consumer may stay open.
    pub(super) fn goes_on(&mut self, next: &[Offset], ends: Ends) -> bool {
        self.goal.iter_mut().zip(&ends).for_each(|(goal, end)| *goal = goal.or(*end));
        if next.iter().zip(&self.goal).all(|(next, goal)| goal.is_some_and(|it| it <= *next)) {
            self.goal.iter_mut().zip(ends).for_each(|(goal, end)| *goal = end.or(*goal));
            (self.place, self.since) = (None, Instant::now());
        }
        // On a busy machine the first records may take longer than a turn.
        let turn = if next == self.first { TUNING.timeout } else { TUNING.kafka.reader_turn };
        if self.since.elapsed() < turn {
            return true;
        }
        self.place = self.place.take().or_else(|| PLACES.try_acquire().ok());
        self.place.is_some() && WAITING.load(Relaxed) == 0
    }

    /// How long the consumer may stay open while its reader takes nothing.
    pub(super) fn max_pause(&self) -> Duration {
        let is_wanted = self.place.is_some() && WAITING.load(Relaxed) > 0;
        if is_wanted { TUNING.kafka.reader_turn } else { TUNING.kafka.slow_topic_reader }
    }
}

fn await_place(is_new: bool, dropped: impl Future) -> Option<SemaphorePermit<'static>> {
    if let Ok(place) = PLACES.try_acquire() {
        return Some(place);
    }
    WAITING.fetch_add(1, Relaxed);
    let place = block_on(async {
        futures::select_biased! {
            _ = dropped.fuse() => None,
            place = queue(is_new).fuse() => place,
        }
    });
    WAITING.fetch_sub(1, Relaxed);
    place
}

async fn queue(is_new: bool) -> Option<SemaphorePermit<'static>> {
    let _returning = if is_new { None } else { RETURNING.acquire().await.ok() };
    PLACES.acquire().await.ok()
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use rdkafka::mocking::MockCluster;
    use tokio::time::timeout;

    use super::*;
    use crate::kafka::brokers::Brokers;
    use crate::kafka::events::KafkaTopics;
    use crate::kafka::events::publisher::Publisher;
    use crate::{Message, Topics};

    /// The places are shared by the whole process, so one test checks both.
    #[tokio::test(flavor = "multi_thread")]
    async fn neither_a_peek_nor_a_new_reader_waits_for_all_that_catch_up() {
        let cluster = MockCluster::new(1).unwrap();
        cluster.create_topic("test-events-a", 1, 1).unwrap();
        let brokers = Brokers::new(&[cluster.bootstrap_servers()], None).unwrap();
        let message = Message { group: 0, key: "k".into(), value: "v".into() };
        let publish = async || {
            let publisher = Publisher::start(&brokers, "test-events-a".into()).await?;
            publisher.publish(("test-events-a", 1), &vec![message.clone(); 3], None).await
        };
        while publish().await.is_err() {}

        let _places = TESTED.lock().await;
        let places = TUNING.kafka.max_readers_behind;
        let all = PLACES.acquire_many(places as u32).await.unwrap();
        let mut batches = KafkaTopics::new(brokers, "test", "").peek("a", &[0]);
        let first = async { while batches.next().await.unwrap().unwrap().is_empty() {} };
        timeout(Duration::from_secs(30), first).await.expect("it waits for a place");

        let mut readers = Vec::from_iter((0..=50).map(|at| Box::pin(queue(at == 50))));
        assert!(readers.iter_mut().all(|reader| reader.now_or_never().is_none()));
        drop(all);
        let new = readers.pop().unwrap();
        assert!(readers.drain(..places).all(|reader| reader.now_or_never().is_some()));
        assert!(new.now_or_never().is_some(), "it waits for more than one turn");
    }
}
