"""Undoes what a function has changed in the application's modules.

`module_state.rs` notices the changes, and names each object by the number of its stamp. Either all
of a function's changes are in place or none is, so a table always agrees with the flag that says
that it is filled. A function that has done more than fill in what was missing aborts, since it
counts on a change that does not last.
"""

import os
from collections import defaultdict

from . import _native
from ._saved import Change, Saved
from ._shared_objects import Search, outliving

#: A worker sets it for its own restart, once a function has changed a large table's row.
COMPARE_ALL_VARIABLE = "EPOCHWRIGHT_OWN_COMPARE_ALL"


class Keeper:
    def __init__(self) -> None:
        self._saved: dict[int, Saved] = {}
        self._search = Search(self._watch)
        self._reported: set[str] = set()

    def keep(self, changed: list[int]) -> None:
        """Takes the present state as loaded, after an import."""
        for saved in map(self._saved.__getitem__, changed):
            self._watch(saved)
            self._search.add_parts(saved)
        self._search.add_new_modules()
        self._search.run()

    def watch_this_thread(self) -> None:
        self._search.add_this_thread()
        self._search.run()

    def leave_to_threads(self, changed: list[int]) -> None:
        """What has changed between two functions belongs to a thread of the application."""
        for saved in map(self._saved.__getitem__, changed):
            is_watched = not saved.has_changed() or saved.ignore_changes()
            _native.renew_stamp(saved.number, saved.stamped(), saved.part if is_watched else None)

    def has_a_row_changed(self, changed: list[int]) -> bool:
        if has_changed := any(self._saved[it].has_changed() for it in changed):
            os.putenv(COMPARE_ALL_VARIABLE, "1")
        return has_changed

    def set_aside(self, changed: list[int]) -> list[Change]:
        changes = []
        # A key's own parts come first, since its hash may depend on them.
        for saved in map(self._saved.__getitem__, reversed(changed)):
            changes.append(saved.undo())
            _native.renew_stamp(saved.number, saved.stamped(), saved.part)
        return [it for it in reversed(changes) if it]

    def bring_back(self, changes: list[Change]) -> None:
        for change in changes:
            change.redo()

    def undo(self, changed: list[int]) -> str | None:
        """Returns why the function must abort, if it must."""
        changes = self.set_aside(changed)
        if wrong := [it.name for it in changes if not it.is_filling]:
            return outliving(min(wrong))
        # Merely reading a `defaultdict` adds to it.
        is_reading = all(isinstance(self._saved[it].target, defaultdict) for it in changed)
        for name in () if is_reading else {it.name for it in changes} - self._reported:
            self._reported.add(name)
            _native.warn(f"what a function adds to `{name}` lasts only until it returns")
        return None

    def _watch(self, saved: Saved, is_in_row: bool = False) -> None:
        saved.save()
        if saved.number < 0:
            saved.number = _native.add_stamp(saved.stamped(), saved.part, is_in_row)
            self._saved[saved.number] = saved
        else:
            _native.renew_stamp(saved.number, saved.stamped(), saved.part)


def keep_as_loaded(always_compares_all: bool) -> None:
    """From now on, every function finds the application's modules as they are now."""
    _native.keep_modules(Keeper(), always_compares_all)
