//! A `functools` cache that carries nothing from one run of a function to another.
//!
//! A cached function may read an entity, and a library may change its results. So what is computed
//! inside a run goes into a table of that run, and ends with it. A run also sees what was computed
//! outside functions, as while the application loaded, and cannot change that table.
//!
//! Equal arguments may differ, as one instant does in two time zones. So a run uses a result only
//! if its arguments are alike too. Outside functions this is an ordinary cache.

use std::cell::{Cell, RefCell};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyInt, PyList, PyString, PyTuple};
use pyo3::{PyTraverseError, PyVisit, intern};

use crate::frame::is_running;
use crate::module_state::watch_result;
use crate::recursion::{is_limit_raised, reach_limit, uncounted, with_full_limit};

/// In a function, each result is computed with a recursion limit of its own, up to this depth.
const MAX_NESTING: u32 = 1000;
/// Eight times the usual, and within what Linux leaves free below the main thread's stack.
const MAIN_STACK_BYTES: i64 = 64 << 20;

type Arguments<'a, 'py> = (&'a Bound<'py, PyTuple>, Option<&'a Bound<'py, PyDict>>);

thread_local! {
    /// Unless this is set, the next three are empty. Most runs use no cache, and each isolates code often.
    static IS_USED: Cell<bool> = const { Cell::new(false) };
    /// How many cached calls the running function is inside.
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    static RUN_MEMORY: RefCell<Option<Py<PyDict>>> = const { RefCell::new(None) };
    /// Where the running function's cached properties have put their values.
    static PROPERTIES: RefCell<Vec<Property>> = const { RefCell::new(Vec::new()) };
}

/// An entry of an object's `__dict__`. It stays there, because that is where programs reset it.
struct Property {
    attributes: Py<PyDict>,
    name: Py<PyString>,
}

impl Property {
    fn take<'py>(&self, py: Python<'py>) -> Option<Bound<'py, PyAny>> {
        let attributes = self.attributes.bind(py);
        let value = attributes.get_item(&self.name).ok()??;
        attributes.del_item(&self.name).ok().map(|()| value)
    }
}

/// Lets only the present run see this attribute.
#[pyfunction]
pub(crate) fn keep_for_this_run(attributes: Py<PyDict>, name: Py<PyString>) {
    IS_USED.set(true);
    PROPERTIES.with_borrow_mut(|all| all.push(Property { attributes, name }));
}

/// While this lives, its thread's caches start empty. It holds those of the calling function.
pub(crate) struct OwnMemory<'py> {
    py: Python<'py>,
    outer: Option<Box<Memory<'py>>>,
}

#[derive(Default)]
struct Memory<'py> {
    tables: Option<Py<PyDict>>,
    depth: u32,
    properties: Vec<(Bound<'py, PyAny>, Property)>,
}

impl<'py> OwnMemory<'py> {
    #[inline]
    pub(crate) fn begin(py: Python<'py>) -> Self {
        Self { py, outer: IS_USED.replace(false).then(|| Memory::take(py)) }
    }
}

impl Drop for OwnMemory<'_> {
    #[inline]
    fn drop(&mut self) {
        if IS_USED.get() || self.outer.is_some() {
            self.outer.take().unwrap_or_default().put_back(self.py);
        }
    }
}

impl<'py> Memory<'py> {
    fn take(py: Python<'py>) -> Box<Self> {
        let taken = PROPERTIES.take().into_iter().filter_map(|it| Some((it.take(py)?, it)));
        let (tables, depth) = (RUN_MEMORY.take(), DEPTH.take());
        Box::new(Self { tables, depth, properties: taken.collect() })
    }

    fn put_back(self, py: Python<'py>) {
        PROPERTIES.take().iter().for_each(|property| drop(property.take(py)));
        IS_USED.set(self.tables.is_some());
        for (value, Property { attributes, name }) in self.properties {
            // If this fails, the property is computed again.
            let _ = attributes.bind(py).set_item(&name, value);
            keep_for_this_run(attributes, name);
        }
        DEPTH.set(self.depth);
        drop(RUN_MEMORY.replace(self.tables));
    }
}

/// A dict that only the present run sees, and that is dropped when the run ends.
fn run_memory(py: Python<'_>) -> Bound<'_, PyDict> {
    assert!(is_running(), "nothing would drop it");
    IS_USED.set(true);
    let memory = RUN_MEMORY.take().map_or_else(|| PyDict::new(py), |it| it.into_bound(py));
    RUN_MEMORY.set(Some(memory.clone().unbind()));
    memory
}

#[pyclass(frozen, module = "epochwright._native")]
struct Table {
    /// From a key to a list of the equal keys, each with its result. With a size, it is ordered by
    /// their last use.
    entries: Py<PyDict>,
    hits: AtomicU64,
    misses: AtomicU64,
    was_cleared: AtomicBool,
}

#[pymethods]
impl Table {
    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.entries)
    }
}

