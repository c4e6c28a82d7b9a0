//! For each entity that a worker owns, the visits of this epoch's transactions, in order.
//!
//! Invariant: a visit that is not stale was run on the row that the visit before it leaves. Whatever
//! would break that marks the visit stale and puts it on the queue.
//!
//! A timeline is a linked list with a cursor. Each step works through it in ascending order, so even
//! a hot entity's costs constant time for each visit.

use serde::{Deserialize, Serialize};

use super::Queue;
use crate::key::{EntityKey, KeyMap, KeyRef};
use crate::row::Row;
use crate::run::Trace;
use crate::state::State;
use crate::transaction::{Handle, Order};
use crate::{RequestHash, Sample};

pub(super) type VisitId = u32;

#[derive(Clone, Copy)]
pub(super) struct TimelineId(u32);

impl TimelineId {
    fn index(self) -> usize {
        self.0 as usize
    }
}

/// So many visits make an entity crowded, unless it is the root of a transaction.
pub(super) const CROWD: u32 = 64;
/// So many visits of its owner's own transactions foretell a crowd.
const OWN_CROWD: u32 = 4;

/// Who visits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Visitor {
    pub(super) order: Order,
    pub(super) request: RequestHash,
    /// Its entry at the worker that runs it.
    pub(super) attempt: Handle,
    /// If so, it leaves the entity as it found it.
    pub(super) aborted: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct PackedVisit<'a> {
    pub(super) visitor: Visitor,
    #[serde(with = "serde_bytes")]
    pub(super) trace: &'a [u8],
}

pub(super) struct Visit {
    pub(super) visitor: Visitor,
    pub(super) trace: Trace,
    /// It has never been run here.
    pub(super) new: bool,
    /// The row that it leaves: a guess, while the transaction is unsettled.
    after: Row,
    stale: bool,
    pub(super) timeline: TimelineId,
    previous: Option<VisitId>,
    next: Option<VisitId>,
}

struct Timeline {
    base: Row,
    /// Any of its visits, near where the last search ended.
    cursor: Option<VisitId>,
    visits: u32,
    is_root: bool,
    checker: Checker,
}

/// Who checks a timeline's visits.
enum Checker {
    /// Each is taken off the queue when it is stale.
    Queue,
    /// A [`Crowd`](super::crowd::Crowd), with the row that its pass left, until anything changes.
    Crowd(Option<Box<Row>>),
}

#[derive(Default)]
pub(super) struct Timelines {
    timelines: KeyMap<Timeline>,
    visits: Vec<Visit>,
    /// The visits that have been stale.
    to_check: Queue<(Order, VisitId)>,
    /// Stale visits to crowded entities that are being kept off the queue.
    postponed: Option<Vec<(Order, VisitId)>>,
}

/// Where a transaction stands in one timeline.
struct Place {
    previous: Option<VisitId>,
    /// The first visit that is not before it, which may be its own.
    next: Option<VisitId>,
}

impl Timelines {
    pub(super) fn with_capacity(visits: usize) -> Self {
        let timelines = KeyMap::with_capacity(visits);
        Self { timelines, visits: Vec::with_capacity(visits), ..Self::default() }
    }

    pub(super) fn reserve(&mut self, timelines: usize, visits: usize) {
        self.timelines.reserve(timelines);
        self.visits.reserve(visits);
    }

    /// Finds or starts the timeline of the entity with this key.
    pub(super) fn open(&mut self, key: KeyRef, state: &State) -> TimelineId {
        let at = self.timelines.find_ref(key).unwrap_or_else(|| {
            let key = key.to_key();
            let base = state.read(&key);
            let checker = Checker::Queue;
            let timeline = Timeline { base, cursor: None, visits: 0, is_root: false, checker };
            self.timelines.push(key, timeline)
        });
        TimelineId(at as u32)
    }

    /// A guess at whether the entity with this hash has one, which reads none of them.
    pub(super) fn may_have(&self, hash: u64) -> bool {
        self.timelines.may_have(hash)
    }

    /// The entity as the epoch found it.
    pub(super) fn base(&self, timeline: TimelineId) -> &Row {
        &self.timelines[timeline.index()].base
    }

    /// The row that a transaction finds.
    pub(super) fn read(&mut self, timeline: TimelineId, order: Order) -> &Row {
        let previous = self.seek(timeline, order).previous;
        self.left_by(previous, timeline)
    }

