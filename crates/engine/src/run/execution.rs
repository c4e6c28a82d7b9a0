//! One run of a whole transaction.

mod timer;

use super::access::{Access, Accesses, Blind};
use super::decoded::Decoded;
use super::entity::WorkingCopy;
use super::maps::{self, MapReads};
use super::schedule::Scheduled;
use super::span::OpenSpan;
use super::trace::Event;
use super::{Outcome, Runner, limits, too_large};
use crate::model::diagnostic::{Detail, Diagnostic, Level, Recording};
use crate::model::event::{Emission, Emissions};
use crate::model::extent::CopyExtent;
use crate::model::key::{EntityKey, KeyMap};
use crate::model::large::Large;
use crate::model::map::{Spans, Tree};
use crate::model::row::{Row, Value};
use crate::model::transaction::Transaction;
use crate::{
    Application, Entries, FieldId, FunctionId, IntegerField, Invocation, Json, RequestHash, Scope,
    Span, Stop, Stored,
};

/// Where a run finds its entities.
type Source<'a> = dyn FnMut(&EntityKey) -> Option<Row> + 'a;

/// What a run does about an entity that its source lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunMode {
    /// Assumes that a call whose result is not used returns without calling anything, and leaves a
    /// trace for the entity's owner to check. After any other call it goes on as an exact run does.
    Optimistic,
    /// Cannot finish, but goes on to learn what else it will need. It guesses that a function
    /// returns what it last returned, so a loop over many entities needs few runs.
    Exact,
    /// Stops, so that no code ever sees a state that a serial run would not show it.
    NoGuessing,
}

/// What a run did to one entity.
#[derive(Debug, PartialEq)]
pub(crate) struct TouchedEntity {
    /// As the run left it, or `None` if the source lacked it.
    pub(crate) copy: Option<WorkingCopy>,
    pub(crate) extent: CopyExtent,
    /// It read a large value that the copy lacks.
    pub(crate) lacks_value: bool,
    pub(crate) map_reads: MapReads,
    /// A caller used one of its results.
    pub(crate) is_read: bool,
    /// Some function that was called on the entity may write.
    has_writer: Hint,
    /// The first that was called on it.
    pub(crate) function: FunctionId,
    /// Kept by an optimistic run, except for its root, which is cheaper to check by running again.
    pub(crate) trace: Vec<u8>,
    /// Kept with the trace.
    pub(crate) accesses: Accesses,
}

/// A value that comes from what the worker has learned. Two runs that differ only in it are equal.
#[derive(Debug)]
struct Hint(bool);

impl PartialEq for Hint {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl TouchedEntity {
    /// Whether it lacks the entity, or a part of it that it read.
    pub(crate) fn is_incomplete(&self) -> bool {
        self.copy.is_none() || self.lacks_value || self.map_reads.has_gap
    }

    /// Whether another run of its transaction would probably write it.
    pub(crate) fn may_write(&self) -> bool {
        self.has_writer.0 || self.written().is_some()
    }

    pub(crate) fn written(&self) -> Option<&Row> {
        self.copy.as_ref().filter(|copy| copy.revision > 0).map(|copy| &copy.row)
    }
}

#[derive(Debug, Default, PartialEq)]
pub(crate) struct Run {
    /// `None` if it needs something that its source lacks, or is optimistic and too large.
    pub(crate) outcome: Option<Outcome>,
    /// The root comes first.
    pub(crate) touches: KeyMap<TouchedEntity>,
    /// What counts towards [`limits::TRANSACTION_BYTES`].
    pub(crate) size: usize,
    /// The bytes that it made, or wants to have fetched. Values that it only read are left out.
    pub(crate) output: usize,
    pub(crate) events: Emissions,
    pub(crate) recording: Recording,
}

impl Run {
    pub(crate) fn aborted(&self) -> bool {
        matches!(self.outcome, Some(Err(_)))
    }

