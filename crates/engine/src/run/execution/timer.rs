//! How a timer's transaction begins: it reads its own entry, and calls its function if that is unchanged.
//! Also how a run learns the number of an entity's timers.

use super::Execution;
use crate::model::timer::{CANCELLED, DueTimer, TIMERS, Timer};
use crate::model::transaction::Transaction;
use crate::run::{Catalog, RunMode, TouchedEntity, unknown_function};
use crate::{Invocation, Json, Span, Stop};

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
        self.enter(other.as_ref().unwrap_or(&transaction.root), invocation)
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
