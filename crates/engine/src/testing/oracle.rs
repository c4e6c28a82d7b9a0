//! The plainest possible runtime: one transaction at a time, on one map.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::indexes::{CATALOG, Declared, Edit};
use crate::limits::{ENTITY_BYTES, MAP_OPERATION_BYTES, SHORT_ENTRY_BYTES, TIMER_KEY_DIVISOR};
use crate::model::key::EntityKey;
use crate::model::stored_entity::is_data;
use crate::model::timer::{TIMERS, Timer, TimerId};
use crate::model::{index, job};
use crate::run::schedule::Scheduled;
use crate::run::{self, Catalog};
use crate::{
    Answer, Application, Call, Caller, Entries, FieldId, FunctionId, Invocation, Json, Position,
    RequestHash, Scope, Secret, Span, Stamp, Stop, Stored, TimerRun,
};

/// A field of a deleted entity is `None`.
type Fields = BTreeMap<(Vec<u8>, FieldId), Option<Value>>;

#[derive(Clone)]
enum Value {
    Plain(Vec<u8>),
    /// A transaction that writes it copies all of it.
    Map(Map),
}

type Map = BTreeMap<Vec<u8>, Vec<u8>>;

/// It shares with the engine only the naming of entities, random numbers and panics. Of the limits
/// it knows only that on a transaction's size, and it does not count the timer that is running.
pub struct Oracle {
    application: Arc<dyn Application>,
    catalog: Catalog,
    fields: Fields,
    /// Those of the calls that have committed, in order.
    pub events: Vec<ExpectedEvent>,
    /// Those of the epochs whose time stood still. No final answer is right for a transaction that uses one.
    pub still_stamps: Vec<Stamp>,
    /// The timers of jobs that have run in the latest epoch, each with whether it called another entity.
    untallied: Vec<(TimerRun, bool)>,
}

/// An event with its topic. The JSON is that of its [`EventRecord`](crate::EventRecord).
pub type ExpectedEvent = (String, serde_json::Value);

impl Oracle {
    pub fn new(application: Arc<dyn Application>, secret: Secret) -> Self {
        let mut catalog = Catalog::new(&*application);
        catalog.secret = secret;
        let (key, mut fields) = (EntityKey::new(&secret, index::TAG, CATALOG), Fields::new());
        for edit in Declared::by(&*application).edits(&Default::default(), true) {
            let place = |field| (key.bytes().to_vec(), field);
            match edit {
                Edit::Field(field, value) => {
                    _ = fields.insert(place(field), value.map(Value::Plain))
                }
                Edit::Entry(field, entry, value) => {
                    let map = fields.entry(place(field)).or_insert(Some(Value::Map(Map::new())));
                    let Some(Value::Map(map)) = map else { unreachable!("it has only entries") };
                    map.insert(entry, value);
                }
            }
        }
        Self {
            catalog,
            application,
            fields,
            events: Vec::new(),
            still_stamps: Vec::new(),
            untallied: Vec::new(),
        }
    }

    /// Runs the next call of the serial order, with its epoch's stamp, and compares the answers.
    pub fn check(
        &mut self,
        id: &str,
        call: Call,
        stamp: Stamp,
        answer: &Answer,
    ) -> Result<(), String> {
        if let Answer::Committed { position, .. } | Answer::Aborted { position, .. } = answer {
            self.tally_before(*position);
        }
        let (expected, written, emitted) =
            self.run(RequestHash::of(&self.catalog.secret, id), call, stamp);
        compare(id, call, &expected, answer)?;
        self.fields.extend(written.into_iter().filter(|_| expected.is_ok()));
        if let Answer::Committed { position, .. } = answer {
            self.note_events(*position, emitted);
        }
        Ok(())
    }

