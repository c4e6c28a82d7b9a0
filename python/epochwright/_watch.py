"""Notices changes in place to a default, including those that leave it equal.

A change to a mutable field is found by comparing its encoding. That misses `limits["daily"] = 100`
where the default has that item already, and a later version's default would then replace it. So
while a field has never been stored, its lists, dicts and sets are subclasses that note such calls.
"""

import dataclasses
from collections.abc import Callable
from typing import Any

import msgspec

_CHANGING_METHODS = """
    __delitem__ __iadd__ __iand__ __imul__ __ior__ __isub__ __ixor__ __setitem__ add append clear
    difference_update discard extend insert intersection_update pop popitem remove reverse
    setdefault sort symmetric_difference_update update
""".split()  # noqa: SIM905


def watch(value: Any, changes: list[None]) -> Any:
    """Returns an equal value, which adds to `changes` whenever it is changed in place."""
    kind = type(value)
    if kind in _WATCHED:
        if kind is dict:
            value = {key: watch(item, changes) for key, item in value.items()}
        elif kind is list:
            value = [watch(item, changes) for item in value]
        value = _WATCHED[kind](value)
        value._changes = changes
    elif isinstance(value, tuple):
        value = tuple.__new__(kind, [watch(item, changes) for item in value])
    elif isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            msgspec.structs.force_setattr(value, name, watch(getattr(value, name), changes))
    elif dataclasses.is_dataclass(value):
        for part in dataclasses.fields(value):
            object.__setattr__(value, part.name, watch(getattr(value, part.name), changes))
    return value


def _watched(kind: Any) -> type:
    def noting(method: Callable[..., Any]) -> Callable[..., Any]:
        def note_and_call(self: Any, /, *args: Any, **kwargs: Any) -> Any:
            result = method(self, *args, **kwargs)
            self._changes.append(None)
            return result

        return note_and_call

    members = {
        name: noting(getattr(kind, name)) for name in _CHANGING_METHODS if hasattr(kind, name)
    }
    # A copy is a plain one, and so is what it prints.
    members["__reduce_ex__"] = lambda self, _: (kind, (kind(self),))
    members["__repr__"] = lambda self: repr(kind(self))
    return type(kind.__name__, (kind,), {"__slots__": ("_changes",), **members})


_WATCHED = {kind: _watched(kind) for kind in (list, dict, set)}
