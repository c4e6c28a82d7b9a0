//! Encodes a value at once if it has exactly its declared type, and that type is known to read back.
//!
//! Python does not enforce a hint, so the proof has two halves. `_proof.py` decides which types read back
//! all their values, and this checks that a value has such a type at every depth, with no subclass.

use std::ops::RangeInclusive;

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple, PyType};

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Proof {
    values: Values,
    encode: Py<PyAny>,
    /// From a struct to a tuple.
    members: Py<PyAny>,
}

/// A set of values.
enum Values {
    Int(RangeInclusive<i64>),
    /// The finite ones.
    Float,
    Str,
    /// These very objects, such as `None` or the members of an enum.
    Among(Vec<Py<PyAny>>),
    /// The strings or integers that equal one of these.
    Literal(Vec<Py<PyAny>>),
    /// Those of a set of strings or collections that have such a length.
    Sized(RangeInclusive<usize>, Box<Self>),
    Union(Vec<Self>),
    List(Box<Self>),
    VarTuple(Box<Self>),
    Tuple(Vec<Self>),
    Dict(Box<[Self; 2]>),
    Struct(Py<PyType>, Vec<Self>),
}

impl Values {
    /// From a tuple of a name and its parts.
    fn new(outline: &Bound<'_, PyAny>) -> PyResult<Self> {
        let outline: Vec<Bound<'_, PyAny>> = outline.extract()?;
        let all = |parts: &[_]| parts.iter().map(Self::new).collect::<PyResult<_>>();
        Ok(match (outline[0].extract()?, &outline[1..]) {
            ("int", [least, most]) => Self::Int(least.extract()?..=most.extract()?),
            ("float", []) => Self::Float,
            ("str", []) => Self::Str,
            ("among", objects) => Self::Among(objects.iter().cloned().map(Bound::unbind).collect()),
            ("literal", all) => Self::Literal(all.iter().cloned().map(Bound::unbind).collect()),
            ("sized", [least, most, values]) => {
                Self::Sized(least.extract()?..=most.extract()?, Self::new(values)?.into())
            }
            ("union", parts) => Self::Union(all(parts)?),
            ("list", [item]) => Self::List(Self::new(item)?.into()),
            ("var_tuple", [item]) => Self::VarTuple(Self::new(item)?.into()),
            ("tuple", parts) => Self::Tuple(all(parts)?),
            ("dict", [key, value]) => Self::Dict([Self::new(key)?, Self::new(value)?].into()),
            ("struct", [class, parts @ ..]) => {
                Self::Struct(class.cast::<PyType>()?.clone().unbind(), all(parts)?)
            }
            (other, _) => return Err(PyValueError::new_err(format!("a bad outline of `{other}`"))),
        })
    }
}

#[pymethods]
impl Proof {
    #[new]
    fn new(outline: &Bound<'_, PyAny>, encode: Py<PyAny>, members: Py<PyAny>) -> PyResult<Self> {
        Ok(Self { values: Values::new(outline)?, encode, members })
    }

    /// `None` if the value must be encoded and read back in the usual way, which also explains any error.
    pub(crate) fn encode<'py>(&self, value: &Bound<'py, PyAny>) -> Option<Bound<'py, PyBytes>> {
        if !self.contains(&self.values, value) {
            return None;
        }
        self.encode.bind(value.py()).call1((value,)).ok()?.cast_into().ok()
    }
}

impl Proof {
    /// It runs none of the application's code.
    fn contains(&self, values: &Values, value: &Bound<'_, PyAny>) -> bool {
        match values {
            Values::Int(range) => {
                value.is_exact_instance_of::<PyInt>()
                    && value.extract().is_ok_and(|it| range.contains(&it))
            }
            Values::Float => value.cast_exact::<PyFloat>().is_ok_and(|it| it.value().is_finite()),
            Values::Str => value.is_exact_instance_of::<PyString>(),
            Values::Among(objects) => objects.iter().any(|it| it.is(value)),
            Values::Literal(all) => all.iter().map(|it| it.bind(value.py())).any(|it| {
                it.get_type_ptr() == value.get_type_ptr() && it.eq(value).unwrap_or(false)
            }),
            Values::Sized(lengths, values) => {
                self.contains(values, value) && value.len().is_ok_and(|it| lengths.contains(&it))
            }
            Values::Union(parts) => parts.iter().any(|part| self.contains(part, value)),
            Values::List(item) => (value.cast_exact::<PyList>())
                .is_ok_and(|all| all.iter().all(|it| self.contains(item, &it))),
            Values::VarTuple(item) => (value.cast_exact::<PyTuple>())
                .is_ok_and(|all| all.iter_borrowed().all(|it| self.contains(item, &it))),
            Values::Tuple(parts) => self.is_tuple_of(parts, value),
            Values::Dict(parts) => value.cast_exact::<PyDict>().is_ok_and(|all| {
                all.iter().all(|(key, it)| {
                    self.contains(&parts[0], &key) && self.contains(&parts[1], &it)
                })
            }),
            Values::Struct(class, parts) => {
                value.get_type_ptr().cast() == class.as_ptr()
                    && (self.members.bind(value.py()).call1((value,)))
                        .is_ok_and(|members| self.is_tuple_of(parts, &members))
            }
        }
    }

    fn is_tuple_of(&self, parts: &[Values], value: &Bound<'_, PyAny>) -> bool {
        value.cast_exact::<PyTuple>().is_ok_and(|all| {
            all.len() == parts.len()
                && parts.iter().zip(all.iter_borrowed()).all(|(part, it)| self.contains(part, &it))
        })
    }
}
