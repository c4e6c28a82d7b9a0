//! An entity's fields: decoded on first use, and written if they were assigned or changed.
//!
//! Python does not say when a list is changed in place, so a mutable value that was handed out is
//! compared at each save with a second copy of what was read. Comparing encodings would not do: equal
//! values can have different ones, and different values the same. A default is also watched, since
//! any change to it must be stored, even one that leaves it equal.

use std::sync::Arc;

use epochwright_engine::{FieldId, FieldSchema, Scope, Stop, Stored, StoredEntity};
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyBytes, PyDict, PyList};
use smallvec::SmallVec;

use crate::addition::{Addend, Additions};
use crate::application::{bad_json, exit_if_out_of_memory};
use crate::callers::Caller;
use crate::frame::{Frame, isolated};
use crate::proof::Proof;
use crate::reachability::is_unreachable;
use crate::recursion::check_limit;

/// The descriptor that stands in for one field in its class.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Field {
    pub(crate) name: String,
    id: FieldId,
    /// The field's ID for each type that it has had, oldest first. The last is `id`.
    #[pyo3(get)]
    pub(crate) ids: Vec<u32>,
    /// For each earlier type, a function from a stored value to its encoding in the current type.
    converters: Vec<Py<PyAny>>,
    /// Encoded, so that each run gets a default of its own.
    #[pyo3(get)]
    default: Py<PyBytes>,
    /// `None` if its type allows no change in place, however deep.
    watch: Option<Py<PyAny>>,
    /// Its type is immutable but has a record, which `force_setattr` could change all the same.
    is_sealed: bool,
    /// Its hint is `Final`.
    is_final: bool,
    /// Raises if a decoded value lacks a part of the stored one, or breaks a constraint.
    check_parts: Py<PyAny>,
    additions: Option<Py<Additions>>,
    /// These five are the members of a `Codec`, in `_stored.py`.
    proof: Py<Proof>,
    store: Py<PyAny>,
    decode: Py<PyAny>,
    is_unchanged: Py<PyAny>,
    picture: Py<PyAny>,
}

#[pymethods]
impl Field {
    #[new]
    #[pyo3(signature = (*, schema, default, codec, watch, is_sealed, is_final, converters,
                        check_parts, additions))]
    #[allow(clippy::too_many_arguments)]
    fn new(
        schema: &[u8],
        default: Py<PyBytes>,
        codec: &Bound<'_, PyAny>,
        watch: Option<Py<PyAny>>,
        is_sealed: bool,
        is_final: bool,
        converters: Vec<Py<PyAny>>,
        check_parts: Py<PyAny>,
        additions: Option<Py<Additions>>,
    ) -> PyResult<Self> {
        let schema: FieldSchema = serde_json::from_slice(schema).map_err(bad_json)?;
        let ids = Vec::from_iter(schema.ids().map(|id| id.0));
        let (name, id) = (schema.name, FieldId(ids[converters.len()]));
        let method = |name: &str| codec.getattr(name).map(Bound::unbind);
        Ok(Self {
            name,
            id,
            ids,
            converters,
            default,
            watch,
            is_sealed,
            is_final,
            check_parts,
            additions,
            proof: codec.getattr("proof")?.cast_into()?.unbind(),
            store: method("store")?,
            decode: method("decode")?,
            is_unchanged: method("is_unchanged")?,
            picture: method("picture")?,
        })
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
        let integer = field.additions.as_ref().map(|it| it.get().here(py, field.id)).transpose()?;
        Frame::with_engine(|frame| {
            field.begin_use(frame, entity)?;
            match integer.flatten().filter(|_| !frame.fields.is_in_use(this)) {
                Some(integer) => {
                    let addend = Py::new(py, Addend::new(this.clone().unbind(), integer));
                    let addend = addend.map_err(|error| field.unfit(py, &error))?;
                    frame.fields.addends.push(addend.clone_ref(py));
                    Ok(addend.into_any())
                }
                None => frame.fields.get(this, frame.scope),
            }
        })
    }

    fn __set__(
        this: &Bound<'_, Self>,
        entity: &Bound<'_, PyAny>,
        value: Py<PyAny>,
    ) -> PyResult<()> {
        if Addend::is_done(value.bind(this.py())) {
            return Ok(());
        }
        Frame::with_engine(|frame| {
            let field = this.get();
            if field.is_final {
                let message =
                    format!("the field `{}` is `Final`, so it cannot be assigned", field.name);
                return Err(Stop::abort("bad_field", message));
            }
            field.begin_use(frame, entity)?;
            frame.fields.read_addends(this.py(), frame.scope)?;
            frame.fields.set(this, value);
            frame.changes.count += 1;
            Ok(())
        })
    }
}

