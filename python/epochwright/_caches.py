"""Replaces `functools` caches with ones that cannot change a call's outcome.

`cache.rs` says how those work.
"""

import functools
from collections.abc import Callable
from typing import Any

from ._native import Cache, is_running
from ._stored import is_identical

_functools: Any = functools
_lru_cache = functools.lru_cache


@functools.wraps(_lru_cache)
def lru_cache(maxsize: Any = 128, typed: bool = False) -> Any:
    if callable(maxsize) and isinstance(typed, bool):
        return lru_cache(128, typed)(maxsize)
    usual = _lru_cache(maxsize, typed)

    def decorate(function: Callable[..., Any]) -> Any:
        if _is_of_one_run(function) or (maxsize is not None and maxsize <= 0):
            return usual(function)
        cache = Cache(function, is_identical, maxsize, bool(typed))
        # A cache of no size, so that the type is the usual one.
        wrapper: Any = functools.update_wrapper(_lru_cache(0)(cache), function)
        wrapper.cache_info = lambda: _functools._CacheInfo(*cache.info())
        wrapper.cache_clear = cache.clear
        wrapper.cache_parameters = lambda: {"maxsize": maxsize, "typed": typed}
        return wrapper

    return decorate


def _is_of_one_run(function: Callable[..., Any]) -> bool:
    """Such a cache begins empty each time, so it cannot help a later call."""
    return is_running() and "<locals>" in getattr(function, "__qualname__", "")


def install() -> None:
    """Applies to the functions that are decorated from now on, also with `functools.cache`."""
    _functools.lru_cache = lru_cache