    /// If so, another run on the same state may differ.
    pub(super) fn is_out_of_stack(&self) -> bool {
        matches!(&self.outcome, Some(Err(abort)) if abort.is_out_of_stack())
    }

    pub(crate) fn is_too_large(&self) -> bool {
        self.size > limits::TRANSACTION_BYTES
    }

    /// The rows that it changed, as far as it got. None if it aborted.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&EntityKey, &Row)> {
        let touches = self.touches.iter().filter(|_| !self.aborted());
        touches.filter_map(|(key, touch)| Some((key, touch.written()?)))
    }
}

/// The buffers of finished runs, which are reused because they are still in the CPU cache.
#[derive(Default)]
pub(super) struct Buffers {
    touches: KeyMap<TouchedEntity>,
    traces: Vec<(Vec<u8>, Accesses)>,
}

impl Buffers {
    pub(super) fn take_back(&mut self, Run { outcome, mut touches, .. }: Run) -> Option<Outcome> {
        for touch in touches.values_mut() {
            touch.trace.clear();
            self.traces
                .push((std::mem::take(&mut touch.trace), std::mem::take(&mut touch.accesses)));
        }
        touches.clear();
        self.touches = touches;
        outcome
    }
}

pub(super) fn run(
    runner: &mut Runner,
    transaction: &Transaction,
    mode: RunMode,
    source: &mut Source,
) -> Run {
    let application = runner.application.clone();
    let touches = std::mem::take(&mut runner.buffers.touches);
    let mut execution = Execution {
        application: &*application,
        runner,
        source,
        mode,
        request: transaction.request,
        run: Run { touches, ..Run::default() },
        current: 0,
        function: transaction.function,
        tick: 0,
        is_traced: transaction.history.is_traced,
        depth: 0,
        calls: 0,
        map_reads: 0,
        guesses: 0,
        stop: None,
    };
    let returned = match transaction.order.is_timer() {
        true => execution.enter_timer(transaction),
        false => execution.enter(&transaction.root, transaction.invocation()),
    };
    let outcome = match execution.stop.map_or(returned, Err) {
        Ok(result) => Some(Ok(result)),
        Err(Stop::Abort(abort)) => {
            execution.run.output += abort.code.len() + abort.message.len();
            Some(Err(abort))
        }
        Err(Stop::Pending) => None,
    };
    Run { outcome, ..execution.run }
}

struct Execution<'a, 'b> {
    application: &'a dyn Application,
    runner: &'a mut Runner,
    source: &'a mut Source<'b>,
    mode: RunMode,
    request: RequestHash,
    run: Run,
    /// The entity whose function is running.
    current: usize,
    function: FunctionId,
    /// Counts calls and their answers: see [`diagnostic`](crate::model::diagnostic).
    tick: u32,
    is_traced: bool,
    depth: u32,
    calls: u32,
    map_reads: u32,
    /// For calls and for reads of maps together.
    guesses: u32,
    /// The first stop in program order, which decides the outcome.
    stop: Option<Stop>,
}

impl Execution<'_, '_> {
    fn record(&mut self, entity: usize, event: &Event) {
        if self.mode == RunMode::Optimistic && entity > 0 && self.stop.is_none() {
            event.record(&mut self.run.touches[entity].trace);
        }
    }

    /// Ends the running function. An abort that it swallowed comes back out here.
    fn exit(&mut self, returned: Result<Json, Stop>) -> Result<Json, Stop> {
        match (Event::exit(&returned), &self.stop) {
            (_, Some(abort @ Stop::Abort(_))) => return Err(abort.clone()),
            (Some(event), _) => self.record(self.current, &event),
            (None, Some(Stop::Pending)) => {}
            (None, None) => return self.exit(Err(super::stray_pending())),
        }
        returned
    }

    /// Keeps a stop that is about to be given to a function, which might swallow it.
    fn keep(&mut self, stop: Stop) -> Stop {
        self.stop.get_or_insert(stop).clone()
    }

