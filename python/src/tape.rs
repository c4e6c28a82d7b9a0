//! Records what a function asks of the engine, so that it can be run again without any effect.
//!
//! That shows whether it counts on its own change to a global variable. A cache only spares it work, so the
//! second run may leave out reads, and calls whose results it has kept. A trial run after the change has been
//! undone shows whether that was all of it.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochwright_engine::{
    Entries, FieldId, FunctionId, IntegerField, Invocation, Json, Level, Scope, Span, Stop, Stored,
};
use serde::Serialize;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::interpreter::attach;
use crate::module_state::tally;

/// A run that needs a longer tape is not repeated.
const MAX_BYTES: usize = 16 << 20;

pub(crate) trait TapedScope: Scope {
    /// While this is set, writes are not the running function's doing, and are not compared.
    fn mute(&mut self, is_muted: bool);

    /// Follows each call, with the caller's fields that its callees have saved. A second run has no
    /// callees, so it gets those back, and must save them itself.
    fn left_to_save(&mut self, saved: Vec<FieldId>) -> Vec<FieldId>;

    /// Counts a value as written by the running function.
    fn note_write(&mut self, field: FieldId, value: &[u8]);

    /// Whether a second run has asked for something that the first did not, and so must end.
    fn has_strayed(&self) -> bool {
        false
    }
}

#[derive(Clone)]
enum Answer {
    Number(u64),
    Field(Option<Json>),
    Decoded(Arc<dyn Any + Send + Sync>),
    Entries(Entries),
    Call {
        result: Json,
        came_back: bool,
        saved: Vec<FieldId>,
    },
    /// A run goes on after one in a `gather`.
    Stop(Stop),
}

#[derive(Clone)]
struct Step {
    /// A hash of what was asked.
    request: u64,
    kind: Kind,
    is_optional: bool,
    answer: Answer,
}

#[derive(Serialize)]
enum Request<'a> {
    Read(FieldId),
    Exists,
    Entries(Span<'a>),
    Count(FieldId),
    Random,
    Call(Invocation<'a>),
    Add(IntegerField, i64),
    Delete,
    Put(FieldId, u64, Option<u64>),
    Clear(FieldId),
    Schedule(Option<&'a str>, u64, Invocation<'a>),
    Emit(&'a str, u64),
}

/// Requests of one kind have answers of one type.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Effect,
    Call { function: FunctionId, result_used: bool },
    Other,
}

struct Hash(u64);

impl postcard::ser_flavors::Flavor for Hash {
    type Output = u64;

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = xxh3_64_with_seed(bytes, self.0);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn finalize(self) -> postcard::Result<u64> {
        Ok(self.0)
    }
}

impl Request<'_> {
    fn hash(&self) -> u64 {
        postcard::serialize_with_flavor(self, Hash(0)).expect("hashing cannot fail")
    }

    fn kind(&self) -> Kind {
        match *self {
            Self::Call(Invocation { function, result_used, .. }) => {
                Kind::Call { function, result_used }
            }
            Self::Put(..) | Self::Schedule(..) | Self::Emit(..) => Kind::Effect,
            _ => Kind::Other,
        }
    }

    fn is_optional(&self) -> bool {
        match self {
            Self::Read(_) | Self::Exists | Self::Entries(_) | Self::Count(_) => true,
            Self::Random => true,
            Self::Call(call) => call.result_used,
            _ => false,
        }
    }
}

fn hash(bytes: &[u8]) -> u64 {
    xxh3_64_with_seed(bytes, 0)
}

/// The hash of each field's last value. Earlier ones are written before calls, which a cache may spare.
#[derive(Clone, Default)]
struct Writes {
    last: SmallVec<[(FieldId, u64); 4]>,
    is_muted: bool,
}

impl Writes {
    fn add(&mut self, field: FieldId, value: &[u8]) {
        match self.last.binary_search_by_key(&field, |it| it.0) {
            _ if self.is_muted => {}
            Ok(at) => self.last[at].1 = hash(value),
            Err(at) => self.last.insert(at, (field, hash(value))),
        }
    }
}

/// The scope of a function's real run.
pub(crate) struct Recording<'a> {
    engine: &'a mut dyn Scope,
    steps: Vec<Step>,
    bytes: usize,
    now: Option<u64>,
    writes: Writes,
    charged_before: Duration,
}

