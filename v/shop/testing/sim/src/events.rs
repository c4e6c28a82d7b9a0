//! The run with [additions](mod@crate::additions), on an application that emits events.
//!
//! Topics fail apart from the rest of the log: an append may store only its first events, and one
//! topic may take nothing for seconds. At the end the topics are compared with a serial run:
//!
//! - Every event of a committed transaction is there, and nothing else.
//! - The first copies of one entity's events are in order.
//! - A cut reports an event as published only once it is, and before the ends that cuts have
//!   reported. That is all that a gateway relies on for a stream that ends.
//! - No view publishes again what a cut before it had reported, so outboxes do empty.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use epochwright_cluster::{ControlLog, Cut, EventProgress, ViewNumber};
use epochwright_engine::testing::ExpectedEvent;
use epochwright_engine::{Epoch, EventChunk, Topic};
use futures::future::{join_all, join3};
use serde_json::Value;

use crate::drops::drop_events;
use crate::network::Node;
use crate::world::World;
use crate::{Run, scenario};

const PARTITIONS: usize = 3;
const NAMES: [&str; 3] = ["even", "odd", "failed_timers"];

#[derive(Default)]
pub(crate) struct Topics {
    /// By topic and partition, the JSON of each record.
    records: BTreeMap<Topic, [Vec<Vec<u8>>; PARTITIONS]>,
    /// The topic that takes nothing now.
    refusing: Option<&'static str>,
    /// The time of the first cut.
    first_time: Option<u64>,
    /// Each accepted cut's view and report, and the ends up to which a gateway would then read each topic.
    reports: BTreeMap<Epoch, (ViewNumber, EventProgress, [Vec<u64>; NAMES.len()])>,
}

impl Topics {
    /// Keeps only the events that the cuts up to `epoch` reported as published. A cluster that is
    /// restored to that epoch must publish all the others again.
    pub(crate) fn forget_after(&mut self, epoch: Epoch) {
        self.reports.split_off(&(epoch + 1));
        for (topic, partitions) in &mut self.records {
            for (partition, records) in partitions.iter_mut().enumerate() {
                let reports = self.reports.values();
                let ends = reports.filter_map(|(_, it, _)| it.ends.get(topic)?.get(partition));
                records.truncate(ends.max().map_or(0, |end| *end as usize));
            }
        }
    }
}

/// Runs one seed. `trace` prints what happens.
pub fn events(seed: u64, trace: bool) -> Run {
    crate::simulate(seed, trace, |world| add_events(world, seed), play)
}

pub(crate) fn add_events(world: &mut World, seed: u64) {
    world.config.has_additions = true;
    world.application = Arc::new((*world.application).clone().emitting(seed));
    let choices = [0; 3].map(|_| world.below(3));
    let settings = &mut world.config.settings;
    settings.publish_bytes = [1, 300, settings.publish_bytes][choices[0]];
    settings.outbox_bytes = [500, 20_000, settings.outbox_bytes][choices[1]];
    settings.publish_timeout = Duration::from_millis([300, 1000, 5000][choices[2]]);
}

pub(crate) async fn play(world: Rc<World>) {
    let drops = join_all(["even", "even", "odd"].map(|topic| drop_events(&world, topic)));
    join3(scenario::play(Rc::clone(&world)), refuse_topics(&world), drops).await;
}

pub(crate) async fn refuse_topics(world: &World) {
    while world.is_fault_period() {
        world.topics.borrow_mut().refusing = NAMES.get(world.below(4)).copied();
        world.sleep_random(0..2500).await;
    }
    world.topics.borrow_mut().refusing = None;
}

impl World {
    /// Tries until the topic has all the events, and returns its ends.
    pub(crate) async fn publish(
        self: &Rc<Self>,
        (from, view): (Node, ViewNumber),
        topic: &Topic,
        chunks: &[EventChunk],
    ) -> Vec<u64> {
        let topics = &self.topics;
        let before = topics
            .borrow()
            .reports
            .iter()
            .rfind(|(_, it)| it.0 < view)
            .map(|(epoch, it)| it.1.unpublished.get(topic).copied().unwrap_or(*epoch));
        if chunks.iter().any(|chunk| Some(chunk.epoch) < before) {
            self.fail(format!("view {view} publishes events that a cut had reported as published"));
        }
        loop {
            let (world, topic, chunks) = (Rc::clone(self), topic.clone(), chunks.to_vec());
            match self.request(from, Node::Log, move || world.store_events(&topic, &chunks)).await {
                Some(Some(ends)) => return ends,
                _ => self.sleep_random(5..50).await,
            }
        }
    }

