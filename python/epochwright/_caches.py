"""Replaces `functools` caches with ones that keep what a run computes only for that run.

`cache.rs` says how those work.
"""

import functools
from collections.abc import Callable
from typing import Any

from ._native import Cache, is_running, keep_for_this_run, watch_result
from ._owners import has_own_code
from ._stored import is_identical

_functools: Any = functools
_lru_cache = functools.lru_cache
_get_cached_property: Any = functools.cached_property.__get__


@functools.wraps(_lru_cache)
def lru_cache(maxsize: Any = 128, typed: bool = False) -> Any:
    if callable(maxsize) and isinstance(typed, bool):
        return lru_cache(128, typed)(maxsize)
    usual = _lru_cache(maxsize, typed)

    def decorate(function: Callable[..., Any]) -> Any:
        if maxsize is not None and maxsize <= 0:
            return usual(function)
        cache = Cache(function, _are_alike, maxsize, bool(typed))
        # A cache of no size, so that the type is the usual one.
        wrapper: Any = functools.update_wrapper(_lru_cache(0)(cache), function)
        wrapper.cache_info = lambda: _functools._CacheInfo(*cache.info())
        wrapper.cache_clear = cache.clear
        wrapper.cache_parameters = lambda: {"maxsize": maxsize, "typed": typed}
        return wrapper

    return decorate


def _are_alike(one: object, other: object) -> bool:
    """A class that defines `==` may ignore what its text shows, as a path's case."""
    if type(one).__repr__ is object.__repr__:
        return is_identical((one, one.__getstate__()), (other, other.__getstate__()))
    return is_identical(one, other) and repr(one) == repr(other)


def _get_for_this_run(self: Any, instance: Any, owner: type | None = None) -> Any:
    value = _get_cached_property(self, instance, owner)
    if instance is not None and is_running():
        keep_for_this_run(vars(instance), self.attrname)
        if has_own_code(self.func):
            watch_result(value, f"{type(instance).__qualname__}.{self.attrname}", instance)
    return value


def install() -> None:
    """Applies to the functions that are decorated from now on, also with `functools.cache`."""
    _functools.lru_cache = lru_cache
    _functools.cached_property.__get__ = _get_for_this_run
