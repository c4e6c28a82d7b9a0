//! One worker's two roles in the optimistic lanes: it runs the transactions whose roots it owns, and
//! it keeps the visits to its entities for each [pass](super::pass).

use super::attempt::{MissingInput, Scratch, View, dry_run_again};
use super::budget::Budget;
use super::copies::Copies;
use super::entities::{Entities, Entity};
use super::escrow::Escrow;
use super::failures::Failures;
use super::forecasts::{Forecasts, Intent, Replaced};
use super::groups::{Groups, Outgoing, PackedGroup};
use super::pass::{Pass, PassInput, Rules};
use super::policy::DeferReason;
use super::visits::{
    Arena, LocalTransaction, PackedVisit, RemoteVisit, Sent, VisitHeader, allowance,
};
use super::write_room::Writer;
use super::{Attempt, Message, Status};
use crate::commit::Context;
use crate::model::extent::CopyExtent;
use crate::model::key::EntityKey;
use crate::model::transaction::{DeferralHistory, Lane, Order, PackedTransaction};
use crate::run::{CopyRequest, Origin, Run, RunMode};
use crate::state::{State, Work};
use crate::step::escrow::Totals;
use crate::step::failure::{Cause, Chain};
use crate::tuning::TUNING;
use crate::{Abort, Sample, StepSummary, WorkerIndex};

fn view(entities: &mut Entities, copies: &Copies) -> impl View {
    |key: &EntityKey, state: &State| match state.owns(key) {
        true => Some(entities.current(key.as_ref(), state).clone()),
        false => copies.read(key),
    }
}

/// Whether the run has allocated without a forecast, from an entity for which others have asked.
fn jumps_the_queue(run: &Run, forecasts: &[Replaced], cx: &Context) -> bool {
    run.touches.iter().skip(1).any(|(key, touch)| {
        touch.is_read
            && touch.written().is_some()
            && cx.policy.allocators.is_reserved(key.hash())
            && forecasts.iter().all(|forecast| forecast.key != *key)
    })
}

