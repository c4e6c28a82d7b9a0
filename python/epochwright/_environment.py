"""Environment variables, which may differ between workers and in a replay.

Those that the application asks for while loading are in the copy of its code, and in its version if
they can reach its functions. Its functions may read none. Libraries may read any.

It asks for what its own modules read by name. The rest of the environment is never the same twice.
So of what it lists, and of what libraries read, only those count that its source points to.
"""

import contextlib
import os
import sys
from collections.abc import Callable, Collection, Iterator
from typing import Any, NamedTuple

from ._where import Place, place

#: These describe the machine or the shell, so they are in no version. The Helm chart sets `POD_`.
_OF_THE_MACHINE = frozenset(
    """
    HOME HOST HOSTNAME LOGNAME OLDPWD PATH POD_IP POD_NAME PWD SHELL TERM TMPDIR USER VIRTUAL_ENV _
    """.split()
)
#: Code that only passes a read on.
_GO_BETWEENS = ("os", "collections.abc", "epochwright._ambient", __name__)
#: These put variables into a text, which may name any.
_TEMPLATES = ("posixpath", "string")


def reader(go_betweens: tuple[str, ...] = _GO_BETWEENS) -> str:
    """The name of the module that is reading the environment."""
    frame: Any = sys._getframe()
    while frame and frame.f_globals.get("__name__") in go_betweens:
        frame = frame.f_back
    return str(frame and frame.f_globals.get("__name__"))


class Words(NamedTuple):
    """What a part of the source mentions."""

    strings: Collection[str]
    attributes: Collection[str]


class _Read(NamedTuple):
    module: str
    name: str
    value: str | None
    place: Place
    #: Whether it only came up in a listing or a copy of the whole environment.
    is_listed: bool
    #: The classes whose methods were running. A library may be filling in an object of settings.
    classes: frozenset[type]


class Environment:
    def __init__(self, kept: dict[str, str | None], modules: Collection[str]) -> None:
        """Sets the variables in `kept`. `modules` are the application's own, as it loads them."""
        for name, value in kept.items():
            if value is None:
                os.environ.pop(name, None)
            else:
                os.environ[name] = value
        self._kept, self._modules, self._before = kept, modules, dict(os.environ)
        self._reads: set[_Read] = set()
        self._writes: set[tuple[str, Place]] = set()

    @contextlib.contextmanager
    def watching(self) -> Iterator[None]:
        owner = type(os.environ)
        get_item, set_item, iterate = owner.__getitem__, owner.__setitem__, owner.__iter__
        #: For each module, the names that it has listed and not yet read.
        listed: dict[str, set[Any]] = {}

        def get_watched(environment: Any, name: Any) -> Any:
            module = reader(_GO_BETWEENS + _TEMPLATES)
            unread, value = listed.get(module, set()), None
            with contextlib.suppress(KeyError):
                value = os.fsdecode(get_item(environment, name))
            read = _Read(module, os.fsdecode(name), value, place(), name in unread, _classes())
            self._reads.add(read)
            unread.discard(name)
            return get_item(environment, name)

        def set_watched(environment: Any, name: Any, value: Any) -> None:
            set_item(environment, name, value)
            self._writes.add((os.fsdecode(name), place()))

        def iterate_watched(environment: Any) -> Any:
            # Their order depends on what started the process.
            names, module, where, classes = (
                sorted(iterate(environment)),
                reader(),
                place(),
                _classes(),
            )
            listed[module] = {*names}
            for name in names:
                value = os.fsdecode(get_item(environment, name))
                self._reads.add(_Read(module, os.fsdecode(name), value, where, True, classes))
            return iter(names)

        stand_ins = {"__getitem__": get_watched, "__setitem__": set_watched}
        with contextlib.ExitStack() as undo:
            for name, stand_in in (*stand_ins.items(), ("__iter__", iterate_watched)):
                undo.callback(setattr, owner, name, getattr(owner, name))
                setattr(owner, name, stand_in)
            yield

    def finish(
        self, matters: Callable[[Place], bool], all_words: Words, reaching_words: Words
    ) -> tuple[set[str], set[Place]]:
        """Returns their part of the version, and where it set any of those itself."""
        reads = [it for it in self._reads if not it.name.startswith("EPOCHWRIGHT_")]
        asked = sorted({it.name for it in reads if self._is_asked_for(it, all_words, True)})
        self._kept.clear()
        self._kept.update({name: self._before.get(name) for name in asked})
        counted = {
            (it.name, it.value)
            for it in reads
            if it.name not in _OF_THE_MACHINE
            and self._is_asked_for(it, reaching_words, False)
            and matters(it.place)
        }
        names = {name for name, _ in counted}
        return {*map(repr, counted)}, {where for name, where in self._writes if name in names}

    def _is_asked_for(self, read: _Read, words: Words, unused_too: bool) -> bool:
        if read.module in self._modules and not read.is_listed or read.name in words.strings:
            return True
        rests = [rest for text in words.strings if (rest := _rest(read.name, text))]
        bases = (it for cls in read.classes for it in cls.__mro__ if it.__module__ in self._modules)
        members = {name for it in bases for name in getattr(it, "__annotations__", ())}
        if read.module in self._modules or not members:
            return read.is_listed and bool(rests)
        # `APP_FEES__CARD` is for the member `fees`.
        names = {it.lower().partition("__")[0] for it in (read.name, *rests)}
        return any(it.lower() in names for it in members if unused_too or it in words.attributes)


def _rest(name: str, text: str) -> str:
    """What is left of `name` without `text`, if that is like `APP_`, `APP` or `_FEE` to it."""
    if not text.strip("_") or not text.isascii():
        return ""
    if text.startswith("_"):
        return name[: -len(text)] if name.endswith(text) else ""
    start = text.upper() if text.endswith("_") else f"{text}_"
    return name[len(start) :] if name.startswith(start) and text.isidentifier() else ""


def _classes() -> frozenset[type]:
    """Those of the first arguments of the calls that the innermost top-level statement has made."""
    frame: Any = sys._getframe()
    found = set()
    while (frame := frame.f_back) and frame.f_code.co_name != "<module>":
        if frame.f_code.co_argcount:
            found.add(type(frame.f_locals.get(frame.f_code.co_varnames[0])))
    return frozenset(found)
