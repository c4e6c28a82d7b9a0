//! How a timer's transaction begins: it reads its own entry, and calls its function if that is unchanged.
//! Also how a run learns the number of an entity's timers.

use super::Execution;
use crate::model::job;
use crate::model::key::EntityKey;
use crate::model::timer::{CANCELLED, DueTimer, TIMERS, Timer};
use crate::model::transaction::Transaction;
use crate::run::{Catalog, RunMode, Runner, TouchedEntity, unknown_function};
use crate::{FunctionId, Invocation, Json, Span, Stop};

impl Execution<'_, '_> {
    pub(super) fn enter_timer(&mut self, transaction: &Transaction) -> Result<Json, Stop> {
        let Invocation { function, key, arguments, .. } = transaction.invocation();
        let due = DueTimer::decode(arguments);
        let Timer { target, arguments: own, .. } = Timer::decode(due.stored);
        let arguments = DueTimer::supplied(arguments).unwrap_or(own);
        // An entity's events take the name of its type from this function.
        let other_type = target.filter(|(tag, _)| *tag != transaction.root.tag());
        let of_root = other_type.map(|_| self.runner.catalog.any_of(transaction.root.tag()));
        self.touch(
            &transaction.root,
            of_root.filter(|it| *it != Catalog::MISSING).unwrap_or(function),
        )?;
        match self.is_pending(due) {
            Some(true) => {}
            Some(false) => return Ok(Json::from_slice(CANCELLED)),
            // The run cannot finish, but goes on to learn what else it will need.
            None if self.mode != RunMode::NoGuessing => self.stop = Some(Stop::Pending),
            None => return Err(Stop::Pending),
        }
        if function == Catalog::MISSING {
            return Err(unknown_function());
        }
        let key = target.map_or(key, |(_, key)| key);
        let invocation = Invocation { function, key, arguments, result_used: false };
        let other = target.map(|_| self.runner.catalog.entity(function, key.as_bytes()));
        match &other {
            _ if transaction.root.tag() != job::TAG => {}
            Some(entity) => {
                self.require_real_row(entity, function)?;
                self.is_new |= transaction.order.age() <= 1;
            }
            // A job reads its lanes for what has changed.
            None => self.may_predict = false,
        }
        self.enter(other.as_ref().unwrap_or(&transaction.root), invocation)
    }

    /// Stops a job's call that would run on a prediction of its entity. All its calls have the same arguments,
    /// so whom each visits follows from its own row. On another's, it would visit the wrong entities and fail.
    fn require_real_row(&mut self, entity: &EntityKey, function: FunctionId) -> Result<(), Stop> {
        let may_predict = std::mem::replace(&mut self.may_predict, false);
        let at = self.touch(entity, function)?;
        self.may_predict = may_predict;
        let (touch, Runner { guesses, predictions, .. }) =
            (&mut self.run.touches[at], &*self.runner);
        if !may_predict
            || touch.copy.is_some()
            || predictions.predict(entity, function, false).is_none()
        {
            return Ok(());
        }
        touch.has_writer.0 |= guesses.may_write(function);
        touch.map_reads.expect(guesses.spans(function));
        Err(self.keep(Stop::Pending))
    }

    /// Stops a run whose excerpt cannot tell whether the running entity has too many timers.
    pub(super) fn ask_for_uncounted_timers(&mut self) -> Stop {
        self.runner.guesses.note_count(TIMERS);
        let TouchedEntity { copy, map_reads, .. } = &mut self.run.touches[self.current];
        // A function that swallows the stop may come here again and again.
        if !std::mem::replace(&mut map_reads.has_gap, true) {
            let names = copy.iter().flat_map(|copy| copy.uncounted_timers());
            names.for_each(|name| map_reads.note_key(TIMERS, name));
        }
        self.keep(Stop::Pending)
    }

    /// Whether the root still has this timer, or `None` if this worker lacks that entry.
    fn is_pending(&mut self, DueTimer { id, stored }: DueTimer) -> Option<bool> {
        let after_name = [id.name_and_entity().0, &[0]].concat();
        let (span, root) = (Span::of_key(TIMERS, &after_name), &mut self.run.touches[0]);
        let Some(maps) = root.copy.as_ref().map(|copy| copy.row.maps()) else {
            root.map_reads.note_gap(span);
            return None;
        };
        let scan = maps.scan(span, usize::MAX);
        root.map_reads.note(span, &scan, maps.is_excerpt(TIMERS));
        scan.missing.is_none().then(|| scan.entries.iter().any(|(_, value)| value == stored))
    }
}
