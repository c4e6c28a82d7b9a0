//! One worker's two roles in the optimistic lanes: it runs the transactions whose roots it owns, and
//! it keeps the visits to its entities for each [pass](super::pass).

use std::iter::repeat_n;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::attempt::{Scratch, View, dry_run_again};
use super::budget::Budget;
use super::copies::{Copies, Version};
use super::entities::{Entities, Entity, EntityId, RowId};
use super::failures::Failures;
use super::groups::{Groups, Outgoing, PackedGroup};
use super::pass::{Pass, PassInput, Rules};
use super::policy::DeferReason;
use super::{Attempt, Message, Status};
use crate::commit::Context;
use crate::model::encoding::{append, read_all};
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyRef};
use crate::model::map::Spans;
use crate::model::transaction::{DeferralHistory, Lane, Order, PackedTransaction};
use crate::run::{Access, CopyRequest, Run, RunMode, TouchedEntity, first_function};
use crate::state::{State, Work};
use crate::step::failure::{Cause, Chain};
use crate::tuning::TUNING;
use crate::{Abort, FunctionId, RequestHash, Sample, StepSummary, WorkerIndex, limits};

/// What every owner must know of a transaction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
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
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PackedVisit<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    pub(crate) header: VisitHeader,
    #[serde(with = "serde_bytes")]
    trace: &'a [u8],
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
    /// The visit's additions, or an empty range if it does anything else.
    pub(super) additions: Range<u32>,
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
    pub(super) fn new(
        (from, header, trace): (WorkerIndex, VisitHeader, &[u8]),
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
            additions: 0..0,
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
#[derive(Serialize, Deserialize)]
pub(super) struct Sent<'a> {
    #[serde(borrow)]
    pub(super) key: KeyRef<'a>,
    pub(super) extent: CopyExtent,
    spans: Spans<'a>,
    may_write: bool,
    /// The copy on which it ran.
    pub(super) copy: Option<Version>,
    #[serde(with = "serde_bytes")]
    pub(super) trace: &'a [u8],
}

/// What the ranges above point into.
#[derive(Default)]
pub(super) struct Arena {
    pub(super) visits: Vec<Visit>,
    pub(super) traces: Vec<u8>,
    pub(super) additions: Vec<Access>,
    spans: Vec<u8>,
    sent: Vec<u8>,
}

impl Arena {
    pub(super) fn sent(
        &self,
        local: &LocalTransaction,
    ) -> impl Iterator<Item = Sent<'_>> + use<'_> {
        read_all(&self.sent[local.sent.clone()])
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
        for Sent { key, extent, spans, may_write, .. } in self.sent(local) {
            local.attempt.footprint.push(CopyRequest { key, extent, spans, may_write });
        }
    }

    /// Records a run's visits to this worker's entities, each as valid on the current row.
    pub(super) fn file(
        &mut self,
        run: &mut Run,
        entities: &mut Entities,
        state: &State,
    ) -> Range<usize> {
        let first = self.visits.len();
        for (key, touch) in run.touches.iter_mut().filter(|(key, _)| state.owns(key)) {
            let entity = entities.open(key.as_ref(), state);
            let (before, may_write) = (entities[entity].current, touch.may_write());
            let after = match touch.written().is_some_and(|row| row != entities.row(before)) {
                true => entities.add(touch.copy.take().expect("it was written").row),
                false => before,
            };
            entities[entity].visits += 1;
            entities[entity].is_root |= touch.trace.is_empty();
            let (function, extent, trace) = (touch.function, touch.extent, self.keep(&touch.trace));
            let first = self.additions.len() as u32;
            let adds = |all: &&[Access]| all.iter().all(|access| matches!(access, Access::Add(..)));
            self.additions.extend(touch.accesses.known().filter(adds).unwrap_or_default());
            let (additions, validated) =
                (first..self.additions.len() as u32, Some((before, after)));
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
                additions,
                validated,
            });
        }
        first..self.visits.len()
    }

    fn keep(&mut self, trace: &[u8]) -> Range<usize> {
        self.traces.extend_from_slice(trace);
        self.traces.len() - trace.len()..self.traces.len()
    }
}

