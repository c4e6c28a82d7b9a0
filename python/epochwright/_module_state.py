"""Names and undoes what a function has changed in the application's global state.

`module_state.rs` notices the changes, and names each object by the number of its stamp.
"""

import functools
import gc
import sys
import threading
import traceback
from collections import Counter

from . import _native, _owners
from ._saved import Saved
from ._shared_objects import ResultSearch, Search, refusal

#: The most that comparing all stamps may cost. One small object costs 1 to 3.
_MAX_COST = 20_000


class Results:
    """What one run of a function has put into the application's caches."""

    def __init__(self, loaded: Search) -> None:
        self.saved: list[Saved] = []
        self.search = ResultSearch(functools.partial(_save_into, self.saved), loaded)


def _save_into(copies: list[Saved], saved: Saved) -> None:
    saved.save()
    copies.append(saved)


def _has_changed(saved: Saved) -> bool:
    try:
        return saved.has_changed()
    except Exception:
        # As an `OrderedDict` does once a key has another hash.
        return True


class Keeper:
    def __init__(self) -> None:
        self._saved: list[Saved] = []
        self.search = Search(self._watch)
        #: By variable.
        self.costs = Counter[str]()
        #: Why the last function that was refused had to abort.
        self.last_problem: str | None = None
        self.has_begun = False

    def keep(self, changed: list[int]) -> None:
        """Takes the present state as loaded, after an import."""
        for number in changed:
            self._watch(self._saved[number])
            self.search.add_parts(self._saved[number])
        self.search.add_new_modules()
        self.search.run()
        self.watch_this_thread()

    def watch_this_thread(self) -> None:
        self.search.add_this_thread()
        self.search.run()

    def undo(self, changed: list[int]) -> str | None:
        """Returns why the function must abort, unless these objects are as they were loaded."""
        names = set()
        # A key's own parts come first, since its hash may depend on them.
        for saved in (self._saved[it] for it in reversed(changed)):
            names.update(saved.undo())
            self._stamp(saved)
        if not names:
            return None
        self.last_problem = refusal(*sorted(names)[:3])
        return self.last_problem

    def watch_result(
        self, results: Results | None, result: object, name: str, owner: object
    ) -> Results:
        results = results or Results(self.search)
        if owner is None or results.search.has_seen(owner):
            results.search.add_result(result, name)
        return results

    def check_results(self, results: Results) -> str | None:
        """Returns why the function must abort, unless these are as they were computed."""
        changed = next((it.name for it in results.saved if _has_changed(it)), None)
        unchecked = [*results.search.unguarded, *results.search.odd_arrays]
        # The search is a cycle, and the results' finalizers must not wait for a collection.
        results.saved.clear()
        results.search.forget()
        if unchecked:
            self.last_problem = (
                f"`{unchecked[0]}` has cached an object that cannot be checked for changes, such "
                "as a hash, a `StringIO` or an XML element. Cache its text or plain data instead"
            )
        elif changed is not None:
            self.last_problem = (
                f"a function may not change `{changed}`, which is a cached result. Keep what "
                "changes in a field, or change a `copy.deepcopy` of the result"
            )
        else:
            return None
        return self.last_problem

    def _watch(self, saved: Saved) -> None:
        saved.save()
        if saved.number < 0:
            saved.number = len(self._saved)
            self._saved.append(saved)
        self.costs[saved.name] += self._stamp(saved)

    def _stamp(self, saved: Saved) -> int:
        return _native.set_stamp(saved.number, saved.stamped(), saved.part)


@functools.cache
def keeper() -> Keeper:
    return Keeper()


def keep_as_loaded() -> None:
    """From now on, a function aborts if it changes the application's modules, or adds one."""
    # Collections would take a third of the time, and find nothing.
    was_collecting = gc.isenabled()
    gc.disable()
    _native.keep_modules(keeper())
    keeper().has_begun = True
    if was_collecting:
        gc.enable()


def obstacle() -> str | None:
    """Why the application that was just kept as loaded must be refused, if it must."""
    if keeper().costs.total() > _MAX_COST:
        ((name, _),) = keeper().costs.most_common(1)
        return (
            f"`{name}` is too large to be checked for changes after every function. Make it a "
            "`tuple`, a `frozenset` or a `MappingProxyType`, and its rows tuples or frozen records"
        )
    for name in keeper().search.odd_arrays:
        return (
            f"`{name}` holds an array that cannot be checked for changes. Make that read-only, as "
            "with `array.flags.writeable = False`"
        )
    for name in keeper().search.unguarded:
        return (
            f"`{name}` holds a collection that cannot be checked for changes, such as an XML "
            "element. Keep its text or plain data there instead, or make it where it is used"
        )
    for name in _own_threads():
        return (
            f"a thread is still running `{name}`, and its changes to global variables could not be "
            "told from a function's. Join it, or start it in an action"
        )
    return None


def _own_threads() -> list[str]:
    """The application's functions that other threads are running, or are about to."""
    tops = (it for thread, it in sys._current_frames().items() if thread != threading.get_ident())
    frames = [frame for top in tops for frame, _ in traceback.walk_stack(top)]
    others = (it for it in threading.enumerate() if it is not threading.current_thread())
    due = (getattr(it, "_target", None) or getattr(it, "function", it.run) for it in others)
    names = [it.__qualname__ for it in due if _owners.has_own_code(it)]
    return names + [it.f_code.co_qualname for it in frames if _owners.is_own(it)]
