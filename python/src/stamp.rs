//! Tells in a few nanoseconds that an object has not changed, by comparing its memory with a copy.
//!
//! It does not matter what made a change: bytecode, a method, or C code such as `heapq`. A stamp may
//! differ although the object's contents do not. Whoever keeps one must also keep those contents
//! alive, so that no other object takes their addresses.

#![allow(unsafe_code)]

use std::slice;

use pyo3::buffer::PyUntypedBuffer;
use pyo3::ffi;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PySet};
use smallvec::SmallVec;

use crate::tables::{SetObject, for_each_entry};

type Word = *const u8;

const WORD: usize = size_of::<Word>();
/// This and the following are places in the interpreter's objects, in words.
const CLASS: usize = 1;
const CLASS_INSTANCE_BYTES: usize = 4;
/// Up to Python 3.13, this word of a dict changes whenever the dict does.
const DICT_VERSION: usize = 3;
/// It is null unless the dict shares its keys with others, as an instance's does.
const DICT_VALUES: usize = 5;
const LIST_LENGTH: usize = 2;
const LIST_ITEMS: usize = 3;
const DEQUE_ENDS: usize = 3;
/// The last of them leads to the next block.
const DEQUE_BLOCK_WORDS: usize = 66;

unsafe extern "C" {
    /// It is exported by every version, though not in the stable ABI.
    fn _PyObject_GetDictPtr(object: *mut ffi::PyObject) -> *mut *mut ffi::PyObject;
}

struct Span {
    address: usize,
    copy: SmallVec<[u8; 2 * WORD]>,
}

pub(crate) struct Stamp {
    object: Py<PyAny>,
    /// Each lies in the object, or in memory whose address and size an earlier one covers.
    spans: SmallVec<[Span; 1]>,
    /// The addresses of the keys and values of a dict that has no version.
    entries: Option<Box<[[usize; 2]]>>,
}

/// Stamps by number.
pub(crate) struct StampList {
    stamps: Vec<Stamp>,
    /// It is dropped whenever a stamp is.
    summary: Option<Summary>,
}

/// Tells quickly that all stamps hold.
#[derive(Default)]
struct Summary {
    /// The address and the copy of each word of the small stamps, in the order of their spans.
    words: Vec<(usize, [u8; WORD])>,
    /// The numbers of the others.
    large: Vec<usize>,
}

impl Summary {
    fn of(stamps: &[Stamp]) -> Self {
        let mut summary = Self::default();
        for (number, stamp) in stamps.iter().enumerate() {
            let is_small = |it: &Span| it.copy.len().is_multiple_of(WORD) && it.copy.len() <= 64;
            if stamp.entries.is_some() || !stamp.spans.iter().all(is_small) {
                summary.large.push(number);
                continue;
            }
            for span in &stamp.spans {
                let addresses = (span.address..).step_by(WORD);
                summary.words.extend(addresses.zip(span.copy.as_chunks().0.iter().copied()));
            }
        }
        summary
    }
}

impl StampList {
    pub(crate) const EMPTY: Self = Self { stamps: Vec::new(), summary: None };

    /// `number` is in use or else the next. Returns the stamp that had it.
    pub(crate) fn set(&mut self, number: usize, stamp: Stamp) -> Option<Stamp> {
        self.summary = None;
        if number == self.stamps.len() {
            self.stamps.push(stamp);
            return None;
        }
        Some(std::mem::replace(&mut self.stamps[number], stamp))
    }

    /// The numbers of those that no longer hold.
    pub(crate) fn differing(&mut self, py: Python<'_>) -> Vec<usize> {
        let Self { stamps, summary } = self;
        let Summary { words, large } = summary.get_or_insert_with(|| Summary::of(stamps));
        let is_same = |(address, copy): &(usize, [u8; WORD])| {
            // SAFETY: as in `Stamp::holds`, since the stamps are alive and the first difference ends this.
            unsafe { *std::ptr::with_exposed_provenance::<[u8; WORD]>(*address) == *copy }
        };
        // A loop over arrays is unrolled, and this one runs several times for each transaction.
        let (rows, rest) = words.as_chunks::<8>();
        if rows.iter().all(|row| row.iter().all(is_same))
            && rest.iter().all(is_same)
            && large.iter().all(|number| stamps[*number].holds(py))
        {
            return Vec::new();
        }
        (0..stamps.len()).filter(|number| !stamps[*number].holds(py)).collect()
    }
}

fn version_of(dict: &Bound<'_, PyDict>) -> Option<*const u64> {
    let words = dict.as_ptr().cast::<Word>().cast_const();
    // SAFETY: it is a live dict, and this thread is attached.
    unsafe {
        let (minor, is_split) =
            (ffi::Py_Version >> 16 & 0xff, !(*words.add(DICT_VALUES)).is_null());
        (minor < 13 || (minor == 13 && !is_split)).then(|| words.add(DICT_VERSION).cast())
    }
}

