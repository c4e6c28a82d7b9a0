//! Aborts a function that changes its application's global state.
//!
//! Each mutable object that runs share has a [`Stamp`]. All of them are compared when a function ends, and
//! before it calls another entity or imports a module, so no other code ever runs on its changes.
//! `_module_state.py` looks at the objects whose stamps differ, and undoes what has changed.

use std::cell::{Cell, RefCell};
use std::sync::OnceLock;

use epochwright_engine::Stop;
use parking_lot::Mutex;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::MutexExt;
use pyo3::types::{PyDict, PyTuple};

use crate::frame::{Frame, apart, call_apart, is_running};
use crate::stamp::{Stamp, StampList};

pyo3::import_exception!(epochwright._ambient, NotDeterministic);

static KEEPER: OnceLock<Keeper> = OnceLock::new();
/// It is never held while Python code runs.
static STAMPS: Mutex<StampList> = Mutex::new(StampList::EMPTY);
/// Held by the thread that runs the application's code, since an upgrade's check has threads of its own.
static TURN: std::sync::Mutex<()> = std::sync::Mutex::new(());

thread_local! {
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
    static IS_NEW_THREAD: Cell<bool> = const { Cell::new(true) };
    /// How the running function must end, since an import was refused, or its changes were undone for one.
    static STOP_FOR_IMPORT: RefCell<Option<Stop>> = const { RefCell::new(None) };
}

struct Keeper {
    /// The `Keeper` of `_module_state.py`.
    object: Py<PyAny>,
    modules: Py<PyDict>,
}

impl Keeper {
    fn ask<'py>(
        &self,
        py: Python<'py>,
        method: &str,
        arguments: impl PyCallArgs<'py>,
    ) -> Bound<'py, PyAny> {
        apart(py, || {
            self.object.bind(py).call_method1(method, arguments).unwrap_or_else(|error| {
                error.display(py);
                eprintln!("cannot undo a function's change to a module");
                std::process::abort()
            })
        })
    }

    fn undo(&self, py: Python<'_>) -> Option<Stop> {
        let mut problem: Option<String> = None;
        // What is taken out of a table may have a finalizer, which may change more.
        for changed in (0..8).map(|_| differing(py)).take_while(|it| !it.is_empty()) {
            let Ok(found) = self.ask(py, "undo", (changed,)).extract() else { break };
            problem.get_or_insert(found);
        }
        problem.map(|problem| Stop::abort("not_deterministic", problem))
    }
}

fn differing(py: Python<'_>) -> Vec<usize> {
    STAMPS.lock().differing(py)
}

/// Undoes the running function's changes. If there were any, it must end as this says.
pub(crate) fn refuse_changes(py: Python<'_>) -> Option<Stop> {
    let found = KEEPER.get()?.undo(py);
    STOP_FOR_IMPORT.take().or(found)
}

/// Has the running function abort if it changes this result, which it has just put into a cache. The result of
/// a cached property counts only if its `owner` is shared.
#[pyfunction]
#[inline(never)]
pub(crate) fn watch_result(
    result: &Bound<'_, PyAny>,
    name: &str,
    owner: Option<&Bound<'_, PyAny>>,
) -> PyResult<()> {
    let (py, mut results) = (result.py(), None);
    let Some(keeper) = KEEPER.get() else { return Ok(()) };
    if Frame::if_running(|frame| results = frame.results.as_ref().map(|it| it.clone_ref(py))) {
        let arguments = (results, result, name, owner);
        let results = apart(py, || keeper.object.call_method1(py, "watch_result", arguments))?;
        Frame::if_running(|frame| frame.results = Some(results));
    }
    Ok(())
}

/// How a function must end if it has changed one of the results that [`watch_result`] was given. No other
/// function sees those, so they are compared only once.
#[cold]
pub(crate) fn refuse_changed_results(py: Python<'_>, results: Py<PyAny>) -> Option<Stop> {
    let problem = KEEPER.get()?.ask(py, "check_results", (results,)).extract::<String>().ok()?;
    Some(Stop::abort("not_deterministic", problem))
}

/// Runs `run` while no other thread runs the application's code. It must end with [`refuse_changes`].
pub(crate) fn in_turn<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    struct HasTurn;

    impl Drop for HasTurn {
        fn drop(&mut self) {
            HAS_TURN.set(false);
        }
    }

    let Some(keeper) = KEEPER.get().filter(|_| !HAS_TURN.replace(true)) else { return run() };
    let _has_turn = HasTurn;
    let _turn = TURN.lock_py_attached(py);
    if IS_NEW_THREAD.replace(false) {
        keeper.ask(py, "watch_this_thread", ());
    }
    run()
}

/// Runs a codec or a conversion, and also returns what is wrong if that changed the global state. Under a
/// function, such a change counts as that function's.
pub(crate) fn as_loaded<T>(py: Python<'_>, run: impl FnOnce() -> T) -> (T, Option<String>) {
    if HAS_TURN.get() {
        return (run(), None);
    }
    in_turn(py, || match (run(), refuse_changes(py)) {
        (returned, Some(Stop::Abort(abort))) => (returned, Some(abort.message)),
        (returned, _) => (returned, None),
    })
}

/// Like [`call_apart`], for what imports the module `args[0]`. A top level runs only once, so it does not
/// see the changes of the function that imports it, and its own changes stay. So `_sources.py` refuses
/// the application's own modules.
#[pyfunction]
#[pyo3(signature = (function, /, *args))]
pub(crate) fn import_apart<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
) -> PyResult<Bound<'py, PyAny>> {
    let (py, import) = (function.py(), || call_apart(function, args, None));
    match KEEPER.get().filter(|_| is_running() && HAS_TURN.get()) {
        Some(keeper) if !keeper.modules.bind(py).contains(args.get_item(0)?)? => {
            let (refusal, imported) = (keeper.undo(py), import());
            keeper.ask(py, "keep", (differing(py),));
            let stop = match &imported {
                Err(error) if error.is_instance_of::<NotDeterministic>(py) => {
                    Some(Stop::abort("not_deterministic", error.value(py).to_string()))
                }
                Err(_) => refusal,
                // The function might have put its change back, and its next run will not import. The engine
                // judges a call that is out of stack by such a later run.
                Ok(_) => refusal.map(|_| Stop::out_of_stack()),
            };
            STOP_FOR_IMPORT.with_borrow_mut(|it| *it = it.take().or(stop));
            imported
        }
        _ => import(),
    }
}

/// Makes the modules' present state the one that functions find. A process has only one keeper.
#[pyfunction]
pub(crate) fn keep_modules(object: Bound<'_, PyAny>) -> PyResult<()> {
    let py = object.py();
    let modules = py.import("sys")?.getattr("modules")?.cast_into()?.unbind();
    let keeper = KEEPER.get_or_init(|| Keeper { object: object.unbind(), modules });
    keeper.object.call_method1(py, "keep", (differing(py),)).map(drop)
}

/// Stamps a [part](Stamp::of) of an object under this number, which is in use or else the next. Returns the
/// stamp's [cost](Stamp::cost).
#[pyfunction]
pub(crate) fn set_stamp(number: usize, object: &Bound<'_, PyAny>, part: &str) -> PyResult<usize> {
    let stamp = Stamp::of(object, part)?;
    let cost = stamp.cost();
    let _earlier = STAMPS.lock().set(number, stamp);
    Ok(cost)
}
