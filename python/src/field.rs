//! An entity's fields: decoded on first use, and written only if they changed.
//!
//! Python does not say when a list is changed in place, so a mutable value that was handed out is
//! encoded again at each save and compared with what is stored.

use std::sync::Arc;

use epochwright_engine::{FieldId, Scope, Stop, Stored};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use smallvec::SmallVec;

use crate::frame::Frame;

/// The descriptor that stands in for one field in its class.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Field {
    name: String,
    #[pyo3(get)]
    pub(crate) id: u32,
    /// Encoded, so that each run gets a default of its own.
    default: Py<PyBytes>,
    /// Its type allows no change in place, however deep.
    immutable: bool,
    encode: Py<PyAny>,
    decode: Py<PyAny>,
}

#[pymethods]
impl Field {
    #[new]
    fn new(
        name: String,
        default: Py<PyBytes>,
        immutable: bool,
        encode: Py<PyAny>,
        decode: Py<PyAny>,
    ) -> Self {
        Self { id: FieldId::named(&name).0, name, default, immutable, encode, decode }
    }

    /// On the class itself, it is the default, as it was before this took its place.
    fn __get__(
        this: &Bound<'_, Self>,
        entity: &Bound<'_, PyAny>,
        _class: &Bound<'_, PyAny>,
    ) -> PyResult<Py<PyAny>> {
        let (py, field) = (this.py(), this.get());
        if entity.is_none() {
            return field.decode.call1(py, (&field.default,));
        }
        Frame::with(|frame| {
            field.check_owner(frame, entity)?;
            frame.fields.get(this, frame.scope)
        })
    }

    fn __set__(
        this: &Bound<'_, Self>,
        entity: &Bound<'_, PyAny>,
        value: Py<PyAny>,
    ) -> PyResult<()> {
        Frame::with(|frame| {
            this.get().check_owner(frame, entity)?;
            frame.fields.set(this, value);
            Ok(())
        })
    }
}

impl Field {
    pub(crate) fn check(&self, py: Python<'_>, stored: &[u8]) -> Result<(), String> {
        let decoded = self.decode.call1(py, (PyBytes::new(py, stored),)).map(drop);
        decoded.map_err(|error| {
            format!("its field `{}` does not fit the new type ({})", self.name, error.value(py))
        })
    }

    fn check_owner(&self, frame: &Frame<'_>, entity: &Bound<'_, PyAny>) -> Result<(), Stop> {
        let message = || format!("`{}` was used while another entity's function ran", self.name);
        if entity.is(frame.entity) { Ok(()) } else { Err(Stop::abort("bad_field", message())) }
    }

    fn load(this: &Bound<'_, Self>, scope: &mut dyn Scope) -> Result<Slot, Stop> {
        let (py, field) = (this.py(), this.get());
        let slot = |value, stored| Slot { field: this.clone().unbind(), value, stored, set: false };
        let (stored, shareable) = match scope.read(FieldId(field.id))? {
            None => (field.default.clone_ref(py), false),
            Some(Stored::Small(bytes)) => (PyBytes::new(py, bytes).unbind(), false),
            Some(Stored::Large { bytes, decoded }) => {
                match decoded.and_then(|any| any.downcast::<Shared>().ok()) {
                    Some(shared) => {
                        let stored = Some(shared.stored.clone_ref(py));
                        return Ok(slot(shared.value.clone_ref(py), stored));
                    }
                    None => (PyBytes::new(py, bytes).unbind(), field.immutable),
                }
            }
        };
        let value = field.decode.call1(py, (&stored,)).map_err(|error| {
            let message = format!(
                "the stored field `{}` does not fit its type in this version of the application \
                 ({}); restore the old type, and give the new one a field of another name",
                field.name,
                error.value(py)
            );
            Stop::abort("unreadable_state", message)
        })?;
        if shareable {
            let shared = Shared { value: value.clone_ref(py), stored: stored.clone_ref(py) };
            scope.remember(FieldId(field.id), Arc::new(shared));
        }
        Ok(slot(value, Some(stored)))
    }

