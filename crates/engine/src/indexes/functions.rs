//! The functions that indexes add to an application.
//!
//! In the order of their IDs, those are the [`Builtin`]s, a query for each index, and one on each of the
//! application's types, which a build calls.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use super::build::{Build, Sweep, Walk};
use super::catalog::{self, ready_field};
use super::definition::Index;
use super::query::{self, Bounds};
use super::upkeep::{self, Indexed, Upkeep};
use super::{CATALOG, Page, Query, TYPE, shard};
use crate::actions::layer::{json, read, stored_name};
use crate::limits::{PAGE_ENTRIES, RANGE_ENTRIES};
use crate::model::application::live_types;
use crate::{Application, FieldId, Function, FunctionId, Invocation, Json, Scope, Stop, jobs};

#[derive(Clone, Copy)]
pub(super) enum Builtin {
    List,
    Rebuild,
    RequireReady,
    IsReady,
    Change,
    Scan,
    Count,
    Begin,
    PlanSweep,
    Sweep,
    PlanWalk,
    Walk,
    FinishPart,
}

/// In the order of their IDs. An operator calls the first two.
const BUILTINS: [(Builtin, &str); 13] = [
    (Builtin::List, "list"),
    (Builtin::Rebuild, "rebuild"),
    (Builtin::RequireReady, "require_ready"),
    (Builtin::IsReady, "is_ready"),
    (Builtin::Change, "change"),
    (Builtin::Scan, "scan"),
    (Builtin::Count, "count"),
    (Builtin::Begin, "begin"),
    (Builtin::PlanSweep, "plan_sweep"),
    (Builtin::Sweep, "sweep"),
    (Builtin::PlanWalk, "plan_walk"),
    (Builtin::Walk, "walk"),
    (Builtin::FinishPart, "finish_part"),
];

impl Builtin {
    pub(super) fn name(self) -> &'static str {
        BUILTINS[self as usize].1
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Named {
    index: String,
}

/// They follow the application's own functions, and those of jobs.
fn first_function(application: &dyn Application) -> usize {
    application.functions().len() + jobs::FUNCTIONS.len()
}

/// How many of them the built-in type has.
pub(crate) fn function_count(application: &dyn Application) -> usize {
    BUILTINS.len() + application.indexes().len()
}

/// The function that reads the application's index number `index`, under any key. It takes a [`Query`] and
/// returns a [`Page`], as JSON.
pub fn query_function(application: &dyn Application, index: usize) -> FunctionId {
    FunctionId((first_function(application) + BUILTINS.len() + index) as u16)
}

/// The entities that such a query selects, for a job.
pub fn job_source(
    application: &dyn Application,
    index: usize,
    query: &[u8],
) -> Result<jobs::Source, Stop> {
    let (index, query) =
        (Index::new(application, &application.indexes()[index]), parse_query(query)?);
    Bounds::of(&index, &query, PAGE_ENTRIES)
        .map_err(|problem| Stop::abort("bad_query", problem))?;
    let query = serde_json::to_string(&query).expect("a string takes any write");
    Ok(jobs::Source::Index { id: index.id.0, name: index.name, query })
}

/// Whether the application has the index of a job's source, unchanged.
pub(crate) fn is_declared(application: &dyn Application, id: [u8; 8]) -> bool {
    Index::all_of(application).iter().any(|it| it.id.0 == id)
}

pub(crate) struct Indexes {
    pub(super) application: Arc<dyn Application>,
    pub(super) all: Vec<Index>,
    /// Each of the application's types, with its name and its stored name.
    types: Vec<(String, String, Indexed)>,
    /// For each of its functions, the place of its type.
    type_of: Vec<usize>,
    first: usize,
    /// The ID of the first type's function for builds.
    first_refresh: usize,
}

impl Indexes {
    pub(crate) fn new(application: Arc<dyn Application>, first_refresh: usize) -> Self {
        let all = Index::all_of(&*application);
        let called = application.functions().iter().map(|it| &it.entity);
        let names = BTreeSet::from_iter(called.chain(live_types(&*application).map(|it| &it.name)));
        let types = Vec::from_iter(names.into_iter().map(|name| {
            let schema = live_types(&*application).filter(|it| it.name == *name);
            let fields = schema.flat_map(|it| &it.parts).filter(|it| it.is_live());
            let indexes = (0..all.len()).filter(|at| all[*at].entity == *name).collect();
            let indexed = Indexed { indexes, fields: fields.flat_map(|it| it.ids()).collect() };
            (name.clone(), stored_name(&*application, name).to_owned(), indexed)
        }));
        let place = |function: &Function| types.partition_point(|it| it.0 < function.entity);
        let type_of = application.functions().iter().map(place).collect();
        Self {
            first: first_function(&*application),
            application,
            all,
            types,
            type_of,
            first_refresh,
        }
    }

