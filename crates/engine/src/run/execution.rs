//! One run of a whole transaction.

mod scope;
mod timer;

use super::access::Blind;
use super::entity::WorkingCopy;
use super::maps::MapReads;
use super::predictions::Origin;
use super::result::{Hint, Run, TouchedEntity};
use super::slow::{self, Host, SlowRuns};
use super::span::OpenSpan;
use super::trace::{self, TraceEntry};
use super::{Runner, limits, too_large};
use crate::model::extent::CopyExtent;
use crate::model::key::EntityKey;
use crate::model::map::Spans;
use crate::model::row::Row;
use crate::model::transaction::{Lane, Transaction};
use crate::tuning::TUNING;
use crate::{Application, Caller, FieldId, FunctionId, Invocation, Json, RequestHash, Scope, Stop};

/// Where a run finds its entities.
type Source<'a> = dyn FnMut(&EntityKey) -> Option<Row> + 'a;

/// What a run does about an entity that its source lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RunMode {
    /// Runs on a [prediction](super::predictions), or else assumes that a call whose result is not used
    /// returns without calling anything. It leaves a trace for the entity's owner to check. After any other
    /// call it goes on as an exact run does.
    Optimistic,
    /// Cannot finish, but goes on to learn what else it will need. It guesses that a function
    /// returns what it last returned, so a loop over many entities needs few runs.
    Exact,
    /// Stops, so that no code ever sees a state that a serial run would not show it.
    NoGuessing,
}

pub(super) fn run(
    runner: &mut Runner,
    transaction: &Transaction,
    mode: RunMode,
    source: &mut Source,
) -> Run {
    let has_guessed_rows = runner.has_guessed;
    loop {
        let run = run_once(runner, transaction, (mode, has_guessed_rows), source);
        if !runner.slow.must_repeat(&*runner.monitor) {
            return run;
        }
    }
}

#[inline(always)]
fn run_once(
    runner: &mut Runner,
    transaction: &Transaction,
    (mode, has_guessed_rows): (RunMode, bool),
    source: &mut Source,
) -> Run {
    let application = runner.application.clone();
    let touches = std::mem::take(&mut runner.buffers.touches);
    let may_guess = runner.may_guess(transaction);
    // Only real rows can show that a transaction frees memory.
    let may_predict = mode == RunMode::Optimistic
        && !transaction.history.must_free
        && may_guess
        && !runner.slow.knows_present();
    let mut execution = Execution {
        application: &*application,
        runner,
        source,
        mode,
        may_predict,
        may_guess,
        has_assumed: false,
        has_guessed_rows,
        is_new: transaction.order.lane() == Lane::New,
        request: transaction.request,
        caller: transaction.caller(),
        run: Run { touches, limit: application.transaction_bytes(), ..Run::default() },
        current: 0,
        function: transaction.function,
        tick: 0,
        is_traced: transaction.history.is_traced,
        depth: 0,
        calls: 0,
        map_reads: 0,
        guesses: 0,
        spare_bytes: TUNING.run.max_spare_bytes,
        stops: 0,
        stop: None,
    };
    let returned = match transaction.order.is_timer() {
        true => execution.enter_timer(transaction),
        false => execution.enter(&transaction.root, transaction.invocation()),
    };
    let reach = execution.calls + execution.map_reads;
    let outcome = match execution.stop.map_or(returned, Err) {
        _ if execution.runner.monitor.is_interrupted() => {
            match execution.runner.has_guessed {
                _ if execution.runner.monitor.must_move() => {
                    execution.runner.slow.note_interruption()
                }
                true => execution.runner.interruptions.note(transaction.request, &execution.run),
                false => execution.run.needs_serial_rows = true,
            }
            None
        }
        _ if execution.runner.slow.is_halted() => None,
        Ok(result) => Some(Ok(result)),
        Err(Stop::Abort(abort)) => {
            execution.run.output += abort.code.len() + abort.message.len();
            Some(Err(abort))
        }
        Err(Stop::Pending) => None,
    };
    Run { outcome, reach, ..execution.run }
}

struct Execution<'a, 'b> {
    application: &'a dyn Application,
    runner: &'a mut Runner,
    source: &'a mut Source<'b>,
    mode: RunMode,
    may_predict: bool,
    may_guess: bool,
    has_assumed: bool,
    has_guessed_rows: bool,
    is_new: bool,
    request: RequestHash,
    caller: Caller<'a>,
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
    /// How many more bytes of large values its copies may include that it has not read.
    spare_bytes: usize,
    /// How often a function has been given a stop.
    stops: u32,
    /// The first stop in program order, which decides the outcome.
    stop: Option<Stop>,
}