    /// A job's timers are counted when their epoch closes.
    fn tally_before(&mut self, position: Position) {
        let is_closed = |(run, _): &mut (TimerRun, bool)| run.position.epoch < position.epoch;
        for (run, has_target) in self.untallied.extract_if(.., is_closed) {
            let entity = TimerId(&run.id).name_and_entity().1;
            let count = |field| match self.fields.get(&(entity.to_vec(), field)) {
                Some(Some(Value::Plain(count))) => job::decode_count(count),
                _ => 0,
            };
            let abort = run.abort.as_ref().map(|(code, message)| (&code[..], &message[..]));
            for (field, value) in job::tally(has_target, abort, count).into_iter().flatten() {
                self.fields.insert((entity.to_vec(), field), Some(Value::Plain(value)));
            }
        }
    }

    fn note_events(&mut self, position: Position, emitted: Vec<ExpectedEvent>) {
        for (index, (topic, mut event)) in emitted.into_iter().enumerate() {
            event["position"] = serde_json::json!([position.epoch, position.rank]);
            event["index"] = index.into();
            self.events.push((topic, event));
        }
    }

    /// The same for a read of the current state. It reached its worker at the cluster's time `arrived`.
    pub fn check_read(
        &self,
        call: Call,
        arrived: u64,
        stamp: Stamp,
        answer: &Answer,
    ) -> Result<(), String> {
        let version = crate::version_hash(self.application.version());
        let encoded = postcard::to_stdvec(&call).expect("a vector takes any write");
        let request = crate::reads::identify(&self.catalog.secret, version, arrived, &encoded);
        let (expected, written, emitted) = self.run(request, call, stamp);
        let writes = !written.is_empty() || !emitted.is_empty();
        match (expected, answer) {
            (Ok(_), Answer::NotReadOnly) if writes => Ok(()),
            (Ok(_), _) if writes => {
                Err(format!("a read ({call:?}) got {answer:?}, though it writes"))
            }
            (expected, _) => compare("a read", call, &expected, answer),
        }
    }

    /// The same for a timer, which must be pending and due. It is spent whatever its outcome.
    pub fn check_timer(&mut self, run: &TimerRun, stamp: Stamp) -> Result<(), String> {
        self.tally_before(run.position);
        let (id, what) = (TimerId(&run.id), format!("the timer at {:?}", run.position));
        let (name, entity) = id.name_and_entity();
        let stored = match self.fields.get_mut(&(entity.to_vec(), TIMERS)) {
            Some(Some(Value::Map(timers))) => timers.remove(name),
            _ => None,
        };
        let timer =
            stored.as_deref().map(Timer::decode).filter(|timer| timer.due(name) == id.due());
        let timer = timer.ok_or(format!("{what} had been cancelled, or had already run"))?;
        if id.due() > stamp.time {
            return Err(format!("{what} ran at {}, before its time {}", stamp.time, id.due()));
        }
        let entity = EntityKey::from_bytes(&self.catalog.secret, entity);
        let invocation = Invocation {
            function: self.catalog.of_timer(&timer, &entity),
            key: timer.target.map_or(entity.name(), |(_, key)| key),
            arguments: run.supplied.as_deref().unwrap_or(timer.arguments),
            result_used: false,
        };
        let (expected, written, emitted) =
            self.invoke(run.request, Caller::System, invocation, stamp);
        let abort = run.abort.as_ref().map(|(code, message)| Stop::abort(code, message));
        if expected.as_ref().err() != abort.as_ref() {
            return Err(format!("{what} got {abort:?}, but a serial run gives {expected:?}"));
        }
        self.fields.extend(written.into_iter().filter(|_| expected.is_ok()));
        if entity.tag() == job::TAG {
            self.untallied.push((run.clone(), timer.target.is_some()));
        }
        let failure = run.abort.as_ref().map(|(code, message)| {
            let name = |tag| self.catalog.get(self.catalog.any_of(tag)).map(|it| &it.entity);
            let kind = name(entity.tag());
            let error = serde_json::json!({"code": code, "message": message});
            let mut value = serde_json::json!({"function": timer.function, "error": error});
            if let Some((tag, key)) = timer.target {
                value["target"] = serde_json::json!({"entity": name(tag), "key": key});
            }
            if timer.arguments != b"{}" {
                value["args"] = serde_json::from_slice(timer.arguments).expect("they are JSON");
            }
            let event = serde_json::json!({"entity": kind, "key": entity.name(), "value": value});
            vec![("failed_timers".into(), event)]
        });
        self.note_events(run.position, failure.unwrap_or(emitted));
        Ok(())
    }