impl Field {
    pub(crate) fn check(&self, py: Python<'_>, id: FieldId, stored: &[u8]) -> Result<(), String> {
        let check = || {
            let bytes = self.convert(py, id, stored, true)?;
            self.check_parts.call1(py, (&bytes, self.decode.call1(py, (&bytes,))?)).map(drop)
        };
        check().map_err(|error| misfit(&self.name, &error, py))
    }

    /// Its value, as a function would read it.
    pub(crate) fn read_stored(&self, py: Python<'_>, stored: &StoredEntity) -> PyResult<Py<PyAny>> {
        let mut ids = self.ids.iter().rev().copied().map(FieldId);
        let found = ids.find_map(|id| Some(self.convert(py, id, &stored.field(id)?, false)));
        self.decode.call1(py, (found.unwrap_or_else(|| Ok(self.default.clone_ref(py)))?,))
    }

    /// What a value that is stored under `id` is in the present type.
    pub(crate) fn convert(
        &self,
        py: Python<'_>,
        id: FieldId,
        stored: &[u8],
        check_parts: bool,
    ) -> PyResult<Py<PyBytes>> {
        let stored = PyBytes::new(py, stored);
        match self.ids.iter().zip(&self.converters).find(|(earlier, _)| **earlier == id.0) {
            Some((_, convert)) => {
                Ok(convert.bind(py).call1((stored, check_parts))?.cast_into()?.unbind())
            }
            None => Ok(stored.unbind()),
        }
    }

    fn is_immutable(&self) -> bool {
        self.watch.is_none()
    }

    /// Checks that it is the running function's, and saves what that function's callers did to it.
    fn begin_use(&self, frame: &mut Frame<'_>, entity: &Bound<'_, PyAny>) -> Result<(), Stop> {
        if !entity.is(frame.entity) {
            let message = format!("`{}` was used while another entity's function ran", self.name);
            return Err(Stop::abort("bad_field", message));
        }
        let is_in_use = frame.fields.current.iter().any(|slot| slot.field.get().id == self.id);
        if self.is_immutable() || is_in_use { Ok(()) } else { Caller::save(frame, Some(self.id)) }
    }

    fn load(this: &Bound<'_, Self>, scope: &mut dyn Scope) -> Result<Slot, Stop> {
        let (py, field) = (this.py(), this.get());
        let slot = |value, stored, stored_as, changes| Slot {
            field: this.clone().unbind(),
            value,
            stored: Some(stored),
            as_read: None,
            stored_as,
            set: false,
            changes,
        };
        let unreadable = |error: PyErr| {
            exit_if_out_of_memory(py, &error, &field.name);
            let message = format!(
                "the stored field `{}` does not fit its type in this version of the application \
                 ({}); restore the old type, or give the field a conversion",
                field.name,
                error.value(py)
            );
            Stop::abort("unreadable_state", message)
        };
        for id in field.ids.iter().rev().copied().map(FieldId) {
            let (bytes, shareable) = match scope.read(id)? {
                None => continue,
                Some(Stored::Small(bytes)) => (bytes, false),
                Some(Stored::Large { bytes, decoded }) => {
                    if let Some(shared) = decoded.and_then(|any| any.downcast::<Shared>().ok()) {
                        return Ok(slot(
                            shared.value.clone_ref(py),
                            shared.stored.clone_ref(py),
                            Some(id),
                            None,
                        ));
                    }
                    (bytes, field.is_immutable())
                }
            };
            let stored = field.convert(py, id, bytes, false).map_err(unreadable)?;
            let value = field.decode.call1(py, (&stored,)).map_err(unreadable)?;
            if shareable {
                let shared = Shared { value: value.clone_ref(py), stored: stored.clone_ref(py) };
                scope.remember(id, Arc::new(shared));
            }
            return Ok(slot(value, stored, Some(id), None));
        }
        let stored = field.default.clone_ref(py);
        let value = field.decode.call1(py, (&stored,)).map_err(unreadable)?;
        let (value, changes) = field.watch_default(py, value).map_err(unreadable)?;
        Ok(slot(value, stored, None, changes))
    }

