//! A stored entity's fields as JSON, in the form that msgspec gives a function's result.

use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// Writes a decoded value.
pub(crate) fn write_json(
    py: Python<'_>,
    value: PyResult<Py<PyAny>>,
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let write = || -> PyResult<()> {
        let json = py.import("epochwright._json")?.call_method1("for_export", (value?,))?;
        out.extend_from_slice(json.cast::<PyBytes>()?.as_bytes());
        Ok(())
    };
    write().map_err(|error| error.value(py).to_string())
}