impl<'a> Recording<'a> {
    pub(crate) fn of(engine: &'a mut dyn Scope) -> Self {
        let (writes, charged_before) = (Writes::default(), engine.time_charged());
        Self { engine, steps: Vec::new(), bytes: 0, now: None, writes, charged_before }
    }

    /// What the run has used of its call's time. A pause of the worker adds nothing.
    pub(crate) fn time_used(&self) -> Duration {
        self.engine.time_charged().saturating_sub(self.charged_before)
    }

    pub(crate) fn replay(&self) -> Option<Replay> {
        (self.bytes <= MAX_BYTES).then(|| Replay {
            steps: self.steps.clone(),
            next: 0,
            now: self.now,
            revision: 0,
            first_writes: self.writes.clone(),
            writes: Writes::default(),
            has_strayed: false,
            answered: 0,
            has_guessed: false,
            has_other_requests: false,
            tally_before_other_results: None,
        })
    }

    fn record(&mut self, request: &Request, bytes: usize, answer: impl FnOnce() -> Answer) {
        record(&mut self.steps, &mut self.bytes, request, bytes, answer);
    }

    fn number(&mut self, request: &Request, number: u64) -> u64 {
        self.record(request, 0, || Answer::Number(number));
        number
    }

    /// Asks the engine, and records its answer only if that is a stop.
    fn ask<T>(
        &mut self,
        request: &Request,
        ask: impl FnOnce(&mut dyn Scope) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        ask(self.engine).inspect_err(|stop| self.record(request, 0, || Answer::Stop(stop.clone())))
    }

    fn effect(
        &mut self,
        request: &Request,
        ask: impl FnOnce(&mut dyn Scope) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.ask(request, ask).map(|()| _ = self.number(request, 0))
    }
}

fn record(
    steps: &mut Vec<Step>,
    total: &mut usize,
    request: &Request,
    bytes: usize,
    answer: impl FnOnce() -> Answer,
) {
    *total += size_of::<Step>() + bytes;
    if *total <= MAX_BYTES {
        let (is_optional, answer) = (request.is_optional(), answer());
        steps.push(Step { request: request.hash(), kind: request.kind(), is_optional, answer });
    }
}

impl TapedScope for Recording<'_> {
    fn mute(&mut self, is_muted: bool) {
        self.writes.is_muted = is_muted;
    }

    fn left_to_save(&mut self, by_callees: Vec<FieldId>) -> Vec<FieldId> {
        if let Some(Step { answer: Answer::Call { saved, .. }, .. }) = self.steps.last_mut() {
            *saved = by_callees;
        }
        Vec::new()
    }

    fn note_write(&mut self, field: FieldId, value: &[u8]) {
        self.writes.add(field, value);
    }
}

