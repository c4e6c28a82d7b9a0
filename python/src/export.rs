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
    let encode = |module: &str, function: &str| -> PyResult<Bound<'_, PyBytes>> {
        Ok(py.import(module)?.call_method1(function, (&value,))?.cast_into()?)
    };
    match encode("epochwright._json", "for_export") {
        Ok(json) => out.extend_from_slice(json.as_bytes()),
        Err(_) => {
            write_stored(encode("msgspec.msgpack", "encode").map_err(explain)?.as_bytes(), out)?
        }
    }
    Ok(())
}
