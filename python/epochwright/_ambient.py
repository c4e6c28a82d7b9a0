"""Stops a function that reads the clock or draws a random number, and says what to use instead.

Each such source is replaced by a guard that behaves as the original does outside functions. This
catches mistakes. It is no sandbox: a C extension, a file or a socket gets past it.
"""

import datetime
import functools
import inspect
import os
import random
import sys
import time
import uuid
from collections.abc import Callable
from typing import Any

from . import _native

_CLOCK = "self.now()"
_CLOCKS = ("time", "monotonic", "perf_counter", "process_time", "thread_time", "clock_gettime")
#: These read the clock unless they get this many arguments.
_CONVERTERS = {"gmtime": 1, "localtime": 1, "ctime": 1, "asctime": 1, "strftime": 2}

#: By the `id` of the original.
_guards: dict[int, "_Guard"] = {}


class NotDeterministic(BaseException):
    """It is not an `Exception`, so that no fallback in a library hides it."""


class _Guard:
    """A class, because a function would bind `self` where the built-in original did not."""

    def __init__(self, name: str, original: Callable[..., Any], advice: str, safe_from: int = 99):
        functools.update_wrapper(self, original)
        self._problem = f"{name}() would differ in a replay; use {advice}"
        self._original = original
        self._safe_from = safe_from
        _guards[id(original)] = self

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if _native.is_running() and sum(arg is not None for arg in args) < self._safe_from:
            _refuse(self._problem)
        return self._original(*args, **kwargs)


def _refuse(problem: str) -> None:
    """Raises, unless it is a log record that wants its time, or a module that is being imported."""
    frame = inspect.currentframe()
    while frame := frame.f_back if frame else None:
        if frame.f_globals.get("__name__") in ("logging", "importlib._bootstrap"):
            return
    raise NotDeterministic(problem)


def guard() -> None:
    """Installs the guards, also where a module has done `from time import time` already."""
    _install()
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] not in sys.stdlib_module_names or name == "random":
            members = getattr(module, "__dict__", {})
            for alias, value in list(members.items()):
                if id(value) in _guards:
                    members[alias] = _guards[id(value)]


@functools.cache
def _install() -> None:
    def replace(module: Any, name: str, advice: str, safe_from: int = 99) -> None:
        original = getattr(module, name)
        setattr(module, name, _Guard(f"{module.__name__}.{name}", original, advice, safe_from))

    for name in _CLOCKS:
        replace(time, name, _CLOCK)
        replace(time, f"{name}_ns", _CLOCK)
    for name, arguments in _CONVERTERS.items():
        replace(time, name, _CLOCK, arguments)
    for name in random.__all__:
        if not inspect.isclass(getattr(random, name)):
            replace(random, name, f"self.random.{name}()")
    replace(os, "urandom", "self.random.randbytes(), or have the client pass a secret in")
    for name in ("uuid1", "uuid4"):
        replace(uuid, name, "uuid.UUID(int=self.random.getrandbits(128), version=4)")

    _guard_seed()
    _guard_class_method(datetime.datetime, "now")
    _guard_class_method(datetime.datetime, "utcnow")
    _guard_class_method(datetime.date, "today")


def _guard_seed() -> None:
    original = random.Random.seed

    @functools.wraps(original)
    def seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        if a is None and _native.is_running():
            _refuse("random.Random() would differ in a replay; use self.random, or give it a seed")
        original(self, a, version)

    random.Random.seed = seed  # type: ignore[method-assign]


def _guard_class_method(owner: type, name: str) -> None:
    original = vars(owner)[name]

    def guarded(cls: type, /, *args: Any, **kwargs: Any) -> Any:
        if _native.is_running():
            _refuse(f"{owner.__name__}.{name}() would differ in a replay; use {_CLOCK}")
        return original(cls, *args, **kwargs)

    # A subclass in its place would break `type(x) is datetime`, on which codecs rely.
    _native.set_class_attribute(owner, name, classmethod(guarded))
