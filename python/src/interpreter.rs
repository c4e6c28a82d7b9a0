//! Operations on the interpreter for which pyo3 has no safe API.

use std::ffi::c_int;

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

/// Runs `run` with empty context variables, such as `decimal`'s precision.
#[allow(unsafe_code)]
pub(crate) fn in_new_context<T>(py: Python<'_>, run: impl FnOnce() -> T) -> T {
    struct Entered<'py>(Bound<'py, PyAny>);

    impl Drop for Entered<'_> {
        fn drop(&mut self) {
            // SAFETY: the thread is attached, and whatever it entered since has been left.
            unsafe { PyContext_Exit(self.0.as_ptr()) };
        }
    }

    // SAFETY: the thread is attached. Entering fails only for a context that is entered already.
    let _entered = unsafe {
        let Some(context) = Bound::from_owned_ptr_or_opt(py, PyContext_New()) else {
            // A replay might have enough memory, so this must not become the call's outcome.
            eprintln!("cannot allocate a function's context");
            std::process::abort()
        };
        PyContext_Enter(context.as_ptr());
        Entered(context)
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
    let read_only = owner.getattr("__dict__")?;
    let behind = owner.py().import("gc")?.call_method1("get_referents", (read_only,))?;
    behind.get_item(0)?.set_item(name, value)?;
    // SAFETY: `owner` is a live type, and this thread is attached. This drops the lookups that the
    // interpreter has cached, which may point at the value that was just replaced.
    unsafe { ffi::PyType_Modified(owner.as_type_ptr()) };
    Ok(())
}
