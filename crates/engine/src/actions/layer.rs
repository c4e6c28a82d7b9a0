//! An application with the built-in functions after its own, and how one of its own starts an action.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};

use super::operator::{self, Named};
use super::queue::Queue;
use super::{
    ActionType, Attempt, Claim, Ending, Given, Listing, QUEUES, Report, TYPE, Task, continuation,
    queue_key, queues_in_use, store,
};
use crate::indexes::{self, IndexType, Indexes};
use crate::jobs::{self, JobFunction};
use crate::model::action::{Record, State, split_queue_key, start_function};
use crate::model::application::live_types;
use crate::{
    Allow, Application, Description, FieldId, Function, FunctionId, Invocation, Json, Level, Scope,
    Shape, Stop, StoredEntity, TypeSchema, imports, limits,
};

#[derive(Clone, Copy)]
pub(super) enum Builtin {
    IsReady,
    Claim,
    Report,
    List,
    Retry,
    GiveUp,
    Adopt,
    Counts,
    Records,
    Find,
    RetryHere,
    GiveUpHere,
}

/// In the order of their IDs, each with whether it is internal. One function for each action follows them.
const BUILTINS: [(Builtin, &str, bool); 12] = [
    (Builtin::IsReady, "is_ready", false),
    (Builtin::Claim, "claim", false),
    (Builtin::Report, "report", false),
    (Builtin::List, "list", false),
    (Builtin::Retry, "retry", false),
    (Builtin::GiveUp, "give_up", false),
    (Builtin::Adopt, "adopt", true),
    (Builtin::Counts, "counts", true),
    (Builtin::Records, "records", true),
    (Builtin::Find, "find", true),
    (Builtin::RetryHere, "retry_here", true),
    (Builtin::GiveUpHere, "give_up_here", true),
];

/// The functions of the starting entity that get an action's outcome.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Continuations {
    pub then: Option<FunctionId>,
    pub failed: Option<FunctionId>,
    /// It gets the result if `then` aborts.
    pub undo: Option<FunctionId>,
}

/// What [`start`] passes to a queue.
#[derive(Serialize, Deserialize)]
struct Started<'a> {
    id: &'a str,
    entity: &'a str,
    key: &'a str,
    continuations: Continuations,
    arguments: &'a str,
}

/// Starts an action from the running entity, which has this type and key. Returns the action's ID.
///
/// `application` is the one that was given to [`install`].
pub fn start(
    application: &dyn Application,
    scope: &mut dyn Scope,
    (entity, key): (&str, &str),
    (action, arguments): (usize, &str),
    continuations: Continuations,
) -> Result<String, Stop> {
    let ActionType { name, policy, .. } = &application.actions()[action];
    if arguments.len() > limits::ACTION_BYTES {
        let (limit, bytes) = (limits::ACTION_BYTES, arguments.len());
        let message = format!("the arguments of `{name}` may have {limit} bytes, not {bytes}");
        return Err(Stop::abort("action_too_large", message));
    }
    let Continuations { then, failed, undo } = continuations;
    let refuse = |problem| Stop::abort("bad_continuation", problem);
    let result = Given::Result(action);
    for (function, given) in [(then, result), (failed, Given::Failure), (undo, result)] {
        let parameter = function.map(|it| application.continuation_parameter(it, given));
        parameter.transpose().map_err(refuse)?;
    }
    if undo.is_some() && then.is_none() {
        return Err(refuse("`undo` runs only if `then` aborts, so it needs a `then`".into()));
    }
    let (high, low) = (scope.random(), scope.random());
    let id = uuid(high, low);
    if then.or(failed).is_some() {
        continuation::expect(scope, &id)?;
    }
    let started = Started { id: &id, entity, key, continuations, arguments };
    scope.call(Invocation {
        function: FunctionId((first_builtin(application) + BUILTINS.len() + action) as u16),
        key: &queue_key(name, low as u32 % queues_in_use(policy)),
        arguments: &postcard::to_stdvec(&started).expect("a vector takes any write"),
        result_used: false,
    })?;
    Ok(id)
}

