//! A reference's method that is chosen by the instruction that looks it up: with its result, or without.
//!
//! Looking at the instruction that *calls* it would go wrong: in `results.extend(map(ref.f, xs))` that is a call
//! whose own result is dropped. `_reference.py` finds the lookups in the bytecode.

use std::collections::HashMap;
use std::sync::Mutex;

use pyo3::prelude::*;

use crate::interpreter::running_instruction;
use crate::recursion::call_with_full_limit;

const MAX_CACHED_CALLERS: usize = 10_000;

/// By address: a code object, which is held so that its address is not reused, and the offsets of its lookups
/// that drop the result.
type Callers = HashMap<usize, (Py<PyAny>, Vec<i32>)>;

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Choice {
    heard: Py<PyAny>,
    unheard: Py<PyAny>,
    /// Takes a code object, and returns those offsets.
    find_dropped: Py<PyAny>,
    method_type: Py<PyAny>,
    callers: Mutex<Callers>,
}

#[pymethods]
impl Choice {
    #[new]
    fn new(
        py: Python<'_>,
        heard: Py<PyAny>,
        unheard: Py<PyAny>,
        find_dropped: Py<PyAny>,
    ) -> PyResult<Self> {
        let method_type = py.import("types")?.getattr("MethodType")?.unbind();
        Ok(Self { heard, unheard, find_dropped, method_type, callers: Mutex::default() })
    }

    fn __get__<'py>(
        &self,
        reference: &Bound<'py, PyAny>,
        _owner: &Bound<'py, PyAny>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let py = reference.py();
        if reference.is_none() {
            return Ok(self.heard.bind(py).clone());
        }
        let function = if self.is_dropped(py)? { &self.unheard } else { &self.heard };
        self.method_type.bind(py).call1((function, reference))
    }
}

impl Choice {
    /// No Python code runs while the lock is held.
    fn is_dropped(&self, py: Python<'_>) -> PyResult<bool> {
        let Some((code, offset)) = running_instruction(py)? else { return Ok(false) };
        let (address, callers) = (code.as_ptr().addr(), || self.callers.lock().expect("no panic"));
        if let Some((_, dropped)) = callers().get(&address) {
            return Ok(dropped.contains(&offset));
        }
        let dropped: Vec<i32> =
            call_with_full_limit(self.find_dropped.bind(py), &code)?.extract()?;
        let (is_dropped, is_full) =
            (dropped.contains(&offset), callers().len() >= MAX_CACHED_CALLERS);
        let _forgotten = is_full.then(|| std::mem::take(&mut *callers()));
        let _replaced = callers().insert(address, (code.unbind(), dropped));
        Ok(is_dropped)
    }
}
