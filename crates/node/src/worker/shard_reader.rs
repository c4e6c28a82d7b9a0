//! Follows one shard of the log, for as many views in a row as this worker reads it.
//!
//! Each view reads on from where the last accepted cut ends. So the reader keeps the records from there on, and
//! the next view gets them again without the log. Otherwise every handover would fetch every shard's backlog
//! from the leader, just when that is large.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use epochwright_cluster::ViewNumber;
use epochwright_cluster::worker::Event;
use epochwright_log::{LogError, Offset, Record};
use futures::StreamExt;
use futures::stream::BoxStream;
use tokio::sync::mpsc;

use super::inbox::{Inbox, Task};
use super::timing::ORIGIN;

type Records = BoxStream<'static, Result<Record, LogError>>;

pub(super) struct ShardReader {
    _task: Task,
    orders: mpsc::UnboundedSender<Order>,
    /// No view will want a record before this offset.
    accepted: Arc<AtomicU64>,
}

enum Order {
    Read(ViewNumber, Offset),
    Pause(bool),
}

impl ShardReader {
    /// It waits for [`read`](Self::read), and keeps at most `max_bytes`.
    pub(super) fn start(
        inbox: &Inbox,
        shard: u16,
        max_bytes: usize,
        open: impl Fn(Offset) -> Records + Send + 'static,
    ) -> Self {
        let ((orders, mut ordered), accepted) = (mpsc::unbounded_channel(), Arc::default());
        let mut cursor = Cursor::new(max_bytes, Arc::clone(&accepted));
        let _task = inbox.spawn(|inbox| async move {
            let (mut view, mut is_paused) = (0, true);
            loop {
                tokio::select! {
                    biased;
                    order = ordered.recv() => match order {
                        Some(Order::Read(next, from)) => {
                            (view, is_paused) = (next, false);
                            cursor.seek(from, &open);
                        }
                        Some(Order::Pause(pause)) => is_paused = pause,
                        None => return,
                    },
                    record = cursor.next(), if !is_paused => match record {
                        Ok(Record { offset, bytes }) => {
                            let (length, read_at) = (bytes.len(), ORIGIN.elapsed());
                            let input = Event::Input { view, shard, offset, bytes, read_at };
                            inbox.tell_record(length, input).await;
                        }
                        Err(error) => {
                            let detail = error.to_string();
                            inbox.tell(Event::InputLost { view, shard, detail }).await;
                        }
                    },
                }
            }
        });
        Self { _task, orders, accepted }
    }

    pub(super) fn read(&self, view: ViewNumber, from: Offset) {
        let _ = self.orders.send(Order::Read(view, from));
    }

    pub(super) fn pause(&self, is_paused: bool) {
        let _ = self.orders.send(Order::Pause(is_paused));
    }

    pub(super) fn accepted(&self, end: Offset) {
        self.accepted.store(end, Relaxed);
    }
}

/// A place in a stream that can go back.
struct Cursor {
    /// There are none before the first seek, or after an error.
    records: Option<Records>,
    /// The last that came from those.
    kept: VecDeque<Record>,
    kept_bytes: usize,
    max_bytes: usize,
    accepted: Arc<AtomicU64>,
    /// The offset of the next record to give, and of the next to come from the log.
    place: Offset,
    end: Offset,
}

impl Cursor {
    fn new(max_bytes: usize, accepted: Arc<AtomicU64>) -> Self {
        let (records, kept, kept_bytes, place, end) = Default::default();
        Self { records, kept, kept_bytes, max_bytes, accepted, place, end }
    }

    fn seek(&mut self, place: Offset, open: impl Fn(Offset) -> Records) {
        let first = self.end - self.kept.len() as u64;
        if self.records.is_none() || !(first..=self.end).contains(&place) {
            self.kept.clear();
            (self.records, self.kept_bytes, self.end) = (Some(open(place)), 0, place);
        }
        self.place = place;
    }

    /// It loses nothing if it is cancelled. After an error it waits for ever.
    async fn next(&mut self) -> Result<Record, LogError> {
        if self.place == self.end {
            let Some(records) = &mut self.records else { return std::future::pending().await };
            let record = records.next().await.expect("a reader ends only after an error");
            let record = record.inspect_err(|_| self.records = None)?;
            let accepted = self.accepted.load(Relaxed);
            while let Some(oldest) = self
                .kept
                .pop_front_if(|it| it.offset < accepted || self.kept_bytes > self.max_bytes)
            {
                self.kept_bytes -= oldest.bytes.len();
            }
            (self.kept_bytes, self.end) = (self.kept_bytes + record.bytes.len(), self.end + 1);
            self.kept.push_back(record);
        }
        let record = self.kept[self.kept.len() - (self.end - self.place) as usize].clone();
        assert_eq!(record.offset, self.place, "the log has skipped a record");
        self.place += 1;
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use futures::{FutureExt, stream};

    use super::*;

    /// Seeks `from` in a shard of 20 records of 10 bytes, and reads to `to`. Returns whether that needed the log.
    fn read(cursor: &mut Cursor, from: Offset, to: Offset) -> bool {
        let opened = RefCell::new(false);
        cursor.seek(from, |from| {
            opened.replace(true);
            let record = |offset| Ok(Record { offset, bytes: vec![offset as u8; 10].into() });
            let damage = Err(LogError::Corrupt("a test".into()));
            stream::iter((from..20).map(record).chain([damage])).boxed()
        });
        for offset in from..to {
            let record = cursor.next().now_or_never().unwrap().unwrap();
            assert_eq!((record.offset, record.bytes[0]), (offset, offset as u8));
        }
        opened.take()
    }

    #[test]
    fn only_records_that_it_has_dropped_or_never_had_come_from_the_log() {
        let accepted = Arc::<AtomicU64>::default();
        let mut cursor = Cursor::new(50, accepted.clone());
        assert!(read(&mut cursor, 0, 4));
        assert!(!read(&mut cursor, 1, 3) && !read(&mut cursor, 0, 5) && !read(&mut cursor, 5, 5));
        accepted.store(4, Relaxed);
        assert!(!read(&mut cursor, 4, 7));
        assert!(read(&mut cursor, 3, 3), "that was accepted");
        assert!(read(&mut cursor, 9, 18), "that was ahead");
        assert!(!read(&mut cursor, 12, 13));
        assert!(read(&mut cursor, 11, 20), "there was no room for that");

        assert!(cursor.next().now_or_never().unwrap().is_err());
        assert!(cursor.next().now_or_never().is_none());
        assert!(read(&mut cursor, 19, 20), "the reader had failed");
    }
}
