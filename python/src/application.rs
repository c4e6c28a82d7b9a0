//! A set of Python functions, in the form that the engine runs.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use epochwright::glue::{FieldWriter, changed_kind, check_kept_encoded};
use epochwright_engine::actions::{ActionType, Attempt, Ending, Given, Task};
use epochwright_engine::indexes::IndexType;
use epochwright_engine::{
    Description, FieldId, FunctionId, Invocation, Json, Patience, Scope, Stop, StoredEntity,
    TypeSchema,
};
use parking_lot::Mutex;
use pyo3::exceptions::{PyMemoryError, PyValueError};
use pyo3::prelude::*;

use crate::aborts::{refuse_hidden_aborts, with_unraised_aborts};
use crate::action::{self, Action, Takers};
use crate::export::write_json;
use crate::field::{Field, Fields};
use crate::frame::{Aborting, Frame, Pending, isolated};
use crate::function::Function;
use crate::interpreter::attach;
use crate::interrupt::{self, Interruptible};
use crate::module_state::{as_loaded, in_turn, refuse_changed_results, refuse_changes};
use crate::recursion::{OwnLimit, with_own_limit};
use crate::sorted_map::MapField;

/// The least time between two tracebacks of one function.
const REPORT_GAP: Duration = Duration::from_secs(1);
/// See [`read_stored`]. So many frames take up to half of `Engine::DECODER_STACK_BYTES`.
const READER_LIMIT_FACTOR: usize = 16;

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Application(pub(crate) Arc<Functions>);

/// One entity type's plain fields, its sorted maps, and their shapes by ID.
type TypeFields = (Vec<Py<Field>>, Vec<Py<MapField>>, BTreeMap<u32, String>);

pub(crate) struct Functions {
    version: String,
    same_types_as: Vec<String>,
    separators: BTreeMap<String, u8>,
    schema: Vec<TypeSchema>,
    indexes: Vec<IndexType>,
    description: Description,
    /// These three are indexed by function ID.
    identities: Vec<epochwright_engine::Function>,
    functions: Vec<Py<Function>>,
    last_reports: Vec<Mutex<Option<Instant>>>,
    /// By the address of the function's object.
    ids: BTreeMap<usize, FunctionId>,
    /// By entity type.
    fields: BTreeMap<String, TypeFields>,
    /// These two are indexed alike. Each action has the functions that can take its result.
    pub(crate) actions: Vec<(Arc<Py<Action>>, Takers)>,
    action_types: Vec<ActionType>,
    failure_takers: Takers,
    job_result_takers: Takers,
    /// From an exception to its abort's code and message, and whether it is a mistake.
    explain: Py<PyAny>,
    /// Logs an exception with its traceback.
    report: Py<PyAny>,
}

#[pymethods]
impl Application {
    #[new]
    #[allow(clippy::too_many_arguments)]
    fn new(
        version: String,
        same_types_as: Vec<String>,
        separators: BTreeMap<String, u8>,
        functions: Vec<Py<Function>>,
        fields: BTreeMap<String, TypeFields>,
        schema: &[u8],
        indexes: &[u8],
        description: &[u8],
        explain: Py<PyAny>,
        report: Py<PyAny>,
        actions: Vec<(Py<Action>, Takers)>,
        failure_takers: Takers,
        job_result_takers: Takers,
    ) -> PyResult<Self> {
        let Ok(count) = u16::try_from(functions.len()) else {
            return Err(PyValueError::new_err("the limit is 65,535 functions"));
        };
        let addresses = functions.iter().map(|function| function.as_ptr().addr());
        Ok(Self(Arc::new(Functions {
            version,
            same_types_as,
            separators,
            schema: serde_json::from_slice(schema).map_err(bad_json)?,
            indexes: serde_json::from_slice(indexes).map_err(bad_json)?,
            description: serde_json::from_slice(description).map_err(bad_json)?,
            identities: functions.iter().map(|function| function.get().identity.clone()).collect(),
            last_reports: functions.iter().map(|_| Mutex::default()).collect(),
            ids: addresses.zip((0..count).map(FunctionId)).collect(),
            functions,
            fields,
            action_types: actions.iter().map(|(it, _)| it.get().declared.clone()).collect(),
            actions: actions.into_iter().map(|(it, takers)| (Arc::new(it), takers)).collect(),
            failure_takers,
            job_result_takers,
            explain,
            report,
        })))
    }
}

