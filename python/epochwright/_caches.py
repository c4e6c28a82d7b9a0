"""Makes the application's `functools` caches invisible to its functions.

A full cache saves recursion, so a call could fit the limit only after other calls had run. Here
each result is computed with a recursion limit of its own, and only the nesting of cached calls is
limited. A result remembers its *height*, which is how deeply such calls nested below it, and using
it counts as computing it would. Counting the whole height would break the usual loop that fills a
cache from the bottom up. So a tall result counts for less, and lasts only until its function ends.
"""

import contextvars
import dataclasses
import functools
import operator
import sys
import sysconfig
import threading
from collections import OrderedDict
from collections.abc import Callable, Hashable
from types import FunctionType
from typing import Any

from ._native import call_with_full_limit, is_running

_MAX_NESTING = 1000
#: Most recursions stay below this, and a loop that fills a cache still has room for large steps.
_TALL = 400
_LIBRARIES = tuple(sysconfig.get_path(name) for name in ("stdlib", "purelib", "platlib"))

_functools: Any = functools
_lru_cache = functools.lru_cache
#: Each result with its height, the least recently used first.
_Table = OrderedDict[Hashable, tuple[Any, int]]


@dataclasses.dataclass
class _Nesting:
    thread: int = dataclasses.field(default_factory=threading.get_ident)
    depth: int = 0
    #: Of the result that is being computed, so far.
    height: int = 0
    tall: dict["_Cache", _Table] = dataclasses.field(default_factory=dict)


#: Each function begins with empty context variables.
_nesting: contextvars.ContextVar[_Nesting] = contextvars.ContextVar("nesting")


def _own_nesting() -> _Nesting:
    nesting = _nesting.get(None)
    if not nesting or nesting.thread != threading.get_ident():
        _nesting.set(nesting := _Nesting())
    return nesting


class _Cache:
    def __init__(self, function: Callable[..., Any], maxsize: int | None, typed: bool) -> None:
        self.function, self.maxsize, self.typed = function, maxsize, typed
        #: What was computed outside functions, as while the application loaded, and inside them.
        self.loaded, self.shared = _Table(), _Table()
        self.hits = self.misses = 0

    def call(self, /, *args: Any, **kwargs: Any) -> Any:
        key, nesting = _functools._make_key(args, kwargs, self.typed), _own_nesting()
        for table in (self.loaded, self.shared, nesting.tall.get(self)):
            if table and (entry := table.get(key)):
                try:
                    table.move_to_end(key)
                except KeyError:
                    pass  # Another thread has just dropped it.
                self.hits += 1
                break
        else:
            entry = self._compute(functools.partial(self.function, *args, **kwargs), nesting)
            self._keep(key, entry, nesting)
        result, height = entry
        nesting.height = max(nesting.height, min(height + 1, _TALL))
        _check_limit(nesting.depth + height)
        return result

    def _compute(self, compute: Callable[[], Any], nesting: _Nesting) -> tuple[Any, int]:
        _check_limit(nesting.depth)
        self.misses += 1
        outer, nesting.height = nesting.height, 0
        nesting.depth += 1
        try:
            # Outside functions, a higher limit applies until this module's frames would use it up.
            if not is_running() and sys.getrecursionlimit() > _MAX_NESTING + 4 * nesting.depth:
                return compute(), nesting.height
            return call_with_full_limit(operator.call, compute), nesting.height
        finally:
            # The caller may catch an exception, and then its result depends on all this.
            nesting.height = max(outer, min(nesting.height + 1, _TALL))
            nesting.depth -= 1

    def _keep(self, key: Hashable, entry: tuple[Any, int], nesting: _Nesting) -> None:
        if not is_running():
            table, entry = self.loaded, (entry[0], 0)
        elif entry[1] < _TALL:
            table = self.shared
        else:
            table = nesting.tall.setdefault(self, _Table())
        table[key] = entry
        if self.maxsize is not None and len(table) > self.maxsize:
            table.popitem(last=False)

    def info(self) -> Any:
        size = len(self.loaded) + len(self.shared) + len(_own_nesting().tall.get(self, ()))
        return _functools._CacheInfo(self.hits, self.misses, self.maxsize, size)

    def clear(self) -> None:
        self.loaded.clear()
        self.shared.clear()
        _own_nesting().tall.pop(self, None)
        self.hits = self.misses = 0


def _check_limit(depth: int) -> None:
    if depth >= _MAX_NESTING:
        if is_running():
            _reach_limit()
        elif depth >= sys.getrecursionlimit():
            raise RecursionError("maximum recursion depth exceeded")


def _reach_limit() -> None:
    """The runtime hears only of a `RecursionError` that the interpreter raises."""
    _reach_limit()


@functools.wraps(_lru_cache)
def lru_cache(maxsize: Any = 128, typed: bool = False) -> Any:
    if callable(maxsize) and isinstance(typed, bool):
        return lru_cache(128, typed)(maxsize)
    usual = _lru_cache(maxsize, typed)

    def decorate(function: Callable[..., Any]) -> Any:
        is_own = isinstance(function, FunctionType) and not _is_of_library(function)
        if not is_own or _is_of_one_run(function) or (maxsize is not None and maxsize <= 0):
            return usual(function)
        cache = _Cache(function, maxsize, typed)
        # A cache of no size, so that the type is the usual one.
        wrapper: Any = functools.update_wrapper(_lru_cache(0)(cache.call), function)
        wrapper.cache_info, wrapper.cache_clear = cache.info, cache.clear
        wrapper.cache_parameters = lambda: {"maxsize": maxsize, "typed": typed}
        return wrapper

    return decorate


def _is_of_library(function: FunctionType) -> bool:
    """A library's caches are left alone, since it may depend on their speed."""
    file = function.__globals__.get("__file__")
    return isinstance(file, str) and file.startswith(_LIBRARIES)


def _is_of_one_run(function: Callable[..., Any]) -> bool:
    """Such a cache begins empty each time, and the usual one is many times as fast."""
    return is_running() and "<locals>" in function.__qualname__


def install() -> None:
    """Applies to the functions that are decorated from now on, also with `functools.cache`."""
    _functools.lru_cache = lru_cache
