//! `self.f += n` on an integer that the function has not read: the engine adds it, if it can.
//!
//! Python makes that statement a read, an operator and an assignment. The read that begins such a
//! statement gets an [`Addend`] in place of the value, which only the operator and the assignment see.
//! `_additions.py` finds those reads in the bytecode.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use epochwright_engine::{FieldId, IntegerField};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::PyInt;

use crate::field::Field;
use crate::frame::Frame;
use crate::interpreter::running_instruction;

/// An integer field, and the instructions that read it only to add to it.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Additions {
    bits: u32,
    is_signed: bool,
    /// Code objects, each with an offset.
    places: Vec<(Py<PyAny>, i32)>,
}

#[pymethods]
impl Additions {
    #[new]
    fn new(bits: u32, is_signed: bool, places: Vec<(Py<PyAny>, i32)>) -> Self {
        Self { bits, is_signed, places }
    }
}

impl Additions {
    /// The field, if the running instruction is one of those.
    pub(crate) fn here(&self, py: Python<'_>, id: FieldId) -> PyResult<Option<IntegerField>> {
        let Some((code, offset)) = running_instruction(py)? else { return Ok(None) };
        let is_here = self.places.iter().any(|place| place.1 == offset && place.0.is(&code));
        Ok(is_here.then(|| IntegerField::new(id, self.bits, self.is_signed)))
    }
}

/// The left side of one `+=` or `-=`.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Addend {
    pub(crate) field: Py<Field>,
    integer: IntegerField,
    /// Set if the right side may have changed the field, just before it did.
    pub(crate) value: OnceLock<Py<PyAny>>,
    /// The engine has added, so there is nothing to assign.
    is_added: AtomicBool,
}

#[pymethods]
impl Addend {
    fn __add__(this: &Bound<'_, Self>, amount: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        Self::combine(this, amount, false)
    }

    fn __sub__(this: &Bound<'_, Self>, amount: &Bound<'_, PyAny>) -> PyResult<Py<PyAny>> {
        Self::combine(this, amount, true)
    }
}

impl Addend {
    pub(crate) fn new(field: Py<Field>, integer: IntegerField) -> Self {
        Self { field, integer, value: OnceLock::new(), is_added: AtomicBool::new(false) }
    }

    pub(crate) fn is_done(value: &Bound<'_, PyAny>) -> bool {
        value.cast_exact::<Self>().is_ok_and(|it| it.get().is_added.load(Relaxed))
    }

    #[allow(unsafe_code)]
    fn combine(
        this: &Bound<'_, Self>,
        amount: &Bound<'_, PyAny>,
        subtracts: bool,
    ) -> PyResult<Py<PyAny>> {
        let (py, addend) = (this.py(), this.get());
        let plain = amount.cast_exact::<PyInt>().ok().and_then(|it| it.extract::<i64>().ok());
        let plain = plain.and_then(|it| if subtracts { it.checked_neg() } else { Some(it) });
        let value = Frame::with_engine(|frame| {
            frame.fields.addends.retain(|other| !other.is(this));
            let field = addend.field.bind(py);
            if let Some(value) = addend.value.get() {
                return Ok(Some(value.clone_ref(py)));
            }
            frame.fields.read_addends(py, frame.scope)?;
            if !frame.fields.is_in_use(field)
                && plain.is_some_and(|it| frame.scope.add(addend.integer, it))
            {
                frame.changes.count += 1;
                return Ok(None);
            }
            frame.fields.get(field, frame.scope).map(Some)
        })?;
        let Some(value) = value else {
            addend.is_added.store(true, Relaxed);
            return Ok(this.clone().into_any().unbind());
        };
        let operator =
            if subtracts { ffi::PyNumber_InPlaceSubtract } else { ffi::PyNumber_InPlaceAdd };
        // SAFETY: both are live objects, and the result is a new reference or an error.
        unsafe { Bound::from_owned_ptr_or_err(py, operator(value.as_ptr(), amount.as_ptr())) }
            .map(Bound::unbind)
    }
}