/// Raises unless `again`, the encoding of what `stored` was decoded as, has all of `stored`.
#[pyfunction]
pub(crate) fn check_kept(stored: &[u8], again: &[u8], shape: &str) -> PyResult<()> {
    check_kept_encoded(stored, again, shape).map_err(PyValueError::new_err)
}

pub(crate) fn bad_json(error: serde_json::Error) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// A replay might have enough memory, so a `MemoryError` must not become a call's outcome.
pub(crate) fn exit_if_out_of_memory(py: Python<'_>, error: &PyErr, culprit: impl Display) {
    if error.is_instance_of::<PyMemoryError>(py) {
        eprintln!("{culprit} ran out of memory");
        std::process::abort();
    }
}

impl Functions {
    pub(crate) fn id_of(&self, function: &Bound<'_, Function>) -> Result<FunctionId, Stop> {
        self.ids.get(&function.as_ptr().addr()).copied().ok_or_else(|| {
            let entity = &function.get().identity.entity;
            let message =
                format!("give the Kit `{entity}` too, or import it at the top of the app");
            Stop::abort("unlisted_entity", message)
        })
    }

    /// The plain field or the sorted map that is stored under this ID.
    fn find_field(&self, entity: &str, id: FieldId) -> (Option<&Field>, Option<&MapField>) {
        let Some((fields, maps, _)) = self.fields.get(entity) else { return (None, None) };
        let field = fields.iter().map(Py::get).find(|field| field.ids.contains(&id.0));
        (field, maps.iter().map(Py::get).find(|map| map.ids.contains(&id.0)))
    }

    pub(crate) fn abort_for(&self, py: Python<'_>, function: usize, error: PyErr) -> Stop {
        let Self { identities, explain, report, .. } = self;
        let (entity, name) = (&identities[function].entity, &identities[function].name);
        exit_if_out_of_memory(py, &error, format_args!("{entity}.{name}"));
        let error = error.into_value(py);
        let explained = explain.call1(py, (&error,)).and_then(|answer| answer.extract(py));
        let (code, message, is_mistake): (String, String, bool) =
            explained.unwrap_or_else(|_| ("exception".into(), "it has no text".into(), true));
        if is_mistake && self.is_report_due(function) {
            // A log that cannot be written to is no reason to change the outcome.
            let _ = with_own_limit(1, || Ok(report.call1(py, (format!("{entity}.{name}"), error))));
        }
        Stop::abort(code, message)
    }

    fn is_report_due(&self, function: usize) -> bool {
        let mut last = self.last_reports[function].lock();
        let due = last.is_none_or(|last| last.elapsed() > REPORT_GAP);
        if due {
            *last = Some(Instant::now());
        }
        due
    }
}

impl epochwright_engine::Application for Functions {
    fn version(&self) -> &str {
        &self.version
    }

    fn functions(&self) -> &[epochwright_engine::Function] {
        &self.identities
    }

    fn allowed(&self, function: FunctionId) -> &[epochwright_engine::Allow] {
        &self.functions[usize::from(function.0)].get().allowed
    }

    fn priority(&self, function: FunctionId) -> epochwright_engine::Priority {
        self.functions[usize::from(function.0)].get().priority
    }

    fn schema(&self) -> &[TypeSchema] {
        &self.schema
    }

    fn describe(&self) -> Description {
        self.description.clone()
    }

