//! Serves topics of events from the log. Workers take no part, so no reader can slow a commit.
//!
//! A stream that is to end must have every event of every transaction that was answered before it
//! was asked for. The gateway may be behind in the control log, and a deposed Kafka broker may be
//! behind in the topic, so neither is simply asked where it ends:
//!
//! 1. The gateway appends a record to the input log, and waits for a cut that has taken it. That cut was
//!    appended after the request came, so all that had been answered is in earlier epochs.
//! 2. It waits for a cut which says that the topic has the events of those epochs.
//! 3. It asks the log where the topic ends, in a way that no deposed broker can answer. If that is
//!    before the ends that recent cuts have reported, the topic has lost events, and it gives up.

mod cursor;
mod reader;

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochwright_cluster::{ControlLog, Cut};
use epochwright_engine::{Action, BatchWriter, GatewayId, Request, check_topic};
use epochwright_log::{Log, LogError, Offset, Stream, Topics};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::StatusCode;
use percent_encoding::percent_decode_str;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use self::cursor::{Cursor, Mark};
pub(crate) use self::reader::Lines;
use self::reader::Reader;
use crate::outcome::Refusal;
use crate::tuning::TUNING;
use crate::validate::make_id;

pub(crate) struct Events {
    /// Empty until the gateway has connected.
    pub(crate) log: OnceLock<Arc<dyn Log>>,
    control: watch::Receiver<ControlLog>,
    readers: Arc<Semaphore>,
    pub(crate) sent: Counter,
}

/// What a request's query asks for.
struct Query {
    after: Option<Cursor>,
    follows: bool,
    heartbeat: Duration,
}

impl Events {
    pub(crate) fn new(control: watch::Receiver<ControlLog>) -> Self {
        let readers = Arc::new(Semaphore::new(TUNING.events.max_readers));
        Self { log: OnceLock::new(), control, readers, sent: Counter::default() }
    }

    pub(crate) fn readers(&self) -> usize {
        TUNING.events.max_readers - self.readers.available_permits()
    }

