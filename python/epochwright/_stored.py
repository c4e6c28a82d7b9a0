"""How a field or a sorted map's value is stored, and the check that it reads back as it is.

An encoder takes more than a type can give back: a subclass, a set for a frozenset, an attribute
that `__post_init__` overwrites. So every write that `_proof.py` cannot vouch for is decoded again
and compared with its original. Only a number that stays exact may change its type on the way, such
as an `int` in a `float`.
"""

import contextlib
import copy
import dataclasses
import enum
import functools
import operator
import weakref
from collections.abc import Callable
from datetime import datetime, time
from decimal import Decimal
from types import MethodType
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _native, _pydantic
from ._constraints import Check, check_part
from ._hashing import all_parts
from ._hints import member_names
from ._proof import proof

ERRORS = (TypeError, ValueError, OverflowError, msgspec.MsgspecError)
_encode = msgspec.msgpack.Encoder(enc_hook=_pydantic.encode).encode


class Codec:
    """Stores the values of one type."""

    def __init__(self, hint: Any, check: Check | None) -> None:
        self.decode = decode = decoder(hint)
        #: What this encodes needs no `store`.
        self.proof = proof(hint, _encode, has_checks=bool(check))
        #: Shows a change in place, and checks nothing.
        self.picture = _encode
        #: Only a write needs the check, since what is stored has passed it.
        self._read_back = (lambda stored: check_part(check, decode(stored))) if check else decode
        self._has_datetime = any(isinstance(kind, kinds.DateTimeType) for kind in all_parts(hint))

    def store(self, value: Any) -> tuple[bytes, Any]:
        """The value's encoding, and what that decodes to. Raises if that is not the same."""
        try:
            _comparer.check(value, read := self._read_back(stored := _encode(value)))
            return stored, read
        except ERRORS:
            if not self._has_datetime:
                raise
        # Looking for offsets is slow, and most datetimes are in UTC.
        _comparer.check(value, read := self._read_back(stored := encode(value)))
        return stored, read

    def is_unchanged(self, value: Any, read: Any, stored: bytes) -> bool:
        """Whether storing `value` would change nothing. `read` is what `stored` decodes to."""
        if _comparer.is_identical(value, read):
            return True
        if self.proof.encode(value):
            return False
        # After a function has stored an `int` as a `float`, it still holds the `int`.
        try:
            return encode(value) == stored and self.store(value)[0] == stored
        except ERRORS:
            return False


def decoder(hint: Any) -> Callable[[bytes], Any]:
    return msgspec.msgpack.Decoder(hint, dec_hook=_pydantic.decode).decode


def encode(value: Any) -> bytes:
    """MessagePack. Its timestamps have no offset, so a datetime that has one is stored as text."""
    return _encode(_with_offsets(value))


def _with_offsets(value: Any) -> Any:
    """The value itself, or a copy with the same encoding except for those datetimes."""
    if isinstance(value, datetime):
        if value.tzinfo is not None and value.tzinfo.utcoffset(None) is None:
            raise ValueError(
                f"a datetime's offset is stored, but not a time zone such as `{value.tzinfo}`; "
                "store `time.astimezone(UTC)`, and the zone's name beside it"
            )
        return value.isoformat() if value.utcoffset() else value
    if isinstance(value, list | tuple | set | frozenset):
        items = tuple(map(_with_offsets, value))
        return value if _are_same(items, value) else items
    if isinstance(value, dict):
        keys, values = [*map(_with_offsets, value)], [*map(_with_offsets, value.values())]
        is_same = _are_same(keys, value) and _are_same(values, value.values())
        return value if is_same else dict(zip(keys, values, strict=True))
    return with_members(value, _with_offsets)


def with_members(value: Any, change: Callable[[Any], Any]) -> Any:
    """A copy of a record with each member changed, or the value itself if none is."""
    changes = {}
    for name in member_names(type(value)):
        part = getattr(value, name, None)
        if (new := change(part)) is not part:
            changes[name] = new
    return replaced(value, changes) if changes else value