impl Stamp {
    /// `part` is what it covers: the items of a `dict`, `list` or `set`, or the object's own `body`. For an
    /// `ordered` dict, a `deque` and a `buffer` it is both.
    pub(crate) fn of(object: &Bound<'_, PyAny>, part: &str) -> PyResult<Self> {
        let words = object.as_ptr().cast::<Word>().cast_const();
        let mut stamp =
            Self { object: object.clone().unbind(), spans: SmallVec::new(), entries: None };
        // An object counts its exports in its body, so this one must end first.
        let buffer = (part == "buffer").then(|| PyUntypedBuffer::get(object)).transpose()?;
        let buffer = buffer.map(|it| (it.buf_ptr(), it.len_bytes()));
        // SAFETY: the object is alive and has the type whose layout is read. This thread is attached.
        unsafe {
            if !["dict", "list", "set"].contains(&part) {
                let attributes = _PyObject_GetDictPtr(object.as_ptr());
                stamp.cover(attributes, if attributes.is_null() { 0 } else { WORD });
                let bytes = *(*words.add(CLASS)).cast::<usize>().add(CLASS_INSTANCE_BYTES);
                stamp.cover(words.add(CLASS), bytes - CLASS * WORD);
            }
            match part {
                "dict" | "ordered" => stamp.cover_dict(object.cast()?),
                "list" => {
                    let bytes = object.cast::<PyList>()?.len() * WORD;
                    stamp.cover(words.add(LIST_LENGTH), 2 * WORD);
                    stamp.cover(*words.add(LIST_ITEMS), bytes);
                }
                "set" => {
                    let set = &*object.cast::<PySet>()?.as_ptr().cast::<SetObject>();
                    stamp.cover(&raw const set.sizes, size_of_val(&set.sizes));
                    stamp.cover(&raw const set.finger, WORD);
                    stamp.cover(set.sizes.table, size_of_val(set.slots()));
                }
                "deque" => {
                    let [mut block, last] = *words.add(DEQUE_ENDS).cast::<[*const Word; 2]>();
                    stamp.cover(block, DEQUE_BLOCK_WORDS * WORD);
                    while block != last {
                        block = (*block.add(DEQUE_BLOCK_WORDS - 1)).cast();
                        stamp.cover(block, DEQUE_BLOCK_WORDS * WORD);
                    }
                }
                _ => buffer.into_iter().for_each(|(start, bytes)| stamp.cover(start, bytes)),
            }
        }
        Ok(stamp)
    }

    /// # Safety
    /// That many bytes must be readable there, for as long as the earlier spans stay the same.
    unsafe fn cover<T>(&mut self, start: *const T, bytes: usize) {
        if bytes > 0 {
            // SAFETY: the caller says so.
            let copy = SmallVec::from_slice(unsafe { slice::from_raw_parts(start.cast(), bytes) });
            self.spans.push(Span { address: start.expose_provenance(), copy });
        }
    }

    fn cover_dict(&mut self, dict: &Bound<'_, PyDict>) {
        if let Some(version) = version_of(dict) {
            // SAFETY: it lies in the dict.
            return unsafe { self.cover(version, WORD) };
        }
        let mut entries = Vec::new();
        for_each_entry(dict, |entry| entries.push(entry.map(|it| it.addr())));
        self.entries = Some(entries.into());
    }

    fn holds(&self, py: Python<'_>) -> bool {
        let is_same = |Span { address, copy }: &Span| {
            let start = std::ptr::with_exposed_provenance::<u8>(*address);
            // SAFETY: the object is alive, and the earlier spans show that it still has this memory.
            unsafe { slice::from_raw_parts(start, copy.len()) == &copy[..] }
        };
        self.spans.iter().all(is_same)
            && self.entries.as_ref().is_none_or(|entries| {
                let (mut expected, mut is_same) = (entries.iter(), true);
                // SAFETY: only a dict's stamp has entries.
                for_each_entry(unsafe { self.object.bind(py).cast_unchecked() }, |entry| {
                    is_same &= expected.next() == Some(&entry.map(|it| it.addr()));
                });
                is_same && expected.next().is_none()
            })
    }

    /// The time that [`holds`](Self::holds) takes, as a multiple of the least.
    pub(crate) fn cost(&self) -> usize {
        let spans: usize = self.spans.iter().map(|it| 1 + it.copy.len() / 128).sum();
        spans + self.entries.as_ref().map_or(0, |it| 1 + it.len())
    }
}
