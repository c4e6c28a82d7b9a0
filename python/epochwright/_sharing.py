"""Finds mutable objects that keys or runs would share: a class's, and a stored value's parts."""

import dataclasses
import inspect
from collections.abc import MutableMapping, MutableSequence, MutableSet
from typing import Any

import msgspec
from msgspec import inspect as kinds

from . import _native, _pydantic
from ._hashing import all_parts, class_of


def is_mutable(value: Any) -> bool:
    """Whether it is a collection or a record that can be changed in place, at any depth."""
    if isinstance(value, tuple | frozenset):
        return any(map(is_mutable, value))
    if isinstance(value, msgspec.Struct):
        return not value.__struct_config__.frozen or is_mutable(msgspec.structs.astuple(value))
    if dataclasses.is_dataclass(value) and not isinstance(value, type):
        parts = tuple(getattr(value, part.name, None) for part in dataclasses.fields(value))
        kind: Any = type(value)
        return not kind.__dataclass_params__.frozen or is_mutable(parts)
    return isinstance(value, MutableSequence | MutableMapping | MutableSet)


def needs_a_copy(default: Any) -> bool:
    """Whether calls must not share this default of a parameter."""
    return is_mutable(default) or _pydantic.owns(type(default))


def is_sealed(record: object) -> bool:
    """Whether it is a part of an immutable field that the running function has read or saved."""
    values, parts = _native.sealed_values()
    while values:
        value = values.pop()
        if isinstance(value, tuple | frozenset):
            values += value
        elif isinstance(value, msgspec.Struct) and id(value) not in parts:
            parts[id(value)] = value
            values += msgspec.structs.astuple(value)
    return id(record) in parts


def check_records(where: str, hint: Any) -> None:
    """Raises if the instances of a record in this type would share something mutable."""
    for kind in all_parts(hint):
        if isinstance(kind, kinds.StructType | kinds.DataclassType | kinds.NamedTupleType):
            for member in kind.fields:
                if is_mutable(member.default) or _pydantic.is_model(type(member.default)):
                    raise TypeError(
                        f"{where}: all keys would share the default of {kind.cls.__name__}."
                        f"{member.name}; give it a `default_factory`, or an immutable default"
                    )
        is_record = isinstance(kind, kinds.StructType | kinds.DataclassType)
        if is_record and not _pydantic.is_model(class_of(kind)):
            bases = class_of(kind).__mro__
            hinted = {name for base in bases for name in inspect.get_annotations(base)}
            for name, value in (member for base in bases for member in vars(base).items()):
                if name not in hinted and not name.startswith("__") and is_mutable(value):
                    raise TypeError(
                        f"{where}: {bases[0].__name__}.{name} needs a type hint. Without one it is "
                        "not stored, and all keys share it. If it is a constant, give it the hint "
                        "`ClassVar`"
                    )
