//! Moves a stopped cluster into an embedded log, from another or from Kafka.
//!
//! The records are [copied](copy) through [`Log`], as bytes. But cuts, checkpoints and cursors name
//! records by their offsets, and a log begins at 0. So the new
//! log keeps a [note](notes) of where the old one was. Whoever connects to it gets
//! it [with the old offsets](moved), identity and partitions, and no other code knows of moves.
//!
//! Invariants:
//! - At most one of the two logs lets a node connect. The new one refuses from its first copied record
//!   on. The old one refuses before the new one stops doing so.
//! - The old log commits nothing that the new one lacks. Its control log ends with a [`SEAL`], which stops
//!   even a node that was frozen during the move, or is of a release that knows no notes.
//! - Nothing is deleted from the old log, and the new one opens only after it was read back and compared.
//! - Each step can be repeated, and goes on where an interrupted one has stopped.

mod copy;
mod filler;
mod moved;
mod notes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use epochwright_link::Links;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use self::copy::Contents;
pub use self::filler::Filler;
use self::moved::Moved;
use self::notes::{Note, Notes, Origin, Part, TopicOrigin};
use crate::address::{AttemptError, connect_unmoved};
use crate::{Log, LogAddress, LogError, Offset, Record, Stream, Topics};

/// A running cluster appends a cut more often than this, also when it is idle.
const QUIET: Duration = Duration::from_secs(3);

/// How long a step waits for a log that is unavailable.
const PATIENCE: Duration = Duration::from_secs(60);

/// No release can decode this control record, and no node goes past a record that it cannot decode.
const SEAL: &[u8] = b"`move-log` has ended this log";

const RUNNING: &str = "the old log is still in use; stop all workers, coordinators and gateways, and then \
    `drain` and every other command, but not the logs";
const START_OVER: &str = "The old log is intact; move it into a log that was never used";

/// The log as a node must see it.
pub(crate) async fn open(log: Arc<dyn Log>) -> Result<Arc<dyn Log>, AttemptError> {
    let notes = Notes::read(&*log).await.map_err(|it| AttemptError::Transient(it.to_string()))?;
    if notes.left_to.is_some() {
        let reason = "`move-log` has moved this log's cluster; give --log the new log's address";
        Err(AttemptError::Permanent(reason.into()))
    } else if notes.is_arriving() {
        Err(AttemptError::Transient("a move into it has not finished; run `move-log` again".into()))
    } else {
        Ok(view(log, notes))
    }
}

fn view(log: Arc<dyn Log>, notes: Notes) -> Arc<dyn Log> {
    notes.origin.into_iter().fold(log, Moved::over)
}

/// Leaves out the topics that a move keeps for itself.
fn of_applications(mut topics: Vec<String>) -> Vec<String> {
    topics.retain(|name| !name.starts_with('_'));
    topics
}

/// Two logs, as they count their own offsets.
pub struct Move {
    old: Arc<dyn Log>,
    new: Arc<dyn Log>,
}

impl Move {
    /// Connects to both logs.
    pub async fn between(links: &Links, [old, new]: [&LogAddress; 2]) -> anyhow::Result<Move> {
        ensure!(
            matches!(new, LogAddress::Embedded(_)),
            "Kafka cannot be a cluster's log; move it to an embedded one"
        );
        let connect = async |address| {
            let log = timeout(PATIENCE, connect_unmoved(links, address)).await;
            anyhow::Ok(log.ok().with_context(|| format!("the log {address} does not answer"))??)
        };
        let (old, new) = tokio::try_join!(connect(old), connect(new))?;
        ensure!(identity(&*old) != identity(&*new), "both addresses are those of one log");
        Ok(Move { old, new })
    }

    /// Moves the cluster, and closes the old log to nodes. Returns false if that was done already.
    pub async fn run(&self) -> anyhow::Result<bool> {
        let to = identity(&*self.new);
        if notes_of(&*self.old).await?.left_to.is_none() {
            let copied = self.copy().await?;
            self.seal(copied.streams[&Stream::Control].end).await?;
            patiently(async || Note::Left { to }.write(&*self.old).await).await?;
        }
        let left_to = notes_of(&*self.old).await?.left_to;
        ensure!(left_to == Some(to), "the old log's cluster has moved to another log");
        let notes = notes_of(&*self.new).await?;
        ensure!(notes.origin.is_some(), "the new log has lost its notes of this move");
        if !notes.has_arrived {
            self.open_new().await?;
        }
        Ok(!notes.has_arrived)
    }

    /// The same for a caller that owns the old log, and will delete it. That is left as it is.
    pub async fn run_from_disposable(&self) -> anyhow::Result<()> {
        let (copied, old) = (self.copy().await?, self.old_view().await?);
        ensure!(patiently(async || Contents::of(&*old).await).await? == copied, RUNNING);
        self.open_new().await
    }

    /// Ends the old control log, and fails unless it ends where its copy does.
    async fn seal(&self, copied: Offset) -> anyhow::Result<()> {
        let old = self.old_view().await?;
        patiently(|| old.append(Stream::Control, SEAL.into())).await?;
        let end = patiently(|| end_before_seal(&*old, copied..copied + 1)).await?;
        ensure!(end == copied, "{RUNNING}. It takes no nodes any more, so run this again");
        Ok(())
    }

    async fn open_new(&self) -> anyhow::Result<()> {
        Ok(patiently(async || Note::Arrived.write(&*self.new).await).await?)
    }

    async fn old_view(&self) -> anyhow::Result<Arc<dyn Log>> {
        let notes = notes_of(&*self.old).await?;
        ensure!(!notes.is_arriving(), "a move into the old log has not finished");
        Ok(view(self.old.clone(), notes))
    }