    /// Adds to the transaction's size. An optimistic run has not seen the whole transaction, so it
    /// stops at the limit, and only an exact run aborts.
    fn grow(&mut self, bytes: usize) -> Result<(), Stop> {
        self.run.size += bytes;
        match self.mode {
            _ if !self.run.is_too_large() => Ok(()),
            RunMode::Optimistic => Err(self.keep(Stop::Pending)),
            _ => Err(self.keep(too_large("transaction", self.run.size))),
        }
    }

    fn produce(&mut self, bytes: usize) -> Result<(), Stop> {
        self.run.output += bytes;
        self.grow(bytes)
    }

    fn check(&self, invocation: &Invocation) -> Result<(), Stop> {
        super::check_key(invocation.key)?;
        if invocation.arguments.len() > limits::VALUE_BYTES {
            Err(too_large("arguments", invocation.arguments.len()))
        } else if self.depth >= limits::DEPTH {
            Err(Stop::abort("too_deep", format!("calls may nest {} deep", limits::DEPTH)))
        } else if self.calls >= limits::CALLS {
            Err(Stop::abort("too_many_calls", format!("the limit is {}", limits::CALLS)))
        } else {
            Ok(())
        }
    }

    /// Finds an entity among those that the run has touched, or else adds it.
    #[inline]
    fn touch(&mut self, key: &EntityKey, function: FunctionId) -> Result<usize, Stop> {
        // An owner does not run a visit with known accesses, so it would make no span.
        let may_group =
            self.mode == RunMode::Optimistic && self.run.touches.len() > 0 && !self.is_traced;
        let mut bytes = 0;
        let callee = self.run.touches.find_or_push(key, || {
            let row = (self.source)(key);
            bytes = limits::ENTITY_BYTES + row.as_ref().map_or(0, |row| row.small.len());
            let (trace, mut accesses) = self.runner.buffers.traces.pop().unwrap_or_default();
            accesses.reset(may_group);
            let copy = row.map(WorkingCopy::of);
            TouchedEntity {
                copy,
                extent: CopyExtent::Row,
                lacks_value: false,
                map_reads: MapReads::default(),
                is_read: false,
                has_writer: Hint(false),
                function,
                trace,
                accesses,
            }
        });
        self.produce(bytes).map(|()| callee)
    }

    fn enter(&mut self, key: &EntityKey, invocation: Invocation) -> Result<Json, Stop> {
        let Invocation { function, arguments, result_used, .. } = invocation;
        (self.calls, self.tick) = (self.calls + 1, self.tick + 1);
        self.produce(invocation.key.len() + arguments.len())?;
        let callee = self.touch(key, function)?;
        self.run.touches[callee].is_read |= result_used;
        self.run.touches[callee].has_writer.0 |= self.runner.guesses.may_write(function);
        let entry = Event::Enter { function, arguments, result_used, tick: self.tick };
        if self.run.touches[callee].copy.is_none() {
            return self.go_without(callee, invocation, &entry);
        }
        self.record(callee, &entry);
        let caller = std::mem::replace(&mut self.current, callee);
        self.depth += 1;
        let revision = self.revision();
        let earlier_spans = self.run.touches[callee].map_reads.spans().0.len();
        let calling_function = std::mem::replace(&mut self.function, function);
        let returned = match self.is_traced {
            true => self.invoke_in_span(invocation),
            false => super::invoke(self.application, invocation, self),
        };
        self.function = calling_function;
        let (returned, has_written) = (self.exit(returned), self.revision() != revision);
        (self.current, self.depth) = (caller, self.depth - 1);
        let touch = &self.run.touches[callee];
        if let spans @ [_, ..] = &touch.map_reads.spans().0[earlier_spans..] {
            self.runner.guesses.note_spans(function, Spans(spans));
        }
        if returned == Err(Stop::Pending) && self.depth > 0 && touch.is_incomplete() {
            return self.guess(invocation);
        }
        let result = returned?;
        self.runner.guesses.note_return(function, has_written);
        if self.depth == 0 {
            self.runner.guesses.note_end(function, self.calls + self.map_reads);
        } else if result_used {
            self.runner.guesses.note_result(function, &result);
        }
        self.produce(result.len())?;
        Ok(result)
    }

