//! Gives each function a recursion limit of its own.
//!
//! A function runs under its caller, or alone when its entity's owner checks a visit. Which of the
//! two happens depends on placement, so the frames below a function must not count against it.
//!
//! The interpreter counts down in the thread's state: one counter in 3.11 and from 3.14, and a
//! second one for C code in 3.12 and 3.13. The stable ABI cannot set them, and their offsets differ
//! between versions. So they are found once, by changing them through that ABI and seeing what moved.
//!
//! The limit is still not exact, so a function that reaches it must get `Abort::out_of_stack`, even
//! if it catches the error. The interpreter has no hook at the limit. But it raises whichever class
//! `PyExc_RecursionError` points to, so that becomes a subclass whose constructor tells us.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::c_int;
use std::sync::OnceLock;

use epochwright_engine::Stop;
use pyo3::exceptions::{PyImportError, PyRecursionError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple, PyType};

/// Python's usual limit.
const MAX_FRAMES: c_int = 1000;
/// What a frame that is called through C, such as a constructor's, takes of the second counter.
const C_CALLS_PER_FRAME: c_int = 3;
/// Every version's thread state is larger than this many `int`s, and has its counters among them.
const SEARCHED_INTS: usize = 16;

/// Indexes into the thread state, seen as `int`s. The two may be the same.
static COUNTERS: OnceLock<[usize; 2]> = OnceLock::new();

/// The limit of the function that is running on a thread.
#[derive(Clone, Copy)]
struct Limit {
    frames: c_int,
    is_reached: bool,
}

thread_local! {
    static LIMIT: Cell<Limit> = const { Cell::new(Limit { frames: MAX_FRAMES, is_reached: false }) };
}

/// Has the interpreter report each time that it reaches the limit. Returns the class that it raises.
#[pyfunction]
pub(crate) fn watch_recursion(py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
    let members = PyDict::new(py);
    members.set_item("__init__", wrap_pyfunction!(note_limit, py)?)?;
    members.set_item("__module__", "epochwright._ambient")?;
    let bases = (py.get_type::<PyRecursionError>(),);
    let class = py.get_type::<PyType>().call1(("RecursionError", bases, members))?;
    // SAFETY: this thread is attached, so no other reads the variable. The reference is never freed.
    unsafe { ffi::PyExc_RecursionError = class.clone().into_ptr() };
    Ok(class)
}

#[pyfunction]
#[pyo3(signature = (*_arguments))]
fn note_limit(_arguments: &Bound<'_, PyTuple>) {
    reach_limit();
}

/// Counts as the interpreter's reaching the limit, and returns the error that it would raise.
pub(crate) fn reach_limit() -> PyErr {
    LIMIT.set(Limit { is_reached: true, ..LIMIT.get() });
    PyRecursionError::new_err("maximum recursion depth exceeded")
}

/// Whether the application has raised the limit that applies outside functions.
pub(crate) fn is_limit_raised(_: Python<'_>) -> bool {
    // SAFETY: the thread is attached.
    unsafe { ffi::Py_GetRecursionLimit() > MAX_FRAMES }
}

/// Runs `run` without the share of the limit that the interpreter took for calling native code.
pub(crate) fn uncounted<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    // SAFETY: the reference ends with this function.
    let state = unsafe { thread_state(py) };
    let [_, c_calls] = *COUNTERS.get().expect("the module is imported");
    state[c_calls].update(|left| left + 1);
    let returned = run();
    state[c_calls].update(|left| left - 1);
    returned
}

/// Moves the limit, so that a frame of the runtime's own does not count. The caller moves it back.
#[pyfunction]
pub(crate) fn add_frames(py: Python<'_>, count: c_int) {
    // SAFETY: the reference ends with this function.
    let state = unsafe { thread_state(py) };
    let [frames, _] = *COUNTERS.get().expect("the module is imported");
    state[frames].update(|left| left + count);
}