/// The [`VisitHeader::allowance`] that a run can give.
pub(super) fn allowance(run: &Run) -> u8 {
    let each = (limits::TRANSACTION_BYTES - run.size) / run.touches.len();
    (each + 1).ilog2() as u8
}

/// A visit's accesses, if it may go in a group, and the bytes that its allowance leaves for small
/// fields.
fn for_group<'a>(
    key: &EntityKey,
    touch: &'a TouchedEntity,
    allowance: u8,
    copies: &Copies,
) -> Option<(&'a [Access], usize)> {
    let (accesses, room) = (touch.accesses.known()?, (1usize << allowance) - 1);
    let Some(copy) = &touch.copy else { return Some((accesses, room)) };
    // The owner compares with the row that it lent, which transactions here may have changed since.
    let is_as_lent = |access: &Access| match access {
        Access::Read(field) => copy.row.has_same(*field, copies.received(key)),
        Access::Add(..) => true,
    };
    accesses.iter().all(is_as_lent).then_some((accesses, room.checked_sub(copy.weight())?))
}

fn view(entities: &mut Entities, copies: &Copies) -> impl View {
    |key: &EntityKey, state: &State| match state.owns(key) {
        true => Some(entities.current(key.as_ref(), state).clone()),
        false => copies.read(key),
    }
}

#[derive(Default)]
pub(super) struct Optimistic {
    pub(super) copies: Copies,
    /// This list and `remote_visits` are both sorted by order.
    local: Vec<LocalTransaction>,
    remote_visits: Vec<RemoteVisit>,
    outgoing: Outgoing,
    groups: Groups,
    arena: Arena,
    failures: Failures,
    has_postponed: bool,
}

impl Optimistic {
    /// Runs each transaction on what those before it have left on this worker, and sends its visits.
    pub(super) fn run(
        &mut self,
        transactions: &[PackedTransaction],
        entities: &mut Entities,
        cx: &mut Context,
    ) {
        self.local.reserve(transactions.len());
        self.arena.visits.reserve(transactions.len() * 2);
        let deferred = transactions.iter().take_while(|it| it.order.lane() != Lane::New);
        let mut waiting =
            Vec::from_iter(deferred.filter(|it| it.history.waits > 0).map(|it| it.request));
        waiting.sort_unstable();
        for some in transactions.chunks(TUNING.state.prefetch_batch) {
            cx.state.warm(some.iter().map(|packed| packed.root.hash()));
            some.iter().for_each(|packed| _ = entities.open(packed.root, cx.state));
        }
        let budget = &mut Budget::new(
            cx.runner.monitor.elapsed(),
            !cx.directives.is_replay(),
            cx.policy.epoch_wait,
        );
        let scratch = &mut Scratch::default();
        for packed in transactions {
            // Its ID's owner is about to cancel this repeat, which would use up the new calls' time.
            if packed.order.lane() == Lane::New && waiting.binary_search(&packed.request).is_ok() {
                continue;
            }
            let PackedTransaction {
                order,
                request,
                history: DeferralHistory { is_traced, .. },
                ..
            } = *packed;
            let chain = (request.short() as u32).to_le_bytes();
            let header =
                VisitHeader { order, request, chain, aborted: false, allowance: 0, is_traced };
            let mut local = LocalTransaction {
                attempt: Attempt::new(packed, cx),
                header,
                visits: 0..0,
                sent: 0..0,
            };
            if let Some(run) = self.first_run(&mut local.attempt, scratch, budget, entities, cx) {
                self.adopt(&mut local, run, entities, cx);
            }
            self.local.push(local);
        }
        std::mem::take(&mut self.outgoing).send(cx);
        self.report_end(cx);
    }

    fn first_run(
        &self,
        attempt: &mut Attempt,
        scratch: &mut Scratch,
        budget: &mut Budget,
        entities: &mut Entities,
        cx: &mut Context,
    ) -> Option<Run> {
        let view = &mut view(entities, &self.copies);
        if attempt.status != Status::Ready || attempt.is_suspect {
            attempt.dry_run_deferred(RunMode::Optimistic, view, scratch, budget, cx);
            return None;
        }
        let reason = match budget.admit(attempt.budget_key()) {
            Err(cause) => DeferReason::Failed(cause),
            Ok(()) if !attempt.must_finish && cx.policy.is_slow_repeat(&attempt.transaction) => {
                DeferReason::Failed(Cause::Busy)
            }
            Ok(()) => match attempt.try_run(RunMode::Optimistic, view, scratch, budget, cx) {
                Ok(run) => return Some(run),
                Err(missing) => missing.reason(|key, extent| {
                    cx.state.owns(key) || self.copies.has(key.as_ref(), extent)
                }),
            },
        };
        attempt.defer_or_shed(reason, cx);
        None
    }

