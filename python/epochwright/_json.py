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