    fn check_arguments(&self, function: FunctionId, arguments: &[u8]) -> Result<(), String> {
        let function = self.functions[usize::from(function.0)].get();
        attach(|py| function.check(py, arguments)).map_or(Ok(()), Err)
    }

    fn check_arguments_in_time(
        &self,
        function: FunctionId,
        arguments: &[u8],
        patience: Patience,
    ) -> Option<Result<(), String>> {
        let Some(check) = self.functions[usize::from(function.0)].get().limited_check.get() else {
            return Some(self.check_arguments(function, arguments));
        };
        let can_wait = (patience != Patience::None).then_some(patience == Patience::Full)?;
        let problem: Option<String> =
            attach(|py| check.call1(py, (arguments, can_wait)).ok()?.extract(py).ok())?;
        Some(problem.map_or(Ok(()), Err))
    }

    fn shape(&self, entity: &str, id: FieldId) -> &str {
        self.fields.get(entity).and_then(|(.., shapes)| shapes.get(&id.0)).map_or("", |it| it)
    }

    fn arguments_shape(&self, function: FunctionId) -> &str {
        &self.functions[usize::from(function.0)].get().arguments_shape
    }

    fn place_by_prefix(&self, entity: &str) -> Option<u8> {
        self.separators.get(entity).copied()
    }

    fn same_types_as(&self) -> &[String] {
        &self.same_types_as
    }

    fn check_field(&self, entity: &str, id: FieldId, value: &[u8]) -> Result<(), String> {
        match self.find_field(entity, id) {
            (Some(field), _) => read_stored(|py| field.check(py, id, value)),
            (None, map) => map.map_or(Ok(()), |map| Err(changed_kind(&map.name))),
        }
    }

    fn check_entry(
        &self,
        entity: &str,
        id: FieldId,
        key: &[u8],
        value: &[u8],
    ) -> Result<(), String> {
        match self.find_field(entity, id) {
            (_, Some(map)) => read_stored(|py| map.check(py, key, value)),
            (field, None) => field.map_or(Ok(()), |field| Err(changed_kind(&field.name))),
        }
    }

    fn export(&self, entity: &str, stored: &StoredEntity, out: &mut Vec<u8>) -> Result<(), String> {
        let (fields, maps, _) = self.fields.get(entity).ok_or("no such type")?;
        let write_fields = |py: Python<'_>, out: &mut FieldWriter| {
            for field in fields.iter().map(Py::get) {
                out.field(&field.name, |out| write_json(py, field.read_stored(py, stored), out))?;
            }
            maps.iter().map(Py::get).try_for_each(|map| {
                out.map(&map.name, stored.entries(FieldId(map.ids[0])), |key, value, out| {
                    write_json(py, map.decode_entry.call1(py, (key, value)), out)
                })
            })
        };
        read_stored(|py| FieldWriter::object(out, |out| write_fields(py, out)))
    }

    fn indexes(&self) -> &[IndexType] {
        &self.indexes
    }

    fn convert_field(&self, entity: &str, id: FieldId, value: &[u8]) -> Result<Vec<u8>, String> {
        let field = self.find_field(entity, id).0.ok_or("no such field")?;
        read_stored(|py| match field.convert(py, id, value, false) {
            Ok(converted) => Ok(converted.as_bytes(py).into()),
            Err(error) => {
                exit_if_out_of_memory(py, &error, &field.name);
                Err(crate::field::misfit(&field.name, &error, py))
            }
        })
    }

    fn actions(&self) -> &[ActionType] {
        &self.action_types
    }

    fn check_action(&self, action: usize, arguments: &[u8]) -> Result<(), String> {
        attach(|py| as_loaded(py, || self.actions[action].0.get().check(arguments)).0)
    }

    fn continuation_parameter(&self, id: FunctionId, given: Given) -> Result<Option<&str>, String> {
        let takers = match given {
            Given::Result(action) => &self.actions[action].1,
            Given::JobResult => &self.job_result_takers,
            Given::Failure => &self.failure_takers,
        };
        takers.get(&id.0).map(Option::as_deref).ok_or_else(|| {
            let what = match given {
                Given::Result(action) => {
                    format!("the result of `{}`", self.action_types[action].name)
                }
                Given::JobResult => "a `JobResult`".into(),
                Given::Failure => "a `Failure`".into(),
            };
            let function = &self.identities[usize::from(id.0)];
            format!("the continuation `{function}` must take just {what}, or nothing")
        })
    }

    fn catch_up(&self) -> Task<()> {
        Box::pin(action::catch_up())
    }

    fn perform(&self, action: usize, attempt: Attempt, expired: Task<()>) -> Task<Ending> {
        action::perform(self.actions[action].0.clone(), attempt, expired)
    }

    fn is_interpreted(&self) -> bool {
        true
    }

    fn interrupt(&self, is_due: &(dyn Fn() -> bool + Sync)) {
        attach(|py| interrupt::raise(py, is_due));
    }

    fn invoke(&self, invocation: Invocation<'_>, scope: &mut dyn Scope) -> Result<Json, Stop> {
        with_own_limit(scope.stack_factor(), || {
            attach(|py| in_turn(py, || self.run(py, invocation, scope)))
        })
    }
}