    fn adopt(
        &mut self,
        local: &mut LocalTransaction,
        mut run: Run,
        entities: &mut Entities,
        cx: &mut Context,
    ) {
        let Self { arena, copies, outgoing, .. } = self;
        (local.header.aborted, local.header.allowance) = (run.aborted(), allowance(&run));
        local.visits = arena.file(&mut run, entities, cx.state);
        local.keep_diagnostics(&mut run, cx);
        let visits = &arena.visits[local.visits.clone()];
        for visit in visits.iter().filter(|_| !local.header.aborted) {
            entities[visit.entity].current = visit.validated.expect("it has just run").1;
        }
        if entities[visits[0].entity].is_written() {
            local.header.chain = (local.attempt.transaction.root.hash() as u32).to_le_bytes();
        }
        let first = arena.sent.len();
        for (key, touch) in run.touches.iter().filter(|(key, _)| !cx.state.owns(key)) {
            let (extent, may_write, trace) = (touch.extent, touch.may_write(), &touch.trace[..]);
            let copy = touch.copy.as_ref().and_then(|_| copies.version(key));
            let spans = touch.map_reads.spans();
            append(
                &mut arena.sent,
                &Sent { key: key.as_ref(), extent, spans, may_write, copy, trace },
            );
            let mut is_read = touch.is_read;
            if let Some((accesses, room)) = for_group(key, touch, local.header.allowance, copies) {
                is_read |= accesses.iter().any(|access| matches!(access, Access::Read(_)));
                outgoing.push(key.as_ref(), local.header, accesses, room, trace);
            } else {
                let visit = PackedVisit { key: key.as_ref(), header: local.header, trace };
                cx.outbox.send(cx.state.owner(key.hash()), &Message::Visit(visit));
            }
            if is_read {
                copies.note_reader(key);
            }
            if let Some(row) = touch.written().filter(|_| !local.header.aborted) {
                copies.write(key, row.clone());
            }
        }
        local.sent = first..arena.sent.len();
        local.attempt.status = Status::Finished(cx.runner.discard(run).expect("it ran to its end"));
    }

    /// Makes the second dry runs of the transactions that have received more copies.
    pub(super) fn dry_run_again(&mut self, entities: &mut Entities, cx: &mut Context) {
        let view = &mut view(entities, &self.copies);
        dry_run_again(self.local.iter_mut().map(|local| &mut local.attempt), view, cx);
    }

    /// Records other workers' visits, which all arrive in one step.
    pub(super) fn receive(
        &mut self,
        visits: &[(WorkerIndex, PackedVisit)],
        entities: &mut Entities,
        state: &State,
    ) {
        assert!(visits.is_empty() || self.remote_visits.is_empty(), "visits came twice");
        let mut sorted = Vec::from_iter(visits.iter().map(|it| (it.1.header.order, it)));
        sorted.sort_by_key(|(order, _)| *order);
        self.remote_visits.reserve(sorted.len());
        entities.reserve(sorted.len());
        for some in sorted.chunks(TUNING.state.prefetch_batch) {
            let hashes = some.iter().map(|(_, (_, visit))| visit.key.hash());
            state.warm(hashes.filter(|hash| !entities.may_have(*hash)));
            for &(_, &(from, PackedVisit { key, header, trace })) in some {
                let entity = entities.open(key, state);
                entities[entity].visits += 1;
                self.remote_visits.push(RemoteVisit::new(
                    (from, header, trace),
                    entity,
                    &mut self.arena,
                ));
            }
        }
    }

