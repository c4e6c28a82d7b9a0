//! Serves topics of events from the log. Workers take no part, so no reader can slow a commit.
//!
//! A stream that is to end must have every event of every transaction that was answered before it
//! was asked for. The gateway may be behind in the control log, so:
//!
//! 1. The gateway appends a record to the input log, and waits for a cut that has taken it. That cut was
//!    appended after the request came, so all that had been answered is in earlier epochs.
//! 2. It waits for a cut which says that the topic has the events of those epochs.
//! 3. It asks the log where the topic ends.
//!
//! The cluster's [record](epochwright_cluster::TopicRecord) of a topic says where it starts, whatever
//! the log shows. If the log lacks events that were not dropped, no reader is let past them.

mod checks;
mod cursor;
mod kept;
mod reader;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use epochwright_cluster::{ControlLog, Cut, Loss};
use epochwright_engine::{Action, BatchWriter, Epoch, GatewayId, Request, check_topic};
use epochwright_log::{Log, LogError, Offset, Stream};
use hyper::StatusCode;
use percent_encoding::percent_decode_str;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::watch;
use tokio::time::timeout;

use self::cursor::Cursor;
use self::kept::{Kept, Shown};
pub(crate) use self::reader::Lines;
use self::reader::Reader;
pub use self::reader::epoch_of;
use crate::backpressure::{Charge, Shares, Token};
use crate::outcome::Refusal;
use crate::tuning::TUNING;
use crate::validate::make_id;

pub(crate) struct Events {
    /// Empty until the gateway has connected.
    pub(crate) log: OnceLock<Arc<dyn Log>>,
    control: watch::Receiver<ControlLog>,
    readers: Shares,
    /// The open requests that describe a topic. They wait in one queue with those of new readers.
    questions: Shares,
    checks: checks::ChecksByTopic,
    pub(crate) sent: Counter,
}

/// What a request's query asks for.
struct Query {
    after: Option<Cursor>,
    follows: bool,
    wants_end: bool,
    heartbeat: Duration,
}

impl Events {
    pub(crate) fn new(control: watch::Receiver<ControlLog>) -> Self {
        let (readers, questions, checks) = Default::default();
        Self { log: OnceLock::new(), control, readers, questions, checks, sent: Counter::default() }
    }

    pub(crate) fn readers(&self) -> usize {
        self.readers.used()
    }

    /// `GET /v1/events/{topic}`. `marks_its_end`: a whole response can be told from a broken one.
    pub(crate) async fn stream(
        &self,
        token: Token,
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
        let place = take_place(&self.readers, token)?;
        let (cursor, kept) = self.locate(&**log, topic, query.after, !query.follows).await?;
        let reader = Reader {
            topics: log.topics(),
            control: self.control.clone(),
            topic: topic.into(),
            cursor,
            until: (!query.follows).then(|| kept.ends()),
            sent: self.sent.clone(),
            place,
            checks: self.checks.of(topic),
        };
        Ok(reader.lines(kept.bounds, query.heartbeat, query.wants_end))
    }

    /// `GET /v1/topics/{topic}`: how many events follow the cursor, and the cursors around them.
    pub(crate) async fn describe(
        &self,
        token: Token,
        topic: &str,
        query: &str,
    ) -> Result<String, Refusal> {
        let (log, query) = self.parse(topic, query)?;
        let _place = take_place(&self.questions, token)?;
        let (mut cursor, kept) = self.locate(&**log, topic, query.after, false).await?;
        let (start, events) =
            (cursor.text(), kept.skip_all(&*log.topics(), topic, &mut cursor).await?);
        Ok(serde_json::json!({"events": events, "start": start, "end": cursor.text()}).to_string())
    }

