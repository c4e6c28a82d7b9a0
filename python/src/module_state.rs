//! Lets every function find the application's modules as they were loaded.
//!
//! Each object that runs share has a [`Stamp`]. This compares them when a function ends, and before it
//! calls another entity or imports a module. `_module_state.py` undoes what differs.
//!
//! The rows of large tables are compared after a function only while that takes a small part of the
//! time, and otherwise once before the worker sends anything. A change that is found so late may have
//! been seen. The worker then restarts without sending, and compares everything each time from then on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};
use parking_lot::Mutex;
use pyo3::call::PyCallArgs;
use pyo3::prelude::*;
use pyo3::sync::MutexExt;
use pyo3::types::{PyDict, PyString, PyTuple};

use crate::frame::{apart, call_apart, is_running};
use crate::interpreter::attach;
use crate::stamp::{Stamp, StampList};

/// The total [cost](Stamp::cost) of the stamps that are compared after every function.
const NEAR_COST: usize = 4096;
/// Comparing the others after each function may take one part in this many of the time, after a burst.
const TIME_PARTS: u32 = 20;
const BURST: Duration = Duration::from_millis(100);

static KEEPER: OnceLock<Keeper> = OnceLock::new();
/// It is never held while Python code runs.
static STAMPS: Mutex<Stamps> = Mutex::new(Stamps::EMPTY);
/// Held by the thread that runs the application's code, since an upgrade's check has threads of its own.
/// It says whether the application had threads when the last run began.
static TURN: std::sync::Mutex<bool> = std::sync::Mutex::new(true);

thread_local! {
    static HAS_TURN: Cell<bool> = const { Cell::new(false) };
    /// Its [`waits`] when its turn began, if the application has threads.
    static WAITS_BEFORE: Cell<Option<i64>> = const { Cell::new(None) };
    /// The name of the entity's function that is running.
    static FUNCTION: RefCell<Option<Py<PyString>>> = const { RefCell::new(None) };
    /// The functions below it, outermost first.
    static WAITING: RefCell<Vec<Waiting>> = const { RefCell::new(Vec::new()) };
    /// The names of its first changes, if it made those before a call or an import.
    static EARLY_CHANGES: RefCell<Option<String>> = const { RefCell::new(None) };
    /// The function that has just ended is known to have changed nothing.
    static IS_UNCHANGED: Cell<bool> = const { Cell::new(false) };
    /// See [`has_mixed_changes`].
    static IS_MIXED: Cell<bool> = const { Cell::new(false) };
    static IS_NEW_THREAD: Cell<bool> = const { Cell::new(true) };
}

#[derive(Default)]
struct Waiting {
    function: Option<Py<PyString>>,
    /// Those that it gets back when it goes on.
    changes: Option<Py<PyAny>>,
}

struct Keeper {
    /// The `Keeper` of `_module_state.py`.
    object: Py<PyAny>,
    count_threads: Py<PyAny>,
    modules: Py<PyDict>,
}

/// A stamp's number is its index, doubled, plus one if it is far.
struct Stamps {
    near: StampList,
    near_cost: usize,
    far: StampList,
    /// The numbers of those whose objects have said themselves that they are changing.
    touched: BTreeSet<usize>,
    /// When the time that was spent on the far ones will have been earned.
    paid_at: Option<Instant>,
    always_compares_all: bool,
    has_skipped_far: bool,
    /// A run may have seen another's change.
    is_spoiled: bool,
}

impl Stamps {
    const EMPTY: Self = Self {
        near: StampList::EMPTY,
        near_cost: 0,
        far: StampList::EMPTY,
        touched: BTreeSet::new(),
        paid_at: None,
        always_compares_all: false,
        has_skipped_far: false,
        is_spoiled: false,
    };

    fn differing_far(&mut self, py: Python<'_>, must_compare: bool) -> Vec<usize> {
        if self.far.is_empty() {
            return Vec::new();
        }
        let began = Instant::now();
        let paid_at = self.paid_at.map_or(began, |at| at.max(began));
        self.has_skipped_far =
            !(must_compare || self.always_compares_all || paid_at < began + BURST * TIME_PARTS);
        if self.has_skipped_far {
            return Vec::new();
        }
        let found = self.far.differing(py).map(|index| 2 * index + 1).collect();
        if !must_compare {
            self.paid_at = Some(paid_at + began.elapsed() * TIME_PARTS);
        }
        found
    }
}

