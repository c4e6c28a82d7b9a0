//! Compares a value with one that was decoded, more strictly than `==` does.
//!
//! `==` ignores a datetime's offset, the order of a dict, and whether a set is frozen, and a class
//! may define it as it likes. This compares the types and the parts of both values at every depth.
//! It never looks at an address or at a cache, so every worker comes to the same verdict.

use std::collections::BTreeMap;

use epochwright_engine::limits;
use pyo3::exceptions::PyValueError;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple};

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Comparer {
    /// By type: a function from a value to its parts, or `None` if `==` tells values apart.
    splitters: Py<PyAny>,
    /// Whether two values of different types are the same number.
    is_same_number: Py<PyAny>,
}

#[pymethods]
impl Comparer {
    #[new]
    fn new(splitters: Py<PyAny>, is_same_number: Py<PyAny>) -> Self {
        Self { splitters, is_same_number }
    }

    /// Raises unless `read` is the same as `written`, apart from the types of equal numbers.
    fn check(&self, written: &Bound<'_, PyAny>, read: &Bound<'_, PyAny>) -> PyResult<()> {
        match Walk::new(self).compare(written, read)? {
            None => Ok(()),
            Some(Difference { text, .. }) => Err(PyValueError::new_err(text)),
        }
    }

    /// Whether the two are the same, including the types of their numbers.
    fn is_identical(&self, value: &Bound<'_, PyAny>, read: &Bound<'_, PyAny>) -> PyResult<bool> {
        let mut walk = Walk::new(self);
        Ok(walk.compare(value, read)?.is_none() && !walk.has_widened)
    }
}

struct Difference {
    text: String,
    /// Whether the text names the record that the difference is in.
    is_placed: bool,
}

type Verdict = PyResult<Option<Difference>>;

fn differs(text: String) -> Verdict {
    Ok(Some(Difference { text, is_placed: false }))
}

fn changed(value: &Bound<'_, PyAny>) -> Verdict {
    differs(format!("a `{}` would read back with another value", value.get_type().name()?))
}

struct Walk<'a> {
    comparer: &'a Comparer,
    depth: usize,
    has_widened: bool,
    /// The pairs of objects that are being compared or were equal. Attributes may form cycles.
    /// They are kept alive, so that no other pair gets their addresses.
    entered: BTreeMap<(usize, usize), [Py<PyAny>; 2]>,
}

impl<'a> Walk<'a> {
    fn new(comparer: &'a Comparer) -> Self {
        Self { comparer, depth: 0, has_widened: false, entered: BTreeMap::new() }
    }