    /// The time of the earliest timer that has yet to run.
    pub fn next_timer(&self) -> Option<u64> {
        let maps = self.fields.iter().filter_map(|((_, field), value)| match value {
            Some(Value::Map(timers)) if *field == TIMERS => Some(timers),
            _ => None,
        });
        maps.flatten().map(|(name, stored)| Timer::decode(stored).due(name)).min()
    }

    fn run(
        &self,
        request: RequestHash,
        call: Call,
        stamp: Stamp,
    ) -> (Result<Json, Stop>, Fields, Vec<ExpectedEvent>) {
        let (function, arguments) = self.catalog.find(call.into());
        let (key, (caller, arguments)) = (call.key, Caller::split(arguments));
        let caller = if crate::actions::is_reserved(call.entity) { Caller::System } else { caller };
        self.invoke(
            request,
            caller,
            Invocation { function, key, arguments, result_used: true },
            stamp,
        )
    }

    fn invoke(
        &self,
        request: RequestHash,
        caller: Caller,
        invocation: Invocation,
        stamp: Stamp,
    ) -> (Result<Json, Stop>, Fields, Vec<ExpectedEvent>) {
        let mut serial = Serial {
            request,
            caller,
            oracle: self,
            stamp,
            written: Fields::new(),
            emitted: Vec::new(),
            function: FunctionId(0),
            draws: BTreeMap::new(),
            stack: Vec::new(),
            revision: 0,
            size: 0,
            touched: BTreeSet::new(),
            lengths: BTreeMap::new(),
            stop: None,
        };
        let expected = serial.call(invocation);
        (expected, serial.written, serial.emitted)
    }
}

fn compare(
    id: &str,
    call: Call,
    expected: &Result<Json, Stop>,
    answer: &Answer,
) -> Result<(), String> {
    match (expected, answer) {
        (Ok(expected), Answer::Committed { result, .. }) if expected[..] == **result => Ok(()),
        (Err(stop), Answer::Aborted { code, message, .. })
            if *stop == Stop::abort(*code, *message) =>
        {
            Ok(())
        }
        _ => Err(format!("{id} ({call:?}) got {answer:?}, but a serial run gives {expected:?}")),
    }
}

struct Serial<'a> {
    oracle: &'a Oracle,
    stamp: Stamp,
    request: RequestHash,
    caller: Caller<'a>,
    written: Fields,
    emitted: Vec<ExpectedEvent>,
    /// The one that is running.
    function: FunctionId,
    draws: BTreeMap<u64, u64>,
    stack: Vec<EntityKey>,
    revision: u32,
    size: usize,
    touched: BTreeSet<Vec<u8>>,
    /// The greatest length of each large field that it has used.
    lengths: BTreeMap<(Vec<u8>, FieldId), usize>,
    stop: Option<Stop>,
}

