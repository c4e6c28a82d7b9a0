"""Environment variables, which may differ between workers and in a replay.

Those that the application's own modules read while loading are in its version and in the copy of
its code, like data files. Its functions may read none. Libraries may read any, and many do.
"""

import contextlib
import os
import sys
from collections.abc import Callable, Container, Iterator
from typing import Any

#: Code that only passes a read on.
_GO_BETWEENS = ("os", "collections.abc", "epochwright._ambient", __name__)


def reader() -> str:
    """The name of the module that is reading the environment."""
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    return str(frame and frame.f_globals.get("__name__"))


@contextlib.contextmanager
def watching(kept: dict[str, str | None]) -> Iterator[Callable[[Container[str]], None]]:
    """Sets the variables in `kept`. Yields a function that keeps what some modules have read."""
    for name, value in kept.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    before, owner = dict(os.environ), type(os.environ)
    get_item, iterate = owner.__getitem__, owner.__iter__
    reads: set[tuple[str, str]] = set()
    #: For each module, the names that it has listed and not yet read. A copy of the whole
    #: environment says nothing about what matters, and is never the same twice.
    listed: dict[str, set[Any]] = {}

    def get_watched(environment: Any, name: Any) -> Any:
        if name in (unread := listed.get(module := reader(), set())):
            unread.remove(name)
        else:
            reads.add((module, os.fsdecode(name)))
        return get_item(environment, name)

    def iterate_watched(environment: Any) -> Any:
        listed[reader()] = {*iterate(environment)}
        return iterate(environment)

    def keep(modules: Container[str]) -> None:
        kept.clear()
        for module, name in sorted(reads):
            if module in modules and not name.startswith("EPOCHWRIGHT_"):
                kept[name] = before.get(name)

    with contextlib.ExitStack() as undo:
        for name, stand_in in (("__getitem__", get_watched), ("__iter__", iterate_watched)):
            undo.callback(setattr, owner, name, getattr(owner, name))
            setattr(owner, name, stand_in)
        yield keep
