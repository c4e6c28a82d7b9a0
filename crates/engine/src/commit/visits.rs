//! What a worker keeps of the transactions in the optimistic lanes, and of their visits.

use super::Attempt;
use super::copies::Version;
use super::entities::{Entities, EntityId, RowId};
use crate::commit::Context;
use crate::model::encoding::{join, take};
use crate::model::extent::CopyExtent;
use crate::model::key::KeyRef;
use crate::model::map::Spans;
use crate::model::transaction::Order;
use crate::run::{Addition, CopyRequest, Footprint, Operations, Run, first_function};
use crate::step::failure::Chain;
use crate::tuning::TUNING;
use crate::{Abort, Client, FunctionId, RequestHash, WorkerIndex};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteArray;
use std::ops::Range;

/// What every owner must know of a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "ByteArray<33>", into = "ByteArray<33>")]
pub(crate) struct VisitHeader {
    pub(crate) order: Order,
    pub(super) request: RequestHash,
    pub(super) chain: Chain,
    /// Its run aborted, so it leaves every entity as it found it.
    pub(super) aborted: bool,
    /// The size of each visit must fit in this many bits. The visits together then stay within the
    /// transaction's limit, although no worker sees all of them.
    pub(super) allowance: u8,
    /// Its gateway wants a span for each function.
    pub(super) is_traced: bool,
    pub(super) client: Client,
}

impl From<VisitHeader> for ByteArray<33> {
    #[inline]
    fn from(
        VisitHeader { order, request, chain, aborted, allowance, is_traced, client }: VisitHeader,
    ) -> Self {
        let rest = [aborted.into(), allowance, is_traced.into()];
        join([
            &order.0.to_le_bytes(),
            &request.0.to_le_bytes(),
            &chain,
            &rest,
            &client.0.to_le_bytes(),
        ])
    }
}

impl From<ByteArray<33>> for VisitHeader {
    #[inline]
    fn from(bytes: ByteArray<33>) -> Self {
        let rest = &mut &bytes[..];
        let order = Order(i64::from_le_bytes(take(rest)));
        let (request, chain) = (RequestHash(u128::from_le_bytes(take(rest))), take(rest));
        let [aborted, allowance, is_traced] = take(rest);
        let client = Client(u16::from_le_bytes(take(rest)));
        let (aborted, is_traced) = (aborted != 0, is_traced != 0);
        Self { order, request, chain, aborted, allowance, is_traced, client }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedVisit<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(crate) header: VisitHeader,
    #[serde(with = "serde_bytes")]
    pub(super) trace: &'a [u8],
    /// If its sender has run its functions.
    pub(super) operations: Option<Operations<'a>>,
}

/// All that one transaction does on one of this worker's entities.
#[derive(Clone)]
pub(super) struct Visit {
    pub(super) entity: EntityId,
    pub(super) function: FunctionId,
    pub(super) extent: CopyExtent,
    /// What it read of sorted maps, if its transaction ran here.
    spans: Range<u32>,
    pub(super) may_write: bool,
    /// Empty for a root.
    pub(super) trace: Range<usize>,
    /// What it did when it first ran, if that is known.
    operations: Option<Range<u32>>,
    /// The visit's additions, or an empty range if it does anything else.
    additions: Range<u32>,
    /// A check has run its functions, and may have left diagnostics that only another can replace.
    pub(super) was_run: bool,
    /// The row on which the visit was last validated, and the row that it then left.
    pub(super) validated: Option<(RowId, RowId)>,
}

/// A visit from another worker.
pub(super) struct RemoteVisit {
    pub(super) header: VisitHeader,
    pub(super) from: WorkerIndex,
    pub(super) visit: Visit,
    /// If set, the visit is valid only as long as it aborts in this way.
    pub(super) abort: Option<Box<Abort>>,
}

impl RemoteVisit {
    #[inline]
    pub(super) fn new(
        (from, header, trace): (WorkerIndex, VisitHeader, &[u8]),
        operations: Option<Operations>,
        entity: EntityId,
        arena: &mut Arena,
    ) -> Self {
        let (function, trace) = (first_function(trace), arena.keep(trace));
        let visit = Visit {
            entity,
            function,
            extent: CopyExtent::Row,
            spans: 0..0,
            may_write: true,
            trace,
            operations: operations.map(|it| arena.keep_operations(it)),
            additions: 0..0,
            was_run: false,
            validated: None,
        };
        Self { header, from, visit, abort: None }
    }
}

/// A transaction that runs here.
pub(super) struct LocalTransaction {
    pub(super) attempt: Attempt,
    pub(super) header: VisitHeader,
    /// Its latest run's visits to this worker's entities, the root first.
    pub(super) visits: Range<usize>,
    /// Its visits to other workers. Without any, its outcome can change without an announcement.
    pub(super) sent: Range<usize>,
}

impl LocalTransaction {
    /// Keeps the diagnostics of a run that has become its latest.
    #[inline]
    pub(super) fn keep_diagnostics(&self, run: &mut Run, cx: &mut Context) {
        let is_own = |entity| cx.state.owner(entity) == cx.state.me;
        cx.diagnostics.note_run(self.attempt.name(), &mut run.recording, is_own);
    }
}

/// What is kept of a visit to another worker.
pub(super) struct Sent<'a> {
    /// What its transaction needs of the entity, if it is deferred.
    pub(super) need: CopyRequest<'a>,
    /// The copy on which it ran.
    pub(super) copy: Option<Version>,
    pub(super) trace: &'a [u8],
}