impl Keeper {
    /// The numbers of the objects that may have changed.
    fn changed(&self, py: Python<'_>, must_compare_all: bool) -> Vec<usize> {
        let mut stamps = STAMPS.lock();
        let mut found = Vec::from_iter(stamps.near.differing(py).map(|index| 2 * index));
        let (touched, is_late) = (std::mem::take(&mut stamps.touched), stamps.has_skipped_far);
        let mut far = stamps.differing_far(py, must_compare_all);
        far.retain(|number| !touched.contains(number));
        found.retain(|number| !touched.contains(number));
        found.extend(touched);
        let is_news = !far.is_empty() && !stamps.always_compares_all;
        drop(stamps);
        if is_news && self.ask(py, "has_a_row_changed", (&far,)).is_truthy().unwrap_or(true) {
            let mut stamps = STAMPS.lock();
            stamps.always_compares_all = true;
            stamps.is_spoiled |= is_late;
        }
        found.extend(far);
        found
    }

    /// The next look finds them too.
    fn changed_so_far(&self, py: Python<'_>) -> Vec<usize> {
        let changed = self.changed(py, false);
        STAMPS.lock().touched.extend(&changed);
        changed
    }

    fn ask<'py>(
        &self,
        py: Python<'py>,
        method: &str,
        arguments: impl PyCallArgs<'py>,
    ) -> Bound<'py, PyAny> {
        apart(py, || {
            self.object.bind(py).call_method1(method, arguments).unwrap_or_else(|error| {
                error.display(py);
                eprintln!("cannot undo a function's change to a module");
                std::process::abort()
            })
        })
    }

    /// Runs `run` without the changes that the running function has made so far.
    fn with_changes_aside<T>(&self, py: Python<'_>, all: bool, run: impl FnOnce() -> T) -> T {
        let changed = self.changed(py, all);
        if !changed.is_empty() && EARLY_CHANGES.with_borrow(Option::is_none) {
            EARLY_CHANGES.set(self.ask(py, "name_changes", (&changed,)).extract().ok());
        }
        let (waiting, depth) = (self.set_aside(py, changed), depth());
        WAITING.with_borrow_mut(|all| all.push(waiting));
        let returned = run();
        self.bring_back(py, depth);
        drop(WAITING.with_borrow_mut(|all| all.split_off(depth)));
        returned
    }

    fn set_aside(&self, py: Python<'_>, changed: Vec<usize>) -> Waiting {
        let changes = self.to_undo(py, changed).map(|it| self.ask(py, "set_aside", (it,)).unbind());
        Waiting { function: FUNCTION.take(), changes }
    }

    /// Gives the modules back to a waiting function.
    fn bring_back(&self, py: Python<'_>, depth: usize) {
        let waiting = WAITING.with_borrow_mut(|all| std::mem::take(&mut all[depth]));
        FUNCTION.set(waiting.function);
        if let Some(changes) = waiting.changes
            && self.ask(py, "bring_back", (changes,)).is_truthy().unwrap_or(true)
        {
            IS_MIXED.set(true);
        }
    }

    fn leave_to_threads(&self, py: Python<'_>, all: bool) {
        let changed = self.changed(py, all);
        if !changed.is_empty() {
            self.ask(py, "leave", (changed,));
        }
    }

    /// Those of the running function's changes that need not stay. If a thread may have run meanwhile, some
    /// may be the thread's.
    fn to_undo(&self, py: Python<'_>, changed: Vec<usize>) -> Option<Vec<usize>> {
        let changed = Some(changed).filter(|it| !it.is_empty())?;
        if WAITS_BEFORE.get().is_some_and(|before| before != waits()) {
            self.ask(py, "leave", (changed,));
            return None;
        }
        let function = FUNCTION.with_borrow(|it| it.as_ref().map(|name| name.clone_ref(py)));
        let chosen: Vec<usize> = self.ask(py, "choose", (function, changed)).extract().ok()?;
        Some(chosen).filter(|it| !it.is_empty())
    }

    /// Also returns why the function must abort, if it must.
    fn run_and_undo<T>(
        &self,
        py: Python<'_>,
        function: Option<&Py<PyString>>,
        run: impl FnOnce() -> T,
    ) -> (T, Option<String>) {
        let caller = FUNCTION.replace(function.map(|name| name.clone_ref(py)));
        let (callers_changes, was_mixed) = (EARLY_CHANGES.take(), IS_MIXED.take());
        let (returned, mut problem) = (run(), None);
        // What is taken out of a table may have a finalizer, which may change more.
        let rounds = if IS_UNCHANGED.take() { 0 } else { 8 };
        for changed in (0..rounds).map_while(|_| self.to_undo(py, self.changed(py, false))) {
            problem = problem.or(self.ask(py, "undo", (changed,)).extract().ok());
        }
        FUNCTION.set(caller);
        EARLY_CHANGES.set(callers_changes);
        IS_MIXED.set(was_mixed);
        (returned, problem)
    }
}

