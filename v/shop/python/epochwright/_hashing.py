"""Keeps the order of a set the same in every process.

A set is iterated, and so encoded, in the order of its members' hashes. `PYTHONHASHSEED` fixes those
of strings, bytes and dates. Some others depend on an address: that of a NaN, of a msgspec struct,
of an object that compares by identity, such as `UNSET`, and, before Python 3.12, of `None` and of
an empty `Flag`.

`Value` has a hash that avoids all of these. A set of anything else that may reach one is refused.
"""

import enum
import sys
import typing
from collections.abc import Iterator
from decimal import Decimal
from types import FunctionType
from typing import Any

import msgspec
from msgspec import inspect as kinds

from ._pydantic import outlines

_NONE_HASHES_BY_ADDRESS = sys.version_info < (3, 12)
_RECORDS = (kinds.StructType, kinds.DataclassType, kinds.NamedTupleType)
_PLAIN = frozenset((str, int, bytes, bool))


def hash_value(value: msgspec.Struct) -> int:
    return hash(tuple(map(_without_addresses, msgspec.structs.astuple(value))))


def _without_addresses(part: Any) -> Any:
    """A substitute that hashes by content. Equal parts get equal substitutes."""
    if type(part) in _PLAIN:
        return part
    method: object = type(part).__hash__
    if part is None or method is object.__hash__:
        return 0
    if isinstance(part, tuple):
        return tuple(map(_without_addresses, part))
    if isinstance(part, frozenset):
        return frozenset(map(_without_addresses, part))
    if isinstance(part, enum.Flag):
        return part.value
    return 0 if isinstance(part, (float, Decimal)) and part != part else part


def check_sets(where: str, hint: Any) -> None:
    """Raises if the type has a set, at any depth, whose order may differ between processes."""
    for kind in all_parts(hint):
        if isinstance(kind, kinds.SetType | kinds.FrozenSetType):
            for member, advice in _address_hashes(kind.item_type, False, set()):
                raise TypeError(
                    f"{where}: a set that may hold {member} has a different order in each process, "
                    f"so a replay would differ; {advice}, or use a tuple or a list"
                )


def _address_hashes(
    kind: kinds.Type, in_value: bool, seen: set[tuple[int, bool]]
) -> Iterator[tuple[str, str]]:
    """What in this type hashes by address, with advice. `in_value`: `hash_value` will hash it."""
    if (id(kind), in_value) in seen:
        return
    seen.add((id(kind), in_value))
    wrap = "make its members `Value`s"
    match kind:
        case kinds.AnyType() | kinds.CustomType() if not in_value:
            yield "anything", "declare the type of its members"
        case kinds.FloatType() | kinds.DecimalType() if not in_value:
            yield "a NaN", wrap
        case kinds.NoneType() if _NONE_HASHES_BY_ADDRESS and not in_value:
            yield "None", wrap
        case kinds.LiteralType(values=values) if _NONE_HASHES_BY_ADDRESS and not in_value:
            if None in values:
                yield "None", wrap
        case kinds.EnumType(cls=cls) if _NONE_HASHES_BY_ADDRESS and not in_value:
            if issubclass(cls, enum.Flag) and not issubclass(cls, int):
                yield f"an empty {cls.__name__}", "derive it from `IntFlag`"
        case kinds.StructType(cls=cls) | kinds.DataclassType(cls=cls):
            # The two built-in hashes that it may inherit, msgspec's and `object`'s, use addresses.
            method: object = class_of(kind).__hash__
            if not isinstance(method, FunctionType):
                yield cls.__name__, "derive it from `Value`"
            in_value = method is hash_value
    if not in_value and isinstance(kind, _RECORDS):
        # Neither shows in a member's type: `UnsetType` is left out, and a default is not checked.
        if any(
            map(
                _may_be_unset,
                typing.get_type_hints(class_of(kind)).values(),
            )
        ):
            yield "UNSET", wrap
        for default in (it.default for it in kind.fields if it.default is not msgspec.NODEFAULT):
            if default is None and not _NONE_HASHES_BY_ADDRESS:
                continue
            if not isinstance(default, enum.Flag) and _without_addresses(default) != default:
                yield f"the default {default!r}", wrap
    for part in _parts(kind):
        yield from _address_hashes(part, in_value, seen)


def _may_be_unset(hint: Any) -> bool:
    return hint is msgspec.UnsetType or any(map(_may_be_unset, typing.get_args(hint)))


def class_of(kind: Any) -> Any:
    """The class of a record or an enum, without the parameters of a generic one."""
    return typing.get_origin(kind.cls) or kind.cls


def type_info(hint: Any) -> kinds.Type:
    """msgspec's description of a type, in which Pydantic's models are records like any other."""

    def opened(part: Any) -> Any:
        if isinstance(part, kinds.Field):
            part.type = opened(part.type)
        elif isinstance(part, kinds.CustomType):
            return outlines.get(part.cls, part)
        return tuple(map(opened, part)) if type(part) is tuple else part

    whole = kinds.type_info(hint)
    for kind in list(parts_of(whole)):
        for name in kind.__struct_fields__:
            setattr(kind, name, opened(getattr(kind, name)))
    return typing.cast(kinds.Type, opened(whole))


def all_parts(hint: Any) -> Iterator[kinds.Type]:
    """The type, and every type inside it."""
    return parts_of(type_info(hint))


def parts_of(kind: kinds.Type) -> Iterator[kinds.Type]:
    return _all_parts(kind, set())


def _all_parts(kind: kinds.Type, seen: set[int]) -> Iterator[kinds.Type]:
    if id(kind) not in seen:
        seen.add(id(kind))
        yield kind
        for part in _parts(kind):
            yield from _all_parts(part, seen)


def _parts(kind: kinds.Type | kinds.Field) -> Iterator[kinds.Type]:
    """The types directly inside this one."""
    for attribute in msgspec.structs.astuple(kind):
        for part in attribute if isinstance(attribute, tuple) else (attribute,):
            if isinstance(part, kinds.Field):
                yield part.type
            elif isinstance(part, kinds.Type):
                yield part