/// What the ranges above point into.
#[derive(Default)]
pub(super) struct Arena {
    pub(super) visits: Vec<Visit>,
    pub(super) traces: Vec<u8>,
    operations: Vec<u8>,
    additions: Vec<Addition>,
    spans: Vec<u8>,
    /// These two have an entry for each [`Sent`].
    needs: Footprint,
    sent: Vec<(Option<Version>, Range<usize>)>,
}

impl Arena {
    /// Makes room for so many transactions, so that nothing is copied as it grows.
    pub(super) fn reserve(&mut self, transactions: usize) {
        let visits = transactions * TUNING.commit.usual_visits;
        self.visits.reserve(transactions * 2);
        self.traces.reserve(visits * TUNING.commit.usual_trace_bytes);
        self.needs.reserve(visits);
        self.sent.reserve(visits);
    }

    pub(super) fn sent(
        &self,
        local: &LocalTransaction,
    ) -> impl Iterator<Item = Sent<'_>> + use<'_> {
        local.sent.clone().map(|at| {
            let (copy, trace) = self.sent[at].clone();
            Sent { need: self.needs.get(at), copy, trace: &self.traces[trace] }
        })
    }

    /// Adds a visit to those of the transaction that ran last.
    #[inline]
    pub(super) fn note_sent(
        &mut self,
        local: &mut LocalTransaction,
        Sent { need, copy, trace }: Sent,
    ) {
        let trace = self.keep(trace);
        self.needs.push(need);
        self.sent.push((copy, trace));
        local.sent = self.sent.len() - 1 - local.sent.len()..self.sent.len();
    }

    pub(super) fn operations(&self, visit: &Visit) -> Option<Operations<'_>> {
        let Range { start, end } = visit.operations.clone()?;
        Some(Operations(&self.operations[start as usize..end as usize]))
    }

    pub(super) fn additions(&self, visit: &Visit) -> &[Addition] {
        &self.additions[visit.additions.start as usize..visit.additions.end as usize]
    }

    /// Adds the entities of its latest run to a transaction's footprint.
    pub(super) fn add_footprint(&self, local: &mut LocalTransaction, entities: &Entities) {
        for &Visit { entity, extent, ref spans, may_write, .. } in
            &self.visits[local.visits.clone()]
        {
            let key = entities.key(entity).as_ref();
            let spans = Spans(&self.spans[spans.start as usize..spans.end as usize]);
            local.attempt.footprint.push(CopyRequest { key, extent, spans, may_write });
        }
        self.sent(local).for_each(|sent| local.attempt.footprint.push(sent.need));
    }

    /// Records a run's visits to this worker's entities, each as valid on the current row.
    pub(super) fn file(
        &mut self,
        run: &mut Run,
        entities: &mut Entities,
        cx: &mut Context,
    ) -> Range<usize> {
        let (first, aborted, state) = (self.visits.len(), run.aborted(), &*cx.state);
        for (key, touch) in run.touches.iter_mut().filter(|(key, _)| state.owns(key)) {
            let entity = entities.open(key.as_ref(), state);
            let (before, may_write) = (entities[entity].current, touch.may_write());
            if !touch.trace.is_empty() && !aborted {
                cx.runner.predictions.learn(touch, entities.row(before));
            }
            let after = match touch.written().is_some_and(|row| row != entities.row(before)) {
                true => entities.add(touch.copy.take().expect("it was written").row),
                false => before,
            };
            entities[entity].visits += 1;
            entities[entity].is_root |= touch.trace.is_empty();
            let (function, extent, trace) = (touch.function, touch.extent, self.keep(&touch.trace));
            let (accesses, validated) = (&touch.accesses, Some((before, after)));
            let operations = accesses.recorded().map(|it| self.keep_operations(it));
            let first = self.additions.len() as u32;
            if accesses.only_adds() {
                self.additions.extend(accesses.additions());
            }
            let additions = first..self.additions.len() as u32;
            if accesses.commutes_with_a_copy() {
                entities[entity].groupable = Some(function);
            }
            let first = self.spans.len() as u32;
            self.spans.extend_from_slice(touch.map_reads.spans().0);
            let spans = first..self.spans.len() as u32;
            self.visits.push(Visit {
                entity,
                function,
                extent,
                spans,
                may_write,
                trace,
                operations,
                additions,
                was_run: false,
                validated,
            });
        }
        first..self.visits.len()
    }

    fn keep_operations(&mut self, Operations(encoded): Operations) -> Range<u32> {
        self.operations.extend_from_slice(encoded);
        (self.operations.len() - encoded.len()) as u32..self.operations.len() as u32
    }

    fn keep(&mut self, trace: &[u8]) -> Range<usize> {
        self.traces.extend_from_slice(trace);
        self.traces.len() - trace.len()..self.traces.len()
    }
}

/// The [`VisitHeader::allowance`] that a run can give.
pub(super) fn allowance(run: &Run) -> u8 {
    // A function may go on writing after an abort, and so pass the limit.
    let each = run.limit.saturating_sub(run.size) / run.touches.len();
    (each + 1).ilog2() as u8
}