impl Serial<'_> {
    fn grow(&mut self, bytes: usize) -> Result<(), Stop> {
        self.size += bytes;
        if self.size > self.oracle.application.transaction_bytes() {
            return Err(self.stop.get_or_insert_with(run::transaction_too_large).clone());
        }
        Ok(())
    }

    fn use_field(&mut self, field: FieldId) -> Result<(), Stop> {
        let Some(Value::Plain(bytes)) = self.value(field) else { return Ok(()) };
        let length = if bytes.len() > 255 { bytes.len() } else { 0 };
        let counted = self.lengths.entry(self.place(field)).or_default();
        let added = length.saturating_sub(*counted);
        *counted += added;
        self.grow(added)
    }

    /// What the running entity counts for when it is first entered.
    fn entity_bytes(&self) -> usize {
        let small = self.fields().into_iter().map(|field| match self.value(field) {
            Some(Value::Plain(bytes)) if bytes.len() <= 255 => 5 + bytes.len(),
            _ => 0,
        });
        ENTITY_BYTES + small.sum::<usize>()
    }

    fn removed_bytes(&self, field: FieldId) -> usize {
        let map = self.map(field);
        let entity_bytes = self.key_bytes() / if field == TIMERS { TIMER_KEY_DIVISOR } else { 1 };
        let sizes = map.iter().map(|(key, value)| entity_bytes + key.len() + value.len().min(32));
        let excess = sizes.sum::<usize>().saturating_sub(map.len() * SHORT_ENTRY_BYTES);
        map.len() * MAP_OPERATION_BYTES + excess
    }

    fn key_bytes(&self) -> usize {
        self.stack.last().expect("a running entity").name().len()
    }

    /// Those that the running entity has, or has had.
    fn fields(&self) -> BTreeSet<FieldId> {
        let all = self.place(FieldId(0))..=self.place(FieldId(u32::MAX));
        let known = self.written.range(all.clone()).chain(self.oracle.fields.range(all));
        known.map(|((_, field), _)| *field).collect()
    }

    fn place(&self, field: FieldId) -> (Vec<u8>, FieldId) {
        (self.stack.last().expect("a running entity").bytes().to_vec(), field)
    }

    fn value(&self, field: FieldId) -> Option<&Value> {
        let place = self.place(field);
        self.written.get(&place).or(self.oracle.fields.get(&place))?.as_ref()
    }

    fn map(&self, field: FieldId) -> &Map {
        static EMPTY: Map = Map::new();
        if let Some(Value::Map(map)) = self.value(field) { map } else { &EMPTY }
    }

    fn edit_map(&mut self, field: FieldId, edit: impl FnOnce(&mut Map)) -> Result<(), Stop> {
        let mut map = match self.written.remove(&self.place(field)) {
            Some(Some(Value::Map(map))) => map,
            Some(_) => Map::new(),
            None => self.map(field).clone(),
        };
        edit(&mut map);
        self.written.insert(self.place(field), Some(Value::Map(map)));
        self.revision += 1;
        Ok(())
    }
}