    fn watch_default(
        &self,
        py: Python<'_>,
        value: Py<PyAny>,
    ) -> PyResult<(Py<PyAny>, Option<Py<PyList>>)> {
        match &self.watch {
            Some(watch) => watch.call1(py, (value,))?.extract(py),
            None => Ok((value, None)),
        }
    }

    fn unfit(&self, py: Python<'_>, error: &PyErr) -> Stop {
        exit_if_out_of_memory(py, error, &self.name);
        let message = format!("the field `{}` cannot hold this: {}", self.name, error.value(py));
        Stop::abort("bad_field", message)
    }
}

/// Why an upgrade is refused.
pub(crate) fn misfit(field: &str, error: &PyErr, py: Python<'_>) -> String {
    format!(
        "its field `{field}` does not fit the new type ({}). Give it its old type back, or a \
         conversion from that type, with `field(default, convert=[...])`",
        error.value(py)
    )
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
    /// What `stored` decodes to, once that was needed. The function never gets this copy.
    as_read: Option<Py<PyAny>>,
    /// The ID under which the engine has it, unless it is the default.
    stored_as: Option<FieldId>,
    /// It was assigned since the last save.
    set: bool,
    /// While the value is a watched default: an item for each change in place.
    changes: Option<Py<PyList>>,
}

impl Slot {
    /// Whether the value was assigned or changed since the last save.
    fn has_changed(&mut self, py: Python<'_>) -> Result<bool, Stop> {
        let field = self.field.get();
        if self.set || field.is_immutable() {
            return Ok(self.set);
        }
        let touched = self.changes.as_ref().is_some_and(|changes| !changes.bind(py).is_empty());
        let (Some(stored), false) = (&self.stored, touched) else { return Ok(true) };
        if self.as_read.is_none()
            && let Some(now) = field.proof.get().encode(self.value.bind(py))
            && now.as_bytes() == stored.as_bytes(py)
        {
            return Ok(false);
        }
        let mut is_unchanged = || {
            let read = match &self.as_read {
                Some(read) => read,
                None => self.as_read.insert(field.decode.call1(py, (stored,))?),
            };
            field.is_unchanged.bind(py).call1((&self.value, read, stored))?.is_truthy()
        };
        Ok(!is_unchanged().map_err(|error| field.unfit(py, &error))?)
    }
}

/// A mutable value's encoding at one moment of a run.
pub(crate) struct Picture {
    field: Py<Field>,
    value: Py<PyAny>,
    /// `None` if the value could not be stored as it then was.
    pub(crate) bytes: Option<PyBackedBytes>,
}

impl Picture {
    fn of(py: Python<'_>, field: &Py<Field>, value: &Py<PyAny>) -> Self {
        let bytes = field.get().picture.call1(py, (value,)).ok().and_then(|it| it.extract(py).ok());
        Self { field: field.clone_ref(py), value: value.clone_ref(py), bytes }
    }

    pub(crate) fn is_outdated(&self, py: Python<'_>) -> bool {
        let now = || Self::of(py, &self.field, &self.value).bytes;
        self.bytes.as_ref().is_some_and(|then| now().is_some_and(|now| now != *then))
    }
}

