//! The invocation that is running on this thread, and what Python may ask of it.

use std::cell::{Cell, RefCell};
use std::ptr::NonNull;

use epochwright_engine::{Application, FunctionId, Invocation, Json, Scope, Stop};
use pyo3::create_exception;
use pyo3::exceptions::{PyBaseException, PyRuntimeError};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyFrozenSet, PyString, PyTuple};

use crate::aborts::find_hidden_aborts;
use crate::application::{Functions, is_stop};
use crate::cache::OwnMemory;
use crate::callers::Caller;
use crate::field::Fields;
use crate::interpreter::{NewContext, in_new_context, without_exception};
use crate::interrupt::Interruptible;
use crate::module_state::refuse_changes;
use crate::output::PartialLine;
use crate::read_only::Changes;
use crate::recursion::{OwnLimit, check_limit, with_full_limit};

create_exception!(epochwright, Pending, PyBaseException, "Ends a run that will be made again.");
create_exception!(epochwright, Aborting, PyBaseException, "Ends a run whose transaction aborts.");

pub(crate) struct Frame<'a> {
    pub(crate) py: Python<'a>,
    pub(crate) functions: &'a Functions,
    pub(crate) function: FunctionId,
    /// The object that the function has as `self`.
    pub(crate) entity: &'a Py<PyAny>,
    pub(crate) entity_type: &'a str,
    pub(crate) key: &'a str,
    pub(crate) scope: &'a mut dyn Scope,
    pub(crate) fields: Fields,
    pub(crate) changes: Changes,
    /// The first stop, which decides the outcome.
    pub(crate) stop: Option<Stop>,
    /// The `Abort`s that were made while it ran. One that was raised counts even if it was caught.
    pub(crate) aborts: Vec<Py<PyAny>>,
    /// The `Results` of `_module_state.py`, once the function has cached one.
    pub(crate) results: Option<Py<PyAny>>,
    pub(crate) printed: PartialLine,
}

#[derive(Clone, Copy)]
enum Running {
    Nothing,
    Frame(NonNull<Frame<'static>>),
    /// Application code without a frame: a codec, a conversion, or an exception's `__str__`.
    Frameless,
}

thread_local! {
    static RUNNING: Cell<Running> = const { Cell::new(Running::Nothing) };
    /// Set while garbage is collected in the middle of a function.
    static COLLECTING: RefCell<Option<(NewContext, OwnLimit, Restore)>> = const { RefCell::new(None) };
}

/// Puts back what was running before, on return and on unwinding alike.
struct Restore(Running);

impl Drop for Restore {
    fn drop(&mut self) {
        RUNNING.set(self.0);
    }
}

/// Every way from the runtime into application code goes through here. That code has the same
/// recursion limit, context variables and guards wherever it runs, and whatever called it. It does
/// not see the exception that its caller is handling.
pub(crate) fn isolated<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    let _outer = Restore(RUNNING.replace(Running::Frameless));
    let _memory = OwnMemory::begin(py);
    with_full_limit(py, || in_new_context(py, || without_exception(py, run)))
}

/// Calls a function as if no entity's function were running. It is for work that only the first call
/// in a process has to do, such as an import, and that must leave that call just like the others.
#[pyfunction]
#[pyo3(signature = (function, /, *args, **kwargs))]
pub(crate) fn call_apart<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
    kwargs: Option<&Bound<'py, PyDict>>,
) -> PyResult<Bound<'py, PyAny>> {
    if !is_running() {
        return function.call(args, kwargs);
    }
    apart(function.py(), || function.call(args, kwargs))
}

pub(crate) fn apart<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    let _own = OwnLimit::begin(1);
    let _whole = Interruptible::begin(py, false);
    isolated(py, || {
        RUNNING.set(Running::Nothing);
        run()
    })
}