    /// `GET /v1/events/{topic}`. `marks_its_end`: a whole response can be told from a broken one.
    pub(crate) async fn stream(
        &self,
        topic: &str,
        query: &str,
        marks_its_end: bool,
    ) -> Result<Lines, Refusal> {
        let (log, query) = self.parse(topic, query)?;
        if !query.follows && !marks_its_end {
            return Err(Refusal::bad_request(
                "follow=false needs HTTP/1.1 or later, also from a proxy; in HTTP/1.0 a stream that \
                 breaks off looks complete",
            ));
        }
        let permit = self.readers.clone().try_acquire_owned().map_err(|_| {
            let message = "this gateway has as many readers of events as it takes; try another";
            Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message)
        })?;
        let (cursor, bounds) = self.locate(&**log, topic, query.after, !query.follows).await?;
        let reader = Reader {
            topics: log.topics(),
            control: self.control.clone(),
            topic: topic.into(),
            cursor,
            until: (!query.follows).then(|| ends(&bounds)),
            sent: self.sent.clone(),
            permit,
        };
        Ok(reader.lines(bounds, query.heartbeat))
    }

    /// `GET /v1/topics/{topic}`: how many events follow the cursor, and the cursor after the last.
    pub(crate) async fn describe(&self, topic: &str, query: &str) -> Result<String, Refusal> {
        let (log, query) = self.parse(topic, query)?;
        let (mut cursor, bounds) = self.locate(&**log, topic, query.after, false).await?;
        let (events, start) = (cursor.distance_to(&ends(&bounds)), cursor.text());
        if events > 0 {
            let lasts = Vec::from_iter(bounds.iter().map(|kept| kept.clone().next_back()));
            let marks = read_marks(&*log.topics(), topic, &bounds, lasts).await?;
            let mark = |at: usize| if bounds[at].is_empty() { cursor.mark(at) } else { marks[at] };
            cursor.marks = (0..bounds.len()).map(mark).collect();
        }
        cursor.next = ends(&bounds);
        Ok(serde_json::json!({"events": events, "start": start, "end": cursor.text()}).to_string())
    }

    fn parse(&self, topic: &str, text: &str) -> Result<(&Arc<dyn Log>, Query), Refusal> {
        check_topic(topic).map_err(Refusal::bad_request)?;
        let log = self.log.get().ok_or(UNAVAILABLE)?;
        let mut query =
            Query { after: None, follows: true, heartbeat: TUNING.events.slow_heartbeat };
        for pair in text.split('&').filter(|pair| !pair.is_empty()) {
            match pair.split_once('=') {
                Some(("after", "") | ("heartbeat", "false") | ("follow", "true")) => {}
                Some(("after", cursor)) => {
                    let cursor = percent_decode_str(cursor).decode_utf8_lossy();
                    query.after = Some(Cursor::parse(&cursor, topic, self.identity(&**log)?)?);
                }
                Some(("follow", "false")) => query.follows = false,
                Some(("heartbeat", "true")) => query.heartbeat = TUNING.events.fast_heartbeat,
                _ => {
                    return Err(Refusal::bad_request(format!(
                        "the query may have after=CURSOR, follow=false and heartbeat=true, not {pair}"
                    )));
                }
            }
        }
        Ok((log, query))
    }

    fn identity(&self, log: &dyn Log) -> Result<u64, Refusal> {
        identity(log, &self.control.borrow()).ok_or(UNAVAILABLE)
    }

    /// Where a reader starts, and what the topic holds. That is `complete` if the caller says so.
    async fn locate(
        &self,
        log: &dyn Log,
        topic: &str,
        after: Option<Cursor>,
        complete: bool,
    ) -> Result<(Cursor, Vec<Range<Offset>>), Refusal> {
        let is_beyond = |bounds: &[_]| after.as_ref().is_some_and(|it| it.is_beyond(bounds));
        let topics = log.topics();
        let find = async {
            if !complete {
                let bounds = topics.bounds(topic).await.ok()?;
                if !is_beyond(&bounds) {
                    return Some(bounds);
                }
            }
            self.complete_bounds(log, topic).await
        };
        let find = timeout(TUNING.replies.deadline, with_incarnation(&*topics, topic, find));
        let (bounds, incarnation) = find.await.ok().flatten().ok_or(UNAVAILABLE)?;
        let kept = timeout(TUNING.replies.deadline, topics.without_dropped(topic, bounds)).await;
        let bounds = kept.ok().and_then(Result::ok).ok_or(UNAVAILABLE)?;
        if is_beyond(&bounds) {
            return Err(cursor::deleted());
        }
        let oldest = bounds.iter().map(|kept| kept.start).collect();
        let identity = self.identity(log)?;
        let is_new = after.is_none();
        let mut cursor = after.unwrap_or_else(|| Cursor::new(topic, identity, Vec::new()));
        cursor.bind(incarnation)?;
        if is_new {
            cursor.next = oldest;
        }
        // Any surplus is zeros, which every line of the response would repeat.
        cursor.next.truncate(bounds.len());
        cursor.check(&bounds)?;
        check_marks(&*topics, topic, &cursor, &bounds).await?;
        if is_new {
            // A reader without a cursor needs no check, so it is not refused for want of marks.
            let marks = dropped_marks(&*topics, topic, &bounds, |at| bounds[at].start > 0);
            let marks = marks.await.unwrap_or_else(|_| vec![None; bounds.len()]);
            let unseen = bounds.iter().map(|kept| (kept.start > 0).then_some(Mark::UNSEEN));
            cursor.marks =
                marks.into_iter().zip(unseen).map(|(it, unseen)| it.or(unseen)).collect();
        }
        Ok((cursor, bounds))
    }

    /// Bounds that include the events of all that has been answered. The module's essay says how.
    async fn complete_bounds(&self, log: &dyn Log, topic: &str) -> Option<Vec<Range<Offset>>> {
        // Nobody waits for its reply, so it is from no gateway.
        let mut marker = BatchWriter::new(GatewayId(0));
        marker.push(&Request { ticket: 0, id: &make_id(), action: Action::Lookup });
        let shard = rand::random_range(0..log.shards());
        let offset = log.append(Stream::Shard(shard), marker.finish().into()).await.ok()?;

        let has_taken_it = |cut: &Cut| cut.ends.get(usize::from(shard)) > Some(&offset);
        let mut control = self.control.clone();
        let taken = control.wait_for(|it| it.last_cut().is_some_and(has_taken_it)).await;
        let epoch = taken.ok()?.last_cut()?.epoch;
        let is_published = |cut: &Cut| cut.epoch >= epoch && cut.events.has_published(topic, epoch);
        let published = control.wait_for(|it| it.last_cut().is_some_and(is_published)).await;
        let reported = published.ok()?.topic_ends(topic).to_vec();

        let bounds = log.topics().confirmed_bounds(topic).await.ok()?;
        (!cursor::falls_short(&bounds, &reported)).then_some(bounds)
    }
}

/// The topic's bounds, with an incarnation that is no newer than they are. If the topic is made again
/// in between, the reader's next check then fails.
async fn with_incarnation(
    topics: &dyn Topics,
    topic: &str,
    bounds: impl Future<Output = Option<Vec<Range<Offset>>>>,
) -> Option<(Vec<Range<Offset>>, Option<u64>)> {
    let (mut incarnation, bounds) = (topics.incarnation(topic).await.ok()?, bounds.await?);
    if incarnation.is_none() && !bounds.is_empty() {
        incarnation = Some(topics.incarnation(topic).await.ok()??);
    }
    Some((bounds, incarnation))
}

/// Fails unless the topic still has the records that the cursor's reader had last.
async fn check_marks(
    topics: &dyn Topics,
    topic: &str,
    cursor: &Cursor,
    bounds: &[Range<Offset>],
) -> Result<(), Refusal> {
    check_dropped_marks(topics, topic, cursor, bounds).await?;
    let marked = cursor.marked(bounds);
    let found = read_marks(topics, topic, bounds, marked.clone()).await?;
    (0..).zip(&found).try_for_each(|(partition, found)| cursor.check_mark(partition, *found))?;
    let is_unread = marked.iter().zip(found).any(|(at, found)| at.is_some() && found.is_none());
    if is_unread { Err(DAMAGED) } else { Ok(()) }
}

