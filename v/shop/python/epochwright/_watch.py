"""Notices changes in place to a default, including those that leave it equal.

A change to a mutable field is found by comparing its encoding. That misses `limits["daily"] = 100`
where the default has that item already, and a later version's default would then replace it. So
while a field has never been stored, its lists, dicts and sets are subclasses that note such calls.
A record must keep its class, which its equality compares. So that class notes its assignments.
"""

import dataclasses
import functools
import weakref
from collections.abc import Callable
from typing import Any

import msgspec

from ._hints import member_names
from ._pydantic import is_model

_CHANGING_METHODS = """
    __delitem__ __iadd__ __iand__ __imul__ __ior__ __isub__ __ixor__ __setitem__ add append clear
    difference_update discard extend insert intersection_update pop popitem remove reverse
    setdefault sort symmetric_difference_update update
""".split()  # noqa: SIM905


class Changes(list[None]):
    """An item for each change in place."""

    #: Keeps the watched records alive, and so their `id`s unique.
    records: tuple[object, ...] = ()


_changes_by_record: weakref.WeakValueDictionary[int, Changes] = weakref.WeakValueDictionary()


def watch(value: Any) -> tuple[Any, Changes]:
    """Returns an equal value, and a list that grows whenever that is changed in place."""
    changes = Changes()
    return _watch(value, changes), changes


def _watch(value: Any, changes: Changes) -> Any:
    kind: Any = type(value)
    if kind in _WATCHED:
        if kind is dict:
            value = {key: _watch(item, changes) for key, item in value.items()}
        elif kind is list:
            value = [_watch(item, changes) for item in value]
        items, value = value, kind.__new__(_WATCHED[kind])
        value.__init__(items)
        value._changes = changes
    elif kind is bytearray and value:
        raise TypeError("changes to a `bytearray` cannot be watched; make it empty, or use `bytes`")
    elif isinstance(value, tuple):
        value = tuple.__new__(kind, [_watch(item, changes) for item in value])
    elif isinstance(value, msgspec.Struct):
        for name in value.__struct_fields__:
            msgspec.structs.force_setattr(value, name, _watch(getattr(value, name), changes))
        if not kind.__struct_config__.frozen:
            _watch_record(value, changes)
    elif dataclasses.is_dataclass(value) or is_model(kind):
        for name in member_names(kind):
            object.__setattr__(value, name, _watch(getattr(value, name), changes))
        if is_model(kind) or not kind.__dataclass_params__.frozen:
            _watch_record(value, changes)
    return value


def _watch_record(record: Any, changes: Changes) -> None:
    _note_assignments(record.__class__)
    changes.records += (record,)
    _changes_by_record[id(record)] = changes


@functools.cache
def _note_assignments(kind: Any) -> None:
    assign = kind.__setattr__

    def assign_and_note(self: object, name: str, value: object) -> None:
        assign(self, name, value)
        if (changes := _changes_by_record.get(id(self))) is not None:
            changes.append(None)

    kind.__setattr__ = assign_and_note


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
    # A copy is a plain one, also if `type(value)(items)` makes it. So is what it prints.
    members["__new__"] = lambda _, /, *args, **kwargs: kind(*args, **kwargs)
    members["__reduce_ex__"] = lambda self, _: (kind, (kind(self),))
    members["__repr__"] = lambda self: repr(kind(self))
    members["_stands_for"] = kind
    return type(kind.__name__, (kind,), {"__slots__": ("_changes",), **members})


_WATCHED = {kind: _watched(kind) for kind in (list, dict, set)}
