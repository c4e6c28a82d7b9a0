"""What `Entity.after` and `Entity.at` return."""

from collections.abc import Callable
from typing import Any

from . import _native

_LAST_TIME = 2**64 - 1


class _Timer:
    """A subclass has the functions of one entity type, and each schedules its call."""

    __slots__ = ("_key", "_name", "_time")

    def __init__(self, time: int, name: str | None, key: str) -> None:
        self._time = 0 if time < 0 else time if time < _LAST_TIME else _LAST_TIME
        self._name = name
        self._key = key

    def __getattr__(self, name: str) -> Any:
        raise AttributeError(f"{type(self).__name__} has no function `{name}`")


def timer_type(entity: str, functions: dict[str, _native.Function]) -> type[_Timer]:
    methods = {name: _scheduler(function) for name, function in functions.items()}
    return type(entity, (_Timer,), {"__slots__": (), **methods})


def _scheduler(function: _native.Function) -> Callable[..., None]:
    def schedule(timer: _Timer, /, *args: Any, **kwargs: Any) -> None:
        function.schedule(timer._name, timer._time, timer._key, args, kwargs)

    return schedule