impl Scope for Recording<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        let stored = self.engine.read(field).inspect_err(|stop| {
            let answer = || Answer::Stop(stop.clone());
            record(&mut self.steps, &mut self.bytes, &Request::Read(field), 0, answer);
        })?;
        let (bytes, decoded) = match &stored {
            Some(Stored::Large { decoded: Some(decoded), .. }) => (None, Some(decoded.clone())),
            Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => (Some(*bytes), None),
            None => (None, None),
        };
        let length = bytes.map_or(0, <[u8]>::len);
        record(&mut self.steps, &mut self.bytes, &Request::Read(field), length, || {
            decoded.map_or_else(|| Answer::Field(bytes.map(Json::from_slice)), Answer::Decoded)
        });
        Ok(stored)
    }

    fn remember(&mut self, field: FieldId, decoded: Arc<dyn Any + Send + Sync>) {
        self.engine.remember(field, decoded);
    }

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.writes.add(field, value);
        self.engine.write(field, value);
    }

    fn erase(&mut self, field: FieldId) {
        self.engine.erase(field);
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let is_added = self.engine.add(field, amount);
        if is_added {
            self.number(&Request::Add(field, amount), 0);
        }
        is_added
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        let exists = self.ask(&Request::Exists, |it| it.exists())?;
        self.number(&Request::Exists, exists.into());
        Ok(exists)
    }

    fn delete(&mut self) {
        self.number(&Request::Delete, 0);
        self.writes.last.clear();
        self.engine.delete();
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        let entries = self.ask(&Request::Entries(span), |it| it.read_entries(span))?;
        let bytes = entries.iter().map(|(key, value)| key.len() + value.len()).sum();
        self.record(&Request::Entries(span), bytes, || Answer::Entries(entries.clone()));
        Ok(entries)
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        let count = self.ask(&Request::Count(field), |it| it.count_entries(field))?;
        self.number(&Request::Count(field), count as u64);
        Ok(count)
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        let request = Request::Put(field, hash(key), value.map(hash));
        self.effect(&request, |it| it.put_entry(field, key, value))
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.effect(&Request::Clear(field), |it| it.clear_entries(field))
    }

    fn schedule(&mut self, name: Option<&str>, time: u64, call: Invocation) -> Result<(), Stop> {
        self.effect(&Request::Schedule(name, time, call), |it| it.schedule(name, time, call))
    }

    fn call(&mut self, call: Invocation<'_>) -> Result<Json, Stop> {
        let before = self.engine.revision();
        let result = self.ask(&Request::Call(call), |it| it.call(call))?;
        let came_back = self.engine.revision() != before;
        let answer = || Answer::Call { result: result.clone(), came_back, saved: Vec::new() };
        self.record(&Request::Call(call), result.len(), answer);
        Ok(result)
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        self.number(&Request::Emit(topic, hash(value)), 0);
        self.engine.emit(topic, value);
    }

    fn log(&mut self, level: Level, text: &str) {
        self.engine.log(level, text);
    }

    fn revision(&self) -> u32 {
        self.engine.revision()
    }

    fn is_interrupted(&self) -> bool {
        self.engine.is_interrupted()
    }

    fn now(&mut self) -> u64 {
        *self.now.insert(self.engine.now())
    }

    fn random(&mut self) -> u64 {
        let drawn = self.engine.random();
        self.number(&Request::Random, drawn)
    }
}

/// The scope of the second run.
pub(crate) struct Replay {
    steps: Vec<Step>,
    next: usize,
    now: Option<u64>,
    revision: u32,
    first_writes: Writes,
    writes: Writes,
    has_strayed: bool,
    answered: usize,
    /// It has left out a step or changed their order, so an answer may have been another step's.
    has_guessed: bool,
    /// It has gone on from a request that the first run did not make, as if that were the first's.
    has_other_requests: bool,
    /// The [`tally`] when it first used what such a request returned.
    pub(crate) tally_before_other_results: Option<(i64, i64)>,
}

impl Replay {
    /// Unknown if it has left the tape, since other reads and calls may come to the same. Another outcome
    /// is known only if each of its requests got the first run's answer, in the first run's order.
    pub(crate) fn has_same_outcome(
        &self,
        again: &Result<Json, Stop>,
        first: &Json,
    ) -> Option<bool> {
        let is_complete = self.steps[self.next..].iter().all(|it| it.is_optional);
        let is_same = again.as_ref() == Ok(first) && self.writes.last == self.first_writes.last;
        let is_known = if is_same { is_complete } else { self.was_answered_exactly() };
        (is_known && !self.has_strayed && !self.has_other_requests).then_some(is_same)
    }

    /// If it has left out one of two like requests, it may have got that one's answer.
    fn was_answered_exactly(&self) -> bool {
        let Some((made, left)) = self.steps.split_at_checked(self.answered) else { return false };
        let left =
            BTreeSet::from_iter(left.iter().filter(|it| it.is_optional).map(|it| it.request));
        !self.has_guessed && !made.iter().any(|it| left.contains(&it.request))
    }

    fn note_answer(&mut self, at: usize) {
        self.has_guessed |= at != self.answered;
        self.answered += 1;
    }

    /// Goes on to such a step, if only optional ones come before it.
    fn advance(&mut self, is_it: impl Fn(&Step) -> bool) -> Option<usize> {
        let mut ahead = self.steps.iter().enumerate().skip(self.next);
        let (at, step) = ahead.find(|(_, it)| is_it(it) || !it.is_optional)?;
        is_it(step).then(|| self.next = at + 1).map(|()| at)
    }

    /// Lets the run go on, since it may raise a counter only after it has used the number.
    fn stand_in(&mut self, request: &Request) -> Option<usize> {
        let kind = request.kind();
        let at = self.advance(|it| it.kind == kind && kind != Kind::Other)?;
        self.has_other_requests = true;
        if request.is_optional() && self.tally_before_other_results.is_none() {
            self.tally_before_other_results = attach(tally);
        }
        Some(at)
    }