impl Scope for Serial<'_> {
    fn read(&mut self, field: FieldId) -> Result<Option<Stored<'_>>, Stop> {
        self.use_field(field)?;
        let Some(Value::Plain(bytes)) = self.value(field) else { return Ok(None) };
        Ok(Some(Stored::Small(bytes)))
    }

    fn read_entries(&mut self, span: Span<'_>) -> Result<Entries, Stop> {
        let Span { field, low, high, is_descending, limit } = span;
        let is_inside = |key: &[u8]| low <= key && high.is_none_or(|high| key < high);
        let mut inside = Vec::from_iter(self.map(field).iter().filter(|(key, _)| is_inside(key)));
        if is_descending {
            inside.reverse();
        }
        let mut entries = Entries::default();
        inside.iter().take(limit as usize).for_each(|(key, value)| entries.push(key, value));
        let bounds = low.len() + high.map_or(0, <[u8]>::len);
        self.grow(MAP_OPERATION_BYTES + bounds + entries.packed().len()).map(|()| entries)
    }

    fn count_entries(&mut self, field: FieldId) -> Result<usize, Stop> {
        self.grow(MAP_OPERATION_BYTES).map(|()| self.map(field).len())
    }

    fn put_entry(&mut self, field: FieldId, key: &[u8], value: Option<&[u8]>) -> Result<(), Stop> {
        let bytes = self.key_bytes() + key.len() + value.map_or(0, <[u8]>::len);
        self.grow(MAP_OPERATION_BYTES + bytes)?;
        self.edit_map(field, |map| match value {
            Some(value) => _ = map.insert(key.into(), value.into()),
            None => _ = map.remove(key),
        })
    }

    fn schedule(
        &mut self,
        name: Option<&str>,
        time: u64,
        call: Invocation<'_>,
    ) -> Result<(), Stop> {
        let now = self.now();
        let entity = self.stack.last().expect("a running entity");
        Scheduled::new((&self.oracle.catalog, entity, now), name, time, call)?.store(self)
    }

    fn clear_entries(&mut self, field: FieldId) -> Result<(), Stop> {
        self.grow(MAP_OPERATION_BYTES + self.removed_bytes(field))?;
        self.edit_map(field, Map::clear)
    }

    fn remember(&mut self, _: FieldId, _: Arc<dyn Any + Send + Sync>) {}

    fn write(&mut self, field: FieldId, value: &[u8]) {
        self.written.insert(self.place(field), Some(Value::Plain(value.to_vec())));
        self.use_field(field).ok();
        self.revision += 1;
    }

    fn erase(&mut self, field: FieldId) {
        self.written.insert(self.place(field), None);
    }

    fn exists(&mut self) -> Result<bool, Stop> {
        let places = self.place(FieldId(0))..=self.place(FieldId(u32::MAX));
        let all = self.oracle.fields.range(places.clone()).chain(self.written.range(places));
        Ok(all.map(|((_, field), _)| *field).filter(|field| is_data(*field)).any(|field| {
            matches!(self.value(field), Some(Value::Plain(_))) || !self.map(field).is_empty()
        }))
    }

    fn delete(&mut self) {
        for field in self.fields().into_iter().chain([FieldId(0)]) {
            self.grow(self.removed_bytes(field)).ok();
            self.written.insert(self.place(field), None);
        }
        self.revision += 1;
    }

    fn call(&mut self, invocation: Invocation<'_>) -> Result<Json, Stop> {
        self.stop.clone().map_or(Ok(()), Err)?;
        self.stack.push(self.oracle.catalog.entity(invocation.function, invocation.key.as_bytes()));
        let caller = std::mem::replace(&mut self.function, invocation.function);
        let is_new = self.touched.insert(self.place(FieldId(0)).0);
        let bytes = if is_new { self.entity_bytes() } else { 0 };
        let returned = self
            .grow(bytes + invocation.key.len() + invocation.arguments.len())
            .and_then(|()| run::invoke(&*self.oracle.application, invocation, self))
            .and_then(|result| self.grow(result.len()).map(|()| result));
        self.function = caller;
        self.stack.pop();
        self.stop = self.stop.take().or(returned.clone().err());
        self.stop.clone().map_or(returned, Err)
    }

    fn emit(&mut self, topic: &str, value: &[u8]) {
        let key_bytes = self.stack.last().expect("a running entity").counted_bytes();
        self.grow(ENTITY_BYTES + key_bytes + value.len()).ok();
        let entity = &self.oracle.catalog.get(self.function).expect("it is running").entity;
        let key = self.stack.last().expect("a running entity").name();
        let value: serde_json::Value = serde_json::from_slice(value).expect("an event is JSON");
        let event = serde_json::json!({"entity": entity, "key": key, "value": value});
        self.emitted.push((topic.into(), event));
    }

    fn revision(&self) -> u32 {
        self.revision
    }

    fn now(&mut self) -> u64 {
        if self.oracle.still_stamps.contains(&self.stamp) {
            self.stop.get_or_insert(Stop::abort("no_answer", "it used a time that stood still"));
        }
        self.stamp.time
    }

    fn caller(&mut self) -> Caller<'_> {
        self.caller
    }

    fn random(&mut self) -> u64 {
        let entity = self.stack.last().expect("a running entity").hash();
        let draws = self.draws.entry(entity).or_default();
        *draws += 1;
        run::random(self.stamp, self.request, entity, *draws)
    }
}
