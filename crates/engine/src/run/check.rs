//! Running one entity's part of a transaction again, with its calls answered from the trace.

use super::decoded::{Decoded, DecodedFields};
use super::entity::WorkingCopy;
use super::schedule::Scheduled;
use super::slow::{self, Detour, Host, SlowRuns};
use super::span::OpenSpan;
use super::trace::{self, TraceEntry};
use super::{Catalog, Runner, limits, maps};
use crate::model::diagnostic::{Detail, Diagnostic, Level, Recording};
use crate::model::key::EntityKey;
use crate::model::map::Tree;
use crate::model::row::{Row, Value};
use crate::{
    Abort, Application, Caller, Entries, FieldId, FunctionId, Invocation, Json, Monitor,
    RequestHash, Scope, Span, Stamp, Stop, Stored,
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// It made the same calls and ended the same way, as far as the trace goes.
    Same,
    Different,
    /// It aborted, where the trace has something else.
    Aborted(Box<Abort>),
    /// It may be slow, or may loop on what no serial run would give it.
    Interrupted,
    Detour(Detour),
}

#[derive(Debug, PartialEq)]
pub(crate) struct Checked {
    pub(crate) verdict: Verdict,
    /// As it was when the verdict became clear.
    pub(crate) copy: WorkingCopy,
    /// The size as for a [`Run`](super::Run), without the contents of the trace.
    pub(crate) size: usize,
    pub(crate) output: usize,
    pub(crate) recording: Recording,
    /// The tick at which the verdict became clear.
    pub(crate) tick: u32,
    /// The large value for want of which the verdict is `Different`.
    pub(crate) lacks: Option<FieldId>,
    /// If so, another check on the same state may differ.
    pub(super) is_out_of_stack: bool,
}

pub(super) fn check(
    runner: &mut Runner,
    key: &EntityKey,
    request: RequestHash,
    is_traced: bool,
    trace: &[u8],
    row: &Row,
) -> Checked {
    let Runner { time_stands_still, passes_only_json, .. } = *runner;
    let (caller, trace) = trace::open(trace);
    let Runner { application, catalog, monitor, decoded, stamp, stack_factor, slow, .. } = runner;
    let mut check = Check {
        application: &**application,
        catalog,
        decoded,
        slow,
        stamp: *stamp,
        time_stands_still,
        passes_only_json,
        stack_factor: *stack_factor,
        key,
        request,
        caller,
        trace,
        copy: WorkingCopy::of(row.clone()),
        size: row.small.len(),
        output: 0,
        is_out_of_stack: false,
        verdict: None,
        lacks: None,
        monitor: &**monitor,
        is_traced,
        function: Catalog::MISSING,
        tick: 0,
        running: 0,
        recording: Recording::default(),
    };
    check.until_answer();
    let Check { verdict, copy, size, output, recording, tick, lacks, is_out_of_stack, .. } = check;
    Checked {
        verdict: verdict.expect("no call is waiting at the end of a trace"),
        copy,
        size,
        output,
        recording,
        tick,
        lacks,
        is_out_of_stack,
    }
}

struct Check<'a> {
    application: &'a dyn Application,
    catalog: &'a Catalog,
    decoded: &'a mut DecodedFields,
    slow: &'a mut SlowRuns,
    stamp: Stamp,
    time_stands_still: bool,
    passes_only_json: bool,
    stack_factor: usize,
    key: &'a EntityKey,
    request: RequestHash,
    caller: Caller<'a>,
    /// What is left of it.
    trace: &'a [u8],
    copy: WorkingCopy,
    size: usize,
    output: usize,
    is_out_of_stack: bool,
    /// Once there is a verdict, the functions that are still running are only unwound.
    verdict: Option<Verdict>,
    lacks: Option<FieldId>,
    monitor: &'a dyn Monitor,
    is_traced: bool,
    /// The running function, and the last tick that the trace has given.
    function: FunctionId,
    tick: u32,
    /// How many functions have begun and not ended.
    running: u16,
    recording: Recording,
}

