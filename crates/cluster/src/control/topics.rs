//! The cluster's own record of each topic: what it has dropped, and how old the rest is.
//!
//! Events are dropped by changing this record. Only then is the log told to delete them. So whatever
//! a log shows before a record's start is not served, and whatever it lacks after that start was lost.
//!
//! Anybody may ask for a change by appending a [`TopicChange`], which decides nothing. Worker 0 copies
//! it into a cut, unless the record has changed since the asker read it. The ledger is thus a function
//! of the accepted cuts alone, and their writer knows what each checkpoint's cut must repeat.
//!
//! Ages are measured in *running time*: the cluster's time without its jumps. So no wrong clock expires
//! an event, and none expires while the cluster is stopped.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{Epoch, Topic};
use serde::{Deserialize, Serialize};

use super::events::{EventProgress, TopicEnds, raise};
use crate::tuning::TUNING;

/// The topics share this many notes of their events' ages, since a checkpoint's cut must hold them all.
const AGE_NOTES: usize = 4096;
/// The fewest and the most that one topic gets. With 72, a day's retention is 20 minutes late.
const AGE_NOTES_OF_A_TOPIC: [usize; 2] = [2, 72];
/// A topic has at most this many fences. A purge removes those that hide nothing.
const FENCES: usize = 8;
/// The most that events age from one cut to the next. It is over twice the gap between idle epochs.
const MAX_AGING_MICROS: u64 = 1_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TopicLedger {
    /// Each with the number of the change that made it.
    records: Arc<BTreeMap<Topic, (u64, TopicRecord)>>,
    changes: u64,
    /// That of the last cut.
    time: u64,
    running_micros: u64,
}

/// A request to replace one topic's record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopicChange {
    pub(crate) topic: Topic,
    /// The number of the record that it replaces, or 0.
    replaces: u64,
    pub(crate) record: Option<TopicRecord>,
    /// An operator has given up lost events, so the ends that cuts have reported no longer count.
    pub accepts_loss: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TopicRecord {
    /// Tells the topic from any other that has had its name.
    #[serde(rename = "_0")]
    pub incarnation: u64,
    /// By partition, the first offset that is kept, and the digest of the record before it. That is
    /// unknown if the record was damaged, or was gone already.
    #[serde(rename = "_1")]
    pub starts: Vec<(u64, Option<u32>)>,
    /// By partition, how far the log has been seen to reach.
    #[serde(rename = "_2")]
    pub(super) ends: Vec<u64>,
    /// Running times, each with ends that the topic had reached by then. Oldest first.
    #[serde(rename = "_3")]
    ages: Vec<(u64, Vec<u64>)>,
    #[serde(rename = "_4")]
    pub loss: Option<Loss>,
    /// Epochs, each with ends before which the topic had every event of all earlier epochs. Oldest first.
    #[serde(rename = "_5", skip_serializing_if = "Vec::is_empty")]
    fences: Vec<(Epoch, Vec<u64>)>,
    /// It has taken the place of a topic that was lost, so its first event is not the first of its name.
    #[serde(rename = "_6", skip_serializing_if = "std::ops::Not::not")]
    pub follows_loss: bool,
}

/// How a log can lack events that were not dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Something else has deleted the oldest ones.
    Oldest,
    /// The topic was deleted or put back from an older copy, so the recorded offsets mean nothing in it.
    /// That stays so when it grows again.
    Replaced,
}

impl Loss {
    pub fn advice(topic: &str) -> String {
        format!(
            "the log lacks events of the topic `{topic}` that the cluster has not dropped; to go on \
             without them, run `accept-loss {topic}`"
        )
    }
}

impl TopicLedger {
    pub fn get(&self, topic: &str) -> Option<&TopicRecord> {
        self.records.get(topic).map(|(_, record)| record)
    }

    pub fn names(&self) -> impl Iterator<Item = &Topic> {
        self.records.keys()
    }

    pub fn is_full(&self) -> bool {
        self.records.len() >= TUNING.worker.max_topics
    }

    /// The topics whose recorded events have all expired, so that others can take their places.
    pub(super) fn spent_topics(&self) -> impl Iterator<Item = &Topic> {
        let records = self.records.iter();
        records.filter(|(_, (_, it))| it.ages.is_empty() && it.loss.is_none()).map(|it| it.0)
    }

    /// Whether the topic has events that its record does not know of yet, as of a cut with this `progress`.
    /// It must then keep that record.
    pub(crate) fn has_newer_events(
        &self,
        topic: &str,
        progress: &EventProgress,
        earlier: &TopicEnds,
    ) -> bool {
        let mut ends = self.get(topic).map(|it| it.ends.clone()).unwrap_or_default();
        progress.unpublished.contains_key(topic)
            || progress.ends.contains_key(topic)
            || raise(&mut ends, earlier.of(topic))
    }