/// For `gc.callbacks`. The finalizers that a collection runs may be those of any earlier run, so
/// they get neither the running function's frame nor its context variables.
#[pyfunction]
#[allow(unsafe_code)]
pub(crate) fn note_collection(py: Python<'_>, phase: &str, _info: &Bound<'_, PyAny>) {
    if phase != "start" {
        drop(COLLECTING.try_with(RefCell::take));
    } else if is_running() {
        let outer = Restore(RUNNING.replace(Running::Nothing));
        // SAFETY: the collector calls this again when it stops, on the same thread and at the same depth.
        COLLECTING.set(Some((unsafe { NewContext::enter(py) }, OwnLimit::begin(1), outer)));
        find_hidden_aborts(py);
    }
}

impl Frame<'_> {
    /// Makes this the running frame until `run` ends.
    pub(crate) fn enter<T>(&mut self, run: impl FnOnce() -> T) -> T {
        let _outer = Restore(RUNNING.replace(Running::Frame(NonNull::from(self).cast())));
        run()
    }

    /// Lends out the running frame. A stop is kept, and raised to unwind the function.
    pub(crate) fn with<T>(
        use_frame: impl FnOnce(&mut Frame<'_>) -> Result<T, Stop>,
    ) -> PyResult<T> {
        // Whether a field has to be decoded depends on a cache, so nothing may reach the decoder.
        Self::with_engine(|frame| isolated(frame.py, || use_frame(frame)))
    }

    /// Like [`with`](Self::with), for code that runs no Python, or has it [`isolated`] itself.
    #[allow(unsafe_code)]
    pub(crate) fn with_engine<T>(
        use_frame: impl FnOnce(&mut Frame<'_>) -> Result<T, Stop>,
    ) -> PyResult<T> {
        let outer = Restore(RUNNING.replace(Running::Frameless));
        let Running::Frame(mut frame) = outer.0 else {
            return Err(PyRuntimeError::new_err(
                "only a running function can use an entity directly; elsewhere, go through a \
                 Client or a test Kit, as in `kit.entity(Wallet, key)`",
            ));
        };
        // SAFETY: the pointer is there only while `enter` is on this thread's stack, holding the
        // frame's exclusive borrow. It is taken out while in use, so this reference is the
        // only one. `use_frame` must accept any lifetime, so it can neither keep a part of the
        // frame nor put something shorter-lived into it.
        let frame = unsafe { frame.as_mut() };
        check_limit().and_then(|()| use_frame(frame)).map_err(|stop| {
            let error = match &stop {
                Stop::Pending => Pending::new_err(()),
                Stop::Abort(abort) => Aborting::new_err(abort.code.clone()),
            };
            frame.stop.get_or_insert(stop);
            error
        })
    }

    /// Lends out the running frame, if there is one, to code that neither runs Python nor stops the
    /// function.
    #[allow(unsafe_code)]
    pub(crate) fn if_running(use_frame: impl FnOnce(&mut Frame<'_>)) -> bool {
        let outer = Restore(RUNNING.replace(Running::Frameless));
        let Running::Frame(mut frame) = outer.0 else { return false };
        // SAFETY: as in `with_engine`.
        use_frame(unsafe { frame.as_mut() });
        true
    }

    /// It knows of a change in place only once the fields are saved.
    pub(crate) fn has_changed(&self) -> bool {
        self.changes.count > 0 || self.fields.has_written
    }

    pub(crate) fn call(
        &mut self,
        py: Python<'_>,
        function: FunctionId,
        key: &str,
        arguments: &[u8],
        result_used: bool,
    ) -> Result<Json, Stop> {
        if let Some(abort @ Stop::Abort(_)) = &self.stop {
            return Err(abort.clone());
        }
        self.fields.read_addends(py, self.scope)?;
        let has_unsaved = self.fields.save_immutable(py, self.scope)?;
        if has_unsaved && self.functions.indexes().iter().any(|it| it.entity == self.entity_type) {
            self.fields.save_existence(py, self.scope)?;
        }
        check_limit()?;
        refuse_changes(py).map_or(Ok(()), Err)?;
        let revision = self.scope.revision();
        let caller =
            has_unsaved.then(|| Caller::wait(self.entity_type, self.key, &mut self.fields));
        let result = self.scope.call(Invocation { function, key, arguments, result_used });
        drop(caller);
        let result = result?;
        if self.scope.revision() != revision {
            self.fields.expire(py, self.scope)?;
        }
        Ok(result)
    }
}

#[pyfunction]
pub(crate) fn is_running() -> bool {
    !matches!(RUNNING.get(), Running::Nothing)
}

/// Makes this the running function's outcome, unless it has one. Returns false in a codec, which has
/// no frame, and fails only if the caller raises.
#[pyfunction]
pub(crate) fn abort(code: &str, message: &str) -> bool {
    let _ = Frame::with(|_| Err::<(), _>(Stop::abort(code, message)));
    matches!(RUNNING.get(), Running::Frame(_))
}

/// Makes an exception the running function's outcome, and unwinds that as a callee's abort does. It
/// returns if there is nothing to do, and the caller must then raise the exception again.
#[pyfunction]
pub(crate) fn abort_with(error: Bound<'_, PyAny>) -> PyResult<()> {
    let (py, error) = (error.py(), PyErr::from_value(error));
    if is_stop(py, &error) || !matches!(RUNNING.get(), Running::Frame(_)) {
        return Ok(());
    }
    Frame::with(|frame| Err(frame.functions.abort_for(py, frame.function.0.into(), error)))
}

/// An audit hook that passes on the chosen events. It is native because every call between entities
/// raises several other events.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct AuditHook {
    events: Py<PyFrozenSet>,
    handler: Py<PyAny>,
}

#[pymethods]
impl AuditHook {
    #[new]
    fn new(events: Py<PyFrozenSet>, handler: Py<PyAny>) -> Self {
        Self { events, handler }
    }

    fn hear(&self, event: &Bound<'_, PyString>, arguments: &Bound<'_, PyAny>) -> PyResult<()> {
        if self.events.bind(event.py()).contains(event)? {
            self.handler.call1(event.py(), (event, arguments))?;
        }
        Ok(())
    }
}

#[pyfunction]
pub(crate) fn key(py: Python<'_>) -> PyResult<Bound<'_, PyString>> {
    Frame::with_engine(|frame| Ok(PyString::new(py, frame.key)))
}

/// The kind and the subject.
#[pyfunction]
pub(crate) fn caller() -> PyResult<(&'static str, Option<String>)> {
    Frame::with_engine(|frame| {
        let caller = frame.scope.caller();
        Ok((caller.kind(), caller.subject().map(Into::into)))
    })
}

#[pyfunction]
pub(crate) fn now() -> PyResult<u64> {
    Frame::with_engine(|frame| Ok(frame.scope.now()))
}

#[pyfunction]
pub(crate) fn random() -> PyResult<u64> {
    Frame::with_engine(|frame| Ok(frame.scope.random()))
}

#[pyfunction]
pub(crate) fn delete() -> PyResult<()> {
    Frame::with(|frame| {
        frame.fields.read_addends(frame.py, frame.scope)?;
        Caller::save(frame, None)?;
        frame.fields = Fields::default();
        frame.changes.count += 1;
        frame.scope.delete();
        Ok(())
    })
}

#[pyfunction]
pub(crate) fn emit(topic: &str, json: &[u8]) -> PyResult<()> {
    Frame::with_engine(|frame| {
        crate::function::check_json(json).map_err(|problem| {
            Stop::abort("bad_event", format!("the event's value is not JSON: {problem}"))
        })?;
        frame.changes.count += 1;
        frame.scope.emit(topic, json);
        Ok(())
    })
}

#[pyfunction]
pub(crate) fn cancel_timer(name: &str) -> PyResult<()> {
    Frame::with_engine(|frame| {
        frame.changes.count += 1;
        epochwright_engine::cancel_timer(frame.scope, name)
    })
}