    async fn copy(&self) -> anyhow::Result<Contents> {
        let old = self.old_view().await?;
        let survey = async |log: &dyn Log| patiently(async || Contents::of(log).await).await;
        let mut contents = survey(&*old).await?;
        ensure!(!contents.was_never_used(), "the old log is empty; are the two mixed up?");
        sleep(QUIET).await;
        ensure!(survey(&*old).await? == contents, RUNNING);
        let control = contents.streams.get_mut(&Stream::Control).expect("every log has one");
        control.end = patiently(|| end_before_seal(&*old, control.clone())).await?;

        let origin = self.begin(&*old, &contents).await?;
        let new = Moved::over(self.new.clone(), origin.clone());
        let filler = self.new.filler().expect("it is an embedded log");
        try_join_all(contents.streams.iter().map(|(&stream, kept)| {
            let (old, new) = (&*old, (&*self.new, filler));
            patiently(async move || copy::stream(old, new, stream, kept.clone()).await)
        }))
        .await?;
        for (topic, kept) in &contents.topics {
            tracing::info!(topic, "copying events");
            let copy = async || {
                let copied = new.topics().bounds(topic).await?;
                let missing = copied.iter().zip(kept).map(|(it, kept)| it.end..kept.end).collect();
                let from = old.topics();
                copy::topic((&*from, filler), (topic, &origin.topics[topic]), missing).await
            };
            patiently(copy).await.with_context(|| format!("cannot copy the topic `{topic}`"))?;
        }

        tracing::info!("comparing the two logs");
        let hashes = async |log: &dyn Log| patiently(async || contents.hashes(log).await).await;
        let is_same = survey(&*new).await? == contents && {
            let (old, new) = tokio::try_join!(hashes(&*old), hashes(&*new))?;
            old == new
        };
        ensure!(is_same, "the copy differs from the old log. {START_OVER}");
        Ok(contents)
    }

    /// Closes the new log to nodes, and notes there what the old one is like.
    async fn begin(&self, old: &dyn Log, contents: &Contents) -> anyhow::Result<Origin> {
        let (from, shards) = (identity(&*self.old), old.shards());
        ensure!(self.new.shards() >= shards, "the new log needs {shards} shards, as the old has");
        let notes = notes_of(&*self.new).await?;
        let is_free = match &notes.origin {
            Some(origin) => origin.from == from && !notes.has_arrived,
            None => patiently(async || Contents::of(&*self.new).await).await?.was_never_used(),
        };
        ensure!(is_free, "the new log has been used, and a move never overwrites a cluster");

        let (old, new, mut topics) = (old.topics(), self.new.topics(), BTreeMap::new());
        for (topic, kept) in &contents.topics {
            let origin = patiently(async || prepare_topic(&*old, &*new, topic, kept).await).await?;
            topics.insert(topic.clone(), origin);
        }
        let streams = Stream::all(shards).map(|it| (it, contents.streams[&it].start)).collect();
        let origin = Origin { from, identity: old.identity(), streams, topics };
        if notes.origin.is_none() {
            patiently(async || Note::Arriving(origin.clone()).write(&*self.new).await).await?;
        }
        let noted = notes_of(&*self.new).await?.origin.filter(|noted| noted.from == from);
        let noted = noted.context("another cluster is moving into the new log")?;
        ensure!(noted == origin, "the cluster has run since this move began. {START_OVER}");
        Ok(origin)
    }
}

async fn notes_of(log: &dyn Log) -> Result<Notes, LogError> {
    patiently(|| Notes::read(log)).await
}

/// Where these control records end for a node.
async fn end_before_seal(log: &dyn Log, records: Range<Offset>) -> Result<Offset, LogError> {
    let mut end = records.end;
    let look = async |record: Record| {
        if record.bytes == SEAL {
            end = end.min(record.offset);
        }
        Ok(())
    };
    copy::each_record(log, Stream::Control, records, look).await.map(|()| end)
}

fn identity(log: &dyn Log) -> u64 {
    log.topics().identity()
}

/// Makes a topic in the `new` log for each partition. To publish nothing creates a topic, and tells how many
/// of its partitions take events.
async fn prepare_topic(
    old: &dyn Topics,
    new: &dyn Topics,
    topic: &str,
    kept: &[Range<Offset>],
) -> Result<TopicOrigin, LogError> {
    let incarnation = async |topics: &dyn Topics, name: &str| {
        topics.incarnation(name).await?.ok_or(LogError::unavailable(format!("{name} is missing")))
    };
    let mut parts = Vec::new();
    for at in 0..kept.len() {
        let name = if at == 0 { topic.into() } else { format!("_{at}.{topic}") };
        new.publish(&name, &[]).await?;
        parts.push(Part {
            incarnation: incarnation(new, &name).await?,
            name,
            partitions: at..at + 1,
        });
    }
    Ok(TopicOrigin {
        incarnation: incarnation(old, topic).await?,
        firsts: kept.iter().map(|kept| kept.start).collect(),
        in_use: old.publish(topic, &[]).await?.len(),
        first_starts: old.first_starts(topic, kept).await?,
        retention: old.retention(topic).await?,
        parts,
    })
}

/// Repeats a step while a log is unavailable. The pause lets an append of the failed attempt arrive.
async fn patiently<T>(step: impl AsyncFn() -> Result<T, LogError>) -> Result<T, LogError> {
    let mut deadline = None;
    loop {
        match step().await {
            Err(LogError::Unavailable(reason))
                if Instant::now() < *deadline.get_or_insert(Instant::now() + PATIENCE) =>
            {
                tracing::info!(reason, "waiting for a log");
                sleep(QUIET / 3).await;
            }
            outcome => return outcome,
        }
    }
}