    /// A request to replace the topic's present record.
    pub fn change(&self, topic: &str, record: Option<TopicRecord>) -> TopicChange {
        TopicChange {
            topic: topic.into(),
            replaces: self.number(topic),
            record,
            accepts_loss: false,
        }
    }

    fn number(&self, topic: &str) -> u64 {
        self.records.get(topic).map_or(0, |(number, _)| *number)
    }

    /// Whether this change can still be made.
    pub fn allows(&self, change: &TopicChange) -> bool {
        let may_add = change.record.is_some() && !self.is_full();
        change.replaces == self.number(&change.topic) && (change.replaces > 0 || may_add)
    }

    /// Takes a cut's time and changes, and returns those that it has made. A repeat changes nothing.
    pub(crate) fn take_cut<'a>(
        &mut self,
        time: u64,
        changes: impl IntoIterator<Item = &'a TopicChange>,
    ) -> Vec<TopicChange> {
        let step = time.saturating_sub(std::mem::replace(&mut self.time, time));
        self.running_micros += step.min(MAX_AGING_MICROS);
        changes.into_iter().filter(|change| self.make(change)).cloned().collect()
    }

    fn make(&mut self, change: &TopicChange) -> bool {
        if !self.allows(change) {
            return false;
        }
        self.changes += 1;
        let records = Arc::make_mut(&mut self.records);
        records.remove(&change.topic);
        if let Some(mut record) = change.record.clone() {
            record.ages.iter_mut().for_each(|(at, _)| *at = self.running_micros.min(*at));
            records.insert(change.topic.clone(), (self.changes, record));
        }
        true
    }

    /// Notes in `record` where its topic ends now. Returns the ends of the events that have passed
    /// their retention, for the caller to drop, or nothing.
    pub fn age(
        &self,
        record: &mut TopicRecord,
        bounds: &[Range<u64>],
        retention: Option<Duration>,
    ) -> Vec<u64> {
        let retention = retention.and_then(|it| it.as_micros().try_into().ok()).unwrap_or(u64::MAX);
        let is_old = |(at, _): &(u64, _)| self.running_micros.saturating_sub(*at) >= retention;
        let expired = record.ages.drain(..record.ages.partition_point(is_old)).next_back();
        let ends = Vec::from_iter(bounds.iter().map(|kept| kept.end));
        if ends != record.ends {
            let [fewest, most] = AGE_NOTES_OF_A_TOPIC;
            let share = (AGE_NOTES / self.records.len().max(1)).clamp(fewest, most);
            if let [.., (before, _), (last, _)] = record.ages[..]
                && last - before < retention / share as u64
            {
                record.ages.pop();
            }
            // This reader may be behind, so the time is left to the cut that makes the change.
            record.ages.push((u64::MAX, ends.clone()));
            record.starts.resize(ends.len(), (0, None));
            record.ends = ends;
        }
        expired.map(|(_, ends)| ends).unwrap_or_default()
    }
}

impl TopicRecord {
    /// The first record of a topic, which takes the log's word for where it starts.
    pub fn new(incarnation: u64, bounds: &[Range<u64>]) -> Self {
        let starts = bounds.iter().map(|kept| (kept.start, None)).collect();
        Self { incarnation, starts, ..Self::default() }
    }

    pub fn start(&self, partition: usize) -> u64 {
        self.starts.get(partition).map_or(0, |(start, _)| *start)
    }

    pub fn has_dropped(&self) -> bool {
        self.starts.iter().any(|(start, _)| *start > 0)
    }

    /// Notes that every event from before `epoch` is before these `ends`. A late append may still
    /// repeat one, which must not bring it back once it has been purged.
    ///
    /// It takes the place of the earlier fences for whose epochs `hides_nothing` holds. Returns false if
    /// too many others remain.
    pub fn fence(
        &mut self,
        epoch: Epoch,
        ends: Vec<u64>,
        hides_nothing: impl Fn(Epoch) -> bool,
    ) -> bool {
        if self.fences.last().is_none_or(|(newest, _)| *newest < epoch) {
            self.fences.retain(|(earlier, _)| !hides_nothing(*earlier));
            self.fences.push((epoch, ends));
        }
        self.fences.len() <= FENCES
    }

    /// Takes the fences of the record that this one replaces.
    pub fn keep_fences(&mut self, old: &Self) {
        self.fences.clone_from(&old.fences);
    }

