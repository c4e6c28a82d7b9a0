//! Forecasts: each transaction gets the row of a hot entity as it will be at its own place in the order.
//!
//! Transactions that each take a number from one entity all assume the same answer, so all but one would fail.
//! Instead they are deferred, and send the entity's owner the visits that they *intend*. In the next opening the
//! owner runs just those, in order, and sends each transaction the row that the ones before it leave. Everything
//! else runs at the roots, in parallel.
//!
//! ```text
//! epoch  at the roots                                         at the pool's owner
//!   1    A, B and C each run on the number 7. B's card is
//!        declined. They are deferred, and say what they intend
//!   2                                                         A gets 7. B gets 8, and will abort. C gets 8
//!        They run on their forecasts                          Their visits are valid
//! ```
//!
//! A forecast is only a [prediction](crate::run::Origin), since the owner validates each visit as usual. If a
//! transaction does not do as it intended, the visits after it fail, and they ask again. So one whose function has
//! lately aborted first makes a run on copies of its other entities, which costs it an epoch.
//!
//! All other runs get the row that the last forecast leaves. A search so goes on to the next section as soon as
//! this one is promised to others.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::budget::BudgetKey;
use super::context::Context;
use super::copies::{Copies, Version};
use super::entities::{Entities, EntityId, RowId};
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap, KeyRef};
use crate::model::map::Spans;
use crate::model::row::{PackedRow, Row};
use crate::model::transaction::{Lane, Order, Transaction};
use crate::run::{Origin, Rehearsal, Run, TouchedEntity, first_function};
use crate::state::{State, Work};
use crate::step::allocation::{Allocation, Fate};
use crate::tuning::TUNING;
use crate::{Client, RequestHash, WorkerIndex, limits};

/// What a transaction will do at allocators, if its next run is like its last.
pub(crate) struct Intent {
    /// Each entity, with a trace.
    visits: Vec<(EntityKey, Vec<u8>)>,
    aborts: bool,
    pub(super) is_complete: bool,
    /// It probably knows whether it will abort.
    is_sure: bool,
}

impl Intent {
    /// `None` if the run has allocated nothing, or its transaction is to get no forecast.
    #[inline]
    pub(super) fn of(run: &Run, transaction: &Transaction, cx: &mut Context) -> Option<Box<Self>> {
        if cx.policy.allocators.are_none() { None } else { Self::find(run, transaction, cx) }
    }

    #[inline(never)]
    fn find(run: &Run, transaction: &Transaction, cx: &mut Context) -> Option<Box<Self>> {
        let Transaction { order, function, history, .. } = *transaction;
        if cx.directives.is_replay()
            || order.lane() == Lane::Serial
            || history.intents >= TUNING.forecasts.max_intents
            || history.must_free
            || history.is_slow
            || !cx.runner.may_guess(transaction)
        {
            return None;
        }
        let allocators = &mut cx.policy.allocators;
        let writes = |touch: &TouchedEntity| {
            let is_unknown = touch.is_incomplete() || touch.origin == Origin::Typical;
            touch.written().is_some() || is_unknown && touch.may_write()
        };
        // A write whose result is not used changes the answers too.
        let visits = run.touches.iter().filter(|(key, touch)| {
            !touch.trace.is_empty()
                && writes(touch)
                && (touch.is_read && allocators.includes(touch.function)
                    || order.lane() == Lane::Retry && allocators.is_reserved(key.hash()))
        });
        let visits = Vec::from_iter(visits.map(|(key, touch)| (key.clone(), touch.trace.clone())));
        if visits.is_empty() {
            return None;
        }
        let (aborts, is_complete) = (run.aborted(), run.outcome.is_some());
        if aborts {
            allocators.note_abort(function);
        }
        let is_sure = is_complete && history.has_copies || !allocators.may_abort(function);
        Some(Box::new(Self { visits, aborts, is_complete, is_sure }))
    }

    /// What to send to the owners of its entities, if the transaction is deferred to its root.
    pub(crate) fn requests<'a>(
        &'a self,
        transaction: &'a Transaction,
    ) -> impl Iterator<Item = ForecastRequest<'a>> {
        self.visits.iter().filter(|_| self.is_sure).map(|(key, trace)| ForecastRequest {
            key: key.as_ref(),
            call: IntendedCall {
                order: transaction.order.deferred(Lane::Retry),
                request: transaction.request,
                client: transaction.history.client,
                aborts: self.aborts,
            },
            trace,
        })
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ForecastRequest<'a> {
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    call: IntendedCall,
    #[serde(with = "serde_bytes")]
    trace: &'a [u8],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct IntendedCall {
    /// Its place in the next epoch.
    order: Order,
    request: RequestHash,
    client: Client,
    aborts: bool,
}

/// A forecast on its way to the worker that runs its transaction.
#[derive(Serialize, Deserialize)]
pub(crate) struct Forecast<'a> {
    order: Order,
    #[serde(borrow)]
    pub(crate) key: KeyRef<'a>,
    row: PackedRow<'a>,
}

/// What an owner has been asked for.
#[derive(Default)]
pub(crate) struct ForecastRequests(KeyMap<Vec<Asked>>);

struct Asked {
    from: WorkerIndex,
    call: IntendedCall,
    trace: Box<[u8]>,
}

impl ForecastRequests {
    pub(crate) fn add(&mut self, from: WorkerIndex, request: ForecastRequest) {
        let ForecastRequest { key, call, trace } = request;
        let at = self.0.find_ref(key).unwrap_or_else(|| self.0.push(key.to_key(), Vec::new()));
        self.0[at].push(Asked { from, call, trace: trace.into() });
    }

