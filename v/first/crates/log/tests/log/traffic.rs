//! Appends and reads that run through a fault, and the check of what they saw.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright_log::{Log, LogAddress, Offset, Record, Stream, connect};
use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep};

use crate::conformance::{numbered, read};

/// What one stream's writer and reader have been told.
#[derive(Default)]
struct History {
    /// When each acknowledged append was made and acknowledged, its number and its offset.
    acknowledged: Vec<(Instant, Instant, u64, Offset)>,
    seen: Vec<(Instant, Record)>,
}

/// A writer and a reader on every stream.
pub(crate) struct Traffic {
    histories: Vec<(Stream, Arc<Mutex<History>>)>,
    tasks: JoinSet<()>,
}

impl Traffic {
    pub(crate) async fn start(address: &LogAddress) -> Traffic {
        let log = connect(address).await.unwrap();
        let mut traffic = Traffic { histories: Vec::new(), tasks: JoinSet::new() };
        for stream in (0..log.shards()).map(Stream::Shard).chain([Stream::Control]) {
            let history = Arc::<Mutex<History>>::default();
            traffic.tasks.spawn(write(log.clone(), stream, history.clone()));
            traffic.tasks.spawn(follow(log.clone(), stream, history.clone()));
            traffic.histories.push((stream, history));
        }
        traffic.await_progress().await;
        traffic
    }

    /// Waits until, on every stream, an append made from now on was acknowledged and read.
    pub(crate) async fn await_progress(&mut self) {
        let start = Instant::now();
        for (stream, history) in &self.histories {
            while !history.lock().has_progressed_since(start) {
                assert!(self.tasks.try_join_next().is_none(), "a writer or a reader failed");
                assert!(start.elapsed() < Duration::from_secs(90), "{stream} is stuck");
                sleep(Duration::from_millis(10)).await;
            }
        }
    }

    /// How many appends made since `start` were acknowledged.
    pub(crate) fn acknowledged_since(&self, start: Instant) -> usize {
        let count = |h: &History| h.acknowledged.iter().filter(|ack| ack.0 >= start).count();
        self.histories.iter().map(|(_, history)| count(&history.lock())).sum()
    }

    /// Prints the longest that any stream went without an acknowledgement, and without a record.
    pub(crate) fn report_pauses(&self, what: &str, start: Instant) {
        let longest = |times: Vec<Instant>| {
            times.windows(2).filter(|pair| pair[1] > start).map(|pair| pair[1] - pair[0]).max()
        };
        let (mut appends, mut reads) = (None, None);
        for (_, history) in &self.histories {
            let history = history.lock();
            appends = appends.max(longest(history.acknowledged.iter().map(|a| a.1).collect()));
            reads = reads.max(longest(history.seen.iter().map(|seen| seen.0).collect()));
        }
        let (appends, reads) = (appends.unwrap_or_default(), reads.unwrap_or_default());
        println!("{what}: appends paused for {appends:.2?}, reads for {reads:.2?}");
    }

    /// Stops, and compares all that was acknowledged or read with what a new client finds.
    pub(crate) async fn check(mut self, address: &LogAddress) {
        self.await_progress().await;
        self.tasks.shutdown().await;
        let log = connect(address).await.unwrap();
        for (stream, history) in self.histories {
            let History { acknowledged, seen } = std::mem::take(&mut *history.lock());
            let stored =
                read(&*log, stream, 0, log.bounds(stream).await.unwrap().end as usize).await;
            for &(_, _, number, offset) in &acknowledged {
                let found = stored.get(offset as usize).map(|record| &record.bytes);
                assert_eq!(found, Some(&numbered(number)), "{stream} lost offset {offset}");
            }
            assert!(acknowledged.is_sorted_by_key(|ack| ack.3), "{stream} reordered appends");
            let seen: Vec<_> = seen.into_iter().map(|(_, record)| record).collect();
            assert!(stored.starts_with(&seen), "{stream} showed a record that it does not hold");
            let distinct: BTreeSet<_> = stored.iter().map(|record| &record.bytes).collect();
            assert_eq!(distinct.len(), stored.len(), "{stream} holds an append twice");
        }
    }
}

impl History {
    fn has_progressed_since(&self, start: Instant) -> bool {
        let first_new = self.acknowledged.partition_point(|ack| ack.0 < start);
        self.acknowledged.get(first_new).is_some_and(|ack| ack.3 < self.seen.len() as u64)
    }
}

async fn write(log: Arc<dyn Log>, stream: Stream, history: Arc<Mutex<History>>) {
    let mut ticks = interval(Duration::from_millis(10));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut pending = FuturesOrdered::new();
    for number in 0.. {
        tokio::select! {
            _ = ticks.tick() => {
                let (made, append) = (Instant::now(), log.append(stream, numbered(number)));
                pending.push_back(async move {
                    append.await.map(|offset| (made, Instant::now(), number, offset))
                });
            }
            Some(outcome) = pending.next() => history.lock().acknowledged.extend(outcome),
        }
    }
}

async fn follow(log: Arc<dyn Log>, stream: Stream, history: Arc<Mutex<History>>) {
    let mut records = log.read(stream, 0);
    while let Some(record) = records.next().await {
        history.lock().seen.push((Instant::now(), record.unwrap()));
    }
}