impl Functions {
    fn run(
        &self,
        py: Python<'_>,
        invocation: Invocation<'_>,
        scope: &mut dyn Scope,
    ) -> Result<Json, Stop> {
        let index = usize::from(invocation.function.0);
        let function = self.functions[index].get();
        let _interruptible = Interruptible::begin(py, true);
        let mut frame = Frame {
            py,
            functions: self,
            function: invocation.function,
            entity: &function.instance,
            entity_type: &function.identity.entity,
            key: invocation.key,
            scope,
            fields: Fields::default(),
            changes: Default::default(),
            stop: None,
            aborts: Vec::new(),
            results: None,
            printed: Default::default(),
        };
        let run = || {
            let returned = frame.enter(|| function.run(py, invocation));
            returned.map_err(|error| match &frame.stop {
                Some(stop) if is_stop(py, &error) => stop.clone(),
                _ => self.abort_for(py, index, error),
            })
        };
        let returned = isolated(py, || with_unraised_aborts(py, run));
        let changed = frame.results.take().and_then(|it| refuse_changed_results(py, it));
        let hidden = refuse_hidden_aborts(py);
        let returned = returned.and_then(|result| hidden.map_or(Ok(result), Err));
        frame.printed.flush(frame.scope);
        let stop = frame.stop.take();
        // What it holds may have finalizers.
        drop(frame);
        stop.or(refuse_changes(py)).or(changed).map_or(returned, Err).map_err(|mut stop| {
            if let Stop::Abort(abort) = &mut stop {
                remove_addresses(&mut abort.code);
                remove_addresses(&mut abort.message);
            }
            stop
        })
    }
}

/// Runs an export or the check of an upgrade. A function needs only one frame for each level of a value
/// that it stores, and these need several, so their limit is a multiple of its own.
fn read_stored<T>(read: impl FnOnce(Python<'_>) -> Result<T, String>) -> Result<T, String> {
    let _own = OwnLimit::begin(READER_LIMIT_FACTOR);
    let (read, problem) = attach(|py| as_loaded(py, || isolated(py, || read(py))));
    problem.map_or(read, Err)
}

pub(crate) fn is_stop(py: Python<'_>, error: &PyErr) -> bool {
    error.is_instance_of::<Pending>(py) || error.is_instance_of::<Aborting>(py)
}

/// Turns `<Order object at 0x7f31c0>` into `<Order object>`, since a replay must give the same text.
fn remove_addresses(text: &mut String) {
    let mut parts = text.split(" at 0x");
    let first = parts.next().into_iter();
    let is_digit = |letter: char| letter.is_ascii_hexdigit();
    *text = first.chain(parts.map(|part| part.trim_start_matches(is_digit))).collect();
}
