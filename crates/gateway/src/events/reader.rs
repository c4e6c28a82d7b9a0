//! One client's way through one topic.
//!
//! It reads from the log only as fast as the client takes its lines, so a slow client costs a few
//! buffers. A log reader that fails or falls silent is replaced. If the log stays out of reach, or has
//! dropped the next event, the response breaks off, and the client learns why when it asks again.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use epochwright_cluster::{ControlLog, Loss};
use epochwright_engine::Epoch;
use epochwright_log::{LogError, Offset, Record, TopicRecords, Topics};
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::checks::Checks;
use super::cursor::{Cursor, Mark};
use super::kept::{Kept, Shown};
use crate::backpressure::{Budget, Charge};
use crate::tuning::TUNING;

/// Whole lines of NDJSON, or a space.
pub(crate) type Lines = BoxStream<'static, io::Result<Bytes>>;

pub(super) struct Reader {
    pub(super) topics: Arc<dyn Topics>,
    pub(super) control: watch::Receiver<ControlLog>,
    pub(super) topic: String,
    pub(super) cursor: Cursor,
    /// Where it ends, unless it follows the topic.
    pub(super) until: Option<Vec<Offset>>,
    pub(super) sent: Counter,
    pub(super) place: Charge,
    pub(super) checks: Arc<Checks>,
}

/// One reader of the log.
struct Source {
    /// `None` while the topic does not exist.
    records: Option<BoxStream<'static, Result<TopicRecords, LogError>>>,
    /// What it has given, and is not yet written as lines. Other readers may share their bytes.
    unwritten: VecDeque<(usize, Record)>,
    /// When to check on it next, and where the cursor was at the last check.
    check_at: Instant,
    checked: Vec<Offset>,
    /// For each partition that had not moved then, whether the log had more.
    was_behind: Vec<bool>,
    /// How many sources in a row have failed before this one.
    failures: u32,
}

/// Lines that the client has not taken. hyper alone would ask for half a megabyte of them.
struct Unsent {
    lines: Bytes,
    _room: OwnedSemaphorePermit,
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.lines
    }
}

impl Reader {
    /// A stream that follows its topic gives a space after each `heartbeat` without an event. JSON
    /// ignores it, and both sides notice a connection that has died. While places for readers are
    /// scarce, every stream gets the fast heartbeat, so that those which have hung up free theirs.
    pub(super) fn lines(
        mut self,
        bounds: Vec<Range<Offset>>,
        heartbeat: Duration,
        wants_end: bool,
    ) -> Lines {
        let places = self.place.budget().clone();
        let (source, follows) = (self.open(&bounds, &[], 0), self.until.is_none());
        let end = wants_end.then_some(Bytes::from_static(b"null\n"));
        let state = (self, source, end, Arc::new(Semaphore::new(2)));
        let lines = stream::try_unfold(state, async |(mut reader, mut source, mut end, parts)| {
            let _room = parts.clone().acquire_owned().await.map_err(io::Error::other)?;
            let lines = reader.next(&mut source).await?.or_else(|| end.take());
            let lines = lines.map(|lines| Bytes::from_owner(Unsent { lines, _room }));
            Ok(lines.map(|lines| (lines, (reader, source, end, parts))))
        });
        if !follows {
            return lines.boxed();
        }
        let beat = move |(mut lines, places): (Lines, Budget)| async move {
            let due = Instant::now() + heartbeat;
            let next = loop {
                let is_scarce = || places.is_heavy(TUNING.events.max_readers);
                match timeout(TUNING.events.fast_heartbeat, lines.next()).await {
                    Ok(next) => break next?,
                    Err(_) if Instant::now() >= due || is_scarce() => {
                        break Ok(Bytes::from_static(b" "));
                    }
                    Err(_) => {}
                }
            };
            Some((next, (lines, places)))
        };
        stream::unfold((lines.boxed(), places), beat).boxed()
    }