    fn store_events(&self, topic: &Topic, chunks: &[EventChunk]) -> Option<Vec<u64>> {
        let mut topics = self.topics.borrow_mut();
        if topics.refusing == Some(topic) {
            return None;
        }
        let (partitions, mut ends) =
            (topics.records.entry(topic.clone()).or_default(), vec![0; PARTITIONS]);
        for chunk in chunks {
            let partition = chunk.partition as usize % PARTITIONS;
            for record in chunk.records() {
                if self.is_fault_period() && self.one_in(200) {
                    self.count("appends of events that broke off");
                    return None;
                }
                self.add_to_fingerprint(record.json);
                partitions[partition].push(record.json.to_vec());
                ends[partition] = partitions[partition].len() as u64;
            }
        }
        Some(ends)
    }

    pub(crate) fn note_event_progress(&self, control: &ControlLog, cut: &Cut) {
        if cut.events.ends.values().any(|ends| ends.contains(&u64::MAX)) {
            self.fail(format!("epoch {} says that a topic has gone back", cut.epoch));
        }
        let mut topics = self.topics.borrow_mut();
        // After a clock has jumped by an hour, cuts have forgotten the ends, and the log's own count.
        let began = *topics.first_time.get_or_insert(cut.stamp.time);
        let are_kept = cut.stamp.time - began < 1800 * 1_000_000;
        let ends = NAMES.map(|name| match topics.records.get(name) {
            Some(stored) if !are_kept => stored.iter().map(|it| it.len() as u64).collect(),
            _ => control.topic_ends(name).to_vec(),
        });
        topics.reports.insert(cut.epoch, (cut.view, cut.events.clone(), ends));
    }

    /// Waits until a cut says that the topics have the events of every epoch so far.
    pub(crate) async fn await_events(&self) {
        let now = self.log.borrow().control.last_cut().map_or(0, |cut| cut.epoch);
        let is_complete = |cut: &Cut| cut.epoch > now && cut.events.unpublished.is_empty();
        let emits = self.application.emits();
        while emits && !self.log.borrow().control.last_cut().is_some_and(is_complete) {
            self.sleep_random(50..100).await;
        }
    }

    /// `expected` are the events of a serial run, in order.
    pub(crate) fn check_events(&self, expected: &[ExpectedEvent]) -> Result<(), String> {
        let topics = self.topics.borrow();
        let ranks = expected
            .iter()
            .enumerate()
            .map(|(rank, (topic, event))| ((&**topic, event.to_string()), rank));
        let (ranks, mut seen, mut latest) =
            (BTreeMap::from_iter(ranks), BTreeSet::new(), BTreeMap::new());
        for (topic, partitions) in &topics.records {
            let number =
                NAMES.iter().position(|name| name == &&**topic).ok_or("an unknown topic")?;
            for (partition, offset, json) in
                partitions.iter().enumerate().flat_map(|(partition, records)| {
                    (0..).zip(records).map(move |(offset, json)| (partition, offset, json))
                })
            {
                let event: Value =
                    serde_json::from_slice(json).map_err(|error| error.to_string())?;
                let Some(&rank) = ranks.get(&(topic, event.to_string())) else {
                    return Err(format!("{topic} has {event}, which no committed call emitted"));
                };
                if !seen.insert(rank) {
                    self.count("events that appeared again");
                    continue;
                }
                self.count("events");
                let entity = (topic, event["entity"].to_string(), event["key"].to_string());
                if latest
                    .insert(entity, (partition, rank))
                    .is_some_and(|it| it.0 != partition || it.1 > rank)
                {
                    return Err(format!("{event} is out of order in {topic}"));
                }
                let next = event["position"][0].as_u64().ok_or("an event has no epoch")? + 1;
                let mut later = topics.reports.range(next..);
                if let Some((epoch, (.., ends))) =
                    later.find(|(_, it)| it.1.has_published(topic, next))
                    && ends[number].get(partition).is_none_or(|end| *end <= offset)
                {
                    return Err(format!("cut {epoch} reports {event} before {topic} has it"));
                }
            }
        }
        match (0..expected.len()).find(|rank| !seen.contains(rank)) {
            Some(rank) => Err(format!("{} lacks {}", expected[rank].0, expected[rank].1)),
            None => Ok(()),
        }
    }
}
