"""JSON for arguments, results and events."""

import enum
import math
import operator
import re
from collections.abc import Callable, Collection
from typing import Any

import msgspec

from . import _pydantic
from ._constraints import check_floats
from ._stored import ERRORS, with_members

_encode = msgspec.json.Encoder(enc_hook=_pydantic.encode).encode
as_arguments = msgspec.json.Encoder(enc_hook=_pydantic.encode_argument).encode
#: How an infinity or a NaN begins in MessagePack. Other values may contain these bytes too.
_NOT_FINITE = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
_NAMES = {"inf": "Infinity", "-inf": "-Infinity", "nan": "NaN"}


def to_json(value: Any, encode: Callable[[Any], bytes] = _encode) -> bytes:
    """Raises for an infinity or a NaN, which JSON lacks and msgspec would turn into `null`."""
    json = encode(value)
    # `in` would first try to take it for a number, which costs more than the encoding.
    if value is not None and json.find(b"null") >= 0 and _may_not_be_finite(value):
        check_floats(msgspec.to_builtins(value, enc_hook=_opened))
    return json


def _opened(value: Any) -> Any:
    return _pydantic.encode(value) if _pydantic.owns(type(value)) else None


def for_export(value: Any) -> bytes:
    """What JSON lacks becomes text: an infinity, a NaN, or a key such as a tuple or a record."""
    return _encode(_with_text(value))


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
        items = [*map(_encode, map(_with_text, value.values()))]
        pairs = (_encode(name) + b":" + it for name, it in zip(_names(value), items, strict=True))
        return msgspec.Raw(b"{%b}" % b",".join(pairs)) if value else value
    return with_members(value, _with_text)


def _names(keys: Collection[Any]) -> Collection[str]:
    if all(type(it) is str for it in keys):
        return keys
    texts = [_encode(_with_text(it)).decode() for it in keys]
    names = [msgspec.json.decode(it) if it[0] == '"' else it for it in texts]
    # Such as `None` and "null".
    return names if len(set(names)) == len(names) else texts


def _may_not_be_finite(value: Any) -> bool:
    try:
        return bool(_NOT_FINITE.search(msgspec.msgpack.encode(value)))
    except (OverflowError, TypeError, ValueError):
        return True