/// Version 4, since some providers take no other form as an idempotency key.
fn uuid(high: u64, low: u64) -> String {
    let (a, b, c) = (high >> 32, high >> 16 & 0xffff, high & 0xfff);
    format!("{a:08x}-{b:04x}-4{c:03x}-{:04x}-{:012x}", 0x8000 | low >> 50, low & ((1 << 48) - 1))
}

/// The functions of jobs and of indexes come between the application's own and those of actions.
fn first_builtin(application: &dyn Application) -> usize {
    application.functions().len() + jobs::FUNCTIONS.len() + indexes::function_count(application)
}

/// Adds the functions that keep jobs and indexes, and those that keep actions if the application has any.
pub fn install(inner: Arc<dyn Application>) -> Arc<dyn Application> {
    let has_actions = !inner.actions().is_empty();
    let of_jobs = jobs::FUNCTIONS.map(|(_, name, internal)| Function {
        entity: jobs::TYPE.into(),
        name: name.into(),
        internal,
    });
    let builtins = BUILTINS
        .iter()
        .filter(|_| has_actions)
        .map(|(_, name, internal)| (name.to_string(), *internal));
    let starts = inner.actions().iter().map(|action| (start_function(&action.name), true));
    let added = builtins.chain(starts);
    let added = added.map(|(name, internal)| Function { entity: TYPE.into(), name, internal });
    let mut functions = Vec::from_iter(
        inner
            .functions()
            .iter()
            .cloned()
            .chain(of_jobs)
            .chain(Indexes::functions(&*inner))
            .chain(added),
    );
    let first_reader = functions.len();
    let types = BTreeSet::from_iter(inner.functions().iter().map(|it| it.entity.clone()));
    let reader = |entity| Function { entity, name: jobs::READ_KEYS.into(), internal: true };
    functions.extend(types.into_iter().map(reader));
    let first_refresh = functions.len();
    let indexes = Indexes::new(inner.clone(), first_refresh);
    functions.extend(indexes.refresh_functions());
    functions.extend(imports::FUNCTIONS.map(|name| Function {
        entity: imports::TYPE.into(),
        name: name.into(),
        internal: false,
    }));
    assert!(u16::try_from(functions.len()).is_ok(), "the limit is 65,535 functions");
    let own =
        [jobs::TYPE, indexes::TYPE, imports::TYPE].into_iter().chain(has_actions.then_some(TYPE));
    let own = own.map(|it| TypeSchema { claim: crate::Claim::Implicit, ..TypeSchema::dropped(it) });
    let mut by_stored_name = BTreeMap::<String, BTreeMap<_, _>>::new();
    for (id, Function { entity, name, .. }) in (0..).zip(&functions) {
        let of_type = by_stored_name.entry(stored_name(&*inner, entity).into()).or_default();
        of_type.insert(name.clone(), FunctionId(id));
    }
    let (first, schema) =
        (first_builtin(&*inner), inner.schema().iter().cloned().chain(own).collect());
    Arc::new(Layer {
        own: inner.functions().len(),
        inner,
        indexes,
        first,
        first_reader,
        first_refresh,
        functions,
        schema,
        by_stored_name,
    })
}

pub(crate) fn stored_name<'a>(application: &'a dyn Application, entity: &'a str) -> &'a str {
    live_types(application).find(|it| it.name == entity).map_or(entity, |it| &it.stored)
}

pub(crate) struct Layer {
    pub(crate) inner: Arc<dyn Application>,
    /// The ID of the first function of actions, and that of the first type's [`jobs::READ_KEYS`].
    first: usize,
    first_reader: usize,
    /// The same for the functions that indexes add to each type.
    first_refresh: usize,
    /// How many functions the application has.
    own: usize,
    pub(crate) indexes: Indexes,
    functions: Vec<Function>,
    schema: Vec<TypeSchema>,
    by_stored_name: BTreeMap<String, BTreeMap<String, FunctionId>>,
}

