"""Undoes what a function has changed in the application's modules.

`module_state.rs` notices the changes, and names each object by the number of its stamp. Either all
of a function's changes are undone or none is, so a table always agrees with the flag that says
that it is filled. `_reach.py` decides which.
"""

import functools
import gc
import logging
import os
from collections import defaultdict
from typing import Any

from . import _native
from ._saved import Change, Saved, SavedSlots
from ._saved_names import SavedNames
from ._shared_objects import Search, outliving

#: A worker sets it for its own restart, once a function has changed a large table's row.
COMPARE_ALL_VARIABLE = "EPOCHWRIGHT_OWN_COMPARE_ALL"
#: An application may have a logger for each key, and comparing all those would slow every call.
_MAX_LOGGERS = 200
#: Each with what was undone, and with the contents that this went back to.
_SetAside = list[tuple[Change, Saved, object]]
#: Each with the name of its object.
_Places = frozenset[tuple[str, str]]
#: A function, what it has changed, and the tally of that.
_Trial = tuple[str, _Places, tuple[int, int]]


class Keeper:
    def __init__(self) -> None:
        #: Those with even numbers, and those with odd ones.
        self._saved: tuple[list[Saved], list[Saved]] = [], []
        self._search = Search(self._watch)
        self._reported: set[str] = set()
        self._loggers = 0
        self._tried: set[tuple[str, _Places]] = set()

    def keep(self, changed: list[int]) -> None:
        """Takes the present state as loaded, after an import."""
        for saved in map(self._find, changed):
            self._watch(saved)
            self._search.add_parts(saved)
        self._search.add_new_modules()
        self._search.run()
        self.watch_this_thread()

    def watch_this_thread(self) -> None:
        self._search.add_this_thread()
        self._search.run()

    def watch_loggers(self) -> None:
        """Watches a logger from when a function first asks for it, since no module need hold it."""
        original = logging.Manager.getLogger

        @functools.wraps(original)
        def get_and_watch(manager: logging.Manager, name: str) -> logging.Logger:
            logger = original(manager, name)
            if _native.is_running() and not self._search.has_seen(logger):
                _native.call_apart(self._watch_logger, logger)
            return logger

        logging.Manager.getLogger = get_and_watch  # type: ignore[method-assign,assignment]
        self._search.add_object(logging.root, "Logger")
        # A logger that is set up on first use is set up again in each call.
        self._watch_additions("addHandler", "handlers")
        self._watch_additions("addFilter", "filters")

    def _watch_logger(self, logger: logging.Logger) -> None:
        self._loggers += 1
        if self._loggers <= _MAX_LOGGERS:
            self._watch_object(logger, "Logger")
        else:
            for name in "getLogger", "getChild":
                self._search.reach.add_unwatched(name)

    def _watch_object(self, target: object, name: str) -> None:
        self._search.add_object(target, name)
        self._search.run()

    def _watch_additions(self, method: str, attribute: str) -> None:
        """Watches what a logger's method adds to, from when a function first calls it."""
        original, name = getattr(logging.Logger, method), f"Logger.{attribute}"

        @functools.wraps(original)
        def watch_and_call(instance: logging.Logger, /, *args: Any, **kwargs: Any) -> Any:
            # One that a function has made for itself ends with that function.
            if _native.is_running() and (instance.parent or instance is logging.root):
                _native.call_apart(self._watch_object, getattr(instance, attribute), name)
            return original(instance, *args, **kwargs)

        setattr(logging.Logger, method, watch_and_call)

    def leave(self, changed: list[int]) -> None:
        """Lets these changes stay, and stops watching what has changed."""
        for saved in map(self._find, changed):
            places = saved.changed_places()
            for place in places:
                self._search.reach.add_unwatched(place)
            is_watched = not places or saved.ignore_changes()
            _native.renew_stamp(saved.number, saved.stamped(), saved.part if is_watched else None)

    def name_changes(self, changed: list[int]) -> str | None:
        """A few of them. Drawing from a source aborts anyway, so that leaves nothing to name."""
        found = [*map(self._find, changed)]
        if any(it.is_source for it in found):
            return None
        places = ((it.name, place) for it in found for place in it.changed_places())
        names = sorted({name + it if it.startswith(".") else it for name, it in places})
        return " or ".join(f"`{it}`" for it in names[:3]) or None

    def tally(self, changed: list[int]) -> tuple[int, int]:
        """Hashes of sizes and numbers, in variables and in all. A filled cache keeps them."""
        variables, everything = set(), set()
        for saved in map(self._find, {*changed}):
            if saved.has_changed():
                parts = [*saved.present_parts()]
                numbers = sum(hash((it, it < 0)) for it in parts if type(it) is int)
                everything.add((saved.number, len(parts), numbers))
                if isinstance(saved, SavedNames | SavedSlots):
                    variables.add((saved.number, numbers))
        return hash(frozenset(variables)), hash(frozenset(everything))

    def untried(self, function: str, changed: list[int]) -> _Trial | None:
        """What a run after the undo must change again, unless one has, or nothing is undone."""
        places = self._places(changed)
        if not places or (function, places) in self._tried:
            return None
        if any(self._find(it).is_source for it in changed):
            return None
        if self._search.reach.find_unwatched(function, (place for _, place in places)):
            return None
        return function, places, self.tally(changed)

    def end_trial(self, trial: _Trial, undone: _SetAside, changed: list[int]) -> bool:
        """Returns whether the undo was whole. If not, the changes come back and stay."""
        function, places, tally = trial
        if (places, tally) == (self._places(changed), self.tally(changed)):
            self._tried.add((function, places))
            return True
        self.set_aside(changed)
        self.bring_back(undone)
        self._warn(f"`{function}` has changed a library's state, so no abort undoes its changes")
        self._search.reach.add_unwatched(f".{function}")
        self.leave([saved.number for _, saved, _ in undone])
        return False

    def _places(self, changed: list[int]) -> _Places:
        found = map(self._find, changed)
        return frozenset((it.name, place) for it in found for place in it.changed_places())

    def choose(self, function: str | None, changed: list[int]) -> list[int]:
        """What to undo: all, if all that the function can have changed is watched."""
        places = (place for it in changed for place in self._find(it).changed_places())
        if not (culprit := self._search.reach.find_unwatched(function, places)):
            return changed
        if others := [it for it in changed if not self._find(it).is_source]:
            self._warn(f"`{culprit}` can reach a library's state, so no abort undoes its changes")
            self.leave(others)
        return [it for it in changed if self._find(it).is_source]

    def has_a_row_changed(self, changed: list[int]) -> bool:
        rows = map(self._find, changed)
        if has_changed := any(it.has_changed() or it.was_put_back() for it in rows):
            os.putenv(COMPARE_ALL_VARIABLE, "1")
        return has_changed

    def set_aside(self, changed: list[int]) -> _SetAside:
        changes = []
        # A key's own parts come first, since its hash may depend on them.
        for saved in map(self._find, reversed(changed)):
            if change := saved.undo():
                changes.append((change, saved, saved.contents))
            _native.renew_stamp(saved.number, saved.stamped(), saved.part)
        return changes[::-1]

    def bring_back(self, changes: _SetAside) -> bool:
        """Returns whether an import has meanwhile changed a sequence that it has changed too."""
        for change, _, _ in changes:
            change.redo()
        return any(it.is_sequence and it.contents is not earlier for _, it, earlier in changes)

    def undo(self, changed: list[int]) -> str | None:
        """Returns why the function must abort, if it must."""
        changes = self.set_aside(changed)
        if sources := [it.name for it in map(self._find, changed) if it.is_source]:
            return outliving(min(sources))
        # Merely reading a `defaultdict` adds to it.
        if not all(isinstance(self._find(it).target, defaultdict) for it in changed):
            for change, _, _ in changes:
                self._warn(
                    f"a change to `{change.name}` ends with its function; keep what must last "
                    "in fields, and fill a table while its module loads"
                )
        return None

    def _warn(self, text: str) -> None:
        if text not in self._reported:
            self._reported.add(text)
            _native.warn(text)

    def _find(self, number: int) -> Saved:
        return self._saved[number % 2][number // 2]

    def _watch(self, saved: Saved, is_in_row: bool = False) -> None:
        saved.save()
        if saved.number < 0:
            saved.number = _native.add_stamp(saved.stamped(), saved.part, is_in_row)
            self._saved[saved.number % 2].append(saved)
        else:
            _native.renew_stamp(saved.number, saved.stamped(), saved.part)


@functools.cache
def _keeper() -> Keeper:
    keeper = Keeper()
    keeper.watch_loggers()
    return keeper


def keep_as_loaded(always_compares_all: bool) -> None:
    """From now on, every function finds the application's modules as they are now."""
    # Collections would take a third of the time, and find nothing.
    was_collecting = gc.isenabled()
    gc.disable()
    _native.keep_modules(_keeper(), always_compares_all)
    if was_collecting:
        gc.enable()