#[derive(Default)]
pub(super) struct Optimistic {
    pub(super) copies: Copies,
    pub(super) escrow: Escrow,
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
        mut forecasts: Forecasts,
        entities: &mut Entities,
        cx: &mut Context,
    ) {
        let mut all = Vec::with_capacity(transactions.len());
        self.arena.reserve(transactions.len());
        for some in transactions.chunks(TUNING.state.prefetch_batch) {
            cx.state.warm(some.iter().map(|packed| packed.root.hash()));
            some.iter().for_each(|packed| _ = entities.open(packed.root, cx.state));
        }
        let budget = &mut cx.new_budget();
        let scratch = &mut Scratch::default();
        for packed in transactions {
            let PackedTransaction {
                order,
                request,
                history: DeferralHistory { is_traced, client, .. },
                ..
            } = *packed;
            let chain = (request.short() as u32).to_le_bytes();
            let header = VisitHeader {
                order,
                request,
                chain,
                aborted: false,
                allowance: 0,
                is_traced,
                client,
            };
            let local = all.push_mut(LocalTransaction {
                attempt: Attempt::new(packed, cx),
                header,
                visits: 0..0,
                sent: 0..0,
            });
            let began = budget.since;
            let replaced = forecasts.put_in(order, (entities, &mut self.copies), cx.state);
            let attempt = &mut local.attempt;
            if let Some(run) = self.first_run(attempt, &replaced, scratch, budget, entities, cx) {
                let is_slow = budget.since - began > TUNING.commit.slow_run
                    && !cx.runner.slow.knows((request, None));
                self.adopt(local, run, is_slow, entities, cx);
            }
            replaced.into_iter().for_each(|it| it.put_back(entities, &mut self.copies));
        }
        self.local = all;
        std::mem::take(&mut self.outgoing).send(cx);
        self.report_end(cx);
    }

    fn first_run(
        &self,
        attempt: &mut Attempt,
        forecasts: &[Replaced],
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
        let writer = Writer::run(&attempt.transaction);
        let admitted = match forecasts {
            [_, ..] if budget.has_room_for_forecast(attempt.budget_key()) => Ok(()),
            _ => budget.admit(attempt.budget_key(), Some(&mut cx.policy.backlogs)),
        };
        let reason = match admitted {
            Err(cause) => DeferReason::Failed(cause),
            Ok(()) => match attempt.try_run(RunMode::Optimistic, view, scratch, budget, cx) {
                Ok(run) if cx.policy.holds_back(writer, run.removed_bytes(), run.output) => {
                    attempt.learn(run, None, &mut MissingInput::default(), cx);
                    DeferReason::Failed(Cause::Busy)
                }
                Ok(run) if !attempt.transaction.history.must_free => {
                    attempt.intent = Intent::of(&run, &attempt.transaction, cx);
                    if attempt.intent.is_none() || !jumps_the_queue(&run, forecasts, cx) {
                        return Some(run);
                    }
                    attempt.footprint.add(&run);
                    cx.runner.discard(run);
                    DeferReason::Failed(Cause::Conflict)
                }
                Ok(run) => {
                    let frees = run.frees_memory(|key| view(key, cx.state));
                    let is_whole = run.touches.iter().all(|(_, touch)| touch.copy.is_some());
                    attempt.learn(run, None, &mut MissingInput::default(), cx);
                    if is_whole && !frees {
                        attempt.status = Status::Shed;
                        return None;
                    }
                    if frees { DeferReason::Frees } else { DeferReason::Spreads }
                }
                Err(missing) => missing.reason(|key, extent| {
                    let is_new = attempt.transaction.order.lane() == Lane::New;
                    (cx.state.owns(key) && (is_new || cx.lent.has_own_values(key, extent)))
                        || self.copies.has(key.as_ref(), extent)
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
        is_slow: bool,
        entities: &mut Entities,
        cx: &mut Context,
    ) {
        let Self { arena, copies, outgoing, escrow, .. } = self;
        (local.header.aborted, local.header.allowance) = (run.aborted(), allowance(&run));
        local.visits = arena.file(&mut run, entities, cx);
        local.keep_diagnostics(&mut run, cx);
        let visits = &arena.visits[local.visits.clone()];
        for visit in visits.iter().filter(|_| !local.header.aborted) {
            entities[visit.entity].current = visit.validated.expect("it has just run").1;
        }
        if entities[visits[0].entity].is_written() {
            local.header.chain = (local.attempt.transaction.root.hash() as u32).to_le_bytes();
        }
        for (key, touch) in run.touches.iter().filter(|(key, _)| !cx.state.owns(key)) {
            let (extent, may_write, trace) = (touch.extent, touch.may_write(), &touch.trace[..]);
            let is_real = touch.copy.is_some() && touch.origin == Origin::Source;
            let copy = is_real.then(|| copies.version(key)).flatten();
            let spans = touch.map_reads.spans();
            let need = CopyRequest { key: key.as_ref(), extent, spans, may_write };
            arena.note_sent(local, Sent { need, copy, trace });
            let (header, accesses) = (local.header, &touch.accesses);
            // What the allowance leaves for small fields and entries.
            let room = ((1usize << header.allowance) - 1)
                .checked_sub(touch.copy.as_ref().map_or(0, |copy| copy.weight()));
            let is_grouped = room.filter(|_| accesses.commutes()).is_some_and(|room| {
                accesses.only_adds() && escrow.keep(key, &header, accesses.additions(), room)
                    || outgoing.push(key, header, accesses, room, trace)
            });
            if !is_grouped {
                let operations = accesses.recorded().filter(|_| !is_slow);
                let visit = PackedVisit { key: key.as_ref(), header, trace, operations };
                cx.outbox.send(cx.state.owner(key.hash()), &Message::Visit(visit));
            }
            let Some(version) = copy else {
                cx.runner.predictions.note_sent(key, touch);
                continue;
            };
            cx.runner.predictions.offer(key, touch, copies.received(key));
            if !header.aborted {
                cx.runner.predictions.learn(touch, copies.row(version));
                touch.written().into_iter().for_each(|row| copies.write(key, row.clone()));
            }
        }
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
            for &(_, &(from, PackedVisit { key, header, trace, operations })) in some {
                let entity = entities.open(key, state);
                entities[entity].visits += 1;
                self.remote_visits.push(RemoteVisit::new(
                    (from, header, trace),
                    operations,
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
            let hashes = some.iter().map(|(_, group)| group.key().hash());
            state.warm(hashes.filter(|hash| !entities.may_have(*hash)));
            for (from, group) in some {
                state.charge(group.key().hash(), Work::Check);
                let entity = entities.open(group.key(), state);
                self.groups.receive(*from, group, entity, entities);
            }
        }
    }

    /// Takes in what all workers announced in the last step.
    pub(super) fn hear(&mut self, summary: &StepSummary) {
        for &order in &summary.cancelled {
            // Most have not run, so their chains go on. A pass finds what depends on one that has.
            self.failures.note_alone(order, Cause::Conflict);
            if let Some(local) = self.find(order) {
                local.attempt.status = Status::Elsewhere;
            }
        }
        self.failures.note_all(&summary.failures);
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
        let Self { local, remote_visits, groups, arena, failures, copies, escrow, .. } = self;
        let input =
            PassInput { local, remote_visits, entities, groups, arena, failures, copies, escrow };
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

    /// The copies with which other workers' next visits would go in groups that hold. They replace those
    /// that are out of date, and go to workers that use no result, and so would never ask for one.
    pub(super) fn worth_lending<'a>(
        &'a self,
        entities: &'a Entities,
    ) -> impl Iterator<Item = (WorkerIndex, &'a EntityKey, CopyExtent)> {
        let is_worth = move |RemoteVisit { visit, .. }: &&RemoteVisit| {
            let entity: &Entity = &entities[visit.entity];
            entity.visits >= TUNING.commit.hot_visits
                && (!entity.is_written() || entity.groupable == Some(visit.function))
        };
        let hot = self.remote_visits.iter().filter(is_worth);
        let hot = hot.map(|remote| (remote.from, remote.visit.entity, CopyExtent::Row));
        let all = hot.chain(self.groups.outdated(entities));
        all.map(|(to, entity, extent)| (to, entities.key(entity), extent))
    }

    /// What this worker has added to the entities in escrow, if no other transaction fails.
    pub(super) fn totals(&self, entities: &Entities) -> Totals {
        self.escrow.totals(entities, &self.failures)
    }

    /// Ends this epoch's escrow, and notes which entities are fit for the next one's.
    pub(super) fn settle(&self, totals: &Totals, entities: &mut Entities, cx: &mut Context) {
        self.escrow.settle(totals, entities);
        let own = || self.escrow.own().map(|(entity, grant)| (entity, &totals.0[&grant.entity]));
        cx.stats.summed = own().map(|(_, total)| total.visits).sum();
        let min_visits = cx.policy.grantor.min_visits(cx.state.placement.workers);
        let hot = own()
            .filter(|(_, total)| total.visits >= min_visits)
            .map(|(entity, total)| (entity, total.amounts.clone()));
        let fit = hot
            .chain(self.groups.only_adding(min_visits))
            .filter(|(entity, _)| !entities[*entity].was_needed);
        cx.policy.grantor.end_epoch(fit.map(|(entity, amounts)| (entities.key(entity), amounts)));
    }

    pub(super) fn sample(&self, seed: u64, totals: &Totals, entities: &Entities) -> Vec<Sample> {
        let visits =
            self.arena.visits.iter().chain(self.remote_visits.iter().map(|remote| &remote.visit));
        let summed = self
            .escrow
            .own()
            .map(|(entity, grant)| (entity, totals.0[&grant.entity].visits as usize));
        let all = visits.map(|visit| (visit.entity, 1)).chain(self.groups.counts()).chain(summed);
        let named = |(entity, visits)| Sample { key: entities.key(entity).clone(), visits };
        Sample::among(all, seed).map(named).collect()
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