enum Kind {
    Own,
    Job(JobFunction),
    ReadKeys,
    Index,
    Builtin(Builtin),
    /// With the action's index.
    Start(usize),
    /// With its index in [`imports::FUNCTIONS`], which come last.
    Import(usize),
}

impl Layer {
    #[inline]
    fn kind(&self, function: FunctionId) -> Kind {
        let id = usize::from(function.0);
        let Some(added) = id.checked_sub(self.own) else { return Kind::Own };
        if let Some(index) = id.checked_sub(self.functions.len() - imports::FUNCTIONS.len()) {
            return Kind::Import(index);
        }
        let Some(index) = id.checked_sub(self.first).filter(|_| id < self.first_refresh) else {
            return jobs::FUNCTIONS.get(added).map_or(Kind::Index, |it| Kind::Job(it.0));
        };
        if id >= self.first_reader {
            return Kind::ReadKeys;
        }
        BUILTINS
            .get(index)
            .map_or_else(|| Kind::Start(index - BUILTINS.len()), |it| Kind::Builtin(it.0))
    }

    /// One of the application's, by the stored name of its type.
    pub(crate) fn function(&self, entity: &str, name: &str) -> Result<FunctionId, Stop> {
        let found = self.by_stored_name.get(entity).and_then(|of_type| of_type.get(name));
        found
            .copied()
            .ok_or_else(|| Stop::abort("unknown_function", format!("{entity}.{name} is gone")))
    }

    pub(crate) fn type_name<'a>(&'a self, stored: &'a str) -> &'a str {
        live_types(self).find(|it| it.stored == stored).map_or(stored, |it| &it.name)
    }

    fn call(
        &self,
        scope: &mut dyn Scope,
        (function, key): (Builtin, &str),
        arguments: &impl Serialize,
        result_used: bool,
    ) -> Result<Json, Stop> {
        let function = FunctionId((self.first + function as usize) as u16);
        scope.call(Invocation { function, key, arguments: &json(arguments), result_used })
    }

    pub(super) fn tell(
        &self,
        scope: &mut dyn Scope,
        function: Builtin,
        key: &str,
        arguments: &impl Serialize,
    ) -> Result<(), Stop> {
        self.call(scope, (function, key), arguments, false).map(drop)
    }

    pub(super) fn ask<T: DeserializeOwned>(
        &self,
        scope: &mut dyn Scope,
        function: Builtin,
        key: &str,
        arguments: &impl Serialize,
    ) -> Result<T, Stop> {
        read(&self.call(scope, (function, key), arguments, true)?)
    }

