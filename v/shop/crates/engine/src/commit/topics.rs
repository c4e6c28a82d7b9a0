//! Which topics take events now. A transaction that emits to any other is shed, and gets `retry`.
//! One that had already been deferred first waits for a while.
//!
//! A topic is *blocked* while the log does not take its events, so that its backlog stops growing.
//! And a worker lets in only so many topics, since each costs the log files and threads: an
//! application that makes up a topic for every call must not take the log down. The timers of each
//! function have as many topics again, since no client is there to be told that a timer must wait.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::event::Emissions;
use crate::tuning::TUNING;
use crate::{FunctionId, Topic, limits};

/// Each may have [`limits::TOPICS`] topics.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Emitter {
    Calls,
    Timers(FunctionId),
    /// The reports of failed timers.
    Runtime,
}

#[derive(Default)]
pub(crate) struct TopicGate {
    pub(crate) blocked: BTreeSet<Topic>,
    /// Each with the cluster's time when it was last let in, and whose topics it counts among.
    in_use: BTreeMap<Topic, (u64, Emitter)>,
}

impl TopicGate {
    pub(crate) fn admits(&mut self, events: &Emissions, emitter: Emitter, now: u64) -> bool {
        let mut new = BTreeSet::new();
        for topic in events.iter().map(|event| event.topic) {
            match self.in_use.get_mut(topic) {
                _ if self.blocked.contains(topic) => return false,
                Some((used, _)) => *used = now,
                None => _ = new.insert(topic),
            }
        }
        if !new.is_empty() {
            self.in_use
                .retain(|_, (used, _)| now.saturating_sub(*used) < TUNING.events.idle_topic_micros);
            let own = self.in_use.values().filter(|(_, of)| *of == emitter);
            if own.count() + new.len() > limits::TOPICS {
                return false;
            }
            self.in_use.extend(new.into_iter().map(|topic| (topic.into(), (now, emitter))));
        }
        true
    }
}
