//! Commands that drop events during the faults, as expiry and `purge` do.
//!
//! They race with each other, and their requests may land long after they were made. Once a cut has
//! recorded a drop, the log may delete those events at any moment. So every later cut must still have
//! that record, also for a reader that begins where the control log has been trimmed.

use std::collections::BTreeMap;
use std::rc::Rc;

use epochwright_cluster::{ControlLog, ControlRecord};
use epochwright_engine::Topic;

use crate::log::Stream;
use crate::network::Node;
use crate::world::World;

/// By topic, the offsets before which the log may have deleted its records.
pub(crate) type Deleted = BTreeMap<Topic, Vec<u64>>;

pub(crate) async fn drop_events(world: &Rc<World>, topic: &str) {
    while world.is_fault_period() {
        let change = {
            let control = &world.log.borrow().control;
            let mut record = control.topics().get(topic).cloned().unwrap_or_default();
            let ends = control.topic_ends(topic);
            record.starts.resize(record.starts.len().max(ends.len()), (0, None));
            for ((start, _), end) in record.starts.iter_mut().zip(ends) {
                *start += world.below(end.saturating_sub(*start) as usize + 1) as u64;
            }
            control.topics().change(topic, Some(record))
        };
        world.sleep_random(0..600).await;
        let request = ControlRecord::TopicChange(change).encode().into();
        world.append(Node::Coordinator(0), Stream::Control, request).await;
    }
}

impl World {
    /// Takes the control log after each accepted cut.
    pub(crate) fn check_drops(&self, control: &ControlLog, deleted: &mut Deleted) {
        let starts = |topic: &Topic| {
            let starts = control.topics().get(topic).into_iter().flat_map(|it| &it.starts);
            Vec::from_iter(starts.map(|(start, _)| *start))
        };
        control.topics().names().for_each(|topic| _ = deleted.entry(topic.clone()).or_default());
        for (topic, before) in deleted {
            let now = starts(topic);
            if now.len() < before.len() || now.iter().zip(&*before).any(|(now, then)| now < then) {
                self.fail(format!("{topic} was dropped to {before:?}, but starts at {now:?}"));
            } else if now != *before {
                self.count("drops of events");
            }
            *before = now;
        }
    }
}
