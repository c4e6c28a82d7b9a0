//! Operations on the interpreter for which pyo3 has no safe API.

use std::ffi::{c_int, c_ulong};
use std::sync::OnceLock;
use std::{ptr, thread};

use pyo3::exceptions::PyImportError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyType;

thread_local! {
    static RESIDENCE: Residence = Residence::take_up();
}

/// Like [`Python::attach`], which alone would make and destroy a thread state on every call.
pub(crate) fn attach<T>(run: impl FnOnce(Python<'_>) -> T) -> T {
    RESIDENCE.with(|_| Python::attach(run))
}

/// Keeps a thread state alive, detached, until its thread ends. Null on a thread of Python's own.
struct Residence(*mut ffi::PyThreadState);

#[allow(unsafe_code)]
impl Residence {
    fn take_up() -> Self {
        // SAFETY: the interpreter loaded this module, so it is running. `Ensure` gives a thread
        // without a state one that is attached, which is what `SaveThread` requires.
        unsafe {
            if !ffi::PyGILState_GetThisThreadState().is_null() {
                return Self(std::ptr::null_mut());
            }
            ffi::PyGILState_Ensure();
            Self(ffi::PyEval_SaveThread())
        }
    }
}

#[allow(unsafe_code)]
impl Drop for Residence {
    fn drop(&mut self) {
        if !self.0.is_null() {
            // SAFETY: this undoes `take_up`, on the same thread, after every `attach` has ended.
            // The interpreter is still there: the kit joins its threads, and a node never
            // finalizes it.
            unsafe {
                ffi::PyEval_RestoreThread(self.0);
                ffi::PyGILState_Release(ffi::PyGILState_STATE::PyGILState_UNLOCKED);
            }
        }
    }
}

// These are public and unchanged since Python 3.7, though not in the stable ABI.
#[allow(unsafe_code)]
unsafe extern "C" {
    fn PyContext_New() -> *mut ffi::PyObject;
    fn PyContext_Enter(context: *mut ffi::PyObject) -> c_int;
    fn PyContext_Exit(context: *mut ffi::PyObject) -> c_int;
}

/// While this lives, its thread has empty context variables, such as `decimal`'s precision.
pub(crate) struct NewContext(*mut ffi::PyObject);

#[allow(unsafe_code)]
impl NewContext {
    /// # Safety
    /// The result must be dropped while the thread is attached, and before any that was made earlier.
    pub(crate) unsafe fn enter(_: Python<'_>) -> Self {
        // SAFETY: the thread is attached. Entering fails only for a context that is entered already.
        unsafe {
            let context = PyContext_New();
            if context.is_null() {
                // A replay might have enough memory, so this must not become the call's outcome.
                eprintln!("cannot allocate a function's context");
                std::process::abort()
            }
            PyContext_Enter(context);
            Self(context)
        }
    }
}

#[allow(unsafe_code)]
impl Drop for NewContext {
    fn drop(&mut self) {
        // SAFETY: the thread is attached, and whatever it entered since has been left.
        unsafe {
            PyContext_Exit(self.0);
            ffi::Py_DecRef(self.0);
        }
    }
}

/// Runs `run` with empty context variables.
#[allow(unsafe_code)]
pub(crate) fn in_new_context<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    // SAFETY: it ends with this function, for all of which the thread is attached.
    let _entered = unsafe { NewContext::enter(py) };
    run()
}

/// The interpreter's `_PyErr_StackItem`. A thread has one, and each running generator adds one.
#[repr(C)]
struct Handled {
    exception: *mut ffi::PyObject,
    previous: *mut Handled,
}

/// Where the thread state, seen as pointers, has the pointer to its newest `Handled`.
static EXCEPTION_STACK: OnceLock<usize> = OnceLock::new();

/// Must be called while the module is imported. As with the counters in `recursion.rs`, the place
/// differs between versions, and is found by changing it through the stable ABI.
#[allow(unsafe_code)]
pub(crate) fn find_exception_stack(py: Python<'_>) -> PyResult<()> {
    /// Every version's thread state is larger than this many pointers, and has that one among them.
    const SEARCHED: usize = 20;
    /// On a thread that runs no generator, it points into the thread state, at most this far.
    const MAX_OFFSET: usize = 512;

    let search = |py: Python<'_>| {
        let marker = PyImportError::new_err(()).into_value(py);
        // SAFETY: the thread is attached. Only pointers into its own state are followed.
        unsafe {
            let state = ffi::PyThreadState_Get().cast::<*mut Handled>();
            ffi::PyErr_SetExcInfo(
                ptr::null_mut(),
                marker.clone_ref(py).into_ptr(),
                ptr::null_mut(),
            );
            let found = (0..SEARCHED).find(|&index| {
                let item = *state.add(index);
                let is_inside = item.addr().wrapping_sub(state.addr()) < MAX_OFFSET;
                is_inside && item.is_aligned() && (*item).exception == marker.as_ptr()
            });
            ffi::PyErr_SetExcInfo(ptr::null_mut(), ptr::null_mut(), ptr::null_mut());
            found
        }
    };
    let found = py.detach(|| thread::spawn(move || Python::attach(search)).join());
    let unsupported = || PyImportError::new_err("epochwright does not support this Python version");
    let index = found.ok().flatten().ok_or_else(unsupported)?;
    EXCEPTION_STACK.get_or_init(|| index);
    Ok(())
}