    fn queue<'a>(&'a self, key: &'a str, scope: &'a mut dyn Scope) -> Result<Queue<'a>, Stop> {
        let unknown = || Stop::abort("unknown_action", format!("there is no queue `{key}`"));
        let (name, number) = split_queue_key(key).filter(|it| it.1 < QUEUES).ok_or_else(unknown)?;
        let actions = self.inner.actions();
        let action = actions.iter().position(|it| it.name == name).ok_or_else(unknown)?;
        Ok(Queue { layer: self, scope, action, name, number, policy: actions[action].policy })
    }

    fn enqueue(&self, arguments: &[u8], scope: &mut dyn Scope) -> Result<(), Stop> {
        let Started { id, entity, key, continuations, arguments } =
            postcard::from_bytes(arguments).expect("`start` wrote it");
        let name = |id: FunctionId| self.functions[usize::from(id.0)].name.clone();
        let (Continuations { then, failed, undo }, now) = (continuations, scope.now());
        let record = Record {
            id: id.into(),
            arguments: arguments.into(),
            started: now,
            entity: stored_name(self, entity).into(),
            key: key.into(),
            then: then.map(name),
            failed: failed.map(name),
            undo: undo.map(name),
            state: State::Waiting { due: now },
            attempts: 0,
            is_in_doubt: false,
            error: None,
            outcome: None,
            aborted: None,
        };
        store::insert(scope, &record)
    }

    fn run(
        &self,
        function: Builtin,
        Invocation { key, arguments, .. }: Invocation<'_>,
        scope: &mut dyn Scope,
    ) -> Result<Json, Stop> {
        let id = || read(arguments).map(|Named { id, .. }| id);
        Ok(match function {
            Builtin::IsReady => json(&self.queue(key, scope)?.is_ready()?),
            Builtin::Claim => json(&self.queue(key, scope)?.claim(read(arguments)?)?),
            Builtin::Report => json(&self.queue(key, scope)?.report(read(arguments)?)?),
            Builtin::List => json(&operator::list(self, scope, read(arguments)?)?),
            Builtin::Retry => {
                json(&operator::change(self, scope, Builtin::RetryHere, read(arguments)?)?)
            }
            Builtin::GiveUp => {
                json(&operator::change(self, scope, Builtin::GiveUpHere, read(arguments)?)?)
            }
            Builtin::Adopt => json(&store::insert(scope, &read(arguments)?)?),
            Builtin::Counts => json(&self.queue(key, scope)?.counts()?),
            Builtin::Records => json(&operator::records(scope, read(arguments)?)?),
            Builtin::Find => json(&store::get(scope, &id()?)?),
            Builtin::RetryHere => json(&self.queue(key, scope)?.retry(&id()?)?),
            Builtin::GiveUpHere => json(&self.queue(key, scope)?.give_up(&id()?)?),
        })
    }
}

pub(crate) fn json(value: &impl Serialize) -> Json {
    serde_json::to_vec(value).expect("a vector takes any write").into()
}

pub(crate) fn read<T: DeserializeOwned>(json: &[u8]) -> Result<T, Stop> {
    serde_json::from_slice(json).map_err(|it| Stop::abort("unreadable_arguments", it.to_string()))
}

fn check(function: Builtin, json: &[u8]) -> serde_json::Result<()> {
    match function {
        Builtin::Claim => serde_json::from_slice::<Claim>(json).map(drop),
        Builtin::List => serde_json::from_slice::<Listing>(json).map(drop),
        Builtin::Retry | Builtin::GiveUp => serde_json::from_slice::<Named>(json).map(drop),
        Builtin::Report => match serde_json::from_slice::<Report>(json)?.ending {
            Ending::Done(result) => serde_json::from_str::<IgnoredAny>(&result).map(drop),
            _ => Ok(()),
        },
        _ => Ok(()),
    }
}

// A method that the trait gains must be passed on too, even if it has a default.
#[deny(clippy::missing_trait_methods)]
impl Application for Layer {
    fn functions(&self) -> &[Function] {
        &self.functions
    }

    fn allowed(&self, function: FunctionId) -> &[Allow] {
        match self.kind(function) {
            Kind::Own => self.inner.allowed(function),
            _ => &[],
        }
    }

    fn priority(&self, function: FunctionId) -> crate::Priority {
        match self.kind(function) {
            Kind::Own => self.inner.priority(function),
            _ => crate::Priority::Normal,
        }
    }