def replaced(record: Any, changes: dict[str, Any]) -> Any:
    """A copy with other members, for which none of the record's code runs."""
    copied, is_struct = copy.copy(record), isinstance(record, msgspec.Struct)
    for name, new in changes.items():
        (msgspec.structs.force_setattr if is_struct else object.__setattr__)(copied, name, new)
    return copied


def _are_same(items: Any, others: Any) -> bool:
    return all(item is other for item, other in zip(items, others, strict=True))


class _Splitters(dict[type, Callable[[Any], Any] | None]):
    """By type: a function from a value to all that it holds, or `None` if `==` compares that."""

    def __missing__(self, kind: Any) -> Callable[[Any], Any] | None:
        names = member_names(kind)
        split: Callable[[Any], Any] | None = None
        if issubclass(kind, msgspec.Struct) and not kind.__struct_config__.dict:
            split = msgspec.structs.astuple
        elif issubclass(kind, enum.Enum):
            split = None
        elif issubclass(kind, datetime | time):
            split = _clock_and_zone
        elif issubclass(kind, Decimal):
            split = Decimal.as_tuple
        elif issubclass(kind, weakref.ref):
            split = type
        elif kind is MethodType:
            split = operator.attrgetter("__func__", "__self__")
        elif _pydantic.is_model(kind):
            split = functools.partial(_model_attributes, names)
        elif names or dataclasses.is_dataclass(kind):
            split = functools.partial(_attributes, names)
        elif kind.__eq__ is object.__eq__:
            split = _attributes_and_state
        self[kind] = split
        return split


def _clock_and_zone(value: datetime | time) -> tuple[object, ...]:
    if (zone := value.tzinfo) is None:
        return value.isoformat(), value.fold
    # A zone whose offset varies has no name without a time.
    name = zone.tzname(None) or repr(zone)
    # Pydantic names an offset `+02:00`, and Python `UTC+02:00`.
    return value.isoformat(), zone.utcoffset(None), name.removeprefix("UTC")


def _attributes(names: list[str], value: Any) -> dict[str, Any]:
    """Its members, and the attributes that are not members and so are not stored."""
    state: Any = object.__getstate__(value)
    found: dict[str, Any] = {}
    for part in state if isinstance(state, tuple) else (state,):
        found |= part or {}
    found |= {name: getattr(value, name) for name in names if hasattr(value, name)}
    # A call of `Box[int]` leaves this behind.
    found.pop("__orig_class__", None)
    kind = type(value)
    return {
        name: found[name]
        for name in sorted(found)
        if not isinstance(getattr(kind, name, None), functools.cached_property)
    }


def attributes(record: Any) -> dict[str, Any]:
    """All that tells a record from another of its class."""
    return _model_attributes(member_names(type(record)), record)


def _model_attributes(names: list[str], value: Any) -> dict[str, Any]:
    """Every member of a model is stored, so all count as set when it is read."""
    return _attributes(names, value) | {"__pydantic_fields_set__": None}


def _attributes_and_state(value: Any) -> dict[str, Any]:
    """A `Random`, an iterator or a `StringIO` has state in C, which it shows to `pickle`."""
    found = _attributes([], value)
    kind: Any = type(value)
    with contextlib.suppress(Exception):
        if kind.__getstate__ is not object.__getstate__:
            found["its state"] = value.__getstate__()
        elif kind.__reduce__ is not object.__reduce__:
            found["its state"] = value.__reduce__()[1:3]
    return found


def _is_same_number(written: Any, read: Any) -> bool:
    is_wider = type(written) in (int, float) and type(read) in (float, Decimal)
    return is_wider and bool(written == read)


_comparer = _native.Comparer(_Splitters(), _is_same_number)
is_identical = _comparer.is_identical
#: Raises a `ValueError` unless two values are identical, apart from the classes of equal numbers.
check_same = _comparer.check