    /// Those of the built-in type.
    pub(crate) fn functions(application: &dyn Application) -> impl Iterator<Item = Function> {
        let builtins = (0..).zip(BUILTINS).map(|(at, (_, name))| (name.to_owned(), at >= 2));
        let queries =
            application.indexes().iter().map(|it| (format!("{}.{}", it.entity, it.name), false));
        builtins.chain(queries).map(|(name, internal)| Function {
            entity: TYPE.into(),
            name,
            internal,
        })
    }

    /// Those of the application's types.
    pub(crate) fn refresh_functions(&self) -> impl Iterator<Item = Function> {
        self.types.iter().map(|it| Function {
            entity: it.0.clone(),
            name: "$index".into(),
            internal: true,
        })
    }

    /// Runs one of the application's own functions.
    #[inline]
    pub(crate) fn invoke_own(
        &self,
        invocation: Invocation<'_>,
        scope: &mut dyn Scope,
    ) -> Result<Json, Stop> {
        if self.all.is_empty() {
            return self.application.invoke(invocation, scope);
        }
        let (.., of) = &self.types[self.type_of[usize::from(invocation.function.0)]];
        let mut upkeep = Upkeep::new(self, of, invocation.key, scope);
        let result = self.application.invoke(invocation, &mut upkeep)?;
        upkeep.settle().map(|()| result)
    }

    /// Runs one of the functions that this adds.
    pub(crate) fn invoke(
        &self,
        invocation: Invocation<'_>,
        scope: &mut dyn Scope,
    ) -> Result<Json, Stop> {
        let (Invocation { key, arguments, .. }, id) =
            (invocation, usize::from(invocation.function.0));
        if let Some(at) = id.checked_sub(self.first_refresh) {
            let mut upkeep = Upkeep::new(self, &self.types[at].2, key, scope);
            return upkeep.refresh(unpack(arguments)?).map(|()| Json::new());
        }
        if let Some(index) = self.queried_by(invocation.function) {
            return Ok(json(&query::run(
                self,
                scope,
                index,
                &parse_query(arguments)?,
                PAGE_ENTRIES,
            )?));
        }
        let mut is_ready = || Ok(scope.read(ready_field(unpack(arguments)?))?.is_some());
        match BUILTINS[id - self.first].0 {
            Builtin::List | Builtin::Rebuild if key != CATALOG => {
                Err(Stop::abort("bad_key", format!("the key must be `{CATALOG}`")))
            }
            Builtin::List => return Ok(json(&catalog::list(self, scope)?)),
            Builtin::Rebuild => {
                Build::again(self, scope, self.named(&read::<Named>(arguments)?.index)?)
            }
            Builtin::RequireReady => is_ready()?.then_some(()).ok_or_else(Stop::needs_index),
            Builtin::IsReady => return is_ready().map(|it| pack(&it)),
            Builtin::Change => shard::change(scope, unpack(arguments)?),
            Builtin::Scan => {
                let found = scope.read_entries(unpack(arguments)?)?;
                let found = found.iter().map(|(key, value)| (Bytes::new(key), Bytes::new(value)));
                return Ok(pack(&Vec::from_iter(found)));
            }
            Builtin::Count => return Ok(pack(&shard::count(scope)?)),
            Builtin::Begin => read::<Build>(arguments)?.begin(self, scope),
            Builtin::PlanSweep => unpack::<Sweep>(arguments)?.plan(self, scope, key),
            Builtin::Sweep => read::<Sweep>(arguments)?.run(self, scope, key),
            Builtin::PlanWalk => unpack::<Walk>(arguments)?.plan(self, scope, key),
            Builtin::Walk => read::<Walk>(arguments)?.run(self, scope, key),
            Builtin::FinishPart => unpack::<Build>(arguments)?.finish_part(self, scope),
        }
        .map(|()| Json::from_slice(b"null"))
    }

    pub(crate) fn check_arguments(
        &self,
        function: FunctionId,
        arguments: &[u8],
    ) -> Result<(), String> {
        let message = |stop| match stop {
            Stop::Abort(abort) => abort.message,
            Stop::Pending => unreachable!("nothing has run"),
        };
        if let Some(index) = self.queried_by(function) {
            Bounds::of(index, &parse_query(arguments).map_err(message)?, PAGE_ENTRIES)?;
        } else if function == self.id(Builtin::Rebuild) {
            read(arguments).and_then(|Named { index }| self.named(&index)).map_err(message)?;
        }
        Ok(())
    }

