//! Takes this worker's events from its partitions' outboxes to their topics.
//!
//! An epoch's events leave once its cut counts, as its replies do. Each topic has one append in flight,
//! which is repeated until it succeeds. So a topic that the log does not take holds up no other, and
//! whatever one worker appends in one view is in order and without a gap.
//!
//! A new view starts again from the oldest event that no cut has reported as published. Those after it
//! may then appear twice, and an evicted worker may still be appending them too. But each of those
//! sequences begins where the log is complete, so the first copy of each event is in order.
//!
//! An append that lands where the topic already had events shows that the topic has gone back to an
//! older copy. That is reported with the append, since the topic's bounds soon no longer show it.
//! But that answer may be lost. So the log refuses an append that would land before the reported end, and it waits
//! until a cut has the report.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use epochwright_engine::{Epoch, EventChunk, Topic};

use super::event_tally::{EventCounts, add_counts};
use crate::control::events::WENT_BACK;
use crate::worker::{Context, Effect, Observation};
use crate::{EventProgress, ViewNumber};

pub(crate) struct Publisher {
    view: ViewNumber,
    /// The last epoch whose events an earlier view may have published.
    inherited: Epoch,
    /// The last epoch whose events may leave.
    confirmed: Epoch,
    /// None of them is empty.
    backlogs: BTreeMap<Topic, Backlog>,
    /// The ends that no epoch status has reported yet.
    news: EventProgress,
    /// The events of those appends.
    pub(super) counts: EventCounts,
}

#[derive(Default)]
struct Backlog {
    /// Oldest first, each with the time when it came.
    chunks: VecDeque<(EventChunk, Duration)>,
    bytes: usize,
    /// How many of the first are being appended.
    in_flight: usize,
    /// How far the topic had reached before that append began.
    reached: Vec<u64>,
    /// The log has refused that append, since the topic did not reach so far.
    has_gone_back: bool,
}

impl Publisher {
    /// Starts with what recovery has left in the outboxes, up to `confirmed`, whose cut counts.
    pub(crate) fn new(cx: &Context, view: ViewNumber, confirmed: Epoch) -> Self {
        let (backlogs, news, counts) = Default::default();
        let mut publisher = Self { view, inherited: confirmed, confirmed, backlogs, news, counts };
        let mut chunks = Vec::from_iter(cx.engine.unpublished_events());
        chunks.sort_by_key(|chunk| chunk.epoch);
        publisher.add(chunks, cx.now.elapsed);
        publisher
    }

    /// Takes the events of an epoch that has just finished.
    pub(crate) fn add(&mut self, chunks: Vec<EventChunk>, now: Duration) {
        for chunk in chunks {
            let backlog = self.backlogs.entry(chunk.topic.clone()).or_default();
            backlog.bytes += chunk.bytes.len();
            backlog.chunks.push_back((chunk, now));
        }
    }

    /// Says that an epoch's cut counts, and has the digest that this worker found.
    pub(crate) fn confirm(&mut self, epoch: Epoch) {
        self.confirmed = epoch;
    }

    /// Begins an append for each topic that has events ready and none in flight.
    pub(crate) fn advance(&mut self, cx: &mut Context) {
        for (topic, backlog) in self.backlogs.iter_mut().filter(|(_, it)| it.in_flight == 0) {
            backlog.has_gone_back =
                backlog.has_gone_back && backlog.reached == cx.history.log().topic_reach(topic);
            if backlog.has_gone_back {
                continue;
            }
            let mut bytes = 0;
            let waiting = backlog.chunks.iter().map(|(chunk, _)| chunk);
            let ready = waiting.take_while(|chunk| {
                let has_room = bytes < cx.settings.publish_bytes;
                bytes += chunk.bytes.len();
                has_room && chunk.epoch <= self.confirmed
            });
            let chunks = Vec::from_iter(ready.cloned());
            backlog.in_flight = chunks.len();
            if !chunks.is_empty() {
                backlog.reached = cx.history.log().topic_reach(topic);
                let (view, topic) = (self.view, topic.clone());
                cx.effects.push_back(Effect::Publish { view, topic, chunks });
            }
        }
    }

    pub(crate) fn published(
        &mut self,
        cx: &mut Context,
        topic: &Topic,
        ends: &[u64],
        repeats: &[(usize, Epoch)],
    ) {
        let backlog = self.backlogs.get_mut(topic).expect("it had an append in flight");
        let (mut events, waited) = (0, cx.now.elapsed - backlog.chunks[0].1);
        let mut least_ends = std::mem::take(&mut backlog.reached);
        least_ends.resize(ends.len(), 0);
        let (mut counts, mut ends) = (vec![0; ends.len()], ends.to_vec());
        for &(partition, _) in repeats.iter().filter(|(_, epoch)| *epoch > self.inherited) {
            counts[partition] += 1;
            least_ends[partition] += 1;
        }
        for (chunk, _) in backlog.chunks.drain(..std::mem::take(&mut backlog.in_flight)) {
            backlog.bytes -= chunk.bytes.len();
            let (count, partition) =
                (chunk.records().count(), chunk.partition as usize % ends.len());
            events += count;
            counts[partition] += count as u64;
            least_ends[partition] += count as u64;
            if ends[partition] < least_ends[partition] {
                ends[partition] = WENT_BACK;
            }
        }
        if backlog.chunks.is_empty() {
            self.backlogs.remove(topic);
        }
        add_counts(self.counts.entry(topic.clone()).or_default(), &counts);
        self.news.note_ends(topic, &ends);
        cx.effects.push_back(Effect::Observe(Observation::Published { events, waited }));
    }

    pub(crate) fn went_back(&mut self, topic: &Topic) {
        let backlog = self.backlogs.get_mut(topic).expect("it had an append in flight");
        (backlog.in_flight, backlog.has_gone_back) = (0, true);
        self.news.note_ends(topic, &vec![WENT_BACK; backlog.reached.len()]);
    }

    /// Whether an epoch would let gateways know more, and outboxes shrink.
    pub(crate) fn has_news(&self) -> bool {
        !self.news.ends.is_empty()
    }

    /// For this worker's next epoch status: the progress, and the topics that must take no more events.
    pub(crate) fn report(&mut self, cx: &Context) -> (EventProgress, BTreeSet<Topic>) {
        let (mut progress, mut blocked) = (std::mem::take(&mut self.news), BTreeSet::new());
        for (topic, backlog) in &self.backlogs {
            let (oldest, since) = &backlog.chunks[0];
            progress.unpublished.insert(topic.clone(), oldest.epoch);
            if backlog.bytes > cx.settings.outbox_bytes
                || cx.now.elapsed - *since > cx.settings.publish_timeout
            {
                blocked.insert(topic.clone());
            }
        }
        (progress, blocked)
    }

    pub(crate) fn backlog_bytes(&self) -> usize {
        self.backlogs.values().map(|backlog| backlog.bytes).sum()
    }
}