impl<'a> Check<'a> {
    fn next(&mut self) -> Option<TraceEntry<'a>> {
        if self.trace.is_empty() {
            self.verdict.get_or_insert(Verdict::Same);
        }
        self.verdict.is_none().then(|| {
            let entry;
            (entry, self.trace) = postcard::take_from_bytes(self.trace).expect("a trace");
            entry
        })
    }

    fn expect(&mut self, entry: &TraceEntry) {
        if self.next().is_some_and(|traced| traced != *entry) {
            self.verdict = Some(match *entry {
                TraceEntry::Abort { code, message } => {
                    Verdict::Aborted(Box::new(Abort { code: code.into(), message: message.into() }))
                }
                _ => Verdict::Different,
            });
        }
    }

    fn exit(&mut self, returned: &Result<Json, Stop>) {
        self.is_out_of_stack |= matches!(returned, Err(Stop::Abort(it)) if it.is_out_of_stack());
        match TraceEntry::exit(returned) {
            Some(entry) => self.expect(&entry),
            None if self.verdict.is_none() => self.exit(&Err(super::stray_pending())),
            None => {}
        }
    }

    /// Uses a sorted map. `operation` also returns what that adds to the transaction's size.
    fn use_map<T>(
        &mut self,
        operation: impl FnOnce(&mut WorkingCopy) -> Result<(T, usize), Stop>,
    ) -> Result<T, Stop> {
        if self.size > limits::TRANSACTION_BYTES {
            self.verdict.get_or_insert(Verdict::Different);
        }
        if self.verdict.is_some() {
            return Err(Stop::Pending);
        }
        let (result, bytes) =
            operation(&mut self.copy).inspect_err(|stop| self.exit(&Err(stop.clone())))?;
        self.size += bytes;
        Ok(result)
    }

    fn count_removal(&mut self, only: Option<FieldId>) {
        let bytes = self.copy.weigh_removal(self.key, only);
        self.copy.removed_bytes += bytes;
        (self.size, self.output) = (self.size + bytes, self.output + bytes);
    }

    /// Runs the functions that the trace enters, up to the answer to the running function's call.
    fn until_answer(&mut self) -> Option<Json> {
        loop {
            match self.next()? {
                TraceEntry::Enter { function, arguments, result_used, tick } => {
                    let invocation =
                        Invocation { function, key: self.key.name(), arguments, result_used };
                    let caller = std::mem::replace(&mut self.function, function);
                    self.tick = tick;
                    let clock = self.is_traced.then_some(self.monitor);
                    let span = clock.map(|clock| (OpenSpan::begin(tick, clock), clock));
                    self.running += 1;
                    let returned = slow::invoke(self.application, invocation, self);
                    self.running -= 1;
                    if let Some((span, clock)) = span {
                        let span =
                            span.end(invocation, returned.is_ok().then_some(self.tick), clock);
                        self.recording.push(self.key.hash(), span);
                    }
                    self.function = caller;
                    self.exit(&returned);
                }
                TraceEntry::Answer(result, tick) => {
                    self.tick = tick;
                    return Some(Json::from_slice(result));
                }
                entry => unreachable!("{entry:?} outside a function"),
            }
        }
    }
}

impl Host for Check<'_> {
    #[inline(always)]
    fn slow_runs(&mut self) -> &mut SlowRuns {
        self.slow
    }

    fn entity(&self) -> u64 {
        self.key.hash()
    }

    fn has_come_back(&self) -> bool {
        self.running > 1
    }

    fn is_guessing(&self) -> bool {
        self.verdict.is_some()
    }

    fn takes_additions(&self) -> bool {
        false
    }

    fn halt(&mut self) {
        self.verdict.get_or_insert(Verdict::Interrupted);
    }
}

impl Scope for Check<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        // The value is still in the store, so the rest of the trace cannot be confirmed.
        let row = &self.copy.row;
        if row.large.is_some()
            && matches!(row.get(field), Value::Elsewhere)
            && self.next().is_some()
        {
            (self.verdict, self.lacks) = (Some(Verdict::Different), Some(field));
        }
        self.size += self.copy.weigh(field);
        self.copy.read(field, self.decoded)
    }

    fn remember(&mut self, field: FieldId, decoded: Decoded) {
        self.copy.remember(field, decoded, self.decoded);
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        if self.verdict.is_none()
            && let Err(stop) = self.copy.write(field, value)
        {
            self.exit(&Err(stop));
        }
        self.size += self.copy.weigh(field);
        self.output += value.len();
    }

    fn erase(&mut self, field: FieldId) {
        if self.verdict.is_none() {
            self.copy.row.remove(field);
        }
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        Ok(self.copy.row.exists())
    }

    fn delete(&mut self) {
        if self.verdict.is_none() {
            self.count_removal(None);
            self.copy.delete();
        }
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        self.use_map(|copy| {
            let entries = copy.scan(span)?.entries;
            let bytes = maps::weigh(span, entries.packed());
            Ok((entries, bytes))
        })
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        let len = self.copy.row.maps().len(field);
        self.use_map(|_| Ok((len, limits::MAP_OPERATION_BYTES)))
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        let entity = self.key;
        self.output += entity.name().len() + key.len() + value.map_or(0, <[u8]>::len);
        self.use_map(|copy| Ok(((), copy.put_entry((entity, field), key, value)?)))
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        Scheduled::new((self.catalog, self.key, self.now()), name, time, call)?.store(self)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        if self.verdict.is_none() {
            self.count_removal(Some(field));
        }
        self.use_map(|copy| Ok(((), copy.edit_maps(|maps| maps.replace(field, Tree::default())))))
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        self.expect(&TraceEntry::Call(invocation));
        self.until_answer().ok_or(Stop::Pending)
    }

    fn passes_only_json(&self) -> bool {
        self.passes_only_json
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        match super::check_event(topic, value) {
            Ok(()) => self.expect(&TraceEntry::Emit { topic, value }),
            Err(stop) => self.exit(&Err(stop)),
        }
    }

    fn log(&mut self, level: Level, text: &str) {
        if self.verdict.is_none() {
            let line = Diagnostic::new(
                self.tick,
                self.function,
                self.key.name(),
                Detail::line(level, text),
            );
            self.recording.push(self.key.hash(), line);
        }
    }

    fn is_interrupted(&self) -> bool {
        self.monitor.is_interrupted()
    }

    fn stack_factor(&self) -> usize {
        self.stack_factor
    }

    fn note_out_of_stack(&mut self) {
        self.exit(&Err(Stop::out_of_stack()));
    }

    fn revision(&self) -> u32 {
        self.copy.revision
    }

    fn now(&mut self) -> u64 {
        if self.time_stands_still {
            self.exit(&Err(Stop::needs_time()));
        }
        self.stamp.time
    }

    fn caller(&mut self) -> Caller<'_> {
        self.caller
    }

    fn random(&mut self) -> u64 {
        super::random(self.stamp, self.request, self.key.hash(), self.copy.draw())
    }
}