    /// Adds or replaces a visit. `after` is the row that it leaves, if it has just been run here.
    pub(super) fn put(
        &mut self,
        timeline: TimelineId,
        visitor: Visitor,
        trace: &[u8],
        after: Option<&Row>,
    ) {
        self.void_pass(timeline);
        let place = self.seek(timeline, visitor.order);
        self.timelines[timeline.index()].is_root |= trace.is_empty();
        let (trace, was_run) = (Trace::from_slice(trace), after.is_some());
        let after = after.filter(|_| !visitor.aborted);
        let Some(id) = self.own_visit(&place, visitor.order) else {
            return self.insert(timeline, &place, visitor, trace, after, was_run);
        };
        let visit = &mut self.visits[id as usize];
        (visit.visitor, visit.trace) = (visitor, trace);
        if was_run { self.leave(id, after.cloned()) } else { self.mark(Some(id)) }
    }

    pub(super) fn retract(&mut self, timeline: TimelineId, order: Order) {
        let place = self.seek(timeline, order);
        if let Some(id) = self.own_visit(&place, order) {
            self.remove(id);
        }
    }

    pub(super) fn remove(&mut self, id: VisitId) {
        self.leave(id, None);
        let Visit { previous, next, timeline, .. } = self.visits[id as usize];
        self.void_pass(timeline);
        self.join(previous, next);
        self.timelines[timeline.index()].cursor = previous.or(next);
    }

    /// Records the row that a visit leaves, or `None` for the row that it finds.
    pub(super) fn leave(&mut self, id: VisitId, after: Option<Row>) {
        let after = after.unwrap_or_else(|| self.visit(id).2.clone());
        let visit = &mut self.visits[id as usize];
        (visit.stale, visit.new) = (false, false);
        let disturbed = visit.next.filter(|_| visit.after != after);
        visit.after = after;
        self.mark(disturbed);
    }

    /// Takes the first stale visit off the queue, if it comes before `order`.
    pub(super) fn next_stale(&mut self, order: Order) -> Option<VisitId> {
        loop {
            let (place, id) = self.to_check.first().filter(|(first, _)| *first < order)?;
            self.to_check.pop();
            let visit = &self.visits[id as usize];
            let Timeline { visits, is_root, ref checker, .. } =
                self.timelines[visit.timeline.index()];
            match &mut self.postponed {
                _ if !visit.stale || matches!(checker, Checker::Crowd(_)) => {}
                Some(postponed) if visits >= CROWD && !is_root => postponed.push((place, id)),
                _ => return Some(id),
            }
        }
    }

    /// Starts or stops passing over the stale visits to crowded entities.
    pub(super) fn postpone_crowds(&mut self, postpone: bool) {
        if postpone {
            self.postponed.get_or_insert_default();
        } else {
            self.postponed.take().into_iter().flatten().for_each(|visit| self.to_check.push(visit));
        }
    }

    pub(super) fn first_postponed(&self) -> Option<Order> {
        self.postponed.iter().flatten().map(|(order, _)| *order).min()
    }

    /// Hands the entities that look crowded over to crowds. Gives each with its visits so far.
    pub(super) fn cede_crowded(&mut self) -> Vec<(EntityKey, TimelineId, usize)> {
        let mut crowded = Vec::new();
        for at in 0..self.timelines.len() {
            let Timeline { visits, is_root, .. } = self.timelines[at];
            if visits >= OWN_CROWD && !is_root {
                self.timelines[at].checker = Checker::Crowd(None);
                crowded.push((
                    self.timelines.key(at).clone(),
                    TimelineId(at as u32),
                    visits as usize,
                ));
            }
        }
        crowded
    }

    /// Takes a timeline back from its crowd.
    pub(super) fn reclaim(&mut self, timeline: TimelineId) {
        self.timelines[timeline.index()].checker = Checker::Queue;
        for id in Vec::from_iter(self.ids(timeline)) {
            let visit = &self.visits[id as usize];
            if visit.stale {
                self.to_check.push((visit.visitor.order, id));
            }
        }
    }

    pub(super) fn needs_pass(&self, timeline: TimelineId) -> bool {
        matches!(self.timelines[timeline.index()].checker, Checker::Crowd(None))
    }

    pub(super) fn passed(&mut self, timeline: TimelineId, row: Row) {
        self.timelines[timeline.index()].checker = Checker::Crowd(Some(row.into()));
    }

    pub(super) fn void_pass(&mut self, timeline: TimelineId) {
        if let Checker::Crowd(row) = &mut self.timelines[timeline.index()].checker {
            *row = None;
        }
    }

