"""Environment variables, which may differ between workers and in a replay.

Those that the application's own modules read while loading are in the copy of its code, and in its
version if they can reach its functions. Its functions may read none. Libraries may read any.
"""

import contextlib
import os
import sys
from collections.abc import Callable, Container, Iterator
from typing import Any

from ._where import Place, place

#: These describe the machine or the shell, so they are in no version.
_OF_THE_MACHINE = frozenset(
    "HOME HOST HOSTNAME LOGNAME OLDPWD PATH PWD SHELL TERM TMPDIR USER VIRTUAL_ENV _".split()
)
#: Code that only passes a read on.
_GO_BETWEENS = ("os", "collections.abc", "epochwright._ambient", __name__)


def reader() -> str:
    """The name of the module that is reading the environment."""
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") in _GO_BETWEENS:
        frame = frame.f_back
    return str(frame and frame.f_globals.get("__name__"))


@contextlib.contextmanager
def watching(
    kept: dict[str, str | None],
) -> Iterator[Callable[[Container[str], Callable[[Place], bool], Container[str]], set[str]]]:
    """Sets the variables in `kept`.

    Yields a function that keeps what some modules have read, and returns its part of the version.
    Of a listing or a copy of the whole environment, it takes only the names that it is given.
    """
    for name, value in kept.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value
    before, owner = dict(os.environ), type(os.environ)
    get_item, iterate = owner.__getitem__, owner.__iter__
    reads: set[tuple[str, str, str | None, Place]] = set()
    copied: set[tuple[str, str, str | None, Place]] = set()
    #: For each module, the names that it has listed and not yet read. A copy of the whole
    #: environment says nothing about what matters, and is never the same twice.
    listed: dict[str, set[Any]] = {}

    def get_watched(environment: Any, name: Any) -> Any:
        unread, value = listed.get(module := reader(), set()), None
        with contextlib.suppress(KeyError):
            value = os.fsdecode(get_item(environment, name))
        (copied if name in unread else reads).add((module, os.fsdecode(name), value, place()))
        unread.discard(name)
        return get_item(environment, name)

    def iterate_watched(environment: Any) -> Any:
        listed[reader()] = {*iterate(environment)}
        return iterate(environment)

    def keep(
        modules: Container[str], matters: Callable[[Place], bool], names: Container[str]
    ) -> set[str]:
        reads.update(it for it in copied if it[1] in names)
        own = [it[1:] for it in reads if it[0] in modules and not it[1].startswith("EPOCHWRIGHT_")]
        kept.clear()
        kept.update({name: before.get(name) for name in sorted(it[0] for it in own)})
        return {repr(it[:2]) for it in own if it[0] not in _OF_THE_MACHINE and matters(it[2])}

    with contextlib.ExitStack() as undo:
        for name, stand_in in (("__getitem__", get_watched), ("__iter__", iterate_watched)):
            undo.callback(setattr, owner, name, getattr(owner, name))
            setattr(owner, name, stand_in)
        yield keep