/// The fields that one run of a function has used.
#[derive(Default)]
pub(crate) struct Fields {
    current: SmallVec<[Slot; 4]>,
    pub(crate) has_written: bool,
    /// Those whose right sides are being worked out.
    pub(crate) addends: Vec<Py<Addend>>,
    /// Mutable values that a call which came back has replaced. The function may still hold them.
    outdated: Vec<Slot>,
    /// The values of sealed fields that it has read or saved, until [`sealed_values`] takes them.
    sealed: Vec<Py<PyAny>>,
    sealed_parts: Option<Py<PyDict>>,
}

/// The running function's sealed values since the last call of this, and a dict for notes about them.
#[pyfunction]
pub(crate) fn sealed_values(py: Python<'_>) -> (Vec<Py<PyAny>>, Py<PyDict>) {
    let (mut values, mut parts) = (Vec::new(), PyDict::new(py).unbind());
    Frame::if_running(|Frame { fields, .. }| {
        values = std::mem::take(&mut fields.sealed);
        parts = fields.sealed_parts.get_or_insert_with(|| parts.clone_ref(py)).clone_ref(py);
    });
    (values, parts)
}

impl Fields {
    pub(crate) fn is_in_use(&self, field: &Bound<'_, Field>) -> bool {
        self.current.iter().any(|slot| slot.field.is(field))
    }

    /// How many are in use.
    pub(crate) fn used(&self) -> usize {
        self.current.len()
    }

    /// One of each mutable value that is in use.
    pub(crate) fn pictures(&self, py: Python<'_>) -> Vec<Picture> {
        let mutable = self.current.iter().filter(|slot| !slot.field.get().is_immutable());
        mutable.map(|slot| Picture::of(py, &slot.field, &slot.value)).collect()
    }

    /// Whether one has changed that came into use after the first `used`.
    pub(crate) fn has_changed_beyond(&mut self, py: Python<'_>, used: usize) -> Result<bool, Stop> {
        let mut later = self.current.iter_mut().skip(used);
        later.try_fold(false, |so_far, slot| Ok(so_far || slot.has_changed(py)?))
    }

    /// Comes before anything that may change a field, since Python reads a left side before the right.
    pub(crate) fn read_addends(
        &mut self,
        py: Python<'_>,
        scope: &mut dyn Scope,
    ) -> Result<(), Stop> {
        while let Some(addend) = self.addends.pop() {
            let value = self.get(addend.get().field.bind(py), scope)?;
            addend.get().value.get_or_init(|| value);
        }
        Ok(())
    }

