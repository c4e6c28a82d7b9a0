//! A sorted map's way to the engine, in bytes, and the encoding of its keys.
//!
//! `_sorted_map.py` has the types and the methods. Keys are encoded as Rust's are.

use epochwright::glue::{changed_key, decode_part};
use epochwright_engine::jobs::Source;
use epochwright_engine::{FieldId, FieldSchema, Scope, Span, Stop};
use foundationdb_tuple::{Bytes, pack_into};
use pyo3::IntoPyObjectExt;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyString, PyTuple};
use smallvec::SmallVec;

use crate::application::bad_json;
use crate::frame::Frame;
use crate::job::JobSource;

type Entry<'py> = (Bound<'py, PyBytes>, Bound<'py, PyBytes>);

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct MapField {
    pub(crate) name: String,
    /// Its entries are under the first. A plain field with its conversions would also use the others.
    #[pyo3(get)]
    pub(crate) ids: Vec<u32>,
    /// The object that its entity type's functions have as `self`.
    entity: Py<PyAny>,
    /// These two raise if a stored key or entry does not fit its type.
    check_key: Py<PyAny>,
    check_entry: Py<PyAny>,
    /// From a stored key and value to the pair that a function would read.
    pub(crate) decode_entry: Py<PyAny>,
}

#[pymethods]
impl MapField {
    #[new]
    fn new(
        schema: &[u8],
        entity: Py<PyAny>,
        check_key: Py<PyAny>,
        check_entry: Py<PyAny>,
        decode_entry: Py<PyAny>,
    ) -> PyResult<Self> {
        let schema: FieldSchema = serde_json::from_slice(schema).map_err(bad_json)?;
        let ids = schema.ids().map(|id| id.0).collect();
        Ok(Self { name: schema.name, ids, entity, check_key, check_entry, decode_entry })
    }

    fn read<'py>(
        &self,
        py: Python<'py>,
        low: &[u8],
        high: Option<&[u8]>,
        is_descending: bool,
        limit: u32,
    ) -> PyResult<Vec<Entry<'py>>> {
        let entries = self.with_scope(|scope, field| {
            scope.read_entries(Span { field, low, high, is_descending, limit })
        })?;
        Ok(entries.iter().map(|(key, it)| (PyBytes::new(py, key), PyBytes::new(py, it))).collect())
    }

    fn get<'py>(&self, py: Python<'py>, key: &[u8]) -> PyResult<Option<Bound<'py, PyBytes>>> {
        let mut next = SmallVec::<[u8; 64]>::from_slice(key);
        next.push(0);
        let found = self.with_scope(|scope, field| {
            let high = Some(&next[..]);
            scope.read_entries(Span { field, low: key, high, is_descending: false, limit: 1 })
        })?;
        Ok(found.iter().next().map(|(_, value)| PyBytes::new(py, value)))
    }

    fn job_source(&self, low: Vec<u8>, high: Option<Vec<u8>>) -> PyResult<JobSource> {
        self.with_scope(|_, field| Ok(JobSource(Source::Map { field, low, high })))
    }

    fn count(&self) -> PyResult<usize> {
        self.with_scope(|scope, field| scope.count_entries(field))
    }

    fn put(&self, key: &[u8], value: Option<&[u8]>) -> PyResult<()> {
        Frame::if_running(|frame| frame.changes.count += 1);
        self.with_scope(|scope, field| scope.put_entry(field, key, value))
    }

    fn clear(&self) -> PyResult<()> {
        Frame::if_running(|frame| frame.changes.count += 1);
        self.with_scope(|scope, field| scope.clear_entries(field))
    }
}

impl MapField {
    pub(crate) fn check(&self, py: Python<'_>, key: &[u8], value: &[u8]) -> Result<(), String> {
        self.check_key.call1(py, (key,)).map_err(|_| changed_key(&self.name))?;
        let checked = self.check_entry.call1(py, (key, value));
        checked.map(drop).map_err(|error| crate::field::misfit(&self.name, &error, py))
    }

    fn with_scope<T>(
        &self,
        operation: impl FnOnce(&mut dyn Scope, FieldId) -> Result<T, Stop>,
    ) -> PyResult<T> {
        Frame::with_engine(|frame| {
            if !self.entity.is(frame.entity) {
                let message =
                    format!("`{}` was used while another entity's function ran", self.name);
                return Err(Stop::abort("bad_field", message));
            }
            operation(frame.scope, FieldId(self.ids[0]))
        })
    }
}

/// Takes one part, or a tuple of them. Each is a `bool`, an `int`, a `str` or `bytes`.
#[pyfunction]
pub(crate) fn encode_key(parts: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    let mut key = Vec::with_capacity(64);
    let mut pack = |part: &Bound<'_, PyAny>| {
        if let Ok(flag) = part.cast::<PyBool>() {
            pack_into(&flag.is_true(), &mut key);
        } else if let Ok(text) = part.cast::<PyString>() {
            pack_into(&text.to_str()?, &mut key);
        } else if let Ok(bytes) = part.cast::<PyBytes>() {
            pack_into(&bytes.as_bytes(), &mut key);
        } else if let Ok(number) = part.extract::<i64>() {
            pack_into(&i128::from(number), &mut key);
        } else {
            pack_into(&part.extract::<i128>()?, &mut key);
        }
        PyResult::Ok(())
    };
    match parts.cast::<PyTuple>() {
        Ok(parts) => parts.iter().try_for_each(|part| pack(&part))?,
        Err(_) => pack(parts)?,
    }
    Ok(key)
}

#[pyfunction]
pub(crate) fn decode_key<'py>(py: Python<'py>, mut key: &[u8]) -> PyResult<Vec<Bound<'py, PyAny>>> {
    let mut parts = Vec::new();
    while !key.is_empty() {
        parts.push(if let Some(number) = decode_part::<i128>(&mut key) {
            number.into_bound_py_any(py)?
        } else if let Some(text) = decode_part::<String>(&mut key) {
            text.into_bound_py_any(py)?
        } else if let Some(bytes) = decode_part::<Bytes>(&mut key) {
            PyBytes::new(py, &bytes).into_any()
        } else {
            let flag =
                decode_part::<bool>(&mut key).ok_or_else(|| PyValueError::new_err("not a key"))?;
            flag.into_bound_py_any(py)?
        });
    }
    Ok(parts)
}
