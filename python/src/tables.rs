//! The exact layout of a collection, which decides its order and where a loop over it stands.

#![allow(unsafe_code)]

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{ptr, slice};

use pyo3::exceptions::{PyMemoryError, PyTypeError};
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PySet, PyTuple};

/// Gives `visit` the place of each entry, with its key and value. It must run no Python code.
pub(crate) fn for_each_entry(
    dict: &Bound<'_, PyDict>,
    mut visit: impl FnMut(usize, [*mut ffi::PyObject; 2]),
) {
    let (mut next, mut key, mut value) = (0, ptr::null_mut(), ptr::null_mut());
    // SAFETY: `dict` is a live dict, and this thread is attached.
    while unsafe { ffi::PyDict_Next(dict.as_ptr(), &mut next, &mut key, &mut value) } != 0 {
        visit(next as usize - 1, [key, value]);
    }
}

/// Compares a dict with `known`, which has keys and values in turn. Returns how many of those it begins
/// with, and its own from there on. A deleted entry has `hole` for its key and its value.
#[pyfunction]
pub(crate) fn entries_after<'py>(
    dict: &Bound<'py, PyDict>,
    known: &Bound<'py, PyTuple>,
    hole: &Bound<'py, PyAny>,
) -> PyResult<(usize, Bound<'py, PyTuple>)> {
    let (mut known, mut same, mut rest) = (known.iter_borrowed(), 0, Vec::new());
    for_each_entry(dict, |place, entry| {
        let is_known = |part: &_| known.next().is_some_and(|it| it.as_ptr() == *part);
        if same == 2 * place && entry.iter().all(is_known) {
            same += 2;
        } else {
            rest.resize(2 * place - same, hole.clone());
            // SAFETY: the dict keeps both alive.
            rest.extend(entry.map(|it| unsafe { Bound::from_borrowed_ptr(dict.py(), it) }));
        }
    });
    Ok((same, PyTuple::new(dict.py(), rest)?))
}

/// The object as words, if it is an instance of this class of `collections`.
fn words_of(object: &Bound<'_, PyAny>, class: &str) -> PyResult<*mut usize> {
    let class = object.py().import("_collections")?.getattr(class)?;
    let words = object.get_type().is_subclass(&class)?.then(|| object.as_ptr().cast());
    words.ok_or_else(|| PyTypeError::new_err("it has another class"))
}

/// The count by which a loop over an `OrderedDict` notices changes. It is then set to `wanted`, if given.
#[pyfunction]
pub(crate) fn change_count(ordered: &Bound<'_, PyAny>, wanted: Option<usize>) -> PyResult<usize> {
    const COUNT: usize = 11;
    // SAFETY: every version has it there. A loop keeps only a key, so any count is safe.
    unsafe {
        let count = words_of(ordered, "OrderedDict")?.add(COUNT);
        Ok(count.replace(wanted.unwrap_or(*count)))
    }
}

/// Swaps the items of two deques. A loop over the first can go on once they are swapped back.
#[pyfunction]
pub(crate) fn swap_deques(
    one: &Bound<'_, PyAny>,
    other: &Bound<'_, PyAny>,
    is_back: bool,
) -> PyResult<()> {
    /// Its length, its ends and its count of changes.
    const ITEMS: std::ops::RangeInclusive<usize> = 2..=7;
    static SWAPS: AtomicUsize = AtomicUsize::new(1);
    let (one, other) = (words_of(one, "deque")?, words_of(other, "deque")?);
    // SAFETY: every version has them there. A loop points into the items, but first compares the count,
    // which is one that no loop has.
    unsafe {
        if !is_back {
            *other.add(*ITEMS.end()) = SWAPS.fetch_add(1, Relaxed) << 32;
        }
        ITEMS.for_each(|at| ptr::swap(one.add(at), other.add(at)));
    }
    Ok(())
}

/// The interpreter's `PySetObject`, which is the same in every version.
#[repr(C)]
pub(crate) struct SetObject {
    head: [usize; 2],
    pub(crate) sizes: SetSizes,
    hash: isize,
    /// Where `pop` goes on.
    finger: isize,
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
#[derive(Clone, Copy, PartialEq)]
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

    fn is_like(&self, other: &Self) -> bool {
        self.slots == other.slots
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
