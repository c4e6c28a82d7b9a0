//! The two things that are needed of the interpreter and that pyo3 has no safe way to do.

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