    fn answer(&mut self, request: &Request) -> Result<&Answer, Stop> {
        let hash = request.hash();
        let found = match request {
            // A field is read only once, so a cache may change when. The nearest read has its value.
            Request::Read(_) => {
                let (past, ahead) = self.steps.split_at(self.next);
                let is_it = |step: &Step| step.request == hash;
                let keeps_fields = |it: &&Step| {
                    it.is_optional && !matches!(it.answer, Answer::Call { came_back: true, .. })
                };
                let soon = ahead.iter().take_while(keeps_fields).position(is_it);
                (soon.map(|at| self.next + at))
                    .or_else(|| past.iter().rposition(is_it))
                    .or_else(|| self.steps.iter().position(is_it))
            }
            _ => self.advance(|it| it.request == hash).or_else(|| self.stand_in(request)),
        };
        self.has_strayed |= found.is_none();
        found.inspect(|&at| self.note_answer(at));
        match &self.steps[found.ok_or(Stop::Pending)?].answer {
            Answer::Stop(stop) => Err(stop.clone()),
            answer => Ok(answer),
        }
    }

    fn number(&mut self, request: &Request) -> Result<u64, Stop> {
        let Answer::Number(number) = self.answer(request)? else { return Err(Stop::Pending) };
        Ok(*number)
    }
}

impl TapedScope for Replay {
    fn mute(&mut self, is_muted: bool) {
        self.writes.is_muted = is_muted;
    }

    fn left_to_save(&mut self, _: Vec<FieldId>) -> Vec<FieldId> {
        match &mut self.steps[self.next - 1].answer {
            Answer::Call { saved, .. } => std::mem::take(saved),
            _ => Vec::new(),
        }
    }

    fn note_write(&mut self, field: FieldId, value: &[u8]) {
        self.writes.add(field, value);
    }

    fn has_strayed(&self) -> bool {
        self.has_strayed
    }
}

impl Scope for Replay {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        match self.answer(&Request::Read(field))? {
            Answer::Field(bytes) => Ok(bytes.as_deref().map(Stored::Small)),
            Answer::Decoded(it) => {
                Ok(Some(Stored::Large { bytes: &[], decoded: Some(it.clone()) }))
            }
            _ => Err(Stop::Pending),
        }
    }

    fn remember(&mut self, _: FieldId, _: Arc<dyn Any + Send + Sync>) {}

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.writes.add(field, value);
    }

    fn add(&mut self, field: IntegerField, amount: i64) -> bool {
        let hash = Request::Add(field, amount).hash();
        self.advance(|it| it.request == hash).map(|at| self.note_answer(at)).is_some()
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        Ok(self.number(&Request::Exists)? != 0)
    }

    fn delete(&mut self) {
        _ = self.answer(&Request::Delete);
        self.writes.last.clear();
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        let Answer::Entries(entries) = self.answer(&Request::Entries(span))? else {
            return Err(Stop::Pending);
        };
        Ok(entries.clone())
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        Ok(self.number(&Request::Count(field))? as usize)
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        self.answer(&Request::Put(field, hash(key), value.map(hash))).map(drop)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.answer(&Request::Clear(field)).map(drop)
    }

    fn schedule(&mut self, name: Option<&str>, time: u64, call: Invocation) -> Result<(), Stop> {
        self.answer(&Request::Schedule(name, time, call)).map(drop)
    }

    fn call(&mut self, call: Invocation<'_>) -> Result<Json, Stop> {
        let Answer::Call { result, came_back, .. } = self.answer(&Request::Call(call))? else {
            return Err(Stop::Pending);
        };
        let (result, came_back) = (result.clone(), *came_back);
        self.revision += u32::from(came_back);
        Ok(result)
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        _ = self.answer(&Request::Emit(topic, hash(value)));
    }

    fn revision(&self) -> u32 {
        self.revision
    }

    fn now(&mut self) -> u64 {
        self.has_strayed |= self.now.is_none();
        self.now.unwrap_or_default()
    }

    fn random(&mut self) -> u64 {
        self.number(&Request::Random).unwrap_or_default()
    }
}
