//! Finds why a function that has returned must abort, such as an `Abort` that it has raised and caught.
//! Raising one gives it a traceback.

use std::cell::Cell;
use std::sync::OnceLock;

use epochwright_engine::Stop;
use parking_lot::Mutex;
use pyo3::exceptions::{PyAttributeError, PyBaseException, PyStopIteration};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType, PyWeakrefReference};

use crate::frame::Frame;
use crate::recursion::with_full_limit;

/// Those that were made outside functions, such as a module's constants. Any function may raise them.
static SHARED: Mutex<Vec<Py<PyWeakrefReference>>> = Mutex::new(Vec::new());

#[pyfunction]
pub(crate) fn note_abort(abort: Bound<'_, PyAny>) -> PyResult<()> {
    if !Frame::if_running(|frame| frame.aborts.push(abort.clone().unbind())) {
        let reference = PyWeakrefReference::new(&abort)?.unbind();
        let mut shared = SHARED.lock();
        if shared.len() == shared.capacity() {
            shared.retain(|it| it.bind(abort.py()).upgrade().is_some());
        }
        shared.push(reference);
    }
    Ok(())
}

/// Stands in for `__build_class__`, and shows each new class of exceptions to `see`. It is native
/// because libraries look at the frame that defines a class.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct ClassBuilder {
    build: Py<PyAny>,
    see: Py<PyAny>,
}

#[pymethods]
impl ClassBuilder {
    #[new]
    fn new(build: Py<PyAny>, see: Py<PyAny>) -> Self {
        Self { build, see }
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        &self,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let made = self.build.bind(args.py()).call(args, kwargs)?;
        if made.cast::<PyType>().map_or(Ok(false), |it| it.is_subclass_of::<PyBaseException>())? {
            self.see.call1(args.py(), (&made,))?;
        }
        Ok(made)
    }
}

/// What lists the direct subclasses of `Abort`, and what finds those whose instances were not noted.
static CLASS_SEARCH: OnceLock<[Py<PyAny>; 2]> = OnceLock::new();

thread_local! {
    /// The name of such a class that the running function has made.
    static HIDDEN: Cell<Option<String>> = const { Cell::new(None) };
}

#[pyfunction]
pub(crate) fn watch_abort_classes(subclasses: Py<PyAny>, find_hidden: Py<PyAny>) {
    CLASS_SEARCH.get_or_init(|| [subclasses, find_hidden]);
}

/// No hook shows a class that is made by calling `type`, behind a base that hides its subclasses. Nobody can
/// tell whether an instance was caught, so its maker aborts. Only a collection of garbage frees a class, so
/// this runs before each, and when a function ends.
pub(crate) fn find_hidden_aborts(py: Python<'_>) -> Option<()> {
    let [subclasses, find_hidden] = CLASS_SEARCH.get()?;
    let names: Vec<String> = with_full_limit(py, || {
        subclasses.call0(py).ok()?.is_truthy(py).ok()?.then_some(())?;
        find_hidden.call0(py).ok()?.extract(py).ok()
    })?;
    names.into_iter().next().map(|name| HIDDEN.set(Some(name)))
}

pub(crate) fn refuse_hidden_aborts(py: Python<'_>) -> Option<Stop> {
    find_hidden_aborts(py);
    let name = HIDDEN.take()?;
    let advice = "make it with a `class` statement, or put `Abort` first among its bases";
    let message = format!("TypeError: nothing would notice a caught `{name}`; {advice}");
    Some(Stop::abort("exception", message))
}

fn shared(py: Python<'_>) -> Vec<Bound<'_, PyAny>> {
    SHARED.lock().iter().filter_map(|it| it.bind(py).upgrade()).collect()
}

fn traceback_of<'py>(abort: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
    abort.getattr(intern!(abort.py(), "__traceback__")).ok().filter(|it| !it.is_none())
}

fn set_traceback(abort: &Bound<'_, PyAny>, traceback: Option<Bound<'_, PyAny>>) {
    // It fails only for another kind of argument.
    let _ = abort.call_method1("with_traceback", (traceback,));
}

/// Each with its abort.
fn take_tracebacks(py: Python<'_>) -> Vec<[Bound<'_, PyAny>; 2]> {
    let raised = shared(py).into_iter().filter_map(|abort| Some([traceback_of(&abort)?, abort]));
    raised.inspect(|[_, abort]| set_traceback(abort, None)).collect()
}

/// Runs a function for which no shared abort has been raised yet.
pub(crate) fn with_unraised_aborts<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    let earlier = take_tracebacks(py);
    let returned = run();
    take_tracebacks(py);
    earlier.into_iter().for_each(|[traceback, abort]| set_traceback(&abort, Some(traceback)));
    returned
}

/// `getattr` and loops catch these without giving them a traceback, so making one counts as raising it.
fn is_caught_by_c_code(abort: &Bound<'_, PyAny>) -> bool {
    abort.is_instance_of::<PyAttributeError>() || abort.is_instance_of::<PyStopIteration>()
}

/// Raises the first `Abort` that the running function has caught.
pub(crate) fn raise_caught_abort(py: Python<'_>) -> PyResult<()> {
    let mut made = Vec::new();
    Frame::if_running(|frame| made = std::mem::take(&mut frame.aborts));
    let mut own = made.into_iter().map(|abort| abort.into_bound(py));
    let raised = own.find(|abort| traceback_of(abort).is_some() || is_caught_by_c_code(abort));
    let raised = raised.or_else(|| shared(py).into_iter().find(|it| traceback_of(it).is_some()));
    raised.map_or(Ok(()), |abort| Err(PyErr::from_value(abort)))
}