impl Table {
    fn empty(py: Python<'_>, max_size: Option<usize>) -> PyResult<Bound<'_, Self>> {
        let entries = match max_size {
            Some(_) => py.import("collections")?.call_method0("OrderedDict")?.cast_into()?,
            None => PyDict::new(py),
        };
        let (hits, misses, was_cleared) = Default::default();
        Bound::new(py, Self { entries: entries.unbind(), hits, misses, was_cleared })
    }
}

#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Cache {
    function: Py<PyAny>,
    /// Compares two equal arguments.
    are_alike: Py<PyAny>,
    max_size: Option<usize>,
    is_typed: bool,
    /// What was computed outside functions.
    loaded: Py<Table>,
    /// It has one if it is a part of the application's global state.
    name: OnceLock<String>,
}

#[pymethods]
impl Cache {
    #[new]
    fn new(
        function: Bound<'_, PyAny>,
        are_alike: Py<PyAny>,
        max_size: Option<usize>,
        is_typed: bool,
    ) -> PyResult<Self> {
        let loaded = Table::empty(function.py(), max_size)?.unbind();
        let name = OnceLock::new();
        Ok(Self { function: function.unbind(), are_alike, max_size, is_typed, loaded, name })
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        this: &Bound<'py, Self>,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, cache) = (this.py(), this.get());
        let (key, table) = (Self::key(this, (args, kwargs))?, Self::own_table(this)?);
        if let Some(result) = cache.find(&table, &key)? {
            return Ok(result);
        }
        let (compute, depth) = (|| cache.function.bind(py).call(args, kwargs), DEPTH.get());
        let result = if !is_running() {
            make_room_on_the_stack(py);
            uncounted(py, compute)
        } else if depth < MAX_NESTING {
            DEPTH.set(depth + 1);
            let result = with_full_limit(py, compute);
            DEPTH.set(depth);
            result
        } else {
            Err(reach_limit())
        }?;
        cache.keep(table.get(), &key, &result)?;
        if let Some(name) = cache.name.get().filter(|_| !is_plain(&result)) {
            watch_result(&result, name, None)?;
        }
        Ok(result)
    }

    /// Its hits, its misses, its largest size and its size. In a function, they are those of the run.
    fn info(this: &Bound<'_, Self>) -> PyResult<(u64, u64, Option<usize>, usize)> {
        let table = Self::own_table(this)?;
        let Table { entries, hits, misses, .. } = table.get();
        let size = entries.bind(this.py()).len();
        Ok((hits.load(Relaxed), misses.load(Relaxed), this.get().max_size, size))
    }

    /// From now on, a function may not change the results that it computes.
    fn watch_as(&self, name: String) {
        self.name.get_or_init(|| name);
    }

    /// Those that were computed outside functions.
    fn results<'py>(&self, py: Python<'py>) -> PyResult<Vec<Bound<'py, PyAny>>> {
        let mut results = Vec::new();
        for equal in self.loaded.get().entries.bind(py).values() {
            for entry in equal.cast_into::<PyList>()? {
                results.push(entry.get_item(1)?);
            }
        }
        Ok(results)
    }

    fn clear(this: &Bound<'_, Self>) -> PyResult<()> {
        let table = Self::own_table(this)?;
        let Table { entries, hits, misses, was_cleared } = table.get();
        entries.call_method0(this.py(), "clear")?;
        hits.store(0, Relaxed);
        misses.store(0, Relaxed);
        was_cleared.store(true, Relaxed);
        Ok(())
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.function)?;
        visit.call(&self.are_alike)?;
        visit.call(&self.loaded)
    }
}

