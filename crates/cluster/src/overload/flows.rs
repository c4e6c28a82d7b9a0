//! Sorts waiting calls into flows.
//!
//! A call belongs to the *flow* of its entity if that entity has a large part of all calls, and
//! otherwise to the flow of its function. So the calls for a hot key form one flow, whether they
//! name that entity or reach it inside the transaction. Each [`Client`] has flows of its own,
//! and so has each [`Priority`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use epochwright_engine::{Action, Batch};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{Client, Priority};

/// An entity with this part of all calls is a flow of its own.
const HOT_SHARE: f64 = 0.125;

/// The hash of a function's or an entity's name. It needs no secret, because a client that makes
/// two names collide could as well have called the other. Its highest bits are its priority.
pub type Flow = u32;

const PRIORITY_SHIFT: u32 = Flow::BITS - 2;

pub fn priority_of(flow: Flow) -> Priority {
    Priority::of_bits(flow >> PRIORITY_SHIFT)
}

/// Stands for the function of requests that run nothing, such as lookups. They are never shed.
pub(super) const NO_FLOW: Flow = 0;
/// Hot entities are found among about this many of the most recently sampled calls.
const SAMPLES: usize = 1024;
/// Fewer samples say too little about an entity's part of the calls.
const MIN_SAMPLES: f64 = 256.0;
/// An upper bound on what naming one more part of a record adds to a cut, with a wide margin.
pub(super) const PART_BYTES: usize = 64;

/// The two flows that a call may belong to.
#[derive(Clone, Copy, Debug, Default)]
pub struct Flows {
    pub entity: Flow,
    pub function: Flow,
    pub client: Client,
}

impl Flows {
    pub fn of(entity: &str, key: &str, function: &str) -> Self {
        let seed = xxh3_64(entity.as_bytes());
        let hash = |name: &str, seed| {
            xxh3_64_with_seed(name.as_bytes(), seed) as Flow % (1 << PRIORITY_SHIFT)
        };
        Self { entity: hash(key, seed), function: hash(function, !seed), client: Client(0) }
    }

    /// The same flows, for the calls of this client.
    #[must_use]
    pub fn of_client(self, client: Client) -> Self {
        let mask = Flow::from(self.client.0 ^ client.0);
        Self { entity: self.entity ^ mask, function: self.function ^ mask, client }
    }

    /// The same flows, for calls of this priority.
    #[must_use]
    pub fn with_priority(self, priority: Priority) -> Self {
        let mask = (self.priority().bits() ^ priority.bits()) << PRIORITY_SHIFT;
        Self { entity: self.entity ^ mask, function: self.function ^ mask, ..self }
    }

    pub fn priority(self) -> Priority {
        priority_of(self.function)
    }
}

/// A record with requests that no epoch has taken.
#[derive(Clone)]
pub struct Waiting {
    /// The whole record.
    pub batch: Batch,
    pub read_at: Duration,
    pub(super) requests: u32,
    /// How many of the whole record's are background calls.
    pub(super) background: u32,
    /// Empty until the record is sorted, which happens only if an epoch cannot take all calls.
    pub(super) groups: Vec<Group>,
    /// The calls for the next epoch, each with its flow if it is shed.
    chosen: Vec<(Range<usize>, Option<Flow>)>,
}

/// The calls in one record that share a flow and a function, by their bytes in the record.
#[derive(Clone)]
pub(super) struct Group {
    pub(super) flow: Flow,
    /// The same for all clients and priorities, as its cost is.
    pub(super) function: Flow,
    pub(super) client: Client,
    pub(super) calls: VecDeque<Range<usize>>,
}

