//! What application code can do in a run: read and write its entity, call, emit and schedule.

use serde_bytes::Bytes;

use super::{Execution, RunMode};
use crate::model::diagnostic::{Detail, Diagnostic, Level};
use crate::model::event::Emission;
use crate::model::large::Large;
use crate::model::map::Tree;
use crate::model::row::Value;
use crate::run::decoded::Decoded;
use crate::run::limits;
use crate::run::maps::{self};
use crate::run::schedule::Scheduled;
use crate::run::trace::TraceEntry;
use crate::run::{Operation, Origin, Run, TouchedEntity};
use crate::tuning::TUNING;
use crate::{Caller, Entries, FieldId, IntegerField, Invocation, Json, Scope, Span, Stop, Stored};

impl Scope for Execution<'_, '_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        let TouchedEntity { copy, accesses, .. } = &mut self.run.touches[self.current];
        accesses.note_read(field, &copy.as_ref().expect("a running entity").row);
        if let Some(length) = self.copy().row.large(field).map(Large::bytes) {
            let bytes = self.copy().weigh(field);
            self.grow(bytes)?;
            self.ask_for_value(field, length);
            if let Value::Elsewhere = self.copy().row.get(field) {
                self.run.touches[self.current].lacks_value = true;
                // Another worker's value will be copied. This worker's own only has to be waited for.
                if let Some(Large::Elsewhere(_)) = self.copy().row.large(field) {
                    self.run.output += bytes;
                }
                return Err(self.keep(Stop::Pending));
            }
        }
        let copy = self.run.touches[self.current].copy.as_ref().expect("a running entity");
        copy.read(field, &mut self.runner.decoded)
    }

    fn remember(&mut self, field: FieldId, decoded: Decoded) {
        if let Some(copy) = &self.run.touches[self.current].copy {
            copy.remember(field, decoded, &mut self.runner.decoded);
        }
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.run.touches[self.current].accesses.note(Operation::Write(field, Bytes::new(value)));
        if let Err(stop) = self.copy().write(field, value) {
            self.fail(stop);
        }
        let bytes = self.copy().weigh(field);
        self.run.output += value.len();
        self.grow(bytes).ok();
    }

    fn erase(&mut self, field: FieldId) {
        self.run.touches[self.current].accesses.note(Operation::Erase(field));
        self.copy().row.remove(field);
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let TouchedEntity { copy, accesses, .. } = &mut self.run.touches[self.current];
        let copy = copy.as_mut().expect("a running entity");
        let is_added = accesses.is_known() && field.add(&mut copy.row, amount.into());
        if is_added {
            copy.revision += 1;
            accesses.note_add(field, amount);
        }
        is_added
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        self.run.touches[self.current].accesses.give_up();
        Ok(self.copy().row.exists())
    }

    fn delete(&mut self) {
        self.count_removal(None).ok();
        self.copy().delete();
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        let TouchedEntity { copy, accesses, map_reads, function, origin, .. } =
            &mut self.run.touches[self.current];
        let (copy, function) = (copy.as_mut().expect("a running entity"), *function);
        let scan = match copy.scan(span) {
            Ok(scan) => scan,
            Err(abort) => return Err(self.fail(abort)),
        };
        accesses.note(Operation::Scan(span, Bytes::new(scan.entries.packed())));
        // An entry is predicted only if the run has not used its key yet. It then stays in the copy, so
        // that `if key in map: del map[key]` sees one state.
        let typical = (*origin == Origin::Typical && span.is_one_key() && scan.entries.is_empty())
            .then(|| self.runner.predictions.entry(function, span.field))
            .flatten()
            .filter(|_| map_reads.spans().iter().all(|earlier| earlier.span != span));
        map_reads.note(span, &scan, copy.row.maps().is_excerpt(span.field));
        let (has_gap, mut entries) = (scan.missing.is_some(), scan.entries);
        if let Some(value) = typical {
            entries.push(span.low, value);
            copy.row.edit_maps(|maps| maps.put(span.field, span.low, Some(value)));
            accesses.give_up();
        }
        self.map_reads += 1;
        // A typical row's maps are empty, so a loop that waits for an entry would never end.
        if *origin == Origin::Typical
            && (self.map_reads > TUNING.run.long_reach
                || !self.runner.predictions.answers(function, span))
        {
            return Err(self.keep(Stop::Pending));
        }
        self.note_reach()?;
        // The gap comes first, or an abort for size would depend on how much the excerpt has.
        let guessed = if has_gap { self.guess_entries() } else { Ok(()) };
        self.grow(maps::weigh(span, entries.packed()))?;
        guessed?;
        match span.is_one_key() {
            true if has_gap => entries = self.runner.guesses.lookup(function, span),
            true => self.runner.guesses.note_lookup(function, span.field, &entries),
            false => {}
        }
        Ok(entries)
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        self.grow(limits::MAP_OPERATION_BYTES)?;
        let TouchedEntity { copy, accesses, map_reads, .. } = &mut self.run.touches[self.current];
        self.runner.guesses.note_count(field);
        let maps = copy.as_ref().expect("a running entity").row.maps();
        let len = maps.len(field);
        accesses.note(Operation::Count(field, len));
        // One key is enough. A run that writes another asks for that itself, now that the map is counted.
        let Some(key) = maps.blind_writes(field).next() else { return Ok(len) };
        map_reads.note_key(field, key);
        map_reads.has_gap = true;
        self.guess_entries().map(|()| len)
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.run.touches[self.current].accesses.note_put(field, key, value);
        let entity = self.run.touches.key(self.current).clone();
        let bytes = match self.copy().put_entry((&entity, field), key, value) {
            Ok(bytes) => bytes,
            Err(Stop::Pending) => return Err(self.ask_for_uncounted_timers()),
            Err(abort) => return Err(self.fail(abort)),
        };
        let TouchedEntity { map_reads, function, origin, .. } = &mut self.run.touches[self.current];
        let is_predicted =
            *origin == Origin::Typical && self.runner.predictions.entry(*function, field).is_some();
        if is_predicted || self.runner.guesses.is_counted(field) {
            map_reads.note_key(field, key);
        }
        self.produce(bytes)
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        let now = self.now();
        let context = (&self.runner.catalog, self.run.touches.key(self.current), now);
        Scheduled::new(context, name, time, call)?.store(self)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.count_removal(Some(field))?;
        let bytes = self.copy().edit_maps(|maps| maps.replace(field, Tree::default()));
        self.produce(bytes)
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        match &self.stop {
            Some(Stop::Pending) if self.mode != RunMode::NoGuessing => {}
            Some(Stop::Pending) => {
                self.grow(
                    limits::ENTITY_BYTES + invocation.key.len() + invocation.arguments.len(),
                )?;
                self.want(invocation);
                return Err(self.keep(Stop::Pending));
            }
            Some(stop) => return Err(stop.clone()),
            None => self.record(self.current, &TraceEntry::Call(invocation)),
        }
        self.run.touches[self.current].has_spoken = true;
        self.check(&invocation).map_err(|stop| self.keep(stop))?;
        let key = self.runner.catalog.entity(invocation.function, invocation.key.as_bytes());
        let result = self.enter(&key, invocation).map_err(|stop| self.keep(stop))?;
        self.tick += 1;
        self.record(self.current, &TraceEntry::Answer(&result, self.tick));
        Ok(result)
    }

    fn passes_only_json(&self) -> bool {
        self.runner.passes_only_json
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        if let Err(stop) = crate::run::check_event(topic, value) {
            self.fail(stop);
        } else if self.stop.is_none() {
            self.record(self.current, &TraceEntry::Emit { topic, value });
            let Run { touches, events, .. } = &mut self.run;
            touches[self.current].has_spoken = true;
            let (entity, function) = (touches.key(self.current), touches[self.current].function);
            events.push(&Emission { entity: entity.as_ref(), function, topic, value });
            let bytes = limits::ENTITY_BYTES + entity.counted_bytes() + value.len();
            self.produce(bytes).ok();
        }
    }

    fn log(&mut self, level: Level, text: &str) {
        let Run { touches, recording, .. } = &mut self.run;
        touches[self.current].accesses.give_up();
        // After a stop, a function runs on only if that stop happened on this worker.
        if self.stop.is_none() {
            let (key, line) = (touches.key(self.current), Detail::line(level, text));
            recording.push(key.hash(), Diagnostic::new(self.tick, self.function, key.name(), line));
        }
    }

    fn stack_factor(&self) -> usize {
        self.runner.stack_factor
    }

    fn is_interrupted(&self) -> bool {
        self.runner.monitor.is_interrupted()
    }

    fn note_out_of_stack(&mut self) {
        self.fail(Stop::out_of_stack());
    }

    fn revision(&self) -> u32 {
        self.run.touches[self.current].copy.as_ref().map_or(0, |copy| copy.revision)
    }

    fn now(&mut self) -> u64 {
        self.run.used_time = true;
        if self.runner.time_stands_still {
            self.fail(Stop::needs_time());
        }
        self.runner.stamp.time
    }

    fn caller(&mut self) -> Caller<'_> {
        self.run.used_caller = true;
        self.caller
    }

    fn random(&mut self) -> u64 {
        let (entity, draw) = (self.run.touches.key(self.current).hash(), self.copy().draw());
        crate::run::random(self.runner.stamp, self.request, entity, draw)
    }
}