    /// In order.
    pub(super) fn visits(&self, timeline: TimelineId) -> impl Iterator<Item = (&Visitor, &[u8])> {
        let visits = self.ids(timeline).map(|id| &self.visits[id as usize]);
        visits.map(|visit| (&visit.visitor, &visit.trace[..]))
    }

    /// A visit, with its entity and the row that it finds.
    pub(super) fn visit(&self, id: VisitId) -> (&Visit, &EntityKey, &Row) {
        let visit = &self.visits[id as usize];
        let key = self.timelines.key(visit.timeline.index());
        (visit, key, self.left_by(visit.previous, visit.timeline))
    }

    pub(super) fn sample(&self, seed: u64) -> Vec<Sample> {
        let key = |at: usize| self.timelines.key(self.visits[at].timeline.index()).clone();
        Sample::among(self.visits.len(), seed).map(key).map(Sample).collect()
    }

    /// Each entity as the epoch found it, and as the transactions before `end` leave it.
    pub(super) fn rows(
        &self,
        end: Order,
    ) -> impl Iterator<Item = (&EntityKey, &Row, &Row)> + Clone {
        self.timelines.iter().map(move |(key, Timeline { base, cursor, checker, .. })| {
            if let Checker::Crowd(row) = checker {
                let row = row.as_deref().filter(|_| end == Order::MAX);
                return (key, base, row.expect("a crowd has passed, or dispersed, by the end"));
            }
            let last = walk(&self.visits, *cursor, end).0;
            (key, base, last.map_or(base, |last| &self.visits[last as usize].after))
        })
    }

    pub(super) fn len(&self) -> usize {
        self.timelines.len()
    }

    fn ids(&self, timeline: TimelineId) -> impl Iterator<Item = VisitId> {
        let first = walk(&self.visits, self.timelines[timeline.index()].cursor, Order::MIN).1;
        std::iter::successors(first, |id| self.visits[*id as usize].next)
    }

    fn seek(&mut self, timeline: TimelineId, order: Order) -> Place {
        let cursor = &mut self.timelines[timeline.index()].cursor;
        let (previous, next) = walk(&self.visits, *cursor, order);
        *cursor = previous.or(next);
        Place { previous, next }
    }

    fn own_visit(&self, place: &Place, order: Order) -> Option<VisitId> {
        place.next.filter(|&id| self.visits[id as usize].visitor.order == order)
    }

    fn left_by(&self, visit: Option<VisitId>, timeline: TimelineId) -> &Row {
        visit.map_or(self.base(timeline), |id| &self.visits[id as usize].after)
    }

    fn insert(
        &mut self,
        timeline: TimelineId,
        &Place { previous, next }: &Place,
        visitor: Visitor,
        trace: Trace,
        after: Option<&Row>,
        was_run: bool,
    ) {
        let (id, before) = (self.visits.len() as VisitId, self.left_by(previous, timeline));
        let disturbed = next.filter(|_| after.is_some_and(|after| after != before));
        let after = after.unwrap_or(before).clone();
        let (new, stale) = (!was_run, false);
        self.visits.push(Visit { visitor, trace, new, after, stale, timeline, previous, next });
        self.join(previous, Some(id));
        self.join(Some(id), next);
        self.timelines[timeline.index()].cursor = Some(id);
        self.timelines[timeline.index()].visits += 1;
        self.mark(if was_run { disturbed } else { Some(id) });
    }

    fn join(&mut self, previous: Option<VisitId>, next: Option<VisitId>) {
        if let Some(id) = previous {
            self.visits[id as usize].next = next;
        }
        if let Some(id) = next {
            self.visits[id as usize].previous = previous;
        }
    }

    fn mark(&mut self, visit: Option<VisitId>) {
        if let Some(id) = visit
            && !std::mem::replace(&mut self.visits[id as usize].stale, true)
        {
            self.to_check.push((self.visits[id as usize].visitor.order, id));
        }
    }
}

/// From any visit of a timeline, finds the last one before `order` and the one after that.
fn walk(
    visits: &[Visit],
    from: Option<VisitId>,
    order: Order,
) -> (Option<VisitId>, Option<VisitId>) {
    let is_before = |id: &VisitId| visits[*id as usize].visitor.order < order;
    let (mut previous, mut next) = (from, from.and_then(|id| visits[id as usize].next));
    while let Some(id) = previous.filter(|id| !is_before(id)) {
        (previous, next) = (visits[id as usize].previous, previous);
    }
    while let Some(id) = next.filter(is_before) {
        (previous, next) = (next, visits[id as usize].next);
    }
    (previous, next)
}
