//! Which topics take events now. A transaction that emits to any other is shed, and gets `retry`.
//! One that had already been deferred first waits for a while.
//!
//! A topic is *blocked* while the log does not take its events, so that its backlog stops growing.
//! And a worker lets in only so many topics, since each costs the log files and threads: an
//! application that makes up a topic for every call must not take the log down. The timers of each
//! function have as many topics again, since no client is there to be told that a timer must wait.
//! For the same reason, timers go on emitting to a blocked topic until they have used up a *reserve*.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::event::Emissions;
use crate::tuning::TUNING;
use crate::{FunctionId, Retention, Topic, limits};

/// Each may have [`limits::TOPICS`] topics.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Emitter {
    Calls,
    Timers(FunctionId),
    /// The reports of failed timers.
    Runtime,
}

pub(crate) struct TopicGate {
    /// Each with the part of the reserve that it has used.
    blocked: BTreeMap<Topic, usize>,
    /// See [`Retention::blocked_event_bytes`].
    pub(crate) reserve: usize,
    /// The functions whose timers have used it in this epoch.
    pub(crate) on_reserve: BTreeSet<FunctionId>,
    /// Each with the cluster's time when it was last let in, and whose topics it counts among.
    in_use: BTreeMap<Topic, (u64, Emitter)>,
}

impl Default for TopicGate {
    fn default() -> Self {
        let (blocked, on_reserve, in_use) = Default::default();
        Self { blocked, reserve: Retention::default().blocked_event_bytes, on_reserve, in_use }
    }
}

impl TopicGate {
    pub(crate) fn block(&mut self, topics: BTreeSet<Topic>) {
        let before = std::mem::take(&mut self.blocked);
        let used = |topic: &Topic| before.get(topic).copied().unwrap_or(0);
        self.blocked = topics.iter().map(|topic| (topic.clone(), used(topic))).collect();
    }

    pub(crate) fn admits(&mut self, events: &Emissions, emitter: Emitter, now: u64) -> bool {
        (self.blocked.is_empty() || self.passes_blocks(events, emitter))
            && self.has_room(events, emitter, now)
    }

    fn passes_blocks(&mut self, events: &Emissions, emitter: Emitter) -> bool {
        let has_reserve = self.blocked.values().sum::<usize>() < self.reserve;
        for event in events.iter() {
            let Some(used) = self.blocked.get_mut(event.topic) else { continue };
            let (Emitter::Timers(function), true) = (emitter, has_reserve) else { return false };
            *used += TUNING.events.envelope_bytes
                + 2 * event.entity.to_key().bytes().len()
                + event.value.len();
            self.on_reserve.insert(function);
        }
        true
    }

    fn has_room(&mut self, events: &Emissions, emitter: Emitter, now: u64) -> bool {
        let mut new = BTreeSet::new();
        for topic in events.iter().map(|event| event.topic) {
            match self.in_use.get_mut(topic) {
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
