//! The entries of a dict, and the exact layout of a set, which decides its order.

#![allow(unsafe_code)]

use std::{ptr, slice};

use pyo3::exceptions::PyMemoryError;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PySet, PyTuple};

/// Gives `visit` the key and the value of each entry. It must run no Python code.
pub(crate) fn for_each_entry(
    dict: &Bound<'_, PyDict>,
    mut visit: impl FnMut([*mut ffi::PyObject; 2]),
) {
    let (mut next, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
    // SAFETY: `dict` is a live dict, and this thread is attached.
    while unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut next, &mut key, &mut value) } != 0 {
        visit([key, value]);
    }
}

/// The interpreter's `PySetObject`, which is the same in every version.
#[repr(C)]
pub(crate) struct SetObject {
    head: [usize; 2],
    pub(crate) sizes: SetSizes,
    hash: isize,
    /// Where `pop` goes on.
    pub(crate) finger: isize,
    small_table: [Slot; 8],
}

#[repr(C)]
pub(crate) struct SetSizes {
    /// The slots that are or have been in use.
    filled: usize,
    used: usize,
    mask: usize,
    pub(crate) table: *mut Slot,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    member: usize,
    hash: isize,
}

impl SetObject {
    pub(crate) fn slots(&self) -> &[Slot] {
        // SAFETY: a live set has such a table.
        unsafe { slice::from_raw_parts(self.sizes.table, self.sizes.mask + 1) }
    }
}

/// A set's members, each in its slot. Adding some and removing them again could give it another order.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct SetTable {
    #[pyo3(get)]
    members: Py<PyTuple>,
    slots: Vec<Slot>,
    filled: usize,
    finger: isize,
}

#[pymethods]
impl SetTable {
    #[new]
    fn new(set: &Bound<'_, PySet>) -> PyResult<Self> {
        // SAFETY: it is a live set, and no Python code runs while this is used.
        let raw = unsafe { &*set.as_ptr().cast::<SetObject>() };
        let (slots, filled, finger) = (raw.slots().to_vec(), raw.sizes.filled, raw.finger);
        // A slot whose member was removed has the hash -1.
        let members = slots.iter().filter(|it| it.member != 0 && it.hash != -1).map(|it| {
            // SAFETY: the set keeps it alive.
            unsafe {
                Bound::from_borrowed_ptr(set.py(), ptr::with_exposed_provenance_mut(it.member))
            }
        });
        let members = PyTuple::new(set.py(), members.collect::<Vec<_>>())?.unbind();
        Ok(Self { members, slots, filled, finger })
    }

    fn put_into(&self, set: &Bound<'_, PySet>) -> PyResult<()> {
        // No finalizer may run until the set is whole again.
        let _present = Self::new(set)?;
        let (members, raw) = (self.members.bind(set.py()), set.as_ptr().cast::<SetObject>());
        set.clear();
        // SAFETY: a set that was cleared uses its small table, and frees any other with `PyMem_Free`.
        // It gets a reference to each member.
        unsafe {
            let mut table = (*raw).sizes.table;
            if self.slots.len() > (*raw).sizes.mask + 1 {
                table = ffi::PyMem_Malloc(size_of_val(&self.slots[..])).cast();
            }
            if table.is_null() {
                return Err(PyMemoryError::new_err(()));
            }
            table.copy_from_nonoverlapping(self.slots.as_ptr(), self.slots.len());
            members.iter().for_each(std::mem::forget);
            let (filled, used, mask) = (self.filled, members.len(), self.slots.len() - 1);
            (*raw).sizes = SetSizes { filled, used, mask, table };
            (*raw).finger = self.finger;
        }
        Ok(())
    }
}
