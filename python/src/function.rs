//! One Python function: how the engine runs it, and how other functions call it.

use std::sync::OnceLock;

use epochwright_engine::{Allow, Invocation, Json, Priority, Stop};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyTuple};
use serde_json::value::RawValue;

use crate::aborts::raise_caught_abort;
use crate::application::bad_json;
use crate::frame::{Frame, isolated};
use crate::module_state::as_loaded;
use crate::proof::Proof;
use crate::read_only;

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Function {
    pub(crate) identity: epochwright_engine::Function,
    read_only: bool,
    pub(crate) allowed: Vec<Allow>,
    pub(crate) priority: Priority,
    /// What the method gets as `self`.
    pub(crate) instance: Py<PyAny>,
    /// Bound to `instance`.
    method: Py<PyAny>,
    /// The struct of its arguments, and what encodes those that the proof does not cover.
    arguments_type: Py<PyAny>,
    arguments_proof: Py<Proof>,
    pass_arguments: Py<PyAny>,
    /// From JSON to a struct, and from that to a tuple.
    decode_arguments: Py<PyAny>,
    unpack_arguments: Py<PyAny>,
    encode_result: Py<PyAny>,
    result_proof: Py<Proof>,
    /// Encoding a result checks it, so this one is encoded even if nobody uses it.
    is_result_constrained: bool,
    decode_result: Py<PyAny>,
    /// A gateway's stand-in for [`Function::check`], which raises if that takes too long.
    pub(crate) limited_check: OnceLock<Py<PyAny>>,
    pub(crate) arguments_shape: String,
}

#[pymethods]
impl Function {
    #[new]
    #[pyo3(signature = (*, entity, name, internal, read_only, allowed, priority, instance, method,
                        arguments_type, arguments_proof, pass_arguments, decode_arguments,
                        unpack_arguments, encode_result, result_proof, is_result_constrained,
                        decode_result, arguments_shape))]
    #[allow(clippy::too_many_arguments)]
    fn new(
        entity: String,
        name: String,
        internal: bool,
        read_only: bool,
        allowed: &[u8],
        priority: &[u8],
        instance: Py<PyAny>,
        method: Py<PyAny>,
        arguments_type: Py<PyAny>,
        arguments_proof: Py<Proof>,
        pass_arguments: Py<PyAny>,
        decode_arguments: Py<PyAny>,
        unpack_arguments: Py<PyAny>,
        encode_result: Py<PyAny>,
        result_proof: Py<Proof>,
        is_result_constrained: bool,
        decode_result: Py<PyAny>,
        arguments_shape: String,
    ) -> PyResult<Self> {
        let identity = epochwright_engine::Function { entity, name, internal };
        Ok(Self {
            identity,
            read_only,
            allowed: serde_json::from_slice(allowed).map_err(bad_json)?,
            priority: serde_json::from_slice(priority).map_err(bad_json)?,
            instance,
            method,
            arguments_type,
            arguments_proof,
            pass_arguments,
            decode_arguments,
            unpack_arguments,
            encode_result,
            result_proof,
            is_result_constrained,
            decode_result,
            limited_check: OnceLock::new(),
            arguments_shape,
        })
    }

    /// What is wrong with these arguments, if anything.
    pub(crate) fn check(&self, py: Python<'_>, arguments: &[u8]) -> Option<String> {
        // A change to a global is only undone here. The worker sees it too, and aborts the call.
        as_loaded(py, || isolated(py, || self.parse(py, arguments).map(drop))).0.err()
    }

    fn limit_check(&self, stand_in: Py<PyAny>) {
        self.limited_check.get_or_init(|| stand_in);
    }

    /// Calls it from the running function. The result is `None` unless it is used.
    fn call(
        this: &Bound<'_, Self>,
        key: &str,
        args: &Bound<'_, PyTuple>,
        kwargs: &Bound<'_, PyDict>,
        result_used: bool,
    ) -> PyResult<Py<PyAny>> {
        let (py, function) = (this.py(), this.get());
        let arguments = function.encode_arguments(args, kwargs)?;
        Frame::with(|frame| {
            let id = frame.functions.id_of(this)?;
            let mut json = if frame.changes.asks_callees {
                frame.call(py, id, key, &read_only::asking(arguments.as_bytes(), result_used), true)
            } else {
                frame.call(py, id, key, arguments.as_bytes(), result_used)
            }?;
            if json.last() == Some(&read_only::HAS_CHANGED) {
                json.pop();
                frame.changes.count += 1;
            }
            if !result_used {
                return Ok(py.None());
            }
            let result = match function.decode_result.call1(py, (PyBytes::new(py, &json),)) {
                Ok(_) if json.last() == Some(&epochwright_engine::ONLY_FOR_CLIENTS) => {
                    Err("it would be read as another value; declare the result's type, and return \
                         exactly those classes, with no `ZoneInfo` in a `datetime`"
                        .into())
                }
                result => result.map_err(|error| error.value(py).to_string()),
            };
            result.map_err(|problem| {
                let epochwright_engine::Function { entity, name, .. } = &function.identity;
                let message = format!("{entity}.{name} did not return what it declares: {problem}");
                Stop::abort("unreadable_result", message)
            })
        })
    }

    /// Has the running function set a timer that calls it.
    fn schedule(
        this: &Bound<'_, Self>,
        name: Option<&str>,
        time: u64,
        key: &str,
        args: &Bound<'_, PyTuple>,
        kwargs: &Bound<'_, PyDict>,
    ) -> PyResult<()> {
        let encoded = this.get().encode_arguments(args, kwargs)?;
        let arguments = encoded.as_bytes();
        Frame::with_engine(|frame| {
            let function = frame.functions.id_of(this)?;
            frame.changes.count += 1;
            frame.scope.schedule(
                name,
                time,
                Invocation { function, key, arguments, result_used: false },
            )
        })
    }
}

