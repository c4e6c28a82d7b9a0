"""Puts the sets in a client's arguments into one order.

The cluster compares a repeated call's arguments as JSON, where a set is an array. A set's own order
differs between processes, and between equal sets that were filled in different orders.
"""

import operator
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import Any

from ._hints import member_names
from ._json import Changed, in_full, to_json
from ._pydantic import extra_members
from ._stored import replaced, with_members

_PLAIN = frozenset((str, int, float, bool, bytes, type(None)))


def sorted_json(value: Any, encode: Callable[[Any], bytes] = in_full) -> bytes:
    json = to_json(value, encode)
    return json if json.find(b"[") < 0 else encode(with_sorted_sets(value))


def refuse_lost_order(read: Any) -> None:
    """A gateway sorts the keys of every object, which makes another value of an `OrderedDict`."""
    parts = [read]
    for part in parts:
        if isinstance(part, OrderedDict):
            names = [in_full(key).strip(b'"') + b'"' for key in part]
            if names != sorted(names):
                raise Changed(
                    "an `OrderedDict` would arrive sorted by key; declare a list of pairs"
                )
        if isinstance(part, dict | list | tuple | deque):
            parts += part.values() if isinstance(part, dict) else part
        elif type(part) not in _PLAIN:
            parts += (getattr(part, name, None) for name in member_names(type(part)))


def with_sorted_sets(value: Any) -> Any:
    """A value that is encoded like this one, but for the order of its sets.

    It is the value itself if that has nothing to sort. The value is never changed.
    """
    if type(value) in _PLAIN:
        return value
    if isinstance(value, set | frozenset):
        if len(value) == 0:
            return value
        if set(map(type, value)) in ({int}, {str}):
            return sorted(value)
        return sorted(map(with_sorted_sets, value), key=in_full)
    if isinstance(value, list | tuple | deque):
        items = list(map(with_sorted_sets, value))
        return value if all(map(operator.is_, items, value)) else items
    if isinstance(value, dict):
        members = {name: with_sorted_sets(member) for name, member in value.items()}
        return value if all(map(operator.is_, members.values(), value.values())) else members
    if (extra := extra_members(value)) and (changed := with_sorted_sets(extra)) is not extra:
        value = replaced(value, {"__pydantic_extra__": changed})
    return with_members(value, with_sorted_sets)