    async fn next(&mut self, source: &mut Source) -> io::Result<Option<Bytes>> {
        while self.until.as_ref().is_none_or(|until| self.cursor.distance_to(until) > 0) {
            let Some(records) = &mut source.records else {
                self.await_topic().await;
                *source = self.reopen(0).await?;
                continue;
            };
            if source.unwritten.is_empty() {
                source.unwritten = match records.next().await {
                    Some(Ok(records)) => records.into(),
                    failure => {
                        let error = failure.and_then(Result::err);
                        let cause = error.map_or("its reader ended".into(), |it| it.to_string());
                        sleep(TUNING.events.retry_pause).await;
                        *source = self.replace(source.failures, &cause).await?;
                        continue;
                    }
                };
            }
            self.check_record()?;
            let records = &mut source.unwritten;
            let is_marked = |(at, record): &(usize, Record)| record.offset < self.cursor.next[*at];
            let only_repeats = !records.is_empty() && records.iter().all(is_marked);
            let lines = self.write(records)?;
            if !lines.is_empty() || (self.until.is_none() && !only_repeats) {
                source.failures = 0;
            }
            let is_due = source.unwritten.is_empty() && Instant::now() >= source.check_at;
            if is_due && self.is_stuck(source).await? {
                *source = self.replace(source.failures, "its reader is stuck").await?;
            }
            if !lines.is_empty() {
                return Ok(Some(lines));
            }
        }
        let incarnation = self.ask(|| self.topics.incarnation(&self.topic)).await?;
        self.bind(incarnation).map(|()| None)
    }

    /// Fails if the next events were dropped, although the log still gives them, or some were lost.
    fn check_record(&self) -> io::Result<()> {
        let control = self.control.borrow();
        let Some(record) = control.topics().get(&self.topic) else { return Ok(()) };
        let is_overtaken = (0..record.starts.len()).any(|at| self.cursor.at(at) < record.start(at));
        if is_overtaken || record.loss == Some(Loss::Replaced) {
            return Err(io::Error::other("the next events are no longer kept"));
        }
        Ok(())
    }