/// Runs `run` as if no exception were being handled. Clearing the exception would not do, because
/// the interpreter looks past a generator that handles none, to whatever runs that generator.
#[allow(unsafe_code)]
pub(crate) fn without_exception<T>(_: Python<'_>, run: impl FnOnce() -> T) -> T {
    struct Restore {
        place: *mut *mut Handled,
        outer: *mut Handled,
    }

    impl Drop for Restore {
        fn drop(&mut self) {
            // SAFETY: the thread is attached, and the generators that it has run have all returned
            // or yielded. So the newest item is the one below, which owns a reference or is null.
            unsafe { ffi::Py_DecRef((*self.place.replace(self.outer)).exception) };
        }
    }

    let mut own = Handled { exception: ptr::null_mut(), previous: ptr::null_mut() };
    let index = *EXCEPTION_STACK.get().expect("the module is imported");
    // SAFETY: the thread is attached, and `own` outlives the pointer to it.
    let _restore = unsafe {
        let place = ffi::PyThreadState_Get().cast::<*mut Handled>().add(index);
        Restore { place, outer: place.replace(&raw mut own) }
    };
    run()
}

/// Sets an attribute of a built-in class, which `setattr` refuses to do.
#[pyfunction]
#[allow(unsafe_code)]
pub(crate) fn set_class_attribute(
    owner: &Bound<'_, PyType>,
    name: &str,
    value: &Bound<'_, PyAny>,
) -> PyResult<()> {
    if name.starts_with("__") {
        return set_special_method(owner, name, value);
    }
    let read_only = owner.getattr("__dict__")?;
    let behind = owner.py().import("gc")?.call_method1("get_referents", (read_only,))?;
    behind.get_item(0)?.set_item(name, value)?;
    // SAFETY: `owner` is a live type, and this thread is attached. This drops the lookups that the
    // interpreter has cached, which may point at the value that was just replaced.
    unsafe { ffi::PyType_Modified(owner.as_type_ptr()) };
    Ok(())
}

/// Only `setattr` also updates the slot behind such a method, so the class is mutable for a moment.
/// That does not work for a class such as `datetime` in 3.13, which keeps its attributes elsewhere.
#[allow(unsafe_code)]
fn set_special_method(
    owner: &Bound<'_, PyType>,
    name: &str,
    value: &Bound<'_, PyAny>,
) -> PyResult<()> {
    /// Where every version's type object, seen as words, has its flags.
    const FLAGS: usize = 21;

    let class = owner.as_type_ptr();
    // SAFETY: `owner` is a live type, which is larger than that, and this thread is attached. The
    // word is written only if it is the flags.
    unsafe {
        let flags = class.cast::<c_ulong>().add(FLAGS);
        if *flags != ffi::PyType_GetFlags(class) {
            return Err(PyImportError::new_err("epochwright does not support this Python version"));
        }
        let immutable = *flags & ffi::Py_TPFLAGS_IMMUTABLETYPE;
        *flags &= !immutable;
        let result = owner.setattr(name, value);
        *flags |= immutable;
        result
    }
}

/// The code object of the innermost Python frame, and the offset of its running instruction.
#[allow(unsafe_code)]
pub(crate) fn running_instruction(py: Python<'_>) -> PyResult<Option<(Bound<'_, PyAny>, i32)>> {
    // SAFETY: this thread is attached, and the result is a borrowed reference or null.
    let frame = unsafe { Bound::from_borrowed_ptr_or_opt(py, ffi::PyEval_GetFrame().cast()) };
    let Some(frame) = frame else { return Ok(None) };
    let offset: i32 = frame.getattr(pyo3::intern!(py, "f_lasti"))?.extract()?;
    // SAFETY: it is a frame, whose code is returned as a new reference. Reading `f_code` would be audited.
    let code =
        unsafe { Bound::from_owned_ptr(py, ffi::PyFrame_GetCode(frame.as_ptr().cast()).cast()) };
    Ok(Some((code, offset)))
}