    /// Refuses a stored value that a build could not index.
    pub(crate) fn check_field(
        &self,
        entity: &str,
        id: FieldId,
        value: &[u8],
    ) -> Result<(), String> {
        for index in self.all.iter().filter(|it| it.entity == entity) {
            if let Some(at) = index.fields.iter().position(|(_, ids)| ids.contains(&id)) {
                upkeep::encode(&*self.application, (index, at), id, value, &mut Vec::new())?;
            }
        }
        Ok(())
    }

    /// A page for a job, which may be longer than a function's.
    pub(crate) fn page(
        &self,
        scope: &mut dyn Scope,
        id: [u8; 8],
        query: &Query,
    ) -> Result<Page, Stop> {
        let index = self.all.iter().find(|it| it.id.0 == id);
        let index = index.ok_or_else(|| Stop::abort("unknown_index", "the job's index is gone"))?;
        query::run(self, scope, index, query, RANGE_ENTRIES - 1)
    }

    fn named(&self, name: &str) -> Result<&Index, Stop> {
        let found = self.all.iter().find(|it| it.name == name);
        found.ok_or_else(|| Stop::abort("unknown_index", format!("there is no index `{name}`")))
    }

    pub(super) fn queried_by(&self, function: FunctionId) -> Option<&Index> {
        self.all.get(usize::from(function.0).checked_sub(self.first + BUILTINS.len())?)
    }

    /// Whether it is a query, or one of the application's own functions.
    pub(super) fn may_query(&self, function: FunctionId) -> bool {
        usize::from(function.0) < self.type_of.len() || self.queried_by(function).is_some()
    }

    pub(super) fn require_ready(&self, scope: &mut dyn Scope, index: &Index) -> Result<(), Stop> {
        self.tell(scope, Builtin::RequireReady, CATALOG, &index.id)
    }

    pub(super) fn is_ready(&self, scope: &mut dyn Scope, index: &Index) -> Result<bool, Stop> {
        self.ask(scope, Builtin::IsReady, CATALOG, &index.id)
    }

    /// Has an entity insert its entry, unless its type has been dropped.
    pub(super) fn refresh(
        &self,
        scope: &mut dyn Scope,
        build: &Build,
        key: &str,
    ) -> Result<(), Stop> {
        let Some(at) = self.types.iter().position(|it| it.1 == build.entity) else { return Ok(()) };
        let (function, arguments) =
            (FunctionId((self.first_refresh + at) as u16), &pack(&build.index));
        scope.call(Invocation { function, key, arguments, result_used: false }).map(drop)
    }

    fn id(&self, function: Builtin) -> FunctionId {
        FunctionId((self.first + function as usize) as u16)
    }

    pub(super) fn tell(
        &self,
        scope: &mut dyn Scope,
        function: Builtin,
        key: &str,
        arguments: &impl Serialize,
    ) -> Result<(), Stop> {
        let (function, arguments) = (self.id(function), &pack(arguments));
        scope.call(Invocation { function, key, arguments, result_used: false }).map(drop)
    }

    pub(super) fn ask<T: DeserializeOwned>(
        &self,
        scope: &mut dyn Scope,
        function: Builtin,
        key: &str,
        arguments: &impl Serialize,
    ) -> Result<T, Stop> {
        let (function, arguments) = (self.id(function), &pack(arguments));
        unpack(&scope.call(Invocation { function, key, arguments, result_used: true })?)
    }

    /// Sets a timer that is due at once. A timer's arguments are JSON.
    pub(super) fn soon(
        &self,
        scope: &mut dyn Scope,
        name: &str,
        (function, key): (Builtin, &str),
        arguments: &impl Serialize,
    ) -> Result<(), Stop> {
        let (function, arguments) = (self.id(function), &json(arguments));
        scope.schedule(Some(name), 0, Invocation { function, key, arguments, result_used: false })
    }
}

fn parse_query(json: &[u8]) -> Result<Query, Stop> {
    serde_json::from_slice(json).map_err(|error| Stop::abort("bad_query", error.to_string()))
}

fn pack(value: &impl Serialize) -> Json {
    postcard::to_extend(value, Json::new()).expect("a vector takes any write")
}

fn unpack<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Stop> {
    postcard::from_bytes(bytes)
        .map_err(|error| Stop::abort("unreadable_arguments", error.to_string()))
}
