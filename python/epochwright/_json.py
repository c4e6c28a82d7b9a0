"""JSON for arguments, results and events."""

import math
import re
from typing import Any

import msgspec

_encode = msgspec.json.Encoder().encode
#: How an infinity or a NaN begins in MessagePack. Other values may contain these bytes too.
_NOT_FINITE = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")


def to_json(value: Any) -> bytes:
    """Raises for an infinity or a NaN, which JSON lacks and msgspec would turn into `null`."""
    json = _encode(value)
    if value is not None and b"null" in json and _may_not_be_finite(value):
        _check_floats(msgspec.to_builtins(value, enc_hook=lambda _: None))
    return json


def for_export(value: Any) -> bytes:
    """What JSON lacks becomes text: an infinity, a NaN, or a key such as a tuple."""
    try:
        # A field's `Raw` is MessagePack, which would break the line.
        return bytes(msgspec.json.decode(to_json(value), type=msgspec.Raw))
    except (TypeError, ValueError, msgspec.DecodeError):
        return _encode(_with_text(msgspec.to_builtins(value, enc_hook=_unpack)))


def _unpack(value: msgspec.Raw | msgspec.msgpack.Ext) -> Any:
    return msgspec.msgpack.decode(value) if isinstance(value, msgspec.Raw) else bytes(value.data)


def _with_text(value: Any) -> Any:
    if isinstance(value, float) and not math.isfinite(value):
        return str(value).replace("inf", "Infinity").replace("nan", "NaN")
    if isinstance(value, dict):
        keys = [*map(_with_text, value)]
        names = [it if isinstance(it, str) else _encode(it).decode() for it in keys]
        # Such as `None` and "null".
        if len(set(names)) < len(names):
            names = [_encode(it).decode() for it in keys]
        return dict(zip(names, map(_with_text, value.values()), strict=True))
    return [*map(_with_text, value)] if isinstance(value, list | tuple) else value


def _may_not_be_finite(value: Any) -> bool:
    try:
        return bool(_NOT_FINITE.search(msgspec.msgpack.encode(value)))
    except (OverflowError, TypeError, ValueError):
        return True


def _check_floats(value: Any) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        raise ValueError(
            f"JSON has no `{value}`, so it cannot be an argument, a result or an event"
        )
    if isinstance(value, dict | list | tuple):
        for part in value.values() if isinstance(value, dict) else value:
            _check_floats(part)