/// Fails if the running function has reached its limit. What it does after that must not count.
pub(crate) fn check_limit() -> Result<(), Stop> {
    if LIMIT.get().is_reached { Err(Stop::out_of_stack()) } else { Ok(()) }
}

/// While this lives, reaching the limit does not count against the function that was running.
pub(crate) struct OwnLimit {
    outer: Limit,
}

impl OwnLimit {
    pub(crate) fn begin(factor: usize) -> Self {
        let own = Limit { frames: MAX_FRAMES * factor as c_int, is_reached: false };
        Self { outer: LIMIT.replace(own) }
    }
}

impl Drop for OwnLimit {
    fn drop(&mut self) {
        LIMIT.set(self.outer);
    }
}

/// Runs one function with `factor` times the usual limit, and fails if it reaches that.
pub(crate) fn with_own_limit<T>(
    factor: usize,
    run: impl FnOnce() -> Result<T, Stop>,
) -> Result<T, Stop> {
    let _own = OwnLimit::begin(factor);
    let returned = run();
    check_limit().and(returned)
}

/// # Safety
/// The result must not be used after the thread has ended.
unsafe fn thread_state(_: Python<'_>) -> &[Cell<c_int>; SEARCHED_INTS] {
    // SAFETY: the thread is attached, so it has a state, which nobody else writes to meanwhile.
    unsafe { &*ffi::PyThreadState_Get().cast() }
}

/// Must be called while the module is imported.
pub(crate) fn find_counters(py: Python<'_>) -> PyResult<()> {
    // SAFETY: the thread is attached, and each change is undone before any Python code runs.
    let (frames, c_calls) = unsafe {
        let state = thread_state(py);
        let before = state.each_ref().map(Cell::get);
        let moved_by =
            |by| (0..SEARCHED_INTS).find(|&i| state[i].get().wrapping_sub(before[i]) == by);

        // This also moves the thread's copy of the limit, which comes after the counter.
        let limit = ffi::Py_GetRecursionLimit();
        ffi::Py_SetRecursionLimit(limit - 1);
        let frames = moved_by(-1).filter(|&i| before[i] < limit);
        ffi::Py_SetRecursionLimit(limit);

        if ffi::Py_EnterRecursiveCall(c"".as_ptr()) != 0 {
            return Err(PyErr::fetch(py));
        }
        let c_calls = moved_by(-1);
        ffi::Py_LeaveRecursiveCall();
        (frames, c_calls)
    };
    let unsupported = || PyImportError::new_err("epochwright does not support this Python version");
    let frames = frames.ok_or_else(unsupported)?;
    COUNTERS.get_or_init(|| [frames, c_calls.unwrap_or(frames)]);
    Ok(())
}

/// Runs `run` with the whole limit ahead of it, however deep the thread is already.
pub(crate) fn with_full_limit<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    // SAFETY: the reference ends with this function.
    let state = unsafe { thread_state(py) };
    let indexes = COUNTERS.get().expect("the module is imported");
    let _outer = Restore(indexes.map(|i| (&state[i], state[i].get())));
    let [frames, c_calls] = *indexes;
    state[c_calls].set(LIMIT.get().frames * C_CALLS_PER_FRAME);
    // Where the two are one counter, it counts frames.
    state[frames].set(LIMIT.get().frames);
    run()
}

/// Puts the counters back, on return and on unwinding alike.
struct Restore<'a>([(&'a Cell<c_int>, c_int); 2]);

impl Drop for Restore<'_> {
    fn drop(&mut self) {
        self.0.iter().for_each(|(counter, outer)| counter.set(*outer));
    }
}

/// For work that fills a cache, and so must not count against the function that happens to be first.
#[pyfunction]
pub(crate) fn call_with_full_limit<'py>(
    function: &Bound<'py, PyAny>,
    argument: &Bound<'py, PyAny>,
) -> PyResult<Bound<'py, PyAny>> {
    with_full_limit(function.py(), || function.call1((argument,)))
}
