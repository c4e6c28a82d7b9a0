"""Puts the sets in a client's arguments into one order.

The cluster compares a repeated call's arguments as JSON, where a set is an array. A set's own order
differs between processes, and between equal sets that were filled in different orders.
"""

import operator
from typing import Any

import msgspec

from ._stored import with_members

_PLAIN = frozenset((str, int, float, bool, bytes, type(None)))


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
        return sorted(map(with_sorted_sets, value), key=msgspec.json.encode)
    if isinstance(value, list | tuple):
        items = list(map(with_sorted_sets, value))
        return value if all(map(operator.is_, items, value)) else items
    if isinstance(value, dict):
        members = {name: with_sorted_sets(member) for name, member in value.items()}
        return value if all(map(operator.is_, members.values(), value.values())) else members
    return with_members(value, with_sorted_sets)