impl Host for Execution<'_, '_> {
    #[inline(always)]
    fn slow_runs(&mut self) -> &mut SlowRuns {
        &mut self.runner.slow
    }

    fn entity(&self) -> u64 {
        self.run.touches.key(self.current).hash()
    }

    fn has_come_back(&self) -> bool {
        self.run.touches[self.current].running > 1
    }

    fn is_guessing(&self) -> bool {
        self.has_guessed_rows || self.stop == Some(Stop::Pending)
    }

    fn takes_additions(&self) -> bool {
        self.run.touches[self.current].accesses.is_known()
    }

    fn halt(&mut self) {
        self.stop.get_or_insert(Stop::Pending);
    }
}

impl Execution<'_, '_> {
    fn record(&mut self, entity: usize, entry: &TraceEntry) {
        if self.mode == RunMode::Optimistic && entity > 0 && self.stop.is_none() {
            let trace = &mut self.run.touches[entity].trace;
            if !matches!(self.caller, Caller::Token) && trace.is_empty() {
                trace::begin(trace, self.caller);
            }
            entry.record(trace);
        }
    }

    /// Ends the running function. An abort that it swallowed comes back out here.
    fn exit(&mut self, returned: Result<Json, Stop>) -> Result<Json, Stop> {
        match (TraceEntry::exit(&returned), &self.stop) {
            (_, Some(abort @ Stop::Abort(_))) => return Err(abort.clone()),
            (Some(entry), _) => self.record(self.current, &entry),
            (None, Some(Stop::Pending)) => {}
            (None, None) => return self.exit(Err(super::stray_pending())),
        }
        returned
    }

    /// Keeps a stop that is about to be given to a function, which might swallow it.
    fn keep(&mut self, stop: Stop) -> Stop {
        let kept = self.stop.get_or_insert(stop).clone();
        self.stops = self.stops.saturating_add(1);
        // `all` and `gather` go on past a pending call, and end only at an abort. The run's outcome
        // is still pending, whatever the function makes of this one.
        let is_past_limits = self.run.is_too_large() || self.calls.max(self.stops) >= limits::CALLS;
        if kept == Stop::Pending && is_past_limits { super::transaction_too_large() } else { kept }
    }

    /// Adds to the transaction's size. An optimistic run has not seen the whole transaction, so it
    /// stops at the limit, and only an exact run aborts.
    fn grow(&mut self, bytes: usize) -> Result<(), Stop> {
        self.run.size += bytes;
        match self.mode {
            _ if !self.run.is_too_large() => Ok(()),
            RunMode::Optimistic => Err(self.keep(Stop::Pending)),
            _ => Err(self.keep(super::transaction_too_large())),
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
            Err(Stop::abort(
                "too_many_calls",
                format!("the limit is {}{}", limits::CALLS, limits::JOB_ADVICE),
            ))
        } else {
            Ok(())
        }
    }

    /// Follows each call and each read of a map. Fails if the run may go no further.
    #[inline]
    fn note_reach(&mut self) -> Result<(), Stop> {
        let reach = self.calls + self.map_reads;
        if reach < TUNING.run.long_reach {
            return Ok(());
        }
        self.runner.monitor.reached(reach);
        if reach < self.runner.max_reach { Ok(()) } else { Err(self.keep(Stop::Pending)) }
    }