/// Runs the application's code on its modules as they were loaded, and leaves them so. Also returns what
/// is wrong with the changes that it made, if anything is.
pub(crate) fn as_loaded<T>(
    py: Python<'_>,
    function: Option<&Py<PyString>>,
    run: impl FnOnce() -> T,
) -> (T, Option<String>) {
    struct HasTurn;

    impl Drop for HasTurn {
        fn drop(&mut self) {
            HAS_TURN.set(false);
        }
    }

    let Some(keeper) = KEEPER.get() else { return (run(), None) };
    if HAS_TURN.replace(true) {
        return keeper.with_changes_aside(py, false, || keeper.run_and_undo(py, function, run));
    }
    let _has_turn = HasTurn;
    let mut turn = TURN.lock_py_attached(py).unwrap_or_else(|it| it.into_inner());
    let has_threads =
        keeper.count_threads.call0(py).and_then(|it| it.is_truthy(py)).unwrap_or(true);
    let waits_before = has_threads.then(waits);
    if std::mem::replace(&mut *turn, has_threads) || has_threads {
        keeper.leave_to_threads(py, false);
    }
    if IS_NEW_THREAD.replace(false) {
        keeper.ask(py, "watch_this_thread", ());
    }
    WAITS_BEFORE.set(waits_before);
    keeper.run_and_undo(py, function, run)
}

/// How many functions are waiting below the running one.
pub(crate) fn depth() -> usize {
    WAITING.with_borrow(Vec::len)
}

/// Runs `run` on the modules as the waiting function of this [`depth`] has left them. Its fields may hold
/// their objects.
pub(crate) fn as_left_at<T>(py: Python<'_>, depth: usize, run: impl FnOnce() -> T) -> T {
    let Some(keeper) = KEEPER.get() else { return run() };
    keeper.with_changes_aside(py, false, || {
        keeper.bring_back(py, depth);
        let returned = run();
        let waiting = keeper.set_aside(py, keeper.changed(py, false));
        WAITING.with_borrow_mut(|all| all[depth] = waiting);
        returned
    })
}

/// Names what the function that has just ended has changed. It must be the last thing that [`as_loaded`]
/// runs, unless [`note_more_changes`] follows.
pub(crate) fn name_changes(py: Python<'_>) -> Option<String> {
    let keeper = KEEPER.get()?;
    let (changed, early) = (keeper.changed(py, false), || EARLY_CHANGES.with_borrow(Clone::clone));
    if changed.is_empty() {
        IS_UNCHANGED.set(true);
        return early();
    }
    STAMPS.lock().touched.extend(&changed);
    keeper.ask(py, "name_changes", (changed,)).extract().ok().or_else(early)
}

/// Whether setting the running function's changes aside may have spoiled its run, which then must not count.
/// An import may have run the same set-up and added to the same sequence, or a callee may have seen only
/// a set-up's flag. Neither happens in the next run.
pub(crate) fn has_mixed_changes() -> bool {
    IS_MIXED.get()
}

/// The first differs once a variable's integer has changed. The second also does once one in a collection
/// has, or a collection has grown or shrunk.
pub(crate) fn tally(py: Python<'_>) -> Option<(i64, i64)> {
    let keeper = KEEPER.get()?;
    keeper.ask(py, "tally", (keeper.changed_so_far(py),)).extract().ok()
}