    #[cold]
    fn invoke_in_span(&mut self, invocation: Invocation) -> Result<Json, Stop> {
        let span = OpenSpan::begin(self.tick, &*self.runner.monitor);
        let returned = super::invoke(self.application, invocation, self);
        let span =
            span.end(invocation, returned.is_ok().then_some(self.tick), &*self.runner.monitor);
        self.run.recording.push(self.run.touches.key(self.current).hash(), span);
        returned
    }

    fn go_without(
        &mut self,
        callee: usize,
        invocation: Invocation,
        entry: &Event,
    ) -> Result<Json, Stop> {
        self.run.touches[callee].map_reads.expect(self.runner.guesses.spans(invocation.function));
        if self.mode == RunMode::Optimistic && !invocation.result_used {
            self.record(callee, entry);
            self.record(callee, &Event::Return(&[]));
            self.run_blind(callee, invocation);
            return Ok(Json::new());
        }
        self.guess(invocation)
    }

    /// Goes on without a call's result, only to learn what else the transaction will need.
    fn guess(&mut self, invocation: Invocation) -> Result<Json, Stop> {
        self.stop = Some(Stop::Pending);
        if self.mode == RunMode::NoGuessing {
            return Err(Stop::Pending);
        }
        if !invocation.result_used {
            return Ok(Json::new());
        }
        self.take_guess()?;
        self.runner.guesses.result(invocation.function).ok_or(Stop::Pending)
    }

    /// Fails if the run has made all the guesses that it may.
    fn take_guess(&mut self) -> Result<(), Stop> {
        self.guesses += 1;
        let real = (self.calls + self.map_reads).saturating_sub(self.guesses);
        let limit = self.runner.guesses.limit(self.run.touches[0].function, real);
        if self.guesses <= limit { Ok(()) } else { Err(Stop::Pending) }
    }

    /// The running entity's excerpt lacks some entries. Fails unless the run may go on with a guess.
    fn guess_entries(&mut self) -> Result<(), Stop> {
        match self.keep(Stop::Pending) {
            Stop::Pending if self.mode != RunMode::NoGuessing => self.take_guess(),
            stop => Err(stop),
        }
    }

    /// Ends the running function with an abort of the engine's own.
    fn fail(&mut self, abort: Stop) -> Stop {
        let abort = self.exit(Err(abort)).expect_err("it was given an abort");
        self.keep(abort)
    }

    fn run_blind(&mut self, callee: usize, invocation: Invocation) {
        let Runner { ref mut blind, stamp, stack_factor, .. } = *self.runner;
        let (request, entity) = (self.request, self.run.touches.key(callee).hash());
        let accesses = &mut self.run.touches[callee].accesses;
        match blind.get_mut(usize::from(invocation.function.0)).filter(|_| self.stop.is_none()) {
            Some(backoff) => {
                let scope = Blind { accesses, stamp, request, entity, draws: 0, stack_factor };
                backoff.run_blind(self.application, invocation, scope);
            }
            None => accesses.give_up(),
        }
    }

    fn copy(&mut self) -> &mut WorkingCopy {
        self.run.touches[self.current].copy.as_mut().expect("a running entity")
    }
}