    /// Finds an entity among those that the run has touched, or else adds it.
    #[inline]
    fn touch(&mut self, key: &EntityKey, function: FunctionId) -> Result<usize, Stop> {
        // An owner does not run a visit with known accesses, so it would make no span.
        let may_group =
            self.mode == RunMode::Optimistic && self.run.touches.len() > 0 && !self.is_traced;
        let mut bytes = 0;
        let callee = self.run.touches.find_or_push(key, || {
            let mut copy = (self.source)(key).map(WorkingCopy::of);
            let may_replace = |copy: &WorkingCopy| self.is_new && copy.row.maps().has_excerpt();
            let mut origin = Origin::Source;
            // An excerpt has the entries that deferred calls asked for. A new call that came to a gap
            // would be deferred and bring the next excerpt, and so on for ever.
            if self.may_predict && copy.as_ref().is_none_or(may_replace) {
                // A run that cannot finish gets further on a kept copy than on a guess, but seldom needs to.
                let wants_kept = copy.is_none() && self.stop.is_none();
                if let Some((row, of)) = self.runner.predictions.predict(key, function, wants_kept)
                {
                    (copy, origin) = (Some(WorkingCopy::of(row.clone())), of);
                    self.has_guessed_rows = true;
                    self.runner.note_guess();
                }
            }
            bytes = limits::ENTITY_BYTES + copy.as_ref().map_or(0, |copy| copy.row.small.len());
            let (trace, mut accesses) = self.runner.buffers.traces.pop().unwrap_or_default();
            accesses.reset(may_group && self.stop.is_none());
            TouchedEntity {
                copy,
                origin,
                has_spoken: false,
                running: 0,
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
        self.note_reach()?;
        let entry = TraceEntry::Enter { function, arguments, result_used, tick: self.tick };
        if self.run.touches[callee].copy.is_none() {
            return self.go_without(callee, invocation, &entry);
        }
        self.record(callee, &entry);
        let caller = std::mem::replace(&mut self.current, callee);
        self.depth += 1;
        let revision = self.revision();
        let earlier_spans = self.run.touches[callee].map_reads.spans().0.len();
        let calling_function = std::mem::replace(&mut self.function, function);
        self.run.touches[callee].running += 1;
        let returned = match self.is_traced {
            true => self.invoke_in_span(invocation),
            false => slow::invoke(self.application, invocation, self),
        };
        self.run.touches[callee].running -= 1;
        self.function = calling_function;
        let (returned, has_written) = (self.exit(returned), self.revision() != revision);
        (self.current, self.depth) = (caller, self.depth - 1);
        let touch = &mut self.run.touches[callee];
        if result_used {
            touch.accesses.note_answer();
        }
        if let spans @ [_, ..] = &touch.map_reads.spans().0[earlier_spans..] {
            self.runner.guesses.note_spans(function, Spans(spans));
        }
        if returned == Err(Stop::Pending) && self.depth > 0 && touch.is_incomplete() {
            return self.guess(callee, invocation);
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
        let returned = slow::invoke(self.application, invocation, self);
        let span =
            span.end(invocation, returned.is_ok().then_some(self.tick), &*self.runner.monitor);
        self.run.recording.push(self.run.touches.key(self.current).hash(), span);
        returned
    }

    fn go_without(
        &mut self,
        callee: usize,
        invocation: Invocation,
        entry: &TraceEntry,
    ) -> Result<Json, Stop> {
        self.run.touches[callee].map_reads.expect(self.runner.guesses.spans(invocation.function));
        if self.mode == RunMode::Optimistic
            && !invocation.result_used
            && self.assumes_return(callee)
        {
            self.record(callee, entry);
            self.record(callee, &TraceEntry::Return(&[]));
            self.run_blind(callee, invocation);
            return Ok(Json::new());
        }
        // No owner will check this run, but one may rehearse these calls.
        for entry in [entry, &TraceEntry::Return(&[])] {
            match &mut self.run.touches[callee].trace {
                trace if trace.is_empty() => self.record(callee, entry),
                trace => entry.record(trace),
            }
        }
        self.guess(callee, invocation)
    }

    /// Asks for a callee's entity without running anything, in a run that has stopped. So a function
    /// that makes many independent calls finds all their entities at once, even without guesses.
    fn want(&mut self, invocation: Invocation) {
        if self.check(&invocation).is_ok() {
            self.calls += 1;
            let Invocation { function, key, .. } = invocation;
            let key = self.runner.catalog.entity(function, key.as_bytes());
            if let Ok(callee) = self.touch(&key, function) {
                self.run.touches[callee].is_read |= invocation.result_used;
                self.run.touches[callee].has_writer.0 |= self.runner.guesses.may_write(function);
            }
        }
    }

    /// Goes on without a call's result, only to learn what else the transaction will need.
    fn guess(&mut self, callee: usize, invocation: Invocation) -> Result<Json, Stop> {
        self.stop = Some(Stop::Pending);
        if self.mode == RunMode::NoGuessing {
            return Err(Stop::Pending);
        }
        if !invocation.result_used {
            return self.assumes_return(callee).then(Json::new).ok_or(Stop::Pending);
        }
        self.take_guess()?;
        self.runner.guesses.result(invocation.function).ok_or(Stop::Pending)
    }

    /// Whether the run goes on past a call that has not run, and whose result it does not use. That call might
    /// abort, so this is a guess too. Only the first is reported, or a loop of them would seem to get on.
    ///
    /// After an interruption, the calls before it must really run. Others cause no further interruption,
    /// since a run that gets to them was only slow.
    fn assumes_return(&mut self, callee: usize) -> bool {
        let entity = self.run.touches.key(callee).hash();
        if let Some(came_to) = self.runner.interruptions.came_to(self.request, entity) {
            return !came_to;
        }
        if !std::mem::replace(&mut self.has_assumed, true) {
            self.runner.note_guess();
        }
        true
    }

    /// Fails if the run has made all the guesses that it may.
    fn take_guess(&mut self) -> Result<(), Stop> {
        self.guesses += 1;
        let real = (self.calls + self.map_reads).saturating_sub(self.guesses);
        let limit = self.runner.guesses.limit(self.run.touches[0].function, real);
        if self.guesses > limit || !self.may_guess {
            return Err(Stop::Pending);
        }
        self.runner.note_guess();
        Ok(())
    }

    /// The running entity's excerpt lacks some entries. Fails unless the run may go on with a guess.
    fn guess_entries(&mut self) -> Result<(), Stop> {
        match self.keep(Stop::Pending) {
            Stop::Pending if self.mode != RunMode::NoGuessing => self.take_guess(),
            stop => Err(stop),
        }
    }

    /// Adds a large value that is being read to its entity's extent. The entity's shorter values may
    /// be read next, so they are added too while the run has few bytes of such values.
    fn ask_for_value(&mut self, field: FieldId, length: usize) {
        let TouchedEntity { copy, extent, .. } = &mut self.run.touches[self.current];
        let row = &copy.as_ref().expect("a running entity").row;
        let needed = extent.union(CopyExtent::for_field(field));
        if needed != *extent {
            let likely = needed.union(CopyExtent::for_value(length));
            let left =
                self.spare_bytes.checked_sub(row.value_bytes(likely) - row.value_bytes(needed));
            (*extent, self.spare_bytes) =
                left.map_or((needed, self.spare_bytes), |left| (likely, left));
        }
    }

    /// Adds to the transaction's size the entries of one map, or of every map, which are about to be
    /// removed. That needs their number, as counting a map does.
    fn count_removal(&mut self, only: Option<FieldId>) -> Result<(), Stop> {
        let entity = self.run.touches.key(self.current).clone();
        let TouchedEntity { copy, accesses, map_reads, .. } = &mut self.run.touches[self.current];
        let (copy, mut has_gap) = (copy.as_mut().expect("a running entity"), false);
        copy.has_removed = true;
        accesses.give_up();
        for field in copy.map_fields(only) {
            for key in copy.row.maps().blind_writes(field) {
                self.runner.guesses.note_count(field);
                map_reads.note_key(field, key);
                (map_reads.has_gap, has_gap) = (true, true);
            }
        }
        let bytes = copy.weigh_removal(&entity, only);
        copy.removed_bytes += bytes;
        if has_gap {
            self.guess_entries()?;
        }
        self.produce(bytes)
    }

    /// Ends the running function with an abort of the engine's own.
    fn fail(&mut self, abort: Stop) -> Stop {
        self.run.touches[self.current].accesses.give_up();
        let abort = self.exit(Err(abort)).expect_err("it was given an abort");
        self.keep(abort)
    }

    fn run_blind(&mut self, callee: usize, invocation: Invocation) {
        let Runner { ref mut blind, ref mut slow, stamp, time_stands_still, stack_factor, .. } =
            *self.runner;
        let (request, entity) = (self.request, self.run.touches.key(callee).hash());
        let accesses = &mut self.run.touches[callee].accesses;
        match blind.get_mut(usize::from(invocation.function.0)).filter(|_| self.stop.is_none()) {
            Some(backoff) => {
                let scope = Blind {
                    accesses,
                    slow,
                    stamp,
                    time_stands_still,
                    request,
                    caller: self.caller,
                    entity,
                    draws: 0,
                    monitor: &*self.runner.monitor,
                    stack_factor,
                };
                backoff.run_blind(self.application, invocation, scope);
            }
            None => accesses.give_up(),
        }
    }

    fn copy(&mut self) -> &mut WorkingCopy {
        self.run.touches[self.current].copy.as_mut().expect("a running entity")
    }
}