impl Waiting {
    pub fn new(batch: Batch, read_at: Duration) -> Self {
        let (mut requests, mut background) = (0, 0);
        for request in batch.requests() {
            requests += 1;
            background += u32::from(Priority::of_ticket(request.ticket) == Priority::Background);
        }
        Self { batch, read_at, requests, background, groups: Vec::new(), chosen: Vec::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.requests == 0
    }

    pub(super) fn is_sorted(&self) -> bool {
        !self.groups.is_empty()
    }

    pub(crate) fn take_all(&mut self) -> Batch {
        self.requests = 0;
        self.batch.clone()
    }

    pub(super) fn sort(&mut self, entities: &mut HotEntities) {
        if self.is_sorted() {
            return;
        }
        let calls = self.batch.located().map(|(request, bytes)| {
            let flows = match request.action {
                Action::Run(call) => Flows::of(call.entity, call.key, call.function)
                    .with_priority(Priority::of_ticket(request.ticket)),
                _ => Flows { entity: NO_FLOW, function: NO_FLOW, client: Client(0) },
            };
            (flows.of_client(Client::of_ticket(request.ticket)), bytes)
        });
        let (calls, mut groups) = (Vec::from_iter(calls), BTreeMap::<_, VecDeque<_>>::new());
        let hot = entities.count(&calls);
        for (flows @ Flows { entity, function, client }, bytes) in calls {
            let flow = if hot.contains(&entity) { entity } else { function };
            let function = flows.of_client(Client(0)).with_priority(Priority::Normal).function;
            groups.entry((flow, function, client)).or_default().push_back(bytes);
        }
        let group = |((flow, function, client), calls)| Group { flow, function, client, calls };
        self.groups = groups.into_iter().map(group).collect();
    }

    /// Chooses as many of each group's first calls as `count` says. Returns the bytes to charge.
    pub(super) fn choose(&mut self, sheds: bool, mut count: impl FnMut(&Group) -> usize) -> usize {
        let before = self.chosen.len();
        for group in &mut self.groups {
            let (count, shed) = (count(group), sheds.then_some(group.flow));
            self.chosen.extend(group.calls.drain(..count).map(|bytes| (bytes, shed)));
        }
        self.chosen[before..].iter().map(|(bytes, _)| bytes.len().max(PART_BYTES)).sum()
    }

    /// Returns the chosen calls in as few parts as possible. Numbers them from `next` on, and adds
    /// those that are shed to `shed`.
    pub(super) fn take_chosen(
        &mut self,
        next: &mut usize,
        shed: &mut Vec<(usize, Flow)>,
    ) -> Vec<Batch> {
        let mut chosen = std::mem::take(&mut self.chosen);
        chosen.sort_by_key(|(bytes, _)| bytes.start);
        shed.extend((*next..).zip(&chosen).filter_map(|(index, it)| Some((index, it.1?))));
        (*next, self.requests) = (*next + chosen.len(), self.requests - chosen.len() as u32);
        let parts = chosen.chunk_by(|a, b| a.0.end == b.0.start);
        parts.map(|it| self.batch.with_part(it[0].0.start..it[it.len() - 1].0.end)).collect()
    }
}

/// How many of the sampled calls each entity had. Older samples decay.
#[derive(Default)]
pub(super) struct HotEntities {
    counts: BTreeMap<Flow, f64>,
    total: f64,
}

impl HotEntities {
    /// Adds a sample of one record's calls, and returns the hot entities.
    fn count(&mut self, calls: &[(Flows, Range<usize>)]) -> Vec<Flow> {
        // The stride is odd, so that it does not fall in step with clients that take turns.
        let sample = calls.iter().step_by((4 * calls.len() / SAMPLES) | 1);
        let kept = (-(sample.len() as f64) / SAMPLES as f64).exp();
        self.total = self.total * kept + sample.len() as f64;
        self.counts.values_mut().for_each(|count| *count *= kept);
        self.counts.retain(|_, count| *count > 0.9);
        sample.for_each(|(flows, _)| *self.counts.entry(flows.entity).or_default() += 1.0);
        let min = self.total.max(MIN_SAMPLES) * HOT_SHARE;
        let hot = self.counts.iter().filter(|(_, count)| **count > min);
        hot.map(|(entity, _)| *entity).collect()
    }
}
