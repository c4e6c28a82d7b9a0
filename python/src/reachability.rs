//! Tells whether a function can still change a value that it was once given.

use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyList, PyTuple, PyType};

/// Whether the caller has the only way to `value`, and to each of its parts that can change.
pub(crate) fn is_unreachable(value: &Bound<'_, PyAny>) -> bool {
    has_only(value, 1).unwrap_or(false)
}

#[allow(unsafe_code)]
fn has_only(value: &Bound<'_, PyAny>, references: isize) -> PyResult<bool> {
    static REFERENTS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
    static ENUM: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    let py = value.py();
    // SAFETY: `value` is alive, and this thread is attached.
    let is_shared = unsafe { ffi::Py_REFCNT(value.as_ptr()) } > references;
    if value.is_instance_of::<PyType>() || value.is_instance(ENUM.import(py, "enum", "Enum")?)? {
        return Ok(true);
    }
    let parts = REFERENTS.import(py, "gc", "get_referents")?.call1((value,))?;
    let parts = parts.cast_into::<PyList>()?;
    if is_shared && !value.is_exact_instance_of::<PyTuple>() {
        // Numbers, strings and the like.
        return Ok(parts.is_empty() && value.hash().is_ok());
    }
    for part in parts.iter() {
        // Those of `value`, `parts` and `part`. A shared tuple shares its parts too.
        if !has_only(&part, if is_shared { 0 } else { 3 })? {
            return Ok(false);
        }
    }
    Ok(true)
}
