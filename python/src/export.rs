//! A stored entity's fields as JSON, in the form that msgspec gives a function's result.

use epochwright::glue::write_stored;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

/// Writes a decoded value.
pub(crate) fn write_json(
    py: Python<'_>,
    value: PyResult<Py<PyAny>>,
    out: &mut Vec<u8>,
) -> Result<(), String> {
    let explain = |error: PyErr| error.value(py).to_string();
    let value = value.map_err(explain)?;
    let encode = |format: &str| -> PyResult<Bound<'_, PyBytes>> {
        Ok(py.import("msgspec")?.getattr(format)?.call_method1("encode", (&value,))?.cast_into()?)
    };
    match encode("json") {
        Ok(json) => out.extend_from_slice(json.as_bytes()),
        Err(_) => write_stored(encode("msgpack").map_err(explain)?.as_bytes(), out)?,
    }
    Ok(())
}
