//! Makes `functools` caches invisible to the application's functions.
//!
//! A full cache saves recursion, so a call could fit the limit only after other calls had run. Here
//! each result is computed with a recursion limit of its own, and only the nesting of cached calls is
//! limited. A result remembers its *height*, which is how deeply such calls nested below it, and using
//! it counts as computing it would. Counting the whole height would break the usual loop that fills a
//! cache from the bottom up. So a tall result counts for less, and lasts only until its function ends.
//!
//! Equal arguments may differ, as one instant does in two time zones. Which came first depends on the
//! worker, so what a function has computed is used again only for identical arguments.
//!
//! Outside functions, as while the application loads, this is an ordinary cache.

use std::cell::{Cell, RefCell};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pyo3::prelude::*;
use pyo3::types::{PyDict, PyInt, PyString, PyTuple};
use pyo3::{PyTraverseError, PyVisit, intern};

use crate::frame::is_running;
use crate::recursion::{is_limit_raised, reach_limit, uncounted, with_full_limit};

const MAX_NESTING: u32 = 1000;
/// Most recursions stay below this, and a loop that fills a cache still has room for large steps.
const TALL: u32 = 400;
/// Eight times the usual, and within what Linux leaves free below the main thread's stack.
const MAIN_STACK_BYTES: i64 = 64 << 20;

type Arguments<'a, 'py> = (&'a Bound<'py, PyTuple>, Option<&'a Bound<'py, PyDict>>);
/// A result, its height, and its own key if an equal one will not do.
type Entry<'py> = (Bound<'py, PyAny>, u32, Option<Bound<'py, PyTuple>>);

thread_local! {
    /// How many cached calls the running function is inside.
    static DEPTH: Cell<u32> = const { Cell::new(0) };
    /// Of the result that is being computed, so far.
    static HEIGHT: Cell<u32> = const { Cell::new(0) };
    /// The running function's tables of tall results, by cache.
    static TALL_TABLES: RefCell<Option<Py<PyDict>>> = const { RefCell::new(None) };
}

/// While this lives, its thread is inside no cached call, and has no tall results.
pub(crate) struct OwnNesting(u32, u32, Option<Py<PyDict>>);

impl OwnNesting {
    pub(crate) fn begin() -> Self {
        Self(DEPTH.take(), HEIGHT.take(), TALL_TABLES.take())
    }
}

impl Drop for OwnNesting {
    fn drop(&mut self) {
        DEPTH.set(self.0);
        HEIGHT.set(self.1);
        drop(TALL_TABLES.replace(self.2.take()));
    }
}

/// Its tables map keys to entries. With a size, they are ordered by their last use.
#[pyclass(frozen, module = "epochwright._native")]
pub(crate) struct Cache {
    function: Py<PyAny>,
    /// Compares two keys.
    is_identical: Py<PyAny>,
    max_size: Option<usize>,
    is_typed: bool,
    /// What was computed outside functions.
    loaded: Py<PyDict>,
    /// What was computed inside them, and is not tall.
    shared: Py<PyDict>,
    hits: AtomicU64,
    misses: AtomicU64,
}

#[pymethods]
impl Cache {
    #[new]
    fn new(
        function: Bound<'_, PyAny>,
        is_identical: Py<PyAny>,
        max_size: Option<usize>,
        is_typed: bool,
    ) -> PyResult<Self> {
        Ok(Self {
            loaded: new_table(function.py(), max_size)?.unbind(),
            shared: new_table(function.py(), max_size)?.unbind(),
            function: function.unbind(),
            is_identical,
            max_size,
            is_typed,
            hits: AtomicU64::new(0),
            misses: AtomicU64::new(0),
        })
    }