    fn schema(&self) -> &[TypeSchema] {
        &self.schema
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        match self.kind(invocation.function) {
            Kind::Own => continuation::invoke(invocation, scope, |it, scope| {
                self.indexes.invoke_own(it, scope)
            }),
            Kind::Import(function) => imports::run(function, invocation.arguments, scope),
            Kind::Index => self.indexes.invoke(invocation, scope),
            Kind::Job(function) => jobs::run(self, function, invocation, scope),
            Kind::ReadKeys => continuation::invoke(invocation, scope, |it, scope| {
                jobs::read_map(it.arguments, scope)
            }),
            Kind::Builtin(function) => self.run(function, invocation, scope),
            Kind::Start(_) => self.enqueue(invocation.arguments, scope).map(|()| Json::new()),
        }
    }

    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String> {
        match self.kind(function) {
            Kind::Own => self.inner.check_arguments(function, arguments),
            Kind::Job(function) => jobs::check(function, arguments).map_err(|it| it.to_string()),
            Kind::ReadKeys => Ok(()),
            Kind::Import(_) => imports::check(arguments),
            Kind::Index => self.indexes.check_arguments(function, arguments),
            Kind::Builtin(function) => check(function, arguments).map_err(|it| it.to_string()),
            Kind::Start(action) => self.inner.check_action(action, arguments),
        }
    }

    fn check_arguments_in_time(
        &self,
        function: FunctionId,
        arguments: &[u8],
        patience: crate::Patience,
    ) -> Option<Result<(), String>> {
        match self.kind(function) {
            Kind::Own => self.inner.check_arguments_in_time(function, arguments, patience),
            _ => Some(self.check_arguments(function, arguments)),
        }
    }

    fn arguments_shape(&self, function: FunctionId) -> &str {
        match self.kind(function) {
            Kind::Own => self.inner.arguments_shape(function),
            Kind::Job(_) | Kind::Index | Kind::ReadKeys | Kind::Builtin(_) | Kind::Import(_) => {
                Shape::PLAIN
            }
            Kind::Start(action) => &self.inner.actions()[action].arguments_shape,
        }
    }

    fn version(&self) -> &str {
        self.inner.version()
    }

    fn describe(&self) -> Description {
        self.inner.describe()
    }

    fn shape(&self, entity: &str, field: FieldId) -> &str {
        self.inner.shape(entity, field)
    }

    fn place_by_prefix(&self, entity: &str) -> Option<u8> {
        self.inner.place_by_prefix(entity)
    }

    fn same_types_as(&self) -> &[String] {
        self.inner.same_types_as()
    }

    fn check_field(&self, entity: &str, field: FieldId, value: &[u8]) -> Result<(), String> {
        self.inner.check_field(entity, field, value)?;
        self.indexes.check_field(entity, field, value)
    }

    fn indexes(&self) -> &[IndexType] {
        self.inner.indexes()
    }

    fn convert_field(&self, entity: &str, field: FieldId, value: &[u8]) -> Result<Vec<u8>, String> {
        self.inner.convert_field(entity, field, value)
    }

    fn check_entry(
        &self,
        entity: &str,
        field: FieldId,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), String> {
        self.inner.check_entry(entity, field, key, value)
    }

    fn export(&self, entity: &str, stored: &StoredEntity, out: &mut Vec<u8>) -> Result<(), String> {
        self.inner.export(entity, stored, out)
    }

    fn log(&self, level: Level, text: &str) -> bool {
        self.inner.log(level, text)
    }

    fn interrupt(&self, is_due: &(dyn Fn() -> bool + Sync)) {
        self.inner.interrupt(is_due);
    }

    fn is_interpreted(&self) -> bool {
        self.inner.is_interpreted()
    }

    fn transaction_bytes(&self) -> usize {
        self.inner.transaction_bytes()
    }

    fn actions(&self) -> &[ActionType] {
        self.inner.actions()
    }

    fn check_action(&self, action: usize, arguments: &[u8]) -> Result<(), String> {
        self.inner.check_action(action, arguments)
    }

    fn continuation_parameter(
        &self,
        function: FunctionId,
        given: Given,
    ) -> Result<Option<&str>, String> {
        self.inner.continuation_parameter(function, given)
    }

    fn catch_up(&self) -> Task<()> {
        self.inner.catch_up()
    }

    fn perform(&self, action: usize, attempt: Attempt, expired: Task<()>) -> Task<Ending> {
        self.inner.perform(action, attempt, expired)
    }
}