    /// No event before these ends is hidden.
    pub fn oldest_fence(&self) -> &[u64] {
        self.fences.first().map_or(&[], |(_, ends)| ends)
    }

    pub fn fence_epochs(&self) -> impl Iterator<Item = Epoch> {
        self.fences.iter().map(|(epoch, _)| *epoch)
    }

    /// An event at this offset is a late repeat if it is from before the returned epoch.
    pub fn fence_at(&self, partition: usize, offset: u64) -> Option<Epoch> {
        let mut fences = self.fences.iter();
        fences.rfind(|(_, ends)| ends.get(partition) <= Some(&offset)).map(|(epoch, _)| *epoch)
    }

    /// Whether the log starts later than this record. A record that is out of date may say so wrongly.
    pub fn lacks_oldest(&self, bounds: &[Range<u64>]) -> bool {
        bounds.iter().enumerate().any(|(partition, kept)| kept.start > self.start(partition))
    }

    pub(super) fn loss_in(&self, incarnation: Option<u64>, bounds: &[Range<u64>]) -> Option<Loss> {
        let is_same = incarnation == Some(self.incarnation) && !falls_short(bounds, &self.ends);
        if !is_same || self.loss == Some(Loss::Replaced) {
            return Some(Loss::Replaced);
        }
        self.lacks_oldest(bounds).then_some(Loss::Oldest)
    }
}

/// Whether some partition ends before its offset.
pub fn falls_short(bounds: &[Range<u64>], offsets: &[u64]) -> bool {
    let end = |partition| bounds.get(partition).map_or(0, |kept: &Range<_>| kept.end);
    offsets.iter().enumerate().any(|(partition, offset)| end(partition) < *offset)
}

#[cfg(test)]
#[allow(clippy::single_range_in_vec_init, reason = "the topics have one partition")]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;

    /// One cut, and a look at the topic `a`, which keeps events for 720 s. Returns where it starts.
    fn pass(ledger: &mut TopicLedger, second: u64, end: u64) -> u64 {
        let mut record = ledger.get("a").cloned().unwrap_or_default();
        if let [first] = ledger.age(&mut record, &[0..end], Some(Duration::from_secs(720)))[..] {
            record.starts[0].0 = first;
        }
        assert_eq!(ledger.take_cut(second * SECOND, [&ledger.change("a", Some(record))]).len(), 1);
        ledger.get("a").unwrap().start(0)
    }

    #[test]
    fn events_expire_a_little_late_and_never_early() {
        let mut ledger = TopicLedger::default();
        for second in 1..3000 {
            let start = pass(&mut ledger, second, second);
            assert!((second.saturating_sub(732)..=second.saturating_sub(720)).contains(&start));
            assert!(ledger.get("a").unwrap().ages.len() <= 74);
        }
    }

    #[test]
    fn a_jump_of_the_clusters_time_expires_nothing() {
        let mut ledger = TopicLedger::default();
        assert_eq!([1, 2, 1_000_000, 1_000_001].map(|second| pass(&mut ledger, second, 5)), [0; 4]);
    }

    #[test]
    fn a_change_of_an_outdated_record_is_not_made() {
        let mut ledger = TopicLedger::default();
        let [new, late] = [5, 3].map(|at| ledger.change("a", Some(TopicRecord::new(1, &[at..9]))));
        assert_eq!(ledger.take_cut(0, [&new, &late, &new]), std::slice::from_ref(&new));
        assert_eq!(ledger.get("a").unwrap().start(0), 5);
    }

    #[test]
    fn a_record_does_not_know_of_events_that_are_unpublished_or_beyond_its_ends() {
        let (mut ledger, mut ends) = (TopicLedger::default(), TopicEnds::default());
        let [quiet, mut waiting, mut published] = <[EventProgress; 3]>::default();
        pass(&mut ledger, 1, 5);
        waiting.unpublished.insert("a".into(), 1);
        assert!(ledger.has_newer_events("a", &waiting, &ends));
        for (end, is_newer) in [(5, false), (6, true)] {
            published.note_ends(&"a".into(), &[end]);
            ends.add(&published, &[], 0);
            assert_eq!(ledger.has_newer_events("a", &quiet, &ends), is_newer);
        }
    }

    #[test]
    fn a_full_ledger_takes_a_new_topic_only_in_place_of_another() {
        let mut ledger = TopicLedger::default();
        let mut set = |topic: &str, record| ledger.make(&ledger.change(topic, record));
        let record = || Some(TopicRecord::default());
        assert!((0..TUNING.worker.max_topics).all(|topic| set(&topic.to_string(), record())));
        assert!(!set("new", record()) && set("0", record()));
        assert!(set("0", None) && set("new", record()));
    }
}