    #[pyo3(signature = (*args, **kwargs))]
    fn __call__<'py>(
        this: &Bound<'py, Self>,
        args: &Bound<'py, PyTuple>,
        kwargs: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, cache) = (this.py(), this.get());
        let key = Self::key(this, (args, kwargs))?;
        let found = Self::find(this, &key)?;
        if is_running() {
            return Self::use_in_function(this, &key, found, (args, kwargs));
        }
        if let Some((result, ..)) = found {
            return Ok(result);
        }
        make_room_on_the_stack(py);
        let result = uncounted(py, || cache.compute(py, (args, kwargs)))?;
        cache.keep(cache.loaded.bind(py), &key, (result.clone(), 0, None))?;
        Ok(result)
    }

    /// Its hits, its misses, its largest size and its size.
    fn info(this: &Bound<'_, Self>) -> PyResult<(u64, u64, Option<usize>, usize)> {
        let size = Self::tables(this)?.iter().flatten().map(|table| table.len()).sum();
        let Self { hits, misses, max_size, .. } = this.get();
        Ok((hits.load(Relaxed), misses.load(Relaxed), *max_size, size))
    }

    fn clear(this: &Bound<'_, Self>) -> PyResult<()> {
        for table in Self::tables(this)?.iter().flatten() {
            table.call_method0("clear")?;
        }
        this.get().hits.store(0, Relaxed);
        this.get().misses.store(0, Relaxed);
        Ok(())
    }

    fn __traverse__(&self, visit: PyVisit<'_>) -> Result<(), PyTraverseError> {
        visit.call(&self.function)?;
        visit.call(&self.is_identical)?;
        visit.call(&self.loaded)?;
        visit.call(&self.shared)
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
            let is_plain = |it: &Bound<'_, PyAny>| {
                it.is_exact_instance_of::<PyInt>() || it.is_exact_instance_of::<PyString>()
            };
            return Ok(only.filter(is_plain).unwrap_or_else(|| args.clone().into_any()));
        }
        let mut parts: Vec<_> = args.iter().chain([this.clone().into_any()]).collect();
        parts.extend(kwargs.into_iter().flatten().flat_map(|(name, value)| [name, value]));
        if is_typed {
            parts.extend(parts.clone().iter().map(|it| it.get_type().into_any()));
        }
        Ok(PyTuple::new(this.py(), parts)?.into_any())
    }

    fn tables<'py>(this: &Bound<'py, Self>) -> PyResult<[Option<Bound<'py, PyDict>>; 3]> {
        let (py, Self { loaded, shared, .. }) = (this.py(), this.get());
        let tall = match TALL_TABLES.with_borrow(|it| it.as_ref().map(|it| it.bind(py).clone())) {
            Some(tables) => tables.get_item(this)?.map(Bound::cast_into).transpose()?,
            None => None,
        };
        let loaded = Some(loaded.bind(py)).filter(|it| !it.is_empty());
        Ok([loaded.cloned(), Some(shared.bind(py).clone()), tall])
    }

    fn tall_table<'py>(this: &Bound<'py, Self>) -> PyResult<Bound<'py, PyDict>> {
        if let [_, _, Some(table)] = Self::tables(this)? {
            return Ok(table);
        }
        let py = this.py();
        let tables = TALL_TABLES.take().map_or_else(|| PyDict::new(py), |it| it.into_bound(py));
        TALL_TABLES.set(Some(tables.clone().unbind()));
        let table = new_table(py, this.get().max_size)?;
        tables.set_item(this, &table)?;
        Ok(table)
    }

    #[inline(never)]
    fn find<'py>(this: &Bound<'py, Self>, key: &Bound<'py, PyAny>) -> PyResult<Option<Entry<'py>>> {
        let cache = this.get();
        for table in Self::tables(this)?.iter().flatten() {
            if let Some(entry) = table.get_item(key)? {
                let entry: Entry<'py> = entry.extract()?;
                if entry.2.as_ref().is_some_and(|own| !cache.are_identical(own, key)) {
                    continue;
                }
                if cache.max_size.is_some() {
                    // It fails if another thread has just dropped the entry.
                    let _ = table.call_method1(intern!(this.py(), "move_to_end"), (key,));
                }
                cache.hits.fetch_add(1, Relaxed);
                return Ok(Some(entry));
            }
        }
        cache.misses.fetch_add(1, Relaxed);
        Ok(None)
    }

    fn are_identical(&self, one: &Bound<'_, PyTuple>, other: &Bound<'_, PyAny>) -> bool {
        let compare = || self.is_identical.bind(one.py()).call1((one, other))?.is_truthy();
        with_full_limit(one.py(), compare).unwrap_or(false)
    }

    fn compute<'py>(
        &self,
        py: Python<'py>,
        (args, kwargs): Arguments<'_, 'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        self.function.bind(py).call(args, kwargs)
    }

    #[inline(never)]
    fn use_in_function<'py>(
        this: &Bound<'py, Self>,
        key: &Bound<'py, PyAny>,
        found: Option<Entry<'py>>,
        arguments: Arguments<'_, 'py>,
    ) -> PyResult<Bound<'py, PyAny>> {
        let (py, cache, depth, outer) = (this.py(), this.get(), DEPTH.get(), HEIGHT.get());
        let count = |height: u32| HEIGHT.set(outer.max(TALL.min(height + 1)));
        if depth + found.as_ref().map_or(0, |(_, height, _)| *height) >= MAX_NESTING {
            return Err(reach_limit());
        }
        if let Some((result, height, _)) = found {
            count(height);
            return Ok(result);
        }
        DEPTH.set(depth + 1);
        HEIGHT.set(0);
        let result = with_full_limit(py, || cache.compute(py, arguments));
        let height = HEIGHT.get();
        DEPTH.set(depth);
        // Also after an exception, which the caller may catch.
        count(height);
        let result = result?;
        let table =
            if height < TALL { cache.shared.bind(py).clone() } else { Self::tall_table(this)? };
        cache.keep(&table, key, (result.clone(), height, key.cast().ok().cloned()))?;
        Ok(result)
    }

    #[inline(never)]
    fn keep(
        &self,
        table: &Bound<'_, PyDict>,
        key: &Bound<'_, PyAny>,
        entry: Entry<'_>,
    ) -> PyResult<()> {
        // A dictionary's own operation would bypass an `OrderedDict`'s.
        table.as_any().set_item(key, entry)?;
        if self.max_size.is_some_and(|max| table.len() > max) {
            // It fails if another thread has just dropped that entry.
            let _ = table.call_method1(intern!(table.py(), "popitem"), (false,));
        }
        Ok(())
    }
}

fn new_table(py: Python<'_>, max_size: Option<usize>) -> PyResult<Bound<'_, PyDict>> {
    match max_size {
        Some(_) => Ok(py.import("collections")?.call_method0("OrderedDict")?.cast_into()?),
        None => Ok(PyDict::new(py)),
    }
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
