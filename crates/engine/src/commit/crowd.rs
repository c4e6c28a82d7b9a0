//! A shortcut for an entity that many transactions visit, and whose visits all stand.
//!
//! Every worker waits while the owner checks such an entity, and filing a visit in a timeline costs
//! as much as running it. So other workers' visits are only listed here. They are run in one pass,
//! merged with the owner's own, on one row, of which only the last state is kept.
//!
//! Any change means a new pass. If a visit does not stand, or the changes keep coming, the crowd
//! *disperses*: its visits are filed after all, and repair goes on as if there had been no pass.

use std::ops::Range;

use itertools::Itertools;

use super::repair::Stage;
use super::timelines::{CROWD, PackedVisit, TimelineId, Timelines, Visitor};
use crate::Sample;
use crate::engine::Context;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::row::Row;
use crate::run::Verdict;
use crate::state::Work;
use crate::transaction::Order;

/// Each pass starts from the first visit, where a timeline would start from the first change.
const MOST_PASSES: u32 = 2;

/// Those that have dispersed leave `None`.
#[derive(Default)]
pub(super) struct Crowds(KeyMap<Option<Crowd>>);

pub(super) struct Crowd {
    timeline: TimelineId,
    /// A later one replaces an earlier one of the same transaction.
    arrivals: Vec<Arrival>,
    traces: Vec<u8>,
    passes_left: u32,
}

enum Arrival {
    Visit(Visitor, Range<usize>),
    Retraction(Order),
}

impl Arrival {
    fn order(&self) -> Order {
        match self {
            Self::Visit(Visitor { order, .. }, _) | Self::Retraction(order) => *order,
        }
    }
}

impl Crowds {
    /// Goes by the visits of this worker's own transactions, before any others have come.
    pub(super) fn form(timelines: &mut Timelines, workers: usize) -> Self {
        let mut crowds = KeyMap::default();
        for (key, timeline, visits) in timelines.cede_crowded() {
            let arrivals = Vec::with_capacity(visits * workers);
            crowds.push(
                key,
                Some(Crowd { timeline, arrivals, traces: Vec::new(), passes_left: MOST_PASSES }),
            );
        }
        Self(crowds)
    }

    pub(super) fn find(&mut self, key: KeyRef) -> Option<&mut Crowd> {
        self.0.find_ref(key).and_then(|at| self.0[at].as_mut())
    }

    /// Makes the passes that are due. Says whether every crowd held together.
    pub(super) fn check(
        &mut self,
        stage: Stage,
        timelines: &mut Timelines,
        context: &mut Context,
    ) -> bool {
        let mut all_held = true;
        for (key, place) in self.0.iter_mut() {
            let Some(crowd) = place else { continue };
            let waits = stage == Stage::Postponing && crowd.arrivals.len() >= CROWD as usize;
            if waits || !timelines.needs_pass(crowd.timeline) {
                continue;
            }
            // A pass may be thrown away, and must not use up the ration of the checks that follow.
            let account = context.runner.rations.account(key);
            let row = crowd.pass(key, timelines, context);
            context.runner.rations.restore(key, account);
            if let Some(row) = row {
                timelines.passed(crowd.timeline, row);
            } else {
                crowd.disperse(timelines);
                context.runner.start_clock();
                (*place, all_held) = (None, false);
            }
        }
        all_held
    }

    /// The first transaction that waits for a pass.
    pub(super) fn first_postponed(&self, timelines: &Timelines) -> Option<Order> {
        let crowds = self.0.iter().filter_map(|(_, crowd)| crowd.as_ref());
        let waiting = crowds.filter(|crowd| timelines.needs_pass(crowd.timeline));
        waiting.flat_map(|crowd| &crowd.arrivals).map(Arrival::order).min()
    }

    pub(super) fn disperse(mut self, timelines: &mut Timelines) {
        self.0.values_mut().flatten().for_each(|crowd| crowd.disperse(timelines));
    }

    pub(super) fn sample(&self, seed: u64) -> impl Iterator<Item = Sample> {
        self.0.iter().flat_map(move |(key, crowd)| {
            let visits = crowd.as_ref().map_or(0, |crowd| crowd.arrivals.len());
            Sample::among(visits, seed).map(|_| Sample(key.clone()))
        })
    }
}

impl Crowd {
    /// Adds or replaces a visit, or with none, retracts it.
    pub(super) fn put(
        &mut self,
        order: Order,
        visit: Option<PackedVisit>,
        timelines: &mut Timelines,
    ) {
        timelines.void_pass(self.timeline);
        self.arrivals.push(visit.map_or(Arrival::Retraction(order), |visit| {
            let start = self.traces.len();
            self.traces.extend_from_slice(visit.trace);
            Arrival::Visit(visit.visitor, start..self.traces.len())
        }));
    }

    /// The row that all the entity's visits leave, if each stands and the entity is cheap.
    fn pass(
        &mut self,
        key: &EntityKey,
        timelines: &Timelines,
        context: &mut Context,
    ) -> Option<Row> {
        self.passes_left = self.passes_left.checked_sub(1)?;
        let mut row = timelines.base(self.timeline).clone();
        let by_order = |(a, _): &(&Visitor, _), (b, _): &(&Visitor, _)| a.order < b.order;
        let visits = timelines.visits(self.timeline).merge_by(self.visits(), by_order);
        context.runner.start_clock();
        for (visitor, trace) in visits {
            if trace.is_empty() || context.runner.rations.account(key).is_expensive() {
                return None;
            }
            context.tally.checks += 1;
            context.state.charge(key.hash(), Work::Check);
            let row = if visitor.aborted { &mut row.clone() } else { &mut row };
            if context.runner.check(key, visitor.request, trace, row) != Verdict::Same {
                return None;
            }
        }
        Some(row)
    }

    fn disperse(&mut self, timelines: &mut Timelines) {
        let timeline = self.timeline;
        timelines.reclaim(timeline);
        self.visits().for_each(|(visitor, trace)| timelines.put(timeline, *visitor, trace, None));
    }

    /// In order.
    fn visits(&mut self) -> impl Iterator<Item = (&Visitor, &[u8])> {
        self.arrivals.sort_by_key(Arrival::order);
        let by_transaction = self.arrivals.chunk_by(|a, b| a.order() == b.order());
        by_transaction.filter_map(|arrivals| match arrivals.last()? {
            Arrival::Visit(visitor, trace) => Some((visitor, &self.traces[trace.clone()])),
            Arrival::Retraction(_) => None,
        })
    }
}