    pub(super) fn receive_groups(
        &mut self,
        groups: &[(WorkerIndex, PackedGroup)],
        entities: &mut Entities,
        state: &mut State,
    ) {
        for some in groups.chunks(TUNING.state.prefetch_batch) {
            let hashes = some.iter().map(|(_, group)| group.key.hash());
            state.warm(hashes.filter(|hash| !entities.may_have(*hash)));
            for (from, group) in some {
                state.charge(group.key.hash(), Work::Check);
                let entity = entities.open(group.key, state);
                self.groups.receive(*from, group, entity, entities);
            }
        }
    }

    /// Takes in what all workers announced in the last step.
    pub(super) fn hear(&mut self, summary: &StepSummary) {
        for &order in &summary.cancelled {
            self.failures.note_alone(order, Cause::Conflict);
            if let Some(local) = self.find(order) {
                local.attempt.status = Status::Elsewhere;
            }
        }
        summary.failures.iter().for_each(|failure| self.failures.note(*failure));
        summary.end.into_iter().for_each(|order| self.end_at(order));
    }

    /// Gives a transaction the abort that an owner has found in one of its visits.
    pub(super) fn abort(&mut self, order: Order, abort: Abort) {
        let local = self.find(order).expect("a visit comes from the worker that ran it");
        if let Status::Finished(outcome) = &mut local.attempt.status
            && !local.sent.is_empty()
        {
            *outcome = Err(Box::new(abort));
        }
    }

    pub(super) fn pass(&mut self, rules: Rules, entities: &mut Entities, cx: &mut Context) {
        let Self { local, remote_visits, groups, arena, failures, copies, .. } = self;
        let input = PassInput { local, remote_visits, entities, groups, arena, failures, copies };
        self.has_postponed = Pass::make(rules, input, cx);
        self.report_end(cx);
    }

    /// The first transaction that is left out, with all that follow it.
    pub(super) fn end(&self) -> Order {
        self.failures.end
    }

    /// Whether a pass skips this transaction's visits.
    pub(super) fn leaves_out(&self, order: Order, chain: Chain) -> bool {
        self.failures.against(order, chain) > Some(Cause::Aborts)
    }

    pub(super) fn end_at(&mut self, order: Order) {
        self.failures.end = self.failures.end.min(order);
    }

    pub(super) fn has_postponed(&self) -> bool {
        self.has_postponed
    }

    pub(super) fn attempts(&mut self) -> impl Iterator<Item = &mut Attempt> {
        self.local.iter_mut().map(|local| &mut local.attempt)
    }

    /// The hot entities that nobody wrote, each with a worker whose visits had to be run. With a
    /// copy, that worker's next visits would go in a group. It uses no result, so it would never
    /// request one.
    pub(super) fn worth_lending<'a>(
        &'a self,
        entities: &'a Entities,
    ) -> impl Iterator<Item = (WorkerIndex, &'a EntityKey)> {
        let is_worth =
            |entity: &Entity| entity.visits >= TUNING.commit.hot_visits && !entity.is_written();
        let remote_visits = self
            .remote_visits
            .iter()
            .filter(move |remote| is_worth(&entities[remote.visit.entity]));
        remote_visits.map(|remote| (remote.from, entities.key(remote.visit.entity)))
    }

    pub(super) fn sample(&self, seed: u64, entities: &Entities) -> Vec<Sample> {
        let visits =
            self.arena.visits.iter().chain(self.remote_visits.iter().map(|remote| &remote.visit));
        let grouped = self.groups.counts().flat_map(|(entity, count)| repeat_n(entity, count));
        let sample = Sample::among(visits.map(|visit| visit.entity).chain(grouped), seed);
        sample.map(|entity| Sample(entities.key(entity).clone())).collect()
    }

    /// In a replay no transaction may pass one that has yet to finish.
    fn report_end(&self, cx: &mut Context) {
        if cx.directives.is_replay() {
            let attempts = self.local.iter().map(|local| &local.attempt);
            let unfinished = attempts.filter(|it| it.must_finish && it.status == Status::Ready);
            let mut orders = unfinished.map(|attempt| attempt.transaction.order);
            cx.outbox.summary.end = orders.next().filter(|order| *order < self.end());
        }
    }

    fn find(&mut self, order: Order) -> Option<&mut LocalTransaction> {
        let at = self.local.binary_search_by_key(&order, |local| local.header.order).ok()?;
        Some(&mut self.local[at])
    }
}