impl Scope for Execution<'_, '_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.run.touches[self.current].accesses.note(Access::Read(field));
        if let Some(length) = self.copy().row.large(field).map(Large::bytes) {
            let bytes = self.copy().weigh(field);
            self.grow(bytes)?;
            let extent = &mut self.run.touches[self.current].extent;
            *extent = CopyExtent::for_value(length).max(*extent);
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
        self.run.touches[self.current].accesses.give_up();
        if let Err(stop) = self.copy().write(field, value) {
            self.fail(stop);
        }
        let bytes = self.copy().weigh(field);
        self.run.output += value.len();
        self.grow(bytes).ok();
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let TouchedEntity { copy, accesses, .. } = &mut self.run.touches[self.current];
        let copy = copy.as_mut().expect("a running entity");
        let is_added = accesses.known().is_some() && field.add(&mut copy.row, amount.into());
        if is_added {
            copy.revision += 1;
            accesses.note(Access::Add(field, amount));
        }
        is_added
    }

    fn delete(&mut self) {
        self.run.touches[self.current].accesses.give_up();
        self.copy().delete();
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        let TouchedEntity { copy, accesses, map_reads, function, .. } =
            &mut self.run.touches[self.current];
        let (copy, function) = (copy.as_ref().expect("a running entity"), *function);
        accesses.give_up();
        let scan = match copy.scan(span) {
            Ok(scan) => scan,
            Err(abort) => return Err(self.fail(abort)),
        };
        map_reads.note(span, &scan, copy.row.maps().is_excerpt(span.field));
        let (has_gap, mut entries) = (scan.missing.is_some(), scan.entries);
        self.map_reads += 1;
        // The gap comes first, or an abort for size would depend on how much the excerpt has.
        if has_gap {
            self.guess_entries()?;
        }
        self.grow(maps::weigh(span, &entries))?;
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
        accesses.give_up();
        self.runner.guesses.note_count(field);
        let maps = copy.as_ref().expect("a running entity").row.maps();
        let len = maps.len(field);
        // One key is enough. A run that writes another asks for that itself, now that the map is counted.
        let Some(key) = maps.blind_writes(field).next() else { return Ok(len) };
        map_reads.note_key(field, key);
        map_reads.has_gap = true;
        self.guess_entries().map(|()| len)
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.run.touches[self.current].accesses.give_up();
        let bytes = self.copy().put_entry(field, key, value).map_err(|abort| self.fail(abort))?;
        if self.runner.guesses.is_counted(field) {
            self.run.touches[self.current].map_reads.note_key(field, key);
        }
        self.produce(bytes)
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        let context = (&self.runner.catalog, self.run.touches.key(self.current), self.now());
        Scheduled::new(context, name, time, call)?.store(self)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.run.touches[self.current].accesses.give_up();
        let bytes = self.copy().edit_maps(|maps| maps.replace(field, Tree::default()));
        self.produce(bytes)
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        match &self.stop {
            Some(Stop::Pending) if self.mode != RunMode::NoGuessing => {}
            Some(stop) => return Err(stop.clone()),
            None => self.record(self.current, &Event::Call(invocation)),
        }
        self.check(&invocation).map_err(|stop| self.keep(stop))?;
        let key = self.runner.catalog.entity(invocation.function, invocation.key.as_bytes());
        let result = self.enter(&key, invocation).map_err(|stop| self.keep(stop))?;
        self.tick += 1;
        self.record(self.current, &Event::Answer(&result, self.tick));
        Ok(result)
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        if let Err(stop) = super::check_event(topic, value) {
            self.fail(stop);
        } else if self.stop.is_none() {
            self.record(self.current, &Event::Emit { topic, value });
            let Run { touches, events, .. } = &mut self.run;
            let (entity, function) = (touches.key(self.current), touches[self.current].function);
            events.push(&Emission { entity: entity.as_ref(), function, topic, value });
            let bytes = limits::ENTITY_BYTES + entity.bytes().len() + value.len();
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

    fn note_out_of_stack(&mut self) {
        self.fail(Stop::out_of_stack());
    }

    fn revision(&self) -> u32 {
        self.run.touches[self.current].copy.as_ref().map_or(0, |copy| copy.revision)
    }

    fn now(&self) -> u64 {
        self.runner.stamp.time
    }

    fn random(&mut self) -> u64 {
        let (entity, draw) = (self.run.touches.key(self.current).hash(), self.copy().draw());
        super::random(self.runner.stamp, self.request, entity, draw)
    }
}