    fn compare<'py>(&mut self, one: &Bound<'py, PyAny>, read: &Bound<'py, PyAny>) -> Verdict {
        if one.is(read) {
            return Ok(None);
        }
        if one.get_type_ptr() != read.get_type_ptr() && !is_watched(one, read)? {
            if self.comparer.is_same_number.bind(one.py()).call1((one, read))?.is_truthy()? {
                self.has_widened = true;
                return Ok(None);
            }
            let (from, to) = (one.get_type().name()?, read.get_type().name()?);
            return differs(format!("a `{from}` would read back as a `{to}`"));
        }
        if read.is_exact_instance_of::<PyString>()
            || read.is_exact_instance_of::<PyInt>()
            || read.is_exact_instance_of::<PyBytes>()
        {
            return if one.eq(read)? { Ok(None) } else { changed(one) };
        }
        if read.is_exact_instance_of::<PyFloat>() {
            let (x, y) = (one.extract::<f64>()?, read.extract::<f64>()?);
            let is_same = x.to_bits() == y.to_bits() || (x.is_nan() && y.is_nan());
            return if is_same { Ok(None) } else { changed(one) };
        }
        if self.depth == limits::STORED_DEPTH {
            return differs("it is nested too deeply".into());
        }
        self.depth += 1;
        let verdict = self.compare_parts(one, read);
        self.depth -= 1;
        verdict
    }

    fn compare_parts<'py>(&mut self, one: &Bound<'py, PyAny>, read: &Bound<'py, PyAny>) -> Verdict {
        if let Ok(read) = read.cast_exact::<PyList>() {
            self.compare_items(one, one.cast::<PyList>()?.iter(), read.iter())
        } else if let Ok(read) = read.cast::<PyTuple>() {
            self.compare_items(one, one.cast::<PyTuple>()?.iter(), read.iter())
        } else if let Ok(read) = read.cast_exact::<PyDict>() {
            let dict = one.cast::<PyDict>()?;
            match self.compare_items(one, dict.keys().iter(), read.keys().iter())? {
                None => self.compare_items(one, dict.values().iter(), read.values().iter()),
                difference => Ok(difference),
            }
        } else if read.is_exact_instance_of::<PySet>() || read.is_exact_instance_of::<PyFrozenSet>()
        {
            self.compare_sets(one, read)
        } else {
            self.compare_objects(one, read)
        }
    }

    fn compare_items<'py>(
        &mut self,
        whole: &Bound<'py, PyAny>,
        items: impl ExactSizeIterator<Item = Bound<'py, PyAny>>,
        read: impl ExactSizeIterator<Item = Bound<'py, PyAny>>,
    ) -> Verdict {
        if items.len() != read.len() {
            return changed(whole);
        }
        for (item, read) in items.zip(read) {
            if let Some(difference) = self.compare(&item, &read)? {
                return Ok(Some(difference));
            }
        }
        Ok(None)
    }

    /// Decoding may reorder a set, and a member that holds a NaN cannot be looked up in it.
    fn compare_sets<'py>(&mut self, one: &Bound<'py, PyAny>, read: &Bound<'py, PyAny>) -> Verdict {
        if one.len()? != read.len()? {
            return changed(one);
        }
        let mut unmatched = BTreeMap::<isize, Vec<Bound<'py, PyAny>>>::new();
        for member in read.try_iter()? {
            let member = member?;
            unmatched.entry(member.hash()?).or_default().push(member);
        }
        'members: for member in one.try_iter()? {
            let member = member?;
            let candidates = unmatched.entry(member.hash()?).or_default();
            for index in 0..candidates.len() {
                let had_widened = self.has_widened;
                if self.compare(&member, &candidates[index])?.is_none() {
                    candidates.swap_remove(index);
                    continue 'members;
                }
                self.has_widened = had_widened;
            }
            return differs("a member of a set would read back as another".into());
        }
        Ok(None)
    }

    fn compare_objects<'py>(
        &mut self,
        one: &Bound<'py, PyAny>,
        read: &Bound<'py, PyAny>,
    ) -> Verdict {
        let split = self.comparer.splitters.bind(one.py()).get_item(read.get_type())?;
        if split.is_none() {
            return if one.eq(read)? { Ok(None) } else { changed(one) };
        }
        let parts = split.call1((one,))?;
        let pair = (one.as_ptr().addr(), read.as_ptr().addr());
        let kept = || [one, read].map(|object| object.clone().unbind());
        if parts.is_exact_instance_of::<PyDict>() && self.entered.insert(pair, kept()).is_some() {
            return Ok(None);
        }
        let Some(difference) = self.compare(&parts, &split.call1((read,))?)? else {
            return Ok(None);
        };
        self.entered.remove(&pair);
        if difference.is_placed {
            return Ok(Some(difference));
        }
        let name = one.get_type().name()?;
        let text = format!("a `{name}` would not read back as it is: in it, {}", difference.text);
        Ok(Some(Difference { text, is_placed: true }))
    }
}

/// Whether `value` is one of `_watch.py`'s stand-ins for the type of `read`.
fn is_watched(value: &Bound<'_, PyAny>, read: &Bound<'_, PyAny>) -> PyResult<bool> {
    let plain = value.get_type().getattr_opt(intern!(value.py(), "_stands_for"))?;
    Ok(plain.is_some_and(|plain| plain.is(read.get_type())))
}