impl Cache {
    /// It tells the same calls apart as `functools` does.
    #[inline(never)]
    fn key<'py>(
        this: &Bound<'py, Self>,
        (args, kwargs): Arguments<'_, 'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (kwargs, is_typed) = (kwargs.filter(|it| !it.is_empty()), this.get().is_typed);
        if kwargs.is_none() && !is_typed {
            let only = (args.len() == 1).then(|| args.get_item(0)).transpose()?;
            return Ok(only.filter(is_plain).unwrap_or_else(|| args.clone().into_any()));
        }
        let mut parts: Vec<_> = args.iter().chain([this.clone().into_any()]).collect();
        parts.extend(kwargs.into_iter().flatten().flat_map(|(name, value)| [name, value]));
        if is_typed {
            parts.extend(parts.clone().iter().map(|it| it.get_type().into_any()));
        }
        Ok(PyTuple::new(this.py(), parts)?.into_any())
    }

    /// The table that new results go into: the run's, or else that of loading.
    #[inline(never)]
    fn own_table<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, Table>> {
        let (py, cache) = (this.py(), this.get());
        if !is_running() {
            return Ok(cache.loaded.bind(py).clone());
        }
        let memory = run_memory(py);
        if let Some(table) = memory.get_item(this)? {
            return Ok(table.cast_into()?);
        }
        let table = Table::empty(py, cache.max_size)?;
        memory.set_item(this, &table)?;
        Ok(table)
    }

    #[inline(never)]
    fn find<'py>(
        &self,
        own: &Bound<'py, Table>,
        key: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let table = own.get();
        let mut found = self.find_in(table, key)?;
        if found.is_some() && self.max_size.is_some() {
            // It fails if another thread has just dropped the entry.
            let _ = table.entries.call_method1(own.py(), intern!(own.py(), "move_to_end"), (key,));
        }
        if found.is_none() && !own.is(&self.loaded) && !table.was_cleared.load(Relaxed) {
            found = self.find_in(self.loaded.get(), key)?;
        }
        if found.is_some() { &table.hits } else { &table.misses }.fetch_add(1, Relaxed);
        Ok(found)
    }

    fn find_in<'py>(
        &self,
        table: &Table,
        key: &Bound<'py, PyAny>,
    ) -> PyResult<Option<Bound<'py, PyAny>>> {
        let Some(equal) = table.entries.bind(key.py()).get_item(key)? else { return Ok(None) };
        for entry in equal.cast_into::<PyList>()? {
            let (own_key, result): (Bound<'py, PyAny>, _) = entry.extract()?;
            if !is_running() || self.are_alike(&own_key, key)? {
                return Ok(Some(result));
            }
        }
        Ok(None)
    }

    /// The two are known to be equal.
    fn are_alike<'py>(&self, one: &Bound<'py, PyAny>, other: &Bound<'py, PyAny>) -> PyResult<bool> {
        if one.is(other) || (is_plain(one) && is_plain(other)) {
            return Ok(true);
        }
        let (Ok(parts), Ok(others)) = (one.cast_exact::<PyTuple>(), other.cast_exact::<PyTuple>())
        else {
            return self.are_alike.bind(one.py()).call1((one, other))?.is_truthy();
        };
        let mut pairs = parts.iter().zip(others);
        pairs.try_fold(true, |so_far, (one, other)| Ok(so_far && self.are_alike(&one, &other)?))
    }

    #[inline(never)]
    fn keep<'py>(
        &self,
        table: &Table,
        key: &Bound<'py, PyAny>,
        result: &Bound<'py, PyAny>,
    ) -> PyResult<()> {
        let entries = table.entries.bind(key.py());
        if let Some(equal) = entries.get_item(key)? {
            return equal.cast_into::<PyList>()?.append((key, result));
        }
        // A dictionary's own operation would bypass an `OrderedDict`'s.
        entries.as_any().set_item(key, PyList::new(key.py(), [(key, result)])?)?;
        if self.max_size.is_some_and(|max| entries.len() > max) {
            // It fails if another thread has just dropped that entry.
            let _ = entries.call_method1(intern!(key.py(), "popitem"), (false,));
        }
        Ok(())
    }
}

/// Two equal values of these types cannot be told apart.
fn is_plain(value: &Bound<'_, PyAny>) -> bool {
    value.is_exact_instance_of::<PyInt>() || value.is_exact_instance_of::<PyString>()
}

/// A nested call takes more of the C stack here than in `functools`, and under a raised recursion
/// limit only that stack bounds the depth. What fits in plain Python must fit here too.
#[inline(never)]
fn make_room_on_the_stack(py: Python<'_>) {
    static IS_DONE: AtomicBool = AtomicBool::new(false);
    if !is_limit_raised(py) || IS_DONE.swap(true, Relaxed) {
        return;
    }
    let raise = || {
        let resource = py.import("resource")?;
        let stack = resource.getattr("RLIMIT_STACK")?;
        let (soft, hard): (i64, i64) = resource.call_method1("getrlimit", (&stack,))?.extract()?;
        if (0..MAIN_STACK_BYTES).contains(&soft) {
            let soft = if hard < 0 { MAIN_STACK_BYTES } else { MAIN_STACK_BYTES.min(hard) };
            resource.call_method1("setrlimit", (stack, (soft, hard)))?;
        }
        PyResult::Ok(())
    };
    // Most recursions fit without it.
    let _ = raise();
}