    pub(crate) fn get(
        &mut self,
        field: &Bound<'_, Field>,
        scope: &mut dyn Scope,
    ) -> Result<Py<PyAny>, Stop> {
        if let Some(slot) = self.current.iter().find(|slot| slot.field.is(field)) {
            return Ok(slot.value.clone_ref(field.py()));
        }
        let slot = isolated(field.py(), || Field::load(field, scope))?;
        let value = slot.value.clone_ref(field.py());
        if field.get().is_sealed {
            self.sealed.push(value.clone_ref(field.py()));
        }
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
                    as_read: None,
                    stored_as: None,
                    set: true,
                    changes: None,
                });
            }
        }
    }

    pub(crate) fn save(&mut self, py: Python<'_>, scope: &mut dyn Scope) -> Result<(), Stop> {
        self.save_chosen(py, scope, |_| true)
    }

    pub(crate) fn save_chosen(
        &mut self,
        py: Python<'_>,
        scope: &mut dyn Scope,
        is_chosen: impl Fn(FieldId) -> bool,
    ) -> Result<(), Stop> {
        for slot in self.outdated.iter_mut().filter(|slot| is_chosen(slot.field.get().id)) {
            if slot.has_changed(py)? {
                let message = format!(
                    "a call came back and changed `{0}`, and then its old value was changed too; \
                     make the call first, and read `self.{0}` after it",
                    slot.field.get().name
                );
                return Err(Stop::abort("stale_field", message));
            }
        }
        // A loop may gather one in each turn, so those that can no longer change are not checked again.
        self.outdated
            .retain(|it| !(is_chosen(it.field.get().id) && is_unreachable(it.value.bind(py))));
        self.save_where(py, scope, |field| is_chosen(field.id))
    }

    pub(crate) fn ids(&self) -> impl Iterator<Item = FieldId> {
        self.current.iter().chain(&self.outdated).map(|slot| slot.field.get().id)
    }

    /// Comes before each call. Saves only the fields that cannot change in place, which costs nothing unless
    /// one was assigned. Returns whether there are others.
    pub(crate) fn save_immutable(
        &mut self,
        py: Python<'_>,
        scope: &mut dyn Scope,
    ) -> Result<bool, Stop> {
        self.save_where(py, scope, Field::is_immutable)?;
        let mut all = self.current.iter().chain(&self.outdated);
        Ok(all.any(|slot| !slot.field.get().is_immutable()))
    }

    /// Makes the entity exist if a mutable field that it has never stored was assigned or changed.
    /// That is all that an index shows of such a field. The default stands in until the field is
    /// saved, since the value may not be complete yet.
    pub(crate) fn save_existence(
        &mut self,
        py: Python<'_>,
        scope: &mut dyn Scope,
    ) -> Result<(), Stop> {
        for slot in self.current.iter_mut().filter(|slot| slot.stored_as.is_none()) {
            if slot.has_changed(py)? {
                check_limit()?;
                let field = slot.field.get();
                scope.write(field.id, field.default.as_bytes(py));
                (slot.stored_as, slot.set) = (Some(field.id), true);
            }
        }
        Ok(())
    }

    fn save_where(
        &mut self,
        py: Python<'_>,
        scope: &mut dyn Scope,
        is_chosen: impl Fn(&Field) -> bool,
    ) -> Result<(), Stop> {
        for slot in self.current.iter_mut().filter(|slot| is_chosen(slot.field.get())) {
            if slot.has_changed(py)? {
                let field = slot.field.get();
                // A value that would not read back as it is must stop this call, and no later one.
                let store = || match field.proof.get().encode(slot.value.bind(py)) {
                    Some(bytes) => Ok((bytes.unbind(), None)),
                    None => field.store.bind(py).call1((&slot.value,))?.extract(),
                };
                let (bytes, read): (Py<PyBytes>, Option<Py<PyAny>>) =
                    store().map_err(|error| field.unfit(py, &error))?;
                check_limit()?;
                self.has_written = true;
                scope.write(field.id, bytes.as_bytes(py));
                field.ids[..field.converters.len()].iter().for_each(|id| scope.erase(FieldId(*id)));
                (slot.stored, slot.stored_as, slot.changes) = (Some(bytes), Some(field.id), None);
                slot.as_read = read;
                if field.is_sealed {
                    self.sealed.push(slot.value.clone_ref(py));
                }
            }
            slot.set = false;
        }
        Ok(())
    }

    /// Drops the values that a call has replaced. Each was saved before the call used its field.
    pub(crate) fn expire(&mut self, py: Python<'_>, scope: &mut dyn Scope) -> Result<(), Stop> {
        for slot in std::mem::take(&mut self.current) {
            let field = slot.field.get();
            if slot.set {
                // It has not been saved, so the call did not use it.
                self.current.push(slot);
                continue;
            }
            let is_current = match scope.read(field.id)? {
                // It is still the default or of an earlier type, unless the entity was deleted.
                None => {
                    slot.stored_as.map_or(Ok(true), |id| scope.read(id).map(|it| it.is_some()))?
                }
                Some(Stored::Small(now) | Stored::Large { bytes: now, .. }) => {
                    slot.stored.as_ref().is_some_and(|stored| stored.as_bytes(py) == now)
                }
            };
            if is_current {
                self.current.push(slot);
            } else if !field.is_immutable() {
                self.outdated.push(slot);
            }
        }
        Ok(())
    }
}
