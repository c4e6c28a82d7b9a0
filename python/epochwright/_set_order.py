"""Puts the sets in a client's arguments into one order.

The cluster compares a repeated call's arguments as JSON, where a set is an array. A set's own order
differs between processes, and between equal sets that were filled in different orders.
"""

import copy
import dataclasses
import operator
from typing import Any

import msgspec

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
    record = value
    for name in _field_names(value):
        member = getattr(value, name, None)
        if (in_order := with_sorted_sets(member)) is not member:
            record = copy.copy(value) if record is value else record
            if isinstance(record, msgspec.Struct):
                msgspec.structs.force_setattr(record, name, in_order)
            else:
                object.__setattr__(record, name, in_order)
    return record


def _field_names(value: Any) -> list[str]:
    if isinstance(value, msgspec.Struct):
        return list(value.__struct_fields__)
    if dataclasses.is_dataclass(value):
        return [field.name for field in dataclasses.fields(value)]
    return [field.name for field in getattr(value, "__attrs_attrs__", ())]
