"""JSON for arguments, results and events."""

import dataclasses
import enum
import itertools
import math
import operator
from collections import deque
from collections.abc import Callable, Collection, Iterable
from datetime import datetime, time, timedelta
from typing import Any

import msgspec

from . import _pydantic, _unset
from ._constraints import check_floats
from ._hints import member_names
from ._stored import ERRORS, replaced, with_members

in_full = msgspec.json.Encoder(enc_hook=_pydantic.encode).encode
without_unset = _unset.encoder(_unset.Form.PRESENT)
_ALWAYS_KEPT = frozenset((str, int, bool, type(None)))
_MINUTE = timedelta(minutes=1)
_NAMES = {"inf": "Infinity", "-inf": "-Infinity", "nan": "NaN"}


class Changed(ValueError):
    """A value would not arrive as it was given."""


def to_json(value: Any, encode: Callable[[Any], bytes] = in_full) -> bytes:
    """Raises for a part that JSON would show as another value, whatever type it is read with."""
    json, parts = encode(value), [value]
    # What a model's serializer leaves out may contain itself.
    entered: set[int] = set()
    lacks_members = False
    for part in parts:
        if type(part) in _ALWAYS_KEPT or id(part) in entered:
            continue
        entered.add(id(part))
        if isinstance(part, dict):
            parts += part.values()
            if (classes := {*map(type, part)}) != {str}:
                parts += (key for key in part if not isinstance(key, float))
                if len(classes) > 1 and len({to_json(it).strip(b'"') for it in part}) < len(part):
                    raise Changed("two keys of a `dict` would be written alike")
        elif isinstance(part, (list, tuple, set, frozenset, deque)):
            parts += part
        elif isinstance(part, float):
            check_floats(part)
        elif isinstance(part, msgspec.Struct):
            parts += _written_members(part)
        elif isinstance(part, (datetime, time)):
            if (offset := part.utcoffset()) is None and part.tzinfo:
                raise Changed(f"{part} would lose its time zone")
            if offset and offset % _MINUTE:
                raise Changed(f"the offset of {part} is not in whole minutes")
        elif isinstance(part, enum.Enum):
            parts.append(part.value)
        elif _pydantic.is_model(type(part)):
            parts += _pydantic.written_members(part)
        elif _pydantic.is_secret(type(part)) and in_full(str(part)) in json:
            raise Changed("a secret would be sent as asterisks; use its `get_secret_value()`")
        else:
            parts += (getattr(part, name, None) for name in member_names(type(part)))
            lacks_members |= bool(_defaults_left_in_class(part))
    return encode(_filled(value)) if lacks_members and encode is in_full else json


def _defaults_left_in_class(record: Any) -> dict[str, Any]:
    """msgspec decodes a dataclass without setting these, and then does not write them."""
    if not dataclasses.is_dataclass(cls := type(record)) or not hasattr(record, "__dict__"):
        return {}
    left = (it for it in member_names(cls) if it not in vars(record) and hasattr(record, it))
    return {name: getattr(record, name) for name in left}


def _filled(value: Any) -> Any:
    """The value itself, or a copy in which each dataclass has all its members."""
    if isinstance(value, dict):
        items = [*map(_filled, value.values())]
        is_same = all(map(operator.is_, items, value.values()))
        return value if is_same else dict(zip(value, items, strict=True))
    if isinstance(value, list | tuple | set | frozenset):
        items = [*map(_filled, value)]
        return value if all(map(operator.is_, items, value)) else items
    if _pydantic.is_model(type(value)):
        return value
    return with_members(_with_defaults(value), _filled)


def _with_defaults(record: Any) -> Any:
    return replaced(record, left) if (left := _defaults_left_in_class(record)) else record


def _written_members(record: msgspec.Struct) -> Iterable[Any]:
    members = msgspec.structs.astuple(record)
    if not record.__struct_config__.omit_defaults:
        return members
    pairs = itertools.zip_longest(members[::-1], record.__struct_defaults__[::-1])
    return (member for member, default in pairs if member is not default)


def for_export(value: Any) -> bytes:
    """What JSON lacks becomes text: an infinity, a NaN, or a key such as a tuple or a record."""
    return in_full(_with_text(value))


def _with_text(value: Any) -> Any:
    if value is None or isinstance(value, str | int):
        return value
    if isinstance(value, enum.Enum):
        return _with_text(value.value)
    if isinstance(value, float):
        return value if math.isfinite(value) else _NAMES[str(value)]
    if isinstance(value, msgspec.Raw):
        # A field's `Raw` is MessagePack, which may hold what Python cannot, such as a map as a key.
        try:
            return _with_text(msgspec.msgpack.decode(value))
        except ERRORS:
            return bytes(value)
    if isinstance(value, msgspec.msgpack.Ext):
        return bytes(value.data)
    if _pydantic.is_model(type(value)):
        return _with_text(_pydantic.encode(value))
    # What needs no change stays the same object, since a record may leave that out as its default.
    if isinstance(value, list | tuple | set | frozenset):
        items = [*map(_with_text, value)]
        return value if all(map(operator.is_, items, value)) else items
    if isinstance(value, dict):
        # Two NaNs are different keys with one name, so no dict can hold the result.
        items = [*map(in_full, map(_with_text, value.values()))]
        pairs = (in_full(name) + b":" + it for name, it in zip(_names(value), items, strict=True))
        return msgspec.Raw(b"{%b}" % b",".join(pairs)) if value else value
    return with_members(_with_defaults(value), _with_text)


def _names(keys: Collection[Any]) -> Collection[str]:
    if all(type(it) is str for it in keys):
        return keys
    texts = [in_full(_with_text(it)).decode() for it in keys]
    names = [msgspec.json.decode(it) if it[0] == '"' else it for it in texts]
    # Such as `None` and "null".
    return names if len(set(names)) == len(names) else texts