/// Describes the running function's changes, if they are to be undone and [`try_undoing`] has not passed
/// them yet. A thread might see the trial, so there is none beside one.
pub(crate) fn untried_changes(py: Python<'_>) -> Option<Bound<'_, PyAny>> {
    let keeper = KEEPER.get().filter(|_| WAITS_BEFORE.get().is_none())?;
    let function = FUNCTION.with_borrow(|it| it.as_ref().map(|name| name.clone_ref(py)));
    Some(keeper.ask(py, "untried", (function, keeper.changed_so_far(py))))
        .filter(|it| !it.is_none())
}

/// Undoes the running function's changes, and has it `run` again. If that does not make them again, some
/// state is out of sight, such as the flag of a set-up. Then they come back, and stay. `run` returns whether it
/// was left to finish, since a run that was cut short shows nothing.
pub(crate) fn try_undoing(changes: &Bound<'_, PyAny>, run: impl FnOnce() -> bool) {
    let (py, Some(keeper)) = (changes.py(), KEEPER.get()) else { return };
    let undone = keeper.ask(py, "set_aside", (keeper.changed(py, false),));
    if !run() {
        return;
    }
    let changed = keeper.changed(py, false);
    if keeper.ask(py, "end_trial", (changes, undone, &changed)).is_truthy().unwrap_or(true) {
        STAMPS.lock().touched.extend(changed);
    } else if EARLY_CHANGES.with_borrow(Option::is_some) {
        IS_MIXED.set(true);
    }
}

pub(crate) fn note_more_changes() {
    IS_UNCHANGED.set(false);
}

/// How often this thread has waited, as it must whenever another takes the interpreter's lock from it.
fn waits() -> i64 {
    getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |it| it.voluntary_context_switches())
}

/// Whether no run so far has seen another's change.
pub(crate) fn were_runs_apart() -> bool {
    if let Some(keeper) = KEEPER.get().filter(|_| STAMPS.lock().has_skipped_far) {
        attach(|py| {
            let _turn = TURN.lock_py_attached(py);
            keeper.leave_to_threads(py, true);
        });
    }
    !STAMPS.lock().is_spoiled
}

/// Like [`call_apart`], for what imports the module `args[0]`. A top level runs only once, so it does not
/// see the changes of the function that imports it, and its own changes stay.
#[pyfunction]
#[pyo3(signature = (function, /, *args))]
pub(crate) fn import_apart<'py>(
    function: &Bound<'py, PyAny>,
    args: &Bound<'py, PyTuple>,
) -> PyResult<Bound<'py, PyAny>> {
    let (py, import) = (function.py(), || call_apart(function, args, None));
    match KEEPER.get().filter(|_| is_running() && HAS_TURN.get()) {
        Some(keeper) if !keeper.modules.bind(py).contains(args.get_item(0)?)? => keeper
            .with_changes_aside(py, true, || {
                let imported = import();
                keeper.ask(py, "keep", (keeper.changed(py, true),));
                imported
            }),
        _ => import(),
    }
}

/// Makes the modules' present state the one that functions find. A process has only one keeper.
#[pyfunction]
pub(crate) fn keep_modules(object: Bound<'_, PyAny>, always_compares_all: bool) -> PyResult<()> {
    let py = object.py();
    let count_threads = py.import("_thread")?.getattr("_count")?.unbind();
    let modules = py.import("sys")?.getattr("modules")?.cast_into()?.unbind();
    let keeper = KEEPER.get_or_init(|| Keeper { object: object.unbind(), count_threads, modules });
    STAMPS.lock().always_compares_all |= always_compares_all;
    keeper.object.call_method1(py, "keep", (keeper.changed(py, true),)).map(drop)
}

/// Stamps a [part](Stamp::of) of an object, and returns the stamp's number.
#[pyfunction]
pub(crate) fn add_stamp(object: &Bound<'_, PyAny>, part: &str, is_row: bool) -> PyResult<usize> {
    let stamp = Stamp::of(object, part)?;
    let stamps = &mut *STAMPS.lock();
    let is_far = is_row || stamps.near_cost + stamp.cost() > NEAR_COST;
    stamps.near_cost += if is_far { 0 } else { stamp.cost() };
    let list = if is_far { &mut stamps.far } else { &mut stamps.near };
    Ok(2 * list.push(stamp) + usize::from(is_far))
}

/// Has an object looked at when the running function ends, even if there is no time for the other rows. It
/// must not have changed yet, or an earlier function's change would pass for this one's.
#[pyfunction]
pub(crate) fn touch_stamp(py: Python<'_>, number: usize) {
    let stamps = &mut *STAMPS.lock();
    let is_unchecked = number % 2 == 1 && stamps.has_skipped_far;
    if !stamps.touched.contains(&number) && (!is_unchecked || stamps.far.holds(py, number / 2)) {
        stamps.touched.insert(number);
    }
}

/// Without a part, the object is no longer compared.
#[pyfunction]
pub(crate) fn renew_stamp(
    number: usize,
    object: &Bound<'_, PyAny>,
    part: Option<&str>,
) -> PyResult<()> {
    let stamp = part.map(|part| Stamp::of(object, part)).transpose()?;
    let _earlier = {
        let Stamps { near, far, .. } = &mut *STAMPS.lock();
        if number % 2 == 1 { far } else { near }.replace(number / 2, stamp)
    };
    Ok(())
}