    fn unfit(&self, py: Python<'_>, error: &PyErr) -> Stop {
        let message = format!("the field `{}` cannot hold this: {}", self.name, error.value(py));
        Stop::abort("bad_field", message)
    }
}

/// A large immutable value, decoded once for all the runs that read it.
struct Shared {
    value: Py<PyAny>,
    stored: Py<PyBytes>,
}

/// A field that the running function has used.
struct Slot {
    field: Py<Field>,
    value: Py<PyAny>,
    /// What the engine has, unless the field was assigned without being read.
    stored: Option<Py<PyBytes>>,
    /// It was assigned since the last save.
    set: bool,
}

impl Slot {
    /// The value's encoding, if that is not what is stored.
    fn change(&self, py: Python<'_>) -> Result<Option<Py<PyBytes>>, Stop> {
        let field = self.field.get();
        if field.immutable && !self.set {
            return Ok(None);
        }
        let encode = || Ok(field.encode.bind(py).call1((&self.value,))?.cast_into::<PyBytes>()?);
        let bytes = encode().map_err(|error| field.unfit(py, &error))?;
        let same = self.stored.as_ref().is_some_and(|old| old.as_bytes(py) == bytes.as_bytes());
        Ok((!same).then(|| bytes.unbind()))
    }
}

/// The fields that one run of a function has used.
#[derive(Default)]
pub(crate) struct Fields {
    current: SmallVec<[Slot; 4]>,
    /// Mutable values that a call which came back has replaced. The function may still hold them.
    outdated: Vec<Slot>,
}

impl Fields {
    fn get(&mut self, field: &Bound<'_, Field>, scope: &mut dyn Scope) -> Result<Py<PyAny>, Stop> {
        if let Some(slot) = self.current.iter().find(|slot| slot.field.is(field)) {
            return Ok(slot.value.clone_ref(field.py()));
        }
        let slot = Field::load(field, scope)?;
        let value = slot.value.clone_ref(field.py());
        self.current.push(slot);
        Ok(value)
    }

    fn set(&mut self, field: &Bound<'_, Field>, value: Py<PyAny>) {
        match self.current.iter_mut().find(|slot| slot.field.is(field)) {
            Some(slot) => (slot.value, slot.set) = (value, true),
            None => {
                self.current.push(Slot {
                    field: field.clone().unbind(),
                    value,
                    stored: None,
                    set: true,
                });
            }
        }
    }

    pub(crate) fn save(&mut self, py: Python<'_>, scope: &mut dyn Scope) -> Result<(), Stop> {
        for slot in &self.outdated {
            if slot.change(py)?.is_some() {
                let message = format!(
                    "a call came back and changed `{0}`, and then its old value was changed too; \
                     make the call first, and read `self.{0}` after it",
                    slot.field.get().name
                );
                return Err(Stop::abort("stale_field", message));
            }
        }
        for slot in &mut self.current {
            if let Some(bytes) = slot.change(py)? {
                let field = slot.field.get();
                // A value of the wrong type must stop this call, and not every later one.
                field.decode.call1(py, (&bytes,)).map_err(|error| field.unfit(py, &error))?;
                scope.write(FieldId(field.id), bytes.as_bytes(py));
                slot.stored = Some(bytes);
            }
            slot.set = false;
        }
        Ok(())
    }

    /// Drops the values that a call has replaced. They were all saved before that call.
    pub(crate) fn expire(&mut self, py: Python<'_>, scope: &mut dyn Scope) -> Result<(), Stop> {
        for slot in std::mem::take(&mut self.current) {
            let field = slot.field.get();
            let now = match scope.read(FieldId(field.id))? {
                None => field.default.as_bytes(py),
                Some(Stored::Small(bytes) | Stored::Large { bytes, .. }) => bytes,
            };
            if slot.stored.as_ref().is_some_and(|stored| stored.as_bytes(py) == now) {
                self.current.push(slot);
            } else if !field.immutable {
                self.outdated.push(slot);
            }
        }
        Ok(())
    }
}