    /// Sends other workers their forecasts, and returns the rest. It must follow the loans to the serial lane.
    pub(super) fn answer(
        mut self,
        cx: &mut Context,
        send: impl Fn(&mut Context, WorkerIndex, Forecast),
    ) -> Forecasts {
        let (mut forecasts, budget) = (Forecasts::default(), &mut cx.new_budget());
        // A lone transaction needs only the usual copy.
        for (key, all) in self.0.iter_mut().filter(|(_, all)| all.len() > 1) {
            all.sort_unstable_by_key(|asked| asked.call.order);
            let (entity, function) = (key.hash(), first_function(&all[0].trace));
            let (mut row, mut served) = (cx.state.read(key), 0);
            let (mut first_answer, mut answers_differ) = (None, false);
            let mut is_fit = !cx.lent.is_being_written(key);
            for &Asked { from, call, ref trace } in all.iter() {
                let IntendedCall { order, request, client, aborts } = call;
                let budget_key = BudgetKey { entity, flow: (first_function(trace), client), order };
                if !is_fit || !budget.has_room(budget_key) {
                    break;
                }
                if cx.directives.suspects(request)
                    || cx.directives.sheds_visit(request, budget_key.flow.0)
                {
                    continue;
                }
                let rehearsal = cx.runner.rehearse(key, request, trace, &row);
                let output = rehearsal.as_ref().map_or(0, |it| it.output);
                budget.charge(budget_key, cx.runner.monitor.elapsed(), output);
                cx.state.charge(entity, Work::Check);
                // Large values come from the usual copy, so they must be the same for everyone.
                let is_light = row.value_bytes(CopyExtent::ALL) <= TUNING.commit.lend_whole_bytes;
                let Some(Rehearsal { after, spans, answer, .. }) = rehearsal
                    .filter(|it| is_light || it.after.large_changes(&row).next().is_none())
                else {
                    is_fit = false;
                    break;
                };
                answers_differ |= *first_answer.get_or_insert(answer) != answer;
                served += 1;
                if from == cx.state.me {
                    forecasts.add(order, key.clone(), row.clone());
                } else {
                    let extent = if is_light { CopyExtent::ALL } else { CopyExtent::Row };
                    let row = row.pack(extent, Spans(&spans), limits::RANGE_BYTES);
                    send(cx, from, Forecast { order, key: key.as_ref(), row });
                }
                if !aborts {
                    row = after;
                }
            }
            let unserved = if is_fit { 0 } else { all.len() as u32 - served };
            let fates = [(served, Fate::Forecast { answers_differ }), (unserved, Fate::NoForecast)];
            for (visits, fate) in fates.into_iter().filter(|(visits, _)| *visits > 0) {
                cx.outbox.summary.allocations.push(Allocation { entity, function, visits, fate });
            }
            if served > 0 {
                forecasts.last.push(key.clone(), row);
            }
            cx.stats.forecasts += u64::from(served);
        }
        forecasts
    }
}

/// The forecasts for one worker's transactions.
#[derive(Default)]
pub(super) struct Forecasts {
    rows: BTreeMap<Order, Vec<(EntityKey, Row)>>,
    /// This worker's entities, as all their forecast visits leave them.
    last: KeyMap<Row>,
}

/// What a forecast stands in for while its transaction runs.
pub(super) struct Replaced {
    pub(super) key: EntityKey,
    place: Place,
}

enum Place {
    Own(EntityId, RowId),
    Copy(Version),
}

impl Forecasts {
    fn add(&mut self, order: Order, key: EntityKey, row: Row) {
        self.rows.entry(order).or_default().push((key, row));
    }

    pub(super) fn receive(&mut self, Forecast { order, key, row }: &Forecast) {
        self.add(*order, key.to_key(), row.unpack());
    }

    pub(super) fn last_row(&self, key: &EntityKey) -> Option<&Row> {
        self.last.get(key)
    }

    /// Lets first runs find this worker's entities as other workers' runs do. Returns whether there are any.
    /// Only a pass puts the real rows back.
    pub(super) fn begin(&self, entities: &mut Entities, state: &State) -> bool {
        for (key, row) in self.last.iter() {
            let entity = entities.open(key.as_ref(), state);
            entities[entity].current = entities.add(row.clone());
        }
        self.last.len() > 0
    }

    /// Puts a transaction's forecasts where its run will find them.
    #[inline]
    pub(super) fn put_in(
        &mut self,
        order: Order,
        (entities, copies): (&mut Entities, &mut Copies),
        state: &State,
    ) -> Vec<Replaced> {
        if self.rows.is_empty() {
            return Vec::new();
        }
        let rows = self.rows.remove(&order).into_iter().flatten();
        Vec::from_iter(rows.filter_map(|(key, row)| {
            if state.owns(&key) {
                let (entity, row) = (entities.open(key.as_ref(), state), entities.add(row));
                let row = std::mem::replace(&mut entities[entity].current, row);
                return Some(Replaced { key, place: Place::Own(entity, row) });
            }
            let version = copies.version(&key)?;
            copies.write(&key, row.with_values_from(copies.received(&key)));
            Some(Replaced { key, place: Place::Copy(version) })
        }))
    }
}

impl Replaced {
    pub(super) fn put_back(self, entities: &mut Entities, copies: &mut Copies) {
        match self.place {
            Place::Own(entity, row) => entities[entity].current = row,
            Place::Copy(version) => copies.go_back(&self.key, version),
        }
    }
}