    /// Takes the first records, and returns their lines.
    fn write(&mut self, records: &mut VecDeque<(usize, Record)>) -> io::Result<Bytes> {
        let (mut count, mut bytes, cursor_bytes) = (0, 0, self.cursor.text().len() + 32);
        while let Some((_, record)) =
            records.get(count).filter(|_| bytes < TUNING.events.part_bytes)
        {
            (count, bytes) = (count + 1, bytes + cursor_bytes + record.bytes.len());
        }
        let (mut lines, mut events) = (Vec::with_capacity(bytes), 0);
        let ledger = self.control.borrow().topics().clone();
        let record = ledger.get(&self.topic);
        for (partition, Record { offset, bytes }) in records.drain(..count) {
            let mark = Some(Mark::of(&bytes));
            if offset < self.cursor.next[partition] {
                let checked = self.cursor.check_mark(partition, mark);
                checked.map_err(|gone| io::Error::other(gone.message))?;
                continue;
            }
            (self.cursor.next[partition], self.cursor.marks[partition]) = (offset + 1, mark);
            let fence = record.and_then(|it| it.fence_at(partition, offset));
            if fence.is_some_and(|fence| epoch_of(&bytes).is_some_and(|epoch| epoch < fence)) {
                continue;
            }
            // Anything else is a gap that was given up, or came from Kafka with a move.
            if bytes.starts_with(br#"{"position":"#) {
                lines.extend_from_slice(br#"{"cursor":""#);
                self.cursor.write(&mut lines);
                lines.extend_from_slice(br#"","#);
                lines.extend_from_slice(&bytes[1..]);
                lines.push(b'\n');
                events += 1;
            }
        }
        self.sent.inc_by(events);
        Ok(lines.into())
    }

    /// Waits until a cut reports events of the topic, or for a while.
    async fn await_topic(&mut self) {
        sleep(TUNING.events.retry_pause).await;
        let has_events = self.control.wait_for(|it| !it.topic_ends(&self.topic).is_empty());
        let _ = timeout(TUNING.events.check_interval, has_events).await;
    }

    /// Repeats a question to the log for as long as a call would wait, so that a short stall ends no
    /// stream. After that the client is better off at another gateway.
    async fn ask<T, F>(&self, question: impl Fn() -> F) -> io::Result<T>
    where
        F: Future<Output = Result<T, LogError>>,
    {
        let deadline = Instant::now() + TUNING.replies.deadline;
        loop {
            let again = Instant::now() + TUNING.events.check_interval;
            match question().await {
                Ok(answer) => return Ok(answer),
                Err(LogError::Unavailable(_)) if Instant::now() < deadline => {
                    sleep_until(again).await
                }
                Err(cause) => {
                    tracing::warn!(topic = self.topic, %cause, "a stream of events breaks off");
                    return Err(io::Error::other(cause));
                }
            }
        }
    }

    /// Fails if the topic has been made again, since the cursor's offsets mean nothing in the new one.
    async fn kept(&mut self) -> io::Result<Kept> {
        let (topics, topic, control) = (&*self.topics, &*self.topic, &self.control);
        let question = || async move {
            let shown = Shown::ask(topics, topic, topics.bounds(topic)).await?;
            shown.without_dropped(topics, control, topic).await
        };
        let kept = self.ask(question).await?;
        self.bind(kept.incarnation).map(|()| kept)
    }

    fn bind(&mut self, incarnation: Option<u64>) -> io::Result<()> {
        self.cursor.bind(incarnation).map_err(|gone| io::Error::other(gone.message))
    }

    /// Whether the topic has gained a partition, or one has had records to give for two checks.
    async fn is_stuck(&mut self, source: &mut Source) -> io::Result<bool> {
        // The topic may have been made again. A later check will do, if the
        // log does not say.
        let incarnation = self.checks.incarnation.ask(self.topics.incarnation(&self.topic)).await;
        self.bind(incarnation.unwrap_or_default())?;
        let next = &self.cursor.next;
        let reported = self.control.borrow().topic_ends(&self.topic).to_vec();
        let mut is_behind =
            Vec::from_iter(next.iter().zip(&source.checked).map(|(now, then)| now == then));
        if is_behind.contains(&true) || reported.len() > next.len() {
            let bounds =
                self.ask(|| self.checks.bounds.ask(self.topics.bounds(&self.topic))).await?;
            if bounds.len() != next.len() {
                return Ok(true);
            }
            for (at, is_behind) in is_behind.iter_mut().enumerate() {
                *is_behind &= bounds[at].end > next[at] || reported.get(at) > Some(&next[at]);
            }
        }
        let is_stuck = is_behind.iter().zip(&source.was_behind).any(|(now, then)| *now && *then);
        (source.checked, source.was_behind) = (next.clone(), is_behind);
        source.check_at = Instant::now() + TUNING.events.check_interval;
        Ok(is_stuck)
    }

    /// Replaces a source that has failed. The response cannot say why it breaks off, so the log does.
    async fn replace(&mut self, earlier_failures: u32, cause: &str) -> io::Result<Source> {
        if earlier_failures >= TUNING.events.max_failures {
            let (topic, offsets) = (&self.topic, &self.cursor.next);
            tracing::warn!(topic, ?offsets, cause, "cannot read a topic's next events");
            return Err(io::Error::other("the log does not give the topic's events"));
        }
        self.reopen(earlier_failures + 1).await
    }

    async fn reopen(&mut self, failures: u32) -> io::Result<Source> {
        let kept = self.kept().await?;
        let checked = self.cursor.check(&kept.bounds).and(kept.check_dropped_marks(&self.cursor));
        checked.map_err(|gone| io::Error::other(gone.message))?;
        if self.cursor.is_beyond(&kept.bounds) {
            return Err(io::Error::other("the topic ends before events that it has given"));
        }
        let marked = self.cursor.marked(&kept.bounds);
        Ok(self.open(&kept.bounds, &marked, failures))
    }

    /// The `marked` records are read again, to see that the topic is still the same.
    fn open(
        &mut self,
        bounds: &[Range<Offset>],
        marked: &[Option<Offset>],
        failures: u32,
    ) -> Source {
        let Cursor { next, marks, .. } = &mut self.cursor;
        next.resize(next.len().max(bounds.len()), 0);
        marks.resize(next.len(), None);
        let start = |at: usize| marked.get(at).copied().flatten().unwrap_or(next[at]);
        let from = Vec::from_iter((0..bounds.len()).map(start));
        let is_done = self.until.as_ref().is_some_and(|until| self.cursor.distance_to(until) == 0);
        let read = || self.topics.read(&self.topic, &from);
        Source {
            records: (!bounds.is_empty() && !is_done).then(read),
            unwritten: VecDeque::new(),
            check_at: Instant::now() + TUNING.events.check_interval,
            checked: self.cursor.next.clone(),
            was_behind: Vec::new(),
            failures,
        }
    }
}

/// The epoch of a topic's record, if that is an event.
pub fn epoch_of(event: &[u8]) -> Option<Epoch> {
    let digits = event.strip_prefix(br#"{"position":["#)?.split(|&byte| byte == b',').next()?;
    str::from_utf8(digits).ok()?.parse().ok()
}