/// The same for those records that have been dropped. The log must have a note of them.
async fn check_dropped_marks(
    topics: &dyn Topics,
    topic: &str,
    cursor: &Cursor,
    bounds: &[Range<Offset>],
) -> Result<(), Refusal> {
    let is_marked = |at| cursor.marks_last_dropped(at, &bounds[at]);
    let found = dropped_marks(topics, topic, bounds, is_marked).await.map_err(|_| UNAVAILABLE)?;
    (0..).zip(&found).try_for_each(|(partition, found)| cursor.check_mark(partition, *found))?;
    let is_forgotten = (0..).zip(found).any(|(at, found)| is_marked(at) && found.is_none());
    if is_forgotten { Err(cursor::unverifiable()) } else { Ok(()) }
}

/// For each partition that is wanted, the mark of its last dropped record, if the log remembers it.
async fn dropped_marks(
    topics: &dyn Topics,
    topic: &str,
    bounds: &[Range<Offset>],
    is_wanted: impl Fn(usize) -> bool,
) -> Result<Vec<Option<Mark>>, LogError> {
    let find = |(at, is_wanted): (usize, bool)| async move {
        if !is_wanted {
            return Ok(None);
        }
        Ok(topics.last_dropped(topic, at, bounds[at].start).await?.map(Mark::from_digest))
    };
    let wanted = Vec::from_iter((0..bounds.len()).map(|at| (at, is_wanted(at))));
    stream::iter(wanted).map(find).buffered(TUNING.events.dropped_marks_at_once).try_collect().await
}

/// For each partition, the mark of the record at its `wanted` offset, unless damage hides it.
async fn read_marks(
    topics: &dyn Topics,
    topic: &str,
    bounds: &[Range<Offset>],
    mut wanted: Vec<Option<Offset>>,
) -> Result<Vec<Option<Mark>>, Refusal> {
    static PLACES: Semaphore = Semaphore::const_new(TUNING.events.max_mark_readers);
    let mut marks = vec![None; wanted.len()];
    if wanted.iter().all(Option::is_none) {
        return Ok(marks);
    }
    let from = Vec::from_iter(wanted.iter().zip(bounds).map(|(at, kept)| at.unwrap_or(kept.end)));
    let read = async {
        let _place = PLACES.acquire().await;
        let mut batches = topics.peek(topic, &from);
        while wanted.iter().any(Option::is_some) {
            let records = match batches.next().await {
                Some(Ok(records)) => records,
                Some(Err(LogError::Corrupt(_))) => break,
                _ => return Err(UNAVAILABLE),
            };
            for (partition, record) in records {
                if wanted[partition].take().is_some() {
                    marks[partition] = Some(Mark::of(&record.bytes));
                }
            }
        }
        Ok(marks)
    };
    timeout(TUNING.replies.deadline, read).await.unwrap_or(Err(UNAVAILABLE))
}

fn ends(bounds: &[Range<Offset>]) -> Vec<Offset> {
    bounds.iter().map(|kept| kept.end).collect()
}

const UNAVAILABLE: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "the log does not have this topic's events ready; ask again",
);

const DAMAGED: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "this cursor cannot be checked, because the topic is damaged there; repair the log, or remove \
     each `.` and its eight digits from the cursor to go on unchecked",
);

/// Says which cluster and which log a cursor is of. A new cluster or a restore may use new Kafka topics
/// with the old names, and the old offsets mean nothing there.
fn identity(log: &dyn Log, control: &ControlLog) -> Option<u64> {
    let cluster = control.view()?.secret.hash(b"");
    Some(cluster ^ log.topics().identity() ^ control.restored_epoch()?)
}

/// For each partition of a topic, the first offset that a reader with this cursor has not read. It is
/// `None` unless the cursor is of the topic as it is now.
pub async fn cursor_offsets(
    cursor: &str,
    topic: &str,
    log: &dyn Log,
    control: &watch::Receiver<ControlLog>,
) -> Result<Option<Vec<Offset>>, LogError> {
    let (topics, identity) = (log.topics(), identity(log, &control.borrow()));
    let cursor = identity.and_then(|identity| Cursor::parse(cursor, topic, identity).ok());
    let Some(mut cursor) = cursor else { return Ok(None) };
    let (incarnation, bounds) = (topics.incarnation(topic).await?, topics.bounds(topic).await?);
    if bounds.is_empty() || cursor.bind(incarnation).is_err() || cursor.is_beyond(&bounds) {
        return Ok(None);
    }
    match check_marks(&*topics, topic, &cursor, &bounds).await {
        Ok(()) => Ok(Some(cursor.next)),
        Err(refusal) if refusal.status == StatusCode::GONE => Ok(None),
        Err(refusal) => Err(LogError::Unavailable(refusal.message.into())),
    }
}