impl Function {
    /// Aborts unless the callee can read all of them.
    pub(crate) fn encode_arguments<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: &Bound<'py, PyDict>,
    ) -> PyResult<Bound<'py, PyBytes>> {
        let (py, kwargs) = (args.py(), Some(kwargs).filter(|it| !it.is_empty()));
        let given = self.arguments_type.bind(py).call(args, kwargs).ok();
        match given.and_then(|given| self.arguments_proof.get().encode(&given)) {
            Some(proved) => Ok(proved),
            None => Ok(self.pass_arguments.bind(py).call(args, kwargs)?.cast_into()?),
        }
    }

    pub(crate) fn parse<'py>(
        &self,
        py: Python<'py>,
        json: &[u8],
    ) -> Result<Bound<'py, PyAny>, String> {
        let parsed = self.decode_arguments.bind(py).call1((PyBytes::new(py, json),));
        parsed.map_err(|error| error.value(py).to_string())
    }

    /// Runs the method, inside its frame.
    pub(crate) fn run(&self, py: Python<'_>, invocation: Invocation<'_>) -> PyResult<Json> {
        let asked = read_only::asked(invocation.arguments);
        Frame::if_running(|frame| frame.changes.asks_callees = self.read_only || asked.is_some());
        let Some((arguments, result_used)) = asked else { return self.run_method(py, invocation) };
        let mut json = self.run_method(py, Invocation { arguments, result_used, ..invocation })?;
        Frame::if_running(|frame| {
            json.extend(frame.has_changed().then_some(read_only::HAS_CHANGED))
        });
        Ok(json)
    }

    fn run_method(&self, py: Python<'_>, invocation: Invocation<'_>) -> PyResult<Json> {
        let arguments = match self.parse(py, invocation.arguments) {
            Ok(arguments) => self.unpack_arguments.bind(py).call1((arguments,))?,
            Err(problem) => {
                let epochwright_engine::Function { entity, name, .. } = &self.identity;
                let message = format!("wrong arguments for {entity}.{name}: {problem}");
                return Frame::with(|_| Err(Stop::abort("unreadable_arguments", message)));
            }
        };
        let result = self.method.bind(py).call1(arguments.cast::<PyTuple>()?)?;
        raise_caught_abort(py)?;
        Frame::with(|frame| {
            frame.fields.save(py, frame.scope)?;
            if self.read_only && frame.has_changed() {
                return Err(read_only::refusal(&self.identity.to_string()));
            }
            frame.changes.culprit.as_deref().map(read_only::refusal).map_or(Ok(()), Err)
        })?;
        if !invocation.result_used {
            if self.is_result_constrained {
                self.encode_result.bind(py).call1((result,))?;
            }
            return Ok(Json::new());
        }
        if let Some(json) = self.result_proof.get().encode(&result) {
            return Ok(Json::from_slice(json.as_bytes()));
        }
        let json = self.encode_result.bind(py).call1((result,))?;
        let json = json.cast::<PyBytes>()?.as_bytes();
        if let Err(problem) = check_json(json) {
            let epochwright_engine::Function { entity, name, .. } = &self.identity;
            let message = format!("the result of {entity}.{name} is not JSON: {problem}");
            return Frame::with(|_| Err(Stop::abort("unreadable_result", message)));
        }
        Ok(Json::from_slice(json))
    }
}

/// msgspec copies a `Raw` into its output unchecked, and replies and events are built around that.
pub(crate) fn check_json(text: &[u8]) -> serde_json::Result<()> {
    serde_json::from_slice::<&RawValue>(text).map(drop)
}
