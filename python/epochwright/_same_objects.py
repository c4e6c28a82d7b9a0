"""What follows from passing the caller's own objects in a call through `self`.

A loop may pass one large value in each turn, which must not be walked each time.
"""

import itertools
from collections import deque
from contextvars import ContextVar
from typing import Any

from ._constraints import Check, Invalid
from ._hints import member_names

#: A value with more parts than this is large.
_LARGE = 100
#: How many large values a run remembers.
_REMEMBERED = 32
_SINGLE = frozenset((str, int, float, bool, bytes, type(None)))
#: By a check and a value's `id`: the value, and its length then. Each run has an empty context.
_passed: ContextVar[dict[tuple[Check, int], tuple[Any, int]]] = ContextVar("passed")


def once_if_large(check: Check) -> Check:
    """Of a large value that has passed in this run, it checks only the items added at the end."""

    def check_what_is_new(value: Any) -> Any:
        if type(value) in _SINGLE:
            return check(value)
        passed, key = _passed.get({}), (check, id(value))
        if not (key in passed and _has_sound_end(check, *passed.pop(key))):
            if (checked := check(value)) is not value or not _is_large(value):
                return checked
        passed[key] = value, len(value) if isinstance(value, list | dict) else 0
        if len(passed) > _REMEMBERED:
            del passed[next(iter(passed))]
        _passed.set(passed)
        return value

    return check_what_is_new


def _has_sound_end(check: Check, value: Any, length: int) -> bool:
    if not isinstance(value, list | dict) or len(value) <= length:
        return True
    end: Any
    if isinstance(value, list):
        end = value[length:]
    else:
        end = dict(itertools.islice(reversed(value.items()), len(value) - length))
    try:
        return check(end) is end
    except Invalid:
        # The whole may be sound, as a `TypedDict` is.
        return False


def _is_large(value: Any) -> bool:
    parts = [value]
    for part in parts:
        if isinstance(part, dict | list | tuple | set | frozenset | deque):
            parts += itertools.islice(part.values() if isinstance(part, dict) else part, _LARGE)
        elif type(part) not in _SINGLE:
            parts += (getattr(part, name, None) for name in member_names(type(part)))
        if len(parts) > _LARGE:
            return True
    return False