    fn parse(&self, topic: &str, text: &str) -> Result<(&Arc<dyn Log>, Query), Refusal> {
        check_topic(topic).map_err(Refusal::bad_request)?;
        let log = self.log.get().ok_or(UNAVAILABLE)?;
        let mut query = Query {
            after: None,
            follows: true,
            wants_end: false,
            heartbeat: TUNING.events.slow_heartbeat,
        };
        for pair in text.split('&').filter(|pair| !pair.is_empty()) {
            match pair.split_once('=') {
                Some(("after", "") | ("heartbeat" | "end", "false") | ("follow", "true")) => {}
                Some(("after", cursor)) => {
                    let cursor = percent_decode_str(cursor).decode_utf8_lossy();
                    query.after = Some(Cursor::parse(&cursor, topic, self.identity(&**log)?)?);
                }
                Some(("follow", "false")) => query.follows = false,
                Some(("end", "true")) => query.wants_end = true,
                Some(("heartbeat", "true")) => query.heartbeat = TUNING.events.fast_heartbeat,
                _ => {
                    return Err(Refusal::bad_request(format!(
                        "the query may have after=CURSOR, follow=false, end=true and heartbeat=true, not {pair}"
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
    ) -> Result<(Cursor, Kept), Refusal> {
        let survey = timeout(TUNING.replies.deadline, async {
            let (shown, loss) = self.survey(log, topic, after.as_ref(), complete).await?;
            Some((shown.without_dropped(&*log.topics(), &self.control, topic).await.ok()?, loss))
        });
        let (kept, loss) = survey.await.ok().flatten().ok_or(UNAVAILABLE)?;
        let follows_loss =
            self.control.borrow().topics().get(topic).is_some_and(|it| it.follows_loss);
        let mut cursor = match (after, loss) {
            (Some(_), Some(Loss::Replaced)) => return Err(cursor::lost(topic)),
            (Some(cursor), _) if cursor.is_beyond(&kept.bounds) => return Err(cursor::deleted()),
            (Some(cursor), _) if cursor.is_unbound() && follows_loss => {
                return Err(cursor::deleted());
            }
            (Some(cursor), _) => cursor,
            (None, Some(_)) => {
                return Err(Refusal::new(UNAVAILABLE.status, "unavailable", Loss::advice(topic)));
            }
            (None, None) => {
                let mut cursor = Cursor::new(topic, self.identity(log)?, Vec::new());
                cursor.bind(kept.incarnation)?;
                kept.rewind(&mut cursor);
                cursor
            }
        };
        cursor.bind(kept.incarnation)?;
        // Any surplus is zeros, which every line of the response would repeat.
        cursor.next.truncate(kept.bounds.len());
        cursor.check(&kept.bounds)?;
        kept.check_marks(&*log.topics(), topic, &cursor).await?;
        Ok((cursor, kept))
    }

    /// What the log has of a topic, and what it has lost. The quick answer will do if nothing seems
    /// amiss. Otherwise the gateway or a broker may just be behind, so it goes by the module's essay.
    async fn survey(
        &self,
        log: &dyn Log,
        topic: &str,
        after: Option<&Cursor>,
        complete: bool,
    ) -> Option<(Shown, Option<Loss>)> {
        let (topics, mut control) = (log.topics(), self.control.clone());
        // A cursor shows by itself whether its reader has missed any of the oldest events.
        let loss = |control: &ControlLog, shown: &Shown| {
            let loss = control.topic_loss(topic, shown.incarnation, &shown.bounds);
            loss.filter(|loss| after.is_none() || *loss == Loss::Replaced)
        };
        if !complete {
            let before = control.borrow().clone();
            let shown = Shown::ask(&*topics, topic, topics.bounds(topic)).await.ok()?;
            let is_beyond = after.is_some_and(|cursor| cursor.is_beyond(&shown.bounds));
            if !is_beyond && loss(&before, &shown).is_none() {
                return Some((shown, None));
            }
        }
        let epoch = self.catch_up(log).await?;
        let is_published = |cut: &Cut| cut.epoch >= epoch && cut.events.has_published(topic, epoch);
        let before =
            control.wait_for(|it| it.last_cut().is_some_and(is_published)).await.ok()?.clone();
        let shown = Shown::ask(&*topics, topic, topics.bounds(topic)).await.ok()?;
        let mut loss = loss(&before, &shown);
        if loss == Some(Loss::Oldest) {
            // They may have been dropped just now.
            self.catch_up(log).await?;
            let control = control.borrow();
            let record = control.topics().get(topic);
            loss = loss.filter(|_| record.is_some_and(|it| it.lacks_oldest(&shown.bounds)));
        }
        Some((shown, loss))
    }

    /// Waits for a cut that was appended after this call, and returns its epoch or a later one.
    async fn catch_up(&self, log: &dyn Log) -> Option<Epoch> {
        // Nobody waits for its reply, so it is from no gateway.
        let mut marker = BatchWriter::new(GatewayId(0));
        marker.push(&Request { ticket: 0, id: &make_id(), action: Action::Lookup });
        let shard = rand::random_range(0..log.shards());
        let offset = log.append(Stream::Shard(shard), marker.finish().into()).await.ok()?;

        let has_taken_it = |cut: &Cut| cut.ends.get(usize::from(shard)) > Some(&offset);
        let mut control = self.control.clone();
        let taken = control.wait_for(|it| it.last_cut().is_some_and(has_taken_it)).await;
        Some(taken.ok()?.last_cut()?.epoch)
    }
}

fn take_place(places: &Shares, token: Token) -> Result<Charge, Refusal> {
    let share = places.of(token);
    if share.may_take(0, TUNING.events.max_readers) {
        return Ok(share.charge(1));
    }
    let message = "this gateway has as many readers of events as it takes; try another";
    Err(Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "overloaded", message))
}

const UNAVAILABLE: Refusal = Refusal::fixed(
    StatusCode::SERVICE_UNAVAILABLE,
    "unavailable",
    "the log does not have this topic's events ready; ask again",
);

/// Says which cluster and which log a cursor is of. A new cluster or a restore may have topics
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
    let shown = Shown::ask(&*topics, topic, topics.bounds(topic)).await?;
    let kept = shown.without_dropped(&*topics, control, topic).await?;
    if kept.bounds.is_empty()
        || cursor.bind(kept.incarnation).is_err()
        || cursor.is_beyond(&kept.bounds)
    {
        return Ok(None);
    }
    match kept.check_marks(&*topics, topic, &cursor).await {
        Ok(()) => Ok(Some(cursor.next)),
        Err(refusal) if refusal.status == StatusCode::GONE => Ok(None),
        Err(refusal) => Err(LogError::Unavailable(refusal.message.into())),
    }
}
